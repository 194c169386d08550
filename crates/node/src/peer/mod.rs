//! One mutually authenticated TLS connection to each other node of the current epoch.

mod connection;
mod early_batches;
mod frame;
mod inbound;
mod link;
mod outbox;
mod topology;

use std::pin::pin;
use std::sync::Arc;

use futures::{FutureExt, StreamExt};
use nuvale_api::tls::build_server_config;
use nuvale_types::PublicKey;
use tokio::net::TcpListener;

pub use self::connection::Connector;
use self::frame::ALPN_PROTOCOL;
pub use self::frame::{Frame, RepairBlock};
pub use self::inbound::{Inbound, RepairHandler};
use self::link::SOCKET_BUFFER_BYTES;
pub use self::topology::Peers;
use crate::listener::{accept_connections, accept_tls};
use crate::threads::DedicatedRuntime;

/// Keeps the links in step with the configuration, and hands them the connections that peers open.
pub async fn run_peers(
    connector: Connector,
    listener: TcpListener,
    max_handshakes: usize,
    handshake_runtime: DedicatedRuntime,
) {
    let connector = Arc::new(connector);
    let (peers, mut membership) = (&connector.inbound.peers, connector.inbound.membership.clone());
    let is_allowed = {
        let peers = peers.clone();
        Arc::new(move |key: &PublicKey| peers.find_link(key).is_some())
    };
    let tls = build_server_config(&connector.host_key, is_allowed, &[ALPN_PROTOCOL]);
    let mut connections =
        pin!(accept_connections(listener, max_handshakes, handshake_runtime, move |socket| {
            accept_tls(tls.clone(), socket, SOCKET_BUFFER_BYTES).map(Result::ok)
        }));
    loop {
        peers.apply_committee(
            &membership.get_newest_committee(),
            membership.node_id,
            connector.settings.tuning.relay_batches,
            |identity| connector.start_link(identity),
        );
        let accept = async {
            while let Some((host_key, stream)) = connections.next().await {
                if let Some(link) = peers.find_link(&host_key) {
                    link.adopt_connection(stream.into());
                }
            }
        };
        tokio::select! {
            biased;
            () = membership.wait_for_epoch_change() => {}
            () = accept => unreachable!("the listener never ends"),
        }
    }
}
