//! Compares the nodes that the writers of one process use, by the fastest receipt of each in a period.
//!
//! A stall of the cluster, or one member's backlog, leaves that minimum low. A node cannot lower it
//! without committing, so only a node that is really faster makes another one look slow.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nuvale_types::NodeId;

use crate::Timestamp;
use crate::timeouts::SLOW_LATENCY;

const PERIOD: Duration = Duration::from_millis(100);
/// A node is slow if its latency exceeds `SLOW_LATENCY`, and this multiple of the reference.
const SLOW_FACTOR: u32 = 2;

#[derive(Default)]
pub(crate) struct NodeLatencies {
    period_start: Timestamp,
    minimums: BTreeMap<NodeId, Duration>,
    /// The nodes that exceeded the limit in the previous period.
    suspects: BTreeSet<NodeId>,
    /// Those that did in the one before it too.
    slow_nodes: BTreeSet<NodeId>,
}

impl NodeLatencies {
    /// Returns whether `node_id` is slow.
    pub fn record_receipt(
        &mut self,
        node_id: NodeId,
        latency: Duration,
        max_faulty: usize,
        now: Timestamp,
    ) -> bool {
        if now >= self.period_start + PERIOD {
            self.end_period(max_faulty);
            self.period_start = now;
        }
        let minimum = self.minimums.entry(node_id).or_insert(latency);
        *minimum = latency.min(*minimum);
        self.slow_nodes.contains(&node_id) && *minimum > SLOW_LATENCY
    }

    /// The reference is the slowest node after `max_faulty` others, or after half of those in use.
    fn end_period(&mut self, max_faulty: usize) {
        let minimums = std::mem::take(&mut self.minimums);
        let mut sorted = Vec::from_iter(minimums.values().copied());
        sorted.sort_unstable();
        let reference = sorted.iter().nth_back(max_faulty.min(sorted.len() / 2));
        let limit = reference.map_or(Duration::MAX, |it| SLOW_LATENCY.max(SLOW_FACTOR * *it));
        let suspects = minimums.into_iter().filter(|(_, latency)| *latency > limit);
        let suspects = BTreeSet::from_iter(suspects.map(|(node_id, _)| node_id));
        self.slow_nodes = &self.suspects & &suspects;
        self.suspects = suspects;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each row has the latencies of seven nodes for one period. Returns the nodes that are slow in the last.
    fn list_slow_nodes(rows_ms: &[[u64; 7]]) -> Vec<u16> {
        let (mut latencies, mut slow_ids) = (NodeLatencies::default(), Vec::new());
        for (index, row_ms) in (1..).zip(rows_ms) {
            let is_slow = |id: &u16| {
                let latency = Duration::from_millis(row_ms[usize::from(*id)]);
                latencies.record_receipt(NodeId(*id), latency, 2, index * PERIOD)
            };
            slow_ids = (0..7).filter(is_slow).collect();
        }
        slow_ids
    }

    #[test]
    fn at_most_two_nodes_are_slow_after_two_periods() {
        let row_ms = [7, 7, 7, 7, 9, 47, 2000];
        assert_eq!(list_slow_nodes(&[row_ms; 2]), [0; 0]);
        assert_eq!(list_slow_nodes(&[row_ms; 3]), [5, 6]);
        assert_eq!(list_slow_nodes(&[[7, 7, 7, 7, 47, 47, 47]; 3]), [0; 0]);
    }

    #[test]
    fn a_node_within_the_latency_target_or_twice_the_others_is_not_slow() {
        assert_eq!(list_slow_nodes(&[[2, 2, 2, 2, 2, 2, 25]; 3]), [0; 0]);
        assert_eq!(list_slow_nodes(&[[90, 90, 90, 90, 90, 90, 180]; 3]), [0; 0]);
    }
}
