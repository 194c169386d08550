//! R5: committed blocks that a replay lacks because of damage, and that no index locates.
//!
//! The record that the replay cannot pass names a descendant of them. Peers' copies are checked against
//! that chain of parent digests, and then written to the damaged ranges.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use nuvale_execution::{FullBlock, LogRecord};
use nuvale_types::{Digest, Epoch, Height};

use crate::log::{Log, RECORD_HEADER_BYTES, RecordContent};
use crate::replayer::Replayer;
use crate::{Damage, Extent, LogOffset, RawRecord, StorageError};

/// Bounds the memory of the received blocks, at two segments of the default length.
const MAX_RECEIVED_BYTES: usize = 512 << 20;
const MAX_BLOCK_COUNT: u64 = 1 << 20;

enum ChainBlock {
    Logged(Extent),
    Received(RecordContent),
}

pub(crate) struct LogGap {
    /// The offset of the record that the replay cannot pass.
    pub replay_end: LogOffset,
    /// The end of the committed tip.
    start: LogOffset,
    damaged_ranges: Vec<Damage>,
    epoch: Epoch,
    tip_height: Height,
    /// The blocks that are not in `chain`, with their parents' digests.
    candidates: HashMap<(Height, Digest), (Digest, ChainBlock)>,
    /// Highest first.
    chain: Vec<ChainBlock>,
    /// The parent of the last block of `chain`.
    next_block: (Height, Digest),
    missing_heights: BTreeSet<Height>,
    pub received_bytes: usize,
}

impl LogGap {
    /// Returns `None` unless blocks within `damage` explain why `replayer` has failed at `record`.
    pub fn from_failed_replay(
        replayer: Replayer,
        record: &RawRecord,
        damage: &[Damage],
    ) -> Option<Self> {
        let (start, recovered) = (replayer.index.committed_end, replayer.replay.finish());
        let (committee, tip_height) = (recovered.state.committee(), recovered.state.tip().height);
        let epoch = committee.epoch();
        let last = match record.decode().ok()?.filter(|it| it.find_epoch() == Some(epoch))? {
            LogRecord::Block(block) => block.block.header.prepared,
            LogRecord::Certificate(certificate) => certificate.get_claim(committee).ok()?.1,
            LogRecord::LastVote(_) => return None,
        };
        last.height.0.checked_sub(tip_height.0).filter(|count| *count <= MAX_BLOCK_COUNT)?;
        let is_after_tip = |damage: &&Damage| damage.start >= start && damage.start.byte > 0;
        let mut gap = Self {
            replay_end: record.extent.offset,
            start,
            damaged_ranges: damage.iter().filter(is_after_tip).copied().collect(),
            epoch,
            tip_height,
            candidates: HashMap::new(),
            chain: Vec::new(),
            next_block: (last.height, last.digest),
            missing_heights: (tip_height.0 + 1..=last.height.0).map(Height).collect(),
            received_bytes: 0,
        };
        for block in &recovered.uncommitted_blocks {
            let extent = replayer.catalog.find_extent(block)?;
            gap.insert_block(block, ChainBlock::Logged(extent));
        }
        gap.extend_chain();
        (gap.is_awaiting_blocks() && !gap.damaged_ranges.is_empty()).then_some(gap)
    }

    pub fn contains_damage(&self, damage: &Damage) -> bool {
        self.damaged_ranges.contains(damage)
    }

    pub fn is_awaiting_blocks(&self) -> bool {
        !self.missing_heights.is_empty()
    }

    pub fn iter_missing_blocks(&self) -> impl Iterator<Item = (Epoch, Height)> {
        self.missing_heights.iter().map(|height| (self.epoch, *height))
    }

    /// Takes a peer's `block`, whose signatures are valid. Returns false if it is not a missing one.
    pub fn accept_block(&mut self, block: &FullBlock) -> bool {
        let (next_height, next_digest) = self.next_block;
        if block.block.header.epoch != self.epoch
            || !self.missing_heights.contains(&block.id.height)
            || block.id.height == next_height && block.id.digest != next_digest
        {
            return false;
        }
        let content = RecordContent::Record(LogRecord::Block(Arc::new(block.clone())));
        self.received_bytes += content.get_length();
        self.insert_block(block, ChainBlock::Received(content));
        self.extend_chain();
        if self.received_bytes > MAX_RECEIVED_BYTES {
            self.missing_heights.clear();
        }
        true
    }

    fn insert_block(&mut self, block: &FullBlock, source: ChainBlock) {
        let (height, parent) = (block.id.height, block.block.header.parent);
        self.missing_heights.remove(&height);
        self.candidates.insert((height, block.id.digest), (parent, source));
    }

    fn extend_chain(&mut self) {
        while let Some((parent, block)) = self.candidates.remove(&self.next_block) {
            self.chain.push(block);
            self.next_block = (Height(self.next_block.0.0 - 1), parent);
        }
        // Any candidate of this height is of a discarded fork.
        let (height, _) = self.next_block;
        self.missing_heights.extend((height > self.tip_height).then_some(height));
    }

    /// Writes each received block after its parent and before its child. Returns false if a block is
    /// missing, does not fit, or cannot be read back.
    pub fn write_blocks(&self, log: &Log) -> Result<bool, StorageError> {
        let Some(writes) = self.encode_writes(log) else { return Ok(false) };
        for (offset, bytes) in writes {
            log.segments.save_damaged_bytes(offset, Some(offset.advance(bytes.len()).byte))?;
            log.overwrite(offset, &bytes)?;
            if log.segments.read(offset, bytes.len())? != bytes {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn encode_writes(&self, log: &Log) -> Option<Vec<(LogOffset, Vec<u8>)>> {
        if self.next_block.0 > self.tip_height {
            return None;
        }
        let (mut parent_end, mut writes) = (self.start, Vec::<(LogOffset, Vec<u8>)>::new());
        for block in self.chain.iter().rev() {
            parent_end = match block {
                ChainBlock::Logged(extent) if extent.offset < parent_end => return None,
                ChainBlock::Logged(extent) => extent.get_end(),
                ChainBlock::Received(content) => {
                    let offset = self.find_offset(parent_end, content.get_length() as u32)?;
                    if writes.last().is_none_or(|(start, it)| start.advance(it.len()) != offset) {
                        writes.push((offset, Vec::new()));
                    }
                    let (_, bytes) = writes.last_mut()?;
                    content.encode(log.segments.log_id, offset, offset.byte, bytes);
                    offset.advance(content.get_length())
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
