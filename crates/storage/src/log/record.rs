//! The framing and encoding of log records.

use std::fmt;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes};
use nuvale_execution::{FullBlock, LogRecord};
use nuvale_types::encoding::{decode, decode_prefix, encode_into};
use nuvale_types::{Batch, Block, VerifyError};

use super::segment::{LogId, SEGMENT_HEADER_BYTES};
use crate::file::compute_checksum;

pub(crate) const RECORD_HEADER_BYTES: usize = 16;
/// The body length has 24 bits, which is twice `MAX_BLOCK_BYTES`.
pub(crate) const MAX_RECORD_BYTES: usize = 1 << 24;
const BATCH_LENGTH_BYTES: usize = 4;

/// A byte of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct LogOffset {
    pub segment: u32,
    pub byte: u32,
}

impl LogOffset {
    /// The offset of the log's first record.
    pub const START: Self = Self::from_segment(0);

    /// The offset of the first record of `segment`.
    pub const fn from_segment(segment: u32) -> Self {
        Self { segment, byte: SEGMENT_HEADER_BYTES as u32 }
    }

    pub(crate) fn is_segment_start(self) -> bool {
        self == Self::from_segment(self.segment)
    }

    /// Whether a log that ends here is a complete history, which a joined part continues. Its last
    /// segment has only an empty padding record.
    pub fn is_history_end(self) -> bool {
        self == Self::from_segment(self.segment).advance(RECORD_HEADER_BYTES)
    }

    pub(crate) fn advance(self, length: usize) -> Self {
        Self { byte: self.byte + length as u32, ..self }
    }
}

impl fmt::Display for LogOffset {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "byte {} of segment {}", self.byte, self.segment)
    }
}

/// Consecutive bytes of one segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Extent {
    pub offset: LogOffset,
    pub length: u32,
}

impl Extent {
    pub fn get_end(self) -> LogOffset {
        self.offset.advance(self.length as usize)
    }

    /// The part of `bytes`, which were read from this extent and may be short, within `inner`.
    pub(crate) fn slice_bytes(self, bytes: &Bytes, inner: Self) -> Bytes {
        let get_index =
            |offset: LogOffset| bytes.len().min((offset.byte - self.offset.byte) as usize);
        bytes.slice(get_index(inner.offset)..get_index(inner.get_end()))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordKind {
    Block = 1,
    Certificate = 2,
    LastVote = 3,
    /// Replaces damaged records that the ledger does not need.
    Padding = 4,
    /// The last record of a sealed segment.
    Seal = 5,
}

impl RecordKind {
    fn from_tag(tag: u8) -> Option<Self> {
        let kinds = [Self::Block, Self::Certificate, Self::LastVote, Self::Padding, Self::Seal];
        kinds.get(usize::from(tag).checked_sub(1)?).copied()
    }
}

/// What to write as one record.
#[derive(Debug)]
pub(crate) enum RecordContent {
    Record(LogRecord),
    Padding { body_bytes: usize },
    Seal,
}

impl RecordContent {
    /// The length with the header.
    pub fn get_length(&self) -> usize {
        let body_bytes = match self {
            Self::Record(LogRecord::Block(block)) => {
                get_encoded_length(&block.block)
                    + BATCH_LENGTH_BYTES * block.batches.len()
                    + block.get_encoded_batch_bytes()
            }
            Self::Record(LogRecord::Certificate(certificate)) => get_encoded_length(certificate),
            Self::Record(LogRecord::LastVote(proof)) => get_encoded_length(proof),
            Self::Padding { body_bytes } => *body_bytes,
            Self::Seal => 0,
        };
        RECORD_HEADER_BYTES + body_bytes
    }

    /// Appends the record for `offset`. Its segment must be durable below byte `write_start`.
    pub fn encode(&self, log_id: LogId, offset: LogOffset, write_start: u32, buffer: &mut Vec<u8>) {
        let start = buffer.len();
        buffer.extend_from_slice(&[0; RECORD_HEADER_BYTES]);
        let kind = self.encode_body(buffer);
        let (header, body) = buffer[start..].split_at_mut(RECORD_HEADER_BYTES);
        assert!(body.len() < MAX_RECORD_BYTES, "a record body has {} bytes", body.len());
        let fields = [kind as u32 | (body.len() as u32) << 8, write_start, compute_checksum(body)];
        header[..12].copy_from_slice(fields.map(u32::to_le_bytes).as_flattened());
        let checksum = compute_header_checksum(log_id, offset, header);
        header[12..].copy_from_slice(&checksum.to_le_bytes());
    }

    fn encode_body(&self, buffer: &mut Vec<u8>) -> RecordKind {
        match self {
            Self::Record(LogRecord::Block(block)) => {
                encode_into(buffer, &block.block);
                for batch in &block.batches {
                    encode_into(buffer, &&batch.encoded()[..]);
                }
                RecordKind::Block
            }
            Self::Record(LogRecord::Certificate(certificate)) => {
                encode_into(buffer, certificate);
                RecordKind::Certificate
            }
            Self::Record(LogRecord::LastVote(proof)) => {
                encode_into(buffer, proof);
                RecordKind::LastVote
            }
            Self::Padding { body_bytes } => {
                buffer.resize(buffer.len() + body_bytes, 0);
                RecordKind::Padding
            }
            Self::Seal => RecordKind::Seal,
        }
    }
}

fn get_encoded_length(value: &impl BorshSerialize) -> usize {
    borsh::object_length(value).expect("the length of a record fits in usize")
}

/// The offset of each batch of `block`, whose record is at `offset`.
pub(crate) fn locate_batches(block: &FullBlock, offset: LogOffset) -> Vec<LogOffset> {
    let mut end = offset.advance(RECORD_HEADER_BYTES + get_encoded_length(&block.block));
    let locate_batch = |batch: &Arc<Batch>| {
        let start = end.advance(BATCH_LENGTH_BYTES);
        end = start.advance(batch.encoded().len());
        start
    };
    block.batches.iter().map(locate_batch).collect()
}

/// Covers the log ID and the offset, so that neither a misplaced record nor a payload that imitates
/// a record is valid.
fn compute_header_checksum(log_id: LogId, offset: LogOffset, header: &[u8]) -> u32 {
    let mut input = [0; 28];
    input[..8].copy_from_slice(&log_id.0.to_le_bytes());
    input[8..12].copy_from_slice(&offset.segment.to_le_bytes());
    input[12..16].copy_from_slice(&offset.byte.to_le_bytes());
    input[16..].copy_from_slice(&header[..12]);
    compute_checksum(&input)
}

/// The fields of a record header.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RecordHeader {
    pub extent: Extent,
    pub kind: RecordKind,
    write_start: u32,
    pub body_checksum: u32,
}

impl RecordHeader {
    /// Parses the start of `bytes`, which were read at `offset`.
    #[inline]
    pub fn parse(log_id: LogId, offset: LogOffset, bytes: &[u8]) -> Option<Self> {
        Self::parse_unverified(offset, bytes).filter(|_| {
            let checksum = compute_header_checksum(log_id, offset, bytes);
            bytes[12..RECORD_HEADER_BYTES] == checksum.to_le_bytes()
        })
    }

    /// Like [`RecordHeader::parse`], without the header's checksum, which needs the log ID.
    #[inline]
    pub fn parse_unverified(offset: LogOffset, bytes: &[u8]) -> Option<Self> {
        let header = bytes.get(..RECORD_HEADER_BYTES)?;
        let kind = RecordKind::from_tag(header[0])?;
        let [kind_and_length, write_start, body_checksum] =
            std::array::from_fn(|index| u32::from_le_bytes(header.as_chunks().0[index]));
        let length = RECORD_HEADER_BYTES as u32 + (kind_and_length >> 8);
        let is_valid = write_start <= offset.byte && offset.byte.checked_add(length).is_some();
        let extent = Extent { offset, length };
        is_valid.then_some(Self { extent, kind, write_start, body_checksum })
    }
}

/// A record with valid checksums.
#[derive(Clone, Debug)]
pub struct RawRecord {
    pub extent: Extent,
    pub kind: RecordKind,
    pub body: Bytes,
    /// The header and the body.
    pub(crate) encoded: Bytes,
    /// The byte of the segment at which the write of this record started.
    pub(crate) write_start: u32,
}

impl RawRecord {
    /// Parses the start of `bytes`, which were read at `offset`.
    pub(crate) fn parse(log_id: LogId, offset: LogOffset, bytes: &Bytes) -> Option<Self> {
        let RecordHeader { extent, kind, write_start, body_checksum } =
            RecordHeader::parse(log_id, offset, bytes)?;
        let body = bytes.get(RECORD_HEADER_BYTES..extent.length as usize)?;
        (compute_checksum(body) == body_checksum).then(|| Self {
            extent,
            kind,
            body: bytes.slice_ref(body),
            encoded: bytes.slice(..extent.length as usize),
            write_start,
        })
    }

    /// Decodes the body and hashes its entries. Returns `None` for padding and seals.
    pub fn decode(&self) -> Result<Option<LogRecord>, VerifyError> {
        Ok(Some(match self.kind {
            RecordKind::Block => {
                LogRecord::Block(Arc::new(StoredBlock::decode(self.body.clone())?.hash_batches()?))
            }
            RecordKind::Certificate => LogRecord::Certificate(decode(&self.body)?),
            RecordKind::LastVote => LogRecord::LastVote(decode(&self.body)?),
            RecordKind::Padding | RecordKind::Seal => return Ok(None),
        }))
    }
}

/// A block with its encoded batches, in the order of its batch list.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredBlock {
    pub block: Arc<Block>,
    pub batches: Vec<Bytes>,
}

impl StoredBlock {
    /// Splits the body of a block record without copying or hashing.
    pub fn decode(mut body: Bytes) -> Result<Self, VerifyError> {
        let mut remaining = &body[..];
        let block: Arc<Block> = decode_prefix(&mut remaining)?;
        body.advance(body.len() - remaining.len());
        let mut split_batch = || {
            let length = body.try_get_u32_le().ok()? as usize;
            (length <= body.len()).then(|| body.split_to(length))
        };
        let batches: Option<_> = block.batch_digests.iter().map(|_| split_batch()).collect();
        match batches {
            Some(batches) if body.is_empty() => Ok(Self { block, batches }),
            _ => Err(VerifyError::Malformed("the batches do not fill the block's record".into())),
        }
    }

    /// Decodes the batches and checks them against the header.
    pub fn hash_batches(self) -> Result<FullBlock, VerifyError> {
        let batches = self.batches.into_iter().map(|batch| Batch::decode(batch).map(Arc::new));
        let batches = batches.collect::<Result<_, _>>()?;
        let block = FullBlock { id: self.block.header.compute_id(), block: self.block, batches };
        block.check_batch_list().map(|()| block)
    }
}

#[cfg(test)]
mod tests;
