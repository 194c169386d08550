//! I7: decides which keys have expired. Those that count are the keys from one position on.
//!
//! A key's age is the ledger's *running time* since its block: the sum of the differences between consecutive block
//! times, without the large ones. The ledger does not show whether such a difference is an outage or a clock's jump.

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::Epoch;

use crate::StorageError;
use crate::ledger::{Ledger, LedgerReader};

const DAY_MS: i64 = 24 * 3600 * 1000;
/// One day more than is promised, for clocks that gain time.
const KEY_RETENTION_MS: i64 = 8 * DAY_MS;
/// A larger difference between consecutive block times counts as zero. An idle ledger commits every minute (B6).
const MAX_COUNTED_INTERVAL_MS: u64 = 10 * 60 * 1000;
/// In the ledger's time. Each scan copies the runs of the time index.
const MIN_SCAN_INTERVAL_MS: u64 = 60 * 1000;

/// A block with a final time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Sample {
    block: (Epoch, u64),
    /// The ledger's size after the block.
    size: u64,
    time_ms: u64,
    /// The running time from the block to a later one, which is the same for all samples of a list.
    age_ms: i64,
}

impl Sample {
    /// The age of an earlier block with `time_ms`, if no uncounted interval can lie strictly between them.
    fn compute_earlier_age_ms(&self, time_ms: u64) -> i64 {
        match self.time_ms.abs_diff(time_ms) <= MAX_COUNTED_INTERVAL_MS {
            true => self.age_ms + self.time_ms.wrapping_sub(time_ms) as i64,
            false => self.age_ms,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Retention {
    /// The keys before this position have expired.
    pub start: u64,
    /// Ascending. They are at least a day of running time apart, except the last: the newest block that was read.
    samples: Vec<Sample>,
}

impl Retention {
    /// What the first `size` leaves determine.
    pub fn copy_prefix(&self, size: u64) -> Self {
        let samples = self.samples.iter().copied().filter(|it| it.size <= size).collect();
        Self { start: self.start.min(size), samples }
    }

    /// Positions with equal results expire together. A later position never has a lower result.
    pub fn find_day(&self, position: u64) -> usize {
        let daily_samples = self.samples.split_last().map_or(&[][..], |(_, earlier)| earlier);
        usize::from(self.start <= position)
            + daily_samples.partition_point(|it| it.size <= position)
    }

    /// `new_samples` descend. They end at the last known sample, or at one before which no key counts.
    fn add_samples(&mut self, new_samples: &[Sample]) {
        let Some(oldest) = new_samples.last() else { return };
        let mut samples = std::mem::take(&mut self.samples);
        let last = samples.pop().filter(|last| last.block == oldest.block);
        match last {
            Some(last) => {
                samples.iter_mut().for_each(|it| it.age_ms += oldest.age_ms - last.age_ms)
            }
            None => samples.clear(),
        }
        for sample in samples.iter().chain(new_samples.iter().rev()) {
            if sample.age_ms >= KEY_RETENTION_MS {
                self.start = self.start.max(sample.size);
                self.samples.clear();
            } else if self.samples.last().is_none_or(|it| it.age_ms - sample.age_ms >= DAY_MS)
                || sample.block == new_samples[0].block
            {
                self.samples.push(*sample);
            }
        }
    }
}

impl Ledger {
    /// No key before this position counts.
    pub(super) fn get_retention_start(&self) -> u64 {
        let envelope_start =
            self.keys.backlog.get_format().find_start().map_or(u64::MAX, |it| it.0);
        let keyless_size = self.history.as_ref().map_or(0, |history| history.keyless_size);
        self.keys.retention.read().start.max(envelope_start).max(keyless_size)
    }

    /// Reads the blocks that follow the last sample. Only one thread calls it, once the runs are loaded.
    pub(super) fn update_retention(&self) -> Result<(), StorageError> {
        let last_sample = self.keys.retention.read().samples.last().copied();
        let time_ms = self.get_certificate().map_or(0, |it| it.header.timestamp_ms);
        if last_sample.is_some_and(|it| it.time_ms.abs_diff(time_ms) < MIN_SCAN_INTERVAL_MS) {
            return Ok(());
        }
        let samples = self.get_reader().read_samples(last_sample, self.get_retention_start())?;
        self.keys.retention.write().add_samples(&samples);
        Ok(())
    }
}

impl LedgerReader<'_> {
    /// Goes back from the newest dated block to `last_sample`, to `min_size`, or beyond the retention period.
    ///
    /// Block times do not decrease within a run. So it skips the blocks between two whose times differ by at most
    /// [`MAX_COUNTED_INTERVAL_MS`], and reads about 2,000 headers for a whole period.
    fn read_samples(
        self,
        last_sample: Option<Sample>,
        min_size: u64,
    ) -> Result<Vec<Sample>, StorageError> {
        let mut samples = Vec::<Sample>::new();
        for run in self.ledger.list_runs(0)?.iter().rev().filter(|run| !run.is_lost) {
            let min_height = match last_sample.map(|it| it.block) {
                Some((epoch, _)) if epoch > run.epoch => break,
                Some((epoch, height)) if epoch == run.epoch => height.max(run.heights.start),
                _ => run.heights.start,
            };
            let (mut end_height, mut stride) = (run.heights.end, 1);
            while end_height > min_height {
                let height = end_height.saturating_sub(stride).max(min_height);
                let header = self.get_first_header(run.epoch, height..height + 1)?;
                let (time_ms, later) = (run.get_block_time_ms(header.timestamp_ms), samples.last());
                let interval_ms = later.map_or(0, |it| it.time_ms.abs_diff(time_ms));
                if interval_ms > MAX_COUNTED_INTERVAL_MS && height + 1 < end_height {
                    stride = (end_height - height) / 2;
                    continue;
                }
                let age_ms = later.map_or(0, |it| it.compute_earlier_age_ms(time_ms));
                let (block, size) = ((run.epoch, height), header.checkpoint.size);
                samples.push(Sample { block, size, time_ms, age_ms });
                if age_ms >= KEY_RETENTION_MS || size <= min_size {
                    return Ok(samples);
                }
                stride =
                    (end_height - height) << u32::from(2 * interval_ms <= MAX_COUNTED_INTERVAL_MS);
                end_height = height;
            }
        }
        Ok(samples)
    }
}
