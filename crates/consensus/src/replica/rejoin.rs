//! Connects the rejoin component (R1 to R4) to the rest of the replica.

use std::sync::Arc;

use nuvale_execution::Commit;
use nuvale_types::{
    Certificate, ControlRecord, Digest, NodeId, RejoinRecord, SignedStatement, VerifiedBatch,
    VerifyError,
};

use super::{Replica, ReplicaOptions};
use crate::evidence::Witness;
use crate::rejoin::{Context, Event, Rejoin};
use crate::{Message, NodeState, PollReply};

/// One of each kind.
const MAX_STATEMENTS_PER_REPLY: usize = 4;

impl Replica {
    fn borrow_rejoin(&mut self) -> (&mut Rejoin, Context<'_>, &Witness) {
        let (chain, [_, counter_writes]) = (self.core.chain(), self.core.count_writes());
        let context = Context {
            now: self.environment.now(),
            config: &self.config,
            view: self.core.view(),
            counter: self.core.counter(),
            signed_epoch: self.witness.get_signed_epoch(),
            peers: &self.environment.peers,
            committed_height: chain.committed_height(),
            certified_height: chain.get_certified_height(),
            is_far_behind: chain.is_far_behind() || self.is_epoch_terminated(),
            is_lagging: chain.committed_height() < chain.get_certified_height()
                || self.catch_up.is_live_traffic_paused(),
            is_view_failing: self.pacemaker.is_view_failing(self.environment.now()),
            has_committed_in_view: self.core.has_committed_in_view(),
            is_counter_busy: counter_writes.completed < counter_writes.requested,
        };
        (&mut self.rejoin, context, &self.witness)
    }

    pub(super) fn get_node_state(&self) -> NodeState {
        match self.is_epoch_terminated() {
            true => NodeState::CatchingUp,
            false => self.rejoin.get_node_state(self.config.is_voter, self.core.counter()),
        }
    }

    pub(super) fn advance_rejoin(&mut self) {
        let node_id = self.options.node_id;
        let (rejoin, context, witness) = self.borrow_rejoin();
        for event in rejoin
            .advance(&context, || witness.get_newest_statements(node_id, &context.config.committee))
        {
            match event {
                Event::SendPoll { peer, nonce } => {
                    self.environment.outbox.send(peer, Message::Poll { nonce })
                }
                Event::SubmitRecord { nonce } => self.submit_rejoin_record(nonce),
            }
        }
        if self.rejoin.may_clear_lost_state() {
            self.core.clear_lost_state(&mut self.environment.outbox);
        }
    }

    pub fn sign_rejoin_record(&self, nonce: Digest) -> ControlRecord {
        let ReplicaOptions { node_id, host_key, .. } = &self.options;
        ControlRecord::Rejoin(RejoinRecord::sign(&self.config.committee, *node_id, nonce, host_key))
    }

    pub(super) fn submit_rejoin_record(&mut self, nonce: Digest) {
        let (committee, node_id) = (&self.config.committee, self.options.node_id);
        let record = self.sign_rejoin_record(nonce);
        // The record is invalid if the epoch does not list this node's key.
        if let Ok(batch) = VerifiedBatch::from_control_record(committee, node_id, 0, record) {
            self.handle_batch(node_id, batch);
        }
    }

    pub(super) fn answer_poll(&mut self, asker: NodeId, nonce: Digest) {
        let (rejoin, context, witness) = self.borrow_rejoin();
        let (reply, statements) = (
            rejoin.answer_poll(&context, nonce),
            witness.get_newest_statements(asker, &context.config.committee),
        );
        let certificate =
            self.core.chain().highest_certificate().map(|highest| highest.as_shared().clone());
        self.environment.outbox.send(asker, Message::PollReply { reply, certificate, statements });
    }

    pub(super) fn handle_poll_reply(
        &mut self,
        sender: NodeId,
        reply: PollReply,
        certificate: Option<Arc<Certificate>>,
        statements: &[SignedStatement],
    ) -> Result<(), VerifyError> {
        VerifyError::check_limit(
            "the statement count",
            statements.len(),
            MAX_STATEMENTS_PER_REPLY,
        )?;
        for signed in statements {
            if signed.verify(&self.config.committee).is_ok() {
                self.witness.record_verified(self.config.epoch(), *signed);
            }
        }
        let (rejoin, context, _) = self.borrow_rejoin();
        rejoin.handle_poll_reply(&context, sender, reply);
        certificate.map_or(Ok(()), |certificate| self.handle_certificate(certificate))
    }

    pub(super) fn handle_committed_rejoins(&mut self, commit: &Commit) {
        let (rejoin, context, _) = self.borrow_rejoin();
        let batches = commit.blocks.iter().flat_map(|block| &block.full_block.batches);
        let records = batches.flat_map(|batch| &batch.header().control_records);
        if let Some(view) = rejoin.handle_commit(&context, records) {
            // R3: a committed rejoin record ends the current view, and those up to `view`.
            self.pacemaker.end_views(view, &mut self.environment);
        }
    }
}
