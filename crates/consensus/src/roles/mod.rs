//! Tracks the roles of the nodes. The leader assigns them.

mod assigner;
mod collector_reports;
mod lock_watch;
mod scores;
mod slow_nodes;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use nuvale_execution::Commit;
use nuvale_flow::peer::Roles;
use nuvale_types::{BlockId, Height, NodeId, VerifyError, View};

use self::assigner::RoleAssigner;
use self::lock_watch::LockWatch;
use self::slow_nodes::SlowNodes;
use crate::environment::Environment;
use crate::epoch_config::EpochConfig;
use crate::output::Outbox;
use crate::{Message, Output, Timestamp, Vote};

#[derive(Clone, Debug)]
pub(crate) struct RoleTracker {
    config: EpochConfig,
    view: View,
    roles: Arc<Roles>,
    /// Set from this node's first proposal in `view`.
    assigner: Option<RoleAssigner>,
    lock_watch: LockWatch,
    slow_nodes: SlowNodes,
    /// From a block's being ready to this node's vote, since its last report.
    latency_sum: Duration,
    vote_count: u32,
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
            slow_nodes: SlowNodes::default(),
            latency_sum: Duration::ZERO,
            vote_count: 0,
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

    /// The other nodes keep their roles through a leader change.
    pub fn enter_view(&mut self, view: View, outbox: &mut Outbox) {
        (self.view, self.assigner, self.lock_watch) = (view, None, LockWatch::default());
        let mut roles = Roles::clone(&self.roles);
        roles.leader_id = self.config.committee.get_leader(view);
        if roles.collector_id == self.roles.leader_id {
            roles.collector_id = roles.leader_id;
        }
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
        self.validate_roles(&roles)?;
        if view != self.view || [sender, roles.leader_id] != [self.roles.leader_id; 2] {
            return Ok(None);
        }
        if let Some(latency) = self.take_own_latency() {
            let latency_us = latency.as_micros().try_into().unwrap_or(u32::MAX);
            outbox.send(sender, Message::VoteLatency { latency_us });
        }
        let is_new_collector = roles.collector_id != self.roles.collector_id;
        if is_new_collector {
            self.lock_watch.clear_echoes();
        }
        self.set_roles(roles, outbox);
        Ok(self.lock_watch.last_echo.filter(|_| is_new_collector))
    }

    /// A node that is listed twice would get every vote twice, and its role would outlast this leader.
    fn validate_roles(&self, roles: &Roles) -> Result<(), VerifyError> {
        let EpochConfig { committee, settings, .. } = &self.config;
        let Roles { leader_id, collector_id, ingress_ids, relay_ids, .. } = roles;
        let max_count = settings.ingress_node_count;
        VerifyError::check_limit("the ingress node count", ingress_ids.len(), max_count)?;
        let mut listed_ids = BTreeSet::from([*leader_id, *collector_id]);
        committee.get_voter(*collector_id)?;
        for node_id in ingress_ids.iter().chain(relay_ids) {
            committee.get_voter(*node_id)?;
            if !listed_ids.insert(*node_id) {
                return Err(VerifyError::Malformed(format!("the roles list node {node_id} twice")));
            }
        }
        Ok(())
    }

    pub fn record_own_vote(&mut self, ready_at: Timestamp, now: Timestamp) {
        if self.config.settings.ingress_node_count > 0 {
            self.latency_sum += now - ready_at;
            self.vote_count += 1;
        }
    }

    /// The mean since the last call, if this node has voted.
    fn take_own_latency(&mut self) -> Option<Duration> {
        std::mem::take(&mut self.latency_sum).checked_div(std::mem::take(&mut self.vote_count))
    }

    pub fn record_reported_latency(&mut self, sender: NodeId, latency_us: u32) {
        if let Some(assigner) = &mut self.assigner {
            assigner.scores.record_report(sender, Duration::from_micros(latency_us.into()));
        }
    }

    /// Takes the vote latencies of a peer that has acknowledged a batch, and of this node.
    pub fn record_vote_latencies(
        &mut self,
        latencies: [(NodeId, Duration); 2],
        environment: &mut Environment,
    ) {
        if self.config.settings.ingress_node_count > 0 {
            return;
        }
        let (node_count, now) = (self.config.quorums().node_count, environment.now());
        latencies.into_iter().for_each(|(id, it)| self.slow_nodes.record_report(id, it, now));
        if let Some(slow_ids) = self.slow_nodes.poll_slow_nodes(node_count, now) {
            let roles = Roles { slow_ids, ..Roles::clone(&self.roles) };
            self.set_roles(roles, &mut environment.outbox);
        }
    }

    /// Whether this node leads, and is much slower than most nodes.
    pub fn is_leader_slow(&self) -> bool {
        self.assigner.as_ref().is_some_and(RoleAssigner::is_leader_slow)
    }

    pub fn record_echo(&mut self, echo: Vote, now: Timestamp) {
        if echo.block.view == self.view && self.roles.collector_id != self.roles.leader_id {
            self.lock_watch.record_echo(echo, now);
        }
    }

    /// Sends an echo to the leader if the collector's lock for it is overdue. No delay that the collector
    /// controls enters the timeout.
    pub fn check_collector(
        &mut self,
        locked_height: Height,
        quorum_round_trip: Duration,
        environment: &mut Environment,
    ) {
        let delivery_time = self.config.settings.fetch_delay + quorum_round_trip;
        if let Some(assigner) = &mut self.assigner {
            let reports = &mut assigner.collector_reports;
            reports.record_locked_height(locked_height, delivery_time, environment.now());
        }
        let timeout = 2 * delivery_time;
        let timers = &mut environment.timers;
        if let Some(echo) = self.lock_watch.poll_overdue_echo(locked_height, timeout, timers) {
            environment.outbox.send(self.roles.leader_id, Message::Echoes(vec![echo]));
        }
    }

    /// An echo that reaches the leader reports the collector. The leader takes the role of a failed one.
    pub fn record_received_echoes(
        &mut self,
        sender: NodeId,
        echoes: &[Vote],
        has_completed_lock: bool,
        environment: &mut Environment,
    ) {
        if let Some(assigner) = &mut self.assigner
            && self.roles.collector_id != self.roles.leader_id
            && let Some(echo) = echoes.last().filter(|echo| echo.block.view == self.view)
            && assigner.collector_reports.record_report(
                (sender, echo.block.height),
                has_completed_lock,
                self.config.quorums().max_faulty,
            )
        {
            assigner.demote_node(self.roles.collector_id, environment.now());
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
        if self.config.settings.ingress_node_count == 0 {
            return;
        }
        let now = environment.now();
        let mut assigner = self.assigner.take().unwrap_or_else(|| RoleAssigner::new(&self.config));
        if assigner.is_period_over(now)
            && let Some(latency) = self.take_own_latency()
        {
            assigner.scores.record_report(self.config.node_id, latency);
        }
        if let Some(roles) = assigner.poll_roles(block.height, &self.roles, &environment.peers, now)
        {
            self.announce_roles(roles, &mut environment.outbox);
        }
        assigner.scores.record_proposal(block.height, now);
        self.assigner = Some(assigner);
    }

    pub fn record_vote(&mut self, voter: NodeId, block: BlockId, now: Timestamp) {
        if let Some(assigner) = self.assigner.as_mut().filter(|_| block.view == self.view) {
            assigner.scores.record_vote(voter, block.height, now);
        }
    }

    pub fn record_commit(&mut self, commit: &Commit) {
        let Some(assigner) = &mut self.assigner else { return };
        for batch in commit.blocks.iter().flat_map(|block| &block.full_block.batches) {
            let member_ids = batch.submissions().iter().map(|it| it.stream().member_id);
            assigner.record_batch(batch.header().origin, member_ids);
        }
    }
}
