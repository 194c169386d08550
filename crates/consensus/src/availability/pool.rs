//! Verified batches: the uncommitted ones in order of arrival, and the most recently committed.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use nuvale_execution::ExecutedBlock;
use nuvale_types::{Batch, Digest, NodeId};

use crate::Timestamp;

const MAX_UNCOMMITTED_BYTES: usize = 192 << 20;
/// Committed batches stay available to peers that received the proposal before the batch.
const MAX_COMMITTED_BYTES: usize = 24 << 20;
/// The memory that a batch occupies besides its encoding.
const BATCH_OVERHEAD_BYTES: usize = 512;

/// An origin may have this many skipped bytes committed at once...
const SKIPPED_BURST_BYTES: f64 = 256e6;
/// ...and earns this many more per second...
const SKIPPED_BYTES_PER_SECOND: f64 = 250e3;
/// ...and this many more per appended byte, which is above what any retry storm needs.
const SKIPPED_BYTES_PER_APPENDED_BYTE: f64 = 2.0;

/// Orders batches by arrival.
pub(crate) type ArrivalIndex = u64;

#[derive(Clone, Debug)]
pub(crate) struct PooledBatch {
    pub batch: Arc<Batch>,
    /// The peer that delivered the batch, or this node.
    pub sender: NodeId,
    pub arrived_at: Timestamp,
    /// When this node sent the batch to all nodes.
    pub relayed_at: Option<Timestamp>,
}

/// Skipped bytes that are not yet paid for.
#[derive(Clone, Copy, Debug, Default)]
struct SkipDebt {
    bytes: f64,
    updated_at: Timestamp,
}

impl SkipDebt {
    fn get_bytes(&self, now: Timestamp) -> f64 {
        let elapsed: Duration = now - self.updated_at;
        (self.bytes - elapsed.as_secs_f64() * SKIPPED_BYTES_PER_SECOND).max(0.0)
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Pool {
    uncommitted: BTreeMap<ArrivalIndex, PooledBatch>,
    arrival_indexes: HashMap<Digest, ArrivalIndex>,
    next_arrival_index: ArrivalIndex,
    uncommitted_bytes: usize,
    bytes_by_sender: BTreeMap<NodeId, usize>,
    committed: HashMap<Digest, Arc<Batch>>,
    commit_order: VecDeque<Digest>,
    committed_bytes: usize,
    /// By sender and origin, because only the sender is authenticated.
    skip_debts: BTreeMap<(NodeId, NodeId), SkipDebt>,
}

fn get_memory_bytes(batch: &Batch) -> usize {
    batch.encoded().len() + BATCH_OVERHEAD_BYTES
}

impl Pool {
    pub fn uncommitted_bytes(&self) -> usize {
        self.uncommitted_bytes
    }

    pub fn find_batch(&self, digest: &Digest) -> Option<&Arc<Batch>> {
        self.find_uncommitted(digest)
            .map(|pooled| &pooled.batch)
            .or_else(|| self.committed.get(digest))
    }

    pub fn find_uncommitted(&self, digest: &Digest) -> Option<&PooledBatch> {
        self.uncommitted.get(self.arrival_indexes.get(digest)?)
    }

    /// The uncommitted batches from `first_index` on, oldest first.
    pub fn iter_from(
        &self,
        first_index: ArrivalIndex,
    ) -> impl Iterator<Item = (ArrivalIndex, &PooledBatch)> {
        self.uncommitted.range(first_index..).map(|(index, pooled)| (*index, pooled))
    }

    pub fn mark_relayed(&mut self, index: ArrivalIndex, now: Timestamp) {
        if let Some(pooled) = self.uncommitted.get_mut(&index) {
            pooled.relayed_at = Some(now);
        }
    }

    pub fn is_over_skip_quota(&self, sender: NodeId, origin: NodeId, now: Timestamp) -> bool {
        self.skip_debts
            .get(&(sender, origin))
            .is_some_and(|debt| debt.get_bytes(now) > SKIPPED_BURST_BYTES)
    }

    /// When full, evicts the oldest batches of the sender that has the most bytes.
    pub fn insert(&mut self, pooled: PooledBatch) {
        if self.find_batch(&pooled.batch.digest()).is_some() {
            return;
        }
        let bytes = get_memory_bytes(&pooled.batch);
        self.uncommitted_bytes += bytes;
        *self.bytes_by_sender.entry(pooled.sender).or_default() += bytes;
        self.arrival_indexes.insert(pooled.batch.digest(), self.next_arrival_index);
        self.uncommitted.insert(self.next_arrival_index, pooled);
        self.next_arrival_index += 1;

        while self.uncommitted_bytes > MAX_UNCOMMITTED_BYTES {
            let largest = self
                .bytes_by_sender
                .iter()
                .max_by_key(|(_, bytes)| **bytes)
                .map(|(sender, _)| *sender);
            let oldest = self.uncommitted.values().find(|pooled| Some(pooled.sender) == largest);
            let digest = oldest.expect("the largest sender has a batch").batch.digest();
            self.remove(&digest);
        }
    }

    pub fn remove(&mut self, digest: &Digest) -> Option<PooledBatch> {
        let pooled = self.uncommitted.remove(&self.arrival_indexes.remove(digest)?)?;
        let bytes = get_memory_bytes(&pooled.batch);
        self.uncommitted_bytes -= bytes;
        *self.bytes_by_sender.get_mut(&pooled.sender).expect("insertion counted the sender") -=
            bytes;
        Some(pooled)
    }

    pub fn commit_block(&mut self, block: &ExecutedBlock, now: Timestamp) {
        let batches = &block.full_block.batches;
        let mut appended_bytes = vec![0; batches.len()];
        for (appended, (_, submission)) in
            block.execution.appended.iter().zip(block.iter_appended())
        {
            appended_bytes[appended.batch_index] += submission.encoded().len();
        }
        for (batch, appended_bytes) in batches.iter().zip(appended_bytes) {
            if let Some(pooled) = self.remove(&batch.digest()) {
                let skipped_bytes = (batch.encoded().len() - appended_bytes) as f64;
                let debt =
                    self.skip_debts.entry((pooled.sender, batch.header().origin)).or_default();
                let credit = SKIPPED_BYTES_PER_APPENDED_BYTE * appended_bytes as f64;
                *debt = SkipDebt {
                    bytes: debt.get_bytes(now) + skipped_bytes - credit,
                    updated_at: now,
                };
            }
            if self.committed.insert(batch.digest(), batch.clone()).is_none() {
                self.commit_order.push_back(batch.digest());
                self.committed_bytes += get_memory_bytes(batch);
            }
        }
        while self.committed_bytes > MAX_COMMITTED_BYTES {
            let oldest =
                self.commit_order.pop_front().and_then(|digest| self.committed.remove(&digest));
            self.committed_bytes -=
                get_memory_bytes(&oldest.expect("bytes are counted for stored batches"));
        }
    }
}
