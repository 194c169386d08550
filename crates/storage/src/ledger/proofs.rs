//! Merkle hashes and proofs.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::ops::Range;

use nuvale_types::Digest;
use nuvale_types::merkle::{Frontier, RangeProof, Subtree, SubtreeSource, hash_children};

use super::{LedgerReader, check_positions};
use crate::StorageError;
use crate::index::{Index, LEVEL_STRIDE, TableId};

impl LedgerReader<'_> {
    /// See [`RangeProof::prove`]. A proof over recent leaves takes one lock and no I/O.
    pub fn prove_range(
        self,
        sizes: Range<u64>,
        runs: impl IntoIterator<Item = Range<u64>>,
    ) -> Result<RangeProof, StorageError> {
        let index = self.ledger.index.read();
        check_positions(sizes.clone(), index.size())?;
        let source =
            MemorySource { index: &index, lookup_count: Cell::new(0), misses: RefCell::default() };
        let Ok(mut proof) = RangeProof::prove(&source, sizes, runs);
        let misses = source.misses.into_inner();
        drop(index);
        for (hash_index, subtree) in misses {
            proof.hashes[hash_index] = self.get_subtree_hash(subtree)?;
        }
        Ok(proof)
    }

    /// Whether the frontier at `size`, and its extension to the whole ledger, need no archive.
    pub fn can_extend_locally(self, size: u64) -> Result<bool, StorageError> {
        let (reader, end) = (self.without_archive(), self.ledger.index.read().size());
        match [0..size, size..end]
            .into_iter()
            .try_for_each(|it| reader.prove_range(it, []).map(drop))
        {
            Err(StorageError::MissingHistory) => Ok(false),
            result => result.map(|()| true),
        }
    }
}

/// Answers from memory, and records the lookups that need the disk.
struct MemorySource<'index> {
    index: &'index Index,
    lookup_count: Cell<usize>,
    misses: RefCell<Vec<(usize, Subtree)>>,
}

impl SubtreeSource for MemorySource<'_> {
    type Error = Infallible;

    fn get_subtree_hash(&self, subtree: Subtree) -> Result<Digest, Infallible> {
        let hash_index = self.lookup_count.replace(self.lookup_count.get() + 1);
        Ok(self.index.recent_tree.find_hash(subtree).unwrap_or_else(|| {
            self.misses.borrow_mut().push((hash_index, subtree));
            Digest::ZERO
        }))
    }
}

impl SubtreeSource for LedgerReader<'_> {
    type Error = StorageError;

    fn get_subtree_hash(&self, subtree: Subtree) -> Result<Digest, StorageError> {
        let (recent_hash, size) = {
            let index = self.ledger.index.read();
            (index.recent_tree.find_hash(subtree), index.size())
        };
        if let Some(hash) = recent_hash {
            return Ok(hash);
        }
        if subtree.index >= size.unbounded_shr(subtree.level) {
            let get_position =
                |index: u64| index.saturating_mul(2u64.saturating_pow(subtree.level));
            let positions =
                get_position(subtree.index)..get_position(subtree.index.saturating_add(1));
            return Err(StorageError::OutOfRange { positions, size });
        }
        let depth = subtree.level % LEVEL_STRIDE;
        if let Some(history) = &self.ledger.history {
            let leaves = subtree.get_leaf_range();
            if leaves.end <= history.get_size() {
                return history.get_subtree_hash(*self, subtree);
            }
            if leaves.start < history.get_size() && depth > 0 {
                let (level, index) = (subtree.level - 1, 2 * subtree.index);
                let [left, right] =
                    [index, index + 1].map(|index| self.get_subtree_hash(Subtree { level, index }));
                return Ok(hash_children(&left?, &right?));
            }
        }
        let rows = subtree.index << depth..(subtree.index + 1) << depth;
        let mut frontier = Frontier::default();
        frontier
            .push_leaves(&self.read_rows(TableId::Tree { level: subtree.level - depth }, rows)?);
        Ok(frontier.hashes()[0])
    }
}
