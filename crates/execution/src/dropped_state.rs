//! C6: whether a state is on the branch that a chain of epochs describes. Epoch numbers, heights and sizes
//! repeat after a recovery with an unproved tail, so they alone do not identify a block.

use nuvale_types::{BlockRef, Epoch, EpochChain};

use crate::CommittedState;

/// Whether the newest epoch that both chains know starts at different blocks.
pub fn have_conflicting_epochs(left: &EpochChain, right: &EpochChain) -> bool {
    let mut conflicts = left.iter_committees().rev().filter_map(|committee| {
        let other = right.get_committee(committee.epoch()).ok()?;
        Some(other.genesis_block() != committee.genesis_block())
    });
    conflicts.next().unwrap_or(false)
}

/// Identifies the `resume` block of a signed loss, without its stream heads.
#[derive(Clone, Debug)]
pub struct BranchTip {
    epochs: EpochChain,
    block: BlockRef,
    /// Whose operators have signed the loss.
    signing_epoch: Epoch,
}

impl BranchTip {
    /// Whether `known_epochs` show that the ledger may lack the block. A plan's uncertified blocks may have replaced one
    /// that was named before the recovery. If it is among them, the plan has it and the blocks before it, or its own loss.
    pub fn is_dropped(&self, known_epochs: &EpochChain) -> bool {
        let epoch = self.epochs.current().epoch();
        let recovery = known_epochs.find_recovery_proof(epoch);
        let last_kept = recovery.map(|proof| proof.certificate.header.prepared);
        let BlockRef { height, checkpoint, .. } = self.block;
        let is_uncertified = self.signing_epoch == epoch
            && known_epochs.find_unproved_tail(epoch).is_some_and(|size| checkpoint.size > size);
        have_conflicting_epochs(&self.epochs, known_epochs)
            || last_kept.is_some_and(|kept| {
                height > kept.height
                    || (is_uncertified
                        || height == kept.height
                        || checkpoint.size >= kept.checkpoint.size)
                        && checkpoint != kept.checkpoint
            })
    }
}

impl CommittedState {
    pub fn get_branch_tip(&self, signing_epoch: Epoch) -> BranchTip {
        BranchTip { epochs: self.epochs().clone(), block: self.tip(), signing_epoch }
    }
}

#[cfg(test)]
mod tests {
    use nuvale_types::fixtures::build_committee;

    use super::*;
    use crate::fixtures::{Branch, ChainBuilder};

    #[test]
    fn a_loss_from_before_a_recovery_does_not_end_in_its_uncertified_blocks() {
        let mut kept = ChainBuilder::new(build_committee(4, 1));
        kept.commit_entries(Branch::STREAM, &["certified"]);
        let (certified, mut dropped) = (kept.state.clone(), kept.clone());
        dropped.commit_entries(Branch::STREAM, &["dropped"]);
        kept.commit_entries(Branch::STREAM, &["uncertified"]);
        let uncertified = kept.state.clone();
        kept.commit_entries(Branch::STREAM, &["last"]);
        let epochs = kept.build_epochs_with_certified_size(1);
        let is_dropped = |(state, signing_epoch): (&CommittedState, u64)| {
            state.get_branch_tip(Epoch(signing_epoch)).is_dropped(&epochs)
        };
        let losses = [(&certified, 0), (&dropped.state, 0), (&uncertified, 1), (&kept.state, 0)];
        assert_eq!(losses.map(is_dropped), [false, true, false, false]);
    }
}
