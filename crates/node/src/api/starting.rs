//! Answers `GetStatus` during a long start, so that `nuvale status` shows its progress.

use std::sync::Arc;

use bytes::{BufMut, Bytes, BytesMut};
use futures::StreamExt;
use h2::server::SendResponse;
use http::header::CONTENT_TYPE;
use http::{HeaderMap, Response};
use nuvale_api::framing::{GRPC_PROTOCOL, encode_frame};
use nuvale_api::proto::GetStatusResponse;
use nuvale_api::tls::build_server_config;
use nuvale_types::{Committee, NodeId, PublicKey, SigningKey};
use tokio::net::TcpListener;
use tonic::Status;
use tonic::metadata::GRPC_CONTENT_TYPE;

use super::admin::build_health_status;
use crate::health::SharedHealth;
use crate::listener::{accept_connections, accept_tls};
use crate::threads::DedicatedRuntime;

const GET_STATUS_PATH: &str = "/nuvale.v1.Ledger/GetStatus";
const MAX_CONNECTIONS: usize = 32;
const MAX_CALLS_PER_CONNECTION: u32 = 16;
const SOCKET_BUFFER_BYTES: usize = 4 << 10;

/// Each connection counts as a handshake, so it ends with that timeout or with this future.
pub async fn serve_start_status(
    listener: TcpListener,
    node_id: NodeId,
    host_key: SigningKey,
    committee: Arc<Committee>,
    health: SharedHealth,
) -> anyhow::Result<()> {
    let is_allowed = Arc::new(move |key: &PublicKey| committee.find_role(key).is_some());
    let tls = build_server_config(&host_key, is_allowed, &[GRPC_PROTOCOL]);
    let serve_connection = move |socket| {
        let (tls, health) = (tls.clone(), health.clone());
        async move {
            let (_, stream) = accept_tls(tls, socket, SOCKET_BUFFER_BYTES).await.ok()?;
            let mut builder = h2::server::Builder::new();
            builder.max_concurrent_streams(MAX_CALLS_PER_CONNECTION);
            let mut connection = builder.handshake(stream).await.ok()?;
            while let Ok((request, mut responder)) = connection.accept().await? {
                if request.uri().path() == GET_STATUS_PATH {
                    send_status(responder, &build_health_status(node_id, &health)).ok()?;
                } else {
                    let refusal = Status::unavailable("the node is starting");
                    responder.send_response(refusal.into_http(), true).ok()?;
                }
                connection.graceful_shutdown();
            }
            Some(())
        }
    };
    let runtime = DedicatedRuntime::start("start-status", 1)?;
    accept_connections(listener, MAX_CONNECTIONS, runtime, serve_connection).collect::<()>().await;
    Ok(())
}

fn send_status(
    mut responder: SendResponse<Bytes>,
    status: &GetStatusResponse,
) -> Result<(), Status> {
    let (mut head, mut body, mut trailers) = (Response::new(()), BytesMut::new(), HeaderMap::new());
    head.headers_mut().insert(CONTENT_TYPE, GRPC_CONTENT_TYPE);
    body.put_u8(0);
    encode_frame(status, &mut body)?;
    Status::ok("").add_header(&mut trailers)?;
    let mut stream = responder.send_response(head, false)?;
    stream.send_data(body.freeze(), false)?;
    Ok(stream.send_trailers(trailers)?)
}
