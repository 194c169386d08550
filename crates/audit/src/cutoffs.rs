//! T5: compares saved cutoff proofs with the checkpoints and the block times of the ledger.

use std::collections::VecDeque;
use std::sync::Arc;

use nuvale_types::{BlockTime, Checkpoint, Cutoff, DatedBlock, Epoch};

#[derive(Clone, Debug)]
pub(crate) struct ExpectedCutoff {
    /// Names the file that supplied it.
    pub origin: Arc<str>,
    pub cutoff: Cutoff,
    pub epoch: Epoch,
}

impl ExpectedCutoff {
    fn get_size(&self) -> u64 {
        self.cutoff.checkpoint.size
    }

    fn contradict(&self, position: u64, cause: String) -> FalseCutoff {
        let Self { origin, cutoff: Cutoff { time, checkpoint }, epoch } = self;
        let description =
            format!("{origin} proves size {} at the cutoff {time}, but {cause}", checkpoint.size);
        FalseCutoff { position, epoch: *epoch, description }
    }

    fn check_side(&self, position: u64, time: BlockTime) -> Result<(), FalseCutoff> {
        if (position < self.get_size()) == (time < self.cutoff.time) {
            return Ok(());
        }
        Err(self.contradict(position, format!("position {position} has the block time {time}")))
    }
}

pub(crate) struct FalseCutoff {
    pub position: u64,
    pub epoch: Epoch,
    pub description: String,
}

pub(crate) struct CutoffChecker {
    /// In ascending order of size, like `undated`.
    unreached: VecDeque<ExpectedCutoff>,
    /// Their checkpoints are right, and their last leaves have no final time yet.
    undated: VecDeque<ExpectedCutoff>,
    /// Of the other cutoffs, the one with the latest time.
    latest: Option<ExpectedCutoff>,
    dated_size: u64,
    unchecked_times: Vec<BlockTime>,
}

impl CutoffChecker {
    pub fn new(mut cutoffs: Vec<ExpectedCutoff>) -> Self {
        cutoffs.sort_by_key(ExpectedCutoff::get_size);
        let (undated, unchecked_times) = Default::default();
        Self { unreached: cutoffs.into(), undated, latest: None, dated_size: 0, unchecked_times }
    }

    /// Takes the checkpoint of the next block, and the blocks whose times that one makes final.
    pub fn check_block(
        &mut self,
        checkpoint: Checkpoint,
        dated_blocks: &[DatedBlock],
    ) -> Result<(), FalseCutoff> {
        while let Some(next) = self.unreached.pop_front_if(|it| it.get_size() <= checkpoint.size) {
            if ![Checkpoint::empty(), checkpoint].contains(&next.cutoff.checkpoint) {
                let cause = format!("no block has its root {}", next.cutoff.checkpoint.root);
                return Err(next.contradict(next.get_size().saturating_sub(1), cause));
            }
            self.undated.push_back(next);
        }
        dated_blocks.iter().try_for_each(|block| {
            self.check_leaves(block.size, block.time_ms.map(BlockTime::from_timestamp_ms))
        })
    }

    /// Call it where the audit passes the leaves before `end` that no copy has.
    pub fn skip_gap(&mut self, end: u64) {
        let count = self.unreached.partition_point(|it| it.get_size() <= end);
        self.undated.extend(self.unreached.drain(..count));
        assert!(self.check_leaves(end, None).is_ok(), "an unknown time contradicts no cutoff");
    }

    /// The cutoff with the highest size, if that is above `size`.
    pub fn find_beyond(&self, size: u64) -> Option<FalseCutoff> {
        let last = self.unreached.back().filter(|it| it.get_size() > size)?;
        Some(last.contradict(size, format!("no copy has more than {size} entries")))
    }

    /// The cutoffs whose last leaves are lost, or have no final time in the audited blocks.
    pub fn list_unchecked_times(&self) -> Vec<BlockTime> {
        let pending = self.undated.iter().chain(&self.unreached).filter(|it| it.get_size() > 0);
        self.unchecked_times.iter().copied().chain(pending.map(|it| it.cutoff.time)).collect()
    }

    /// The leaves from `dated_size` to `end` have `time`, if that is known.
    fn check_leaves(&mut self, end: u64, time: Option<BlockTime>) -> Result<(), FalseCutoff> {
        let start = std::mem::replace(&mut self.dated_size, end);
        if let Some((latest, time)) = self.latest.as_ref().zip(time).filter(|_| start < end) {
            latest.check_side(start, time)?;
        }
        while let Some(next) = self.undated.pop_front_if(|it| it.get_size() <= end) {
            let positions = next.get_size().saturating_sub(1)..end.min(next.get_size() + 1);
            match time {
                Some(time) => positions.into_iter().try_for_each(|it| next.check_side(it, time))?,
                None => self.unchecked_times.push(next.cutoff.time),
            }
            self.latest =
                self.latest.take().into_iter().chain([next]).max_by_key(|it| it.cutoff.time);
        }
        Ok(())
    }
}
