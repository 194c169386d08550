//! Finds the block of an entry through the index, without reading the log.

use std::ops::Range;

use nuvale_types::Height;

use super::LedgerReader;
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
        let ends_later = |reader: Self, row| {
            Ok(reader.read_row::<BlockRow>(TableId::Blocks, row)?.extent.get_end() > offset)
        };
        // The first search takes each archived row for an earlier one, and the second checks that.
        let mut rows = self.ledger.get_rows(TableId::Blocks);
        rows.end =
            search_range(rows.clone(), |row| match ends_later(self.without_archive(), row) {
                Err(StorageError::MissingHistory) => Ok(false),
                Ok(false) => {
                    rows.start = row + 1;
                    Ok(false)
                }
                result => result,
            })?;
        search_range(rows, |row| ends_later(self, row))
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
