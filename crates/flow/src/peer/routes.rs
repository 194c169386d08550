//! Chooses the links that carry a broadcast.

use nuvale_types::{Batch, NodeId};

use super::Urgency;
use super::relay::RelayPlan;

/// The fewest nodes for which relaying is worth its extra hop.
const MIN_NODES_FOR_RELAY: usize = 20;
/// Sending this many bytes takes longer than the extra hop, so such messages are relayed too.
const MIN_RELAYED_BROADCAST_BYTES: usize = 256 << 10;

/// What the recipient of a frame does besides processing it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hop {
    Last,
    /// It forwards the frame to its relay group.
    Relay,
    /// It sends the batch to all nodes on its origin's behalf.
    Spread,
}

/// One copy of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    pub node_id: NodeId,
    pub hop: Hop,
    pub urgency: Urgency,
}

fn build_routes(node_ids: &[NodeId], hop: Hop, urgency: Urgency) -> Vec<Route> {
    node_ids.iter().map(|&node_id| Route { node_id, hop, urgency }).collect()
}

/// The routes of one node in one configuration.
#[derive(Debug, Default)]
pub struct Routes {
    /// In ascending order.
    peer_ids: Vec<NodeId>,
    /// Set if batches are relayed.
    relay_plan: Option<RelayPlan>,
}

impl Routes {
    /// `node_ids` is the same on every node. `relay_batches` overrides the choice by cluster size.
    pub fn new(node_ids: &[NodeId], own_id: NodeId, relay_batches: Option<bool>) -> Self {
        let is_relaying = relay_batches.unwrap_or(node_ids.len() >= MIN_NODES_FOR_RELAY);
        let mut peer_ids: Vec<_> = node_ids.iter().copied().filter(|id| *id != own_id).collect();
        peer_ids.sort_unstable();
        Self { peer_ids, relay_plan: is_relaying.then(|| RelayPlan::new(node_ids, own_id)) }
    }

    /// `is_relayable` tells whether the message proves itself, so that any node may deliver it.
    pub fn route_message(
        &self,
        encoded_bytes: usize,
        is_relayable: bool,
        is_connected: impl Fn(&NodeId) -> bool,
    ) -> Vec<Route> {
        if is_relayable && encoded_bytes * self.peer_ids.len() >= MIN_RELAYED_BROADCAST_BYTES {
            return self.route_through_relays(is_connected);
        }
        build_routes(&self.peer_ids, Hop::Last, Urgency::Immediate)
    }

    /// A large batch goes to a pseudorandom node, so that all nodes share the copies that a busy
    /// member's entries need.
    pub fn route_batch(&self, batch: &Batch, is_connected: impl Fn(&NodeId) -> bool) -> Vec<Route> {
        let copy_count = (self.relay_plan.as_ref())
            .map_or(0, |plan| plan.neighbors.len() + plan.remote_groups.len());
        if batch.encoded().len() * copy_count >= MIN_RELAYED_BROADCAST_BYTES {
            let connected: Vec<_> = self.peer_ids.iter().copied().filter(&is_connected).collect();
            let [low, high, ..] = batch.digest().0;
            let index = usize::from(u16::from_le_bytes([low, high])).checked_rem(connected.len());
            if let Some(index) = index {
                return build_routes(&[connected[index]], Hop::Spread, Urgency::Immediate);
            }
        }
        self.route_through_relays(is_connected)
    }

    /// Passes on a relayable message that arrived with [`Hop::Relay`].
    pub fn forward_message(&self) -> Vec<Route> {
        self.route_to_neighbors(Urgency::Immediate)
    }

    /// Passes on a batch that arrived with `hop`. A cluster without relays passes on nothing:
    /// recipients charge a batch to the node that delivers it, so a faulty peer could otherwise
    /// exhaust this node's quota and queues.
    pub fn forward_batch(&self, hop: Hop, is_connected: impl Fn(&NodeId) -> bool) -> Vec<Route> {
        match hop {
            Hop::Relay => self.route_to_neighbors(Urgency::Coalesced),
            Hop::Spread if self.relay_plan.is_some() => self.route_through_relays(is_connected),
            Hop::Spread | Hop::Last => Vec::new(),
        }
    }

    /// To one node of each other group and to the own group, or to all if there are no groups.
    fn route_through_relays(&self, is_connected: impl Fn(&NodeId) -> bool) -> Vec<Route> {
        let Some(plan) = &self.relay_plan else {
            return build_routes(&self.peer_ids, Hop::Last, Urgency::Immediate);
        };
        let groups = plan.remote_groups.iter();
        let relays: Vec<_> =
            groups.filter_map(|group| plan.choose_relay(group, &is_connected)).collect();
        let mut routes = build_routes(&relays, Hop::Relay, Urgency::Immediate);
        routes.extend(self.route_to_neighbors(Urgency::Immediate));
        routes
    }

    fn route_to_neighbors(&self, urgency: Urgency) -> Vec<Route> {
        let neighbors = self.relay_plan.as_ref().map_or(&[][..], |plan| &plan.neighbors);
        build_routes(neighbors, Hop::Last, urgency)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_relaying_node_spreads_a_batch() {
        let count_copies = |is_relaying| {
            let routes = Routes::new(&[NodeId(0), NodeId(1)], NodeId(0), Some(is_relaying));
            routes.forward_batch(Hop::Spread, |_| true).len()
        };
        assert_eq!([true, false].map(count_copies), [1, 0]);
    }
}
