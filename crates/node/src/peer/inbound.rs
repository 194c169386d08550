//! Decodes a peer's frames and verifies its batches, off the consensus thread and in order.

use std::convert::Infallible;
use std::sync::Arc;
use std::task::Poll;
use std::time::Instant;

use anyhow::bail;
use futures::{Stream, StreamExt, TryStreamExt};
use nuvale_consensus::{Envelope, Input, JoinReply, JoinRequest, Message};
use nuvale_flow::limits::{
    CHUNK_BYTES, FRAME_COST_BYTES, MAX_PARALLEL_CHUNKS, MAX_QUEUED_PEER_BYTES,
};
use nuvale_flow::peer::Channel;
use nuvale_types::encoding::decode;
use nuvale_types::{Batch, Committee, NodeId, PublicKey, VerifiedBatch, VerifyError};
use prometheus_client::metrics::counter::Counter;
use tokio::io::AsyncRead;
use tokio::sync::Semaphore;
use tokio_util::codec::FramedRead;

use super::frame::{Frame, build_codec};
use super::link::{Link, SOCKET_BUFFER_BYTES};
use super::topology::Peers;
use crate::events::{Event, EventSender};
use crate::membership::Membership;

/// Takes the frames of J1 to J4 and R5, and returns without waiting.
pub trait JoinHandler: Send + Sync {
    fn serve_request(&self, peer: NodeId, request: JoinRequest);

    fn queue_reply(&self, sender: NodeId, host_key: PublicKey, reply: JoinReply);
}

/// Where the frames of all peers go.
pub struct Inbound {
    pub membership: Membership,
    pub peers: Arc<Peers>,
    pub joins: Box<dyn JoinHandler>,
    pub events: EventSender,
    pub forwarded_frames: Counter,
    pub unauthenticated_batches: Counter,
    pub certified_batches: Counter,
}

#[derive(Default)]
struct Chunk {
    frames: Vec<Frame>,
    cost_bytes: usize,
}

pub async fn read_frames(
    inbound: Arc<Inbound>,
    link: Arc<Link>,
    channel: Channel,
    reader: impl AsyncRead + Unpin,
) -> anyhow::Result<Infallible> {
    let process = async |chunk: Chunk| {
        link.record_activity(channel);
        if let Some(frame) = chunk.frames.iter().find(|frame| !frame.is_allowed_on(channel)) {
            bail!("a frame of kind {} is not allowed on channel {channel:?}", frame.get_kind());
        }
        // One thread serves the catch-up of all peers, so it leaves decoding to others.
        let must_block = chunk.cost_bytes >= CHUNK_BYTES
            || channel == Channel::CatchUp
                && chunk.frames.iter().any(|frame| !matches!(frame, Frame::Ping));
        let inputs = if must_block {
            let (inbound, link) = (inbound.clone(), link.clone());
            tokio::task::spawn_blocking(move || {
                process_frames(&inbound, &link, channel, chunk.frames)
            })
            .await?
        } else {
            process_frames(&inbound, &link, channel, chunk.frames)
        };
        anyhow::Ok((inputs?, chunk.cost_bytes))
    };
    let mut processed = std::pin::pin!(
        read_chunks(reader, channel).map_ok(process).try_buffered(MAX_PARALLEL_CHUNKS)
    );
    let queue_space = Arc::new(Semaphore::new(MAX_QUEUED_PEER_BYTES));
    while let Some((inputs, cost_bytes)) = processed.try_next().await? {
        if !inputs.is_empty() {
            let permit = queue_space
                .clone()
                .acquire_many_owned(cost_bytes.min(MAX_QUEUED_PEER_BYTES) as u32)
                .await?;
            inbound.events.send_event(Event::PeerInputs((link.peer_id, channel), inputs, permit));
        }
    }
    bail!("the peer closed the connection")
}

fn read_chunks(
    reader: impl AsyncRead + Unpin,
    channel: Channel,
) -> impl Stream<Item = anyhow::Result<Chunk>> {
    let mut frames = FramedRead::with_capacity(reader, build_codec(), SOCKET_BUFFER_BYTES);
    futures::stream::poll_fn(move |task| {
        let mut chunk = Chunk::default();
        while chunk.cost_bytes < CHUNK_BYTES {
            match frames.poll_next_unpin(task) {
                Poll::Ready(Some(content)) => {
                    let frame = Frame::decode(content?)?;
                    if matches!(frame, Frame::Ping)
                        && frames.read_buffer().is_empty()
                        && channel == Channel::CatchUp
                    {
                        // Transfers are rare, and every peer would keep a buffer for its longest page.
                        *frames.read_buffer_mut() = Default::default();
                    }
                    chunk.cost_bytes += frame.get_encoded_bytes() + FRAME_COST_BYTES;
                    chunk.frames.push(frame);
                }
                Poll::Ready(None) => return Poll::Ready(None),
                Poll::Pending if chunk.frames.is_empty() => return Poll::Pending,
                Poll::Pending => break,
            }
        }
        Poll::Ready(Some(Ok(chunk)))
    })
}

/// An input for the replica, or a batch whose signatures are not verified yet.
enum Decoded {
    Input(Input),
    Batch { sender: NodeId, batch: Arc<Batch> },
}

/// A malformed frame is an error, which closes the connection. An invalid batch is only dropped,
/// because an honest relay may have forwarded it.
fn process_frames(
    inbound: &Inbound,
    link: &Link,
    channel: Channel,
    frames: Vec<Frame>,
) -> Result<Vec<Input>, VerifyError> {
    if link.is_retired() {
        return Ok(Vec::new());
    }
    let (sender, committee) = (link.peer_id, inbound.membership.get_committee());
    for frame in &frames {
        if let Frame::BatchToRelay(tags, encoded) = frame {
            inbound.peers.forward_batch(tags, encoded);
            inbound.forwarded_frames.inc();
        }
    }
    let mut decoded = Vec::with_capacity(frames.len());
    let due = link.early_batches.lock().take_due(committee.epoch());
    decoded.extend(due.into_iter().map(|(sender, batch)| Decoded::Batch { sender, batch }));
    let decode_batch = |encoded, tag: Option<_>| {
        let batch = Arc::new(Batch::decode(encoded).ok()?);
        let Some(sender) =
            tag.map_or(Some(sender), |tag| inbound.peers.authenticate_origin(&batch, tag))
        else {
            inbound.unauthenticated_batches.inc();
            return None;
        };
        if batch.header().epoch == committee.epoch().next() {
            link.early_batches.lock().push(sender, batch.clone());
        }
        (batch.header().epoch == committee.epoch()).then_some(Decoded::Batch { sender, batch })
    };
    for frame in frames {
        match frame {
            Frame::Ping => {}
            Frame::Health(body) => *link.health_report.lock() = Some((Instant::now(), body)),
            Frame::Message(body) => {
                let mut envelope: Envelope = decode(&body)?;
                match &mut envelope.message {
                    Message::BatchReceived(acknowledgement) => {
                        inbound.peers.record_vote_latency(sender, acknowledgement.vote_latency_us);
                    }
                    Message::PauseLiveTraffic(is_paused) => {
                        link.set_live_traffic_paused(*is_paused)
                    }
                    Message::CommittedPage(page) if channel == Channel::CatchUp => {
                        inbound.certified_batches.inc_by(page.decode_batches()? as u64);
                    }
                    _ => {}
                }
                decoded.push(Decoded::Input(Input::Message { sender, envelope }))
            }
            Frame::Batch(encoded) | Frame::BatchToRelay(_, encoded) => {
                decoded.extend(decode_batch(encoded, None))
            }
            Frame::RelayedBatch(tag, encoded) => decoded.extend(decode_batch(encoded, Some(tag))),
            Frame::JoinRequest(body) => inbound.joins.serve_request(sender, decode(&body)?),
            Frame::JoinReply(body) => {
                inbound.joins.queue_reply(sender, link.host_key, decode(&body)?)
            }
        }
    }
    let mut verified = verify_batches(&decoded, &committee).into_iter();
    let to_input = |item| match item {
        Decoded::Input(input) => Some(input),
        Decoded::Batch { sender, .. } => {
            verified.next().flatten().map(|batch| Input::Batch { sender, batch })
        }
    };
    Ok(decoded.into_iter().filter_map(to_input).collect())
}

/// Verifies all batches together, or one by one if any is invalid.
fn verify_batches(decoded: &[Decoded], committee: &Committee) -> Vec<Option<VerifiedBatch>> {
    let batches = || {
        decoded.iter().filter_map(|item| match item {
            Decoded::Batch { batch, .. } => Some(batch.clone()),
            Decoded::Input(_) => None,
        })
    };
    match VerifiedBatch::verify_all(batches().collect(), committee) {
        Ok(verified) => verified.into_iter().map(Some).collect(),
        Err(_) => batches().map(|batch| VerifiedBatch::verify(batch, committee).ok()).collect(),
    }
}
