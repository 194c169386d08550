//! Executes blocks before the state that precedes them is known.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::{HashMap, HashMapExt};
use nuvale_types::merkle::Frontier;
use nuvale_types::{
    Block, BlockRef, Digest, Header, Height, Justification, Position, StreamHead, StreamKey,
};

use super::{LogRecord, RECENT_BLOCK_COUNT, Replay};
use crate::{AppendedKeys, FullBlock};

/// The effect of the first blocks of some records, provided that each stream's first submission in
/// them that no skip list has continues it. The later records commit those blocks.
pub struct Forecast {
    /// Up to the last of the blocks.
    pub(super) record_count: usize,
    first_header: Header,
    last_block: BlockRef,
    recent_blocks: BTreeMap<(Height, Digest), Arc<Block>>,
    /// What the forecast assumes.
    start_heads: HashMap<StreamKey, StreamHead>,
    start_size: u64,
    end_heads: HashMap<StreamKey, StreamHead>,
    /// The level and the hash of the perfect subtrees that cover the new leaves.
    subtrees: Vec<(u32, Digest)>,
    keys: AppendedKeys,
}

impl Forecast {
    /// Returns `None` unless the blocks form one chain that starts no stream and has no control record.
    pub fn from_records(records: &[LogRecord]) -> Option<Self> {
        let blocks = list_committed_blocks(records)?;
        let batches = blocks.iter().flat_map(|block| &block.batches);
        if batches.clone().any(|batch| !batch.header().control_records.is_empty()) {
            return None;
        }
        let submission_count = batches.map(|batch| batch.submissions().len()).sum();
        let [mut start_heads, mut end_heads] =
            [(); 2].map(|()| HashMap::with_capacity(submission_count));
        let (mut leaf_hashes, mut keys) = (Vec::new(), AppendedKeys::default());
        for full_block in &blocks {
            let (block, mut appended) = (&full_block.block, Vec::new());
            let submissions = full_block.batches.iter().flat_map(|batch| batch.submissions());
            for (index, submission) in submissions.enumerate() {
                if block.skipped_submissions.contains(index) {
                    continue;
                }
                let (stream, previous) = (submission.stream(), submission.header().previous);
                let head = end_heads
                    .entry(stream)
                    .or_insert_with(|| *start_heads.entry(stream).or_insert(previous));
                if *head == StreamHead::EMPTY {
                    return None;
                }
                if *head == previous {
                    *head = submission.get_next_head();
                    appended.push((leaf_hashes.len(), submission));
                    leaf_hashes.extend_from_slice(submission.leaf_hashes());
                }
            }
            let size = block.header.checkpoint.size;
            for (leaf_index, submission) in appended {
                let position = size.checked_sub((leaf_hashes.len() - leaf_index) as u64)?;
                keys.push_submission(Position(position), submission);
            }
            keys.end_block(size);
        }
        let last_block = blocks.last()?.block.header.compute_ref();
        let start_size = last_block.checkpoint.size.checked_sub(leaf_hashes.len() as u64)?;
        let subtrees = hash_subtrees(start_size, &leaf_hashes);
        let is_last =
            |it: &LogRecord| it.as_block().is_some_and(|it| it.id.digest == last_block.digest);
        let recent_blocks = blocks.iter().rev().take(RECENT_BLOCK_COUNT as usize + 1);
        Some(Self {
            record_count: 1 + records.iter().rposition(is_last)?,
            first_header: blocks[0].block.header,
            last_block,
            recent_blocks: recent_blocks
                .map(|it| ((it.id.height, it.id.digest), it.block.clone()))
                .collect(),
            start_heads,
            start_size,
            end_heads,
            subtrees,
            keys,
        })
    }
}

impl Replay {
    /// If `forecast` holds here, advances past its records and returns a copy that can replay all of
    /// `records`. Otherwise it changes nothing.
    pub(super) fn apply_forecast(
        &mut self,
        records: &[LogRecord],
        forecast: Forecast,
    ) -> Option<Self> {
        let Header { epoch, height, parent, .. } = forecast.first_header;
        let chain = self.find_chain(Height(height.0.checked_sub(1)?), parent).ok()?;
        let mut execution = self.execute_as_one(&chain);
        let is_head = |(stream, head): (&StreamKey, &StreamHead)| {
            let changed = execution.changed_heads.get(stream).copied();
            *head == changed.unwrap_or_else(|| self.state.streams.get_head(*stream))
        };
        // With no block beside the chain, no certificate among `records` can commit another.
        if chain.len() != self.uncommitted_blocks.len()
            || epoch != self.state.committee().epoch()
            || execution.checkpoint.size != forecast.start_size
            || execution.seal.is_some()
            || !execution.new_stream_counts.is_empty()
            || !forecast.start_heads.iter().all(is_head)
        {
            return None;
        }
        let (skipped, later) = records.split_at(forecast.record_count);
        let recent_blocks = std::mem::take(&mut self.recent_blocks);
        let part = Self { recent_blocks, ..self.extract_part(forecast.start_heads, later) };

        for (level, hash) in forecast.subtrees {
            execution.frontier.push_subtree(level, hash, |_, _| {});
        }
        execution.changed_heads.extend(forecast.end_heads);
        self.state.advance_tip(execution, forecast.last_block, None);
        self.state.apply_keys(&forecast.keys);
        let lowest_height = Height(forecast.last_block.height.0.saturating_sub(RECENT_BLOCK_COUNT));
        let retained = part.recent_blocks.range((lowest_height, Digest::ZERO)..);
        self.recent_blocks = forecast.recent_blocks;
        self.recent_blocks.extend(retained.map(|(key, block)| (*key, block.clone())));
        self.prune_blocks(false);
        for vote in skipped.iter().filter(|record| matches!(record, LogRecord::LastVote(_))) {
            self.insert_record(vote.clone()).ok();
        }
        Some(part)
    }
}

/// The blocks that the last justification commits under either rule, if all blocks form one chain.
fn list_committed_blocks(records: &[LogRecord]) -> Option<Vec<&Arc<FullBlock>>> {
    let mut blocks: Vec<_> = records.iter().filter_map(LogRecord::as_block).collect();
    let is_chain = blocks.windows(2).all(|pair| {
        let (id, child) = (pair[0].id, &pair[1].block.header);
        (child.epoch, child.height.0.checked_sub(1), child.parent)
            == (pair[0].block.header.epoch, Some(id.height.0), id.digest)
    });
    let has_votes =
        |it: &&Arc<FullBlock>| matches!(it.block.justification, Some(Justification::Votes(_)));
    let mut index = blocks.iter().rposition(has_votes).filter(|_| is_chain)?;
    for _ in 0..2 {
        let BlockRef { height, digest, .. } = blocks[index].block.header.prepared;
        index = blocks[..index]
            .iter()
            .rposition(|it| (it.id.height, it.id.digest) == (height, digest))?;
    }
    blocks.truncate(index + 1);
    Some(blocks)
}

/// `leaf_hashes` follow the first `size` leaves of a tree.
fn hash_subtrees(mut size: u64, mut leaf_hashes: &[Digest]) -> Vec<(u32, Digest)> {
    let mut subtrees = Vec::new();
    while let Some(max_level) = leaf_hashes.len().checked_ilog2() {
        let (level, mut frontier) = (max_level.min(size.trailing_zeros()), Frontier::default());
        frontier.push_leaves(&leaf_hashes[..1 << level]);
        subtrees.push((level, frontier.hashes()[0]));
        (size, leaf_hashes) = (size + (1 << level), &leaf_hashes[1 << level..]);
    }
    subtrees
}
