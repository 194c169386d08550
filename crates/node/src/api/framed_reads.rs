//! Serves pipelined reads and proofs on a connection without HTTP/2. One task reads, answers and
//! writes, on a thread that carries no append and no peer's message.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::BytesMut;
use foldhash::{HashMap, HashSet};
use futures::future::{AbortHandle, Aborted, BoxFuture, abortable};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, SinkExt, StreamExt};
use nuvale_api::framing::{
    Answer, MAX_FRAMED_LOOKUP_BYTES, MAX_PIPELINED_READS, MessageCodec, Query,
};
use nuvale_api::proto::{FramedReadRequest, FramedReadResponse, SelectEntriesRequest};
use nuvale_api::turn_pacer::record_request;
use tokio_util::codec::Framed;
use tonic::Status;

use super::call::{CALL_COST_BYTES, Call, ServedLedger};
use super::connection::{Caller, ClientConnection};
use super::idle::IdleTimer;
use super::read_pool::lower_thread_priority;
use super::{envelopes, keys, read};
use crate::budget::Charge;
use crate::threads::ConnectionThreads;

/// Each answers about 25,000 reads a second.
const THREAD_COUNT: usize = 2;
const TURN_INTERVAL: Duration = Duration::from_millis(1);
/// A connection lets the others of its thread run after this many requests.
const REQUESTS_PER_TURN: usize = 64;
/// A connection with this many open lookups of keys reads no request while its key's lookups wait for the pool. A
/// flood so waits in its sender's buffers, and not in the thread that the others' lookups need.
const MAX_QUEUED_LOOKUP_COUNT: usize = 4;
/// A longer write buffer is released once it is empty.
const MAX_IDLE_BUFFER_BYTES: usize = 16 << 10;

pub fn start_read_threads() -> io::Result<ConnectionThreads> {
    let threads = ConnectionThreads::start("read-network", THREAD_COUNT, TURN_INTERVAL)?;
    threads.call_on_each_thread(lower_thread_priority);
    Ok(threads)
}

pub async fn serve_framed_reads(
    served: Arc<ServedLedger>,
    mut connection: ClientConnection,
) -> io::Result<()> {
    static SESSION_COUNT: AtomicUsize = AtomicUsize::new(0);
    connection.move_to_current_runtime()?;
    let caller = connection.caller.clone();
    let mut frames = Framed::new(connection, MessageCodec::new(MAX_FRAMED_LOOKUP_BYTES));
    // In TLS 1.3 the client learns only from the first data that its key was accepted.
    frames.send(FramedReadResponse::default()).await?;
    let (reads, cancellations) = Default::default();
    let charge = caller.responses.create_empty_charge();
    let mut session = Session {
        index: SESSION_COUNT.fetch_add(1, Ordering::Relaxed),
        served,
        caller,
        frames,
        charge,
        reads,
        cancellations,
        lookup_ids: HashSet::default(),
        idle_timer: IdleTimer::new(),
    };
    poll_fn(|task| session.poll_until_closed(task)).await
}

/// The next request of one that repeats, and its delay.
type Repetition = (SelectEntriesRequest, Duration);

async fn answer_query(call: Call, query: Query) -> Result<(Answer, Option<Repetition>), Status> {
    let answer = match query {
        Query::SelectEntries(request) if request.repeats => {
            let (response, repetition) = envelopes::select_next_entries(call, request).await?;
            return Ok((Answer::SelectEntries(response), Some(repetition)));
        }
        Query::Read(request) => Answer::Read(read::read(call, request).await?),
        Query::ReadStream(request) => Answer::ReadStream(read::read_stream(call, request).await?),
        Query::ListStreams(request) => {
            Answer::ListStreams(read::list_streams(call, request).await?)
        }
        Query::SelectEntries(request) => {
            Answer::SelectEntries(envelopes::select_entries(call, request).await?)
        }
        Query::FindKeys(request) => Answer::FindKeys(keys::find_keys(call, request).await?),
        Query::LookUpKeys(request) => Answer::LookUpKeys(keys::look_up_keys(call, request).await?),
        Query::GetConsistencyProof(request) => {
            Answer::Proof(read::get_consistency_proof(call, request).await?)
        }
        Query::GetInclusionProof(request) => {
            Answer::Proof(read::get_inclusion_proof(call, request).await?)
        }
    };
    Ok((answer, None))
}

struct Session {
    index: usize,
    served: Arc<ServedLedger>,
    caller: Arc<Caller>,
    frames: Framed<ClientConnection, MessageCodec<FramedReadRequest>>,
    /// The memory of a write buffer that is longer than an idle one.
    charge: Charge,
    reads: FuturesUnordered<BoxFuture<'static, (FramedReadResponse, Option<Repetition>)>>,
    /// One for each of `reads`, by request ID.
    cancellations: HashMap<u32, AbortHandle>,
    /// Of those of `reads` that look up keys.
    lookup_ids: HashSet<u32>,
    idle_timer: IdleTimer,
}

impl Session {
    /// While the client does not take its responses, no read starts and no request is read.
    fn poll_until_closed(&mut self, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        for _ in 0..REQUESTS_PER_TURN {
            ready!(self.poll_finished_reads(task))?;
            if self.lookup_ids.len() >= MAX_QUEUED_LOOKUP_COUNT
                && self.caller.reads_for_appends.is_exhausted()
            {
                ready!(self.poll_flush(task))?;
                return Poll::Pending;
            }
            match self.frames.poll_next_unpin(task)? {
                Poll::Ready(Some(request)) => self.handle_request(request)?,
                Poll::Ready(None) => return Poll::Ready(Ok(())),
                Poll::Pending => {
                    ready!(self.poll_flush(task))?;
                    let has_expired = self.reads.is_empty()
                        && self.idle_timer.poll_expiration(task, &self.caller.sessions);
                    return if has_expired { Poll::Ready(Ok(())) } else { Poll::Pending };
                }
            }
        }
        task.waker().wake_by_ref();
        Poll::Pending
    }

    /// Queues the response of each read that has one. Pending while the write buffer is full.
    fn poll_finished_reads(&mut self, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            ready!(SinkExt::<FramedReadResponse>::poll_ready_unpin(&mut self.frames, task))?;
            let Poll::Ready(Some((response, repetition))) = self.reads.poll_next_unpin(task) else {
                return Poll::Ready(Ok(()));
            };
            self.idle_timer.record_activity();
            self.cancellations.remove(&response.request_id);
            self.lookup_ids.remove(&response.request_id);
            if let Some((request, delay)) = repetition {
                self.start_query(response.request_id, Query::SelectEntries(request), delay)?;
            }
            self.frames.start_send_unpin(response)?;
            let buffered_bytes = self.frames.write_buffer().len();
            if buffered_bytes > MAX_IDLE_BUFFER_BYTES.max(self.charge.get_amount()) {
                self.charge.try_resize(buffered_bytes).map_err(io::Error::other)?;
            }
        }
    }

    fn poll_flush(&mut self, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(SinkExt::<FramedReadResponse>::poll_flush_unpin(&mut self.frames, task))?;
        if self.frames.write_buffer_mut().try_reclaim(MAX_IDLE_BUFFER_BYTES) {
            *self.frames.write_buffer_mut() = BytesMut::new();
            self.charge = self.caller.responses.create_empty_charge();
        }
        Poll::Ready(Ok(()))
    }

    fn handle_request(&mut self, frame: FramedReadRequest) -> io::Result<()> {
        let FramedReadRequest { request_id, query } = frame;
        let Some(query) = query else {
            self.cancellations.get(&request_id).inspect(|read| read.abort());
            return Ok(());
        };
        let max_bytes = query.get_max_frame_bytes();
        if query.encoded_len() > max_bytes {
            return Err(io::Error::other(format!("a request exceeds {max_bytes} bytes")));
        }
        if matches!(query, Query::LookUpKeys(_) | Query::FindKeys(_)) {
            self.lookup_ids.insert(request_id);
        }
        self.start_query(request_id, query, Duration::ZERO)
    }

    fn start_query(&mut self, request_id: u32, query: Query, delay: Duration) -> io::Result<()> {
        record_request(self.index);
        let (served, caller) = (self.served.clone(), self.caller.clone());
        let (result, cancellation) = abortable(async move {
            if !delay.is_zero() {
                let _charge = caller.sessions.try_charge(CALL_COST_BYTES)?;
                tokio::time::sleep(delay).await;
            }
            answer_query(Call::start_for_caller(&served, caller)?, query).await
        });
        let is_repeated = self.cancellations.insert(request_id, cancellation).is_some();
        if is_repeated || self.cancellations.len() > MAX_PIPELINED_READS {
            return Err(io::Error::other(format!(
                "request_id {request_id} is in use, or exceeds {MAX_PIPELINED_READS} open requests"
            )));
        }
        let response = result.map(move |result| {
            let result = result.unwrap_or_else(|Aborted| Err(Status::cancelled("cancelled")));
            let (result, repetition) = match result {
                Ok((answer, repetition)) => (Ok(answer), repetition),
                Err(status) => (Err(status), None),
            };
            (FramedReadResponse::new(request_id, result), repetition)
        });
        self.reads.push(response.boxed());
        Ok(())
    }
}
