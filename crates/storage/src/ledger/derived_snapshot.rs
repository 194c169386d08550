//! J6: derives a snapshot from the tables, so that peers can copy the history after damaged blocks.

use std::sync::Arc;

use nuvale_execution::{CommittedState, JoinSnapshot, RECENT_BLOCK_COUNT};
use nuvale_types::merkle::{Frontier, Subtree, SubtreeSource};
use nuvale_types::{Block, Epoch, Height};

use super::Ledger;
use crate::StorageError;

const MAX_READ_BYTES: usize = 8 << 20;

impl Ledger {
    /// The first snapshot that contains neither the block at `height` of `epoch` nor an earlier one. Returns
    /// `None` unless `epoch` has ended, and the tables agree with the headers.
    pub fn derive_snapshot_after(
        &self,
        epoch: Epoch,
        height: Height,
    ) -> Result<Option<JoinSnapshot>, StorageError> {
        let epochs = self.get_epochs();
        let Ok(next_genesis) = epochs.get_committee(epoch.next()).map(|it| it.genesis_block())
        else {
            return Ok(None);
        };
        let blocks = self.read_snapshot_blocks(epoch, height.next())?;
        let tip = blocks.get(RECENT_BLOCK_COUNT as usize - 1).map(|it| it.header.compute_ref());
        let (epoch, tip) = match tip.filter(|it| it.checkpoint.size < next_genesis.checkpoint.size)
        {
            Some(tip) => (epoch, tip),
            None => (epoch.next(), next_genesis),
        };
        let (reader, size) = (self.get_reader(), tip.checkpoint.size);
        let hashes = Subtree::cover_range(0..size).map(|subtree| reader.get_subtree_hash(subtree));
        let frontier = Frontier::from_hashes(size, hashes.collect::<Result<_, _>>()?);
        let heads = reader.list_stream_heads_at(size)?;
        let state =
            frontier.and_then(|it| CommittedState::from_parts(&epochs, epoch, tip, it, heads));
        Ok(state.ok().and_then(|state| JoinSnapshot::new(state, &blocks)))
    }

    /// Returns `RECENT_BLOCK_COUNT` blocks, unless the epoch ends before.
    fn read_snapshot_blocks(
        &self,
        epoch: Epoch,
        from_height: Height,
    ) -> Result<Vec<Arc<Block>>, StorageError> {
        let mut blocks = Vec::new();
        while let count @ 0..RECENT_BLOCK_COUNT = blocks.len() as u64 {
            let height = Height(from_height.0 + count);
            let page = self.read_limited_blocks(
                epoch,
                height,
                RECENT_BLOCK_COUNT - count,
                MAX_READ_BYTES,
            )?;
            if page.blocks.is_empty() {
                break;
            }
            blocks.extend(page.blocks.into_iter().map(|stored| stored.block));
        }
        Ok(blocks)
    }
}
