//! Decides which node gets a writer's submissions.
//!
//! A writer *hedges* overdue submissions: it keeps its call, and sends copies on a standby call to another node.
//! The standby *wins* if its copy of the last one commits, or if it proves that one well before the current node.
//! The writer leaves a working node only after two wins. A standby call also prepares a planned move: to the node
//! that the current one suggests, or back to the preferred one. See `journal/hedging.md`.

use std::ops::Range;
use std::time::Duration;

use nuvale_types::NodeId;

use super::{Transmission, Writer, WriterAction};
use crate::health::Fault;
use crate::ingress::MAX_SUGGESTED_INTERVAL;
use crate::timeouts::{
    MAX_PROBES, MIN_PROBE_TIMEOUT, RETURN_BACKOFF, SLOW_LATENCY, draw_probe_timeout,
};
use crate::{CallId, ClusterHealth, Failure, Timestamp};

/// How often a busy writer looks at what other clients have learned about the nodes.
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// The same for a writer without inputs, whose hedge delay may still be that of an earlier stall of the cluster.
const MAX_HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// What a healthy node may take for each byte of a writer's backlog: 100 MB/s.
const TIME_PER_IN_FLIGHT_BYTE: Duration = Duration::from_nanos(10);
/// Every node receives each hedge, so long ones add to the delay of a slow link that the quorum needs.
/// Hedged bytes are therefore a *debt*, of which each receipt repays one part in this many of its bytes.
const BYTES_PER_HEDGED_BYTE: usize = 16;
/// A debt above the start of this range delays the hedges.
const HEDGE_DEBT_BYTES: Range<usize> = 64 << 10..320 << 10;
const TIME_PER_DEBT_BYTE: Duration = Duration::from_micros(8);
/// A single one may be the standby's luck when an outage ends.
const WINS_PER_MOVE: u32 = 2;
/// The first one may be as faulty as the current node.
const STANDBYS_PER_RACE: u32 = 2;

#[derive(Clone, Copy)]
pub(super) struct Call {
    pub id: CallId,
    pub node_id: NodeId,
    pub is_open: bool,
    pub has_query: bool,
}

#[derive(Clone, Copy)]
struct Standby {
    call: Call,
    is_planned_move: bool,
    /// The first sequence number of the last copy.
    hedged_sequence: Option<u64>,
    /// It has not answered that hedge yet, and gets no other.
    is_undecided: bool,
    win_count: u32,
    /// It has proved the last copy first, and wins at this time unless the current node does so too.
    win_time: Option<Timestamp>,
    has_lost: bool,
}

#[derive(Default)]
pub(super) struct Routing {
    /// Carries the submissions.
    pub call: Option<Call>,
    /// Oldest first. The previous one stays open, because the newest may be as faulty as the current node.
    standbys: Vec<Standby>,
    call_count: u64,
    /// Since when entries have waited on the current call, and it has proved none.
    stalled_at: Option<Timestamp>,
    /// When the next standby may be tried.
    retry_at: Timestamp,
    /// Of the last hedge, unless it has won. The submissions that were in flight then get another hedge delay.
    hedged_at: Timestamp,
    /// See [`super::NodeLatencies`]. A won hedge starts one too. It lasts until the last standby loses.
    is_racing: bool,
    /// The standby calls since the last timely receipt.
    standby_count: u32,
    /// Once between two commits, or a faulty node could hold a writer by breaking other connections.
    has_reconnected: bool,
    reconnect_time: Timestamp,
    health_checked_at: Option<Timestamp>,
    advanced_at: Timestamp,
    /// As of the last health check.
    hedge_delay: Duration,
    hedge_debt_bytes: usize,
    /// Of the current call's newest receipt.
    last_latency: Duration,
    /// Replaces the preferred node.
    suggested_node: Option<NodeId>,
    /// The suggested or preferred node, as of the last health check.
    home_node: Option<NodeId>,
    /// Never reset, because a faulty node can be fast after each return.
    return_count: u32,
    return_time: Timestamp,
}

impl Routing {
    /// Omits the time that a writer's backlog may take. `max_delay` does not shorten the debt's time, because entries
    /// are near their deadlines exactly when the copies overload a link.
    fn get_overdue_delay(&self, max_delay: Duration) -> Duration {
        let debt_bytes = self.hedge_debt_bytes.min(HEDGE_DEBT_BYTES.end);
        let debt_time =
            TIME_PER_DEBT_BYTE * debt_bytes.saturating_sub(HEDGE_DEBT_BYTES.start) as u32;
        let delay = if self.is_racing { self.get_head_start() } else { self.hedge_delay };
        debt_time + delay.min(max_delay)
    }

    /// What a standby must make up to win. Less would let the noise of full links move writers.
    fn get_head_start(&self) -> Duration {
        (self.last_latency / 2).clamp(SLOW_LATENCY, self.hedge_delay.max(SLOW_LATENCY))
    }

    pub fn find_current_call(&mut self, call_id: CallId) -> Option<&mut Call> {
        self.call.as_mut().filter(|call| call.id == call_id)
    }

    pub fn find_standby_call(&mut self, call_id: CallId) -> Option<&mut Call> {
        self.find_standby(call_id).map(|standby| &mut standby.call)
    }

    fn find_standby(&mut self, call_id: CallId) -> Option<&mut Standby> {
        self.standbys.iter_mut().find(|standby| standby.call.id == call_id)
    }

    /// Removes the newest standby for which `is_taken` holds.
    fn take_standby(&mut self, is_taken: impl Fn(&Standby) -> bool) -> Option<Standby> {
        let index = self.standbys.iter().rposition(is_taken)?;
        Some(self.standbys.remove(index))
    }
}

impl<Recipient, Proof: Clone> Writer<Recipient, Proof> {
    fn get_health(&self) -> &ClusterHealth {
        &self.rotation.router.health
    }

    fn start_call(&mut self, node_id: NodeId) -> Call {
        self.routing.call_count += 1;
        let call_id = CallId(self.routing.call_count);
        self.actions.push_back(WriterAction::Open { call_id, node_id });
        Call { id: call_id, node_id, is_open: false, has_query: false }
    }

    fn close_call(&mut self, call: Option<Call>) {
        self.actions.extend(call.map(|call| WriterAction::Close { call_id: call.id }));
    }

    fn close_standbys(&mut self, is_closed: impl Fn(&Standby) -> bool) {
        let closed = self.routing.standbys.extract_if(.., |standby| is_closed(standby));
        self.actions.extend(closed.map(|standby| WriterAction::Close { call_id: standby.call.id }));
    }

    /// The distance alone can make every submission overdue, so hedges must not prevent a planned move then.
    fn is_on_far_node(&self) -> bool {
        self.get_health().lock_nodes().proximity.is_far(self.node_id)
    }

    fn start_standby(&mut self, node_id: NodeId, is_planned_move: bool) {
        let keeps_planned_move = !is_planned_move && self.is_on_far_node();
        self.close_standbys(|it| match it.is_planned_move {
            true => !keeps_planned_move,
            false => it.has_lost || !it.call.is_open,
        });
        if self.routing.standbys.len() == MAX_PROBES {
            let oldest = self.routing.standbys.remove(0);
            self.close_call(Some(oldest.call));
        }
        let call = self.start_call(node_id);
        self.routing.standbys.push(Standby { is_planned_move, ..Standby::new(call) });
    }

    /// Makes `call` carry the submissions, and returns the one that did.
    fn switch_call(&mut self, call: Option<Call>, now: Timestamp) -> Option<Call> {
        let routing = &mut self.routing;
        // The next node may be faulty, and the debt would keep the writer from hedging there.
        (routing.stalled_at, routing.hedge_debt_bytes, routing.is_racing) = (None, 0, false);
        (routing.retry_at, routing.last_latency) = (now, Duration::ZERO);
        routing.return_time =
            now + RETURN_BACKOFF.draw_delay(routing.return_count, &mut self.random);
        self.node_id = call.map_or(self.node_id, |call| call.node_id);
        self.machine.handle_new_call(now);
        std::mem::replace(&mut routing.call, call)
    }

    /// Continues on the newest standby call that is open, or else on a new one.
    fn leave_node(&mut self, now: Timestamp) {
        self.routing.reconnect_time =
            now + self.rotation.record_failure(self.node_id, now, &mut self.random);
        let next = self.routing.take_standby(|standby| standby.call.is_open);
        // One that is still opening may wait seconds for the retransmission of its first packet.
        self.close_standbys(|_| true);
        let previous = self.switch_call(next.map(|standby| standby.call), now);
        self.close_call(previous);
    }

    /// For a node whose refusal other nodes do not confirm, or whose page was slow. The cause may be elsewhere, so it
    /// is no fault.
    pub fn change_origin(&mut self, now: Timestamp) {
        if self.routing.call.is_some() && !self.rotation.is_pinned() {
            self.leave_node(now);
        }
    }

    fn leave_slow_node(&mut self, now: Timestamp) {
        self.get_health().lock_nodes().record_fault(self.node_id, Fault::Unresponsive, now);
        self.get_health().lock_nodes().latencies.set_beaten(self.node_id, true);
        self.actions.push_back(WriterAction::DropConnection { node_id: self.node_id });
        self.leave_node(now);
    }

    pub(super) fn open_call(&mut self, now: Timestamp) {
        match self.rotation.try_choose_node(now, &mut self.random) {
            Ok(node_id) => {
                let call = self.start_call(node_id);
                self.switch_call(Some(call), now);
            }
            Err(delay) => self.routing.reconnect_time = now + delay,
        }
    }

    /// An idle writer that has lost its call opens the next one when it has an entry.
    fn needs_call(&self) -> bool {
        self.is_waiting() && self.routing.call.is_none()
    }

    pub(super) fn advance_routing(&mut self, now: Timestamp) {
        let is_recent = |time| now < time + HEALTH_CHECK_INTERVAL;
        if self.is_waiting() && !self.routing.health_checked_at.is_some_and(is_recent) {
            self.check_health(now);
        }
        let has_won = |it: &&Standby| it.win_time.is_some_and(|time| time <= now);
        while let Some(standby) = self.routing.standbys.iter().find(has_won) {
            self.record_hedge_result(standby.call.id, true, now);
        }
        self.finish_planned_move(now);
        if self.needs_call() && now >= self.routing.reconnect_time {
            self.open_call(now);
        }
        if !self.is_waiting() || self.routing.call.is_none() {
            self.routing.stalled_at = None;
        } else if self.routing.stalled_at.is_none() {
            self.routing.stalled_at = Some(now);
            // A handshake takes longer than a commit, most of all while every client makes one.
            if self.routing.call.is_some_and(|call| !call.is_open) {
                self.routing.retry_at = now + MIN_PROBE_TIMEOUT;
            }
        }
        self.send_hedges(now);
        if self.is_overdue(now) && self.routing.retry_at <= now {
            self.replace_standby(now);
        }
        // The entries of an outage stay in the client, and later share few signatures.
        let pause_delay = self.machine.pacing.suggested_interval
            + self.get_backlog_time()
            + self.routing.hedge_delay;
        let is_stalled = self.routing.stalled_at.is_some_and(|time| time + pause_delay <= now);
        self.machine.is_signing_paused = self.machine.has_submission_in_flight()
            && (is_stalled || self.routing.standbys.iter().any(Standby::is_ready_for_move));
        self.routing.advanced_at = now;
    }

    pub(super) fn get_routing_time(&self) -> Option<Timestamp> {
        let win_times = self.routing.standbys.iter().filter_map(|it| it.win_time);
        win_times.chain(self.get_attempt_time()).min()
    }

    fn get_attempt_time(&self) -> Option<Timestamp> {
        if self.needs_call() {
            return Some(self.routing.reconnect_time);
        }
        let check_time = self.routing.health_checked_at? + MAX_HEALTH_CHECK_INTERVAL;
        // An open standby gets its hedge also before the next one may be tried.
        let overdue_at = self.find_overdue_time()?;
        Some(match overdue_at > self.routing.advanced_at {
            true => overdue_at.min(check_time),
            false => self.routing.retry_at,
        })
    }

    fn find_overdue_time(&self) -> Option<Timestamp> {
        let stalled_at = self.routing.stalled_at? + self.machine.pacing.suggested_interval;
        // A pinned writer has no node to compare with, and only replaces a connection that is silent.
        let is_compared = !self.rotation.is_pinned() && !self.machine.has_backlog();
        let sent_at = self.machine.find_oldest_send_time().filter(|_| is_compared);
        let start =
            sent_at.map_or(stalled_at, |time| time.max(self.routing.hedged_at).min(stalled_at));
        // In a backlog the delay is long, and must leave the oldest entry time for two standbys.
        let max_delay = self.machine.get_deadline()?.saturating_sub(start) / 3;
        Some(start + self.get_backlog_time() + self.routing.get_overdue_delay(max_delay))
    }

    fn get_backlog_time(&self) -> Duration {
        TIME_PER_IN_FLIGHT_BYTE * self.machine.get_sent_bytes() as u32
    }

    fn is_overdue(&self, now: Timestamp) -> bool {
        self.find_overdue_time().is_some_and(|time| time <= now)
    }

    /// Asks each open standby for what the writer is waiting for, once.
    pub(super) fn send_hedges(&mut self, now: Timestamp) {
        let sequence = Some(self.machine.get_next_sequence());
        for index in 0..self.routing.standbys.len() {
            let standby = self.routing.standbys[index];
            let is_unused = !standby.is_undecided && standby.hedged_sequence < sequence;
            if !(standby.call.is_open && is_unused && self.is_overdue(now)) {
                continue;
            }
            let call_id = standby.call.id;
            // A writer with a backlog compares no latencies, so its oldest submission suffices.
            let sent_by = match self.machine.has_backlog() {
                true => Timestamp::ZERO,
                false => now.saturating_sub(self.routing.get_head_start()),
            };
            let copies = self.machine.copy_transmissions(sent_by, now);
            let last_sequence = copies.last().map(|it| it.submission.first_sequence());
            if copies.is_empty() {
                if !self.machine.has_lookup() {
                    return;
                }
                self.send_standby_query(call_id);
            }
            for transmission in copies {
                self.routing.hedge_debt_bytes += transmission.submission.encoded().len();
                self.actions.push_back(WriterAction::Send { call_id, transmission });
            }
            let hedged = &mut self.routing.standbys[index];
            (hedged.hedged_sequence, hedged.is_undecided) = (last_sequence.or(sequence), true);
            self.routing.hedged_at = now;
            // One that keeps losing must not postpone the next standby.
            if !standby.has_lost {
                self.restart_standby_timeout(now);
            }
        }
    }

    fn restart_standby_timeout(&mut self, now: Timestamp) {
        // Two levels per standby, because each costs a handshake, and in an outage none answers.
        let level = 2 * self.routing.standby_count.saturating_sub(1);
        let timeout = draw_probe_timeout(self.node_count, level, &mut self.random);
        self.routing.retry_at = now + timeout.max(self.routing.hedge_delay);
    }

    /// Tries the next node, within the retry budget.
    fn replace_standby(&mut self, now: Timestamp) {
        self.rotation.record_attempt(self.node_id);
        let node_id = self.rotation.choose_node(now);
        if !self.get_health().try_take_retry(node_id, now) {
            self.routing.retry_at = now + self.routing.hedge_delay;
            return;
        }
        self.rotation.record_attempt(node_id);
        self.routing.standby_count += 1;
        self.start_standby(node_id, false);
        self.restart_standby_timeout(now);
    }

    pub fn handle_opened(&mut self, call_id: CallId, now: Timestamp) {
        let Routing { call, standbys, .. } = &mut self.routing;
        let mut calls = call.iter_mut().chain(standbys.iter_mut().map(|standby| &mut standby.call));
        let Some(opened) = calls.find(|call| call.id == call_id) else { return };
        opened.is_open = true;
        self.rotation.router.health.lock_nodes().record_response(opened.node_id, now);
        // The standby has opened before the current call, which carries nothing yet.
        if self.routing.call.is_none_or(|call| !call.is_open) {
            self.leave_slow_node(now);
        } else if self.routing.find_current_call(call_id).is_some() {
            (self.routing.stalled_at, self.routing.retry_at) = (None, now);
        }
    }

    /// Postpones hedges if `call_id` is the current call. Call it before [`Writer::advance`] while the page
    /// of that call's query may be arriving.
    pub fn handle_transfer(&mut self, call_id: CallId) {
        if self.routing.find_current_call(call_id).is_some() {
            self.routing.stalled_at = None;
        }
    }

    /// Asks for the proof of what the current node has failed to report.
    pub(super) fn send_standby_query(&mut self, call_id: CallId) {
        if let Some(call) = self.routing.find_standby_call(call_id).filter(|call| !call.has_query) {
            call.has_query = true;
            let query = self.machine.get_range_query();
            self.actions.push_back(WriterAction::Query { call_id, query });
        }
    }

    /// The hedge of the standby of `call_id` is decided.
    pub(super) fn record_hedge_result(&mut self, call_id: CallId, has_won: bool, now: Timestamp) {
        let standby = self.routing.find_standby(call_id).expect("the call is a standby");
        standby.win_count = if has_won { standby.win_count + 1 } else { 0 };
        (standby.is_undecided, standby.win_time, standby.has_lost) = (false, None, !has_won);
        let Standby { call, win_count, is_planned_move, .. } = *standby;
        if win_count >= WINS_PER_MOVE {
            self.close_standbys(|other| other.call.id != call_id);
            self.leave_slow_node(now);
        } else if has_won {
            // The budget and the debt limit the hedges that are in vain.
            self.get_health().lock_nodes().refund_retry(call.node_id);
            (self.routing.hedge_debt_bytes, self.routing.hedged_at) = (0, Timestamp::ZERO);
            self.routing.is_racing = !self.rotation.is_pinned();
        } else {
            self.routing.is_racing &= self.routing.standby_count < STANDBYS_PER_RACE;
            // Otherwise the moves after a stall of the cluster would keep all writers off the ingress nodes.
            let mut health = self.get_health().lock_nodes();
            health.record_response(self.node_id, now);
            health.latencies.set_beaten(self.node_id, false);
            drop(health);
            if (self.routing.is_racing || !self.is_overdue(now)) && !is_planned_move {
                self.close_standbys(|other| other.call.id == call_id);
                // Its timeout may be that of a stall of the cluster, which has ended.
                self.routing.retry_at = now;
            }
        }
    }

    /// The standby of `call_id` has proved `transmission`. A hedge's commit answers all calls, so a node that
    /// withholds its batches can still answer first.
    pub(super) fn record_standby_receipt(
        &mut self,
        call_id: CallId,
        transmission: &Transmission,
        has_progress: bool,
        is_origin: bool,
        now: Timestamp,
    ) {
        let sequence = Some(transmission.submission.first_sequence());
        let standby = self.routing.find_standby(call_id).expect("the call is a standby");
        let is_last_copy = standby.is_undecided && standby.hedged_sequence == sequence;
        if is_last_copy && (is_origin || !has_progress && standby.win_time.is_none()) {
            self.record_hedge_result(call_id, is_origin, now);
        } else if has_progress {
            self.record_standby_progress(call_id, now);
        }
    }

    /// The standby of `call_id` has proved entries before the current node.
    pub(super) fn record_standby_progress(&mut self, call_id: CallId, now: Timestamp) {
        let next_sequence = Some(self.machine.get_next_sequence());
        // Between equal nodes, the first answer is a matter of chance.
        let margin = self.routing.get_head_start() / 2;
        let standby = self.routing.find_standby(call_id).expect("the call is a standby");
        if standby.is_undecided && standby.hedged_sequence < next_sequence {
            standby.win_time.get_or_insert(now + margin);
        }
    }

    /// The current node has proved `transmission`, so the standbys that answered just before it have lost.
    pub(super) fn revoke_narrow_wins(&mut self, transmission: &Transmission, now: Timestamp) {
        let sequence = Some(transmission.submission.first_sequence());
        let is_narrow = |it: &&Standby| it.win_time.is_some() && it.hedged_sequence <= sequence;
        while let Some(standby) = self.routing.standbys.iter().find(is_narrow) {
            self.record_hedge_result(standby.call.id, false, now);
        }
    }

    pub(super) fn repay_hedge_debt(&mut self, committed_bytes: usize) {
        let debt_bytes = &mut self.routing.hedge_debt_bytes;
        *debt_bytes = debt_bytes.saturating_sub(committed_bytes / BYTES_PER_HEDGED_BYTE);
    }

    /// A node could otherwise delay its writers by `suggested_interval`, and lose no hedge.
    pub(super) fn limit_group_interval(&self, suggested_interval: Duration) -> Duration {
        suggested_interval.min(MAX_SUGGESTED_INTERVAL).min(self.routing.hedge_delay)
    }

    /// The current node has proved in time that entries are committed.
    pub(super) fn end_stall(&mut self) {
        let routing = &mut self.routing;
        (routing.stalled_at, routing.standby_count, routing.has_reconnected) = (None, 0, false);
        (routing.retry_at, routing.is_racing) = (Timestamp::ZERO, false);
        self.rotation.record_success();
    }

    /// The current node has proved that `transmission` is committed.
    pub(super) fn record_receipt(&mut self, transmission: &Transmission, now: Timestamp) {
        let backlog_time = TIME_PER_IN_FLIGHT_BYTE * transmission.in_flight_bytes as u32;
        let latency = now.saturating_sub(transmission.sent_at + backlog_time);
        (self.routing.stalled_at, self.routing.last_latency) = (None, latency);
        let next_sequence = Some(self.machine.get_next_sequence());
        let is_passed = |it: &Standby| it.is_undecided && it.hedged_sequence < next_sequence;
        self.routing.is_racing &= self.routing.standby_count < STANDBYS_PER_RACE
            || !self.routing.standbys.last().is_some_and(is_passed);
        if self.rotation.is_pinned() || latency <= self.routing.get_overdue_delay(Duration::MAX) {
            self.end_stall();
            let sequence = Some(transmission.submission.first_sequence());
            self.close_standbys(|it| !it.is_planned_move && it.hedged_sequence < sequence);
        }
        let (node_id, has_backlog) = (self.node_id, self.machine.has_backlog());
        if !self.rotation.is_pinned()
            && self.get_health().record_receipt(node_id, latency, has_backlog, now)
        {
            self.routing.is_racing = true;
            self.rotation.race_count += 1;
        }
    }

    /// The call or its query has failed.
    pub fn handle_failure(&mut self, call_id: CallId, failure: Failure, now: Timestamp) {
        let node_id = if let Some(&mut Call { node_id, is_open, has_query, .. }) =
            self.routing.find_current_call(call_id)
        {
            if failure == Failure::Connection && is_open && !has_query {
                self.get_health().lock_nodes().record_disconnection(node_id, now);
            }
            self.leave_node(now);
            node_id
        } else if let Some(&mut Call { node_id, .. }) = self.routing.find_standby_call(call_id) {
            self.close_standbys(|standby| standby.call.id == call_id);
            self.routing.retry_at = self.routing.retry_at.min(now + self.routing.hedge_delay);
            node_id
        } else {
            return;
        };
        // Each attempt on a node that refuses calls costs it a handshake.
        let failure_class =
            if failure == Failure::Unavailable { Failure::Connection } else { failure };
        self.get_health().record_failure(node_id, failure_class, now);
        if failure.drops_connection() {
            self.actions.push_back(WriterAction::DropConnection { node_id });
        }
    }

    /// The current node is busier than `node_id`.
    pub(super) fn handle_suggested_node(&mut self, node_id: NodeId, now: Timestamp) {
        if self.rotation.accepts_suggested_node(node_id, now) {
            self.routing.suggested_node = Some(node_id);
        }
    }

    fn check_health(&mut self, now: Timestamp) {
        self.routing.health_checked_at = Some(now);
        self.routing.hedge_delay = match self.rotation.is_pinned() {
            true => draw_probe_timeout(self.node_count, 0, &mut self.random),
            false => self.get_health().lock_nodes().latencies.get_hedge_delay(),
        };
        if self.routing.call.is_none() || self.rotation.is_pinned() {
            return;
        }
        if self.is_connection_lost(now) {
            return self.reconnect_call(now);
        }
        let sampled_node = self.rotation.poll_round_trip_sample(now);
        self.actions.extend(sampled_node.map(|node_id| WriterAction::MeasureRoundTrip { node_id }));
        self.plan_move(now);
    }

    /// A node that loses power closes no connection, and a stalled writer sends nothing that a reset
    /// would answer. So it presumes its connection lost once another one to that node has broken.
    fn is_connection_lost(&self, now: Timestamp) -> bool {
        let has_disconnected = |stalled_at| {
            self.get_health().lock_nodes().has_disconnected_after(self.node_id, stalled_at)
        };
        !self.routing.has_reconnected
            && self.is_overdue(now)
            && self.routing.stalled_at.is_some_and(has_disconnected)
    }

    fn reconnect_call(&mut self, now: Timestamp) {
        self.close_standbys(|_| true);
        self.actions.push_back(WriterAction::DropConnection { node_id: self.node_id });
        let call = self.start_call(self.node_id);
        let previous = self.switch_call(Some(call), now);
        self.close_call(previous);
        (self.routing.has_reconnected, self.routing.standby_count) = (true, 0);
        self.rotation.record_success();
    }

    /// Moves to a new home node at once, and back to the same one after a delay.
    fn plan_move(&mut self, now: Timestamp) {
        let is_on_far_node = self.is_on_far_node();
        let routing = &mut self.routing;
        let home = routing.suggested_node.unwrap_or_else(|| self.rotation.get_preferred_node());
        if routing.home_node.replace(home).is_some_and(|previous| previous != home) {
            routing.return_time = now;
        }
        if home != self.node_id
            && now >= routing.return_time
            && (is_on_far_node || routing.standbys.iter().all(|standby| standby.is_planned_move))
            && self.rotation.router.health.lock_nodes().try_take_return(home, now)
        {
            routing.return_time = now + RETURN_BACKOFF.draw_delay(0, &mut self.random);
            self.start_standby(home, true);
        }
    }

    /// Resent copies would share a batch with new submissions, which then wait for its discard. So a
    /// planned move first lets the current node answer what it has.
    fn finish_planned_move(&mut self, now: Timestamp) {
        let is_drained = !self.machine.has_submission_in_flight();
        if let Some(next) = self.routing.take_standby(|it| is_drained && it.is_ready_for_move()) {
            self.routing.return_count += 1;
            self.close_standbys(|_| true);
            // Until the new node's first receipt, one win takes the writer back.
            let previous = self.switch_call(Some(next.call), now);
            let build_standby =
                |call| Standby { win_count: WINS_PER_MOVE - 1, ..Standby::new(call) };
            self.routing.standbys.extend(previous.map(build_standby));
        }
    }
}

impl Standby {
    fn new(call: Call) -> Self {
        Self {
            call,
            is_planned_move: false,
            hedged_sequence: None,
            is_undecided: false,
            win_count: 0,
            win_time: None,
            has_lost: false,
        }
    }

    fn is_ready_for_move(&self) -> bool {
        self.is_planned_move && self.call.is_open
    }
}
