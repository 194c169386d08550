//! Reads a stopped node's history, so that its recovery report claims only what it holds.

use std::ops::Range;
use std::sync::Arc;

use super::archiver::verify_archived_file;
use super::block_search::search_range;
use super::pacer::{Interruption, StopSignal};
use super::{Ledger, LedgerReader};
use crate::archive::Archive;
use crate::file_id::FileId;
use crate::index::{SubmissionRow, TableId};
use crate::{LogItem, LogOffset, StorageError};

/// The parameters of [`Ledger::list_missing_positions`].
#[derive(Clone, Copy)]
pub struct HistoryScan<'scan> {
    /// If false, the segments that only the archive has count as missing.
    pub reads_archive: bool,
    /// Takes the length in bytes of each read.
    pub record_progress: &'scan dyn Fn(usize),
}

impl Default for HistoryScan<'_> {
    fn default() -> Self {
        Self { reads_archive: true, record_progress: &|_| {} }
    }
}

impl Ledger {
    /// The positions that the node has yet to fetch, or whose records cannot be read intact from either
    /// tier. The ranges may overlap. Reads every segment.
    pub fn list_missing_positions(&self, scan: HistoryScan<'_>) -> Vec<Range<u64>> {
        let histories = self.iter_stores().filter_map(|store| store.history.as_ref());
        let gaps = histories.map(|history| history.ledger.index.read().size()..history.get_size());
        let damaged = self.iter_stores().flat_map(|store| store.list_unreadable_positions(scan));
        gaps.chain(damaged).filter(|gap| !gap.is_empty()).collect()
    }

    /// Of this store's segments.
    fn list_unreadable_positions(&self, mut scan: HistoryScan<'_>) -> Vec<Range<u64>> {
        let mut unreadable: Vec<Range<LogOffset>> = Vec::new();
        for index in 0..=self.get_checkable_end().segment {
            for offsets in self.list_unreadable_offsets(index, &mut scan) {
                match unreadable.last_mut() {
                    Some(last) if last.end == offsets.start => last.end = offsets.end,
                    _ => unreadable.push(offsets),
                }
            }
        }
        let reader = LedgerReader { may_read_archive: scan.reads_archive, ..self.get_reader() };
        unreadable.into_iter().map(|offsets| reader.find_positions_within(offsets)).collect()
    }

    /// Clears `scan.reads_archive` once the whole archive fails, so that its timeout is awaited only once.
    fn list_unreadable_offsets(
        &self,
        index: u32,
        scan: &mut HistoryScan<'_>,
    ) -> Vec<Range<LogOffset>> {
        let file = FileId::Segment(index);
        let mut unreadable = vec![get_segment_start(index)..get_segment_start(index + 1)];
        if !self.tiers().is_evicted(file) {
            match self.list_damaged_offsets(index, scan) {
                Ok(damaged) => unreadable = damaged,
                Err(error) => tracing::warn!(%error, "cannot read {file}"),
            }
        }
        if !unreadable.is_empty()
            && let Some(archive) = self.tiers().find_archive(file).filter(|_| scan.reads_archive)
        {
            match check_archived_file(archive, file, scan) {
                Ok(true) => unreadable.clear(),
                Ok(false) => {}
                Err(error) => {
                    tracing::warn!(%error, "the archived segments from {file} on count as missing");
                    scan.reads_archive = false;
                }
            }
        }
        unreadable
    }

    /// Of the local file of segment `index`.
    fn list_damaged_offsets(
        &self,
        index: u32,
        scan: &HistoryScan<'_>,
    ) -> Result<Vec<Range<LogOffset>>, StorageError> {
        let mut damaged = Vec::new();
        for item in self.scan_segment(index, self.get_checkable_end()) {
            match item? {
                LogItem::Record(record) => (scan.record_progress)(record.encoded.len()),
                LogItem::Damage(damage) => {
                    let end = damage.end.map(|byte| LogOffset { byte, ..damage.start });
                    damaged.push(damage.start..end.unwrap_or(get_segment_start(index + 1)));
                }
                LogItem::TornTail(_) => unreachable!("the scanned bytes are durable"),
            }
        }
        Ok(damaged)
    }
}

/// Precedes the header of segment `index`.
fn get_segment_start(index: u32) -> LogOffset {
    LogOffset { segment: index, byte: 0 }
}

/// Returns whether the object of `file` is intact, or fails if the whole archive does.
fn check_archived_file(
    archive: &Arc<Archive>,
    file: FileId,
    scan: &HistoryScan<'_>,
) -> Result<bool, StorageError> {
    let record_progress = |byte_count| {
        (scan.record_progress)(byte_count);
        Ok(())
    };
    let stop = StopSignal(crossbeam_channel::never());
    match verify_archived_file(archive, file, &stop, record_progress) {
        Ok(fault) => Ok(fault.is_none()),
        Err(Interruption::Failed(error)) => Err(error),
        Err(Interruption::Stopped) => unreachable!("the stop signal never fires"),
    }
}

impl LedgerReader<'_> {
    /// The positions of the committed submissions that start within `offsets`. Where rows of the index are
    /// unreadable, the result extends to the next readable row.
    fn find_positions_within(self, offsets: Range<LogOffset>) -> Range<u64> {
        let all_rows = self.ledger.get_rows(TableId::Submissions);
        let find_row = |row| {
            let read_row = || self.read_row::<SubmissionRow>(TableId::Submissions, row).ok();
            all_rows.contains(&row).then(read_row).flatten()
        };
        let search_rows = |offset, is_unreadable_later| {
            let is_reached = |row| {
                Ok(find_row(row).map_or(is_unreadable_later, |it| it.extent.offset >= offset))
            };
            search_range(all_rows.clone(), is_reached).expect("`is_reached` returns no error")
        };
        let rows = search_rows(offsets.start, true)..search_rows(offsets.end, false);
        if rows.is_empty() {
            return 0..0;
        }
        let start = (find_row(rows.start).map(|row| row.first_position.0))
            .or_else(|| Some(find_row(rows.start.checked_sub(1)?)?.get_end_position()))
            .unwrap_or(self.ledger.history.as_ref().map_or(0, |history| history.get_size()));
        let end = (find_row(rows.end - 1).map(|row| row.get_end_position()))
            .or_else(|| Some(find_row(rows.end)?.first_position.0))
            .unwrap_or_else(|| self.ledger.index.read().size());
        start..end
    }
}
