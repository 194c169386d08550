//! Routes a leader change, from the reports to the new leader's proposals.

use nuvale_types::{BlockId, NodeId, Signature, SignedStatement, VerifyError, View};

use super::Replica;
use crate::availability::Availability;
use crate::core::Core;
use crate::pacemaker::Pacemaker;
use crate::proposer::{Proposer, ProposerInputs};
use crate::{Message, Report, Timestamp};

fn get_proposer_inputs<'a>(
    core: &'a mut Core,
    availability: &'a Availability,
    pacemaker: &Pacemaker,
    now: Timestamp,
) -> ProposerInputs<'a> {
    let is_disk_busy = core.has_queued_vote();
    let (chain, votes) = core.chain_and_votes();
    ProposerInputs {
        chain,
        votes,
        pool: availability.pool(),
        is_disk_busy,
        commit_latency: pacemaker.get_commit_latency(),
        round_delay: pacemaker.get_round_delay(now),
    }
}

impl Replica {
    pub(super) fn handle_new_view(
        &mut self,
        sender: NodeId,
        view: View,
        reports: Vec<Report>,
    ) -> Result<(), VerifyError> {
        let base = self.core.verify_new_view(sender, view, reports)?;
        if let Some(base) = base {
            // A quorum has reported, so a quorum has entered the view.
            self.enter_view(view);
            self.core.set_base(base);
        }
        Ok(())
    }

    pub(super) fn handle_view_start(&mut self, signed: SignedStatement) -> Result<(), VerifyError> {
        let start = self.core.handle_view_start(signed)?;
        if let Some(start) = start.filter(|_| self.proposer.is_none()) {
            let (view, now) = (self.core.view(), self.environment.now());
            self.proposer = Some(Proposer::new(
                self.config.clone(),
                view,
                start,
                self.core.chain(),
                self.availability.pool(),
                now,
            ));
        }
        Ok(())
    }

    pub(super) fn advance_leader_change(&mut self) {
        if self.core.has_view_started() || self.proposer.is_some() {
            return;
        }
        if self.core.is_collecting_reports() {
            for (sender, report) in self.core.take_early_reports() {
                if let Err(error) = self.core.handle_report(sender, report) {
                    tracing::debug!(%sender, %error, "refused a report");
                }
            }
            if self.core.try_select_base() {
                self.send_new_view();
            }
        }
        if self.repeater.is_leader_change_message_due(&self.config, &mut self.environment.timers) {
            self.send_leader_change_message();
            self.send_new_view();
        }
    }

    pub(super) fn send_leader_change_message(&mut self) {
        self.repeater.record_leader_change_message(self.environment.now());
        let Some(message) = self.core.build_leader_change_message() else { return };
        if !self.core.is_leader() {
            self.environment.outbox.send(self.core.get_leader_id(), message);
        } else if let Err(error) = self.handle_message(self.config.node_id, message) {
            tracing::error!(%error, "own statement is invalid: check that the enclave has this node's key");
        }
    }

    fn send_new_view(&mut self) {
        if let Some(message) = self.core.build_new_view_message() {
            self.repeater.record_leader_change_message(self.environment.now());
            self.environment.outbox.broadcast(message);
        }
    }

    pub(super) fn advance_proposer(&mut self) {
        let (permission, now) = (self.get_signing_permission(), self.environment.now());
        let Self { proposer: Some(proposer), core, availability, pacemaker, environment, .. } =
            self
        else {
            return;
        };
        // B2.
        if environment.clock.is_synchronized()
            && core.can_request_proposal(permission)
            && let Some((header, execution)) = proposer
                .poll_proposal(get_proposer_inputs(core, availability, pacemaker, now), environment)
        {
            core.request_proposal(header, execution, &mut environment.outbox);
        }
        for digest in proposer.take_useless_batches() {
            availability.discard_unproposable_batch(&digest);
        }
        proposer.send_announcements(
            get_proposer_inputs(core, availability, pacemaker, now),
            environment,
        );
    }

    pub(super) fn handle_signed_proposal(&mut self, id: BlockId, signature: Signature) {
        let Some(block) =
            self.proposer.as_mut().and_then(|proposer| proposer.attach_signature(id, signature))
        else {
            return;
        };
        self.roles.record_proposal(id, &mut self.environment);
        if self.roles.is_leader_slow() {
            self.pacemaker.hand_over_slow_view(&mut self.environment);
        }
        let origins = self.availability.list_origins(&block);
        self.environment.outbox.broadcast(Message::Proposal { block: block.clone(), origins });
        // S1: the leader validates and votes as any other node does.
        if let Err(error) = self.handle_proposal(self.config.node_id, block, Vec::new()) {
            tracing::error!(%error, "own proposal is invalid: check that the enclave has this node's key");
            self.pacemaker.end_view(&mut self.environment);
        }
    }

    /// E4: a leader whose enclave has restarted must end its view.
    pub(super) fn handle_refused_proposal(&mut self) {
        if self.proposer.take_if(|proposer| proposer.is_awaiting_signature()).is_some() {
            self.pacemaker.end_view(&mut self.environment);
        }
    }
}
