//! The group interval that this node suggests to its writers.
//!
//! A signature costs every node about as much as 30 entries do. Thousands of writers that each send
//! little can therefore saturate the processors at a rate that the same cluster carries with ease in
//! larger groups. No writer can tell that from a slow network, but a node sees the rate of all
//! submissions. See `journal/group-interval.md`.

use std::time::Duration;

use crate::{MovingAverage, Timestamp};

/// Also the limit that a writer applies to a node's suggestion.
pub const MAX_SUGGESTED_INTERVAL: Duration = Duration::from_millis(250);
/// The target rate times the queueing delay.
const TARGET_QUEUED_COUNT: f64 = 800.0;
/// A noisy network also causes queueing delay, so this many submissions per second are tolerated
/// until `MAX_QUEUED_COUNT` are queued.
const TOLERATED_RATE: f64 = 25_000.0;
const MAX_QUEUED_COUNT: f64 = 2500.0;
/// Seconds of interval per second at twice the target rate. The rate follows the interval after
/// about one interval, so a gain near 1 would oscillate.
const GAIN: f64 = 0.25;
/// Keeps the backlog of an outage from raising the interval to its limit at once.
const MAX_EXCESS: f64 = 2.0;
const UPDATE_PERIOD: Duration = Duration::from_millis(20);
/// A longer period between two commits counts only this much.
const MAX_UPDATE_PERIOD: Duration = Duration::from_millis(100);

#[derive(Clone, Default)]
pub struct GroupInterval {
    interval: Duration,
    /// From the arrival of a submission to its batch.
    batch_wait: MovingAverage<64>,
    period_start: Timestamp,
    /// The submissions that the period's blocks have logged, and those of this node among them.
    total_count: usize,
    own_count: usize,
    /// Of those two counts. A period may have no batch of this node, or several.
    averages: [MovingAverage<8>; 2],
}

impl GroupInterval {
    pub fn get_interval(&self) -> Duration {
        self.interval
    }

    pub fn record_batch_wait(&mut self, wait: Duration) {
        self.batch_wait.record_duration(wait);
    }

    pub fn record_batch(&mut self, submission_count: usize, is_own: bool) {
        self.total_count += submission_count;
        self.own_count += if is_own { submission_count } else { 0 };
    }

    /// `queueing_delay` is that from a batch to its commit.
    pub fn update_interval(&mut self, queueing_delay: Duration, node_count: usize, now: Timestamp) {
        let period = now.saturating_sub(self.period_start);
        if period < UPDATE_PERIOD {
            return;
        }
        // A node that is below its share of the target leaves the reduction to the others. Their
        // estimates differ, so the total alone would drive one node's interval to the limit.
        let [total, own] = &mut self.averages;
        total.record_value(self.total_count as u64);
        own.record_value((self.own_count * node_count) as u64);
        let weight = (own.get_value() as f64 / total.get_value() as f64).min(1.0);
        let rate = weight * self.total_count as f64 / period.as_secs_f64();
        let delay_s = (queueing_delay + self.batch_wait.get_duration()).as_secs_f64();
        let target_rate =
            TOLERATED_RATE.clamp(TARGET_QUEUED_COUNT / delay_s, MAX_QUEUED_COUNT / delay_s);
        let change_s = GAIN
            * (rate / target_rate - 1.0).min(MAX_EXCESS)
            * period.min(MAX_UPDATE_PERIOD).as_secs_f64();
        let interval = Duration::from_secs_f64((self.interval.as_secs_f64() + change_s).max(0.0));
        self.interval = interval.min(MAX_SUGGESTED_INTERVAL);
        (self.period_start, self.total_count, self.own_count) = (now, 0, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The interval after 3 s in which 4,000 writers share `entry_rate` and follow the suggestion.
    /// This node has `own_share` of them.
    fn settle_interval_ms(entry_rate: f64, own_share: f64, queueing_delay_ms: u64) -> u128 {
        let mut grouping = GroupInterval::default();
        for step in 1..=150 {
            let cycle_s = grouping.get_interval().as_secs_f64() + 4000.0 / entry_rate;
            let count = 4000.0 / cycle_s * UPDATE_PERIOD.as_secs_f64();
            grouping.record_batch((count * own_share) as usize, true);
            grouping.record_batch((count * (1.0 - own_share)) as usize, false);
            grouping.update_interval(
                Duration::from_millis(queueing_delay_ms),
                4,
                UPDATE_PERIOD * step,
            );
        }
        grouping.get_interval().as_millis()
    }

    #[test]
    fn interval_holds_the_rate_at_its_target() {
        // 40,000, 25,000 and 20,000 submissions a second.
        for (queueing_delay_ms, expected_ms) in [(20, 73), (100, 133), (125, 173)] {
            let interval_ms = settle_interval_ms(150_000.0, 0.25, queueing_delay_ms);
            assert!(
                interval_ms.abs_diff(expected_ms) <= 3,
                "{interval_ms} ms, expected {expected_ms}"
            );
        }
    }

    #[test]
    fn no_interval_is_suggested_without_queueing_or_at_a_low_rate() {
        assert_eq!(settle_interval_ms(150_000.0, 0.25, 0), 0);
        assert_eq!(settle_interval_ms(20_000.0, 0.25, 100), 0);
        assert_eq!(settle_interval_ms(150_000.0, 0.02, 100), 0);
    }
}
