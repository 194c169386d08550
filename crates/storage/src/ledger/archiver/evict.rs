//! Deletes local files whose archived copy it has read back.

use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use super::unlinked::free_in_steps;
use super::{MAX_FILES_PER_ROUND, RateLimit};
use crate::archive::{Archive, EvictionGate, EvictionPermission};
use crate::file_id::FileId;
use crate::index::TableId;
use crate::ledger::pacer::{Interruption, Pacer, StopSignal};
use crate::ledger::run_file::CERTIFICATE_TIMEOUT;
use crate::{ArchiveFault, ArchiveOptions, Ledger, StorageError, file};

/// The log grows by up to this many segments while the archiver frees one.
const HEADROOM_SEGMENT_COUNT: u64 = 2;
/// Whatever `max_local_bytes` says, files are evicted to keep this many of the disk's reserves free.
const FREE_RESERVE_COUNT: u64 = 4;
/// Frees at most 500 MB/s, six times what the peak rate writes.
const FREE_STEP_INTERVAL: Duration = Duration::from_millis(8);

pub(super) struct Evictor {
    archive: Arc<Archive>,
    gate: EvictionGate,
    stop: StopSignal,
    pub pacer: Pacer,
    rate_limit: RateLimit,
    /// Files are evicted down to this size.
    target_local_bytes: u64,
}

impl Evictor {
    pub fn new(
        archive: Arc<Archive>,
        gate: EvictionGate,
        stop: StopSignal,
        options: &ArchiveOptions,
        rate_limit: RateLimit,
    ) -> Self {
        let headroom_bytes = HEADROOM_SEGMENT_COUNT * rate_limit.segment_bytes;
        Self {
            archive,
            gate,
            stop,
            pacer: Pacer::new(options.max_bytes_per_second, Instant::now()),
            rate_limit,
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
        let spare_bytes = ledger.space().measure_spare_bytes(FREE_RESERVE_COUNT);
        let shortfall_bytes = spare_bytes.min(0).unsigned_abs();
        let target_bytes = self.target_local_bytes.min(local_bytes.saturating_sub(shortfall_bytes));
        let excess_bytes = local_bytes.saturating_sub(target_bytes);
        // Twice the rate of uploads leaves time for the deletions.
        self.pacer.bytes_per_second = self.rate_limit.compute_rate(2 * excess_bytes);
        // Retention takes at most half of the room, and leaves the rest for an outage of the archive.
        let max_retained_bytes =
            u64::try_from(spare_bytes).map_or(0, |it| it.midpoint(excess_bytes));
        let retained_files =
            ledger.list_first_retained_files(self.archive.min_voter_size.load(Ordering::Relaxed));
        let (mut evicted_count, mut retained_bytes) = (0, 0);
        for &(file, file_bytes) in archived {
            if local_bytes <= target_bytes || evicted_count == 2 * MAX_FILES_PER_ROUND {
                break;
            }
            if local_bytes - target_bytes <= max_retained_bytes
                && retained_files.iter().any(|first| is_at_or_after(file, *first))
            {
                retained_bytes = local_bytes - target_bytes;
                break;
            }
            if self.archive.damaged_files.lock().contains_key(&file) {
                continue;
            }
            match self.gate.check_eviction(file)? {
                EvictionPermission::Granted => {}
                EvictionPermission::AwaitingRestoration => continue,
                EvictionPermission::AwaitingListing => break,
            }
            if self.find_fault(ledger, file)?.is_none() {
                // Otherwise a start after a crash would need the archive for the headers and the keys of `archived`.
                if evicted_count == 0 {
                    ledger.save_time_index();
                    ledger.save_key_index(CERTIFICATE_TIMEOUT);
                }
                self.remove_local_file(ledger, file)?;
                (local_bytes, evicted_count) = (local_bytes - file_bytes, evicted_count + 1);
            }
        }
        self.archive.status.lock().retained_bytes = retained_bytes;
        Ok(evicted_count > 0)
    }

    /// Reads `file` back, and returns the fault of that one object, if any. Fails unless the result
    /// is known to come from this log's own archive, and that is available.
    pub fn find_fault(
        &mut self,
        ledger: &Ledger,
        file: FileId,
    ) -> Result<Option<ArchiveFault>, Interruption> {
        let limit_rate = |byte_count| self.pacer.limit_rate(byte_count, &self.stop);
        let fault = ledger.verify_object(&self.archive, file, &self.stop, limit_rate)?;
        self.archive.check_owner()?;
        if fault == Some(ArchiveFault::Missing) {
            self.gate.report_missing_file(file);
        }
        Ok(fault)
    }

    /// [`Self::find_fault`] must just have found no fault.
    pub fn remove_local_file(&self, ledger: &Ledger, file: FileId) -> Result<(), StorageError> {
        let path = ledger.tiers().get_path(file);
        let unlinked = File::options().write(true).open(&path);
        file::remove_file(&path)?;
        if let Ok(unlinked) = unlinked {
            free_in_steps(&unlinked, || self.stop.sleep(FREE_STEP_INTERVAL).is_ok());
        }
        self.archive.status.lock().evicted_file_total += 1;
        Ok(())
    }
}

/// False for files of different series.
fn is_at_or_after(file: FileId, first: FileId) -> bool {
    let get_table = |file| if let FileId::Table { id, .. } = file { Some(id) } else { None };
    get_table(file) == get_table(first) && file >= first
}

impl Ledger {
    /// Keeps the blocks after the first `size` leaves local while disk space allows, so that a voter
    /// which has only those leaves can catch up without an archive.
    pub fn retain_blocks_after(&self, size: u64) {
        self.tiers().archive.iter().for_each(|it| it.min_voter_size.store(size, Ordering::Relaxed));
        self.history.iter().for_each(|history| history.ledger.retain_blocks_after(size));
    }

    /// The first segment and the first file of the blocks table that a voter's catch-up reads.
    fn list_first_retained_files(&self, size: u64) -> Vec<FileId> {
        let (id, leaves) = (TableId::Blocks, self.get_rows(TableId::Tree { level: 0 }));
        if size >= leaves.end {
            return Vec::new();
        }
        let find_start = || {
            let position = size.checked_sub(1).filter(|it| leaves.contains(it))?;
            // The leaf may be a configuration record, which is in no submission.
            let positions = leaves.start.max(position.saturating_sub(1))..size;
            let offset = self.get_reader().find_submissions(positions).ok()?.first()?.extent.offset;
            let row = self.get_reader().find_block_row(offset).ok()? - self.get_rows(id).start;
            Some((offset.segment, row / id.get_rows_per_page()))
        };
        let (segment, page) = find_start().unwrap_or_default();
        vec![FileId::Segment(segment), FileId::from_page(id, page)]
    }
}
