//! The state machine of one node. It holds no rule of its own: it routes each input to a component,
//! and what that component returns to the others. Views and epochs change only here, after the
//! handler that caused the change has returned.

mod blocks;
mod catch_up;
mod disaster;
mod dispatch;
mod early_messages;
mod echoes;
mod evidence;
mod leading;
mod rejoin;
mod time;

use nuvale_enclave::Counter;
use nuvale_execution::{CommittedState, Recovered};
use nuvale_types::{Digest, NodeId, PublicKey, SigningKey, VerifiedEvidence, View};

use self::disaster::RecoveryPlans;
use self::early_messages::EarlyMessages;
use crate::availability::{Availability, Demand};
use crate::catch_up::CatchUp;
use crate::certificate_records::CertificateRecords;
use crate::core::{Chain, Core, SigningPermission};
use crate::environment::Environment;
use crate::epoch_config::EpochConfig;
use crate::evidence::Witness;
use crate::pacemaker::{Pacemaker, Participation};
use crate::proposer::Proposer;
use crate::rejoin::Rejoin;
use crate::repeater::Repeater;
use crate::roles::RoleTracker;
use crate::time::{AnchorWatch, CloseCollector};
use crate::{Envelope, Input, Output, Settings, SettingsOverrides, Status, Timestamp};

#[derive(Clone, Debug)]
pub struct ReplicaOptions {
    pub node_id: NodeId,
    pub host_key: SigningKey,
    pub enclave_key: PublicKey,
    /// Unpredictable, and different at every start. Nonces derive from it.
    pub nonce_seed: Digest,
    pub overrides: SettingsOverrides,
}

/// A driver passes inputs to [`Replica::handle_input`], then calls [`Replica::advance`], then
/// performs each [`Replica::poll_output`]. It calls `advance` again at [`Replica::get_deadline`].
#[derive(Clone, Debug)]
pub struct Replica {
    options: ReplicaOptions,
    config: EpochConfig,
    environment: Environment,
    core: Core,
    pacemaker: Pacemaker,
    availability: Availability,
    catch_up: CatchUp,
    is_fetching_suspended: bool,
    /// Set while this node proposes.
    proposer: Option<Proposer>,
    repeater: Repeater,
    roles: RoleTracker,
    certificate_records: CertificateRecords,
    next_epoch_messages: EarlyMessages,
    rejoin: Rejoin,
    recovery_plans: RecoveryPlans,
    witness: Witness,
    close_collector: CloseCollector,
    anchor_watch: AnchorWatch,
    /// B6: when this node last committed, or requested a block for lack of a commit.
    idle_since: Timestamp,
}

impl Replica {
    /// `counter` is the enclave's current state, and `evidence` is all that was stored earlier.
    pub fn new(
        options: ReplicaOptions,
        recovered: Recovered,
        counter: Counter,
        evidence: &[VerifiedEvidence],
        now: Timestamp,
    ) -> Self {
        let Recovered { state, mut recent_blocks, uncommitted_blocks, last_votes } = recovered;
        let config = EpochConfig::new(state.committee().clone(), &options);
        let windows = config.settings.height_windows;
        let lowest_height = state.tip().height.0.saturating_sub(windows.restored_height_count);
        recent_blocks.retain(|block| block.header.height.0 >= lowest_height);
        let mut chain = Chain::new(state, recent_blocks.clone());
        chain.windows = windows;
        let core = Core::new(config.clone(), chain, counter, last_votes);
        let mut environment = Environment::new(options.node_id, config.epoch(), now);
        let mut replica = Self {
            roles: RoleTracker::new(config.clone(), core.view(), &mut environment.outbox),
            environment,
            pacemaker: Pacemaker::new(config.clone(), options.host_key.clone(), core.view(), now),
            availability: Availability::new(config.clone(), core.view(), now),
            catch_up: CatchUp::default(),
            is_fetching_suspended: false,
            proposer: None,
            repeater: Repeater::default(),
            certificate_records: CertificateRecords::default(),
            next_epoch_messages: EarlyMessages::default(),
            rejoin: Rejoin::new(options.nonce_seed),
            recovery_plans: RecoveryPlans::default(),
            witness: Witness::new(evidence),
            close_collector: CloseCollector::new(core.chain().state()),
            anchor_watch: AnchorWatch::default(),
            idle_since: now,
            core,
            config,
            options,
        };
        replica.update_excluded_leaders();
        replica.observe_replayed_blocks(&recent_blocks);
        for block in uncommitted_blocks {
            replica.restore_block(block);
        }
        replica
    }

    /// Applies every rule that the inputs so far, or the passing of time, have enabled.
    pub fn advance(&mut self, now: Timestamp) {
        self.set_time(now);
        let tick_at = self.environment.now() + self.config.settings.heartbeat_interval;
        self.environment.timers.reset(tick_at);
        self.availability.measure_link(self.core.chain(), &mut self.environment);
        self.commit_fetched_blocks();
        self.validate_blocks();
        self.advance_recovery_plans();
        self.advance_rejoin();
        self.advance_pacemaker();
        self.advance_leader_change();
        self.core.request_timeout_record(
            self.pacemaker.get_requested_timeout(),
            &mut self.environment.outbox,
        );
        self.core.request_signatures(self.get_signing_permission(), &mut self.environment.outbox);
        self.request_echoes();
        self.advance_proposer();
        self.check_collector();
        self.watch_locks();
        match self.advance_catch_up() {
            true => self.defer_fetches(),
            false => self.request_missing_data(),
        }
        self.advance_witness();
        self.advance_time_rules();
        let block_interval = self.config.settings.block_interval;
        if self.certificate_records.poll_idle(block_interval, &mut self.environment.timers) {
            self.core.log_certificate(&mut self.environment.outbox);
        }
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.environment.outbox.pop()
    }

    /// When to call [`Replica::advance`] if no input arrives.
    pub fn get_deadline(&self) -> Timestamp {
        self.environment.timers.get_deadline()
    }

    pub fn node_id(&self) -> NodeId {
        self.options.node_id
    }

    pub fn settings(&self) -> &Settings {
        &self.config.settings
    }

    pub fn committed_state(&self) -> &CommittedState {
        self.core.chain().state()
    }

    /// Whether the node cannot report (V2). S7 excludes that for a node with intact disks.
    pub fn has_lost_last_vote(&self) -> bool {
        self.core.has_lost_last_vote()
    }

    pub fn get_status(&self) -> Status {
        let chain = self.core.chain();
        let committed_size = chain.state().tip().checkpoint.size;
        let validated_size =
            chain.iter_validated().map(|block| block.execution.checkpoint.size).max();
        let certified_size = chain.highest_certificate().map(|highest| highest.checkpoint().size);
        Status {
            state: self.get_node_state(),
            is_voting_at_view_bound: self.rejoin.has_resumed_voting_by(
                self.environment.now().saturating_sub(self.config.settings.rejoin_timeout),
            ),
            epoch: self.config.epoch(),
            view: self.core.view(),
            leader_id: self.core.get_leader_id(),
            committed_size,
            uncommitted_entry_count: validated_size.unwrap_or(0).saturating_sub(committed_size),
            has_pending_blocks: chain.iter_pending().next().is_some(),
            pool_bytes: self.availability.pool().uncommitted_bytes(),
            oldest_batch_at: self.availability.oldest_batch_at,
            commit_latency: self.pacemaker.get_commit_latency(),
            clock_offsets_ms: self.environment.clock.get_offsets(),
            lag_entry_count: certified_size.unwrap_or(0).saturating_sub(committed_size),
        }
    }

    fn set_time(&mut self, now: Timestamp) {
        let due_at = self.get_deadline().max(self.environment.now());
        if now > self.get_deadline() + self.config.settings.retry_interval && now > due_at {
            self.pacemaker.record_pause(due_at..now);
        }
        self.environment.timers.set_time(now);
    }

    fn get_signing_permission(&self) -> SigningPermission {
        SigningPermission {
            must_declare_loss: self.rejoin.has_detected_lost_state(),
            may_sign: !self.is_epoch_terminated() && self.rejoin.may_sign_in(self.core.view()),
            may_report: self.rejoin.may_report(),
        }
    }

    fn advance_pacemaker(&mut self) {
        let (view, chain) = (self.core.view(), self.core.chain());
        let (may_report, is_transferring) =
            (self.rejoin.may_report(), self.catch_up.is_transferring(chain));
        let is_behind = is_transferring || chain.is_far_behind();
        // V1: while the others wait for this node, further views would only raise their backoff.
        let may_join = may_report && !is_transferring
            || self.catch_up.is_ledger_growing(&self.config.settings, self.environment.now());
        let participation = Participation {
            has_view_started: self.core.has_view_started(),
            is_proposing: self.proposer.is_some(),
            must_hand_over: self.rejoin.must_hand_over(view),
            may_report,
            may_join,
            is_behind,
            writes: self.core.count_writes(),
        };
        let timeout = self.pacemaker.get_view_timeout(self.environment.now());
        self.availability.scan_pool(timeout, is_behind, chain, &mut self.environment);
        let settings = &self.config.settings;
        let due_times = [
            self.availability.find_oldest_confirmed_time(),
            // An offer that no quorum confirms counts too, because a new view may be what a voter needs.
            self.availability.find_oldest_offer_time().map(|time| time + settings.max_view_timeout),
            self.anchor_watch.find_due_time(settings),
        ];
        let offered_at = due_times.into_iter().flatten().min();
        if !is_behind && chain.has_certificate_in(view) && self.pacemaker.is_leader_disputed() {
            self.availability.start_sample(chain, &mut self.environment);
        }
        // The leader sends this node nothing meanwhile, not even heartbeats.
        if self.catch_up.is_live_traffic_paused() {
            self.pacemaker.record_leader_message(chain, self.environment.now());
        }
        if self.availability.is_waiting_for_link(self.environment.now()) {
            self.pacemaker.record_saturated_link(self.environment.now());
        }
        self.pacemaker.check_leader(participation, offered_at, chain, &mut self.environment);
        self.pacemaker.send_recorded_timeout(self.core.counter(), &mut self.environment);
        if let Some(view) = self.pacemaker.poll_next_view(may_join, &mut self.environment) {
            self.enter_view(view);
            // The new leader may be unusable too.
            self.environment.timers.wake_now();
        }
    }

    /// Call it at each step of a transfer. If the quorum waits for this node, its first fetch afterward
    /// needs a new measurement of the link, because probes now wait behind the pages.
    fn defer_fetches(&mut self) {
        self.availability.clear_offers();
        if !self.catch_up.is_ledger_growing(&self.config.settings, self.environment.now()) {
            self.availability.link_mut().reset_probe_interval();
        }
    }

    fn request_missing_data(&mut self) {
        let (chain, now) = (self.core.chain(), self.environment.now());
        let demand = Demand {
            view: self.core.view(),
            has_view_started: self.core.has_view_started(),
            leader_change_goals: self.core.list_leader_change_goals(),
            last_vote: self.core.get_last_vote(),
            commit_latency: self.pacemaker.get_commit_latency(),
            vote_latency: self.pacemaker.get_vote_latency(now),
            round_delay: self
                .pacemaker
                .get_round_delay(now)
                .max(self.pacemaker.get_quorum_round_trip()),
        };
        self.availability.request_missing_data(&demand, chain, &mut self.environment);
    }

    /// Does nothing unless `view` is above the current one.
    fn enter_view(&mut self, view: View) {
        if view <= self.core.view() {
            return;
        }
        let Status { epoch, uncommitted_entry_count, .. } = self.get_status();
        let leader = self.config.committee.get_leader(view);
        tracing::info!(%epoch, %view, %leader, uncommitted_entry_count, "entered view");
        let has_certificate = self.core.chain().has_certificate_in(self.core.view());
        let now = self.environment.now();
        self.environment.clock.handle_view_end(has_certificate, &self.config, now);
        self.pacemaker.enter_view(view, now);
        self.availability.enter_view(view, now);
        self.core.enter_view(view);
        self.roles.enter_view(view, &mut self.environment.outbox);
        self.anchor_watch = AnchorWatch::default();
        (self.proposer, self.repeater) = (None, Repeater::default());
    }

    /// C3: follows the committed state into the epoch that it has just entered.
    fn enter_epoch(&mut self) {
        self.config = EpochConfig::new(self.committed_state().committee().clone(), &self.options);
        let (epoch, now) = (self.config.epoch(), self.environment.now());
        tracing::info!(%epoch, is_voter = self.config.is_voter, "entered epoch");
        self.environment.outbox.set_epoch(epoch);
        self.core.enter_epoch(self.config.clone());
        self.pacemaker.enter_epoch(self.config.clone(), self.core.view(), now);
        self.catch_up.reset_transfer(now);
        self.roles =
            RoleTracker::new(self.config.clone(), self.core.view(), &mut self.environment.outbox);
        self.availability = Availability::new(self.config.clone(), self.core.view(), now);
        (self.proposer, self.repeater) = (None, Repeater::default());
        self.update_excluded_leaders();
        self.rejoin.enter_epoch();
        self.close_collector.enter_epoch();
        self.anchor_watch = AnchorWatch::default();
        for (sender, message) in std::mem::take(&mut self.next_epoch_messages).into_messages() {
            self.handle_input(
                now,
                Input::Message { sender, envelope: Envelope { epoch, message } },
            );
        }
        self.environment.timers.wake_now();
    }

    /// An enclave's restart is a start of the node, as far as signing goes (R1).
    fn handle_enclave_restart(&mut self, counter: Counter) {
        let now = self.environment.now();
        self.core.reset_enclave(counter);
        self.rejoin.restart_signing();
        self.enter_view(self.core.get_first_view());
        self.core.restart_view(now, self.environment.clock.get_undelayed_range(now));
        self.pacemaker.handle_interruption(now);
        (self.proposer, self.repeater) = (None, Repeater::default());
    }
}
