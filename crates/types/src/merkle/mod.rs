//! The RFC 9162 Merkle tree over all entries.
//!
//! Everything is expressed in perfect subtrees, whose hashes never change as the tree grows.
//! [`Frontier`] extends a tree, [`RangeProof`] covers many consecutive leaves at once, and the
//! `prove_*` and `verify_*` functions produce and check the standard single proofs.

mod frontier;
mod proof;
mod range;
mod run;

pub use frontier::Frontier;
pub use proof::{
    InclusionProver, prove_consistency, prove_inclusion, verify_consistency, verify_inclusion,
};
pub use range::{PartialTree, RangeProof};
pub use run::LeafRun;

use std::ops::Range;

use crate::Digest;

pub(crate) const LEAF_PREFIX: u8 = 0;
const INTERIOR_PREFIX: u8 = 1;

#[inline]
pub fn hash_children(left: &Digest, right: &Digest) -> Digest {
    Digest::hash_parts(&[&[INTERIOR_PREFIX], &left.0, &right.0])
}

/// The perfect subtree over leaves `index << level .. (index + 1) << level`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Subtree {
    pub level: u32,
    pub index: u64,
}

impl Subtree {
    pub fn get_leaf_range(self) -> Range<u64> {
        self.index << self.level..(self.index + 1) << self.level
    }

    /// The fewest subtrees that cover `leaves` exactly, from left to right.
    pub fn cover_range(leaves: Range<u64>) -> impl Iterator<Item = Self> {
        let Range { mut start, end } = leaves;
        std::iter::from_fn(move || {
            let level = start.trailing_zeros().min(end.checked_sub(start)?.checked_ilog2()?);
            let subtree = Self { level, index: start >> level };
            start += 1 << level;
            Some(subtree)
        })
    }
}

/// A tree whose subtree hashes can be looked up.
pub trait SubtreeSource {
    type Error;

    fn get_subtree_hash(&self, subtree: Subtree) -> Result<Digest, Self::Error>;

    /// The hashes of [`Subtree::cover_range`].
    fn get_range_hashes(&self, leaves: Range<u64>) -> Result<Vec<Digest>, Self::Error> {
        Subtree::cover_range(leaves).map(|subtree| self.get_subtree_hash(subtree)).collect()
    }
}

/// Combines subtree hashes of decreasing level into the hash of the tree over all their leaves.
fn fold_hashes(hashes: &[Digest]) -> Digest {
    let root = hashes.iter().rev().copied().reduce(|right, left| hash_children(&left, &right));
    root.unwrap_or_else(|| Digest::hash_parts(&[]))
}
