//! When a writer signs and sends.

use std::time::Duration;

use crate::ingress::MAX_SUGGESTED_INTERVAL;
use crate::{Backoff, Timestamp};

/// The least interval grows with the submissions in flight, which spreads the writer's window over a
/// long latency.
const WINDOW_INTERVAL_STEP: Duration = Duration::from_millis(1);
const SUBMISSIONS_PER_INTERVAL_STEP: usize = 8;
/// The least interval holds on average over this many groups. Entries that arrive at random, at a
/// lower rate, then rarely wait for a timer.
const MAX_BURST_COUNT: u32 = 8;
/// A writer counts as busy for this long after an entry arrived while another was in flight.
const BUSY_DURATION: Duration = Duration::from_secs(1);
/// A timer that is later than this shows that the writer's own thread lacks CPU time, which no node sees...
const MAX_TIMER_DELAY: Duration = Duration::from_millis(25);
/// ...and the group interval is then this many times the excess.
const INTERVAL_PER_TIMER_DELAY: u32 = 4;
/// Also the limit for a node's `retry_after_ms`.
const MAX_REFUSAL_DELAY: Duration = Duration::from_millis(200);
const REFUSAL_BACKOFF: Backoff = Backoff::new(Duration::from_millis(1), MAX_REFUSAL_DELAY);

pub(super) struct Pacing {
    min_group_interval: Duration,
    /// From the last response of the writer's node.
    pub suggested_interval: Duration,
    /// How late the writer's last timer was.
    pub timer_delay: Duration,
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
            timer_delay: Duration::ZERO,
            next_group_time: now,
            refill_time: now,
            busy_end: now,
            resume_time: now,
            refusal_count: 0,
        }
    }

    pub fn set_interval(&mut self, suggested_interval: Duration) {
        let own_interval =
            INTERVAL_PER_TIMER_DELAY * self.timer_delay.saturating_sub(MAX_TIMER_DELAY);
        self.suggested_interval = suggested_interval.max(own_interval.min(MAX_SUGGESTED_INTERVAL));
    }

    pub fn next_group_time(&self) -> Timestamp {
        self.next_group_time
    }

    pub fn resume_time(&self) -> Timestamp {
        self.resume_time
    }

    /// Counts the interval from a group's first entry: the longest wait stays, and groups grow. A
    /// caller that awaits each receipt before its next entry never waits.
    pub fn record_first_entry(&mut self, has_submission_in_flight: bool, now: Timestamp) {
        let due_time = now + self.get_first_entry_delay(has_submission_in_flight, now);
        if has_submission_in_flight {
            self.busy_end = now + BUSY_DURATION;
            self.next_group_time = self.next_group_time.max(due_time);
        } else {
            self.next_group_time = due_time;
        }
    }

    pub fn get_first_entry_delay(
        &self,
        has_submission_in_flight: bool,
        now: Timestamp,
    ) -> Duration {
        let is_busy = has_submission_in_flight || now < self.busy_end;
        if is_busy { self.suggested_interval } else { Duration::ZERO }
    }

    pub fn record_group(&mut self, in_flight_count: usize, now: Timestamp) {
        let interval = self.min_group_interval
            + WINDOW_INTERVAL_STEP * (in_flight_count / SUBMISSIONS_PER_INTERVAL_STEP) as u32;
        self.refill_time = self.refill_time.max(now) + interval;
        self.next_group_time =
            self.refill_time.saturating_sub((MAX_BURST_COUNT - 1) * self.min_group_interval);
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
                pacing.record_group(1, now);
            }
        }
    }
}
