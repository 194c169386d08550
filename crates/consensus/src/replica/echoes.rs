//! Routes echoes and locks (S8).

use std::sync::Arc;

use nuvale_flow::peer::Roles;
use nuvale_types::{BlockId, Lock, NodeId, Signature, VerifyError, View};

use super::Replica;
use crate::{Message, Vote, VoteRouting};

impl Replica {
    pub(super) fn request_echoes(&mut self) {
        let clock = self.environment.clock.get_undelayed_range(self.environment.now());
        self.core.queue_pending_echoes(clock);
        self.core.request_echoes(self.get_signing_permission(), &mut self.environment.outbox);
    }

    /// `proposal_signature` is verified.
    pub(super) fn handle_pending_proposal(&mut self, id: BlockId, proposal_signature: Signature) {
        let lock = self.core.insert_proposal_echo(id, proposal_signature, self.environment.now());
        self.announce_locks(lock);
    }

    pub(super) fn send_echoes(&mut self, echoes: Vec<Vote>) {
        // The only error is that a new epoch has taken this node's vote away.
        let _ = self.handle_echoes(self.config.node_id, &echoes);
        echoes.iter().for_each(|echo| self.roles.record_echo(*echo, self.environment.now()));
        self.repeater.send_echoes(
            echoes,
            self.roles.get_roles(),
            &self.config,
            &mut self.environment,
        );
    }

    pub(super) fn handle_roles(
        &mut self,
        sender: NodeId,
        view: View,
        roles: Roles,
    ) -> Result<(), VerifyError> {
        let outbox = &mut self.environment.outbox;
        // The former collector may have lost the last echo.
        if let Some(echo) = self.roles.handle_assignment(sender, view, roles, outbox)? {
            self.send_echoes(vec![echo]);
        }
        Ok(())
    }

    pub(super) fn check_collector(&mut self) {
        let locked_height = (self.core.find_uncertified_lock())
            .map_or(self.core.chain().get_certified_height(), |lock| lock.block.height);
        let round_trip = self.pacemaker.get_quorum_round_trip();
        self.roles.check_collector(locked_height, round_trip, &mut self.environment);
    }

    pub(super) fn handle_echoes(
        &mut self,
        sender: NodeId,
        echoes: &[Vote],
    ) -> Result<(), VerifyError> {
        if echoes.iter().any(|echo| self.core.chain().has_competing_block(echo.block)) {
            self.witness.expedite_peer(self.environment.now(), sender);
        }
        let locks = self.core.insert_echoes(sender, echoes, self.environment.now())?;
        self.roles.record_received_echoes(sender, echoes, !locks.is_empty(), &mut self.environment);
        self.announce_locks(locks);
        Ok(())
    }

    /// Sends the highest of the `locks` that this node has formed to the nodes that receive no echoes.
    fn announce_locks(&mut self, locks: impl IntoIterator<Item = Arc<Lock>>) {
        if let Some(lock) = locks.into_iter().last()
            && self.config.settings.vote_routing != VoteRouting::All
        {
            self.environment.outbox.broadcast(Message::Lock(lock));
        }
    }

    /// The leader's part in the progress of an echo round.
    pub(super) fn watch_locks(&mut self) {
        if self.proposer.is_none() {
            return;
        }
        // A voter may have missed the echoes.
        let lock = self.core.find_uncertified_lock();
        let certified_height = self.core.chain().get_certified_height();
        self.repeater.repeat_lock(lock, certified_height, &self.config, &mut self.environment);
        // E4: the quorum may need a node whose enclave has restarted, and which echoes only in a later view.
        // That node resumes only after `rejoin_timeout`. Until the view's first commit, the followers' timers run.
        let now = self.environment.now();
        let has_expired = |since| {
            now >= since + self.config.settings.rejoin_timeout
                && now >= since + self.pacemaker.get_view_timeout(now)
        };
        if self.core.find_lock_wait_start().is_some_and(has_expired)
            && self.core.has_committed_in_view()
            && self.pacemaker.has_any_timeout()
        {
            self.pacemaker.end_view(&mut self.environment);
        }
    }
}
