//! The rows of the index tables. Each has a fixed encoded length.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::compression::{CHUNK_BYTES, Packing};
use nuvale_types::{BlockRef, Digest, Header, MemberId, StreamHead, Submission};
use smallvec::SmallVec;

use crate::Extent;

/// Merkle hashes are stored for every level that is a multiple of this.
pub(crate) const LEVEL_STRIDE: u32 = 4;
/// Counts in rows have 48 bits, which lasts 59 years at 150,000 entries a second.
const COUNT_BITS: u32 = 48;
const COUNT_BYTES: usize = COUNT_BITS as usize / 8;
/// The position table has one row for this many leaves.
pub(crate) const POSITION_STRIDE: u64 = 128;
/// A shorter submission is read whole, which costs less than a second and a third read would.
pub(crate) const MIN_INDEXED_SUBMISSION_BYTES: usize = 16 << 10;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub(crate) enum TableId {
    /// One [`BlockRow`] per committed block.
    Blocks,
    /// One [`SubmissionRow`] per appended submission.
    Submissions,
    /// Row `k` is the [`Count`] of submissions that end at or before leaf `k * POSITION_STRIDE`.
    Positions,
    /// One [`Digest`] per complete subtree of this level.
    Tree { level: u32 },
    /// One [`EntryEnd`] per leaf. A page of zeros is valid: it precedes the table's introduction.
    EntryEnds,
}

impl TableId {
    /// In the order of [`TableId::get_index`].
    pub fn iter_all() -> impl Iterator<Item = Self> {
        let levels = (0..COUNT_BITS).step_by(LEVEL_STRIDE as usize);
        [Self::Blocks, Self::Submissions, Self::Positions]
            .into_iter()
            .chain(levels.map(|level| Self::Tree { level }))
            .chain([Self::EntryEnds])
    }

    pub fn get_index(self) -> usize {
        match self {
            Self::Blocks => 0,
            Self::Submissions => 1,
            Self::Positions => 2,
            Self::Tree { level } => 3 + (level / LEVEL_STRIDE) as usize,
            Self::EntryEnds => 3 + (COUNT_BITS / LEVEL_STRIDE) as usize,
        }
    }

    pub fn get_row_bytes(self) -> usize {
        match self {
            Self::Blocks | Self::Tree { .. } => 32,
            Self::Submissions => 42,
            Self::Positions => COUNT_BYTES,
            Self::EntryEnds => size_of::<EntryEnd>(),
        }
    }

    /// The number of the first row of a log that continues `initial_tip`.
    pub fn get_first_row(self, initial_tip: BlockRef) -> u64 {
        let size = initial_tip.checkpoint.size;
        match self {
            Self::Blocks => initial_tip.height.0,
            Self::Submissions => 0,
            Self::Positions => size.div_ceil(POSITION_STRIDE),
            Self::Tree { level } => size >> level,
            Self::EntryEnds => size,
        }
    }

    pub fn from_name(name: &str) -> Option<Self> {
        Self::iter_all().find(|id| id.to_string() == name)
    }
}

impl fmt::Display for TableId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Blocks => write!(formatter, "blocks"),
            Self::Submissions => write!(formatter, "submissions"),
            Self::Positions => write!(formatter, "positions"),
            Self::Tree { level } => write!(formatter, "tree-{level:02}"),
            Self::EntryEnds => write!(formatter, "entry-ends"),
        }
    }
}

/// A position, sequence number or row count, stored in 48 bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Count(pub u64);

impl BorshSerialize for Count {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        assert!(self.0 >> COUNT_BITS == 0, "the count {} exceeds {COUNT_BITS} bits", self.0);
        writer.write_all(&self.0.to_le_bytes()[..COUNT_BYTES])
    }
}

impl BorshDeserialize for Count {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = [0; 8];
        reader.read_exact(&mut bytes[..COUNT_BYTES])?;
        Ok(Self(u64::from_le_bytes(bytes)))
    }
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockRow {
    pub extent: Extent,
    /// Authenticates a replacement from a peer, even if the neighboring blocks are damaged too.
    pub digest_prefix: [u8; 20],
}

impl BlockRow {
    pub fn new(extent: Extent, digest: Digest) -> Self {
        Self { extent, digest_prefix: *digest.0.first_chunk().expect("a digest has 32 bytes") }
    }

    pub fn matches_header(&self, header: &Header) -> bool {
        header.compute_digest().0.starts_with(&self.digest_prefix)
    }
}

/// A row's `packing` is stored above this many bits of its extent's length: 0 if it is uncompressed, 1 for
/// multiple chunks, and otherwise 2 plus the index.
const LENGTH_BITS: u32 = 21;

#[derive(Clone, Copy, Debug)]
pub(crate) struct SubmissionRow {
    /// The submission, or the compressed group that has it.
    pub extent: Extent,
    pub packing: Packing,
    pub member_id: MemberId,
    pub entry_count: u16,
    pub first_position: Count,
    pub first_sequence: Count,
    /// The row of the stream's previous submission. The first one points to itself.
    pub previous_row: Count,
    /// The row of an earlier submission of the stream, or this row: see [`StreamChain`].
    pub jump_row: Count,
}

impl BorshSerialize for SubmissionRow {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let packing = match self.packing {
            Packing::Uncompressed => 0,
            Packing::MultipleChunks => 1,
            Packing::SingleChunk { index } => 2 + u32::from(index),
        };
        let extent = Extent { length: self.extent.length | packing << LENGTH_BITS, ..self.extent };
        let counts = [self.first_position, self.first_sequence, self.previous_row, self.jump_row];
        (extent, self.member_id, self.entry_count, counts).serialize(writer)
    }
}

impl BorshDeserialize for SubmissionRow {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (extent, member_id, entry_count) = <(Extent, _, _)>::deserialize_reader(reader)?;
        let (first_position, first_sequence, previous_row, jump_row) =
            BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            extent: Extent { length: extent.length % (1 << LENGTH_BITS), ..extent },
            packing: match extent.length >> LENGTH_BITS {
                0 => Packing::Uncompressed,
                1 => Packing::MultipleChunks,
                packing => Packing::SingleChunk { index: packing as u16 - 2 },
            },
            member_id,
            entry_count,
            first_position,
            first_sequence,
            previous_row,
            jump_row,
        })
    }
}

impl SubmissionRow {
    /// At most what the entries count against a read's `max_bytes`. It does not depend on a compressed length, which the
    /// length of a page would reveal to a member.
    pub fn get_min_entry_bytes(&self) -> usize {
        match self.packing {
            Packing::Uncompressed => self.extent.length as usize - Submission::FIXED_BYTES,
            Packing::SingleChunk { .. } => size_of::<Digest>() * usize::from(self.entry_count),
            Packing::MultipleChunks => CHUNK_BYTES - Submission::FIXED_BYTES,
        }
    }

    pub fn get_end_position(&self) -> u64 {
        self.first_position.0 + u64::from(self.entry_count)
    }

    pub fn get_end_sequence(&self) -> u64 {
        self.first_sequence.0 + u64::from(self.entry_count)
    }
}

/// Where a leaf's entry ends, in bytes from the start of its submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct EntryEnd(pub u32);

impl EntryEnd {
    /// The reader finds the entry by reading its whole submission.
    pub const UNKNOWN: Self = Self(0);

    /// One row for each entry of `submission`.
    pub fn iter_rows(submission: &Submission) -> impl Iterator<Item = Self> {
        let encoded = submission.encoded();
        let mut remaining = &encoded[Submission::FIXED_BYTES..];
        (0..submission.entry_count()).map(move |_| {
            if encoded.len() < MIN_INDEXED_SUBMISSION_BYTES {
                return Self::UNKNOWN;
            }
            Submission::split_payload(&mut remaining).expect("decoding checked every length");
            Self((encoded.len() - remaining.len()) as u32)
        })
    }
}

/// The rows that a stream's next submission may point to: its last row, that row's jump target,
/// and so on. Jump lengths follow the skew-binary number system, so this list and a search for any
/// earlier submission both have logarithmic length.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct StreamChain {
    /// Each row, oldest first, with the number of submissions that its jump pointer passes.
    jumps: SmallVec<[(Count, Count); 1]>,
}

impl BorshSerialize for StreamChain {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.jumps[..].serialize(writer)
    }
}

impl BorshDeserialize for StreamChain {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let jumps = (0..u32::deserialize_reader(reader)?)
            .map(|_| BorshDeserialize::deserialize_reader(reader));
        Ok(Self { jumps: jumps.collect::<io::Result<_>>()? })
    }
}

#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct IndexedStream {
    pub head: StreamHead,
    /// Empty if the stream has no submission in this part of the log.
    pub chain: StreamChain,
}

impl IndexedStream {
    pub fn from_head(head: StreamHead) -> Self {
        Self { head, chain: StreamChain::default() }
    }
}

impl StreamChain {
    pub fn get_last_row(&self) -> Option<Count> {
        self.jumps.last().map(|(row, _)| *row)
    }

    /// Adds `row`, and returns its previous row and its jump row.
    pub fn push(&mut self, row: Count) -> (Count, Count) {
        let previous_row = self.get_last_row().unwrap_or(row);
        let length = match self.jumps[..] {
            [.., (_, older), (_, newer)] if older == newer => {
                self.jumps.truncate(self.jumps.len() - 2);
                2 * newer.0 + 1
            }
            _ => 1,
        };
        let jump_row = self.get_last_row().unwrap_or(row);
        self.jumps.push((row, Count(length)));
        (previous_row, jump_row)
    }
}
