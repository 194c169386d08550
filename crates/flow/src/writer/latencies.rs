//! What the receipts of one process say about the nodes. It decides when writers compare nodes, and moves none.
//!
//! The *hedge delay* follows the latency of the nodes in use. Those may all be faulty, so a node whose latency has
//! doubled also gets a *race*: one writer hedges after half of that latency. See `journal/hedging.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use nuvale_types::NodeId;

use crate::Timestamp;
use crate::timeouts::{MAX_PROBE_TIMEOUT, SLOW_LATENCY};

const PERIOD: Duration = Duration::from_millis(100);
/// A node is in use for this long after a receipt.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(1);
/// While a backlog builds up, a waiting submission is older than the latest receipt's.
const LATENCY_FACTOR: u32 = 2;
/// A node gets a race at this multiple of the latency that caused its last one...
const RACE_FACTOR: u32 = 2;
/// ...and at any latency above `SLOW_LATENCY` after this long.
const RACE_INTERVAL: Duration = Duration::from_secs(20);

#[derive(Default)]
struct NodeLatency {
    /// Of the current period, and of the last earlier one with a receipt.
    maximums: [Option<Duration>; 2],
    received_at: Timestamp,
    /// The latency that caused the last race, and when.
    last_race: Option<(Duration, Timestamp)>,
    /// From when a writer has left it for a faster node until it beats a standby. Its writers without a backlog race meanwhile.
    is_beaten: bool,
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
    /// The maximum of the slowest node in use after half of them, or after `max_faulty` if that is fewer.
    reference: Duration,
    /// The same after `max_faulty`, or zero. An honest node is as slow, so no race is needed near it.
    confirmed_latency: Duration,
}

impl NodeLatencies {
    pub fn get_hedge_delay(&self) -> Duration {
        (LATENCY_FACTOR * self.reference).clamp(SLOW_LATENCY, MAX_PROBE_TIMEOUT)
    }

    /// Returns whether the receipt's writer should start a race.
    pub fn record_receipt(
        &mut self,
        node_id: NodeId,
        latency: Duration,
        has_backlog: bool,
        max_faulty: usize,
        now: Timestamp,
    ) -> bool {
        let is_period_over = now >= self.period_start + PERIOD;
        if is_period_over {
            self.period_start = now;
            for NodeLatency { maximums, .. } in self.nodes.values_mut() {
                *maximums = [None, maximums[0].or(maximums[1])];
            }
        }
        let node = self.nodes.entry(node_id).or_default();
        let is_maximum = latency > node.get_maximum();
        (node.maximums[0], node.received_at) = (node.maximums[0].max(Some(latency)), now);
        if is_period_over || is_maximum {
            let used = self.nodes.values().filter(|it| now < it.received_at + SAMPLE_LIFETIME);
            let mut maximums = Vec::from_iter(used.map(NodeLatency::get_maximum));
            maximums.sort_unstable();
            self.reference = maximums[maximums.len() - 1 - max_faulty.min(maximums.len() / 2)];
            self.confirmed_latency =
                maximums.iter().nth_back(max_faulty).copied().unwrap_or_default();
        }
        let node = self.nodes.get_mut(&node_id).expect("it was inserted");
        let last_race = node.last_race.filter(|(_, time)| now < *time + RACE_INTERVAL);
        let raced_latency = last_race.map_or(Duration::ZERO, |(latency, _)| latency);
        let limit = match node.is_beaten && !has_backlog {
            true => self.confirmed_latency,
            false => RACE_FACTOR * raced_latency.max(self.confirmed_latency),
        };
        let is_race_due = latency > limit.max(SLOW_LATENCY);
        if is_race_due {
            node.last_race = Some((latency, now));
        }
        is_race_due
    }

    pub fn set_beaten(&mut self, node_id: NodeId, is_beaten: bool) {
        self.nodes.entry(node_id).and_modify(|node| node.is_beaten = is_beaten);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For two seconds, each node with a latency above zero sends a receipt every 10 ms. Returns the races.
    fn run_receipts(latencies: &mut NodeLatencies, latencies_ms: [u64; 7]) -> usize {
        let (start, mut race_count) = (latencies.period_start + PERIOD, 0);
        for now in (0..200).map(|index| start + Duration::from_millis(10 * index)) {
            for (id, latency_ms) in (0..).zip(latencies_ms).filter(|(_, ms)| *ms > 0) {
                let latency = Duration::from_millis(latency_ms);
                race_count +=
                    usize::from(latencies.record_receipt(NodeId(id), latency, false, 2, now));
            }
        }
        race_count
    }

    #[test]
    fn the_hedge_delay_follows_the_nodes_in_use_except_two_faulty_ones() {
        let mut latencies = NodeLatencies::default();
        let cases =
            [[7, 7, 7, 7, 9, 47, 500], [900; 7], [60, 0, 0, 0, 0, 0, 0], [0, 0, 30, 500, 0, 0, 0]];
        let delays_ms = cases.map(|latencies_ms| {
            run_receipts(&mut latencies, latencies_ms);
            latencies.get_hedge_delay().as_millis()
        });
        assert_eq!(delays_ms, [25, 1800, 120, 60]);
    }

    #[test]
    fn a_node_gets_a_race_when_its_latency_doubles_and_after_the_interval() {
        let mut latencies = NodeLatencies::default();
        let race_counts = [25, 30, 60, 61, 40]
            .map(|latency_ms| run_receipts(&mut latencies, [latency_ms, 0, 0, 0, 0, 0, 0]));
        assert_eq!(race_counts, [0, 1, 0, 1, 0]);
        latencies.period_start += RACE_INTERVAL;
        assert_eq!(run_receipts(&mut latencies, [40, 0, 0, 0, 0, 0, 0]), 1);
        latencies.set_beaten(NodeId(0), true);
        assert_eq!(run_receipts(&mut latencies, [40, 0, 0, 0, 0, 0, 0]), 200);
    }
}
