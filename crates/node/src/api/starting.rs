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
    // `committee` may be outdated, and a client takes a failed handshake for proof that its key is unknown.
    let tls = build_server_config(&host_key, Arc::new(|_: &PublicKey| true), &[GRPC_PROTOCOL]);
    let serve_connection = move |socket| {
        let (tls, health, committee) = (tls.clone(), health.clone(), committee.clone());
        async move {
            let (key, stream) = accept_tls(tls, socket, SOCKET_BUFFER_BYTES).await.ok()?;
            committee.find_role(&key)?;
            let mut builder = h2::server::Builder::new();
            builder.max_concurrent_streams(MAX_CALLS_PER_CONNECTION);
            builder.max_header_list_size(super::grpc::MAX_HEADER_BYTES);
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

#[cfg(test)]
mod tests {
    use nuvale_api::tls::{build_client_config, get_server_name};
    use nuvale_types::MemberId;
    use nuvale_types::fixtures::{build_committee, derive_host_key, derive_member_key};
    use tokio::io::AsyncReadExt;
    use tokio::net::TcpStream;
    use tokio_rustls::TlsConnector;

    use super::*;

    #[tokio::test]
    async fn an_unknown_key_is_disconnected_without_an_alert() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (host_key, key) = (derive_host_key(NodeId(0)), derive_member_key(MemberId(9)));
        let config = build_client_config(&key, host_key.public_key(), &[GRPC_PROTOCOL]);
        let committee = Arc::new(build_committee(4, 1));
        tokio::spawn(serve_start_status(
            listener,
            NodeId(0),
            host_key,
            committee,
            SharedHealth::default(),
        ));
        let mut stream =
            TlsConnector::from(config).connect(get_server_name(), socket).await.unwrap();
        let error = stream.read_u8().await.unwrap_err();
        assert_ne!(error.kind(), std::io::ErrorKind::InvalidData, "{error}");
    }
}
