//! Finds a key in the window. Only a replica and a recovery plan need that.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use nuvale_types::envelope::KeyDigest;

use super::{KeyGeneration, KeyWindow};
use crate::CommittedState;

/// A hash table for each generation of one state's window.
///
/// A slot holds a record's index, so a table takes 10 MiB, and a probe for an absent key reads only its 2 MiB of
/// control bytes. A table gets its full capacity at its first key and is reused, because a rehash would stall a vote.
#[derive(Clone, Default)]
pub struct KeyTable {
    previous: GenerationTable,
    current: GenerationTable,
}

impl KeyTable {
    /// Returns `None` if `state` has no window.
    pub fn from_state(state: &CommittedState) -> Option<Self> {
        let mut table = state.key_window().map(|_| Self::default())?;
        table.update(state);
        Some(table)
    }

    /// Must follow each commit of `state`.
    pub fn update(&mut self, state: &CommittedState) {
        let Some([previous, current]) = state.key_window().map(KeyWindow::generations) else {
            return;
        };
        if self.current.start != current.start() {
            std::mem::swap(&mut self.previous, &mut self.current);
        }
        // The block that completes a generation has fewer keys than a third of the default length.
        let capacity = state.get_generation_length() as usize / 3 * 4;
        self.previous.update(previous, capacity);
        self.current.update(current, capacity);
    }

    /// Panics unless [`KeyTable::update`] has followed the commits that gave `window`.
    pub(crate) fn assert_current(&self, window: &KeyWindow) {
        let indexed = [&self.previous, &self.current].map(|it| (it.start, it.indexed_count));
        let expected = window.generations().map(|it| (it.start(), it.count_keys()));
        assert_eq!(indexed, expected, "the key table is of another window");
    }

    /// Whether `window` has `digest` at or after `size`.
    pub(crate) fn has_key_since(&self, window: &KeyWindow, digest: &KeyDigest, size: u64) -> bool {
        let [previous, current] = window.generations();
        self.current.has_key_since(current, digest, size)
            || (size < current.start() && self.previous.has_key_since(previous, digest, size))
    }
}

impl std::fmt::Debug for KeyTable {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("KeyTable").finish_non_exhaustive()
    }
}

#[derive(Clone, Default)]
struct GenerationTable {
    start: u64,
    indexed_count: usize,
    /// The index of each key's last record.
    slots: HashTable<u32>,
    /// Has a random seed, because a member can search for digests with equal bits.
    hasher: RandomState,
}

impl GenerationTable {
    fn update(&mut self, generation: &KeyGeneration, capacity: usize) {
        if self.start != generation.start() || self.indexed_count > generation.count_keys() {
            self.slots.clear();
            (self.start, self.indexed_count) = (generation.start(), 0);
        }
        if self.slots.capacity() == 0 && generation.count_keys() > 0 {
            self.slots = HashTable::with_capacity(capacity);
        }
        let get_digest = |index: &u32| &generation.get_record(*index as usize).digest;
        let hash_index = |index: &u32| hash_digest(&self.hasher, get_digest(index));
        for index in self.indexed_count as u32..generation.count_keys() as u32 {
            let is_same_key = |other: &u32| get_digest(other) == get_digest(&index);
            self.slots.entry(hash_index(&index), is_same_key, hash_index).insert(index);
        }
        self.indexed_count = generation.count_keys();
    }

    fn has_key_since(&self, generation: &KeyGeneration, digest: &KeyDigest, size: u64) -> bool {
        let get_record = |index: &u32| generation.get_record(*index as usize);
        (self.slots)
            .find(hash_digest(&self.hasher, digest), |index| get_record(index).digest == *digest)
            .is_some_and(|index| get_record(index).position.0 >= size)
    }
}

fn hash_digest(hasher: &RandomState, digest: &KeyDigest) -> u64 {
    hasher.hash_one(u128::from_le_bytes(digest.0))
}
