//! The gRPC API of `proto/nuvale/v1/ledger.proto`.

mod admin;
mod append;
mod authentication;
mod call;
mod challenge;
mod commit_proofs;
mod connection;
mod entry_counts;
mod envelopes;
mod evidence;
mod framed;
mod framed_reads;
mod grpc;
mod grpc_requests;
mod idle;
mod intake;
mod keys;
mod message;
mod read;
mod read_budget;
mod read_pool;
mod starting;
mod times;
mod turn_requests;

use std::pin::pin;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::BoxStream;
use nuvale_api::event_loop::Mailbox;
use nuvale_api::framing::{FRAMED_APPEND_PROTOCOL, FRAMED_READ_PROTOCOL};
use nuvale_api::proto::ledger_server::{Ledger, LedgerServer};
use nuvale_api::proto::*;
use nuvale_types::SigningKey;
use tokio::net::TcpListener;
use tonic::{Request, Response, Status, Streaming};

pub use self::admin::Admin;
use self::authentication::Authenticator;
use self::call::Call;
pub use self::call::ServedLedger;
pub use self::connection::ConnectionTable;
pub use self::framed::IntakeMessage;
use self::framed::serve_framed_append;
use self::framed_reads::{serve_framed_reads, start_read_threads};
use self::grpc::GrpcServer;
pub use self::intake::Intake;
use self::message::MAX_REQUEST_BYTES;
pub use self::read_pool::ReadPool;
pub use self::starting::serve_start_status;
pub use self::times::BlockRequester;
use crate::ingress::Ingress;
use crate::listener::accept_connections;
use crate::security::Event;
use crate::threads::DedicatedRuntime;

const SOCKET_BUFFER_BYTES: usize = 16 << 10;

/// What accepts and admits clients' connections.
pub struct ClientPort {
    pub listener: TcpListener,
    pub host_key: SigningKey,
    pub max_handshakes: usize,
    pub handshake_runtime: DedicatedRuntime,
    pub intake: Mailbox<IntakeMessage>,
    pub table: ConnectionTable,
}

pub async fn serve_clients(service: Service, port: ClientPort) -> anyhow::Result<()> {
    let ClientPort { listener, host_key, max_handshakes, handshake_runtime, intake, mut table } =
        port;
    let (served, ingress) = (service.served.clone(), service.ingress.clone());
    let authenticator = Arc::new(Authenticator::new(served.clone(), &host_key));
    let read_threads = start_read_threads()?;
    let handshake = move |socket| authenticator.clone().authenticate_client(socket);
    let mut connections =
        pin!(accept_connections(listener, max_handshakes, handshake_runtime, handshake));
    let unary = LedgerServer::new(service).max_decoding_message_size(MAX_REQUEST_BYTES);
    let grpc = Arc::new(GrpcServer { unary, served: served.clone(), ingress: ingress.clone() });
    while let Some((source, stream)) = connections.next().await {
        let Some(connection) = table.admit(source, stream) else { continue };
        served.security.record_event(&source, Event::Connected { port: "client" });
        if connection.get_protocol() == Some(FRAMED_APPEND_PROTOCOL) {
            tokio::spawn(serve_framed_append(
                served.clone(),
                ingress.clone(),
                intake.clone(),
                connection,
            ));
        } else if connection.get_protocol() == Some(FRAMED_READ_PROTOCOL) {
            read_threads.select_runtime().spawn(serve_framed_reads(served.clone(), connection));
        } else {
            tokio::spawn(grpc.clone().serve_connection(connection));
        }
    }
    Ok(())
}

pub struct Service {
    pub served: Arc<ServedLedger>,
    pub ingress: Arc<Ingress>,
    pub admin: Admin,
    pub block_requester: BlockRequester,
    pub host_key: SigningKey,
}

type Reply<T> = Result<Response<T>, Status>;

#[tonic::async_trait]
impl Ledger for Service {
    type AppendStream = BoxStream<'static, Result<AppendResponse, Status>>;

    async fn append(&self, _: Request<Streaming<AppendRequest>>) -> Reply<Self::AppendStream> {
        unreachable!("GrpcServer serves this method without tonic")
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

    async fn select_entries(
        &self,
        request: Request<SelectEntriesRequest>,
    ) -> Reply<SelectEntriesResponse> {
        let call = Call::start(&self.served, &request)?;
        Ok(Response::new(envelopes::select_entries(call, request.into_inner()).await?))
    }

    async fn find_keys(&self, request: Request<FindKeysRequest>) -> Reply<FindKeysResponse> {
        let call = Call::start(&self.served, &request)?;
        Ok(Response::new(keys::find_keys(call, request.into_inner()).await?))
    }

    async fn look_up_keys(&self, request: Request<LookUpKeysRequest>) -> Reply<LookUpKeysResponse> {
        let call = Call::start(&self.served, &request)?;
        Ok(Response::new(keys::look_up_keys(call, request.into_inner()).await?))
    }

    async fn find_positions(
        &self,
        request: Request<FindPositionsRequest>,
    ) -> Reply<FindPositionsResponse> {
        let call = Call::start(&self.served, &request)?;
        Ok(Response::new(
            times::find_positions(call, &self.block_requester, request.into_inner()).await?,
        ))
    }

    async fn get_block_times(
        &self,
        request: Request<GetBlockTimesRequest>,
    ) -> Reply<GetBlockTimesResponse> {
        let call = Call::start(&self.served, &request)?;
        let request = request.into_inner();
        Ok(Response::new(times::get_block_times(call, &self.block_requester, request).await?))
    }

    async fn list_prepared_headers(
        &self,
        request: Request<ListPreparedHeadersRequest>,
    ) -> Reply<ListPreparedHeadersResponse> {
        let call = Call::start(&self.served, &request)?;
        Ok(Response::new(times::list_prepared_headers(call, request.into_inner()).await?))
    }

    async fn get_cutoff(&self, request: Request<GetCutoffRequest>) -> Reply<GetCutoffResponse> {
        let call = Call::start(&self.served, &request)?;
        let (requester, request) = (&self.block_requester, request.into_inner());
        Ok(Response::new(times::get_cutoff(call, requester, &self.host_key, request).await?))
    }

    async fn get_entry_counts(
        &self,
        request: Request<GetEntryCountsRequest>,
    ) -> Reply<GetEntryCountsResponse> {
        let call = Call::start(&self.served, &request)?;
        Ok(Response::new(
            entry_counts::get_entry_counts(call, &self.host_key, request.into_inner()).await?,
        ))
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
        // Any listed key gets them: they verify by themselves, and lead a client away from a retired node.
        admin::get_epoch_proofs(&self.served, request.into_inner()).map(Response::new)
    }

    async fn get_evidence(
        &self,
        request: Request<GetEvidenceRequest>,
    ) -> Reply<GetEvidenceResponse> {
        let _call: Call = Call::start(&self.served, &request)?;
        self.admin.get_evidence(request.get_ref()).map(Response::new)
    }

    async fn read_headers(
        &self,
        request: Request<ReadHeadersRequest>,
    ) -> Reply<ReadHeadersResponse> {
        let call = Call::start(&self.served, &request)?;
        Ok(Response::new(evidence::read_headers(call, request.into_inner()).await?))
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
        if request.get_ref().awaits_commit {
            let call = Call::start(&self.served, &request)?;
            times::wait_for_next_commit(&call, &self.block_requester).await?;
        }
        let mut status = self.admin.get_status(&call).await;
        if let nonce @ [_, ..] = &request.get_ref().commit_nonce[..] {
            let call = Call::start(&self.served, &request)?;
            status.commit_proof =
                self.block_requester.prove_commit(&call, &self.host_key, nonce).await?;
        }
        if let Some(max_stream_id) = request.get_ref().max_keyed_stream_id {
            let call = Call::start(&self.served, &request)?;
            let stream_id = admin::find_free_keyed_streams(&call, max_stream_id).await?;
            status.free_keyed_stream_id = Some(stream_id);
        }
        Ok(Response::new(status))
    }

    async fn change_configuration(
        &self,
        request: Request<ChangeConfigurationRequest>,
    ) -> Reply<ChangeConfigurationResponse> {
        let call = Call::start(&self.served, &request)?;
        self.block_requester.request_first_commit(&call);
        Ok(Response::new(self.admin.change_configuration(&call, request.get_ref())?))
    }

    async fn challenge_history(
        &self,
        request: Request<ChallengeHistoryRequest>,
    ) -> Reply<ChallengeHistoryResponse> {
        let call = Call::start(&self.served, &request)?;
        Ok(Response::new(
            self.admin.copy_verifiers.answer_challenge(call, request.into_inner()).await?,
        ))
    }

    async fn set_fault(&self, request: Request<SetFaultRequest>) -> Reply<SetFaultResponse> {
        let call = Call::start_in_any_state(&self.served, &request)?;
        Ok(Response::new(self.admin.set_fault(call, request.into_inner()).await?))
    }
}
