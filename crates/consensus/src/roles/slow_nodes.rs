//! Finds the nodes of a small cluster that should have no writers, from the vote latencies in the
//! acknowledgements of this node's batches. See `journal/starved-machines.md`.
//!
//! A starved machine takes several times as long as the others for the writes of a vote. The reference has
//! the rank of a majority, so false reports can make only a minority slow.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use nuvale_types::NodeId;

use super::assigner::PERIOD;
use crate::Timestamp;
use crate::ranking::find_ranked;

/// A node is slow once its latency exceeds this share of the reference by `MARGIN`...
const SLOW_PERCENT: u32 = 150;
/// ...and until it no longer exceeds this share by that, because it is also faster without writers.
const RECOVERED_PERCENT: u32 = 100;
const MARGIN: Duration = Duration::from_millis(1);
/// A latency is the median of this many periods, so one stall makes no node slow.
const PERIOD_COUNT: usize = 5;
const REPORT_LIFETIME: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
struct NodeLatency {
    /// The last one of the current period.
    report: Option<Duration>,
    reported_at: Timestamp,
    /// Of earlier periods, newest first.
    reports: VecDeque<Duration>,
    is_slow: bool,
}

impl NodeLatency {
    fn find_median(&self) -> Option<Duration> {
        let median = find_ranked(self.reports.iter().copied(), PERIOD_COUNT / 2 + 1);
        median.filter(|_| self.reports.len() == PERIOD_COUNT)
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct SlowNodes {
    nodes: BTreeMap<NodeId, NodeLatency>,
    period_end: Timestamp,
}

impl SlowNodes {
    pub fn record_report(&mut self, node_id: NodeId, vote_latency: Duration, now: Timestamp) {
        let node = self.nodes.entry(node_id).or_default();
        (node.report, node.reported_at) = (Some(vote_latency), now);
    }

    /// Returns the slow nodes at the end of each period.
    pub fn poll_slow_nodes(&mut self, node_count: usize, now: Timestamp) -> Option<Vec<NodeId>> {
        if now < self.period_end {
            return None;
        }
        self.period_end = now + PERIOD;
        self.nodes.retain(|_, node| now < node.reported_at + REPORT_LIFETIME);
        for node in self.nodes.values_mut() {
            node.report.take().into_iter().for_each(|it| node.reports.push_front(it));
            node.reports.truncate(PERIOD_COUNT);
        }
        let medians = self.nodes.values().filter_map(NodeLatency::find_median);
        let reference = find_ranked(medians, node_count / 2 + 1);
        for node in self.nodes.values_mut() {
            let percent = if node.is_slow { RECOVERED_PERCENT } else { SLOW_PERCENT };
            let limit = reference.map_or(Duration::MAX, |it| it * percent / 100 + MARGIN);
            node.is_slow = node.find_median().is_some_and(|median| median > limit);
        }
        Some(self.nodes.iter().filter(|(_, node)| node.is_slow).map(|(id, _)| *id).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Default)]
    struct Origin {
        slow_nodes: SlowNodes,
        now: Timestamp,
    }

    impl Origin {
        /// The first nodes report `latencies_ms` for 5 s, and the rest of the seven are silent.
        fn list_slow_nodes(&mut self, latencies_ms: &[u64]) -> Vec<u16> {
            self.run_periods(20, latencies_ms)
        }

        fn run_periods(&mut self, count: usize, latencies_ms: &[u64]) -> Vec<u16> {
            let run_period = |_| {
                self.now += PERIOD;
                for (id, latency_ms) in (0..).zip(latencies_ms) {
                    let latency = Duration::from_millis(*latency_ms);
                    self.slow_nodes.record_report(NodeId(id), latency, self.now);
                }
                self.slow_nodes.poll_slow_nodes(7, self.now).unwrap()
            };
            Vec::from_iter((0..count).map(run_period))
                .pop()
                .unwrap()
                .iter()
                .map(|id| id.0)
                .collect()
        }
    }

    #[test]
    fn only_a_minority_far_above_the_others_is_slow() {
        let cases: [(&[u64], &[u16]); 6] = [
            (&[4, 20, 2, 4, 7, 3, 15], &[1, 6]),
            (&[40; 7], &[]),
            (&[0, 0, 4, 4, 4, 5, 6], &[]),
            (&[0, 0, 0, 9, 9, 9, 9], &[]),
            (&[4, 4, 4, 4, 20], &[4]),
            (&[4, 4, 20], &[]),
        ];
        for (latencies_ms, expected) in cases {
            assert_eq!(Origin::default().list_slow_nodes(latencies_ms), expected);
        }
    }

    #[test]
    fn one_stall_makes_no_node_slow() {
        let mut origin = Origin::default();
        for _ in 0..2 {
            assert_eq!(origin.run_periods(1, &[4, 4, 4, 4, 4, 4, 3000]), [0; 0]);
            (0..10).for_each(|_| assert_eq!(origin.run_periods(1, &[4; 7]), [0; 0]));
        }
    }

    #[test]
    fn a_node_stays_slow_until_it_is_as_fast_as_the_others_or_silent() {
        let mut origin = Origin::default();
        assert_eq!(origin.list_slow_nodes(&[4, 4, 4, 4, 20, 20, 20]), [4, 5, 6]);
        assert_eq!(origin.list_slow_nodes(&[4, 4, 4, 4, 4, 6]), [5]);
    }
}
