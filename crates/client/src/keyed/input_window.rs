//! Paces one input of keyed entries, so that each keeps most of its timeout on a slow link too.

use std::sync::Arc;
use std::time::Duration;

use nuvale_flow::Timestamp;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout_at;

use super::MAX_QUEUED_BYTES;
use crate::clock::{convert_to_instant, read_time};
use crate::writer::AdmissionWindow;

/// For one caller, who queues entries one after the other.
pub(super) struct InputWindow {
    state: Mutex<State>,
    has_space: Notify,
    /// After this long without an outcome, the window does not apply. Its entries may wait for an
    /// archive instead of the link, and later ones can then commit.
    stall_timeout: Duration,
}

struct State {
    window: AdmissionWindow,
    queued_bytes: usize,
    /// Of the last timely outcome, or of the entry that found the queue empty.
    progress_time: Timestamp,
}

/// One entry's part of the window. It is dropped with the entry's outcome.
pub(super) struct WindowPermit {
    window: Arc<InputWindow>,
    byte_count: usize,
    deadline: Timestamp,
}

impl InputWindow {
    pub fn new(timeout: Duration) -> Self {
        let window = AdmissionWindow::new(timeout, MAX_QUEUED_BYTES);
        let state = Mutex::new(State { window, queued_bytes: 0, progress_time: Timestamp::ZERO });
        Self { state, has_space: Notify::new(), stall_timeout: timeout / 2 }
    }

    /// Returns at `deadline` at the latest.
    pub async fn acquire_permit(
        self: &Arc<Self>,
        byte_count: usize,
        deadline: Timestamp,
    ) -> WindowPermit {
        while let Some(time) = self.try_admit_entry(byte_count, deadline) {
            timeout_at(convert_to_instant(time), self.has_space.notified()).await.ok();
        }
        WindowPermit { window: self.clone(), byte_count, deadline }
    }

    /// Returns until when the entry must wait, unless it is admitted.
    fn try_admit_entry(&self, byte_count: usize, deadline: Timestamp) -> Option<Timestamp> {
        let (mut state, now) = (self.state.lock(), read_time());
        if state.queued_bytes == 0 {
            state.progress_time = now;
        }
        let wait_end = deadline.min(state.progress_time + self.stall_timeout);
        if state.queued_bytes >= state.window.get_limit_bytes() && now < wait_end {
            return Some(wait_end);
        }
        state.queued_bytes += byte_count;
        None
    }
}

impl Drop for WindowPermit {
    fn drop(&mut self) {
        let (mut state, now) = (self.window.state.lock(), read_time());
        state.queued_bytes -= self.byte_count;
        if now < self.deadline {
            state.window.record_commit(self.byte_count, now);
            state.progress_time = now;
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

    async fn acquire_permit(window: &Arc<InputWindow>) -> WindowPermit {
        window.acquire_permit(128 << 10, read_time() + TIMEOUT).await
    }

    #[tokio::test(start_paused = true)]
    async fn the_window_doubles_with_each_round_of_outcomes() {
        let window = Arc::new(InputWindow::new(TIMEOUT));
        let count_permits =
            || Vec::from_iter(std::iter::from_fn(|| acquire_permit(&window).now_or_never())).len();
        assert_eq!([(); 5].map(|()| count_permits()), [1, 1, 2, 4, 8]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_stalled_entry_delays_later_ones_by_half_of_the_timeout() {
        let (window, started_at) =
            (Arc::new(InputWindow::new(TIMEOUT)), tokio::time::Instant::now());
        let mut permits = Vec::new();
        for _ in 0..100 {
            permits.push(acquire_permit(&window).await);
        }
        assert_eq!(started_at.elapsed().as_secs(), 5);
    }
}
