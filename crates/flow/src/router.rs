//! The order in which a client tries the nodes.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use nuvale_types::{Committee, NodeId, StreamId};
use parking_lot::Mutex;

use crate::health::RETRY_INTERVAL;
use crate::timeouts::{IMMEDIATE_RETRY_COUNT, draw_retry_delay};
use crate::{ClusterHealth, Random, Timestamp};

/// How long requests start at the node that last stood in for the preferred one.
const FALLBACK_DURATION: Duration = Duration::from_secs(10);
/// How long requests avoid a node whose response was valid and slow.
const SLOW_NODE_DURATION: Duration = Duration::from_secs(60);
/// Near nodes share a site and can fail together, so after this many every second attempt is at a far one.
const MAX_CONSECUTIVE_NEAR_ATTEMPTS: usize = 3;

/// What the writers and requests of one client share.
#[derive(Clone)]
pub struct Router {
    pub(crate) health: ClusterHealth,
    pub(crate) pinned_node: Option<NodeId>,
    pub(crate) preferred_node: Option<NodeId>,
    /// The node that last answered a request after another had failed, and when.
    fallback_node: Arc<Mutex<Option<(NodeId, Timestamp)>>>,
    /// Requests prefer the node of this stream's writer. The client is connected to that node,
    /// which has every acknowledged entry already.
    newest_stream_id: Arc<AtomicU32>,
    /// At most `max_faulty`, oldest first, each with the time of its slow response.
    slow_nodes: Arc<Mutex<VecDeque<(NodeId, Timestamp)>>>,
}

impl Router {
    /// `pinned_node` is the only node to use. `preferred_node` is used while it is healthy.
    pub fn new(
        health: ClusterHealth,
        pinned_node: Option<NodeId>,
        preferred_node: Option<NodeId>,
    ) -> Self {
        let (fallback_node, newest_stream_id, slow_nodes) = Default::default();
        Self { health, pinned_node, preferred_node, fallback_node, newest_stream_id, slow_nodes }
    }

    /// Makes requests try the node last. The cause may be the client's own link, so this is no fault:
    /// the node's mark ends when `max_faulty` others have been slow too.
    pub fn record_slow_node(&self, node_id: NodeId, now: Timestamp) {
        let max_count = self.health.get_committee().quorums().max_faulty;
        let mut slow_nodes = self.slow_nodes.lock();
        slow_nodes.retain(|(id, _)| *id != node_id);
        slow_nodes.push_back((node_id, now));
        let excess_count = slow_nodes.len().saturating_sub(max_count);
        slow_nodes.drain(..excess_count);
    }

    pub fn list_slow_nodes(&self, now: Timestamp) -> Vec<NodeId> {
        let slow_nodes = self.slow_nodes.lock();
        let recent = slow_nodes.iter().filter(|(_, time)| now < *time + SLOW_NODE_DURATION);
        recent.map(|(node_id, _)| *node_id).collect()
    }

    /// The index among `voter_count` voting nodes at which the requests of `client_id` start by default.
    pub fn get_default_index(&self, client_id: u32, voter_count: usize) -> usize {
        ((u64::from(client_id) + u64::from(self.get_newest_stream().0)) % voter_count as u64)
            as usize
    }

    pub(crate) fn get_newest_stream(&self) -> StreamId {
        StreamId(self.newest_stream_id.load(Ordering::Relaxed))
    }

    pub(crate) fn set_newest_stream(&self, stream_id: StreamId) {
        self.newest_stream_id.store(stream_id.0, Ordering::Relaxed);
    }

    pub(crate) fn find_fallback_node(&self, now: Timestamp) -> Option<NodeId> {
        let (node_id, time) = (*self.fallback_node.lock())?;
        (now < time + FALLBACK_DURATION).then_some(node_id)
    }

    pub(crate) fn set_fallback_node(&self, node_id: NodeId, now: Timestamp) {
        *self.fallback_node.lock() = Some((node_id, now));
    }
}

/// The nodes that one request or writer has tried.
pub(crate) struct Rotation {
    pub router: Router,
    seed: u64,
    /// Changes the order of the nodes, or a faulty standby could lose every race against a faulty node.
    pub race_count: u64,
    /// The nodes that were tried since every node last had its turn.
    tried_nodes: Vec<NodeId>,
    /// Since the last success. An attempt that the retry budget refuses counts too.
    pub failure_count: u32,
    last_failure: Option<(NodeId, Timestamp)>,
    /// Once between two successes, or a client that every node refuses would never back off.
    has_restarted_backoff: bool,
}

impl Rotation {
    /// `seed` is the sum of the client's ID and the stream ID.
    pub fn new(router: Router, seed: u64) -> Self {
        let (tried_nodes, failure_count, last_failure) = Default::default();
        Self {
            router,
            seed,
            race_count: 0,
            tried_nodes,
            failure_count,
            last_failure,
            has_restarted_backoff: false,
        }
    }

    pub fn is_pinned(&self) -> bool {
        self.router.pinned_node.is_some()
    }

    fn find_configured_node(&self, committee: &Committee) -> Option<NodeId> {
        let preferred = self.router.preferred_node.filter(|id| committee.find_node(*id).is_some());
        self.router.pinned_node.or(preferred)
    }

    /// Consecutive members, and consecutive streams of a member, get consecutive voting nodes.
    fn get_default_node(&self, committee: &Committee) -> NodeId {
        let voters = &committee.configuration().nodes;
        voters[(self.seed % voters.len() as u64) as usize].id
    }

    /// The clients whose default node is far spread over the near nodes.
    pub fn get_preferred_node(&self) -> NodeId {
        let committee = self.router.health.get_committee();
        self.find_configured_node(&committee).unwrap_or_else(|| {
            let (default, health) =
                (self.get_default_node(&committee), self.router.health.lock_nodes());
            if !health.proximity.is_far(default) {
                return default;
            }
            let voters = committee.configuration().nodes.iter().map(|node| node.id);
            voters.min_by_key(|node_id| health.rank_node(*node_id, self.seed)).unwrap_or(default)
        })
    }

    /// A client follows no suggestion against its options, or to a far or faulty node.
    pub fn accepts_suggested_node(&self, node_id: NodeId, now: Timestamp) -> bool {
        let (committee, health) =
            (self.router.health.get_committee(), self.router.health.lock_nodes());
        self.find_configured_node(&committee).is_none()
            && committee.get_voter(node_id).is_ok()
            && !health.proximity.is_far(node_id)
            && health.get_fault(node_id, now).is_none()
    }

    /// Returns the node whose round trip the caller should measure now.
    pub fn poll_round_trip_sample(&self, now: Timestamp) -> Option<NodeId> {
        let committee = self.router.health.get_committee();
        if self.find_configured_node(&committee).is_some() {
            return None;
        }
        let default = self.get_default_node(&committee);
        self.router.health.lock_nodes().proximity.poll_sample(default, &committee, now)
    }

    pub fn choose_node(&mut self, now: Timestamp) -> NodeId {
        let committee = self.router.health.get_committee();
        if committee.configuration().nodes.iter().all(|node| self.tried_nodes.contains(&node.id)) {
            self.tried_nodes.clear();
        }
        match self.choose_node_except(&self.tried_nodes, now) {
            node_id if node_id == self.get_preferred_node() => node_id,
            node_id => self.find_due_far_node(&committee, now).unwrap_or(node_id),
        }
    }

    /// An untried far node without a fault, if it is the turn of one.
    fn find_due_far_node(&self, committee: &Committee, now: Timestamp) -> Option<NodeId> {
        let health = self.router.health.lock_nodes();
        let far_count = self.tried_nodes.iter().filter(|id| health.proximity.is_far(**id)).count();
        if self.tried_nodes.len() - far_count < MAX_CONSECUTIVE_NEAR_ATTEMPTS + far_count {
            return None;
        }
        let voters = committee.configuration().nodes.iter().map(|node| node.id);
        voters
            .filter(|id| health.proximity.is_far(*id) && !self.tried_nodes.contains(id))
            .filter(|id| health.get_fault(*id, now).is_none())
            .min_by_key(|id| health.rank_node(*id, self.seed))
    }

    pub fn choose_node_except(&self, excluded: &[NodeId], now: Timestamp) -> NodeId {
        if let Some(node_id) = self.router.pinned_node {
            return node_id;
        }
        let (preferred, committee) =
            (self.get_preferred_node(), self.router.health.get_committee());
        let voters = committee.configuration().nodes.iter().map(|node| node.id);
        let candidates = voters.chain([preferred]).filter(|id| !excluded.contains(id));
        let health = self.router.health.lock_nodes();
        let seed = self.seed + (self.race_count << u32::BITS);
        health.choose_node(candidates, preferred, seed, now).unwrap_or(preferred)
    }

    /// Like [`Rotation::choose_node`]. Fails with a delay if this is a retry, every candidate has a
    /// fault, and the chosen node's retry budget is spent.
    pub fn try_choose_node(
        &mut self,
        now: Timestamp,
        random: &mut Random,
    ) -> Result<NodeId, Duration> {
        self.reconsider_preferred_node();
        let node_id = self.choose_node(now);
        let mut health = self.router.health.lock_nodes();
        let is_allowed = self.failure_count == 0
            || health.get_fault(node_id, now).is_none()
            || health.try_take_retry(node_id, now);
        drop(health);
        if is_allowed {
            Ok(node_id)
        } else {
            Err(self.record_failure(node_id, now, random).max(RETRY_INTERVAL))
        }
    }

    /// Gives the preferred node the next turn if it has answered another client in the meantime. After
    /// an outage, most writers would otherwise connect twice: to any node, and later to that one.
    fn reconsider_preferred_node(&mut self) {
        if let Some((failed_node, failed_at)) = self.last_failure
            && let preferred = self.get_preferred_node()
            && failed_node != preferred
            && self.router.health.lock_nodes().has_responded_after(preferred, failed_at)
        {
            self.tried_nodes.retain(|node_id| *node_id != preferred);
        }
    }

    /// Gives the other nodes their turn before this one.
    pub fn record_attempt(&mut self, node_id: NodeId) {
        if !self.tried_nodes.contains(&node_id) {
            self.tried_nodes.push(node_id);
        }
    }

    /// Returns the delay before the next attempt.
    pub fn record_failure(
        &mut self,
        node_id: NodeId,
        now: Timestamp,
        random: &mut Random,
    ) -> Duration {
        self.restart_backoff_after_outage();
        self.last_failure = Some((node_id, now));
        self.record_attempt(node_id);
        self.failure_count += 1;
        draw_retry_delay(self.failure_count, self.is_pinned(), random)
    }

    /// Once a node has answered another client, the backoff of an outage says nothing about the next attempt.
    /// It would otherwise add a second for each node that is still rejoining.
    fn restart_backoff_after_outage(&mut self) {
        if let Some((_, failed_at)) = self.last_failure
            && self.failure_count > IMMEDIATE_RETRY_COUNT
            && !self.has_restarted_backoff
            && self.router.health.lock_nodes().has_any_response_after(failed_at)
        {
            self.record_success();
            self.has_restarted_backoff = true;
        }
    }

    pub fn record_success(&mut self) {
        self.tried_nodes.clear();
        (self.failure_count, self.has_restarted_backoff) = (0, false);
    }

    /// How many nodes may refuse without that being the cluster's answer.
    pub fn get_tolerated_count(&self) -> usize {
        match self.router.pinned_node {
            Some(_) => 0,
            None => self.router.health.get_committee().quorums().max_faulty,
        }
    }
}
