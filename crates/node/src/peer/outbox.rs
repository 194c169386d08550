//! Shares one peer's `nuvale_flow::peer::Outbox` between the senders and the task that writes.

use nuvale_flow::peer::{self, OutboxFull, Urgency};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use super::frame::Frame;

pub struct Outbox {
    /// `None` without a connection.
    queue: Mutex<Option<peer::Outbox<Frame>>>,
    notify: Notify,
    /// The origin of the queue's timestamps.
    created_at: Instant,
}

impl Outbox {
    pub fn new() -> Self {
        Self { queue: Mutex::new(None), notify: Notify::new(), created_at: Instant::now() }
    }

    /// Discards the queue. A closed outbox discards every frame.
    pub fn reset_queue(&self, is_open: bool) {
        *self.queue.lock() = is_open.then(peer::Outbox::default);
    }

    pub fn clear_queue(&self) {
        if let Some(queue) = &mut *self.queue.lock() {
            *queue = peer::Outbox::default();
        }
    }

    pub fn is_open(&self) -> bool {
        self.queue.lock().is_some()
    }

    pub fn push_frame(&self, frame: Frame, urgency: Urgency) -> Result<(), OutboxFull> {
        let encoded_bytes = frame.get_encoded_bytes();
        let must_wake = match &mut *self.queue.lock() {
            Some(queue) => queue.push_frame(frame, encoded_bytes, urgency)?,
            None => false,
        };
        if must_wake {
            self.notify.notify_one();
        }
        Ok(())
    }

    /// Waits until frames are due, and moves one write's worth into the empty `frames`.
    pub async fn take_frames(&self, frames: &mut Vec<Frame>) {
        loop {
            let wake_time = self.queue.lock().as_mut().and_then(|queue| {
                queue.poll_frames(self.created_at.elapsed(), frames);
                queue.get_wake_time()
            });
            match wake_time {
                _ if !frames.is_empty() => return,
                Some(time) => {
                    drop(timeout_at(self.created_at + time, self.notify.notified()).await)
                }
                None => self.notify.notified().await,
            }
        }
    }
}
