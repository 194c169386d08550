//! A restored backup keeps its log ID, and gets the later blocks at other offsets. Nothing that was
//! derived from the lost continuation may be applied to the new one.

use std::fs;

use nuvale_storage::{StorageError, StorageOptions};
use tempfile::{TempDir, tempdir};

use crate::harness::*;

/// Two directories with one log ID and all of `history`, and a snapshot at the end of each.
fn write_continuations(history: &History) -> [TempDir; 2] {
    let backup = tempdir().unwrap();
    TestNode::open(backup.path(), build_options()).commit(&history.commits[..5]);
    [60_000, 50_000].map(|segment_bytes| {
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
    fs::copy(&source, &target).unwrap();
    let results = history.iter_blocks().map(|block| node.storage.ledger.repair_block(block));
    let refused_count = results.filter(|it| matches!(it, Err(StorageError::StaleIndex(_)))).count();
    assert!(fs::read(source).unwrap() == fs::read(target).unwrap());
    assert!(refused_count > 10, "{refused_count}");
}
