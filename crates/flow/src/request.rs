//! Retries one request until it has a verified result, under the policy of [`crate::timeouts`].

#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use nuvale_types::{NodeId, StreamId};
use rand::SeedableRng;

use crate::health::Fault;
use crate::router::Rotation;
use crate::timeouts::{
    MAX_PROBES, MIN_PROBE_TIMEOUT, SLOW_LATENCY, draw_probe_timeout, get_max_transfer_duration,
};
use crate::{Failure, Random, Router, Timestamp};

/// Which nodes a request tries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// The client's own order.
    Default,
    /// The same, from this many voting nodes later, unless the client prefers a node or has left its default one.
    AfterDefault(usize),
    /// The order of the stream's writer.
    Stream(StreamId),
    /// Only this node.
    Node(NodeId),
    /// Any node, even if the client has a pinned node.
    Unpinned,
}

#[derive(Clone, Copy, Debug)]
pub struct RequestOptions {
    /// The member, auditor or operator ID.
    pub client_id: u32,
    /// The limit for all attempts together.
    pub timeout: Duration,
    /// How long a healthy node may hold the request.
    pub wait: Duration,
    pub random_seed: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestAction {
    /// Answer with [`Request::handle_success`] or [`Request::handle_failure`]. A node has at most
    /// one attempt at a time.
    Start(NodeId),
    Cancel(NodeId),
    /// Make the client's next request to the node connect again.
    DropConnection(NodeId),
    /// The request has ended, with all its attempts.
    Fail(RequestError),
}

/// Names the node whose failure is the most informative.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestError {
    Timeout(NodeId),
    /// The pinned node, or more than `max_faulty` nodes, refused the request.
    Refused(NodeId),
}

pub struct Request {
    rotation: Rotation,
    random: Random,
    wait: Duration,
    deadline: Timestamp,
    /// Until then, a response that is arriving postpones probes.
    transfer_deadline: Timestamp,
    /// The attempts in progress, oldest first, each with its start.
    attempts: Vec<(NodeId, Timestamp)>,
    first_node: Option<NodeId>,
    probe_count: u32,
    next_attempt_time: Timestamp,
    refusing_nodes: BTreeSet<NodeId>,
    last_failed_node: Option<NodeId>,
    actions: VecDeque<RequestAction>,
}

impl Request {
    pub fn new(router: &Router, target: Target, options: RequestOptions, now: Timestamp) -> Self {
        let (mut router, mut seed) = (router.clone(), u64::from(options.client_id));
        if let Target::AfterDefault(offset) = target {
            seed += offset as u64;
        }
        match target {
            Target::Default | Target::AfterDefault(_) => {
                seed += u64::from(router.get_newest_stream().0);
                router.preferred_node = router.find_fallback_node(now).or(router.preferred_node)
            }
            Target::Stream(stream_id) => seed += u64::from(stream_id.0),
            Target::Node(node_id) => router.pinned_node = Some(node_id),
            Target::Unpinned => router.pinned_node = None,
        }
        let slow_nodes = router.list_slow_nodes(now);
        let mut rotation = Rotation::new(router, seed);
        slow_nodes.into_iter().for_each(|node_id| rotation.record_attempt(node_id));
        Self {
            rotation,
            random: Random::seed_from_u64(options.random_seed),
            wait: options.wait,
            deadline: now + options.timeout,
            transfer_deadline: now + get_max_transfer_duration(options.timeout),
            attempts: Vec::new(),
            first_node: None,
            probe_count: 0,
            next_attempt_time: now,
            refusing_nodes: BTreeSet::new(),
            last_failed_node: None,
            actions: VecDeque::new(),
        }
    }

    /// When [`Request::poll_action`] next has an action, if no input arrives.
    pub fn get_wake_time(&self) -> Timestamp {
        self.next_attempt_time.min(self.deadline)
    }

    pub fn poll_action(&mut self, now: Timestamp) -> Option<RequestAction> {
        if self.actions.is_empty() {
            if now >= self.deadline && self.first_node.is_some() {
                self.handle_deadline(now);
            } else if now >= self.next_attempt_time {
                self.start_attempt(now);
            }
        }
        self.actions.pop_front()
    }

    /// Call it before [`Request::poll_action`] while a long response of `node_id` is arriving.
    pub fn handle_transfer(&mut self, node_id: NodeId, now: Timestamp) {
        if (self.next_attempt_time..self.transfer_deadline).contains(&now) {
            self.next_attempt_time = self.transfer_deadline.min(now + MIN_PROBE_TIMEOUT);
            self.rotation.router.record_slow_node(node_id, now);
        }
    }

    fn handle_deadline(&mut self, now: Timestamp) {
        // The timeout was too short for a probe, so the next request must start at another node.
        if let ([(node_id, _)], 0) = (&self.attempts[..], self.probe_count)
            && self.last_failed_node.is_none()
        {
            self.rotation.router.record_slow_node(*node_id, now);
        }
        let drop_connection = |(node_id, _)| RequestAction::DropConnection(node_id);
        self.actions.extend(self.attempts.drain(..).map(drop_connection));
        let node_id = self.last_failed_node.or(self.first_node).expect("an attempt has started");
        self.actions.push_back(RequestAction::Fail(RequestError::Timeout(node_id)));
    }

    fn start_attempt(&mut self, now: Timestamp) {
        let node_id = match self.attempts.is_empty() {
            true => match self.rotation.try_choose_node(now, &mut self.random) {
                Ok(node_id) => Some(node_id),
                Err(delay) => return self.next_attempt_time = now + delay,
            },
            false => self.choose_probe_node(now),
        };
        if let Some(node_id) = node_id {
            self.rotation.record_attempt(node_id);
            self.first_node.get_or_insert(node_id);
            self.attempts.push((node_id, now));
            self.actions.push_back(RequestAction::Start(node_id));
        }
        let node_count = self.rotation.router.health.get_committee().quorums().node_count;
        let timeout = draw_probe_timeout(node_count, self.probe_count, &mut self.random);
        self.next_attempt_time = now + self.wait + timeout;
    }

    /// Returns `None` if no other node is left, or if its retry budget is spent.
    fn choose_probe_node(&mut self, now: Timestamp) -> Option<NodeId> {
        let node_id = self.rotation.choose_node(now);
        if self.attempts.iter().any(|(id, _)| *id == node_id) {
            self.rotation.record_attempt(node_id);
            return None;
        }
        let mut health = self.rotation.router.health.lock_nodes();
        // Another request has shown that this node does better.
        let is_better = health.get_fault(node_id, now).is_none()
            && self.attempts.iter().all(|(id, _)| health.get_fault(*id, now).is_some());
        if !is_better && !health.try_take_retry(node_id, now) {
            return None;
        }
        self.probe_count += 1;
        if self.attempts.len() > MAX_PROBES {
            self.actions.push_back(RequestAction::Cancel(self.attempts.remove(1).0));
        }
        Some(node_id)
    }

    /// Ends the request. The driver cancels its other attempts. Returns the nodes to which the
    /// client's next request must connect again.
    pub fn handle_success(self, node_id: NodeId, now: Timestamp) -> Vec<NodeId> {
        let get_latency = |started_at| now.saturating_sub(started_at + self.wait);
        let own =
            self.attempts.iter().find(|(id, _)| *id == node_id).expect("the attempt has started");
        let slower = self
            .attempts
            .iter()
            .filter(|(_, start)| *start < own.1 && get_latency(*start) > SLOW_LATENCY);
        let unresponsive: Vec<_> = slower.map(|(id, _)| *id).collect();

        let router = &self.rotation.router;
        let mut health = router.health.lock_nodes();
        health.record_response(node_id, now);
        unresponsive.iter().for_each(|id| health.record_fault(*id, Fault::Unresponsive, now));
        if self.last_failed_node.is_some() && !self.rotation.is_pinned() {
            router.set_fallback_node(node_id, now);
        }
        unresponsive
    }

    pub fn handle_failure(&mut self, node_id: NodeId, failure: Failure, now: Timestamp) {
        self.rotation.router.health.record_failure(node_id, failure, now);
        self.actions
            .extend(failure.drops_connection().then_some(RequestAction::DropConnection(node_id)));
        if failure == Failure::Refused {
            self.refusing_nodes.insert(node_id);
        }
        self.attempts.retain(|(id, _)| *id != node_id);
        self.last_failed_node = Some(node_id);
        self.next_attempt_time = now + self.rotation.record_failure(node_id, now, &mut self.random);
        if self.refusing_nodes.len() > self.rotation.get_tolerated_count() {
            self.actions.push_back(RequestAction::Fail(RequestError::Refused(node_id)));
        }
    }
}
