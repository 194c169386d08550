//! The thread pools and the machine that all parts of a node use.

use std::rc::Rc;

use nuvale_consensus::{Input, Settings, Status};
use nuvale_execution::FullBlock;
use nuvale_flow::peer::Channel;

use super::events::{Event, Events};
use crate::cluster::{Cluster, Host};
use crate::costs::Costs;
use crate::machine::Threads;
use crate::steps::Milestone;

pub struct Resources {
    pub cluster: Rc<Cluster>,
    pub host: Rc<Host>,
    pub settings: Settings,
    /// The network threads, which serve clients and payloads.
    pub workers: Rc<Threads>,
    /// For the handshakes of clients.
    pub handshakes: Rc<Threads>,
    /// For the connections on which clients read.
    pub read_network: Threads,
    pub consensus: Threads,
    pub control: Threads,
    pub catch_up: Threads,
    pub blocking: Threads,
    pub events: Events,
}

impl Resources {
    pub fn get_costs(&self) -> &Costs {
        &self.cluster.profile.costs
    }

    pub fn get_threads(&self, channel: Channel) -> &Threads {
        match channel {
            Channel::Control => &self.control,
            Channel::Payload => &self.workers,
            Channel::CatchUp => &self.catch_up,
        }
    }

    pub fn get_status(&self) -> Status {
        self.host.status.borrow().clone().expect("the process is running")
    }

    pub fn create_thread(&self, name: &'static str) -> Threads {
        Threads::new(&self.host.interface.machine, name, 1)
    }

    pub fn record_own_batches(&self, milestone: Milestone, block: &FullBlock) {
        let own = block.batches.iter().filter(|batch| batch.header().origin == self.host.node_id);
        for submission in own.flat_map(|batch| batch.submissions()) {
            self.cluster.steps.record_milestone(milestone, submission);
        }
    }

    pub fn send_input(&self, input: Input) {
        self.events.push_item(Event::Input(Box::new(input)));
    }
}
