//! Moves a writer between nodes.

use std::time::Duration;

use nuvale_types::NodeId;

use super::{Writer, WriterAction};
use crate::health::Fault;
use crate::{CallId, ClusterHealth, Failure, Timestamp};

/// How often a busy writer looks at what other clients have learned about the nodes.
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// The limit for opening a call to the preferred node.
const RETURN_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub(super) struct Call {
    pub id: CallId,
    pub node_id: NodeId,
    pub is_open: bool,
    pub has_query: bool,
}

impl<Recipient, Proof: Clone> Writer<Recipient, Proof> {
    fn get_health(&self) -> &ClusterHealth {
        &self.rotation.router.health
    }

    pub(super) fn is_current(&self, call_id: CallId) -> bool {
        self.call.is_some_and(|call| call.id == call_id)
    }

    /// An idle writer that has lost its call opens the next one when it has an entry.
    fn needs_call(&self) -> bool {
        self.is_waiting() && self.call.is_none()
    }

    pub(super) fn advance_routing(&mut self, now: Timestamp) {
        if let Some((call, _)) = self.returning.filter(|(_, deadline)| now >= *deadline) {
            self.handle_failure(call.id, Failure::Timeout, now);
        }
        if self.is_waiting() && now >= self.health_check_time {
            self.check_health(now);
        }
        self.timers.set_waiting(self.is_waiting(), now);
        if self.get_stall_deadline().is_some_and(|deadline| deadline <= now) {
            self.handle_stall(now);
        }
        if self.needs_call() && now >= self.reconnect_time {
            self.open_call(now);
        }
        self.timers.set_waiting(self.is_waiting(), now);
    }

    pub(super) fn get_routing_time(&self) -> Option<Timestamp> {
        let reconnect_time = self.needs_call().then_some(self.reconnect_time);
        let return_deadline = self.returning.map(|(_, deadline)| deadline);
        [reconnect_time, return_deadline, self.get_stall_deadline()].into_iter().flatten().min()
    }

    fn start_call(&mut self, node_id: NodeId) -> Call {
        self.call_count += 1;
        let call_id = CallId(self.call_count);
        self.actions.push_back(WriterAction::Open { call_id, node_id });
        Call { id: call_id, node_id, is_open: false, has_query: false }
    }

    fn close_call(&mut self, call: Option<Call>) {
        self.actions.extend(call.map(|call| WriterAction::Close { call_id: call.id }));
    }

    fn take_returning_call(&mut self, call_id: CallId) -> Option<Call> {
        self.returning.take_if(|(call, _)| call.id == call_id).map(|(call, _)| call)
    }

    pub(super) fn open_call(&mut self, now: Timestamp) {
        (self.node_id, self.node_start) = (self.rotation.choose_node(now), now);
        self.call = Some(self.start_call(self.node_id));
    }

    pub fn handle_opened(&mut self, call_id: CallId, now: Timestamp) {
        if let Some(call) = self.take_returning_call(call_id) {
            self.timers.start_trial(self.machine.pacing.latency(), now);
            let previous = self.call.replace(call);
            self.close_call(previous);
        }
        let Some(call) = self.call.as_mut().filter(|call| call.id == call_id) else { return };
        call.is_open = true;
        (self.node_id, self.node_start) = (call.node_id, now);
        self.get_health().lock_nodes().record_response(self.node_id);
        self.machine.handle_new_call(now);
    }

    fn leave_node(&mut self, now: Timestamp) {
        for call in [self.call.take(), self.returning.take().map(|(call, _)| call)] {
            self.close_call(call);
        }
        self.timers.record_departure(now);
        self.reconnect_time = now + self.rotation.record_failure(self.node_id, &mut self.random);
    }

    /// The call or its query has failed.
    pub fn handle_failure(&mut self, call_id: CallId, failure: Failure, now: Timestamp) {
        let node_id = if self.is_current(call_id) {
            self.leave_node(now);
            self.node_id
        } else if let Some(call) = self.take_returning_call(call_id) {
            self.close_call(Some(call));
            call.node_id
        } else {
            return;
        };
        self.get_health().record_failure(node_id, failure, now);
        if failure.drops_connection() {
            self.actions.push_back(WriterAction::DropConnection { node_id });
        }
    }

    fn get_stall_deadline(&self) -> Option<Timestamp> {
        self.timers.get_stall_deadline(self.machine.pacing.latency())
    }

    fn handle_stall(&mut self, now: Timestamp) {
        let timeout = self.timers.get_stall_timeout(self.machine.pacing.latency());
        if self.timers.is_in_trial() {
            self.get_health().lock_nodes().renew_fault(self.node_id, now);
        } else {
            self.get_health().lock_nodes().record_stall(self.node_id, timeout, now);
        }
        self.actions.push_back(WriterAction::DropConnection { node_id: self.node_id });
        self.timers.record_stall();
        self.leave_node(now);
    }

    pub(super) fn handle_latency(&mut self, latency: Duration, now: Timestamp) {
        self.machine.pacing.record_latency(latency);
        self.timers.record_receipt(latency);
        let is_slow = self.get_health().lock_nodes().record_latency(self.node_id, latency, now);
        if is_slow && !self.rotation.is_pinned() {
            self.leave_node(now);
        }
    }

    /// Leaves a node that another client has found faulty, and returns to the preferred node.
    fn check_health(&mut self, now: Timestamp) {
        self.health_check_time = now + HEALTH_CHECK_INTERVAL;
        if !self.call.is_some_and(|call| call.is_open) || self.rotation.is_pinned() {
            return;
        }
        let preferred = self.rotation.get_preferred_node();
        if self.has_new_fault(now) {
            self.leave_node(now);
        } else if self.node_id != preferred
            && self.timers.poll_return(now)
            && self.get_health().lock_nodes().allows_return(preferred, now)
        {
            self.returning = Some((self.start_call(preferred), now + RETURN_TIMEOUT));
        }
    }

    /// Whether the node was found slow or lying since the call began, and a healthy one remains.
    fn has_new_fault(&self, now: Timestamp) -> bool {
        let committee = self.get_health().get_committee();
        let health = self.get_health().lock_nodes();
        let fault = health.get_fault(self.node_id, now);
        fault.is_some_and(|(fault, time)| fault >= Fault::Slow && time > self.node_start)
            && (committee.configuration().nodes.iter())
                .any(|node| health.get_fault(node.id, now).is_none())
    }
}
