//! Reading committed blocks for peers and auditors.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use nuvale_types::encoding::decode_prefix;
use nuvale_types::{Block, Certificate, Epoch, Header, Height};

use super::Ledger;
use super::entries::count_within;
use crate::index::{BlockRow, TableId};
use crate::log::RECORD_HEADER_BYTES;
use crate::{Extent, LogOffset, RawRecord, RecordKind, StorageError, StoredBlock};

/// The most blocks that one read returns.
pub const MAX_READ_BLOCKS: u64 = 1024;
/// Reading over the rest of a shorter block costs less than a separate read of the next header.
const MIN_SKIPPED_BLOCK_BYTES: u32 = 32 << 10;
/// The records of votes and certificates that follow one block, in a cluster of 100 nodes too.
const MAX_GAP_BYTES: usize = 32 << 10;
const MAX_HEADER_READ_BYTES: usize = 1 << 20;

/// Consecutive committed blocks of one epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BlockPage {
    /// Their checksums were verified, and their hashes were not computed again.
    pub blocks: Vec<StoredBlock>,
    /// Commits the epoch's last committed block. Present if the page reaches that block.
    pub certificate: Option<Arc<Certificate>>,
    /// By the index of a block: the other records up to the next block, if the page's read has covered them.
    pub(super) gaps: Vec<Option<(Extent, Bytes)>>,
}

/// The bytes between the first two of `extents`, if they are few.
fn locate_short_gap(extents: &[Extent]) -> Option<Extent> {
    let (offset, end) = (extents[0].get_end(), extents.get(1)?.offset);
    let is_short = (offset..=offset.advance(MAX_GAP_BYTES)).contains(&end);
    is_short.then(|| Extent { offset, length: end.byte - offset.byte })
}

impl Ledger {
    /// Returns at least one block if there is any from `from_height` on, and otherwise at most
    /// `max_bytes` and [`MAX_READ_BLOCKS`]. The page ends before a damaged block.
    pub fn read_blocks(
        &self,
        epoch: Epoch,
        from_height: Height,
        max_bytes: usize,
    ) -> Result<BlockPage, StorageError> {
        self.read_limited_blocks(epoch, from_height, MAX_READ_BLOCKS, max_bytes)
    }

    /// Like [`Ledger::read_blocks`], with at most `max_count` blocks unless that is 0.
    pub fn read_limited_blocks(
        &self,
        epoch: Epoch,
        from_height: Height,
        max_count: u64,
        max_bytes: usize,
    ) -> Result<BlockPage, StorageError> {
        if let Some(history) = self.find_history_of(epoch, from_height.max(Height(1))) {
            return history.read_blocks(epoch, from_height, max_count, max_bytes);
        }
        let max_count =
            if max_count == 0 { MAX_READ_BLOCKS } else { max_count.min(MAX_READ_BLOCKS) };
        let index = self.index.read();
        let Some(epoch_rows) = index.get_block_rows(epoch) else { return Ok(BlockPage::default()) };
        let certificate = match index.epochs.proofs().get(epoch.0 as usize) {
            Some(proof) => Some(proof.certificate.clone()),
            None => index.certificate.as_ref().map(|verified| verified.as_shared().clone()),
        };
        drop(index);
        let start =
            epoch_rows.start.saturating_add(from_height.0.saturating_sub(1)).min(epoch_rows.end);
        let rows: Vec<BlockRow> = self
            .get_reader()
            .read_rows(TableId::Blocks, start..epoch_rows.end.min(start + max_count))?;
        let mut extents: Vec<_> = rows.iter().map(|row| row.extent).collect();
        extents
            .truncate(count_within(extents.iter().map(|extent| extent.length as usize), max_bytes));

        let gaps = (0..extents.len()).map(|index| locate_short_gap(&extents[index..]));
        let gaps = Vec::from_iter(gaps);
        for (extent, gap) in extents.iter_mut().zip(&gaps) {
            extent.length += gap.map_or(0, |gap| gap.length);
        }

        let mut page = BlockPage::default();
        for ((row, gap), mut bytes) in rows.iter().zip(gaps).zip(self.log.read_extents(&extents)?) {
            let gap_bytes = bytes.split_off(bytes.len().min(row.extent.length as usize));
            let Some(block) = self.parse_block(row, &bytes) else {
                let row_index = start + page.blocks.len() as u64;
                let error = self.report_damaged_block(row_index, row.extent.offset);
                return if page.blocks.is_empty() { Err(error) } else { Ok(page) };
            };
            page.blocks.push(block);
            page.gaps.push(gap.map(|extent| (extent, gap_bytes)));
        }
        let is_complete = start + page.blocks.len() as u64 == epoch_rows.end;
        let certificate =
            certificate.filter(|certificate| is_complete && certificate.header.epoch == epoch);
        Ok(BlockPage { certificate, ..page })
    }

    /// Reads only the start of a committed block's record. Returns `None` if the header is damaged.
    pub fn read_header(
        &self,
        epoch: Epoch,
        height: Height,
    ) -> Result<Option<Header>, StorageError> {
        match self.find_history_of(epoch, height) {
            Some(history) => history.read_header(epoch, height),
            None => self.read_verified_header(epoch, height),
        }
    }

    /// Reads a committed block without its batches, and so without the record's checksum. Returns `None` if
    /// the whole record costs little more, or if its first `prefix_bytes` do not decode.
    pub(super) fn read_unchecked_block(
        &self,
        epoch: Epoch,
        height: Height,
        prefix_bytes: u32,
    ) -> Result<Option<Block>, StorageError> {
        let (store, rows) = self.locate_block_rows(epoch, height)?;
        let BlockRow { extent, .. } = store.get_reader().read_row(TableId::Blocks, rows.start)?;
        if extent.length < MIN_SKIPPED_BLOCK_BYTES.max(prefix_bytes) {
            return Ok(None);
        }
        let bytes = store.log.read_extent(Extent { length: prefix_bytes, ..extent })?;
        Ok(bytes.get(RECORD_HEADER_BYTES..).and_then(|mut body| decode_prefix(&mut body).ok()))
    }

    /// Returns `None` unless the header in this store's log matches the digest in its `BlockRow`.
    fn read_verified_header(
        &self,
        epoch: Epoch,
        height: Height,
    ) -> Result<Option<Header>, StorageError> {
        let mut epoch_rows = self.index.read().get_block_rows(epoch).unwrap_or_default();
        let row_index = height.0.checked_sub(1).and_then(|offset| epoch_rows.nth(offset as usize));
        let Some(row_index) = row_index else { return Ok(None) };
        let row = self.get_reader().read_row::<BlockRow>(TableId::Blocks, row_index)?;
        let length = row.extent.length.min((RECORD_HEADER_BYTES + size_of::<Header>()) as u32);
        let bytes = self.log.read_extent(Extent { length, ..row.extent })?;
        let header =
            bytes.get(RECORD_HEADER_BYTES..).and_then(|mut body| decode_prefix(&mut body).ok());
        Ok(header.filter(|header| row.matches_header(header)))
    }

    /// Returns the verified headers of one or more of the first `heights`, which must be committed.
    /// The list ends before a damaged one.
    pub(super) fn read_headers(
        &self,
        epoch: Epoch,
        heights: Range<u64>,
    ) -> Result<Vec<Header>, StorageError> {
        let (store, rows) = self.locate_block_rows(epoch, Height(heights.start))?;
        let (first_row, row_count) = (rows.start, MAX_READ_BLOCKS.min(heights.end - heights.start));
        let rows: Vec<BlockRow> = store
            .get_reader()
            .read_rows(TableId::Blocks, first_row..rows.end.min(first_row + row_count))?;
        let get_extent =
            |&BlockRow { extent, .. }: &BlockRow| match extent.length < MIN_SKIPPED_BLOCK_BYTES {
                true => extent,
                false => {
                    Extent { length: (RECORD_HEADER_BYTES + size_of::<Header>()) as u32, ..extent }
                }
            };
        let costs = rows.iter().map(|row| row.extent.length.min(MIN_SKIPPED_BLOCK_BYTES) as usize);
        let extents: Vec<_> =
            rows[..count_within(costs, MAX_HEADER_READ_BYTES)].iter().map(get_extent).collect();
        let decode_header = |(index, bytes): (usize, Bytes)| {
            let header = bytes
                .get(RECORD_HEADER_BYTES..)
                .and_then(|mut body| decode_prefix::<Header>(&mut body).ok());
            header.filter(|header| rows[index].matches_header(header)).ok_or_else(|| {
                store.report_damaged_block(first_row + index as u64, rows[index].extent.offset)
            })
        };
        let mut results =
            store.log.read_extents(&extents)?.into_iter().enumerate().map(decode_header);
        let first = results.next().expect("a committed block has a row")?;
        Ok(std::iter::once(first).chain(results.map_while(Result::ok)).collect())
    }

    /// The certificate of the block of `header`, if a part of the history ends with that block. No later
    /// block bounds its record, so [`super::LedgerReader::read_certificates_after`] omits it.
    pub fn find_history_end_certificate(&self, header: &Header) -> Option<Arc<Certificate>> {
        self.find_history_of(header.epoch, header.height)?;
        let index = self.find_store_of(header.epoch, header.height).ok()?.index.read();
        let certificate = index.certificate.as_ref()?;
        let committed_block = (certificate.header.epoch, certificate.committed_block().height);
        (committed_block == (header.epoch, header.height)).then(|| certificate.as_shared().clone())
    }

    /// J7: [`Self::find_history_end_certificate`], if the next block is in a signed loss.
    pub fn find_certificate_before_loss(&self, header: &Header) -> Option<Arc<Certificate>> {
        let is_lost = self.get_lost_ranges().contains_block((header.epoch, header.height.next()));
        self.find_history_end_certificate(header).filter(|_| is_lost)
    }

    /// Where the log has other records between a committed block and the next one.
    pub(super) fn locate_gap_after(
        &self,
        epoch: Epoch,
        height: Height,
    ) -> Result<Option<(&Self, Range<LogOffset>)>, StorageError> {
        let (store, Range { start: row, .. }) = self.locate_block_rows(epoch, height)?;
        if row + 1 >= store.get_row_count(TableId::Blocks) {
            return Ok(None);
        }
        let rows: Vec<BlockRow> = store.get_reader().read_rows(TableId::Blocks, row..row + 2)?;
        let offsets = rows[0].extent.get_end()..rows[1].extent.offset;
        Ok((!offsets.is_empty()).then_some((store, offsets)))
    }

    /// The store that has a committed block, and its rows from that block to the end of the epoch.
    pub(super) fn locate_block_rows(
        &self,
        epoch: Epoch,
        height: Height,
    ) -> Result<(&Self, Range<u64>), StorageError> {
        let store = self.find_store_of(epoch, height)?;
        let rows = store.index.read().get_block_rows(epoch).unwrap_or_default();
        match (1..=rows.end - rows.start).contains(&height.0) {
            true => Ok((store, rows.start + height.0 - 1..rows.end)),
            false => Err(StorageError::MissingHistory),
        }
    }

    /// The row of a committed block that this store's log has.
    pub(super) fn find_row_index(&self, epoch: Epoch, height: Height) -> Option<u64> {
        let skipped_count = usize::try_from(height.0.checked_sub(1)?).ok()?;
        let row = self.index.read().get_block_rows(epoch)?.nth(skipped_count)?;
        (row >= self.get_rows(TableId::Blocks).start).then_some(row)
    }

    /// Returns `None` unless `bytes` are the intact record of the block that `row` names.
    pub(super) fn parse_block(&self, row: &BlockRow, bytes: &Bytes) -> Option<StoredBlock> {
        let record = RawRecord::parse(self.log.segments.log_id, row.extent.offset, bytes)?;
        StoredBlock::decode(record.body).ok().filter(|stored| {
            record.kind == RecordKind::Block && row.matches_header(&stored.block.header)
        })
    }

    /// The number of committed blocks that end at or before `offset`. A block follows its parent
    /// in the log, so the rows are sorted by offset.
    pub(super) fn count_blocks_before(&self, offset: LogOffset) -> Result<u64, StorageError> {
        let mut rows = self.get_rows(TableId::Blocks);
        while !rows.is_empty() {
            let middle = rows.start.midpoint(rows.end);
            if self.get_reader().read_row::<BlockRow>(TableId::Blocks, middle)?.extent.get_end()
                <= offset
            {
                rows.start = middle + 1;
            } else {
                rows.end = middle;
            }
        }
        Ok(rows.start)
    }
}
