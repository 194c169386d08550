//! The group interval that this node suggests to its writers.
//!
//! A signature costs every node about as much as 30 entries do. Thousands of writers that each send
//! little can therefore saturate the processors at a rate that the same cluster carries with ease in
//! larger groups. No writer can tell that from a slow network, but a node sees the rate of all
//! submissions. See `journal/group-interval.md`.

use std::time::Duration;

use foldhash::HashMap;
use nuvale_types::MemberId;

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
/// about one interval, so a higher gain overshoots.
const GAIN: f64 = 0.1;
/// Keeps the backlog of an outage from raising the interval to its limit at once.
const MAX_EXCESS: f64 = 2.0;
const UPDATE_PERIOD: Duration = Duration::from_millis(20);
/// A longer period between two commits counts only this much.
const MAX_UPDATE_PERIOD: Duration = Duration::from_millis(100);

/// The submissions that a period's blocks have logged, and those of this node among them.
#[derive(Clone, Copy, Default)]
struct Counts {
    total: usize,
    own: usize,
}

/// Integrates the excess of one rate over its target.
#[derive(Clone, Default)]
struct Integrator {
    interval: Duration,
    /// A period may have no batch of this node, or several.
    total_average: MovingAverage<8>,
    scaled_own_average: MovingAverage<8>,
}

impl Integrator {
    fn add_period(
        &mut self,
        counts: Counts,
        period: Duration,
        target_rate: f64,
        node_count: usize,
    ) {
        // A node that is below its share of the target leaves the reduction to the others. Their
        // estimates differ, so the total alone would drive one node's interval to the limit.
        self.total_average.record_value(counts.total as u64);
        self.scaled_own_average.record_value((counts.own * node_count) as u64);
        let weight = self.scaled_own_average.get_value() as f64
            / self.total_average.get_value().max(1) as f64;
        let rate = weight.min(1.0) * counts.total as f64 / period.as_secs_f64();
        let excess = (rate / target_rate - 1.0).min(MAX_EXCESS);
        let change_s = GAIN * excess * period.min(MAX_UPDATE_PERIOD).as_secs_f64();
        let interval = Duration::from_secs_f64((self.interval.as_secs_f64() + change_s).max(0.0));
        self.interval = interval.min(MAX_SUGGESTED_INTERVAL);
    }
}

#[derive(Clone, Default)]
pub struct GroupInterval {
    /// The member with the most submissions counts apart, so that one which ignores the suggestion
    /// does not lengthen the wait of the others.
    busiest_member_id: Option<MemberId>,
    busiest_member: Integrator,
    other_members: Integrator,
    /// From the arrival of a submission to its batch.
    batch_wait: MovingAverage<64>,
    period_start: Timestamp,
    counts_by_member: HashMap<MemberId, Counts>,
}

impl GroupInterval {
    pub fn get_interval(&self, member_id: MemberId) -> Duration {
        match self.busiest_member_id == Some(member_id) {
            true => self.other_members.interval.max(self.busiest_member.interval),
            false => self.other_members.interval,
        }
    }

    pub fn record_batch_wait(&mut self, wait: Duration) {
        self.batch_wait.record_duration(wait);
    }

    pub fn record_submission(&mut self, member_id: MemberId, is_own: bool) {
        let counts = self.counts_by_member.entry(member_id).or_default();
        counts.total += 1;
        counts.own += usize::from(is_own);
    }

    /// `queueing_delay` is that from a batch to its commit.
    pub fn update_interval(&mut self, queueing_delay: Duration, node_count: usize, now: Timestamp) {
        let period = now.saturating_sub(self.period_start);
        if period < UPDATE_PERIOD {
            return;
        }
        self.period_start = now;
        let ranks = self.counts_by_member.iter().map(|(id, counts)| (counts.total, *id));
        self.busiest_member_id = ranks.max().map(|(_, id)| id);
        let busiest = self.busiest_member_id.and_then(|id| self.counts_by_member.remove(&id));
        let others = self.counts_by_member.drain().fold(Counts::default(), |sum, (_, counts)| {
            Counts { total: sum.total + counts.total, own: sum.own + counts.own }
        });
        let delay_s = (queueing_delay + self.batch_wait.get_duration()).as_secs_f64();
        let target_rate =
            TOLERATED_RATE.clamp(TARGET_QUEUED_COUNT / delay_s, MAX_QUEUED_COUNT / delay_s);
        self.busiest_member.add_period(
            busiest.unwrap_or_default(),
            period,
            target_rate,
            node_count,
        );
        self.other_members.add_period(others, period, target_rate, node_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The interval after 8 s in which 4,000 writers share `entry_rate` and follow the suggestion.
    /// This node, of four, has one in `own_divisor` of them.
    fn settle_interval_ms(entry_rate: f64, own_divisor: u32, queueing_delay_ms: u64) -> u128 {
        let mut grouping = GroupInterval::default();
        for step in 1..=400 {
            let cycle_s = grouping.get_interval(MemberId(0)).as_secs_f64() + 4000.0 / entry_rate;
            for index in 0..=(4000.0 / cycle_s * UPDATE_PERIOD.as_secs_f64()) as u32 {
                grouping.record_submission(MemberId(index), index.is_multiple_of(own_divisor));
            }
            let queueing_delay = Duration::from_millis(queueing_delay_ms);
            grouping.update_interval(queueing_delay, 4, UPDATE_PERIOD * step);
        }
        grouping.get_interval(MemberId(0)).as_millis()
    }

    #[test]
    fn interval_holds_the_rate_at_its_target() {
        // 40,000, 25,000 and 20,000 submissions a second.
        for (queueing_delay_ms, expected_ms) in [(20, 73), (100, 133), (125, 173)] {
            let interval_ms = settle_interval_ms(150_000.0, 4, queueing_delay_ms);
            assert!(
                interval_ms.abs_diff(expected_ms) <= 3,
                "{interval_ms}, expected {expected_ms}"
            );
        }
    }

    #[test]
    fn no_interval_is_suggested_without_queueing_or_at_a_low_rate() {
        assert_eq!(settle_interval_ms(150_000.0, 4, 0), 0);
        assert_eq!(settle_interval_ms(20_000.0, 4, 100), 0);
        assert_eq!(settle_interval_ms(150_000.0, 50, 100), 0);
    }

    #[test]
    fn member_that_ignores_the_suggestion_delays_no_other() {
        let mut grouping = GroupInterval::default();
        for step in 1..=100 {
            (0..2000).for_each(|_| grouping.record_submission(MemberId(0), true));
            grouping.record_submission(MemberId(1), true);
            grouping.update_interval(Duration::from_millis(100), 4, UPDATE_PERIOD * step);
        }
        let intervals = [0, 1].map(|id| grouping.get_interval(MemberId(id)));
        assert_eq!(intervals, [MAX_SUGGESTED_INTERVAL, Duration::ZERO]);
    }
}
