//! Reads the frames of one peer connection, within a bound on what it has queued.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::ensure;
use nuvale_api::event_loop::{Mailbox, Readiness};
use nuvale_api::tls::{FrameBuffer, MAX_READ_BYTES};
use nuvale_consensus::Input;
use nuvale_flow::limits::{FRAME_COST_BYTES, MAX_QUEUED_PEER_BYTES};
use nuvale_flow::peer::{BacklogMeter, Channel};
use nuvale_stages::Arrival;
use tokio::sync::oneshot;

use super::frame::{Frame, MAX_FRAME_BYTES};
use super::inbound::Inbound;
use super::link::Link;
use super::socket::PeerSocket;

/// Keeps the consensus thread's turns short, whatever a peer sends.
const CONTROL_READ_BYTES: usize = 16 << 10;
/// The same for each read and each frame of an inline connection: see [`super::InlineReaders`].
pub(super) const MAX_INLINE_BYTES: usize = 8 << 10;
/// A payload connection becomes inline after this time without load.
pub(super) const MIN_UNLOADED_DURATION: Duration = Duration::from_millis(500);
/// A longer frame grows its buffer as it arrives.
const MAX_RESERVED_BYTES: usize = 512 << 10;

/// `None` only wakes the loop.
pub type ReaderMailbox = Mailbox<Option<Box<Reader>>>;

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

/// Decides whether the consensus thread or a payload thread reads a payload connection.
struct ThreadChoice {
    is_inline: bool,
    /// When the connection last had work that must not delay votes, unless that was long ago.
    loaded_at: Option<Instant>,
}

impl ThreadChoice {
    fn must_leave_consensus_thread(&self) -> bool {
        self.is_inline && self.loaded_at.is_some()
    }

    /// Returns whether `is_inline` has changed.
    fn poll_change(&mut self, now: Instant) -> bool {
        if !self.is_inline {
            self.loaded_at.take_if(|time| now >= *time + MIN_UNLOADED_DURATION);
        }
        std::mem::replace(&mut self.is_inline, self.loaded_at.is_none()) != self.is_inline
    }
}

pub struct Reader {
    pub(super) connection: OpenConnection,
    /// Of the payload or catch-up thread. The consensus thread drops the permits itself, and needs no wake-up.
    mailbox: Option<ReaderMailbox>,
    frames: FrameBuffer,
    queued_bytes: Arc<AtomicUsize>,
    backlog_meter: BacklogMeter,
    /// The origin of the meter's timestamps.
    opened_at: Instant,
    thread_choice: ThreadChoice,
    /// Whether another thread may have left complete frames in `frames`, or `held_arrivals`.
    has_moved: bool,
    /// They precede the frames of the next read.
    pub(super) held_arrivals: Vec<Arrival>,
}

impl Reader {
    pub fn new(connection: OpenConnection, mailbox: Option<ReaderMailbox>) -> Box<Self> {
        let mut frames = FrameBuffer::new(Vec::new(), MAX_RESERVED_BYTES, u32::from_le_bytes);
        if connection.channel == Channel::Payload {
            frames.track_reads();
        }
        let opened_at = Instant::now();
        Box::new(Self {
            queued_bytes: connection.link.get_queued_bytes(connection.channel),
            connection,
            mailbox,
            frames,
            backlog_meter: BacklogMeter::default(),
            opened_at,
            thread_choice: ThreadChoice { is_inline: false, loaded_at: Some(opened_at) },
            has_moved: false,
            held_arrivals: Vec::new(),
        })
    }

    pub(super) fn handle_readiness(&mut self, readiness: Readiness) {
        self.frames.handle_readiness(readiness);
        if readiness.is_writable && self.connection.socket.has_backlog() {
            self.record_load();
            // The payload thread's registration reports the socket again.
            if !self.thread_choice.is_inline {
                self.connection.socket.flush_frames();
            }
        }
    }

    /// Keeps a payload connection off the consensus thread for `MIN_UNLOADED_DURATION`.
    pub(super) fn record_load(&mut self) {
        self.thread_choice.loaded_at = Some(Instant::now());
    }

    /// Returns whether the other kind of thread must read this connection from now on.
    pub(super) fn poll_move(&mut self, now: Instant) -> bool {
        let must_move =
            self.connection.channel == Channel::Payload && self.thread_choice.poll_change(now);
        self.has_moved |= must_move;
        must_move
    }

    pub(super) fn must_leave_consensus_thread(&self) -> bool {
        self.thread_choice.must_leave_consensus_thread()
    }

    pub(super) fn return_to_payload_thread(self: Box<Self>) {
        self.mailbox.clone().expect("a payload connection has a mailbox").send_message(Some(self));
    }

    /// Call it after each [`Reader::read_frames`].
    pub(super) fn poll_backlog(&mut self) -> Option<Input> {
        let (bytes, is_drained) = self.frames.find_last_read()?;
        let backlog =
            self.backlog_meter.record_read(bytes, is_drained, self.opened_at.elapsed())?;
        self.record_load();
        Some(Input::Backlog { peer: self.connection.link.peer_id, backlog })
    }

    pub(super) fn is_due(&self) -> bool {
        (self.frames.is_readable() || self.has_moved)
            && self.queued_bytes.load(Ordering::Relaxed) < MAX_QUEUED_PEER_BYTES
    }

    /// The payload thread first takes the frames that an inline connection has left.
    pub(super) fn is_ended(&self) -> bool {
        self.frames.is_ended() && !self.must_leave_consensus_thread()
    }

    pub(super) fn read_frames(&mut self) -> anyhow::Result<(Vec<Frame>, QueuePermit)> {
        let (channel, is_inline) = (self.connection.channel, self.thread_choice.is_inline);
        let max_bytes = match channel {
            Channel::Control => CONTROL_READ_BYTES,
            _ if is_inline => MAX_INLINE_BYTES,
            _ => MAX_READ_BYTES,
        };
        self.connection.socket.read_into(&mut self.frames, max_bytes)?;
        self.connection.link.record_activity(channel);
        self.has_moved = false;
        let (mut frames, mut bytes) = (Vec::new(), 0);
        while let Some(length) = self.frames.peek_length() {
            ensure!(
                length as usize <= MAX_FRAME_BYTES,
                "a frame has {length} bytes, expected at most {MAX_FRAME_BYTES}"
            );
            if length as usize > MAX_INLINE_BYTES {
                self.record_load();
                if is_inline {
                    break;
                }
            }
            let Some(frame) = self.frames.take_frame().map(Frame::decode).transpose()? else {
                break;
            };
            ensure!(
                frame.is_allowed_on(channel),
                "a frame of kind {} is not allowed on channel {channel:?}",
                frame.get_kind()
            );
            bytes += length as usize + FRAME_COST_BYTES;
            frames.push(frame);
        }
        self.queued_bytes.fetch_add(bytes, Ordering::Relaxed);
        let (queued_bytes, mailbox) = (self.queued_bytes.clone(), self.mailbox.clone());
        Ok((frames, QueuePermit { queued_bytes, bytes, mailbox }))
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

    #[test]
    fn a_connection_leaves_the_consensus_thread_at_once_and_returns_after_a_time_without_load() {
        let start_time = Instant::now();
        let mut choice = ThreadChoice { is_inline: false, loaded_at: Some(start_time) };
        // The time in halves of `MIN_UNLOADED_DURATION`, whether there is load, and the expected `is_inline`.
        let steps = [(1, true, false), (2, false, false), (3, false, true), (4, false, true)];
        for (half_count, has_load, expected) in steps.into_iter().chain([(5, true, false)]) {
            let (now, was_inline) =
                (start_time + half_count * MIN_UNLOADED_DURATION / 2, choice.is_inline);
            choice.loaded_at = has_load.then_some(now).or(choice.loaded_at);
            assert_eq!(choice.poll_change(now), expected != was_inline, "at {half_count}");
            assert_eq!(choice.is_inline, expected, "at {half_count}");
        }
    }
}
