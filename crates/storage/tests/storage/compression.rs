//! A log with compressed batches returns what an uncompressed one would.

use nuvale_storage::{Leaf, RecordKind, StorageError};
use nuvale_types::compression::{CHUNK_BYTES, Packing};
use nuvale_types::{Digest, Height, VerifiedBatch};
use tempfile::tempdir;

use crate::damage::{find_records, scrub_and_repair};
use crate::derived_snapshots::assert_derived_snapshot;
use crate::harness::*;

/// Hexadecimal text, which halves.
fn build_payload(seed: usize, length: usize) -> Vec<u8> {
    let hash_index =
        |index: usize| Digest::hash_parts(&[&seed.to_le_bytes(), &index.to_le_bytes()]);
    (0..).flat_map(|index| hash_index(index).to_string().into_bytes()).take(length).collect()
}

/// Each block has a compressed batch with two groups of several submissions and a submission of several
/// chunks, and an uncompressed one. A member's two streams have the same sequence numbers.
fn build_history(block_count: usize) -> History {
    let mut history = History::with_blocks(0);
    for seed in 0..block_count {
        let sign = |(member_id, stream_id, entry_count, length): (u32, u32, usize, usize)| {
            let payloads =
                (0..entry_count).map(|index| build_payload(seed * 99 + index, length + seed));
            let stream = build_stream(member_id, stream_id);
            history.builder.sign_next_submission(stream, &Vec::from_iter(payloads))
        };
        let shapes = [
            (0, 0, 2, 900),
            (0, 1, 2, 900),
            (1, 0, 12, CHUNK_BYTES / 3),
            (2, 0, 9, 2000),
            (2, 1, 1, 1),
        ];
        let committee = history.builder.state.committee();
        let batch = history.builder.build_batch(shapes.map(sign).into(), Vec::new());
        let batch = VerifiedBatch::verify(batch, committee).unwrap().compress(committee);
        let packings = Vec::from_iter(batch.locate_submissions().iter().map(|it| it.packing));
        assert_eq!(packings[1..3], [Packing::SingleChunk { index: 1 }, Packing::MultipleChunks]);
        let uncompressed = history.builder.build_batch(vec![sign((1, 1, 2, 300))], Vec::new());
        let commit = history.builder.commit_batches(vec![batch.as_shared().clone(), uncompressed]);
        history.push_commit(commit);
    }
    history
}

#[test]
fn every_range_is_read_from_memory_and_from_disk() {
    let (history, directory) = (build_history(3), tempdir().unwrap());
    let size = history.leaves.len();
    let assert_ranges = |node: &TestNode| {
        history.assert_matches(&node.storage.ledger);
        for (start, length) in (0..size).flat_map(|start| [1, 2, 5, 20].map(|it| (start, it))) {
            let end = size.min(start + length);
            let reader = node.storage.ledger.get_reader();
            let leaves = reader.read_leaves(start as u64..end as u64, usize::MAX, |_, _| true);
            assert!(leaves.unwrap() == history.leaves[start..end], "positions {start}..{end}");
        }
    };
    let mut node = TestNode::open(directory.path(), build_options());
    node.commit(&history.commits);
    assert_ranges(&node);
    drop(node);
    assert_ranges(&TestNode::open(directory.path(), build_options()));

    let records = find_records(directory.path(), RecordKind::Block);
    let stored_bytes: usize = records.iter().map(|record| record.body.len()).sum();
    let batch_bytes: usize = history.iter_blocks().map(|block| block.get_batch_bytes()).sum();
    assert!(stored_bytes < batch_bytes * 2 / 3, "{stored_bytes} of {batch_bytes}");
}

#[test]
fn the_length_of_a_page_depends_only_on_uncompressed_lengths() {
    let (history, directory) = (build_history(3), tempdir().unwrap());
    let mut node = TestNode::open(directory.path(), build_options());
    node.commit(&history.commits);
    for max_bytes in (1000..400_000).step_by(7919) {
        let mut total_bytes = 0;
        let expected_count = history.leaves.iter().take_while(|leaf| {
            let Leaf::Entry(entry) = leaf else { unreachable!("the history has only entries") };
            total_bytes += size_of::<Digest>() + entry.payload.len();
            total_bytes <= max_bytes
        });
        let (reader, size) = (node.storage.ledger.get_reader(), history.leaves.len() as u64);
        let leaves = reader.read_leaves(0..size, max_bytes, |_, _| true).unwrap();
        assert_eq!(leaves.len(), expected_count.count(), "max_bytes {max_bytes}");
    }
}

#[test]
fn damage_fails_only_the_reads_of_its_chunk_and_is_repaired() {
    let (history, directory) = (build_history(120), tempdir().unwrap());
    history.write_to(directory.path(), history.commits.len());
    let extent = find_records(directory.path(), RecordKind::Block)[1].extent;
    let path = get_segment_path(directory.path(), extent.offset.segment);
    overwrite_bytes(&path, (extent.offset.byte + extent.length / 2).into(), &[0xff; 64]);
    let node = TestNode::open(directory.path(), build_options());
    let mut failure_count = 0;
    for (position, expected) in (0..).zip(&history.leaves[..100]) {
        let reader = node.storage.ledger.get_reader();
        match reader.read_leaves(position..position + 1, usize::MAX, |_, _| true) {
            Ok(leaves) => assert!(leaves[0] == *expected, "position {position}"),
            Err(StorageError::DamagedBlock { height: Height(2), .. }) => failure_count += 1,
            Err(error) => panic!("position {position}: {error}"),
        }
    }
    assert!((1..=4).contains(&failure_count), "{failure_count} reads failed");
    drop(node);
    scrub_and_repair(directory.path(), &history);
}

#[test]
fn a_snapshot_is_derived_from_compressed_submissions() {
    assert_derived_snapshot(&build_history(120), 2, 3, &[]);
}
