//! Which nodes the clients of one process avoid, and how often they may retry.

use std::collections::BTreeMap;
use std::sync::{Arc, MutexGuard};
use std::time::Duration;

use nuvale_types::{BargingMutex, BargingRwLock, Committee, Digest, NodeId};

use crate::Timestamp;
use crate::proximity::Proximity;
use crate::writer::NodeLatencies;

/// How long after a fault no writer tries to return to the node.
const RETURN_DELAY: Duration = Duration::from_secs(2);
/// The retry budget: the clients of one process start one probe, return or retry of a failing node
/// per node and interval, and may save up for `RETRY_BURST_COUNT`.
pub(crate) const RETRY_INTERVAL: Duration = Duration::from_millis(10);
const RETRY_BURST_COUNT: u32 = 8;

/// Why one attempt on one node failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    Connection,
    Timeout,
    /// The node is rejoining, behind or busy.
    Unavailable,
    /// The node claims that the request can never succeed.
    Refused,
    /// The response failed verification.
    Invalid,
}

impl Failure {
    pub fn drops_connection(self) -> bool {
        matches!(self, Self::Connection | Self::Timeout)
    }
}

/// The nodes, and what all clients of one process have observed of them. Clones share it.
#[derive(Clone)]
pub struct ClusterHealth(Arc<(BargingRwLock<Arc<Committee>>, BargingMutex<Health>)>);

impl ClusterHealth {
    pub fn new(committee: Arc<Committee>) -> Self {
        Self(Arc::new((BargingRwLock::new(committee), BargingMutex::default())))
    }

    pub fn set_committee(&self, committee: Arc<Committee>) {
        *self.0.0.write() = committee;
    }

    /// For attempts that no [`crate::Writer`] or [`crate::Request`] is told about.
    pub fn record_failure(&self, node_id: NodeId, failure: Failure, now: Timestamp) {
        let fault = match failure {
            Failure::Connection | Failure::Timeout => Fault::Unreachable,
            Failure::Invalid => Fault::Invalid,
            Failure::Unavailable | Failure::Refused => return,
        };
        self.lock_nodes().record_fault(node_id, fault, now);
    }

    pub fn has_fault(&self, node_id: NodeId, now: Timestamp) -> bool {
        self.lock_nodes().get_fault(node_id, now).is_some()
    }

    /// The result of [`crate::WriterAction::MeasureRoundTrip`].
    pub fn record_round_trip(&self, node_id: NodeId, round_trip: Duration) {
        let committee = self.get_committee();
        self.lock_nodes().proximity.record_sample(node_id, round_trip, &committee);
    }

    /// Returns whether the retry budget allows a probe of the node that no [`crate::Writer`] or
    /// [`crate::Request`] starts.
    pub fn try_take_retry(&self, node_id: NodeId, now: Timestamp) -> bool {
        self.lock_nodes().try_take_retry(node_id, now)
    }

    /// Returns whether the writer should start a race.
    pub(crate) fn record_receipt(
        &self,
        node_id: NodeId,
        latency: Duration,
        has_backlog: bool,
        now: Timestamp,
    ) -> bool {
        let max_faulty = self.0.0.read().quorums().max_faulty;
        self.lock_nodes().latencies.record_receipt(node_id, latency, has_backlog, max_faulty, now)
    }

    pub(crate) fn get_committee(&self) -> Arc<Committee> {
        self.0.0.read().clone()
    }

    pub(crate) fn lock_nodes(&self) -> MutexGuard<'_, Health> {
        self.0.1.lock()
    }
}

/// In ascending order of severity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fault {
    /// An attempt has failed quickly. Any verified response disproves it.
    Unreachable,
    /// Another node has answered much sooner. Any verified response disproves it.
    Unresponsive,
    /// The node sent a response that failed verification.
    Invalid,
}

impl Fault {
    /// How long the fault is remembered if nothing disproves it. It follows the cost of trying the
    /// node again: after an outage, lasting faults would send all clients to the first node back.
    fn get_lifetime(self) -> Duration {
        match self {
            Self::Unreachable => Duration::from_millis(100),
            Self::Unresponsive => Duration::from_secs(10),
            Self::Invalid => Duration::from_secs(60),
        }
    }
}

#[derive(Default)]
struct NodeHealth {
    fault: Option<(Fault, Timestamp)>,
    responded_at: Option<Timestamp>,
    /// When the connection of an open call last broke.
    disconnected_at: Option<Timestamp>,
    /// When the retry budget is whole again.
    budget_refill_time: Timestamp,
}

#[derive(Default)]
pub(crate) struct Health {
    nodes: BTreeMap<NodeId, NodeHealth>,
    pub proximity: Proximity,
    pub latencies: NodeLatencies,
}

impl Health {
    pub fn get_fault(&self, node_id: NodeId, now: Timestamp) -> Option<(Fault, Timestamp)> {
        self.nodes.get(&node_id)?.fault.filter(|(fault, time)| now < *time + fault.get_lifetime())
    }

    pub fn record_fault(&mut self, node_id: NodeId, fault: Fault, now: Timestamp) {
        if self.get_fault(node_id, now).is_none_or(|(known, _)| known <= fault) {
            self.nodes.entry(node_id).or_default().fault = Some((fault, now));
        }
    }

    pub fn record_response(&mut self, node_id: NodeId, now: Timestamp) {
        let node = self.nodes.entry(node_id).or_default();
        node.fault.take_if(|(fault, _)| *fault != Fault::Invalid);
        node.responded_at = Some(now);
    }

    pub fn has_responded_after(&self, node_id: NodeId, time: Timestamp) -> bool {
        self.nodes.get(&node_id).is_some_and(|node| node.responded_at > Some(time))
    }

    pub fn has_any_response_after(&self, time: Timestamp) -> bool {
        self.nodes.values().any(|node| node.responded_at > Some(time))
    }

    pub fn record_disconnection(&mut self, node_id: NodeId, now: Timestamp) {
        self.nodes.entry(node_id).or_default().disconnected_at = Some(now);
    }

    pub fn has_disconnected_after(&self, node_id: NodeId, time: Timestamp) -> bool {
        self.nodes.get(&node_id).is_some_and(|node| node.disconnected_at > Some(time))
    }

    /// Returns whether the node's retry budget had one retry left.
    pub fn try_take_retry(&mut self, node_id: NodeId, now: Timestamp) -> bool {
        let refill_time = &mut self.nodes.entry(node_id).or_default().budget_refill_time;
        let has_budget = *refill_time < now + RETRY_BURST_COUNT * RETRY_INTERVAL;
        if has_budget {
            *refill_time = now.max(*refill_time) + RETRY_INTERVAL;
        }
        has_budget
    }

    pub fn refund_retry(&mut self, node_id: NodeId) {
        let refill_time = &mut self.nodes.entry(node_id).or_default().budget_refill_time;
        *refill_time = refill_time.saturating_sub(RETRY_INTERVAL);
    }

    /// Returns whether a writer may test the node with real submissions.
    pub fn try_take_return(&mut self, node_id: NodeId, now: Timestamp) -> bool {
        self.get_fault(node_id, now)
            .is_none_or(|(fault, time)| fault < Fault::Invalid && now >= time + RETURN_DELAY)
            && self.try_take_retry(node_id, now)
    }

    /// Chooses the candidate with the least severe and then the oldest fault. Among those without a
    /// fault it chooses `preferred`, or else a near one by rendezvous hashing of `seed`, which spreads
    /// the clients of a failed node over the others.
    pub fn choose_node(
        &self,
        candidates: impl Iterator<Item = NodeId>,
        preferred: NodeId,
        seed: u64,
        now: Timestamp,
    ) -> Option<NodeId> {
        candidates.min_by_key(|node_id| {
            (self.get_fault(*node_id, now), *node_id != preferred, self.rank_node(*node_id, seed))
        })
    }

    /// Lower is better.
    pub fn rank_node(&self, node_id: NodeId, seed: u64) -> (bool, Digest) {
        let hash = Digest::hash_parts(&[&seed.to_le_bytes(), &node_id.0.to_le_bytes()]);
        (self.proximity.is_far(node_id), hash)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn clients_of_a_lying_node_spread_over_the_others() {
        let (mut health, now) = (Health::default(), Timestamp::ZERO);
        health.record_fault(NodeId(0), Fault::Invalid, now);
        health.record_response(NodeId(0), now);
        let choose = |seed: u64| health.choose_node((0..7).map(NodeId), NodeId(0), 7 * seed, now);
        let chosen: BTreeSet<_> = (0..57).filter_map(choose).collect();
        assert_eq!(chosen, (1..7).map(NodeId).collect());
    }
}
