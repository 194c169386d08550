//! Finds the block of an entry through the index, without reading the log.

use std::ops::Range;

use nuvale_types::{Epoch, Height};

use super::LedgerReader;
use crate::file_id::FileId;
use crate::index::{BlockRow, TableId};
use crate::{LogOffset, StorageError};

impl LedgerReader<'_> {
    /// Of the block that appended the committed leaf. `None` for a configuration record.
    pub(super) fn find_block_height(self, position: u64) -> Result<Option<Height>, StorageError> {
        if let Some(history) = self.ledger.history.as_ref().filter(|it| position < it.get_size()) {
            let is_stored = position < history.ledger.index.read().size();
            return match is_stored {
                true => {
                    LedgerReader { ledger: &history.ledger, ..self }.find_block_height(position)
                }
                false => Err(StorageError::MissingHistory),
            };
        }
        let Some(submission) = self.find_submissions(position..position + 1)?.pop() else {
            return Ok(None);
        };
        let row = self.find_block_row(submission.extent.offset)?;
        Ok(Some(self.ledger.index.read().get_block_height(row).1))
    }

    /// The first row whose block ends after `offset`. For a recent block it reads no archived row.
    pub(super) fn find_block_row(self, offset: LogOffset) -> Result<u64, StorageError> {
        self.search_local_first(self.ledger.get_rows(TableId::Blocks), |reader, row| {
            Ok(reader.read_row::<BlockRow>(TableId::Blocks, row)?.extent.get_end() > offset)
        })
    }

    /// Like [`search_range`]. It reads no archive if the result and its predecessor are recent.
    pub(super) fn search_local_first(
        self,
        mut range: Range<u64>,
        is_reached: impl Fn(Self, u64) -> Result<bool, StorageError>,
    ) -> Result<u64, StorageError> {
        // The first search takes each archived item for an earlier one, and the second checks that.
        range.end =
            search_range(range.clone(), |index| match is_reached(self.without_archive(), index) {
                Err(StorageError::MissingHistory) => Ok(false),
                Ok(false) => {
                    range.start = index + 1;
                    Ok(false)
                }
                result => result,
            })?;
        search_range(range, |index| is_reached(self, index))
    }

    /// Fails like [`LedgerReader::check_file_access`] for the row or the segment of a committed block.
    pub(super) fn check_block_access(
        self,
        epoch: Epoch,
        height: Height,
    ) -> Result<(), StorageError> {
        let (ledger, rows) = self.ledger.locate_block_rows(epoch, height)?;
        let reader = LedgerReader { ledger, ..self };
        let row: BlockRow = reader.read_row(TableId::Blocks, rows.start)?;
        reader.check_file_access(FileId::Segment(row.extent.offset.segment))
    }
}

/// The first of `range` for which `is_reached` holds, or its end. The probes are multiples of
/// falling powers of two, so that searches share the first ones through a cache.
pub(super) fn search_range(
    mut range: Range<u64>,
    mut is_reached: impl FnMut(u64) -> Result<bool, StorageError>,
) -> Result<u64, StorageError> {
    while !range.is_empty() {
        let shift = (range.start.saturating_sub(1) ^ (range.end - 1)).checked_ilog2().unwrap_or(0);
        let probe = (range.end - 1) >> shift << shift;
        match is_reached(probe)? {
            true => range.end = probe,
            false => range.start = probe + 1,
        }
    }
    Ok(range.start)
}
