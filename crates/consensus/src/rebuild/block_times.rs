//! B3 for the blocks that no certificate covers. A faulty survivor can report a block that no honest
//! node would log, and the ledger's block times would continue from it.

use nuvale_types::{Height, NodeId};

use super::RebuiltChain;
use crate::core::compute_min_first_block_time;

/// The 2 s of B3, plus the error of correct clocks.
const MAX_LEAD_MS: u64 = 5_000;

/// A block that has committed only if more than `f` clocks, or the operator's, were wrong.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the uncertified block at height {height} has timestamp_ms {timestamp_ms}, expected at least \
     {min_time_ms}, by its parent, and at most {max_time_ms}, by this machine's clock"
)]
pub struct MisdatedBlock {
    pub height: Height,
    pub timestamp_ms: u64,
    pub min_time_ms: u64,
    pub max_time_ms: u64,
    /// The survivors that report the block or a descendant.
    pub holder_ids: Vec<NodeId>,
}

impl RebuiltChain {
    /// Fails on the lowest uncertified block that precedes its parent, or is ahead of both
    /// `operator_time_ms` and the certified tip. The chain itself depends on no clock.
    pub fn check_block_times(&self, operator_time_ms: u64) -> Result<(), MisdatedBlock> {
        let certified_tip = self.reported.find_block(self.state.tip().digest);
        let mut min_time_ms = match certified_tip {
            Some(block) => block.header.timestamp_ms,
            None => compute_min_first_block_time(
                self.find_epoch_start_time().unwrap_or(0),
                operator_time_ms,
            ),
        };
        let max_time_ms = operator_time_ms.max(min_time_ms).saturating_add(MAX_LEAD_MS);
        for block in self.uncertified.iter().rev().map(|block| &block.full_block) {
            let (height, timestamp_ms) = (block.id.height, block.block.header.timestamp_ms);
            if !(min_time_ms..=max_time_ms).contains(&timestamp_ms) {
                let holder_ids = self.holders[&block.id.digest].iter().copied().collect();
                return Err(MisdatedBlock {
                    height,
                    timestamp_ms,
                    min_time_ms,
                    max_time_ms,
                    holder_ids,
                });
            }
            min_time_ms = timestamp_ms;
        }
        Ok(())
    }

    /// The time of the last header before this epoch. A recovery header has no time, so that of the last
    /// block that its plan keeps counts, if a report has it.
    fn find_epoch_start_time(&self) -> Option<u64> {
        let mut headers =
            self.epochs().proofs().iter().rev().map(|proof| &proof.certificate.header);
        headers.find_map(|header| match header.is_recovery() {
            true => {
                self.reported.find_block(header.prepared.digest).map(|it| it.header.timestamp_ms)
            }
            false => Some(header.timestamp_ms),
        })
    }
}
