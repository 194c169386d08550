//! The frames that wait for one peer's connection.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::frame::Frame;

/// Frames beyond this are dropped. Consensus repeats or fetches whatever matters.
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// The memory that a queued frame occupies besides its body.
const FRAME_OVERHEAD_BYTES: usize = 64;
const MAX_WRITE_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    Immediate,
    /// May wait for other frames, which saves packets.
    Coalesced,
}

#[derive(Default)]
struct Queue {
    is_open: bool,
    frames: VecDeque<Frame>,
    bytes: usize,
    has_immediate_frame: bool,
}

#[derive(Default)]
pub struct Outbox {
    queue: Mutex<Queue>,
    notify: Notify,
}

impl Outbox {
    /// Discards the queue. A closed outbox discards every frame.
    pub fn set_open(&self, is_open: bool) {
        *self.queue.lock() = Queue { is_open, ..Queue::default() };
    }

    pub fn is_open(&self) -> bool {
        self.queue.lock().is_open
    }

    /// Returns `false` if the queue is full.
    pub fn push_frame(&self, frame: Frame, urgency: Urgency) -> bool {
        let mut queue = self.queue.lock();
        if !queue.is_open || queue.bytes > MAX_QUEUED_BYTES {
            return !queue.is_open;
        }
        let is_first_immediate = urgency == Urgency::Immediate && !queue.has_immediate_frame;
        let must_wake = queue.frames.is_empty() || is_first_immediate;
        queue.has_immediate_frame |= is_first_immediate;
        queue.bytes += frame.get_encoded_bytes() + FRAME_OVERHEAD_BYTES;
        queue.frames.push_back(frame);
        drop(queue);
        if must_wake {
            self.notify.notify_one();
        }
        true
    }

    /// Waits for frames and moves up to one write's worth into `frames`. Coalesced frames wait until
    /// `coalescing_delay` after `written_at`.
    pub async fn take_frames(
        &self,
        frames: &mut Vec<Frame>,
        written_at: Instant,
        coalescing_delay: Duration,
    ) {
        loop {
            let is_empty = {
                let mut queue = self.queue.lock();
                let is_due =
                    || queue.bytes >= MAX_WRITE_BYTES || written_at.elapsed() >= coalescing_delay;
                if !queue.frames.is_empty() && (queue.has_immediate_frame || is_due()) {
                    return queue.drain_into(frames);
                }
                queue.frames.is_empty()
            };
            if is_empty {
                self.notify.notified().await;
            } else {
                let _ =
                    tokio::time::timeout_at(written_at + coalescing_delay, self.notify.notified())
                        .await;
            }
        }
    }
}

impl Queue {
    fn drain_into(&mut self, frames: &mut Vec<Frame>) {
        let remaining_bytes = self.bytes.saturating_sub(MAX_WRITE_BYTES);
        while self.bytes > remaining_bytes {
            let frame = self.frames.pop_front().expect("bytes are counted for queued frames");
            self.bytes -= frame.get_encoded_bytes() + FRAME_OVERHEAD_BYTES;
            frames.push(frame);
        }
        self.has_immediate_frame = !self.frames.is_empty();
    }
}
