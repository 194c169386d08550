use std::collections::VecDeque;

use nuvale_types::Digest;
use nuvale_types::merkle::{Frontier, Subtree};

/// Every subtree over this many recent leaves is kept, which takes about 8 MB.
const RECENT_LEAF_COUNT: usize = 1 << 17;
/// The fewest subtrees kept of any level.
const MIN_LEVEL_LENGTH: usize = 256;
/// 320 KiB per level. A commit adds one to every second level, so they cover about 40 s of the peak.
const MAX_SUCCESSOR_COUNT: usize = 8192;

#[derive(Clone, Default)]
struct Level {
    /// Up to the level's last complete subtree.
    hashes: VecDeque<Digest>,
    /// By index, the subtrees with which proofs from the sizes of commits start. The receipt of a writer that
    /// has been idle needs those of its previous receipt, and must not wait for the disk.
    successors: VecDeque<(u64, Digest)>,
    next_successor_index: Option<u64>,
}

/// The newest Merkle hashes of every level, from which receipts are proved.
pub(crate) struct RecentTree {
    size: u64,
    levels: Vec<Level>,
}

impl RecentTree {
    pub fn new(frontier: &Frontier) -> Self {
        let mut levels = vec![Level::default(); u64::BITS as usize];
        for (subtree, hash) in Subtree::cover_range(0..frontier.size()).zip(frontier.hashes()) {
            levels[subtree.level as usize].hashes.push_back(*hash);
        }
        Self { size: frontier.size(), levels }
    }

    /// Adds the next subtree that the frontier completes.
    pub fn push(&mut self, subtree: Subtree, hash: Digest) {
        let Level { hashes, successors, next_successor_index } =
            &mut self.levels[subtree.level as usize];
        if hashes.len() == MIN_LEVEL_LENGTH.max(RECENT_LEAF_COUNT >> subtree.level) {
            hashes.pop_front();
        }
        hashes.push_back(hash);
        if *next_successor_index == Some(subtree.index) {
            if successors.len() == MAX_SUCCESSOR_COUNT {
                successors.pop_front();
            }
            successors.push_back((subtree.index, hash));
        }
        self.size = subtree.get_leaf_range().end;
    }

    /// Keeps the subtrees that extend the current size for longer than the others.
    pub fn record_commit(&mut self) {
        for subtree in Subtree::cover_range(self.size..1 << (u64::BITS - 1)) {
            self.levels[subtree.level as usize].next_successor_index = Some(subtree.index);
        }
    }

    pub fn find_hash(&self, subtree: Subtree) -> Option<Digest> {
        let Level { hashes, successors, .. } = self.levels.get(subtree.level as usize)?;
        let first_index = (self.size >> subtree.level) - hashes.len() as u64;
        let Some(offset) = subtree.index.checked_sub(first_index) else {
            let result = successors.binary_search_by_key(&subtree.index, |(index, _)| *index);
            return Some(successors[result.ok()?].1);
        };
        hashes.get(usize::try_from(offset).ok()?).copied()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn a_proof_from_the_size_of_an_old_commit_needs_only_kept_subtrees() {
        let (mut frontier, mut expected) = (Frontier::default(), BTreeMap::new());
        let (mut tree, mut commit_sizes) = (RecentTree::new(&frontier), Vec::new());
        for position in 0..3 * RECENT_LEAF_COUNT as u64 {
            let leaf_hash = Digest::hash_parts(&[&position.to_le_bytes()]);
            frontier.push_subtree(0, leaf_hash, |subtree, hash| {
                tree.push(subtree, *hash);
                expected.insert(subtree, *hash);
            });
            if leaf_hash.0[0] == 0 {
                tree.record_commit();
                commit_sizes.push(frontier.size());
            }
        }
        for subtree in
            commit_sizes.iter().flat_map(|size| Subtree::cover_range(*size..frontier.size()))
        {
            assert_eq!(tree.find_hash(subtree), Some(expected[&subtree]), "{subtree:?}");
        }
        assert_eq!(tree.find_hash(Subtree { level: 0, index: 2 }), None);
    }
}
