//! Loads the runs, and writes the memtable. A flush reads neither the log nor the archive.

use std::time::{Duration, Instant};

use super::memtable::{FLUSH_KEY_COUNT, Memtable};
use super::run::{Run, Seed};
use crate::StorageError;
use crate::ledger::Ledger;
use crate::ledger::run_file::CERTIFICATE_TIMEOUT;

/// A memtable without keys waits this many flush intervals. After a crash, its positions cost little to read again.
const EMPTY_FLUSH_INTERVAL_COUNT: u32 = 6;

impl Ledger {
    fn load_key_runs(&self) -> Result<(), StorageError> {
        let size = self.keys.tables.read().active.positions.start;
        let mut runs = self.load_runs(&self.keys.directory, size, Run::open)?;
        let seed = runs.last().map_or_else(Seed::generate, |run| run.header.seed);
        // Operators may have mixed the directories of two nodes.
        for run in runs.extract_if(.., |run| run.header.seed != seed) {
            crate::file::remove_file(&run.file.path)?;
        }
        *self.keys.retention.write() =
            runs.last().map(|run| run.header.retention.clone()).unwrap_or_default();
        let mut tables = self.keys.tables.write();
        (tables.seed, tables.runs) = (Some(seed), runs);
        tables.update_gaps();
        Ok(())
    }

    /// Returns whether it has done either.
    pub(super) fn load_or_flush_keys(&self, interval: Duration) -> Result<bool, StorageError> {
        if self.keys.tables.read().seed.is_some() {
            return self.flush_keys_if_due(interval, CERTIFICATE_TIMEOUT);
        }
        (self.load_key_runs().map(|()| true))
            .inspect_err(|error| tracing::warn!(%error, "cannot load the key index yet"))
    }

    /// Returns whether it has written a run. It waits up to `timeout` for the log to get the certificate of its end.
    fn flush_keys_if_due(
        &self,
        interval: Duration,
        timeout: Duration,
    ) -> Result<bool, StorageError> {
        let mut flush_time = self.keys.flush_time.lock();
        self.keys.index_backlog();
        let tables = self.keys.tables.read();
        let key_count = tables.active.count_keys();
        let interval = interval * if key_count == 0 { EMPTY_FLUSH_INTERVAL_COUNT } else { 1 };
        let is_due = key_count >= FLUSH_KEY_COUNT
            || !tables.active.positions.is_empty() && flush_time.elapsed() >= interval;
        let mut frozen = tables.frozen.clone();
        drop(tables);
        if is_due && frozen.is_none() {
            let mut successor = Memtable::new(0, key_count.min(FLUSH_KEY_COUNT));
            let mut tables = self.keys.tables.write();
            successor.positions = tables.active.positions.end..tables.active.positions.end;
            let memtable = std::mem::replace(&mut tables.active, successor);
            tables.frozen = (!memtable.positions.is_empty()).then(|| memtable.into());
            (frozen, *flush_time) = (tables.frozen.clone(), Instant::now());
        }
        let Some(frozen) = frozen else { return Ok(false) };
        self.check_run_space(0)?;
        // A start deletes a run that ends after the log, and the archive may have its first entries by then.
        self.log.wait_until_recoverable(frozen.positions.end, timeout)?;
        self.keys.write_memtable(&frozen).map(|()| true)
    }

    /// Makes the keys of all commits durable. Does nothing for a part of the history. A failure is only logged,
    /// because the log has the keys, and an eviction may have to free the space for them.
    pub(in crate::ledger) fn save_key_index(&self, timeout: Duration) {
        let has_frozen = match &*self.keys.tables.read() {
            tables if tables.seed.is_none() => return,
            tables => tables.frozen.is_some(),
        };
        for _ in 0..=usize::from(has_frozen) {
            if let Err(error) = self.flush_keys_if_due(Duration::ZERO, timeout) {
                return tracing::warn!(%error, "cannot save the newest keys of the key index");
            }
        }
    }
}
