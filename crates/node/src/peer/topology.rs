//! Hands each message and batch to the links that `nuvale_flow::peer::Routes` chooses.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use nuvale_consensus::{Envelope, Recipients};
use nuvale_flow::peer::{Channel, Hop, Route, Routes, Urgency};
use nuvale_types::encoding::encode;
use nuvale_types::{Batch, Committee, NodeId, NodeIdentity, PublicKey};
use parking_lot::RwLock;
use tokio::sync::OwnedSemaphorePermit;

use super::frame::Frame;
use super::link::Link;

#[derive(Default)]
struct Topology {
    links: BTreeMap<NodeId, Arc<Link>>,
    routes: Routes,
}

/// Sending never blocks, and may lose the frame.
#[derive(Default)]
pub struct Peers {
    topology: RwLock<Topology>,
}

impl Peers {
    pub fn send_message(&self, recipients: Recipients, envelope: &Envelope) {
        let (channel, encoded) = (envelope.message.get_channel(), Bytes::from(encode(envelope)));
        if let Recipients::One(node_id) = recipients {
            return self.send_frame(node_id, channel, Frame::Message(encoded));
        }
        let (topology, is_relayable) = (self.topology.read(), envelope.message.is_relayable());
        let routes = topology
            .routes
            .route_message(encoded.len(), is_relayable, |id| topology.is_connected(id));
        topology.push_frames(routes, channel, |hop| build_message_frame(hop, &encoded));
    }

    pub fn send_frame(&self, recipient: NodeId, channel: Channel, frame: Frame) {
        if let Some(link) = self.topology.read().links.get(&recipient) {
            link.push_frame(channel, frame, Urgency::Immediate);
        }
    }

    pub fn send_batch(&self, recipients: Recipients, batch: &Batch) {
        if let Recipients::One(node_id) = recipients {
            return self.send_frame(
                node_id,
                Channel::Payload,
                Frame::Batch(batch.encoded().clone()),
            );
        }
        let topology = self.topology.read();
        let routes = topology.routes.route_batch(batch, |id| topology.is_connected(id));
        topology
            .push_frames(routes, Channel::Payload, |hop| build_batch_frame(hop, batch.encoded()));
    }

    pub(super) fn forward_batch(&self, received_hop: Hop, encoded: &Bytes) {
        let topology = self.topology.read();
        let routes = topology.routes.forward_batch(received_hop, |id| topology.is_connected(id));
        topology.push_frames(routes, Channel::Payload, |hop| build_batch_frame(hop, encoded));
    }

    pub(super) fn forward_message(&self, encoded: &Bytes) {
        let topology = self.topology.read();
        let routes = topology.routes.forward_message();
        topology.push_frames(routes, Channel::Control, |hop| build_message_frame(hop, encoded));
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

    /// The encoded report of each connected peer, unless it is older than `max_age`.
    pub fn list_health_reports(&self, max_age: Duration) -> Vec<(NodeId, Bytes)> {
        let find_report = |link: &Arc<Link>| {
            let (arrived_at, report) = link.health_report.lock().clone()?;
            (link.is_connected() && arrived_at.elapsed() <= max_age)
                .then_some((link.peer_id, report))
        };
        self.topology.read().links.values().filter_map(find_report).collect()
    }

    pub fn find_mismatch(&self, peer: NodeId) -> Option<String> {
        self.topology.read().links.get(&peer)?.handshake_log.mismatch.lock().clone()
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
        topology.routes = Routes::new(&node_ids, own_id, relay_batches);
    }
}

impl Topology {
    fn is_connected(&self, node_id: &NodeId) -> bool {
        self.links.get(node_id).is_some_and(|link| link.is_connected())
    }

    fn push_frames(
        &self,
        routes: Vec<Route>,
        channel: Channel,
        build_frame: impl Fn(Hop) -> Frame,
    ) {
        for Route { node_id, hop, urgency } in routes {
            self.links[&node_id].push_frame(channel, build_frame(hop), urgency);
        }
    }
}

fn build_message_frame(hop: Hop, encoded: &Bytes) -> Frame {
    match hop {
        Hop::Last => Frame::Message(encoded.clone()),
        Hop::Relay | Hop::Spread => Frame::RelayMessage(encoded.clone()),
    }
}

fn build_batch_frame(hop: Hop, encoded: &Bytes) -> Frame {
    match hop {
        Hop::Last => Frame::Batch(encoded.clone()),
        Hop::Relay => Frame::RelayBatch(encoded.clone()),
        Hop::Spread => Frame::SpreadBatch(encoded.clone()),
    }
}
