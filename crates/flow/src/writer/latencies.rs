//! The *latency limit* of one process: a writer hedges a submission that exceeds it, and leaves a node
//! whose receipts all do.
//!
//! The limit follows the slowest node after `max_faulty` others, or after half of those in use. A few faulty
//! nodes therefore cannot raise it, and few nodes exceed it, however loaded the cluster is. See `journal/hedging.md`.
//!
//! In a large cluster, all nodes in use can be faulty. While they are slow, single writers therefore move
//! to other nodes, until those lower the limit or confirm it. See `journal/faulty-role-holders.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use nuvale_types::NodeId;

use crate::Timestamp;
use crate::timeouts::{MAX_UNCONGESTED_LIMIT, SLOW_LATENCY};

const PERIOD: Duration = Duration::from_millis(100);
/// While a backlog builds up, a waiting submission is older than the latest receipt's.
const LIMIT_FACTOR: f64 = 1.5;
/// A lone writer leaves this many nodes before it concludes that the cluster is slow.
const MIN_RANK: usize = 2;
/// A faulty node can keep the latency of its writers at that of an earlier overload for this long.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(30);
/// Above this, a reference is *unconfirmed* unless more than `max_faulty` nodes have half of its latency.
const MAX_UNCONFIRMED_LATENCY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub(crate) struct ReceiptTiming {
    pub node_id: NodeId,
    /// From sending the submission, less the time allowed for the writer's backlog.
    pub latency: Duration,
    /// What the node suggests.
    pub group_interval: Duration,
    /// Whether the writer has little in flight.
    pub is_move_cheap: bool,
}

#[derive(Default)]
struct NodeLatency {
    /// Of the current period, and of the last earlier one with a receipt.
    maximums: [Option<Duration>; 2],
    received_at: Timestamp,
    /// The first of the latest receipts, if they have all exceeded the limit.
    late_since: Option<Timestamp>,
}

impl NodeLatency {
    fn get_maximum(&self) -> Duration {
        self.maximums[0].max(self.maximums[1]).unwrap_or_default()
    }
}

#[derive(Default)]
pub(crate) struct NodeLatencies {
    nodes: BTreeMap<NodeId, NodeLatency>,
    period_start: Timestamp,
    /// The maximum of the slowest node after up to `max_faulty` others. A node without a receipt counts as fast.
    reference: Duration,
    is_reference_unconfirmed: bool,
    /// When the next writer may move because of that.
    next_sample_time: Timestamp,
}

impl NodeLatencies {
    pub fn get_limit(&self, now: Timestamp) -> Duration {
        let is_current = now < self.period_start + SAMPLE_LIFETIME;
        SLOW_LATENCY.max(self.reference.mul_f64(LIMIT_FACTOR) * u32::from(is_current))
    }

    /// Returns whether the writer should leave the node.
    pub fn record_receipt(
        &mut self,
        receipt: ReceiptTiming,
        max_faulty: usize,
        now: Timestamp,
    ) -> bool {
        // The wait that the node asks for counts, or a faulty one could delay its writers unnoticed.
        let (node_id, latency) = (receipt.node_id, receipt.latency + receipt.group_interval);
        let is_period_over = now >= self.period_start + PERIOD;
        if is_period_over {
            self.start_period(now);
        }
        let node = self.nodes.entry(node_id).or_default();
        let is_maximum = latency > node.get_maximum();
        (node.maximums[0], node.received_at) = (node.maximums[0].max(Some(latency)), now);
        // The writers of a large cluster use fewer nodes than can be faulty.
        let rank = max_faulty.min(MIN_RANK.max(self.nodes.len() / 2));
        if is_period_over || is_maximum {
            let mut maximums = Vec::from_iter(self.nodes.values().map(NodeLatency::get_maximum));
            maximums.sort_unstable();
            let get_ranked = |rank| maximums.iter().nth_back(rank).copied().unwrap_or_default();
            self.reference = get_ranked(rank);
            self.is_reference_unconfirmed =
                self.reference > MAX_UNCONFIRMED_LATENCY.max(2 * get_ranked(max_faulty));
        }
        if self.is_reference_unconfirmed
            && latency > MAX_UNCONFIRMED_LATENCY
            && receipt.is_move_cheap
            && now >= self.next_sample_time
        {
            self.next_sample_time = now + PERIOD;
            return true;
        }
        // A long backlog is worth resending only if another node is known to be faster.
        let may_move = receipt.is_move_cheap || self.nodes.len() > 1;
        let limit = self.get_limit(now);
        let late_since = &mut self.nodes.get_mut(&node_id).expect("it was inserted").late_since;
        *late_since = (latency > limit).then(|| late_since.unwrap_or(now));
        // The receipts that one stall has delayed arrive together, unless full links spread them.
        let delay =
            if limit > MAX_UNCONGESTED_LIMIT { receipt.latency.max(PERIOD) } else { PERIOD };
        may_move && late_since.is_some_and(|time| now >= time + delay)
    }

    /// A node that the writers have left stays among the slowest, or the next one would take its rank.
    /// No node can be fast without committing, so fast receipts show that its latency is outdated.
    fn start_period(&mut self, now: Timestamp) {
        self.nodes.retain(|_, node| now < node.received_at + SAMPLE_LIFETIME);
        let highest = self.nodes.values().filter_map(|node| node.maximums[0]).max();
        let is_outdated = |latency| highest.is_some_and(|it| latency > 2 * it);
        for NodeLatency { maximums, .. } in self.nodes.values_mut() {
            let earlier = maximums[1].map(|it| if is_outdated(it) { it / 2 } else { it });
            *maximums = [None, maximums[0].or(earlier)];
        }
        self.period_start = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_receipt(id: u16, latency_ms: u64) -> ReceiptTiming {
        ReceiptTiming {
            node_id: NodeId(id),
            latency: Duration::from_millis(latency_ms),
            group_interval: Duration::ZERO,
            is_move_cheap: true,
        }
    }

    #[derive(Default)]
    struct Process {
        latencies: NodeLatencies,
        now: Timestamp,
    }

    impl Process {
        /// For one second, each node with a latency above zero sends a receipt every 10 ms. Returns the
        /// nodes whose writers should leave.
        fn list_slow_nodes(&mut self, latencies_ms: [u64; 7]) -> Vec<u16> {
            let mut slow_ids = Vec::new();
            for _ in 0..100 {
                self.now += Duration::from_millis(10);
                for (id, latency_ms) in (0..).zip(latencies_ms).filter(|(_, ms)| *ms > 0) {
                    if self.record_receipt(id, latency_ms) && !slow_ids.contains(&id) {
                        slow_ids.push(id);
                    }
                }
            }
            slow_ids
        }

        fn record_receipt(&mut self, id: u16, latency_ms: u64) -> bool {
            self.latencies.record_receipt(build_receipt(id, latency_ms), 2, self.now)
        }

        fn get_limit_ms(&self) -> u128 {
            self.latencies.get_limit(self.now).as_millis()
        }
    }

    #[test]
    fn two_faulty_nodes_lose_their_writers_and_raise_no_limit() {
        let mut process = Process::default();
        assert_eq!(process.list_slow_nodes([7, 7, 7, 7, 9, 47, 500]), [5, 6]);
        assert_eq!(process.get_limit_ms(), 25);
    }

    #[test]
    fn a_node_within_the_latency_target_or_near_the_others_is_not_slow() {
        for latencies_ms in [[2, 2, 2, 2, 2, 2, 25], [90, 90, 90, 90, 90, 90, 135], [900; 7]] {
            assert_eq!(Process::default().list_slow_nodes(latencies_ms), [0; 0]);
        }
    }

    #[test]
    fn the_nodes_that_take_over_the_writers_of_two_slow_ones_keep_them() {
        let mut process = Process::default();
        assert_eq!(process.list_slow_nodes([40, 40, 40, 40, 40, 300, 300]), [5, 6]);
        assert_eq!(process.list_slow_nodes([40, 40, 40, 200, 200, 0, 0]), [0; 0]);
    }

    #[test]
    fn a_lone_writer_leaves_max_faulty_nodes_of_a_slow_cluster() {
        let mut process = Process::default();
        let slow_ids = [0, 1, 2].map(|index| {
            process.list_slow_nodes(std::array::from_fn(|id| 60 * u64::from(id == index)))
        });
        assert_eq!((slow_ids, process.get_limit_ms()), ([vec![0], vec![1], vec![]], 90));
    }

    #[test]
    fn the_limit_falls_with_the_latency_of_one_node_or_with_time() {
        for (latency_ms, second_count) in [(5, 1), (900, 31)] {
            let mut process = Process::default();
            process.list_slow_nodes([900; 7]);
            assert_eq!(process.get_limit_ms(), 1350);
            (0..second_count)
                .for_each(|_| drop(process.list_slow_nodes([latency_ms, 0, 0, 0, 0, 0, 0])));
            assert_eq!(process.get_limit_ms(), 25);
        }
    }

    /// Ten nodes can be faulty, and each one in use sends a receipt every 10 ms for a second.
    fn count_moves_among_31_nodes(used_count: u16, latency_ms: u64) -> usize {
        let (mut latencies, mut move_count) = (NodeLatencies::default(), 0);
        for now in (0..100).map(|index| Timestamp::from_millis(10 * index)) {
            for id in 0..used_count {
                let receipt = build_receipt(id, latency_ms);
                move_count += usize::from(latencies.record_receipt(receipt, 10, now));
            }
        }
        move_count
    }

    #[test]
    fn one_writer_per_period_moves_while_only_nodes_that_may_all_be_faulty_are_slow() {
        let cases = [(6, 100), (6, 101), (10, 900), (11, 900)];
        // The first move precedes the eleventh node's first receipt.
        assert_eq!(cases.map(|it| count_moves_among_31_nodes(it.0, it.1)), [0, 10, 10, 1]);
    }

    #[test]
    fn one_stall_moves_no_writer() {
        let mut process = Process { now: Timestamp::from_secs(10), ..Process::default() };
        for latency_ms in (1..3000).rev() {
            assert!(!process.record_receipt(0, latency_ms));
        }
    }
}
