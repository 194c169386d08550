//! The gRPC API of `proto/nuvale/v1/ledger.proto`.

mod admin;
mod append;
mod call;
mod connection;
mod framed;
mod framed_reads;
mod read;
mod read_pool;

use std::convert::Infallible;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use nuvale_api::framing::{FRAMED_APPEND_PROTOCOL, FRAMED_READ_PROTOCOL, GRPC_PROTOCOL};
use nuvale_api::proto::ledger_server::{Ledger, LedgerServer};
use nuvale_api::proto::*;
use nuvale_api::tls::build_server_config;
use nuvale_types::{PublicKey, SigningKey};
use tokio::net::TcpListener;
use tonic::{Request, Response, Status, Streaming};

pub use self::admin::Admin;
use self::call::Call;
pub use self::call::ServedLedger;
use self::connection::{ConnectionTable, MAX_REQUEST_BYTES};
use self::framed_reads::FramedReadThreads;
pub use self::read_pool::ReadPool;
use crate::ingress::Ingress;
use crate::listener::accept_connections;

/// What a client may have sent that the node has not read, per call and per connection.
const WINDOW_BYTES: u32 = 2 << 20;
const MAX_HTTP2_FRAME_BYTES: u32 = 256 << 10;
const MAX_CALLS_PER_CONNECTION: u32 = 2048;
const SOCKET_BUFFER_BYTES: usize = 16 << 10;
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(30);

pub async fn serve_clients(
    service: Service,
    host_key: SigningKey,
    listener: TcpListener,
) -> anyhow::Result<()> {
    let (served, ingress) = (service.served.clone(), service.ingress.clone());
    let membership = served.membership.clone();
    let is_allowed = Arc::new(move |key: &PublicKey| membership.get_committee().is_key_listed(key));
    let protocols = [FRAMED_APPEND_PROTOCOL, FRAMED_READ_PROTOCOL, GRPC_PROTOCOL];
    let tls = build_server_config(&host_key, is_allowed, &protocols);
    let mut read_threads = FramedReadThreads::start(&served)?;
    let mut table = ConnectionTable::new();
    let service = LedgerServer::new(service).max_decoding_message_size(MAX_REQUEST_BYTES);
    let select_grpc = move |(key, stream)| {
        let connection = table.admit(key, stream)?;
        if connection.get_protocol() == Some(FRAMED_APPEND_PROTOCOL) {
            tokio::spawn(framed::serve_framed_append(served.clone(), ingress.clone(), connection));
            return None;
        }
        if connection.get_protocol() == Some(FRAMED_READ_PROTOCOL) {
            read_threads.add_connection(connection);
            return None;
        }
        Some(Ok::<_, Infallible>(connection))
    };
    let connections =
        accept_connections(listener, tls, SOCKET_BUFFER_BYTES).map(select_grpc).filter_map(ready);
    tonic::transport::Server::builder()
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(2 * WINDOW_BYTES)
        .max_frame_size(MAX_HTTP2_FRAME_BYTES)
        .max_concurrent_streams(MAX_CALLS_PER_CONNECTION)
        .http2_keepalive_interval(Some(KEEPALIVE_INTERVAL))
        .serve_with_incoming(service, connections)
        .await?;
    Ok(())
}

pub struct Service {
    pub served: Arc<ServedLedger>,
    pub ingress: Arc<Ingress>,
    pub admin: Admin,
}

type Reply<T> = Result<Response<T>, Status>;

#[tonic::async_trait]
impl Ledger for Service {
    type AppendStream = BoxStream<'static, Result<AppendResponse, Status>>;

    async fn append(
        &self,
        request: Request<Streaming<AppendRequest>>,
    ) -> Reply<Self::AppendStream> {
        let call = Call::start(&self.served, &request)?;
        Ok(Response::new(
            append::start_append(call, self.ingress.clone(), request.into_inner().boxed()).await?,
        ))
    }

    async fn read(&self, request: Request<ReadRequest>) -> Reply<ReadResponse> {
        let call = Call::start(&self.served, &request)?;
        Ok(Response::new(read::read(call, request.into_inner()).await?))
    }

    async fn read_stream(&self, request: Request<ReadStreamRequest>) -> Reply<ReadStreamResponse> {
        let call = Call::start(&self.served, &request)?;
        Ok(Response::new(read::read_stream(call, request.into_inner()).await?))
    }

    async fn list_streams(
        &self,
        request: Request<ListStreamsRequest>,
    ) -> Reply<ListStreamsResponse> {
        let call = Call::start(&self.served, &request)?;
        Ok(Response::new(read::list_streams(call, request.into_inner()).await?))
    }

    async fn get_consistency_proof(
        &self,
        request: Request<GetConsistencyProofRequest>,
    ) -> Reply<GetProofResponse> {
        let call = Call::start(&self.served, &request)?;
        Ok(Response::new(read::get_consistency_proof(call, request.into_inner()).await?))
    }

    async fn get_inclusion_proof(
        &self,
        request: Request<GetInclusionProofRequest>,
    ) -> Reply<GetProofResponse> {
        let call = Call::start(&self.served, &request)?;
        Ok(Response::new(read::get_inclusion_proof(call, request.into_inner()).await?))
    }

    async fn read_blocks(&self, request: Request<ReadBlocksRequest>) -> Reply<ReadBlocksResponse> {
        let call = Call::start(&self.served, &request)?;
        Ok(Response::new(read::read_blocks(call, request.into_inner()).await?))
    }

    async fn get_epoch_proofs(
        &self,
        request: Request<GetEpochProofsRequest>,
    ) -> Reply<GetEpochProofsResponse> {
        // The proofs verify by themselves, and lead a client away from a retired node.
        call::authorize_client_or_node(&self.served, &request)?;
        Ok(Response::new(admin::get_epoch_proofs(&self.served, request.into_inner())))
    }

    async fn get_evidence(
        &self,
        request: Request<GetEvidenceRequest>,
    ) -> Reply<GetEvidenceResponse> {
        let _call = Call::start(&self.served, &request)?;
        Ok(Response::new(self.admin.get_evidence()))
    }

    async fn submit_evidence(
        &self,
        request: Request<SubmitEvidenceRequest>,
    ) -> Reply<SubmitEvidenceResponse> {
        let call = Call::start(&self.served, &request)?;
        Ok(Response::new(self.admin.submit_evidence(&call, request.get_ref())?))
    }

    async fn get_status(&self, request: Request<GetStatusRequest>) -> Reply<GetStatusResponse> {
        let call = Call::start_in_any_state(&self.served, &request)?;
        Ok(Response::new(self.admin.get_status(&call)))
    }

    async fn change_configuration(
        &self,
        request: Request<ChangeConfigurationRequest>,
    ) -> Reply<ChangeConfigurationResponse> {
        let call = Call::start(&self.served, &request)?;
        Ok(Response::new(self.admin.change_configuration(&call, request.get_ref())?))
    }

    async fn set_fault(&self, request: Request<SetFaultRequest>) -> Reply<SetFaultResponse> {
        let call = Call::start_in_any_state(&self.served, &request)?;
        Ok(Response::new(self.admin.set_fault(call, request.into_inner()).await?))
    }
}
