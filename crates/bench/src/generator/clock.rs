//! Time since the start of the run, and a timer that is finer than Tokio's 1 ms ticks.

use std::io;
use std::time::{Duration, Instant};

use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};
use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe;

/// The shortest time between two timer expirations. Arrivals within it share one wake-up.
pub const MIN_DISPATCH_INTERVAL_NS: u64 = 100_000;

#[derive(Clone, Copy, Debug)]
pub struct Clock {
    pub start: Instant,
}

impl Clock {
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

/// A `timerfd` in the runtime's epoll set: one system call waits for arrivals and responses alike.
/// `pipe::Receiver` is the way to read a non-blocking descriptor in Tokio without `unsafe`.
pub struct PreciseTimer(pipe::Receiver);

impl PreciseTimer {
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let descriptor = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        pipe::Receiver::from_owned_fd_unchecked(descriptor).map(Self)
    }

    /// Returns at or after `deadline`, and always yields to the runtime's other tasks.
    pub async fn sleep_until(&mut self, deadline: Instant) {
        let mut remaining = deadline.saturating_duration_since(Instant::now());
        if remaining.is_zero() {
            return tokio::task::yield_now().await;
        }
        while !remaining.is_zero() {
            let setting = Itimerspec {
                it_interval: Timespec::default(),
                it_value: remaining.try_into().expect("a run lasts at most hours"),
            };
            timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &setting)
                .expect("the descriptor and the setting are valid");
            // The count has 8 bytes. After a short read, Tokio waits without trying another read.
            let length = self.0.read(&mut [0; 16]).await.expect("the descriptor is valid");
            debug_assert_eq!(length, 8);
            remaining = deadline.saturating_duration_since(Instant::now());
        }
    }
}
