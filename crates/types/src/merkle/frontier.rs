use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Subtree, fold_hashes, hash_children};
use crate::{Checkpoint, Digest, VerifyError};

/// The hashes of the perfect subtrees that cover a tree: all that is needed to extend it.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct Frontier {
    size: u64,
    /// One hash per set bit of `size`, from left to right.
    hashes: Vec<Digest>,
}

impl Frontier {
    pub fn from_hashes(size: u64, hashes: Vec<Digest>) -> Result<Self, VerifyError> {
        if hashes.len() != size.count_ones() as usize {
            return Err(VerifyError::InvalidProof("the number of hashes does not match the size"));
        }
        Ok(Self { size, hashes })
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    pub fn hashes(&self) -> &[Digest] {
        &self.hashes
    }

    pub fn compute_checkpoint(&self) -> Checkpoint {
        Checkpoint { size: self.size, root: fold_hashes(&self.hashes) }
    }

    pub fn push_leaves(&mut self, leaf_hashes: &[Digest]) {
        for leaf_hash in leaf_hashes {
            self.push_subtree(0, *leaf_hash, |_, _| {});
        }
    }

    /// Appends a subtree of `1 << level` leaves, which must divide the size. Calls `visit` for that
    /// subtree and for each larger one that it completes.
    #[inline]
    pub fn push_subtree(&mut self, level: u32, hash: Digest, visit: impl FnMut(Subtree, &Digest)) {
        self.push_subtree_with(level, hash, hash_children, visit);
    }

    /// Like [`Frontier::push_subtree`], for a caller that knows or keeps the hashes of the parents.
    #[inline]
    pub fn push_subtree_with(
        &mut self,
        level: u32,
        mut hash: Digest,
        mut get_parent_hash: impl FnMut(&Digest, &Digest) -> Digest,
        mut visit: impl FnMut(Subtree, &Digest),
    ) {
        assert!(
            self.size.trailing_zeros() >= level,
            "size {} is not aligned to level {level}",
            self.size
        );
        let mut subtree = Subtree { level, index: self.size >> level };
        self.size += 1 << level;
        visit(subtree, &hash);
        while subtree.index % 2 == 1 {
            hash = get_parent_hash(&self.hashes.pop().expect("a right child has a sibling"), &hash);
            subtree = Subtree { level: subtree.level + 1, index: subtree.index / 2 };
            visit(subtree, &hash);
        }
        self.hashes.push(hash);
    }
}

impl BorshDeserialize for Frontier {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (size, hashes) = BorshDeserialize::deserialize_reader(reader)?;
        Self::from_hashes(size, hashes).map_err(io::Error::other)
    }
}
