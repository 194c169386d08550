//! The descriptors of the segments that get appends.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

use super::{LogOffset, SegmentDirectory};
use crate::StorageError;
use crate::disk::PagedFile;
use crate::error::IoContext;
use crate::temporary_path::TemporaryPath;

const COPY_BYTES: u32 = 4 << 20;

/// The segment at the end of the log and the one after it. Its lock keeps the appender and the
/// preallocator from both creating one file.
pub(super) struct OpenSegments {
    pub directory: SegmentDirectory,
    segments: Mutex<BTreeMap<u32, Arc<PagedFile>>>,
    /// The segments that were restored, until the ledger has counted them.
    pub restored_indexes: Mutex<Vec<u32>>,
    /// The segments that were found too short. Once the ledger has listed one as damaged, it has the
    /// records that were durable and not yet committed.
    pub truncated_segments: Mutex<BTreeMap<u32, Option<Range<LogOffset>>>>,
}

impl OpenSegments {
    pub fn new(directory: SegmentDirectory) -> Self {
        Self {
            directory,
            segments: Mutex::default(),
            restored_indexes: Mutex::default(),
            truncated_segments: Mutex::default(),
        }
    }

    /// Returns the length of `segment`, and notes a truncation if it has shrunk or lacks bytes below
    /// `durable_end`. Must precede each extension, which would leave a hole that only a read finds.
    pub fn check_length(
        &self,
        segment: &PagedFile,
        durable_end: LogOffset,
    ) -> Result<u64, StorageError> {
        let mut checked_length = segment.checked_length.lock();
        let length = segment.get_length()?;
        if length < std::mem::replace(&mut *checked_length, length).max(durable_end.byte.into()) {
            self.truncated_segments.lock().insert(durable_end.segment, None);
        }
        Ok(length)
    }

    /// The bytes that the open segments had after `end` at their last checks.
    pub fn measure_bytes_after(&self, end: LogOffset) -> u64 {
        let measure = |(index, segment): (&u32, &Arc<PagedFile>)| {
            let used_bytes = if *index == end.segment { end.byte.into() } else { 0 };
            segment.checked_length.lock().saturating_sub(used_bytes)
        };
        self.segments.lock().range(end.segment..).map(measure).sum()
    }

    /// Extends `segment` to at least `min_length`, and returns a length that is durable.
    pub fn extend_durably(
        &self,
        segment: &PagedFile,
        durable_end: LogOffset,
        min_length: u64,
    ) -> Result<u64, StorageError> {
        let mut length = self.check_length(segment, durable_end)?;
        if length < min_length {
            segment.extend(length, min_length)?;
            length = self.check_length(segment, durable_end)?;
        }
        segment.sync().map(|()| length)
    }

    pub fn get_or_open(&self, index: u32) -> Result<Arc<PagedFile>, StorageError> {
        Ok(self.open_unless_sealed(index)?.expect("the appender's segment is among the last two"))
    }

    /// Returns `None` for an earlier segment, whose creation would hide that it is missing.
    pub fn open_unless_sealed(&self, index: u32) -> Result<Option<Arc<PagedFile>>, StorageError> {
        let mut segments = self.segments.lock();
        if segments.last_key_value().is_some_and(|(last, _)| index <= *last) {
            return Ok(segments.get(&index).cloned());
        }
        let segment = Arc::new(self.directory.open_for_writing(index)?);
        // The file may be from a call or a process that failed before its name was durable.
        self.directory.sync_names()?;
        segments.retain(|other, _| *other + 1 >= index);
        segments.insert(index, segment.clone());
        Ok(Some(segment))
    }

    /// Copies `unlinked` up to `end` back to its path, and opens the copy, which has `length` bytes.
    /// A file that has replaced it is kept in `damaged/`.
    pub fn restore_segment(
        &self,
        unlinked: &PagedFile,
        end: LogOffset,
        length: u64,
    ) -> Result<Arc<PagedFile>, StorageError> {
        let mut segments = self.segments.lock();
        let reservation = TemporaryPath::reserve(&unlinked.path);
        let (path, temporary) = (&unlinked.path, reservation.path());
        let mut copy = File::create(temporary).context("restore the deleted segment", path)?;
        for start in (0..end.byte).step_by(COPY_BYTES as usize) {
            let bytes = unlinked.read(start.into(), COPY_BYTES.min(end.byte - start) as usize)?;
            copy.write_all(&bytes).context("write", temporary)?;
        }
        copy.set_len(length).context("extend", temporary)?;
        copy.sync_data().context("sync", temporary)?;
        self.directory.save_damaged_bytes(LogOffset { byte: 0, ..end }, None)?;
        fs::rename(temporary, path).context("rename", temporary)?;
        self.directory.sync_names()?;
        tracing::error!(?path, "restored the last segment, which was deleted or replaced");
        let segment = Arc::new(self.directory.open_for_writing(end.segment)?);
        segments.insert(end.segment, segment.clone());
        self.restored_indexes.lock().push(end.segment);
        Ok(segment)
    }
}
