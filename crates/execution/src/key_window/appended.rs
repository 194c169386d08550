//! The keys that uncommitted blocks add to the window.

use foldhash::HashMap;
use nuvale_types::envelope::KeyDigest;
use nuvale_types::{MemberId, Position, Submission};

use super::KeyRecord;

/// The keys that one or more consecutive blocks append. Without a key it allocates nothing.
#[derive(Clone, Debug, Default)]
pub struct AppendedKeys {
    records: Vec<KeyRecord>,
    /// For each block with a key: the length of `records` and the ledger's size after it.
    block_ends: Vec<(usize, u64)>,
    /// The last position of each key.
    positions: HashMap<KeyDigest, Position>,
    last_positions: HashMap<MemberId, Position>,
    /// What [`Self::pop_submission`] restores in `last_positions`, for each submission.
    replaced_last_positions: Vec<Option<Position>>,
    /// The same for `positions`: a new position, and the one that it has replaced.
    replaced_positions: Vec<(Position, Position)>,
}

impl AppendedKeys {
    /// Adds the keys of an appended submission, if it has any.
    pub fn push_submission(&mut self, first_position: Position, submission: &Submission) {
        let digests = submission.key_digests();
        if digests.is_empty() {
            return;
        }
        for (&digest, position) in digests.iter().zip((first_position.0..).map(Position)) {
            self.records.push(KeyRecord { digest, position });
            let replaced = self.positions.insert(digest, position);
            self.replaced_positions.extend(replaced.map(|replaced| (position, replaced)));
        }
        let last_position = Position(first_position.0 + digests.len() as u64 - 1);
        let replaced = self.last_positions.insert(submission.stream().member_id, last_position);
        self.replaced_last_positions.push(replaced);
    }

    /// Reverses the last [`Self::push_submission`], which has added `submission`.
    pub(crate) fn pop_submission(&mut self, submission: &Submission) {
        let key_count = submission.key_digests().len();
        if key_count == 0 {
            return;
        }
        for KeyRecord { digest, position } in
            self.records.drain(self.records.len() - key_count..).rev()
        {
            match self.replaced_positions.pop_if(|(new_position, _)| *new_position == position) {
                Some((_, replaced)) => self.positions.insert(digest, replaced),
                None => self.positions.remove(&digest),
            };
        }
        let member_id = submission.stream().member_id;
        match self.replaced_last_positions.pop().flatten() {
            Some(replaced) => self.last_positions.insert(member_id, replaced),
            None => self.last_positions.remove(&member_id),
        };
    }

    /// Ends a block, after which the ledger has `ledger_size` leaves.
    pub fn end_block(&mut self, ledger_size: u64) {
        if self.records.len() > self.block_ends.last().map_or(0, |(length, _)| *length) {
            self.block_ends.push((self.records.len(), ledger_size));
        }
    }

    /// The records of each ended block that has any, with the ledger's size after it.
    pub fn iter_blocks(&self) -> impl Iterator<Item = (&[KeyRecord], u64)> {
        let mut start = 0;
        self.block_ends.iter().map(move |&(end, ledger_size)| {
            (&self.records[std::mem::replace(&mut start, end)..end], ledger_size)
        })
    }

    pub(super) fn iter_last_positions(&self) -> impl Iterator<Item = (&MemberId, &Position)> {
        self.last_positions.iter()
    }

    pub(crate) fn find_last_position(&self, member_id: MemberId) -> Option<Position> {
        self.last_positions.get(&member_id).copied()
    }

    /// Whether `digest` has a position at or after `size`.
    pub(crate) fn has_key_since(&self, digest: &KeyDigest, size: u64) -> bool {
        self.positions.get(digest).is_some_and(|position| position.0 >= size)
    }
}
