//! A compressed frame has its content, and the reference library reads every accepted frame alike.
#![no_main]

use libfuzzer_sys::fuzz_target;
use nuvale_zstd::{MAX_CONTENT_BYTES, compress_frame, decompress_frame};

/// Offers `block` as the compressed block of a frame of `content_bytes`, which is at least 256.
fn check_block(block: &[u8], content_bytes: usize) {
    let size = (content_bytes as u16 - 256).to_le_bytes();
    let block_header = (0b101 | (block.len() as u32) << 3).to_le_bytes();
    let frame = [&[0x28, 0xb5, 0x2f, 0xfd, 0x60][..], &size, &block_header[..3], block].concat();
    check_frame(&frame, content_bytes);
}

fn check_frame(frame: &[u8], content_bytes: usize) -> Option<Vec<u8>> {
    let mut content = vec![0; content_bytes];
    decompress_frame(frame, &mut content)?;
    assert_eq!(zstd::bulk::decompress(frame, content_bytes).unwrap(), content);
    Some(content)
}

fuzz_target!(|input: (u16, Vec<(u16, u8)>, &[u8])| {
    let (size, changes, bytes) = input;
    check_block(bytes, usize::from(size).clamp(256, MAX_CONTENT_BYTES));

    let (content, mut frame) = (&bytes[..bytes.len().min(MAX_CONTENT_BYTES)], Vec::new());
    compress_frame(content, &mut frame);
    assert_eq!(check_frame(&frame, content.len()).unwrap(), content);
    for (index, mask) in changes.into_iter().take(8) {
        let index = usize::from(index) % frame.len();
        frame[index] ^= mask;
        check_frame(&frame, content.len());
    }
});
