//! R5: a write fills the rest of an unreadable page. The failure may be transient, and a block in that page
//! may have no other copy.

use bytes::Bytes;
use nuvale_execution::BlockKey;

use super::Ledger;
use crate::file::{PAGE_BYTES, align_down};
use crate::file_id::FileId;
use crate::index::{BlockRow, TableId};
use crate::{Extent, LogOffset, StorageError};

impl Ledger {
    /// Returns `None` if the disk fails to read a page meanwhile.
    pub(super) fn try_read_extent(&self, extent: Extent) -> Result<Option<Bytes>, StorageError> {
        let initial_count = self.tiers().disk.get_unreadable_page_count();
        let bytes = self.log.segments.read(extent.offset, extent.length as usize)?;
        Ok((self.tiers().disk.get_unreadable_page_count() == initial_count).then_some(bytes))
    }

    /// Whether a write from `start` to `end_byte` shares an unreadable page with a committed block that
    /// `is_protected` selects.
    pub(super) fn shares_unreadable_page(
        &self,
        start: LogOffset,
        end_byte: u32,
        is_protected: impl Fn(BlockKey) -> bool,
    ) -> Result<bool, StorageError> {
        let start = LogOffset { byte: align_down(start.byte.into()) as u32, ..start };
        let file_bytes = self.tiers().find_local_bytes(FileId::Segment(start.segment))?;
        let end_byte = file_bytes.unwrap_or(0).min(end_byte.into());
        let end_byte = end_byte.next_multiple_of(PAGE_BYTES as u64) as u32;
        // The blocks table may be damaged too, so only an unreadable page makes this need it.
        let pages = Extent { offset: start, length: end_byte.saturating_sub(start.byte) };
        if pages.length == 0 || self.try_read_extent(pages)?.is_some() {
            return Ok(false);
        }
        let (end, reader) = (LogOffset { byte: end_byte, ..start }, self.get_reader());
        for row in reader.find_block_row(start)?..self.get_row_count(TableId::Blocks) {
            let BlockRow { extent, .. } = reader.read_row(TableId::Blocks, row)?;
            if extent.offset >= end {
                break;
            }
            let offset = extent.offset.max(start);
            let shared = Extent { offset, length: extent.get_end().min(end).byte - offset.byte };
            let block = self.index.read().get_block_height(row);
            if is_protected(block) && self.try_read_extent(shared)?.is_none() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
