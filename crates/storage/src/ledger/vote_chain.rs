//! Reads back the chain of a vote for which a release up to 0.3.0 logged no proof (S7).

use nuvale_execution::{RECENT_BLOCK_COUNT, Recovered};
use nuvale_types::{BlockId, Height};

use super::Ledger;
use crate::StorageError;

impl Ledger {
    /// Adds the blocks from above `prepared_height` up to `vote`, which is of the current epoch, to
    /// the recent blocks of `recovered`. Does nothing if the replay has yielded the vote's proof, or
    /// if the log lacks one of those blocks.
    pub fn restore_vote_chain(
        &self,
        recovered: &mut Recovered,
        vote: BlockId,
        prepared_height: Height,
    ) -> Result<(), StorageError> {
        let (epoch, tip_height) = recovered.state.get_epoch_and_height();
        let lowest_replayed_height = Height(tip_height.0.saturating_sub(RECENT_BLOCK_COUNT));
        if prepared_height.next() >= lowest_replayed_height
            || recovered.last_votes.find_proof(vote).is_some()
        {
            return Ok(());
        }
        let (mut digest, mut chain) = (vote.digest, Vec::new());
        let replayed = recovered.uncommitted_blocks.iter().map(|it| &it.block);
        for block in recovered.recent_blocks.iter().chain(replayed).rev() {
            if block.header.compute_digest() == digest {
                digest = block.header.parent;
            }
        }
        // A block follows its parent in the log, so the search runs backward.
        for height in (1..=tip_height.0.min(vote.height.0 + RECENT_BLOCK_COUNT)).rev().map(Height) {
            let discarded = self.read_discarded_blocks_after(epoch, height)?;
            let mut committed = None;
            if height <= vote.height {
                let mut page = self.read_limited_blocks(epoch, height, 1, 0)?;
                committed = page.blocks.pop().map(|stored| stored.block);
            }
            let is_before_chain = height <= prepared_height
                && committed.as_ref().is_none_or(|block| block.header.view <= vote.view);
            for block in discarded.into_iter().rev().map(|stored| stored.block).chain(committed) {
                if block.header.compute_digest() == digest && block.header.height > prepared_height
                {
                    digest = block.header.parent;
                    chain.push(block);
                }
            }
            if chain.last().is_some_and(|block| block.header.height == prepared_height.next()) {
                recovered.recent_blocks.append(&mut chain);
                recovered.recent_blocks.sort_by_key(|block| block.header.height);
                break;
            }
            if is_before_chain {
                break;
            }
        }
        Ok(())
    }
}
