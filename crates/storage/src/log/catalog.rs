use std::collections::BTreeMap;

use nuvale_execution::{
    Commit, CommittedState, FullBlock, LogRecord, LoggedVotes, RECENT_BLOCK_COUNT,
};
use nuvale_types::{Digest, Epoch, FormatVersion, Height, Justification};

use super::{Extent, LogOffset};

/// The records that a restart would replay: recent and uncommitted blocks, and the last votes.
pub(crate) struct Catalog {
    blocks: BTreeMap<(Epoch, Height, Digest), Extent>,
    pub last_votes: LoggedVotes,
    /// The end of the newest record.
    pub log_end: LogOffset,
    /// The highest ledger size that a logged certificate or justification commits, from format version 2 on (S4).
    pub certified_size: u64,
    /// The end of the newest record of a last vote.
    pub last_vote_end: LogOffset,
    /// The lowest format version that a reader needs for the inserted blocks.
    pub reader_version: FormatVersion,
}

impl Catalog {
    pub fn new(last_votes: LoggedVotes) -> Self {
        Self {
            blocks: BTreeMap::new(),
            last_votes,
            log_end: LogOffset::START,
            certified_size: 0,
            last_vote_end: LogOffset::START,
            reader_version: FormatVersion::V1,
        }
    }

    pub fn insert(&mut self, record: &LogRecord, extent: Extent) {
        self.log_end = extent.get_end();
        match record {
            LogRecord::Block(block) => {
                let key = (block.block.header.epoch, block.id.height, block.id.digest);
                self.blocks.insert(key, extent);
                if let Some(Justification::Votes(_)) = block.block.justification {
                    let size = block.block.header.prepared.checkpoint.size;
                    self.certified_size = self.certified_size.max(size);
                }
                self.reader_version = self.reader_version.max(compute_reader_version(block));
            }
            LogRecord::LastVote(proof) => {
                self.last_votes.insert_proof(proof.clone());
                self.last_vote_end = self.log_end;
            }
            LogRecord::Certificate(certificate) => {
                self.certified_size = self.certified_size.max(certificate.header.checkpoint.size);
            }
        }
    }

    /// Returns the extent of each block of `commit`, which gave `state`, and forgets old blocks.
    pub fn apply_commit(&mut self, commit: &Commit, state: &CommittedState) -> Vec<Extent> {
        let extents = commit.blocks.iter().map(|executed| {
            self.find_extent(&executed.full_block)
                .expect("a block is appended to the log before it is committed")
        });
        let extents = extents.collect();
        let lowest_height = Height(state.tip().height.0.saturating_sub(RECENT_BLOCK_COUNT));
        let lowest_key = (state.committee().epoch(), lowest_height, Digest::ZERO);
        while let Some(entry) = self.blocks.first_entry().filter(|entry| *entry.key() < lowest_key)
        {
            entry.remove();
        }
        extents
    }

    pub fn find_extent(&self, block: &FullBlock) -> Option<Extent> {
        self.blocks.get(&(block.block.header.epoch, block.id.height, block.id.digest)).copied()
    }

    pub fn is_after_segment(&self, segment: u32) -> bool {
        self.blocks.values().all(|extent| extent.offset.segment > segment)
    }

    /// Of the first block at or after `start`.
    pub fn find_offset_from(&self, start: LogOffset) -> Option<LogOffset> {
        self.blocks.values().map(|extent| extent.offset).filter(|offset| *offset >= start).min()
    }

    pub fn get_lowest_offset(&self) -> Option<LogOffset> {
        self.blocks.values().map(|extent| extent.offset).min()
    }
}

pub(super) fn compute_reader_version(block: &FullBlock) -> FormatVersion {
    block.block.header.compute_reader_version(block.batches.iter().map(|batch| batch.header()))
}
