//! Chooses the links that carry each message and batch.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use nuvale_consensus::{Envelope, Recipients};
use nuvale_types::encoding::encode;
use nuvale_types::{Batch, Committee, NodeId, NodeIdentity, PublicKey};
use parking_lot::RwLock;
use tokio::sync::OwnedSemaphorePermit;

use super::frame::Frame;
use super::link::Link;
use super::outbox::Urgency;
use super::relay::{MIN_NODES_FOR_RELAY, MIN_RELAYED_BROADCAST_BYTES, RelayPlan};

#[derive(Default)]
struct Topology {
    links: BTreeMap<NodeId, Arc<Link>>,
    /// Set if batches are relayed.
    relay_plan: Option<RelayPlan>,
}

/// Sending never blocks, and may lose the frame.
#[derive(Default)]
pub struct Peers {
    topology: RwLock<Topology>,
}

impl Peers {
    pub fn send_message(&self, recipients: Recipients, envelope: &Envelope) {
        let (topology, encoded) = (self.topology.read(), Bytes::from(encode(envelope)));
        let is_large = encoded.len() * topology.links.len() >= MIN_RELAYED_BROADCAST_BYTES;
        if is_large && envelope.message.is_relayable() {
            topology.send_through_relays(
                recipients,
                &Frame::Message(encoded.clone()),
                &Frame::RelayMessage(encoded),
            );
        } else {
            topology.send_frame(recipients, &Frame::Message(encoded));
        }
    }

    pub fn send_frame(&self, recipient: NodeId, frame: Frame) {
        self.topology.read().send_frame(Recipients::One(recipient), &frame);
    }

    pub fn send_batch(&self, recipients: Recipients, batch: &Batch) {
        let (topology, encoded) = (self.topology.read(), batch.encoded());
        match topology.find_spreader(batch).filter(|_| recipients == Recipients::All) {
            Some(spreader) => {
                spreader.push_frame(Frame::SpreadBatch(encoded.clone()), Urgency::Immediate)
            }
            None => topology.send_batch(recipients, encoded),
        }
    }

    /// Does nothing in a cluster without relays. Recipients charge a batch to the node that delivers
    /// it, so a faulty peer could otherwise exhaust this node's quota and queues.
    pub(super) fn spread_batch(&self, encoded: &Bytes) {
        let topology = self.topology.read();
        if topology.relay_plan.is_some() {
            topology.send_batch(Recipients::All, encoded);
        }
    }

    /// Passes a frame from another group on to this node's group.
    pub(super) fn forward_frame(&self, frame: &Frame, urgency: Urgency) {
        self.topology.read().send_to_neighbors(frame, urgency);
    }

    pub fn list_connected(&self) -> Vec<NodeId> {
        let topology = self.topology.read();
        topology
            .links
            .iter()
            .filter(|(_, link)| link.is_connected())
            .map(|(node_id, _)| *node_id)
            .collect()
    }

    /// Limits the storage reads that run for one peer at a time.
    pub fn try_start_read(&self, peer: NodeId) -> Option<OwnedSemaphorePermit> {
        self.topology.read().links.get(&peer)?.try_start_read()
    }

    pub(super) fn find_link(&self, host_key: &PublicKey) -> Option<Arc<Link>> {
        self.topology.read().links.values().find(|link| link.host_key == *host_key).cloned()
    }

    /// Retires the links whose keys `committee` revokes, and starts the missing ones. A connection
    /// outlasts a change of the peer's address.
    pub(super) fn apply_committee(
        &self,
        committee: &Committee,
        own_id: NodeId,
        relay_batches: Option<bool>,
        start_link: impl Fn(&NodeIdentity) -> Arc<Link>,
    ) {
        let mut topology = self.topology.write();
        let is_revoked = |node_id: &NodeId, link: &mut Arc<Link>| {
            committee.find_node(*node_id).is_none_or(|node| node.host_key != link.host_key)
        };
        for (_, link) in topology.links.extract_if(.., is_revoked) {
            link.retire();
        }
        let nodes = || committee.configuration().iter_all_nodes();
        for identity in nodes().filter(|identity| identity.id != own_id) {
            topology.links.entry(identity.id).or_insert_with(|| start_link(identity));
        }
        let node_ids: Vec<_> = nodes().map(|identity| identity.id).collect();
        let is_relaying = relay_batches.unwrap_or(node_ids.len() >= MIN_NODES_FOR_RELAY);
        topology.relay_plan = is_relaying.then(|| RelayPlan::new(&node_ids, own_id));
    }
}

impl Topology {
    fn iter_links(&self, node_ids: &[NodeId]) -> impl Iterator<Item = &Arc<Link>> {
        node_ids.iter().filter_map(|node_id| self.links.get(node_id))
    }

    fn send_frame(&self, recipients: Recipients, frame: &Frame) {
        let links = match recipients {
            Recipients::One(node_id) => self.links.range(node_id..=node_id),
            Recipients::All => self.links.range(..),
        };
        links.for_each(|(_, link)| link.push_frame(frame.clone(), Urgency::Immediate));
    }

    /// A large batch goes to a pseudorandom node, so that all nodes share the copies that a busy
    /// member's entries need.
    fn find_spreader(&self, batch: &Batch) -> Option<&Arc<Link>> {
        let plan = self.relay_plan.as_ref()?;
        if batch.encoded().len() * (plan.neighbors.len() + plan.remote_groups.len())
            < MIN_RELAYED_BROADCAST_BYTES
        {
            return None;
        }
        let connected: Vec<_> = self.links.values().filter(|link| link.is_connected()).collect();
        let [low, high, ..] = batch.digest().0;
        usize::from(u16::from_le_bytes([low, high]))
            .checked_rem(connected.len())
            .map(|index| connected[index])
    }

    fn send_batch(&self, recipients: Recipients, encoded: &Bytes) {
        self.send_through_relays(
            recipients,
            &Frame::Batch(encoded.clone()),
            &Frame::RelayBatch(encoded.clone()),
        );
    }

    /// Sends `relay_frame` to one node of each other group, or `frame` to all if there are no groups.
    fn send_through_relays(&self, recipients: Recipients, frame: &Frame, relay_frame: &Frame) {
        let Some(plan) = self.relay_plan.as_ref().filter(|_| recipients == Recipients::All) else {
            return self.send_frame(recipients, frame);
        };
        for group in &plan.remote_groups {
            let is_connected =
                |node_id: &NodeId| self.links.get(node_id).is_some_and(|link| link.is_connected());
            if let Some(relay) =
                plan.choose_relay(group, is_connected).and_then(|node_id| self.links.get(&node_id))
            {
                relay.push_frame(relay_frame.clone(), Urgency::Immediate);
            }
        }
        self.send_to_neighbors(frame, Urgency::Immediate);
    }

    fn send_to_neighbors(&self, frame: &Frame, urgency: Urgency) {
        for link in self.relay_plan.iter().flat_map(|plan| self.iter_links(&plan.neighbors)) {
            link.push_frame(frame.clone(), urgency);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;
    use nuvale_types::fixtures::build_node_identity;
    use prometheus_client::metrics::counter::Counter;
    use tokio::sync::mpsc;
    use tokio::time::Instant;

    use super::*;
    use crate::events::create_event_queue;

    /// Whether node 0 sends node 1 a batch that a peer has asked it to spread.
    fn is_batch_spread(is_relaying: bool) -> bool {
        let node_ids = [NodeId(0), NodeId(1)];
        let identity = build_node_identity(node_ids[1]);
        let link = Arc::new(Link::new(
            &identity,
            mpsc::channel(1).0,
            create_event_queue().0,
            Counter::default(),
        ));
        link.outbox.set_open(true);
        let peers = Peers::default();
        peers.topology.write().links.insert(link.peer_id, link.clone());
        peers.topology.write().relay_plan =
            is_relaying.then(|| RelayPlan::new(&node_ids, node_ids[0]));

        peers.spread_batch(&Bytes::from_static(b"batch"));
        let mut frames = Vec::new();
        link.outbox.take_frames(&mut frames, Instant::now(), Duration::ZERO).now_or_never();
        !frames.is_empty()
    }

    #[test]
    fn only_a_relaying_node_spreads_a_batch() {
        assert!(is_batch_spread(true));
        assert!(!is_batch_spread(false));
    }
}
