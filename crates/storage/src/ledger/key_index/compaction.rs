//! Removes damaged and expired runs, merges the others into one per day, and builds the filter's shards.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use super::filter::{SHARD_COUNT, Shard, TAG_COUNT, TagStarts, get_shard_terms};
use super::run::{RateLimit, Run, RunWriter, visit_records};
use super::state::KeyIndex;
use crate::StorageError;
use crate::ledger::Ledger;
use crate::ledger::pacer::{Interruption, Pacer, StopSignal};
use crate::ledger::run_file::{self, select_merged_runs};

/// A run of this many records, about 3 GB, is final. That bounds the disk space of a merge, and the part of the log
/// that the repair of one run reads.
const FINAL_RECORD_COUNT: u64 = 1 << 27;
/// Each takes a buffer of 400 KB.
const MAX_MERGED_RUN_COUNT: usize = 64;
/// A shard is built again once one of this many of its entries is of a removed run.
const STALE_ENTRY_RATIO: u64 = 32;
/// These threads build the shards after a start.
const START_THREAD_COUNT: usize = 4;
/// Merges and the shards that replace others read at this rate, which is 5 times what they need at the peak.
const READ_BYTES_PER_SECOND: u64 = 128 << 20;

/// Divides the records of `runs` evenly between all tags but the last, which is for the later records.
fn select_tag_starts(runs: &[Arc<Run>]) -> TagStarts {
    let total_count: u64 = runs.iter().map(|run| run.header.record_count).sum();
    std::array::from_fn(|index| {
        let (mut count, limit) = (0, total_count * (index as u64 + 1) / (TAG_COUNT as u64 - 1));
        let last_run = runs.iter().take_while(|run| {
            count += run.header.record_count;
            count - run.header.record_count / 2 <= limit
        });
        last_run.last().map_or(0, |run| run.file.positions.end)
    })
}

impl KeyIndex {
    /// No run may be merged or removed meanwhile.
    pub(super) fn build_shard(
        &self,
        shard_index: usize,
        limit_rate: RateLimit,
    ) -> Result<(), Interruption> {
        let (runs, terms) = (self.tables.read().runs.clone(), get_shard_terms(shard_index));
        let mean_count = runs.iter().map(|run| run.header.record_count).sum::<u64>() as usize;
        let mean_count = mean_count / SHARD_COUNT;
        let mut shard = Shard::new(mean_count + 8 * mean_count.isqrt(), select_tag_starts(&runs));
        visit_records(&runs, terms.clone(), limit_rate, |record| {
            shard.push_record(record);
            Ok(())
        })?;
        shard.finish_groups();

        let _filter_lock = self.filter_lock.lock();
        let mut new_runs = self.tables.read().runs.clone();
        new_runs.retain(|run| runs.iter().all(|other| !Arc::ptr_eq(run, other)));
        visit_records(&new_runs, terms, &mut |_| Ok(()), |record| {
            while !shard.insert_record(record) {
                shard = shard.copy_with_space();
            }
            Ok(())
        })?;
        let replaced_shard = self.tables.write().shards[shard_index].replace(shard.into());
        drop(replaced_shard);
        Ok(())
    }

    /// After a start. It has no rate limit, because each key of such a shard costs a read of every run.
    pub(super) fn build_missing_shards(
        &self,
        check_stop: &(dyn Fn() -> Result<(), Interruption> + Sync),
    ) -> Result<(), Interruption> {
        let build_shards = |first_index| {
            ((first_index..SHARD_COUNT).step_by(START_THREAD_COUNT))
                .filter(|index| self.tables.read().shards[*index].is_none())
                .try_for_each(|index| self.build_shard(index, &mut |_| check_stop()))
        };
        thread::scope(|scope| {
            let spawn_thread =
                |index| thread::Builder::new().spawn_scoped(scope, move || build_shards(index));
            Vec::from_iter((0..START_THREAD_COUNT).map(spawn_thread)).into_iter().try_for_each(
                |it| {
                    it.map_err(StorageError::ThreadSpawn)?
                        .join()
                        .expect("a shard's build has panicked")
                },
            )
        })
    }

    /// `inputs` are adjacent. Returns them, for the removal of their files.
    pub(super) fn merge_runs(
        &self,
        inputs: &[Arc<Run>],
        limit_rate: RateLimit,
    ) -> Result<Vec<Arc<Run>>, Interruption> {
        let (first, last) = (&inputs[0], &inputs[inputs.len() - 1]);
        let positions = first.file.positions.start..last.file.positions.end;
        let header = self.build_run_header(last.header.root, positions.end);
        let mut writer = RunWriter::create(&self.directory, positions, header)?;
        visit_records(inputs, 0..=u128::MAX, limit_rate, |record| writer.push_record(record))?;
        let run = writer.finish()?;
        Ok(run_file::insert_run(&mut self.tables.write().runs, run))
    }
}

#[derive(Default)]
pub(super) struct Compaction {
    /// Their files are removed once no search uses them.
    replaced_runs: Vec<Arc<Run>>,
    /// For each shard, about how many of its entries are of removed runs, times [`SHARD_COUNT`].
    stale_counts: Vec<u64>,
}

impl Compaction {
    /// Returns whether more may be due.
    pub fn compact_index(
        &mut self,
        ledger: &Ledger,
        stop: &StopSignal,
    ) -> Result<bool, Interruption> {
        if ledger.keys.tables.read().seed.is_none() {
            return Ok(false);
        }
        self.stale_counts.resize(SHARD_COUNT, 0);
        self.remove_runs(ledger)?;
        let mut pacer = Pacer::new(READ_BYTES_PER_SECOND, Instant::now());
        let mut limit_rate = |byte_count| pacer.limit_rate(byte_count, stop);
        if ledger.keys.tables.read().shards.iter().any(Option::is_none) {
            return ledger.keys.build_missing_shards(&|| stop.sleep(Duration::ZERO)).map(|()| true);
        }
        let outdated_index = self.select_outdated_shard(&ledger.keys);
        if let Some(index) = outdated_index {
            ledger.keys.build_shard(index, &mut limit_rate)?;
            self.stale_counts[index] = 0;
        }
        let Some(inputs) = select_merge_inputs(ledger) else { return Ok(outdated_index.is_some()) };
        self.replaced_runs.extend(ledger.keys.merge_runs(&inputs, &mut limit_rate)?);
        Ok(true)
    }

    /// Their positions become gaps.
    fn remove_runs(&mut self, ledger: &Ledger) -> Result<(), Interruption> {
        let mut runs = ledger.keys.tables.read().runs.clone();
        // The last run tells the next start which keys have expired, so it stays, and no later position is deleted.
        let get_end = |run: &Arc<Run>| run.header.retention.start.min(run.file.positions.start);
        let end = runs.last().map_or(0, get_end);
        runs.retain(|run| run.file.is_damaged() || run.file.positions.end <= end);
        for run in runs {
            match run.file.is_damaged() {
                true => ledger.remove_damaged_run(&run.file)?,
                false => self.replaced_runs.push(run.clone()),
            }
            self.stale_counts.iter_mut().for_each(|count| *count += run.header.record_count);
            let mut tables = ledger.keys.tables.write();
            tables.runs.retain(|other| !Arc::ptr_eq(other, &run));
            tables.update_gaps();
        }
        run_file::remove_unused_runs(&mut self.replaced_runs);
        Ok(())
    }

    fn select_outdated_shard(&self, index: &KeyIndex) -> Option<usize> {
        let is_outdated = |(shard, stale_count): (&Option<Arc<Shard>>, &u64)| {
            shard.as_ref().is_some_and(|it| {
                it.is_overfull()
                    || stale_count * STALE_ENTRY_RATIO > (it.count_entries() * SHARD_COUNT) as u64
            })
        };
        index.tables.read().shards.iter().zip(&self.stale_counts).position(is_outdated)
    }
}

/// No merge joins two days, so that each day's keys are deleted on time.
fn select_merge_inputs(ledger: &Ledger) -> Option<Vec<Arc<Run>>> {
    let runs = ledger.keys.tables.read().runs.clone();
    // A crash may lose the last commits, and with them the last run. That must not be a long one.
    let (last_run, runs) = runs.split_last()?;
    let retention = ledger.keys.retention.read().clone();
    let find_day = |run: &Run| retention.find_day(run.file.positions.end - 1);
    let mut sequences = runs.chunk_by(|left, right| {
        left.file.positions.end == right.file.positions.start
            && left.header.record_count.max(right.header.record_count) < FINAL_RECORD_COUNT
            && find_day(left) == find_day(right)
    });
    let inputs = sequences.find_map(|runs| {
        let counts = Vec::from_iter(runs.iter().map(|run| run.header.record_count));
        let is_day_complete =
            || find_day(&runs[0]) < find_day(last_run) && ledger.select_key_gap().is_none();
        let inputs = match select_merged_runs(&counts) {
            Some(indexes) => &runs[indexes],
            None if runs.len() > 1 && is_day_complete() => {
                &runs[runs.len().saturating_sub(MAX_MERGED_RUN_COUNT)..]
            }
            None => return None,
        };
        ledger.check_run_space(2 * run_file::count_run_bytes(inputs)).is_ok().then_some(inputs)
    });
    inputs.map(<[_]>::to_vec)
}
