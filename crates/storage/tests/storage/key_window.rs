//! I4: every way to start gives a node the key window of its chain.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use nuvale_execution::fixtures::ChainBuilder;
use nuvale_execution::{CommittedState, JoinSnapshot, KeyTable};
use nuvale_storage::{RecordKind, StorageOptions, install_join_snapshot};
use nuvale_types::fixtures::build_keyed_committee;
use nuvale_types::{Committee, MemberId};
use tempfile::tempdir;

use crate::harness::*;

/// Above the length of a chunk.
const GENERATION_LENGTH: u32 = 5000;
const KEYS_PER_BLOCK: u64 = 39;
const BLOCK_COUNT: usize = 460;

/// Has completed three generations.
pub static KEYED_HISTORY: LazyLock<History> = LazyLock::new(|| {
    let builder = ChainBuilder::new(build_keyed_genesis());
    let mut history = History { builder, commits: Vec::new(), leaves: Vec::new() };
    (0..BLOCK_COUNT).for_each(|_| add_keyed_block(&mut history));
    history
});

pub fn build_keyed_genesis() -> Committee {
    build_keyed_committee(4, 3, GENERATION_LENGTH)
}

fn add_keyed_block(history: &mut History) {
    let commit = history.builder.commit_keyed_block(KEYS_PER_BLOCK);
    history.push_commit(commit);
}

fn open_node(directory: &Path) -> TestNode {
    let options = StorageOptions { snapshot_interval_bytes: 0, ..build_options() };
    TestNode::open_with_genesis(directory, build_keyed_genesis(), options)
}

fn write_history(directory: &Path, first_index: usize) {
    for commits in KEYED_HISTORY.commits[first_index..].chunks(100) {
        open_node(directory).commit(commits);
    }
}

fn list_window_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory.join("index")).unwrap().map(|it| it.unwrap().path());
    let is_window = |path: &PathBuf| path.to_string_lossy().contains("/window-");
    let mut paths = Vec::from_iter(paths.filter(is_window));
    paths.sort();
    paths
}

/// Expects the snapshot ID of `history`, and the right verdict on a new, a conflicting and an expired submission.
pub fn assert_key_window(history: &History, state: &CommittedState) {
    let builder = &history.builder;
    assert_eq!(state.compute_snapshot_id(), builder.state.compute_snapshot_id());
    let start = state.key_window().unwrap().generations()[0].start();
    let last = state.key_window().unwrap().find_last_position(MemberId(0)).unwrap().0;
    assert!(start > 0);
    let submissions = vec![
        builder.sign_keys_on_stream((0, 2), start, &[start.to_string()]),
        builder.sign_keys_on_stream((0, 3), start - 1, &["expired"]),
        builder.sign_keys_on_stream((0, 4), start, &["new"]),
        builder.sign_keys_on_stream((0, 5), last, &[last.to_string()]),
        builder.sign_keys_on_stream((2, 0), 0, &["of a member without keys"]),
    ];
    let (batch, table) =
        (builder.build_batch(submissions, Vec::new()), KeyTable::from_state(state));
    let execution = state.execute_with_keys(&[], &[batch], &table.unwrap());
    assert_eq!(execution.skipped_submissions, [0, 1, 3].into_iter().collect());
}

fn assert_restart(history: &History, directory: &Path) {
    let node = open_node(directory);
    assert!(!node.storage.has_lost_records);
    assert_key_window(history, &node.storage.recovered.state);
}

#[test]
fn a_restart_takes_the_window_from_the_snapshot_without_the_earlier_blocks() {
    let directory = tempdir().unwrap();
    write_history(directory.path(), 0);
    let mut blocks =
        read_records(directory.path()).into_iter().filter(|it| it.kind == RecordKind::Block);
    // This block has keys of the previous generation.
    damage_record(directory.path(), &blocks.nth(255).unwrap());
    assert_restart(&KEYED_HISTORY, directory.path());
}

#[test]
fn a_snapshot_writes_only_the_new_keys_and_removes_dropped_generations() {
    let (directory, mut history) = (tempdir().unwrap(), KEYED_HISTORY.clone());
    write_history(directory.path(), 0);
    let [previous, current] = list_window_files(directory.path()).try_into().unwrap();
    let (mut node, length) = (open_node(directory.path()), current.metadata().unwrap().size());
    // A rewrite would undo these changes.
    flip_bit(&previous, 0);
    flip_bit(&current, 0);
    add_keyed_block(&mut history);
    node.commit(node.get_missing(&history));
    drop(node);
    assert_eq!(current.metadata().unwrap().size(), length + 24 * (KEYS_PER_BLOCK + 1));
    assert!(directory.path().join("index/snapshot").metadata().unwrap().size() < 20_000);
    let generations = history.builder.state.key_window().unwrap().generations();
    for (path, generation) in [&previous, &current].into_iter().zip(generations) {
        assert_eq!(fs::read(path).unwrap()[0] ^ 4, generation.get_record(0).digest.0[0]);
    }

    let mut node = open_node(directory.path());
    history.end_epoch();
    node.commit(node.get_missing(&history));
    drop(node);
    assert_eq!(list_window_files(directory.path()), [] as [PathBuf; 0]);
    let state = open_node(directory.path()).storage.recovered.state;
    assert_eq!(state.key_window(), Some(&Default::default()));
}

#[test]
fn a_lost_index_or_a_missing_short_or_damaged_window_file_only_costs_a_replay() {
    let original = tempdir().unwrap();
    write_history(original.path(), 0);
    let faults: [&dyn Fn(&Path); 5] = [
        &|path| fs::remove_dir_all(path.parent().unwrap()).unwrap(),
        &|path| fs::remove_file(path).unwrap(),
        &|path| flip_bit(path, 1000),
        &|path| fs::write(path, &fs::read(path).unwrap()[..2400]).unwrap(),
        // A crash can leave records that no snapshot counts.
        &|path| fs::write(path, [fs::read(path).unwrap(), vec![7; 100]].concat()).unwrap(),
    ];
    for (apply_fault, file_index) in faults.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        let (directory, mut history) = (copy_directory(original.path()), KEYED_HISTORY.clone());
        apply_fault(&list_window_files(directory.path())[file_index]);
        assert_restart(&history, directory.path());
        add_keyed_block(&mut history);
        open_node(directory.path()).commit(&history.commits[BLOCK_COUNT..]);
        assert_restart(&history, directory.path());
    }
}

#[test]
fn a_window_file_that_is_deleted_under_a_running_node_is_written_again() {
    let (directory, mut history) = (tempdir().unwrap(), KEYED_HISTORY.clone());
    write_history(directory.path(), 0);
    let (mut node, paths) = (open_node(directory.path()), list_window_files(directory.path()));
    let contents = Vec::from_iter(paths.iter().map(|path| fs::read(path).unwrap()));
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    add_keyed_block(&mut history);
    node.commit(node.get_missing(&history));
    drop(node);
    assert!(paths.iter().zip(contents).all(|(path, it)| fs::read(path).unwrap().starts_with(&it)));
    assert_restart(&history, directory.path());
}

#[test]
fn a_joined_node_has_the_window_without_the_history_and_without_its_index() {
    let (directory, join_index) = (tempdir().unwrap(), BLOCK_COUNT - 10);
    let mut state = CommittedState::new(build_keyed_genesis());
    KEYED_HISTORY.commits[..join_index].iter().for_each(|commit| state.apply_commit(commit));
    let chain = Vec::from_iter(KEYED_HISTORY.iter_blocks().map(|it| it.block.clone()));
    let snapshot = JoinSnapshot::new(state, &chain[..join_index]).unwrap();
    install_join_snapshot(directory.path(), &snapshot).unwrap();
    write_history(directory.path(), join_index);
    assert_restart(&KEYED_HISTORY, directory.path());
    fs::remove_dir_all(directory.path().join("index")).unwrap();
    assert_restart(&KEYED_HISTORY, directory.path());
}
