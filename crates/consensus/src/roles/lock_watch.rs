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
    unlocked: VecDeque<(Vote, Timestamp)>,
}

impl LockWatch {
    pub fn record_echo(&mut self, echo: Vote, now: Timestamp) {
        self.last_echo = Some(echo);
        self.unlocked.push_back((echo, now));
    }

    pub fn clear_echoes(&mut self) {
        self.unlocked.clear();
    }

    /// Returns the lowest echo above `locked_height`, once, if it has waited for `timeout`. The other nodes
    /// report the same block, so the leader can complete its lock.
    pub fn poll_overdue_echo(
        &mut self,
        locked_height: Height,
        timeout: Duration,
        timers: &mut Timers,
    ) -> Option<Vote> {
        while self.unlocked.pop_front_if(|(echo, _)| echo.block.height <= locked_height).is_some() {
        }
        let (echo, sent_at) = *self.unlocked.front()?;
        timers.is_due(Timer::Lock, sent_at + timeout).then_some(())?;
        self.clear_echoes();
        Some(echo)
    }
}
