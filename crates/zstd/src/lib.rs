//! Zstandard frames (RFC 8878) that have one block, a content size, no dictionary and no checksum.
//!
//! The reference library compresses, but does not decompress here. Its result for a malformed frame
//! depends on its version, its build flags and the processor, whereas every node and auditor must reach
//! one verdict on a batch. [`decompress_frame`] has no state and one code path, and accepts only
//! well-formed frames, which every conforming decoder reads alike. See `journal/compression.md`.
//!
//! The set of accepted frames is part of the ledger's format: no release may change it.

mod bits;
mod fse;
mod literals;
mod sequences;

use std::cell::RefCell;
use std::io::Cursor;

use zstd::bulk::Compressor;

/// The most uncompressed bytes in a frame.
pub const MAX_CONTENT_BYTES: usize = 32 << 10;

const COMPRESSION_LEVEL: i32 = 1;
const MAGIC_NUMBER: [u8; 4] = 0xfd2f_b528_u32.to_le_bytes();

/// The low three bits of the header of a frame's last block.
const RAW_BLOCK: u32 = 0b001;
const RLE_BLOCK: u32 = 0b011;
const COMPRESSED_BLOCK: u32 = 0b101;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        Compressor::new(COMPRESSION_LEVEL).expect("COMPRESSION_LEVEL is valid").into();
}

/// Appends a frame of `content`, which has at most [`MAX_CONTENT_BYTES`], to `output`.
pub fn compress_frame(content: &[u8], output: &mut Vec<u8>) {
    assert!(content.len() <= MAX_CONTENT_BYTES, "content exceeds MAX_CONTENT_BYTES");
    let start = output.len();
    output.reserve(zstd::zstd_safe::compress_bound(content.len()));
    let mut cursor = Cursor::new(&mut *output);
    cursor.set_position(start as u64);
    let result = COMPRESSOR.with_borrow_mut(|it| it.compress_to_buffer(content, &mut cursor));
    result.expect("output has compress_bound bytes of capacity");
    // The library does not promise a single block.
    if Block::parse(&output[start..], content.len()).is_none() {
        output.truncate(start);
        output.extend(encode_frame_header(content.len()));
        output.extend(&((content.len() as u32) << 3 | RAW_BLOCK).to_le_bytes()[..3]);
        output.extend(content);
    }
}

/// Fills `content` from `frame`. Returns `None` unless that is one well-formed frame of exactly this
/// length, and `content` is then unspecified.
#[must_use]
pub fn decompress_frame(frame: &[u8], content: &mut [u8]) -> Option<()> {
    match Block::parse(frame, content.len())? {
        Block::Raw(bytes) => content.copy_from_slice(bytes),
        Block::Rle(byte) => content.fill(byte),
        Block::Compressed(mut bytes) => {
            let literals = literals::decode_section(&mut bytes, content.len())?;
            sequences::execute_section(bytes, &literals, content)?;
        }
    }
    Some(())
}

/// The header of a single-segment frame.
fn encode_frame_header(content_bytes: usize) -> impl Iterator<Item = u8> {
    let (fields, field_bytes) = match content_bytes.checked_sub(256) {
        None => ([0x20, content_bytes as u8, 0], 2),
        Some(excess) => ([0x60, excess as u8, (excess >> 8) as u8], 3),
    };
    MAGIC_NUMBER.into_iter().chain(fields.into_iter().take(field_bytes))
}

enum Block<'frame> {
    Raw(&'frame [u8]),
    Rle(u8),
    Compressed(&'frame [u8]),
}

impl<'frame> Block<'frame> {
    fn parse(mut frame: &'frame [u8], content_bytes: usize) -> Option<Self> {
        require(content_bytes <= MAX_CONTENT_BYTES)?;
        let mut expected_header = encode_frame_header(content_bytes);
        require(expected_header.all(|byte| frame.split_off_first() == Some(&byte)))?;
        let header = bits::split_integer(&mut frame, 3)? as u32;
        let size = (header >> 3) as usize;
        match (header & 7, frame) {
            (RAW_BLOCK, _) if size == frame.len() && size == content_bytes => {
                Some(Self::Raw(frame))
            }
            (RLE_BLOCK, &[byte]) if size == content_bytes => Some(Self::Rle(byte)),
            (COMPRESSED_BLOCK, _) if size == frame.len() && size < content_bytes => {
                Some(Self::Compressed(frame))
            }
            _ => None,
        }
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}
