//! S3: the blocks that release 0.3.0 stored with a vote, and that its log may lack.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::{Epoch, Height};

use crate::{FullBlock, Recovered};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attachment {
    /// The log durably had a block of this height, in the epoch of `blocks`.
    pub logged_height: Height,
    /// In the order of the log.
    pub blocks: Vec<Arc<FullBlock>>,
}

impl Attachment {
    /// Skips bytes that are no attachment, which a host may have stored while it was compromised.
    pub fn decode_all(encoded: &[Vec<u8>]) -> Vec<Self> {
        encoded.iter().filter_map(|bytes| borsh::from_slice(bytes).ok()).collect()
    }

    fn find_durable_end(&self) -> Option<(Epoch, Height)> {
        Some((self.blocks.first()?.block.header.epoch, self.logged_height))
    }
}

impl Recovered {
    /// Adds and returns the blocks that a crash has kept from the log, each after its parent. `attachments`
    /// are oldest first. A log that lacks a block that was durable is old or empty (R4). It gets no block,
    /// and so stays recognizable.
    pub fn add_attached_blocks(&mut self, attachments: &[Attachment]) -> Vec<Arc<FullBlock>> {
        let (committee, tip) = (self.state.committee(), self.state.tip());
        let height = self.uncommitted_blocks.last().map_or(tip.height, |block| block.id.height);
        if attachments.last().and_then(Attachment::find_durable_end)
            > Some((committee.epoch(), height))
        {
            return Vec::new();
        }
        let uncommitted = self.uncommitted_blocks.iter().map(|block| block.id.digest);
        let mut digests: BTreeSet<_> = uncommitted.chain([tip.digest]).collect();
        // The counter file outlasts the wipe of a compromised host, so it is not trusted like the log.
        let is_unlogged = |block: &&Arc<FullBlock>| {
            digests.contains(&block.block.header.parent)
                && !digests.contains(&block.id.digest)
                && block.verify_signatures(committee).is_ok()
                && digests.insert(block.id.digest)
        };
        let blocks = attachments.iter().flat_map(|attachment| &attachment.blocks);
        let unlogged_blocks = Vec::from_iter(blocks.filter(is_unlogged).cloned());
        self.uncommitted_blocks.extend_from_slice(&unlogged_blocks);
        self.uncommitted_blocks.sort_by_key(|block| block.id.height);
        unlogged_blocks
    }
}
