//! The threads and the machine that all parts of a node use.

use std::cell::RefMut;
use std::rc::Rc;

use nuvale_consensus::{Input, Status};
use nuvale_flow::limits::MAX_DEFAULT_WORKER_THREADS;
use nuvale_flow::peer::{Channel, ConnectionId};
use tokio::sync::OwnedSemaphorePermit;

use crate::costs::Costs;
use crate::host::Process;
use crate::timed::cluster::{Cluster, TimedHost};
use crate::timed::executor::Queue;
use crate::timed::machine::Threads;

/// Tokio's limit.
const MAX_BLOCKING_THREADS: usize = 512;
const READ_NETWORK_THREAD_COUNT: usize = 4;

/// For the consensus thread.
pub enum Event {
    Input(Box<Input>),
    /// The permit bounds what one peer has queued.
    PeerInputs(ConnectionId, Vec<Input>, Option<OwnedSemaphorePermit>),
    SetBehavior(String),
}

pub type Events = Rc<Queue<Event>>;

pub struct Resources {
    pub cluster: Rc<Cluster>,
    pub host: Rc<TimedHost>,
    /// For the first request of each client connection.
    pub workers: Threads,
    pub handshakes: Rc<Threads>,
    pub peer_handshakes: Rc<Threads>,
    /// For the connections on which clients read.
    pub read_network: Threads,
    pub append: Threads,
    pub payload: Threads,
    pub consensus: Threads,
    pub catch_up: Threads,
    pub committer: Threads,
    pub log: Threads,
    /// One for each `EnclaveChannel`.
    pub enclave: Threads,
    pub blocking: Threads,
    pub events: Events,
}

impl Resources {
    pub fn new(cluster: Rc<Cluster>, host: Rc<TimedHost>, events: Events) -> Self {
        let create_threads = |name, count| Threads::new(&host.interface.machine, name, count);
        let worker_count = cluster.profile.cpu.core_count.min(MAX_DEFAULT_WORKER_THREADS);
        Self {
            workers: create_threads("workers", worker_count),
            handshakes: create_threads("handshake", worker_count.div_ceil(2)).into(),
            peer_handshakes: create_threads("handshake", 1).into(),
            read_network: create_threads("read-network", READ_NETWORK_THREAD_COUNT),
            append: create_threads("append", 1),
            payload: create_threads("payload", worker_count),
            consensus: create_threads("consensus", 1),
            catch_up: create_threads("catch-up", worker_count - worker_count / 4),
            committer: create_threads("committer", 1),
            log: create_threads("log", 1),
            enclave: create_threads("enclave", 2),
            blocking: create_threads("blocking", MAX_BLOCKING_THREADS),
            cluster,
            host,
            events,
        }
    }

    pub fn get_costs(&self) -> &Costs {
        &self.cluster.profile.costs
    }

    pub fn get_threads(&self, channel: Channel) -> &Threads {
        match channel {
            Channel::Control => &self.consensus,
            Channel::Payload => &self.payload,
            Channel::CatchUp => &self.catch_up,
        }
    }

    pub fn get_status(&self) -> Status {
        self.host.status.borrow().clone().expect("the process is running")
    }

    pub fn get_process(&self) -> RefMut<'_, Process> {
        RefMut::map(self.host.node.borrow_mut(), |node| node.get_process())
    }

    pub fn get_readable_size(&self) -> u64 {
        self.get_process().state.tip().checkpoint.size
    }

    pub fn send_input(&self, input: Input) {
        self.events.push_item(Event::Input(Box::new(input)));
    }
}
