//! J6: the blocks whose loss a quorum of operators has signed, and the boundaries of each lost range.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::merkle::Subtree;
use nuvale_types::{
    BlockRef, Committee, Digest, Domain, Epoch, EpochChain, Height, LedgerId, OperatorSignature,
    VerifyError,
};

use crate::{
    Ancestry, CommittedState, ExecutedBlock, FullBlock, JoinSnapshot, SnapshotId, validate_block,
};

/// Of the encoded [`SignedLoss`]. Its snapshots take about 50 bytes per stream and range.
pub const MAX_LOSS_BYTES: usize = 512 << 20;

/// Orders the blocks of a ledger. Height 0 is the genesis block of an epoch, which no log stores.
pub type BlockKey = (Epoch, Height);

pub fn get_next_key((epoch, Height(height)): BlockKey) -> BlockKey {
    (epoch, Height(height.saturating_add(1)))
}

/// The union of `ranges`, as ascending ranges that neither overlap nor touch.
pub fn merge_ranges<T: Copy + Ord>(ranges: impl IntoIterator<Item = Range<T>>) -> Vec<Range<T>> {
    let mut ranges = Vec::from_iter(ranges.into_iter().filter(|range| !range.is_empty()));
    ranges.sort_by_key(|range| range.start);
    ranges.dedup_by(|next, previous| {
        let is_joined = next.start <= previous.end;
        if is_joined {
            previous.end = previous.end.max(next.end);
        }
        is_joined
    });
    ranges
}

/// The blocks after `before`, up to and including the block of `resume`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LostRange {
    pub before_epoch: Epoch,
    /// The last intact block. The signatures commit it, because its certificates may be lost.
    pub before: BlockRef,
    /// The state from which the history continues.
    pub resume: SnapshotId,
    /// If false, only the checkpoint of `before` is proved, and not the times in its uncertified headers.
    pub is_before_confirmed: bool,
    /// If false, the first block after `resume` may seem to append entries of the last lost block.
    pub is_resume_confirmed: bool,
    /// Of the first subtrees that cover the lost positions, if a report has them. Proofs of earlier entries
    /// need them. The frontier of `resume` has the others.
    pub subtree_hashes: Vec<Digest>,
}

impl LostRange {
    pub fn get_before_key(&self) -> BlockKey {
        (self.before_epoch, self.before.height)
    }

    pub fn get_blocks(&self) -> Range<BlockKey> {
        get_next_key(self.get_before_key())..get_next_key((self.resume.epoch, self.resume.height))
    }

    pub fn get_positions(&self) -> Range<u64> {
        self.before.checkpoint.size..self.resume.size
    }
}

/// What operators sign.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LossDeclaration {
    pub ledger_id: LedgerId,
    /// The operators of this epoch sign. No range extends beyond it.
    pub epoch: Epoch,
    pub ranges: Vec<LostRange>,
}

impl LossDeclaration {
    pub fn encode_signed_bytes(&self) -> Vec<u8> {
        Domain::Loss.encode(self)
    }

    pub fn compute_digest(&self) -> Digest {
        Domain::Loss.hash(self)
    }
}

/// A declaration with all that a node needs in order to copy the history around its ranges.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedLoss {
    pub declaration: LossDeclaration,
    pub signatures: Vec<OperatorSignature>,
    /// The encoded snapshot of each range's `resume`.
    pub snapshots: Vec<Vec<u8>>,
}

impl SignedLoss {
    /// Requires the signatures of a quorum.
    pub fn verify(&self, epochs: &EpochChain) -> Result<(), VerifyError> {
        let committee = epochs.get_certifiers(self.declaration.epoch)?;
        committee
            .verify_operator_quorum(&self.declaration.encode_signed_bytes(), &self.signatures)?;
        self.verify_content(epochs)
    }

    /// Checks all but the signatures.
    pub fn verify_content(&self, epochs: &EpochChain) -> Result<(), VerifyError> {
        let LossDeclaration { ledger_id, epoch, ranges } = &self.declaration;
        if *ledger_id != epochs.ledger_id() {
            return Err(VerifyError::WrongLedger {
                actual: *ledger_id,
                expected: epochs.ledger_id(),
            });
        }
        let is_valid = |range: &LostRange| {
            !range.get_blocks().is_empty()
                && range.before.checkpoint.size <= range.resume.size
                && range.resume.epoch <= *epoch
        };
        if ranges.len() != self.snapshots.len() || !ranges.iter().all(is_valid) {
            return Err(VerifyError::InvalidBlock(
                "a lost range is empty, ends after its declaration's epoch, or has no snapshot",
            ));
        }
        (0..ranges.len()).try_for_each(|index| self.decode_snapshot(index, epochs).map(drop))
    }

    /// The snapshot of the range at `index`, which must exist.
    pub fn decode_snapshot(
        &self,
        index: usize,
        epochs: &EpochChain,
    ) -> Result<JoinSnapshot, VerifyError> {
        let genesis = Committee::clone(epochs.get_committee(Epoch(0))?);
        let snapshot = JoinSnapshot::decode_for_history(genesis, &self.snapshots[index])?;
        (snapshot.state().compute_snapshot_id() == self.declaration.ranges[index].resume)
            .then_some(snapshot)
            .ok_or(VerifyError::InvalidBlock("the snapshot after a lost range has another ID"))
    }
}

/// The union of the signed losses that a node knows. It only grows.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LostRanges {
    /// Ascending and disjoint.
    blocks: Vec<Range<BlockKey>>,
    ranges: Vec<LostRange>,
}

impl LostRanges {
    pub fn insert_ranges(&mut self, ranges: &[LostRange]) {
        self.insert_blocks(ranges.iter().map(LostRange::get_blocks));
        self.ranges.extend_from_slice(ranges);
    }

    /// For a loss without boundaries, as releases 0.5.0 to 0.7.0 signed it.
    pub fn insert_blocks(&mut self, blocks: impl IntoIterator<Item = Range<BlockKey>>) {
        self.blocks = merge_ranges(std::mem::take(&mut self.blocks).into_iter().chain(blocks));
    }

    pub fn get_blocks(&self) -> &[Range<BlockKey>] {
        &self.blocks
    }

    /// Those with boundaries. Ranges of different declarations may overlap.
    pub fn get_ranges(&self) -> &[LostRange] {
        &self.ranges
    }

    pub fn contains_block(&self, block: BlockKey) -> bool {
        self.contains_blocks(&(block..get_next_key(block)))
    }

    pub fn contains_blocks(&self, blocks: &Range<BlockKey>) -> bool {
        let index = self.blocks.partition_point(|lost| lost.end <= blocks.start);
        (self.blocks.get(index)).is_some_and(|it| it.start <= blocks.start && blocks.end <= it.end)
    }

    pub fn contains_position(&self, position: u64) -> bool {
        self.ranges.iter().any(|range| range.get_positions().contains(&position))
    }

    pub fn find_subtree_hash(&self, subtree: Subtree) -> Option<Digest> {
        self.ranges.iter().find_map(|range| {
            let index = Subtree::cover_range(range.get_positions()).position(|it| it == subtree)?;
            range.subtree_hashes.get(index).copied()
        })
    }
}

impl CommittedState {
    /// Validates `chain`, which leads from the tip to a signed `before`, for [`Self::apply_uncertified`].
    pub fn execute_boundary_blocks(
        &self,
        chain: Vec<Arc<FullBlock>>,
    ) -> Result<Vec<Arc<ExecutedBlock>>, VerifyError> {
        let mut blocks: Vec<Arc<ExecutedBlock>> = Vec::new();
        for full_block in chain {
            let ancestry = Ancestry {
                key_table: None,
                state: self,
                uncommitted: blocks.iter().rev().map(|block| &**block).collect(),
                find_committed: &|_, _| None,
                is_certified: true,
            };
            let block = validate_block(&ancestry, full_block)?;
            if block.execution.seal.is_some() {
                return Err(VerifyError::InvalidBlock("only a certificate can end an epoch"));
            }
            blocks.push(block);
        }
        Ok(blocks)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn adjacent_losses_cover_a_gap_and_separate_ones_do_not() {
        let build_range = |start, end| (Epoch(0), Height(start))..(Epoch(0), Height(end));
        let mut lost = LostRanges::default();
        lost.insert_blocks([build_range(10, 12), build_range(3, 6)]);
        lost.insert_blocks([build_range(6, 9), build_range(4, 5)]);
        for (start, end) in (0..14).flat_map(|start| (start + 1..14).map(move |end| (start, end))) {
            let is_expected = (start..end).all(|height| (3..12).contains(&height) && height != 9);
            assert_eq!(
                lost.contains_blocks(&build_range(start, end)),
                is_expected,
                "{start}..{end}"
            );
        }
    }
}
