//! Holds a peer's batches of the next epoch until this node can verify them.

use std::sync::Arc;

use nuvale_types::{Batch, Epoch, NodeId};

/// Many commit latencies' worth of one peer's batches. Consensus fetches any that are dropped.
const MAX_BYTES: usize = 4 << 20;
const MAX_BATCH_COUNT: usize = 256;

#[derive(Default)]
pub struct EarlyBatches {
    /// Each with its authenticated sender.
    batches: Vec<(NodeId, Arc<Batch>)>,
    byte_count: usize,
}

impl EarlyBatches {
    pub fn push(&mut self, sender: NodeId, batch: Arc<Batch>) {
        if self.batches.len() < MAX_BATCH_COUNT && self.byte_count < MAX_BYTES {
            self.byte_count += batch.encoded().len();
            self.batches.push((sender, batch));
        }
    }

    /// Once `epoch` has reached that of the oldest batch, returns those of `epoch` and drops the rest.
    pub fn take_due(&mut self, epoch: Epoch) -> Vec<(NodeId, Arc<Batch>)> {
        if self.batches.first().is_none_or(|(_, oldest)| oldest.header().epoch > epoch) {
            return Vec::new();
        }
        let mut batches = std::mem::take(self).batches;
        batches.retain(|(_, batch)| batch.header().epoch == epoch);
        batches
    }
}
