//! Reads a stopped node's history, so that its recovery report claims only what it holds.

use std::ops::Range;
use std::sync::Arc;

use nuvale_execution::{BlockKey, get_next_key};
use nuvale_types::{Epoch, Height};

use super::archiver::verify_archived_file;
use super::block_search::search_range;
use super::pacer::{Interruption, StopSignal};
use super::{Holding, HoldingRange, Holdings, Ledger, LedgerReader};
use crate::archive::Archive;
use crate::file_id::FileId;
use crate::index::{SubmissionRow, TableId};
use crate::{LogItem, LogOffset, StorageError};

/// The parameters of [`Ledger::scan_holdings`].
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
    /// Reads every segment, and describes every committed block.
    pub fn scan_holdings(&self, mut scan: HistoryScan<'_>) -> Holdings {
        let mut ranges = Vec::new();
        for store in self.iter_stores() {
            ranges.extend(store.history.as_ref().map(|history| history.get_gap()));
            let scanned = store.scan_segments(&mut scan);
            let reader =
                LedgerReader { may_read_archive: scan.reads_archive, ..store.get_reader() };
            ranges.extend(scanned.into_iter().map(|(offsets, holding)| HoldingRange {
                blocks: reader.find_blocks_within(offsets.clone()),
                positions: reader.find_positions_within(offsets),
                holding,
            }));
        }
        Holdings::new(ranges, &self.get_lost_ranges())
    }

    /// Of the blocks in `rows`.
    pub(super) fn get_block_keys(&self, rows: Range<u64>) -> Range<BlockKey> {
        if rows.is_empty() {
            return (Epoch(0), Height(0))..(Epoch(0), Height(0));
        }
        let index = self.index.read();
        index.get_block_height(rows.start)..get_next_key(index.get_block_height(rows.end - 1))
    }

    /// Divides this store's log into the longest ranges of one holding.
    fn scan_segments(&self, scan: &mut HistoryScan<'_>) -> Vec<(Range<LogOffset>, Holding)> {
        let mut ranges: Vec<(Range<LogOffset>, Holding)> = Vec::new();
        for index in 0..=self.get_checkable_end().segment {
            let parts = self.scan_segment_tiers(index, scan).into_iter();
            for (offsets, holding) in parts.filter(|(offsets, _)| !offsets.is_empty()) {
                match ranges.last_mut() {
                    Some((last, last_holding)) if *last_holding == holding => {
                        last.end = offsets.end
                    }
                    _ => ranges.push((offsets, holding)),
                }
            }
        }
        ranges
    }

    /// Clears `scan.reads_archive` once the whole archive fails, so that its timeout is awaited only once.
    fn scan_segment_tiers(
        &self,
        index: u32,
        scan: &mut HistoryScan<'_>,
    ) -> Vec<(Range<LogOffset>, Holding)> {
        let file = FileId::Segment(index);
        let whole = get_segment_start(index)..get_segment_start(index + 1);
        let mut unreadable = vec![whole.clone()];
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
                Ok(true) => return vec![(whole, Holding::Archived)],
                Ok(false) => {}
                Err(error) => {
                    tracing::warn!(%error, "the archived segments from {file} on count as missing");
                    scan.reads_archive = false;
                }
            }
        }
        let (mut ranges, mut start) = (Vec::new(), whole.start);
        for offsets in unreadable {
            ranges.push((start..offsets.start, Holding::Local));
            start = offsets.end;
            ranges.push((offsets, Holding::Damaged));
        }
        ranges.push((start..whole.end, Holding::Local));
        ranges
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
    /// The committed blocks within `offsets`. If the index is unreadable, the result extends to the store's end.
    fn find_blocks_within(self, offsets: Range<LogOffset>) -> Range<BlockKey> {
        let all_rows = self.ledger.get_rows(TableId::Blocks);
        let rows = self.find_block_row(offsets.start).unwrap_or(all_rows.start)
            ..self.find_block_row(offsets.end).unwrap_or(all_rows.end);
        self.ledger.get_block_keys(rows)
    }

    /// The positions of the committed submissions that start within `offsets`. Where rows of the index are
    /// unreadable, the result extends to the next readable row.
    pub(super) fn find_positions_within(self, offsets: Range<LogOffset>) -> Range<u64> {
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
