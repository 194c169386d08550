//! Synchronous writes at the end of the log.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::{Mutex, MutexGuard};

use super::{LogOffset, MAX_RECORD_BYTES, RecordContent, SegmentDirectory};
use crate::StorageError;
use crate::disk::PagedFile;
use crate::file::{AlignedBuffer, PAGE_BYTES, align_down, align_up};

/// A write takes no more records once it has this length.
const TARGET_WRITE_BYTES: usize = 4 << 20;

/// A segment that the appender and the preallocator both write.
pub(super) struct OpenSegment {
    pub file: PagedFile,
    /// Bytes below it belong to the appender, and only bytes from it on may be zero-filled.
    claimed_end: AtomicU64,
    /// Held to move `claimed_end`, and while zeros are written.
    claim_lock: Mutex<()>,
}

impl OpenSegment {
    fn write_pages(&self, offset: u64, pages: &[u8]) -> Result<(), StorageError> {
        let end = offset + pages.len() as u64;
        if end > self.claimed_end.load(Ordering::Acquire) {
            let _guard = self.claim_lock.lock();
            self.claimed_end.fetch_max(end, Ordering::AcqRel);
        }
        self.file.write_pages(offset, pages)
    }

    /// Writes `zeros` as often as needed to cover the unclaimed bytes below `end`, a page boundary.
    pub fn fill_with_zeros(&self, end: u64, zeros: &[u8]) -> Result<(), StorageError> {
        loop {
            let guard = self.claim_lock.lock();
            let start = self.claimed_end.load(Ordering::Acquire);
            let length = end.saturating_sub(start).min(zeros.len() as u64);
            if length == 0 {
                return Ok(());
            }
            self.file.write_pages(start, &zeros[..length as usize])?;
            self.claimed_end.store(start + length, Ordering::Release);
            MutexGuard::unlock_fair(guard);
        }
    }
}

/// The segment at the end of the log and the one after it.
pub(super) struct OpenSegments {
    directory: SegmentDirectory,
    segments: Mutex<BTreeMap<u32, Arc<OpenSegment>>>,
}

impl OpenSegments {
    pub fn new(directory: SegmentDirectory) -> Self {
        Self { directory, segments: Mutex::default() }
    }

    pub fn get_or_open(&self, index: u32) -> Result<Arc<OpenSegment>, StorageError> {
        let mut segments = self.segments.lock();
        if let Some(segment) = segments.get(&index) {
            return Ok(segment.clone());
        }
        let file = self.directory.open_for_writing(index)?;
        let claimed_end = AtomicU64::new(align_up(file.get_length()?));
        let segment = Arc::new(OpenSegment { file, claimed_end, claim_lock: Mutex::new(()) });
        // A segment in use stays, so that one file never has two values of `claimed_end`.
        segments.retain(|other, segment| *other + 1 >= index || Arc::strong_count(segment) > 1);
        segments.insert(index, segment.clone());
        Ok(segment)
    }
}

/// Collects records and writes them with the last partial page, so that the log needs no padding.
/// A call that has failed can be repeated.
pub(super) struct Appender {
    segments: Arc<OpenSegments>,
    segment: Arc<OpenSegment>,
    durable_end: LogOffset,
    /// The bytes from the page boundary at or below `durable_end`.
    buffer: AlignedBuffer,
}

impl Appender {
    pub fn new(segments: Arc<OpenSegments>, end: LogOffset) -> Result<Self, StorageError> {
        let segment = segments.get_or_open(end.segment)?;
        let mut buffer = AlignedBuffer::with_huge_pages(TARGET_WRITE_BYTES + 2 * MAX_RECORD_BYTES);
        let last_page =
            segment.file.read(align_down(end.byte.into()), end.byte as usize % PAGE_BYTES)?;
        buffer.append_with(|buffer| buffer.extend_from_slice(&last_page));
        Ok(Self { segments, segment, durable_end: end, buffer })
    }

    pub fn is_full(&self) -> bool {
        self.buffer.len() >= TARGET_WRITE_BYTES
    }

    fn get_buffer_start(&self) -> LogOffset {
        LogOffset { byte: align_down(self.durable_end.byte.into()) as u32, ..self.durable_end }
    }

    /// Adds the record for `offset`, which is the end of the last record or follows a seal.
    pub fn push(&mut self, offset: LogOffset, content: &RecordContent) -> Result<(), StorageError> {
        if offset.segment != self.durable_end.segment {
            self.flush()?;
            self.segment = self.segments.get_or_open(offset.segment)?;
            self.durable_end = offset;
            let header = self.segments.directory.encode_header(offset.segment);
            self.buffer.resize(0);
            self.buffer.append_with(|buffer| buffer.extend_from_slice(&header));
        }
        assert_eq!(offset, self.get_buffer_start().advance(self.buffer.len()));
        let (log_id, write_start) = (self.segments.directory.log_id, self.durable_end.byte);
        self.buffer.append_with(|buffer| content.encode(log_id, offset, write_start, buffer));
        Ok(())
    }

    /// Makes the pushed records durable and returns their end.
    pub fn flush(&mut self) -> Result<LogOffset, StorageError> {
        let (start, length) = (self.get_buffer_start(), self.buffer.len());
        if start.advance(length) > self.durable_end {
            self.buffer.resize(length.next_multiple_of(PAGE_BYTES));
            let result = self.segment.write_pages(start.byte.into(), &self.buffer);
            result.inspect_err(|_| self.buffer.resize(length))?;
            self.buffer.copy_within(length - length % PAGE_BYTES..length, 0);
            self.buffer.resize(length % PAGE_BYTES);
            self.durable_end = start.advance(length);
        }
        Ok(self.durable_end)
    }

    /// Applies a repair to the buffered page, which the next write would otherwise undo.
    pub fn patch_last_page(&mut self, offset: LogOffset, bytes: &[u8]) {
        let buffer_start = self.get_buffer_start();
        let start = offset.max(buffer_start);
        let end = offset.advance(bytes.len()).min(self.durable_end);
        if start < end {
            let get_range = |base: u32| (start.byte - base) as usize..(end.byte - base) as usize;
            self.buffer[get_range(buffer_start.byte)]
                .copy_from_slice(&bytes[get_range(offset.byte)]);
        }
    }
}
