//! Decides which node gets a writer's submissions.
//!
//! A writer without a commit for the probe timeout keeps its call, and sends its oldest submission
//! alone on a standby call to another node. If that node proves it committed, the current node is
//! on trial: the writer moves unless it soon commits a submission that only it has. A return to the
//! preferred node is a trial too, with the previous call as the standby.

use std::time::Duration;

use nuvale_types::NodeId;

use super::stall::Stall;
use super::{Transmission, Writer, WriterAction};
use crate::health::Fault;
use crate::timeouts::{
    MAX_PROBES, RETURN_BACKOFF, draw_probe_timeout, get_recovery_latency, get_trial_timeout,
};
use crate::{CallId, ClusterHealth, Failure, Timestamp};

/// How often a busy writer looks at what other clients have learned about the nodes.
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// What a healthy node may take for each byte of a writer's backlog: 100 MB/s.
const TIME_PER_IN_FLIGHT_BYTE: Duration = Duration::from_nanos(10);

#[derive(Clone, Copy)]
pub(super) struct Call {
    pub id: CallId,
    pub node_id: NodeId,
    started_at: Timestamp,
    pub is_open: bool,
    pub has_query: bool,
}

#[derive(Default)]
pub(super) struct Routing {
    /// Carries the submissions.
    pub call: Option<Call>,
    /// The probes, oldest first. During a trial, the one call to which the writer would move.
    standby_calls: Vec<Call>,
    /// A call to the preferred node that is opening, or waits for the submissions in flight.
    returning_call: Option<Call>,
    call_count: u64,
    /// Replaces the probe timeout while the current node is on trial.
    trial_timeout: Option<Duration>,
    /// Only the receipts from this sequence number on are the current node's own work.
    pub first_unprobed_sequence: u64,
    /// When the probe or trial timeout expires. `None` while no entry waits.
    stall_deadline: Option<Timestamp>,
    /// Since when entries have waited on this call without a commit.
    stalled_at: Option<Timestamp>,
    stall: Stall,
    /// Until then the writer judges no node by its latency, and does not return to the preferred one.
    recovery_end: Timestamp,
    /// Never reset, because a faulty node can pass each trial and then be slow.
    return_count: u32,
    return_time: Timestamp,
    /// As of the last health check.
    preferred_node: Option<NodeId>,
    reconnect_time: Timestamp,
    health_check_time: Timestamp,
}

impl Routing {
    pub fn find_current_call(&mut self, call_id: CallId) -> Option<&mut Call> {
        self.call.as_mut().filter(|call| call.id == call_id)
    }

    pub fn find_standby_call(&mut self, call_id: CallId) -> Option<&mut Call> {
        self.standby_calls.iter_mut().find(|call| call.id == call_id)
    }

    fn end_stall(&mut self) {
        (self.stalled_at, self.stall_deadline, self.stall) = Default::default();
    }

    fn take_other_call(&mut self, call_id: CallId) -> Option<Call> {
        let standby = self.standby_calls.extract_if(.., |call| call.id == call_id).next();
        standby.or_else(|| self.returning_call.take_if(|call| call.id == call_id))
    }
}

impl<Recipient, Proof: Clone> Writer<Recipient, Proof> {
    fn get_health(&self) -> &ClusterHealth {
        &self.rotation.router.health
    }

    fn start_call(&mut self, node_id: NodeId, now: Timestamp) -> Call {
        self.routing.call_count += 1;
        let call_id = CallId(self.routing.call_count);
        self.actions.push_back(WriterAction::Open { call_id, node_id });
        Call { id: call_id, node_id, started_at: now, is_open: false, has_query: false }
    }

    fn close_calls(&mut self, calls: impl IntoIterator<Item = Call>) {
        self.actions.extend(calls.into_iter().map(|call| WriterAction::Close { call_id: call.id }));
    }

    fn close_standby_calls(&mut self) {
        let calls = std::mem::take(&mut self.routing.standby_calls);
        self.close_calls(calls);
    }

    /// Makes `call` carry the submissions, and returns the one that did.
    fn switch_call(&mut self, call: Option<Call>, now: Timestamp) -> Option<Call> {
        let routing = &mut self.routing;
        (routing.trial_timeout, routing.stall_deadline, routing.first_unprobed_sequence) =
            (None, None, 0);
        routing.stalled_at = None;
        routing.return_time =
            now + RETURN_BACKOFF.draw_delay(routing.return_count, &mut self.random);
        self.node_id = call.map_or(self.node_id, |call| call.node_id);
        self.machine.handle_new_call(now);
        std::mem::replace(&mut routing.call, call.map(|call| Call { started_at: now, ..call }))
    }

    /// Continues on an open standby call, or else on a new one.
    fn leave_node(&mut self, now: Timestamp) {
        self.routing.reconnect_time =
            now + self.rotation.record_failure(self.node_id, now, &mut self.random);
        let next = self.routing.standby_calls.extract_if(.., |call| call.is_open).next();
        // One that is still opening may wait seconds for the retransmission of its first packet.
        self.close_standby_calls();
        let previous = self.switch_call(next, now);
        self.close_calls(previous);
    }

    pub(super) fn open_call(&mut self, now: Timestamp) {
        match self.rotation.try_choose_node(now, &mut self.random) {
            Ok(node_id) => {
                let call = self.start_call(node_id, now);
                self.switch_call(Some(call), now);
                self.extend_recovery(now);
            }
            Err(delay) => self.routing.reconnect_time = now + delay,
        }
    }

    /// An idle writer that has lost its call opens the next one when it has an entry.
    fn needs_call(&self) -> bool {
        self.is_waiting() && self.routing.call.is_none()
    }

    /// Resent copies would share a batch with new submissions, which then wait for its discard. So a
    /// return first lets the current node answer what it has.
    fn advance_return(&mut self, now: Timestamp) {
        let is_drained = !self.machine.has_submission_in_flight();
        if let Some(call) = self.routing.returning_call.take_if(|call| call.is_open && is_drained) {
            self.adopt_call(call, now);
        }
        self.machine.is_signing_paused =
            self.routing.returning_call.is_some_and(|call| call.is_open);
    }

    pub(super) fn advance_routing(&mut self, now: Timestamp) {
        self.advance_return(now);
        if !self.is_waiting() {
            self.routing.end_stall();
            return;
        }
        self.routing.stall.record_wait(now);
        if now >= self.routing.health_check_time {
            self.check_health(now);
        }
        if self.routing.stall_deadline.take_if(|deadline| *deadline <= now).is_some() {
            self.routing.stall.timeout_count += 1;
            match self.routing.trial_timeout {
                Some(timeout) => self.fail_trial(timeout, now),
                None if self.is_connection_lost() => self.close_all_calls(now),
                None => self.start_probe(now),
            }
        }
        if self.needs_call() && now >= self.routing.reconnect_time {
            self.open_call(now);
        }
        if self.routing.call.is_some() && self.routing.stall_deadline.is_none() {
            self.routing.stalled_at.get_or_insert(now);
            let (latency, probe_count) =
                (self.get_expected_latency(now), self.routing.stall.probe_count);
            let timeout = match self.routing.trial_timeout {
                Some(timeout) => timeout,
                None => draw_probe_timeout(self.node_count, latency, probe_count, &mut self.random),
            };
            self.routing.stall_deadline =
                Some(now + self.machine.pacing.suggested_interval + timeout);
        }
    }

    fn extend_recovery(&mut self, now: Timestamp) {
        let duration = self.routing.stall.get_recovery_duration(self.rotation.failure_count, now);
        self.routing.recovery_end = self.routing.recovery_end.max(now + duration);
    }

    fn get_expected_latency(&self, now: Timestamp) -> Duration {
        let remaining = self.routing.recovery_end.saturating_sub(now);
        self.machine.pacing.get_latency().max(get_recovery_latency(remaining))
    }

    pub(super) fn get_routing_time(&self) -> Option<Timestamp> {
        self.needs_call().then_some(self.routing.reconnect_time).or(self.routing.stall_deadline)
    }

    /// A node that loses power closes no connection, and a stalled writer sends nothing that a reset
    /// would answer. So it presumes its connection lost once another one to that node has broken.
    fn is_connection_lost(&self) -> bool {
        let Routing { stall, stalled_at, .. } = &self.routing;
        stalled_at.filter(|_| stall.timeout_count > 0 && !stall.has_reconnected).is_some_and(
            |time| self.get_health().lock_nodes().has_disconnected_after(self.node_id, time),
        )
    }

    /// The next call starts a new rotation.
    fn close_all_calls(&mut self, now: Timestamp) {
        self.close_standby_calls();
        let previous = self.switch_call(None, now);
        self.close_calls(previous);
        self.actions.push_back(WriterAction::DropConnection { node_id: self.node_id });
        self.routing.stall.has_reconnected = true;
        self.rotation.record_success();
    }

    fn start_probe(&mut self, now: Timestamp) {
        self.rotation.record_attempt(self.node_id);
        let node_id = self.rotation.choose_node(now);
        if !self.get_health().lock_nodes().try_take_retry(node_id, now) {
            return;
        }
        self.rotation.record_attempt(node_id);
        self.routing.stall.probe_count += 1;
        if self.routing.standby_calls.len() == MAX_PROBES {
            let oldest = self.routing.standby_calls.remove(0);
            self.close_calls([oldest]);
        }
        let call = self.start_call(node_id, now);
        self.routing.standby_calls.push(call);
    }

    pub fn handle_opened(&mut self, call_id: CallId, now: Timestamp) {
        let has_open_call = self.routing.call.is_some_and(|call| call.is_open);
        let node_id = if let Some(call) = self.routing.find_current_call(call_id) {
            call.is_open = true;
            call.node_id
        } else if let Some(call) = self.routing.find_standby_call(call_id).filter(|_| has_open_call)
        {
            call.is_open = true;
            let call = *call;
            self.send_probe(call, now);
            call.node_id
        } else if let Some(call) =
            self.routing.returning_call.as_mut().filter(|call| call.id == call_id)
        {
            call.is_open = true;
            call.node_id
        } else if let Some(call) = self.routing.take_other_call(call_id) {
            self.adopt_call(Call { is_open: true, ..call }, now);
            call.node_id
        } else {
            return;
        };
        self.get_health().lock_nodes().record_response(node_id, now);
    }

    /// `call` is a return, or it has opened before the current one, which carries nothing yet.
    fn adopt_call(&mut self, call: Call, now: Timestamp) {
        self.close_standby_calls();
        match self.switch_call(Some(call), now) {
            Some(previous) if previous.is_open => {
                self.routing.return_count += 1;
                self.routing.standby_calls.push(previous);
                self.routing.trial_timeout =
                    Some(get_trial_timeout(self.machine.pacing.get_latency()));
                self.get_health().lock_nodes().reset_latency(call.node_id);
            }
            Some(previous) => {
                if now
                    >= previous.started_at + get_trial_timeout(now.saturating_sub(call.started_at))
                {
                    self.get_health().lock_nodes().record_fault(
                        previous.node_id,
                        Fault::Unresponsive,
                        now,
                    );
                }
                self.close_calls([previous]);
            }
            None => {}
        }
    }

    fn send_probe(&mut self, call: Call, now: Timestamp) {
        match self.machine.get_oldest_transmission(now) {
            Some(transmission) => {
                self.routing.first_unprobed_sequence =
                    transmission.submission.get_next_head().next_sequence;
                self.actions.push_back(WriterAction::Send { call_id: call.id, transmission });
            }
            None => self.send_standby_query(call.id),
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

    /// The standby call's node has proved what the writer was waiting for.
    pub(super) fn record_probe_success(&mut self, call_id: CallId, now: Timestamp) {
        if self.routing.trial_timeout.is_none()
            && let Some(call) = self.routing.take_other_call(call_id)
        {
            self.close_standby_calls();
            self.routing.standby_calls.push(call);
            self.extend_recovery(now);
            let latency = now.saturating_sub(call.started_at).max(self.get_expected_latency(now));
            self.routing.trial_timeout = Some(get_trial_timeout(latency));
            self.routing.stall_deadline = None;
        }
    }

    fn fail_trial(&mut self, timeout: Duration, now: Timestamp) {
        self.get_health().record_failed_trial(self.node_id, timeout, now);
        self.actions.push_back(WriterAction::DropConnection { node_id: self.node_id });
        self.leave_node(now);
    }

    pub(super) fn record_commit(&mut self, now: Timestamp) {
        self.extend_recovery(now);
        self.routing.end_stall();
        self.rotation.record_success();
    }

    /// The current node has committed `transmission`, which no other call has carried.
    pub(super) fn record_receipt(&mut self, transmission: &Transmission, now: Timestamp) {
        let latency = now.saturating_sub(transmission.sent_at);
        self.machine.pacing.record_latency(latency, now);
        self.routing.trial_timeout = None;
        self.close_standby_calls();
        if now < self.routing.recovery_end {
            return self.get_health().lock_nodes().record_service(self.node_id, now);
        }
        // A writer's own backlog says nothing about its node.
        let sample =
            latency.saturating_sub(TIME_PER_IN_FLIGHT_BYTE * transmission.in_flight_bytes as u32);
        // The wait that the node asks for does, or a faulty one could delay its writers unnoticed.
        let sample = sample + self.machine.pacing.suggested_interval;
        if self.get_health().record_receipt(self.node_id, sample, now) && !self.rotation.is_pinned()
        {
            self.leave_node(now);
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
        } else if let Some(call) = self.routing.take_other_call(call_id) {
            self.close_calls([call]);
            self.routing.trial_timeout.take_if(|_| self.routing.standby_calls.is_empty());
            call.node_id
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

    /// Leaves a node that another client has found faulty, and returns to the preferred node.
    fn check_health(&mut self, now: Timestamp) {
        self.routing.health_check_time = now + HEALTH_CHECK_INTERVAL;
        let Some(call) = self.routing.call.filter(|_| !self.rotation.is_pinned()) else { return };
        if self.get_health().has_new_fault(call.node_id, call.started_at, now) {
            return self.leave_node(now);
        }
        if self.is_connection_lost() {
            return self.close_all_calls(now);
        }
        let sampled_node = self.rotation.poll_round_trip_sample(now);
        self.actions.extend(sampled_node.map(|node_id| WriterAction::MeasureRoundTrip { node_id }));
        let preferred = self.rotation.get_preferred_node();
        if self.routing.preferred_node.replace(preferred).is_some_and(|last| last != preferred) {
            self.routing.return_time = now;
        }
        if now >= self.routing.return_time.max(self.routing.recovery_end)
            && self.routing.standby_calls.is_empty()
            && preferred != call.node_id
            && self.get_health().lock_nodes().try_take_return(preferred, now)
        {
            let returning = self.start_call(preferred, now);
            let unopened = self.routing.returning_call.replace(returning);
            self.close_calls(unopened);
            self.routing.return_time =
                now + RETURN_BACKOFF.draw_delay(self.routing.return_count, &mut self.random);
        }
    }
}
