//! The blocks of all reports by digest. A digest that a certificate leads to authenticates the header
//! and the batches, whoever reported them. It covers no signature.

use std::collections::BTreeMap;
use std::sync::Arc;

use nuvale_execution::{FullBlock, check_justification_kind};
use nuvale_types::{Block, BlockRef, Committee, Digest, Height, NodeId};

use super::{RebuildError, Survivors};

/// A block as one survivor reports it.
pub(super) type ReportedCopy = (NodeId, Arc<FullBlock>);

#[derive(Debug, Default)]
pub(super) struct ReportedBlocks {
    blocks: BTreeMap<Digest, Arc<Block>>,
    /// The blocks that some report has with their batches.
    copies: BTreeMap<(Height, Digest), Vec<ReportedCopy>>,
}

impl ReportedBlocks {
    pub fn new(survivors: &Survivors) -> Result<Self, RebuildError> {
        let mut reported = Self::default();
        for (&node_id, survivor) in survivors {
            for block in &survivor.recent_blocks {
                reported.blocks.insert(block.header.compute_digest(), block.clone());
            }
            for full_block in &survivor.uncommitted_blocks {
                let (height, digest) = (full_block.id.height, full_block.id.digest);
                let result = full_block.check_batch_list();
                result.map_err(|error| RebuildError::InvalidBlock { node_id, height, error })?;
                reported.blocks.insert(digest, full_block.block.clone());
                let copies = reported.copies.entry((height, digest)).or_default();
                copies.push((node_id, full_block.clone()));
            }
        }
        Ok(reported)
    }

    /// Only the header of the result is authentic.
    pub fn find_block(&self, digest: Digest) -> Option<&Block> {
        self.blocks.get(&digest).map(|block| &**block)
    }

    /// The copies of each block, lowest first.
    pub fn iter_copies(&self) -> impl Iterator<Item = &[ReportedCopy]> {
        self.copies.values().map(Vec::as_slice)
    }

    /// The height and digest of `top` and of its ancestors, as far as the reports link them.
    pub fn iter_ancestors(&self, top: BlockRef) -> impl Iterator<Item = (Height, Digest)> {
        std::iter::successors(Some((top.height, top.digest)), |(height, digest)| {
            Some((Height(height.0.checked_sub(1)?), self.find_block(*digest)?.header.parent))
        })
    }

    /// `top` and its ancestors above `floor`, lowest first, as far as the reports have their batches.
    pub fn list_chain(&self, top: BlockRef, floor: Height) -> Vec<Arc<FullBlock>> {
        self.list_accepted_chain(top, floor, |_| true)
    }

    /// The blocks from the child of `base` up to `top`, if the reports have all with their batches.
    pub fn find_chain_between(&self, base: BlockRef, top: BlockRef) -> Option<Vec<Arc<FullBlock>>> {
        let chain = self.list_chain(top, base.height);
        let parent = chain.first().map_or(top.digest, |first| first.block.header.parent);
        (parent == base.digest).then_some(chain)
    }

    /// Like [`ReportedBlocks::list_chain`], with the signatures that a node needs to accept each.
    pub fn list_signed_chain(
        &self,
        top: BlockRef,
        floor: Height,
        committee: &Committee,
    ) -> Vec<Arc<FullBlock>> {
        self.list_accepted_chain(top, floor, |copy| {
            let parent = self.find_block(copy.block.header.parent).map(|parent| &parent.header);
            (parent.is_some() || copy.id.height == Height(1))
                && check_justification_kind(&copy.block, parent).is_ok()
                && copy.verify_signatures(committee).is_ok()
        })
    }

    fn list_accepted_chain(
        &self,
        top: BlockRef,
        floor: Height,
        is_accepted: impl Fn(&FullBlock) -> bool,
    ) -> Vec<Arc<FullBlock>> {
        let find_copy = |key| {
            let mut copies = self.copies.get(&key)?.iter().map(|(_, copy)| copy);
            copies.find(|copy| is_accepted(copy)).cloned()
        };
        let keys = self.iter_ancestors(top).take_while(|(height, _)| *height > floor);
        let mut chain: Vec<_> = keys.map_while(find_copy).collect();
        chain.reverse();
        chain
    }
}
