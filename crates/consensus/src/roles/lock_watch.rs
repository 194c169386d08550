//! Notices that the collector sends this node no lock for its echoes.

use std::collections::VecDeque;
use std::time::Duration;

use nuvale_types::Height;

use crate::timers::{Timer, Timers};
use crate::{Timestamp, Vote};

#[derive(Clone, Debug, Default)]
pub(super) struct LockWatch {
    pub last_echo: Option<Vote>,
    /// The echoes that the collector owes a lock for, lowest first, each with the time of its sending.
    unlocked: VecDeque<(Height, Timestamp)>,
}

impl LockWatch {
    pub fn record_echo(&mut self, echo: Vote, now: Timestamp) {
        self.last_echo = Some(echo);
        self.unlocked.push_back((echo.block.height, now));
    }

    pub fn clear_echoes(&mut self) {
        self.unlocked.clear();
    }

    /// Returns the last echo, once, if an echo above `locked_height` has waited for `timeout`.
    pub fn poll_overdue_echo(
        &mut self,
        locked_height: Height,
        timeout: Duration,
        timers: &mut Timers,
    ) -> Option<Vote> {
        while self.unlocked.pop_front_if(|(height, _)| *height <= locked_height).is_some() {}
        timers.is_due(Timer::Lock, self.unlocked.front()?.1 + timeout).then_some(())?;
        self.clear_echoes();
        self.last_echo
    }
}
