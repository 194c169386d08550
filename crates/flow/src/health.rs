//! Which nodes the clients of one process avoid, and how often they may retry.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use nuvale_types::{Committee, Digest, NodeId};
use parking_lot::{Mutex, MutexGuard, RwLock};

use crate::proximity::Proximity;
use crate::timeouts::SLOW_LATENCY;
use crate::{MovingAverage, Timestamp};

/// A slow node's latency is at least this multiple of that of the other nodes.
const SLOW_FACTOR: u32 = 3;
/// How long the latency must stay high. It exceeds the stall of a leader change.
const SLOW_DURATION: Duration = Duration::from_millis(400);
/// Under a growing backlog, no receipt is for a submission of the slow period. This many do instead.
const SLOW_RECEIPT_COUNT: u32 = 4;
/// How long a node's latency serves as a reference for other nodes.
const LATENCY_LIFETIME: Duration = Duration::from_secs(30);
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

    /// Returns true if the writer should try another node: this one is persistently slow, and the
    /// others are faster or unmeasured.
    pub(crate) fn record_receipt(
        &self,
        node_id: NodeId,
        latency: Duration,
        now: Timestamp,
    ) -> bool {
        let mut health = self.lock_nodes();
        health.record_service(node_id, now);
        let Some(period) = health.nodes.entry(node_id).or_default().record_latency(latency, now)
        else {
            return false;
        };
        let max_faulty = self.get_committee().quorums().max_faulty;
        let is_slower = |since| {
            Some(
                period.latency
                    > SLOW_FACTOR * health.find_reference_latency(node_id, max_faulty, since)?,
            )
        };
        // Only a comparison with the same time shows that the node is at fault, and not the cluster.
        let (is_faulty, is_suspect) =
            (is_slower(period.started_at), is_slower(now.saturating_sub(LATENCY_LIFETIME)));
        match is_faulty {
            Some(true) => return self.record_slow_node(&mut health, node_id, now),
            Some(false) => health.nodes.entry(node_id).or_default().clear_fault(Fault::Slow),
            None => return is_suspect != Some(false),
        }
        false
    }

    /// One writer has waited for `timeout` although another node does better. The other writers
    /// follow it if the node has served none of them either.
    pub(crate) fn record_failed_trial(&self, node_id: NodeId, timeout: Duration, now: Timestamp) {
        let mut health = self.lock_nodes();
        let served_at = health.nodes.get(&node_id).and_then(|node| node.served_at);
        if served_at.is_none_or(|time| time + timeout <= now) || health.is_avoided(node_id, now) {
            self.record_slow_node(&mut health, node_id, now);
        }
    }

    /// Returns false if `max_faulty` other nodes are slow already. The cause is then common to all,
    /// and their writers would overload the rest.
    fn record_slow_node(&self, health: &mut Health, node_id: NodeId, now: Timestamp) -> bool {
        let others =
            health.nodes.keys().filter(|id| **id != node_id && health.is_avoided(**id, now));
        let is_recorded = others.count() < self.get_committee().quorums().max_faulty;
        if is_recorded {
            health.record_fault(node_id, Fault::Slow, now);
        }
        is_recorded
    }

    /// Whether the node was found slow or lying after `since`, and a healthy one remains.
    pub(crate) fn has_new_fault(&self, node_id: NodeId, since: Timestamp, now: Timestamp) -> bool {
        let health = self.lock_nodes();
        let fault = health.get_fault(node_id, now);
        fault.is_some_and(|(fault, time)| fault >= Fault::Slow && time > since)
            && (self.get_committee().configuration().nodes.iter())
                .any(|node| health.get_fault(node.id, now).is_none())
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
    /// A timely receipt disproves it.
    Slow,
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
            Self::Slow | Self::Invalid => Duration::from_secs(60),
        }
    }
}

/// A time throughout which a node's average latency has been above [`SLOW_LATENCY`].
#[derive(Clone, Copy)]
struct SlowPeriod {
    started_at: Timestamp,
    /// The least of the first sample, the last one and the average. A stall of the whole cluster
    /// raises only one of the two samples.
    latency: Duration,
    receipt_count: u32,
}

#[derive(Default)]
struct NodeHealth {
    fault: Option<(Fault, Timestamp)>,
    responded_at: Option<Timestamp>,
    /// When it last committed a submission that no other node had.
    served_at: Option<Timestamp>,
    /// When the connection of an open call last broke.
    disconnected_at: Option<Timestamp>,
    /// The time to a receipt, and when it was last sampled.
    latency: Option<(MovingAverage<4>, Timestamp)>,
    slow_period: Option<SlowPeriod>,
    /// When the retry budget is whole again.
    budget_refill_time: Timestamp,
}

impl NodeHealth {
    fn clear_fault(&mut self, max_severity: Fault) {
        self.fault.take_if(|(fault, _)| *fault <= max_severity);
    }

    /// Returns each slow period once it has lasted for `SLOW_DURATION`, and a submission has been both
    /// sent and committed within it. Two receipts suffice, because a small member has no more.
    fn record_latency(&mut self, sample: Duration, now: Timestamp) -> Option<SlowPeriod> {
        let (average, sampled_at) = self.latency.get_or_insert_default();
        average.record_duration(sample);
        *sampled_at = now;
        let average = average.get_duration();
        if average <= SLOW_LATENCY {
            self.slow_period = None;
            self.clear_fault(Fault::Slow);
            return None;
        }
        let next = SlowPeriod { started_at: now, latency: sample, receipt_count: 0 };
        let period = self.slow_period.get_or_insert(next);
        period.receipt_count += 1;
        let is_confirmed =
            now >= period.started_at + sample || period.receipt_count >= SLOW_RECEIPT_COUNT;
        if !is_confirmed || now < period.started_at + SLOW_DURATION {
            return None;
        }
        let period = std::mem::replace(period, next);
        let latency = period.latency.min(sample).min(average);
        (latency > SLOW_LATENCY).then_some(SlowPeriod { latency, ..period })
    }
}

#[derive(Default)]
pub(crate) struct Health {
    nodes: BTreeMap<NodeId, NodeHealth>,
    pub proximity: Proximity,
}

impl Health {
    pub fn get_fault(&self, node_id: NodeId, now: Timestamp) -> Option<(Fault, Timestamp)> {
        self.nodes.get(&node_id)?.fault.filter(|(fault, time)| now < *time + fault.get_lifetime())
    }

    fn is_avoided(&self, node_id: NodeId, now: Timestamp) -> bool {
        self.get_fault(node_id, now).is_some_and(|(fault, _)| fault >= Fault::Slow)
    }

    pub fn record_fault(&mut self, node_id: NodeId, fault: Fault, now: Timestamp) {
        if self.get_fault(node_id, now).is_none_or(|(known, _)| known <= fault) {
            self.nodes.entry(node_id).or_default().fault = Some((fault, now));
        }
    }

    pub fn record_response(&mut self, node_id: NodeId, now: Timestamp) {
        let node = self.nodes.entry(node_id).or_default();
        node.clear_fault(Fault::Unresponsive);
        node.responded_at = Some(now);
    }

    pub fn record_service(&mut self, node_id: NodeId, now: Timestamp) {
        self.nodes.entry(node_id).or_default().served_at = Some(now);
    }

    pub fn has_responded_after(&self, node_id: NodeId, time: Timestamp) -> bool {
        self.nodes.get(&node_id).is_some_and(|node| node.responded_at > Some(time))
    }

    pub fn record_disconnection(&mut self, node_id: NodeId, now: Timestamp) {
        self.nodes.entry(node_id).or_default().disconnected_at = Some(now);
    }

    pub fn has_disconnected_after(&self, node_id: NodeId, time: Timestamp) -> bool {
        self.nodes.get(&node_id).is_some_and(|node| node.disconnected_at > Some(time))
    }

    /// Forgets the latency that the node had when it was slow.
    pub fn reset_latency(&mut self, node_id: NodeId) {
        self.nodes.entry(node_id).or_default().latency = None;
    }

    /// The highest latency of the other nodes with a receipt at or after `since`, without the slowest
    /// ones, which may be faulty too. It is at least their median. A lower one would be that of the nodes
    /// which writers have left, and their writers would then leave one loaded node after another.
    fn find_reference_latency(
        &self,
        node_id: NodeId,
        max_faulty: usize,
        since: Timestamp,
    ) -> Option<Duration> {
        let others = self.nodes.iter().filter(|(id, _)| **id != node_id);
        let recent = others.filter_map(|(_, node)| node.latency).filter(|(_, time)| *time >= since);
        let mut latencies: Vec<_> = recent.map(|(average, _)| average.get_duration()).collect();
        latencies.sort_unstable();
        let skipped_count = max_faulty.saturating_sub(1).min(latencies.len() / 2);
        latencies.into_iter().nth_back(skipped_count)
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

    use nuvale_types::fixtures::build_committee;

    use super::*;

    fn build_health() -> ClusterHealth {
        ClusterHealth::new(Arc::new(build_committee(7, 1)))
    }

    /// Records a receipt from each node every 50 ms for two seconds, and returns the end time.
    fn record_latencies(
        health: &ClusterHealth,
        latencies_ms: &[u64],
        start: Timestamp,
    ) -> Timestamp {
        let mut now = start;
        for _ in 0..40 {
            now += Duration::from_millis(50);
            for (node_id, latency_ms) in (0..).map(NodeId).zip(latencies_ms) {
                health.record_receipt(node_id, Duration::from_millis(*latency_ms), now);
            }
        }
        now
    }

    fn find_faulty_nodes(health: &ClusterHealth, now: Timestamp) -> Vec<u16> {
        (0..7).filter(|id| health.lock_nodes().get_fault(NodeId(*id), now).is_some()).collect()
    }

    #[test]
    fn node_is_slow_only_relative_to_the_others() {
        let health = build_health();
        let now = record_latencies(&health, &[3, 60, 3, 20], Timestamp::ZERO);
        assert_eq!(find_faulty_nodes(&health, now), [1]);
        assert!(!health.lock_nodes().try_take_return(NodeId(1), now));
        assert!(health.lock_nodes().try_take_return(NodeId(1), now + RETURN_DELAY));

        let now = record_latencies(&health, &[80, 60, 70, 90], now);
        assert!(find_faulty_nodes(&health, now).is_empty());
    }

    /// Takes `(time_ms, latency_ms)` of node 0's receipts. Returns the times at which its writer moves.
    fn find_move_times_ms(receipts: &[(u64, u64)]) -> Vec<u64> {
        let (health, convert) = (build_health(), Duration::from_millis);
        let moves = receipts.iter().filter(|(time_ms, latency_ms)| {
            health.record_receipt(NodeId(0), convert(*latency_ms), convert(*time_ms))
        });
        moves.map(|(time_ms, _)| *time_ms).collect()
    }

    #[test]
    fn second_slow_receipt_moves_a_writer_that_appends_rarely() {
        assert_eq!(find_move_times_ms(&[(0, 6), (2000, 120), (4000, 120)]), [4000]);
    }

    #[test]
    fn writer_moves_although_its_latency_grows_as_fast_as_time_passes() {
        let receipts = [(0, 6), (1150, 150), (1300, 300), (1450, 450), (1600, 600)];
        assert_eq!(find_move_times_ms(&receipts), [1600]);
    }

    #[test]
    fn one_stall_moves_no_writer() {
        let receipts = [(0, 6), (5000, 4000), (5500, 4400), (5600, 6), (6100, 6)];
        assert_eq!(find_move_times_ms(&receipts), [0; 0]);
    }

    #[test]
    fn latency_of_a_past_overload_excuses_no_slow_node() {
        for (age, should_move) in [(Duration::ZERO, false), (LATENCY_LIFETIME, true)] {
            let (health, latency) = (build_health(), Duration::from_millis(200));
            let start = record_latencies(&health, &[3, 200, 200], Timestamp::ZERO) + latency + age;
            health.record_receipt(NodeId(0), latency, start);
            assert_eq!(
                health.record_receipt(NodeId(0), latency, start + SLOW_DURATION),
                should_move
            );
        }
    }

    #[test]
    fn at_most_max_faulty_nodes_are_avoided_as_slow() {
        let health = build_health();
        (0..3).for_each(|id| health.record_failed_trial(NodeId(id), SLOW_LATENCY, Timestamp::ZERO));
        assert_eq!(find_faulty_nodes(&health, Timestamp::ZERO), [0, 1]);
    }

    #[test]
    fn latency_that_more_than_max_faulty_nodes_share_is_not_slow() {
        for (third_ms, expected) in [(3, &[0, 1][..]), (60, &[])] {
            let health = build_health();
            let now = record_latencies(&health, &[60, 60, third_ms, 3, 3, 3, 3], Timestamp::ZERO);
            assert_eq!(find_faulty_nodes(&health, now), expected);
        }
    }

    #[test]
    fn node_that_serves_other_writers_is_not_blamed_for_a_failed_trial() {
        let health = build_health();
        let now = record_latencies(&health, &[3], Timestamp::ZERO);
        health.record_failed_trial(NodeId(0), SLOW_LATENCY, now);
        health.record_failed_trial(NodeId(1), SLOW_LATENCY, now);
        assert_eq!(find_faulty_nodes(&health, now), [1]);
    }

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
