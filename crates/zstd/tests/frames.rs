//! Compares the decoder with the reference library, and pins the set of frames that it accepts.

use nuvale_zstd::{MAX_CONTENT_BYTES, compress_frame, decompress_frame};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use sha2::{Digest, Sha256};

fn decompress(frame: &[u8], content_bytes: usize) -> Option<Vec<u8>> {
    let mut content = vec![0xaa; content_bytes];
    decompress_frame(frame, &mut content).map(|()| content)
}

/// Mixes literals of a skewed alphabet with matches. Each call draws other distributions.
fn generate_content(random: &mut StdRng) -> Vec<u8> {
    let mut draw_limit = |max_bits| 1usize << random.random_range(0..=max_bits);
    let [max_bytes, symbol_count, max_literals, max_match, max_offset] =
        [15, 8, 13, 13, 15].map(&mut draw_limit);
    let (length, mut content) = (random.random_range(max_bytes / 2..=max_bytes), Vec::new());
    let (skew, mut offset) = (random.random_range(1..5), 1);
    while content.len() < length {
        for _ in 0..random.random_range(usize::from(content.is_empty())..=max_literals) {
            content.push((random.random::<f64>().powi(skew) * symbol_count as f64) as u8);
        }
        if random.random() {
            offset = random.random_range(1..=max_offset.min(content.len()));
        }
        for _ in 0..random.random_range(0..=max_match) {
            content.push(content[content.len() - offset]);
        }
    }
    content.truncate(length);
    content
}

#[test]
fn a_compressed_frame_has_its_content_for_both_decoders() {
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..5000 {
        let (content, mut output) = (generate_content(&mut random), vec![7]);
        compress_frame(&content, &mut output);
        assert_eq!(output[1..], zstd::bulk::compress(&content, 1).unwrap());
        assert_eq!(decompress(&output[1..], content.len()).unwrap(), content);
        assert_eq!(decompress(&output[1..], content.len() + 1), None);
    }
}

/// Higher levels use more of the format. Those above 12 may split a block.
#[test]
fn the_frames_of_other_compression_levels_are_accepted() {
    let mut random = StdRng::seed_from_u64(2);
    for level in (-3..=12).cycle().take(5000) {
        let content = generate_content(&mut random);
        let frame = zstd::bulk::compress(&content, level).unwrap();
        assert_eq!(decompress(&frame, content.len()).unwrap(), content);
    }
}

/// `NUVALE_ZSTD_FRAMES` sets the number of frames, each of which gets 200 mutations.
#[test]
fn the_reference_library_agrees_on_each_accepted_mutation() {
    let frame_count = std::env::var("NUVALE_ZSTD_FRAMES").map_or(2000, |it| it.parse().unwrap());
    let (mut random, mut accepted_count) = (StdRng::seed_from_u64(frame_count), 0);
    let mut reference = zstd::bulk::Decompressor::new().unwrap();
    for _ in 0..frame_count {
        let content = generate_content(&mut random);
        let frame = zstd::bulk::compress(&content, random.random_range(1..=9)).unwrap();
        for _ in 0..200 {
            let mut frame = frame.clone();
            for _ in 0..random.random_range(1..=3) {
                // Headers and tables are near both ends.
                let distance = (random.random::<f64>().powi(3) * frame.len() as f64) as usize;
                let index = if random.random() { distance } else { frame.len() - 1 - distance };
                frame[index] ^=
                    if random.random() { 1 << random.random_range(0..8) } else { random.random() };
            }
            if let Some(decoded) = decompress(&frame, content.len()) {
                let expected = reference.decompress(&frame, content.len());
                assert!(expected.is_ok_and(|it| it == decoded), "frame {frame:02x?}");
                accepted_count += 1;
            }
        }
    }
    assert!(accepted_count > frame_count, "only {accepted_count} mutations were accepted");
}

fn build_frame(content_bytes: u16, block: &[u8]) -> Vec<u8> {
    let (size, block_header) = (content_bytes - 256, 0b101 | (block.len() as u32) << 3);
    let header = [0x28, 0xb5, 0x2f, 0xfd, 0x60];
    [&header[..], &size.to_le_bytes(), &block_header.to_le_bytes()[..3], block].concat()
}

/// The reference library accepts the longer streams on some processors.
#[test]
fn a_huffman_stream_with_unused_bytes_is_refused() {
    let decompress_zeros = |stream_bytes: u16| {
        let stream = [vec![0; usize::from(stream_bytes) - 1], vec![1]].concat();
        let (tree, jump_table) = (vec![128, 0x10], stream_bytes.to_le_bytes().repeat(3));
        let literals = [tree, jump_table, stream.repeat(4)].concat();
        let literals_header = 0b0110 | 256 << 4 | (literals.len() as u32) << 14;
        let block = [&literals_header.to_le_bytes()[..3], &literals, &[0]].concat();
        decompress(&build_frame(256, &block), 256)
    };
    assert_eq!([8, 9, 10].map(decompress_zeros), [None, Some(vec![0; 256]), None]);
}

#[test]
fn frames_outside_the_format_are_refused() {
    let content = b"abcdefgh".repeat(100);
    let frame = zstd::bulk::compress(&content, 1).unwrap();
    let compress_with = |parameter| {
        let mut compressor = zstd::bulk::Compressor::new(1).unwrap();
        compressor.set_parameter(parameter).unwrap();
        compressor.compress(&content).unwrap()
    };
    let skippable_frame = [0x50, 0x2a, 0x4d, 0x18, 0, 0, 0, 0];
    let refused_frames = [
        compress_with(zstd::zstd_safe::CParameter::ChecksumFlag(true)),
        compress_with(zstd::zstd_safe::CParameter::ContentSizeFlag(false)),
        [&frame[..], &skippable_frame].concat(),
        zstd::bulk::compress(&content[..400], 1).unwrap().repeat(2),
    ];
    for frame in refused_frames {
        assert_eq!(zstd::bulk::decompress(&frame, content.len()).unwrap(), content);
        assert_eq!(decompress(&frame, content.len()), None);
    }
    assert!((0..frame.len()).all(|end| decompress(&frame[..end], content.len()).is_none()));
    let long_frame = zstd::bulk::compress(&[0; MAX_CONTENT_BYTES + 1], 1).unwrap();
    assert_eq!(decompress(&long_frame, MAX_CONTENT_BYTES + 1), None);
}

/// A failure means that the set of valid batches has changed, which needs a new format version.
#[test]
fn the_result_for_each_flipped_bit_of_a_frame_is_pinned() {
    let original = include_bytes!("payments.zst");
    let (mut hasher, mut accepted_count) = (Sha256::new(), 0);
    for bit_index in 0..8 * original.len() {
        let mut frame = original.to_vec();
        frame[bit_index / 8] ^= 1 << (bit_index % 8);
        let content = decompress(&frame, 8192);
        accepted_count += u32::from(content.is_some());
        hasher.update(content.as_deref().unwrap_or(b"refused"));
    }
    assert_eq!(
        (accepted_count, &*hex::encode(&hasher.finalize()[..8])),
        (11_697, "59ee7dbc8f89a26d")
    );
}
