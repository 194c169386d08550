//! Carries the messages of one `Append` call: on a connection of its own, or as a gRPC stream.

use std::task::{Context, Poll};

use futures::future::poll_fn;
use futures::{SinkExt, StreamExt};
use nuvale_api::MAX_MESSAGE_BYTES;
use nuvale_api::framing::MessageCodec;
use nuvale_api::proto::{AppendRequest, AppendResponse, FramedAppendResponse};
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tokio_util::codec::{Encoder, Framed};
use tonic::Streaming;

use crate::NodeError;
use crate::client::Node;
use crate::connection::Connection;

type Codec = MessageCodec<FramedAppendResponse>;

/// The caller bounds the requests that are queued.
pub(super) enum Transport {
    Framed {
        frames: Box<Framed<Connection, Codec>>,
        _permit: OwnedSemaphorePermit,
        needs_flush: bool,
    },
    Grpc {
        requests: mpsc::UnboundedSender<AppendRequest>,
        responses: Box<Streaming<AppendResponse>>,
    },
}

impl Transport {
    /// Falls back to gRPC if the client is at its limit of connections, or the node lacks the protocol.
    pub async fn open_framed(
        node: &mut Node,
        first_request: AppendRequest,
    ) -> Result<Self, NodeError> {
        let Some((connection, _permit)) = node.connect_for_append().await? else {
            return Self::open_grpc(node, first_request).await;
        };
        let frames = Box::new(Framed::new(connection, Codec::new(MAX_MESSAGE_BYTES)));
        let mut transport = Self::Framed { frames, _permit, needs_flush: false };
        transport.send(first_request)?;
        // The first response is empty.
        transport.receive().await?;
        Ok(transport)
    }

    async fn open_grpc(node: &mut Node, first_request: AppendRequest) -> Result<Self, NodeError> {
        let (requests, receiver) = mpsc::unbounded_channel();
        requests.send(first_request).expect("the channel is open");
        let responses = node.rpc.append(UnboundedReceiverStream::new(receiver)).await?;
        Ok(Self::Grpc { requests, responses: Box::new(responses.into_inner()) })
    }

    /// The request may stay queued until the next call of [`Transport::receive`].
    pub fn send(&mut self, request: AppendRequest) -> Result<(), NodeError> {
        match self {
            Self::Framed { frames, needs_flush, .. } => {
                *needs_flush = true;
                Codec::new(0).encode(request, frames.write_buffer_mut()).map_err(convert_error)
            }
            Self::Grpc { requests, .. } => requests.send(request).map_err(convert_error),
        }
    }

    /// Cancel safe.
    pub async fn receive(&mut self) -> Result<AppendResponse, NodeError> {
        poll_fn(|task| self.poll_response(task)).await
    }

    pub fn poll_response(
        &mut self,
        task: &mut Context<'_>,
    ) -> Poll<Result<AppendResponse, NodeError>> {
        let result = match self {
            Self::Framed { frames, needs_flush, .. } => {
                if *needs_flush {
                    let flushed = SinkExt::<AppendRequest>::poll_flush_unpin(frames, task);
                    *needs_flush = flushed.map_err(convert_error)?.is_pending();
                }
                let frame = frames.poll_next_unpin(task).map_err(convert_error)?;
                frame.map(|frame| frame.map(FramedAppendResponse::into_result))
            }
            Self::Grpc { responses, .. } => responses.poll_next_unpin(task),
        };
        result.map(|result| {
            result
                .transpose()?
                .ok_or_else(|| NodeError::Unavailable("the node ended the call".into()))
        })
    }
}

fn convert_error(error: impl ToString) -> NodeError {
    NodeError::Connection(error.to_string())
}
