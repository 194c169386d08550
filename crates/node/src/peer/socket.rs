//! One open connection to a peer. The thread that has a frame writes it, so sending wakes no other thread.

use std::io;

use nuvale_api::event_loop::{Registry, Token};
use nuvale_api::tls::{FrameBuffer, TlsSocket};
use nuvale_flow::peer::Outbox;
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
}

impl PeerSocket {
    pub fn new(socket: TlsSocket, metrics: Arc<Metrics>) -> Self {
        Self { state: State { socket, outbox: Outbox::default() }.into(), metrics }
    }

    pub fn register(&self, registry: &Registry, token: Token) -> io::Result<()> {
        self.state.lock().socket.register(registry, token)
    }

    pub fn deregister(&self, registry: &Registry) -> io::Result<()> {
        self.state.lock().socket.deregister(registry)
    }

    /// Whether the socket was full at the last write. An outbox has frames only then, or during a send.
    pub fn has_backlog(&self) -> bool {
        self.state.lock().socket.has_queued_bytes()
    }

    pub fn read_into(&self, frames: &mut FrameBuffer, max_bytes: usize) -> io::Result<()> {
        self.state.lock().socket.read_into(frames, max_bytes)
    }

    /// Drops the frame if the outbox is full.
    pub fn queue_frame(&self, frame: Frame) {
        let encoded_bytes = frame.get_encoded_bytes();
        if self.state.lock().outbox.push_frame(frame, encoded_bytes).is_err() {
            self.metrics.dropped_frames.inc();
        }
    }

    pub fn clear_queue(&self) {
        self.state.lock().outbox = Outbox::default();
    }

    /// Writes the queued frames until the socket is full. Its reader calls this again when there is room.
    pub fn flush_frames(&self) {
        let State { socket, outbox } = &mut *self.state.lock();
        if self.write_frames(socket, outbox).is_err() {
            socket.shut_down();
        }
    }

    fn write_frames(&self, socket: &mut TlsSocket, outbox: &mut Outbox<Frame>) -> io::Result<()> {
        let mut frames = Vec::new();
        loop {
            socket.flush_bytes()?;
            if socket.has_queued_bytes() || outbox.is_empty() {
                return Ok(());
            }
            outbox.poll_frames(&mut frames);
            self.metrics.socket_writes.inc();
            self.metrics.sent_frames.inc_by(frames.len() as u64);
            for frame in frames.drain(..) {
                let (header, body) = frame.encode_parts();
                self.metrics.sent_bytes.inc_by((header.len() + body.len()) as u64);
                socket.queue_bytes([&header, body])?;
            }
        }
    }

    pub fn shut_down(&self) {
        self.state.lock().socket.shut_down();
    }
}
