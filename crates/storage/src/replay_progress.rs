//! How far [`crate::open`] has come, for another thread to read.

use std::sync::atomic::{AtomicU64, Ordering};

#[derive(Debug, Default)]
pub struct ReplayProgress {
    replayed_bytes: AtomicU64,
    total_bytes: AtomicU64,
}

impl ReplayProgress {
    /// The length of the segment files beyond the snapshots. It is 0 until a replay starts.
    pub fn get_total_bytes(&self) -> u64 {
        self.total_bytes.load(Ordering::Relaxed)
    }

    /// From 0 to 1. It starts again if damage makes the replay start again.
    pub fn get_ratio(&self) -> f64 {
        let replayed_bytes = self.replayed_bytes.load(Ordering::Relaxed);
        (replayed_bytes as f64 / self.get_total_bytes().max(1) as f64).min(1.0)
    }

    /// The parts of a log are replayed concurrently, and each adds its share.
    pub(crate) fn start_replay(&self, total_bytes: u64) -> ReplayShare<'_> {
        self.total_bytes.fetch_add(total_bytes, Ordering::Relaxed);
        ReplayShare { progress: self, replayed_bytes: 0, total_bytes }
    }
}

pub(crate) struct ReplayShare<'progress> {
    progress: &'progress ReplayProgress,
    replayed_bytes: u64,
    total_bytes: u64,
}

impl ReplayShare<'_> {
    pub fn add_bytes(&mut self, byte_count: u64) {
        self.replayed_bytes += byte_count;
        self.progress.replayed_bytes.fetch_add(byte_count, Ordering::Relaxed);
    }

    /// Counts the preallocated space at the end of the log.
    pub fn finish_replay(mut self) {
        self.add_bytes(self.total_bytes.saturating_sub(self.replayed_bytes));
    }

    pub fn cancel_replay(self) {
        self.progress.replayed_bytes.fetch_sub(self.replayed_bytes, Ordering::Relaxed);
        self.progress.total_bytes.fetch_sub(self.total_bytes, Ordering::Relaxed);
    }
}
