//! Bounds the bytes that this node has in flight, and shares them fairly among members.
//!
//! The limit shrinks while it is being reached and commits take much longer than they do without a
//! queue, and grows otherwise. Load that the cluster still carries never reaches the limit, so a
//! fault that only slows commits refuses nothing. Above the limit only the members with the most bytes in flight must wait.

use std::time::Duration;

use foldhash::HashMap;
use nuvale_types::MemberId;

use crate::Timestamp;

const MIN_LIMIT_BYTES: usize = 768 << 10;
/// The highest limit for each `MAX_LIMIT_LATENCY` of the lowest recent latency, or part of it.
const MAX_LIMIT_BYTES: usize = 6 << 20;
const MAX_LIMIT_LATENCY: Duration = Duration::from_millis(50);
/// Above this nobody is admitted.
const HARD_LIMIT_BYTES: usize = 48 << 20;
/// The queueing delay that is tolerated on top of twice the lowest recent latency.
const TOLERATED_DELAY: Duration = Duration::from_millis(12);
/// The limit changes at most this often, based on the lowest latency since the last change.
const ADJUSTMENT_INTERVAL: Duration = Duration::from_millis(50);
/// The lowest latency is taken over one to two of these periods.
const BASE_LATENCY_PERIOD: Duration = Duration::from_secs(15);

/// The lowest value since a time.
#[derive(Clone, Copy)]
struct Minimum {
    value: Duration,
    since: Timestamp,
}

impl Minimum {
    const EMPTY: Self = Self { value: Duration::MAX, since: Timestamp::ZERO };

    /// Adds `value`. Once `period` has passed, starts anew and returns the finished period's minimum.
    fn record(&mut self, value: Duration, now: Timestamp, period: Duration) -> Option<Duration> {
        self.value = self.value.min(value);
        (now >= self.since + period)
            .then(|| std::mem::replace(self, Self { value: Duration::MAX, since: now }).value)
    }
}

#[derive(Clone)]
pub struct Admission {
    limit_bytes: usize,
    total_bytes: usize,
    /// Whether `total_bytes` has reached the limit since the last adjustment.
    has_reached_limit: bool,
    bytes_by_member: HashMap<MemberId, usize>,
    recent_latency: Minimum,
    base_latency: Minimum,
    previous_base_latency: Duration,
}

impl Admission {
    pub fn new() -> Self {
        Self {
            limit_bytes: MAX_LIMIT_BYTES,
            total_bytes: 0,
            has_reached_limit: false,
            bytes_by_member: HashMap::default(),
            recent_latency: Minimum::EMPTY,
            base_latency: Minimum::EMPTY,
            previous_base_latency: Duration::MAX,
        }
    }

    pub fn has_capacity(&self, member_id: MemberId) -> bool {
        let is_minor = || {
            let largest_bytes = self.bytes_by_member.values().copied().max().unwrap_or(0);
            2 * self.bytes_by_member.get(&member_id).copied().unwrap_or(0) < largest_bytes
        };
        self.total_bytes < self.limit_bytes || self.total_bytes < HARD_LIMIT_BYTES && is_minor()
    }

    pub fn add_bytes(&mut self, member_id: MemberId, bytes: usize) {
        self.total_bytes += bytes;
        self.has_reached_limit |= self.total_bytes >= self.limit_bytes;
        *self.bytes_by_member.entry(member_id).or_default() += bytes;
    }

    pub fn remove_bytes(&mut self, member_id: MemberId, bytes: usize) {
        self.total_bytes -= bytes;
        let member_bytes = self.bytes_by_member.get_mut(&member_id).expect("the bytes were added");
        *member_bytes -= bytes;
        if *member_bytes == 0 {
            self.bytes_by_member.remove(&member_id);
        }
    }

    pub fn record_latency(&mut self, latency: Duration, now: Timestamp) {
        if let Some(base_latency) = self.base_latency.record(latency, now, BASE_LATENCY_PERIOD) {
            self.previous_base_latency = base_latency;
        }
        let Some(recent_latency) = self.recent_latency.record(latency, now, ADJUSTMENT_INTERVAL)
        else {
            return;
        };
        let base_latency = self.base_latency.value.min(self.previous_base_latency);
        let target_latency = 2 * base_latency + TOLERATED_DELAY;
        let has_reached_limit =
            std::mem::take(&mut self.has_reached_limit) || self.total_bytes >= self.limit_bytes;
        let factor = match recent_latency > target_latency {
            true if has_reached_limit => target_latency.div_duration_f64(recent_latency).max(0.5),
            _ => 1.125,
        };
        let max_limit_bytes =
            MAX_LIMIT_BYTES * (1 + base_latency.div_duration_f64(MAX_LIMIT_LATENCY) as usize);
        self.limit_bytes = ((self.limit_bytes as f64 * factor) as usize)
            .clamp(MIN_LIMIT_BYTES, max_limit_bytes.min(HARD_LIMIT_BYTES));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_largest_members_wait_above_the_limit() {
        let mut admission = Admission::new();
        admission.add_bytes(MemberId(0), MAX_LIMIT_BYTES);
        admission.add_bytes(MemberId(1), 1000);
        assert_eq!([0, 1, 2].map(|id| admission.has_capacity(MemberId(id))), [false, true, true]);
        admission.add_bytes(MemberId(0), HARD_LIMIT_BYTES);
        assert!(!admission.has_capacity(MemberId(2)));
    }

    /// Returns the limit after a second at each latency, with `in_flight_bytes` throughout.
    fn adapt_limit(in_flight_bytes: usize, latencies_ms: &[u64]) -> usize {
        let mut admission = Admission::new();
        admission.add_bytes(MemberId(0), in_flight_bytes);
        let samples =
            latencies_ms.iter().flat_map(|latency_ms| [Duration::from_millis(*latency_ms); 20]);
        for (step, latency) in (0..).zip(samples) {
            admission.record_latency(latency, ADJUSTMENT_INTERVAL * step);
        }
        admission.limit_bytes
    }

    #[test]
    fn overload_shrinks_the_limit_until_latency_recovers() {
        assert_eq!(adapt_limit(MAX_LIMIT_BYTES, &[3, 100]), MIN_LIMIT_BYTES);
        assert_eq!(adapt_limit(MAX_LIMIT_BYTES, &[3, 100, 3]), MAX_LIMIT_BYTES);
    }

    #[test]
    fn latency_alone_does_not_shrink_the_limit() {
        assert_eq!(adapt_limit(MAX_LIMIT_BYTES / 2, &[3, 100]), MAX_LIMIT_BYTES);
        assert_eq!(adapt_limit(MAX_LIMIT_BYTES, &[110]), 3 * MAX_LIMIT_BYTES);
    }
}
