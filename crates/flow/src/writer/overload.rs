//! Recognizes lasting overload, under which a writer rejects the entries that would only time out.
//!
//! Nodes serve members in equal shares, so only a member above its share keeps a backlog. The
//! backlog of an outage is no overload: it gets half of the timeout to drain once commits resume.

use std::time::Duration;

use crate::Timestamp;

/// Entries that wait for this part of their timeout form a backlog. A gap of the same length
/// between two commits is an outage.
const BACKLOG_DIVISOR: u32 = 10;
/// A backlog is overload once it has lasted for this part of the timeout.
const PERIOD_DIVISOR: u32 = 2;

#[derive(Default)]
pub(super) struct OverloadDetector {
    /// The timeout of the newest entry.
    pub timeout: Duration,
    committed_at: Timestamp,
    /// The start of a period of backlog, and the cost of the entries committed in it.
    period: Option<(Timestamp, usize)>,
    /// The cost of the entries committed in the last complete period.
    limit_bytes: Option<usize>,
}

impl OverloadDetector {
    /// Records the commit of entries of `cost_bytes`, the oldest of which had `deadline`.
    pub fn record_commit(&mut self, cost_bytes: usize, deadline: Timestamp, now: Timestamp) {
        let threshold = self.timeout / BACKLOG_DIVISOR;
        let wait = self.timeout.saturating_sub(deadline.saturating_sub(now));
        let gap = now.saturating_sub(std::mem::replace(&mut self.committed_at, now));
        if wait < threshold || gap > threshold {
            (self.period, self.limit_bytes) = (None, None);
            return;
        }
        let (start, bytes) = self.period.get_or_insert((now, 0));
        *bytes += cost_bytes;
        if now.saturating_sub(*start) >= self.timeout / PERIOD_DIVISOR {
            self.limit_bytes = Some(*bytes);
            self.period = Some((now, 0));
        }
    }

    /// During overload, the queue holds what commits within half of the timeout.
    pub fn get_limit(&self) -> Option<usize> {
        self.limit_bytes
    }
}
