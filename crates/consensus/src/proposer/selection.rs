//! Chooses the batches of the next block (S1).

use std::collections::BTreeSet;
use std::sync::Arc;

use nuvale_execution::{CommittedState, ExecutedBlock, StreamTable, check_batch_vote_rules};
use nuvale_types::limits::{MAX_BLOCK_BATCHES, MAX_BLOCK_BYTES};
use nuvale_types::{Batch, Digest};

use super::reorder::ReorderBuffer;
use super::withholding::Withholding;
use crate::Timestamp;
use crate::availability::{ArrivalIndex, Pool};

#[derive(Clone, Debug, Default)]
pub(super) struct BatchSelector {
    /// The first batch of the pool that has not been considered.
    next_arrival_index: ArrivalIndex,
    /// The batches of the base's uncommitted ancestors.
    inherited_batches: BTreeSet<Digest>,
    reorder: ReorderBuffer,
    pub withholding: Withholding,
}

impl BatchSelector {
    pub fn new<'chain>(inherited_blocks: impl Iterator<Item = &'chain Arc<ExecutedBlock>>) -> Self {
        let mut selector = Self::default();
        for block in inherited_blocks {
            selector.reorder.record_inherited_block(block);
            selector.inherited_batches.extend(&block.full_block.block.batch_digests);
        }
        selector
    }

    pub fn has_batch(&self, pool: &Pool, streams: &StreamTable, now: Timestamp) -> bool {
        pool.iter_from(self.next_arrival_index).next().is_some()
            || self.withholding.has_released_batch()
            || self.reorder.has_ready_batch(streams, now)
    }

    /// Takes verified batches in order of arrival, except for those that must wait.
    pub fn take_batches(
        &mut self,
        pool: &Pool,
        state: &CommittedState,
        hold_deadline: Timestamp,
        now: Timestamp,
    ) -> Vec<Arc<Batch>> {
        let streams = state.streams();
        let mut batches = Vec::new();
        let mut free_bytes = MAX_BLOCK_BYTES;
        let mut try_add = |batch: &Arc<Batch>| {
            let fits = batches.len() < MAX_BLOCK_BATCHES && batch.encoded().len() <= free_bytes;
            if fits {
                free_bytes -= batch.encoded().len();
                batches.push(batch.clone());
            }
            fits
        };
        let mut try_take = |batch: &Arc<Batch>| {
            self.reorder.try_hold(batch, streams, hold_deadline)
                || try_add(batch).then(|| self.reorder.record_batch(batch)).is_some()
        };
        self.withholding.take_released_batches(pool, &mut try_take);
        for (index, pooled) in pool.iter_from(self.next_arrival_index) {
            let is_skipped = self.inherited_batches.remove(&pooled.batch.digest())
                || check_batch_vote_rules(state.epochs(), &pooled.batch).is_err()
                || self.withholding.try_defer(&pooled.batch, now);
            if !is_skipped && !try_take(&pooled.batch) {
                break;
            }
            self.next_arrival_index = index + 1;
        }
        self.reorder.take_ready_batches(streams, now, try_add);
        batches
    }
}
