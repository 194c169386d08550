//! When a writer signs and sends, and how much it keeps in flight.

use std::time::Duration;

use crate::health::LatencyAverage;
use crate::{Backoff, Timestamp};

/// A busy writer's group interval is this share of the commit latency above `UNLOADED_LATENCY`.
/// Nodes that are short of CPU thereby get fewer signatures: see `journal/latency.md`.
const GROUP_INTERVAL_PERCENT: u32 = 75;
const UNLOADED_LATENCY: Duration = Duration::from_millis(4);
/// A writer counts as busy for this long after an entry arrived while another was in flight.
const BUSY_DURATION: Duration = Duration::from_secs(1);
/// How late a timer may expire.
const TIMER_TICK: Duration = Duration::from_millis(1);
const MAX_GROUP_INTERVAL: Duration = Duration::from_millis(10);
const MAX_WINDOW_BYTES: usize = 4 << 20;
const MIN_WINDOW_BYTES: usize = 16 << 10;
/// The window grows by the acknowledged bytes divided by this.
const WINDOW_GROWTH_DIVISOR: usize = 16;
/// How long after an OVERLOADED refusal the writer rejects entries that it cannot send soon.
const OVERLOAD_DURATION: Duration = Duration::from_secs(1);
/// During overload the queue holds this many windows.
const OVERLOAD_QUEUE_WINDOWS: usize = 4;
const MIN_REFUSAL_DELAY: Duration = Duration::from_millis(1);
/// Also the limit for a node's `retry_after_ms`.
const MAX_REFUSAL_DELAY: Duration = Duration::from_millis(200);

pub(super) struct Pacing {
    min_group_interval: Duration,
    /// The moving average of the time from a submission to its receipt.
    latency: LatencyAverage,
    next_group_time: Timestamp,
    busy_end: Timestamp,
    /// Nothing is sent before this time.
    resume_time: Timestamp,
    /// The refusals since the last committed entry.
    refusal_count: u32,
    /// The limit for sent bytes without a receipt.
    window_bytes: usize,
    overload_end: Timestamp,
}

impl Pacing {
    pub fn new(min_group_interval: Duration, now: Timestamp) -> Self {
        Self {
            min_group_interval,
            latency: LatencyAverage::default(),
            next_group_time: now,
            busy_end: now,
            resume_time: now,
            refusal_count: 0,
            window_bytes: MAX_WINDOW_BYTES,
            overload_end: now,
        }
    }

    pub fn latency(&self) -> Duration {
        self.latency.get_duration()
    }

    pub fn next_group_time(&self) -> Timestamp {
        self.next_group_time
    }

    pub fn resume_time(&self) -> Timestamp {
        self.resume_time
    }

    pub fn window_bytes(&self) -> usize {
        self.window_bytes
    }

    pub fn get_overload_limit(&self, now: Timestamp) -> Option<usize> {
        (now < self.overload_end).then_some(OVERLOAD_QUEUE_WINDOWS * self.window_bytes)
    }

    fn get_group_interval(&self) -> Duration {
        let interval =
            self.latency().saturating_sub(UNLOADED_LATENCY) * GROUP_INTERVAL_PERCENT / 100;
        interval.min(MAX_GROUP_INTERVAL).max(self.min_group_interval)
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
            let wait = self.get_group_interval().saturating_sub(TIMER_TICK);
            self.next_group_time = self.next_group_time.max(now + wait);
        }
    }

    pub fn record_group(&mut self, now: Timestamp) {
        self.next_group_time = now + self.get_group_interval();
    }

    pub fn record_latency(&mut self, sample: Duration) {
        self.latency.record_duration(sample);
    }

    pub fn record_commit(&mut self, entry_bytes: usize) {
        self.refusal_count = 0;
        let growth = entry_bytes.div_ceil(WINDOW_GROWTH_DIVISOR);
        self.window_bytes = (self.window_bytes + growth).min(MAX_WINDOW_BYTES);
    }

    /// The first refusal after a commit, which is normal after a failover, adds no delay of its own.
    pub fn record_refusal(&mut self, retry_after: Duration, now: Timestamp) {
        let backoff = self.refusal_count.checked_sub(1).map_or(Duration::ZERO, |exponent| {
            Backoff::new(MIN_REFUSAL_DELAY, MAX_REFUSAL_DELAY).get_delay(exponent)
        });
        self.refusal_count = self.refusal_count.saturating_add(1);
        self.resume_time = now + backoff.max(retry_after.min(MAX_REFUSAL_DELAY));
    }

    pub fn record_overload(&mut self, sent_bytes: usize, now: Timestamp) {
        self.window_bytes = (self.window_bytes.min(sent_bytes) / 2).max(MIN_WINDOW_BYTES);
        self.overload_end = now + OVERLOAD_DURATION;
    }

    /// One node's refusals delay nothing on the next.
    pub fn clear_refusals(&mut self, now: Timestamp) {
        (self.refusal_count, self.resume_time) = (0, now);
    }
}
