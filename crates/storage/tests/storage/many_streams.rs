//! A snapshot of a ledger with many idle streams has only those that have changed.

use std::fs;
use std::path::Path;

use nuvale_execution::JoinSnapshot;
use nuvale_storage::{StorageOptions, install_join_snapshot};
use nuvale_types::{MemberId, StreamHead};
use tempfile::tempdir;

use crate::harness::*;

const IDLE_STREAM_COUNT: u32 = 50_000;
const IDLE_MEMBER_ID: u32 = 1000;

fn open_node(directory: &Path) -> TestNode {
    TestNode::open(directory, StorageOptions { snapshot_interval_bytes: 0, ..build_options() })
}

/// Writes a log that continues a state with the idle streams.
fn write_ledger(directory: &Path) -> History {
    let mut history = History::with_blocks(0);
    let build_head = |index| {
        let head = StreamHead { next_sequence: u64::from(index) + 1, ..StreamHead::EMPTY };
        (build_stream(IDLE_MEMBER_ID, index), head)
    };
    let heads = (0..IDLE_STREAM_COUNT).map(build_head).collect();
    history.builder.state = history.builder.state.with_streams(heads);
    let snapshot = JoinSnapshot::new(history.builder.state.clone(), &[]).unwrap();
    install_join_snapshot(directory, &snapshot).unwrap();
    history.add_blocks(40);
    for commits in history.commits.chunks(10) {
        open_node(directory).commit(commits);
    }
    history
}

fn assert_state(history: &History, directory: &Path) {
    let node = open_node(directory);
    assert!(!node.storage.has_lost_records);
    assert!(node.storage.recovered.state.streams() == history.builder.state.streams());
    let stream_ids = node.storage.ledger.list_streams(MemberId(IDLE_MEMBER_ID));
    assert!(stream_ids.iter().map(|it| it.0).eq(0..IDLE_STREAM_COUNT));
    history.assert_matches(&node.storage.ledger);
}

#[test]
fn a_snapshot_omits_idle_streams_and_a_start_restores_them() {
    let directory = tempdir().unwrap();
    let history = write_ledger(directory.path());
    let index_directory = directory.path().join("index/joined");
    assert!(index_directory.join("snapshot").metadata().unwrap().len() < 50_000);
    // No start has written the base again.
    assert!(!index_directory.join("streams-1").exists());
    assert_state(&history, directory.path());
}

#[test]
fn a_missing_damaged_or_foreign_base_only_rebuilds_the_index() {
    let (original, other) = (tempdir().unwrap(), tempdir().unwrap());
    let (history, name) = (write_ledger(original.path()), "index/joined/streams-0");
    write_ledger(other.path());
    let faults: [&dyn Fn(&Path); 3] =
        [&|path| fs::remove_file(path).unwrap(), &|path| flip_bit(path, 100_000), &|path| {
            _ = fs::copy(other.path().join(name), path).unwrap()
        }];
    for apply_fault in faults {
        let directory = copy_directory(original.path());
        apply_fault(&directory.path().join(name));
        assert_state(&history, directory.path());
        assert_state(&history, directory.path());
    }
}

#[test]
fn a_base_that_is_deleted_under_a_running_node_is_written_again() {
    let directory = tempdir().unwrap();
    let mut history = write_ledger(directory.path());
    let mut node = open_node(directory.path());
    fs::remove_file(directory.path().join("index/joined/streams-0")).unwrap();
    history.add_blocks(1);
    node.commit(node.get_missing(&history));
    drop(node);
    assert!(directory.path().join("index/joined/streams-1").exists());
    assert_state(&history, directory.path());
}
