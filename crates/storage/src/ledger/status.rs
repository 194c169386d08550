//! The progress of repairs and of the scrubber, for monitoring.

use super::Ledger;
use crate::{ArchiveStatus, HistoryStatus};

/// The totals count from the opening of the directory.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct StorageStatus {
    /// Committed blocks that await a copy from a peer.
    pub damaged_block_count: u64,
    /// J7: whether logged blocks of a signed loss are damaged in both tiers, so that the node needs a wipe.
    pub has_destroyed_blocks: bool,
    /// Index pages that await their rebuild.
    pub damaged_page_count: u64,
    /// Local files in which damage was found, until a check finds them intact.
    pub damaged_file_count: u64,
    /// Damaged blocks, index pages and other ranges of the log. Records that this or a recent start has
    /// found lost count as one.
    pub found_damage_total: u64,
    /// Reads of a page that the disk failed.
    pub unreadable_page_total: u64,
    pub repaired_block_total: u64,
    pub rebuilt_page_total: u64,
    pub scrubbed_bytes_total: u64,
    pub scrub_pass_total: u64,
    /// Files that the scrubber had to skip.
    pub scrub_error_total: u64,
    /// From 0 to 1, of the current pass.
    pub scrub_progress: f64,
    /// 0 if the scrubber is off.
    pub scrub_bytes_per_second: u64,
    /// Whether a write is waiting for disk space.
    pub is_disk_full: bool,
    /// The entries that may have a live idempotency key, and that the key index lacks outside the signed losses.
    pub unindexed_entry_count: u64,
    /// The records in the key index's runs.
    pub indexed_key_count: u64,
    pub archive: Option<ArchiveStatus>,
    /// Set if the node has joined from a snapshot, or lacks lost blocks.
    pub history: Option<HistoryStatus>,
}

impl Ledger {
    pub fn get_status(&self) -> StorageStatus {
        let totals = *self.status.lock();
        let damaged_block_count = self.damaged_blocks.lock().len() as u64;
        let has_destroyed_blocks = !self.destroyed_ranges.lock().is_empty();
        let damaged_page_count = self.damaged_pages.lock().len() as u64;
        let damaged_file_count =
            self.repair_list.lock().iter_files().count() as u64 + u64::from(self.log_gap.is_some());
        let status = StorageStatus {
            damaged_block_count,
            has_destroyed_blocks,
            damaged_page_count,
            damaged_file_count,
            unreadable_page_total: self.tiers().disk.get_unreadable_page_count(),
            is_disk_full: self.space().is_exhausted(),
            unindexed_entry_count: self.count_unindexed_entries(),
            indexed_key_count: self.keys.count_records(),
            archive: self.tiers().archive.as_ref().map(|archive| archive.get_status()),
            history: self.find_history_status(),
            ..totals
        };
        self.history.iter().fold(status, |status, it| status.add_history(it.ledger.get_status()))
    }
}

impl StorageStatus {
    /// Whether the data directory is known not to be a complete copy.
    pub fn has_local_damage(&self) -> bool {
        self.damaged_block_count + self.damaged_page_count + self.damaged_file_count > 0
    }

    fn add_history(mut self, history: Self) -> Self {
        self.damaged_block_count += history.damaged_block_count;
        self.has_destroyed_blocks |= history.has_destroyed_blocks;
        self.damaged_page_count += history.damaged_page_count;
        self.damaged_file_count += history.damaged_file_count;
        self.found_damage_total += history.found_damage_total;
        self.unreadable_page_total += history.unreadable_page_total;
        self.repaired_block_total += history.repaired_block_total;
        self.rebuilt_page_total += history.rebuilt_page_total;
        self.scrubbed_bytes_total += history.scrubbed_bytes_total;
        self.scrub_error_total += history.scrub_error_total;
        self.scrub_bytes_per_second += history.scrub_bytes_per_second;
        self.scrub_pass_total = self.scrub_pass_total.min(history.scrub_pass_total);
        self.scrub_progress = self.scrub_progress.min(history.scrub_progress);
        self.archive =
            self.archive.into_iter().chain(history.archive).reduce(ArchiveStatus::add_history);
        self
    }
}
