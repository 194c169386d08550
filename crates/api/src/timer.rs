//! A timer that is finer than Tokio's ticks of 1 ms.

use std::io;
use std::time::Instant;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe;

/// A `timerfd` in the runtime's epoll set, so one system call waits for it and for the sockets.
pub struct PreciseTimer {
    /// `pipe::Receiver` is the way to read a non-blocking descriptor in Tokio without `unsafe`.
    expirations: pipe::Receiver,
    /// The deadline of the expiration that is not read yet.
    armed_deadline: Option<Instant>,
}

impl PreciseTimer {
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let descriptor = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        let expirations = pipe::Receiver::from_owned_fd_unchecked(descriptor)?;
        Ok(Self { expirations, armed_deadline: None })
    }

    /// Returns at or after `deadline`, and always yields to the runtime's other tasks. After a
    /// cancelled call, one with a later `deadline` makes no system call until the earlier one.
    pub async fn sleep_until(&mut self, deadline: Instant) {
        let mut remaining = deadline.saturating_duration_since(Instant::now());
        if remaining.is_zero() {
            return tokio::task::yield_now().await;
        }
        while !remaining.is_zero() {
            if self.armed_deadline.is_none_or(|armed| deadline < armed) {
                let setting = Itimerspec {
                    it_interval: Timespec::default(),
                    it_value: remaining.try_into().expect("an Instant fits in a Timespec"),
                };
                timerfd_settime(&self.expirations, TimerfdTimerFlags::empty(), &setting)
                    .expect("the descriptor and the setting are valid");
                self.armed_deadline = Some(deadline);
            }
            // The count has 8 bytes. After a short read, Tokio waits without trying another read.
            let length =
                self.expirations.read(&mut [0; 16]).await.expect("the descriptor is valid");
            debug_assert_eq!(length, 8);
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
            assert_eq!(timer.sleep_until(Instant::now() + cancelled_duration).now_or_never(), None);
            let deadline = Instant::now() + Duration::from_millis(20);
            timer.sleep_until(deadline).await;
            assert!(Instant::now() >= deadline);
        }
    }
}
