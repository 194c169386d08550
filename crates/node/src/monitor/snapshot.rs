//! What a node knows about itself and its cluster at one instant. It is the body of `/status`.

use std::sync::Arc;

use nuvale_consensus::NodeState;
use nuvale_storage::{EvidenceStore, Ledger};
use nuvale_types::{Epoch, EvidenceKind, LedgerId, NodeId, View};
use parking_lot::Mutex;
use serde::Serialize;

use crate::clock::Clock;
use crate::membership::Membership;
use crate::metrics::Metrics;
use crate::peer::Peers;
use crate::progress::{CommittedSize, SharedStatus};

pub const STATE_NAMES: [(NodeState, &str); 4] = [
    (NodeState::CatchingUp, "catching_up"),
    (NodeState::Rejoining, "rejoining"),
    (NodeState::Active, "active"),
    (NodeState::Standby, "standby"),
];

/// What a snapshot is read from.
pub struct SnapshotSources {
    pub clock: Clock,
    pub membership: Membership,
    pub status: SharedStatus,
    pub committed_size: CommittedSize,
    pub ledger: Arc<Ledger>,
    pub evidence: Arc<Mutex<EvidenceStore>>,
    pub peers: Arc<Peers>,
    pub metrics: Arc<Metrics>,
}

#[derive(Serialize)]
pub struct Snapshot {
    pub version: &'static str,
    pub ledger_id: LedgerId,
    pub is_test_ledger: bool,
    pub node_id: NodeId,
    pub uptime_seconds: f64,
    pub state: &'static str,
    /// `None` if the node is ready.
    pub not_ready_reason: Option<String>,
    pub is_enclave_connected: bool,
    pub epoch: Epoch,
    pub view: View,
    pub leader_id: NodeId,
    pub committed_size: u64,
    pub uncommitted_entry_count: u64,
    pub lag_entry_count: u64,
    pub quorum: usize,
    pub fast_quorum: usize,
    /// Includes this node if it votes.
    pub connected_voter_count: usize,
    pub nodes: Vec<NodeSummary>,
    pub evidence: Vec<EvidenceSummary>,
}

#[derive(Serialize)]
pub struct NodeSummary {
    pub node_id: NodeId,
    pub peer_address: String,
    pub client_address: String,
    pub is_voter: bool,
    /// True for the reporting node itself.
    pub is_connected: bool,
}

#[derive(Serialize)]
pub struct EvidenceSummary {
    pub node_id: NodeId,
    pub kind: EvidenceKind,
    pub epoch: Epoch,
    /// False once a configuration change has removed the key that the evidence names.
    pub is_key_in_use: bool,
}

impl Snapshot {
    pub fn capture(sources: &SnapshotSources) -> Self {
        let status = sources.status.get_status();
        let committee = sources.membership.get_committee();
        let nodes = summarize_nodes(sources);
        let state = STATE_NAMES.iter().find(|(state, _)| *state == status.state);
        let mut snapshot = Self {
            version: env!("CARGO_PKG_VERSION"),
            ledger_id: committee.ledger_id(),
            is_test_ledger: committee.configuration().test_ledger,
            node_id: sources.membership.node_id,
            uptime_seconds: sources.clock.read_uptime().as_secs_f64(),
            state: state.expect("every state has a name").1,
            not_ready_reason: None,
            is_enclave_connected: sources.metrics.enclave_connected.get() == 1,
            epoch: status.epoch,
            view: status.view,
            leader_id: status.leader_id,
            committed_size: sources.committed_size.get_size(),
            uncommitted_entry_count: status.uncommitted_entry_count,
            lag_entry_count: status.lag_entry_count,
            quorum: committee.quorums().quorum,
            fast_quorum: committee.get_one_round_threshold(),
            connected_voter_count: (nodes.iter())
                .filter(|node| node.is_voter && node.is_connected)
                .count(),
            nodes,
            evidence: summarize_evidence(sources),
        };
        snapshot.not_ready_reason = snapshot.check_readiness(status.state).err();
        snapshot
    }

    /// A node is ready if it performs its whole role, so that another node may be restarted.
    fn check_readiness(&self, state: NodeState) -> Result<(), String> {
        let Self { connected_voter_count, quorum, .. } = self;
        match state {
            _ if connected_voter_count < quorum => Err(format!(
                "{connected_voter_count} voting nodes are connected, and a quorum is {quorum}"
            )),
            NodeState::CatchingUp => Err("the node is catching up".to_owned()),
            NodeState::Standby => Ok(()),
            _ if !self.is_enclave_connected => Err("the enclave is not connected".to_owned()),
            NodeState::Rejoining => Err("the node has not voted since it started".to_owned()),
            NodeState::Active => Ok(()),
        }
    }
}

fn summarize_nodes(sources: &SnapshotSources) -> Vec<NodeSummary> {
    let committee = sources.membership.get_committee();
    let connected_peers = sources.peers.list_connected();
    let summaries = committee.configuration().iter_all_nodes().map(|node| NodeSummary {
        node_id: node.id,
        peer_address: node.peer_address.clone(),
        client_address: node.client_address.clone(),
        is_voter: committee.get_voter(node.id).is_ok(),
        is_connected: node.id == sources.membership.node_id || connected_peers.contains(&node.id),
    });
    summaries.collect()
}

fn summarize_evidence(sources: &SnapshotSources) -> Vec<EvidenceSummary> {
    let epochs = sources.ledger.get_epochs();
    let find_key = |epoch, node_id| {
        let committee = epochs.get_committee(epoch).ok()?;
        committee.find_node(node_id).map(|node| &node.enclave_key)
    };
    let store = sources.evidence.lock();
    let summaries = store.list().iter().map(|evidence| EvidenceSummary {
        node_id: evidence.node_id,
        kind: evidence.kind,
        epoch: evidence.epoch,
        is_key_in_use: find_key(evidence.epoch, evidence.node_id)
            == find_key(epochs.current().epoch(), evidence.node_id),
    });
    summaries.collect()
}
