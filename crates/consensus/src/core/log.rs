//! Tracks which log records are durable (S3).

use std::collections::VecDeque;

use nuvale_execution::{LogRecord, LoggedVotes};

use super::WriteCounts;
use crate::Output;
use crate::output::Outbox;

/// With more bytes waiting for the disk, the node validates no further block and falls behind.
const MAX_BACKLOG_BYTES: usize = 64 << 20;
/// The memory of a queued record, without its block.
const RECORD_OVERHEAD_BYTES: usize = 4096;

#[derive(Clone, Debug)]
pub(super) struct Log {
    durable_count: u64,
    /// The memory of each record that is not durable yet, in bytes.
    backlog: VecDeque<usize>,
    backlog_bytes: usize,
    /// C3: the enclave signs nothing until this many records are durable.
    epoch_record_count: u64,
    logged_votes: LoggedVotes,
}

impl Log {
    pub fn new(logged_votes: LoggedVotes) -> Self {
        Self {
            durable_count: 0,
            backlog: VecDeque::new(),
            backlog_bytes: 0,
            epoch_record_count: 0,
            logged_votes,
        }
    }

    pub fn append_record(&mut self, record: LogRecord, outbox: &mut Outbox) {
        let mut bytes = RECORD_OVERHEAD_BYTES;
        match &record {
            LogRecord::Block(block) => {
                bytes += borsh::object_length(block).expect("a block fits in memory");
                bytes += block.get_decoding_bytes();
            }
            LogRecord::LastVote(proof) => self.logged_votes.insert_proof(proof.clone()),
            LogRecord::Certificate(_) => {}
        }
        self.backlog_bytes += bytes;
        self.backlog.push_back(bytes);
        outbox.push(Output::Append(record));
    }

    /// Marks the records so far as the proof that the previous epoch has ended.
    pub fn mark_epoch_end(&mut self) {
        self.epoch_record_count = self.get_record_count();
    }

    pub fn is_epoch_end_durable(&self) -> bool {
        self.is_durable(self.epoch_record_count)
    }

    pub fn get_record_count(&self) -> u64 {
        self.durable_count + self.backlog.len() as u64
    }

    pub fn count_writes(&self) -> WriteCounts {
        WriteCounts { requested: self.get_record_count(), completed: self.durable_count }
    }

    pub fn is_durable(&self, record_count: u64) -> bool {
        record_count <= self.durable_count
    }

    pub fn is_full(&self) -> bool {
        self.backlog_bytes > MAX_BACKLOG_BYTES
    }

    pub fn set_durable_count(&mut self, record_count: u64) {
        while self.durable_count < record_count {
            self.backlog_bytes -=
                self.backlog.pop_front().expect("only appended records become durable");
            self.durable_count += 1;
        }
    }

    pub fn get_logged_votes(&self) -> &LoggedVotes {
        &self.logged_votes
    }
}

#[cfg(test)]
mod tests {
    use nuvale_execution::fixtures::ChainBuilder;
    use nuvale_types::fixtures::build_committee;
    use nuvale_types::{MemberId, StreamId, StreamKey};

    use super::*;

    #[test]
    fn the_backlog_counts_the_leaf_hashes_of_short_entries() {
        let stream = StreamKey { member_id: MemberId(0), stream_id: StreamId(0) };
        let payloads = ["x"; 4096];
        let commit = ChainBuilder::new(build_committee(4, 1)).commit_entries(stream, &payloads);
        let record = LogRecord::Block(commit.blocks[0].full_block.clone());
        let (mut log, mut outbox) =
            (Log::new(LoggedVotes::default()), Outbox::new(nuvale_types::Epoch(0)));
        while !log.is_full() {
            log.append_record(record.clone(), &mut outbox);
        }
        let hash_bytes = log.backlog.len() * payloads.len() * size_of::<nuvale_types::Digest>();
        assert!(hash_bytes <= MAX_BACKLOG_BYTES, "{hash_bytes}");
    }
}
