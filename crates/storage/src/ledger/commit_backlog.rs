//! Hands the committed blocks with envelopes to an index, so that the committer reads no payload.

use std::sync::Arc;

use nuvale_execution::ExecutedBlock;
use nuvale_types::{Checkpoint, Digest, EnvelopeFormat};
use parking_lot::Mutex;

struct QueuedBlocks {
    blocks: Vec<Arc<ExecutedBlock>>,
    batch_bytes: usize,
    /// Of the ledger. The root is unknown until the first commit.
    checkpoint: Checkpoint,
    format: EnvelopeFormat,
}

/// Its lock is held only briefly, because the committer takes it.
pub(super) struct CommitBacklog(Mutex<QueuedBlocks>);

impl CommitBacklog {
    pub fn new(size: u64, format: EnvelopeFormat) -> Self {
        let checkpoint = Checkpoint { size, root: Digest::ZERO };
        Self(Mutex::new(QueuedBlocks { blocks: Vec::new(), batch_bytes: 0, checkpoint, format }))
    }

    pub fn get_format(&self) -> EnvelopeFormat {
        self.0.lock().format
    }

    /// `checkpoint` and `format` follow `blocks`. Returns the length of the backlog's batches.
    pub fn queue_blocks(
        &self,
        blocks: &[&Arc<ExecutedBlock>],
        checkpoint: Checkpoint,
        format: EnvelopeFormat,
    ) -> usize {
        let mut queued = self.0.lock();
        for &block in blocks {
            queued.batch_bytes += block.full_block.get_batch_bytes();
            queued.blocks.push(block.clone());
        }
        (queued.checkpoint, queued.format) = (checkpoint, format);
        queued.batch_bytes
    }

    /// Also returns the checkpoint and the format that follow the blocks.
    pub fn take_blocks(&self) -> (Vec<Arc<ExecutedBlock>>, Checkpoint, EnvelopeFormat) {
        let mut queued = self.0.lock();
        queued.batch_bytes = 0;
        (std::mem::take(&mut queued.blocks), queued.checkpoint, queued.format)
    }
}
