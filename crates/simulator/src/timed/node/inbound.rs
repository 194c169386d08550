//! Reads a peer's frames, and passes them through the payload stage.

use std::rc::Rc;
use std::sync::Arc;

use nuvale_consensus::{Input, Message};
use nuvale_flow::limits::{FRAME_COST_BYTES, MAX_QUEUED_PEER_BYTES};
use nuvale_flow::peer::Channel;
use nuvale_stages::Arrival;
use nuvale_types::NodeId;
use nuvale_types::meter::measure_work;
use tokio::sync::Semaphore;

use super::peers::Peers;
use super::resources::{Event, Resources};
use crate::costs::Costs;
use crate::timed::network::Socket;
use crate::timed::protocol::{Frame, Hop};

/// One read ends with the frame that reaches this length.
const CONTROL_READ_BYTES: usize = 16 << 10;
const PAYLOAD_READ_BYTES: usize = 128 << 10;

fn get_decoding_ns(frame: &Frame, costs: &Costs) -> f64 {
    match frame {
        Frame::Batch { batch, .. } => {
            batch.submissions().iter().map(|submission| costs.get_decoding_ns(submission)).sum()
        }
        Frame::Message { envelope, encoded_bytes }
            if matches!(envelope.message, Message::CommittedPage(_)) =>
        {
            costs.hash_byte_ns * *encoded_bytes as f64
        }
        _ => 0.0,
    }
}

fn convert_frame(sender: NodeId, frame: Frame) -> Option<Arrival> {
    match frame {
        Frame::Ping => None,
        Frame::Message { envelope, .. } => {
            Some(Arrival::Input(Input::Message { sender, envelope: Rc::unwrap_or_clone(envelope) }))
        }
        Frame::Batch { hop: Hop::Second { origin }, batch } => {
            (batch.header().origin == origin).then_some(Arrival::Batch { sender: origin, batch })
        }
        Frame::Batch { batch, .. } => Some(Arrival::Batch { sender, batch }),
    }
}

/// Returns at the end of the connection.
pub async fn read_frames(
    resources: &Resources,
    peers: &Rc<Peers>,
    sender: NodeId,
    channel: Channel,
    connection: &Socket<Frame, Frame>,
) {
    let (queue_space, costs) =
        (Arc::new(Semaphore::new(MAX_QUEUED_PEER_BYTES)), resources.get_costs());
    let max_bytes =
        if channel == Channel::Control { CONTROL_READ_BYTES } else { PAYLOAD_READ_BYTES };
    loop {
        connection.wait_for_input().await;
        let mut thread = resources.get_threads(channel).acquire_thread().await;
        let (mut frames, mut bytes) = (Vec::new(), 0);
        while bytes < max_bytes
            && let Some((frame, frame_bytes)) = connection.pop_message()
        {
            frames.push(frame);
            bytes += frame_bytes;
        }
        if frames.is_empty() {
            return;
        }
        peers.get_link(sender, channel).idle_interval_count.set(0);
        thread.spend_time(costs.get_read_ns(bytes) + costs.copy_byte_ns * bytes as f64).await;
        for frame in &frames {
            peers.handle_frame(sender, frame);
            thread.defer_cost(get_decoding_ns(frame, costs));
        }
        let cost_bytes = (bytes + FRAME_COST_BYTES * frames.len()).min(MAX_QUEUED_PEER_BYTES);
        let arrivals =
            frames.into_iter().filter_map(|frame| convert_frame(sender, frame)).collect();
        let (inputs, work) =
            measure_work(|| resources.host.node.borrow_mut().verify_arrivals(sender, arrivals));
        thread.spend_time(costs.get_work_ns(work)).await;
        drop(thread);
        if !inputs.is_empty() {
            let permit = queue_space.clone().acquire_many_owned(cost_bytes as u32).await;
            resources.events.push_item(Event::PeerInputs((sender, channel), inputs, permit.ok()));
        }
    }
}
