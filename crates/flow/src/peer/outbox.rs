//! The frames that wait for one peer's connection.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Timestamp;

/// Frames beyond this are dropped. Consensus repeats or fetches whatever matters.
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// The memory that a queued frame occupies besides its body.
const FRAME_OVERHEAD_BYTES: usize = 64;
const MAX_WRITE_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    Immediate,
    /// May wait for other frames until this long after the last write, which saves packets.
    Coalesced(Duration),
}

/// The frame was dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OutboxFull;

/// Exists while its connection does. The driver calls [`Outbox::poll_frames`] after each write, at
/// [`Outbox::get_wake_time`], and when [`Outbox::push_frame`] asks for it.
pub struct Outbox<Frame> {
    /// Each with what it counts for in `queued_bytes`.
    frames: VecDeque<(Frame, usize)>,
    queued_bytes: usize,
    /// The shortest that a queued frame allows.
    coalescing_delay: Duration,
    written_at: Timestamp,
}

impl<Frame> Default for Outbox<Frame> {
    fn default() -> Self {
        Self {
            frames: VecDeque::new(),
            queued_bytes: 0,
            coalescing_delay: Duration::ZERO,
            written_at: Timestamp::ZERO,
        }
    }
}

impl<Frame> Outbox<Frame> {
    /// Returns whether the wake time has become earlier.
    pub fn push_frame(
        &mut self,
        frame: Frame,
        encoded_bytes: usize,
        urgency: Urgency,
    ) -> Result<bool, OutboxFull> {
        if self.queued_bytes > MAX_QUEUED_BYTES {
            return Err(OutboxFull);
        }
        let wake_time = self.get_wake_time();
        self.coalescing_delay = match urgency {
            Urgency::Immediate => Duration::ZERO,
            Urgency::Coalesced(delay) if self.frames.is_empty() => delay,
            Urgency::Coalesced(delay) => delay.min(self.coalescing_delay),
        };
        self.queued_bytes += encoded_bytes + FRAME_OVERHEAD_BYTES;
        self.frames.push_back((frame, encoded_bytes + FRAME_OVERHEAD_BYTES));
        Ok(self.get_wake_time() != wake_time)
    }

    pub fn get_wake_time(&self) -> Option<Timestamp> {
        self.frames.front()?;
        let is_urgent = self.coalescing_delay.is_zero() || self.queued_bytes >= MAX_WRITE_BYTES;
        Some(if is_urgent { Timestamp::ZERO } else { self.written_at + self.coalescing_delay })
    }

    /// Moves up to one write's worth of frames into `frames`, if they are due.
    pub fn poll_frames(&mut self, now: Timestamp, frames: &mut Vec<Frame>) {
        if self.get_wake_time().is_none_or(|wake_time| wake_time > now) {
            return;
        }
        let remaining_bytes = self.queued_bytes.saturating_sub(MAX_WRITE_BYTES);
        while self.queued_bytes > remaining_bytes {
            let (frame, bytes) = self.frames.pop_front().expect("queued_bytes counts each frame");
            self.queued_bytes -= bytes;
            frames.push(frame);
        }
        self.coalescing_delay = Duration::ZERO;
        self.written_at = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    fn take_frames(outbox: &mut Outbox<u32>, now_ms: u32) -> Vec<u32> {
        let mut frames = Vec::new();
        outbox.poll_frames(now_ms * MILLISECOND, &mut frames);
        frames
    }

    #[test]
    fn a_coalesced_frame_waits_for_the_delay_or_an_immediate_frame() {
        let mut outbox = Outbox::default();
        assert_eq!(outbox.push_frame(1, 100, Urgency::Coalesced(2 * MILLISECOND)), Ok(true));
        assert_eq!(take_frames(&mut outbox, 10), [1]);
        assert_eq!(outbox.push_frame(2, 100, Urgency::Coalesced(2 * MILLISECOND)), Ok(true));
        assert_eq!(outbox.push_frame(3, 100, Urgency::Coalesced(2 * MILLISECOND)), Ok(false));
        assert_eq!(outbox.get_wake_time(), Some(12 * MILLISECOND));
        assert_eq!(take_frames(&mut outbox, 11), [0; 0]);
        assert_eq!(outbox.push_frame(4, 100, Urgency::Immediate), Ok(true));
        assert_eq!(take_frames(&mut outbox, 11), [2, 3, 4]);
    }

    #[test]
    fn a_full_outbox_drops_frames_until_the_next_write() {
        let mut outbox = Outbox::default();
        assert_eq!(outbox.push_frame(1, MAX_QUEUED_BYTES, Urgency::Immediate), Ok(true));
        assert_eq!(outbox.push_frame(2, 1, Urgency::Immediate), Err(OutboxFull));
        assert_eq!(take_frames(&mut outbox, 0), [1]);
        assert_eq!(outbox.push_frame(3, 1, Urgency::Immediate), Ok(true));
    }
}
