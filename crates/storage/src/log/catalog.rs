use std::collections::BTreeMap;

use nuvale_execution::{
    BlockKey, Commit, CommittedState, FullBlock, LogRecord, LoggedVotes, RECENT_BLOCK_COUNT,
};
use nuvale_types::{Digest, Epoch, FormatVersion, Header, Height, Justification};

use super::{Extent, LogOffset};

/// The copy of a block that its commit would index.
struct LoggedBlock {
    extent: Extent,
    parent: Digest,
}

/// The records that a restart would replay: recent and uncommitted blocks, and the last votes.
pub(crate) struct Catalog {
    blocks: BTreeMap<(Epoch, Height, Digest), LoggedBlock>,
    committed_tip: BlockKey,
    /// The end of the record of `committed_tip`.
    committed_end: LogOffset,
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
            committed_tip: BlockKey::default(),
            committed_end: LogOffset::START,
            last_votes,
            log_end: LogOffset::START,
            certified_size: 0,
            last_vote_end: LogOffset::START,
            reader_version: FormatVersion::V1,
        }
    }

    /// For a replay from a snapshot, whose index has the blocks up to `committed_tip`.
    pub fn with_committed_tip(self, committed_tip: BlockKey, committed_end: LogOffset) -> Self {
        Self { committed_tip, committed_end, ..self }
    }

    pub fn insert(&mut self, record: &LogRecord, extent: Extent) {
        self.log_end = extent.get_end();
        match record {
            LogRecord::Block(block) => {
                let key = (block.block.header.epoch, block.id.height, block.id.digest);
                if !self.is_earlier_copy_needed(block) {
                    let parent = block.block.header.parent;
                    self.blocks.insert(key, LoggedBlock { extent, parent });
                }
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

    /// Whether a logged copy of `block` lies between its parent and a child. Readers need ascending offsets, and
    /// the log may never repeat that child, so a further copy must not replace it.
    fn is_earlier_copy_needed(&self, block: &FullBlock) -> bool {
        let Some(Extent { offset, .. }) = self.find_extent(block) else { return false };
        let Header { epoch, height, .. } = block.block.header;
        let mut next_blocks = (self.blocks.range((epoch, height.next(), Digest::ZERO)..))
            .take_while(|(key, _)| (key.0, key.1) == (epoch, height.next()));
        (epoch, height) > self.committed_tip
            && !self.precedes_parent(block)
            && next_blocks.any(|(_, it)| it.parent == block.id.digest && it.extent.offset > offset)
    }

    /// Whether the logged copy of an uncommitted `block` starts before the end of its logged or committed parent.
    pub fn precedes_parent(&self, block: &FullBlock) -> bool {
        let Header { epoch, height, parent, .. } = block.block.header;
        let parent_height = Height(height.0.saturating_sub(1));
        let parent_end = match (epoch, parent_height) > self.committed_tip {
            true => self.blocks.get(&(epoch, parent_height, parent)).map(|it| it.extent.get_end()),
            false => Some(self.committed_end),
        };
        self.find_extent(block).zip(parent_end).is_some_and(|(extent, end)| extent.offset < end)
    }

    /// Returns the extent of each block of `commit`, which gave `state`, and forgets old blocks.
    pub fn apply_commit(&mut self, commit: &Commit, state: &CommittedState) -> Vec<Extent> {
        let extents = commit.blocks.iter().map(|executed| {
            self.find_extent(&executed.full_block)
                .expect("a block is appended to the log before it is committed")
        });
        let extents: Vec<_> = extents.collect();
        self.committed_tip = state.get_epoch_and_height();
        self.committed_end = extents.last().map_or(self.committed_end, |it| it.get_end());
        let lowest_height = Height(state.tip().height.0.saturating_sub(RECENT_BLOCK_COUNT));
        let lowest_key = (state.committee().epoch(), lowest_height, Digest::ZERO);
        while let Some(entry) = self.blocks.first_entry().filter(|entry| *entry.key() < lowest_key)
        {
            entry.remove();
        }
        extents
    }

    pub fn find_extent(&self, block: &FullBlock) -> Option<Extent> {
        let key = (block.block.header.epoch, block.id.height, block.id.digest);
        self.blocks.get(&key).map(|it| it.extent)
    }

    pub fn is_after_segment(&self, segment: u32) -> bool {
        self.blocks.values().all(|it| it.extent.offset.segment > segment)
    }

    /// Of the first block at or after `start`.
    pub fn find_offset_from(&self, start: LogOffset) -> Option<LogOffset> {
        self.blocks.values().map(|it| it.extent.offset).filter(|offset| *offset >= start).min()
    }

    pub fn get_lowest_offset(&self) -> Option<LogOffset> {
        self.blocks.values().map(|it| it.extent.offset).min()
    }
}

pub(super) fn compute_reader_version(block: &FullBlock) -> FormatVersion {
    block.block.header.compute_reader_version(block.batches.iter().map(|batch| batch.header()))
}
