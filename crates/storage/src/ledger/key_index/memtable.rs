//! The keys of a range of positions that has no run yet.

use std::ops::Range;

use foldhash::{HashMap, HashMapExt};
use nuvale_types::envelope::KeyDigest;
use nuvale_types::{Digest, EnvelopeFormat, MemberId, Position};

use super::run::{Record, Seed};

/// A memtable becomes a run at this many keys, before its table outgrows 2^18 slots.
pub(super) const FLUSH_KEY_COUNT: usize = 200_000;

pub(super) struct Memtable {
    pub positions: Range<u64>,
    /// Of the ledger's first `positions.end` leaves.
    pub root: Digest,
    last_positions: HashMap<(MemberId, KeyDigest), u64>,
}

impl Memtable {
    pub fn new(position: u64, capacity: usize) -> Self {
        let last_positions = HashMap::with_capacity(capacity);
        Self { positions: position..position, root: Digest::ZERO, last_positions }
    }

    pub fn count_keys(&self) -> usize {
        self.last_positions.len()
    }

    /// In any order of positions. The caller extends `positions`.
    pub fn insert_key(&mut self, member_id: MemberId, digest: KeyDigest, position: u64) {
        let last_position = self.last_positions.entry((member_id, digest)).or_default();
        *last_position = position.max(*last_position);
    }

    /// Inserts the key of the entry with the bytes `stored`, if it has one.
    pub fn insert_entry(
        &mut self,
        format: &EnvelopeFormat,
        member_id: MemberId,
        position: u64,
        stored: &[u8],
    ) {
        let fields = format.parse_entry(Position(position), stored);
        if let Some(key) = fields.and_then(|(fields, _)| fields.idempotency_key) {
            self.insert_key(member_id, KeyDigest::compute(member_id, key), position);
        }
    }

    pub fn find_position(&self, member_id: MemberId, digest: KeyDigest) -> Option<u64> {
        self.last_positions.get(&(member_id, digest)).copied()
    }

    pub fn list_sorted_records(&self, seed: &Seed) -> Vec<Record> {
        let mut records =
            Vec::from_iter(self.last_positions.iter().map(|((member_id, digest), &position)| {
                Record { term: seed.compute_term(*member_id, digest), position }
            }));
        records.sort_unstable_by_key(|record| record.term);
        records
    }
}
