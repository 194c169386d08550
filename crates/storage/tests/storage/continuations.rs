//! A restored backup keeps its log ID, and gets the later blocks at other offsets. Nothing that was
//! derived from the lost continuation may be applied to the new one.

use std::fs;

use nuvale_storage::{CopyVerifier, StorageError, StorageOptions};
use nuvale_types::{Digest, Epoch};
use tempfile::{TempDir, tempdir};

use crate::harness::*;

/// Two directories with one log ID and all of `history`, and a snapshot at the end of each.
pub fn write_continuations(history: &History) -> [TempDir; 2] {
    write_sized_continuations(history, [60_000, 50_000])
}

pub fn write_sized_continuations(history: &History, segment_lengths: [u32; 2]) -> [TempDir; 2] {
    let backup = tempdir().unwrap();
    TestNode::open(backup.path(), build_options()).commit(&history.commits[..5]);
    segment_lengths.map(|segment_bytes| {
        let directory = copy_directory(backup.path());
        let options =
            StorageOptions { segment_bytes, snapshot_interval_bytes: 0, ..build_options() };
        TestNode::open(directory.path(), options).commit(&history.commits[5..]);
        directory
    })
}

#[test]
fn the_index_of_another_continuation_is_rebuilt_and_changes_no_record() {
    let history = History::with_blocks(300);
    let [lost, restored] = write_continuations(&history);
    let read_log =
        || Vec::from_iter(read_records(restored.path()).into_iter().map(|it| (it.extent, it.body)));
    let expected = read_log();
    fs::remove_dir_all(restored.path().join("index")).unwrap();
    fs::rename(lost.path().join("index"), restored.path().join("index")).unwrap();
    let node = TestNode::open(restored.path(), build_options());
    assert!(node.storage.has_lost_records);
    history.assert_matches(&node.storage.ledger);
    assert!(read_log() == expected);
}

#[test]
fn a_repair_overwrites_no_intact_record() {
    let history = History::with_blocks(300);
    let directories = write_continuations(&history);
    let [source, target] = directories.each_ref().map(|it| get_segment_path(it.path(), 1));
    let node = TestNode::open(directories[1].path(), build_options());
    let (ledger, foreign_bytes) = (&node.storage.ledger, fs::read(source).unwrap());
    fs::write(&target, &foreign_bytes).unwrap();
    let unreadable: Vec<_> = (history.iter_blocks())
        .filter(|block| ledger.read_blocks(Epoch(0), block.id.height, 0).is_err())
        .collect();
    assert!(unreadable.len() > 10, "{}", unreadable.len());
    for block in unreadable {
        assert!(fs::read(&target).unwrap() == foreign_bytes);
        assert!(ledger.repair_block(block).unwrap());
    }
    let mut saved_files = fs::read_dir(directories[1].path().join("damaged")).unwrap();
    assert!(saved_files.any(|it| fs::read(it.unwrap().path()).is_ok_and(|it| it == foreign_bytes)));
    history.assert_matches(ledger);
}

#[test]
fn a_verification_finds_a_segment_of_another_backup_which_is_then_replaced() {
    let history = History::with_blocks(300);
    let [other, own] = write_continuations(&history);
    drop(TestNode::open(
        own.path(),
        StorageOptions { snapshot_interval_bytes: 0, ..build_options() },
    ));
    for index in [0, 1] {
        let [source, target] = [&other, &own].map(|it| get_segment_path(it.path(), index));
        fs::copy(source, target).unwrap();
    }
    let node = TestNode::open(own.path(), build_options());
    let verifier = CopyVerifier::new(node.storage.ledger.clone());
    wait_until("the pass ends", || verifier.poll_pass(Digest::ZERO).unwrap().is_finished);
    assert!(node.storage.ledger.get_status().has_local_damage());
    wait_until("the damage is repaired", || {
        node.repair_from(&history);
        !node.storage.ledger.get_status().has_local_damage()
    });
    history.assert_matches(&node.storage.ledger);

    let copy = copy_directory(own.path());
    fs::remove_dir_all(copy.path().join("index")).unwrap();
    history.assert_matches(&TestNode::open(copy.path(), build_options()).storage.ledger);
}

#[test]
fn a_foreign_segment_in_place_of_the_newest_is_replaced() {
    for is_found_by_reads in [true, false] {
        let mut history = History::with_blocks(300);
        let [own, other] = write_continuations(&history);
        let index = read_records(own.path()).last().unwrap().extent.offset.segment;
        let mut node = TestNode::open(own.path(), build_options());
        let [source, target] = [&other, &own].map(|it| get_segment_path(it.path(), index));
        overwrite_bytes(&target, 0, &fs::read(source).unwrap());
        let ledger = node.storage.ledger.clone();
        if is_found_by_reads {
            history
                .iter_blocks()
                .for_each(|it| drop(ledger.read_blocks(Epoch(0), it.id.height, 0)));
        } else {
            let verifier = CopyVerifier::new(ledger.clone());
            wait_until("the pass ends", || verifier.poll_pass(Digest::ZERO).unwrap().is_finished);
        }
        assert!(ledger.get_status().has_local_damage());
        wait_until("the damage is repaired", || {
            node.repair_from(&history);
            !ledger.get_status().has_local_damage()
        });
        history.add_blocks(2);
        node.commit(node.get_missing(&history));
        history.assert_matches(&ledger);

        let copy = copy_directory(own.path());
        fs::remove_dir_all(copy.path().join("index")).unwrap();
        let node = TestNode::open(copy.path(), build_options());
        assert!(!node.storage.has_lost_records);
        history.assert_matches(&node.storage.ledger);
    }
}

/// No file could match such rows, so each replacement would start another.
#[test]
fn no_segment_is_replaced_for_rows_that_overlap() {
    let history = History::with_blocks(400);
    let [other, own] = write_sized_continuations(&history, [180_000, 200_000]);
    let first_page = &fs::read(other.path().join("index/blocks.table")).unwrap()[..4096];
    overwrite_bytes(&own.path().join("index/blocks.table"), 0, first_page);
    let expected_bytes = fs::read(get_segment_path(own.path(), 1)).unwrap();
    let node = TestNode::open(own.path(), build_options());
    let block = history.get_block(Epoch(0), nuvale_types::Height(120));
    let result = node.storage.ledger.repair_block(block);
    assert!(
        matches!(result, Err(StorageError::StaleIndex(offset)) if offset.segment == 1),
        "{result:?}"
    );
    assert!(fs::read(get_segment_path(own.path(), 1)).unwrap() == expected_bytes);
}

/// The other segment 1 starts at a later block, and no damaged bytes have space for those in between.
#[test]
fn a_replay_keeps_the_blocks_after_a_segment_of_another_backup() {
    let history = History::with_blocks(300);
    let [other, own] = write_continuations(&history);
    fs::copy(get_segment_path(other.path(), 1), get_segment_path(own.path(), 1)).unwrap();
    fs::remove_dir_all(own.path().join("index")).unwrap();
    let (node, fetched_count) = crate::log_gaps::repair_log_gaps(own.path(), &history);
    assert!((1..50).contains(&fetched_count), "{fetched_count}");
    history.assert_matches(&node.storage.ledger);
}
