//! Tells an outage of the cluster from the stall of one node.
//!
//! While the backlog of an outage drains, latency shows the queues and not the nodes' health, and each
//! move would add a handshake and copies to that backlog. See `journal/outage-recovery.md`.

use std::time::Duration;

use crate::Timestamp;

/// One faulty node causes fewer timeouts and failures, because the first leads to another node.
const OUTAGE_FAILURE_COUNT: u32 = 2;
/// A cluster with 1.5 times the offered capacity drains a backlog in this multiple of the outage.
const RECOVERY_FACTOR: u32 = 2;
const MAX_RECOVERY_DURATION: Duration = Duration::from_secs(20);

/// A time in which entries have waited and none has committed.
#[derive(Default)]
pub(super) struct Stall {
    started_at: Option<Timestamp>,
    pub timeout_count: u32,
    /// A timeout starts no probe if the retry budget is spent.
    pub probe_count: u32,
    /// Once per stall, or a faulty node could hold a writer by breaking other connections.
    pub has_reconnected: bool,
}

impl Stall {
    pub fn record_wait(&mut self, now: Timestamp) {
        self.started_at.get_or_insert(now);
    }

    /// How long the backlog needs to drain if the stall ends at `now`. Zero unless it is an outage.
    /// `failure_count` attempts have failed during the stall.
    pub fn get_recovery_duration(&self, failure_count: u32, now: Timestamp) -> Duration {
        let is_outage = self.timeout_count + failure_count >= OUTAGE_FAILURE_COUNT;
        let started_at = self.started_at.filter(|_| is_outage).unwrap_or(now);
        MAX_RECOVERY_DURATION.min(RECOVERY_FACTOR * now.saturating_sub(started_at))
    }
}
