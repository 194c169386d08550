//! Routes a block from its arrival, through validation and votes, to its commit.

use std::sync::Arc;

use nuvale_execution::{Commit, FullBlock};
use nuvale_flow::find_batch_time;
use nuvale_types::{Block, BlockId, Certificate, Digest, NodeId, VerifiedCertificate, VerifyError};

use super::Replica;
use crate::availability::{MAX_BLOCKS_PER_REPLY, Source};
use crate::core::{BlockKey, PendingBlock, ValidatedBlock, get_key, get_parent_key};
use crate::{Message, Output, Vote, VoteRouting};

impl Replica {
    pub(super) fn handle_proposal(
        &mut self,
        sender: NodeId,
        block: Arc<Block>,
        origins: Vec<NodeId>,
    ) -> Result<(), VerifyError> {
        VerifyError::check_limit("the origin count", origins.len(), block.batch_digests.len())?;
        let view = block.header.view;
        if sender != self.config.committee.get_leader(view) || view < self.core.view() {
            return Ok(());
        }
        let Some(id) = self.verify_new_block(&block)? else { return Ok(()) };
        // S1: any node can sign for a later view of its own, so only a quorum's signatures admit that.
        if view > self.core.view() {
            let Some(justification) = &block.justification else { return Ok(()) };
            justification.verify(&block.header, &self.config.committee)?;
            self.enter_view(view);
        }
        let now = self.environment.now();
        self.pacemaker.record_leader_message(self.core.chain(), now);
        if let Some(sent_at) = self.availability.record_proposed_batches(&block, now)
            && self.core.chain().has_certificate_in(view)
        {
            self.pacemaker.record_proposal(sent_at, now, now);
        }
        // A second block at one height is evidence already. It is fetched again if it ever matters.
        if !self.core.chain().has_block_at(id.view, id.height) {
            self.availability.record_proposal(id);
            self.insert_block(sender, id, block, origins);
            // The echo then does not wait for the verification of the block's long certificate.
            if self.config.settings.vote_routing == VoteRouting::Leader {
                self.request_echoes();
            }
        }
        Ok(())
    }

    pub(super) fn handle_heartbeat(
        &mut self,
        sender: NodeId,
        proposal: BlockId,
        needs_votes: bool,
    ) {
        if sender != self.core.get_leader_id() || proposal.view != self.core.view() {
            return;
        }
        self.pacemaker.record_leader_message(self.core.chain(), self.environment.now());
        self.availability.record_proposal(proposal);
        if needs_votes {
            self.repeater.repeat_signatures(proposal, &self.config, &mut self.environment);
        }
    }

    /// Accepts only a requested block and its ancestors, of views that this node has entered.
    pub(super) fn handle_fetched_blocks(
        &mut self,
        sender: NodeId,
        blocks: Vec<Arc<Block>>,
    ) -> Result<(), VerifyError> {
        VerifyError::check_limit("the block count", blocks.len(), MAX_BLOCKS_PER_REPLY)?;
        let mut expected = None;
        for block in blocks {
            let key = get_key(block.header.compute_id());
            let is_requested = expected == Some(key) || self.availability.is_block_requested(key);
            if !is_requested || block.header.view > self.core.view() {
                break;
            }
            let Some(id) = self.verify_new_block(&block)? else { break };
            expected = Some(get_parent_key(&block.header));
            self.insert_block(sender, id, block, Vec::new());
        }
        Ok(())
    }

    /// Verifies the proposal signature. Returns `None` if the block is not needed.
    fn verify_new_block(&mut self, block: &Block) -> Result<Option<BlockId>, VerifyError> {
        let Some(id) = self.core.verify_proposal(block)? else { return Ok(None) };
        Ok(Some(id).filter(|id| id.height > self.core.chain().committed_height()))
    }

    fn insert_block(
        &mut self,
        source: NodeId,
        id: BlockId,
        block: Arc<Block>,
        origins: Vec<NodeId>,
    ) {
        let (received_at, proposal_signature) = (self.environment.now(), block.proposal_signature);
        self.core.insert_pending_block(PendingBlock {
            id,
            block,
            source,
            received_at,
            origins,
            logged: None,
        });
        self.handle_pending_proposal(id, proposal_signature);
        self.count_votes(id);
    }

    /// Restores an uncommitted block from the log.
    pub(super) fn restore_block(&mut self, full_block: Arc<FullBlock>) {
        // A crash can separate a recovery block from its certificate. Its proof restores it (C5).
        if full_block.block.header.is_recovery() {
            return;
        }
        let (source, received_at) = (self.config.node_id, self.environment.now());
        for batch in &full_block.batches {
            self.availability.insert_batch(source, batch.clone(), &mut self.environment);
        }
        let (id, block) = (full_block.id, full_block.block.clone());
        self.witness.observe_logged_block(received_at, &block, &self.config.committee);
        self.handle_pending_proposal(id, block.proposal_signature);
        self.core.insert_pending_block(PendingBlock {
            id,
            block,
            source,
            received_at,
            origins: Vec::new(),
            logged: Some(full_block),
        });
        self.validate_blocks();
        self.core.discard_pending_block(id);
    }

    /// Validates every pending block whose parent and batches are present.
    pub(super) fn validate_blocks(&mut self) {
        let mut cursor = (self.core.chain().committed_height(), Digest::ZERO);
        while let Some(validated) = self.validate_next_block(&mut cursor) {
            self.apply_validated_block(validated);
        }
    }

    fn validate_next_block(&mut self, cursor: &mut BlockKey) -> Option<ValidatedBlock> {
        let recovered_height = self.find_recovered_height();
        self.core.validate_next_block(
            cursor,
            |digest| self.availability.pool().find_batch(digest),
            recovered_height,
            &mut self.environment.outbox,
        )
    }

    pub(super) fn apply_validated_block(&mut self, validated: ValidatedBlock) {
        let ValidatedBlock { full_block, is_replayed, certificate } = validated;
        let now = self.environment.now();
        if !is_replayed {
            self.certificate_records.record_block(now);
            self.witness.observe_logged_block(now, &full_block.block, &self.config.committee);
        }
        // The block or an ancestor has the view certificate, so a quorum has entered its view.
        self.enter_view(full_block.id.view);
        if full_block.id.view == self.core.view() {
            let clock = self.environment.clock.get_undelayed_range(now);
            if !self.core.queue_vote(&full_block, now, clock) {
                self.rejoin.request_new_view(full_block.id.view);
            }
            if full_block.id.height > self.core.chain().get_certified_height() {
                self.pacemaker.record_block(&full_block);
            }
        }
        if let Some(certificate) = certificate {
            self.accept_certificate(certificate, true);
        }
        if let Some(certificate) = self.core.chain().highest_certificate().cloned() {
            self.try_commit(certificate, false);
        }
    }

    pub(super) fn handle_votes(
        &mut self,
        sender: NodeId,
        votes: &[Vote],
    ) -> Result<(), VerifyError> {
        if votes.iter().any(|vote| self.core.chain().has_competing_block(vote.block)) {
            self.witness.expedite_peer(self.environment.now(), sender);
        }
        self.core.insert_votes(sender, votes)?;
        let epoch = self.config.epoch();
        for vote in votes {
            self.roles.record_vote(sender, vote.block, self.environment.now());
            if epoch == self.config.epoch() && self.core.is_collecting_votes(vote.block) {
                self.count_votes(vote.block);
                if self.core.is_missing_voted_block(vote.block) {
                    self.availability.record_voted_block(vote.block, sender);
                }
            }
        }
        Ok(())
    }

    fn count_votes(&mut self, block: BlockId) {
        if let Some(certificate) = self.core.form_certificate(block) {
            self.accept_certificate(certificate, false);
        }
    }

    pub(super) fn handle_certificate(
        &mut self,
        certificate: Arc<Certificate>,
    ) -> Result<(), VerifyError> {
        if let Some(certificate) = self.core.verify_new_certificate(certificate)? {
            self.witness.record_certificate(&certificate);
            self.accept_certificate(certificate, false);
        }
        Ok(())
    }

    /// `is_logged` tells whether the log has the certificate, as the justification of a block.
    pub(super) fn accept_certificate(&mut self, certificate: VerifiedCertificate, is_logged: bool) {
        let view = certificate.header.view;
        if self.core.chain().is_certificate_newer(view, certificate.committed_block().height) {
            self.enter_view(view);
            let is_first = !self.core.chain().has_certificate_in(view);
            self.core.set_highest_certificate(certificate.clone());
            // The first one shortens the view timeout, so the time that the view took to start must not count.
            if is_first && view == self.core.view() {
                self.pacemaker.record_leader_message(self.core.chain(), self.environment.now());
            }
        }
        self.core.insert_certificate_lock(&certificate, self.environment.now());
        self.try_commit(certificate, is_logged);
    }

    pub(super) fn try_commit(&mut self, certificate: VerifiedCertificate, is_logged: bool) {
        let outbox = &mut self.environment.outbox;
        let Some(commit) = self.core.try_commit(certificate, outbox) else { return };
        let now = self.environment.timers.now();
        let block_ids = commit.blocks.iter().map(|block| block.full_block.id);
        self.witness.observe_commit(now, &commit.certificate, block_ids);
        self.idle_since = now;
        self.certificate_records.record_commit(is_logged || commit.ends_epoch(), now);
        if commit.ends_epoch() {
            // A node that the next epoch removes gets no later message, and may lack the votes.
            outbox.broadcast(Message::Certificate(commit.certificate.as_shared().clone()));
            self.core.log_certificate(outbox);
            outbox.push(Output::Commit(commit));
            return self.enter_epoch();
        }
        self.measure_commit(&commit);
        self.roles.record_commit(&commit);
        self.anchor_watch.record_commit(&commit, self.core.chain(), self.core.view(), now);
        if let Some(proposer) = &mut self.proposer {
            proposer.record_commit(&commit, self.roles.get_roles());
        }
        let has_uncommitted_block = self.core.chain().iter_validated().next().is_some();
        if self.certificate_records.poll_burst_end(
            has_uncommitted_block,
            self.config.settings.block_interval,
            now,
        ) {
            self.core.log_certificate(&mut self.environment.outbox);
        }
        self.environment.outbox.push(Output::Commit(commit.clone()));
        self.availability.apply_commit(&commit, self.core.chain(), &mut self.environment);
        self.handle_committed_rejoins(&commit);
    }

    /// Call it while the pool still has the commit's batches as uncommitted.
    fn measure_commit(&mut self, commit: &Commit) {
        let (now, own_source) = (self.environment.now(), Source::from_origin(self.config.node_id));
        for block in &commit.blocks {
            let digests = block.full_block.block.batch_digests.iter();
            let pooled =
                digests.filter_map(|digest| self.availability.pool().find_uncommitted(digest));
            // An origin that withholds batches cannot inflate the age of the block's newest batch.
            if let Some(arrived_at) = pooled.map(|pooled| pooled.arrived_at).max() {
                self.pacemaker.record_commit(arrived_at, now);
            }
            if let Some(sample) = self.availability.finish_sample(&block.full_block.block)
                && self.core.has_committed_in_view()
            {
                self.pacemaker.record_proposal(
                    sample.due_at,
                    sample.proposed_at.unwrap_or(now),
                    now,
                );
                self.pacemaker.record_own_commit(sample.due_at, now);
            }
        }
        // Whichever batches have committed: a leader can commit copies of this node's submissions.
        let own_batches = self.availability.pool().iter_source(own_source);
        // A node that lags has delayed the commit itself.
        if let Some(sent_at) = own_batches.filter_map(|own| find_batch_time(&own.batch)).min()
            && self.core.has_committed_in_view()
        {
            self.pacemaker.record_own_commit(sent_at, now);
        }
    }
}
