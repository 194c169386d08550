//! Reads the blocks that the log has between its committed ones.

use nuvale_types::{Epoch, Height};

use super::Ledger;
use crate::{LogItem, LogScanner, RecordKind, StorageError, StoredBlock};

const SCAN_READ_BYTES: usize = 64 << 10;

impl Ledger {
    /// C3: a peer may have ended `epoch` at a higher block than this node, which has then logged that
    /// block if it voted for it. Returns the last logged block of `height` above this node's end.
    pub fn read_block_after_epoch_end(
        &self,
        epoch: Epoch,
        height: Height,
    ) -> Result<Option<StoredBlock>, StorageError> {
        let last_heights = self.list_last_heights();
        let ended_heights = &last_heights[..last_heights.len() - 1];
        let end_height =
            ended_heights.get(epoch.0 as usize).filter(|end| (1..height.0).contains(end));
        let Some(&end_height) = end_height else { return Ok(None) };
        let blocks = self.read_discarded_blocks_after(epoch, Height(end_height))?;
        Ok(blocks
            .into_iter()
            .rfind(|it| (it.block.header.epoch, it.block.header.height) == (epoch, height)))
    }

    /// The blocks that the log has between the committed block of `height` and the next committed one.
    pub(super) fn read_discarded_blocks_after(
        &self,
        epoch: Epoch,
        height: Height,
    ) -> Result<Vec<StoredBlock>, StorageError> {
        let mut blocks = Vec::new();
        let Some((Self { log, .. }, offsets)) = self.locate_gap_after(epoch, height)? else {
            return Ok(blocks);
        };
        log.wait_until_durable(offsets.end)?;
        let scanner = LogScanner::new(log.segments.clone(), offsets.start).stop_at(offsets.end);
        for item in scanner.with_durable_end(offsets.end).with_read_bytes(SCAN_READ_BYTES) {
            if let LogItem::Record(record) = item?
                && record.kind == RecordKind::Block
            {
                blocks.extend(StoredBlock::decode(record.body));
            }
        }
        Ok(blocks)
    }
}
