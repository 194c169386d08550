//! The log: segment files of checksummed records. It is both the write-ahead log and the ledger.

mod appender;
mod catalog;
mod end_file;
mod erasure;
mod file_scan;
mod insertion;
mod open_segments;
mod overlap;
mod preallocator;
mod reader;
mod record;
mod salvage;
mod segment;
mod trailer;
mod write_priority;
mod writer;

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};

use appender::Appender;
pub(crate) use catalog::Catalog;
pub(crate) use end_file::{RecordedEnd, read_end_file, write_end_file};
pub use file_scan::{ScannedItem, scan_segment_file};
use open_segments::OpenSegments;
pub use reader::{Damage, DamageCause, LogItem, LogReader, LogScanner};
pub use record::{Extent, LogOffset, RawRecord, RecordKind, StoredBlock};
pub(crate) use record::{MAX_RECORD_BYTES, RECORD_HEADER_BYTES, RecordContent, locate_batches};
pub use salvage::DamagedBlock;
pub(crate) use salvage::list_segment_byte_errors;
pub(crate) use segment::{LogId, SegmentDirectory};
pub(crate) use write_priority::WriteWatch;
pub use writer::LogWriter;

use crate::file::{DirectoryLock, PAGE_BYTES};
use crate::file_id::FileId;
use crate::space::ignore_full_disk;
use crate::{DiskSpace, StorageError};

/// How long a read waits for committed bytes to reach this node's disk.
const DURABILITY_TIMEOUT: Duration = Duration::from_secs(2);
const CERTIFICATE_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// Extents at most this far apart are fetched with one read.
pub(crate) const MAX_READ_GAP_BYTES: usize = PAGE_BYTES;

/// The state of the log that its writer and its readers share.
pub(crate) struct Log {
    pub segments: SegmentDirectory,
    pub catalog: Mutex<Catalog>,
    pub space: DiskSpace,
    open_segments: Arc<OpenSegments>,
    appender: Mutex<Appender>,
    durable_end: Arc<Mutex<LogOffset>>,
    durable_end_changed: Condvar,
    /// Orders the writes of `log.end`, so that a lower end never replaces a higher one.
    end_file_lock: Mutex<()>,
    pub is_read_only: bool,
    _directory_lock: Arc<DirectoryLock>,
}

impl Log {
    /// Discards everything from `end` on, and continues there, unless `is_read_only`.
    pub fn open(
        segments: SegmentDirectory,
        end: LogOffset,
        catalog: Catalog,
        mut space: DiskSpace,
        directory_lock: Arc<DirectoryLock>,
        is_read_only: bool,
    ) -> Result<Self, StorageError> {
        segments.raise_reader_version(catalog.reader_version);
        if !is_read_only {
            segments.truncate(end)?;
            ignore_full_disk(write_end_file(&segments, end))?;
            ignore_full_disk(segments.raise_first_header_version())?;
        }
        let open_segments = Arc::new(OpenSegments::new(segments.clone()));
        let durable_end = Arc::new(Mutex::new(end));
        let (shared_segments, shared_end) = (open_segments.clone(), durable_end.clone());
        space.measure_preallocated_bytes = Box::new(move || {
            let end = *shared_end.lock();
            shared_segments.measure_bytes_after(end)
        });
        Ok(Self {
            segments,
            catalog: Mutex::new(catalog),
            space,
            appender: Mutex::new(Appender::new(open_segments.clone(), end)?),
            open_segments,
            durable_end,
            durable_end_changed: Condvar::new(),
            end_file_lock: Mutex::new(()),
            is_read_only,
            _directory_lock: directory_lock,
        })
    }

    pub fn get_durable_end(&self) -> LogOffset {
        *self.durable_end.lock()
    }

    fn set_durable_end(&self, end: LogOffset) {
        *self.durable_end.lock() = end;
        self.durable_end_changed.notify_all();
    }

    pub fn wait_until_durable(&self, end: LogOffset) -> Result<(), StorageError> {
        let mut durable_end = self.durable_end.lock();
        let is_behind = |durable_end: &mut LogOffset| *durable_end < end;
        self.durable_end_changed.wait_while_for(&mut durable_end, is_behind, DURABILITY_TIMEOUT);
        if *durable_end < end { Err(StorageError::NotDurable(end)) } else { Ok(()) }
    }

    /// Waits until a restart would recover `size` leaves. The certificate of a commit is logged later, mostly within
    /// the next block, and `timeout` applies to that.
    pub fn wait_until_recoverable(&self, size: u64, timeout: Duration) -> Result<(), StorageError> {
        let deadline = Instant::now() + timeout;
        loop {
            let catalog = self.catalog.lock();
            let (certified_size, end) = (catalog.certified_size, catalog.log_end);
            drop(catalog);
            match certified_size >= size {
                true => return self.wait_until_durable(end),
                false if Instant::now() >= deadline => return Err(StorageError::NotDurable(end)),
                false => std::thread::sleep(CERTIFICATE_POLL_INTERVAL),
            }
        }
    }

    /// Returns the bytes of `extent`, unchecked. They are short where the file is.
    pub fn read_extent(&self, extent: Extent) -> Result<Bytes, StorageError> {
        self.wait_until_durable(extent.get_end())?;
        self.segments.read(extent.offset, extent.length as usize)
    }

    /// Like [`Log::read_extent`] for each of `extents`, with one read for adjacent ones.
    pub fn read_extents(&self, extents: &[Extent]) -> Result<Vec<Bytes>, StorageError> {
        let are_adjacent = |left: &Extent, right: &Extent| {
            (left.get_end()..=left.get_end().advance(MAX_READ_GAP_BYTES)).contains(&right.offset)
        };
        let mut contents = Vec::with_capacity(extents.len());
        for run in extents.chunk_by(are_adjacent) {
            let length = run[run.len() - 1].get_end().byte - run[0].offset.byte;
            let window = Extent { length, ..run[0] };
            let bytes = self.read_extent(window)?;
            contents.extend(run.iter().map(|extent| window.slice_bytes(&bytes, *extent)));
        }
        Ok(contents)
    }

    /// Replaces damaged bytes at `offset` with a record, and returns its end. It never destroys an
    /// intact record, whatever the index says.
    pub fn overwrite_record(
        &self,
        offset: LogOffset,
        content: &RecordContent,
    ) -> Result<LogOffset, StorageError> {
        let mut bytes = Vec::with_capacity(content.get_length());
        content.encode(self.segments.log_id, offset, offset.byte, &mut bytes);
        let extent = Extent { offset, length: bytes.len() as u32 };
        match self.segments.find_intact_record(extent)? {
            Some(record) if record.encoded != bytes => Err(StorageError::StaleIndex(offset)),
            _ => self.overwrite(offset, &bytes).map(|()| extent.get_end()),
        }
    }

    /// Appends pause meanwhile, because they rewrite the last page.
    pub fn overwrite(&self, offset: LogOffset, bytes: &[u8]) -> Result<(), StorageError> {
        let is_evicted = || self.segments.tiers.is_evicted(FileId::Segment(offset.segment));
        match self.appender.lock().overwrite_bytes(offset, bytes) {
            // The archiver has just found the archived copy intact, and removed this one.
            Err(error) if error.is_not_found() && is_evicted() => Ok(()),
            result => result,
        }
    }

    /// Restores the last segment if it was deleted or replaced. Returns the segments that were
    /// restored since the last call.
    pub fn relink_last_segment(&self) -> Result<Vec<u32>, StorageError> {
        // An append that holds the lock does the same, and may be waiting for disk space. The segment of a
        // read-only log continues after `durable_end`, so a copy up to there would lose records.
        if !self.is_read_only
            && let Some(mut appender) = self.appender.try_lock_for(DURABILITY_TIMEOUT)
        {
            appender.relink_segment()?;
        }
        Ok(std::mem::take(&mut self.open_segments.restored_indexes.lock()))
    }

    /// The segments that were truncated while they got appends, and need a check up to `checkable_end`.
    /// A lost record may commit later, so each is returned again as `checkable_end` passes its records.
    pub fn take_truncated_segments(&self, checkable_end: LogOffset) -> Vec<u32> {
        let mut indexes = Vec::new();
        self.open_segments.truncated_segments.lock().retain(|index, unchecked| {
            if unchecked.as_ref().is_none_or(|range| range.start < checkable_end) {
                indexes.push(*index);
            }
            let end = unchecked.as_ref().map_or_else(|| self.get_durable_end(), |range| range.end);
            !unchecked.insert(checkable_end..end).is_empty()
        });
        indexes
    }

    /// Records the end of a log that gets no more appends.
    fn record_clean_stop(&self) -> Result<(), StorageError> {
        if self.is_read_only {
            return Ok(());
        }
        self.appender.lock().relink_segment()?;
        // Without the file, the next start knows as much as after a crash.
        ignore_full_disk(self.record_durable_end())
    }

    fn record_durable_end(&self) -> Result<(), StorageError> {
        let _guard = self.end_file_lock.lock();
        write_end_file(&self.segments, self.get_durable_end())
    }
}
