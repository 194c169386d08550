//! What a node knows about itself and its cluster at one instant. It is the body of `/status`.

use std::sync::Arc;

use nuvale_consensus::NodeState;
use nuvale_health::{Health, Severity, VERSION};
use nuvale_types::{Committee, Epoch, LedgerId, NodeId, View};
use serde::Serialize;

use super::resources::Resources;
use crate::clock::Clock;
use crate::health::{HealthSources, SharedHealth};
use crate::metrics::Metrics;
use crate::progress::EvidenceSummary;

pub const STATE_NAMES: [(Option<NodeState>, &str); 5] = [
    (None, "starting"),
    (Some(NodeState::CatchingUp), "catching_up"),
    (Some(NodeState::Rejoining), "rejoining"),
    (Some(NodeState::Active), "active"),
    (Some(NodeState::Standby), "standby"),
];

/// What exists from the first moment of a start.
pub struct SnapshotSources {
    pub node_id: NodeId,
    pub ledger_id: LedgerId,
    pub is_test_ledger: bool,
    pub clock: Clock,
    pub health: SharedHealth,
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
    pub summary: String,
    pub severity: Severity,
    /// `None` if the node is ready.
    pub not_ready_reason: Option<String>,
    pub health: Health,
    pub replay_progress_ratio: f64,
    /// `None` during the start.
    #[serde(flatten)]
    pub running: Option<RunningNode>,
}

#[derive(Serialize)]
pub struct RunningNode {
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
    #[serde(skip)]
    pub resources: Resources,
}

#[derive(Serialize)]
pub struct NodeSummary {
    pub node_id: NodeId,
    pub peer_address: String,
    pub client_address: String,
    pub is_voter: bool,
    /// True for the reporting node itself.
    pub is_connected: bool,
    /// How the peer disagreed about the ledger, the protocol or a key in the last handshake.
    pub mismatch: Option<String>,
}

impl Snapshot {
    pub fn capture(sources: &SnapshotSources, node: Option<&HealthSources>) -> Self {
        let health = Health::clone(&sources.health.get_health());
        let state = node.map(|node| node.status.get_status().state);
        let state = STATE_NAMES.iter().find(|(named_state, _)| *named_state == state);
        Self {
            version: VERSION,
            ledger_id: sources.ledger_id,
            is_test_ledger: sources.is_test_ledger,
            node_id: sources.node_id,
            uptime_seconds: sources.clock.read_uptime().as_secs_f64(),
            state: state.expect("every state has a name").1,
            summary: health.format_summary(),
            severity: health.get_severity(),
            not_ready_reason: health.cause.as_ref().map(|cause| cause.message.clone()),
            health,
            replay_progress_ratio: node.map_or(sources.health.replay_progress.get_ratio(), |_| 1.0),
            running: node.map(RunningNode::capture),
        }
    }
}

impl RunningNode {
    fn capture(sources: &HealthSources) -> Self {
        let status = sources.status.get_status();
        let committee = sources.membership.get_newest_committee();
        let nodes = summarize_nodes(sources, &committee);
        Self {
            is_enclave_connected: sources.enclave_connected.get() == 1,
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
            evidence: sources.evidence.summarize_evidence(&sources.ledger.get_epochs()),
            resources: Resources::measure(sources),
        }
    }
}

fn summarize_nodes(sources: &HealthSources, committee: &Committee) -> Vec<NodeSummary> {
    let connected_peers = sources.peers.list_connected();
    let summaries = committee.configuration().iter_all_nodes().map(|node| NodeSummary {
        node_id: node.id,
        peer_address: node.peer_address.clone(),
        client_address: node.client_address.clone(),
        is_voter: committee.get_voter(node.id).is_ok(),
        is_connected: node.id == sources.membership.node_id || connected_peers.contains(&node.id),
        mismatch: sources.peers.find_mismatch(node.id),
    });
    summaries.collect()
}
