//! One pass over one node's copy of the ledger, which matches each entry with what clients sent.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use nuvale_execution::{Commit, CommittedState, LogRecord, Replay};
use nuvale_types::envelope::KEYED_STREAM_ID;
use nuvale_types::limits::PIPELINE_WINDOW;
use nuvale_types::{
    Committee, Digest, Entry, Epoch, Height, Position, StreamKey, Submission, VerifyError,
};
use rayon::prelude::*;

use super::inboxes::InboxScan;
use super::observations::{Connection, Observations};
use super::summary::LedgerSummary;
use super::violation::{Promise, Violations};
use crate::history::{Fingerprint, Outcome};

/// Unmatched submissions are verified once this many batch bytes are scanned, to release them.
const MAX_RETAINED_BATCH_BYTES: usize = 32 << 20;
const SIGNATURES_PER_TASK: usize = 128;

/// What the ledger has of one connection.
struct ConnectionProgress {
    /// The highest entry index that was found, plus 1.
    end_entry_index: u64,
    /// One bit for each entry index.
    found_bits: Vec<u64>,
    /// For each append, the entries that were found at their acknowledged position.
    confirmed_counts: Vec<u32>,
}

pub struct LedgerScan<'observations> {
    observations: &'observations Observations,
    replay: Replay,
    highest_block: (Epoch, Height),
    /// The indexes in `observations.connections` of the connections of each stream.
    stream_connections: HashMap<StreamKey, Vec<usize>>,
    progress: Vec<ConnectionProgress>,
    size: u64,
    fingerprint: Fingerprint,
    /// The sizes at which a read starts or ends and that the scan has not reached, descending.
    read_boundaries: Vec<u64>,
    prefix_fingerprints: HashMap<u64, Fingerprint>,
    /// The root after each block.
    roots: BTreeMap<u64, Digest>,
    /// Submissions with an entry that no history has. Only their signature can authenticate them.
    unmatched: Vec<(Position, Submission)>,
    retained_batch_bytes: usize,
    inboxes: InboxScan,
    violations: Violations,
}

impl<'observations> LedgerScan<'observations> {
    pub fn new(observations: &'observations Observations, genesis: Committee) -> Self {
        let mut stream_connections: HashMap<_, Vec<_>> = HashMap::default();
        for (index, connection) in observations.connections.iter().enumerate() {
            stream_connections.entry(connection.stream).or_default().push(index);
        }
        let start_progress = |connection: &Connection| ConnectionProgress {
            end_entry_index: 0,
            found_bits: Vec::new(),
            confirmed_counts: vec![0; connection.appends.len()],
        };
        let ranges = observations.iter_reads().map(|(_, read)| read.get_positions());
        let mut read_boundaries: Vec<_> =
            ranges.flat_map(|range| [range.start, range.end]).collect();
        read_boundaries.sort_unstable_by(|left, right| right.cmp(left));
        read_boundaries.dedup();
        let empty = genesis.genesis_block().checkpoint;
        let mut scan = Self {
            observations,
            replay: Replay::new(CommittedState::new(genesis)),
            highest_block: (Epoch(0), Height(0)),
            stream_connections,
            progress: observations.connections.iter().map(start_progress).collect(),
            size: 0,
            fingerprint: Fingerprint::default(),
            read_boundaries,
            prefix_fingerprints: HashMap::default(),
            roots: BTreeMap::from([(empty.size, empty.root)]),
            unmatched: Vec::new(),
            retained_batch_bytes: 0,
            inboxes: InboxScan::new(&observations.inbox_pages),
            violations: Violations::default(),
        };
        scan.save_prefix_fingerprint();
        scan
    }

    /// What the records so far have committed.
    pub fn state(&self) -> &CommittedState {
        self.replay.state()
    }

    /// Takes the next record of the node's log.
    pub fn push_record(&mut self, record: LogRecord) -> Result<(), VerifyError> {
        if let LogRecord::Block(full_block) = &record {
            let header = &full_block.block.header;
            self.highest_block = self.highest_block.max((header.epoch, header.height));
        }
        let committee = self.replay.state().committee().clone();
        if let Some(commit) = self.replay.push_record(record)? {
            self.push_commit(&commit);
            if commit.ends_epoch() || self.retained_batch_bytes >= MAX_RETAINED_BATCH_BYTES {
                self.verify_unmatched(&committee);
            }
        }
        Ok(())
    }

    pub fn get_replay(&self) -> &Replay {
        &self.replay
    }

    pub fn finish(mut self) -> LedgerSummary {
        // A node logs a block before its vote, but may stop before it logs the commit certificate
        // that a client already holds. A certificate for blocks that this node lacks has no effect.
        let (epoch, height) = self.highest_block;
        let limit = (epoch, Height(height.0.saturating_add(PIPELINE_WINDOW)));
        let certificates = self.observations.certificates.iter();
        for certificate in
            certificates.take_while(|next| (next.header.epoch, next.header.height) <= limit)
        {
            self.push_record(LogRecord::Certificate(Arc::clone(certificate))).ok();
        }
        self.verify_unmatched(&self.replay.state().committee().clone());

        self.check_read_contents();
        self.inboxes.check_pages(&self.observations.inbox_pages, self.size, &mut self.violations);
        LedgerSummary {
            state: self.replay.finish().state,
            roots: self.roots,
            confirmed_counts: self
                .progress
                .into_iter()
                .map(|progress| progress.confirmed_counts)
                .collect(),
            violations: self.violations,
        }
    }

    fn push_commit(&mut self, commit: &Commit) {
        for block in &commit.blocks {
            for (position, submission) in block.iter_appended() {
                self.push_submission(position, submission);
            }
            if let Some(seal) =
                block.execution.seal.as_ref().filter(|seal| seal.position.0 == self.size)
            {
                self.push_leaf(&seal.record.compute_leaf_hash());
            }
            self.roots.insert(self.size, block.execution.checkpoint.root);
            self.retained_batch_bytes += block.full_block.get_batch_bytes();
        }
    }

    fn push_submission(&mut self, position: Position, submission: &Submission) {
        let (mut is_matched, format) = (true, self.replay.state().epochs().get_envelope_format());
        // A history names one stream for a keyed connection, whose writer may use several.
        let stream = match submission.read_version() {
            Some(_) => StreamKey { stream_id: KEYED_STREAM_ID, ..submission.stream() },
            None => submission.stream(),
        };
        for (entry, leaf_hash) in submission.iter_entries().zip(submission.leaf_hashes()) {
            let entry = format.split_envelope(Position(self.size), entry);
            self.inboxes.push_entry(self.size, &entry);
            is_matched &= self.match_entry(stream, &entry);
            self.push_leaf(leaf_hash);
        }
        if !is_matched {
            self.unmatched.push((position, submission.clone()));
        }
    }

    fn push_leaf(&mut self, leaf_hash: &Digest) {
        self.fingerprint.add_leaf(self.size, leaf_hash);
        self.size += 1;
        self.save_prefix_fingerprint();
    }

    fn save_prefix_fingerprint(&mut self) {
        if self.read_boundaries.pop_if(|boundary| *boundary == self.size).is_some() {
            self.prefix_fingerprints.insert(self.size, self.fingerprint);
        }
    }

    /// Returns whether a recorded client sent `entry`, which is at position `self.size`.
    fn match_entry(&mut self, stream: StreamKey, entry: &Entry) -> bool {
        let mut is_matched = false;
        for index in self.stream_connections.get(&stream).into_iter().flatten() {
            let connection = &self.observations.connections[*index];
            let entry_count = connection.get_entry_count();
            if let Some(entry_index) =
                connection.payloads.find_entry_index(&entry.payload, entry_count)
            {
                let found =
                    FoundEntry { entry_index, sequence: entry.sequence, position: self.size };
                self.progress[*index].record_entry(connection, found, &mut self.violations);
                is_matched = true;
            }
        }
        is_matched
    }

    fn verify_unmatched(&mut self, committee: &Committee) {
        self.retained_batch_bytes = 0;
        let verify_chunk = |chunk: Vec<(Position, Submission)>| {
            let (positions, submissions): (Vec<_>, Vec<_>) = chunk.into_iter().unzip();
            let results =
                positions.into_iter().zip(Submission::verify_each(submissions, committee));
            results.filter_map(|(position, result)| Some((position, result.err()?)))
        };
        let chunks = self.unmatched.par_drain(..).chunks(SIGNATURES_PER_TASK);
        for (position, error) in chunks.flat_map_iter(verify_chunk).collect::<Vec<_>>() {
            self.violations.add(
                Promise::NoForgedEntry,
                format_args!("no client sent the submission at position {position}: {error}"),
            );
        }
    }

    /// A read past the end of the ledger is reported through its certificate.
    fn check_read_contents(&mut self) {
        for (client, read) in self.observations.iter_reads() {
            let positions = read.get_positions();
            let find_prefix = |size| self.prefix_fingerprints.get(&size);
            if let (Some(start), Some(end)) =
                (find_prefix(positions.start), find_prefix(positions.end))
                && end.subtract(*start) != read.fingerprint
            {
                self.violations.add(
                    Promise::P2,
                    format_args!("{client}: {read} returned other entries than the ledger has"),
                );
            }
        }
    }
}

#[derive(Clone, Copy)]
struct FoundEntry {
    entry_index: u64,
    sequence: u64,
    position: u64,
}

impl ConnectionProgress {
    fn record_entry(
        &mut self,
        connection: &Connection,
        found: FoundEntry,
        violations: &mut Violations,
    ) {
        let FoundEntry { entry_index, sequence, position } = found;
        let mut report = |promise, problem: &str| {
            let entry = format_args!("payload {entry_index} at position {position}");
            violations.add(promise, format_args!("{connection}: {entry} {problem}"));
        };
        if !self.mark_found(entry_index) {
            report(Promise::ExactlyOnce, "is also at an earlier position");
        } else if entry_index < self.end_entry_index
            && connection.stream.stream_id != KEYED_STREAM_ID
        {
            report(Promise::StreamOrder, "follows a payload that was submitted after it");
        }
        self.end_entry_index = self.end_entry_index.max(entry_index + 1);

        let Some(append_index) = connection.find_append(entry_index) else { return };
        let append = &connection.appends[append_index];
        let offset = entry_index - append.first_entry_index;
        match append.outcome {
            Outcome::Committed { first_sequence, first_position, .. } => {
                let is_confirmed = sequence.checked_sub(offset) == Some(first_sequence)
                    && position.checked_sub(offset) == Some(first_position);
                self.confirmed_counts[append_index] += u32::from(is_confirmed);
            }
            Outcome::Rejected | Outcome::Refused => {
                report(Promise::ExactlyOnce, &format!("contradicts {append}"));
            }
            Outcome::Unknown => {}
        }
    }

    /// Returns `false` if the entry was found before.
    fn mark_found(&mut self, entry_index: u64) -> bool {
        let (word_index, mask) = ((entry_index / 64) as usize, 1 << (entry_index % 64));
        self.found_bits.resize(self.found_bits.len().max(word_index + 1), 0);
        let is_new = self.found_bits[word_index] & mask == 0;
        self.found_bits[word_index] |= mask;
        is_new
    }
}
