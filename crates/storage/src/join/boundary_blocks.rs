//! J7: the last blocks before a signed loss, whose certificates were lost with it. The log has them as
//! uncommitted blocks, and each start commits them again by the loss's `before`.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use nuvale_execution::{
    BlockKey, ExecutedBlock, LogRecord, LostRange, LostRanges, Replay, get_next_key,
};

use super::HistoryWriter;
use crate::{Storage, StorageError};

impl Storage {
    /// Call it before anything is appended to the history. The caller has verified the signatures of `lost`.
    pub fn apply_lost_ranges(&mut self, lost: &Arc<LostRanges>) {
        self.ledger.set_lost_ranges(lost);
        self.history.iter_mut().for_each(|writer| writer.commit_logged_boundary(lost));
    }
}

impl HistoryWriter {
    /// Between the part's last block and its target.
    pub fn get_missing_blocks(&self) -> Range<BlockKey> {
        let target = (self.target.epoch, self.target.height);
        get_next_key(self.state().get_epoch_and_height())..get_next_key(target)
    }

    /// The ranges of `lost` whose `before` this part lacks in its current epoch.
    pub fn iter_boundaries<'lost>(
        &self,
        lost: &'lost LostRanges,
    ) -> impl Iterator<Item = &'lost LostRange> + use<'lost> {
        let (tip, target) = (self.state().get_epoch_and_height(), self.target);
        lost.get_ranges().iter().filter(move |range| {
            let key = range.get_before_key();
            key.0 == tip.0 && tip < key && key < (target.epoch, target.height)
        })
    }

    /// Like [`HistoryWriter::append_commits`], for the blocks from the tip up to a signed `before`.
    pub fn append_boundary_blocks(
        &mut self,
        blocks: &[Arc<ExecutedBlock>],
    ) -> Result<(), StorageError> {
        let records = blocks.iter().map(|block| LogRecord::Block(block.full_block.clone()));
        self.append_records(records.collect())?;
        self.store.ledger_writer.apply_uncertified(blocks);
        Ok(())
    }

    fn commit_logged_boundary(&mut self, lost: &LostRanges) {
        let mut boundaries = Vec::from_iter(self.iter_boundaries(lost).map(|range| range.before));
        if boundaries.is_empty() {
            return;
        }
        boundaries.sort_by_key(|before| Reverse(before.height));
        let mut replay = Replay::from_uncommitted(self.recovered());
        if let Some(blocks) = boundaries.into_iter().find_map(|it| replay.commit_boundary(it).ok())
        {
            self.store.ledger_writer.apply_uncertified(&blocks);
            self.store.recovered = replay.finish();
        }
    }
}
