//! J4: sets the rate of the history's transfer to what the appends leave. The node votes, so its own commit latency
//! includes the delay at every peer that a commit needs. See `journal/history-operations.md`.

use std::num::NonZeroU64;
use std::time::{Duration, Instant};

use nuvale_consensus::{CatchUpRate, Settings};
use nuvale_types::NodeId;

use crate::progress::SharedStatus;

const UPDATE_INTERVAL: Duration = Duration::from_millis(100);

pub struct HistoryRate {
    node_id: NodeId,
    status: SharedStatus,
    settings: Settings,
    /// The operator's rate, which never adapts.
    fixed_bytes_per_second: Option<NonZeroU64>,
    rate: CatchUpRate,
    /// The time, the committed size and the fetched bytes at the last update.
    previous: (Instant, u64, u64),
}

impl HistoryRate {
    pub fn new(
        node_id: NodeId,
        status: SharedStatus,
        settings: Settings,
        fixed_bytes_per_second: Option<NonZeroU64>,
    ) -> Self {
        let settings = Settings { catch_up_bytes_per_second: None, ..settings };
        let (rate, previous) = (CatchUpRate::default(), (Instant::now(), 0, 0));
        Self { node_id, status, settings, fixed_bytes_per_second, rate, previous }
    }

    /// Returns the bytes per second. `fetched_bytes` is the total so far.
    pub fn update_rate(&mut self, fetched_bytes: u64) -> u64 {
        let (updated_at, committed_size, previous_bytes) = self.previous;
        if updated_at.elapsed() >= UPDATE_INTERVAL {
            let status = self.status.get_status();
            let allowed_bytes = self.rate.get_bytes_per_second(&self.settings) as f64
                * updated_at.elapsed().as_secs_f64();
            // A request reserves more than its page has.
            self.rate.is_exhausted = 2.0 * (fetched_bytes - previous_bytes) as f64 > allowed_bytes;
            // Without a commit, the latency is outdated, and no append is delayed.
            match status.committed_size > committed_size {
                true => {
                    self.rate.asked_peer = Some(self.node_id);
                    self.rate.record_commit_latency(
                        self.node_id,
                        status.commit_latency,
                        &self.settings,
                    );
                }
                false if status.lag_entry_count == 0 => self.rate.raise_if_exhausted(),
                false => {}
            }
            self.previous = (Instant::now(), status.committed_size, fetched_bytes);
        }
        let adapted = self.rate.get_bytes_per_second(&self.settings);
        self.fixed_bytes_per_second.map_or(adapted, NonZeroU64::get)
    }
}
