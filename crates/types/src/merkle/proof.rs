//! The inclusion and consistency proofs of RFC 9162, sections 2.1.3 and 2.1.4.

use std::ops::Range;

use super::{Subtree, SubtreeSource, fold_hashes, hash_children};
use crate::{Checkpoint, Digest, VerifyError};

/// A node beside the path from the root to some node of a tree.
struct Sibling {
    leaves: Range<u64>,
    is_left: bool,
}

/// Descends toward `leaf` until `is_target` accepts a node. Returns that node and its path's
/// siblings, lowest first.
fn find_path(
    leaf: u64,
    size: u64,
    is_target: impl Fn(&Range<u64>) -> bool,
) -> (Range<u64>, Vec<Sibling>) {
    let mut node = 0..size;
    let mut siblings = Vec::with_capacity(size.ilog2() as usize + 1);
    while !is_target(&node) {
        let split = node.start + (1 << (node.end - node.start - 1).ilog2());
        let (left, right) = (node.start..split, split..node.end);
        let is_left = leaf >= split;
        let (leaves, child) = if is_left { (left, right) } else { (right, left) };
        siblings.push(Sibling { leaves, is_left });
        node = child;
    }
    siblings.reverse();
    (node, siblings)
}

fn find_inclusion_path(index: u64, size: u64) -> Vec<Sibling> {
    find_path(index, size, |node| node.end - node.start == 1).1
}

fn find_consistency_path(old_size: u64, new_size: u64) -> (Range<u64>, Vec<Sibling>) {
    find_path(old_size - 1, new_size, |node| node.end == old_size)
}

fn hash_node<S: SubtreeSource>(source: &S, leaves: Range<u64>) -> Result<Digest, S::Error> {
    let mut subtrees = Subtree::cover_range(leaves.clone());
    match (subtrees.next(), subtrees.next()) {
        (Some(subtree), None) => source.get_subtree_hash(subtree),
        _ => Ok(fold_hashes(&source.get_range_hashes(leaves)?)),
    }
}

/// Proves that leaf `index`, which must be below `size`, is in the tree of `size` leaves.
pub fn prove_inclusion<S: SubtreeSource>(
    source: &S,
    index: u64,
    size: u64,
) -> Result<Vec<Digest>, S::Error> {
    InclusionProver::new(source, size).prove_leaf(index)
}

/// Proves several leaves of one tree. Nearby leaves share the upper part of their paths, which it looks up once.
pub struct InclusionProver<'source, S> {
    source: &'source S,
    size: u64,
    /// Of the last proof, from the root down.
    last_path: Vec<(Range<u64>, Digest)>,
}

impl<'source, S: SubtreeSource> InclusionProver<'source, S> {
    pub fn new(source: &'source S, size: u64) -> Self {
        Self { source, size, last_path: Vec::new() }
    }

    /// See [`prove_inclusion`].
    pub fn prove_leaf(&mut self, index: u64) -> Result<Vec<Digest>, S::Error> {
        let Self { source, size, last_path } = self;
        assert!(index < *size, "index {index} is outside a tree of size {size}");
        let siblings = find_inclusion_path(index, *size);
        let pairs = siblings.iter().rev().zip(&*last_path);
        let shared_count = pairs.take_while(|(sibling, last)| sibling.leaves == last.0).count();
        last_path.truncate(shared_count);
        last_path.reserve(siblings.len() - shared_count);
        for Sibling { leaves, .. } in siblings.into_iter().rev().skip(shared_count) {
            last_path.push((leaves.clone(), hash_node(*source, leaves)?));
        }
        Ok(last_path.iter().rev().map(|(_, hash)| *hash).collect())
    }
}

pub fn verify_inclusion(
    leaf_hash: Digest,
    index: u64,
    proof: &[Digest],
    checkpoint: Checkpoint,
) -> Result<(), VerifyError> {
    if index >= checkpoint.size {
        return Err(VerifyError::InvalidProof("the position is not below the checkpoint's size"));
    }
    let siblings = find_inclusion_path(index, checkpoint.size);
    check_length(proof, siblings.len())?;
    let root = siblings.iter().zip(proof).fold(leaf_hash, |hash, (sibling, sibling_hash)| {
        if sibling.is_left {
            hash_children(sibling_hash, &hash)
        } else {
            hash_children(&hash, sibling_hash)
        }
    });
    check_root(root, checkpoint)
}

/// Proves that the tree of `old_size` leaves is a prefix of the tree of `new_size` leaves.
pub fn prove_consistency<S: SubtreeSource>(
    source: &S,
    old_size: u64,
    new_size: u64,
) -> Result<Vec<Digest>, S::Error> {
    assert!(old_size <= new_size, "old_size {old_size} exceeds new_size {new_size}");
    if old_size == 0 {
        return Ok(Vec::new());
    }
    let (node, siblings) = find_consistency_path(old_size, new_size);
    // A node that starts at leaf 0 is the old root, which the verifier has.
    let first = (node.start > 0).then_some(node);
    let nodes = first.into_iter().chain(siblings.into_iter().map(|sibling| sibling.leaves));
    nodes.map(|leaves| hash_node(source, leaves)).collect()
}

/// Verifies that `old` is a prefix of `new`. RFC 9162 defines no proof from the empty tree to a
/// larger one, so this function rejects that case.
pub fn verify_consistency(
    old: Checkpoint,
    new: Checkpoint,
    proof: &[Digest],
) -> Result<(), VerifyError> {
    if old.size == 0 {
        check_root(old.root, Checkpoint::empty())?;
    }
    if old.size == new.size {
        check_length(proof, 0)?;
        return check_root(old.root, new);
    }
    if !(1..new.size).contains(&old.size) {
        return Err(VerifyError::InvalidProof("the old size is zero or above the new size"));
    }
    let (node, siblings) = find_consistency_path(old.size, new.size);
    check_length(proof, siblings.len() + usize::from(node.start > 0))?;
    let (node_hash, proof) =
        if node.start > 0 { (proof[0], &proof[1..]) } else { (old.root, proof) };
    let (mut old_root, mut new_root) = (node_hash, node_hash);
    for (sibling, sibling_hash) in siblings.iter().zip(proof) {
        if sibling.is_left {
            old_root = hash_children(sibling_hash, &old_root);
            new_root = hash_children(sibling_hash, &new_root);
        } else {
            new_root = hash_children(&new_root, sibling_hash);
        }
    }
    check_root(old_root, old).and(check_root(new_root, new))
}

fn check_length(proof: &[Digest], expected_length: usize) -> Result<(), VerifyError> {
    (proof.len() == expected_length)
        .then_some(())
        .ok_or(VerifyError::InvalidProof("it has the wrong length"))
}

pub(super) fn check_root(root: Digest, checkpoint: Checkpoint) -> Result<(), VerifyError> {
    (root == checkpoint.root)
        .then_some(())
        .ok_or(VerifyError::InvalidProof("it leads to another root"))
}
