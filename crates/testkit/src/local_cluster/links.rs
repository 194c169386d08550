//! A TCP proxy that partitions, delays and throttles the links between the nodes of a local cluster.
//!
//! Each node has one link, which all of its peer connections share. Clients do not pass through it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use nuvale_api::link_proxy::parse_preamble;
use nuvale_types::NodeId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpSocket, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

const THREAD_COUNT: usize = 4;
/// Small, so that a node soon notices that its link is slow.
const SOCKET_BUFFER_BYTES: u32 = 256 << 10;
const MAX_PREAMBLE_BYTES: u64 = 512;
const MIN_PACKET_BYTES: f64 = 1500.0;
const MAX_PACKET_BYTES: usize = 64 << 10;
/// A packet occupies a throttled link for about this long, so its connections take short turns.
const PACKET_TIME: Duration = Duration::from_millis(1);
/// How far ahead a connection may reserve a link. It exceeds the resolution of the timer.
const MAX_QUEUE_TIME: Duration = Duration::from_millis(5);
/// Per connection and direction. It covers 250 MB/s at a delay of 250 ms.
const MAX_PACKETS_IN_FLIGHT: usize = 1024;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkShape {
    /// Added to everything that the node sends.
    pub delay: Duration,
    /// In each direction. `None` is unlimited.
    pub bytes_per_second: Option<f64>,
}

#[derive(Default)]
struct Link {
    shape: LinkShape,
    outbound_idle_at: Option<Instant>,
    inbound_idle_at: Option<Instant>,
    received_bytes: u64,
}

#[derive(Default)]
struct Network {
    links: Mutex<BTreeMap<NodeId, Link>>,
    /// The nodes on one side of the partition.
    separated_ids: watch::Sender<BTreeSet<NodeId>>,
}

/// Dropping it closes every connection.
pub struct LinkProxy {
    address: SocketAddr,
    network: Arc<Network>,
    runtime: Option<Runtime>,
}

impl LinkProxy {
    pub fn start() -> io::Result<Self> {
        let mut builder = Builder::new_multi_thread();
        let runtime =
            builder.thread_name("link-proxy").worker_threads(THREAD_COUNT).enable_all().build()?;
        let _context = runtime.enter();
        let socket = create_socket(Ipv4Addr::LOCALHOST.into())?;
        socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
        let listener = socket.listen(1024)?;
        let (address, network) = (listener.local_addr()?, Arc::new(Network::default()));
        let shared_network = network.clone();
        runtime.spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(shared_network.clone().serve_connection(stream));
            }
        });
        Ok(Self { address, network, runtime: Some(runtime) })
    }

    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Separates `node_ids` from the other nodes. An empty list ends the partition. Connections stay
    /// open and their bytes wait, as they do while TCP retransmits lost packets.
    pub fn set_partition(&self, node_ids: &[NodeId]) {
        self.network.separated_ids.send_replace(node_ids.iter().copied().collect());
    }

    pub fn set_shape(&self, node_id: NodeId, shape: LinkShape) {
        self.network.links.lock().entry(node_id).or_default().shape = shape;
    }

    /// Ends the partition, and restores the full speed of every link.
    pub fn restore_links(&self) {
        self.set_partition(&[]);
        self.network.links.lock().values_mut().for_each(|link| link.shape = LinkShape::default());
    }

    /// What the node's link has carried toward it.
    pub fn get_received_bytes(&self, node_id: NodeId) -> u64 {
        self.network.links.lock().get(&node_id).map_or(0, |link| link.received_bytes)
    }
}

impl Drop for LinkProxy {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

fn create_socket(address: std::net::IpAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    socket.set_nodelay(true)?;
    Ok(socket)
}

impl Network {
    async fn serve_connection(self: Arc<Self>, mut dialer: TcpStream) -> io::Result<()> {
        let (dialer_reader, dialer_writer) = dialer.split();
        let (mut dialer_reader, mut preamble) = (BufReader::new(dialer_reader), String::new());
        (&mut dialer_reader).take(MAX_PREAMBLE_BYTES).read_line(&mut preamble).await?;
        let (node_id, peer_id, address) =
            parse_preamble(&preamble).ok_or(io::ErrorKind::InvalidData)?;
        // The proxy serves a local cluster, and must not relay to other machines.
        let address = (tokio::net::lookup_host(address).await?)
            .find(|address| address.ip().is_loopback())
            .ok_or(io::ErrorKind::AddrNotAvailable)?;
        self.wait_until_reachable(node_id, peer_id).await;
        let mut peer = create_socket(address.ip())?.connect(address).await?;
        let (peer_reader, peer_writer) = peer.split();
        tokio::try_join!(
            self.forward_bytes(node_id, dialer_reader, peer_id, peer_writer),
            self.forward_bytes(peer_id, peer_reader, node_id, dialer_writer),
        )
        .map(drop)
    }

    async fn forward_bytes(
        &self,
        sender_id: NodeId,
        mut reader: impl AsyncRead + Unpin,
        recipient_id: NodeId,
        mut writer: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let (departures, mut arrivals) = mpsc::channel(MAX_PACKETS_IN_FLIGHT);
        let send = async move {
            let mut buffer = vec![0; MAX_PACKET_BYTES];
            loop {
                let packet_bytes = self.get_packet_bytes([sender_id, recipient_id]);
                // A reset travels like an orderly close.
                let Ok(length @ 1..) = reader.read(&mut buffer[..packet_bytes]).await else {
                    return Ok(());
                };
                self.wait_until_reachable(sender_id, recipient_id).await;
                // The shape may have changed during the read.
                for bytes in
                    buffer[..length].chunks(self.get_packet_bytes([sender_id, recipient_id]))
                {
                    let (carried_at, delay) =
                        self.reserve_links(sender_id, recipient_id, bytes.len());
                    let packet = (carried_at + delay, bytes.to_vec());
                    departures.send(packet).await.map_err(io::Error::other)?;
                    wait_until(carried_at - MAX_QUEUE_TIME).await;
                }
            }
        };
        let deliver = async {
            while let Some((arrives_at, bytes)) = arrivals.recv().await {
                wait_until(arrives_at).await;
                writer.write_all(&bytes).await?;
            }
            self.wait_until_reachable(sender_id, recipient_id).await;
            writer.shutdown().await
        };
        tokio::try_join!(send, deliver).map(drop)
    }

    async fn wait_until_reachable(&self, node_id: NodeId, peer_id: NodeId) {
        let is_reachable = |ids: &BTreeSet<_>| ids.contains(&node_id) == ids.contains(&peer_id);
        self.separated_ids.subscribe().wait_for(is_reachable).await.expect("self has the sender");
    }

    fn get_packet_bytes(&self, node_ids: [NodeId; 2]) -> usize {
        let links = self.links.lock();
        let rates = node_ids.iter().filter_map(|id| links.get(id)?.shape.bytes_per_second);
        let lengths = rates.map(|rate| (rate * PACKET_TIME.as_secs_f64()).max(MIN_PACKET_BYTES));
        lengths.fold(MAX_PACKET_BYTES, |minimum, length| minimum.min(length as usize))
    }

    /// Queues `length` bytes on both links. Returns when both have carried them, and the delay.
    fn reserve_links(
        &self,
        sender_id: NodeId,
        recipient_id: NodeId,
        length: usize,
    ) -> (Instant, Duration) {
        let (mut links, now) = (self.links.lock(), Instant::now());
        let reserve = |idle_at: &mut Option<Instant>, shape: LinkShape| {
            let Some(rate) = shape.bytes_per_second else { return now };
            let start = idle_at.map_or(now, |time| time.max(now));
            *idle_at.insert(start + Duration::from_secs_f64(length as f64 / rate))
        };
        let sender = links.entry(sender_id).or_default();
        let (sent_at, delay) =
            (reserve(&mut sender.outbound_idle_at, sender.shape), sender.shape.delay);
        let recipient = links.entry(recipient_id).or_default();
        recipient.received_bytes += length as u64;
        (sent_at.max(reserve(&mut recipient.inbound_idle_at, recipient.shape)), delay)
    }
}

/// The timer would round a time that has just passed up to its next tick.
async fn wait_until(time: Instant) {
    if time > Instant::now() {
        sleep_until(time).await;
    }
}
