//! What outlives the nodes' processes: their machines, ports and disks, and the ledger.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use nuvale_consensus::{SettingsOverrides, Status};
use nuvale_execution::Commit;
use nuvale_flow::Timestamp;
use nuvale_flow::peer::Channel;
use nuvale_types::fixtures::build_configuration;
use nuvale_types::meter::take_work;
use nuvale_types::{CommitRule, Committee, Configuration, NodeId, View};

use crate::host::{Environment, Host, START_TIME};
use crate::identity::Identity;
use crate::timed::executor::read_time;
use crate::timed::history::History;
use crate::timed::machine::Machine;
use crate::timed::network::{Interface, Listener};
use crate::timed::profile::Profile;
use crate::timed::protocol::{Caller, ClientRequest, Frame, NodeResponse};
use crate::{Scenario, Violation};

pub struct Cluster {
    pub profile: Rc<Profile>,
    pub committee: Arc<Committee>,
    environment: RefCell<Environment>,
    /// By node ID.
    pub hosts: Vec<Rc<TimedHost>>,
    pub history: RefCell<History>,
    /// When each view first committed a block.
    pub view_start_times: RefCell<BTreeMap<View, Timestamp>>,
}

impl Cluster {
    pub fn start(
        profile: Rc<Profile>,
        node_count: u16,
        member_count: u32,
        commit_rule: CommitRule,
        overrides: SettingsOverrides,
        seed: u64,
    ) -> Self {
        let configuration =
            Configuration { commit_rule, ..build_configuration(node_count, member_count) };
        let committee =
            Committee::from_genesis(configuration).expect("the fixture is a test ledger");
        let scenario = Scenario::new(node_count, seed);
        let mut environment = Environment::new(scenario, committee.clone(), overrides);
        environment.costs = Some(profile.costs);
        let start_host = |id: u16| {
            let mut node = Host::new(Identity::new(NodeId(id), 0), &mut environment);
            (node.clock_offset, node.clock_error_ms) = (START_TIME, 0);
            let site_index = profile.find_site(id.into(), node_count.into());
            let interface = Interface::start(Rc::new(Machine::new(profile.clone())), site_index);
            Rc::new(TimedHost {
                node_id: NodeId(id),
                peer_port: Listener::new(&interface),
                client_port: Listener::new(&interface),
                interface,
                node: RefCell::new(node),
                status: RefCell::new(None),
                is_paused: Cell::new(false),
                has_behavior: Cell::new(false),
                logged_bytes: Cell::new(0),
                dropped_frame_count: Cell::new(0),
                max_pool_bytes: Cell::new(0),
            })
        };
        Self {
            hosts: (0..node_count).map(start_host).collect(),
            profile,
            committee: Arc::new(committee),
            environment: RefCell::new(environment),
            history: RefCell::default(),
            view_start_times: RefCell::default(),
        }
    }

    pub fn get_host(&self, node_id: NodeId) -> &Rc<TimedHost> {
        &self.hosts[usize::from(node_id.0)]
    }

    /// Runs one step of the node of `host` at the current time. Panics if it violates an invariant.
    pub fn update_node<T>(
        &self,
        host: &TimedHost,
        update: impl FnOnce(&mut Host, &mut Environment) -> Result<T, Violation>,
    ) -> T {
        let environment = &mut *self.environment.borrow_mut();
        (environment.now, environment.spent_ns) = (read_time() - START_TIME, Cell::new(0.0));
        take_work();
        update(&mut host.node.borrow_mut(), environment)
            .unwrap_or_else(|violation| panic!("at {:?}: {violation}", environment.now))
    }

    pub fn record_commit(&self, commit: &Commit) {
        self.history.borrow_mut().record_commit(commit);
        let view = commit.certificate.header.view;
        self.view_start_times.borrow_mut().entry(view).or_insert(read_time());
    }

    /// Frees the blocks that no node can need any more.
    pub fn release_blocks(&self) {
        let iter_nodes = || self.hosts.iter().map(|host| host.node.borrow_mut());
        let heights = iter_nodes().map(|node| node.disk.get_first_needed_height());
        let height = heights.min().expect("a cluster has nodes");
        iter_nodes().for_each(|mut node| node.release_blocks(height));
    }
}

/// The machine of one node.
pub struct TimedHost {
    pub node_id: NodeId,
    pub interface: Rc<Interface>,
    pub peer_port: Listener<(NodeId, Channel), Frame, Frame>,
    pub client_port: Listener<Caller, ClientRequest, NodeResponse>,
    pub node: RefCell<Host>,
    /// After the consensus stage's last turn. `None` while the process is down.
    pub status: RefCell<Option<Status>>,
    pub is_paused: Cell<bool>,
    /// Whether the node runs a behavior of `nuvale fault`.
    pub has_behavior: Cell<bool>,
    pub logged_bytes: Cell<u64>,
    pub dropped_frame_count: Cell<u64>,
    /// Since it was last taken.
    pub max_pool_bytes: Cell<usize>,
}

impl TimedHost {
    /// Whether a step of the fault schedule is in effect on this node.
    pub fn has_fault(&self) -> bool {
        self.status.borrow().is_none()
            || self.is_paused.get()
            || self.has_behavior.get()
            || self.interface.partition_side.get() == Some(true)
            || self.interface.machine.slowdown.get() != Default::default()
    }
}
