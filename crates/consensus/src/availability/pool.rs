//! Verified batches: the uncommitted ones by source, and the most recently retired.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use nuvale_types::{Batch, Committee, Digest, NodeId};

use crate::Timestamp;

/// Twice an origin's credit, because a peer learns of a commit later than the origin may.
const MAX_SOURCE_BYTES: usize = 16 << 20;
const MAX_UNCOMMITTED_BYTES: usize = 192 << 20;
/// Committed batches stay available to peers that received the proposal before the batch, and useless
/// ones to the pending blocks that name them.
const MAX_RETIRED_BYTES: usize = 24 << 20;
/// The digests of older retired batches: several seconds' worth at any rate.
const MAX_EXPIRED_DIGESTS: usize = 16_384;
/// The memory that a batch occupies besides its encoding.
const BATCH_OVERHEAD_BYTES: usize = 512;

/// The account that a batch is charged to. The transport authenticates only `sender`, so a node that
/// names another one as the origin uses none of that node's allowances.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Source {
    pub sender: NodeId,
    pub origin: NodeId,
}

impl Source {
    /// An origin that is no node counts as the sender, which bounds the number of sources.
    pub fn new(sender: NodeId, batch: &Batch, committee: &Committee) -> Self {
        Self {
            sender,
            origin: committee.find_node(batch.header().origin).map_or(sender, |node| node.id),
        }
    }

    /// The batches that `node_id` has collected and delivered itself.
    pub fn from_origin(node_id: NodeId) -> Self {
        Self { sender: node_id, origin: node_id }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct PooledBatch {
    pub batch: Arc<Batch>,
    pub source: Source,
    pub arrived_at: Timestamp,
    arrival_index: u64,
    is_marked_as_needed: bool,
}

#[derive(Clone, Debug, Default)]
struct SourceQueue {
    by_arrival_index: BTreeMap<u64, Digest>,
    bytes: usize,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Pool {
    uncommitted: HashMap<Digest, PooledBatch>,
    /// No queue is empty.
    sources: BTreeMap<Source, SourceQueue>,
    arrival_count: u64,
    uncommitted_bytes: usize,
    retired: HashMap<Digest, Arc<Batch>>,
    retirement_order: VecDeque<Digest>,
    retired_bytes: usize,
    expired: HashSet<Digest>,
    expiry_order: VecDeque<Digest>,
}

fn get_memory_bytes(batch: &Batch) -> usize {
    batch.get_buffer_bytes() + BATCH_OVERHEAD_BYTES
}

impl Pool {
    pub fn exceeds_retired_limit(&self) -> bool {
        self.uncommitted_bytes() > MAX_RETIRED_BYTES
    }

    pub fn uncommitted_bytes(&self) -> usize {
        self.uncommitted_bytes
    }

    pub fn find_batch(&self, digest: &Digest) -> Option<&Arc<Batch>> {
        self.find_uncommitted(digest)
            .map(|pooled| &pooled.batch)
            .or_else(|| self.retired.get(digest))
    }

    pub fn find_uncommitted(&self, digest: &Digest) -> Option<&PooledBatch> {
        self.uncommitted.get(digest)
    }

    /// Returns the uncommitted batch, unless an earlier call has.
    pub fn mark_as_needed(&mut self, digest: &Digest) -> Option<&PooledBatch> {
        let pooled = self.uncommitted.get_mut(digest)?;
        (!std::mem::replace(&mut pooled.is_marked_as_needed, true)).then_some(pooled)
    }

    /// Whether the batch was retired and has left the pool since. It is true only once.
    pub fn take_expired(&mut self, digest: &Digest) -> bool {
        self.expired.remove(digest)
    }

    pub fn iter_sources(&self) -> impl Iterator<Item = Source> {
        self.sources.keys().copied()
    }

    /// The uncommitted batches of `source`, oldest first.
    pub fn iter_source(&self, source: Source) -> impl Iterator<Item = &PooledBatch> {
        let queue = self.sources.get(&source).into_iter();
        queue
            .flat_map(|queue| queue.by_arrival_index.values())
            .map(|digest| &self.uncommitted[digest])
    }

    /// Returns the batches that it has evicted: the oldest of a source that is over its limit, then
    /// those of the largest sender. A block that names one later makes this node fetch it again.
    pub fn insert(
        &mut self,
        source: Source,
        batch: Arc<Batch>,
        now: Timestamp,
    ) -> Vec<PooledBatch> {
        if self.uncommitted.contains_key(&batch.digest()) {
            return Vec::new();
        }
        let (bytes, arrival_index) = (get_memory_bytes(&batch), self.arrival_count);
        let queue = self.sources.entry(source).or_default();
        queue.by_arrival_index.insert(arrival_index, batch.digest());
        queue.bytes += bytes;
        self.uncommitted_bytes += bytes;
        self.arrival_count += 1;
        self.uncommitted.insert(
            batch.digest(),
            PooledBatch {
                batch,
                source,
                arrived_at: now,
                arrival_index,
                is_marked_as_needed: false,
            },
        );
        std::iter::from_fn(|| self.evict_batch(source)).collect()
    }

    fn evict_batch(&mut self, newest_source: Source) -> Option<PooledBatch> {
        let over_limit =
            self.sources.get(&newest_source).filter(|queue| queue.bytes > MAX_SOURCE_BYTES);
        let queue = over_limit.or_else(|| {
            let is_full = self.uncommitted_bytes > MAX_UNCOMMITTED_BYTES;
            is_full.then(|| self.find_largest_queue())?
        })?;
        let oldest = *queue.by_arrival_index.values().next().expect("no queue is empty");
        self.remove(&oldest)
    }

    /// The largest queue of the sender with the most bytes, which gains nothing by naming many origins.
    fn find_largest_queue(&self) -> Option<&SourceQueue> {
        let mut sender_bytes = BTreeMap::<NodeId, usize>::new();
        for (source, queue) in &self.sources {
            *sender_bytes.entry(source.sender).or_default() += queue.bytes;
        }
        let largest = self
            .sources
            .iter()
            .max_by_key(|(source, queue)| (sender_bytes[&source.sender], queue.bytes));
        largest.map(|(_, queue)| queue)
    }

    pub fn remove(&mut self, digest: &Digest) -> Option<PooledBatch> {
        let pooled = self.uncommitted.remove(digest)?;
        let bytes = get_memory_bytes(&pooled.batch);
        self.uncommitted_bytes -= bytes;
        let queue = self.sources.get_mut(&pooled.source).expect("insertion created the queue");
        queue.by_arrival_index.remove(&pooled.arrival_index);
        queue.bytes -= bytes;
        if queue.by_arrival_index.is_empty() {
            self.sources.remove(&pooled.source);
        }
        Some(pooled)
    }

    /// Keeps `batches` available to blocks and peers, and no longer to the proposer.
    pub fn retire_batches(&mut self, batches: &[Arc<Batch>]) {
        for batch in batches {
            self.remove(&batch.digest());
            if self.retired.insert(batch.digest(), batch.clone()).is_none() {
                self.retirement_order.push_back(batch.digest());
                self.retired_bytes += get_memory_bytes(batch);
            }
        }
        while self.retired_bytes > MAX_RETIRED_BYTES {
            let digest = self.retirement_order.pop_front().expect("bytes are counted for batches");
            let oldest = self.retired.remove(&digest).expect("each listed batch is stored");
            self.retired_bytes -= get_memory_bytes(&oldest);
            if self.expiry_order.len() == MAX_EXPIRED_DIGESTS {
                self.expired.remove(&self.expiry_order.pop_front().expect("the limit is above 0"));
            }
            self.expired.insert(digest);
            self.expiry_order.push_back(digest);
        }
    }
}
