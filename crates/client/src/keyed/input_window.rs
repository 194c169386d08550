//! Paces one input of keyed entries, so that each keeps most of its timeout on a slow link too.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

const MIN_WINDOW_BYTES: usize = 128 << 10;
/// Per round trip.
const MAX_GROWTH_FACTOR: f64 = 2.0;
/// The queue may take one part in this many of the time that the lowest latency leaves of the timeout.
const QUEUE_DELAYS_PER_TIMEOUT: u32 = 8;

/// For one caller, who queues entries one after the other.
pub(super) struct InputWindow {
    state: Mutex<State>,
    has_space: Notify,
    timeout: Duration,
}

struct State {
    limit_bytes: usize,
    queued_bytes: usize,
    /// Of all entries with a timely outcome.
    completed_bytes: usize,
    min_latency: Duration,
    /// Of the last timely outcome, or of the entry that found the queue empty.
    progress_time: Instant,
}

/// One entry's part of the window. It is dropped with the entry's outcome.
pub(super) struct WindowPermit {
    window: Arc<InputWindow>,
    byte_count: usize,
    admitted_at: Instant,
    /// At that time.
    completed_bytes: usize,
}

impl InputWindow {
    pub fn new(timeout: Duration) -> Self {
        let state = State {
            limit_bytes: MIN_WINDOW_BYTES,
            queued_bytes: 0,
            completed_bytes: 0,
            min_latency: timeout,
            progress_time: Instant::now(),
        };
        Self { state: Mutex::new(state), has_space: Notify::new(), timeout }
    }

    pub async fn acquire_permit(self: &Arc<Self>, byte_count: usize) -> WindowPermit {
        loop {
            match self.try_acquire_permit(byte_count) {
                Ok(permit) => return permit,
                Err(time) => timeout_at(time, self.has_space.notified()).await.ok(),
            };
        }
    }

    /// Fails with the time from which the window does not apply. Its entries may wait for an archive
    /// instead of the link, and later ones can then commit.
    fn try_acquire_permit(self: &Arc<Self>, byte_count: usize) -> Result<WindowPermit, Instant> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        if state.queued_bytes == 0 {
            state.progress_time = now;
        }
        let stall_time = state.progress_time + self.timeout / 2;
        if state.queued_bytes >= state.limit_bytes && now < stall_time {
            return Err(stall_time);
        }
        state.queued_bytes += byte_count;
        let completed_bytes = state.completed_bytes;
        Ok(WindowPermit { window: self.clone(), byte_count, admitted_at: now, completed_bytes })
    }
}

impl Drop for WindowPermit {
    fn drop(&mut self) {
        let (mut state, now) = (self.window.state.lock(), Instant::now());
        let (latency, timeout) = (now - self.admitted_at, self.window.timeout);
        state.queued_bytes -= self.byte_count;
        if latency < timeout {
            (state.min_latency, state.progress_time) = (state.min_latency.min(latency), now);
            let target =
                state.min_latency + (timeout - state.min_latency) / QUEUE_DELAYS_PER_TIMEOUT;
            let factor = target.div_duration_f64(latency).min(MAX_GROWTH_FACTOR);
            let lower_bound = if factor < 1.0 { MIN_WINDOW_BYTES } else { state.limit_bytes };
            state.completed_bytes += self.byte_count;
            let round_bytes = state.completed_bytes - self.completed_bytes;
            state.limit_bytes = lower_bound.max((round_bytes as f64 * factor) as usize);
        }
        drop(state);
        self.window.has_space.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(10);

    /// Fills the window with entries of 128 KiB six times, and returns their counts.
    async fn count_admitted_entries(get_latency_ms: fn(u64) -> u64) -> Vec<u64> {
        let (window, mut counts) = (Arc::new(InputWindow::new(TIMEOUT)), Vec::new());
        for _ in 0..6 {
            let acquire_permit = || window.acquire_permit(MIN_WINDOW_BYTES).now_or_never();
            let permits = Vec::from_iter(std::iter::from_fn(acquire_permit));
            let count = permits.len() as u64;
            tokio::time::advance(Duration::from_millis(get_latency_ms(count))).await;
            counts.push(count);
        }
        counts
    }

    #[tokio::test(start_paused = true)]
    async fn the_window_grows_until_its_entries_delay_each_other() {
        assert_eq!(count_admitted_entries(|_| 10).await, [1, 2, 4, 8, 16, 32]);
        assert_eq!(count_admitted_entries(|_| 2000).await, [1, 2, 3, 5, 8, 12]);
        assert_eq!(count_admitted_entries(|count| 500 * count).await, [1, 2, 4, 4, 4, 4]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_stalled_entry_delays_later_ones_by_half_of_the_timeout() {
        let (window, started_at) = (Arc::new(InputWindow::new(TIMEOUT)), Instant::now());
        let mut permits = Vec::new();
        for _ in 0..100 {
            permits.push(window.acquire_permit(MIN_WINDOW_BYTES).await);
        }
        assert_eq!(started_at.elapsed().as_secs(), 5);
    }
}
