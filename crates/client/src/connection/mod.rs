//! Mutual TLS connections: per client and node a lazy one for gRPC and one for framed reads, and
//! one per framed `Append` call.

mod read_channel;
mod receive_meter;

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use hyper_util::rt::TokioIo;
use nuvale_api::framing::{
    FRAMED_APPEND_PROTOCOL, FRAMED_READ_PROTOCOL, GRPC_PROTOCOL, enable_keepalive,
};
use nuvale_api::no_signal::NoSignalStream;
use nuvale_api::proto::ledger_client::LedgerClient;
use nuvale_api::resolver::connect_to_name;
use nuvale_api::{MAX_MESSAGE_BYTES, tls};
use nuvale_types::{Committee, NodeId, NodeIdentity, PublicKey};
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tonic::transport::{Channel, Endpoint};

use self::read_channel::ReadChannel;
use self::receive_meter::ReceiveMeter;
pub(crate) use self::receive_meter::SilenceTimer;
use crate::{NodeError, Signer};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Keeps firewalls from dropping the connection of an idle writer.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(30);
/// A whole page of a read arrives without a window update.
const STREAM_WINDOW_BYTES: u32 = 8 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 32 << 20;
const MAX_FRAME_BYTES: u32 = 1 << 20;
/// A client's further `Append` calls share its gRPC connections.
const MAX_FRAMED_CALLS: usize = 8;
/// Each has a connection to `max_faulty + 1` nodes, which counts against the key's share there, as its appends do.
const MAX_SUBSCRIPTIONS: usize = 2;
/// A caller that keeps asking a quorum keeps its read channels.
const MIN_IDLE_DURATION: Duration = Duration::from_millis(250);
/// Rustls reads 4 KiB at a time. The buffer turns that into fewer system calls.
const SOCKET_BUFFER_BYTES: usize = 16 << 10;

pub(crate) type Rpc = LedgerClient<Channel>;

pub(crate) type Connection = TlsStream<BufReader<NoSignalStream>>;

pub(crate) struct ConnectionPool {
    framed_call_permits: Arc<Semaphore>,
    subscription_permits: Arc<Semaphore>,
    /// Held by the task that closes idle read channels.
    cleanup_permit: Arc<Semaphore>,
    connections: Mutex<HashMap<NodeId, (NodeIdentity, Rpc, SilenceTimer)>>,
    /// The nodes to which writers have made gRPC calls. Later writers must share those connections.
    grpc_append_nodes: Mutex<HashSet<NodeId>>,
    read_channels: Mutex<HashMap<NodeId, PooledChannel>>,
    replacement_times: Mutex<HashMap<NodeId, Instant>>,
    meters: Mutex<HashMap<NodeId, ReceiveMeter>>,
}

struct PooledChannel {
    node: NodeIdentity,
    /// Each request in progress holds a clone.
    channel: Arc<ReadChannel>,
    used_at: Instant,
    timer: SilenceTimer,
}

impl PooledChannel {
    fn is_idle(&self, now: Instant) -> bool {
        Arc::strong_count(&self.channel) == 1 && now >= self.used_at + MIN_IDLE_DURATION
    }
}

impl Default for ConnectionPool {
    fn default() -> Self {
        Self {
            framed_call_permits: Arc::new(Semaphore::new(MAX_FRAMED_CALLS)),
            subscription_permits: Arc::new(Semaphore::new(MAX_SUBSCRIPTIONS)),
            cleanup_permit: Arc::new(Semaphore::new(1)),
            connections: Mutex::default(),
            grpc_append_nodes: Mutex::default(),
            read_channels: Mutex::default(),
            replacement_times: Mutex::default(),
            meters: Mutex::default(),
        }
    }
}

impl ConnectionPool {
    /// Returns `None` if the call must use gRPC. The permit must live as long as the connection. The call outlives
    /// the pooled gRPC connection and must not keep it open, so it gets a lazy one of its own.
    pub async fn connect_for_append(
        &self,
        node_id: NodeId,
        committee: &Committee,
        key: &Signer,
    ) -> Result<Option<(Connection, OwnedSemaphorePermit, Rpc)>, NodeError> {
        if let Ok(permit) = self.framed_call_permits.clone().try_acquire_owned()
            && let Some(node) = committee.find_node(node_id)
            && let Some(connection) = connect_framed(node, key, FRAMED_APPEND_PROTOCOL).await?
        {
            let rpc = build_connection(node, key, self.get_meter(node_id), SilenceTimer::default());
            return Ok(Some((connection, permit, rpc)));
        }
        self.grpc_append_nodes.lock().insert(node_id);
        Ok(None)
    }

    pub fn try_acquire_subscription_permit(&self) -> Option<OwnedSemaphorePermit> {
        self.subscription_permits.clone().try_acquire_owned().ok()
    }

    pub fn try_acquire_cleanup_permit(&self) -> Option<OwnedSemaphorePermit> {
        self.cleanup_permit.clone().try_acquire_owned().ok()
    }

    pub fn get_meter(&self, node_id: NodeId) -> ReceiveMeter {
        self.meters.lock().entry(node_id).or_default().clone()
    }

    /// Whether a long response of any node has been arriving in the last `duration`.
    pub fn has_received_within(&self, duration: Duration) -> bool {
        self.meters.lock().values().any(|meter| meter.has_received_within(duration))
    }

    /// Replaces the connection if an epoch has changed the node's address or key.
    pub fn get_connection(&self, node: &NodeIdentity, key: &Signer) -> (Rpc, SilenceTimer) {
        let mut connections = self.connections.lock();
        match connections.get(&node.id) {
            Some((identity, rpc, timer)) if identity == node => (rpc.clone(), timer.clone()),
            _ => {
                let timer = SilenceTimer::default();
                let rpc = build_connection(node, key, self.get_meter(node.id), timer.clone());
                connections.insert(node.id, (node.clone(), rpc.clone(), timer.clone()));
                (rpc, timer)
            }
        }
    }

    /// Like [`ConnectionPool::get_connection`], and also replaces a channel that has failed.
    ///
    /// Above `kept_count` channels, it closes the one that has been idle longest. Otherwise probes and
    /// failovers would leave each client of a process connected to every node.
    pub fn get_read_channel(
        &self,
        node: &NodeIdentity,
        key: &Signer,
        kept_count: usize,
    ) -> (Arc<ReadChannel>, SilenceTimer) {
        let (mut channels, now) = (self.read_channels.lock(), Instant::now());
        let channel = match channels.get_mut(&node.id) {
            Some(pooled) if pooled.node == *node && !pooled.channel.has_failed() => {
                pooled.used_at = now;
                (pooled.channel.clone(), pooled.timer.clone())
            }
            _ => {
                let connect = connect_framed(node, key, FRAMED_READ_PROTOCOL);
                let connect = tokio::time::timeout(CONNECT_TIMEOUT, connect);
                let (meter, timer) = (self.get_meter(node.id), SilenceTimer::default());
                let stream_timer = timer.clone();
                let channel = Arc::new(ReadChannel::open(async {
                    let connection = connect.await.unwrap_or(Err(NodeError::Timeout))?;
                    Ok(connection.map(|connection| meter.wrap_stream(connection, stream_timer)))
                }));
                channels.insert(
                    node.id,
                    PooledChannel {
                        node: node.clone(),
                        channel: channel.clone(),
                        used_at: now,
                        timer: timer.clone(),
                    },
                );
                (channel, timer)
            }
        };
        if channels.len() > kept_count {
            close_idle_channel(&mut channels, now);
        }
        channel
    }

    /// Also closes the gRPC connections to their nodes. Returns whether at most `kept_count` channels remain,
    /// and then closes all gRPC connections that writers do not share.
    pub fn close_idle_channels(&self, kept_count: usize) -> bool {
        let (mut channels, now) = (self.read_channels.lock(), Instant::now());
        while channels.len() > kept_count && close_idle_channel(&mut channels, now) {}
        let is_complete = channels.len() <= kept_count;
        let append_nodes = self.grpc_append_nodes.lock();
        self.connections.lock().retain(|node_id, _| {
            channels.contains_key(node_id) && (!is_complete || append_nodes.contains(node_id))
        });
        is_complete
    }

    /// A gRPC connection can outlive the node's read channel.
    pub fn may_be_connected(&self, node_id: NodeId) -> bool {
        let has_channel = self.read_channels.lock().contains_key(&node_id);
        has_channel || self.connections.lock().contains_key(&node_id)
    }

    pub fn list_read_channel_nodes(&self) -> Vec<NodeId> {
        self.read_channels.lock().keys().copied().collect()
    }

    /// A channel with a request in progress stays open.
    pub fn close_read_channels_unless(&self, is_kept: impl Fn(NodeId) -> bool) {
        let mut channels = self.read_channels.lock();
        channels.retain(|id, pooled| is_kept(*id) || Arc::strong_count(&pooled.channel) > 1);
    }

    /// Discards the connection at most once per `min_interval`, so that concurrent requests share the next.
    pub fn replace_silent_connection(&self, node_id: NodeId, min_interval: Duration) {
        let mut times = self.replacement_times.lock();
        if times.get(&node_id).is_none_or(|time| time.elapsed() >= min_interval) {
            times.insert(node_id, Instant::now());
            self.discard_connection(node_id);
        }
    }

    /// Discards each of the node's connections that has itself received nothing for `max_silence`.
    pub fn discard_silent_connections(&self, node_id: NodeId, max_silence: Duration) {
        let is_kept = |id, timer: &SilenceTimer| id != node_id || !timer.has_reached(max_silence);
        self.connections.lock().retain(|id, (.., timer)| is_kept(*id, timer));
        self.read_channels.lock().retain(|id, pooled| is_kept(*id, &pooled.timer));
    }

    /// Closes each read channel once its requests have ended. That stops the responses to cancelled ones.
    pub fn discard_read_channels(&self) {
        self.read_channels.lock().clear();
    }

    /// Makes the next request connect again. Calls in progress continue.
    pub fn discard_connection(&self, node_id: NodeId) {
        self.connections.lock().remove(&node_id);
        self.read_channels.lock().remove(&node_id);
    }
}

/// Closes the channel that has been idle longest, and returns whether there was one.
fn close_idle_channel(channels: &mut HashMap<NodeId, PooledChannel>, now: Instant) -> bool {
    let idle = channels.values().filter(|pooled| pooled.is_idle(now));
    let node_id = idle.min_by_key(|pooled| pooled.used_at).map(|pooled| pooled.node.id);
    node_id.and_then(|node_id| channels.remove(&node_id)).is_some()
}

/// The connection is not pooled, so a slow reader delays no other request.
pub(crate) async fn connect_for_subscription(
    node: &NodeIdentity,
    key: &Signer,
) -> Result<Connection, NodeError> {
    let connection = connect_framed(node, key, FRAMED_READ_PROTOCOL).await?;
    connection.ok_or_else(|| NodeError::Unavailable("it serves reads only through gRPC".into()))
}

/// Resolves to `None` if the node lacks `protocol`.
fn connect_framed(
    node: &NodeIdentity,
    key: &Signer,
    protocol: &'static [u8],
) -> impl Future<Output = Result<Option<Connection>, NodeError>> + use<> {
    let (node, key) = (node.clone(), key.clone());
    async move {
        let connection =
            connect_tls(&node.client_address, node.host_key, &key, &[protocol, GRPC_PROTOCOL])
                .await?;
        Ok((connection.get_ref().1.alpn_protocol() == Some(protocol)).then_some(connection))
    }
}

fn build_connection(
    node: &NodeIdentity,
    key: &Signer,
    meter: ReceiveMeter,
    timer: SilenceTimer,
) -> Rpc {
    let (node, key) = (Arc::new(node.clone()), key.clone());
    let connector = tower::service_fn(move |_| {
        let (node, key, meter, timer) = (node.clone(), key.clone(), meter.clone(), timer.clone());
        async move {
            let stream =
                connect_tls(&node.client_address, node.host_key, &key, &[GRPC_PROTOCOL]).await;
            stream.map(|stream| TokioIo::new(meter.wrap_stream(stream, timer)))
        }
    });
    // The connector ignores the URI, which only sets the `:authority` of requests.
    let channel = Endpoint::from_static("http://nuvale")
        .connect_timeout(CONNECT_TIMEOUT)
        .http2_keep_alive_interval(KEEP_ALIVE_INTERVAL)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES)
        .connect_with_connector_lazy(connector);
    LedgerClient::new(channel)
        .max_decoding_message_size(MAX_MESSAGE_BYTES)
        .max_encoding_message_size(MAX_MESSAGE_BYTES)
}

async fn connect_tls(
    address: &str,
    host_key: PublicKey,
    key: &Signer,
    alpn: &[&[u8]],
) -> Result<Connection, NodeError> {
    let certificate =
        key.get_certificate().await.map_err(|error| NodeError::Connection(error.to_string()))?;
    let connector =
        TlsConnector::from(tls::build_certified_client_config(certificate, host_key, alpn));
    let connect = connect_to_name(address, |address| run_handshake(address, &connector));
    connect.await.map_err(|error| describe_connect_error(address, &error))
}

async fn run_handshake(address: SocketAddr, connector: &TlsConnector) -> io::Result<Connection> {
    let stream = TcpStream::connect(address).await?;
    stream.set_nodelay(true)?;
    enable_keepalive(&stream)?;
    let stream = BufReader::with_capacity(SOCKET_BUFFER_BYTES, NoSignalStream(stream));
    let mut stream = connector.connect(tls::get_server_name(), stream).await?;
    // In TLS 1.3 the server checks the client's key after the client's handshake has ended. Its
    // first record is either the alert, its HTTP/2 settings or an empty framed response.
    stream.fill_buf().await?;
    Ok(stream)
}

fn describe_connect_error(address: &str, error: &io::Error) -> NodeError {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(rustls::Error::AlertReceived(rustls::AlertDescription::AccessDenied)) => {
            NodeError::Refused("the key is not registered in the ledger's configuration".into())
        }
        Some(rustls::Error::InvalidCertificate(_)) => NodeError::Connection(format!(
            "{address} does not have the configured host_key: is cluster.epochs.json out of date, \
             or is cluster.toml of another ledger?"
        )),
        _ => NodeError::Connection(format!("{address}: {error}")),
    }
}

#[cfg(test)]
mod tests {
    use nuvale_types::MemberId;
    use nuvale_types::fixtures::{build_configuration, derive_member_key};

    use super::*;

    #[tokio::test]
    async fn only_idle_read_channels_above_the_kept_count_are_closed() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut nodes = build_configuration(4, 1).nodes;
        nodes
            .iter_mut()
            .for_each(|node| node.client_address = listener.local_addr().unwrap().to_string());
        let (pool, key) = (ConnectionPool::default(), derive_member_key(MemberId(0)).into());
        let get_channel = |index: usize| pool.get_read_channel(&nodes[index], &key, 3);
        let _busy = get_channel(0);
        for index in [1, 2, 3, 3] {
            tokio::time::sleep(MIN_IDLE_DURATION).await;
            get_channel(index);
        }
        let is_open = [0, 1, 2, 3].map(|id| pool.read_channels.lock().contains_key(&NodeId(id)));
        assert_eq!(is_open, [true, false, true, true]);
    }
}
