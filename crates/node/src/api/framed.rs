//! One `Append` call on a connection without HTTP/2.
//!
//! A task starts and ends the call. In between, the append thread reads it, and the thread that has a
//! reply writes it. Only a reply whose proof needs the disk goes through the task.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::{BufMut, Bytes, BytesMut};
use nuvale_api::event_loop::{Mailbox, Registry, Token};
use nuvale_api::framing::encode_frame;
use nuvale_api::proto::{AppendRequest, AppendResponse, FramedAppendResponse};
use nuvale_api::tls::{FrameBuffer, TlsSocket};
use nuvale_flow::CallId;
use nuvale_stages::Reply;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::time::timeout;
use tonic::Status;

use super::append::{Prover, StartedCall, start_call};
use super::call::{Call, ServedLedger};
use super::connection::{Caller, ClientConnection};
use super::message::{
    TRANSFER_TIMEOUT, build_transfer_timeout_status, check_request_length, decode_append_request,
};
use crate::budget::{Account, Charge};
use crate::ingress::{Ingress, ReplySink};

/// How often a call that has ended checks whether its client has taken the last responses.
const DRAIN_CHECK_INTERVAL: Duration = Duration::from_millis(50);

pub enum IntakeMessage {
    AddCall {
        call_id: CallId,
        call: Arc<FramedCall>,
        first_submissions: Vec<Bytes>,
    },
    /// Its submissions no longer wait for credit.
    ResumeCall(CallId),
    /// Its task has written a reply.
    ReadCall(CallId),
    RemoveCall(CallId),
    /// The stage's wake time has become earlier.
    Wake,
}

struct Output {
    socket: TlsSocket,
    /// Of the responses that the socket has not accepted.
    charge: Charge,
}

impl Output {
    /// `new_bytes` were queued since the last flush.
    fn flush_responses(&mut self, new_bytes: usize) -> Result<(), Status> {
        self.socket.flush_bytes()?;
        let queued_bytes =
            if self.socket.has_queued_bytes() { self.charge.get_amount() + new_bytes } else { 0 };
        Ok(self.charge.try_resize(queued_bytes)?)
    }
}

pub struct FramedCall {
    prover: Prover,
    caller: Arc<Caller>,
    output: Mutex<Output>,
    intake: Mailbox<IntakeMessage>,
    task: mpsc::UnboundedSender<Result<Reply, Status>>,
    /// The replies that the task has not written yet. Later ones follow them.
    deferred_count: AtomicUsize,
    _charges: [Charge; 2],
}

impl FramedCall {
    pub fn register(&self, registry: &Registry, token: Token) {
        let result = self.output.lock().socket.register(registry, token);
        result.unwrap_or_else(|error| self.fail_call(error.into()));
    }

    /// Returns false if responses are waiting for the client or the disk, which bounds their memory.
    pub fn try_read_into(&self, frames: &mut FrameBuffer, max_bytes: usize) -> io::Result<bool> {
        let socket = &mut self.output.lock().socket;
        if socket.has_queued_bytes() || self.has_deferred_replies() {
            Ok(false)
        } else {
            socket.read_into(frames, max_bytes).map(|()| true)
        }
    }

    fn has_deferred_replies(&self) -> bool {
        self.deferred_count.load(Ordering::Acquire) > 0
    }

    pub fn try_reserve_request(&self, length: usize) -> Option<Charge> {
        self.caller.requests.try_reserve(length)
    }

    pub fn check_role(&self) -> Result<(), Status> {
        self.prover.call.check_role()
    }

    pub fn flush_responses(&self) {
        self.output.lock().flush_responses(0).unwrap_or_else(|status| self.fail_call(status));
    }

    pub fn fail_call(&self, status: Status) {
        self.task.send(Err(status)).ok();
    }

    fn write_response(&self, result: Result<AppendResponse, Status>) -> Result<(), Status> {
        let (encoded, mut output) = (encode_response(result)?, self.output.lock());
        output.socket.queue_bytes([&encoded])?;
        output.flush_responses(encoded.len())
    }

    /// Returns after the last reply.
    async fn write_deferred_replies(
        &self,
        call_id: CallId,
        mut replies: mpsc::UnboundedReceiver<Result<Reply, Status>>,
    ) -> Result<(), Status> {
        loop {
            let reply = replies.recv().await.expect("self has the sender")?;
            if reply.has_answers() {
                self.write_response(Ok(self.prover.build_response(&reply).await?))?;
            }
            self.deferred_count.fetch_sub(1, Ordering::Release);
            self.intake.send_message(IntakeMessage::ReadCall(call_id));
            if reply.is_last {
                return Ok(());
            }
        }
    }

    async fn close_connection(&self, outcome: Result<(), Status>) -> Result<(), Status> {
        outcome.or_else(|status| self.write_response(Err(status)))?;
        self.output.lock().socket.queue_close_notify();
        let flush = || {
            let mut output = self.output.lock();
            output.flush_responses(0).map(|()| output.socket.has_queued_bytes())
        };
        while flush()? {
            tokio::time::sleep(DRAIN_CHECK_INTERVAL).await;
        }
        Ok(())
    }
}

impl ReplySink for FramedCall {
    fn deliver_reply(&self, call_id: CallId, reply: Reply) {
        if reply.may_read {
            self.intake.send_message(IntakeMessage::ResumeCall(call_id));
        }
        if !reply.has_answers() && !reply.is_last {
            return;
        }
        if !self.has_deferred_replies()
            && !reply.is_last
            && let Some(result) = self.prover.try_build_response(&reply).transpose()
        {
            let written = result.and_then(|response| self.write_response(Ok(response)));
            return written.unwrap_or_else(|status| self.fail_call(status));
        }
        self.deferred_count.fetch_add(1, Ordering::Relaxed);
        self.task.send(Ok(reply)).ok();
    }
}

pub async fn serve_framed_append(
    served: Arc<ServedLedger>,
    ingress: Arc<Ingress>,
    intake: Mailbox<IntakeMessage>,
    mut connection: ClientConnection,
) -> Result<(), Status> {
    let caller = connection.caller.clone();
    // In TLS 1.3 the client learns only from the first data that its key was accepted.
    send_response(&mut connection, Ok(AppendResponse::default())).await?;
    let started = async {
        let call = Call::start_for_caller(&served, caller.clone())?;
        start_call(call, read_request(&mut connection, &caller.requests)).await
    };
    let StartedCall {
        prover,
        member_id,
        proven_size,
        first_response,
        first_submissions,
        rule_change,
    } = match started.await {
        Ok(started) => started,
        Err(status) => {
            send_response(&mut connection, Err(status)).await?;
            return Ok(timeout(TRANSFER_TIMEOUT, connection.shutdown())
                .await
                .map_err(io::Error::from)??);
        }
    };
    let ((socket, _charges), (task, replies)) =
        (connection.into_socket()?, mpsc::unbounded_channel());
    let output = Output { socket, charge: caller.responses.create_empty_charge() }.into();
    let call = Arc::new(FramedCall {
        prover,
        caller,
        output,
        intake,
        task,
        deferred_count: 0.into(),
        _charges,
    });
    call.write_response(Ok(first_response))?;
    let open_call = ingress.open_call(member_id, proven_size, call.clone());
    let call_id = open_call.id;
    call.intake.send_message(IntakeMessage::AddCall {
        call_id,
        call: call.clone(),
        first_submissions,
    });
    let outcome = tokio::select! {
        outcome = call.write_deferred_replies(call_id, replies) => outcome,
        status = rule_change => Err(status),
    };
    drop(open_call);
    call.intake.send_message(IntakeMessage::RemoveCall(call_id));
    timeout(TRANSFER_TIMEOUT, call.close_connection(outcome)).await.map_err(io::Error::from)?
}

/// Returns `None` when the client has finished sending.
async fn read_request(
    reader: &mut (impl AsyncRead + Unpin),
    account: &Arc<Account>,
) -> Result<Option<AppendRequest>, Status> {
    let length = match reader.read_u32().await {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(None),
        length => check_request_length(length?)?,
    };
    let charge = account.wait_for_charge(length).await;
    let mut buffer = Vec::with_capacity(length).limit(length);
    let read_content = async {
        while buffer.has_remaining_mut() {
            if reader.read_buf(&mut buffer).await? == 0 {
                return Err(io::Error::from(ErrorKind::UnexpectedEof));
            }
        }
        Ok(())
    };
    timeout(TRANSFER_TIMEOUT, read_content)
        .await
        .map_err(|_| build_transfer_timeout_status())??;
    decode_append_request(buffer.into_inner().into(), charge).map(Some)
}

fn encode_response(result: Result<AppendResponse, Status>) -> io::Result<BytesMut> {
    let mut buffer = BytesMut::new();
    encode_frame(&FramedAppendResponse::from(result), &mut buffer).map(|()| buffer)
}

async fn send_response(
    connection: &mut ClientConnection,
    result: Result<AppendResponse, Status>,
) -> io::Result<()> {
    let write = async {
        connection.write_all(&encode_response(result)?).await?;
        connection.flush().await
    };
    timeout(TRANSFER_TIMEOUT, write).await?
}
