//! A timer that is finer than Tokio's ticks of 1 ms.

use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe;

fn create_descriptor() -> io::Result<OwnedFd> {
    Ok(timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?)
}

/// `delay` must not be zero, which would disarm the timer.
fn arm_descriptor(descriptor: impl AsFd, delay: Duration) {
    let it_value = delay.try_into().expect("an Instant fits in a Timespec");
    let setting = Itimerspec { it_interval: Timespec::default(), it_value };
    timerfd_settime(descriptor, TimerfdTimerFlags::empty(), &setting)
        .expect("the descriptor and the setting are valid");
}

/// A `timerfd` in an event loop's poll. Each expiration is an edge, so it is never read.
pub(crate) struct TimerDescriptor {
    descriptor: OwnedFd,
    armed_deadline: Instant,
}

impl TimerDescriptor {
    pub fn register(registry: &Registry, token: Token) -> io::Result<Self> {
        let descriptor = create_descriptor()?;
        registry.register(&mut SourceFd(&descriptor.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Self { descriptor, armed_deadline: Instant::now() })
    }

    /// Makes no system call if the timer is armed for an earlier time.
    pub fn expire_by(&mut self, deadline: Instant) {
        let now = Instant::now();
        if self.armed_deadline <= now || deadline < self.armed_deadline {
            arm_descriptor(
                &self.descriptor,
                deadline.saturating_duration_since(now).max(Duration::from_nanos(1)),
            );
            self.armed_deadline = deadline;
        }
    }
}

/// A `timerfd` in the runtime's epoll set, so one system call waits for it and for the sockets.
pub struct PreciseTimer {
    /// `pipe::Receiver` is the way to read a non-blocking descriptor in Tokio without `unsafe`.
    expirations: pipe::Receiver,
    /// The deadline of the expiration that is not read yet.
    armed_deadline: Option<Instant>,
}

impl PreciseTimer {
    pub fn new() -> io::Result<Self> {
        let expirations = pipe::Receiver::from_owned_fd_unchecked(create_descriptor()?)?;
        Ok(Self { expirations, armed_deadline: None })
    }

    /// Returns at or after `deadline`, and yields to the runtime's other tasks if it has already passed. After a
    /// cancelled call, one with a later `deadline` makes no system call until the earlier one.
    pub async fn sleep_until(&mut self, deadline: Instant) {
        let mut remaining = deadline.saturating_duration_since(Instant::now());
        if remaining.is_zero() {
            return tokio::task::yield_now().await;
        }
        while !remaining.is_zero() {
            if self.armed_deadline.is_none_or(|armed| deadline < armed) {
                arm_descriptor(&self.expirations, remaining);
                self.armed_deadline = Some(deadline);
            }
            self.expirations.read_u64().await.expect("the descriptor is valid");
            self.armed_deadline = None;
            remaining = deadline.saturating_duration_since(Instant::now());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_cancelled_call_neither_delays_nor_shortens_the_next() {
        let mut timer = PreciseTimer::new().unwrap();
        for cancelled_duration in [Duration::from_secs(86_400), Duration::from_millis(2)] {
            let cancelled_deadline = Instant::now() + cancelled_duration;
            let is_pending = timer.sleep_until(cancelled_deadline).now_or_never().is_none();
            assert!(is_pending || Instant::now() >= cancelled_deadline);
            let deadline = Instant::now() + Duration::from_millis(20);
            timer.sleep_until(deadline).await;
            assert!(Instant::now() >= deadline);
        }
    }
}
