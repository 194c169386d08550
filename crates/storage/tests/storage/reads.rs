//! Reads of an intact ledger, from memory and from the table files.

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};

use nuvale_storage::{
    Leaf, Ledger, LedgerReader, LogItem, LogOffset, LogReader, StorageError, StorageOptions,
};
use nuvale_types::encoding::{decode_prefix, encode};
use nuvale_types::limits::MAX_READ_LEAVES;
use nuvale_types::merkle::{Subtree, SubtreeSource, prove_consistency, verify_consistency};
use nuvale_types::{Epoch, Height, MemberId, StreamId, VoteProof};
use tempfile::{TempDir, tempdir};

use crate::harness::*;

/// Three epochs, with a snapshot in the second.
fn open_ledger() -> (History, TestNode, TempDir) {
    let mut history = History::with_blocks(150);
    history.end_epoch();
    history.add_blocks(250);
    history.end_epoch();
    history.add_blocks(20);
    let directory = tempdir().unwrap();
    history.write_to(directory.path(), 390);
    (history, TestNode::open(directory.path(), build_options()), directory)
}

#[test]
fn live_and_reopened_ledgers_match_the_history_with_and_without_direct_io() {
    let mut history = History::with_blocks(60);
    history.end_epoch();
    history.add_blocks(60);
    for direct_io in [true, false] {
        let options =
            StorageOptions { direct_io, snapshot_interval_bytes: 1 << 20, ..build_options() };
        let directory = tempdir().unwrap();
        let mut node = TestNode::open(directory.path(), options.clone());
        history.commits.chunks(7).for_each(|commits| node.commit(commits));
        history.assert_matches(&node.storage.ledger);
        drop(node);
        let node = TestNode::open(directory.path(), options);
        assert!(!node.storage.has_lost_records);
        history.assert_matches(&node.storage.ledger);
    }
}

#[test]
fn read_leaves_applies_visibility_and_limits_from_any_position() {
    let (history, node, _directory) = open_ledger();
    let (ledger, size) = (&node.storage.ledger, history.leaves.len());
    let hide = |leaf: &Leaf| match leaf {
        Leaf::Entry(entry) if entry.member_id != MemberId(1) => Leaf::Hash(hash_leaf(leaf)),
        visible => visible.clone(),
    };
    for start in (0..size).step_by(13) {
        let end = size.min(start + 1 + start % 200);
        let expected: Vec<_> = history.leaves[start..end].iter().map(hide).collect();
        let read = |max_bytes| {
            ledger
                .get_reader()
                .read_leaves(start as u64..end as u64, max_bytes, |id, _| id == MemberId(1))
                .unwrap()
        };
        assert_eq!(read(usize::MAX), expected);
        assert_eq!(read(0), expected[..1]);
        let limited = read(1000);
        assert!(expected.starts_with(&limited) && (1..=1000 / 32).contains(&limited.len()));
    }
    let size = size as u64;
    assert_eq!(ledger.get_reader().read_leaves(size..size, 0, |_, _| true).unwrap(), []);
    assert!(matches!(
        ledger.get_reader().read_leaves(0..size + 1, 0, |_, _| true),
        Err(StorageError::OutOfRange { .. })
    ));
}

#[test]
fn read_stream_finds_any_sequence_number_below_any_size() {
    let (history, node, _directory) = open_ledger();
    let ledger = &node.storage.ledger;
    assert_eq!(ledger.list_streams(MemberId(2)), [0, 1, 2].map(StreamId));
    assert_eq!(
        ledger.get_reader().read_stream(build_stream(0, 9), None, 1, 0, u64::MAX).unwrap(),
        []
    );
    for stream in [build_stream(0, 0), build_stream(2, 1)] {
        let entries = history.get_stream_entries(stream);
        for (sequence, (position, _)) in entries.iter().enumerate().step_by(3) {
            let read = |from, max_bytes, size| {
                ledger.get_reader().read_stream(stream, from, 7, max_bytes, size).unwrap()
            };
            let from = Some(sequence as u64);
            assert_eq!(
                read(from, usize::MAX, u64::MAX),
                entries[sequence..entries.len().min(sequence + 7)]
            );
            assert_eq!(read(from, 0, u64::MAX), entries[sequence..=sequence]);
            assert_eq!(read(from, usize::MAX, position.0), []);
            assert_eq!(read(None, 0, position.0), entries[sequence.saturating_sub(1)..sequence]);
        }
        for from in [entries.len() as u64, u64::MAX] {
            assert_eq!(
                ledger.get_reader().read_stream(stream, Some(from), 9, 0, u64::MAX).unwrap(),
                []
            );
        }
    }
}

#[test]
fn read_blocks_attaches_the_certificate_only_at_the_end_of_an_epoch() {
    let (history, node, _directory) = open_ledger();
    let read = |epoch, height, max_bytes| {
        let page =
            node.storage.ledger.read_blocks(Epoch(epoch), Height(height), max_bytes).unwrap();
        (page.blocks.len(), page.certificate)
    };
    let get_certificate =
        |index: usize| Some(history.commits[index].certificate.as_shared().clone());
    assert_eq!(read(0, 1, 0), (1, None));
    assert_eq!(read(0, 150, usize::MAX), (2, get_certificate(150)));
    assert_eq!(read(1, u64::MAX, 0), (0, get_certificate(401)));
    assert_eq!(read(2, 0, usize::MAX), (20, get_certificate(421)));
    assert_eq!(read(3, 1, 0), (0, None));
    assert_eq!(read(u64::MAX, 1, 0), (0, None));
}

#[test]
fn read_header_finds_exactly_the_committed_blocks() {
    let (history, node, _directory) = open_ledger();
    let read = |epoch, height| node.storage.ledger.read_header(epoch, height).unwrap();
    for block in history.commits.iter().flat_map(|commit| &commit.blocks) {
        let header = block.full_block.block.header;
        assert_eq!(read(header.epoch, header.height), Some(header));
    }
    for (epoch, height) in [(0, 0), (1, 0), (0, 152), (0, u64::MAX), (3, 1)] {
        assert_eq!(read(Epoch(epoch), Height(height)), None);
    }
}

#[test]
fn hashes_that_have_left_memory_are_read_from_the_table_files() {
    let mut history = History::with_blocks(3);
    (0..40).for_each(|_| history.add_entries(build_stream(0, 0), &[b"x"; 4096]));
    let directory = tempdir().unwrap();
    let mut node = TestNode::open(directory.path(), build_options());
    node.commit(&history.commits);
    let ledger = &*node.storage.ledger;
    history.assert_matches(ledger);
    let new = ledger.get_certificate().unwrap().checkpoint();
    for old in history.commits.iter().map(|commit| commit.certificate.checkpoint()) {
        verify_consistency(
            old,
            new,
            &prove_consistency(&ledger.get_reader(), old.size, new.size).unwrap(),
        )
        .unwrap();
    }
    assert_eq!(
        ledger.get_reader().read_leaves(0..new.size, usize::MAX, |_, _| false).unwrap().len()
            as u64,
        MAX_READ_LEAVES
    );
    for (level, index) in [(0, new.size), (18, 0), (63, u64::MAX), (64, 0)] {
        let result = ledger.get_reader().get_subtree_hash(Subtree { level, index });
        assert!(matches!(result, Err(StorageError::OutOfRange { .. })));
    }
}

#[test]
fn log_reader_resumes_at_a_saved_offset_and_scans_segments_separately() {
    let (_, _node, directory) = open_ledger();
    let expected: Vec<_> =
        read_records(directory.path()).iter().map(|record| record.extent).collect();
    let get_extent = |item: Result<LogItem, StorageError>| match item.unwrap() {
        LogItem::Record(record) => record.extent,
        other => panic!("expected a record, found {other:?}"),
    };
    let reader = LogReader::open(directory.path()).unwrap();
    assert_eq!(reader.ledger_id(), build_genesis().ledger_id());
    let segments = reader.get_segment_range().unwrap().flat_map(|index| reader.scan_segment(index));
    assert_eq!(segments.map(get_extent).collect::<Vec<_>>(), expected);
    let mut scanner = reader.scan(expected[0].offset);
    scanner.nth(99);
    assert_eq!(reader.scan(scanner.offset()).map(get_extent).collect::<Vec<_>>(), expected[100..]);
}

#[test]
fn concurrent_readers_see_every_commit_and_no_damage() {
    let history = History::with_blocks(200);
    let directory = tempdir().unwrap();
    let options = StorageOptions { snapshot_interval_bytes: 1 << 20, ..build_options() };
    let mut node = TestNode::open(directory.path(), enable_scrubber(options));
    let ledger = node.storage.ledger.clone();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            let storage = &mut node.storage;
            for commit in &history.commits {
                storage.log.append(build_records(commit));
                storage.ledger_writer.apply_commit(commit).unwrap();
                let size = commit.certificate.checkpoint().size;
                let leaves = storage
                    .ledger
                    .get_reader()
                    .read_leaves(size - 1..size, 0, |_, _| true)
                    .unwrap();
                assert_eq!(leaves[0], history.leaves[size as usize - 1]);
            }
        });
        while !writer.is_finished() {
            assert!(history.leaves.starts_with(&read_all_leaves(&ledger).unwrap()));
            assert!(
                !scan_log(directory.path()).iter().any(|item| matches!(item, LogItem::Damage(_)))
            );
        }
    });
    assert_eq!(ledger.list_damaged_blocks(None, usize::MAX), []);
    assert!(!directory.path().join("damaged").exists());
}

/// One submission of 1,000 entries after some short ones. Returns its first position too.
fn build_bulk_history() -> (History, u64) {
    let mut history = History::with_blocks(3);
    let first_position = history.leaves.len() as u64;
    let payloads: Vec<_> = (0..1000).map(|index| vec![index as u8; 100 + index % 700]).collect();
    history.add_entries(build_stream(0, 7), &payloads);
    history.add_blocks(300);
    (history, first_position)
}

fn assert_parts_of_the_bulk_submission_match(history: &History, ledger: &Ledger, first: u64) {
    let (reader, entries) = (ledger.get_reader(), history.get_stream_entries(build_stream(0, 7)));
    for range in [0..1, 0..40, 1..2, 500..501, 990..1000, 999..1000, 1..1000] {
        let (start, count) = (range.start as u64, range.len() as u64);
        let leaves = reader.read_leaves(first + start..first + start + count, 1 << 20, |_, _| true);
        assert_eq!(leaves.unwrap(), history.leaves[first as usize..][range.clone()]);
        let page = reader.read_stream(build_stream(0, 7), Some(start), count, 1 << 20, u64::MAX);
        assert_eq!(page.unwrap(), entries[range]);
    }
}

#[test]
fn a_read_of_one_entry_touches_no_other_entry_of_a_long_submission() {
    let ((history, first), directory) = (build_bulk_history(), tempdir().unwrap());
    history.write_to(directory.path(), history.commits.len());
    let node = TestNode::open(directory.path(), build_options());
    assert_parts_of_the_bulk_submission_match(&history, &node.storage.ledger, first);

    // This destroys the lengths of entries on both sides of entry 500.
    let records = read_records(directory.path());
    let extent = records.iter().map(|record| record.extent).max_by_key(|at| at.length).unwrap();
    for byte in [extent.offset.byte + 10_000, extent.get_end().byte - 10_000] {
        overwrite_bytes(&get_segment_path(directory.path(), 0), byte.into(), &[0xff; 2000]);
    }
    let read =
        |positions| node.storage.ledger.get_reader().read_leaves(positions, 1 << 20, |_, _| true);
    assert_eq!(read(first + 500..first + 501).unwrap()[0], history.leaves[first as usize + 500]);
    assert!(matches!(read(first + 1..first + 501), Err(StorageError::DamagedBlock { .. })));
}

#[test]
fn a_reader_without_disk_access_serves_recent_entries_and_cached_pages_only() {
    let ((mut history, _), directory) = (build_bulk_history(), tempdir().unwrap());
    history.write_to(directory.path(), history.commits.len());
    let mut node = TestNode::open(directory.path(), build_options());
    history.add_blocks(1);
    node.commit(node.get_missing(&history));
    let (ledger, size) = (&node.storage.ledger, node.get_size());
    let in_memory = ledger.get_interruptible_reader(&|| false);
    let newest = in_memory.read_leaves(size - 1..size, 0, |_, _| true).unwrap();
    assert_eq!(newest.last(), history.leaves.last());

    let prove = |reader: LedgerReader| reader.prove_range(0..size, std::iter::once(5..6));
    assert!(matches!(prove(in_memory), Err(StorageError::Interrupted)));
    assert_eq!(prove(ledger.get_reader()).unwrap(), prove(in_memory).unwrap());
    ledger.get_reader().read_leaves(5..6, 0, |_, _| true).unwrap();
    assert!(in_memory.read_leaves(5..6, 0, |_, _| false).is_ok());
    assert!(matches!(in_memory.read_leaves(5..6, 0, |_, _| true), Err(StorageError::Interrupted)));
}

#[test]
fn an_interrupted_read_stops_at_its_next_disk_access() {
    let (history, node, _directory) = open_ledger();
    let access_count = AtomicUsize::new(0);
    let allow_five = || access_count.fetch_add(1, Ordering::Relaxed) < 5;
    let reader = node.storage.ledger.get_interruptible_reader(&allow_five);
    let result = reader.read_leaves(0..history.leaves.len() as u64, usize::MAX, |_, _| true);
    assert!(matches!(result, Err(StorageError::Interrupted)));
    assert_eq!(access_count.into_inner(), 6);
}

/// Rewrites the index as a node without the table of entry ends left it.
fn remove_entry_ends(directory: &Path) {
    let path = directory.join("index/snapshot");
    let bytes = fs::read(&path).unwrap();
    let mut rest = &bytes[..bytes.len() - 4];
    type Prefix = ([u8; 8], u32, u64, [LogOffset; 2], Option<VoteProof>, Vec<(u64, Vec<u8>)>);
    let mut prefix: Prefix = decode_prefix(&mut rest).unwrap();
    assert_eq!(prefix.5.drain(15..).len(), 1);
    let content = [&encode(&prefix), rest].concat();
    let checksum = crc_fast::crc32_iscsi(&content).to_le_bytes();
    fs::write(&path, [&content[..], &checksum].concat()).unwrap();
    fs::remove_file(directory.join("index/entry-ends.table")).unwrap();
}

#[test]
fn an_index_without_entry_ends_opens_without_a_rebuild_and_gains_them_for_new_entries() {
    let ((mut history, first), directory) = (build_bulk_history(), tempdir().unwrap());
    history.write_to(directory.path(), history.commits.len());
    remove_entry_ends(directory.path());
    let options = StorageOptions { snapshot_interval_bytes: 0, ..build_options() };
    let mut node = TestNode::open(directory.path(), options);
    history.add_entries(build_stream(1, 7), &vec![[7; 100]; 3000]);
    node.commit(node.get_missing(&history));
    wait_until("the new rows are in the file", || {
        history.add_blocks(1);
        node.commit(node.get_missing(&history));
        fs::read(directory.path().join("index/entry-ends.table"))
            .unwrap()
            .iter()
            .any(|byte| *byte > 0)
    });
    drop(node);

    let node = TestNode::open(directory.path(), build_options());
    let table = fs::read(directory.path().join("index/entry-ends.table")).unwrap();
    assert_eq!(table[..4096], [0; 4096], "the index was rebuilt");
    assert!(!node.storage.has_lost_records);
    history.assert_matches(&node.storage.ledger);
    assert_parts_of_the_bulk_submission_match(&history, &node.storage.ledger, first);
    for (position, entry) in history.get_stream_entries(build_stream(1, 7)).into_iter().step_by(97)
    {
        let reader = node.storage.ledger.get_reader();
        let leaves = reader.read_leaves(position.0..position.0 + 1, 0, |_, _| true).unwrap();
        assert_eq!(leaves, [Leaf::Entry(entry)]);
    }
}
