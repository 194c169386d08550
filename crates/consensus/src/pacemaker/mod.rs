//! Decides when this node leaves a view (V1).
//!
//! The limits on the leader derive from the baseline, which the leader does not control, and from
//! one backoff level, which covers what the baseline misses.

mod baseline;
mod placement;
mod suspensions;
#[cfg(test)]
mod tests;
mod timeouts;
mod watchdog;
mod write_delay;

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use nuvale_enclave::Counter;
use nuvale_execution::FullBlock;
use nuvale_flow::{Backoff, MovingAverage};
use nuvale_types::{Batch, NodeId, SigningKey, Timeout, VerifyError, View};

use self::baseline::Baseline;
use self::suspensions::Suspensions;
use self::timeouts::Timeouts;
use self::watchdog::{LeaderFault, Watchdog};
use self::write_delay::WriteDelays;
use crate::core::{Chain, WriteCounts};
use crate::environment::{ConnectedPeers, Environment};
use crate::epoch_config::EpochConfig;
use crate::timers::Timer;
use crate::{Acknowledgement, Timestamp};

/// A commit takes up to three rounds: the batch, and two of votes. The limit allows one more.
const ROUNDS_PER_COMMIT: u32 = 4;
/// From the first timeout to the first commit of the next view, with one to spare.
const ROUND_TRIPS_PER_LEADER_CHANGE: u32 = 6;
/// An honest leader joins the timeouts that have ended the previous view, so its own follows within one round trip.
/// It then gets the time of a whole leader change.
const ROUND_TRIPS_PER_SILENT_LEADER: u32 = 3;
/// A node's sequential writes up to a view's first commit: one in progress, the report, the base, the
/// view start, and the log and the counter in each of two rounds.
const WRITES_PER_VIEW: u32 = 8;
/// The log and the counter.
const WRITES_PER_VOTE: u32 = 2;
/// This many failed views raise no limit, because two faulty leaders in a row explain them.
const TOLERATED_VIEW_COUNT: u32 = 2;
/// Enough doublings to reach `max_view_timeout`.
const MAX_BACKOFF_LEVEL: u32 = 8;
/// While views commit, one failed view is forgotten per this interval.
const BACKOFF_DECAY_INTERVAL: Duration = Duration::from_secs(2);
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
    suspensions: Suspensions,
    view_entered_at: Timestamp,
    /// How many views have ended since one lasted for `STABLE_VIEW_DURATION`.
    recent_view_count: u32,
    is_shutting_down: bool,
    /// When this node last gave up a view because it was rejoining or behind.
    handed_over_at: Timestamp,
    remote_handover_count: u32,
    next_remote_handover_at: Timestamp,
    /// Whether the view ends for a reason that says nothing about the limits.
    is_view_end_expected: bool,
    failed_view_count: u32,
    failed_view_count_changed_at: Timestamp,
    /// How many views have failed although the view timeout was at `max_view_timeout`.
    timeout_extension_count: u32,
    baseline: Baseline,
    write_delays: WriteDelays,
    /// How long the slow writes of a quorum take at present, or zero.
    quorum_write_delay: Duration,
    /// The same among the participants: the voters that have timed out for the previous view. It is zero
    /// unless this node is one.
    participant_write_delay: Duration,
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
            suspensions: Suspensions::default(),
            view_entered_at: now,
            recent_view_count: 0,
            is_shutting_down: false,
            handed_over_at: Timestamp::ZERO,
            remote_handover_count: 0,
            next_remote_handover_at: Timestamp::ZERO,
            is_view_end_expected: false,
            failed_view_count: 0,
            failed_view_count_changed_at: now,
            timeout_extension_count: 0,
            baseline: Baseline::default(),
            write_delays: WriteDelays::default(),
            quorum_write_delay: Duration::ZERO,
            participant_write_delay: Duration::ZERO,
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
        if !std::mem::take(&mut self.is_view_end_expected) {
            if self.get_backoff_level() > 0
                && self.get_view_timeout(now) >= self.config.settings.max_view_timeout
            {
                self.timeout_extension_count += 1;
            }
            self.failed_view_count =
                (self.failed_view_count + 1).min(TOLERATED_VIEW_COUNT + MAX_BACKOFF_LEVEL);
            self.failed_view_count_changed_at = now;
            let leader_id = self.config.committee.get_leader(self.view);
            self.suspensions.record_failure(leader_id, self.config.quorums().max_faulty, now);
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
        self.baseline.placement.get_min_round_trip(peer)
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
        let vote_delay = round_delay.max(WRITES_PER_VOTE * self.quorum_write_delay);
        let pipeline_duration =
            settings.pipeline_depth as u32 * settings.get_proposal_interval(true);
        settings.proposal_allowance + 2 * round_trip + vote_delay.saturating_sub(pipeline_duration)
    }

    fn get_base_view_timeout(&self, now: Timestamp) -> Duration {
        self.get_base_commit_limit(now).max(self.config.settings.min_view_timeout)
    }

    fn apply_backoff(&self, limit: Duration) -> Duration {
        Backoff::new(limit, self.config.settings.max_view_timeout)
            .get_delay(self.get_backoff_level())
    }

    pub fn get_backoff_level(&self) -> u32 {
        self.failed_view_count.saturating_sub(TOLERATED_VIEW_COUNT)
    }

    pub fn get_view_timeout(&self, now: Timestamp) -> Duration {
        self.apply_backoff(self.get_base_view_timeout(now))
    }

    /// V1: whether views have ended since the last commit, and the leader has sent a timeout for none.
    fn is_leader_silent(&self, chain: &Chain) -> bool {
        let certified_view = chain.highest_certificate().map_or(View(0), |it| it.header.view);
        let leader_id = self.config.committee.get_leader(self.view);
        certified_view < self.view
            && leader_id != self.config.node_id
            && !self.timeouts.has_timed_out(leader_id, certified_view)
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

    pub fn record_slow_write(&mut self, peer: NodeId, delay_us: u32, now: Timestamp) {
        self.write_delays.record_announcement(peer, Duration::from_micros(delay_us.into()), now);
    }

    /// Call it at each step, with the counts of the log and of the counter.
    pub fn measure_writes(&mut self, counts: [WriteCounts; 2], environment: &mut Environment) {
        let (settings, now) = (&self.config.settings, environment.now());
        // The round delay covers a shorter write.
        let min_delay = (self.baseline.get_vote_latency(now))
            .min(settings.retry_interval)
            .max(settings.commit_allowance);
        self.write_delays.measure_writes(counts, min_delay, &self.config, environment);
        let (delays, peers) = (&self.write_delays, &environment.peers);
        self.quorum_write_delay = delays.get_quorum_delay(&self.config, peers, |_| true, now);
        // Faulty participants can raise this delay only while an honest voter is no participant. That
        // voter ignores the delay, so it times out on a failed leader and becomes one.
        let is_participant =
            |node_id| self.timeouts.has_timed_out(node_id, self.get_previous_view());
        self.participant_write_delay = match is_participant(self.config.node_id) {
            true => delays.get_quorum_delay(&self.config, peers, is_participant, now),
            false => Duration::ZERO,
        };
    }

    fn get_previous_view(&self) -> View {
        View(self.view.0.saturating_sub(1))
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
        let limit = self.apply_backoff(self.get_base_proposal_limit(now));
        self.watchdog.slow_proposals.record_delay(delay, limit, now);
    }

    /// Detects a leader that proposes on time and delays the commit. `sent_at` is when this node first
    /// sent the oldest of its submissions that were uncommitted until now.
    pub fn record_own_commit(&mut self, sent_at: Timestamp, now: Timestamp) {
        let limit = self.apply_backoff(self.get_base_commit_limit(now));
        let limit = limit.max(WRITES_PER_VIEW * self.quorum_write_delay);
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
        let (view, now, is_leader) =
            (self.view, environment.now(), self.config.is_leader_of(self.view));
        self.lower_backoff(chain, now);
        if participation.must_hand_over {
            self.signing_blocked_at = now;
        }
        if is_leader {
            self.check_own_leadership(participation, chain, environment);
        }
        if !participation.may_report {
            self.is_view_end_expected = true;
            return self.watchdog.restart(now);
        }
        if participation.is_proposing {
            self.record_leader_message(chain, now);
        }
        // A node that is behind cannot tell what is uncommitted.
        if chain.is_far_behind() {
            self.watchdog.restart_batch_delays(now);
        }
        if self.requested_timeout >= Some(view) {
            return;
        }
        // A leader's own timeout hands its view over.
        if self.is_leader_unusable(view, &environment.peers)
            || self.timeouts.has_timed_out(self.config.committee.get_leader(view), view)
        {
            return self.end_view(environment);
        }
        let mut timeout = self.get_view_timeout(now);
        let mut round_trip_count = ROUND_TRIPS_PER_LEADER_CHANGE;
        if !participation.has_view_started && self.is_leader_silent(chain) {
            timeout = self.get_base_view_timeout(now);
            round_trip_count = ROUND_TRIPS_PER_SILENT_LEADER;
        } else if !chain.has_certificate_in(view) {
            // No constant bounds the time that the quorum's slowest disk or link needs for a view.
            // A connected voter that does not vote hides a slow disk from `quorum_write_delay`.
            timeout += self.timeout_extension_count * self.config.settings.max_view_timeout;
        }
        // After an outage no round delay is current.
        if !chain.has_certificate_in(view) {
            let round_trip = self.get_quorum_round_trip();
            let round_trip = round_trip.min(self.config.settings.min_view_timeout);
            timeout = timeout.max(round_trip_count * round_trip);
        }
        let write_delay = self.quorum_write_delay.max(self.participant_write_delay);
        let batch_timeout = timeout.max(WRITES_PER_VIEW * write_delay);
        // Once the view has committed, heartbeats renew the timer, and they need no write.
        if !chain.has_certificate_in(view) {
            timeout = batch_timeout;
        }
        let fault =
            match environment.timers.is_due(Timer::View, self.watchdog.leader_heard_at + timeout) {
                true => Some(LeaderFault::NoProgress),
                false => {
                    self.watchdog.find_fault(offered_at, batch_timeout, now).filter(|_| !is_leader)
                }
            };
        if let Some(fault) = fault {
            tracing::info!(%view, ?fault, ?timeout, "the leader timed out");
            self.is_view_end_expected = false;
            self.request_timeout(view, environment);
        }
    }

    fn lower_backoff(&mut self, chain: &Chain, now: Timestamp) {
        if chain.has_certificate_in(self.view)
            && now >= self.failed_view_count_changed_at + BACKOFF_DECAY_INTERVAL
        {
            self.failed_view_count = self.failed_view_count.saturating_sub(1);
            self.timeout_extension_count /= 2;
            self.failed_view_count_changed_at = now;
        }
    }

    /// Asks to leave the view for a reason that longer limits would not remove.
    pub fn end_view(&mut self, environment: &mut Environment) {
        self.end_views(self.view, environment);
    }

    /// Like [`Pacemaker::end_view`], for the views up to `last_view`.
    pub fn end_views(&mut self, last_view: View, environment: &mut Environment) {
        self.is_view_end_expected = true;
        self.request_timeout(last_view, environment);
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

    /// Asks to leave `view`, and the views after it whose leaders are unusable, remote or suspended. The
    /// node keeps voting until a quorum agrees.
    pub fn request_timeout(&mut self, view: View, environment: &mut Environment) {
        self.request_timeout_skipping(view, true, environment);
    }

    fn request_timeout_skipping(
        &mut self,
        mut view: View,
        skips_usable: bool,
        environment: &mut Environment,
    ) {
        if !self.config.is_voter || self.requested_timeout >= Some(view) {
            return;
        }
        let is_skipped = |view: &View| self.is_view_skipped(*view, skips_usable, environment);
        let following = std::iter::successors(Some(view.next()), |view| Some(view.next()));
        view = following
            .take(self.config.quorums().node_count)
            .take_while(is_skipped)
            .last()
            .unwrap_or(view);
        self.requested_timeout = Some(view);
        environment.timers.wake_now();
    }

    fn is_view_skipped(&self, view: View, skips_usable: bool, environment: &Environment) -> bool {
        let leader_id = self.config.committee.get_leader(view);
        // A timeout for this node's own view hands that view over. If each node had suspended only
        // itself, views would pass at network speed.
        let is_unsuitable = leader_id != self.config.node_id
            && (self.baseline.placement.is_remote(leader_id)
                || self.suspensions.is_suspended(leader_id, environment.now()));
        skips_usable && is_unsuitable || self.is_leader_unusable(view, &environment.peers)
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

    /// The highest view with more timeouts than there are faulty nodes, unless this node has left it.
    pub fn find_failed_view(&self) -> Option<View> {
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
            // Nodes may disagree on who is remote or suspended. Skipping those again could go on forever.
            self.request_timeout_skipping(view, view == self.view, environment);
        }
        let next_view =
            self.timeouts.find_view_with_timeouts(quorums.quorum, self.view).map(View::next);
        // A lost timeout must not keep an honest voter from counting as a participant.
        let lowest_view = match self.participant_write_delay > self.quorum_write_delay {
            true => self.get_previous_view(),
            false => self.view,
        };
        self.timeouts.repeat_own(next_view.unwrap_or(lowest_view), &self.config, environment);
        next_view
    }
}
