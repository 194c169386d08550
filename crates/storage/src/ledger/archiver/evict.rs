//! Deletes local files whose archived copy it has read back.

use std::sync::Arc;
use std::time::Instant;

use super::MAX_FILES_PER_ROUND;
use crate::archive::Archive;
use crate::file_id::FileId;
use crate::ledger::pacer::{Interruption, Pacer, StopSignal};
use crate::{ArchiveOptions, Ledger, file};

/// The log grows by up to this many segments while the archiver frees one.
const HEADROOM_SEGMENT_COUNT: u64 = 2;
/// Whatever `max_local_bytes` says, files are evicted to keep this many of the disk's reserves free.
const FREE_RESERVE_COUNT: u64 = 4;

pub(super) struct Evictor {
    archive: Arc<Archive>,
    stop: StopSignal,
    pacer: Pacer,
    /// Files are evicted down to this size.
    target_local_bytes: u64,
}

impl Evictor {
    pub fn new(
        archive: Arc<Archive>,
        stop: StopSignal,
        options: &ArchiveOptions,
        segment_bytes: u32,
    ) -> Self {
        let headroom_bytes = HEADROOM_SEGMENT_COUNT * u64::from(segment_bytes);
        Self {
            archive,
            stop,
            pacer: Pacer::new(options.max_bytes_per_second, Instant::now()),
            target_local_bytes: options.max_local_bytes.saturating_sub(headroom_bytes),
        }
    }

    /// Deletes the first of `archived` that exceed the target. Returns whether there was one.
    pub fn evict_files(
        &mut self,
        ledger: &Ledger,
        archived: &[(FileId, u64)],
        mut local_bytes: u64,
    ) -> Result<bool, Interruption> {
        let shortfall_bytes = ledger.space().measure_shortfall_bytes(FREE_RESERVE_COUNT);
        let target_bytes = self.target_local_bytes.min(local_bytes.saturating_sub(shortfall_bytes));
        let mut evicted_count = 0;
        for &(file, file_bytes) in archived {
            if local_bytes <= target_bytes || evicted_count == 2 * MAX_FILES_PER_ROUND {
                break;
            }
            let is_damaged = self.archive.damaged_files.lock().contains(&file);
            if !is_damaged && self.verify_archived_file(file)? {
                file::remove_file(&ledger.tiers().get_path(file))?;
                (local_bytes, evicted_count) = (local_bytes - file_bytes, evicted_count + 1);
                self.archive.status.lock().evicted_file_total += 1;
            }
        }
        Ok(evicted_count > 0)
    }

    /// Reads all of `file` from the archive, and returns whether it is what was uploaded.
    pub fn verify_archived_file(&mut self, file: FileId) -> Result<bool, Interruption> {
        let limit_rate = |bytes: &[u8]| self.pacer.limit_rate(bytes.len(), &self.stop);
        match self.archive.open_file(file).visit_parts(limit_rate) {
            Err(Interruption::Failed(error)) if error.is_archive_damage() => Ok(false),
            result => result.map(|()| true),
        }
    }
}
