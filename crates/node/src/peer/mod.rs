//! The mutually authenticated TLS connections to each other node of the current epoch: one for each
//! `nuvale_flow::peer::Channel`.

mod connection;
mod epoch_proofs;
mod frame;
mod hello;
mod inbound;
mod inline_readers;
mod link;
mod origin_tag;
mod reader;
mod readers;
mod requested_pages;
mod socket;
#[cfg(test)]
mod tests;
mod topology;

use std::pin::pin;
use std::sync::Arc;

use futures::StreamExt;
use nuvale_api::tls::build_server_config;
use nuvale_flow::peer::Channel;
use nuvale_storage::Ledger;
use nuvale_types::{LedgerId, PublicKey};
use rustls::ServerConfig;
use tokio::net::TcpListener;

pub use self::connection::Connector;
pub use self::frame::Frame;
use self::hello::{ALPN_PROTOCOL, HandshakeLog, read_hello, write_hello};
pub use self::inbound::{Inbound, JoinHandler};
pub use self::inline_readers::InlineReaders;
use self::link::SOCKET_BUFFER_BYTES;
pub use self::reader::{OpenConnection, QueuePermit, Reader, ReaderMailbox};
pub use self::readers::{PeerInputs, PeerReaders};
pub use self::requested_pages::RequestedPages;
pub use self::topology::Peers;
use crate::listener::{AcceptedSocket, accept_connections, accept_tls};
use crate::membership::Membership;
use crate::security::{Event, SecurityRecorder, Source, report_key_check};
use crate::threads::DedicatedRuntime;

/// Keeps the links in step with the configuration, and hands them the connections that peers open.
pub async fn run_peers(
    connector: Arc<Connector>,
    ledger: Arc<Ledger>,
    listener: TcpListener,
    max_handshakes: usize,
    handshake_runtime: DedicatedRuntime,
) {
    let (peers, mut membership) = (&connector.inbound.peers, connector.inbound.membership.clone());
    let is_allowed = {
        let peers = peers.clone();
        Arc::new(move |key: &PublicKey| report_key_check(key, peers.find_link(key).is_some()))
    };
    let acceptor = Arc::new(Acceptor {
        tls: build_server_config(
            &connector.host_key,
            is_allowed,
            &[epoch_proofs::ALPN_PROTOCOL, ALPN_PROTOCOL],
        ),
        ledger_id: membership.get_committee().ledger_id(),
        peers: peers.clone(),
        membership: membership.clone(),
        ledger,
        security: connector.inbound.security.clone(),
        log: HandshakeLog::default(),
    });
    let handshake = move |socket| acceptor.clone().accept_connection(socket);
    let connections = accept_connections(listener, max_handshakes, handshake_runtime, handshake);
    let mut accept = pin!(connections.collect::<()>());
    loop {
        let (committee, node_id) = (membership.get_newest_committee(), membership.node_id);
        if !membership.is_listed_in(&committee) {
            tracing::warn!(epoch = %committee.epoch(), "the newest epoch does not list this node's keys");
        }
        let relay_batches = connector.settings.tuning.relay_batches;
        let linked_nodes = membership.list_linked_nodes();
        peers.apply_committee(&committee, &linked_nodes, node_id, relay_batches, |identity| {
            connector.start_link(identity)
        });
        tokio::select! {
            biased;
            () = membership.wait_for_epoch_change() => {}
            () = &mut accept => unreachable!("the listener never ends"),
        }
    }
}

struct Acceptor {
    tls: Arc<ServerConfig>,
    ledger_id: LedgerId,
    peers: Arc<Peers>,
    membership: Membership,
    ledger: Arc<Ledger>,
    security: Arc<SecurityRecorder>,
    /// For connections that prove no listed key.
    log: HandshakeLog,
}

impl Acceptor {
    async fn accept_connection(self: Arc<Self>, socket: AcceptedSocket) -> Option<()> {
        let address = socket.stream.peer_addr().ok()?;
        let handshake = accept_tls(self.tls.clone(), socket, SOCKET_BUFFER_BYTES);
        let accepted = self.security.observe_handshake("peer", Some(address.ip()), handshake).await;
        let (key, mut stream) =
            accepted.map_err(|error| self.log.log_error(address, &error.into())).ok()?;
        let link = self.peers.find_link(&key)?;
        let source = Source { key, address: Some(address.ip()) };
        self.security.record_event(&source, Event::Connected { port: "peer" });
        if stream.get_ref().1.alpn_protocol() == Some(epoch_proofs::ALPN_PROTOCOL) {
            let epochs = self.membership.select_newest_epochs(&self.ledger.get_epochs());
            return epoch_proofs::serve_epoch_proof(stream, epochs).await.ok();
        }
        let hello = read_hello(&mut stream, self.ledger_id).await;
        let channel = *hello.as_ref().unwrap_or(&Channel::Control);
        let answer = write_hello(&mut stream, self.ledger_id, channel).await;
        hello.map_err(|error| link.handshake_log.log_error(link.peer_id, &error)).ok()?;
        answer.ok().map(|()| link.adopt_connection(channel, stream.into()))
    }
}
