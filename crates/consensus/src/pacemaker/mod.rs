//! Decides when this node leaves a view (V1).

mod timeouts;
mod watchdog;

use std::collections::BTreeSet;
use std::time::Duration;

use nuvale_enclave::Counter;
use nuvale_types::{NodeId, SigningKey, Timeout, VerifyError, View};

use self::timeouts::Timeouts;
use self::watchdog::Watchdog;
use crate::Timestamp;
use crate::core::Chain;
use crate::environment::{ConnectedPeers, Environment};
use crate::epoch_config::EpochConfig;
use crate::timers::Timer;

/// The view timer is at least this multiple of the average commit latency.
const LATENCY_MULTIPLE: u32 = 4;
const SHORT_VIEW_DURATION: Duration = Duration::from_secs(3);
/// Each short view doubles the limits, up to this many times.
const MAX_SHORT_VIEW_COUNT: u32 = 4;
/// After this many slow leaders in a row the network is taken to be slow, and the limit doubles.
const SLOW_VIEWS_PER_DOUBLING: u32 = 3;

/// What this node can do in the current view.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Participation {
    pub has_view_started: bool,
    pub is_proposing: bool,
    /// R1, R3: it may not sign in this view.
    pub must_hand_over: bool,
    /// R3.
    pub may_report: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct Pacemaker {
    config: EpochConfig,
    host_key: SigningKey,
    view: View,
    timeouts: Timeouts,
    /// The view of this node's highest timeout, which may not be durable and sent yet.
    requested_timeout: Option<View>,
    /// R3: whether a rejoin record ends the current view.
    is_view_ended_by_record: bool,
    watchdog: Watchdog,
    /// The nodes that evidence excludes from leading.
    excluded_leaders: BTreeSet<NodeId>,
    is_shutting_down: bool,
    /// When this node last gave up a view because it was rejoining.
    handed_over_at: Timestamp,
    /// Consecutive views whose timer expired before a commit.
    failed_view_count: u32,
    /// Consecutive views that ended within `SHORT_VIEW_DURATION` although their leader was usable.
    short_view_count: u32,
    view_entered_at: Timestamp,
    /// Consecutive views whose leader was slow.
    slow_view_count: u32,
    /// The time from a batch's arrival to its commit, averaged.
    commit_latency: Duration,
    /// The time from receiving a proposal to voting for it, averaged.
    vote_latency: Duration,
}

impl Pacemaker {
    pub fn new(config: EpochConfig, host_key: SigningKey, view: View, now: Timestamp) -> Self {
        Self {
            config,
            host_key,
            view,
            timeouts: Timeouts::default(),
            requested_timeout: None,
            is_view_ended_by_record: false,
            watchdog: Watchdog::new(now),
            excluded_leaders: BTreeSet::new(),
            is_shutting_down: false,
            handed_over_at: Timestamp::ZERO,
            failed_view_count: 0,
            short_view_count: 0,
            view_entered_at: Timestamp::ZERO,
            slow_view_count: 0,
            commit_latency: Duration::ZERO,
            vote_latency: Duration::ZERO,
        }
    }

    pub fn enter_epoch(&mut self, config: EpochConfig, view: View, now: Timestamp) {
        let Self { is_shutting_down, vote_latency, .. } = *self;
        *self = Self {
            is_shutting_down,
            vote_latency,
            ..Self::new(config, self.host_key.clone(), view, now)
        };
    }

    pub fn enter_view(
        &mut self,
        view: View,
        chain: &Chain,
        is_active: bool,
        environment: &Environment,
    ) {
        let now = environment.now();
        let is_short = now < self.view_entered_at + SHORT_VIEW_DURATION
            && is_active
            && !self.is_leader_unusable(self.view, &environment.peers);
        self.short_view_count =
            MAX_SHORT_VIEW_COUNT.min(self.count_short_views(now) + u32::from(is_short));
        // Such a view counts as one that lasted, so that no node can raise the timers with records.
        if std::mem::take(&mut self.is_view_ended_by_record) {
            self.short_view_count = 0;
        }
        self.view_entered_at = now;
        if chain.has_committed_in(self.view) {
            self.failed_view_count = 0;
        } else if self.watchdog.has_timer_expired {
            self.failed_view_count = self.failed_view_count.saturating_add(1);
        }
        self.slow_view_count = self.watchdog.count_slow_view(self.slow_view_count, now);
        (self.view, self.watchdog) = (view, Watchdog::new(now));
    }

    pub fn handle_enclave_restart(&mut self, now: Timestamp) {
        (self.watchdog, self.vote_latency) = (Watchdog::new(now), Duration::ZERO);
    }

    /// Time that this node spent paused says nothing about the leader.
    pub fn handle_pause(&mut self, now: Timestamp) {
        self.watchdog.restart(now);
    }

    pub fn handle_shutdown(&mut self) {
        self.is_shutting_down = true;
    }

    pub fn set_excluded_leaders(&mut self, node_ids: BTreeSet<NodeId>) {
        self.excluded_leaders = node_ids;
    }

    pub fn handle_timeouts(
        &mut self,
        sender: NodeId,
        timeouts: &[Timeout],
        environment: &mut Environment,
    ) -> Result<(), VerifyError> {
        self.timeouts.handle_timeouts(sender, timeouts, self.view, &self.config, environment)
    }

    pub fn commit_latency(&self) -> Duration {
        self.commit_latency
    }

    /// V1: adapts to the commit latency and backs off while views fail, up to a maximum.
    pub fn get_view_timeout(&self, chain: &Chain, now: Timestamp) -> Duration {
        let settings = &self.config.settings;
        let failed_view_count =
            if chain.has_committed_in(self.view) { 0 } else { self.failed_view_count };
        let adapted = settings.min_view_timeout.max(LATENCY_MULTIPLE * self.commit_latency);
        adapted
            .saturating_mul(2u32.saturating_pow(failed_view_count.max(self.count_short_views(now))))
            .min(settings.max_view_timeout)
    }

    /// Under a backlog each leader commits a little and then looks silent or slow, and each leader
    /// change adds to the backlog. The limits therefore stay raised until a view lasts.
    fn count_short_views(&self, now: Timestamp) -> u32 {
        if now >= self.view_entered_at + SHORT_VIEW_DURATION { 0 } else { self.short_view_count }
    }

    /// Whether the view has outlasted the timer by so much that the others are probably staying in it.
    pub fn is_cut_off_from_leader(&self, chain: &Chain, now: Timestamp) -> bool {
        now >= self.watchdog.leader_heard_at + 2 * self.get_view_timeout(chain, now)
    }

    /// Messages alone do not restart the timer of a view that has committed nothing.
    pub fn record_leader_message(&mut self, chain: &Chain, now: Timestamp) {
        if chain.has_certificate_in(self.view) {
            self.watchdog.leader_heard_at = now;
        }
    }

    pub fn record_commit(&mut self, batch_arrived_at: Timestamp, now: Timestamp) {
        let latency = now - batch_arrived_at.max(self.watchdog.started_at);
        self.commit_latency = (15 * self.commit_latency + latency) / 16;
    }

    pub fn record_vote(&mut self, proposal_received_at: Timestamp, now: Timestamp) {
        self.vote_latency = (7 * self.vote_latency + (now - proposal_received_at)) / 8;
    }

    /// Detects a leader that stays just within the timers. Only this node's own batches count,
    /// because it knows that it sent those to the leader.
    pub fn record_own_batch_proposal(
        &mut self,
        sent_at: Timestamp,
        proposed_at: Timestamp,
        now: Timestamp,
    ) {
        let delay = proposed_at.saturating_sub(sent_at.max(self.watchdog.started_at));
        // Slow disks hold back the pipeline under any leader (S6).
        let limit = self.config.settings.max_ordering_delay + 2 * self.vote_latency;
        let doubling_count = (self.slow_view_count / SLOW_VIEWS_PER_DOUBLING)
            .max(self.count_short_views(now).saturating_sub(1));
        let limit = limit.saturating_mul(2u32.saturating_pow(doubling_count));
        self.watchdog.record_ordering_delay(delay, limit, now);
    }

    /// Requests a timeout if the leader has failed. `has_stale_batch` receives the time from which a
    /// batch's age counts, the view timeout and the environment.
    pub fn check_leader(
        &mut self,
        participation: Participation,
        chain: &Chain,
        environment: &mut Environment,
        has_stale_batch: impl FnOnce(Timestamp, Duration, &mut Environment) -> bool,
    ) {
        let (view, now) = (self.view, environment.now());
        if self.config.is_leader_of(view) {
            self.check_own_leadership(participation, chain, environment);
        }
        if !participation.may_report {
            return self.watchdog.restart(now);
        }
        if participation.is_proposing {
            self.record_leader_message(chain, now);
        }
        // A leader's own timeout hands its view over.
        if self.is_leader_unusable(view, &environment.peers)
            || self.timeouts.has_timed_out(self.config.committee.get_leader(view), view)
        {
            self.request_timeout(view, environment);
        }
        let timeout = self.get_view_timeout(chain, now);
        let is_silent =
            environment.timers.is_due(Timer::View, self.watchdog.leader_heard_at + timeout);
        self.watchdog.has_timer_expired |= is_silent;
        if self.requested_timeout >= Some(view) {
            return;
        }
        let is_scan_due =
            !is_silent && now >= self.watchdog.scanned_at + self.config.settings.heartbeat_interval;
        if is_scan_due {
            self.watchdog.scanned_at = now;
            // A node that is behind cannot tell what is uncommitted.
            if chain.is_far_behind() {
                self.watchdog.started_at = now;
            }
        }
        let has_stale_batch =
            is_scan_due && has_stale_batch(self.watchdog.started_at, timeout, environment);
        let is_slow = self.watchdog.is_leader_slow();
        if is_silent || has_stale_batch || is_slow {
            tracing::info!(%view, is_silent, has_stale_batch, is_slow, "the leader timed out");
            self.request_timeout(view, environment);
        }
    }

    /// Hands the view over if this node cannot start or continue it.
    fn check_own_leadership(
        &mut self,
        participation: Participation,
        chain: &Chain,
        environment: &mut Environment,
    ) {
        let has_lost_pipeline = !participation.is_proposing
            && (participation.has_view_started || chain.has_committed_in(self.view));
        // If all leaders are rejoining, views would otherwise pass at network speed.
        let is_rejoining = participation.must_hand_over
            && environment.now() >= self.handed_over_at + self.config.settings.max_view_timeout;
        if is_rejoining {
            self.handed_over_at = environment.now();
        }
        // Once only, for the same reason: all nodes may be stopping.
        if std::mem::take(&mut self.is_shutting_down) || has_lost_pipeline || is_rejoining {
            self.request_timeout(self.view, environment);
        }
    }

    /// Asks to leave `view`, and the views after it whose leaders are known to be unusable. The node
    /// keeps voting until a quorum agrees.
    pub fn request_timeout(&mut self, mut view: View, environment: &mut Environment) {
        if !self.config.is_voter || self.requested_timeout >= Some(view) {
            return;
        }
        for _ in 0..self.config.quorums().node_count {
            if !self.is_leader_unusable(view.next(), &environment.peers) {
                break;
            }
            view = view.next();
        }
        self.requested_timeout = Some(view);
        environment.timers.wake_now();
    }

    /// R3: a committed rejoin record ends the current view, and those up to `last_view`.
    pub fn handle_rejoin_record(&mut self, last_view: View, environment: &mut Environment) {
        self.is_view_ended_by_record = true;
        self.request_timeout(last_view, environment);
    }

    pub fn get_requested_timeout(&self) -> Option<View> {
        self.requested_timeout
    }

    /// V1: a timeout leaves the node only once it is durable, because R1 relies on it.
    pub fn send_recorded_timeout(&mut self, counter: &Counter, environment: &mut Environment) {
        let EpochConfig { committee, node_id, is_voter, .. } = &self.config;
        if let Some(view) = counter.find_timeout_view(committee.epoch())
            && *is_voter
            && !self.timeouts.has_timed_out(*node_id, view)
        {
            let timeout = Timeout::sign(committee, *node_id, view, &self.host_key);
            self.timeouts.send_own(timeout, environment);
        }
    }

    /// V1: whether evidence names the leader of `view`, or it is disconnected while a quorum is not.
    fn is_leader_unusable(&self, view: View, peers: &ConnectedPeers) -> bool {
        let leader_id = self.config.committee.get_leader(view);
        let voters = peers.iter().filter(|peer| self.config.committee.get_voter(*peer).is_ok());
        let is_disconnected = leader_id != self.config.node_id
            && !peers.contains(leader_id)
            && voters.count() + 1 >= self.config.quorums().quorum;
        is_disconnected || self.excluded_leaders.contains(&leader_id)
    }

    /// V1: joins `f + 1` timeouts, and returns the view to enter once a quorum has timed out.
    pub fn poll_next_view(&mut self, environment: &mut Environment) -> Option<View> {
        let quorums = self.config.quorums();
        // More timeouts than faulty nodes: an honest node has asked to leave.
        if let Some(view) = self.timeouts.find_view_with_timeouts(quorums.max_faulty + 1, self.view)
        {
            self.request_timeout(view, environment);
        }
        let next_view =
            self.timeouts.find_view_with_timeouts(quorums.quorum, self.view).map(View::next);
        self.timeouts.repeat_own(next_view.unwrap_or(self.view), &self.config, environment);
        next_view
    }
}
