//! The order of a list: an entry is signed only behind all earlier ones, and none after one has failed.
//! See `journal/ordered-key-lists.md`.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;

#[derive(Default)]
struct Progress {
    entry_count: u64,
    /// The entries without an outcome.
    pending_indexes: BTreeSet<u64>,
    /// The first entry that has ended without a receipt.
    failed_index: Option<u64>,
}

#[derive(Clone, Default)]
pub struct ListOrder(Arc<Mutex<Progress>>);

impl ListOrder {
    pub fn push_entry(&self) -> ListEntry {
        let mut progress = self.0.lock();
        let index = progress.entry_count;
        progress.entry_count += 1;
        progress.pending_indexes.insert(index);
        ListEntry { order: self.clone(), index, has_failed: true }
    }

    pub fn has_failed(&self) -> bool {
        self.0.lock().failed_index.is_some()
    }

    /// Whether the ascending `indexes` are all pending ones.
    pub fn is_continued_by(&self, indexes: impl Iterator<Item = u64>) -> bool {
        self.0.lock().pending_indexes.iter().copied().eq(indexes)
    }

    /// How many of the ascending `indexes` may be signed as one chain, and from which index on none ever may.
    pub fn find_signable_prefix(&self, indexes: impl Iterator<Item = u64>) -> (usize, u64) {
        let progress = self.0.lock();
        let failed_index = progress.failed_index.unwrap_or(u64::MAX);
        let pairs = progress.pending_indexes.range(..failed_index).zip(indexes);
        (pairs.take_while(|(pending, index)| *pending == index).count(), failed_index)
    }
}

/// Dropping it ends the entry, as a failure unless [`ListEntry::release_successors`] does that.
pub struct ListEntry {
    pub order: ListOrder,
    pub index: u64,
    has_failed: bool,
}

impl ListEntry {
    pub fn release_successors(mut self) {
        self.has_failed = false;
    }
}

impl Drop for ListEntry {
    fn drop(&mut self) {
        let mut progress = self.order.0.lock();
        progress.pending_indexes.remove(&self.index);
        if self.has_failed {
            progress.failed_index = Some(progress.failed_index.unwrap_or(u64::MAX).min(self.index));
        }
    }
}
