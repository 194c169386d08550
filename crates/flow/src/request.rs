//! Retries one request until it has a verified result.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use nuvale_types::{NodeId, StreamId};
use rand::SeedableRng;

use crate::router::Rotation;
use crate::{Failure, Random, Router, Timestamp};

/// The timeout of a request's first attempt. It doubles with each attempt that exceeds it.
const FIRST_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(500);

/// Which nodes a request tries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// The client's own order.
    Default,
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
    attempt_timeout: Duration,
    attempt_node: Option<NodeId>,
    /// When the attempt times out, or else when the next one starts.
    wake_time: Timestamp,
    refusing_nodes: BTreeSet<NodeId>,
    last_failed_node: Option<NodeId>,
    actions: VecDeque<RequestAction>,
}

impl Request {
    pub fn new(router: &Router, target: Target, options: RequestOptions, now: Timestamp) -> Self {
        let (mut router, mut seed) = (router.clone(), u64::from(options.client_id));
        match target {
            Target::Default => {
                router.preferred_node = router.find_fallback_node(now).or(router.preferred_node)
            }
            Target::Stream(stream_id) => seed += u64::from(stream_id.0),
            Target::Node(node_id) => router.pinned_node = Some(node_id),
            Target::Unpinned => router.pinned_node = None,
        }
        Self {
            rotation: Rotation::new(router, seed),
            random: Random::seed_from_u64(options.random_seed),
            wait: options.wait,
            deadline: now + options.timeout,
            attempt_timeout: FIRST_ATTEMPT_TIMEOUT,
            attempt_node: None,
            wake_time: now,
            refusing_nodes: BTreeSet::new(),
            last_failed_node: None,
            actions: VecDeque::new(),
        }
    }

    /// When [`Request::poll_action`] next has an action, if no input arrives.
    pub fn get_wake_time(&self) -> Timestamp {
        self.wake_time
    }

    pub fn poll_action(&mut self, now: Timestamp) -> Option<RequestAction> {
        if self.actions.is_empty() && now >= self.wake_time {
            self.handle_timeout(now);
        }
        self.actions.pop_front()
    }

    fn handle_timeout(&mut self, now: Timestamp) {
        match self.attempt_node {
            None => {
                let node_id = self.rotation.choose_node(now);
                self.attempt_node = Some(node_id);
                self.wake_time = self.deadline.min(now + self.wait + self.attempt_timeout);
                self.actions.push_back(RequestAction::Start(node_id));
            }
            // The request's deadline cut the attempt short, which shows nothing about the node.
            Some(node_id) if self.wake_time == self.deadline => {
                let error = RequestError::Timeout(self.last_failed_node.unwrap_or(node_id));
                self.actions.push_back(RequestAction::Fail(error));
            }
            Some(node_id) => {
                self.actions.push_back(RequestAction::Cancel(node_id));
                self.attempt_timeout *= 2;
                self.handle_failure(node_id, Failure::Timeout, now);
            }
        }
    }

    /// Ends the request. The driver cancels its other attempts.
    pub fn handle_success(self, node_id: NodeId, now: Timestamp) {
        self.rotation.router.health.lock_nodes().record_response(node_id);
        if self.rotation.has_failures() && !self.rotation.is_pinned() {
            self.rotation.router.set_fallback_node(node_id, now);
        }
    }

    pub fn handle_failure(&mut self, node_id: NodeId, failure: Failure, now: Timestamp) {
        self.rotation.router.health.record_failure(node_id, failure, now);
        self.actions
            .extend(failure.drops_connection().then_some(RequestAction::DropConnection(node_id)));
        if failure == Failure::Refused {
            self.refusing_nodes.insert(node_id);
        }
        (self.attempt_node, self.last_failed_node) = (None, Some(node_id));
        self.wake_time = now + self.rotation.record_failure(node_id, &mut self.random);
        if self.refusing_nodes.len() > self.rotation.get_tolerated_count() {
            self.actions.push_back(RequestAction::Fail(RequestError::Refused(node_id)));
        } else if self.wake_time >= self.deadline {
            self.actions.push_back(RequestAction::Fail(RequestError::Timeout(node_id)));
        }
    }
}
