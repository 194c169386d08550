//! Rule S2: what makes a block valid, for the replica, the replay, the audit and the rebuild (C6).
//!
//! There are two sets of rules. [`validate_block`] binds every block, committed history included,
//! so it can gain only a rule that every ledger of an earlier version passes.
//! [`check_vote_rules`] binds only the blocks that a node is about to vote for, and new rules go
//! there.
//!
//! Neither verifies a signature. Each caller does that where it is cheapest: on arrival, on a thread
//! pool, or with [`FullBlock::verify_signatures`].

use std::sync::Arc;

use nuvale_types::limits::{MAX_BLOCK_BATCHES, MAX_BLOCK_BYTES};
use nuvale_types::{
    Batch, Block, BlockRef, Committee, ControlRecord, Digest, EpochChain, Header, Height,
    Justification, VerifiedBatch, VerifyError,
};

use crate::{CommittedState, ExecutedBlock, Execution, FullBlock, KeyTable, SkipRule};

/// The chain that a block extends.
pub struct Ancestry<'chain> {
    pub state: &'chain CommittedState,
    /// The block's ancestors above the committed tip, parent first.
    pub uncommitted: Vec<&'chain ExecutedBlock>,
    /// Finds the block with this height and digest, if it is at or below the committed tip.
    pub find_committed: &'chain dyn Fn(Height, Digest) -> Option<&'chain Block>,
    /// Whether a verified commit certificate covers the block. Its voters have then compared it with
    /// its ancestors, so it stays valid if `find_committed` lacks one, as after a snapshot.
    pub is_certified: bool,
    /// I4: the table of `state`, with which the block's skip list is compared with I3. Without one, execution
    /// follows the list, which is safe only for a block that an honest node has checked.
    pub key_table: Option<&'chain KeyTable>,
}

impl<'chain> Ancestry<'chain> {
    fn get_parent(&self) -> BlockRef {
        let Some(parent) = self.uncommitted.first() else { return self.state.tip() };
        let id = parent.full_block.id;
        BlockRef { height: id.height, digest: id.digest, checkpoint: parent.execution.checkpoint }
    }

    /// The ancestors, parent first, down to height 1 or to the first one that is unknown.
    pub fn iter_blocks(&self) -> impl Iterator<Item = &'chain Block> {
        let (tip, find_committed) = (self.state.tip(), self.find_committed);
        let committed =
            std::iter::successors(find_committed(tip.height, tip.digest), move |child| {
                find_committed(Height(child.header.height.0 - 1), child.header.parent)
            });
        self.uncommitted.iter().map(|ancestor| &*ancestor.full_block.block).chain(committed)
    }

    /// Returns `None` for an unknown ancestor of a certified block.
    fn find_header(&self, height: Height) -> Result<Option<&'chain Header>, VerifyError> {
        match self.iter_blocks().find(|ancestor| ancestor.header.height == height) {
            None if !self.is_certified => Err(VerifyError::UnknownAncestor(height)),
            ancestor => Ok(ancestor.map(|ancestor| &ancestor.header)),
        }
    }
}

/// S2: checks the rules that every block of the ledger obeys, and executes the block.
pub fn validate_block(
    ancestry: &Ancestry<'_>,
    full_block: Arc<FullBlock>,
) -> Result<Arc<ExecutedBlock>, VerifyError> {
    validate_executed_block(ancestry, full_block, None)
}

/// Like [`validate_block`], for a leader that has `execution` from building the block.
pub fn validate_executed_block(
    ancestry: &Ancestry<'_>,
    full_block: Arc<FullBlock>,
    execution: Option<Execution>,
) -> Result<Arc<ExecutedBlock>, VerifyError> {
    full_block.validate_content(ancestry.state.committee())?;
    let (header, parent) = (&full_block.block.header, ancestry.get_parent());
    if (header.height, header.parent) != (parent.height.next(), parent.digest) {
        return Err(VerifyError::InvalidBlock("the height or parent does not continue the chain"));
    }
    if !is_prepared_valid(ancestry, &full_block.block, parent)? {
        return Err(VerifyError::InvalidBlock("prepared does not follow from the parent"));
    }
    let executions: Vec<_> = ancestry.uncommitted.iter().map(|block| &block.execution).collect();
    let skip_list = &full_block.block.skipped_submissions;
    let skip_rule = ancestry.key_table.map_or(SkipRule::Listed(skip_list), SkipRule::Checked);
    let execution = execution.unwrap_or_else(|| {
        ancestry.state.execute_with_rule(&executions, &full_block.batches, skip_rule)
    });
    if execution.skipped_submissions != *skip_list {
        return Err(VerifyError::WrongSkipList);
    }
    if execution.checkpoint != header.checkpoint {
        return Err(VerifyError::InvalidBlock("execution does not give the header's checkpoint"));
    }
    execution.close_state.check_header(header)?;
    Ok(Arc::new(ExecutedBlock { full_block, execution }))
}

/// S2: checks the rules that bind new votes only, on a block that has passed [`validate_block`].
/// A node keeps a block that fails them, and commits it if a certificate covers it.
pub fn check_vote_rules(ancestry: &Ancestry<'_>, block: &ExecutedBlock) -> Result<(), VerifyError> {
    let check_batch = |batch: &Arc<Batch>| check_batch_vote_rules(ancestry.state.epochs(), batch);
    block.full_block.batches.iter().try_for_each(check_batch)
}

/// The part of [`check_vote_rules`] that a batch alone decides. No block may propose a batch that
/// fails it.
pub fn check_batch_vote_rules(epochs: &EpochChain, batch: &Batch) -> Result<(), VerifyError> {
    for record in &batch.header().control_records {
        if let ControlRecord::Configuration(record) = record {
            epochs.check_identities(&record.change.configuration)?;
        }
    }
    Ok(())
}

/// Compares `prepared` and the kind of its justification with the block's ancestors.
fn is_prepared_valid(
    ancestry: &Ancestry<'_>,
    block: &Block,
    parent: BlockRef,
) -> Result<bool, VerifyError> {
    let header = &block.header;
    if header.is_recovery() {
        return Ok(header.prepared == parent);
    }
    if parent.height == Height(0) {
        return check_justification_kind(block, None).map(|()| header.prepared == parent);
    }
    let Some(previous) = ancestry.find_header(parent.height)? else { return Ok(true) };
    check_justification_kind(block, Some(previous))?;
    Ok(match block.justification {
        _ if previous.is_recovery() => false,
        None => true,
        Some(Justification::ViewStarts(_)) => {
            previous.view < header.view && header.prepared == parent
        }
        Some(Justification::Votes(_)) => {
            previous.prepared.height < header.prepared.height
                && (ancestry.find_header(header.prepared.height)?)
                    .is_none_or(|ancestor| ancestor.compute_ref() == header.prepared)
        }
    })
}

/// The part of [`validate_block`] that a header's digest does not decide: whether the block has the
/// justification that its header needs. `parent` is `None` for the epoch's genesis block.
pub fn check_justification_kind(block: &Block, parent: Option<&Header>) -> Result<(), VerifyError> {
    let header = &block.header;
    let is_expected =
        match (parent.filter(|parent| parent.view == header.view), &block.justification) {
            (None, Some(Justification::ViewStarts(_))) => true,
            (Some(parent), Some(Justification::Votes(_))) => parent.prepared != header.prepared,
            (Some(parent), None) => parent.prepared == header.prepared,
            _ => false,
        };
    let error = VerifyError::InvalidBlock("the justification does not match the view and prepared");
    is_expected.then_some(()).ok_or(error)
}

/// Verifies the signatures that the header's digest does not determine.
pub fn verify_block_signatures(block: &Block, committee: &Committee) -> Result<(), VerifyError> {
    block.verify_proposal(committee)?;
    block.justification.iter().try_for_each(|signers| signers.verify(&block.header, committee))
}

impl FullBlock {
    /// The part of [`validate_block`] that needs no other block.
    pub fn validate_content(&self, committee: &Committee) -> Result<(), VerifyError> {
        let block = &*self.block;
        if block.header.is_recovery() {
            return self.validate_recovery_content();
        }
        block.header.validate(committee)?;
        VerifyError::check_limit("the batch count", self.batches.len(), MAX_BLOCK_BATCHES)?;
        VerifyError::check_limit("the block's length", self.get_batch_bytes(), MAX_BLOCK_BYTES)?;
        self.check_batch_list()?;
        block.justification.iter().try_for_each(|signers| signers.validate_signers(committee))
    }

    /// C5: operators sign this block's certificate, and no node signs anything in it.
    fn validate_recovery_content(&self) -> Result<(), VerifyError> {
        match &self.batches[..] {
            [batch]
                if batch.submissions().is_empty()
                    && *self.block == Block::from_recovery_header(self.block.header, batch) =>
            {
                self.check_batch_list()
            }
            _ => Err(VerifyError::InvalidBlock("view 0 has only recovery blocks")),
        }
    }

    /// Checks that the header names exactly the block's batches.
    pub fn check_batch_list(&self) -> Result<(), VerifyError> {
        let Block { header, batch_digests, .. } = &*self.block;
        let is_match =
            self.batches.iter().map(|batch| batch.digest()).eq(batch_digests.iter().copied())
                && header.batch_list_digest == self.block.compute_batch_list_digest();
        let error = VerifyError::InvalidBlock("the batches do not match the header");
        is_match.then_some(()).ok_or(error)
    }

    /// Verifies the signatures of the leader, of the justification and in the batches.
    pub fn verify_signatures(&self, committee: &Committee) -> Result<(), VerifyError> {
        verify_block_signatures(&self.block, committee)?;
        VerifiedBatch::verify_all(self.batches.clone(), committee).map(drop)
    }
}
