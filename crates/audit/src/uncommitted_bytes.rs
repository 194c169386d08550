//! Bounds the memory that a source can fill with blocks that never commit.

use nuvale_types::limits::{MAX_BLOCK_BYTES, PIPELINE_WINDOW};
use nuvale_types::{Block, Epoch, Height, View};

/// Several times what a leader may propose under one justification.
pub(crate) const MAX_UNCOMMITTED_BYTES: usize = 4 * PIPELINE_WINDOW as usize * MAX_BLOCK_BYTES;

/// Counts the bytes since the last commit or new justification. Successive leader changes make an
/// uncommitted chain of any length, but each needs the signatures of a quorum.
#[derive(Default)]
pub(crate) struct UncommittedBytes {
    pub byte_count: usize,
    highest_justification: Option<(Epoch, View, Height)>,
}

impl UncommittedBytes {
    /// The signatures of `block` must be valid.
    pub fn record_justification(&mut self, Block { header, justification, .. }: &Block) {
        let rank =
            justification.as_ref().map(|_| (header.epoch, header.view, header.prepared.height));
        if rank > self.highest_justification {
            (self.byte_count, self.highest_justification) = (0, rank);
        }
    }

    /// Returns false if the sum exceeds `MAX_UNCOMMITTED_BYTES`.
    pub fn add_bytes(&mut self, byte_count: usize) -> bool {
        self.byte_count += byte_count;
        self.byte_count <= MAX_UNCOMMITTED_BYTES
    }
}

#[cfg(test)]
mod tests {
    use nuvale_execution::fixtures::ChainBuilder;
    use nuvale_types::fixtures::build_committee;

    use super::*;

    #[test]
    fn only_blocks_under_one_justification_exceed_the_limit() {
        let mut builder = ChainBuilder::new(build_committee(4, 1));
        builder.commit_batches(Vec::new());
        let mut block =
            Block::clone(&builder.commit_batches(Vec::new()).blocks[0].full_block.block);
        let mut counter = UncommittedBytes::default();
        let mut add_window = |block: &Block| {
            counter.record_justification(block);
            counter.add_bytes(PIPELINE_WINDOW as usize * MAX_BLOCK_BYTES)
        };
        for view in 0..20 {
            block.header.view = View(view);
            assert!(add_window(&block), "view {view}");
        }
        assert_eq!([(); 4].map(|()| add_window(&block)), [true, true, true, false]);
    }
}
