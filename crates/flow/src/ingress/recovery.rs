//! Tells the backlog of an outage from overload.
//!
//! After an outage every member has a backlog in proportion to its rate. In equal shares, the busiest member's
//! would wait for all others, and time out. See `journal/overload-recovery.md`.

use std::time::Duration;

use crate::Timestamp;

/// The backlog of a shorter gap between two commits drains within a client's default timeout in any order.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(2);
/// Enough for a cluster that commits a quarter more than is offered.
const RECOVERY_TIME_PER_OUTAGE_TIME: u32 = 4;
const MAX_RECOVERY_DURATION: Duration = Duration::from_secs(20);

#[derive(Clone)]
pub struct Recovery {
    /// Absent after a restart, which may end an outage of any length.
    committed_at: Option<Timestamp>,
    /// The last time at which this node had no uncommitted submission, and admitted one.
    pub busy_since: Timestamp,
    end_time: Timestamp,
}

impl Recovery {
    pub fn new(is_restart: bool) -> Self {
        let committed_at = (!is_restart).then_some(Timestamp::ZERO);
        Self { committed_at, busy_since: Timestamp::ZERO, end_time: Timestamp::ZERO }
    }

    /// `is_busy` tells whether a submission of this node has awaited the commit. Returns whether the backlog of an
    /// outage may be draining.
    pub fn record_commit(&mut self, is_busy: bool, now: Timestamp) -> bool {
        let gap = match self.committed_at.replace(now) {
            Some(time) => now.saturating_sub(time.max(self.busy_since)) * u32::from(is_busy),
            None => MAX_RECOVERY_DURATION,
        };
        if gap >= MIN_OUTAGE_DURATION {
            let duration = MAX_RECOVERY_DURATION.min(RECOVERY_TIME_PER_OUTAGE_TIME * gap);
            self.end_time = self.end_time.max(now + duration);
        }
        now < self.end_time
    }
}
