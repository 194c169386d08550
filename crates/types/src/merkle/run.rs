//! Verifies a run of leaves whose proof arrives after them.

use super::proof::check_root;
use super::{Frontier, RangeProof, Subtree, hash_children};
use crate::{Checkpoint, Digest, VerifyError};

/// Consecutive leaves, as the at most 128 perfect subtrees that cover them.
#[derive(Clone, Debug)]
pub struct LeafRun {
    start: u64,
    /// A leaf at position `u64::MAX` makes it exceed every checkpoint's size.
    end: u128,
    /// From left to right.
    subtrees: Vec<(Subtree, Digest)>,
}

impl LeafRun {
    /// An empty run at position `start`.
    pub fn new(start: u64) -> Self {
        Self { start, end: start.into(), subtrees: Vec::new() }
    }

    pub fn ends_at(&self, position: u64) -> bool {
        self.end == u128::from(position)
    }

    pub fn push_leaf(&mut self, mut hash: Digest) {
        let mut subtree = Subtree { level: 0, index: self.end as u64 };
        self.end += 1;
        while subtree.index % 2 == 1
            && let Some((_, left)) = self.subtrees.pop_if(|(last, _)| last.level == subtree.level)
        {
            hash = hash_children(&left, &hash);
            subtree = Subtree { level: subtree.level + 1, index: subtree.index / 2 };
        }
        self.subtrees.push((subtree, hash));
    }

    /// Verifies that `checkpoint` has the run, given the run's proof from the empty frontier.
    pub fn verify(&self, proof: &RangeProof, checkpoint: Checkpoint) -> Result<(), VerifyError> {
        if self.end > checkpoint.size.into() {
            return Err(VerifyError::InvalidProof("positions exceed the checkpoint's size"));
        }
        let later: Vec<_> = Subtree::cover_range(self.end as u64..checkpoint.size).collect();
        let (left, right) = (proof.hashes.split_at_checked(self.start.count_ones() as usize))
            .filter(|(_, right)| right.len() == later.len())
            .ok_or(VerifyError::InvalidProof("the number of hashes does not match the range"))?;
        let mut frontier = Frontier::from_hashes(self.start, left.to_vec())?;
        let later = later.into_iter().zip(right.iter().copied());
        for (subtree, hash) in self.subtrees.iter().copied().chain(later) {
            frontier.push_subtree(subtree.level, hash, |_, _| {});
        }
        check_root(frontier.compute_checkpoint().root, checkpoint)
    }
}
