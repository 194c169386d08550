//! The compressed submissions of a batch. See `journal/compression.md`.
//!
//! They are a sequence of groups, and then zeros. A group holds whole submissions: several that fit one
//! chunk, or a single one of any length. So reading an entry decompresses about one chunk.
//!
//! An origin compresses each member's submissions apart from the others'. Otherwise a member could test a guess
//! of another's payload by the length of a batch. Decoding accepts any grouping, as in logs of release 0.8.0.
//!
//! Encoding of a group: its uncompressed length (`u32`), the compressed length of each chunk (`u32`),
//! then the chunks. A chunk is a [`nuvale_zstd`] frame of [`CHUNK_BYTES`], or of the group's remainder.

use std::ops::Range;

use crate::encoding::decode_prefix;
use crate::limits::{MAX_BATCH_BYTES, MAX_BATCH_EXPANSION, MAX_SUBMISSION_BYTES};
use crate::{Digest, Submission, VerifyError};

/// The most uncompressed bytes in a chunk.
pub const CHUNK_BYTES: usize = nuvale_zstd::MAX_CONTENT_BYTES;
/// The longest [`GroupHeader`].
pub const MAX_GROUP_HEADER_BYTES: usize = 4 + 4 * MAX_SUBMISSION_BYTES.div_ceil(CHUNK_BYTES);
/// Above what Zstandard needs for incompressible bytes.
const MAX_COMPRESSED_CHUNK_BYTES: usize = CHUNK_BYTES + 1024;
/// What a submission counts against [`MAX_BATCH_EXPANSION`], besides its bytes and leaf hashes.
const SUBMISSION_COST_BYTES: usize = 256;

const SAMPLE_COUNT: usize = 256;
/// `SAMPLE_COUNT` random bytes have 162 distinct values, with a standard deviation of 5. Text has under 100.
const MAX_DISTINCT_SAMPLES: usize = 140;

/// How the bytes of a [`SubmissionLocation`] hold their submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Packing {
    Uncompressed,
    /// They are a group of one chunk, in which `index` submissions precede this one.
    SingleChunk {
        index: u16,
    },
    /// They are a group of several chunks.
    MultipleChunks,
}

/// The part of a batch's encoding from which one submission can be read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SubmissionLocation {
    pub range: Range<usize>,
    pub packing: Packing,
}

/// The lengths at the start of a group.
pub struct GroupHeader<'bytes> {
    pub uncompressed_bytes: usize,
    chunk_lengths: &'bytes [[u8; 4]],
}

impl<'bytes> GroupHeader<'bytes> {
    /// `bytes` start at a group, and may end after its header.
    pub fn decode(mut bytes: &'bytes [u8]) -> Result<Self, VerifyError> {
        let uncompressed_bytes = decode_prefix::<u32>(&mut bytes)? as usize;
        VerifyError::check_limit("a group's length", uncompressed_bytes, MAX_SUBMISSION_BYTES)?;
        let chunk_lengths = bytes.as_chunks().0.get(..uncompressed_bytes.div_ceil(CHUNK_BYTES));
        let chunk_lengths = (chunk_lengths.filter(|lengths| !lengths.is_empty()))
            .ok_or_else(|| build_error("a group is empty or truncated"))?;
        let header = Self { uncompressed_bytes, chunk_lengths };
        let longest_bytes = header.iter_chunk_lengths().max().unwrap_or_default();
        VerifyError::check_limit("a chunk's length", longest_bytes, MAX_COMPRESSED_CHUNK_BYTES)?;
        Ok(header)
    }

    fn iter_chunk_lengths(&self) -> impl Iterator<Item = usize> {
        self.chunk_lengths.iter().map(|length| u32::from_le_bytes(*length) as usize)
    }

    /// The indexes of all chunks.
    pub fn get_chunks(&self) -> Range<usize> {
        0..self.chunk_lengths.len()
    }

    /// The offsets of `chunks` within the group.
    pub fn locate_chunks(&self, chunks: Range<usize>) -> Range<usize> {
        let get_offset = |index| {
            4 + size_of_val(self.chunk_lengths)
                + self.iter_chunk_lengths().take(index).sum::<usize>()
        };
        get_offset(chunks.start)..get_offset(chunks.end)
    }

    /// Appends the content of `chunks`, with which `compressed` starts, to `output`.
    pub fn decompress_chunks(
        &self,
        chunks: Range<usize>,
        mut compressed: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), VerifyError> {
        for (index, length) in
            self.iter_chunk_lengths().enumerate().take(chunks.end).skip(chunks.start)
        {
            let chunk = compressed
                .split_off(..length)
                .ok_or_else(|| build_error("a chunk is truncated"))?;
            let expected_bytes = CHUNK_BYTES.min(self.uncompressed_bytes - index * CHUNK_BYTES);
            let start = output.len();
            output.resize(start + expected_bytes, 0);
            nuvale_zstd::decompress_frame(chunk, &mut output[start..])
                .ok_or_else(|| build_error("a chunk does not decompress to its declared length"))?;
        }
        Ok(())
    }
}

/// The submissions of one group, which are not hashed.
pub struct DecompressedGroup {
    bytes: bytes::Bytes,
    /// Where each submission ends in `bytes`.
    end_offsets: Vec<usize>,
}

impl DecompressedGroup {
    /// `group` is the bytes of a [`SubmissionLocation`] that is not [`Packing::Uncompressed`].
    pub fn decompress(group: &[u8]) -> Result<Self, VerifyError> {
        let (header, mut bytes) = (GroupHeader::decode(group)?, Vec::new());
        let chunks = &group[header.locate_chunks(0..0).start..];
        header.decompress_chunks(header.get_chunks(), chunks, &mut bytes)?;
        let (mut remaining, mut end_offsets) = (&bytes[..], Vec::new());
        while !remaining.is_empty() {
            skip_submission(&mut remaining)?;
            end_offsets.push(bytes.len() - remaining.len());
        }
        Ok(Self { bytes: bytes.into(), end_offsets })
    }

    /// The encoding of the submission that has `packing`.
    pub fn find_submission(&self, packing: Packing) -> Option<bytes::Bytes> {
        let index = if let Packing::SingleChunk { index } = packing { index.into() } else { 0 };
        let (&end, earlier) = self.end_offsets.get(..=index)?.split_last()?;
        Some(self.bytes.slice(earlier.last().copied().unwrap_or(0)..end))
    }
}

fn build_error(message: &str) -> VerifyError {
    VerifyError::Malformed(message.into())
}

/// Advances `remaining` past one submission, and returns its entry count.
fn skip_submission(remaining: &mut &[u8]) -> Result<usize, VerifyError> {
    let fixed = remaining.split_off(..Submission::FIXED_BYTES);
    let mut fixed = fixed.ok_or_else(|| build_error("a submission is truncated"))?;
    let (_, count_and_flag): (crate::SubmissionHeader, u32) = decode_prefix(&mut fixed)?;
    let (entry_count, has_read_version) = Submission::split_count(count_and_flag);
    (0..entry_count).try_for_each(|_| Submission::split_payload(remaining).map(drop))?;
    has_read_version.then(|| decode_prefix::<crate::ReadVersion>(remaining)).transpose()?;
    Ok(entry_count as usize)
}

/// The shortest encoding that a batch with this content may have.
fn compute_min_length(byte_count: usize, submission_count: usize, entry_count: usize) -> usize {
    (byte_count + SUBMISSION_COST_BYTES * submission_count + size_of::<Digest>() * entry_count)
        .div_ceil(MAX_BATCH_EXPANSION)
}

/// The longest slices of `submissions` that each have one member.
fn split_by_member(submissions: &[Submission]) -> impl Iterator<Item = &[Submission]> {
    submissions.chunk_by(|left, right| left.stream().member_id == right.stream().member_id)
}

/// Whether compression may save an eighth of the bytes. No sample has the bytes of two members.
pub(crate) fn is_compressible(submissions: &[Submission]) -> bool {
    let get_length = |submission: &Submission| submission.encoded().len();
    let compressible = split_by_member(submissions).filter(|it| has_few_byte_values(it));
    8 * compressible.flatten().map(get_length).sum::<usize>()
        > submissions.iter().map(get_length).sum()
}

/// Estimates from a sample of the submissions' entries, which costs far less than trying.
fn has_few_byte_values(submissions: &[Submission]) -> bool {
    let entries = submissions.iter().map(|it| &it.encoded()[Submission::FIXED_BYTES..]);
    let total_bytes: usize = entries.clone().map(<[u8]>::len).sum();
    if total_bytes < SAMPLE_COUNT {
        return false;
    }
    let (mut is_seen, mut offset) = ([false; 256], 0);
    for bytes in entries {
        while let Some(byte) = bytes.get(offset) {
            is_seen[usize::from(*byte)] = true;
            offset += total_bytes / SAMPLE_COUNT;
        }
        offset -= bytes.len();
    }
    is_seen.into_iter().filter(|is_seen| *is_seen).count() <= MAX_DISTINCT_SAMPLES
}

/// Appends the groups of `submissions`, whose encodings make up `bytes`, and the zeros to `output`.
pub(crate) fn compress_submissions(submissions: &[Submission], bytes: &[u8], output: &mut Vec<u8>) {
    let (mut remaining, start) = (bytes, output.len());
    for member_submissions in split_by_member(submissions) {
        let mut lengths = member_submissions.iter().map(|it| it.encoded().len()).peekable();
        while let Some(mut length) = lengths.next() {
            while let Some(next_length) = lengths.next_if(|next| length + next <= CHUNK_BYTES) {
                length += next_length;
            }
            let group = remaining.split_off(..length).expect("bytes has each submission");
            compress_group(group, output);
        }
    }
    let entry_count = submissions.iter().map(|it| it.leaf_hashes().len()).sum();
    let min_length = compute_min_length(bytes.len(), submissions.len(), entry_count);
    output.resize(output.len().max(start + min_length), 0);
}

fn compress_group(bytes: &[u8], output: &mut Vec<u8>) {
    output.extend((bytes.len() as u32).to_le_bytes());
    let lengths_offset = output.len();
    output.resize(lengths_offset + 4 * bytes.len().div_ceil(CHUNK_BYTES), 0);
    for (index, chunk) in bytes.chunks(CHUNK_BYTES).enumerate() {
        let start = output.len();
        nuvale_zstd::compress_frame(chunk, output);
        let length = (output.len() - start) as u32;
        output[lengths_offset + 4 * index..][..4].copy_from_slice(&length.to_le_bytes());
    }
}

/// Returns the encodings of the `submission_count` submissions in `compressed`. Time and memory are
/// proportional to the length of `compressed`, including those for hashing the result.
pub(crate) fn decompress_submissions(
    compressed: &[u8],
    submission_count: usize,
) -> Result<Vec<u8>, VerifyError> {
    let (mut remaining, mut groups, mut total_bytes) = (compressed, Vec::new(), 0);
    while remaining.iter().any(|byte| *byte != 0) {
        let header = GroupHeader::decode(remaining)?;
        let chunks = header.locate_chunks(header.get_chunks());
        let group = remaining.split_off(..chunks.end);
        total_bytes += header.uncompressed_bytes;
        groups.push((header, &group.ok_or_else(|| build_error("a group is truncated"))?[chunks]));
    }
    VerifyError::check_limit("the uncompressed length", total_bytes, MAX_BATCH_BYTES)?;
    let check_length = |entry_count| {
        let min_length = compute_min_length(total_bytes, submission_count, entry_count);
        VerifyError::check_limit("the length that the content needs", min_length, compressed.len())
    };
    check_length(0)?;
    let (mut output, mut entry_count) = (Vec::with_capacity(total_bytes), 0);
    for (header, chunks) in groups {
        let start = output.len();
        header.decompress_chunks(header.get_chunks(), chunks, &mut output)?;
        let mut submissions = &output[start..];
        while !submissions.is_empty() {
            entry_count += skip_submission(&mut submissions)?;
            if header.uncompressed_bytes > CHUNK_BYTES && !submissions.is_empty() {
                return Err(build_error("a group of several chunks has several submissions"));
            }
        }
    }
    check_length(entry_count).map(|()| output)
}

/// The locations of `submissions` in `encoded`, whose first group is at `offset`.
pub(crate) fn locate_submissions(
    submissions: &[Submission],
    encoded: &[u8],
    mut offset: usize,
) -> Vec<SubmissionLocation> {
    let mut locations = Vec::with_capacity(submissions.len());
    while locations.len() < submissions.len() {
        let header = GroupHeader::decode(&encoded[offset..]).expect("decoding checked each group");
        let range = offset..offset + header.locate_chunks(header.get_chunks()).end;
        let (first_index, mut remaining_bytes) = (locations.len(), header.uncompressed_bytes);
        while remaining_bytes > 0 {
            remaining_bytes -= submissions[locations.len()].encoded().len();
            let packing = match header.uncompressed_bytes > CHUNK_BYTES {
                true => Packing::MultipleChunks,
                false => Packing::SingleChunk { index: (locations.len() - first_index) as u16 },
            };
            locations.push(SubmissionLocation { range: range.clone(), packing });
        }
        offset = range.end;
    }
    locations
}
