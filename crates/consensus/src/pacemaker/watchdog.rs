//! Times the leader of one view (V1).

use std::time::Duration;

use crate::Timestamp;

/// A leader is slow once it has delayed this node's batches for this long in total...
const MAX_SLOW_TIME: Duration = Duration::from_millis(400);
/// ...not counting one part in this many of the elapsed time.
const SLOW_TIME_DECAY: u32 = 5;
const LASTING_VIEW_DURATION: Duration = Duration::from_secs(10);

#[derive(Clone, Debug)]
pub(super) struct Watchdog {
    /// No timer counts time before this.
    pub started_at: Timestamp,
    pub leader_heard_at: Timestamp,
    pub scanned_at: Timestamp,
    slow_time: Duration,
    slow_time_updated_at: Timestamp,
    pub has_timer_expired: bool,
}

impl Watchdog {
    pub fn new(now: Timestamp) -> Self {
        Self {
            started_at: now,
            leader_heard_at: now,
            scanned_at: now,
            slow_time: Duration::ZERO,
            slow_time_updated_at: now,
            has_timer_expired: false,
        }
    }

    pub fn restart(&mut self, now: Timestamp) {
        (self.started_at, self.leader_heard_at) = (now, now);
    }

    /// The count of consecutive slow views once this one has ended. A view counts even if other
    /// nodes found it slow first, and only a lasting view shows that the limit can be met.
    pub fn count_slow_view(&self, count: u32, now: Timestamp) -> u32 {
        if self.slow_time >= MAX_SLOW_TIME / 4 {
            count.saturating_add(1)
        } else if now >= self.started_at + LASTING_VIEW_DURATION {
            0
        } else {
            count
        }
    }

    pub fn record_ordering_delay(&mut self, delay: Duration, limit: Duration, now: Timestamp) {
        if !self.is_leader_slow() {
            let elapsed = now - std::mem::replace(&mut self.slow_time_updated_at, now);
            let added = if delay > limit { delay.min(elapsed) } else { Duration::ZERO };
            self.slow_time = (self.slow_time + added).saturating_sub(elapsed / SLOW_TIME_DECAY);
        }
    }

    pub fn is_leader_slow(&self) -> bool {
        self.slow_time >= MAX_SLOW_TIME
    }
}
