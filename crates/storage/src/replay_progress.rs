//! How far [`crate::open`] has come, for another thread to read.

use std::sync::atomic::{AtomicU64, Ordering};

#[derive(Debug, Default)]
pub struct ReplayProgress {
    replayed_bytes: AtomicU64,
    total_bytes: AtomicU64,
}

impl ReplayProgress {
    /// The length of the segment files beyond the snapshot.
    pub fn get_total_bytes(&self) -> u64 {
        self.total_bytes.load(Ordering::Relaxed)
    }

    /// From 0 to 1. It starts again if damage makes the replay start again.
    pub fn get_ratio(&self) -> f64 {
        let replayed_bytes = self.replayed_bytes.load(Ordering::Relaxed);
        (replayed_bytes as f64 / self.get_total_bytes().max(1) as f64).min(1.0)
    }

    pub(crate) fn start_replay(&self, total_bytes: u64) {
        self.replayed_bytes.store(0, Ordering::Relaxed);
        self.total_bytes.store(total_bytes, Ordering::Relaxed);
    }

    pub(crate) fn add_bytes(&self, byte_count: u32) {
        self.replayed_bytes.fetch_add(byte_count.into(), Ordering::Relaxed);
    }
}
