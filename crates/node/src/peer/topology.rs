//! Hands each message and batch to the links that `nuvale_flow::peer::Routes` chooses.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use nuvale_consensus::{Envelope, Message, Recipients};
use nuvale_flow::peer::{Channel, Roles, Route, Routes};
use nuvale_types::encoding::encode;
use nuvale_types::{Batch, Committee, Digest, NodeId, NodeIdentity, PublicKey};
use parking_lot::{Mutex, RwLock};
use tokio::sync::OwnedSemaphorePermit;

use super::RequestedPages;
use super::frame::Frame;
use super::link::Link;
use super::origin_tag::OriginTag;

#[derive(Default)]
struct Topology {
    links: BTreeMap<NodeId, Arc<Link>>,
    routes: Mutex<Routes>,
    /// Outlasts `routes`, which each epoch replaces.
    roles: Mutex<Option<Arc<Roles>>>,
}

/// Sending never blocks, and may lose the frame.
#[derive(Default)]
pub struct Peers {
    topology: RwLock<Topology>,
    /// Zero, except for a faulty behavior on a test ledger.
    relay_delay: Mutex<Duration>,
    /// Those of catch-up.
    pub(super) requested_pages: RequestedPages,
}

impl Peers {
    pub fn send_message(&self, recipients: Recipients, envelope: &Envelope) {
        if let (Recipients::One(peer), Message::FetchCommitted(request)) =
            (recipients, &envelope.message)
        {
            self.requested_pages.record_request(peer, envelope.epoch, *request);
        }
        let (channel, encoded) = (envelope.message.get_channel(), Bytes::from(encode(envelope)));
        let node_ids = match recipients {
            Recipients::One(node_id) => node_id..=node_id,
            Recipients::All => NodeId(0)..=NodeId(u16::MAX),
        };
        for (_, link) in self.topology.read().links.range(node_ids) {
            if !(link.is_live_traffic_paused() && envelope.message.is_live_traffic()) {
                link.send_frame(channel, Frame::Message(encoded.clone()));
            }
        }
    }

    pub fn send_frame(&self, recipient: NodeId, channel: Channel, frame: Frame) {
        if let Some(link) = self.topology.read().links.get(&recipient) {
            link.send_frame(channel, frame);
        }
    }

    /// A batch for one recipient answers its fetch.
    pub fn send_batch(&self, recipients: Recipients, batch: &Batch) {
        let (digest, encoded) = (batch.digest(), batch.encoded());
        if let Recipients::One(node_id) = recipients {
            return self.send_frame(node_id, Channel::Payload, Frame::Batch(encoded.clone()));
        }
        let Topology { links, routes, .. } = &*self.topology.read();
        let is_live = |node_id: &NodeId| !links[node_id].is_live_traffic_paused();
        let may_relay = |node_id| links[&node_id].is_connected() && is_live(&node_id);
        let mut routes = routes.lock().route_batch(digest, encoded.len(), may_relay);
        routes.retain(|route| is_live(&route.node_id));
        let create_tag =
            |node_id| Some((node_id, links[&node_id].tag_keys.lock().as_mut()?.create_tag(digest)));
        for Route { node_id, forward_to } in routes {
            let tags: Vec<_> = forward_to.into_iter().filter_map(create_tag).collect();
            let frame = match tags.is_empty() {
                true => Frame::Batch(encoded.clone()),
                false => Frame::BatchToRelay(tags, encoded.clone()),
            };
            links[&node_id].send_frame(Channel::Payload, frame);
        }
    }

    pub(super) fn forward_batch(&self, tags: &[(NodeId, OriginTag)], encoded: &Bytes) {
        let (topology, delay) = (self.topology.read(), *self.relay_delay.lock());
        let max_count = topology.routes.lock().get_max_forward_count();
        for (node_id, tag) in tags.iter().take(max_count) {
            let Some(link) = topology.links.get(node_id).cloned() else { continue };
            let frame = Frame::RelayedBatch(*tag, encoded.clone());
            if delay.is_zero() {
                link.send_frame(Channel::Payload, frame);
            } else if delay < Duration::MAX {
                tokio::spawn(
                    tokio::time::sleep(delay)
                        .map(move |()| link.send_frame(Channel::Payload, frame)),
                );
            }
        }
    }

    /// Returns the origin that `batch` names, if that node has created `tag` for it.
    pub(super) fn authenticate_origin(&self, batch: &Batch, tag: OriginTag) -> Option<NodeId> {
        let (topology, origin) = (self.topology.read(), batch.header().origin);
        let mut keys = topology.links.get(&origin)?.tag_keys.lock();
        keys.as_mut()?.accept_tag(tag, batch.digest()).then_some(origin)
    }

    /// See `Message::LostBatch`.
    pub(super) fn record_loss(&self, peer: NodeId, digest: Digest) {
        self.topology.read().routes.lock().record_loss(peer, digest);
    }

    pub fn set_roles(&self, roles: Arc<Roles>) {
        let topology = self.topology.read();
        topology.routes.lock().set_roles(&roles);
        *topology.roles.lock() = Some(roles);
    }

    /// See `StateMachine::get_relay_delay`.
    pub fn set_relay_delay(&self, delay: Duration) {
        *self.relay_delay.lock() = delay;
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

    /// Limits the storage reads that run for one peer at a time. A removed node gets none.
    pub fn try_start_read(&self, peer: NodeId) -> Option<OwnedSemaphorePermit> {
        self.topology.read().links.get(&peer)?.try_start_read()
    }

    pub(super) fn find_link(&self, host_key: &PublicKey) -> Option<Arc<Link>> {
        self.topology.read().links.values().find(|link| link.host_key == *host_key).cloned()
    }

    /// Retires the links whose keys `linked_nodes` lacks, and starts the missing ones. A connection
    /// outlasts a change of the peer's address.
    pub(super) fn apply_committee(
        &self,
        committee: &Arc<Committee>,
        linked_nodes: &[NodeIdentity],
        own_id: NodeId,
        relay_batches: Option<bool>,
        start_link: impl Fn(&NodeIdentity) -> Arc<Link>,
    ) {
        let mut topology = self.topology.write();
        let is_revoked = |node_id: &NodeId, link: &mut Arc<Link>| {
            !linked_nodes.iter().any(|node| (node.id, node.host_key) == (*node_id, link.host_key))
        };
        for (_, link) in topology.links.extract_if(.., is_revoked) {
            link.retire();
        }
        for identity in linked_nodes.iter().filter(|identity| identity.id != own_id) {
            let link = topology.links.entry(identity.id).or_insert_with(|| start_link(identity));
            link.is_removed.store(committee.find_node(identity.id).is_none(), Ordering::Relaxed);
        }
        // `linked_nodes` may be of a later epoch than `committee`, and every route needs a link.
        let node_ids: Vec<_> = (committee.configuration().iter_all_nodes().map(|node| node.id))
            .filter(|node_id| *node_id == own_id || topology.links.contains_key(node_id))
            .collect();
        let mut routes = Routes::new(&node_ids, own_id, relay_batches);
        topology.roles.get_mut().iter().for_each(|roles| routes.set_roles(roles));
        topology.routes = routes.into();
    }
}
