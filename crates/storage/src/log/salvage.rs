//! Decodes a block or a segment header whose checksum is wrong.

use bytes::{Buf, Bytes};
use nuvale_execution::FullBlock;

use super::end_file::read_end_file;
use super::record::RecordHeader;
use super::segment::SEGMENT_HEADER_BYTES;
use super::{LogId, LogOffset, RECORD_HEADER_BYTES, SegmentDirectory, StoredBlock};
use crate::StorageError;
use crate::file::compute_checksum;
use crate::file_id::FileId;
use crate::tiers::Tiers;

/// The polynomial of CRC-32C, lowest degree in the highest bit.
const POLYNOMIAL: u32 = 0x82F6_3B78;
/// In a segment header, the log ID follows the magic string, the version and the ledger ID.
const LOG_ID_OFFSET: usize = 44;

/// The ID of a log that has a first segment and no valid segment header. Each record's checksum
/// covers that ID, so the first record confirms a candidate.
pub(super) fn salvage_log_id(tiers: &Tiers) -> Result<Option<LogId>, StorageError> {
    let bytes = tiers.read(FileId::Segment(0), 0, SEGMENT_HEADER_BYTES + RECORD_HEADER_BYTES)?;
    let Some((header, record)) = bytes.split_at_checked(SEGMENT_HEADER_BYTES) else {
        return Ok(None);
    };
    let stored_id = (&header[LOG_ID_OFFSET..]).get_u64_le();
    let byte_errors =
        (0..u64::BITS).step_by(8).flat_map(|shift| (0..=0xff).map(move |it| it << shift));
    let confirmed_id = byte_errors
        .map(|flipped_bits: u64| LogId(stored_id ^ flipped_bits))
        .find(|log_id| RecordHeader::parse(*log_id, LogOffset::START, record).is_some());
    Ok(confirmed_id.or(read_end_file(tiers)?.map(|recorded| recorded.log_id)))
}

/// Lets an audit name the damaged entry.
#[derive(Clone, Debug)]
pub struct DamagedBlock {
    pub stored: StoredBlock,
    /// The block whose batches match its header, if changing one byte restores the checksum.
    pub original: Option<FullBlock>,
}

impl DamagedBlock {
    pub(crate) fn read(segments: &SegmentDirectory, offset: LogOffset) -> Option<Self> {
        let bytes = segments.read(offset, RECORD_HEADER_BYTES).ok()?;
        let header = RecordHeader::parse(segments.log_id, offset, &bytes)?;
        let body_bytes = header.extent.length as usize - RECORD_HEADER_BYTES;
        let body = segments.read(offset.advance(RECORD_HEADER_BYTES), body_bytes).ok()?;
        Self::decode(body, header.body_checksum)
    }

    fn decode(body: Bytes, expected_checksum: u32) -> Option<Self> {
        let restore_byte = |(index, flipped_bits): (usize, u8)| {
            let mut restored = body.to_vec();
            restored[index] ^= flipped_bits;
            StoredBlock::decode(restored.into()).and_then(StoredBlock::hash_batches).ok()
        };
        let original = iter_byte_errors(&body, expected_checksum).find_map(restore_byte);
        Some(Self { stored: StoredBlock::decode(body).ok()?, original })
    }
}

/// Like [`iter_byte_errors`] for the first damaged record in `bytes`, which are all of segment `index`.
pub(crate) fn list_segment_byte_errors(
    log_id: LogId,
    index: u32,
    bytes: &[u8],
) -> Vec<(usize, u8)> {
    let mut offset = LogOffset::from_segment(index);
    while let Some(header) =
        bytes.get(offset.byte as usize..).and_then(|it| RecordHeader::parse(log_id, offset, it))
        && let start = offset.byte as usize + RECORD_HEADER_BYTES
        && let Some(body) = bytes.get(start..header.extent.get_end().byte as usize)
    {
        if compute_checksum(body) != header.body_checksum {
            let errors = iter_byte_errors(body, header.body_checksum);
            return errors.map(|(index, mask)| (start + index, mask)).collect();
        }
        offset = header.extent.get_end();
    }
    Vec::new()
}

/// Each index and mask at which one changed byte explains the checksum of `body`.
///
/// A CRC is linear, so the difference of two checksums is the CRC of the changed bits alone. Running
/// the shift register backward from the end leaves only those bits once it reaches their byte.
fn iter_byte_errors(body: &[u8], expected_checksum: u32) -> impl Iterator<Item = (usize, u8)> {
    let shift_back = |state: u32, _| match state >> 31 {
        0 => state << 1,
        _ => (state ^ POLYNOMIAL) << 1 | 1,
    };
    let mut state = compute_checksum(body) ^ expected_checksum;
    (0..body.len()).rev().filter_map(move |index| {
        state = (0..u8::BITS).fold(state, shift_back);
        Some((index, u8::try_from(state).ok().filter(|mask| *mask != 0)?))
    })
}
