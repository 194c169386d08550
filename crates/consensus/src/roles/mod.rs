//! Tracks the roles of a cluster whose votes do not go to all nodes. The leader assigns them.

mod assigner;
mod handover;
mod lock_watch;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use nuvale_execution::Commit;
use nuvale_flow::peer::Roles;
use nuvale_types::{BlockId, Height, NodeId, VerifyError, View};

use self::assigner::RoleAssigner;
use self::handover::Handover;
use self::lock_watch::LockWatch;
use crate::environment::Environment;
use crate::epoch_config::EpochConfig;
use crate::output::Outbox;
use crate::{Message, Output, Timestamp, Vote, VoteRouting};

#[derive(Clone, Debug)]
pub(crate) struct RoleTracker {
    config: EpochConfig,
    view: View,
    roles: Arc<Roles>,
    /// Set from this node's first proposal in `view`.
    assigner: Option<RoleAssigner>,
    lock_watch: LockWatch,
    handover: Handover,
}

impl RoleTracker {
    pub fn new(config: EpochConfig, view: View, outbox: &mut Outbox) -> Self {
        let roles = Arc::new(Roles::from_leader(config.committee.get_leader(view)));
        outbox.push(Output::SetRoles(roles.clone()));
        Self {
            config,
            view,
            roles,
            assigner: None,
            lock_watch: LockWatch::default(),
            handover: Handover::default(),
        }
    }

    pub fn get_roles(&self) -> &Roles {
        &self.roles
    }

    fn set_roles(&mut self, roles: Roles, outbox: &mut Outbox) {
        if roles != *self.roles {
            self.roles = Arc::new(roles);
            outbox.push(Output::SetRoles(self.roles.clone()));
        }
    }

    /// The ingress nodes keep their writers through a leader change.
    pub fn enter_view(&mut self, view: View, outbox: &mut Outbox) {
        (self.view, self.assigner, self.lock_watch) = (view, None, LockWatch::default());
        self.handover.enter_view();
        let leader_id = self.config.committee.get_leader(view);
        let roles = Roles { leader_id, collector_id: leader_id, ..Roles::clone(&self.roles) };
        self.set_roles(roles, outbox);
    }

    /// Returns this node's last echo if the collector has changed.
    pub fn handle_assignment(
        &mut self,
        sender: NodeId,
        view: View,
        roles: Roles,
        outbox: &mut Outbox,
    ) -> Result<Option<Vote>, VerifyError> {
        let EpochConfig { committee, settings, .. } = &self.config;
        let Roles { leader_id, collector_id, ingress_ids, relay_ids } = &roles;
        let max_count = settings.ingress_node_count;
        VerifyError::check_limit("the ingress node count", ingress_ids.len(), max_count)?;
        let max_count = committee.quorums().node_count;
        VerifyError::check_limit("the relay count", relay_ids.len(), max_count)?;
        for node_id in ingress_ids.iter().chain([collector_id]) {
            committee.get_voter(*node_id)?;
        }
        if view != self.view || [sender, *leader_id] != [self.roles.leader_id; 2] {
            return Ok(None);
        }
        if let Some(latency) = self.handover.end_period() {
            let latency_us = latency.as_micros().try_into().unwrap_or(u32::MAX);
            outbox.send(sender, Message::VoteLatency { latency_us });
        }
        let is_new_collector = *collector_id != self.roles.collector_id;
        if is_new_collector {
            self.lock_watch.clear_echoes();
        }
        self.set_roles(roles, outbox);
        Ok(self.lock_watch.last_echo.filter(|_| is_new_collector))
    }

    pub fn record_own_vote(&mut self, ready_at: Timestamp, now: Timestamp) {
        if self.config.settings.vote_routing != VoteRouting::All {
            self.handover.record_own_latency(now - ready_at);
        }
    }

    pub fn record_reported_latency(&mut self, sender: NodeId, latency_us: u32) {
        if self.assigner.is_some() && self.config.committee.get_voter(sender).is_ok() {
            self.handover.record_report(sender, Duration::from_micros(latency_us.into()));
        }
    }

    /// Whether this node leads, and should end its view because most nodes are faster.
    pub fn poll_handover(&mut self, now: Timestamp) -> bool {
        self.handover.poll_decision(now)
    }

    pub fn record_echo(&mut self, echo: Vote, now: Timestamp) {
        if echo.block.view == self.view && self.roles.collector_id != self.roles.leader_id {
            self.lock_watch.record_echo(echo, now);
        }
    }

    /// Sends the last echo to the leader if the collector's lock is overdue. No delay that the collector
    /// controls enters the timeout.
    pub fn check_collector(
        &mut self,
        locked_height: Height,
        quorum_round_trip: Duration,
        environment: &mut Environment,
    ) {
        let timeout = 2 * (self.config.settings.fetch_delay + quorum_round_trip);
        let timers = &mut environment.timers;
        if let Some(echo) = self.lock_watch.poll_overdue_echo(locked_height, timeout, timers) {
            environment.outbox.send(self.roles.leader_id, Message::Echoes(vec![echo]));
        }
    }

    /// An echo that reaches the leader reports the collector. The leader takes its role after `f + 1` reports.
    pub fn record_received_echoes(
        &mut self,
        sender: NodeId,
        echoes: &[Vote],
        environment: &mut Environment,
    ) {
        if let Some(assigner) = &mut self.assigner
            && self.roles.collector_id != self.roles.leader_id
            && let Some(echo) = echoes.last().filter(|echo| echo.block.view == self.view)
            && assigner.report_collector(sender, echo.block.height, &self.roles, environment.now())
        {
            let roles = Roles { collector_id: self.roles.leader_id, ..Roles::clone(&self.roles) };
            self.announce_roles(roles, &mut environment.outbox);
        }
    }

    fn announce_roles(&mut self, roles: Roles, outbox: &mut Outbox) {
        let Roles { collector_id, ingress_ids, .. } = &roles;
        if (collector_id, ingress_ids) != (&self.roles.collector_id, &self.roles.ingress_ids) {
            tracing::info!(%collector_id, ?ingress_ids, "assigned roles");
        }
        outbox.broadcast(Message::Roles { view: self.view, roles: roles.clone() });
        self.set_roles(roles, outbox);
    }

    /// Call it before this node sends its proposal `block`. It sends the roles once per period, changed
    /// or not, because a node may have missed them.
    pub fn record_proposal(&mut self, block: BlockId, environment: &mut Environment) {
        if self.config.settings.vote_routing == VoteRouting::All {
            return;
        }
        let now = environment.now();
        let assigner = self.assigner.get_or_insert_with(|| RoleAssigner::new(&self.config, now));
        let roles = assigner.poll_roles(&self.roles, &environment.peers, now);
        assigner.record_proposal(block.height, now);
        if let Some(roles) = roles {
            self.handover.judge_leader(self.config.quorums());
            self.announce_roles(roles, &mut environment.outbox);
        }
    }

    pub fn record_vote(&mut self, voter: NodeId, block: BlockId, now: Timestamp) {
        if let Some(assigner) = self.assigner.as_mut().filter(|_| block.view == self.view) {
            assigner.record_vote(voter, block.height, now);
        }
    }

    pub fn record_commit(&mut self, commit: &Commit) {
        let Some(assigner) = &mut self.assigner else { return };
        for batch in commit.blocks.iter().flat_map(|block| &block.full_block.batches) {
            let (bytes, submission_count) =
                (batch.get_uncompressed_bytes(), batch.submissions().len());
            assigner.record_batch(batch.header().origin, bytes, submission_count);
        }
    }
}
