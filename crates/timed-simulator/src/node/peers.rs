//! The outboxes toward a node's peers.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use nuvale_consensus::{Envelope, Recipients};
use nuvale_flow::limits::MAX_READS_PER_PEER;
use nuvale_flow::peer::{Channel, Hop, Outbox, OutboxFull, Route, Routes, Urgency};
use nuvale_types::{Batch, NodeId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::resources::Resources;
use crate::executor::Signal;
use crate::protocol::{Frame, get_encoded_length};

/// One channel to one peer.
#[derive(Default)]
pub struct Link {
    /// `None` without a connection.
    pub outbox: RefCell<Option<Outbox<Frame>>>,
    /// Replaced with each connection, because a signal serves one task.
    pub writer_signal: RefCell<Rc<Signal>>,
    pub idle_interval_count: Cell<u32>,
}

pub struct Peers {
    resources: Rc<Resources>,
    /// By node ID.
    links: Vec<[Link; Channel::ALL.len()]>,
    read_permits: Vec<Arc<Semaphore>>,
    routes: Routes,
}

fn route_directly(node_id: NodeId) -> Vec<Route> {
    vec![Route { node_id, hop: Hop::Last, urgency: Urgency::Immediate }]
}

impl Peers {
    pub fn new(resources: Rc<Resources>) -> Self {
        let node_ids: Vec<_> = resources.cluster.hosts.iter().map(|host| host.node_id).collect();
        Self {
            links: node_ids.iter().map(|_| Default::default()).collect(),
            read_permits: node_ids
                .iter()
                .map(|_| Arc::new(Semaphore::new(MAX_READS_PER_PEER)))
                .collect(),
            routes: Routes::new(&node_ids, resources.host.node_id, None),
            resources,
        }
    }

    pub fn get_link(&self, peer: NodeId, channel: Channel) -> &Link {
        &self.links[usize::from(peer.0)][channel as usize]
    }

    pub fn is_connected(&self, peer: &NodeId) -> bool {
        self.links[usize::from(peer.0)].iter().all(|link| link.outbox.borrow().is_some())
    }

    pub fn try_start_read(&self, peer: NodeId) -> Option<OwnedSemaphorePermit> {
        self.read_permits[usize::from(peer.0)].clone().try_acquire_owned().ok()
    }

    pub fn send_ping(&self, peer: NodeId, channel: Channel) {
        self.push_frames(route_directly(peer), channel, &Frame::Ping);
    }

    pub fn send_message(&self, recipients: Recipients, envelope: Envelope) {
        let (encoded_bytes, is_relayable) =
            (get_encoded_length(&envelope), envelope.message.is_relayable());
        let routes = match recipients {
            Recipients::One(node_id) => route_directly(node_id),
            Recipients::All => {
                self.routes.route_message(encoded_bytes, is_relayable, |id| self.is_connected(id))
            }
        };
        let channel = envelope.message.get_channel();
        let frame = Frame::Message { hop: Hop::Last, envelope: Rc::new(envelope), encoded_bytes };
        self.push_frames(routes, channel, &frame);
    }

    pub fn send_batch(&self, recipients: Recipients, channel: Channel, batch: &Arc<Batch>) {
        let routes = match recipients {
            Recipients::One(node_id) => route_directly(node_id),
            Recipients::All => self.routes.route_batch(batch, |id| self.is_connected(id)),
        };
        let (cluster, costs) = (&self.resources.cluster, self.resources.get_costs());
        let batch = cluster.history.borrow_mut().check_batch(batch, &cluster.committee, costs);
        self.push_frames(routes, channel, &Frame::Batch { hop: Hop::Last, batch });
    }

    /// Passes on a received frame, if it asks for that.
    pub fn forward_frame(&self, channel: Channel, frame: &Frame) {
        let routes = match frame {
            Frame::Message { hop: Hop::Relay, .. } => self.routes.forward_message(),
            Frame::Batch { hop, .. } => self.routes.forward_batch(*hop, |id| self.is_connected(id)),
            Frame::Message { .. } | Frame::Ping => return,
        };
        self.push_frames(routes, channel, frame);
    }

    fn push_frames(&self, routes: Vec<Route>, channel: Channel, frame: &Frame) {
        for route in routes {
            let link = self.get_link(route.node_id, channel);
            let Some(outbox) = &mut *link.outbox.borrow_mut() else { continue };
            let mut copy = frame.clone();
            if let Frame::Message { hop, .. } | Frame::Batch { hop, .. } = &mut copy {
                *hop = route.hop;
            }
            match outbox.push_frame(copy, frame.get_encoded_bytes(), route.urgency) {
                Ok(true) => link.writer_signal.borrow().notify(),
                Ok(false) => {}
                Err(OutboxFull) => {
                    self.resources.host.dropped_frame_count.update(|count| count + 1)
                }
            }
        }
    }
}
