//! Finds damage that no read has touched, and rebuilds damaged index pages from the log.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, RecvTimeoutError};
use nuvale_types::Epoch;

use super::Ledger;
use crate::file::PAGE_BYTES;
use crate::index::{PageRun, TableId};
use crate::replayer::Replayer;
use crate::snapshot::Snapshot;
use crate::worker::Worker;
use crate::{LogItem, LogOffset, LogScanner, StorageError, StorageOptions};

/// Short enough not to delay a log append that queues behind the read in the device.
const READ_BYTES: usize = 256 << 10;
/// How soon a rebuild starts after a read has found a damaged index page.
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// By default a pass takes this long, at a rate within the two limits.
const TARGET_PASS_SECONDS: u64 = 7 * 24 * 3600;
const MIN_DEFAULT_BYTES_PER_SECOND: u64 = 8 << 20;
const MAX_DEFAULT_BYTES_PER_SECOND: u64 = 256 << 20;

enum Interruption {
    Stopped,
    Failed(StorageError),
}

impl From<StorageError> for Interruption {
    fn from(error: StorageError) -> Self {
        Self::Failed(error)
    }
}

/// Paces one pass over all files.
struct Pass {
    total_bytes: u64,
    bytes_per_second: u64,
    scrubbed_bytes: u64,
    bytes_since_sleep: usize,
    sleep_end: Instant,
}

impl Pass {
    fn new(total_bytes: u64, options: &StorageOptions) -> Self {
        let default_rate = (total_bytes.div_ceil(TARGET_PASS_SECONDS))
            .clamp(MIN_DEFAULT_BYTES_PER_SECOND, MAX_DEFAULT_BYTES_PER_SECOND);
        Self {
            total_bytes,
            bytes_per_second: options.scrub_bytes_per_second.unwrap_or(default_rate),
            scrubbed_bytes: 0,
            bytes_since_sleep: 0,
            sleep_end: Instant::now(),
        }
    }

    /// Returns how long to sleep, once per `READ_BYTES`. The time of the reads counts toward that,
    /// and a slow read earns no burst afterward.
    fn record_read(&mut self, read_bytes: usize, now: Instant) -> Option<Duration> {
        self.scrubbed_bytes += read_bytes as u64;
        self.bytes_since_sleep += read_bytes;
        if self.bytes_since_sleep < READ_BYTES {
            return None;
        }
        let bytes = std::mem::take(&mut self.bytes_since_sleep) as f64;
        let interval = Duration::from_secs_f64(bytes / self.bytes_per_second as f64);
        self.sleep_end = now.max(self.sleep_end + interval);
        Some(self.sleep_end - now)
    }
}

pub(super) struct Scrubber {
    ledger: Arc<Ledger>,
    /// Closed to stop the scrubber.
    stop_signal: Receiver<Infallible>,
    options: StorageOptions,
    pass: Pass,
    /// After a rebuild fails, the next one waits for the pause between passes.
    next_rebuild_time: Instant,
}

impl Scrubber {
    pub fn start(ledger: Arc<Ledger>, options: StorageOptions) -> Worker<Infallible> {
        Worker::spawn("scrub", crossbeam_channel::bounded(0), move |stop_signal| {
            let (pass, next_rebuild_time) = (Pass::new(0, &options), Instant::now());
            let mut scrubber = Self { ledger, stop_signal, options, pass, next_rebuild_time };
            while scrubber.run_pass().is_ok() {}
        })
    }

    /// Starts at a random segment, so that frequent restarts leave no part unchecked. Fails only
    /// with [`Interruption::Stopped`].
    fn run_pass(&mut self) -> Result<(), Interruption> {
        let committed_end = self.ledger.index.read().committed_end;
        let end = committed_end.min(self.ledger.log.get_durable_end());
        self.pass = Pass::new(self.estimate_stored_bytes(end), &self.options);
        self.ledger.status.lock().scrub_bytes_per_second = self.pass.bytes_per_second;
        for id in TableId::iter_all() {
            let result = self.scrub_table(id);
            self.skip_failure(result)?;
        }
        let first = rand::random_range(0..=end.segment);
        for index in (first..=end.segment).chain(0..first) {
            let result = self.scrub_segment(index, end);
            self.skip_failure(result)?;
        }
        let mut status = self.ledger.status.lock();
        status.scrub_pass_total += 1;
        status.scrub_progress = 1.0;
        drop(status);
        self.sleep_and_rebuild(self.options.scrub_pause)
    }

    fn estimate_stored_bytes(&self, end: LogOffset) -> u64 {
        let get_length =
            |index| self.ledger.log.segments.get_path(index).metadata().map(|it| it.len());
        let sealed_bytes: u64 = (0..end.segment).flat_map(get_length).sum();
        let index = self.ledger.index.read();
        let page_count: u64 =
            TableId::iter_all().map(|id| index.get_table(id).written_page_count).sum();
        sealed_bytes + u64::from(end.byte) + page_count * PAGE_BYTES as u64
    }

    /// One file that cannot be checked must not keep the others from being checked.
    fn skip_failure<T>(&self, result: Result<T, Interruption>) -> Result<Option<T>, Interruption> {
        match result {
            Err(Interruption::Failed(error)) => {
                tracing::error!(%error, "the scrubber skips a file until its next pass");
                self.ledger.status.lock().scrub_error_total += 1;
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    fn scrub_table(&mut self, id: TableId) -> Result<(), Interruption> {
        let page_count = self.ledger.index.read().get_table(id).written_page_count;
        let pages_per_read = READ_BYTES / PAGE_BYTES;
        for start in (0..page_count).step_by(pages_per_read) {
            let pages = start..page_count.min(start + pages_per_read as u64);
            let contents = self.ledger.files.read_pages(id, pages.clone())?;
            for (page, _) in pages.zip(&contents).filter(|(_, content)| content.is_none()) {
                self.ledger.report_damaged_page(id, page);
            }
            self.limit_rate(contents.len() * PAGE_BYTES)?;
        }
        Ok(())
    }

    /// Checks the records of segment `index` below `end`, which is committed and durable.
    fn scrub_segment(&mut self, index: u32, end: LogOffset) -> Result<(), Interruption> {
        let scanner =
            LogScanner::new(self.ledger.log.segments.clone(), LogOffset::from_segment(index))
                .stop_at(end.min(LogOffset::from_segment(index + 1)))
                .with_durable_end(end)
                .with_read_bytes(READ_BYTES);
        for item in scanner {
            match item? {
                LogItem::Record(record) => self.limit_rate(record.extent.length as usize)?,
                LogItem::Damage(mut damage) => {
                    // What follows `end` may still commit, and the segment may not be complete.
                    if index == end.segment {
                        damage.end = Some(damage.end.map_or(end.byte, |byte| byte.min(end.byte)));
                    }
                    self.ledger.contain_damage(&damage)?;
                }
                LogItem::TornTail(_) => unreachable!("the scanned bytes are durable"),
            }
        }
        Ok(())
    }

    fn limit_rate(&mut self, read_bytes: usize) -> Result<(), Interruption> {
        let duration = self.pass.record_read(read_bytes, Instant::now());
        let mut status = self.ledger.status.lock();
        status.scrubbed_bytes_total += read_bytes as u64;
        status.scrub_progress =
            (self.pass.scrubbed_bytes as f64 / self.pass.total_bytes as f64).min(1.0);
        drop(status);
        duration.map_or(Ok(()), |duration| self.sleep_and_rebuild(duration))
    }

    fn sleep_and_rebuild(&mut self, mut duration: Duration) -> Result<(), Interruption> {
        loop {
            let interval = duration.min(POLL_INTERVAL);
            self.sleep(interval)?;
            if Instant::now() >= self.next_rebuild_time
                && self.skip_failure(self.rebuild_damaged_pages())? != Some(true)
            {
                self.next_rebuild_time = Instant::now() + self.options.scrub_pause;
            }
            duration -= interval;
            if duration.is_zero() {
                return Ok(());
            }
        }
    }

    fn sleep(&self, duration: Duration) -> Result<(), Interruption> {
        match self.stop_signal.recv_timeout(duration) {
            Err(RecvTimeoutError::Timeout) => Ok(()),
            Err(RecvTimeoutError::Disconnected) => Err(Interruption::Stopped),
        }
    }

    /// Derives the index again from the start of the log, as far as the last damaged page. Returns
    /// false if the log does not get that far, for example until a damaged block is repaired.
    fn rebuild_damaged_pages(&self) -> Result<bool, Interruption> {
        let mut pending = self.ledger.damaged_pages.lock().clone();
        if pending.is_empty() {
            return Ok(true);
        }
        let (log, epochs) = (&self.ledger.log, self.ledger.get_epochs());
        let genesis = epochs.get_committee(Epoch(0)).expect("the chain starts at genesis");
        let mut replayer = Replayer::new(Snapshot::from_genesis(genesis));
        for item in
            LogScanner::new(log.segments.clone(), LogOffset::START).stop_at(log.get_durable_end())
        {
            self.sleep(Duration::ZERO)?;
            let LogItem::Record(record) = item? else { continue };
            // Block rows are interchangeable only if both indexes end each epoch at one block.
            let is_consistent = replayer.push_record(&record).is_ok()
                && self
                    .ledger
                    .index
                    .read()
                    .first_block_rows
                    .starts_with(&replayer.index.first_block_rows);
            if !is_consistent {
                break;
            }
            replayer.flush_pages(|run| self.rewrite_pages(run, &mut pending))?;
            if pending.is_empty() {
                return Ok(true);
            }
        }
        tracing::error!(page_count = pending.len(), "cannot yet rebuild index pages from the log");
        Ok(false)
    }

    /// Writes the pages of `run` that are in `pending`, and removes them from it.
    fn rewrite_pages(
        &self,
        run: &PageRun,
        pending: &mut BTreeSet<(TableId, u64)>,
    ) -> Result<(), StorageError> {
        let (files, id) = (&self.ledger.files, run.table_id);
        for (page, content) in (run.first_page..).zip(&run.pages) {
            if pending.remove(&(id, page)) {
                files.write_pages(id, page, std::slice::from_ref(content))?;
                files.sync(id)?;
                self.ledger.status.lock().rebuilt_page_total += 1;
                self.ledger.damaged_pages.lock().remove(&(id, page));
                tracing::info!(path = ?files.get_path(id), page, "rebuilt an index page");
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_default_rate_finishes_a_large_ledger_in_a_week_although_reads_take_time() {
        let get_rate = |bytes| Pass::new(bytes, &StorageOptions::default()).bytes_per_second;
        assert_eq!((get_rate(1 << 30), get_rate(1 << 50)), (8 << 20, 256 << 20));

        let mut pass = Pass::new(50_000_000_000_000, &StorageOptions::default());
        let (start, mut now) = (pass.sleep_end, pass.sleep_end);
        for _ in 0..1000 {
            now += Duration::from_millis(2);
            now += pass.record_read(READ_BYTES, now).unwrap();
        }
        let fraction = pass.scrubbed_bytes as f64 / pass.total_bytes as f64;
        let pass_days = (now - start).as_secs_f64() / fraction / 86_400.0;
        assert!((6.99..7.01).contains(&pass_days), "{pass_days}");
    }
}
