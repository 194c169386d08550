//! R5: repair of the log in place.

use std::ops::{Bound, Range};
use std::sync::Arc;

use nuvale_execution::{FullBlock, LogRecord, verify_block_signatures};
use nuvale_types::{Epoch, Height, VerifyError};

use super::{Ledger, PendingRepair};
use crate::file_id::{FileId, get_file_pages};
use crate::index::{BlockRow, TableId};
use crate::log::{MAX_RECORD_BYTES, RECORD_HEADER_BYTES, RecordContent};
use crate::{Damage, Extent, LogOffset, StorageError};

impl Ledger {
    /// Up to `max_count` of the committed blocks that were found damaged and are not yet repaired.
    /// The list starts above `after` and wraps around, so that a caller can give each its turn.
    pub fn list_damaged_blocks(
        &self,
        after: Option<(Epoch, Height)>,
        max_count: usize,
    ) -> Vec<(Epoch, Height)> {
        let missing: Vec<_> = (self.log_gap.as_ref())
            .map(|gap| gap.lock().iter_missing_blocks().take(max_count).collect())
            .unwrap_or_default();
        let blocks = self.damaged_blocks.lock();
        let above =
            blocks.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        let own = above.chain(&*blocks).take(max_count.min(blocks.len())).copied();
        let own: Vec<_> = own.chain(missing).collect();
        drop(blocks);
        let history = self.history.iter();
        let mut listed: Vec<_> = history
            .flat_map(|it| it.ledger.list_damaged_blocks(after, max_count))
            .chain(own)
            .collect();
        listed.sort_by_key(|block| (Some(*block) <= after, *block));
        listed.truncate(max_count);
        listed
    }

    /// Whether a block or a page of `file` is known to be damaged, or is not yet committed and
    /// written again after a loss.
    pub(super) fn is_repair_pending(&self, file: FileId) -> Result<bool, StorageError> {
        match file {
            FileId::Table { id, first_page } => {
                let end = get_file_pages(first_page).end;
                let is_written = end <= self.index.read().get_table(id).written_page_count;
                let pages = (id, first_page)..(id, end);
                Ok(!is_written || self.damaged_pages.lock().range(pages).next().is_some())
            }
            FileId::Segment(index) if index >= self.get_checkable_end().segment => Ok(true),
            FileId::Segment(index) => self.has_queued_block(index),
            FileId::Snapshot(_) => Ok(false),
        }
    }

    pub(super) fn has_queued_block(&self, segment: u32) -> Result<bool, StorageError> {
        if self.damaged_blocks.lock().is_empty() {
            return Ok(false);
        }
        let rows = self.find_segment_rows(segment)?;
        let [start, end] =
            [rows.start, rows.end].map(|row| self.index.read().get_block_height(row));
        Ok(self.damaged_blocks.lock().range(start..end).next().is_some())
    }

    /// Rewrites the stored copy of `block` if that is damaged. Returns whether it is now intact,
    /// which is false if `block` is not exactly a committed block with valid signatures. A block
    /// that the rebuild of its row awaits is accepted for that, and is listed again afterward.
    pub fn repair_block(&self, block: &FullBlock) -> Result<bool, StorageError> {
        let header = &block.block.header;
        // Both stores have the first blocks above the snapshot.
        if let Some(history) = &self.history {
            let is_intact = history.ledger.repair_block(block)?;
            if self.find_history_of(header.epoch, header.height).is_some() {
                return Ok(is_intact);
            }
        }
        let Some(row_index) = self.find_row_index(header.epoch, header.height) else {
            let gap = self.log_gap.as_ref().filter(|gap| {
                self.verify_block(block).is_ok() || gap.lock().is_next_recovery_block(block)
            });
            return gap.map_or(Ok(false), |gap| gap.lock().accept_block(block, &self.log));
        };
        if self.block_summaries.lock().is_awaited(row_index) {
            return Ok(
                self.verify_block(block).is_ok() && self.accept_block_summary(row_index, block)
            );
        }
        let row @ BlockRow { extent, .. } =
            self.get_reader().read_row(TableId::Blocks, row_index)?;
        let content = RecordContent::Record(LogRecord::Block(Arc::new(block.clone())));
        let is_committed = row.matches_header(header)
            && content.get_length() == extent.length as usize
            && self.verify_block(block).is_ok();
        if !is_committed {
            return Ok(false);
        }
        self.restore_last_segment()?;
        if self.parse_block(&row, &self.log.read_extent(extent)?).is_none() {
            let (epoch, height) = (header.epoch, header.height);
            // J7: the peer that has this block may lack an adjacent one of a signed loss.
            let lost = self.get_lost_ranges();
            let is_protected = |block| block != (epoch, height) && lost.contains_block(block);
            if self.shares_unreadable_page(extent.offset, extent.get_end().byte, is_protected)? {
                tracing::error!(
                    offset = %extent.offset,
                    "an unreadable page may have the only copy of a lost block, and is not repaired: if the \
                     failure is permanent, stop the node and replace the segment with a copy from `dd bs=4096 conv=noerror,sync`"
                );
                return Err(StorageError::DamagedBlock { epoch, height });
            }
            self.check_adjacent_records(extent)?;
            let LogOffset { segment, .. } = extent.offset;
            let result = match self.replacements.lock().contains_key(&segment) {
                true => Err(StorageError::StaleIndex(extent.offset)),
                false => self.log.overwrite_record(extent.offset, &content),
            };
            match result {
                Err(StorageError::StaleIndex(_)) if self.is_replaceable(segment) => {
                    self.replace_segment(segment, Some((row_index, extent.offset, &content)))?
                }
                Err(error) => return Err(error),
                // A disk may accept the write and still fail the read.
                Ok(_) if self.parse_block(&row, &self.log.read_extent(extent)?).is_none() => {
                    return Err(StorageError::DamagedBlock { epoch, height });
                }
                Ok(_) => {
                    tracing::info!(epoch = %header.epoch, height = %header.height, "repaired a block");
                    self.status.lock().repaired_block_total += 1;
                }
            }
        }
        self.damaged_blocks.lock().remove(&(header.epoch, header.height));
        self.remove_completed_repairs().map(|()| true)
    }

    /// Lists the segment if the damage extends beyond the block at `extent`.
    fn check_adjacent_records(&self, extent: Extent) -> Result<(), StorageError> {
        let (start, end) = (extent.offset, extent.get_end());
        let previous = (start.byte > LogOffset::START.byte)
            .then(|| LogOffset { byte: start.byte - 1, ..start });
        let mut is_isolated =
            !self.repair_list.lock().contains_file(FileId::Segment(start.segment))
                && self.log.segments.check_header(start.segment)?.is_none();
        for offset in previous.into_iter().chain((end < self.log.get_durable_end()).then_some(end))
        {
            is_isolated = is_isolated
                && self.log.segments.find_intact_record(Extent { offset, length: 1 })?.is_some();
        }
        if is_isolated { Ok(()) } else { self.store_damaged_segment(start.segment) }
    }

    /// Restores the last segment if it was deleted or replaced, and counts its blocks as repaired.
    /// Lists it as damaged if it was truncated.
    pub(super) fn restore_last_segment(&self) -> Result<(), StorageError> {
        self.store_truncated_segments()?;
        for index in self.log.relink_last_segment()? {
            self.status.lock().found_damage_total += 1;
            // The open file may have been damaged too.
            self.store_damaged_segment(index)?;
            let rows = self.find_segment_rows(index)?;
            self.status.lock().repaired_block_total += rows.end - rows.start;
        }
        Ok(())
    }

    /// Lists the segments that were truncated while they got appends.
    pub(super) fn store_truncated_segments(&self) -> Result<(), StorageError> {
        let indexes = self.log.take_truncated_segments(self.get_checkable_end());
        if indexes.is_empty() {
            return Ok(());
        }
        self.store_pending_repairs(
            indexes.into_iter().map(FileId::Segment).map(PendingRepair::File),
        )
    }

    /// The rows of the committed blocks in segment `index`.
    pub(super) fn find_segment_rows(&self, index: u32) -> Result<Range<u64>, StorageError> {
        let count_blocks = |index| self.count_blocks_before(LogOffset::from_segment(index));
        Ok(count_blocks(index)?..count_blocks(index + 1)?)
    }

    /// Verifies the parts of a block's record that the header's digest does not determine.
    fn verify_block(&self, full_block: &FullBlock) -> Result<(), VerifyError> {
        let (block, epochs) = (&full_block.block, self.get_epochs());
        let committee = epochs.get_committee(block.header.epoch)?;
        if let Some(proof) = epochs.find_recovery_proof(block.header.epoch)
            && FullBlock::from_recovery_proof(proof) == *full_block
        {
            return Ok(());
        }
        full_block.check_batch_list()?;
        verify_block_signatures(block, committee)
    }

    /// Queues the committed blocks within `damage` for repair, and replaces the other records.
    pub(crate) fn contain_damage(&self, damage: &Damage) -> Result<(), StorageError> {
        tracing::warn!(%damage, "found damage");
        let Damage { start, end, .. } = *damage;
        // The archiver has meanwhile verified the archived copy, and deleted the damaged one.
        if self.is_evicted(start) {
            return Ok(());
        }
        self.store_damaged_segment(start.segment)?;
        if start.byte == 0 {
            self.status.lock().found_damage_total += 1;
            if self.shares_unreadable_page(start, LogOffset::START.byte, |_| true)? {
                return Ok(());
            }
            self.log.segments.save_damaged_bytes(start, end)?;
            return self.log.overwrite(start, &self.log.segments.encode_header(start.segment));
        }
        let limit = LogOffset { byte: end.unwrap_or(u32::MAX), ..start };
        let rows = self.count_blocks_before(start)?..self.count_blocks_before(limit)?;
        let blocks: Vec<BlockRow> = self.get_reader().read_rows(TableId::Blocks, rows.clone())?;
        let mut gap_start = start;
        for (row, block) in rows.clone().zip(blocks) {
            self.replace_records(gap_start, Some(block.extent.offset.byte), row)?;
            self.queue_block_repair(row);
            gap_start = block.extent.get_end();
        }
        self.replace_records(gap_start, end, rows.end)
    }

    /// Fills the bytes from `start` to `end`, which precede block row `next_row`, with padding.
    /// Without an `end` it seals the segment. It leaves an unreadable page to the repair of the blocks in it.
    pub(super) fn replace_records(
        &self,
        mut start: LogOffset,
        end: Option<u32>,
        next_row: u64,
    ) -> Result<(), StorageError> {
        let get_remaining_bytes =
            |start: LogOffset| end.map(|end| end.saturating_sub(start.byte) as usize);
        if get_remaining_bytes(start) == Some(0) {
            return Ok(());
        }
        self.status.lock().found_damage_total += 1;
        if self.shares_unreadable_page(start, end.unwrap_or(u32::MAX), |_| true)? {
            return Ok(());
        }
        self.log.segments.save_damaged_bytes(start, end)?;
        if let Some(certificate) = self.get_epoch_certificate_before(next_row) {
            let length = certificate.get_length();
            let does_fit =
                |remaining| remaining == length || remaining >= length + RECORD_HEADER_BYTES;
            if get_remaining_bytes(start).is_none_or(does_fit) {
                start = self.log.overwrite_record(start, &certificate)?;
            }
        }
        while let Some(remaining @ RECORD_HEADER_BYTES..) = get_remaining_bytes(start) {
            let length =
                if remaining > MAX_RECORD_BYTES { MAX_RECORD_BYTES / 2 } else { remaining };
            let padding = RecordContent::Padding { body_bytes: length - RECORD_HEADER_BYTES };
            start = self.log.overwrite_record(start, &padding)?;
        }
        if end.is_none() {
            self.log.overwrite_record(start, &RecordContent::Seal)?;
        }
        Ok(())
    }

    /// The certificate that ends the epoch before block row `row`, if that row starts an epoch.
    /// It is the only certificate that no later one replaces.
    pub(super) fn get_epoch_certificate_before(&self, row: u64) -> Option<RecordContent> {
        let index = self.index.read();
        let ended_epoch = index.first_block_rows[1..].binary_search(&row).ok()?;
        let certificate = index.epochs.proofs()[ended_epoch].certificate.clone();
        Some(RecordContent::Record(LogRecord::Certificate(certificate)))
    }
}
