//! The state that this node keeps for one peer. It outlasts the connections to that peer.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use nuvale_consensus::Input;
use nuvale_flow::limits::{MAX_QUEUED_PEER_BYTES, MAX_READS_PER_PEER};
use nuvale_flow::peer::Channel;
use nuvale_types::{NodeId, NodeIdentity, PublicKey};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio_rustls::TlsStream;
use tokio_util::sync::CancellationToken;

use super::frame::Frame;
use super::hello::HandshakeLog;
use super::origin_tag::TagKeys;
use super::socket::PeerSocket;
use crate::events::EventSender;
use crate::listener::BufferedSocket;

/// For the handshake.
pub const SOCKET_BUFFER_BYTES: usize = 4 << 10;
/// How long a retired link keeps writing.
const DRAIN_TIME: Duration = Duration::from_secs(1);

pub type Connection = TlsStream<BufferedSocket>;

/// The state of one of a link's connections.
struct ChannelState {
    socket: Mutex<Option<Arc<PeerSocket>>>,
    accepted_connections: mpsc::Sender<Connection>,
    idle_interval_count: AtomicU32,
    /// What waits for the consensus thread, however often a paused peer reconnects.
    queued_bytes: Arc<AtomicUsize>,
}

pub struct Link {
    pub peer_id: NodeId,
    pub host_key: PublicKey,
    /// Of the latest connection for payloads.
    pub tag_keys: Mutex<Option<TagKeys>>,
    /// Held while the replica is told about the connection, so that no input follows that of `retire`.
    is_retired: Mutex<bool>,
    is_connected: AtomicBool,
    /// See `Message::PauseLiveTraffic`.
    is_live_traffic_paused: AtomicBool,
    /// C9: the newest epoch does not list the peer, so it supplies blocks and gets no payload.
    pub is_removed: AtomicBool,
    pub handshake_log: HandshakeLog,
    /// The newest report on the current control connection, and when it arrived.
    pub health_report: Mutex<Option<(Instant, Bytes)>>,
    channels: [ChannelState; Channel::ALL.len()],
    read_permits: Arc<Semaphore>,
    events: EventSender,
    /// Cancelled when a retired link has drained.
    pub closed: CancellationToken,
}

impl Link {
    /// Also returns, for each channel, the receiver of the connections that the peer opens.
    pub fn new(
        identity: &NodeIdentity,
        events: EventSender,
    ) -> (Arc<Self>, Vec<mpsc::Receiver<Connection>>) {
        let mut receivers = Vec::new();
        let channels = Channel::ALL.map(|_| {
            let (accepted_connections, receiver) = mpsc::channel(2);
            receivers.push(receiver);
            ChannelState {
                socket: Mutex::default(),
                accepted_connections,
                idle_interval_count: AtomicU32::new(0),
                queued_bytes: Arc::default(),
            }
        });
        let link = Self {
            peer_id: identity.id,
            host_key: identity.host_key,
            tag_keys: Mutex::default(),
            is_retired: Mutex::new(false),
            is_connected: AtomicBool::new(false),
            is_live_traffic_paused: AtomicBool::new(false),
            is_removed: AtomicBool::new(false),
            handshake_log: HandshakeLog::default(),
            health_report: Mutex::default(),
            channels,
            read_permits: Arc::new(Semaphore::new(MAX_READS_PER_PEER)),
            events,
            closed: CancellationToken::new(),
        };
        (Arc::new(link), receivers)
    }

    /// Ignores the peer from now on. The frames that are queued for it are still sent, because they
    /// include the certificate from which it learns that its epoch has ended.
    pub fn retire(&self) {
        *self.is_retired.lock() = true;
        self.events.send_input(Input::Connection { peer: self.peer_id, is_connected: false });
        let closed = self.closed.clone();
        tokio::spawn(async move {
            tokio::time::sleep(DRAIN_TIME).await;
            closed.cancel();
        });
    }

    pub fn is_retired(&self) -> bool {
        *self.is_retired.lock()
    }

    /// Whether every channel has a connection.
    pub fn is_connected(&self) -> bool {
        self.is_connected.load(Ordering::Relaxed)
    }

    pub fn is_live_traffic_paused(&self) -> bool {
        self.is_live_traffic_paused.load(Ordering::Relaxed)
    }

    /// Ignores a request that was read from a replaced `source`, because the peer may have restarted
    /// since, and would never withdraw it.
    pub fn handle_pause_request(&self, source: &Arc<PeerSocket>, is_paused: bool) {
        let current = self.channels[Channel::Control as usize].socket.lock();
        if current.as_ref().is_some_and(|socket| Arc::ptr_eq(socket, source)) {
            self.set_live_traffic_paused(is_paused);
        }
    }

    /// A pause also drops the queued batches, which would occupy a slow link for minutes.
    fn set_live_traffic_paused(&self, is_paused: bool) {
        self.is_live_traffic_paused.store(is_paused, Ordering::Relaxed);
        if is_paused && let Some(socket) = self.find_socket(Channel::Payload) {
            socket.clear_queue();
        }
    }

    pub fn get_queued_bytes(&self, channel: Channel) -> Arc<AtomicUsize> {
        self.channels[channel as usize].queued_bytes.clone()
    }

    pub fn find_socket(&self, channel: Channel) -> Option<Arc<PeerSocket>> {
        self.channels[channel as usize].socket.lock().clone()
    }

    /// Without a connection, the frame is lost.
    pub fn send_frame(&self, channel: Channel, frame: Frame) {
        if frame.has_batch() && self.is_removed.load(Ordering::Relaxed) {
            return;
        }
        if let Some(socket) = self.find_socket(channel) {
            socket.queue_frame(frame);
            socket.flush_frames();
        }
    }

    pub fn adopt_connection(&self, channel: Channel, connection: Connection) {
        let _ = self.channels[channel as usize].accepted_connections.try_send(connection);
    }

    pub fn try_start_read(&self) -> Option<OwnedSemaphorePermit> {
        let permit = self.read_permits.clone().try_acquire_owned().ok();
        permit.filter(|_| !self.is_removed.load(Ordering::Relaxed))
    }

    pub fn record_activity(&self, channel: Channel) {
        self.channels[channel as usize].idle_interval_count.store(0, Ordering::Relaxed);
    }

    /// Starts another ping interval. Returns how many have passed since the peer's last frame.
    /// The count restarts while the queue of `channel` is full, because this node then reads no frames.
    pub fn count_idle_interval(&self, channel: Channel) -> u32 {
        let state = &self.channels[channel as usize];
        if state.queued_bytes.load(Ordering::Relaxed) >= MAX_QUEUED_PEER_BYTES {
            self.record_activity(channel);
        }
        state.idle_interval_count.fetch_add(1, Ordering::Relaxed)
    }

    pub fn set_connection(&self, channel: Channel, socket: Option<Arc<PeerSocket>>) {
        let is_retired = self.is_retired.lock();
        let previous =
            std::mem::replace(&mut *self.channels[channel as usize].socket.lock(), socket);
        previous.into_iter().for_each(|socket| socket.shut_down());
        if channel == Channel::Control {
            *self.health_report.lock() = None;
            self.set_live_traffic_paused(false);
            *self.handshake_log.mismatch.lock() = None;
        }
        let is_connected = self.channels.iter().all(|state| state.socket.lock().is_some());
        if self.is_connected.swap(is_connected, Ordering::Relaxed) != is_connected && !*is_retired {
            self.events.send_input(Input::Connection { peer: self.peer_id, is_connected });
        }
    }
}

#[cfg(test)]
mod tests {
    use nuvale_api::tls::{TlsSocket, build_client_config, get_server_name};
    use nuvale_types::fixtures::{build_committee, derive_host_key};
    use tokio::io::BufReader;
    use tokio::net::{TcpListener, TcpStream};
    use tokio_rustls::rustls::ClientConnection;

    use super::*;
    use crate::metrics::Metrics;

    async fn open_socket(link: &Link, listener: &TcpListener) -> Arc<PeerSocket> {
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let config = build_client_config(&derive_host_key(NodeId(1)), link.host_key, &[]);
        let tls = ClientConnection::new(config, get_server_name()).unwrap();
        let socket = TlsSocket::new(BufReader::new(stream), tls).unwrap();
        Arc::new(PeerSocket::new(socket, Arc::new(Metrics::new())))
    }

    #[tokio::test]
    async fn only_the_current_connection_pauses_live_traffic() {
        let committee = build_committee(4, 1);
        let (link, _) = Link::new(&committee.configuration().nodes[0], EventSender::new(drop));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let sockets = [open_socket(&link, &listener).await, open_socket(&link, &listener).await];
        sockets.iter().for_each(|it| link.set_connection(Channel::Control, Some(it.clone())));
        let paused_states = sockets.map(|socket| {
            link.handle_pause_request(&socket, true);
            link.is_live_traffic_paused()
        });
        assert_eq!(paused_states, [false, true]);
    }

    #[test]
    fn idle_intervals_are_not_counted_while_reading_is_paused() {
        let committee = build_committee(4, 1);
        let (link, _) = Link::new(&committee.configuration().nodes[0], EventSender::new(drop));
        let count_intervals = |channel| [(); 3].map(|()| link.count_idle_interval(channel));
        let queued_bytes = link.get_queued_bytes(Channel::Control);

        queued_bytes.store(MAX_QUEUED_PEER_BYTES, Ordering::Relaxed);
        assert_eq!(count_intervals(Channel::Control), [0, 0, 0]);
        assert_eq!(count_intervals(Channel::Payload), [0, 1, 2]);

        queued_bytes.store(MAX_QUEUED_PEER_BYTES - 1, Ordering::Relaxed);
        assert_eq!(count_intervals(Channel::Control), [1, 2, 3]);
    }
}
