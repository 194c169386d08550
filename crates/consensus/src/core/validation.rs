//! Admits blocks and validates them (S2).

use std::sync::Arc;

use nuvale_execution::{ExecutedBlock, FullBlock, LogRecord, check_justification_kind};
use nuvale_types::{
    Batch, Block, BlockId, Certificate, Digest, Height, Justification, VerifiedCertificate,
    VerifyError,
};

use super::{
    BlockKey, Chain, Core, PendingBlock, Requirement, get_key, get_parent_key, get_ref_key,
};
use crate::output::Outbox;

/// A block that has passed S2 and is in the log.
#[derive(Debug)]
pub(crate) struct ValidatedBlock {
    pub full_block: Arc<FullBlock>,
    /// Whether the log had the block before this start.
    pub is_replayed: bool,
    /// S4: the commit certificate that the block's justification also is.
    pub certificate: Option<VerifiedCertificate>,
}

impl Core {
    /// Verifies the proposal signature. Returns `None` if the block is known.
    pub fn verify_proposal(&self, block: &Block) -> Result<Option<BlockId>, VerifyError> {
        if self.chain.find_block(get_key(block.header.compute_id())).is_some() {
            return Ok(None);
        }
        let id = block.verify_proposal(&self.config.committee)?;
        if let Some(justification) = &block.justification {
            justification.validate_signers(&self.config.committee)?;
        }
        Ok(Some(id))
    }

    pub fn insert_pending_block(&mut self, block: PendingBlock) {
        self.chain.insert_pending(block);
    }

    /// Keeps a replayed block that forks below the committed tip, because a report still needs it if
    /// it is the last vote (V2). One that continues the tip stays pending until an ancestor's repair (R5).
    pub fn discard_pending_block(&mut self, id: BlockId) {
        let (_, root) = self.chain.list_pending_chain(get_key(id));
        if self.chain.find_extendable(root).is_none() {
            self.chain.discard_pending(get_key(id));
        }
    }

    /// Validates the first valid block after `cursor` whose parent and batches are present, and moves
    /// `cursor` to it. Invalid blocks on the way are dropped. So is one with a useless batch, unless
    /// the log has it already or it is at most at `recovered_height`, in the chain that the operators have rebuilt (C5).
    pub fn validate_next_block<'pool>(
        &mut self,
        cursor: &mut BlockKey,
        find_batch: impl Fn(&Digest) -> Option<&'pool Arc<Batch>>,
        recovered_height: Option<Height>,
        outbox: &mut Outbox,
    ) -> Option<ValidatedBlock> {
        loop {
            let pending =
                self.chain.find_next_connected(*cursor).filter(|_| !self.log.is_full())?;
            *cursor = get_key(pending.id);
            let digests = pending.block.batch_digests.iter();
            let batches = match &pending.logged {
                Some(full_block) => Some(full_block.batches.clone()),
                None => digests.map(|digest| find_batch(digest).cloned()).collect(),
            };
            let Some(batches) = batches else { continue };
            let pending = self.chain.remove_pending(*cursor).expect("the block is pending");
            let full_block =
                Arc::new(FullBlock { id: pending.id, block: pending.block.clone(), batches });
            let is_replayed = pending.logged.is_some();
            let is_exempt = is_replayed || Some(pending.id.height) <= recovered_height;
            match self.accept_block(full_block, is_replayed, is_exempt, outbox) {
                Ok(validated) => return Some(validated),
                // R5: the node may have voted for a logged block, which waits for its ancestor's repair.
                Err(VerifyError::UnknownAncestor(_)) if is_replayed => {
                    self.chain.insert_pending(pending)
                }
                Err(error) => {
                    tracing::warn!(source = %pending.source, block = ?pending.id, %error, "refused a block");
                    self.chain.record_refusal(*cursor, pending.received_at);
                }
            }
        }
    }

    /// C5: validates a block of a recovery plan whose parent is extendable.
    pub fn validate_carried_block(
        &mut self,
        full_block: Arc<FullBlock>,
        outbox: &mut Outbox,
    ) -> Result<ValidatedBlock, VerifyError> {
        full_block.verify_signatures(&self.config.committee)?;
        self.chain.remove_pending(get_key(full_block.id));
        self.accept_block(full_block, false, true, outbox)
    }

    /// S2. The signatures of the leader and in the batches are verified. `is_exempt` allows a useless batch,
    /// and a skip list that differs from I3. Any other block is checked here, before the log: a logged block can
    /// become a view's base without an honest vote (I4).
    ///
    /// The execution is last, because a short block can name megabytes of batches. A leader can make it fail
    /// once per view.
    pub(super) fn accept_block(
        &mut self,
        full_block: Arc<FullBlock>,
        is_replayed: bool,
        is_exempt: bool,
        outbox: &mut Outbox,
    ) -> Result<ValidatedBlock, VerifyError> {
        let (id, key) = (full_block.id, get_key(full_block.id));
        // A quorum has logged a certified chain. The certified height alone would also exempt a losing fork.
        let is_exempt = |chain: &Chain| {
            is_exempt
                || chain.find_requirement(key) == Some(Requirement::Certified)
                || chain.is_linked_to_certificate(key)
        };
        if self.chain.is_discredited(id) && !is_exempt(&self.chain) {
            return Err(VerifyError::InvalidBlock("its leader has proposed an invalid block"));
        }
        let certificate = self.verify_justification(&full_block.block)?;
        let own = self.proposed_execution.take_if(|(own_id, _)| *own_id == id);
        let executed = (self.chain)
            .validate_block(full_block.clone(), own.map(|(_, execution)| execution), || {
                is_exempt(&self.chain)
            })
            .and_then(|executed| match executed.execution.useless_batch_index {
                Some(index) if !is_exempt(&self.chain) => {
                    Err(VerifyError::UselessBatch(full_block.batches[index].digest()))
                }
                _ => Ok(executed),
            })
            .inspect_err(|error| {
                if self.is_leader_at_fault(&full_block, error) {
                    self.chain.record_invalid_block(id);
                }
            })?;
        match is_replayed {
            true => self.chain.insert_validated(executed),
            false => self.append_block(executed, outbox),
        }
        Ok(ValidatedBlock { full_block, is_replayed, certificate })
    }

    /// Whether the signed header alone causes `error`. Any node that serves a block can change its justification.
    fn is_leader_at_fault(&self, full_block: &FullBlock, error: &VerifyError) -> bool {
        let parent = self.chain.find_valid_block(get_parent_key(&full_block.block.header));
        !matches!(error, VerifyError::UnknownAncestor(_) | VerifyError::UnknownKeyWindow)
            && full_block.validate_content(&self.config.committee).is_ok()
            && check_justification_kind(&full_block.block, parent.map(|it| &it.header)).is_ok()
    }

    pub fn restore_committed_block(&mut self, block: Arc<Block>) {
        self.chain.restore_committed_block(block);
    }

    /// Adds a valid block to the chain and the log.
    pub fn append_block(&mut self, block: Arc<ExecutedBlock>, outbox: &mut Outbox) {
        self.preserve_vote_proofs(block.full_block.id.height, outbox);
        self.log.append_record(LogRecord::Block(block.full_block.clone()), outbox);
        self.chain.insert_validated(block);
    }

    /// Returns the commit certificate that a quorum certificate also is (S4).
    fn verify_justification(
        &mut self,
        block: &Block,
    ) -> Result<Option<VerifiedCertificate>, VerifyError> {
        match &block.justification {
            Some(Justification::Votes(votes)) => {
                let prepared = get_ref_key(block.header.prepared);
                let ancestor = self.chain.find_valid_block(prepared);
                let header = ancestor.ok_or(VerifyError::UnknownAncestor(prepared.0))?.header;
                self.verify_certificate(Certificate { header, votes: votes.clone() }).map(Some)
            }
            Some(view_certificate) => {
                view_certificate.verify(&block.header, &self.config.committee).map(|()| None)
            }
            None => Ok(None),
        }
    }
}
