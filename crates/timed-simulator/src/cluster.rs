//! What outlives the nodes' processes: their machines, ports and disks, and the ledger.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::sync::Arc;

use nuvale_consensus::{MemoryStore, SettingsOverrides, Status};
use nuvale_enclave::Counter;
use nuvale_execution::{CommittedState, LogRecord, RECENT_BLOCK_COUNT, Recovered, Replay};
use nuvale_flow::Timestamp;
use nuvale_flow::peer::Channel;
use nuvale_types::fixtures::build_committee;
use nuvale_types::{Committee, Height, NodeId, VerifiedEvidence, View};

use crate::history::History;
use crate::machine::Machine;
use crate::network::{Interface, Listener};
use crate::profile::Profile;
use crate::protocol::{Caller, ClientRequest, Frame, NodeResponse};
use crate::steps::Steps;

pub struct Cluster {
    pub profile: Rc<Profile>,
    pub committee: Arc<Committee>,
    pub overrides: SettingsOverrides,
    /// By node ID.
    pub hosts: Vec<Rc<Host>>,
    pub history: RefCell<History>,
    pub steps: Steps,
    /// When each view first committed a block.
    pub view_start_times: RefCell<BTreeMap<View, Timestamp>>,
}

impl Cluster {
    pub fn start(
        profile: Rc<Profile>,
        node_count: u16,
        member_count: u32,
        overrides: SettingsOverrides,
    ) -> Self {
        let committee = build_committee(node_count, member_count);
        let start_host = |id: u16| {
            let site_index = profile.find_site(id.into(), node_count.into());
            let interface = Interface::start(Rc::new(Machine::new(profile.clone())), site_index);
            Rc::new(Host {
                node_id: NodeId(id),
                peer_port: Listener::new(&interface),
                client_port: Listener::new(&interface),
                interface,
                disk: RefCell::new(Disk::new(&committee)),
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
            overrides,
            history: RefCell::default(),
            steps: Steps::default(),
            view_start_times: RefCell::default(),
        }
    }

    pub fn get_host(&self, node_id: NodeId) -> &Rc<Host> {
        &self.hosts[usize::from(node_id.0)]
    }

    /// Frees the blocks that no node can need any more.
    pub fn release_blocks(&self) {
        let heights = self.hosts.iter().map(|host| host.disk.borrow().get_first_needed_height());
        self.history.borrow_mut().release_blocks(heights.min().expect("a cluster has nodes"));
    }
}

/// The machine of one node.
pub struct Host {
    pub node_id: NodeId,
    pub interface: Rc<Interface>,
    pub peer_port: Listener<(NodeId, Channel), Frame, Frame>,
    pub client_port: Listener<Caller, ClientRequest, NodeResponse>,
    pub disk: RefCell<Disk>,
    /// After the replica's last step. `None` while the process is down.
    pub status: RefCell<Option<Status>>,
    pub is_paused: Cell<bool>,
    /// Whether the node runs a behavior of `nuvale fault`.
    pub has_behavior: Cell<bool>,
    pub logged_bytes: Cell<u64>,
    pub dropped_frame_count: Cell<u64>,
    /// Since it was last taken.
    pub max_pool_bytes: Cell<usize>,
}

impl Host {
    /// Whether a step of the fault schedule is in effect on this node.
    pub fn has_fault(&self) -> bool {
        self.status.borrow().is_none()
            || self.is_paused.get()
            || self.has_behavior.get()
            || self.interface.partition_side.get() == Some(true)
            || self.interface.machine.slowdown.get() != Default::default()
    }
}

/// What is durable. A write that is in progress when its process ends is lost.
pub struct Disk {
    snapshot: CommittedState,
    /// The log from `RECENT_BLOCK_COUNT` heights below the snapshot.
    records: VecDeque<LogRecord>,
    pub counter: Counter,
    pub store: MemoryStore,
    pub evidence: Vec<VerifiedEvidence>,
}

impl Disk {
    fn new(genesis: &Committee) -> Self {
        Self {
            snapshot: CommittedState::new(genesis.clone()),
            records: VecDeque::new(),
            counter: Counter::default(),
            store: MemoryStore::new(),
            evidence: Vec::new(),
        }
    }

    pub fn append_record(&mut self, record: LogRecord) {
        self.records.push_back(record);
    }

    fn get_first_needed_height(&self) -> Height {
        Height(self.snapshot.tip().height.0.saturating_sub(RECENT_BLOCK_COUNT))
    }

    /// The blocks up to the snapshot's tip must be durable.
    pub fn store_snapshot(&mut self, snapshot: CommittedState) {
        self.snapshot = snapshot;
        let height = self.get_first_needed_height();
        self.records.retain(|record| match record {
            LogRecord::Block(block) => block.id.height >= height,
            LogRecord::Certificate(certificate) => certificate.header.height >= height,
            _ => true,
        });
    }

    pub fn replay_log(&self) -> Recovered {
        let mut replay = Replay::new(self.snapshot.clone());
        for record in &self.records {
            replay.push_record(record.clone()).expect("a node logs only valid records");
        }
        replay.finish()
    }
}
