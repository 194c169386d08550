//! Rebuilds pages of the blocks table that a replay cannot reach, because blocks are damaged too.
//!
//! The repair of a block needs its row. So the rows come first: their digests from the chain of
//! parents below the next intact row, and their extents from the intact records. For a damaged block,
//! a peer's copy gives the parent and the length, and the table of submissions gives the offset.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use nuvale_execution::{FullBlock, LogRecord};
use nuvale_types::encoding::encode;
use nuvale_types::{Digest, Height};

use super::Ledger;
use super::archiver::verify_archived_file;
use super::pacer::{BACKGROUND_READ_BYTES, Interruption, Pacer, StopSignal};
use super::scrubber::MAX_DEFAULT_BYTES_PER_SECOND;
use crate::file::remove_file;
use crate::file_id::FileId;
use crate::index::{BlockRow, PageRun, SubmissionRow, TableId};
use crate::log::{RECORD_HEADER_BYTES, RecordContent, locate_batches};
use crate::{Damage, Extent, LogItem, LogOffset, LogScanner, StorageError};

/// What the index says about the offset of a block.
#[derive(Clone, Copy)]
enum Location {
    Intact(LogOffset),
    /// Holds unless the row is of an earlier block.
    Derived(LogOffset),
    /// No intact row of another table refers to the block, so any offset between its neighbors will do.
    Unreferenced,
    /// The rows that would tell are unavailable.
    Unknown,
}

#[derive(Clone, Copy)]
struct BlockSummary {
    digest: Digest,
    parent: Digest,
    length: u32,
    location: Location,
}

/// The damaged blocks whose rows are damaged, by row.
#[derive(Default)]
pub(super) struct BlockSummaries {
    /// With the block's digest, once its child is known.
    awaited: BTreeMap<u64, Option<Digest>>,
    /// A leader has signed each, and only its child shows that it is the committed one.
    received: HashMap<u64, BlockSummary>,
}

impl BlockSummaries {
    pub fn is_awaited(&self, row: u64) -> bool {
        self.awaited.contains_key(&row)
    }
}

/// What the log has between two intact rows.
#[derive(Default)]
struct ScannedRange {
    blocks: HashMap<Digest, BlockSummary>,
    /// Those at whose height there is an intact block, which may be of a discarded fork.
    rows: HashSet<u64>,
    damage: Vec<Damage>,
}

impl ScannedRange {
    /// The offset of `block`, whose parent ends at `start`.
    fn find_offset(&self, block: &BlockSummary, start: LogOffset) -> Option<LogOffset> {
        let is_valid_gap = |bytes: u32| bytes == 0 || bytes >= RECORD_HEADER_BYTES as u32;
        let find_fit = |damage: &Damage| {
            let offset = start.max(damage.start);
            let gap_after =
                damage.end.unwrap_or(u32::MAX).checked_sub(offset.byte + block.length)?;
            let does_fit = offset.segment == damage.start.segment
                && is_valid_gap(offset.byte - damage.start.byte)
                && is_valid_gap(gap_after)
                && (gap_after == 0 || !matches!(block.location, Location::Unknown));
            does_fit.then_some(offset)
        };
        match block.location {
            Location::Intact(offset) => Some(offset),
            Location::Derived(offset) if offset >= start => Some(offset),
            _ => self.damage.iter().filter(|damage| damage.start.byte > 0).find_map(find_fit),
        }
    }
}

impl Ledger {
    /// Returns whether to call it again, because it has requested blocks from the peers.
    pub(super) fn rebuild_block_rows(&self, stop: &StopSignal) -> Result<bool, Interruption> {
        let awaited_rows: Vec<_> = self.block_summaries.lock().awaited.keys().copied().collect();
        if !awaited_rows.is_empty() {
            awaited_rows.into_iter().all(|row| self.queue_block_repair(row));
            return Ok(true);
        }
        let id = TableId::Blocks;
        let pages: Vec<_> =
            self.damaged_pages.lock().range((id, 0)..(id, u64::MAX)).map(|it| it.1).collect();
        let result = (pages.chunk_by(|left, right| left + 1 == *right))
            .try_for_each(|run| self.rebuild_row_pages(run[0]..run[0] + run.len() as u64, stop));
        let mut summaries = self.block_summaries.lock();
        if !summaries.awaited.is_empty() {
            return Ok(true);
        }
        summaries.received = HashMap::new();
        result.map(|()| false)
    }

    /// Leaves `pages` damaged if a block is awaited or cannot be located.
    fn rebuild_row_pages(&self, pages: Range<u64>, stop: &StopSignal) -> Result<(), Interruption> {
        let (id, first_row) = (TableId::Blocks, self.get_rows(TableId::Blocks).start);
        let rows_per_page = id.get_rows_per_page();
        let rows = first_row + pages.start * rows_per_page..first_row + pages.end * rows_per_page;
        let mut start = match pages.start {
            0 => LogOffset::START,
            _ => self.get_reader().read_row::<BlockRow>(id, rows.start - 1)?.extent.get_end(),
        };
        let Some((last_digest, end)) = self.find_chain_end(rows.end)? else { return Ok(()) };
        let scanned = self.scan_range(start..end, stop)?;
        if self.evict_damaged_segments(&scanned, stop)? {
            return Ok(());
        }
        let Some(chain) = self.collect_chain(rows.clone(), last_digest, &scanned) else {
            return Ok(());
        };
        let mut content = Vec::new();
        for (row, block) in rows.zip(chain) {
            if let Some(certificate) =
                self.get_epoch_certificate_before(row).filter(|_| row > first_row)
            {
                start = start.advance(certificate.get_length());
            }
            let Some(offset) = scanned.find_offset(&block, start) else { return Ok(()) };
            let extent = Extent { offset, length: block.length };
            content.extend(encode(&BlockRow::new(extent, block.digest)));
            start = extent.get_end();
        }
        let contents = content.chunks(rows_per_page as usize * id.get_row_bytes());
        let run = PageRun {
            table_id: id,
            first_page: pages.start,
            pages: contents.map(Into::into).collect(),
        };
        Ok(self.rewrite_pages(&run, &mut pages.map(|page| (id, page)).collect())?)
    }

    /// Removes the damaged local segments whose objects are intact, because the offsets that a rebuild
    /// chooses may differ from an object's. Returns whether there was one.
    fn evict_damaged_segments(
        &self,
        scanned: &ScannedRange,
        stop: &StopSignal,
    ) -> Result<bool, Interruption> {
        let files: BTreeSet<_> =
            scanned.damage.iter().map(|damage| FileId::Segment(damage.start.segment)).collect();
        let mut pacer = Pacer::new(MAX_DEFAULT_BYTES_PER_SECOND, Instant::now());
        let mut has_evicted = false;
        for file in files {
            let Some(archive) = self.tiers().find_archive(file) else { continue };
            let limit_rate = |byte_count| pacer.limit_rate(byte_count, stop);
            if verify_archived_file(archive, file, stop, limit_rate)?.is_none() {
                archive.check_owner()?;
                tracing::warn!(%file, "using the archived copy in place of a damaged local file");
                remove_file(&self.tiers().get_path(file))?;
                has_evicted = true;
            }
        }
        Ok(has_evicted)
    }

    /// The digest of the block before `next_row`, and an offset at or after its end.
    fn find_chain_end(&self, next_row: u64) -> Result<Option<(Digest, LogOffset)>, StorageError> {
        let index = self.index.read();
        if next_row == index.get_table(TableId::Blocks).get_row_count() {
            let digest = index.certificate.as_ref().map(|it| it.committed_block().digest);
            return Ok(digest.zip(Some(index.committed_end)));
        }
        let (epoch, height) = index.get_block_height(next_row);
        drop(index);
        let row: BlockRow = self.get_reader().read_row(TableId::Blocks, next_row)?;
        let parent = self.read_headers(epoch, height.0..height.0 + 1)?[0].parent;
        Ok(self.find_previous_digest(next_row, parent).zip(Some(row.extent.offset)))
    }

    /// The digest in the row before `row`. The `parent` of an epoch's first block has no row.
    fn find_previous_digest(&self, row: u64, parent: Digest) -> Option<Digest> {
        let index = self.index.read();
        if index.get_block_height(row).1 > Height(1) {
            return Some(parent);
        }
        let (epoch, height) = index.get_block_height(row - 1);
        let certificate = &index.epochs.proofs()[epoch.0 as usize].certificate;
        let (_, last) = certificate.get_claim(index.epochs.get_committee(epoch).ok()?).ok()?;
        (last.height == height).then_some(last.digest)
    }

    /// Lists each damaged segment too.
    fn scan_range(
        &self,
        offsets: Range<LogOffset>,
        stop: &StopSignal,
    ) -> Result<ScannedRange, Interruption> {
        self.log.wait_until_durable(offsets.end)?;
        let scanner = LogScanner::new(self.log.segments.clone(), offsets.start)
            .stop_at(offsets.end)
            .with_durable_end(offsets.end)
            .with_read_bytes(BACKGROUND_READ_BYTES);
        let mut scanned = ScannedRange::default();
        for item in scanner {
            stop.sleep(Duration::ZERO)?;
            match item? {
                LogItem::Damage(damage) => {
                    self.store_damaged_segment(damage.start.segment)?;
                    scanned.damage.push(damage);
                }
                LogItem::Record(record) => {
                    let length = record.extent.length;
                    let Some((offset, header)) = LogItem::Record(record).decode_header() else {
                        continue;
                    };
                    let (digest, location) = (header.compute_digest(), Location::Intact(offset));
                    scanned.rows.extend(self.find_row_index(header.epoch, header.height));
                    scanned.blocks.insert(
                        digest,
                        BlockSummary { digest, parent: header.parent, length, location },
                    );
                }
                LogItem::TornTail(_) => unreachable!("the scanned bytes are durable"),
            }
        }
        Ok(scanned)
    }

    /// The blocks of `rows`, of which the last has `digest`. Requests those that it lacks.
    fn collect_chain(
        &self,
        rows: Range<u64>,
        mut digest: Digest,
        scanned: &ScannedRange,
    ) -> Option<Vec<BlockSummary>> {
        let (mut summaries, mut chain) = (self.block_summaries.lock(), Vec::<BlockSummary>::new());
        let BlockSummaries { awaited, received } = &mut *summaries;
        for row in rows.clone().rev() {
            if let Some(child) = chain.last() {
                digest = self.find_previous_digest(row + 1, child.parent)?;
            }
            let block = scanned.blocks.get(&digest).or(received.get(&row));
            let Some(block) = block.filter(|block| block.digest == digest) else {
                let is_unknown =
                    |row: &u64| !scanned.rows.contains(row) && !received.contains_key(row);
                awaited.extend((rows.start..row).filter(is_unknown).map(|row| (row, None)));
                awaited.insert(row, Some(digest));
                return None;
            };
            chain.push(*block);
        }
        chain.reverse();
        Some(chain)
    }

    /// Takes a peer's copy of an awaited block. Returns false if it is not the committed one.
    pub(super) fn accept_block_summary(&self, row: u64, block: &FullBlock) -> bool {
        let header = &block.block.header;
        let summary = BlockSummary {
            digest: header.compute_digest(),
            parent: header.parent,
            length: RecordContent::Record(LogRecord::Block(block.clone().into())).get_length()
                as u32,
            location: self.derive_location(block).unwrap_or(Location::Unknown),
        };
        let mut summaries = self.block_summaries.lock();
        if summaries.awaited.get(&row).copied().flatten().is_some_and(|it| it != summary.digest) {
            return false;
        }
        summaries.awaited.remove(&row);
        summaries.received.insert(row, summary);
        self.damaged_blocks.lock().remove(&(header.epoch, header.height));
        true
    }

    /// Looks in `block` for the last submission with an intact row that its checkpoint covers. The damaged
    /// rows are derived again from wherever the block is written.
    fn derive_location(&self, block: &FullBlock) -> Result<Location, StorageError> {
        let size = block.block.header.checkpoint.size;
        let Some(row) = self.find_last_intact_submission(size)? else {
            return Ok(Location::Unreferenced);
        };
        let batch_offsets = locate_batches(block, LogOffset { byte: 0, ..row.extent.offset });
        let mut candidates = Vec::new();
        for (batch, batch_offset) in block.batches.iter().zip(batch_offsets) {
            let submissions = batch.submissions().iter().zip(batch.locate_submissions());
            let matching = submissions.filter(|(it, location)| {
                (it.stream().member_id, it.first_sequence(), it.entry_count())
                    == (row.member_id, row.first_sequence.0, row.entry_count.into())
                    && (location.range.len(), location.packing)
                        == (row.extent.length as usize, row.packing)
            });
            candidates.extend(
                matching.map(|(it, location)| (it, batch_offset.advance(location.range.start))),
            );
        }
        // A row names no stream, so only the leaves tell such submissions apart.
        if candidates.iter().any(|(it, _)| it.leaf_hashes() != candidates[0].0.leaf_hashes()) {
            let positions = row.first_position.0..row.get_end_position();
            let leaf_hashes: Vec<Digest> =
                self.get_reader().read_rows(TableId::Tree { level: 0 }, positions)?;
            candidates.retain(|(it, _)| it.leaf_hashes() == leaf_hashes);
        }
        let byte = candidates
            .first()
            .and_then(|(_, offset)| row.extent.offset.byte.checked_sub(offset.byte));
        Ok(byte.map_or(Location::Unreferenced, |byte| {
            Location::Derived(LogOffset { byte, ..row.extent.offset })
        }))
    }

    /// A binary search among the first `size` leaves that skips damaged pages.
    fn find_last_intact_submission(
        &self,
        size: u64,
    ) -> Result<Option<SubmissionRow>, StorageError> {
        let (id, mut found) = (TableId::Submissions, None);
        let mut rows = self.get_rows(id);
        let (first_row, rows_per_page) = (rows.start, id.get_rows_per_page());
        while !rows.is_empty() {
            let middle = rows.start.midpoint(rows.end);
            let mut index = middle;
            let intact = loop {
                let page_start = index - (index - first_row) % rows_per_page;
                match self.get_reader().read_row::<SubmissionRow>(id, index) {
                    Err(StorageError::DamagedIndex { .. }) if page_start <= rows.start => {
                        break None;
                    }
                    Err(StorageError::DamagedIndex { .. }) => index = page_start - 1,
                    result => break Some(result?),
                }
            };
            match intact {
                Some(row) if row.get_end_position() > size => rows.end = index,
                _ => (found, rows.start) = (intact.or(found), middle + 1),
            }
        }
        Ok(found)
    }
}
