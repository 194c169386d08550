//! Bounds the threads of a hung token, and resumes even if their calls never return.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use crate::SIGNATURE_TIMEOUT;

/// Allows 3,200 signatures a second at 5 ms each.
pub(crate) const MAX_SESSIONS: usize = 16;
/// The interval between probes is the duration of the hang divided by this, so a day costs under 80 threads.
const PROBE_INTERVAL_DIVISOR: u32 = 8;

#[derive(Default)]
pub(crate) struct CallLimit(Mutex<LimitState>);

struct LimitState {
    permits: Arc<Semaphore>,
    last_permit_time: Instant,
    last_probe_time: Instant,
}

impl Default for LimitState {
    fn default() -> Self {
        let (permits, now) = (Arc::new(Semaphore::new(MAX_SESSIONS)), Instant::now());
        Self { permits, last_permit_time: now, last_probe_time: now }
    }
}

/// A call keeps it until the library returns.
pub(crate) enum CallPermit {
    Regular {
        _permit: OwnedSemaphorePermit,
    },
    /// For an additional call while all permits belong to calls that have timed out.
    Probe(Arc<CallLimit>),
}

impl CallLimit {
    pub async fn acquire_permit(self: &Arc<Self>) -> CallPermit {
        let permits = {
            let (mut state, now) = (self.0.lock(), Instant::now());
            let interval = (now - state.last_permit_time) / PROBE_INTERVAL_DIVISOR;
            let last_call_time = state.last_permit_time.max(state.last_probe_time);
            if state.permits.available_permits() == 0
                && now - last_call_time >= interval.max(SIGNATURE_TIMEOUT)
            {
                state.last_probe_time = now;
                return CallPermit::Probe(self.clone());
            }
            state.permits.clone()
        };
        let _permit = permits.acquire_owned().await.expect("it is never closed");
        self.0.lock().last_permit_time = Instant::now();
        CallPermit::Regular { _permit }
    }
}

impl CallPermit {
    /// A probe that has signed replaces the permits of the hung calls.
    pub fn record_result(self, has_signed: bool) {
        if let Self::Probe(limit) = self
            && has_signed
        {
            *limit.0.lock() = LimitState::default();
        }
    }
}
