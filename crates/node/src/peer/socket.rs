//! One open connection to a peer. The thread that has a frame writes it, so sending wakes no other thread.

use std::io;
use std::time::Instant;

use nuvale_api::event_loop::{Registry, Token};
use nuvale_api::tls::{FrameBuffer, TlsSocket};
use nuvale_flow::peer::{Outbox, Urgency};
use parking_lot::Mutex;
use std::sync::Arc;

use super::frame::Frame;
use crate::metrics::Metrics;

struct State {
    socket: TlsSocket,
    outbox: Outbox<Frame>,
}

pub struct PeerSocket {
    state: Mutex<State>,
    metrics: Arc<Metrics>,
    /// The origin of the outbox's timestamps.
    created_at: Instant,
}

impl PeerSocket {
    pub fn new(socket: TlsSocket, metrics: Arc<Metrics>) -> Self {
        Self {
            state: State { socket, outbox: Outbox::default() }.into(),
            metrics,
            created_at: Instant::now(),
        }
    }

    pub fn register(&self, registry: &Registry, token: Token) -> io::Result<()> {
        self.state.lock().socket.register(registry, token)
    }

    pub fn read_into(&self, frames: &mut FrameBuffer, max_bytes: usize) -> io::Result<()> {
        self.state.lock().socket.read_into(frames, max_bytes)
    }

    /// Drops the frame if the outbox is full.
    pub fn queue_frame(&self, frame: Frame, urgency: Urgency) {
        let encoded_bytes = frame.get_encoded_bytes();
        if self.state.lock().outbox.push_frame(frame, encoded_bytes, urgency).is_err() {
            self.metrics.dropped_frames.inc();
        }
    }

    pub fn clear_queue(&self) {
        self.state.lock().outbox = Outbox::default();
    }

    /// Writes the frames that are due, until the socket is full. Its reader calls this again when there
    /// is room. Returns when coalesced frames are due.
    pub fn flush_frames(&self) -> Option<Instant> {
        let (State { socket, outbox }, mut frames) = (&mut *self.state.lock(), Vec::new());
        loop {
            socket.flush_bytes().inspect_err(|_| socket.shut_down()).ok()?;
            let wake_time = outbox.get_wake_time().filter(|_| !socket.has_queued_bytes())?;
            outbox.poll_frames(self.created_at.elapsed(), &mut frames);
            if frames.is_empty() {
                return Some(self.created_at + wake_time);
            }
            self.metrics.socket_writes.inc();
            self.metrics.sent_frames.inc_by(frames.len() as u64);
            for frame in frames.drain(..) {
                let (header, body) = frame.encode_parts();
                self.metrics.sent_bytes.inc_by((header.len() + body.len()) as u64);
                socket.queue_bytes([&header, body]).inspect_err(|_| socket.shut_down()).ok()?;
            }
        }
    }

    pub fn shut_down(&self) {
        self.state.lock().socket.shut_down();
    }
}
