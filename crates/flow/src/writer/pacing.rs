//! When a writer signs and sends.

use std::time::Duration;

use crate::{Backoff, LatencyEstimator, Timestamp};

/// A busy writer's group interval is this share of the queueing delay. Nodes that are short of CPU
/// thereby get fewer signatures: see `journal/latency.md`.
const GROUP_INTERVAL_PERCENT: u32 = 75;
/// The interval is limited to a third of the latency, and that limit lies between these two.
const MIN_INTERVAL_LIMIT: Duration = Duration::from_millis(10);
const MAX_INTERVAL_LIMIT: Duration = Duration::from_millis(25);
/// Spreads the submissions that a writer may have in flight over the latency.
const MAX_GROUPS_PER_LATENCY: u32 = 48;
/// The least interval holds on average over this many groups. Entries that arrive at random, at a
/// lower rate, then rarely wait for a timer.
const MAX_BURST_COUNT: u32 = 8;
/// A writer counts as busy for this long after an entry arrived while another was in flight.
const BUSY_DURATION: Duration = Duration::from_secs(1);
/// How late a timer may expire.
const TIMER_TICK: Duration = Duration::from_millis(1);
/// A submission is overdue after twice the usual latency and this margin.
const OVERDUE_MARGIN: Duration = Duration::from_millis(10);
/// Also the limit for a node's `retry_after_ms`.
const MAX_REFUSAL_DELAY: Duration = Duration::from_millis(200);
const REFUSAL_BACKOFF: Backoff = Backoff::new(Duration::from_millis(1), MAX_REFUSAL_DELAY);

pub(super) struct Pacing {
    min_group_interval: Duration,
    /// From the last response of the writer's node.
    pub suggested_interval: Duration,
    /// From sending a submission to its receipt.
    latency: LatencyEstimator,
    next_group_time: Timestamp,
    /// When the writer may sign `MAX_BURST_COUNT` groups at once again.
    refill_time: Timestamp,
    busy_end: Timestamp,
    /// Nothing is sent before this time.
    resume_time: Timestamp,
    /// The refusals since the last committed entry.
    refusal_count: u32,
}

impl Pacing {
    pub fn new(min_group_interval: Duration, now: Timestamp) -> Self {
        Self {
            min_group_interval,
            suggested_interval: Duration::ZERO,
            latency: LatencyEstimator::default(),
            next_group_time: now,
            refill_time: now,
            busy_end: now,
            resume_time: now,
            refusal_count: 0,
        }
    }

    pub fn get_latency(&self) -> Duration {
        self.latency.get_average()
    }

    pub fn next_group_time(&self) -> Timestamp {
        self.next_group_time
    }

    pub fn resume_time(&self) -> Timestamp {
        self.resume_time
    }

    /// Nothing is signed behind an overdue submission. The entries of an outage thereby stay in the
    /// client, and later share few signatures.
    pub fn is_overdue(&self, sent_at: Timestamp, now: Timestamp) -> bool {
        now > sent_at + 2 * self.get_latency() + OVERDUE_MARGIN
    }

    fn get_group_interval(&self) -> Duration {
        let interval = self.latency.get_queueing_delay() * GROUP_INTERVAL_PERCENT / 100;
        interval.min((self.get_latency() / 3).clamp(MIN_INTERVAL_LIMIT, MAX_INTERVAL_LIMIT))
    }

    /// Counts the interval from a group's first entry: the longest wait stays, and groups grow. A
    /// caller that awaits each receipt before its next entry never waits.
    pub fn record_first_entry(&mut self, has_submission_in_flight: bool, now: Timestamp) {
        if has_submission_in_flight {
            self.busy_end = now + BUSY_DURATION;
        } else {
            self.next_group_time = now;
        }
        if now < self.busy_end {
            let wait =
                self.get_group_interval().max(self.suggested_interval).saturating_sub(TIMER_TICK);
            self.next_group_time = self.next_group_time.max(now + wait);
        }
    }

    pub fn record_group(&mut self, now: Timestamp) {
        let interval = self.min_group_interval.max(self.get_latency() / MAX_GROUPS_PER_LATENCY);
        self.refill_time = self.refill_time.max(now) + interval;
        self.next_group_time = self.refill_time.saturating_sub((MAX_BURST_COUNT - 1) * interval);
    }

    pub fn record_latency(&mut self, sample: Duration, now: Timestamp) {
        self.latency.record_sample(sample, now);
    }

    pub fn record_commit(&mut self) {
        self.refusal_count = 0;
    }

    /// The first refusal after a commit, which is normal after a failover, adds no delay of its own.
    pub fn record_refusal(&mut self, retry_after: Duration, now: Timestamp) {
        let level = self.refusal_count.checked_sub(1);
        let backoff = level.map_or(Duration::ZERO, |level| REFUSAL_BACKOFF.get_delay(level));
        self.refusal_count = self.refusal_count.saturating_add(1);
        self.resume_time = now + backoff.max(retry_after.min(MAX_REFUSAL_DELAY));
    }

    /// One node's refusals and suggested interval delay nothing on the next.
    pub fn handle_new_call(&mut self, now: Timestamp) {
        (self.refusal_count, self.resume_time) = (0, now);
        (self.suggested_interval, self.next_group_time) = (Duration::ZERO, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_interval_applies_only_after_a_burst() {
        let interval = Duration::from_millis(1);
        let mut pacing = Pacing::new(interval, Timestamp::ZERO);
        for start in [Timestamp::from_secs(1), Timestamp::from_secs(2)] {
            let mut now = start;
            for group_count in 1..20u32 {
                pacing.record_first_entry(true, now);
                now = now.max(pacing.next_group_time());
                assert_eq!(now, start + group_count.saturating_sub(MAX_BURST_COUNT) * interval);
                pacing.record_group(now);
            }
        }
    }
}
