//! Looks for missing files, checks the files with known damage, and rebuilds index pages. Unlike the
//! scrubber, it always runs.

use std::collections::HashMap;
use std::convert::Infallible;
use std::iter::Peekable;
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::destroyed_blocks::DestroyedBlockScan;
use super::pacer::{Interruption, Pacer, StopSignal};
use super::scrubber::MAX_DEFAULT_BYTES_PER_SECOND;
use super::{Ledger, PendingRepair};
use crate::evidence::flush_evidence;
use crate::file::PAGE_BYTES;
use crate::file_id::{FileId, get_file_pages};
use crate::worker::Worker;
use crate::{LogOffset, StorageError};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(16);
const MANIFEST_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// Bounds the work of the search for missing files, whatever the size of the ledger.
const MAX_INSPECTED_FILES_PER_ROUND: usize = 1024;

pub(super) fn start_repairer(stores: Vec<Arc<Ledger>>) -> Result<Worker<Infallible>, StorageError> {
    Worker::spawn("repair-files", crossbeam_channel::bounded(0), move |stop| {
        let stop = StopSignal(stop);
        let mut repairers: Vec<_> = stores.iter().map(|it| (Repairer::default(), it)).collect();
        while stop.sleep(POLL_INTERVAL).is_ok() {
            repairers.iter_mut().for_each(|(repairer, store)| repairer.run_round(store, &stop));
        }
        for error in stores.iter().filter_map(|store| store.store_truncated_segments().err()) {
            tracing::error!(%error, "cannot list a truncated segment for the next start");
        }
        for error in stores.iter().filter_map(|store| store.flush_evidence().err()) {
            tracing::error!(%error, "cannot store evidence for the next start");
        }
    })
}

/// Delays the next attempt at a step that has failed.
#[derive(Default)]
struct Backoff {
    interval: Duration,
    retry_time: Option<Instant>,
}

impl Backoff {
    /// `step` returns whether it has succeeded.
    fn run_step(&mut self, step: impl FnOnce() -> Result<bool, Interruption>) {
        if self.retry_time.is_some_and(|time| Instant::now() < time) {
            return;
        }
        match step() {
            Ok(true) => return *self = Self::default(),
            Ok(false) | Err(Interruption::Stopped) => {}
            Err(Interruption::Failed(error)) => {
                tracing::error!(%error, "a repair will be repeated")
            }
        }
        self.interval = (2 * self.interval).clamp(POLL_INTERVAL / 2, MAX_RETRY_INTERVAL);
        self.retry_time = Some(Instant::now() + self.interval);
    }
}

#[derive(Default)]
struct Repairer {
    /// The files that the current search has yet to inspect.
    remaining_files: Option<Peekable<Box<dyn Iterator<Item = FileId>>>>,
    /// Of the sealed segments, when their seals were checked.
    segment_lengths: HashMap<FileId, u64>,
    /// Whether a replay has failed, and the rows of blocks await summaries from peers.
    is_rebuilding_rows: bool,
    manifest_check_time: Option<Instant>,
    restore_backoff: Backoff,
    list_backoff: Backoff,
    evidence_backoff: Backoff,
    destroyed_block_scan: DestroyedBlockScan,
    scan_backoff: Backoff,
    rebuild_backoff: Backoff,
    check_backoffs: HashMap<FileId, Backoff>,
}

impl Repairer {
    fn run_round(&mut self, ledger: &Ledger, stop: &StopSignal) {
        self.restore_backoff.run_step(|| Ok(ledger.restore_last_segment().map(|()| true)?));
        self.evidence_backoff.run_step(|| Ok(ledger.flush_evidence().map(|()| true)?));
        if self.manifest_check_time.is_none_or(|time| time.elapsed() >= MANIFEST_CHECK_INTERVAL) {
            self.manifest_check_time = Some(Instant::now());
            if let Err(error) = ledger.restore_manifest_files() {
                tracing::error!(%error, "cannot restore the archive's manifest");
            }
        }
        self.continue_search(ledger, stop);
        self.scan_backoff
            .run_step(|| Ok(self.destroyed_block_scan.run_step(ledger).map(|()| true)?));
        self.list_backoff.run_step(|| Ok(ledger.flush_repair_list().map(|()| true)?));
        self.check_listed_files(ledger, stop);
        let rebuilt_count = ledger.status.lock().rebuilt_page_total;
        self.rebuild_backoff.run_step(|| {
            if !std::mem::take(&mut self.is_rebuilding_rows)
                && ledger.rebuild_damaged_pages(stop)?
            {
                return Ok(true);
            }
            self.is_rebuilding_rows = ledger.rebuild_block_rows(stop)?;
            if !self.is_rebuilding_rows && ledger.status.lock().rebuilt_page_total == rebuilt_count
            {
                tracing::error!("cannot yet rebuild index pages from the log");
            }
            Ok(self.is_rebuilding_rows)
        });
        // The failures may have been for lack of those pages.
        if ledger.status.lock().rebuilt_page_total > rebuilt_count {
            (self.rebuild_backoff, self.check_backoffs) = Default::default();
        }
    }

    /// Lists those of the next files that are missing or too short, or cannot be inspected.
    fn continue_search(&mut self, ledger: &Ledger, stop: &StopSignal) {
        let mut files = self.remaining_files.take().unwrap_or_else(|| {
            let files = ledger.list_unarchived_files();
            self.segment_lengths.retain(|file, _| files.contains(*file));
            (Box::new(files.iter_files_from_random()) as Box<dyn Iterator<Item = _>>).peekable()
        });
        for file in files.by_ref().take(MAX_INSPECTED_FILES_PER_ROUND) {
            match self.has_full_length(ledger, file, stop) {
                Ok(true) => {}
                Err(Interruption::Stopped) => return,
                _ if ledger.tiers().is_evicted(file) => {}
                _ => ledger.repair_list.lock().insert_reports([PendingRepair::File(file)]),
            }
        }
        self.remaining_files = files.peek().is_some().then_some(files);
    }

    fn has_full_length(
        &mut self,
        ledger: &Ledger,
        file: FileId,
        stop: &StopSignal,
    ) -> Result<bool, Interruption> {
        let end = ledger.get_checkable_end();
        let min_bytes = match file {
            FileId::Segment(index) if index < end.segment => {
                return self.check_seal(ledger, index, stop);
            }
            FileId::Table { id, first_page } => {
                let page_count = ledger.index.read().get_table(id).written_page_count;
                let end_page = page_count.min(get_file_pages(first_page).end);
                let is_unsplit = end_page <= ledger.files.get_unsplit_table(id).get_page_count();
                if is_unsplit { 0 } else { (end_page - first_page) * PAGE_BYTES as u64 }
            }
            _ => end.byte.into(),
        };
        Ok(ledger.tiers().find_local_bytes(file)?.unwrap_or(0) >= min_bytes)
    }

    /// Returns whether the sealed segment `index` reaches its seal. Reads it only if its length is new.
    fn check_seal(
        &mut self,
        ledger: &Ledger,
        index: u32,
        stop: &StopSignal,
    ) -> Result<bool, Interruption> {
        let file = FileId::Segment(index);
        let Some(length) = ledger.tiers().find_local_bytes(file)? else { return Ok(false) };
        // A listed file gets a check of all its bytes anyway.
        if self.segment_lengths.get(&file) == Some(&length)
            || ledger.repair_list.lock().contains_file(file)
        {
            return Ok(true);
        }
        stop.sleep(Duration::ZERO)?;
        let file_end = LogOffset { segment: index, byte: length.try_into().unwrap_or(0) };
        let mut pacer = Pacer::new(MAX_DEFAULT_BYTES_PER_SECOND, Instant::now());
        // A repair or the end of a history can seal a segment before its last page.
        let is_sealed = ledger.log.segments.has_final_seal(file_end)?
            || ledger.check_file(file, &mut |bytes| pacer.limit_rate(bytes.len(), stop))?;
        self.segment_lengths.extend(is_sealed.then_some((file, length)));
        Ok(is_sealed)
    }

    /// Queues the damage of each listed file, or unlists that file.
    fn check_listed_files(&mut self, ledger: &Ledger, stop: &StopSignal) {
        let mut files: Vec<_> = ledger.repair_list.lock().iter_files().collect();
        // A segment's repair uses the tables.
        files.sort_by_key(|(file, _)| file.as_segment());
        let mut pacer = Pacer::new(MAX_DEFAULT_BYTES_PER_SECOND, Instant::now());
        for (file, report_count) in files {
            self.check_backoffs.entry(file).or_default().run_step(|| {
                stop.sleep(Duration::ZERO)?;
                if ledger.is_awaiting_queue(file)? {
                    return Ok(true);
                }
                let is_intact = ledger.tiers().is_evicted(file)
                    || ledger.check_file(file, &mut |bytes| pacer.limit_rate(bytes.len(), stop))?;
                if is_intact {
                    ledger.repair_list.lock().remove_file(file, report_count);
                }
                Ok(is_intact)
            });
        }
        self.check_backoffs.retain(|_, backoff| backoff.retry_time.is_some());
    }
}

impl Ledger {
    pub(super) fn restore_manifest_files(&self) -> Result<(), StorageError> {
        let Some(archive) = &self.tiers().archive else { return Ok(()) };
        let restored_count = archive.restore_manifest_files()?;
        self.status.lock().found_damage_total += restored_count;
        Ok(())
    }

    fn flush_evidence(&self) -> Result<(), StorageError> {
        flush_evidence(&self.unwritten_evidence_files, &self.evidence_files)
    }

    /// Whether damage of `file` is queued already, or its queue is full.
    fn is_awaiting_queue(&self, file: FileId) -> Result<bool, StorageError> {
        match file {
            FileId::Table { id, first_page } => {
                let (queued, end) = (self.damaged_pages.lock(), get_file_pages(first_page).end);
                let is_queued = queued.range((id, first_page)..(id, end)).next().is_some();
                Ok(is_queued || queued.len() >= self.max_queued_repairs)
            }
            _ if self.damaged_blocks.lock().len() >= self.max_queued_repairs => Ok(true),
            _ => file.as_segment().map_or(Ok(false), |index| self.has_queued_block(index)),
        }
    }
}
