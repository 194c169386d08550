//! Reads the peer connections of one event loop, each in turn and within a bound on what it has queued.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use anyhow::ensure;
use nuvale_api::event_loop::{Mailbox, Readiness, Registry, Token};
use nuvale_api::tls::{FrameBuffer, MAX_READ_BYTES};
use nuvale_consensus::Input;
use nuvale_flow::limits::{FRAME_COST_BYTES, MAX_QUEUED_PEER_BYTES};
use nuvale_flow::peer::{BacklogMeter, Channel, ConnectionId};
use nuvale_stages::{Arrival, PayloadStage};
use nuvale_types::{Committee, NodeId};
use slab::Slab;
use tokio::sync::oneshot;

use super::frame::{Frame, MAX_FRAME_BYTES};
use super::inbound::Inbound;
use super::link::Link;
use super::socket::PeerSocket;

/// Keeps the consensus thread's turns short, whatever a peer sends.
const CONTROL_READ_BYTES: usize = 16 << 10;
/// A longer frame grows its buffer as it arrives.
const MAX_RESERVED_BYTES: usize = 512 << 10;

/// `None` only wakes the loop.
pub type ReaderMailbox = Mailbox<Option<OpenConnection>>;

pub struct OpenConnection {
    pub link: Arc<Link>,
    pub channel: Channel,
    pub socket: Arc<PeerSocket>,
    pub inbound: Arc<Inbound>,
    pub on_failure: oneshot::Sender<anyhow::Error>,
}

/// Counts against its connection's limit until it is dropped.
pub struct QueuePermit {
    queued_bytes: Arc<AtomicUsize>,
    bytes: usize,
    mailbox: Option<ReaderMailbox>,
}

impl Drop for QueuePermit {
    fn drop(&mut self) {
        let previous_bytes = self.queued_bytes.fetch_sub(self.bytes, Ordering::Relaxed);
        if (MAX_QUEUED_PEER_BYTES..MAX_QUEUED_PEER_BYTES + self.bytes).contains(&previous_bytes)
            && let Some(mailbox) = &self.mailbox
        {
            mailbox.send_message(None);
        }
    }
}

pub struct PeerInputs {
    pub connection_id: ConnectionId,
    pub inputs: Vec<Input>,
    pub permit: QueuePermit,
}

struct Reader {
    connection: OpenConnection,
    frames: FrameBuffer,
    queued_bytes: Arc<AtomicUsize>,
    backlog_meter: BacklogMeter,
    /// The origin of the meter's timestamps.
    opened_at: Instant,
}

impl Reader {
    /// Call it after each [`Reader::read_frames`].
    fn poll_backlog(&mut self) -> Option<Input> {
        let OpenConnection { link, .. } = &self.connection;
        let (bytes, is_drained) = self.frames.find_last_read()?;
        let backlog =
            self.backlog_meter.record_read(bytes, is_drained, self.opened_at.elapsed())?;
        Some(Input::Backlog { peer: link.peer_id, backlog })
    }

    fn is_due(&self) -> bool {
        self.frames.is_readable()
            && self.queued_bytes.load(Ordering::Relaxed) < MAX_QUEUED_PEER_BYTES
    }

    fn read_frames(
        &mut self,
        mailbox: Option<ReaderMailbox>,
    ) -> anyhow::Result<(Vec<Frame>, QueuePermit)> {
        let OpenConnection { link, channel, socket, .. } = &self.connection;
        let max_bytes =
            if *channel == Channel::Control { CONTROL_READ_BYTES } else { MAX_READ_BYTES };
        socket.read_into(&mut self.frames, max_bytes)?;
        link.record_activity(*channel);
        let (mut frames, mut bytes) = (Vec::new(), 0);
        while let Some(length) = self.frames.peek_length() {
            ensure!(
                length as usize <= MAX_FRAME_BYTES,
                "a frame has {length} bytes, expected at most {MAX_FRAME_BYTES}"
            );
            let Some(frame) = self.frames.take_frame().map(Frame::decode).transpose()? else {
                break;
            };
            ensure!(
                frame.is_allowed_on(*channel),
                "a frame of kind {} is not allowed on channel {channel:?}",
                frame.get_kind()
            );
            bytes += length as usize + FRAME_COST_BYTES;
            frames.push(frame);
        }
        self.queued_bytes.fetch_add(bytes, Ordering::Relaxed);
        Ok((frames, QueuePermit { queued_bytes: self.queued_bytes.clone(), bytes, mailbox }))
    }
}

/// What one read of each connection has returned.
#[derive(Default)]
struct Turn {
    arrivals_by_peer: Vec<(NodeId, Vec<Arrival>)>,
    /// For each of `arrivals_by_peer`, with the inputs that follow its arrivals.
    deliveries: Vec<PeerInputs>,
    committee: Option<Arc<Committee>>,
}

#[derive(Default)]
pub struct PeerReaders {
    readers: Slab<Reader>,
    stage: PayloadStage,
    /// Wakes this loop when a full queue has space again. A loop that drops its own permits needs none.
    mailbox: Option<ReaderMailbox>,
    is_relay: bool,
}

impl PeerReaders {
    pub fn with_mailbox(mailbox: ReaderMailbox) -> Self {
        Self { mailbox: Some(mailbox), ..Self::default() }
    }

    pub fn add_connection(&mut self, connection: OpenConnection, registry: &Registry) {
        // A replaced connection is not read to its end while its peer is paused.
        self.readers.retain(|_, reader| !reader.connection.on_failure.is_closed());
        let entry = self.readers.vacant_entry();
        if let Err(error) = connection.socket.register(registry, Token(entry.key())) {
            return drop(connection.on_failure.send(error.into()));
        }
        let mut frames = FrameBuffer::new(Vec::new(), MAX_RESERVED_BYTES, u32::from_le_bytes);
        if connection.channel == Channel::Payload {
            frames.track_reads();
        }
        let queued_bytes = connection.link.get_queued_bytes(connection.channel);
        let (backlog_meter, opened_at) = (BacklogMeter::default(), Instant::now());
        entry.insert(Reader { connection, frames, queued_bytes, backlog_meter, opened_at });
    }

    pub fn handle_readiness(&mut self, readiness: Readiness) {
        // A removed connection stays registered until its senders have dropped it.
        if let Some(reader) = self.readers.get_mut(readiness.token.0) {
            reader.frames.handle_readiness(readiness);
            if readiness.is_writable {
                reader.connection.socket.flush_frames();
            }
        }
    }

    /// Reads once from each connection that has data, and passes the verified inputs to `deliver`.
    pub fn read_connections(&mut self, mut deliver: impl FnMut(PeerInputs)) {
        let (mut turn, mut failures) = (Turn::default(), Vec::new());
        for key in 0..self.readers.capacity() {
            if self.readers.get(key).is_some_and(Reader::is_due)
                && let Err(error) = self.read_connection(key, &mut turn)
            {
                failures.push((self.readers.remove(key).connection.on_failure, error));
            }
        }
        if let Some(committee) = turn.committee {
            let inputs_by_peer = self.stage.verify_turn(turn.arrivals_by_peer, &committee);
            for (mut delivery, mut inputs) in turn.deliveries.into_iter().zip(inputs_by_peer) {
                inputs.append(&mut delivery.inputs);
                if !inputs.is_empty() {
                    deliver(PeerInputs { inputs, ..delivery });
                }
            }
        }
        failures.into_iter().for_each(|(on_failure, error)| drop(on_failure.send(error)));
    }

    fn read_connection(&mut self, key: usize, turn: &mut Turn) -> anyhow::Result<()> {
        let (frames, permit) = self.readers[key].read_frames(self.mailbox.clone())?;
        let backlog = self.readers[key].poll_backlog();
        let OpenConnection { link, inbound, channel, socket, .. } = &self.readers[key].connection;
        if !link.is_retired() && (!frames.is_empty() || backlog.is_some()) {
            self.is_relay |= inbound.forward_batches(&frames);
            let arrivals = inbound.decode_frames(link, *channel, socket, frames)?;
            let (connection_id, inputs) = ((link.peer_id, *channel), Vec::from_iter(backlog));
            turn.arrivals_by_peer.push((link.peer_id, arrivals));
            turn.deliveries.push(PeerInputs { connection_id, inputs, permit });
            turn.committee.get_or_insert_with(|| inbound.membership.get_committee());
        }
        ensure!(!self.readers[key].frames.is_ended(), "the peer closed the connection");
        Ok(())
    }

    /// Whether this loop has ever forwarded a batch.
    pub fn is_relay(&self) -> bool {
        self.is_relay
    }

    /// When to call [`PeerReaders::read_connections`] if no socket becomes ready.
    pub fn get_deadline(&self) -> Option<Instant> {
        let is_due = self.readers.iter().any(|(_, reader)| reader.is_due());
        is_due.then(Instant::now)
    }
}

#[cfg(test)]
mod tests {
    use nuvale_api::event_loop::EventLoop;

    use super::*;

    #[test]
    fn only_the_permit_that_makes_space_in_a_full_queue_wakes_its_reader() {
        let (mut event_loop, bytes) = (EventLoop::new().unwrap(), MAX_QUEUED_PEER_BYTES / 2);
        let queued_bytes = Arc::new(AtomicUsize::new(3 * bytes));
        let wake_counts = [(); 3].map(|()| {
            let (mailbox, mut events) = (Some(event_loop.get_mailbox()), Vec::new());
            drop(QueuePermit { queued_bytes: queued_bytes.clone(), bytes, mailbox });
            event_loop.wait_for_events(Some(Instant::now()), &mut events);
            events.len()
        });
        assert_eq!(wake_counts, [0, 1, 0]);
    }
}
