//! The queue from consensus to the log's thread.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use crossbeam_channel::Receiver;
use nuvale_execution::LogRecord;
use nuvale_types::FormatVersion;

use super::catalog::compute_reader_version;
use super::end_file::start_end_recorder;
use super::preallocator::Preallocator;
use super::segment::PROBED_SEGMENT_COUNT;
use super::{Extent, Log, LogOffset, RecordContent};
use crate::space::ignore_full_disk;
use crate::worker::Worker;
use crate::{StorageError, StorageOptions};

/// The records of one call of [`LogWriter::append`], and the seals between them.
type Append = Vec<(Extent, RecordContent)>;

/// Appends records to the log. Dropping it waits until they are written, unless the disk is full.
pub struct LogWriter {
    log: Arc<Log>,
    end: LogOffset,
    segment_bytes: u32,
    /// At most the version in the header of the segment of `end`, once that has a record.
    segment_version: FormatVersion,
    worker: Worker<Append>,
    /// The records of [`Self::migrate_records`], which `on_durable` does not count.
    migrated_count: Arc<AtomicU64>,
    migration_done: Receiver<()>,
}

impl LogWriter {
    pub(crate) fn start(
        log: Arc<Log>,
        options: &StorageOptions,
        mut on_durable: impl FnMut(Result<u64, StorageError>) + Send + 'static,
    ) -> Result<Self, StorageError> {
        let preallocator = Preallocator::start(log.open_segments.clone(), options)?;
        let end_recorder = start_end_recorder(log.clone())?;
        let version = log.segments.get_reader_version();
        let (migrated_count, (done_sender, migration_done)) =
            (Arc::new(AtomicU64::new(0)), crossbeam_channel::bounded(1));
        let (thread_log, thread_migrated_count) = (log.clone(), migrated_count.clone());
        let mut on_durable = move |result: Result<u64, StorageError>| {
            let migrated_count = thread_migrated_count.load(Ordering::SeqCst);
            match result {
                Ok(count) if count < migrated_count => {}
                Ok(count) if count == migrated_count && count > 0 => drop(done_sender.try_send(())),
                result => on_durable(result.map(|count| count - migrated_count)),
            }
        };
        let worker = Worker::spawn("log-write", crossbeam_channel::unbounded(), move |appends| {
            let result =
                write_appends(&thread_log, version, &appends, preallocator, &mut on_durable);
            if let Err(error) = result {
                on_durable(Err(error));
            }
            drop(end_recorder);
        })?;
        let (end, segment_bytes) = (log.get_durable_end(), options.segment_bytes);
        let segment_version = log.segments.find_header_version(end.segment)?.unwrap_or_default();
        Ok(Self {
            end,
            log,
            segment_bytes,
            segment_version,
            worker,
            migrated_count,
            migration_done,
        })
    }

    /// Appends `records` that an earlier release has left outside the log, and waits until they are durable.
    /// It must precede every other append, so the caller of [`Self::append`] finds them as if replayed.
    pub fn migrate_records(&mut self, records: Vec<LogRecord>) -> io::Result<()> {
        if records.is_empty() {
            return Ok(());
        }
        self.migrated_count.store(records.len() as u64, Ordering::SeqCst);
        self.append(records);
        self.migration_done.recv().map_err(|_| io::Error::other("a write of the log has failed"))
    }

    /// Queues `records` without waiting for the disk. The caller bounds the queue, by appending
    /// only a limited amount beyond what `on_durable` has reported.
    pub fn append(&mut self, records: Vec<LogRecord>) {
        assert!(!self.log.is_read_only, "a read-only log takes no appends");
        let mut append = Append::with_capacity(records.len());
        for record in records {
            // C11: a backup has only segments, so a reader must pass a header with the block's version.
            if let LogRecord::Block(block) = &record
                && !self.end.is_segment_start()
                && compute_reader_version(block) > self.segment_version
            {
                self.start_next_segment(&mut append);
            }
            self.assign_extent(RecordContent::Record(record), &mut append);
            if self.end.byte >= self.segment_bytes {
                self.start_next_segment(&mut append);
            }
        }
        if !append.is_empty() {
            // The channel closes only after `on_durable` has reported the error.
            self.worker.sender.send(append).ok();
        }
    }

    /// Ends the log with a segment that has only an empty padding record. Returns the log's end.
    pub(crate) fn seal_segment(&mut self) -> LogOffset {
        let (padding, mut append) = (RecordContent::Padding { body_bytes: 0 }, Append::new());
        if !self.end.is_history_end() {
            self.start_next_segment(&mut append);
            self.assign_extent(padding, &mut append);
            self.worker.sender.send(append).ok();
        }
        self.end
    }

    /// For a log that gets no more appends.
    pub(crate) fn stop_threads(&mut self) {
        self.worker.close_channel();
    }

    fn start_next_segment(&mut self, append: &mut Append) {
        self.assign_extent(RecordContent::Seal, append);
        self.end = LogOffset::from_segment(self.end.segment + 1);
    }

    fn assign_extent(&mut self, content: RecordContent, append: &mut Append) {
        let extent = Extent { offset: self.end, length: content.get_length() as u32 };
        if let RecordContent::Record(record) = &content {
            let mut catalog = self.log.catalog.lock();
            catalog.insert(record, extent);
            self.log.segments.raise_reader_version(catalog.reader_version);
        }
        if self.end.is_segment_start() {
            self.segment_version = self.log.segments.get_reader_version();
        }
        self.end = extent.get_end();
        append.push((extent, content));
    }
}

impl Drop for LogWriter {
    fn drop(&mut self) {
        self.log.space.cancel_waits();
    }
}

/// S3: one synchronous write covers all the records that were queued during the previous one.
fn write_appends(
    log: &Log,
    mut recorded_version: FormatVersion,
    appends: &Receiver<Append>,
    mut preallocator: Preallocator,
    on_durable: &mut impl FnMut(Result<u64, StorageError>),
) -> Result<(), StorageError> {
    let mut record_count = 0;
    let mut pending = Append::new().into_iter();
    loop {
        if pending.len() == 0 {
            let Ok(append) = appends.recv() else { return log.record_clean_stop() };
            pending = append.into_iter();
        }
        let budget_bytes = log.space.wait_for_reserve()?;
        let mut appender = log.appender.lock();
        let mut written_bytes = 0;
        while !appender.is_full() && written_bytes <= budget_bytes {
            let Some((extent, content)) = pending.next() else {
                let Ok(append) = appends.try_recv() else { break };
                pending = append.into_iter();
                continue;
            };
            log.space.retry_write(|| appender.push(extent.offset, &content))?;
            record_count += u64::from(matches!(content, RecordContent::Record(_)));
            written_bytes += u64::from(extent.length);
            // The next segment empties the appender, so short segments would never fill it.
            if matches!(content, RecordContent::Seal) {
                break;
            }
        }
        // C11: `log.end` gets a version before the log gets the first block that needs it.
        let version = log.segments.get_reader_version();
        if std::mem::replace(&mut recorded_version, version) < version {
            ignore_full_disk(log.record_durable_end())?;
        }
        let end = log.space.retry_write(|| appender.flush())?;
        drop(appender);
        let previous_end = log.get_durable_end();
        log.set_durable_end(end);
        on_durable(Ok(record_count));
        if end.segment / PROBED_SEGMENT_COUNT > previous_end.segment / PROBED_SEGMENT_COUNT {
            ignore_full_disk(log.record_durable_end())?;
        }
        preallocator.handle_write(end, written_bytes, log.space.consume_budget(written_bytes));
    }
}
