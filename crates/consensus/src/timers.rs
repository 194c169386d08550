//! The replica's clock and its table of named timers. `docs/internals/architecture.md` lists the
//! durations.

use crate::Timestamp;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Timer {
    /// Runs the rules whose intervals need no precision.
    Tick,
    /// S1: the next proposal is allowed.
    Proposal,
    /// S5.
    Heartbeat,
    /// The leader asks again who holds the batches of a late origin.
    BatchQuery,
    /// V1: the leader has made no progress.
    View,
    /// V1: the voters are probed again.
    QuorumProbe,
    /// V1: the pool is searched for batches that have waited too long.
    StaleScan,
    /// V1: this node's timeout is sent again.
    TimeoutRepeat,
    /// V2, V5: the report, the selected reports or the view start is sent again.
    LeaderChangeRepeat,
    /// A missing block or batch is requested.
    Fetch,
    /// The collector has sent no lock for an echo.
    Lock,
    /// The last certificate gets a log record of its own.
    CertificateRecord,
}

/// Timers are level-triggered: each step of the replica clears them, and each rule that still waits
/// sets its own again.
#[derive(Clone, Debug)]
pub(crate) struct Timers {
    now: Timestamp,
    /// The timer that expires first.
    next: (Timer, Timestamp),
}

impl Timers {
    pub fn new(now: Timestamp) -> Self {
        Self { now, next: (Timer::Tick, now) }
    }

    pub fn now(&self) -> Timestamp {
        self.now
    }

    pub fn set_time(&mut self, now: Timestamp) {
        self.now = self.now.max(now);
    }

    /// Clears every timer, and sets [`Timer::Tick`] to `tick_at`.
    pub fn reset(&mut self, tick_at: Timestamp) {
        let (timer, time) = std::mem::replace(&mut self.next, (Timer::Tick, tick_at));
        if time <= self.now {
            tracing::trace!(?timer, "expired");
        }
    }

    /// Whether `time` has come. If not, `timer` runs the replica's next step at `time` or earlier.
    pub fn is_due(&mut self, timer: Timer, time: Timestamp) -> bool {
        if self.now < time && time < self.next.1 {
            self.next = (timer, time);
        }
        time <= self.now
    }

    /// Runs another step at once, because this one has enabled a rule that it had already passed.
    pub fn wake_now(&mut self) {
        self.next = (Timer::Tick, self.now);
    }

    pub fn get_deadline(&self) -> Timestamp {
        self.next.1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_deadline_is_the_earliest_timer_that_has_not_expired() {
        let at = Timestamp::from_secs;
        let mut timers = Timers::new(at(10));
        timers.reset(at(20));
        assert!(timers.is_due(Timer::Fetch, at(10)));
        assert!(!timers.is_due(Timer::Proposal, at(12)));
        assert!(!timers.is_due(Timer::View, at(15)));
        assert_eq!(timers.next, (Timer::Proposal, at(12)));
    }
}
