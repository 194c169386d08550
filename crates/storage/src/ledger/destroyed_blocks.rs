//! J7: finds the logged blocks of signed losses that are damaged in both tiers. It writes nothing, so those
//! blocks stay damage, and the node is no copy. Its wipe is permitted because it reports them as gaps.

use std::ops::Range;
use std::time::{Duration, Instant};

use nuvale_execution::merge_ranges;

use super::block_search::search_range;
use super::{Holding, HoldingRange, Ledger};
use crate::file_id::FileId;
use crate::index::{BlockRow, TableId};
use crate::{ArchiveFault, StorageError};

/// Of one step, so that a large loss delays no repair.
const MAX_STEP_DURATION: Duration = Duration::from_millis(100);

/// One pass over the lost blocks of a store. It does not use the repair queue, which a loss can exceed.
#[derive(Default)]
pub(super) struct DestroyedBlockScan {
    next_row: u64,
    destroyed_rows: Vec<Range<u64>>,
}

impl DestroyedBlockScan {
    /// Each finished pass replaces the ranges of [`Ledger::get_holdings`], and a failure clears them.
    pub fn run_step(&mut self, ledger: &Ledger) -> Result<(), StorageError> {
        let Some(result) = self.continue_pass(ledger).transpose() else { return Ok(()) };
        *self = Self::default();
        *ledger.destroyed_ranges.lock() = result.as_ref().cloned().unwrap_or_default();
        result.map(drop)
    }

    /// Returns `None` until the pass has finished.
    fn continue_pass(
        &mut self,
        ledger: &Ledger,
    ) -> Result<Option<Vec<HoldingRange>>, StorageError> {
        let lost_rows = ledger.list_lost_rows();
        if lost_rows.is_empty() || !ledger.get_status().has_damage() {
            return Ok(Some(Vec::new()));
        }
        let deadline = Instant::now() + MAX_STEP_DURATION;
        while let Some(rows) = lost_rows.iter().find(|rows| rows.end > self.next_row) {
            if Instant::now() >= deadline {
                self.destroyed_rows = merge_ranges(self.destroyed_rows.drain(..));
                return Ok(None);
            }
            let row = rows.start.max(self.next_row);
            let end = ledger.find_destroyed_end(row)?.min(rows.end);
            self.destroyed_rows.push(row..end);
            self.next_row = end.max(row + 1);
        }
        let rows = merge_ranges(self.destroyed_rows.drain(..)).into_iter();
        rows.map(|rows| ledger.describe_destroyed_rows(rows)).collect::<Result<_, _>>().map(Some)
    }
}

impl Ledger {
    /// The rows of this store's blocks that are in signed losses. Ascending and disjoint.
    fn list_lost_rows(&self) -> Vec<Range<u64>> {
        let (lost, rows) = (self.get_lost_ranges(), self.get_rows(TableId::Blocks));
        let index = self.index.read();
        let find_row = |block| {
            search_range(rows.clone(), |row| Ok(index.get_block_height(row) >= block))
                .expect("the predicate returns no error")
        };
        merge_ranges(lost.get_blocks().iter().map(|it| find_row(it.start)..find_row(it.end)))
    }

    /// The end of some consecutive destroyed blocks from `row_index` on. It is `row_index` if that block is
    /// intact or has an unreadable page, because the failure of a read may be transient.
    fn find_destroyed_end(&self, row_index: u64) -> Result<u64, StorageError> {
        let row @ BlockRow { extent, .. } =
            self.get_reader().read_row(TableId::Blocks, row_index)?;
        let (file, is_local) =
            (FileId::Segment(extent.offset.segment), !self.is_evicted(extent.offset));
        if is_local {
            self.log.wait_until_durable(extent.get_end())?;
            let Some(bytes) = self.try_read_extent(extent)? else { return Ok(row_index) };
            if self.parse_block(&row, &bytes).is_some() {
                self.dequeue_intact_block(row_index, extent.offset.segment);
                return Ok(row_index);
            }
        }
        let Some(archive) = self.tiers().find_archive(file) else { return Ok(row_index + 1) };
        match archive.open_file(file).read(extent.offset.byte.into(), extent.length as usize) {
            Ok(bytes) => Ok(row_index + u64::from(self.parse_block(&row, &bytes).is_none())),
            Err(error) if !error.fault.is_damage() => Err(error.into()),
            Err(error) => {
                // Every object of an unmounted directory is missing.
                archive.check_owner()?;
                match error.fault == ArchiveFault::Missing && !is_local {
                    true => Ok(self.find_segment_rows(extent.offset.segment)?.end),
                    false => Ok(row_index + 1),
                }
            }
        }
    }

    /// No peer may have a lost block, so no repair would dequeue it after a transient read failure.
    fn dequeue_intact_block(&self, row_index: u64, segment: u32) {
        // The rebuild of a row and the replacement of a segment need a peer's copy.
        let is_awaited = self.block_summaries.lock().is_awaited(row_index);
        if !is_awaited && !self.replacements.lock().contains_key(&segment) {
            let block = self.index.read().get_block_height(row_index);
            self.damaged_blocks.lock().remove(&block);
        }
    }

    fn describe_destroyed_rows(&self, rows: Range<u64>) -> Result<HoldingRange, StorageError> {
        let reader = self.get_reader();
        let read_extent =
            |row| reader.read_row::<BlockRow>(TableId::Blocks, row).map(|it| it.extent);
        let offsets = read_extent(rows.start)?.offset..read_extent(rows.end - 1)?.get_end();
        Ok(HoldingRange {
            blocks: self.get_block_keys(rows),
            positions: reader.find_positions_within(offsets),
            holding: Holding::Damaged,
        })
    }
}
