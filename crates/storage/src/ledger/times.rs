//! Finds entries by the times of their blocks, and those times by position.

use std::ops::Range;

use nuvale_types::{Epoch, Header, Height};

use super::{Ledger, LedgerReader};
use crate::StorageError;

/// The leaves that one block appended end at `end_position`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockSpan {
    pub end_position: u64,
    pub timestamp_ms: u64,
}

impl Ledger {
    /// Call it before the block becomes readable.
    pub(super) fn record_header(&self, header: &Header) {
        self.time_index.lock().insert_header(header);
        self.header_cache.insert((header.epoch, header.height.0), *header);
    }

    /// Per epoch, the height of the last committed block that a leader proposed.
    pub(super) fn list_last_heights(&self) -> Vec<u64> {
        // C3: the history may end an epoch at another block than the snapshot's proof does.
        let history_epochs = self.history.as_ref().map(|history| history.ledger.get_epochs());
        let index = self.index.read();
        let current_epoch = index.epochs.current().epoch();
        let certificate = index.certificate.as_ref().filter(|it| it.header.epoch == current_epoch);
        let ended = (0..current_epoch.0).map(Epoch).map(|epoch| {
            let is_in_history = self.find_history_of(epoch.next(), Height(0)).is_some();
            let mut chains = history_epochs.iter().filter(|_| is_in_history).chain([&index.epochs]);
            chains.find_map(|epochs| epochs.find_last_proposed_block(epoch))
        });
        let last_blocks = ended.chain([certificate.map(|it| it.committed_block())]);
        last_blocks.map(|block| block.map_or(0, |block| block.height.0)).collect()
    }
}

impl LedgerReader<'_> {
    /// The positions below `size` whose blocks have a time within `times_ms`, in ascending order.
    pub fn find_positions(
        self,
        times_ms: Range<u64>,
        size: u64,
    ) -> Result<Vec<Range<u64>>, StorageError> {
        let mut ranges = Vec::<Range<u64>>::new();
        for run in self.ledger.list_runs(&times_ms)? {
            let find_position = |time_ms| {
                let is_late = |header: &Header| header.timestamp_ms >= time_ms;
                let height = self.search_heights(run.epoch, run.heights.clone(), is_late)?;
                self.get_size_before(run.epoch, height).map(|position| position.min(size))
            };
            let range = find_position(times_ms.start)?..find_position(times_ms.end)?;
            match ranges.last_mut() {
                _ if range.is_empty() => {}
                Some(last) if last.end == range.start => last.end = range.end,
                _ => ranges.push(range),
            }
        }
        Ok(ranges)
    }

    /// The blocks that appended `positions`, which must end with an entry.
    pub fn list_block_spans(self, positions: Range<u64>) -> Result<Vec<BlockSpan>, StorageError> {
        let (mut spans, mut position) = (Vec::new(), positions.start);
        let mut headers = self.iter_headers_from(position)?;
        while position < positions.end
            && let Some(header) = headers.next().transpose()?
        {
            if header.checkpoint.size > position {
                position = header.checkpoint.size;
                spans.push(BlockSpan { end_position: position, timestamp_ms: header.timestamp_ms });
            }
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
        let mut index = (0..last_heights.len()).rfind(has_started).expect("epoch 0 starts at 0");
        let covers_position = |header: &Header| header.checkpoint.size > position;
        // J4: the search for a later entry must not depend on the history.
        let skipped_height = (self.ledger.history.as_ref())
            .filter(|history| history.get_size() <= position)
            .map(|history| history.state().get_epoch_and_height())
            .filter(|(epoch, _)| epoch.0 == index as u64)
            .map_or(0, |(_, height)| height.0);
        let mut height = self.search_heights(
            Epoch(index as u64),
            skipped_height + 1..last_heights[index] + 1,
            covers_position,
        )?;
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

    /// The first of `heights` for which `is_reached` holds, or their end. The probes are multiples of
    /// falling powers of two, so that searches share the first ones through the cache.
    fn search_heights(
        self,
        epoch: Epoch,
        mut heights: Range<u64>,
        is_reached: impl Fn(&Header) -> bool,
    ) -> Result<u64, StorageError> {
        while !heights.is_empty() {
            let shift = ((heights.start - 1) ^ (heights.end - 1)).ilog2();
            let probe = (heights.end - 1) >> shift << shift;
            match is_reached(&self.get_first_header(epoch, probe..probe + 1)?) {
                true => heights.end = probe,
                false => heights.start = probe + 1,
            }
        }
        Ok(heights.start)
    }

    fn get_size_before(self, epoch: Epoch, height: u64) -> Result<u64, StorageError> {
        if height > 1 {
            return Ok(self.get_first_header(epoch, height - 1..height)?.checkpoint.size);
        }
        let epochs = self.ledger.get_epochs();
        Ok(epochs
            .get_committee(epoch)
            .expect("the epoch has a block")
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
        self.check_disk_access()?;
        let headers = self.ledger.read_headers(epoch, heights)?;
        for header in &headers {
            self.ledger.header_cache.insert((epoch, header.height.0), *header);
        }
        Ok(headers[0])
    }
}
