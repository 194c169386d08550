//! R5: committed blocks that a replay lacks because of damage or mixed backups, and that no index locates.
//!
//! The record that the replay cannot pass names a descendant of them. Peers' copies are checked against
//! that chain of parent digests, and then written to the damaged ranges, or else inserted before that record. A record of a
//! later epoch names none of them (C3), so a peer's certificate of the epoch's end starts the chain, and is written after it.

mod received_records;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use nuvale_execution::{FullBlock, LogRecord};
use nuvale_types::{
    Batch, Block, BlockRef, Certificate, Committee, ControlRecord, Digest, Epoch, Height,
};

use self::received_records::{ReceivedRecord, ReceivedRecords};
use crate::file_id::FileId;
use crate::log::{Log, RECORD_HEADER_BYTES, RecordContent};
use crate::replayer::Replayer;
use crate::{Damage, Extent, LogOffset, RawRecord, StorageError};

const MAX_BLOCK_COUNT: u64 = 1 << 20;
const TARGET_WRITE_BYTES: usize = 16 << 20;
/// An offset within a segment has 32 bits, and a reader adds the length of its read to it.
const MAX_EXTENDED_SEGMENT_BYTES: u64 = 3 << 30;

enum ChainRecord {
    Logged(Extent),
    Received(ReceivedRecord),
}

struct ChainBlock {
    digest: Digest,
    parent: Digest,
    ends_epoch: bool,
    record: ChainRecord,
}

pub(crate) struct LogGap {
    /// The offset of the record that the replay cannot pass.
    pub replay_end: LogOffset,
    /// The end of the committed tip.
    start: LogOffset,
    damaged_ranges: Vec<Damage>,
    committee: Arc<Committee>,
    tip_height: Height,
    includes_epoch_end: bool,
    /// Commits `chain`. Used only with `includes_epoch_end`.
    certificate: Option<ChainRecord>,
    /// Of the highest block that is known to be committed.
    last_height: Height,
    /// The size of the ledger after that block.
    pub last_size: u64,
    /// The blocks that are not in `chain`.
    candidates: HashMap<(Height, Digest), ChainBlock>,
    /// Highest first.
    chain: Vec<ChainBlock>,
    /// The parent of the last block of `chain`.
    next_block: (Height, Digest),
    missing_heights: BTreeSet<Height>,
    received: ReceivedRecords,
}

impl LogGap {
    /// Returns `None` unless missing blocks explain why `replayer` has failed at `record`.
    pub fn from_failed_replay(
        replayer: Replayer,
        record: &RawRecord,
        damage: &[Damage],
    ) -> Option<Self> {
        let (start, recovered) = (replayer.index.committed_end, replayer.replay.finish());
        let (committee, tip_height) = (recovered.state.committee(), recovered.state.tip().height);
        let is_after_tip = |damage: &&Damage| damage.start >= start && damage.start.byte > 0;
        let mut gap = Self {
            replay_end: record.extent.offset,
            start,
            damaged_ranges: damage.iter().filter(is_after_tip).copied().collect(),
            committee: committee.clone(),
            tip_height,
            includes_epoch_end: false,
            certificate: None,
            last_height: tip_height,
            last_size: 0,
            candidates: HashMap::new(),
            chain: Vec::new(),
            next_block: (tip_height, Digest::ZERO),
            missing_heights: BTreeSet::new(),
            received: ReceivedRecords::default(),
        };
        for block in &recovered.uncommitted_blocks {
            let extent = replayer.catalog.find_extent(block)?;
            gap.insert_block(block, ChainRecord::Logged(extent));
        }
        match record.decode().ok()?? {
            record if record.find_epoch()? > committee.epoch() => gap.includes_epoch_end = true,
            LogRecord::Block(block) => gap.start_chain(block.block.header.prepared)?,
            LogRecord::Certificate(it) => gap.start_chain(it.get_claim(committee).ok()?.1)?,
            LogRecord::LastVote(_) => return None,
        }
        gap.is_awaiting_blocks().then_some(gap)
    }

    /// `last` is committed. Returns `None` if it is too high, or not above the last known block.
    fn start_chain(&mut self, last: BlockRef) -> Option<()> {
        if last.height <= self.last_height || last.height.0 - self.tip_height.0 > MAX_BLOCK_COUNT {
            return None;
        }
        let chain = (0..=self.last_height.0).rev().map(Height).zip(self.chain.drain(..));
        self.candidates.extend(chain.map(|(height, block)| ((height, block.digest), block)));
        self.missing_heights = (self.tip_height.0 + 1..=last.height.0).map(Height).collect();
        self.candidates.keys().for_each(|(height, _)| _ = self.missing_heights.remove(height));
        self.last_size = last.checkpoint.size;
        (self.last_height, self.next_block) = (last.height, (last.height, last.digest));
        self.extend_chain();
        Some(())
    }

    pub fn contains_damage(&self, damage: &Damage) -> bool {
        self.damaged_ranges.contains(damage)
    }

    pub fn is_awaiting_blocks(&self) -> bool {
        self.iter_missing_blocks().next().is_some()
    }

    pub fn get_received_bytes(&self) -> usize {
        self.received.total_bytes
    }

    /// While the epoch's end is unknown, it yields a height above that. A peer answers a request for it with
    /// its last certificate of the epoch.
    pub fn iter_missing_blocks(&self) -> impl Iterator<Item = (Epoch, Height)> {
        let probe = self
            .is_awaiting_certificate()
            .then_some(Height(self.tip_height.0 + MAX_BLOCK_COUNT + 1));
        let heights = self.missing_heights.iter().copied().chain(probe);
        heights.map(|height| (self.committee.epoch(), height))
    }

    /// The last certificate of a peer that lags does not end the epoch.
    fn is_awaiting_certificate(&self) -> bool {
        self.includes_epoch_end
            && self.missing_heights.is_empty()
            && !self.chain.iter().any(|block| block.ends_epoch)
    }

    /// Takes a peer's `certificate` if it is valid and may end the epoch.
    pub fn accept_certificate(&mut self, certificate: &Arc<Certificate>) {
        if self.is_awaiting_certificate()
            && let Ok(verified) = Certificate::clone(certificate).verify(&self.committee)
            && self.start_chain(verified.committed_block()).is_some()
        {
            let content = RecordContent::Record(LogRecord::Certificate(certificate.clone()));
            self.certificate = Some(ChainRecord::Received(ReceivedRecord::InMemory(content)));
        }
    }

    /// C5: a recovery block has no signature, and the replay has not reached its proof. Its certified digest
    /// and its configuration record determine all of it.
    pub fn is_next_recovery_block(&self, block: &FullBlock) -> bool {
        let (header, [batch]) = (block.block.header, &block.batches[..]) else { return false };
        let [ControlRecord::Configuration(record)] = &batch.header().control_records[..] else {
            return false;
        };
        let expected_batch = Batch::from_recovery_header(&header, record);
        header.is_recovery()
            && (header.height, header.compute_digest()) == self.next_block
            && *block.block == Block::from_recovery_header(header, &expected_batch)
            && block.check_batch_list().is_ok()
    }

    /// Takes a peer's `block`, whose signatures are valid. Returns false if it is not a missing one.
    pub fn accept_block(&mut self, block: &FullBlock, log: &Log) -> Result<bool, StorageError> {
        let (next_height, next_digest) = self.next_block;
        if block.block.header.epoch != self.committee.epoch()
            || !self.missing_heights.contains(&block.id.height)
            || block.id.height == next_height && block.id.digest != next_digest
        {
            return Ok(false);
        }
        let content = RecordContent::Record(LogRecord::Block(Arc::new(block.clone())));
        let record = self.received.store_record(content, &log.segments)?;
        self.insert_block(block, ChainRecord::Received(record));
        self.extend_chain();
        Ok(true)
    }

    fn insert_block(&mut self, block: &FullBlock, record: ChainRecord) {
        let (height, digest, parent) =
            (block.id.height, block.id.digest, block.block.header.parent);
        let mut control_records = block.batches.iter().flat_map(|it| &it.header().control_records);
        let ends_epoch = control_records.any(|it| matches!(it, ControlRecord::Configuration(_)));
        self.missing_heights.remove(&height);
        self.candidates.insert((height, digest), ChainBlock { digest, parent, ends_epoch, record });
    }

    fn extend_chain(&mut self) {
        while let Some(block) = self.candidates.remove(&self.next_block) {
            self.next_block = (Height(self.next_block.0.0 - 1), block.parent);
            self.chain.push(block);
        }
        // Any candidate of this height is of a discarded fork.
        let (height, _) = self.next_block;
        self.missing_heights.extend((height > self.tip_height).then_some(height));
    }

    /// Returns false if a record is missing, or if no segment can hold the records.
    pub fn write_blocks(&self, log: &Log) -> Result<bool, StorageError> {
        Ok(!self.is_awaiting_blocks() && (self.overwrite_damage(log)? || self.insert_chain(log)?))
    }

    fn iter_records(&self) -> impl Iterator<Item = &ChainRecord> {
        self.chain.iter().rev().map(|block| &block.record).chain(&self.certificate)
    }

    /// The logged descendants of the chain that precede `replay_end`, lowest first. A replay passes a pipelined block
    /// without its ancestors.
    fn list_earlier_descendants(&self) -> Vec<&ChainRecord> {
        let is_earlier = |block: &ChainBlock| matches!(block.record, ChainRecord::Logged(extent) if extent.offset < self.replay_end);
        let mut blocks = Vec::from_iter(self.candidates.iter().filter(|(_, it)| is_earlier(it)));
        blocks.sort_by_key(|(key, _)| *key);
        let mut digests: HashSet<_> = self.chain.first().map(|it| it.digest).into_iter().collect();
        blocks.retain(|(_, block)| digests.contains(&block.parent) && digests.insert(block.digest));
        blocks.into_iter().map(|(_, block)| &block.record).collect()
    }

    /// Inserts the chain at `replay_end`. It repeats the logged blocks in and above it, because each must follow its parent.
    fn insert_chain(&self, log: &Log) -> Result<bool, StorageError> {
        let segments = &log.segments;
        let get_length = |record: &ChainRecord| match record {
            ChainRecord::Logged(extent) => u64::from(extent.length),
            ChainRecord::Received(record) => record.get_length() as u64,
        };
        let segment_bytes =
            segments.tiers.find_local_bytes(FileId::Segment(self.replay_end.segment))?;
        let records = Vec::from_iter(self.iter_records().chain(self.list_earlier_descendants()));
        let chain_bytes: u64 = records.iter().copied().map(get_length).sum();
        if segment_bytes.is_none_or(|bytes| bytes + chain_bytes > MAX_EXTENDED_SEGMENT_BYTES) {
            return Ok(false);
        }
        segments.insert_records(self.replay_end, |copy| {
            records.iter().try_for_each(|record| match record {
                ChainRecord::Logged(extent) => {
                    let bytes = segments.read(extent.offset, extent.length as usize)?;
                    let record = RawRecord::parse(segments.log_id, extent.offset, &bytes);
                    // The next replay finds a gap at a block that has been damaged since.
                    (record.and_then(|record| record.decode().ok()?))
                        .map_or(Ok(()), |record| copy.push_record(&RecordContent::Record(record)))
                }
                ChainRecord::Received(record) => {
                    copy.push_bytes(|offset, bytes| record.encode(segments, offset, bytes))
                }
            })
        })?;
        Ok(true)
    }

    /// Writes each received block after its parent and before its child. Returns false if a record does not fit,
    /// or cannot be read back.
    fn overwrite_damage(&self, log: &Log) -> Result<bool, StorageError> {
        let Some(writes) = self.plan_writes() else { return Ok(false) };
        let mut writes = writes.into_iter().peekable();
        while let Some(&(offset, _)) = writes.peek() {
            let mut bytes = Vec::new();
            while bytes.len() < TARGET_WRITE_BYTES
                && let Some((start, record)) =
                    writes.next_if(|it| it.0 == offset.advance(bytes.len()))
            {
                record.encode(&log.segments, start, &mut bytes)?;
            }
            log.segments.save_damaged_bytes(offset, Some(offset.advance(bytes.len()).byte))?;
            log.overwrite(offset, &bytes)?;
            if log.segments.read(offset, bytes.len())? != bytes {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn plan_writes(&self) -> Option<Vec<(LogOffset, &ReceivedRecord)>> {
        let (mut parent_end, mut writes) = (self.start, Vec::new());
        for record in self.iter_records() {
            parent_end = match record {
                ChainRecord::Logged(extent) if extent.offset < parent_end => return None,
                ChainRecord::Logged(extent) => extent.get_end(),
                ChainRecord::Received(record) => {
                    let offset = self.find_offset(parent_end, record.get_length() as u32)?;
                    writes.push((offset, record));
                    offset.advance(record.get_length())
                }
            };
        }
        Some(writes)
    }

    /// The first offset from `start` on with `length` damaged bytes, after which padding can fill the rest.
    fn find_offset(&self, start: LogOffset, length: u32) -> Option<LogOffset> {
        self.damaged_ranges.iter().find_map(|damage| {
            let offset = start.max(damage.start);
            let remaining = damage.end.unwrap_or(u32::MAX).checked_sub(offset.byte + length)?;
            let does_fit = remaining == 0 || remaining >= RECORD_HEADER_BYTES as u32;
            (does_fit && offset.segment == damage.start.segment).then_some(offset)
        })
    }
}
