//! Lets a leader whose machine is slow end its view.
//!
//! Such a leader doubles the latency of a large cluster, and can still stay within the limits of V1. Its
//! own measurements of the others include its own delay, so it compares what each node reports of its
//! disk and processors. Faulty nodes cannot move the median below the report of an honest one.

use std::collections::BTreeMap;
use std::time::Duration;

use nuvale_flow::{Backoff, MovingAverage};
use nuvale_types::{NodeId, Quorums};

use crate::Timestamp;
use crate::ranking::find_ranked;

/// The leader is slow while its latency exceeds this share of the median by the margin...
const MAX_LATENCY_PERCENT: u32 = 125;
const LATENCY_MARGIN: Duration = Duration::from_millis(1);
/// ...and hands over after this many such periods in a row.
const MAX_SLOW_PERIOD_COUNT: u32 = 2;
/// The time between one node's handovers. It grows, because leading may be what slows every node.
const HANDOVER_BACKOFF: Backoff = Backoff::new(Duration::from_secs(60), Duration::from_secs(3600));

#[derive(Clone, Debug, Default)]
pub(super) struct Handover {
    /// From a block's being ready to this node's vote, in the current period.
    latency_sum: Duration,
    vote_count: u32,
    /// Of the periods' means.
    own_latency: MovingAverage<2>,
    reported_latencies: BTreeMap<NodeId, Duration>,
    slow_period_count: u32,
    handover_count: u32,
    allowed_at: Timestamp,
}

impl Handover {
    pub fn enter_view(&mut self) {
        (self.reported_latencies, self.slow_period_count) = Default::default();
    }

    pub fn record_own_latency(&mut self, latency: Duration) {
        self.latency_sum += latency;
        self.vote_count += 1;
    }

    pub fn record_report(&mut self, voter: NodeId, latency: Duration) {
        self.reported_latencies.insert(voter, latency);
    }

    /// Returns this node's latency, if it has voted in the period.
    pub fn end_period(&mut self) -> Option<Duration> {
        let sum = std::mem::take(&mut self.latency_sum);
        self.own_latency.record_duration(sum.checked_div(std::mem::take(&mut self.vote_count))?);
        Some(self.own_latency.get_duration())
    }

    /// Call it at the end of each period of this node's view.
    pub fn judge_leader(&mut self, quorums: Quorums) {
        let median = find_ranked(self.reported_latencies.values().copied(), quorums.majority);
        let is_slow = (self.end_period().zip(median))
            .is_some_and(|(own, median)| own > median * MAX_LATENCY_PERCENT / 100 + LATENCY_MARGIN);
        self.slow_period_count = if is_slow { self.slow_period_count + 1 } else { 0 };
    }

    pub fn poll_decision(&mut self, now: Timestamp) -> bool {
        let is_due = self.slow_period_count >= MAX_SLOW_PERIOD_COUNT && now >= self.allowed_at;
        if is_due {
            tracing::info!("handing over the view, because most nodes vote sooner");
            self.allowed_at = now + HANDOVER_BACKOFF.get_delay(self.handover_count);
            self.handover_count += 1;
        }
        is_due
    }
}
