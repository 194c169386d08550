//! Reads the entries at scattered positions, such as those of an inbox.
//!
//! A direct read costs about as much as the transfer of 64 KiB. So nearby entries form a *cluster*, which takes one
//! read of each table and of the log, and a dense inbox is read at the disk's sequential rate.

use nuvale_types::{Digest, Entry, MemberId, Position};

use super::LedgerReader;
use super::entries::LEAF_HASHES;
use super::payloads::Selection;
use crate::StorageError;

const MAX_GAP_BYTES: usize = 64 << 10;
/// That many bytes of typical entries.
const MAX_GAP_POSITIONS: u64 = 128;
/// The leaf hashes of a cluster fit into one cached read, so the proof and other inboxes find them in memory.
const MAX_CLUSTER_POSITIONS: u64 = 380;

impl LedgerReader<'_> {
    /// The entries at `positions`, which ascend. The result ends before the first leaf that is no entry of
    /// `member_id`, or with the entry that reaches `max_bytes`.
    pub fn read_own_entries(
        self,
        member_id: MemberId,
        positions: &[u64],
        max_bytes: usize,
    ) -> Result<Vec<(Position, Entry)>, StorageError> {
        let mut own_count = 0;
        while let Some(&position) = positions.get(own_count)
            && let Some(row) =
                self.find_store_at(position)?.0.find_submissions(position..position + 1)?.pop()
            && row.member_id == member_id
            && (row.first_position.0..row.get_end_position()).contains(&position)
        {
            own_count = positions.partition_point(|it| *it < row.get_end_position());
        }
        let (mut entries, mut payload_bytes) = (Vec::new(), 0);
        self.visit_scattered_entries(&positions[..own_count], |position, entry| {
            payload_bytes += entry.payload.len();
            entries.push((position, entry));
            payload_bytes < max_bytes
        })?;
        Ok(entries)
    }

    /// Calls `accept` with the entry at each of `positions`, which ascend, until it returns false.
    pub(super) fn visit_scattered_entries(
        self,
        mut positions: &[u64],
        mut accept: impl FnMut(Position, Entry) -> bool,
    ) -> Result<(), StorageError> {
        let mut is_accepted = true;
        while let Some(&first) = positions.first().filter(|_| is_accepted) {
            let (reader, store_end) = self.find_store_at(first)?;
            let end = store_end.min(first + MAX_CLUSTER_POSITIONS);
            let is_near =
                |left: &u64, right: &u64| right - left <= MAX_GAP_POSITIONS && *right < end;
            let cluster = positions.chunk_by(is_near).next().expect("a position remains");
            positions = &positions[cluster.len()..];
            reader.visit_cluster(cluster, |position, entry| {
                is_accepted = accept(Position(position), entry);
                is_accepted
            })?;
        }
        Ok(())
    }

    /// The reader of the part of the log that has `position`, and the end of that part.
    fn find_store_at(mut self, position: u64) -> Result<(Self, u64), StorageError> {
        let mut end = u64::MAX;
        while let Some(history) = self.ledger.history.as_ref().filter(|it| position < it.get_size())
        {
            (self.ledger, end) = (&history.ledger, end.min(history.get_size()));
        }
        end = end.min(self.ledger.index.read().size());
        (position < end).then_some((self, end)).ok_or(StorageError::MissingHistory)
    }

    fn visit_cluster(
        self,
        cluster: &[u64],
        accept: impl FnMut(u64, Entry) -> bool,
    ) -> Result<(), StorageError> {
        let span = cluster[0]..cluster[cluster.len() - 1] + 1;
        let (mut selections, mut unassigned) = (Vec::new(), cluster);
        for row in self.find_submissions(span.clone())? {
            let count = unassigned.iter().take_while(|it| **it < row.get_end_position()).count();
            if let own @ [first, ..] = &unassigned[..count] {
                assert!(row.first_position.0 <= *first, "position {first} is no entry");
                selections.push(Selection { row, positions: *first..own[count - 1] + 1 });
            }
            unassigned = &unassigned[count..];
        }
        assert!(unassigned.is_empty(), "positions {unassigned:?} are no entries");
        let hashes: Vec<Digest> = self.read_rows(LEAF_HASHES, span.clone())?;
        let mut unvisited = cluster.iter().peekable();
        let get_leaf_hash = |position: u64| {
            Ok(unvisited.next_if_eq(&&position).map(|_| hashes[(position - span.start) as usize]))
        };
        self.visit_entries(&selections, MAX_GAP_BYTES, get_leaf_hash, accept)
    }
}
