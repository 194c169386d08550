//! Synchronous writes at the end of the log.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

use super::{LogOffset, MAX_RECORD_BYTES, RecordContent, SegmentDirectory};
use crate::StorageError;
use crate::disk::PagedFile;
use crate::file::{AlignedBuffer, PAGE_BYTES, align_down};

/// A write takes no more records once it has this length.
const TARGET_WRITE_BYTES: usize = 4 << 20;

/// The segment at the end of the log and the one after it. Its lock keeps the appender and the
/// preallocator from both creating one file.
pub(super) struct OpenSegments {
    directory: SegmentDirectory,
    segments: Mutex<BTreeMap<u32, Arc<PagedFile>>>,
}

impl OpenSegments {
    pub fn new(directory: SegmentDirectory) -> Self {
        Self { directory, segments: Mutex::default() }
    }

    pub fn get_or_open(&self, index: u32) -> Result<Arc<PagedFile>, StorageError> {
        let mut segments = self.segments.lock();
        if let Some(segment) = segments.get(&index) {
            return Ok(segment.clone());
        }
        let segment = Arc::new(self.directory.open_for_writing(index)?);
        segments.retain(|other, _| *other + 1 >= index);
        segments.insert(index, segment.clone());
        Ok(segment)
    }
}

/// Collects records and writes them with the last partial page, so that the log needs no padding.
/// A call that has failed can be repeated.
pub(super) struct Appender {
    segments: Arc<OpenSegments>,
    segment: Arc<PagedFile>,
    durable_end: LogOffset,
    /// The bytes from the page boundary at or below `durable_end`.
    buffer: AlignedBuffer,
}

impl Appender {
    pub fn new(segments: Arc<OpenSegments>, end: LogOffset) -> Result<Self, StorageError> {
        let segment = segments.get_or_open(end.segment)?;
        let mut buffer = AlignedBuffer::with_huge_pages(TARGET_WRITE_BYTES + 2 * MAX_RECORD_BYTES);
        let last_page =
            segment.read(align_down(end.byte.into()), end.byte as usize % PAGE_BYTES)?;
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
