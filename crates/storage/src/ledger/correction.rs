//! C3: no peer may have the last blocks of an epoch, so one altered byte in them is corrected from the checksum.

use nuvale_execution::RECENT_BLOCK_COUNT;
use nuvale_types::{Epoch, Height};

use super::Ledger;
use crate::index::{BlockRow, TableId};
use crate::{DamagedBlock, StorageError};

impl Ledger {
    /// Tries to repair a damaged block that no peer has supplied. Returns whether it is now intact. Reads
    /// only one of the last `RECENT_BLOCK_COUNT` blocks of an ended epoch.
    pub fn correct_block(&self, epoch: Epoch, height: Height) -> Result<bool, StorageError> {
        let mut is_corrected = false;
        for store in self.iter_stores() {
            is_corrected |= store.correct_own_block(epoch, height)?;
        }
        Ok(is_corrected)
    }

    fn correct_own_block(&self, epoch: Epoch, height: Height) -> Result<bool, StorageError> {
        let end_row = self.index.read().first_block_rows.get(epoch.0 as usize + 1).copied();
        let is_near_end = |row: &u64| end_row.is_some_and(|end| end - row <= RECENT_BLOCK_COUNT);
        let Some(row) = self.find_row_index(epoch, height).filter(is_near_end) else {
            return Ok(false);
        };
        let BlockRow { extent, .. } = self.get_reader().read_row(TableId::Blocks, row)?;
        if self.is_evicted(extent.offset) {
            return Ok(false);
        }
        let block = DamagedBlock::read(&self.log.segments, extent.offset);
        // The repair checks the digest and the signatures.
        block.and_then(|it| it.original).map_or(Ok(false), |block| self.repair_block(&block))
    }
}
