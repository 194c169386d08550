//! The definition of health: functions of what a node has measured and what its peers report.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nuvale_consensus::NodeState;
use nuvale_types::{Committee, Epoch, NodeId};
use serde::Serialize;

use super::cause::{Cause, CauseKind};
use super::history::PROGRESS_TIMEOUT;
use super::report::HealthReport;

#[derive(Clone, Debug, Serialize)]
pub struct Health {
    /// `None` if the node is ready: it performs its whole role in a cluster that can commit.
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
}

#[derive(Clone, Debug, Serialize)]
pub struct ClusterHealth {
    pub append_state: AppendState,
    pub voter_count: usize,
    pub quorum: usize,
    pub connected_voter_count: usize,
    /// Voters that are connected, report no cause, and whose votes are counted.
    pub available_voter_count: usize,
    /// How many more voters may fail. One with a broken enclave has failed already.
    pub tolerated_failure_count: usize,
    /// The median over the available voters, which a node's catch-up does not raise.
    pub append_rate: u64,
    pub lag_seconds: f64,
    /// The age of the oldest batch that this node expects to commit.
    pub wait_seconds: f64,
    /// The nodes whose current enclave key is named by evidence.
    pub broken_enclave_ids: BTreeSet<NodeId>,
    /// Why each voting or standby node is unavailable, this one included.
    pub unavailable_nodes: BTreeMap<NodeId, CauseKind>,
    pub versions: BTreeMap<NodeId, String>,
}

/// What a node has measured about itself.
#[derive(Clone, Debug)]
pub struct Measurements {
    pub state: NodeState,
    /// The newest known epoch, if it does not list this node's keys.
    pub removal_epoch: Option<Epoch>,
    /// The time since the consensus thread's last step.
    pub step_age: Duration,
    /// The age of the oldest write that is not durable yet.
    pub write_age: Duration,
    pub is_disk_full: bool,
    pub disk_error: Option<String>,
    pub is_enclave_connected: bool,
    pub enclave_request_age: Duration,
    pub committed_size: u64,
    pub cluster_size: u64,
    pub lag: Duration,
    pub has_cluster_grown: bool,
    pub batch_age: Duration,
}

impl Measurements {
    /// What keeps this node from its role, whatever the others do. Peers then count it as unavailable.
    pub fn find_own_cause(&self) -> Option<Cause> {
        use CauseKind::*;
        let Self { state, committed_size, cluster_size, .. } = *self;
        let check_age = |age, kind: CauseKind, subject| {
            (age > PROGRESS_TIMEOUT)
                .then(|| kind.with_message(format!("{subject} for over {PROGRESS_TIMEOUT:?}")))
        };
        let needs_enclave = state != NodeState::Standby;
        let progress = format!("it has {committed_size} of {cluster_size} entries");
        // A cause precedes its consequences.
        let causes = [
            self.removal_epoch.map(|epoch| {
                Removed.with_message(format!("epoch {epoch} does not list this node's keys"))
            }),
            self.is_disk_full.then(|| DiskFull.with_message("writes wait for disk space")),
            check_age(self.write_age, DiskUnavailable, "a disk write has been blocked"),
            (self.disk_error.as_ref())
                .map(|error| DiskUnavailable.with_message(format!("a disk write failed: {error}"))),
            check_age(self.step_age, ConsensusBlocked, "the consensus thread has been blocked"),
            (needs_enclave && !self.is_enclave_connected)
                .then(|| EnclaveUnavailable.with_message("the enclave is not connected")),
            check_age(self.enclave_request_age, EnclaveUnavailable, "the enclave has not answered")
                .filter(|_| needs_enclave),
            (state == NodeState::CatchingUp)
                .then(|| CatchingUp.with_message(format!("the node is catching up: {progress}"))),
            (self.lag > PROGRESS_TIMEOUT).then(|| {
                Lagging
                    .with_message(format!("the node is {}s behind: {progress}", self.lag.as_secs()))
            }),
            (state == NodeState::Rejoining)
                .then(|| Rejoining.with_message("the node has not voted since it started")),
        ];
        causes.into_iter().flatten().next()
    }
}

/// The current reports of a node and of its connected peers.
pub struct ClusterView<'a> {
    pub node_id: NodeId,
    pub committee: &'a Committee,
    /// Includes `node_id`.
    pub connected_ids: BTreeSet<NodeId>,
    pub reports: BTreeMap<NodeId, HealthReport>,
    pub broken_enclave_ids: BTreeSet<NodeId>,
}

impl ClusterView<'_> {
    fn iter_voter_ids(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.committee.configuration().nodes.iter().map(|node| node.id)
    }

    pub fn iter_voter_reports(&self) -> impl Iterator<Item = (NodeId, &HealthReport)> + Clone {
        self.iter_voter_ids().filter_map(|node_id| Some((node_id, self.reports.get(&node_id)?)))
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
        report.own_cause.or(self.are_votes_missing(node_id).then_some(CauseKind::VotesNotCounted))
    }

    pub fn assess_health(&self, measurements: &Measurements) -> Health {
        let own_cause = measurements.find_own_cause();
        if measurements.removal_epoch.is_some() {
            return Health { cause: own_cause, cluster: None };
        }
        let cluster = self.assess_cluster(measurements);
        Health { cause: cluster.find_cause(self.node_id, own_cause), cluster: Some(cluster) }
    }

    fn assess_cluster(&self, measurements: &Measurements) -> ClusterHealth {
        let unavailable_nodes: BTreeMap<_, _> = (self.committee.configuration().iter_all_nodes())
            .filter_map(|node| Some((node.id, self.find_unavailability(node.id)?)))
            .collect();
        let available = self
            .iter_voter_reports()
            .filter(|(node_id, _)| !unavailable_nodes.contains_key(node_id));
        let intact_count = available
            .clone()
            .filter(|(node_id, _)| !self.broken_enclave_ids.contains(node_id))
            .count();
        let mut rates: Vec<_> = available.map(|(_, report)| report.append_rate).collect();
        rates.sort_unstable();

        let (voter_count, quorum) =
            (self.iter_voter_ids().count(), self.committee.quorums().quorum);
        let available_voter_count = rates.len();
        let connected_voter_count =
            self.iter_voter_ids().filter(|node_id| self.connected_ids.contains(node_id)).count();
        let append_state = if voter_count - connected_voter_count >= quorum {
            AppendState::Isolated
        } else if available_voter_count < quorum {
            AppendState::NoQuorum
        } else if measurements.has_cluster_grown {
            AppendState::Committing
        } else if measurements.batch_age > PROGRESS_TIMEOUT {
            AppendState::Stalled
        } else {
            AppendState::Idle
        };
        let can_commit = matches!(append_state, AppendState::Committing | AppendState::Idle);
        ClusterHealth {
            append_state,
            voter_count,
            quorum,
            connected_voter_count,
            available_voter_count,
            tolerated_failure_count: if can_commit {
                intact_count.saturating_sub(quorum)
            } else {
                0
            },
            append_rate: if can_commit { rates[(rates.len() - 1) / 2] } else { 0 },
            lag_seconds: measurements.lag.as_secs_f64(),
            wait_seconds: measurements.batch_age.as_secs_f64(),
            broken_enclave_ids: self.broken_enclave_ids.clone(),
            unavailable_nodes,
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
        let needs_quorum = |cause: &Cause| matches!(cause.kind, CatchingUp | Lagging | Rejoining);
        let causes = [
            own_cause.clone().filter(|cause| !needs_quorum(cause)),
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
