//! Time since the start of the run.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

const MIN_DISPATCH_INTERVAL_NS: u64 = 100_000;
/// All threads together wake at most 40,000 times a second.
const DISPATCH_INTERVAL_PER_THREAD_NS: u64 = 25_000;

#[derive(Clone, Copy, Debug)]
pub struct Clock {
    pub start: Instant,
    /// The shortest time between two timer expirations. Arrivals within it share one wake-up.
    pub dispatch_interval_ns: u64,
}

impl Clock {
    pub fn new(start: Instant, thread_count: usize) -> Self {
        let interval_ns = DISPATCH_INTERVAL_PER_THREAD_NS * thread_count as u64;
        Self { start, dispatch_interval_ns: interval_ns.max(MIN_DISPATCH_INTERVAL_NS) }
    }

    /// Returns 0 before the start.
    pub fn get_time_ns(self) -> u64 {
        self.start.elapsed().as_nanos() as u64
    }

    pub fn get_instant(self, time_ns: u64) -> Instant {
        self.start + Duration::from_nanos(time_ns)
    }
}

/// The CPU time that all threads of this process have used.
pub fn get_process_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}
