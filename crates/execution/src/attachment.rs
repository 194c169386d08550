//! S3: the blocks that the enclave stores with a vote, so that the vote need not wait for the log.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::{Digest, Epoch, Height};

use crate::{FullBlock, Recovered};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attachment {
    /// The log durably had a block of this height, in the epoch of `blocks`.
    pub logged_height: Height,
    /// In the order of the log.
    pub blocks: Vec<Arc<FullBlock>>,
}

impl Attachment {
    pub fn decode_all(encoded: &[Vec<u8>]) -> io::Result<Vec<Self>> {
        encoded.iter().map(|bytes| borsh::from_slice(bytes)).collect()
    }

    /// The blocks that a crash has kept from a log that has `logged_digests` and reaches `log_end`.
    /// `attachments` are oldest first. A log that lacks a block that was durable is old or empty (R4).
    /// It gets no block, and so stays recognizable.
    pub fn select_unlogged_blocks(
        attachments: &[Self],
        log_end: (Epoch, Height),
        mut logged_digests: BTreeSet<Digest>,
    ) -> Vec<Arc<FullBlock>> {
        let find_durable_end =
            |newest: &Self| Some((newest.blocks.first()?.block.header.epoch, newest.logged_height));
        if attachments.last().and_then(find_durable_end) > Some(log_end) {
            return Vec::new();
        }
        let blocks = attachments.iter().flat_map(|attachment| &attachment.blocks);
        blocks
            .filter(|block| {
                logged_digests.contains(&block.block.header.parent)
                    && logged_digests.insert(block.id.digest)
            })
            .cloned()
            .collect()
    }
}

impl Recovered {
    pub fn add_attached_blocks(&mut self, attachments: &[Attachment]) {
        let (epoch, tip) = (self.state.committee().epoch(), self.state.tip());
        let height = self.uncommitted_blocks.last().map_or(tip.height, |block| block.id.height);
        let recent = self.recent_blocks.iter().map(|block| block.header.compute_digest());
        let uncommitted = self.uncommitted_blocks.iter().map(|block| block.id.digest);
        let digests = recent.chain(uncommitted).chain([tip.digest]).collect();
        self.unlogged_blocks =
            Attachment::select_unlogged_blocks(attachments, (epoch, height), digests);
        self.unlogged_blocks.retain(|block| block.id.height > tip.height);
        self.uncommitted_blocks.extend_from_slice(&self.unlogged_blocks);
        self.uncommitted_blocks.sort_by_key(|block| block.id.height);
    }
}
