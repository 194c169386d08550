//! Divides the committed blocks into runs within which times never decrease, so that a search by time
//! is a binary search per run. A run usually lasts an epoch. Ledgers of version 0.1.0 may have more.

use std::convert::Infallible;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use crossbeam_channel::bounded;
use nuvale_types::{Epoch, Header, Height};

use super::Ledger;
use super::pacer::{Interruption, StopSignal};
use crate::envelope::FileKind;
use crate::log::LogId;
use crate::worker::{Worker, lower_thread_priority};
use crate::{StorageError, file};

const TIME_INDEX_FILE_KIND: FileKind = FileKind::new(b"NUVALTIM", 1);
const RETRY_DELAY: Duration = Duration::from_secs(1);
const FIRST_COMMIT_POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Run {
    pub epoch: Epoch,
    pub heights: Range<u64>,
    /// Bounds of the run's times.
    pub first_ms: u64,
    pub last_ms: u64,
}

/// In ledger order. Blocks that no run covers have not been read yet.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct TimeIndex(Vec<Run>);

impl TimeIndex {
    /// No run may cover the block yet.
    pub fn insert_header(&mut self, header: &Header) {
        let Header { epoch, height: Height(height), timestamp_ms, .. } = *header;
        let index = self.0.partition_point(|run| (run.epoch, run.heights.start) < (epoch, height));
        let heights = height..height + 1;
        self.0.insert(index, Run { epoch, heights, first_ms: timestamp_ms, last_ms: timestamp_ms });
        self.merge_with_previous(index + 1);
        self.merge_with_previous(index);
    }

    fn merge_with_previous(&mut self, index: usize) {
        if let Some([.., previous, run]) = self.0.get_mut(..=index)
            && (previous.epoch, previous.heights.end) == (run.epoch, run.heights.start)
            && previous.last_ms <= run.first_ms
        {
            (previous.heights.end, previous.last_ms) = (run.heights.end, run.last_ms);
            self.0.remove(index);
        }
    }

    /// Adds the blocks of `lost_runs` that no run covers. Only the first blocks of a gap can be covered,
    /// unless a part of the log has become shorter.
    fn insert_lost_runs(&mut self, lost_runs: Vec<Run>) {
        for mut lost in lost_runs {
            while !lost.heights.is_empty() {
                let start = (lost.epoch, lost.heights.start);
                let index = self.0.partition_point(|run| (run.epoch, run.heights.end) <= start);
                let next = self.0.get(index).filter(|run| run.epoch == lost.epoch);
                let covered = next.map_or(u64::MAX..u64::MAX, |run| run.heights.clone());
                let heights = lost.heights.start..lost.heights.end.min(covered.start);
                if !heights.is_empty() {
                    self.0.insert(index, Run { heights, ..lost });
                }
                lost.heights.start = covered.end;
            }
        }
    }

    /// Removes the blocks above `last_heights`, which has one item per epoch.
    fn truncate_runs(&mut self, last_heights: &[u64]) {
        self.0.retain_mut(|run| {
            let last_height = last_heights.get(run.epoch.0 as usize).unwrap_or(&0);
            run.heights.end = run.heights.end.min(last_height + 1);
            !run.heights.is_empty()
        });
    }

    /// Like [`TimeIndex::find_gap`], in the epochs that [`Ledger::find_block_time_ms`] needs.
    fn find_recent_gap(mut self, mut last_heights: Vec<u64>) -> Option<(Epoch, Range<u64>)> {
        let previous_epoch = last_heights.split_last()?.1.iter().rposition(|it| *it > 0)?;
        last_heights[..previous_epoch].fill(0);
        self.truncate_runs(&last_heights);
        self.find_gap(&last_heights)
    }

    /// The first block that no run covers. `last_heights` has one item per epoch.
    fn find_gap(&self, last_heights: &[u64]) -> Option<(Epoch, Range<u64>)> {
        let mut runs = self.0.iter().peekable();
        (0..).map(Epoch).zip(last_heights).find_map(|(epoch, last_height)| {
            let mut start = 1;
            while let Some(run) =
                runs.next_if(|run| (run.epoch, run.heights.start) == (epoch, start))
            {
                start = run.heights.end;
            }
            let next_run = runs.peek().filter(|run| run.epoch == epoch);
            let end = next_run.map_or(last_height + 1, |run| run.heights.start);
            (start < end).then_some((epoch, start..end))
        })
    }
}

impl Ledger {
    /// The runs of all committed blocks.
    pub(super) fn list_runs(&self) -> Result<Vec<Run>, StorageError> {
        let (last_heights, mut index) = (self.list_last_heights(), self.time_index.lock().clone());
        // A commit adds its headers before its blocks are readable.
        index.truncate_runs(&last_heights);
        index.insert_lost_runs(self.list_lost_runs(&last_heights));
        if index.find_gap(&last_heights).is_none() {
            self.bound_lost_runs(&mut index.0);
            return Ok(index.0);
        }
        Err(match self.find_history_status().is_some_and(|history| !history.is_complete) {
            true => StorageError::MissingHistory,
            false => StorageError::IncompleteTimeIndex,
        })
    }

    /// The lowest block time that a new entry can get, to within the last blocks. It reads no disk.
    pub fn estimate_block_time_ms(&self) -> u64 {
        let (epoch, index) = (self.get_epochs().current().epoch(), self.time_index.lock());
        let start = index.0.partition_point(|run| run.epoch < epoch).saturating_sub(1);
        index.0[start..].iter().map(|run| run.last_ms).max().unwrap_or(0)
    }

    /// Like [`Ledger::estimate_block_time_ms`], but `None` while the index lacks a block of the current
    /// epoch or the last one before it, whose time may be the highest.
    pub fn find_block_time_ms(&self) -> Option<u64> {
        let (mut last_heights, mut index) =
            (self.list_last_heights(), self.time_index.lock().clone());
        index.insert_lost_runs(self.list_lost_runs(&last_heights));
        let ended_epoch_count = last_heights.len() - 1;
        let previous_epoch = last_heights[..ended_epoch_count].iter().rposition(|it| *it > 0);
        let has_start = previous_epoch.is_none_or(|epoch| {
            let mut runs = index.0.iter().filter(|run| run.epoch.0 == epoch as u64);
            runs.any(|run| run.heights.contains(&last_heights[epoch]))
        });
        last_heights[..ended_epoch_count].fill(0);
        // A joined part has no certificate before its first commit.
        let indexed_height = self.index.read().get_epoch_and_height().1.0;
        let has_tip = last_heights[ended_epoch_count] > 0 || indexed_height == 0;
        index.truncate_runs(&last_heights);
        (has_start && has_tip && index.find_gap(&last_heights).is_none())
            .then(|| self.estimate_block_time_ms())
    }

    /// The time of the newest committed header, or 0 unless that is of the current epoch. It reads no disk.
    pub fn get_last_header_time_ms(&self) -> u64 {
        let epoch = self.get_epochs().current().epoch();
        self.time_index
            .lock()
            .0
            .last()
            .filter(|run| run.epoch == epoch)
            .map_or(0, |run| run.last_ms)
    }

    fn get_time_index_path(&self) -> PathBuf {
        self.files.directory.join("times")
    }

    /// Does nothing for a part of the history. A failure is only logged, because the headers can be read again.
    pub(super) fn save_time_index(&self) {
        let mut saved = self.saved_time_index.lock();
        let index = self.time_index.lock().clone();
        if let Some(saved) = saved.as_mut().filter(|saved| **saved != index) {
            let bytes = TIME_INDEX_FILE_KIND.encode(&(self.log.segments.log_id, &index));
            match file::write_atomically(&self.get_time_index_path(), &bytes) {
                Ok(()) => *saved = index,
                Err(error) => tracing::warn!(%error, "cannot save the time index"),
            }
        }
    }

    /// A crash may have lost the certificate of the last blocks that the file covers.
    fn load_time_index(&self) -> Option<TimeIndex> {
        let (path, last_heights) = (self.get_time_index_path(), self.list_last_heights());
        let bytes = file::read_envelope_file(&path).ok()?;
        let (log_id, mut index): (LogId, TimeIndex) =
            TIME_INDEX_FILE_KIND.decode(&bytes, &path).ok()??;
        index.truncate_runs(&last_heights);
        (log_id == self.log.segments.log_id).then_some(index)
    }
}

/// Reads the headers that the index lacks, and saves it. Call it before the first commit.
pub(super) fn start_time_indexer(
    ledger: Arc<Ledger>,
    save_interval: Duration,
) -> Result<Worker<Infallible>, StorageError> {
    let saved = ledger.load_time_index().unwrap_or_default();
    ledger.time_index.lock().clone_from(&saved);
    *ledger.saved_time_index.lock() = Some(saved);
    Worker::spawn("time-index", bounded(0), move |receiver| {
        lower_thread_priority();
        let stop = StopSignal(receiver);
        loop {
            let result = match fill_gaps(&ledger, &stop, save_interval) {
                Err(Interruption::Failed(error)) => {
                    tracing::debug!(%error, "cannot extend the time index yet");
                    stop.sleep(RETRY_DELAY)
                }
                result => result,
            };
            ledger.save_time_index();
            if result.is_err() {
                return;
            }
        }
    })
}

/// Returns after `duration`.
fn fill_gaps(ledger: &Ledger, stop: &StopSignal, duration: Duration) -> Result<(), Interruption> {
    let deadline = Instant::now() + duration;
    while let Some(remaining) = deadline.checked_duration_since(Instant::now()) {
        let last_heights = ledger.list_last_heights();
        let mut index = ledger.time_index.lock().clone();
        index.insert_lost_runs(ledger.list_lost_runs(&last_heights));
        let gap = index.find_gap(&last_heights);
        // The first commit of a joined part reveals the blocks of the history as a gap.
        if gap.is_none() && last_heights.last() == Some(&0) {
            stop.sleep(remaining.min(FIRST_COMMIT_POLL_INTERVAL))?;
            continue;
        }
        let Some((epoch, heights)) = gap else { return stop.sleep(remaining) };
        let headers = ledger.read_headers(epoch, heights).or_else(|error| {
            let later_gap = index.find_recent_gap(last_heights).filter(|gap| gap.0 > epoch);
            later_gap.map_or(Err(error), |(epoch, heights)| ledger.read_headers(epoch, heights))
        })?;
        headers.iter().for_each(|header| ledger.time_index.lock().insert_header(header));
        stop.sleep(Duration::ZERO)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use nuvale_execution::fixtures::ChainBuilder;
    use nuvale_types::fixtures::build_committee;

    use crate::StorageOptions;

    #[test]
    fn a_search_ignores_a_block_whose_commit_is_in_progress() {
        let (directory, genesis) = (tempfile::tempdir().unwrap(), build_committee(4, 1));
        let commit = ChainBuilder::new(genesis.clone()).commit_batches(Vec::new());
        let storage =
            crate::open(directory.path(), genesis, StorageOptions::default(), drop).unwrap();
        storage.ledger.time_index.lock().insert_header(&commit.blocks[0].full_block.block.header);
        assert_eq!(storage.ledger.get_reader().find_positions(0..u64::MAX, u64::MAX).unwrap(), []);
    }
}
