//! The queue from consensus to the log's thread.

use std::sync::Arc;

use crossbeam_channel::Receiver;
use nuvale_execution::LogRecord;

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
    worker: Worker<Append>,
}

impl LogWriter {
    pub(crate) fn start(
        log: Arc<Log>,
        options: &StorageOptions,
        mut on_durable: impl FnMut(Result<u64, StorageError>) + Send + 'static,
    ) -> Result<Self, StorageError> {
        let preallocator = Preallocator::start(log.open_segments.clone(), options)?;
        let end_recorder = start_end_recorder(log.clone())?;
        let thread_log = log.clone();
        let worker = Worker::spawn("log-write", crossbeam_channel::unbounded(), move |appends| {
            let result = write_appends(&thread_log, &appends, preallocator, &mut on_durable);
            if let Err(error) = result {
                on_durable(Err(error));
            }
            drop(end_recorder);
        })?;
        Ok(Self { end: log.get_durable_end(), log, segment_bytes: options.segment_bytes, worker })
    }

    /// Queues `records` without waiting for the disk. The caller bounds the queue, by appending
    /// only a limited amount beyond what `on_durable` has reported.
    pub fn append(&mut self, records: Vec<LogRecord>) {
        assert!(!self.log.is_read_only, "a read-only log takes no appends");
        let mut append = Append::with_capacity(records.len());
        for record in records {
            self.assign_extent(RecordContent::Record(record), &mut append);
            if self.end.byte >= self.segment_bytes {
                self.assign_extent(RecordContent::Seal, &mut append);
                self.end = LogOffset::from_segment(self.end.segment + 1);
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
            self.assign_extent(RecordContent::Seal, &mut append);
            self.end = LogOffset::from_segment(self.end.segment + 1);
            self.assign_extent(padding, &mut append);
            self.worker.sender.send(append).ok();
        }
        self.end
    }

    /// For a log that gets no more appends.
    pub(crate) fn stop_threads(&mut self) {
        self.worker.close_channel();
    }

    fn assign_extent(&mut self, content: RecordContent, append: &mut Append) {
        let extent = Extent { offset: self.end, length: content.get_length() as u32 };
        if let RecordContent::Record(record) = &content {
            self.log.catalog.lock().insert(record, extent);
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
