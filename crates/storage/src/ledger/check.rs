//! Checks a whole local file, for the scrubber, the repairer and the archiver.

use std::fs::File;
use std::ops::Range;

use super::pacer::{BACKGROUND_READ_BYTES, Interruption};
use super::replacement::RowComparison;
use super::{Ledger, MAX_READ_BLOCKS, PendingRepair};
use crate::archive::FileSet;
use crate::file::{PAGE_BYTES, discard_cached_pages};
use crate::file_id::{FileId, get_file_pages};
use crate::index::{BlockRow, TableId};
use crate::{Damage, LogItem, LogOffset, LogScanner, StorageError};

type Sink<'sink> = &'sink mut dyn FnMut(&[u8]) -> Result<(), Interruption>;

/// A segment's checksums can be checked while the blocks table is damaged, or its archive is unreachable.
pub(super) fn skip_unreadable_rows<T>(
    result: Result<T, StorageError>,
) -> Result<Option<T>, StorageError> {
    match result {
        Err(StorageError::DamagedIndex { .. } | StorageError::Archive(_)) => Ok(None),
        result => result.map(Some),
    }
}

impl Ledger {
    /// The end of the records that are both committed and durable.
    pub(super) fn get_checkable_end(&self) -> LogOffset {
        let committed_end = self.index.read().committed_end;
        committed_end.min(self.log.get_durable_end())
    }

    /// The files that hold committed records or written pages, in either tier.
    pub(super) fn list_expected_files(&self) -> FileSet {
        let last_table_files = TableId::iter_all().filter_map(|id| {
            let page_count = self.index.read().get_table(id).written_page_count;
            Some(FileId::from_page(id, page_count.checked_sub(1)?))
        });
        let last_segment = FileId::Segment(self.get_checkable_end().segment);
        FileSet::from_last_files(last_table_files.chain([last_segment]))
    }

    /// Those of which the data directory has the only copy.
    pub(super) fn list_unarchived_files(&self) -> FileSet {
        let mut files = self.list_expected_files();
        files.remove_all(&self.tiers().get_archived_files());
        files
    }

    /// Passes the valid bytes of `file` to `accept` in order, and starts the repair of the others.
    /// Returns whether all were valid.
    pub(super) fn check_file(&self, file: FileId, accept: Sink) -> Result<bool, Interruption> {
        // Without direct I/O, the page cache would hide damage on the device.
        File::open(self.tiers().get_path(file)).iter().for_each(discard_cached_pages);
        match file {
            FileId::Segment(index) => self.check_segment(index, accept),
            FileId::Table { id, first_page } => self.check_table_file(id, first_page, accept),
            FileId::Snapshot(_) => unreachable!("{file} is never local"),
        }
    }

    fn check_table_file(
        &self,
        id: TableId,
        first_page: u64,
        accept: Sink,
    ) -> Result<bool, Interruption> {
        let page_count = self.index.read().get_table(id).written_page_count;
        let end = page_count.min(get_file_pages(first_page).end);
        let (pages_per_read, mut is_intact) = (BACKGROUND_READ_BYTES / PAGE_BYTES, true);
        for start in (first_page..end).step_by(pages_per_read) {
            let pages = start..end.min(start + pages_per_read as u64);
            let initial_rebuilt_total = self.status.lock().rebuilt_page_total;
            for (page, bytes) in pages.clone().zip(self.files.read_pages(id, pages)?) {
                is_intact &= bytes.is_some();
                match bytes {
                    Some(bytes) => accept(&bytes)?,
                    None => {
                        self.store_pending_repairs([PendingRepair::File(FileId::from_page(
                            id, page,
                        ))])?;
                        // A rebuild may have ended since the read. It counts a page before it dequeues it.
                        let is_queued = self.damaged_pages.lock().contains(&(id, page));
                        let is_stale =
                            self.status.lock().rebuilt_page_total != initial_rebuilt_total;
                        if is_queued
                            || (is_stale
                                && !self.files.read_pages(id, page..page + 1)?.contains(&None))
                        {
                            continue;
                        }
                        let error = StorageError::DamagedIndex {
                            path: self.files.get_path(id, page),
                            page,
                        };
                        self.queue_repair(&self.damaged_pages, (id, page), &error);
                    }
                }
            }
        }
        Ok(is_intact)
    }

    /// Scans segment `index`, and stops at `end`, up to which the log is durable.
    pub(super) fn scan_segment(&self, index: u32, end: LogOffset) -> LogScanner {
        LogScanner::new(self.log.segments.clone(), LogOffset::from_segment(index))
            .stop_at(end.min(LogOffset::from_segment(index + 1)))
            .with_durable_end(end)
            .with_read_bytes(BACKGROUND_READ_BYTES)
    }

    /// Fails unless the offsets of the rows of segment `index` ascend from the row before them. Releases up to 0.8.0
    /// could index a repeated block after its child.
    pub(super) fn check_row_order(&self, index: u32) -> Result<(), StorageError> {
        let Range { start, end } = self.find_segment_rows(index)?;
        let first_row = start.saturating_sub(1).max(self.get_rows(TableId::Blocks).start);
        for start in (first_row..end).step_by(MAX_READ_BLOCKS as usize) {
            let rows = start..end.min(start + MAX_READ_BLOCKS + 1);
            let rows: Vec<BlockRow> = self.get_reader().read_rows(TableId::Blocks, rows)?;
            if let Some(pair) =
                rows.windows(2).find(|it| it[0].extent.get_end() > it[1].extent.offset)
            {
                return Err(StorageError::MisorderedIndex(pair[1].extent.offset));
            }
        }
        Ok(())
    }

    fn check_segment(&self, index: u32, accept: Sink) -> Result<bool, Interruption> {
        let (end, mut is_intact) = (self.get_checkable_end(), true);
        if index == self.log.get_durable_end().segment {
            self.restore_last_segment()?;
        }
        accept(&self.log.segments.encode_header(index))?;
        let rows = self.is_replaceable(index).then(|| self.find_segment_rows(index));
        let rows = rows.map_or(Ok(None), skip_unreadable_rows)?;
        let mut comparison = RowComparison::new(self, rows.unwrap_or_default());
        for item in self.scan_segment(index, end) {
            match item? {
                LogItem::Record(record) => {
                    match skip_unreadable_rows(comparison.matches_record(&record))? {
                        Some(false) => {
                            return Ok(self.replace_segment(index, None).map(|()| false)?);
                        }
                        Some(true) => {}
                        None => comparison = RowComparison::new(self, 0..0),
                    }
                    accept(&record.encoded)?
                }
                LogItem::Damage(mut damage) => {
                    // What follows `end` may still commit, and the segment may not be complete.
                    if index == end.segment {
                        damage.end = Some(damage.end.map_or(end.byte, |byte| byte.min(end.byte)));
                    }
                    is_intact = false;
                    self.contain_damage(&damage)?;
                }
                LogItem::TornTail(_) => unreachable!("the scanned bytes are durable"),
            }
        }
        if index == end.segment && !self.log.is_read_only {
            self.repair_preallocated_space()?;
        }
        Ok(is_intact)
    }

    /// An audit or a start must assume that damage after the end of the log hides records.
    fn repair_preallocated_space(&self) -> Result<(), StorageError> {
        let (segments, last_index) = (&self.log.segments, self.log.get_durable_end().segment);
        for index in [last_index, last_index + 1] {
            if !segments.is_local(index)? {
                continue;
            }
            if let Some(cause) = segments.check_header(index)? {
                let (start, end) = (LogOffset { segment: index, byte: 0 }, LogOffset::START.byte);
                self.contain_damage(&Damage { start, end: Some(end), cause })?;
            }
            let has_erased = self.log.erase_unreadable_pages(index)?;
            self.status.lock().found_damage_total += u64::from(has_erased);
        }
        Ok(())
    }
}
