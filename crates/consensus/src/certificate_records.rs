//! Decides when the newest commit certificate gets a log record of its own. Under load, later blocks
//! carry the certificates into the log.

use std::time::Duration;

use crate::Timestamp;
use crate::timers::{Timer, Timers};

/// The certificate is logged after this many block intervals without a block or commit.
const IDLE_INTERVAL_COUNT: u32 = 5;
/// A burst of commits starts after this many block intervals without a commit.
const BURST_GAP_INTERVAL_COUNT: u32 = 15;
/// How many certificates of one burst are logged without that delay. Sustained load exhausts them.
const MAX_EAGER_CERTIFICATES: u32 = 8;

#[derive(Clone, Debug, Default)]
pub(crate) struct CertificateRecords {
    /// The time of the last block or commit, unless the log shows the newest commit.
    unlogged_commit_at: Option<Timestamp>,
    last_commit_at: Timestamp,
    /// The certificates that the current burst has logged without a delay.
    eager_certificate_count: u32,
}

impl CertificateRecords {
    pub fn record_block(&mut self, now: Timestamp) {
        self.unlogged_commit_at = self.unlogged_commit_at.map(|_| now);
    }

    pub fn record_commit(&mut self, is_logged: bool, now: Timestamp) {
        self.unlogged_commit_at = (!is_logged).then_some(now);
    }

    /// Returns whether the log lacks the newest commit, whose certificate the caller then logs.
    pub fn take_unlogged_commit(&mut self) -> bool {
        self.unlogged_commit_at.take().is_some()
    }

    /// Called after a commit. Returns whether to log its certificate at once because it may end a
    /// short burst, so that an offline audit after a crash counts the entries just acknowledged.
    pub fn poll_burst_end(
        &mut self,
        has_uncommitted_block: bool,
        block_interval: Duration,
        now: Timestamp,
    ) -> bool {
        let last_commit_at = std::mem::replace(&mut self.last_commit_at, now);
        if now >= last_commit_at + BURST_GAP_INTERVAL_COUNT * block_interval {
            self.eager_certificate_count = 0;
        }
        let is_allowed =
            self.eager_certificate_count < MAX_EAGER_CERTIFICATES && !has_uncommitted_block;
        let is_due = self.unlogged_commit_at.take_if(|_| is_allowed).is_some();
        self.eager_certificate_count += u32::from(is_due);
        is_due
    }

    /// Returns whether to log the certificate because the cluster has become idle.
    pub fn poll_idle(&mut self, block_interval: Duration, timers: &mut Timers) -> bool {
        let delay = IDLE_INTERVAL_COUNT * block_interval;
        let is_due =
            |since: &mut Timestamp| timers.is_due(Timer::CertificateRecord, *since + delay);
        self.unlogged_commit_at.take_if(is_due).is_some()
    }
}
