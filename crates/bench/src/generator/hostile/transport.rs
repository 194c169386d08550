//! Requests that never end, and responses that are never read.

use std::io;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{SinkExt, StreamExt};
use h2::client::{ResponseFuture, SendRequest};
use h2::{RecvStream, SendStream};
use nuvale_api::MAX_MESSAGE_BYTES;
use nuvale_api::framing::{
    FRAMED_APPEND_PROTOCOL, FRAMED_READ_PROTOCOL, GRPC_PROTOCOL, MAX_PIPELINED_READS, MessageCodec,
    Query,
};
use nuvale_api::proto::{FramedReadRequest, FramedReadResponse, Freshness, ReadRequest};
use nuvale_types::NodeIdentity;
use prost::Message;
use tokio::io::AsyncWriteExt;
use tokio_util::codec::Framed;

use super::HostileLoad;
use crate::workload::HostileBehavior;

/// A partial request announces one byte more than these, which is within the node's limit.
static PARTIAL_CONTENT: [u8; 4 << 20] = [0; _];
const ANNOUNCED_LENGTH: [u8; 4] = (PARTIAL_CONTENT.len() as u32 + 1).to_be_bytes();
/// More than a node lets one connection open.
const MAX_OPEN_CALLS: usize = 4096;
const LONGEST_READ: ReadRequest = ReadRequest {
    freshness: None,
    from_position: 0,
    max_count: u64::MAX,
    use_known_size: false,
    awaits_validated_blocks: false,
    accepts_omitted_proof: false,
    omits_entries: false,
};
const LONG_POLL: ReadRequest = ReadRequest {
    freshness: Some(Freshness { known_size: 0, min_size: u64::MAX, wait_ms: u32::MAX }),
    ..LONGEST_READ
};

impl HostileLoad {
    pub(super) async fn send_partial_frame(&self, node: &NodeIdentity) -> io::Result<()> {
        let mut stream = self.connect(node, FRAMED_APPEND_PROTOCOL).await?;
        self.figures.borrow_mut().sent_count += 1;
        stream.write_all(&ANNOUNCED_LENGTH).await?;
        stream.write_all(&PARTIAL_CONTENT).await?;
        stream.flush().await?;
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.map(drop)
    }

    pub(super) async fn ignore_framed_responses(&self, node: &NodeIdentity) -> io::Result<()> {
        let stream = self.connect(node, FRAMED_READ_PROTOCOL).await?;
        let mut frames = Framed::new(stream, MessageCodec::<FramedReadResponse>::new(0));
        let mut interval = self.create_interval();
        for request_id in 0..u32::MAX {
            interval.tick().await;
            frames
                .send(FramedReadRequest { request_id, query: Some(Query::Read(LONGEST_READ)) })
                .await?;
            self.figures.borrow_mut().sent_count += 1;
        }
        Ok(())
    }

    /// Sends as many reads as a connection may have open, and again once all are answered.
    pub(super) async fn hold_framed_reads(&self, node: &NodeIdentity) -> io::Result<()> {
        let stream = self.connect(node, FRAMED_READ_PROTOCOL).await?;
        let mut frames =
            Framed::new(stream, MessageCodec::<FramedReadResponse>::new(MAX_MESSAGE_BYTES));
        // The first response is empty.
        let (mut interval, mut expected_count) = (self.create_interval(), 1);
        loop {
            for _ in 0..std::mem::replace(&mut expected_count, MAX_PIPELINED_READS) {
                frames.next().await.ok_or(io::ErrorKind::UnexpectedEof)??;
            }
            interval.tick().await;
            for request_id in 0..MAX_PIPELINED_READS as u32 {
                frames
                    .feed(FramedReadRequest { request_id, query: Some(Query::Read(LONG_POLL)) })
                    .await?;
                self.figures.borrow_mut().sent_count += 1;
            }
            SinkExt::<FramedReadRequest>::flush(&mut frames).await?;
        }
    }

    pub(super) async fn hold_grpc_calls(&self, node: &NodeIdentity) -> io::Result<()> {
        let stream = self.connect(node, GRPC_PROTOCOL).await?;
        let (sender, connection) = h2::client::handshake(stream).await.map_err(io::Error::other)?;
        let result = tokio::select! {
            result = connection => result,
            result = self.open_calls(sender) => result,
        };
        result.map_err(io::Error::other)
    }

    async fn open_calls(&self, mut sender: SendRequest<Bytes>) -> Result<(), h2::Error> {
        let (mut interval, mut calls) = (self.create_interval(), FuturesUnordered::new());
        loop {
            tokio::select! {
                _ = interval.tick(), if calls.len() < MAX_OPEN_CALLS => {
                    sender = sender.ready().await?;
                    calls.push(wait_for_refusal(self.start_call(&mut sender)?));
                    self.figures.borrow_mut().sent_count += 1;
                }
                Some(()) = calls.next() => self.figures.borrow_mut().refused_count += 1,
            }
        }
    }

    fn start_call(
        &self,
        sender: &mut SendRequest<Bytes>,
    ) -> Result<(ResponseFuture, SendStream<Bytes>), h2::Error> {
        let is_partial = self.settings.behavior == HostileBehavior::PartialRequests;
        let (method, length, content) = if is_partial {
            ("Append", ANNOUNCED_LENGTH, Bytes::from_static(&PARTIAL_CONTENT))
        } else {
            let is_long_poll = self.settings.behavior == HostileBehavior::LongPolls;
            let content = if is_long_poll { LONG_POLL } else { LONGEST_READ }.encode_to_vec();
            ("Read", (content.len() as u32).to_be_bytes(), content.into())
        };
        let request = http::Request::post(format!("https://nuvale/nuvale.v1.Ledger/{method}"))
            .header("content-type", "application/grpc")
            .body(())
            .expect("the URI and the header are valid");
        let (response, mut body) = sender.send_request(request, false)?;
        // The first byte of a gRPC message says that it is not compressed.
        body.send_data([&[0], &length[..]].concat().into(), false)?;
        body.send_data(content, !is_partial)?;
        Ok((response, body))
    }
}

/// Keeps a call open until the node refuses it. It releases no flow control window, so the node can
/// send at most 64 KiB on the whole connection.
async fn wait_for_refusal((response, _body): (ResponseFuture, SendStream<Bytes>)) {
    let Ok(response) = response.await else { return };
    if response.headers().contains_key("grpc-status") {
        return;
    }
    let mut content: RecvStream = response.into_body();
    while let Some(Ok(_)) = content.data().await {}
    let trailers = content.trailers().await.ok().flatten();
    if trailers.is_some_and(|trailers| trailers.get("grpc-status").is_some_and(|code| code == "0"))
    {
        std::future::pending().await
    }
}
