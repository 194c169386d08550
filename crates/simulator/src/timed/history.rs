//! What reads need of the committed ledger, stored once for all nodes. Each node reads it up to its own size.

use std::ops::Range;

use bytes::Bytes;
use foldhash::HashMap;
use nuvale_execution::Commit;
use nuvale_flow::{ProvedEntry, SaltSource, StreamQuery};
use nuvale_types::limits::MAX_ENTRY_BYTES;
use nuvale_types::{Digest, Height, MemberId, Position, Salt, StreamKey};

use crate::timed::protocol::{Caller, PageSize};

/// A node serves its newest submissions from memory, up to this length.
const RECENT_BYTES: u64 = 32 << 20;

static ZEROS: [u8; MAX_ENTRY_BYTES] = [0; MAX_ENTRY_BYTES];

/// Payloads of `length` zeros share one buffer.
pub fn get_zero_payload(length: usize) -> Bytes {
    Bytes::from_static(&ZEROS[..length])
}

/// One appended submission.
struct Row {
    positions: Range<u64>,
    first_sequence: u64,
    member_id: MemberId,
    payload_bytes: u64,
    /// `History::appended_bytes` after this submission.
    end_offset: u64,
}

impl Row {
    fn get_entry_count(&self) -> u64 {
        self.positions.end - self.positions.start
    }

    fn get_mean_entry_bytes(&self) -> u64 {
        self.payload_bytes / self.get_entry_count()
    }

    /// Adds `leaf_count` of the row's entries, which the caller may see.
    fn add_entries(&self, leaf_count: u64, appended_bytes: u64, page: &mut PageSize) {
        page.entry_count += leaf_count;
        page.entry_bytes += leaf_count * self.get_mean_entry_bytes();
        page.needs_disk |= appended_bytes - self.end_offset > RECENT_BYTES;
    }
}

#[derive(Default)]
pub struct History {
    height: Height,
    rows: Vec<Row>,
    row_indexes: HashMap<StreamKey, Vec<usize>>,
    leaf_hashes: Vec<Digest>,
    /// The encoded length of all appended submissions.
    pub appended_bytes: u64,
}

impl History {
    pub fn get_size(&self) -> u64 {
        self.leaf_hashes.len() as u64
    }

    pub fn record_commit(&mut self, commit: &Commit) {
        for block in &commit.blocks {
            if block.full_block.id.height <= self.height {
                continue;
            }
            self.height = block.full_block.id.height;
            for (Position(position), submission) in block.iter_appended() {
                self.row_indexes.entry(submission.stream()).or_default().push(self.rows.len());
                self.leaf_hashes.extend(submission.leaf_hashes());
                self.appended_bytes += submission.encoded().len() as u64;
                self.rows.push(Row {
                    positions: position..position + submission.entry_count(),
                    first_sequence: submission.first_sequence(),
                    member_id: submission.stream().member_id,
                    payload_bytes: submission.get_payload_bytes() as u64,
                    end_offset: self.appended_bytes,
                });
            }
        }
    }

    /// The size of a page from the start of `positions`, which ends once it has `max_bytes`.
    pub fn measure_page(&self, positions: Range<u64>, caller: Caller, max_bytes: u64) -> PageSize {
        let first_index = self.rows.partition_point(|row| row.positions.end <= positions.start);
        let mut page = PageSize::default();
        for row in &self.rows[first_index..] {
            let start = row.positions.start.max(positions.start);
            let leaf_count = row.positions.end.min(positions.end).saturating_sub(start);
            if leaf_count == 0 || page.entry_bytes >= max_bytes {
                break;
            }
            page.leaf_count += leaf_count;
            if caller == Caller::Auditor || caller == Caller::Member(row.member_id) {
                row.add_entries(leaf_count, self.appended_bytes, &mut page);
            }
        }
        page
    }

    /// Answers `query` from the first `size` entries. Each payload has its submission's mean length.
    pub fn read_stream(
        &self,
        stream: StreamKey,
        query: StreamQuery,
        size: u64,
        max_bytes: u64,
    ) -> (Vec<ProvedEntry<()>>, PageSize) {
        let indexes = self.row_indexes.get(&stream).map_or(&[][..], Vec::as_slice);
        let indexes = &indexes[..indexes.partition_point(|i| self.rows[*i].positions.end <= size)];
        let get_end = |i: &usize| self.rows[*i].first_sequence + self.rows[*i].get_entry_count();
        let sequences = match query {
            StreamQuery::Range { from_sequence, max_count } => {
                from_sequence..from_sequence.saturating_add(max_count)
            }
            StreamQuery::LastEntry => indexes.last().map_or(0..0, |i| get_end(i) - 1..u64::MAX),
        };
        let (mut entries, mut page) = (Vec::new(), PageSize::default());
        for index in &indexes[indexes.partition_point(|i| get_end(i) <= sequences.start)..] {
            let row = &self.rows[*index];
            let run = row.first_sequence.max(sequences.start)..get_end(index).min(sequences.end);
            if run.is_empty() || page.entry_bytes >= max_bytes {
                break;
            }
            page.leaf_count += run.end - run.start;
            row.add_entries(run.end - run.start, self.appended_bytes, &mut page);
            entries.extend(run.map(|sequence| self.build_entry(row, sequence)));
        }
        (entries, page)
    }

    fn build_entry(&self, row: &Row, sequence: u64) -> ProvedEntry<()> {
        let position = row.positions.start + sequence - row.first_sequence;
        ProvedEntry {
            position: Position(position),
            sequence,
            leaf_hash: self.leaf_hashes[position as usize],
            payload: get_zero_payload(row.get_mean_entry_bytes() as usize),
            salt: SaltSource::Entry(Salt([0; 16])),
            proof: (),
        }
    }
}
