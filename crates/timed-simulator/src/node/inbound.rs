//! Reads a peer's frames and verifies its batches, off the consensus thread and in order.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;

use nuvale_consensus::{Envelope, Input, Message};
use nuvale_flow::limits::{
    CHUNK_BYTES, FRAME_COST_BYTES, MAX_PARALLEL_CHUNKS, MAX_QUEUED_PEER_BYTES,
};
use nuvale_flow::peer::Channel;
use nuvale_types::NodeId;
use nuvale_types::meter::Work;
use tokio::sync::{Semaphore, oneshot};

use super::events::Event;
use super::peers::Peers;
use super::resources::Resources;
use crate::costs::Costs;
use crate::executor::spawn_task;
use crate::network::Socket;
use crate::protocol::{Frame, Hop};

#[derive(Default)]
struct Chunk {
    frames: Vec<Frame>,
    encoded_bytes: usize,
    cost_bytes: usize,
    /// Completes when a blocking thread has verified the chunk.
    verification: Option<oneshot::Receiver<()>>,
}

impl Chunk {
    /// Takes the frames that have arrived.
    fn read_frames(connection: &Socket<Frame, Frame>) -> Self {
        let mut chunk = Self::default();
        while chunk.cost_bytes < CHUNK_BYTES
            && let Some((frame, bytes)) = connection.pop_message()
        {
            chunk.frames.push(frame);
            chunk.encoded_bytes += bytes;
            chunk.cost_bytes += bytes + FRAME_COST_BYTES;
        }
        chunk
    }

    /// All batches are verified together.
    fn get_verification_ns(&self, costs: &Costs) -> f64 {
        let (mut work, mut decoding_ns) = (Work::default(), 0.0);
        for frame in &self.frames {
            if let Frame::Batch { batch, .. } = frame {
                work += batch.verification;
                decoding_ns += batch.decoding_ns;
            } else if let Frame::Message { envelope, encoded_bytes } = frame
                && matches!(envelope.message, Message::CommittedPage(_))
            {
                decoding_ns += costs.hash_byte_ns * *encoded_bytes as f64;
            }
        }
        work.verification_count = work.verification_count.min(1);
        decoding_ns + costs.get_work_ns(work)
    }

    fn into_inputs(self, sender: NodeId) -> Vec<Input> {
        let to_input = |frame| match frame {
            Frame::Ping => None,
            Frame::Message { envelope, .. } => {
                Some(Input::Message { sender, envelope: Rc::<Envelope>::unwrap_or_clone(envelope) })
            }
            Frame::Batch { hop: Hop::Second { origin }, batch } => {
                let batch =
                    batch.verified.clone().filter(|batch| batch.header().origin == origin)?;
                Some(Input::Batch { sender: origin, batch })
            }
            Frame::Batch { batch, .. } => {
                Some(Input::Batch { sender, batch: batch.verified.clone()? })
            }
        };
        self.frames.into_iter().filter_map(to_input).collect()
    }
}

/// Returns at the end of the connection.
pub async fn read_frames(
    resources: &Rc<Resources>,
    peers: &Rc<Peers>,
    sender: NodeId,
    channel: Channel,
    connection: &Socket<Frame, Frame>,
) {
    let queue_space = Arc::new(Semaphore::new(MAX_QUEUED_PEER_BYTES));
    let mut chunks: VecDeque<Chunk> = VecDeque::new();
    loop {
        let may_read = chunks.len() < MAX_PARALLEL_CHUNKS;
        tokio::select! {
            biased;
            Some(()) = wait_for_verification(chunks.front_mut()) => {
                let chunk = chunks.pop_front().expect("the first chunk is verified");
                let bytes = chunk.cost_bytes.min(MAX_QUEUED_PEER_BYTES) as u32;
                let inputs = chunk.into_inputs(sender);
                if !inputs.is_empty() {
                    let permit = queue_space.clone().acquire_many_owned(bytes).await;
                    let permit = permit.expect("the semaphore stays open");
                    resources.events.push_item(Event::PeerInputs((sender, channel), inputs, permit));
                }
            }
            () = connection.wait_for_input(), if may_read => {
                let Some(chunk) = receive_chunk(resources, peers, sender, channel, connection).await else { return };
                peers.get_link(sender, channel).idle_interval_count.set(0);
                chunks.push_back(chunk);
            }
        }
    }
}

async fn wait_for_verification(chunk: Option<&mut Chunk>) -> Option<()> {
    match &mut chunk?.verification {
        Some(verification) => verification.await.ok(),
        None => Some(()),
    }
}

/// Catch-up and a full chunk are verified on a blocking thread, and any other on the worker that has read it.
async fn receive_chunk(
    resources: &Rc<Resources>,
    peers: &Rc<Peers>,
    sender: NodeId,
    channel: Channel,
    connection: &Socket<Frame, Frame>,
) -> Option<Chunk> {
    let (mut thread, costs) =
        (resources.get_threads(channel).acquire_thread().await, resources.get_costs());
    let mut chunk = Chunk::read_frames(connection);
    chunk.frames.first()?;
    let bytes = chunk.encoded_bytes;
    thread.spend_time(costs.get_read_ns(bytes) + costs.copy_byte_ns * bytes as f64).await;
    chunk.frames.iter().for_each(|frame| peers.handle_frame(sender, frame));
    let verification_ns = chunk.get_verification_ns(costs);
    if chunk.cost_bytes < CHUNK_BYTES && (channel != Channel::CatchUp || verification_ns == 0.0) {
        thread.spend_time(verification_ns).await;
        return Some(chunk);
    }
    let (resources, (sender, receiver)) = (resources.clone(), oneshot::channel());
    chunk.verification = Some(receiver);
    let task = spawn_task(async move {
        resources.blocking.spend_time(verification_ns).await;
        // The connection may have ended.
        let _ = sender.send(());
    });
    task.detach();
    Some(chunk)
}
