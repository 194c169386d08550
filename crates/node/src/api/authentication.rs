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
use crate::security::{Event, Source, report_key_check};

const MAX_REFUSED_CALLS: u32 = 128;
const MAX_HEADER_BYTES: u32 = 16 << 10;

pub struct Authenticator {
    served: Arc<ServedLedger>,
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
        let build_config = |accepts_former_keys: bool, protocols: &[&[u8]]| {
            let (is_accepted, key_holders) = (is_accepted.clone(), served.key_holders.clone());
            let check_key = move |key: &PublicKey| {
                let is_allowed = is_accepted(key)
                    || accepts_former_keys && key_holders.was_client_key(key.as_bytes());
                report_key_check(key, is_allowed)
            };
            build_server_config(host_key, Arc::new(check_key), protocols)
        };
        let (framed_config, grpc_config) =
            (build_config(false, &protocols), build_config(true, &[GRPC_PROTOCOL]));
        Self { served, framed_config, grpc_config }
    }

    /// Returns the connection if the configuration lists its key.
    pub async fn authenticate_client(
        self: Arc<Self>,
        socket: AcceptedSocket,
    ) -> Option<(Source, TlsStream<BufferedSocket>)> {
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
        let address = socket.stream.peer_addr().ok().map(|address| address.ip());
        let handshake = accept_selected_tls(select_config, socket, SOCKET_BUFFER_BYTES);
        let (key, stream) =
            self.served.security.observe_handshake("client", address, handshake).await.ok()?;
        let (source, membership) = (Source { key, address }, &self.served.membership);
        if membership.get_committee().is_key_listed(&key) {
            return Some((source, stream));
        }
        if membership.is_retired()
            || stream.get_ref().1.alpn_protocol().is_some_and(is_framed_protocol)
        {
            return None;
        }
        self.served.security.record_event(
            &source,
            Event::from_refusal("the key was revoked, replaced or suspended"),
        );
        progress.await_finish(Box::pin(refuse_calls(stream))).await.ok();
        None
    }
}

fn is_framed_protocol(protocol: &[u8]) -> bool {
    [FRAMED_APPEND_PROTOCOL, FRAMED_READ_PROTOCOL].contains(&protocol)
}

async fn refuse_calls(stream: TlsStream<BufferedSocket>) -> Result<(), h2::Error> {
    let mut builder = h2::server::Builder::new();
    builder.max_concurrent_streams(MAX_REFUSED_CALLS).max_header_list_size(MAX_HEADER_BYTES);
    let mut connection = builder.handshake::<_, Bytes>(stream).await?;
    while let Some((_, mut responder)) = connection.accept().await.transpose()? {
        let refusal = Status::permission_denied(
            "the key is not registered: it was revoked, replaced or suspended",
        );
        responder.send_response(refusal.into_http(), true)?;
        connection.graceful_shutdown();
    }
    Ok(())
}
