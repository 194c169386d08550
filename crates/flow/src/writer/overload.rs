//! Recognizes lasting overload, under which a writer rejects the entries that would only time out.
//!
//! Nodes serve members in equal shares, so only a member above its share keeps a backlog. The
//! backlog of an outage is no overload, as long as its wait falls once commits resume.

use std::time::Duration;

use crate::Timestamp;

/// Entries that wait for this part of their timeout form a backlog. A gap of the same length
/// between two commits is an outage.
const BACKLOG_DIVISOR: u32 = 10;
/// A backlog is overload once it has lasted for this part of the timeout.
const PERIOD_DIVISOR: u32 = 2;

/// A backlog is draining once its wait has fallen by this part of the timeout within a period.
const DRAINING_DIVISOR: u32 = 20;

struct BacklogPeriod {
    start: Timestamp,
    /// The cost of the entries committed in it.
    committed_bytes: usize,
    longest_wait: Duration,
}

#[derive(Default)]
pub(super) struct OverloadDetector {
    /// The timeout of the newest entry.
    pub timeout: Duration,
    committed_at: Timestamp,
    /// One period after an outage, in which reconnections and leader changes still raise the wait.
    recovered_at: Timestamp,
    period: Option<BacklogPeriod>,
    /// The cost of the entries committed in the last complete period.
    limit_bytes: Option<usize>,
}

impl OverloadDetector {
    /// Records the commit of entries of `cost_bytes`, the oldest of which had `deadline`.
    pub fn record_commit(&mut self, cost_bytes: usize, deadline: Timestamp, now: Timestamp) {
        let threshold = self.timeout / BACKLOG_DIVISOR;
        let wait = self.timeout.saturating_sub(deadline.saturating_sub(now));
        let gap = now.saturating_sub(std::mem::replace(&mut self.committed_at, now));
        if wait.min(gap) > threshold {
            self.recovered_at = now + self.timeout / PERIOD_DIVISOR;
        }
        if wait < threshold || now < self.recovered_at {
            (self.period, self.limit_bytes) = (None, None);
            return;
        }
        let period = self.period.get_or_insert(BacklogPeriod {
            start: now,
            committed_bytes: 0,
            longest_wait: wait,
        });
        period.committed_bytes += cost_bytes;
        period.longest_wait = period.longest_wait.max(wait);
        if let Some(period) =
            self.period.take_if(|it| now >= it.start + self.timeout / PERIOD_DIVISOR)
        {
            // Under a limit, the wait falls because of the limit.
            let is_draining = self.limit_bytes.is_none()
                && wait + self.timeout / DRAINING_DIVISOR <= period.longest_wait;
            self.limit_bytes = (!is_draining).then_some(period.committed_bytes);
        }
    }

    /// During overload, the queue holds what commits within half of the timeout.
    pub fn get_limit(&self) -> Option<usize> {
        self.limit_bytes
    }
}
