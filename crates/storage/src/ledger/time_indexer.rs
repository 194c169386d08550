//! Keeps the time index current. A commit adds its own headers, and a thread reads those that the index
//! lacks after a join or the loss of its file.

use std::convert::Infallible;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::bounded;
use nuvale_execution::{BlockKey, CloseState, Commit, CommittedState};
use nuvale_types::encoding::decode;
use nuvale_types::{Epoch, Header, Height};
use parking_lot::Mutex;

use super::pacer::StopSignal;
use super::time_index::{LegacyRun, Run, TimeIndex};
use super::{Holding, Ledger};
use crate::envelope::FileKind;
use crate::log::LogId;
use crate::worker::{Worker, lower_thread_priority};
use crate::{StorageError, file};

/// Version 1 has a list of [`LegacyRun`].
const TIME_INDEX_FILE_KIND: FileKind = FileKind::new(b"NUVALTIM", 2);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Unused in a part of the history.
#[derive(Default)]
pub(super) struct LedgerTimes {
    index: Mutex<TimeIndex>,
    /// The content of the index's file.
    saved_index: Mutex<Option<TimeIndex>>,
    /// See [`CommittedState::find_legacy_time_size`].
    legacy_size: Mutex<Option<u64>>,
}

impl LedgerTimes {
    fn record_state(&self, state: &CommittedState) {
        *self.legacy_size.lock() = state.find_legacy_time_size();
    }

    fn push_header(&self, header: &Header, ends_epoch: bool) {
        let legacy_size = *self.legacy_size.lock();
        self.index.lock().push_header(header, ends_epoch, legacy_size);
    }
}

impl Ledger {
    /// Call it before the blocks become readable. `state` follows `commit`.
    pub(super) fn record_commit_times(&self, commit: &Commit, state: &CommittedState) {
        self.times.record_state(state);
        for block in &commit.blocks {
            let header = &block.full_block.block.header;
            self.header_cache.insert((header.epoch, header.height.0), *header);
            self.times.push_header(header, block.execution.seal.is_some());
        }
    }

    /// T2: the highest committed close.
    pub fn get_close_state(&self) -> CloseState {
        self.index.read().close_state
    }

    /// T3: the leaves below this size have final times. Fails while the index lacks a committed header.
    pub fn get_dated_size(&self) -> Result<u64, StorageError> {
        let committed_size = self.index.read().size();
        Ok(self.read_time_index(TimeIndex::get_dated_size)?.min(committed_size))
    }

    /// The runs of at least the first `size` leaves. The index may be ahead of the log, so they are cut to
    /// the committed blocks.
    pub(super) fn list_runs(&self, size: u64) -> Result<Vec<Run>, StorageError> {
        // In this order, the heights cover every position.
        let committed_size = self.index.read().size();
        let last_heights = self.list_last_heights();
        let cut_run = |run: &Run| {
            let (mut run, last_height) = (run.clone(), last_heights.get(run.epoch.0 as usize)?);
            run.heights.end = run.heights.end.min(last_height + 1);
            run.positions.end = run.positions.end.min(committed_size);
            (run.positions.start < committed_size).then_some(run)
        };
        let runs = |index: &TimeIndex| {
            let runs = index.runs().iter().map_while(cut_run);
            (size <= index.get_dated_size()).then(|| runs.collect())
        };
        self.read_time_index(runs)?.ok_or(StorageError::IncompleteTimeIndex)
    }

    fn read_time_index<T>(&self, read: impl Fn(&TimeIndex) -> T) -> Result<T, StorageError> {
        let last_heights = self.list_last_heights();
        let last_epoch = last_heights.iter().rposition(|height| *height > 0).unwrap_or(0);
        let index = self.times.index.lock();
        if index.get_next_block() > (Epoch(last_epoch as u64), last_heights[last_epoch]) {
            return Ok(read(&index));
        }
        drop(index);
        Err(match self.find_history_status().is_some_and(|history| !history.is_complete) {
            true => StorageError::MissingHistory,
            false => StorageError::IncompleteTimeIndex,
        })
    }

    fn get_time_index_path(&self) -> PathBuf {
        self.files.directory.join("times")
    }

    /// Does nothing for a part of the history. A failure is only logged, because the headers can be read again.
    pub(super) fn save_time_index(&self) {
        let mut saved = self.times.saved_index.lock();
        let index = self.times.index.lock().clone();
        if let Some(saved) = saved.as_mut().filter(|saved| **saved != index) {
            let bytes = TIME_INDEX_FILE_KIND.encode(&(self.log.segments.log_id, &index));
            match file::write_atomically(&self.get_time_index_path(), &bytes) {
                Ok(()) => *saved = index,
                Err(error) => tracing::warn!(%error, "cannot save the time index"),
            }
        }
    }

    /// The result may be ahead of the log, if a crash has lost the certificate of its last blocks. It is not
    /// ahead by the end of an epoch, because no later header would show that a recovery has dropped that.
    fn load_time_index(&self) -> Option<TimeIndex> {
        let path = self.get_time_index_path();
        let bytes = file::read_envelope_file(&path).ok()?;
        let (log_id, index): (LogId, _) =
            match TIME_INDEX_FILE_KIND.decode_any_version(&bytes, &path).ok()?? {
                (1, content) => {
                    let (log_id, legacy_runs) = decode(content).ok()?;
                    (log_id, TimeIndex::from_legacy_runs(legacy_runs))
                }
                (_, content) => decode(content).ok()?,
            };
        let is_ahead = index.get_last_epoch() > self.get_epochs().current().epoch();
        (log_id == self.log.segments.log_id && !is_ahead).then_some(index)
    }

    /// Adds some of the blocks that the index lacks, and returns whether there were any. A commit does not
    /// change the index while that lacks an earlier block.
    fn extend_time_index(&self) -> Result<bool, StorageError> {
        let (epoch, height) = self.times.index.lock().get_next_block();
        let last_heights = self.list_last_heights();
        let Some(&last_height) = last_heights.get(epoch.0 as usize) else { return Ok(false) };
        if height > last_height {
            let has_epoch_ended = epoch.0 + 1 < last_heights.len() as u64;
            let mut index = self.times.index.lock();
            if has_epoch_ended && index.get_next_block() == (epoch, height) {
                match height == last_height + 1 {
                    true => index.start_next_epoch(),
                    // A recovery has dropped blocks that this node committed before a crash.
                    false => *index = TimeIndex::default(),
                }
            }
            return Ok(has_epoch_ended);
        }
        if self.times.index.lock().get_next_block() != (epoch, height) {
            return Ok(true);
        }
        if let Some((lost_height, size)) = self.find_last_lost_block(epoch, height, last_height) {
            self.times.index.lock().skip_lost_blocks(lost_height, size);
            return Ok(true);
        }
        let headers = self.read_headers(epoch, height..last_height + 1)?;
        let epochs = self.get_epochs();
        let end =
            epochs.get_committee(epoch.next()).ok().map(|next| next.genesis_block().checkpoint);
        let is_sealed = |header: &Header| end.is_some_and(|end| header.checkpoint.size >= end.size);
        let undated = self.list_undated_blocks();
        let is_dated =
            |header: &&Header| !undated.iter().any(|it| it.contains(&(epoch, header.height)));
        if !is_dated(&&headers[0]) {
            return Ok(false);
        }
        for header in headers.iter().take_while(is_dated) {
            self.times.push_header(header, is_sealed(header));
        }
        self.convert_legacy_run(epoch, last_height, is_sealed).map(|()| true)
    }

    /// Spares the reads of all but the last header of a legacy run that the index has entered.
    fn convert_legacy_run(
        &self,
        epoch: Epoch,
        last_height: u64,
        is_sealed: impl Fn(&Header) -> bool,
    ) -> Result<(), StorageError> {
        let mut index = self.times.index.lock();
        let (next_epoch, height) = index.get_next_block();
        index.legacy_runs.retain(|run| (run.epoch, run.heights.end) > (next_epoch, height));
        let has_entered = |run: &&LegacyRun| run.epoch == epoch && run.heights.start < height;
        let Some(run) = index.legacy_runs.first().filter(has_entered) else { return Ok(()) };
        let heights = height..run.heights.end.min(last_height + 1) - 1;
        drop(index);
        if heights.is_empty() {
            return Ok(());
        }
        let height = self.get_reader().search_heights(epoch, heights, &is_sealed)?;
        let header = self.read_headers(epoch, height..height + 1)?[0];
        self.times.index.lock().skip_legacy_blocks(height);
        self.times.push_header(&header, is_sealed(&header));
        Ok(())
    }

    /// J7: if the block is lost, the height and the size of the last lost block that follows it in `epoch`.
    fn find_last_lost_block(
        &self,
        epoch: Epoch,
        height: u64,
        last_height: u64,
    ) -> Option<(u64, u64)> {
        let (holdings, block) = (self.get_holdings(), (epoch, Height(height)));
        let mut gaps = holdings.iter_ranges(Holding::AcceptedLoss);
        let (gap, blocks) = gaps.find_map(|gap| {
            Some((gap, self.widen_to_undated_blocks(gap))).filter(|it| it.1.contains(&block))
        })?;
        let (end_epoch, Height(end_height)) = blocks.end;
        let lost_height =
            if end_epoch > epoch { last_height } else { last_height.min(end_height - 1) };
        Some(match self.get_epochs().find_last_proposed_block(epoch) {
            Some(block) if block.height.0 <= lost_height => (lost_height, block.checkpoint.size),
            _ if blocks.end == gap.blocks.end => (lost_height, gap.positions.end),
            _ => (lost_height, self.read_header(epoch, Height(lost_height)).ok()??.checkpoint.size),
        })
    }

    /// The blocks without a proved time, whether or not they are lost.
    fn list_undated_blocks(&self) -> Vec<Range<BlockKey>> {
        let holdings = self.get_holdings();
        holdings.iter_unreadable_ranges().map(|gap| self.widen_to_undated_blocks(gap)).collect()
    }

    /// Starts the index again once a backup has restored a range of lost blocks.
    fn discard_outdated_time_index(&self) {
        let lost_blocks = self.times.index.lock().lost_blocks.clone();
        let undated = self.list_undated_blocks();
        let is_undated =
            |(epoch, height)| undated.iter().any(|it| it.contains(&(epoch, Height(height))));
        if !lost_blocks.into_iter().all(is_undated) {
            *self.times.index.lock() = TimeIndex::default();
        }
    }
}

/// Call it before the first commit, with the ledger's `state`.
pub(super) fn start_time_indexer(
    ledger: Arc<Ledger>,
    state: &CommittedState,
    save_interval: Duration,
) -> Result<Worker<Infallible>, StorageError> {
    let saved = ledger.load_time_index().unwrap_or_default();
    ledger.times.record_state(state);
    ledger.times.index.lock().clone_from(&saved);
    *ledger.times.saved_index.lock() = Some(saved);
    Worker::spawn("time-index", bounded(0), move |receiver| {
        lower_thread_priority();
        let (stop, mut saved_at) = (StopSignal(receiver), Instant::now());
        loop {
            ledger.discard_outdated_time_index();
            let has_progressed = ledger.extend_time_index().unwrap_or_else(|error| {
                tracing::debug!(%error, "cannot extend the time index yet");
                false
            });
            let delay = if has_progressed { Duration::ZERO } else { POLL_INTERVAL };
            if stop.sleep(delay).is_err() {
                return ledger.save_time_index();
            }
            if saved_at.elapsed() >= save_interval {
                ledger.save_time_index();
                saved_at = Instant::now();
            }
        }
    })
}
