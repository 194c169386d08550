//! Finds entries by the times of their blocks, and those times by position.
//!
//! A *block time* is the highest time of the headers from the block that ended the previous epoch up to
//! the block itself. Whatever a later header says, its entries thus join no range that has ended.

use std::cmp::Reverse;
use std::ops::Range;

use nuvale_types::{Epoch, Header, Height};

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
    /// Call it before the block becomes readable.
    pub(super) fn record_header(&self, header: &Header) {
        // A recovery block has no time, and the runs end at the heights of `list_last_heights`.
        if !header.is_recovery() {
            self.time_index.lock().insert_header(header);
        }
        self.header_cache.insert((header.epoch, header.height.0), *header);
    }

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
    /// The time in the last committed header of the current epoch, or 0. No later block has an earlier
    /// block time. That does not hold for the blocks that follow the last leaf of an ended epoch (C3).
    pub fn get_tip_time_ms(self) -> Result<u64, StorageError> {
        let last_heights = self.ledger.list_last_heights();
        let epoch = Epoch(last_heights.len() as u64 - 1);
        match last_heights[epoch.0 as usize] {
            0 => Ok(0),
            height => self.get_header_time_ms(epoch, height),
        }
    }

    /// The positions below `size` whose block times are within `times_ms`, in ascending order.
    pub fn find_positions(
        self,
        times_ms: Range<u64>,
        size: u64,
    ) -> Result<Vec<Range<u64>>, StorageError> {
        let (runs, mut ranges) = (self.ledger.list_runs()?, Vec::<Range<u64>>::new());
        let mut ended_runs = &runs[..0];
        for runs in runs.chunk_by(|left, right| left.epoch == right.epoch) {
            let ended_runs = std::mem::replace(&mut ended_runs, runs);
            let start = self.find_first_height(ended_runs, runs, times_ms.start)?;
            let end = self.find_first_height(ended_runs, runs, times_ms.end)?;
            if start >= end {
                continue;
            }
            let get_position = |height| match height {
                1 => Ok(self.get_proposed_size_before(runs[0].epoch)),
                _ => self.get_size_before(runs[0].epoch, height),
            };
            let range = get_position(start)?..get_position(end)?.min(size);
            match ranges.last_mut() {
                _ if range.is_empty() => {}
                Some(last) if last.end == range.start => last.end = range.end,
                _ => ranges.push(range),
            }
        }
        Ok(ranges)
    }

    /// The first height of one epoch's `runs` whose block time is at least `time_ms`, or their end.
    fn find_first_height(
        self,
        ended_runs: &[Run],
        runs: &[Run],
        time_ms: u64,
    ) -> Result<u64, StorageError> {
        if time_ms <= runs[0].first_ms
            || self.ledger.precedes_lost_leaf(ended_runs, time_ms)
            || time_ms <= self.get_start_time_ms(ended_runs, time_ms)?
        {
            return Ok(1);
        }
        for run in runs.iter().filter(|run| time_ms <= run.last_ms) {
            let is_late = |header: &Header| header.timestamp_ms >= time_ms;
            let height = self.search_heights(run.epoch, run.heights.clone(), is_late)?;
            if height < run.heights.end {
                return Ok(height);
            }
        }
        Ok(runs[runs.len() - 1].heights.end)
    }

    /// The blocks that appended the ascending `positions`.
    pub fn list_block_spans(
        self,
        positions: impl IntoIterator<Item = u64>,
    ) -> Result<Vec<BlockSpan>, StorageError> {
        let (runs, mut spans) = (self.ledger.list_runs()?, Vec::<BlockSpan>::new());
        let (mut headers, mut run_index, mut timestamp_ms) = (None, None, 0);
        for position in positions {
            if spans.last().is_some_and(|span| position < span.end_position) {
                continue;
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
            let block = (header.epoch, header.height.0);
            let index = runs.partition_point(|run| (run.epoch, run.heights.end) <= block);
            if run_index.replace(index) != Some(index) {
                timestamp_ms = self.get_block_time_ms(&header, &runs[..index])?;
            }
            timestamp_ms = timestamp_ms.max(header.timestamp_ms);
            spans.push(BlockSpan { end_position: header.checkpoint.size, timestamp_ms });
        }
        Ok(spans)
    }

    /// Reads no other header unless times have decreased.
    fn get_block_time_ms(self, header: &Header, earlier_runs: &[Run]) -> Result<u64, StorageError> {
        let (ended_runs, runs) =
            earlier_runs.split_at(earlier_runs.partition_point(|run| run.epoch < header.epoch));
        let mut time_ms = header.timestamp_ms;
        time_ms = time_ms.max(self.get_start_time_ms(ended_runs, time_ms)?);
        let mut runs = Vec::from_iter(runs.iter().filter(|run| run.last_ms > time_ms));
        runs.sort_unstable_by_key(|run| Reverse(run.last_ms));
        for run in runs {
            if run.last_ms > time_ms {
                time_ms = time_ms.max(self.get_header_time_ms(run.epoch, run.heights.end - 1)?);
            }
        }
        Ok(time_ms)
    }

    /// The time at which the epoch after `ended_runs` starts: that of the header with the last leaf, or
    /// after a disaster of the last header. It may be given as 0 if it is below `min_time_ms`.
    fn get_start_time_ms(self, ended_runs: &[Run], min_time_ms: u64) -> Result<u64, StorageError> {
        let Some(Run { epoch, heights, .. }) = ended_runs.last() else { return Ok(0) };
        let mut runs = ended_runs.iter().rev().take_while(|run| run.epoch == *epoch);
        if runs.all(|run| run.last_ms < min_time_ms) {
            return Ok(0);
        }
        let size = self.get_size_before(epoch.next(), 1)?;
        let has_last_leaf = |header: &Header| header.checkpoint.size >= size;
        let height = self.search_heights(*epoch, 1..heights.end - 1, has_last_leaf)?;
        self.get_header_time_ms(*epoch, height)
    }

    fn get_header_time_ms(self, epoch: Epoch, height: u64) -> Result<u64, StorageError> {
        Ok(self.get_first_header(epoch, height..height + 1)?.timestamp_ms)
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
        let mut index = (0..last_heights.len()).rfind(has_started).expect("epoch 0 starts at 0");
        let covers_position = |header: &Header| header.checkpoint.size > position;
        // J4: the search for a later entry must not depend on the history.
        let skipped_height = (self.ledger.history.as_ref())
            .filter(|history| history.get_size() <= position)
            .map(|history| history.state().get_epoch_and_height())
            .filter(|(epoch, _)| epoch.0 == index as u64)
            .map_or(0, |(_, height)| height.0);
        let heights = skipped_height + 1..last_heights[index] + 1;
        let mut height = match self.find_block_height(position)? {
            Some(Height(height)) => height,
            None => self.search_heights(Epoch(index as u64), heights, covers_position)?,
        };
        let mut read_count = 0;
        Ok(std::iter::from_fn(move || {
            while height > *last_heights.get(index)? {
                (index, height) = (index + 1, 1);
            }
            // Reading as far ahead as the caller has come wastes at most half of the reads.
            read_count += 1;
            let heights = height..(height + read_count).min(last_heights[index] + 1);
            height += 1;
            Some(self.get_first_header(Epoch(index as u64), heights))
        }))
    }

    /// The first of `heights` for which `is_reached` holds, or their end. For a recent block it reads no
    /// archived header.
    fn search_heights(
        self,
        epoch: Epoch,
        heights: Range<u64>,
        is_reached: impl Fn(&Header) -> bool,
    ) -> Result<u64, StorageError> {
        self.search_local_first(heights, |reader, height| {
            reader.probe_header(epoch, height, &is_reached)
        })
    }

    /// The size after the last block that a leader proposed before `epoch`. Any later leaf before `epoch`
    /// is a recovery record, which has the time of the next proposed block.
    fn get_proposed_size_before(self, epoch: Epoch) -> u64 {
        let epochs = self.ledger.get_epochs();
        let mut blocks =
            (0..epoch.0).rev().filter_map(|it| epochs.find_last_proposed_block(Epoch(it)));
        blocks.find(|block| block.height > Height(0)).map_or(0, |block| block.checkpoint.size)
    }

    fn get_size_before(self, epoch: Epoch, height: u64) -> Result<u64, StorageError> {
        if let Some(size) = self.ledger.find_lost_size(epoch, height - 1) {
            return Ok(size);
        }
        if height > 1 {
            return Ok(self.get_first_header(epoch, height - 1..height)?.checkpoint.size);
        }
        let epochs = self.ledger.get_epochs();
        Ok(epochs
            .get_committee(epoch)
            .expect("the epoch has started")
            .genesis_block()
            .checkpoint
            .size)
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
        if let Some(header) = self.ledger.find_lost_header(epoch, heights.start) {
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
