//! Chooses the links that carry a batch.
//!
//! In a small cluster an origin sends it to every node. In a large one it sends it to the leader, and to
//! one relay in each group, which forwards it to the rest of the group: see `journal/large-clusters.md`.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;

use nuvale_types::{Digest, NodeId};

use super::relay::{Recipients, Suspensions};
use super::{Roles, is_large_cluster};

/// For how many of its latest batches an origin remembers the relays.
const MAX_TRACKED_BATCHES: usize = 256;

/// One copy of a batch that its origin sends.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Route {
    pub node_id: NodeId,
    /// The nodes to which `node_id` forwards the batch.
    pub forward_to: Vec<NodeId>,
}

#[derive(Debug)]
struct SentBatch {
    digest: Digest,
    /// Each route lists the nodes that have not reported the batch's loss, and comes with their initial count.
    routes: Vec<(Route, usize)>,
}

/// The routes of one node in one configuration.
#[derive(Debug, Default)]
pub struct Routes {
    own_id: NodeId,
    node_ids: Vec<NodeId>,
    /// Unless this node leads.
    leader_id: Option<NodeId>,
    /// Set if batches are relayed.
    recipients: Option<Recipients>,
    suspensions: Suspensions,
    batch_count: u64,
    /// Newest first.
    sent_batches: VecDeque<SentBatch>,
}

impl Routes {
    /// `node_ids` is the same on every node. `relay_batches` overrides the choice by cluster size.
    pub fn new(node_ids: &[NodeId], own_id: NodeId, relay_batches: Option<bool>) -> Self {
        let is_relaying = relay_batches.unwrap_or(is_large_cluster(node_ids.len()));
        let recipients = is_relaying.then(|| Recipients::new(node_ids, own_id, None));
        Self { own_id, node_ids: node_ids.to_vec(), recipients, ..Self::default() }
    }

    pub fn set_roles(&mut self, roles: &Roles) {
        if let Some(recipients) = &mut self.recipients {
            let is_peer = |id: &NodeId| *id != self.own_id && self.node_ids.contains(id);
            self.leader_id = Some(roles.leader_id).filter(is_peer);
            *recipients = Recipients::new(&self.node_ids, self.own_id, Some(roles));
        }
    }

    /// The copies that bring an own batch to every node. Relayed ones skip the nodes that are not connected.
    pub fn route_batch(
        &mut self,
        digest: Digest,
        batch_bytes: usize,
        is_connected: impl Fn(NodeId) -> bool,
    ) -> Vec<Route> {
        let route_directly = |&node_id| Route { node_id, forward_to: Vec::new() };
        let Some(recipients) = &self.recipients else {
            let peer_ids = self.node_ids.iter().filter(|node_id| **node_id != self.own_id);
            return peer_ids.map(route_directly).collect();
        };
        let batch = (self.batch_count, batch_bytes);
        let mut routes = recipients.route_batch(batch, &self.suspensions, is_connected);
        let tracked = routes.iter().map(|route| (route.clone(), route.forward_to.len()));
        self.sent_batches.truncate(MAX_TRACKED_BATCHES - 1);
        self.sent_batches.push_front(SentBatch { digest, routes: tracked.collect() });
        self.batch_count += 1;
        // The leader is first. A follower needs the batch only two hops after the proposal, with the lock.
        routes.splice(..0, self.leader_id.iter().map(route_directly));
        routes
    }

    /// Bounds the copies of one batch that a peer can make this node send.
    pub fn get_max_forward_count(&self) -> usize {
        self.recipients.as_ref().map_or(0, |it| self.node_ids.len().div_ceil(it.group_count))
    }

    /// No relay has brought `peer` the batch `digest`. That can be the fault of either, so the relay has
    /// lost it only once most of its recipients say so.
    pub fn record_loss(&mut self, peer: NodeId, digest: Digest) {
        let Some(age) = self.sent_batches.iter().position(|sent| sent.digest == digest) else {
            return;
        };
        for (Route { node_id, forward_to }, recipient_count) in &mut self.sent_batches[age].routes {
            let Some(index) = forward_to.iter().position(|id| *id == peer) else { continue };
            forward_to.swap_remove(index);
            if 2 * forward_to.len() < *recipient_count {
                let lost_index = self.batch_count - 1 - age as u64;
                self.suspensions.record_loss(
                    *node_id,
                    lost_index,
                    self.batch_count,
                    self.node_ids.len() / 3,
                );
            }
        }
    }
}
