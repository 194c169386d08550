//! Consecutive items of one source, and the stages that they pass.

use std::sync::Arc;

use nuvale_execution::{ExecutedBlock, Forecast, LogRecord, Replay};
use nuvale_types::{BlockRef, EpochChain};

use crate::pipeline::get_item_bytes;
use crate::source::Item;
use crate::verify::{CheckedItem, hash_item, verify_signatures};

pub(crate) struct Chunk {
    pub items: Vec<CheckedItem>,
    /// Absent unless all items are valid records. The copy then replays them one at a time.
    pub replayed: Option<ReplayedPart>,
}

#[derive(Clone)]
pub(crate) struct CommittedBlock {
    pub block: Arc<ExecutedBlock>,
    /// A worker sums it, since each submission would be a cache miss for the comparing thread.
    pub payload_bytes: usize,
}

impl CommittedBlock {
    pub fn new(block: Arc<ExecutedBlock>) -> Self {
        Self {
            payload_bytes: block.iter_appended().map(|(_, it)| it.get_payload_bytes()).sum(),
            block,
        }
    }
}

/// The result of replaying a chunk that commits something.
pub(crate) struct ReplayedPart {
    pub start_tip: BlockRef,
    pub replay: Replay,
    pub committed_blocks: Vec<CommittedBlock>,
    /// Of the items after the last commit.
    pub uncommitted_bytes: usize,
}

pub(crate) struct HashedChunk {
    items: Vec<CheckedItem>,
    /// Those of the items that are records.
    pub records: Vec<LogRecord>,
    pub forecast: Option<Forecast>,
}

impl HashedChunk {
    pub fn hash_items(items: Vec<Item>) -> Self {
        let items: Vec<_> = items.into_iter().map(hash_item).collect();
        let records: Vec<_> = items.iter().filter_map(|item| item.record.clone()?.ok()).collect();
        Self { forecast: Forecast::from_records(&records), records, items }
    }

    /// `replay` precedes the chunk, and `epochs` follow it.
    pub fn verify_items(mut self, replay: Replay, epochs: &EpochChain) -> Chunk {
        verify_signatures(&mut self.items, epochs);
        Chunk { replayed: replay_items(replay, &self.items), items: self.items }
    }
}

fn replay_items(mut replay: Replay, items: &[CheckedItem]) -> Option<ReplayedPart> {
    let (start_tip, mut committed_blocks) = (replay.state().tip(), Vec::with_capacity(items.len()));
    let mut uncommitted_bytes = None;
    for CheckedItem { item, record, votes, .. } in items {
        match replay.push_record_with(record.clone()?.ok()?, votes.clone()).ok()? {
            Some(commit) => {
                committed_blocks.extend(commit.blocks.into_iter().map(CommittedBlock::new));
                uncommitted_bytes = Some(0);
            }
            None => uncommitted_bytes = uncommitted_bytes.map(|sum| sum + get_item_bytes(item)),
        }
    }
    Some(ReplayedPart {
        start_tip,
        replay,
        committed_blocks,
        uncommitted_bytes: uncommitted_bytes?,
    })
}
