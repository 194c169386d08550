//! Decides which keys have expired. The keys that count on a day are those from one position on.

use std::time::UNIX_EPOCH;

use super::state::KeyIndex;
use crate::StorageError;
use crate::ledger::{Ledger, LedgerReader};

const DAY_MS: u64 = 24 * 3600 * 1000;
/// A key counts for this many days after the UTC day of its entry's block time: one more than is promised.
const KEY_RETENTION_DAYS: u64 = 8;
/// A node stores keys for this many days longer, for the clients whose clocks are behind its own.
const SPARE_DAY_COUNT: u64 = 1;
/// A run's header has the starts of this many days. Those of a wrong time may displace ten.
const MAX_SAVED_DAY_COUNT: usize = 32;

impl KeyIndex {
    /// No later than the start of `day`.
    pub(super) fn get_lower_bound(&self, day: u64) -> u64 {
        self.day_starts.read().range(..=day).next_back().map_or(0, |(_, start)| *start)
    }

    /// Those that the first `size` leaves determine.
    pub(super) fn list_recent_day_starts(&self, size: u64) -> Vec<(u64, u64)> {
        let starts = self.day_starts.read();
        let starts = starts.iter().rev().filter(|(_, start)| **start <= size);
        starts.take(MAX_SAVED_DAY_COUNT).map(|(day, start)| (*day, *start)).collect()
    }

    /// The last day that is known to have started at or before `position`.
    pub(super) fn find_day(&self, position: u64) -> Option<u64> {
        self.day_starts.read().iter().rfind(|(_, start)| **start <= position).map(|it| *it.0)
    }
}

impl Ledger {
    /// A key expires only once the last header and the clock `time_ms` both say so, because either may be wrong.
    pub(super) fn get_first_key_day(&self, time_ms: Option<u64>) -> u64 {
        let ledger_time_ms =
            self.index.read().certificate.as_ref().map_or(0, |it| it.header.timestamp_ms);
        let time_ms = ledger_time_ms.min(time_ms.unwrap_or(u64::MAX));
        (time_ms / DAY_MS).saturating_sub(KEY_RETENTION_DAYS)
    }

    fn get_day_bound(&self, day: u64) -> u64 {
        let envelope_start =
            self.keys.backlog.get_format().find_start().map_or(u64::MAX, |it| it.0);
        self.keys.get_lower_bound(day).max(envelope_start)
    }

    /// B1: sets the median of the voters' clocks, or `None` while the node knows too few. The ledger's time can stay
    /// ahead of it for days, while clients with the right time need the earlier keys. The node's own clock would
    /// not do: one that shows 1970 would have the whole log read.
    pub fn set_median_time(&self, time_ms: Option<u64>) {
        *self.keys.median_time_ms.lock() = time_ms;
    }

    /// The first day that a client needs whose clock agrees with the median.
    fn get_first_required_day(&self) -> u64 {
        let median_time_ms = *self.keys.median_time_ms.lock();
        self.get_first_key_day(median_time_ms)
    }

    /// No key before the first result is required, and none before the second is read from the log.
    pub(super) fn get_retention_starts(&self) -> [u64; 2] {
        let first_day = self.get_first_required_day();
        [first_day, first_day.saturating_sub(SPARE_DAY_COUNT)].map(|day| self.get_day_bound(day))
    }

    /// The keys before it may be deleted, because this node's clock has passed them too.
    pub(super) fn get_deletion_end(&self) -> u64 {
        let time_ms = UNIX_EPOCH.elapsed().map_or(0, |it| it.as_millis() as u64);
        let first_day = self.get_first_key_day(Some(time_ms)).min(self.get_first_required_day());
        self.get_day_bound(first_day.saturating_sub(SPARE_DAY_COUNT))
    }

    /// Finds the start of each day while its blocks are still local, and after a restart those that are unknown.
    pub(super) fn update_day_starts(&self) -> Result<(), StorageError> {
        let (first_day, reader) = (self.get_first_required_day(), self.get_reader());
        let last_day = self.get_first_key_day(None) + KEY_RETENTION_DAYS;
        // The time has gone back, so those days would displace the current ones from the runs' headers. One day may
        // be a leader's clock error.
        if self.keys.day_starts.read().last_key_value().is_some_and(|it| *it.0 > last_day + 1) {
            self.keys.day_starts.write().retain(|day, _| *day <= last_day);
        }
        let spare_day = first_day.saturating_sub(SPARE_DAY_COUNT);
        let later_days = (first_day + 1..=first_day + KEY_RETENTION_DAYS).rev();
        let days = [first_day].into_iter().chain(later_days).chain([spare_day]);
        // An error of one day must not keep the others unknown.
        days.map(|day| reader.find_day_start(day).map(drop)).fold(Ok(()), Result::and)
    }
}

impl LedgerReader<'_> {
    /// The position of the first block whose time is on or after `day`. Every later key counts like those of that
    /// day, even if wrong clocks gave it an earlier time. No block is ignored, because the ledger does not show
    /// whether its time was ahead or those of the later blocks were behind.
    pub(super) fn find_day_start(self, day: u64) -> Result<u64, StorageError> {
        let starts = &self.ledger.keys.day_starts;
        if let Some(start) = starts.read().get(&day) {
            return Ok(*start);
        }
        let size = self.ledger.get_dated_size()?;
        let runs = self.ledger.list_runs(size)?;
        let start = match runs.iter().find(|run| run.last_ms >= day * DAY_MS) {
            None => return Ok(size),
            // J7: a lost block may have any time within the bounds of its run.
            Some(run) if run.is_lost => run.positions.start,
            Some(run) => self.find_first_position(run, day * DAY_MS)?,
        };
        starts.write().insert(day, start);
        Ok(start)
    }

    /// For a recent entry, it needs neither the time index nor older blocks.
    pub(super) fn is_retained(self, position: u64, first_day: u64) -> Result<bool, StorageError> {
        let header = self.iter_headers_from(position)?.next().expect("an entry has a block")?;
        Ok(header.timestamp_ms / DAY_MS >= first_day
            || position >= self.find_day_start(first_day)?)
    }
}
