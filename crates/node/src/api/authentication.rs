//! The TLS handshake of the client port.
//!
//! gRPC libraries report a failed handshake as `UNAVAILABLE`, which their callers retry. A revoked key therefore
//! passes the handshake for gRPC and gets `PERMISSION_DENIED`. Its connection reaches no method, and stays
//! within the limits for unauthenticated ones.

use std::sync::Arc;

use bytes::Bytes;
use nuvale_api::framing::{FRAMED_APPEND_PROTOCOL, FRAMED_READ_PROTOCOL, GRPC_PROTOCOL};
use nuvale_api::tls::build_server_config;
use nuvale_types::{PublicKey, SigningKey};
use rustls::ServerConfig;
use rustls::server::ClientHello;
use tokio_rustls::server::TlsStream;
use tonic::Status;

use super::{SOCKET_BUFFER_BYTES, ServedLedger};
use crate::listener::{AcceptedSocket, BufferedSocket, accept_selected_tls};
use crate::membership::Membership;

const MAX_REFUSED_CALLS: u32 = 128;
const MAX_HEADER_BYTES: u32 = 16 << 10;

pub struct Authenticator {
    membership: Membership,
    framed_config: Arc<ServerConfig>,
    grpc_config: Arc<ServerConfig>,
}

impl Authenticator {
    pub fn new(served: Arc<ServedLedger>, host_key: &SigningKey) -> Self {
        let membership = served.membership.clone();
        // A retired node learns no later key. It closes the connection without the alert that clients take for final.
        let is_accepted = move |key: &PublicKey| {
            membership.get_committee().is_key_listed(key) || membership.is_retired()
        };
        let protocols = [FRAMED_APPEND_PROTOCOL, FRAMED_READ_PROTOCOL, GRPC_PROTOCOL];
        let framed_config =
            build_server_config(host_key, Arc::new(is_accepted.clone()), &protocols);
        let membership = served.membership.clone();
        let is_known = move |key: &PublicKey| is_accepted(key) || was_client_key(&served, key);
        let grpc_config = build_server_config(host_key, Arc::new(is_known), &[GRPC_PROTOCOL]);
        Self { membership, framed_config, grpc_config }
    }

    /// Returns the connection if the configuration lists its key.
    pub async fn authenticate_client(
        self: Arc<Self>,
        socket: AcceptedSocket,
    ) -> Option<(PublicKey, TlsStream<BufferedSocket>)> {
        let select_config = |hello: ClientHello<'_>| match hello
            .alpn()
            .into_iter()
            .flatten()
            .any(is_framed_protocol)
        {
            true => self.framed_config.clone(),
            false => self.grpc_config.clone(),
        };
        let progress = socket.progress.clone();
        let (key, stream) =
            accept_selected_tls(select_config, socket, SOCKET_BUFFER_BYTES).await.ok()?;
        if self.membership.get_committee().is_key_listed(&key) {
            return Some((key, stream));
        }
        if self.membership.is_retired()
            || stream.get_ref().1.alpn_protocol().is_some_and(is_framed_protocol)
        {
            return None;
        }
        progress.await_finish(Box::pin(refuse_calls(stream))).await.ok();
        None
    }
}

fn is_framed_protocol(protocol: &[u8]) -> bool {
    [FRAMED_APPEND_PROTOCOL, FRAMED_READ_PROTOCOL].contains(&protocol)
}

fn was_client_key(served: &ServedLedger, key: &PublicKey) -> bool {
    served.ledger.get_epochs().contains_client_key(key)
}

async fn refuse_calls(stream: TlsStream<BufferedSocket>) -> Result<(), h2::Error> {
    let mut builder = h2::server::Builder::new();
    builder.max_concurrent_streams(MAX_REFUSED_CALLS).max_header_list_size(MAX_HEADER_BYTES);
    let mut connection = builder.handshake::<_, Bytes>(stream).await?;
    while let Some((_, mut responder)) = connection.accept().await.transpose()? {
        let refusal =
            Status::permission_denied("the key is not registered: it was revoked or replaced");
        responder.send_response(refusal.into_http(), true)?;
        connection.graceful_shutdown();
    }
    Ok(())
}
