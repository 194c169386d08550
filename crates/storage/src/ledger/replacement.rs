//! R5: replaces a segment whose intact records contradict the index, as one of another backup does.
//!
//! The index may be the wrong side. So the segment stays until a new file has every block that the index
//! locates in it, and is then kept in `damaged/`. The next check pads and seals the new file.
//!
//! The index does not locate the uncommitted blocks. A segment that may have some gets its committed
//! blocks from the new file in place.

use std::collections::BTreeSet;
use std::collections::btree_map::Entry;
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use super::{Ledger, MAX_READ_BLOCKS};
use crate::error::IoContext;
use crate::index::{BlockRow, TableId};
use crate::log::RecordContent;
use crate::{Extent, LogOffset, RawRecord, RecordKind, StorageError, file};

pub(super) struct SegmentReplacement {
    path: PathBuf,
    file: File,
    missing_rows: BTreeSet<u64>,
    /// Set for a replacement in place.
    received_rows: Option<BTreeSet<u64>>,
}

impl SegmentReplacement {
    fn write_bytes(&self, byte: u32, bytes: &[u8]) -> Result<(), StorageError> {
        self.file.write_all_at(bytes, byte.into()).context("write", &self.path)
    }
}

/// Compares the records of one segment, in order, with the blocks table.
pub(super) struct RowComparison<'ledger> {
    ledger: &'ledger Ledger,
    unread_rows: Range<u64>,
    /// Highest first.
    rows: Vec<BlockRow>,
}

impl<'ledger> RowComparison<'ledger> {
    pub fn new(ledger: &'ledger Ledger, unread_rows: Range<u64>) -> Self {
        Self { ledger, unread_rows, rows: Vec::new() }
    }

    /// Whether the table locates no other block within `record`, or after it if that is a seal.
    pub fn matches_record(&mut self, record: &RawRecord) -> Result<bool, StorageError> {
        loop {
            match self.rows.last() {
                Some(row) if row.extent.get_end() <= record.extent.offset => _ = self.rows.pop(),
                Some(row) if row.extent == record.extent => {
                    let header = nuvale_types::encoding::decode_prefix(&mut &record.body[..]);
                    return Ok(header.is_ok_and(|header| row.matches_header(&header)));
                }
                Some(row) => {
                    let is_later = row.extent.offset >= record.extent.get_end();
                    return Ok(is_later && record.kind != RecordKind::Seal);
                }
                None if self.unread_rows.is_empty() => return Ok(true),
                None => {
                    let Range { start, end } = self.unread_rows;
                    let end = end.min(start + MAX_READ_BLOCKS);
                    self.unread_rows.start = end;
                    self.rows = self.ledger.get_reader().read_rows(TableId::Blocks, start..end)?;
                    self.rows.reverse();
                }
            }
        }
    }
}

impl Ledger {
    /// The archiver makes an evicted segment local first. A read-only log may have records after its end.
    pub(super) fn is_replaceable(&self, index: u32) -> bool {
        (index < self.get_checkable_end().segment || !self.log.is_read_only)
            && !self.is_evicted(LogOffset::from_segment(index))
    }

    /// Starts or continues the replacement of segment `index`. `block` has a row number, its offset and
    /// its verified content. Without one, the missing blocks are queued again.
    pub(super) fn replace_segment(
        &self,
        index: u32,
        block: Option<(u64, LogOffset, &RecordContent)>,
    ) -> Result<(), StorageError> {
        self.store_damaged_segment(index)?;
        let (segments, mut replacements) = (&self.log.segments, self.replacements.lock());
        let replacement = match replacements.entry(index) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(self.create_replacement(index)?),
        };
        match block {
            Some((row, offset, content)) => {
                let mut bytes = Vec::new();
                content.encode(segments.log_id, offset, offset.byte, &mut bytes);
                replacement.write_bytes(offset.byte, &bytes)?;
                replacement.missing_rows.remove(&row);
                replacement.received_rows.iter_mut().for_each(|rows| _ = rows.insert(row));
            }
            None => _ = replacement.missing_rows.iter().all(|row| self.queue_block_repair(*row)),
        }
        if !replacement.missing_rows.is_empty() {
            return Ok(());
        }
        // A failed sync may have dropped pages, so the next check then starts again.
        let SegmentReplacement { path, file, received_rows, .. } =
            replacements.remove(&index).expect("it exists");
        file.sync_all().context("sync", &path)?;
        if !self.is_replaceable(index) || received_rows.as_ref().is_some_and(BTreeSet::is_empty) {
            return file::remove_file(&path);
        }
        segments.save_damaged_bytes(LogOffset { segment: index, byte: 0 }, None)?;
        match received_rows {
            None => fs::rename(&path, segments.get_path(index)).context("rename", &path)?,
            Some(rows) => {
                self.log.erase_bytes_after_end(index)?;
                for row in rows {
                    let BlockRow { extent, .. } =
                        self.get_reader().read_row(TableId::Blocks, row)?;
                    let mut bytes = vec![0; extent.length as usize];
                    file.read_exact_at(&mut bytes, extent.offset.byte.into())
                        .context("read", &path)?;
                    self.log.overwrite(extent.offset, &bytes)?;
                    self.pad_adjacent_bytes(row, extent)?;
                }
                file::remove_file(&path)?;
            }
        }
        tracing::info!(index, "replaced a segment that contradicted the index");
        segments.sync_names()
    }

    /// Pads the bytes between the block of `row`, which is at `extent`, and the logged blocks around it.
    fn pad_adjacent_bytes(&self, row: u64, extent: Extent) -> Result<(), StorageError> {
        let (segment_start, end) =
            (LogOffset::from_segment(extent.offset.segment), extent.get_end());
        // A block is in the catalog before it is durable, and has its row before it leaves the catalog.
        let durable_end = self.log.get_durable_end();
        let next_logged_offset = self.log.catalog.lock().find_offset_from(end);
        let find_extent = |row: Option<u64>| {
            let row = row.filter(|row| self.get_rows(TableId::Blocks).contains(row));
            let read_row = |row| self.get_reader().read_row::<BlockRow>(TableId::Blocks, row);
            row.map(|row| read_row(row).map(|it| it.extent)).transpose()
        };
        let previous_end =
            find_extent(row.checked_sub(1))?.map_or(segment_start, |it| it.get_end());
        self.pad_bytes(previous_end.max(segment_start)..extent.offset, row)?;
        let next_offset = find_extent(Some(row + 1))?.map(|it| it.offset).or(next_logged_offset);
        let next_record =
            self.log.segments.find_intact_record(Extent { offset: end, length: 1 })?;
        if next_record.is_none_or(|record| record.extent.offset != end) {
            self.pad_bytes(end..next_offset.unwrap_or(durable_end).min(durable_end), row + 1)?;
        }
        Ok(())
    }

    fn pad_bytes(
        &self,
        Range { start, end }: Range<LogOffset>,
        next_row: u64,
    ) -> Result<(), StorageError> {
        self.log.erase_bytes(start..end)?;
        self.replace_records(start, (end.segment == start.segment).then_some(end.byte), next_row)
    }

    /// Copies the blocks that segment `index` has at their indexed offsets, and queues the others.
    fn create_replacement(&self, index: u32) -> Result<SegmentReplacement, StorageError> {
        let received_rows = (index >= self.get_checkable_end().segment).then(BTreeSet::new);
        let row_indexes = self.find_segment_rows(index)?;
        let rows: Vec<BlockRow> =
            self.get_reader().read_rows(TableId::Blocks, row_indexes.clone())?;
        // No file matches rows that overlap.
        if let Some(pair) = rows.windows(2).find(|it| it[0].extent.get_end() > it[1].extent.offset)
        {
            return Err(StorageError::StaleIndex(pair[1].extent.offset));
        }
        tracing::warn!(index, "a segment has other records than the index says: replacing it");
        let path = self.tiers().get_path(format!("replacement-{index:010}.tmp"));
        let file = file::create_readable_file(&path)?;
        let mut replacement =
            SegmentReplacement { path, file, missing_rows: BTreeSet::new(), received_rows };
        replacement.write_bytes(0, &self.log.segments.encode_header(index))?;
        for (row_index, row) in row_indexes.zip(rows) {
            let bytes = self.log.read_extent(row.extent)?;
            if self.parse_block(&row, &bytes).is_some() {
                replacement.write_bytes(row.extent.offset.byte, &bytes)?;
            } else {
                replacement.missing_rows.insert(row_index);
                self.queue_block_repair(row_index);
            }
        }
        Ok(replacement)
    }
}
