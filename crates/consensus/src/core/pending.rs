//! The blocks that wait for their parents or their batches.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use nuvale_execution::FullBlock;
use nuvale_types::{Block, BlockId, Digest, Height, NodeId};

use super::{get_key, get_parent_key, remove_below};
use crate::{BlockKey, Timestamp};

/// Each step of the replica may read the batch lists of all pending blocks, so a block counts toward
/// their limit once per this many batches.
const BATCHES_PER_WEIGHT_UNIT: usize = 64;

/// A block with a verified proposal signature that waits for its parent or its batches.
#[derive(Clone, Debug)]
pub(crate) struct PendingBlock {
    pub id: BlockId,
    pub block: Arc<Block>,
    pub source: NodeId,
    pub received_at: Timestamp,
    /// The origin of each batch, as far as the proposal names them.
    pub origins: Vec<NodeId>,
    /// Set if the block was replayed from the log.
    pub logged: Option<Arc<FullBlock>>,
}

impl PendingBlock {
    fn get_weight(&self) -> usize {
        self.block.batch_digests.len().div_ceil(BATCHES_PER_WEIGHT_UNIT).max(1)
    }
}

/// Why a leader change needs a block. It applies to the block's ancestors too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Requirement {
    /// A verified report contains it. It is at most `PIPELINE_WINDOW` above a certified block.
    Reported,
    /// It is the `prepared` block of a verified report, so more than `f` honest nodes have logged it.
    Certified,
}

#[derive(Clone, Debug, Default)]
pub(super) struct PendingBlocks {
    blocks: BTreeMap<BlockKey, PendingBlock>,
    /// Blocks that are never evicted. They may not have arrived yet.
    requirements: BTreeMap<BlockKey, Requirement>,
    /// The total weight of the blocks without a requirement.
    evictable_weight: usize,
    /// How often `blocks` name each batch.
    batch_counts: HashMap<Digest, usize>,
}

impl PendingBlocks {
    pub fn get_blocks(&self) -> &BTreeMap<BlockKey, PendingBlock> {
        &self.blocks
    }

    pub fn is_batch_awaited(&self, digest: &Digest) -> bool {
        self.batch_counts.contains_key(digest)
    }

    pub fn find_requirement(&self, key: BlockKey) -> Option<Requirement> {
        self.requirements.get(&key).copied()
    }

    pub fn require_chain(&mut self, mut key: BlockKey, requirement: Requirement) {
        while self.find_requirement(key) < Some(requirement) {
            let previous = self.requirements.insert(key, requirement);
            let Some(pending) = self.blocks.get(&key) else { return };
            if previous.is_none() {
                self.evictable_weight -= pending.get_weight();
            }
            key = get_parent_key(&pending.block.header);
        }
    }

    pub fn insert_block(&mut self, pending: PendingBlock) {
        let key = get_key(pending.id);
        self.remove_block(key);
        match self.find_requirement(key) {
            Some(requirement) => {
                self.require_chain(get_parent_key(&pending.block.header), requirement)
            }
            None => self.evictable_weight += pending.get_weight(),
        }
        for digest in &pending.block.batch_digests {
            *self.batch_counts.entry(*digest).or_default() += 1;
        }
        self.blocks.insert(key, pending);
    }

    pub fn remove_block(&mut self, key: BlockKey) -> Option<PendingBlock> {
        let pending = self.blocks.remove(&key)?;
        if self.find_requirement(key).is_none() {
            self.evictable_weight -= pending.get_weight();
        }
        for digest in &pending.block.batch_digests {
            match self.batch_counts.get_mut(digest).expect("insertion counted the batch") {
                1 => drop(self.batch_counts.remove(digest)),
                count => *count -= 1,
            }
        }
        Some(pending)
    }

    /// Evicts the oldest blocks of the source with the greatest weight. Those up to `max_needed_height`
    /// are needed next, so they go last and highest first.
    pub fn evict_blocks(&mut self, max_weight: usize, max_needed_height: Height) {
        while self.evictable_weight > max_weight {
            let evictable =
                self.blocks.iter().filter(|(key, _)| !self.requirements.contains_key(key));
            let mut weights = BTreeMap::<NodeId, usize>::new();
            for (_, pending) in evictable.clone() {
                *weights.entry(pending.source).or_default() += pending.get_weight();
            }
            let evicted = evictable.max_by_key(|(_, pending)| {
                let height = pending.id.height.min(max_needed_height.next());
                (weights[&pending.source], pending.source, height, Reverse(pending.received_at))
            });
            self.remove_block(*evicted.expect("only evictable blocks have weight").0);
        }
    }

    pub fn remove_up_to(&mut self, height: Height) {
        while let Some((&key, _)) = self.blocks.first_key_value().filter(|(key, _)| key.0 <= height)
        {
            self.remove_block(key);
        }
        remove_below(&mut self.requirements, &(height.next(), Digest::ZERO));
    }
}
