//! The outboxes toward a node's peers.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use nuvale_consensus::{Envelope, Message, Recipients};
use nuvale_flow::limits::MAX_READS_PER_PEER;
use nuvale_flow::peer::{Channel, Outbox, OutboxFull, Roles, Route, Routes};
use nuvale_types::{Batch, NodeId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::resources::Resources;
use crate::timed::executor::{Signal, call_at, read_time};
use crate::timed::protocol::{Frame, Hop, get_encoded_length};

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
    routes: RefCell<Routes>,
    /// By node ID. See `Message::PauseLiveTraffic`.
    is_paused: Vec<Cell<bool>>,
    /// See `StateMachine::get_relay_delay`.
    pub relay_delay: Cell<Duration>,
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
            routes: Routes::new(&node_ids, resources.host.node_id, None).into(),
            is_paused: vec![Cell::new(false); node_ids.len()],
            relay_delay: Cell::default(),
            resources,
        }
    }

    pub fn get_link(&self, peer: NodeId, channel: Channel) -> &Link {
        &self.links[usize::from(peer.0)][channel as usize]
    }

    pub fn is_connected(&self, peer: &NodeId) -> bool {
        self.links[usize::from(peer.0)].iter().all(|link| link.outbox.borrow().is_some())
    }

    fn is_live(&self, peer: &NodeId) -> bool {
        !self.is_paused[usize::from(peer.0)].get()
    }

    pub fn try_start_read(&self, peer: NodeId) -> Option<OwnedSemaphorePermit> {
        self.read_permits[usize::from(peer.0)].clone().try_acquire_owned().ok()
    }

    pub fn send_ping(&self, peer: NodeId, channel: Channel) {
        self.push_frame(peer, channel, Frame::Ping);
    }

    pub fn send_message(&self, recipients: Recipients, envelope: Envelope) {
        let (channel, encoded_bytes) =
            (envelope.message.get_channel(), get_encoded_length(&envelope));
        let is_live_traffic = envelope.message.is_live_traffic();
        let frame = Frame::Message { envelope: Rc::new(envelope), encoded_bytes };
        let node_ids = match recipients {
            Recipients::One(NodeId(id)) => id..id + 1,
            Recipients::All => 0..self.links.len() as u16,
        };
        for node_id in node_ids.map(NodeId).filter(|it| !is_live_traffic || self.is_live(it)) {
            self.push_frame(node_id, channel, frame.clone());
        }
    }

    pub fn send_batch(&self, recipients: Recipients, batch: &Arc<Batch>) {
        let mut routes = self.routes.borrow_mut();
        let routes = match recipients {
            Recipients::One(node_id) => {
                vec![Route { node_id, forward_to: Vec::new() }]
            }
            Recipients::All => {
                let may_relay = |node_id| self.is_connected(&node_id) && self.is_live(&node_id);
                let mut routes =
                    routes.route_batch(batch.digest(), batch.encoded().len(), may_relay);
                routes.retain(|route| self.is_live(&route.node_id));
                routes
            }
        };
        for Route { node_id, forward_to } in routes {
            let frame = Frame::Batch { hop: Hop::First { forward_to }, batch: batch.clone() };
            self.push_frame(node_id, Channel::Payload, frame);
        }
    }

    pub fn set_roles(&self, roles: &Roles) {
        self.routes.borrow_mut().set_roles(roles);
    }

    /// Pauses live traffic, suspends a relay or passes on a batch, if the frame of `sender` asks for that.
    pub fn handle_frame(self: &Rc<Self>, sender: NodeId, frame: &Frame) {
        if let Frame::Message { envelope, .. } = frame {
            match envelope.message {
                Message::PauseLiveTraffic(is_paused) => {
                    self.is_paused[usize::from(sender.0)].set(is_paused)
                }
                Message::LostBatch(digest) => self.routes.borrow_mut().record_loss(sender, digest),
                _ => {}
            }
        }
        let Frame::Batch { hop: Hop::First { forward_to }, batch } = frame else { return };
        for &node_id in forward_to {
            let frame = Frame::Batch { hop: Hop::Second { origin: sender }, batch: batch.clone() };
            let peers = self.clone();
            let send = move || peers.push_frame(node_id, Channel::Payload, frame);
            match self.relay_delay.get() {
                Duration::ZERO => send(),
                Duration::MAX => {}
                delay => call_at(read_time() + delay, send),
            }
        }
    }

    fn push_frame(&self, peer: NodeId, channel: Channel, frame: Frame) {
        let (link, encoded_bytes) = (self.get_link(peer, channel), frame.get_encoded_bytes());
        let Some(outbox) = &mut *link.outbox.borrow_mut() else { return };
        match outbox.push_frame(frame, encoded_bytes) {
            Ok(()) => link.writer_signal.borrow().notify(),
            Err(OutboxFull) => self.resources.host.dropped_frame_count.update(|count| count + 1),
        }
    }
}
