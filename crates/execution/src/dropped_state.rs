//! C6: whether a state is on the branch that a chain of epochs describes. Epoch numbers, heights and sizes
//! repeat after a recovery with an unproved tail, so they alone do not identify a block.

use nuvale_types::{BlockRef, EpochChain};

use crate::CommittedState;

/// Whether the newest epoch that both chains know starts at different blocks.
pub fn have_conflicting_epochs(left: &EpochChain, right: &EpochChain) -> bool {
    let mut conflicts = left.iter_committees().rev().filter_map(|committee| {
        let other = right.get_committee(committee.epoch()).ok()?;
        Some(other.genesis_block() != committee.genesis_block())
    });
    conflicts.next().unwrap_or(false)
}

/// Identifies the block of a state, without its stream heads.
#[derive(Clone, Debug)]
pub struct BranchTip {
    epochs: EpochChain,
    block: BlockRef,
}

impl BranchTip {
    /// Whether `known_epochs` prove that the ledger lacks the block. They prove nothing about a block
    /// below the last one that a recovery has kept.
    pub fn is_dropped(&self, known_epochs: &EpochChain) -> bool {
        let recovery = known_epochs.find_recovery_proof(self.epochs.current().epoch());
        let last_kept = recovery.map(|proof| proof.certificate.header.prepared);
        let BlockRef { height, checkpoint, .. } = self.block;
        have_conflicting_epochs(&self.epochs, known_epochs)
            || last_kept.is_some_and(|kept| {
                height > kept.height
                    || (height == kept.height || checkpoint.size >= kept.checkpoint.size)
                        && checkpoint != kept.checkpoint
            })
    }
}

impl CommittedState {
    pub fn get_branch_tip(&self) -> BranchTip {
        BranchTip { epochs: self.epochs().clone(), block: self.tip() }
    }
}
