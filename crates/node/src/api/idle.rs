//! Decides when a connection without calls returns its memory. Its client reconnects for its next call.

use std::task::Context;
use std::time::Duration;

use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at};

use crate::budget::Account;

const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// So at least one whole interval.
const MIN_IDLE_TICK_COUNT: u64 = 2;

pub struct IdleTimer {
    ticks: Interval,
    idle_tick_count: u64,
}

impl IdleTimer {
    pub fn new() -> Self {
        let mut ticks = interval_at(Instant::now() + TICK_INTERVAL, TICK_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self { ticks, idle_tick_count: 0 }
    }

    pub fn record_activity(&mut self) {
        self.idle_tick_count = 0;
    }

    /// Whether to close the connection. The timer then starts again.
    pub fn poll_expiration(&mut self, task: &mut Context<'_>, sessions: &Account) -> bool {
        while self.ticks.poll_tick(task).is_ready() {
            self.idle_tick_count += 1;
        }
        let has_expired =
            self.idle_tick_count >= MIN_IDLE_TICK_COUNT && sessions.is_under_pressure();
        if has_expired {
            self.record_activity();
        }
        has_expired
    }
}
