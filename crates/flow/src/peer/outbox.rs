//! The frames that wait for one peer's connection.

use std::collections::VecDeque;

/// Frames beyond this are dropped. Consensus repeats or fetches whatever matters.
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// The memory that a queued frame occupies besides its body.
const FRAME_OVERHEAD_BYTES: usize = 64;
const MAX_WRITE_BYTES: usize = 256 << 10;

/// The frame was dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OutboxFull;

/// Exists while its connection does. The driver calls [`Outbox::poll_frames`] whenever it can write.
pub struct Outbox<Frame> {
    /// Each with what it counts for in `queued_bytes`.
    frames: VecDeque<(Frame, usize)>,
    queued_bytes: usize,
}

impl<Frame> Default for Outbox<Frame> {
    fn default() -> Self {
        Self { frames: VecDeque::new(), queued_bytes: 0 }
    }
}

impl<Frame> Outbox<Frame> {
    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub fn push_frame(&mut self, frame: Frame, encoded_bytes: usize) -> Result<(), OutboxFull> {
        if self.queued_bytes > MAX_QUEUED_BYTES {
            return Err(OutboxFull);
        }
        self.queued_bytes += encoded_bytes + FRAME_OVERHEAD_BYTES;
        self.frames.push_back((frame, encoded_bytes + FRAME_OVERHEAD_BYTES));
        Ok(())
    }

    /// Moves up to one write's worth of frames into `frames`.
    pub fn poll_frames(&mut self, frames: &mut Vec<Frame>) {
        let remaining_bytes = self.queued_bytes.saturating_sub(MAX_WRITE_BYTES);
        while self.queued_bytes > remaining_bytes {
            let (frame, bytes) = self.frames.pop_front().expect("queued_bytes counts each frame");
            self.queued_bytes -= bytes;
            frames.push(frame);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn take_frames(outbox: &mut Outbox<u32>) -> Vec<u32> {
        let mut frames = Vec::new();
        outbox.poll_frames(&mut frames);
        frames
    }

    #[test]
    fn a_full_outbox_drops_frames_until_the_next_write() {
        let mut outbox = Outbox::default();
        assert_eq!(outbox.push_frame(1, MAX_QUEUED_BYTES), Ok(()));
        assert_eq!(outbox.push_frame(2, 1), Err(OutboxFull));
        assert_eq!(take_frames(&mut outbox), [1]);
        assert_eq!([3, 4].map(|frame| outbox.push_frame(frame, 1)), [Ok(()); 2]);
        assert_eq!(take_frames(&mut outbox), [3, 4]);
    }
}
