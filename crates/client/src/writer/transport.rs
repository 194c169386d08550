//! Carries the messages of one `Append` call: on a connection of its own, or as a gRPC stream.

use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use nuvale_api::MAX_MESSAGE_BYTES;
use nuvale_api::event_loop::{Readiness, Registry, Token};
use nuvale_api::framing::{MessageCodec, SubmissionPrefix};
use nuvale_api::proto::{AppendRequest, AppendResponse, FramedAppendResponse};
use nuvale_api::tls::{FrameBuffer, MAX_READ_BYTES, TlsSocket};
use prost::Message;
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tokio_util::codec::Framed;
use tokio_util::task::AbortOnDropHandle;

use super::event_loop::TaskHandle;
use crate::client::Node;
use crate::error::NodeError;

const MAX_RESERVED_BYTES: usize = 32 << 10;
const MAX_QUEUED_GRPC_RESPONSES: usize = 16;

/// No method blocks. The caller bounds the requests that are queued.
pub(super) enum Transport {
    Framed {
        socket: Box<TlsSocket>,
        frames: FrameBuffer,
        _permit: OwnedSemaphorePermit,
    },
    Grpc {
        requests: mpsc::UnboundedSender<AppendRequest>,
        responses: mpsc::Receiver<Result<AppendResponse, NodeError>>,
        _receiver: AbortOnDropHandle<()>,
    },
}

impl Transport {
    /// Also returns the response to `first_request`. Falls back to gRPC if the client is at its limit of
    /// connections, or the node lacks the protocol.
    pub async fn open(
        node: &mut Node,
        first_request: AppendRequest,
        writer: TaskHandle,
    ) -> Result<(Self, AppendResponse), NodeError> {
        let Some((connection, _permit)) = node.connect_for_append().await? else {
            return Self::open_grpc(node, first_request, writer).await;
        };
        let mut framed =
            Framed::new(connection, MessageCodec::<FramedAppendResponse>::new(MAX_MESSAGE_BYTES));
        framed.send(first_request).await.map_err(convert_error)?;
        let mut response = AppendResponse::default();
        // An empty response comes first.
        for _ in 0..2 {
            response = framed
                .next()
                .await
                .ok_or_else(build_end_error)?
                .map_err(convert_error)?
                .into_result()?;
        }
        let frames =
            FrameBuffer::new(framed.read_buffer().to_vec(), MAX_RESERVED_BYTES, u32::from_be_bytes);
        let (socket, tls) = framed.into_inner().into_inner();
        let socket = Box::new(TlsSocket::new(socket, tls).map_err(convert_error)?);
        Ok((Self::Framed { socket, frames, _permit }, response))
    }

    async fn open_grpc(
        node: &mut Node,
        first_request: AppendRequest,
        writer: TaskHandle,
    ) -> Result<(Self, AppendResponse), NodeError> {
        let (requests, queued_requests) = mpsc::unbounded_channel();
        requests.send(first_request).expect("the channel is open");
        let mut stream =
            node.rpc.append(UnboundedReceiverStream::new(queued_requests)).await?.into_inner();
        let first_response = stream.message().await?.ok_or_else(build_end_error)?;
        let (sender, responses) = mpsc::channel(MAX_QUEUED_GRPC_RESPONSES);
        let receiver = tokio::spawn(async move {
            let end = futures::stream::iter([Err(build_end_error())]);
            let mut results = stream.map(|result| Ok(result?)).chain(end);
            while let Some(result) = results.next().await
                && sender.send(result).await.is_ok()
            {
                writer.wake_task();
            }
        });
        Ok((
            Self::Grpc { requests, responses, _receiver: AbortOnDropHandle::new(receiver) },
            first_response,
        ))
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> Result<(), NodeError> {
        match self {
            Self::Framed { socket, .. } => socket.register(registry, token).map_err(convert_error),
            Self::Grpc { .. } => Ok(()),
        }
    }

    pub fn handle_readiness(&mut self, readiness: Readiness) {
        if let Self::Framed { frames, .. } = self {
            frames.handle_readiness(readiness);
        }
    }

    /// Whether the last [`Transport::read_responses`] has left data in the socket.
    pub fn is_readable(&self) -> bool {
        matches!(self, Self::Framed { frames, .. } if frames.is_readable())
    }

    pub fn send_submission(&mut self, encoded: &Bytes) -> Result<(), NodeError> {
        match self {
            Self::Framed { socket, .. } => {
                let prefix = SubmissionPrefix::new(encoded.len());
                socket.queue_bytes([prefix.as_bytes(), encoded]).map_err(convert_error)?;
                socket.flush_bytes().map_err(convert_error)
            }
            Self::Grpc { requests, .. } => {
                let request = AppendRequest { start: None, submissions: vec![encoded.clone()] };
                requests.send(request).map_err(convert_error)
            }
        }
    }

    /// Continues an incomplete write, and reads once. Responses that precede an error are still added.
    pub fn read_responses(
        &mut self,
        received: &mut impl Extend<AppendResponse>,
    ) -> Result<(), NodeError> {
        match self {
            Self::Framed { socket, frames, .. } => {
                if frames.is_readable() {
                    socket.read_into(frames, MAX_READ_BYTES).map_err(convert_error)?;
                }
                while let Some(frame) = frames.take_frame() {
                    let response = FramedAppendResponse::decode(frame).map_err(convert_error)?;
                    received.extend([response.into_result()?]);
                }
                if frames.peek_length().is_some_and(|length| length as usize > MAX_MESSAGE_BYTES) {
                    return Err(convert_error(format!(
                        "a response exceeds {MAX_MESSAGE_BYTES} bytes"
                    )));
                }
                if frames.is_ended() {
                    Err(build_end_error())
                } else {
                    socket.flush_bytes().map_err(convert_error)
                }
            }
            Self::Grpc { responses, .. } => {
                for result in
                    std::iter::from_fn(|| responses.try_recv().ok()).take(MAX_QUEUED_GRPC_RESPONSES)
                {
                    received.extend([result?]);
                }
                Ok(())
            }
        }
    }
}

fn build_end_error() -> NodeError {
    NodeError::Unavailable("the node ended the call".into())
}

fn convert_error(error: impl ToString) -> NodeError {
    NodeError::Connection(error.to_string())
}
