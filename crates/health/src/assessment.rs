//! The definition of health: functions of what a node has measured and what its peers report.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nuvale_types::{Committee, NodeId, Quorums};
use serde::Serialize;

use crate::cause::{Cause, CauseKind};
use crate::measurements::Measurements;
use crate::meters::PROGRESS_TIMEOUT;
use crate::report::HealthReport;

#[derive(Clone, Debug, Serialize)]
pub struct Health {
    /// `None` if the node is ready: it performs its role in a cluster that can commit.
    pub cause: Option<Cause>,
    /// `None` while the node starts and after its removal.
    pub cluster: Option<ClusterHealth>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum AppendState {
    Committing,
    Idle,
    /// A quorum can vote, and entries wait nevertheless.
    Stalled,
    NoQuorum,
    /// The voters that this node does not reach may form a quorum without it.
    Isolated,
    /// The node is connecting, and has not heard from a quorum yet.
    Unknown,
}

impl AppendState {
    pub(crate) fn can_commit(self) -> bool {
        matches!(self, Self::Committing | Self::Idle)
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct ClusterHealth {
    pub append_state: AppendState,
    /// The node has just started or resumed, and lacks some reports. Its counts are lower bounds.
    pub is_connecting: bool,
    pub voter_count: usize,
    pub quorum: usize,
    pub max_faulty: usize,
    pub connected_voter_count: usize,
    /// Voters that are connected, report that they can vote, and whose votes are counted.
    pub available_voter_count: usize,
    /// Those of them that can look up every idempotency key. A keyed append needs `max_faulty + 1`.
    pub indexed_voter_count: usize,
    /// Voting and standby nodes that report that they can supply every committed entry.
    pub complete_node_count: usize,
    /// The same, with the nodes that share an archive counted once.
    pub complete_copy_count: usize,
    /// A node lacks part of the history, and after one more failure only faulty nodes might have it.
    pub is_history_at_risk: bool,
    /// More enclaves are broken than the ledger tolerates.
    pub is_guarantee_lost: bool,
    /// How many more failures leave a quorum, `max_faulty + 1` complete copies and as many key
    /// indexes. A voter with a broken enclave has failed already.
    pub tolerated_failure_count: usize,
    /// The median over the available voters, which a node's catch-up does not raise.
    pub append_rate: u64,
    /// Entries that the cluster is known to have, and this node lacks.
    pub lag_entry_count: u64,
    pub lag_seconds: f64,
    /// The age of the oldest batch that this node expects to commit.
    pub wait_seconds: f64,
    /// The nodes whose current enclave key is named by evidence.
    pub broken_enclave_ids: BTreeSet<NodeId>,
    /// Why each voting or standby node is unavailable, this one included.
    pub unavailable_nodes: BTreeMap<NodeId, CauseKind>,
    /// The causes despite which each node votes.
    pub impaired_nodes: BTreeMap<NodeId, Vec<CauseKind>>,
    pub versions: BTreeMap<NodeId, String>,
}

/// The current reports of a node and of its connected peers.
pub struct ClusterView<'a> {
    pub node_id: NodeId,
    pub committee: &'a Committee,
    /// Includes `node_id`.
    pub connected_ids: BTreeSet<NodeId>,
    pub reports: BTreeMap<NodeId, HealthReport>,
    pub broken_enclave_ids: BTreeSet<NodeId>,
    /// See [`crate::Observation::expects_more_reports`].
    pub expects_more_reports: bool,
}

impl ClusterView<'_> {
    fn iter_voter_ids(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.committee.configuration().nodes.iter().map(|node| node.id)
    }

    pub fn iter_voter_reports(&self) -> impl Iterator<Item = (NodeId, &HealthReport)> + Clone {
        self.iter_voter_ids().filter_map(|node_id| Some((node_id, self.reports.get(&node_id)?)))
    }

    /// Whether every peer is connected and has reported.
    pub fn has_all_reports(&self) -> bool {
        let node_ids = self.committee.configuration().iter_all_nodes().map(|node| node.id);
        (node_ids.filter(|node_id| *node_id != self.node_id))
            .all(|id| self.connected_ids.contains(&id) && self.reports.contains_key(&id))
    }

    /// The highest size that more voters report than may be faulty.
    pub fn find_reported_size(&self) -> Option<u64> {
        let mut sizes: Vec<_> =
            self.iter_voter_reports().map(|(_, report)| report.committed_size).collect();
        sizes.sort_unstable();
        sizes.into_iter().nth_back(self.committee.quorums().max_faulty)
    }

    /// A certificate has only the earliest votes, so one of the reporters must receive all votes.
    fn are_votes_missing(&self, voter_id: NodeId) -> bool {
        let reports = self.iter_voter_reports().map(|(_, report)| report);
        let mut reports = reports.filter(|report| report.missing_voter_ids.contains(&voter_id));
        reports.clone().count() > self.committee.quorums().max_faulty
            && reports.any(|report| report.receives_all_votes)
    }

    fn find_unavailability(&self, node_id: NodeId) -> Option<CauseKind> {
        let Some(report) = self.reports.get(&node_id) else { return Some(CauseKind::Disconnected) };
        let missing_votes = self.are_votes_missing(node_id).then_some(CauseKind::VotesNotCounted);
        report.find_unavailability().or(missing_votes)
    }

    pub fn assess_health(&self, measurements: &Measurements) -> Health {
        let mut own_causes = measurements.list_causes().into_iter();
        if measurements.removal_epoch.is_some() {
            return Health { cause: own_causes.next(), cluster: None };
        }
        let cluster = self.assess_cluster(measurements);
        // Fetching a large history takes days, in which the node serves and votes like any other.
        let is_tolerated = |kind: CauseKind| {
            kind.is_impairment()
                && kind != CauseKind::StatementStoreBlocked
                && (!kind.is_copy_incomplete() || self.count_spare_copies() > 0)
        };
        let own_cause = own_causes.find(|cause| !is_tolerated(cause.kind));
        Health { cause: cluster.find_cause(self.node_id, own_cause), cluster: Some(cluster) }
    }

    fn iter_complete_reports(&self) -> impl Iterator<Item = &HealthReport> {
        let nodes = self.committee.configuration().iter_all_nodes();
        let reports = nodes.filter_map(|node| self.reports.get(&node.id));
        reports.filter(|report| report.has_complete_copy())
    }

    fn count_complete_copies(&self) -> usize {
        nuvale_types::count_independent_copies(self.iter_complete_reports().map(|it| it.archive_id))
    }

    /// J5: of `max_faulty + 1` nodes that claim a complete copy, one has it.
    fn count_spare_copies(&self) -> usize {
        self.count_complete_copies().saturating_sub(self.committee.quorums().max_faulty + 1)
    }

    fn count_connected_voters(&self) -> usize {
        self.iter_voter_ids().filter(|node_id| self.connected_ids.contains(node_id)).count()
    }

    fn is_connecting(&self) -> bool {
        self.expects_more_reports && !self.has_all_reports()
    }

    /// Also returns the median of `rates`, which has the append rate of each available voter.
    fn assess_appends(&self, mut rates: Vec<u64>, wait_duration: Duration) -> (AppendState, u64) {
        let Quorums { node_count, quorum, .. } = self.committee.quorums();
        let is_isolated = node_count - self.count_connected_voters() >= quorum;
        if is_isolated || rates.len() < quorum {
            let state = if is_isolated { AppendState::Isolated } else { AppendState::NoQuorum };
            return (if self.is_connecting() { AppendState::Unknown } else { state }, 0);
        }
        rates.sort_unstable();
        match rates[(rates.len() - 1) / 2] {
            0 if wait_duration > PROGRESS_TIMEOUT => (AppendState::Stalled, 0),
            0 => (AppendState::Idle, 0),
            rate => (AppendState::Committing, rate),
        }
    }

    fn assess_cluster(&self, measurements: &Measurements) -> ClusterHealth {
        let Quorums { node_count: voter_count, quorum, max_faulty, .. } = self.committee.quorums();
        let node_ids = || self.committee.configuration().iter_all_nodes().map(|node| node.id);
        let unavailable_nodes: BTreeMap<_, _> =
            node_ids().filter_map(|id| Some((id, self.find_unavailability(id)?))).collect();
        let impaired_nodes: BTreeMap<_, _> = node_ids()
            .filter_map(|id| Some((id, self.reports.get(&id)?.list_impairments())))
            .filter(|(_, kinds)| !kinds.is_empty())
            .collect();
        let available =
            self.iter_voter_reports().filter(|(id, _)| !unavailable_nodes.contains_key(id));
        let intact = available.clone().filter(|(id, _)| !self.broken_enclave_ids.contains(id));
        let indexed_voter_count = (available.clone())
            .filter(|(_, report)| !report.causes.contains(&CauseKind::KeyIndexIncomplete))
            .count();
        let rates = available.clone().map(|(_, report)| report.append_rate).collect();
        let wait_duration = measurements.get_wait_duration();
        let (append_state, append_rate) = self.assess_appends(rates, wait_duration);
        let is_guarantee_lost = self.broken_enclave_ids.len() > max_faulty;
        ClusterHealth {
            append_state,
            is_connecting: self.is_connecting(),
            voter_count,
            quorum,
            max_faulty,
            connected_voter_count: self.count_connected_voters(),
            available_voter_count: available.count(),
            indexed_voter_count,
            complete_node_count: self.iter_complete_reports().count(),
            complete_copy_count: self.count_complete_copies(),
            is_history_at_risk: self.count_spare_copies() == 0
                && !self.is_connecting()
                && impaired_nodes.values().flatten().any(|kind| kind.is_copy_incomplete()),
            is_guarantee_lost,
            tolerated_failure_count: match append_state.can_commit() && !is_guarantee_lost {
                true => (intact.count().saturating_sub(quorum).min(self.count_spare_copies()))
                    .min(indexed_voter_count.saturating_sub(max_faulty + 1)),
                false => 0,
            },
            append_rate,
            lag_entry_count: measurements.cluster_size.saturating_sub(measurements.committed_size),
            lag_seconds: measurements.lag.as_secs_f64(),
            wait_seconds: wait_duration.as_secs_f64(),
            broken_enclave_ids: self.broken_enclave_ids.clone(),
            unavailable_nodes,
            impaired_nodes,
            versions: (self.reports.iter())
                .map(|(node_id, report)| (*node_id, report.version.clone()))
                .collect(),
        }
    }
}

impl ClusterHealth {
    fn find_cause(&self, node_id: NodeId, own_cause: Option<Cause>) -> Option<Cause> {
        use CauseKind::*;
        let Self { connected_voter_count, available_voter_count, quorum, .. } = *self;
        let needs_quorum =
            |cause: &Cause| matches!(cause.kind, CatchingUp | AwaitingQuorum | Lagging | Rejoining);
        let causes = [
            own_cause.clone().filter(|cause| !needs_quorum(cause) && !cause.kind.is_impairment()),
            (connected_voter_count < quorum).then(|| {
                Disconnected.with_message(format!(
                    "{connected_voter_count} voting nodes are connected, and a quorum is {quorum}"
                ))
            }),
            own_cause,
            (self.unavailable_nodes.get(&node_id) == Some(&VotesNotCounted)).then(|| {
                VotesNotCounted.with_message("its peers commit blocks without counting its votes")
            }),
            (available_voter_count < quorum).then(|| {
                NoQuorum.with_message(format!(
                    "{available_voter_count} nodes can vote, and a quorum is {quorum}"
                ))
            }),
            (self.append_state == AppendState::Stalled).then(|| {
                CommitsStalled.with_message(format!(
                    "entries are waiting, and none has committed for over {PROGRESS_TIMEOUT:?}"
                ))
            }),
        ];
        causes.into_iter().flatten().next()
    }
}
