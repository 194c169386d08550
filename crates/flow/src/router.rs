//! The order in which a client tries the nodes.

use std::sync::Arc;
use std::time::Duration;

use nuvale_types::NodeId;
use parking_lot::Mutex;

use crate::{Backoff, ClusterHealth, Random, Timestamp};

const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(5), Duration::from_millis(100));
/// How long requests start at the node that last stood in for the preferred one.
const FALLBACK_DURATION: Duration = Duration::from_secs(10);

/// What the writers and requests of one client share.
#[derive(Clone)]
pub struct Router {
    pub(crate) health: ClusterHealth,
    pub(crate) pinned_node: Option<NodeId>,
    pub(crate) preferred_node: Option<NodeId>,
    /// The node that last answered a request after another had failed, and when.
    fallback_node: Arc<Mutex<Option<(NodeId, Timestamp)>>>,
}

impl Router {
    /// `pinned_node` is the only node to use. `preferred_node` is used while it is healthy.
    pub fn new(
        health: ClusterHealth,
        pinned_node: Option<NodeId>,
        preferred_node: Option<NodeId>,
    ) -> Self {
        Self { health, pinned_node, preferred_node, fallback_node: Arc::default() }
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
    /// The nodes that have failed since every node last had its turn.
    failed_nodes: Vec<NodeId>,
    failure_count: usize,
}

impl Rotation {
    /// `seed` is the sum of the client's ID and the stream ID.
    pub fn new(router: Router, seed: u64) -> Self {
        Self { router, seed, failed_nodes: Vec::new(), failure_count: 0 }
    }

    pub fn is_pinned(&self) -> bool {
        self.router.pinned_node.is_some()
    }

    pub fn has_failures(&self) -> bool {
        self.failure_count > 0
    }

    /// Consecutive members, and consecutive streams of a member, prefer consecutive voting nodes.
    pub fn get_preferred_node(&self) -> NodeId {
        let committee = self.router.health.get_committee();
        let voters = &committee.configuration().nodes;
        let configured = self.router.preferred_node.filter(|id| committee.find_node(*id).is_some());
        let default = voters[(self.seed % voters.len() as u64) as usize].id;
        self.router.pinned_node.or(configured).unwrap_or(default)
    }

    pub fn choose_node(&mut self, now: Timestamp) -> NodeId {
        let committee = self.router.health.get_committee();
        if committee.configuration().nodes.iter().all(|node| self.failed_nodes.contains(&node.id)) {
            self.failed_nodes.clear();
        }
        self.choose_node_except(&self.failed_nodes, now)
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
        health.choose_node(candidates, preferred, self.seed, now).unwrap_or(preferred)
    }

    /// Returns the delay before the next attempt: none while the failures may be of faulty nodes.
    pub fn record_failure(&mut self, node_id: NodeId, random: &mut Random) -> Duration {
        if !self.failed_nodes.contains(&node_id) {
            self.failed_nodes.push(node_id);
        }
        self.failure_count += 1;
        let excess = self.failure_count.checked_sub(self.get_tolerated_count() + 1);
        excess.map_or(Duration::ZERO, |excess| RETRY_BACKOFF.draw_delay(excess as u32, random))
    }

    pub fn record_success(&mut self) {
        self.failed_nodes.clear();
        self.failure_count = 0;
    }

    /// How many nodes may fail or refuse without that being the cluster's answer.
    pub fn get_tolerated_count(&self) -> usize {
        match self.router.pinned_node {
            Some(_) => 0,
            None => self.router.health.get_committee().quorums().max_faulty,
        }
    }
}
