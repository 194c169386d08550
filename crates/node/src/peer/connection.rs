//! The connection to one peer: dials or accepts it, writes to it, and replaces it when it fails.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use nuvale_api::resolver::{connect_to_any, resolve_address};
use nuvale_api::tls::{build_client_config, get_server_name};
use nuvale_flow::limits::{
    DIAL_BACKOFF, HANDSHAKE_TIMEOUT, MAX_IDLE_INTERVALS, PEER_CONNECT_TIMEOUT, PING_INTERVAL,
};
use nuvale_flow::peer::Urgency;
use nuvale_types::{NodeIdentity, SigningKey};
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio_rustls::{TlsConnector, TlsStream};

use super::frame::{ALPN_PROTOCOL, Frame};
use super::inbound::{Inbound, read_frames};
use super::link::{Connection, Link, SOCKET_BUFFER_BYTES};
use crate::listener::buffer_socket;
use crate::metrics::Metrics;
use crate::settings::NodeSettings;

/// What the connections to all peers share.
pub struct Connector {
    pub host_key: SigningKey,
    pub settings: Arc<NodeSettings>,
    pub inbound: Arc<Inbound>,
    pub metrics: Arc<Metrics>,
}

impl Connector {
    pub fn start_link(self: &Arc<Self>, identity: &NodeIdentity) -> Arc<Link> {
        let (accepted_connections, accepted) = mpsc::channel(2);
        let (events, dropped_frames) =
            (self.inbound.events.clone(), self.metrics.dropped_frames.clone());
        let link = Arc::new(Link::new(identity, accepted_connections, events, dropped_frames));
        let (connector, running) = (self.clone(), link.clone());
        tokio::spawn(async move {
            running
                .closed
                .run_until_cancelled(connector.maintain_connection(&running, accepted))
                .await;
            running.set_connection(None);
        });
        link
    }

    /// The node with the higher ID dials: a node that joins later knows the earlier ones.
    async fn maintain_connection(
        self: &Arc<Self>,
        link: &Arc<Link>,
        mut accepted: mpsc::Receiver<Connection>,
    ) {
        let mut replacement = None;
        loop {
            let connection = match replacement.take() {
                Some(connection) => connection,
                None if self.inbound.membership.node_id > link.peer_id => self.dial(link).await,
                None => accepted.recv().await.expect("the link holds the sender"),
            };
            let committee = self.inbound.membership.get_committee();
            let settings = self.settings.derive_consensus_settings(&committee);
            link.set_connection(Some(settings.batch_interval));
            tokio::select! {
                error = self.run_connection(link, connection) => {
                    tracing::info!(peer = %link.peer_id, %error, "lost a peer connection");
                }
                connection = accepted.recv() => replacement = connection,
            }
            link.set_connection(None);
        }
    }

    async fn dial(&self, link: &Link) -> Connection {
        let connector = TlsConnector::from(build_client_config(
            &self.host_key,
            link.host_key,
            &[ALPN_PROTOCOL],
        ));
        let connect = async || -> io::Result<Connection> {
            let committee = self.inbound.membership.get_newest_committee();
            let peer = committee.find_node(link.peer_id).ok_or(io::ErrorKind::NotFound)?;
            let addresses = resolve_address(&peer.peer_address).await?;
            let socket =
                tokio::time::timeout(PEER_CONNECT_TIMEOUT, connect_to_any(&addresses)).await??;
            let handshake =
                connector.connect(get_server_name(), buffer_socket(socket, SOCKET_BUFFER_BYTES)?);
            let mut connection = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await??;
            // In TLS 1.3 the dialer learns only from the first data that its own key was accepted.
            tokio::time::timeout(
                HANDSHAKE_TIMEOUT,
                tokio::io::AsyncBufReadExt::fill_buf(&mut connection),
            )
            .await??;
            Ok(connection.into())
        };
        let mut failure_count = 0u32;
        loop {
            tokio::time::sleep(DIAL_BACKOFF.get_delay(failure_count)).await;
            match connect().await {
                Ok(connection) => return connection,
                Err(error) => {
                    tracing::debug!(peer = %link.peer_id, %error, "cannot connect to a peer")
                }
            }
            failure_count = failure_count.saturating_add(1);
        }
    }

    /// Reading verifies signatures, so it is a task of its own and never delays a write.
    async fn run_connection(
        self: &Arc<Self>,
        link: &Arc<Link>,
        mut connection: Connection,
    ) -> anyhow::Error {
        match &mut connection {
            TlsStream::Client(stream) => {
                stream.get_mut().1.set_buffer_limit(Some(4 * SOCKET_BUFFER_BYTES))
            }
            TlsStream::Server(stream) => {
                stream.get_mut().1.set_buffer_limit(Some(4 * SOCKET_BUFFER_BYTES))
            }
        }
        let (reader, writer) = tokio::io::split(connection);
        link.record_activity();
        let mut tasks = JoinSet::new();
        tasks.spawn(read_frames(self.inbound.clone(), link.clone(), reader));
        tasks.spawn(self.clone().write_frames(link.clone(), writer));
        tasks.spawn(send_pings(link.clone()));
        match tasks.join_next().await.expect("the set has tasks") {
            Ok(Err(error)) => error,
            Err(panic) => panic.into(),
        }
    }

    async fn write_frames(
        self: Arc<Self>,
        link: Arc<Link>,
        mut writer: impl AsyncWrite + Unpin,
    ) -> anyhow::Result<Infallible> {
        let (mut frames, mut buffer) = (Vec::new(), Vec::new());
        loop {
            link.outbox.take_frames(&mut frames).await;
            self.metrics.sent_frames.inc_by(frames.len() as u64);
            frames.drain(..).for_each(|frame| frame.encode_into(&mut buffer));
            self.metrics.sent_bytes.inc_by(buffer.len() as u64);
            self.metrics.socket_writes.inc();
            writer.write_all(&buffer).await?;
            writer.flush().await?;
            buffer.clear();
            buffer.shrink_to(4 * SOCKET_BUFFER_BYTES);
        }
    }
}

/// Fails when the peer has been idle for too long.
async fn send_pings(link: Arc<Link>) -> anyhow::Result<Infallible> {
    while link.count_idle_interval() < MAX_IDLE_INTERVALS {
        link.push_frame(Frame::Ping, Urgency::Immediate);
        tokio::time::sleep(PING_INTERVAL).await;
    }
    anyhow::bail!("the peer sent nothing for {:?}", MAX_IDLE_INTERVALS * PING_INTERVAL)
}
