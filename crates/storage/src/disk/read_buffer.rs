//! Reused buffers for long reads. A new buffer costs a page fault and a segment of the transfer for
//! each of its pages: see `journal/audit.md`.

use std::ops::RangeInclusive;

use bytes::Bytes;
use parking_lot::Mutex;

use crate::file::{AlignedBuffer, PAGE_BYTES};

/// A scan's read at any offset within a page.
const MAX_POOLED_BYTES: usize = (4 << 20) + PAGE_BYTES;
const POOLED_LENGTHS: RangeInclusive<usize> = 1 << 20..=MAX_POOLED_BYTES;
const MAX_IDLE_BUFFER_COUNT: usize = 8;

static IDLE_BUFFERS: Mutex<Vec<AlignedBuffer>> = Mutex::new(Vec::new());

/// Returns `length` page-aligned bytes, or as many as `fill` says that it has written.
pub(super) fn fill_buffer<E>(
    length: usize,
    fill: impl FnOnce(&mut [u8]) -> Result<usize, E>,
) -> Result<Bytes, E> {
    if !POOLED_LENGTHS.contains(&length) {
        let mut buffer = AlignedBuffer::from_zeros(length);
        return fill(&mut buffer).map(|end| buffer.into_bytes().slice(..end));
    }
    let idle_buffer = IDLE_BUFFERS.lock().pop();
    let mut buffer =
        idle_buffer.unwrap_or_else(|| AlignedBuffer::with_huge_pages(MAX_POOLED_BYTES));
    buffer.resize(length.max(buffer.len()));
    let end = fill(&mut buffer[..length])?;
    Ok(Bytes::from_owner(PooledBuffer(Some(buffer))).slice(..end))
}

struct PooledBuffer(Option<AlignedBuffer>);

impl AsRef<[u8]> for PooledBuffer {
    fn as_ref(&self) -> &[u8] {
        self.0.as_deref().unwrap_or_default()
    }
}

impl Drop for PooledBuffer {
    fn drop(&mut self) {
        let mut idle_buffers = IDLE_BUFFERS.lock();
        if idle_buffers.len() < MAX_IDLE_BUFFER_COUNT {
            idle_buffers.extend(self.0.take());
        }
    }
}
