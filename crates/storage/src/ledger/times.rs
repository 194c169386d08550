//! Finds entries by the times of their blocks, and those times by position.

use std::ops::Range;

use nuvale_types::merkle::{Frontier, Subtree, SubtreeSource};
use nuvale_types::{Checkpoint, Epoch, Header, Height};

use super::time_index::Run;
use super::{Ledger, LedgerReader};
use crate::StorageError;

/// A binary search costs about as much as reading this many consecutive headers.
const MAX_SCANNED_HEADERS: usize = 16;

/// The leaves that one block appended end at `end_position`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockSpan {
    pub end_position: u64,
    pub timestamp_ms: u64,
}

impl Ledger {
    /// Per epoch, the height of the last committed block that a leader proposed.
    pub(super) fn list_last_heights(&self) -> Vec<u64> {
        // C3: the history may end an epoch at another block than the snapshot's proof does.
        let history_epochs: Vec<_> =
            (self.iter_stores().filter_map(|store| store.history.as_ref()))
                .map(|history| (history.state().committee().epoch(), history.ledger.get_epochs()))
                .collect();
        let index = self.index.read();
        let current_epoch = index.epochs.current().epoch();
        let certificate = index.certificate.as_ref().filter(|it| it.header.epoch == current_epoch);
        let ended = (0..current_epoch.0).map(Epoch).map(|epoch| {
            let covering = history_epochs.iter().rev().filter(|(end_epoch, _)| epoch < *end_epoch);
            let mut chains = covering.map(|(_, epochs)| epochs).chain([&index.epochs]);
            chains.find_map(|epochs| epochs.find_last_proposed_block(epoch))
        });
        let last_blocks = ended.chain([certificate.map(|it| it.committed_block())]);
        last_blocks.map(|block| block.map_or(0, |block| block.height.0)).collect()
    }
}

impl LedgerReader<'_> {
    /// The positions below `size` whose block times are within `times_ms`, in ascending order. `size` is at
    /// most [`Ledger::get_dated_size`].
    pub fn find_positions(
        self,
        times_ms: Range<u64>,
        size: u64,
    ) -> Result<Vec<Range<u64>>, StorageError> {
        let mut ranges = Vec::<Range<u64>>::new();
        for run in self.ledger.list_runs(size)?.iter().filter(|run| run.positions.start < size) {
            let range = self.find_first_position(run, times_ms.start)?
                ..self.find_first_position(run, times_ms.end)?.min(size);
            match ranges.last_mut() {
                _ if range.is_empty() => {}
                Some(last) if last.end == range.start => last.end = range.end,
                _ => ranges.push(range),
            }
        }
        Ok(ranges)
    }

    /// T5: the shortest prefix with every leaf whose block time is before `time_ms`. No leaf from `size` on
    /// may be such a one, and `size` is at most [`Ledger::get_dated_size`].
    pub fn find_cutoff(self, time_ms: u64, size: u64) -> Result<Checkpoint, StorageError> {
        for run in self.ledger.list_runs(size)?.iter().rev().filter(|it| it.positions.start < size)
        {
            let end = self.find_first_position(run, time_ms)?;
            if end > run.positions.start {
                return self.compute_checkpoint(end);
            }
        }
        Ok(Checkpoint::empty())
    }

    /// Of the first `size` leaves.
    pub fn compute_checkpoint(self, size: u64) -> Result<Checkpoint, StorageError> {
        let hashes = Subtree::cover_range(0..size).map(|it| self.get_subtree_hash(it));
        let frontier = Frontier::from_hashes(size, hashes.collect::<Result<_, _>>()?);
        Ok(frontier.expect("the subtrees cover the size").compute_checkpoint())
    }

    /// The first position of `run` whose block time is at least `time_ms`, or its end.
    pub(super) fn find_first_position(self, run: &Run, time_ms: u64) -> Result<u64, StorageError> {
        if time_ms <= run.first_ms || run.positions.is_empty() {
            return Ok(run.positions.start);
        }
        if time_ms > run.last_ms || run.heights.is_empty() && !run.is_lost {
            return Ok(run.positions.end);
        }
        if run.is_lost {
            return Err(StorageError::MissingHistory);
        }
        // The first block has `first_ms`, so the result has a predecessor in the run.
        let is_late = |header: &Header| header.timestamp_ms >= time_ms;
        let height = self.search_heights(run.epoch, run.heights.clone(), is_late)?;
        Ok(self.get_first_header(run.epoch, height - 1..height)?.checkpoint.size)
    }

    /// The blocks that appended the ascending `positions`, which are below [`Ledger::get_dated_size`].
    pub fn list_block_spans(
        self,
        positions: impl IntoIterator<Item = u64>,
    ) -> Result<Vec<BlockSpan>, StorageError> {
        let (runs, mut spans) = (self.ledger.list_runs(0)?, Vec::<BlockSpan>::new());
        let mut headers = None;
        for position in positions {
            if spans.last().is_some_and(|span| position < span.end_position) {
                continue;
            }
            let run = runs.get(runs.partition_point(|run| run.positions.end <= position));
            let run = run.ok_or(StorageError::IncompleteTimeIndex)?;
            if run.is_lost {
                return Err(StorageError::MissingHistory);
            }
            let mut nearby = headers.iter_mut().flatten().take(MAX_SCANNED_HEADERS);
            let is_match = |header: &Result<Header, _>| {
                header.as_ref().ok().is_none_or(|header| header.checkpoint.size > position)
            };
            let header = match nearby.find(is_match) {
                None => headers.insert(self.iter_headers_from(position)?).next(),
                header => header,
            };
            let Some(header) = header.transpose()? else { break };
            let timestamp_ms = run.get_block_time_ms(header.timestamp_ms);
            spans.push(BlockSpan { end_position: header.checkpoint.size, timestamp_ms });
        }
        Ok(spans)
    }

    /// The header of the block that appended `position`, and all later ones.
    pub(super) fn iter_headers_from(
        self,
        position: u64,
    ) -> Result<impl Iterator<Item = Result<Header, StorageError>>, StorageError> {
        let (last_heights, epochs) = (self.ledger.list_last_heights(), self.ledger.get_epochs());
        let has_started = |index: &usize| {
            let committee = epochs.get_committee(Epoch(*index as u64));
            committee.is_ok_and(|it| it.genesis_block().checkpoint.size <= position)
        };
        let index = (0..last_heights.len()).rfind(has_started).expect("epoch 0 starts at 0");
        let covers_position = |header: &Header| header.checkpoint.size > position;
        // J4: the search for a later entry must not depend on the history.
        let skipped_height = (self.ledger.history.as_ref())
            .filter(|history| history.get_size() <= position)
            .map(|history| history.state().get_epoch_and_height())
            .filter(|(epoch, _)| epoch.0 == index as u64)
            .map_or(0, |(_, height)| height.0);
        let heights = skipped_height + 1..last_heights[index] + 1;
        let height = match self.find_block_height(position)? {
            Some(Height(height)) => height,
            None => self.search_heights(Epoch(index as u64), heights, covers_position)?,
        };
        Ok(self.iter_headers_at(Epoch(index as u64), Height(height)))
    }

    /// The header of a committed block, and all later ones.
    pub(super) fn iter_headers_at(
        self,
        epoch: Epoch,
        Height(mut height): Height,
    ) -> impl Iterator<Item = Result<Header, StorageError>> {
        let (last_heights, mut index) = (self.ledger.list_last_heights(), epoch.0 as usize);
        let mut read_count = 0;
        std::iter::from_fn(move || {
            while height > *last_heights.get(index)? {
                (index, height) = (index + 1, 1);
            }
            // Reading as far ahead as the caller has come wastes at most half of the reads.
            read_count += 1;
            let heights = height..(height + read_count).min(last_heights[index] + 1);
            height += 1;
            Some(self.get_first_header(Epoch(index as u64), heights))
        })
    }

    /// The first of `heights` for which `is_reached` holds, or their end. For a recent block it reads no
    /// archived header.
    pub(super) fn search_heights(
        self,
        epoch: Epoch,
        heights: Range<u64>,
        is_reached: impl Fn(&Header) -> bool,
    ) -> Result<u64, StorageError> {
        let probe_height = |reader: Self, height| {
            Ok(is_reached(&reader.get_first_header(epoch, height..height + 1)?))
        };
        let error = match self.search_local_first(heights.clone(), probe_height) {
            Err(error) if !matches!(error, StorageError::Interrupted) => error,
            result => return result,
        };
        // J7: the blocks on both sides of a signed loss show on which side the result is.
        let mut remaining = heights.clone();
        for lost in self.ledger.get_lost_ranges().get_blocks() {
            let (before, after) = (lost.start.1.0.saturating_sub(1), lost.end.1.0);
            for (border_epoch, height) in [(lost.start.0, before), (lost.end.0, after)] {
                if border_epoch == epoch && remaining.contains(&height) {
                    match probe_height(self, height) {
                        Ok(true) => remaining.end = height,
                        Ok(false) => remaining.start = height + 1,
                        Err(StorageError::Interrupted) => return Err(StorageError::Interrupted),
                        Err(_) => {}
                    }
                }
            }
        }
        if remaining == heights {
            Err(error)
        } else {
            self.search_local_first(remaining, probe_height)
        }
    }

    /// If it must read the disk, it also caches further headers of `heights`.
    pub(super) fn get_first_header(
        self,
        epoch: Epoch,
        heights: Range<u64>,
    ) -> Result<Header, StorageError> {
        if let Some(header) = self.ledger.header_cache.get(&(epoch, heights.start)) {
            return Ok(header);
        }
        self.check_disk_access()?;
        if !self.may_read_archive {
            self.check_block_access(epoch, Height(heights.start))?;
        }
        let headers = self.ledger.read_headers(epoch, heights)?;
        for header in &headers {
            self.ledger.header_cache.insert((epoch, header.height.0), *header);
        }
        Ok(headers[0])
    }
}
