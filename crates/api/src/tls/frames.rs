//! The length-prefixed frames that have been read from a connection.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};

use crate::event_loop::Readiness;

const PREFIX_BYTES: usize = size_of::<u32>();
/// Shorter frames share one buffer, so that a read of many takes no more memory than it has bytes.
const MIN_SEPARATE_FRAME_BYTES: usize = 192;

/// What has been read from a [`super::TlsSocket`], and whether there is more.
///
/// A frame is normally assembled in an allocation of its own length, which its consumer keeps. An idle
/// connection holds no memory.
pub struct FrameBuffer {
    /// Complete, and with their prefixes. They precede `bytes`.
    separate_frames: VecDeque<Vec<u8>>,
    bytes: Vec<u8>,
    taken_count: usize,
    /// The most that a length prefix allocates before its frame has arrived.
    max_reserved_bytes: usize,
    decode_length: fn([u8; PREFIX_BYTES]) -> u32,
    is_readable: bool,
    is_end_reported: bool,
    has_urgent_data: bool,
    is_ended: bool,
    /// Of ciphertext.
    last_read_bytes: usize,
    /// The total length of the plaintext.
    pub(super) received_bytes: u64,
    /// Whether the last read ended within a TLS record. `None` unless [`FrameBuffer::track_reads`] was called.
    pub(super) has_partial_record: Option<bool>,
}

impl FrameBuffer {
    /// `bytes` were read before the socket left its runtime.
    pub fn new(
        bytes: Vec<u8>,
        max_reserved_bytes: usize,
        decode_length: fn([u8; PREFIX_BYTES]) -> u32,
    ) -> Self {
        Self {
            separate_frames: VecDeque::new(),
            bytes,
            taken_count: 0,
            max_reserved_bytes,
            decode_length,
            is_readable: true,
            is_end_reported: false,
            has_urgent_data: false,
            is_ended: false,
            last_read_bytes: 0,
            received_bytes: 0,
            has_partial_record: None,
        }
    }

    /// Enables [`FrameBuffer::find_last_read`], which costs each read a second pass through TLS.
    pub fn track_reads(&mut self) {
        self.has_partial_record = Some(false);
    }

    pub fn handle_readiness(&mut self, readiness: Readiness) {
        self.is_end_reported |= readiness.is_closed;
        self.has_urgent_data |= readiness.has_urgent_data;
        self.is_readable |= (readiness.is_readable || readiness.is_closed) && !self.is_ended;
    }

    /// A read of at most `max_bytes` has returned `length` bytes, or 0 if it would have blocked.
    pub(super) fn record_read(&mut self, length: usize, max_bytes: usize) {
        // This assumes edge-triggered epoll, because mio itself requires reads until `WouldBlock`.
        // After a short read, new data is reported again. An end that came with the data is not,
        // nor are the bytes after urgent data.
        self.is_readable =
            length == max_bytes || length > 0 && (self.is_end_reported || self.has_urgent_data);
        self.last_read_bytes = length;
    }

    pub(super) fn record_end(&mut self) {
        (self.is_ended, self.is_readable) = (true, false);
    }

    pub(super) fn push_plaintext(&mut self, mut plaintext: &[u8]) {
        self.remove_taken_bytes();
        self.received_bytes += plaintext.len() as u64;
        while let Some(frame_bytes) =
            self.decode_prefix(if self.bytes.is_empty() { plaintext } else { &self.bytes })
            && let frame_bytes = (frame_bytes as usize).saturating_add(PREFIX_BYTES)
            && frame_bytes >= MIN_SEPARATE_FRAME_BYTES
            && let Some(missing_bytes) = frame_bytes.checked_sub(self.bytes.len())
        {
            let capacity = frame_bytes.min(self.max_reserved_bytes);
            self.bytes.reserve_exact(capacity.saturating_sub(self.bytes.len()));
            let Some(last_bytes) = plaintext.split_off(..missing_bytes) else { break };
            self.bytes.reserve_exact(missing_bytes);
            self.bytes.extend_from_slice(last_bytes);
            self.bytes.shrink_to_fit();
            self.separate_frames.push_back(std::mem::take(&mut self.bytes));
        }
        self.bytes.extend_from_slice(plaintext);
    }

    fn decode_prefix(&self, bytes: &[u8]) -> Option<u32> {
        bytes.first_chunk().copied().map(self.decode_length)
    }

    pub fn is_readable(&self) -> bool {
        self.is_readable
    }

    /// Whether the other side sends no more than is buffered.
    pub fn is_ended(&self) -> bool {
        self.is_ended
    }

    /// Unless the last read was empty: its length, and whether all of it was taken as frames.
    pub fn find_last_read(&self) -> Option<(usize, bool)> {
        let is_drained = !self.has_partial_record?
            && self.separate_frames.is_empty()
            && self.taken_count == self.bytes.len();
        (self.last_read_bytes > 0).then_some((self.last_read_bytes, is_drained))
    }

    /// The length of the next frame, which may be incomplete.
    pub fn peek_length(&self) -> Option<u32> {
        let first_frame = self.separate_frames.front().map(Vec::as_slice);
        self.decode_prefix(first_frame.unwrap_or(&self.bytes[self.taken_count..]))
    }

    /// The result shares its memory with no other frame.
    pub fn take_frame(&mut self) -> Option<Bytes> {
        if let Some(mut frame) = self.separate_frames.pop_front().map(Bytes::from) {
            frame.advance(PREFIX_BYTES);
            return Some(frame);
        }
        let start = self.taken_count + PREFIX_BYTES;
        let end = self.peek_length().map(|length| start.saturating_add(length as usize));
        let Some(frame) = end.and_then(|end| self.bytes.get(start..end)) else {
            self.remove_taken_bytes();
            return None;
        };
        self.taken_count = start + frame.len();
        Some(Bytes::copy_from_slice(frame))
    }

    /// Also releases their memory.
    pub fn remove_taken_bytes(&mut self) {
        if self.taken_count > 0 {
            self.bytes = self.bytes[std::mem::take(&mut self.taken_count)..].to_vec();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_keep_their_order_and_bytes_however_the_plaintext_is_split() {
        let lengths = [300, 0, 187, 188, 5000, 1, 1, 700, 700, 20_000, 3];
        let expected = Vec::from_iter((0u8..).zip(lengths).map(|(byte, count)| vec![byte; count]));
        let encode_frame =
            |frame: &Vec<u8>| [&(frame.len() as u32).to_be_bytes(), &frame[..]].concat();
        let plaintext = Vec::from_iter(expected.iter().flat_map(encode_frame));
        for chunk_bytes in (1..400).chain([4096, plaintext.len()]) {
            for max_frames_per_read in [0, 1, usize::MAX] {
                let mut frames = FrameBuffer::new(Vec::new(), 1000, u32::from_be_bytes);
                let mut actual = Vec::new();
                for chunk in plaintext.chunks(chunk_bytes) {
                    frames.push_plaintext(chunk);
                    actual.extend(
                        std::iter::from_fn(|| frames.take_frame()).take(max_frames_per_read),
                    );
                }
                actual.extend(std::iter::from_fn(|| frames.take_frame()));
                assert_eq!(actual, expected, "chunk_bytes is {chunk_bytes}");
                assert_eq!(frames.bytes.capacity(), 0);
            }
        }
    }

    #[test]
    fn a_length_prefix_allocates_at_most_max_reserved_bytes() {
        let mut frames = FrameBuffer::new(Vec::new(), 1000, u32::from_be_bytes);
        frames.push_plaintext(&[0xff; 10]);
        assert_eq!((frames.peek_length(), frames.take_frame()), (Some(u32::MAX), None));
        assert_eq!(frames.bytes.capacity(), 1000);
    }
}
