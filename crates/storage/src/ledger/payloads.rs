//! Reads consecutive entries of submissions from the log, and checks each against its leaf hash.

use std::ops::Range;

use bytes::Bytes;
use nuvale_types::compression::{
    CHUNK_BYTES, DecompressedGroup, GroupHeader, MAX_GROUP_HEADER_BYTES, Packing,
};
use nuvale_types::encoding::decode_prefix;
use nuvale_types::{Digest, Entry, Submission, SubmissionHeader};

use super::LedgerReader;
use crate::file_id::FileId;
use crate::index::{EntryEnd, MIN_INDEXED_SUBMISSION_BYTES, SubmissionRow, TableId};
use crate::{Extent, LogOffset, StorageError};

/// A cancelled read stops after at most this much, and holds no more in memory at a time.
const MAX_MERGED_READ_BYTES: usize = 1 << 20;

/// The entries of one submission that a read selects.
pub(super) struct Selection {
    pub row: SubmissionRow,
    pub positions: Range<u64>,
}

/// Where a selection's bytes are.
struct Location {
    /// The submission's fixed part, unless `entries` starts with it.
    header: Option<Extent>,
    entries: Extent,
    /// How many entries of `entries` precede the selection.
    skipped_count: usize,
    /// Set for a part of a submission with [`Packing::MultipleChunks`]. The extents then describe it as if it
    /// were uncompressed.
    needs_chunks: bool,
}

/// The last decompressed group, because consecutive submissions often share one.
#[derive(Default)]
pub(super) struct GroupCache(Option<(LogOffset, Option<DecompressedGroup>)>);

impl GroupCache {
    /// Returns the submission of `row`, whose extent has `bytes`. The result is empty if they are malformed.
    pub fn extract_submission(&mut self, row: &SubmissionRow, bytes: Bytes) -> Bytes {
        if row.packing == Packing::Uncompressed {
            return bytes;
        }
        self.0.take_if(|(offset, _)| *offset != row.extent.offset);
        let decompress = || (row.extent.offset, DecompressedGroup::decompress(&bytes).ok());
        let (_, group) = self.0.get_or_insert_with(decompress);
        group.as_ref().and_then(|group| group.find_submission(row.packing)).unwrap_or_default()
    }
}

impl LedgerReader<'_> {
    /// Calls `accept` with each selected entry in order, until it returns false. `get_leaf_hash`
    /// takes a position, and returns `None` to skip it. The leaf hash covers every field of an entry, so the
    /// record's checksum is not needed. One read of the disk spans gaps of up to `max_gap_bytes`.
    pub(super) fn visit_entries(
        self,
        selections: &[Selection],
        max_gap_bytes: usize,
        mut get_leaf_hash: impl FnMut(u64) -> Result<Option<Digest>, StorageError>,
        mut accept: impl FnMut(u64, Entry) -> bool,
    ) -> Result<(), StorageError> {
        let locations = selections.iter().map(|selection| self.locate_entries(selection));
        let locations = locations.collect::<Result<Vec<_>, _>>()?;
        let extents: Vec<_> = (locations.iter().filter(|location| !location.needs_chunks))
            .flat_map(|location| location.header.into_iter().chain([location.entries]))
            .collect();
        let mut contents =
            ExtentReader { reader: self, extents: &extents, max_gap_bytes, window: None };
        let mut groups = GroupCache::default();
        for (Selection { row, positions }, location) in selections.iter().zip(locations) {
            let mut read_extent = |extent| match location.needs_chunks {
                true => self.read_chunks(row.extent, extent).map(Option::unwrap_or_default),
                false => contents.read_next().map(|bytes| groups.extract_submission(row, bytes)),
            };
            let header = location.header.map(&mut read_extent).transpose()?;
            let bytes = read_extent(location.entries)?;
            let mut decoded = decode_payloads(header, &bytes, location.skipped_count);
            for position in positions.clone() {
                let next = decoded.as_mut().and_then(|(header, it)| Some((&*header, it.next()?)));
                let Some(leaf_hash) = get_leaf_hash(position)? else { continue };
                let sequence = row.first_sequence.0 + (position - row.first_position.0);
                let entry = next.map(|(header, payload)| build_entry(header, sequence, payload));
                let Some(entry) = entry.filter(|entry| entry.compute_leaf_hash() == leaf_hash)
                else {
                    // The search for the block may read the disk.
                    self.check_disk_access()?;
                    let block_row = self.ledger.count_blocks_before(row.extent.offset)?;
                    return Err(self.ledger.report_damaged_block(block_row, row.extent.offset));
                };
                if !accept(position, entry) {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    fn locate_entries(self, selection: &Selection) -> Result<Location, StorageError> {
        let Selection { row, positions } = selection;
        let skipped_count = (positions.start - row.first_position.0) as usize;
        let whole =
            Location { header: None, entries: row.extent, skipped_count, needs_chunks: false };
        let is_whole = skipped_count == 0 && positions.end == row.get_end_position();
        let is_short = match row.packing {
            Packing::Uncompressed => (row.extent.length as usize) < MIN_INDEXED_SUBMISSION_BYTES,
            Packing::SingleChunk { .. } => true,
            Packing::MultipleChunks => false,
        };
        if is_whole || is_short {
            return Ok(whole);
        }
        let read_end = |position| self.read_row::<EntryEnd>(TableId::EntryEnds, position);
        let start = if skipped_count == 0 { EntryEnd(0) } else { read_end(positions.start - 1)? };
        let end = read_end(positions.end - 1)?;
        if end == EntryEnd::UNKNOWN || (skipped_count > 0 && start == EntryEnd::UNKNOWN) {
            return Ok(whole);
        }
        let header = Extent { length: Submission::FIXED_BYTES as u32, ..row.extent };
        let offset = row.extent.offset.advance(start.0 as usize);
        Ok(Location {
            header: (skipped_count > 0).then_some(header),
            entries: Extent { offset, length: end.0.saturating_sub(start.0) },
            skipped_count: 0,
            needs_chunks: row.packing == Packing::MultipleChunks,
        })
    }

    /// Reads and decompresses only the chunks of `group` that have `extent`, which is given as if the group
    /// were uncompressed. Returns `None` if the group is malformed.
    fn read_chunks(self, group: Extent, extent: Extent) -> Result<Option<Bytes>, StorageError> {
        let read_range = |range: Range<usize>| {
            let [start, end] = [range.start, range.end].map(|it| it.min(group.length as usize));
            let extents =
                &[Extent { offset: group.offset.advance(start), length: (end - start) as u32 }];
            ExtentReader { reader: self, extents, max_gap_bytes: 0, window: None }.read_next()
        };
        let header_bytes = read_range(0..MAX_GROUP_HEADER_BYTES)?;
        let Ok(header) = GroupHeader::decode(&header_bytes) else { return Ok(None) };
        let start = (extent.offset.byte - group.offset.byte) as usize;
        let chunks = start / CHUNK_BYTES..(start + extent.length as usize).div_ceil(CHUNK_BYTES);
        let (compressed, mut output) =
            (read_range(header.locate_chunks(chunks.clone()))?, Vec::new());
        let result = header.decompress_chunks(chunks, &compressed, &mut output);
        let (output, start) = (Bytes::from(output), start % CHUNK_BYTES);
        let range = start..start + extent.length as usize;
        Ok((result.is_ok() && range.end <= output.len()).then(|| output.slice(range)))
    }
}

/// Returns `None`, or ends early, if the bytes are malformed.
fn decode_payloads(
    header: Option<Bytes>,
    bytes: &[u8],
    skipped_count: usize,
) -> Option<(SubmissionHeader, impl Iterator<Item = &[u8]>)> {
    let (mut header, mut remaining) = match &header {
        Some(header) => (&header[..], bytes),
        None => bytes.split_at_checked(Submission::FIXED_BYTES)?,
    };
    let header = decode_prefix(&mut header).ok()?;
    let payloads = std::iter::from_fn(move || Submission::split_payload(&mut remaining).ok());
    Some((header, payloads.skip(skipped_count)))
}

/// The payload is a copy, because a slice would keep the whole read in memory for as long as the response waits.
fn build_entry(header: &SubmissionHeader, sequence: u64, payload: &[u8]) -> Entry {
    Entry {
        member_id: header.stream.member_id,
        stream_id: header.stream.stream_id,
        sequence,
        salt: header.salt.derive_entry_salt(sequence),
        envelope: None,
        payload: Bytes::copy_from_slice(payload),
    }
}

/// Returns the bytes of one extent after another, and holds one read of the disk at a time.
struct ExtentReader<'read> {
    reader: LedgerReader<'read>,
    /// In ascending order.
    extents: &'read [Extent],
    max_gap_bytes: usize,
    /// The last read of the disk.
    window: Option<(Extent, Bytes)>,
}

impl ExtentReader<'_> {
    /// The bytes are short where the file is.
    fn read_next(&mut self) -> Result<Bytes, StorageError> {
        let extent = *self.extents.split_off_first().expect("each extent is read once");
        if self.window.as_ref().is_none_or(|(window, _)| window.get_end() < extent.get_end()) {
            if let Some(bytes) = self.reader.ledger.recent_batches.read().find_bytes(extent) {
                return Ok(bytes);
            }
            self.reader.check_file_access(FileId::Segment(extent.offset.segment))?;
            let window = self.merge_following(extent);
            self.window = Some((window, self.reader.ledger.log.read_extent(window)?));
        }
        let (window, bytes) = self.window.as_ref().expect("the window covers the extent");
        Ok(window.slice_bytes(bytes, extent))
    }

    fn merge_following(&self, mut window: Extent) -> Extent {
        let is_evicted = self.reader.ledger.is_evicted(window.offset);
        for next in self.extents {
            let is_near = is_evicted || next.offset <= window.get_end().advance(self.max_gap_bytes);
            if !is_near || next.get_end() > window.offset.advance(MAX_MERGED_READ_BYTES) {
                break;
            }
            window.length = next.get_end().byte - window.offset.byte;
        }
        window
    }
}
