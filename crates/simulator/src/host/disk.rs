//! A node's data directory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use nuvale_consensus::{CommittedBlocks, MAX_PAGE_BLOCKS, MemoryStore, Message};
use nuvale_execution::{Commit, CommittedState, FullBlock, LogRecord, Recovered, Replay};
use nuvale_types::{
    Block, Certificate, Committee, Digest, Epoch, Header, Height, Position, VerifiedEvidence,
    VerifyError,
};

use crate::checker::Observation;

#[derive(Clone, Debug, Default)]
struct EpochBlocks {
    /// The block of height `h` is at index `h - 1`.
    blocks: Vec<Arc<FullBlock>>,
    certificate: Option<Arc<Certificate>>,
}

/// What storage derives from commits.
#[derive(Clone, Debug, Default)]
pub(crate) struct Index {
    epochs: BTreeMap<Epoch, EpochBlocks>,
    /// The first position of each appended submission, by its digest.
    pub positions: BTreeMap<Digest, Position>,
}

impl Index {
    pub fn apply_commit(&mut self, commit: &Commit) {
        let epoch = self.epochs.entry(commit.certificate.header.epoch).or_default();
        epoch.certificate = Some(commit.certificate.as_shared().clone());
        for block in &commit.blocks {
            epoch.blocks.push(block.full_block.clone());
            let appended = block.iter_appended();
            self.positions.extend(appended.map(|(position, entries)| (entries.digest(), position)));
        }
    }

    /// The last `count` committed blocks that leaders proposed, lowest first.
    pub fn list_last_blocks(&self, count: usize) -> Vec<Arc<FullBlock>> {
        let blocks = self.epochs.values().flat_map(|epoch| &epoch.blocks);
        let blocks: Vec<_> =
            blocks.filter(|block| !block.block.header.is_recovery()).cloned().collect();
        blocks[blocks.len().saturating_sub(count)..].to_vec()
    }

    pub fn iter_headers(&self) -> impl Iterator<Item = Header> {
        self.epochs.values().flat_map(|epoch| &epoch.blocks).map(|block| block.block.header)
    }

    /// Up to `block_count` committed blocks, and the `PageEnd` that follows them.
    pub fn read_page(
        &self,
        epoch: Epoch,
        from_height: Height,
        block_count: usize,
    ) -> (&[Arc<FullBlock>], Message) {
        let Some(EpochBlocks { blocks, certificate }) = self.epochs.get(&epoch) else {
            return (&[], Message::PageEnd { certificate: None });
        };
        let start = (from_height.0.saturating_sub(1) as usize).min(blocks.len());
        let end = blocks.len().min(start + block_count.min(MAX_PAGE_BLOCKS));
        let certificate = certificate.clone().filter(|_| end == blocks.len());
        (&blocks[start..end], Message::PageEnd { certificate })
    }
}

impl CommittedBlocks for Index {
    fn find_block(&self, epoch: Epoch, height: Height) -> Option<Arc<Block>> {
        let blocks = &self.epochs.get(&epoch)?.blocks;
        Some(blocks.get(height.0.checked_sub(1)? as usize)?.block.clone())
    }
}

#[derive(Clone, Debug)]
struct Snapshot {
    encoded_state: Vec<u8>,
    index: Index,
    /// The snapshot is durable once this many records are.
    record_count: usize,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Disk {
    records: Vec<LogRecord>,
    durable_count: usize,
    durable_blocks: BTreeSet<Digest>,
    snapshots: Vec<Snapshot>,
    pub evidence: Vec<VerifiedEvidence>,
    pub archive: MemoryStore,
    /// For the checker: the statements that the host has had time to archive.
    pub observations: Vec<Observation>,
}

impl Disk {
    pub fn get_records(&self) -> &[LogRecord] {
        &self.records
    }

    pub fn get_record_count(&self) -> usize {
        self.records.len()
    }

    pub fn durable_count(&self) -> usize {
        self.durable_count
    }

    pub fn is_block_durable(&self, digest: &Digest) -> bool {
        self.durable_blocks.contains(digest)
    }

    pub fn append_record(&mut self, record: LogRecord) {
        self.records.push(record);
    }

    pub fn sync_records(&mut self, record_count: usize) {
        for record in &self.records[self.durable_count..record_count] {
            if let LogRecord::Block(block) = record {
                self.durable_blocks.insert(block.id.digest);
            }
        }
        self.durable_count = record_count;
    }

    pub fn write_snapshot(&mut self, state: &CommittedState, index: &Index) {
        let (encoded_state, record_count) = (state.encode(), self.records.len());
        self.snapshots.push(Snapshot { encoded_state, index: index.clone(), record_count });
    }

    pub fn discard_unsynced(&mut self) {
        self.records.truncate(self.durable_count);
        self.snapshots.retain(|snapshot| snapshot.record_count <= self.durable_count);
    }

    /// Replays the log on top of the newest snapshot. Also returns the commits that this repeats.
    pub fn replay_log(
        &self,
        genesis: &Committee,
    ) -> Result<(Recovered, Index, Vec<Commit>), VerifyError> {
        let (state, mut index) = match self.snapshots.last() {
            Some(Snapshot { encoded_state, index, .. }) => {
                (CommittedState::decode(genesis.clone(), encoded_state)?, index.clone())
            }
            None => (CommittedState::new(genesis.clone()), Index::default()),
        };
        let (mut replay, mut commits) = (Replay::new(state), Vec::new());
        for record in &self.records {
            commits.extend(replay.push_record(record.clone())?);
        }
        commits.iter().for_each(|commit| index.apply_commit(commit));
        Ok((replay.finish(), index, commits))
    }
}
