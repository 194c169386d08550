//! Decides when this node leaves a view (V1).
//!
//! The watchdog finds a delay that exceeds its limit. That is the leader's fault only if a quorum responds
//! much faster at the same time. The backoff covers what both miss.

mod backoff;
mod baseline;
mod placement;
mod responses;
mod slow_writes;
#[cfg(test)]
mod tests;
mod timeouts;
mod watchdog;

use std::collections::{BTreeSet, VecDeque};
use std::fmt::Arguments;
use std::ops::Range;
use std::time::Duration;

use nuvale_enclave::Counter;
use nuvale_execution::FullBlock;
use nuvale_flow::{Backoff, MovingAverage};
use nuvale_types::{Batch, NodeId, SigningKey, Timeout, VerifyError, View};

use self::backoff::ViewBackoff;
use self::baseline::Baseline;
pub(crate) use self::responses::is_quorum_probe;
use self::responses::{ResponseTimes, send_first_probe};
use self::slow_writes::SlowWriteAnnouncer;
use self::timeouts::Timeouts;
use self::watchdog::{LeaderFault, Wait, Watchdog};
use crate::core::{Chain, WriteCounts};
use crate::environment::{ConnectedPeers, Environment};
use crate::epoch_config::EpochConfig;
use crate::timers::Timer;
use crate::{Acknowledgement, Timestamp};

/// A commit takes up to three rounds: the batch, and two of votes. The limit allows one more.
const ROUNDS_PER_COMMIT: u32 = 4;
/// The time between a node's handovers because it is remote. It grows, so that peers which delay their
/// acknowledgements cannot keep the leadership moving.
const REMOTE_HANDOVER_BACKOFF: Backoff =
    Backoff::new(Duration::from_secs(4), Duration::from_secs(600));
const STABLE_VIEW_DURATION: Duration = Duration::from_secs(600);
/// How long a slow leader keeps its view. It grows with each recent view, because leading may be what slows a node.
const SLOW_HANDOVER_BACKOFF: Backoff =
    Backoff::new(Duration::from_millis(250), STABLE_VIEW_DURATION);

/// What this node can do in the current view.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Participation {
    pub has_view_started: bool,
    pub is_proposing: bool,
    /// R1, R3: it may not sign in this view.
    pub must_hand_over: bool,
    /// R3.
    pub may_report: bool,
    /// Whether it takes part in a leader change now. If it does not, it joins no timeouts and responds to no probe.
    pub may_join: bool,
    /// A node that is behind cannot tell what is uncommitted.
    pub is_behind: bool,
    /// Of the log and of the counter.
    pub writes: [WriteCounts; 2],
}

#[derive(Clone, Debug)]
pub(crate) struct Pacemaker {
    config: EpochConfig,
    host_key: SigningKey,
    view: View,
    timeouts: Timeouts,
    /// The view of this node's highest timeout, which may not be durable and sent yet.
    requested_timeout: Option<View>,
    watchdog: Watchdog,
    /// The nodes that evidence excludes from leading.
    excluded_leaders: BTreeSet<NodeId>,
    /// R3: the leaders of the last `f` failed views, newest first.
    failed_leaders: VecDeque<NodeId>,
    view_entered_at: Timestamp,
    /// How many views have ended since one lasted for `STABLE_VIEW_DURATION`.
    recent_view_count: u32,
    is_shutting_down: bool,
    /// When this node last gave up a view because it was rejoining or behind.
    handed_over_at: Timestamp,
    remote_handover_count: u32,
    next_remote_handover_at: Timestamp,
    /// Whether this node had a reason to probe at its last step, or has found the leader faulty. The view
    /// counts as failed only then, and not after a handover or a skip.
    is_leader_suspected: bool,
    backoff: ViewBackoff,
    baseline: Baseline,
    responses: ResponseTimes,
    announcer: SlowWriteAnnouncer,
    /// The time of the last step, if this node was behind then.
    behind_since: Option<Timestamp>,
    /// When this node was last not allowed to sign (R3). Its vote latency excludes that wait.
    signing_blocked_at: Timestamp,
    /// The time from a batch's arrival to its commit. No limit on the leader depends on it.
    commit_latency: MovingAverage<16>,
}

impl Pacemaker {
    pub fn new(config: EpochConfig, host_key: SigningKey, view: View, now: Timestamp) -> Self {
        Self {
            host_key,
            view,
            timeouts: Timeouts::default(),
            requested_timeout: None,
            watchdog: Watchdog::new(&config, now),
            excluded_leaders: BTreeSet::new(),
            failed_leaders: VecDeque::new(),
            view_entered_at: now,
            recent_view_count: 0,
            is_shutting_down: false,
            handed_over_at: Timestamp::ZERO,
            remote_handover_count: 0,
            next_remote_handover_at: Timestamp::ZERO,
            is_leader_suspected: false,
            backoff: ViewBackoff::new(&config),
            baseline: Baseline::default(),
            responses: ResponseTimes::default(),
            announcer: SlowWriteAnnouncer::default(),
            behind_since: None,
            signing_blocked_at: Timestamp::ZERO,
            commit_latency: MovingAverage::ZERO,
            config,
        }
    }

    pub fn enter_epoch(&mut self, config: EpochConfig, view: View, now: Timestamp) {
        let is_shutting_down = self.is_shutting_down;
        *self = Self { is_shutting_down, ..Self::new(config, self.host_key.clone(), view, now) };
    }

    pub fn enter_view(&mut self, view: View, now: Timestamp) {
        if std::mem::take(&mut self.is_leader_suspected) {
            self.backoff.record_failed_view(now);
            let leader_id = self.config.committee.get_leader(self.view);
            self.failed_leaders.retain(|node_id| *node_id != leader_id);
            self.failed_leaders.push_front(leader_id);
            self.failed_leaders.truncate(self.config.quorums().max_faulty);
        }
        let was_stable = now >= self.view_entered_at + STABLE_VIEW_DURATION;
        self.recent_view_count =
            if was_stable { 0 } else { self.recent_view_count.saturating_add(1) };
        self.view_entered_at = now;
        (self.view, self.watchdog) = (view, Watchdog::new(&self.config, now));
    }

    /// The timers skip the pause. If it restarted them, repeated pauses would keep a failed leader.
    pub fn record_pause(&mut self, pause: Range<Timestamp>) {
        self.watchdog.record_pause(pause);
    }

    /// Time in which this node was without its enclave says nothing about the leader.
    pub fn handle_interruption(&mut self, now: Timestamp) {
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

    /// Whether some voter has timed out for the current view.
    pub fn has_any_timeout(&self) -> bool {
        self.timeouts.find_view_with_timeouts(1, self.view).is_some()
    }

    pub fn get_commit_latency(&self) -> Duration {
        self.commit_latency.get_duration()
    }

    /// How long one round of messages and writes takes at present, under any leader.
    pub fn get_round_delay(&self, now: Timestamp) -> Duration {
        self.baseline.get_round_delay(now)
    }

    pub fn get_vote_latency(&self, now: Timestamp) -> Duration {
        self.baseline.get_vote_latency(now)
    }

    /// The lowest round trip to a quorum. Unlike the round delay, it outlasts idle periods.
    pub fn get_quorum_round_trip(&self) -> Duration {
        self.baseline.placement.get_quorum_round_trip()
    }

    pub fn record_saturated_link(&mut self, now: Timestamp) {
        self.baseline.link_saturated_at = now;
    }

    pub fn get_min_round_trip(&self, peer: NodeId) -> Duration {
        // A node that has started behind a saturated link has no sample of its batches.
        Some(self.baseline.placement.get_min_round_trip(peer))
            .filter(|round_trip| !round_trip.is_zero())
            .or_else(|| self.responses.find_min_delay(peer, &self.config))
            .unwrap_or_default()
    }

    /// V1: the time within which a batch commits under an honest leader, without the backoff.
    fn get_base_commit_limit(&self, now: Timestamp) -> Duration {
        let settings = &self.config.settings;
        (settings.commit_allowance + ROUNDS_PER_COMMIT * self.get_round_delay(now))
            .min(settings.max_view_timeout)
    }

    /// V1: the time within which an honest leader's proposal names a batch, without the backoff. That takes
    /// two round trips if the leader must ask who holds the batch. A vote that outlasts the pipeline (S6)
    /// adds its excess.
    fn get_base_proposal_limit(&self, now: Timestamp) -> Duration {
        let settings = &self.config.settings;
        let round_delay = self.get_round_delay(now);
        let round_trip = round_delay - self.baseline.get_vote_latency(now);
        let pipeline_duration =
            settings.pipeline_depth as u32 * settings.get_proposal_interval(true);
        settings.proposal_allowance + 2 * round_trip + round_delay.saturating_sub(pipeline_duration)
    }

    fn get_base_view_timeout(&self, now: Timestamp) -> Duration {
        self.get_base_commit_limit(now).max(self.config.settings.min_view_timeout)
    }

    pub fn get_view_timeout(&self, now: Timestamp) -> Duration {
        self.backoff.scale_limit(self.get_base_view_timeout(now))
    }

    /// Whether this node has found the leader faulty for so long that the others are probably staying
    /// in the view. `offered_at` is when this node first offered the batch that has waited longest.
    pub fn is_cut_off_from_leader(&self, offered_at: Option<Timestamp>, now: Timestamp) -> bool {
        let since = offered_at.unwrap_or(Timestamp::MAX).min(self.watchdog.leader_heard_at);
        now >= since + 2 * self.get_view_timeout(now)
    }

    /// Messages alone do not restart the timer of a view that has committed nothing.
    pub fn record_leader_message(&mut self, chain: &Chain, now: Timestamp) {
        if chain.has_certificate_in(self.view) {
            self.watchdog.leader_heard_at = now;
        }
    }

    pub fn record_batch(&mut self, sender: NodeId, batch: &Batch, environment: &mut Environment) {
        self.baseline.record_batch(sender, batch, &self.config, environment);
    }

    pub fn record_acknowledgement(
        &mut self,
        peer: NodeId,
        acknowledgement: Acknowledgement,
        now: Timestamp,
    ) {
        self.baseline.record_acknowledgement(peer, acknowledgement, &self.config, now);
    }

    pub fn handle_connection(&self, peer: NodeId, environment: &mut Environment) {
        if self.config.is_voter {
            send_first_probe(peer, environment);
        }
    }

    /// `writes` are the counts of the log and of the counter.
    pub fn handle_probe(
        &mut self,
        voter_id: NodeId,
        id: u64,
        writes: [WriteCounts; 2],
        now: Timestamp,
    ) {
        self.responses.queue_probe(voter_id, id, writes, now);
    }

    pub fn handle_probe_reply(&mut self, voter_id: NodeId, id: u64, now: Timestamp) {
        self.responses.record_response(voter_id, id, now);
    }

    pub fn handle_slow_write(&mut self, voter_id: NodeId, delay_us: u32, now: Timestamp) {
        self.responses.record_announcement(voter_id, Duration::from_micros(delay_us.into()), now);
    }

    /// Takes each block of the current view that was not committed when this node validated it.
    pub fn record_block(&mut self, block: &FullBlock) {
        self.watchdog.overhead.record_block();
        block.batches.iter().for_each(|batch| self.watchdog.overhead.record_batch(batch));
    }

    pub fn record_vote(&mut self, validated_at: Timestamp, now: Timestamp) {
        self.baseline.record_vote(validated_at.max(self.signing_blocked_at), now);
    }

    pub fn record_commit(&mut self, batch_arrived_at: Timestamp, now: Timestamp) {
        self.commit_latency.record_duration(self.watchdog.get_delay(batch_arrived_at, now));
    }

    /// Detects a leader that stays just within the view timeout. A proposal waits for no write, so its
    /// limit can be tight on any disk. `sent_at` is when this node sent the batch to all nodes.
    pub fn record_proposal(&mut self, sent_at: Timestamp, proposed_at: Timestamp, now: Timestamp) {
        let delay = self.watchdog.get_delay(sent_at, now).saturating_sub(now - proposed_at);
        let limit = self.backoff.scale_limit(self.get_base_proposal_limit(now));
        self.watchdog.slow_proposals.record_delay(delay, limit, now);
    }

    /// Detects a leader that proposes on time and delays the commit. `sent_at` is when this node first
    /// sent the oldest of its submissions that were uncommitted until now.
    pub fn record_own_commit(&mut self, sent_at: Timestamp, now: Timestamp) {
        let limit = self.backoff.scale_limit(self.get_base_commit_limit(now));
        let delay = self.watchdog.get_delay(sent_at, now);
        self.watchdog.slow_commits.record_delay(delay, limit, now);
    }

    /// Whether another node has timed out for the current view, and this one has not.
    pub fn is_leader_disputed(&self) -> bool {
        self.config.is_voter
            && !self.config.is_leader_of(self.view)
            && self.requested_timeout < Some(self.view)
            && self.timeouts.find_view_with_timeouts(1, self.view).is_some()
    }

    /// Requests a timeout if the leader has failed. `offered_at` is since when the leader has owed the
    /// commit of an offered batch.
    pub fn check_leader(
        &mut self,
        participation: Participation,
        offered_at: Option<Timestamp>,
        chain: &Chain,
        environment: &mut Environment,
    ) {
        let (view, now) = (self.view, environment.now());
        if chain.has_certificate_in(view) {
            self.backoff.lower_level(now);
        }
        if participation.must_hand_over {
            self.signing_blocked_at = now;
        }
        let behind_since = participation.is_behind.then_some(now);
        if let Some(since) = std::mem::replace(&mut self.behind_since, behind_since) {
            self.watchdog.record_pause(since..now);
        }
        if self.config.is_leader_of(view) {
            self.check_own_leadership(participation, chain, environment);
        }
        if participation.is_proposing {
            self.record_leader_message(chain, now);
        }
        if !participation.may_report {
            self.watchdog.restart(now);
        }
        self.announcer.announce_writes(participation.writes, &self.config, environment);
        let waits = self.list_long_waits(offered_at, chain, environment);
        self.is_leader_suspected = !waits.is_empty() || self.watchdog.has_verdict;
        if !waits.is_empty() {
            self.responses.send_probes(participation.writes, &self.config, environment);
        }
        match participation.may_join && self.config.is_voter {
            true => {
                let (writes, is_link_saturated) =
                    (participation.writes, self.baseline.link_saturated_at == now);
                self.responses.send_responses(writes, is_link_saturated, &self.config, environment)
            }
            false => self.responses.discard_probes(),
        }
        if !participation.may_report {
            return;
        }
        // A leader's own timeout hands its view over.
        if self.is_leader_unusable(view, &environment.peers)
            || self.timeouts.has_timed_out(self.config.committee.get_leader(view), view)
        {
            self.end_view(environment);
        }
        if self.watchdog.overhead.is_exceeded(now) && !self.config.is_leader_of(view) {
            self.accuse_leader(format_args!("it has proposed too many blocks"), environment);
        }
        waits.into_iter().for_each(|wait| self.judge_wait(wait, environment));
    }

    /// The waits that have lasted for half of the base view timeout, or have exceeded a tighter limit. The
    /// probes start that early, so that their responses delay no timeout.
    fn list_long_waits(
        &self,
        offered_at: Option<Timestamp>,
        chain: &Chain,
        environment: &mut Environment,
    ) -> Vec<Wait> {
        let (view, now) = (self.view, environment.now());
        if !self.config.is_voter {
            return Vec::new();
        }
        let (base_timeout, timeout) = (self.get_base_view_timeout(now), self.get_view_timeout(now));
        let responded_since = now.saturating_sub(self.config.settings.max_view_timeout);
        let leader_id = self.config.committee.get_leader(view);
        let (fault, timeout) = if chain.has_certificate_in(view) {
            (LeaderFault::Silence, timeout)
        } else if self.responses.has_responded_since(leader_id, responded_since) {
            (LeaderFault::NoCommit, timeout + self.backoff.get_extension())
        } else {
            (LeaderFault::Silence, base_timeout)
        };
        let mut waits = Vec::new();
        let heard_at = self.watchdog.leader_heard_at;
        if environment.timers.is_due(Timer::View, heard_at + base_timeout / 2) {
            environment.timers.is_due(Timer::View, heard_at + timeout);
            waits.push(Wait { fault, since: heard_at, delay: now - heard_at, limit: timeout });
        }
        if !self.config.is_leader_of(view) {
            let offer = offered_at.map(|since| self.watchdog.build_offer_wait(since, timeout, now));
            waits.extend(offer.filter(|wait| wait.delay >= base_timeout / 2));
            waits.extend(self.watchdog.list_slow_waits());
        }
        waits
    }

    /// Requests a timeout if `wait` exceeds its limit, and the quorum's response time does not explain that.
    fn judge_wait(&mut self, wait: Wait, environment: &mut Environment) {
        let Wait { fault, since, delay, limit } = wait;
        let quorum_delay = self.responses.find_quorum_delay(since, &self.config, environment.now());
        let quorum_delay = quorum_delay.or_else(|| {
            self.may_miss_responses(fault, &environment.peers).then_some(Duration::ZERO)
        });
        let Some(quorum_delay) = quorum_delay.filter(|_| delay >= limit) else { return };
        self.watchdog.reset_slow_time(fault);
        if delay >= fault.count_allowed_responses() * quorum_delay {
            let reason =
                format_args!("{fault:?} for {delay:?}, and the quorum's delay is {quorum_delay:?}");
            self.accuse_leader(reason, environment);
        }
    }

    /// Whether a quorum may be responding to another node, which could then lead, although none responds to this one.
    fn may_miss_responses(&self, fault: LeaderFault, peers: &ConnectedPeers) -> bool {
        let voters = peers.iter().filter(|peer| self.config.committee.get_voter(*peer).is_ok());
        let (connected_count, quorums) = (voters.count() + 1, self.config.quorums());
        connected_count < quorums.quorum
            // An overload causes the other waits, and delays the responses too.
            || matches!(fault, LeaderFault::Silence | LeaderFault::NoCommit)
                && connected_count < quorums.node_count
                && self.timeouts.find_view_with_timeouts(1, self.view).is_some()
    }

    fn accuse_leader(&mut self, reason: Arguments, environment: &mut Environment) {
        (self.watchdog.has_verdict, self.is_leader_suspected) = (true, true);
        if self.requested_timeout < Some(self.view) {
            tracing::info!(view = %self.view, %reason, "the leader timed out");
            self.end_view(environment);
        }
    }

    /// Asks to leave the view, and the following ones whose leaders are remote.
    pub fn end_view(&mut self, environment: &mut Environment) {
        let is_skipped = |it: &Self, leader_id| it.baseline.placement.is_remote(leader_id);
        self.request_timeout(self.view, is_skipped, environment);
    }

    /// R3: a committed rejoin record ends the views up to `last_view`. It also skips the leaders that have
    /// failed, or faulty nodes could end views until their own turn. No failed view skips those, so
    /// nodes that disagree on them cannot keep the honest ones from leading.
    pub fn end_views(&mut self, last_view: View, environment: &mut Environment) {
        let is_skipped = |it: &Self, leader_id| {
            it.baseline.placement.is_remote(leader_id) || it.failed_leaders.contains(&leader_id)
        };
        self.request_timeout(last_view, is_skipped, environment);
    }

    /// Ends the view of this node, whose machine is slow, unless the leader has changed too recently.
    pub fn hand_over_slow_view(&mut self, environment: &mut Environment) {
        let min_duration = SLOW_HANDOVER_BACKOFF.get_delay(self.recent_view_count);
        if environment.now() >= self.view_entered_at + min_duration
            && self.requested_timeout < Some(self.view)
        {
            tracing::info!(view = %self.view, "handing over the view, because most nodes vote sooner");
            self.end_view(environment);
        }
    }

    /// Hands the view over if this node cannot start or continue it, or is too far from the others.
    fn check_own_leadership(
        &mut self,
        participation: Participation,
        chain: &Chain,
        environment: &mut Environment,
    ) {
        let has_lost_pipeline = !participation.is_proposing
            && (participation.has_view_started || chain.has_committed_in(self.view));
        // If no leader is able, views would otherwise pass at network speed.
        let is_unable = (participation.must_hand_over || chain.is_far_behind())
            && environment.now() >= self.handed_over_at + self.config.settings.max_view_timeout;
        if is_unable {
            self.handed_over_at = environment.now();
        }
        let is_remote = self.baseline.placement.is_remote(self.config.node_id)
            && environment.now() >= self.next_remote_handover_at;
        if is_remote {
            tracing::info!(view = %self.view, "handing over the view, because a quorum of nodes is better placed");
            self.next_remote_handover_at =
                environment.now() + REMOTE_HANDOVER_BACKOFF.get_delay(self.remote_handover_count);
            self.remote_handover_count += 1;
        }
        // Once only, for the same reason: all nodes may be stopping.
        if std::mem::take(&mut self.is_shutting_down) || has_lost_pipeline || is_unable || is_remote
        {
            self.end_view(environment);
        }
    }

    /// Asks to leave `view`, and the views after it whose leaders are unusable or other nodes for which
    /// `is_skipped` holds. The node keeps voting until a quorum agrees.
    fn request_timeout(
        &mut self,
        view: View,
        is_skipped: impl Fn(&Self, NodeId) -> bool,
        environment: &mut Environment,
    ) {
        if !self.config.is_voter || self.requested_timeout >= Some(view) {
            return;
        }
        let is_view_skipped = |view: &View| {
            let leader_id = self.config.committee.get_leader(*view);
            leader_id != self.config.node_id && is_skipped(self, leader_id)
                || self.is_leader_unusable(*view, &environment.peers)
        };
        let following = std::iter::successors(Some(view.next()), |view| Some(view.next()));
        let skipped = following.take(self.config.quorums().node_count).take_while(is_view_skipped);
        self.requested_timeout = Some(skipped.last().unwrap_or(view));
        environment.timers.wake_now();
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

    /// V1: whether evidence names the leader of `view`, or it is disconnected or catching up while a quorum is not.
    fn is_leader_unusable(&self, view: View, peers: &ConnectedPeers) -> bool {
        let leader_id = self.config.committee.get_leader(view);
        let voters = (peers.iter()).filter(|peer| {
            peers.is_current(*peer) && self.config.committee.get_voter(*peer).is_ok()
        });
        let is_absent = leader_id != self.config.node_id
            && !peers.is_current(leader_id)
            && voters.count() + 1 >= self.config.quorums().quorum;
        is_absent || self.excluded_leaders.contains(&leader_id)
    }

    /// R3: whether an honest node waits for the leader, so that the ledger is not merely idle.
    pub fn is_view_failing(&self, now: Timestamp) -> bool {
        let since = now.saturating_sub(2 * self.config.settings.min_view_timeout);
        self.find_failed_view().is_some()
            || self.responses.count_probing_voters(since) > self.config.quorums().max_faulty
    }

    /// The highest view with more timeouts than there are faulty nodes, unless this node has left it.
    fn find_failed_view(&self) -> Option<View> {
        self.timeouts.find_view_with_timeouts(self.config.quorums().max_faulty + 1, self.view)
    }

    /// V1: joins `f + 1` timeouts if `may_join`, and returns the view to enter once a quorum has timed out.
    pub fn poll_next_view(
        &mut self,
        may_join: bool,
        environment: &mut Environment,
    ) -> Option<View> {
        let quorums = self.config.quorums();
        if let Some(view) = self.find_failed_view()
            && may_join
        {
            // Nodes may disagree on who is remote. Skipping those again could go on forever.
            self.request_timeout(view, |_, _| false, environment);
        }
        let next_view =
            self.timeouts.find_view_with_timeouts(quorums.quorum, self.view).map(View::next);
        self.timeouts.repeat_own(next_view.unwrap_or(self.view), &self.config, environment);
        next_view
    }
}
