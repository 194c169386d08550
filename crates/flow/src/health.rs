//! Which nodes the clients of one process avoid.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use nuvale_types::{Committee, Digest, NodeId};
use parking_lot::{Mutex, MutexGuard, RwLock};

use crate::{MovingAverage, Timestamp};

/// Receipts within this latency never make a node slow.
pub(crate) const SLOW_LATENCY: Duration = Duration::from_millis(25);
/// A slow node's latency is at least this multiple of the median of the other nodes.
const SLOW_FACTOR: u32 = 3;
/// How long, and over how many receipts, the latency must stay high.
const SLOW_DURATION: Duration = Duration::from_millis(400);
const SLOW_RECEIPT_COUNT: u32 = 3;
/// How long a node's latency serves as a reference for other nodes.
const LATENCY_LIFETIME: Duration = Duration::from_secs(30);
/// After a gap of this length, a node's average latency starts afresh.
const AVERAGE_LIFETIME: Duration = Duration::from_secs(1);
/// How long after a fault no writer tries to return to the node.
const RETURN_DELAY: Duration = Duration::from_secs(2);
/// How long a fault is remembered if nothing disproves it.
const FAULT_LIFETIME: Duration = Duration::from_secs(60);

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
pub struct ClusterHealth(Arc<(RwLock<Arc<Committee>>, Mutex<Health>)>);

impl ClusterHealth {
    pub fn new(committee: Arc<Committee>) -> Self {
        Self(Arc::new((RwLock::new(committee), Mutex::default())))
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
    /// Any verified response disproves it.
    Unreachable,
    /// A timely receipt disproves it.
    Slow,
    /// The node sent a response that failed verification.
    Invalid,
}

pub(crate) type LatencyAverage = MovingAverage<4>;

#[derive(Default)]
struct NodeHealth {
    fault: Option<(Fault, Timestamp)>,
    /// The moving average of the time to a receipt, and when it was last updated.
    latency: Option<(LatencyAverage, Timestamp)>,
    /// Since when, and over how many receipts, the average has been above [`SLOW_LATENCY`].
    slow_period: Option<(Timestamp, u32)>,
}

impl NodeHealth {
    fn get_latency(&self, max_age: Duration, now: Timestamp) -> Option<LatencyAverage> {
        self.latency.filter(|(_, time)| now <= *time + max_age).map(|(latency, _)| latency)
    }

    fn clear_fault(&mut self, max_severity: Fault) {
        self.fault.take_if(|(fault, _)| *fault <= max_severity);
    }
}

#[derive(Default)]
pub(crate) struct Health {
    nodes: BTreeMap<NodeId, NodeHealth>,
}

impl Health {
    pub fn get_fault(&self, node_id: NodeId, now: Timestamp) -> Option<(Fault, Timestamp)> {
        self.nodes.get(&node_id)?.fault.filter(|(_, time)| now < *time + FAULT_LIFETIME)
    }

    pub fn record_fault(&mut self, node_id: NodeId, fault: Fault, now: Timestamp) {
        let severity = self.get_fault(node_id, now).map_or(fault, |(known, _)| known.max(fault));
        self.nodes.entry(node_id).or_default().fault = Some((severity, now));
    }

    /// Postpones returns to a node whose fault nothing has disproved.
    pub fn renew_fault(&mut self, node_id: NodeId, now: Timestamp) {
        if self.get_fault(node_id, now).is_some() {
            self.record_fault(node_id, Fault::Slow, now);
        }
    }

    pub fn record_response(&mut self, node_id: NodeId) {
        self.nodes.entry(node_id).or_default().clear_fault(Fault::Unreachable);
    }

    /// Records that a node sent one writer no receipt for `stall`. That is the node's fault only
    /// if it served nobody while other nodes did: during a leader change every node is silent.
    pub fn record_stall(&mut self, node_id: NodeId, stall: Duration, now: Timestamp) {
        let is_serving = |node: &NodeHealth| node.get_latency(stall / 2, now).is_some();
        if !self.nodes.get(&node_id).is_some_and(is_serving) && self.nodes.values().any(is_serving)
        {
            self.record_fault(node_id, Fault::Slow, now);
        }
    }

    /// Records the time to a receipt. Returns true if the writer should try another node: this one
    /// is persistently slow, and the others are faster or unmeasured.
    pub fn record_latency(&mut self, node_id: NodeId, sample: Duration, now: Timestamp) -> bool {
        let node = self.nodes.entry(node_id).or_default();
        let mut average = node.get_latency(AVERAGE_LIFETIME, now).unwrap_or_default();
        average.record_duration(sample);
        node.latency = Some((average, now));
        let latency = average.get_duration();
        if latency <= SLOW_LATENCY {
            node.slow_period = None;
            node.clear_fault(Fault::Slow);
            return false;
        }
        let (start, receipt_count) = node.slow_period.get_or_insert((now, 0));
        *receipt_count += 1;
        if now < *start + SLOW_DURATION || *receipt_count < SLOW_RECEIPT_COUNT {
            return false;
        }
        node.slow_period = None;
        let Some(reference) = self.get_median_latency_of_others(node_id, now) else { return true };
        let is_slow = latency > SLOW_FACTOR * reference;
        if is_slow {
            self.record_fault(node_id, Fault::Slow, now);
        } else {
            self.nodes.entry(node_id).or_default().clear_fault(Fault::Slow);
        }
        is_slow
    }

    fn get_median_latency_of_others(&self, node_id: NodeId, now: Timestamp) -> Option<Duration> {
        let others = self.nodes.iter().filter(|(id, _)| **id != node_id);
        let mut latencies: Vec<_> = others
            .filter_map(|(_, node)| Some(node.get_latency(LATENCY_LIFETIME, now)?.get_duration()))
            .collect();
        latencies.sort_unstable();
        latencies.get(latencies.len().saturating_sub(1) / 2).copied()
    }

    /// Whether a writer may test the node with real submissions.
    pub fn allows_return(&self, node_id: NodeId, now: Timestamp) -> bool {
        self.get_fault(node_id, now)
            .is_none_or(|(fault, time)| fault < Fault::Invalid && now >= time + RETURN_DELAY)
    }

    /// Chooses the candidate with the least severe and then the oldest fault. Among those without a
    /// fault it chooses `preferred`, or else by rendezvous hashing of `seed`, which spreads the
    /// clients of a failed node over all others.
    pub fn choose_node(
        &self,
        candidates: impl Iterator<Item = NodeId>,
        preferred: NodeId,
        seed: u64,
        now: Timestamp,
    ) -> Option<NodeId> {
        candidates.min_by_key(|node_id| {
            let rank = Digest::hash_parts(&[&seed.to_le_bytes(), &node_id.0.to_le_bytes()]);
            (self.get_fault(*node_id, now), *node_id != preferred, rank)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Records a receipt from each node every 100 ms for a second, and returns the end time.
    fn record_latencies(health: &mut Health, latencies_ms: &[u64], start: Timestamp) -> Timestamp {
        let mut now = start;
        for _ in 0..10 {
            now += Duration::from_millis(100);
            for (node_id, latency_ms) in (0..).map(NodeId).zip(latencies_ms) {
                health.record_latency(node_id, Duration::from_millis(*latency_ms), now);
            }
        }
        now
    }

    fn find_faulty_nodes(health: &Health, now: Timestamp) -> Vec<u16> {
        (0..7).filter(|id| health.get_fault(NodeId(*id), now).is_some()).collect()
    }

    #[test]
    fn node_is_slow_only_relative_to_the_others() {
        let mut health = Health::default();
        let now = record_latencies(&mut health, &[3, 60, 3, 20], Timestamp::ZERO);
        assert_eq!(find_faulty_nodes(&health, now), [1]);
        assert!(!health.allows_return(NodeId(1), now));
        assert!(health.allows_return(NodeId(1), now + RETURN_DELAY));

        let now = record_latencies(&mut health, &[80, 60, 70, 90], now);
        assert!(find_faulty_nodes(&health, now).is_empty());
    }

    #[test]
    fn stall_of_all_nodes_blames_none() {
        let (mut health, stall) = (Health::default(), Duration::from_millis(250));
        let now = record_latencies(&mut health, &[3, 3, 3], Timestamp::ZERO) + stall;
        health.record_stall(NodeId(0), stall, now);
        assert!(find_faulty_nodes(&health, now).is_empty());

        health.record_latency(NodeId(1), Duration::from_millis(3), now);
        health.record_stall(NodeId(0), stall, now);
        assert_eq!(find_faulty_nodes(&health, now), [0]);
    }

    #[test]
    fn clients_of_a_lying_node_spread_over_the_others() {
        let (mut health, now) = (Health::default(), Timestamp::ZERO);
        health.record_fault(NodeId(0), Fault::Invalid, now);
        health.record_latency(NodeId(0), Duration::ZERO, now);
        let choose = |seed: u64| health.choose_node((0..7).map(NodeId), NodeId(0), 7 * seed, now);
        let chosen: BTreeSet<_> = (0..57).filter_map(choose).collect();
        assert_eq!(chosen, (1..7).map(NodeId).collect());
    }
}
