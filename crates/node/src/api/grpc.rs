//! Serves gRPC on one HTTP/2 connection.
//!
//! Tonic routes and decodes the unary calls. Its server is not used, because that buffers requests and
//! responses where they cannot be charged to the caller.

use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::Poll;

use bytes::{BufMut, Bytes, BytesMut};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use h2::server::{Builder, SendResponse};
use h2::{RecvStream, SendStream};
use http::header::CONTENT_TYPE;
use http::{HeaderMap, Request, Response};
use http_body_util::{BodyExt, Full};
use nuvale_api::framing::encode_frame;
use nuvale_api::proto::AppendResponse;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tonic::Status;
use tonic::body::Body;
use tonic::metadata::GRPC_CONTENT_TYPE;
use tower::{Service, ServiceExt};

use super::append::start_append;
use super::call::{Call, ServedLedger};
use super::connection::{Caller, ClientConnection};
use super::grpc_requests::{GrpcRequests, PREFIX_BYTES};
use super::idle::IdleTimer;
use super::message::{TRANSFER_TIMEOUT, charge_response, decode_append_request};
use super::read_budget::ReadBudget;
use crate::ingress::Ingress;

const APPEND_PATH: &str = "/nuvale.v1.Ledger/Append";
/// What a client may have sent that no call has asked for.
const CALL_WINDOW_BYTES: u32 = 512 << 10;
const CONNECTION_WINDOW_BYTES: u32 = 4 << 20;
const MAX_CALLS_PER_CONNECTION: u32 = 2048;
/// A `HEADERS` and an `RST_STREAM` frame.
const MIN_CANCELLED_CALL_BYTES: usize = 9 + 13;
/// HTTP/2 does not count a cancelled call against [`MAX_CALLS_PER_CONNECTION`], so a stall of the node can
/// queue any number. The library ends the connection if it holds more than that limit, and so reads only
/// this much until all calls are accepted. Its buffer may hold as much again.
const READ_BUDGET_BYTES: usize = MAX_CALLS_PER_CONNECTION as usize * MIN_CANCELLED_CALL_BYTES / 2;
pub(super) const MAX_HEADER_BYTES: u32 = 8 << 10;
/// What a connection's HTTP/2 buffers and each of its calls are charged.
const HTTP2_COST_BYTES: usize = 48 << 10;
const CALL_COST_BYTES: usize = 8 << 10;

/// The tonic service of the unary methods.
pub trait UnaryService:
    Service<Request<Full<Bytes>>, Response = Response<Body>, Error = Infallible, Future: Send>
    + Clone
    + Send
    + Sync
    + 'static
{
}

impl<S> UnaryService for S where
    S: Service<Request<Full<Bytes>>, Response = Response<Body>, Error = Infallible, Future: Send>
        + Clone
        + Send
        + Sync
        + 'static
{
}

pub struct GrpcServer<S> {
    pub unary: S,
    pub served: Arc<ServedLedger>,
    pub ingress: Arc<Ingress>,
}

impl<S: UnaryService> GrpcServer<S> {
    /// Ends with the connection, or when the caller cannot be charged for another call. Either
    /// cancels the calls in progress.
    pub async fn serve_connection(
        self: Arc<Self>,
        connection: ClientConnection,
    ) -> anyhow::Result<()> {
        let (caller, is_write_blocked) =
            (connection.caller.clone(), connection.is_write_blocked.clone());
        let mut charge = caller.sessions.try_charge(HTTP2_COST_BYTES)?;
        let read_budget = ReadBudget::new(READ_BUDGET_BYTES);
        let handshake = Builder::new()
            .initial_window_size(CALL_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_concurrent_streams(MAX_CALLS_PER_CONNECTION)
            .max_pending_accept_reset_streams(MAX_CALLS_PER_CONNECTION as usize)
            .max_header_list_size(MAX_HEADER_BYTES)
            .handshake(read_budget.limit_stream(connection));
        let mut connection = tokio::time::timeout(TRANSFER_TIMEOUT, handshake).await??;
        let (mut idle_timer, mut is_closing) = (IdleTimer::new(), false);
        // A call that has ended occupies memory until its last frame is written.
        let (mut calls, mut unwritten_call_count) = (JoinSet::new(), 0);
        poll_fn(|task| {
            loop {
                while let Poll::Ready(Some(_)) = calls.poll_join_next(task) {
                    unwritten_call_count += 1;
                }
                let accepted = connection.poll_accept(task)?;
                if accepted.is_pending() {
                    read_budget.refill();
                }
                if !is_write_blocked.load(Ordering::Relaxed) {
                    unwritten_call_count = 0;
                }
                let call_count = calls.len() + unwritten_call_count;
                charge.try_resize(HTTP2_COST_BYTES + call_count * CALL_COST_BYTES)?;
                if call_count > 0 || accepted.is_ready() {
                    idle_timer.record_activity();
                } else if idle_timer.poll_expiration(task, &caller.sessions) {
                    // GOAWAY loses no call that is on its way. A client that ignores it is disconnected.
                    if std::mem::replace(&mut is_closing, true) {
                        return Poll::Ready(Ok(()));
                    }
                    connection.graceful_shutdown();
                    continue;
                }
                let Some((request, mut responder)) = std::task::ready!(accepted) else {
                    return Poll::Ready(Ok(()));
                };
                if responder.poll_reset(task).is_pending() {
                    calls.spawn(self.clone().serve_call(caller.clone(), request, responder));
                }
            }
        })
        .await
    }

    async fn serve_call(
        self: Arc<Self>,
        caller: Arc<Caller>,
        request: Request<RecvStream>,
        mut responder: SendResponse<Bytes>,
    ) {
        let result = match request.uri().path() {
            APPEND_PATH => self.serve_append(caller, request.into_body(), &mut responder).await,
            _ => self.serve_unary(caller, request, &mut responder).await,
        };
        if let Err(status) = result {
            // This fails if the response has begun. Dropping the responder then resets the call.
            let _ = responder.send_response(status.into_http(), true);
        }
    }

    async fn serve_unary(
        &self,
        caller: Arc<Caller>,
        request: Request<RecvStream>,
        responder: &mut SendResponse<Bytes>,
    ) -> Result<(), Status> {
        self.served.check_key_is_listed(&caller)?;
        let (mut parts, body) = request.into_parts();
        parts.extensions.insert(caller.clone());
        let mut requests = GrpcRequests::new(body, &caller.requests);
        let message = poll_fn(|task| requests.poll_message(task)).await?;
        let (message, charge) =
            message.ok_or_else(|| Status::internal("the request has no message"))?;
        // The charge stands for the decoded request while the method runs.
        let handling = self.unary.clone().oneshot(Request::from_parts(parts, Full::new(message)));
        let Ok(response) = tokio::select! {
            biased;
            response = handling => response,
            _ = poll_fn(|task| responder.poll_reset(task)) => return Ok(()),
            status = watch_requests(|task| requests.buffer_received_data(task)) => return Err(status),
        };
        drop((charge, requests));
        let (parts, body) = response.into_parts();
        let body = body.collect().await?;
        let Some(trailers) = body.trailers().cloned() else {
            return Ok(responder.send_response(Response::from_parts(parts, ()), true).map(drop)?);
        };
        let (content, released) = charge_response(body.to_bytes(), &caller.responses)?;
        let mut stream = responder.send_response(Response::from_parts(parts, ()), false)?;
        stream.send_data(content, false)?;
        stream.send_trailers(trailers)?;
        wait_until_written(&mut stream, released).await
    }

    async fn serve_append(
        &self,
        caller: Arc<Caller>,
        body: RecvStream,
        responder: &mut SendResponse<Bytes>,
    ) -> Result<(), Status> {
        let call = Call::start_for_caller(&self.served, caller.clone())?;
        let buffered = Arc::new(Mutex::new(GrpcRequests::new(body, &caller.requests)));
        let source = buffered.clone();
        let requests = futures::stream::poll_fn(move |task| {
            source.lock().poll_message(task).map(Result::transpose)
        })
        .and_then(async |(message, charge)| {
            decode_append_request(message.slice(PREFIX_BYTES..), charge)
        });
        // This also notices a reset or a full budget while the call reads no request.
        let watch = || watch_requests(|task| buffered.lock().buffer_received_data(task));
        let responses = tokio::select! {
            biased;
            responses = start_append(call, self.ingress.clone(), requests.boxed()) => responses?,
            status = watch() => return Err(status),
        };
        let mut head = Response::new(());
        head.headers_mut().insert(CONTENT_TYPE, GRPC_CONTENT_TYPE);
        let mut stream = responder.send_response(head, false)?;
        let status = tokio::select! {
            biased;
            result = send_responses(&mut stream, responses, &caller) => result.err().unwrap_or(Status::ok("")),
            status = watch() => status,
        };
        let mut trailers = HeaderMap::new();
        status.add_header(&mut trailers)?;
        Ok(stream.send_trailers(trailers)?)
    }
}

/// Calls `buffer_data` each time that the task runs, until it fails.
fn watch_requests(
    mut buffer_data: impl FnMut(&mut std::task::Context<'_>) -> Result<(), Status>,
) -> impl Future<Output = Status> {
    poll_fn(move |task| buffer_data(task).err().map_or(Poll::Pending, Poll::Ready))
}

/// Takes the next response only once the previous one is written.
async fn send_responses(
    stream: &mut SendStream<Bytes>,
    mut responses: BoxStream<'static, Result<AppendResponse, Status>>,
    caller: &Caller,
) -> Result<(), Status> {
    loop {
        let response = tokio::select! {
            biased;
            response = responses.try_next() => response?,
            _ = poll_fn(|task| stream.poll_reset(task)) => None,
        };
        let Some(response) = response else { return Ok(()) };
        let mut buffer = BytesMut::new();
        buffer.put_u8(0);
        encode_frame(&response, &mut buffer)?;
        drop(response);
        let (content, released) = charge_response(buffer.freeze(), &caller.responses)?;
        stream.send_data(content, false)?;
        wait_until_written(stream, released).await?;
    }
}

/// Resets the call, which discards the response, if the client does not read it in time.
async fn wait_until_written(
    stream: &mut SendStream<Bytes>,
    released: oneshot::Receiver<()>,
) -> Result<(), Status> {
    tokio::time::timeout(TRANSFER_TIMEOUT, released).await.map(drop).map_err(|_| {
        stream.send_reset(h2::Reason::CANCEL);
        Status::cancelled("the client did not read a response")
    })
}
