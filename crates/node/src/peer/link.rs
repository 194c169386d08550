//! The state that this node keeps for one peer. It outlasts the connections to that peer.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use nuvale_consensus::Input;
use nuvale_flow::limits::MAX_READS_PER_PEER;
use nuvale_flow::peer::Urgency;
use nuvale_types::{NodeId, NodeIdentity, PublicKey};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio_rustls::TlsStream;
use tokio_util::sync::CancellationToken;

use super::early_batches::EarlyBatches;
use super::frame::Frame;
use super::outbox::Outbox;
use crate::events::EventSender;
use crate::listener::BufferedSocket;

pub const SOCKET_BUFFER_BYTES: usize = 128 << 10;
/// How long a retired link keeps writing.
const DRAIN_TIME: Duration = Duration::from_secs(1);

pub type Connection = TlsStream<BufferedSocket>;

pub struct Link {
    pub peer_id: NodeId,
    pub host_key: PublicKey,
    pub early_batches: Mutex<EarlyBatches>,
    /// Held while the replica is told about the connection, so that no input follows that of `retire`.
    is_retired: Mutex<bool>,
    pub outbox: Outbox,
    accepted_connections: mpsc::Sender<Connection>,
    idle_interval_count: AtomicU32,
    read_permits: Arc<Semaphore>,
    dropped_frames: Counter,
    events: EventSender,
    /// Cancelled when a retired link has drained.
    pub closed: CancellationToken,
}

impl Link {
    pub fn new(
        identity: &NodeIdentity,
        accepted_connections: mpsc::Sender<Connection>,
        events: EventSender,
        dropped_frames: Counter,
    ) -> Self {
        Self {
            peer_id: identity.id,
            host_key: identity.host_key,
            early_batches: Mutex::default(),
            is_retired: Mutex::new(false),
            outbox: Outbox::new(),
            accepted_connections,
            idle_interval_count: AtomicU32::new(0),
            read_permits: Arc::new(Semaphore::new(MAX_READS_PER_PEER)),
            dropped_frames,
            events,
            closed: CancellationToken::new(),
        }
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

    pub fn is_connected(&self) -> bool {
        self.outbox.is_open()
    }

    pub fn push_frame(&self, frame: Frame, urgency: Urgency) {
        if self.outbox.push_frame(frame, urgency).is_err() {
            self.dropped_frames.inc();
        }
    }

    pub fn adopt_connection(&self, connection: Connection) {
        let _ = self.accepted_connections.try_send(connection);
    }

    pub fn try_start_read(&self) -> Option<OwnedSemaphorePermit> {
        self.read_permits.clone().try_acquire_owned().ok()
    }

    pub fn record_activity(&self) {
        self.idle_interval_count.store(0, Ordering::Relaxed);
    }

    /// Starts another ping interval. Returns how many have passed since the peer's last frame.
    pub fn count_idle_interval(&self) -> u32 {
        self.idle_interval_count.fetch_add(1, Ordering::Relaxed)
    }

    /// `batch_interval` is set while there is a connection.
    pub fn set_connection(&self, batch_interval: Option<Duration>) {
        let is_connected = batch_interval.is_some();
        let is_retired = self.is_retired.lock();
        if is_connected != self.is_connected() {
            self.outbox.reset_queue(batch_interval);
            if !*is_retired {
                self.events.send_input(Input::Connection { peer: self.peer_id, is_connected });
            }
        }
    }
}
