//! The connection to each peer: dials or accepts it, writes to it, and replaces it when it fails.

use std::rc::Rc;

use nuvale_consensus::Input;
use nuvale_flow::limits::{DIAL_BACKOFF, HANDSHAKE_TIMEOUT, MAX_DIAL_INTERVAL, MAX_IDLE_INTERVALS};
use nuvale_flow::peer::{Channel, Outbox, get_ping_interval};
use nuvale_types::NodeId;

use super::inbound::read_frames;
use super::peers::Peers;
use super::resources::Resources;
use crate::timed::executor::{Queue, Signal, read_time, run_with_timeout, sleep_for, spawn_task};
use crate::timed::network::{Socket, connect_tls};
use crate::timed::protocol::Frame;

type Connection = Socket<Frame, Frame>;

pub struct Links {
    resources: Rc<Resources>,
    peers: Rc<Peers>,
    /// By node ID.
    accepted_connections: Vec<[Queue<Connection>; Channel::ALL.len()]>,
}

impl Links {
    pub fn new(resources: Rc<Resources>, peers: Rc<Peers>) -> Rc<Self> {
        let accepted_connections = resources.cluster.hosts.iter().map(|_| Default::default());
        Rc::new(Self { accepted_connections: accepted_connections.collect(), resources, peers })
    }

    pub async fn maintain_connections(self: Rc<Self>) {
        let Resources { cluster, host, .. } = &*self.resources;
        for peer in cluster.hosts.iter().filter(|peer| peer.node_id != host.node_id) {
            for channel in Channel::ALL {
                spawn_task(self.clone().maintain_connection(peer.node_id, channel)).detach();
            }
        }
        let links = self.clone();
        let adopt_connection = move |(peer, channel): (NodeId, Channel), connection| {
            links.accepted_connections[usize::from(peer.0)][channel as usize].push_item(connection);
        };
        let threads = self.resources.peer_handshakes.clone();
        host.peer_port.accept_connections(threads, adopt_connection).await;
    }

    /// The node with the higher ID dials.
    async fn maintain_connection(self: Rc<Self>, peer: NodeId, channel: Channel) {
        let accepted = &self.accepted_connections[usize::from(peer.0)][channel as usize];
        loop {
            let connection = Rc::new(match self.resources.host.node_id > peer {
                true => self.dial_peer(peer, channel).await,
                false => accepted.receive_item().await,
            });
            self.set_connected(peer, channel, true);
            let writer = spawn_task(self.clone().write_frames(peer, channel, connection.clone()));
            let has_ended = Rc::new(Signal::default());
            let (links, signal) = (self.clone(), has_ended.clone());
            let reader = spawn_task(async move {
                read_frames(&links.resources, &links.peers, peer, channel, &connection).await;
                signal.notify();
            });
            tokio::select! {
                biased;
                () = has_ended.wait_until(None) => {}
                () = accepted.wait_until(None) => {}
                () = self.send_pings(peer, channel) => {}
            }
            drop((reader, writer));
            self.set_connected(peer, channel, false);
        }
    }

    fn set_connected(&self, peer: NodeId, channel: Channel, is_connected: bool) {
        let link = self.peers.get_link(peer, channel);
        let was_connected = self.peers.is_connected(&peer);
        link.outbox.replace(is_connected.then(Outbox::default));
        link.writer_signal.take();
        link.idle_interval_count.set(0);
        if self.peers.is_connected(&peer) != was_connected {
            self.resources.send_input(Input::Connection { peer, is_connected });
        }
    }

    async fn dial_peer(&self, peer: NodeId, channel: Channel) -> Connection {
        let Resources { cluster, host, .. } = &*self.resources;
        let threads = &self.resources.peer_handshakes;
        let destination = cluster.get_host(peer);
        let connect = async || {
            let connecting = async {
                // An attempt whose first packet is lost would outlast the timeout.
                while !host.interface.can_reach(&destination.interface) {
                    sleep_for(MAX_DIAL_INTERVAL).await;
                }
                destination.peer_port.connect_tcp(&host.interface, (host.node_id, channel)).await
            };
            let socket = run_with_timeout(HANDSHAKE_TIMEOUT, connecting).await??;
            run_with_timeout(HANDSHAKE_TIMEOUT, connect_tls(socket, threads)).await?
        };
        let (mut failure_count, mut dialed_at) = (0, read_time());
        loop {
            sleep_for(
                DIAL_BACKOFF.get_delay(failure_count).saturating_sub(read_time() - dialed_at),
            )
            .await;
            dialed_at = read_time();
            match connect().await {
                Some(connection) => return connection,
                None => failure_count += 1,
            }
        }
    }

    /// Returns when the peer has been idle for too long.
    async fn send_pings(&self, peer: NodeId, channel: Channel) {
        let idle_count = &self.peers.get_link(peer, channel).idle_interval_count;
        let first_frame_due_at = read_time() + HANDSHAKE_TIMEOUT;
        while idle_count.replace(idle_count.get() + 1) < MAX_IDLE_INTERVALS
            || read_time() < first_frame_due_at
        {
            self.peers.send_ping(peer, channel);
            sleep_for(get_ping_interval(channel, self.resources.cluster.hosts.len())).await;
        }
    }

    async fn write_frames(
        self: Rc<Self>,
        peer: NodeId,
        channel: Channel,
        connection: Rc<Connection>,
    ) {
        let (link, costs) = (self.peers.get_link(peer, channel), self.resources.get_costs());
        let (signal, mut frames) = (link.writer_signal.borrow().clone(), Vec::new());
        loop {
            if link.outbox.borrow().as_ref().is_none_or(Outbox::is_empty) {
                signal.wait_until(None).await;
                continue;
            }
            let mut thread = self.resources.get_threads(channel).acquire_thread().await;
            if let Some(outbox) = &mut *link.outbox.borrow_mut() {
                outbox.poll_frames(&mut frames);
            }
            let bytes = frames.iter().map(Frame::get_encoded_bytes).sum();
            thread.spend_time(costs.copy_byte_ns * bytes as f64 + costs.get_write_ns(bytes)).await;
            drop(thread);
            for frame in frames.drain(..) {
                let encoded_bytes = frame.get_encoded_bytes();
                connection.push_message(frame, encoded_bytes);
            }
            connection.wait_for_space().await;
        }
    }
}
