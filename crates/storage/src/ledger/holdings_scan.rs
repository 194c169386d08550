//! Finds what a stopped node holds, for its recovery report. Appends wait for that, so by default it reads only the
//! end of the log, and the segments that are missing or have recorded damage. It takes the others to be intact.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use nuvale_execution::{BlockKey, get_next_key};
use nuvale_types::{Epoch, Height};

use super::archiver::verify_archived_file;
use super::block_search::search_range;
use super::pacer::{Interruption, StopSignal};
use super::{Holding, HoldingRange, Holdings, Ledger, LedgerReader};
use crate::archive::{Archive, Manifest};
use crate::file_id::FileId;
use crate::index::{BlockRow, SubmissionRow, TableId};
use crate::{LogItem, LogOffset, LogScanner, StorageError};

/// The parameters of [`Ledger::scan_holdings`].
#[derive(Clone, Copy)]
pub struct HistoryScan<'scan> {
    /// If false, the segments that only the archive has count as missing.
    pub reads_archive: bool,
    /// How many of the newest bytes are read without a sign of damage.
    pub max_tail_bytes: u64,
    /// Takes the length in bytes of each read.
    pub record_progress: &'scan dyn Fn(usize),
}

impl Default for HistoryScan<'_> {
    fn default() -> Self {
        Self { reads_archive: true, max_tail_bytes: u64::MAX, record_progress: &|_| {} }
    }
}

impl Ledger {
    /// Describes every committed block.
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

    /// Whether [`Ledger::scan_holdings`] takes any block to be intact without a read.
    pub fn exceeds_scanned_tail(&self, mut scan: HistoryScan<'_>) -> bool {
        self.iter_stores().any(|store| store.take_tail(&mut scan) > LogOffset::START)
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
        let (tail_start, mut is_after_damage) = (self.take_tail(scan), false);
        let local_indexes =
            BTreeSet::from_iter(self.log.segments.list_segments().unwrap_or_default());
        let damaged_indexes = self.list_damaged_segments(scan.reads_archive);
        // A failure may be of those two objects alone, which only a read of the others shows.
        let is_archive_intact = self.tiers().archive.as_ref().is_some_and(|archive| {
            scan.reads_archive && tail_start > LogOffset::START && archive.check_readable().is_ok()
        });
        for index in 0..=self.get_checkable_end().segment {
            let (is_local, segment_start) =
                (local_indexes.contains(&index), LogOffset::from_segment(index));
            let is_archived =
                is_archive_intact && self.tiers().find_archive(FileId::Segment(index)).is_some();
            let is_suspect = is_after_damage
                || damaged_indexes.as_ref().is_none_or(|it| it.contains(&index))
                || !is_local && !is_archived;
            let whole = get_segment_start(index)..get_segment_start(index + 1);
            let parts = match if is_suspect { segment_start } else { tail_start.max(segment_start) }
            {
                start if start.segment == index => self.scan_segment_tiers(start, scan),
                _ => vec![(whole, if is_local { Holding::Local } else { Holding::Archived })],
            };
            is_after_damage = parts.iter().any(|(_, holding)| !holding.is_readable());
            for (offsets, holding) in parts.into_iter().filter(|(offsets, _)| !offsets.is_empty()) {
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

    /// The offset from which this store's log has at most `scan.max_tail_bytes`, which it reduces by those.
    fn take_tail(&self, scan: &mut HistoryScan<'_>) -> LogOffset {
        let end = self.get_checkable_end();
        let archived_count = self.tiers().get_archived_files().get_segment_end().max(1);
        // The status of an archive that is only read has no length.
        let (data_directory, part) = self.tiers().get_part_location();
        let manifest = Manifest::read(data_directory, part).ok().flatten();
        let archived_bytes = manifest.map_or(0, |manifest| manifest.archived_bytes);
        for index in (0..=end.segment).rev() {
            let local_bytes = self.tiers().find_local_bytes(FileId::Segment(index)).ok().flatten();
            let length = match index == end.segment {
                true => end.byte.into(),
                false => local_bytes.unwrap_or(archived_bytes / u64::from(archived_count)),
            };
            if let Some(remaining_bytes) = scan.max_tail_bytes.checked_sub(length) {
                scan.max_tail_bytes = remaining_bytes;
                continue;
            }
            let byte = (length - std::mem::take(&mut scan.max_tail_bytes)) as u32;
            let find_block_offset = || {
                let reader = self.get_reader().without_archive();
                let row = reader.find_block_row(LogOffset { segment: index, byte }).ok()?;
                self.get_rows(TableId::Blocks).contains(&row).then_some(())?;
                Some(reader.read_row::<BlockRow>(TableId::Blocks, row).ok()?.extent.offset)
            };
            let offset = local_bytes.and_then(|_| find_block_offset());
            return offset.unwrap_or(LogOffset::from_segment(index + 1));
        }
        LogOffset::START
    }

    /// The segments in which the node has found damage in either tier, or `None` if the index cannot locate some.
    fn list_damaged_segments(&self, may_read_archive: bool) -> Option<BTreeSet<u32>> {
        let mut files = Vec::from_iter(self.repair_list.lock().iter_files().map(|(file, _)| file));
        for archive in self.tiers().archive.iter() {
            files.extend(archive.damaged_files.lock().keys());
        }
        let reader = LedgerReader { may_read_archive, ..self.get_reader() };
        let locate_block = |(epoch, height)| {
            let row =
                reader.read_row::<BlockRow>(TableId::Blocks, self.find_row_index(epoch, height)?);
            Some(row.ok()?.extent.offset.segment)
        };
        let blocks = self.damaged_blocks.lock().clone().into_iter().map(locate_block);
        blocks.chain(files.into_iter().filter_map(FileId::as_segment).map(Some)).collect()
    }

    /// Describes the segment of `start`, of whose local file it reads the bytes from there on.
    /// Clears `scan.reads_archive` once the whole archive fails, so that its timeout is awaited only once.
    fn scan_segment_tiers(
        &self,
        start: LogOffset,
        scan: &mut HistoryScan<'_>,
    ) -> Vec<(Range<LogOffset>, Holding)> {
        let index = start.segment;
        let file = FileId::Segment(index);
        let whole = get_segment_start(index)..get_segment_start(index + 1);
        let mut unreadable = vec![whole.clone()];
        if !self.tiers().is_evicted(file) {
            match self.list_damaged_offsets(start, scan) {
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

    /// Of a local segment, from `start` on.
    fn list_damaged_offsets(
        &self,
        start: LogOffset,
        scan: &HistoryScan<'_>,
    ) -> Result<Vec<Range<LogOffset>>, StorageError> {
        let (index, end, mut damaged) = (start.segment, self.get_checkable_end(), Vec::new());
        let scanner = LogScanner::new(self.log.segments.clone(), start).with_durable_end(end);
        for item in scanner.stop_at(end.min(LogOffset::from_segment(index + 1))) {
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
