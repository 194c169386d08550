//! Limits catch-up to the rate at which the ledger grows plus a surplus, so that a node that is behind
//! always gains, and leaves its peers' disks and links to the appends. See `journal/catch-up.md`.

use std::time::Duration;

use crate::{Settings, Timestamp};

/// How much unused time is saved up.
const MAX_BURST_DURATION: Duration = Duration::from_millis(30);
/// Without a new batch for this long, the cluster is idle or waits for this node, and no limit applies.
const IDLE_DURATION: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Default)]
pub(super) struct PageRate {
    next_request_at: Timestamp,
    idle_at: Timestamp,
}

fn get_transfer_time(bytes: usize, settings: &Settings) -> Duration {
    Duration::from_secs_f64(bytes as f64 / settings.catch_up_bytes_per_second as f64)
}

impl PageRate {
    pub fn get_request_time(&self) -> Timestamp {
        self.next_request_at.min(self.idle_at)
    }

    pub fn record_request(&mut self, expected_bytes: usize, settings: &Settings, now: Timestamp) {
        let start = self.get_request_time().max(now.saturating_sub(MAX_BURST_DURATION));
        self.next_request_at = start + get_transfer_time(expected_bytes, settings);
    }

    /// Takes each batch that belongs to no page.
    pub fn record_new_batch(&mut self, bytes: usize, settings: &Settings, now: Timestamp) {
        self.next_request_at =
            self.next_request_at.saturating_sub(get_transfer_time(bytes, settings));
        self.idle_at = now + IDLE_DURATION;
    }
}
