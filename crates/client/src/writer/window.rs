//! How long a caller that waits for space lets the queue become.

use std::time::Duration;

use nuvale_flow::Timestamp;

/// An entry can wait for one window, and then commit with the next.
const MIN_WINDOW_BYTES: usize = 128 << 10;
/// Twice what a writer has in flight.
const MAX_WINDOW_BYTES: usize = 8 << 20;
const INTERVALS_PER_TIMEOUT: u32 = 8;

/// What the writer has committed in an eighth of the timeout, so that each entry keeps most of its timeout
/// on a slow link too. On a fast one, it doubles with each round trip.
pub(super) struct AdmissionWindow {
    interval: Duration,
    interval_end: Timestamp,
    /// Of the current interval and of the one before it.
    current_bytes: usize,
    previous_bytes: usize,
}

impl AdmissionWindow {
    pub fn new(timeout: Duration) -> Self {
        Self {
            interval: timeout / INTERVALS_PER_TIMEOUT,
            interval_end: Timestamp::ZERO,
            current_bytes: 0,
            previous_bytes: 0,
        }
    }

    pub fn record_commit(&mut self, byte_count: usize, now: Timestamp) {
        if now >= self.interval_end {
            self.previous_bytes = std::mem::take(&mut self.current_bytes);
            self.interval_end = now + self.interval;
        }
        self.current_bytes += byte_count;
    }

    pub fn get_limit_bytes(&self) -> usize {
        self.current_bytes.max(self.previous_bytes).clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES)
    }
}
