//! J7: replaces each damaged block of a signed loss with padding of the same length. Its segment is then
//! intact, so it can be verified, backed up and archived, and a peer's copy of the block still fits.

use std::ops::Range;

use nuvale_execution::{BlockKey, LostRanges, merge_ranges};

use super::{Holding, HoldingRange, Ledger, LedgerReader};
use crate::envelope::FileKind;
use crate::file::{PAGE_BYTES, align_down};
use crate::file_id::FileId;
use crate::index::{BlockRow, TableId};
use crate::log::{LogId, RECORD_HEADER_BYTES, RecordContent};
use crate::{LogOffset, RawRecord, RecordKind, StorageError, file};

const FILE_NAME: &str = "padded.blocks";
const PADDED_BLOCKS_FILE_KIND: FileKind = FileKind::new(b"NUVALPAD", 1);

/// Of one store. A check of a segment finds those that the file lacks.
#[derive(Default)]
pub(super) struct PaddedBlocks {
    /// Of the blocks table. Ascending and disjoint.
    rows: Vec<Range<u64>>,
    /// Describes `rows` as of the last [`Ledger::flush_padded_blocks`].
    pub ranges: Vec<HoldingRange>,
    flushed_rows: Vec<Range<u64>>,
}

impl PaddedBlocks {
    pub fn contains_row(&self, row: u64) -> bool {
        let index = self.rows.partition_point(|rows| rows.end <= row);
        self.rows.get(index).is_some_and(|rows| rows.contains(&row))
    }

    fn insert_row(&mut self, row: u64) {
        self.rows = merge_ranges(self.rows.drain(..).chain(std::iter::once(row..row + 1)));
    }

    pub fn remove_row(&mut self, row: u64) {
        let split_rows =
            |it: Range<u64>| [it.start..it.end.min(row), it.start.max(row + 1)..it.end];
        self.rows = merge_ranges(self.rows.drain(..).flat_map(split_rows));
    }
}

impl Ledger {
    /// The padded blocks that a peer's copy can still replace, because their segment is not archived.
    pub fn list_replaceable_padding(&self) -> Result<Vec<Range<BlockKey>>, StorageError> {
        let mut blocks = Vec::new();
        for store in self.iter_stores() {
            let segment_end = store.tiers().get_archived_files().get_segment_end();
            let padded_rows = store.padded_blocks.lock().rows.clone();
            for rows in padded_rows {
                let start = rows.start.max(store.find_segment_rows(segment_end)?.start);
                blocks.push(store.get_block_keys(start..rows.end));
            }
        }
        Ok(merge_ranges(blocks))
    }

    /// Pads the queued blocks that are in signed losses. The damaged bytes are kept in `damaged/`.
    pub(super) fn pad_lost_blocks(&self) -> Result<(), StorageError> {
        let lost = self.get_lost_ranges();
        let mut blocks = self.damaged_blocks.lock().clone();
        blocks.retain(|block| lost.contains_block(*block) && !self.log.is_read_only);
        let pad_block = |block: BlockKey| {
            if let Some(row) = self.find_row_index(block.0, block.1)
                && self.pad_block(row)?
            {
                self.damaged_blocks.lock().remove(&block);
            }
            Ok(())
        };
        let result = blocks.into_iter().map(pad_block).fold(Ok(()), Result::and);
        self.flush_padded_blocks().and(result)
    }

    /// Returns whether the block in `row_index` no longer awaits a repair.
    fn pad_block(&self, row_index: u64) -> Result<bool, StorageError> {
        let row @ BlockRow { extent, .. } =
            self.get_reader().read_row(TableId::Blocks, row_index)?;
        let (segment, offset) = (extent.offset.segment, extent.offset);
        // The rebuild of a row and the replacement of a segment need the block itself.
        if self.block_summaries.lock().is_awaited(row_index)
            || self.replacements.lock().contains_key(&segment)
        {
            return Ok(false);
        }
        // The archiver makes a damaged object local first.
        if self.is_evicted(offset)
            || self.has_unreadable_lost_page(offset, extent.get_end().byte)?
        {
            return Ok(false);
        }
        if self.parse_block(&row, &self.log.read_extent(extent)?).is_some() {
            return Ok(true);
        }
        // The padded segment may replace its object, which must then not have the block either.
        let file = FileId::Segment(segment);
        if let Some(archive) = self.tiers().find_archive(file) {
            match archive.open_file(file).read(offset.byte.into(), extent.length as usize) {
                Ok(bytes) if self.parse_block(&row, &bytes).is_some() => {
                    return self.log.overwrite(offset, &bytes).map(|()| true);
                }
                Err(error) if !error.fault.is_damage() => return Err(error.into()),
                _ => {}
            }
        }
        self.store_damaged_segment(segment)?;
        self.log.segments.save_damaged_bytes(offset, Some(extent.get_end().byte))?;
        let body_bytes = extent.length as usize - RECORD_HEADER_BYTES;
        self.log.overwrite_record(offset, &RecordContent::Padding { body_bytes })?;
        self.padded_blocks.lock().insert_row(row_index);
        Ok(true)
    }

    /// Whether the disk fails to read a page from `start` to `end_byte` that may have a block of a signed loss.
    /// The failure may be transient and the block the only copy, so nothing may overwrite that page.
    pub(super) fn has_unreadable_lost_page(
        &self,
        start: LogOffset,
        end_byte: u32,
    ) -> Result<bool, StorageError> {
        let (lost, file) = (self.get_lost_ranges(), FileId::Segment(start.segment));
        if *lost == LostRanges::default() {
            return Ok(false);
        }
        let file_bytes = self.tiers().find_local_bytes(file)?.unwrap_or(0);
        let end_byte = file_bytes.min(end_byte.into()).next_multiple_of(PAGE_BYTES as u64) as u32;
        let start = LogOffset { byte: align_down(start.byte.into()) as u32, ..start };
        let last_row = self.count_blocks_before(LogOffset { byte: end_byte, ..start })?;
        let row_end = self.get_row_count(TableId::Blocks).min(last_row + 1);
        let is_lost = |row| lost.contains_block(self.index.read().get_block_height(row));
        if !(self.count_blocks_before(start)?..row_end).any(is_lost) {
            return Ok(false);
        }
        let disk = &self.tiers().disk;
        let initial_count = disk.get_unreadable_page_count();
        self.log.segments.read(start, end_byte.saturating_sub(start.byte) as usize)?;
        let is_unreadable = disk.get_unreadable_page_count() > initial_count;
        if is_unreadable {
            tracing::error!(
                %file,
                "an unreadable page may have the only copy of a lost block, and is not repaired: if the \
                 failure is permanent, stop the node and replace the file with a copy from `dd conv=noerror,sync`"
            );
        }
        Ok(is_unreadable)
    }

    /// An operator may have put back a file or an object. Reads each padded range up to its first padding.
    pub(super) fn recheck_padding(&self, reader: LedgerReader<'_>) {
        let padded_rows = self.padded_blocks.lock().rows.clone();
        let is_restored = |row: u64| {
            self.read_block_record(reader, row).is_some_and(|it| !self.record_padding(row, &it))
        };
        padded_rows.into_iter().for_each(|mut rows| _ = rows.all(is_restored));
        if let Err(error) = self.flush_padded_blocks() {
            tracing::warn!(%error, "cannot yet update the list of padded blocks");
        }
    }

    pub(super) fn has_padded_block(&self, segment: u32) -> Result<bool, StorageError> {
        let padded_rows = self.padded_blocks.lock().rows.clone();
        if padded_rows.is_empty() {
            return Ok(false);
        }
        let rows = self.find_segment_rows(segment)?;
        Ok(padded_rows.iter().any(|it| it.start < rows.end && rows.start < it.end))
    }

    /// The intact record that has the extent of the block in `row_index`.
    fn read_block_record(&self, reader: LedgerReader<'_>, row_index: u64) -> Option<RawRecord> {
        let row = reader.read_row::<BlockRow>(TableId::Blocks, row_index).ok()?;
        if !reader.may_read_archive && self.is_evicted(row.extent.offset) {
            return None;
        }
        let bytes = self.log.read_extent(row.extent).ok()?;
        let record = RawRecord::parse(self.log.segments.log_id, row.extent.offset, &bytes)?;
        (record.extent == row.extent).then_some(record)
    }

    /// Whether the unreadable block in `row_index` is padded, and so awaits no repair.
    pub(super) fn check_padding(&self, row_index: u64) -> bool {
        let block = self.index.read().get_block_height(row_index);
        (self.get_lost_ranges().contains_block(block)
            || self.padded_blocks.lock().contains_row(row_index))
            && self
                .read_block_record(self.get_reader(), row_index)
                .is_some_and(|it| self.record_padding(row_index, &it))
    }

    /// Returns whether `record`, which has the extent of the block in `row_index`, is padding.
    pub(super) fn record_padding(&self, row_index: u64, record: &RawRecord) -> bool {
        let is_padding = record.kind == RecordKind::Padding;
        let mut padded = self.padded_blocks.lock();
        match (is_padding, padded.contains_row(row_index)) {
            (true, false) => padded.insert_row(row_index),
            (false, true) => padded.remove_row(row_index),
            _ => {}
        }
        is_padding
    }

    /// Updates the ranges of [`Ledger::get_holdings`], and the file.
    pub(super) fn flush_padded_blocks(&self) -> Result<(), StorageError> {
        let padded = self.padded_blocks.lock();
        if padded.rows == padded.flushed_rows {
            return Ok(());
        }
        let rows = padded.rows.clone();
        drop(padded);
        let ranges = rows.iter().map(|rows| self.describe_padding(rows.clone()));
        let ranges: Vec<_> = ranges.collect::<Result<_, _>>()?;
        let content = Vec::from_iter(ranges.iter().map(|it| (&it.blocks, &it.positions)));
        let bytes = PADDED_BLOCKS_FILE_KIND.encode(&(self.log.segments.log_id, &rows, content));
        self.padded_blocks.lock().ranges = ranges;
        file::write_atomically(&self.tiers().get_path(FILE_NAME), &bytes)?;
        self.padded_blocks.lock().flushed_rows = rows;
        Ok(())
    }

    fn describe_padding(&self, rows: Range<u64>) -> Result<HoldingRange, StorageError> {
        let reader = self.get_reader();
        let read_extent =
            |row| reader.read_row::<BlockRow>(TableId::Blocks, row).map(|it| it.extent);
        let offsets = read_extent(rows.start)?.offset..read_extent(rows.end - 1)?.get_end();
        Ok(HoldingRange {
            blocks: self.get_block_keys(rows),
            positions: reader.find_positions_within(offsets),
            holding: Holding::Damaged,
        })
    }

    /// Ignores a file that is damaged, or describes another log or a longer one.
    pub(crate) fn load_padded_blocks(&self) -> Result<(), StorageError> {
        type Content = (LogId, Vec<Range<u64>>, Vec<(Range<BlockKey>, Range<u64>)>);
        let path = self.tiers().get_path(FILE_NAME);
        let Some(bytes) = file::find_envelope_file(&path)? else { return Ok(()) };
        if let Some((log_id, rows, ranges)) =
            PADDED_BLOCKS_FILE_KIND.decode::<Content>(&bytes, &path)?
            && log_id == self.log.segments.log_id
            && rows.iter().all(|rows| rows.end <= self.get_row_count(TableId::Blocks))
        {
            let build_range =
                |(blocks, positions)| HoldingRange { blocks, positions, holding: Holding::Damaged };
            let ranges = ranges.into_iter().map(build_range).collect();
            *self.padded_blocks.lock() = PaddedBlocks { flushed_rows: rows.clone(), rows, ranges };
            self.recheck_padding(self.get_reader().without_archive());
        }
        Ok(())
    }
}
