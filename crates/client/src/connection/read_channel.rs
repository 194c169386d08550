//! Carries a client's reads and requests for proofs to one node, pipelined on a connection without HTTP/2.

use std::future::poll_fn;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};

use foldhash::HashMap;
use futures::{SinkExt, StreamExt};
use nuvale_api::MAX_MESSAGE_BYTES;
use nuvale_api::framing::{Answer, MAX_PIPELINED_READS, MessageCodec, Query};
use nuvale_api::proto::{FramedReadRequest, FramedReadResponse};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio_util::codec::{Encoder, Framed};
use tokio_util::task::AbortOnDropHandle;

use crate::NodeError;

type Codec = MessageCodec<FramedReadResponse>;

/// A request that the node has not answered. It answers a cancelled one too.
struct OpenRequest {
    reply: oneshot::Sender<FramedReadResponse>,
    _permit: OwnedSemaphorePermit,
}

/// A frame to send, with its `OpenRequest` unless it is a cancellation.
type Command = (FramedReadRequest, Option<OpenRequest>);

/// Why a channel carries no more requests.
enum End {
    Failed(NodeError),
    /// The node serves reads only through gRPC.
    Unsupported,
}

/// Dropping it closes the connection, also during the handshake.
pub(crate) struct ReadChannel {
    /// `permits` bounds the queue.
    commands: mpsc::UnboundedSender<Command>,
    permits: Arc<Semaphore>,
    next_request_id: AtomicU32,
    /// Set before the connection's task drops any request.
    end: Arc<OnceLock<End>>,
    _task: AbortOnDropHandle<()>,
}

/// Cancels a request unless it is forgotten.
struct CancelOnDrop<'channel>(&'channel ReadChannel, u32);

impl Drop for CancelOnDrop<'_> {
    fn drop(&mut self) {
        self.0.commands.send((FramedReadRequest { request_id: self.1, query: None }, None)).ok();
    }
}

impl ReadChannel {
    /// `connect` returns `None` if the node lacks the protocol.
    pub fn open<Stream: AsyncRead + AsyncWrite + Send + Unpin>(
        connect: impl Future<Output = Result<Option<Stream>, NodeError>> + Send + 'static,
    ) -> Self {
        let ((commands, mut receiver), end) =
            (mpsc::unbounded_channel(), Arc::new(OnceLock::new()));
        let shared_end = end.clone();
        let task = tokio::spawn(async move {
            let mut open_requests = HashMap::default();
            let result = match connect.await {
                Ok(Some(stream)) => {
                    exchange_frames(stream, &mut receiver, &mut open_requests).await
                }
                result => result.map(drop),
            };
            shared_end.get_or_init(|| result.map_or_else(End::Failed, |()| End::Unsupported));
        });
        let permits = Arc::new(Semaphore::new(MAX_PIPELINED_READS));
        Self {
            commands,
            permits,
            next_request_id: AtomicU32::new(0),
            end,
            _task: AbortOnDropHandle::new(task),
        }
    }

    /// Whether the channel must be replaced.
    pub fn has_failed(&self) -> bool {
        self.commands.is_closed() && !matches!(self.end.get(), Some(End::Unsupported))
    }

    /// Returns `None` if the node lacks the protocol.
    pub async fn send_query(&self, query: Query) -> Result<Option<Answer>, NodeError> {
        let _permit = self.permits.clone().acquire_owned().await.expect("the semaphore stays open");
        let request_id = self.next_request_id.fetch_add(1, Ordering::Relaxed);
        let (reply, response) = oneshot::channel();
        let frame = FramedReadRequest { request_id, query: Some(query) };
        // A failure drops `reply`.
        self.commands.send((frame, Some(OpenRequest { reply, _permit }))).ok();
        let cancellation = CancelOnDrop(self, request_id);
        let response = response.await;
        std::mem::forget(cancellation);
        match (response, self.end.get()) {
            (Ok(response), _) => Ok(Some(response.into_result()?)),
            (Err(_), Some(End::Unsupported)) => Ok(None),
            (Err(_), Some(End::Failed(error))) => Err(error.clone()),
            (Err(_), None) => Err(convert_error("the connection's runtime shut down")),
        }
    }
}

/// Returns only with the error that ends the connection.
async fn exchange_frames(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    commands: &mut mpsc::UnboundedReceiver<Command>,
    open_requests: &mut HashMap<u32, OpenRequest>,
) -> Result<(), NodeError> {
    let mut frames = Framed::new(stream, Codec::new(MAX_MESSAGE_BYTES));
    // The first response is empty.
    frames.next().await.transpose().map_err(convert_error)?;
    poll_fn(|task: &mut Context<'_>| {
        while let Poll::Ready(command) = commands.poll_recv(task) {
            let (frame, request) = command.ok_or_else(|| convert_error("the client closed it"))?;
            open_requests.extend(request.map(|request| (frame.request_id, request)));
            Codec::new(0).encode(frame, frames.write_buffer_mut()).map_err(convert_error)?;
        }
        // Responses are read also while the write is blocked, or both sides could wait forever.
        let flushed = SinkExt::<FramedReadRequest>::poll_flush_unpin(&mut frames, task);
        _ = flushed.map_err(convert_error)?;
        while let Poll::Ready(frame) = frames.poll_next_unpin(task).map_err(convert_error)? {
            let response = frame.ok_or_else(|| convert_error("the node closed the connection"))?;
            let request_id = response.request_id;
            let request = open_requests.remove(&request_id).ok_or_else(|| {
                NodeError::from_violation(format!("request_id {request_id} is not open"))
            })?;
            request.reply.send(response).ok();
        }
        Poll::Pending
    })
    .await
}

fn convert_error(error: impl ToString) -> NodeError {
    NodeError::Connection(error.to_string())
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::DuplexStream;
    use tonic::Status;

    use super::*;

    type NodeEnd = Framed<DuplexStream, MessageCodec<FramedReadRequest>>;

    fn build_query() -> Query {
        Query::Read(Default::default())
    }

    fn build_answer() -> Answer {
        Answer::Read(Default::default())
    }

    async fn open_channel() -> (ReadChannel, NodeEnd) {
        let (client_end, node_end) = tokio::io::duplex(1 << 20);
        let mut node = Framed::new(node_end, MessageCodec::new(256));
        node.send(FramedReadResponse::default()).await.unwrap();
        (ReadChannel::open(async { Ok(Some(client_end)) }), node)
    }

    #[tokio::test]
    async fn responses_find_their_requests_in_any_order() {
        let (channel, mut node) = open_channel().await;
        let answer = async {
            let ids: Vec<_> = (&mut node).take(2).map(|it| it.unwrap().request_id).collect().await;
            node.send(FramedReadResponse::new(ids[1], Err(Status::unavailable("2"))))
                .await
                .unwrap();
            node.send(FramedReadResponse::new(ids[0], Ok(build_answer()))).await.unwrap();
        };
        let request = build_query();
        let (first, second, ()) =
            tokio::join!(channel.send_query(request.clone()), channel.send_query(request), answer);
        assert_eq!(first.unwrap(), Some(build_answer()));
        assert!(matches!(second, Err(NodeError::Unavailable(detail)) if detail == "2"));
    }

    #[tokio::test]
    async fn a_dropped_read_is_cancelled_and_counts_until_the_node_answers() {
        let (channel, mut node) = open_channel().await;
        assert!(channel.send_query(build_query()).now_or_never().is_none());
        let request_id = node.next().await.unwrap().unwrap().request_id;
        let cancellation = FramedReadRequest { request_id, query: None };
        assert_eq!(node.next().await.unwrap().unwrap(), cancellation);
        assert_eq!(channel.permits.available_permits(), MAX_PIPELINED_READS - 1);
        node.send(FramedReadResponse::new(request_id, Err(Status::cancelled("")))).await.unwrap();
        drop(channel.permits.acquire_many(MAX_PIPELINED_READS as u32).await);
        assert!(!channel.has_failed());
    }

    #[tokio::test]
    async fn an_unrequested_response_or_a_closed_connection_fails_the_open_requests() {
        let (channel, mut node) = open_channel().await;
        node.send(FramedReadResponse::new(9, Ok(build_answer()))).await.unwrap();
        assert!(matches!(channel.send_query(build_query()).await, Err(NodeError::Invalid(_))));
        assert!(channel.has_failed());

        let (channel, _) = open_channel().await;
        assert!(matches!(channel.send_query(build_query()).await, Err(NodeError::Connection(_))));
    }
}
