//! The index of idempotency keys: its gaps, and the keyed streams of format version 3.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use nuvale_execution::fixtures::ChainBuilder;
use nuvale_storage::KeyOutcome::{self, Absent, Unknown, Used};
use nuvale_storage::{PageIo, StorageOptions, install_join_snapshot};
use nuvale_types::envelope::KeyDigest;
use nuvale_types::{Committee, Envelope, FormatVersion, KeyedStreams, MemberId, Position};
use parking_lot::Mutex;

use crate::envelopes::{add_keyed_entries, build_dated_keys, build_flushing_options};
use crate::harness::*;
use crate::join::build_snapshot;

pub fn look_up_key(node: &TestNode, member_id: u32, key: &str) -> KeyOutcome {
    let (member_id, reader) = (MemberId(member_id), node.storage.ledger.get_reader());
    let digests = [KeyDigest::compute(member_id, key)];
    reader.look_up_keys(member_id, &digests, 0..node.get_size()).unwrap()[0]
}

/// Until then, the outcome must be unknown.
pub fn wait_for_outcome(node: &TestNode, member_id: u32, key: &str, expected: KeyOutcome) {
    wait_until("the outcome is known", || {
        let outcome = look_up_key(node, member_id, key);
        assert!([expected, Unknown].contains(&outcome), "{key}: {outcome:?}, not {expected:?}");
        outcome == expected
    });
}

pub fn list_run_files(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory.join("index/keys")).into_iter().flatten();
    let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    paths.retain(|path| path.extension().is_some_and(|it| it == "run"));
    paths.sort();
    paths
}

/// Waits for a run after each commit.
fn open_with_runs(directory: &Path, history: &History) -> TestNode {
    let mut node = TestNode::open(directory, build_flushing_options());
    for commit in node.get_missing(history).chunks(1) {
        node.commit(commit);
        let suffix = format!("{:015}.run", node.get_size());
        wait_until("the run is written", || {
            list_run_files(directory).iter().any(|path| path.to_str().unwrap().ends_with(&suffix))
        });
    }
    node
}

#[test]
fn keys_count_on_the_keyed_streams_of_each_format_version() {
    let mut configuration = build_genesis().configuration().clone();
    configuration.format_version = FormatVersion::V2;
    let genesis = Committee::from_genesis(configuration).unwrap();
    let builder = ChainBuilder::new(genesis.clone());
    let mut history = History { builder, commits: Vec::new(), leaves: Vec::new() };
    let get_stream = |index| build_stream(0, KeyedStreams::DEFAULT.get_stream_id(index).0);
    add_keyed_entries(&mut history, 0, "old", 1);
    let envelope = Envelope { idempotency_key: Some("numbered".into()), ..Envelope::default() };
    let format = history.builder.state.epochs().get_envelope_format();
    history.add_entries(get_stream(5), &[format.encode_entry(&envelope, b"payment").unwrap()]);
    history.end_epoch_with_version(FormatVersion::V3);
    let size = history.leaves.len() as u64;
    let submission = history.builder.sign_next_keys(get_stream(0), size, &["first", "second"]);
    let batch = history.builder.build_batch(vec![submission], Vec::new());
    let commit = history.builder.commit_batches(vec![batch]);
    history.push_commit(commit);

    let directory = tempfile::tempdir().unwrap();
    for removes_index in [false, false, true] {
        if removes_index {
            fs::remove_dir_all(directory.path().join("index")).unwrap();
        }
        let mut node =
            TestNode::open_with_genesis(directory.path(), genesis.clone(), build_options());
        node.get_missing(&history).chunks(1).for_each(|commit| node.commit(commit));
        wait_for_outcome(&node, 0, "old", Used(Position(0)));
        wait_for_outcome(&node, 0, "second", Used(Position(size + 1)));
        wait_for_outcome(&node, 0, "numbered", Absent);
        wait_for_outcome(&node, 1, "second", Absent);
    }
}

#[test]
fn a_join_needs_the_history_for_lookups_only_if_its_snapshot_has_a_keyed_stream() {
    let mut history = History::with_blocks(5);
    let (keyless_count, position) = (history.commits.len(), history.leaves.len() as u64);
    add_keyed_entries(&mut history, 0, "first", 1);
    history.add_blocks(2);
    for commit_count in [keyless_count, keyless_count + 1] {
        let directory = tempfile::tempdir().unwrap();
        install_join_snapshot(directory.path(), &build_snapshot(&history, commit_count)).unwrap();
        let mut node = TestNode::open(directory.path(), build_options());
        node.commit(&history.commits[commit_count..]);
        let unindexed_count = node.storage.ledger.get_status().unindexed_entry_count;
        let outcomes = ["first", "new"].map(|key| look_up_key(&node, 0, key));
        match commit_count == keyless_count {
            true => {
                assert_eq!((outcomes, unindexed_count), ([Used(Position(position)), Absent], 0))
            }
            false => assert_eq!((outcomes, unindexed_count), ([Unknown; 2], position + 1)),
        }
    }
}

#[test]
fn a_damaged_run_gives_no_wrong_outcome_and_is_derived_again() {
    let keys = ["a", "b", "c", "d"];
    let (directory, history) =
        (tempfile::tempdir().unwrap(), build_dated_keys(&keys.map(|it| (it, 100))));
    drop(open_with_runs(directory.path(), &history));
    let damages: [fn(&Path); 5] = [
        |path| flip_bit(path, 40),
        |path| flip_bit(path, 4096 + 4),
        |path| flip_bit(path, 8192 + 4),
        |path| fs::File::options().write(true).open(path).unwrap().set_len(5000).unwrap(),
        |path| fs::remove_file(path).unwrap(),
    ];
    for (damage_file, is_running) in damages.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let copy = copy_directory(directory.path());
        let running_node = is_running.then(|| TestNode::open(copy.path(), build_options()));
        running_node.iter().for_each(|node| wait_for_outcome(node, 0, "new", Absent));
        damage_file(&list_run_files(copy.path())[1]);
        let node = running_node.unwrap_or_else(|| TestNode::open(copy.path(), build_options()));
        (0..).zip(keys).for_each(|(it, key)| wait_for_outcome(&node, 0, key, Used(Position(it))));
        wait_for_outcome(&node, 0, "new", Absent);
    }
}

#[test]
fn the_runs_of_another_history_or_another_seed_are_discarded() {
    let [first, second, third] = ["other", "own", "own"].map(|key| {
        let history = build_dated_keys(&[(key, 100), ("last", 100)]);
        let directory = tempfile::tempdir().unwrap();
        drop(open_with_runs(directory.path(), &history));
        directory
    });
    for (source, run_count) in [(first, 2), (second, 1)] {
        let copy = copy_directory(third.path());
        let paths = list_run_files(source.path()).into_iter().zip(list_run_files(copy.path()));
        paths.take(run_count).for_each(|(source, target)| _ = fs::copy(source, target).unwrap());
        let node = TestNode::open(copy.path(), build_options());
        wait_for_outcome(&node, 0, "own", Used(Position(0)));
        wait_for_outcome(&node, 0, "other", Absent);
    }
}

/// Its lock delays each write of a segment.
#[derive(Debug, Default)]
struct BlockedLog(Mutex<()>);

impl PageIo for BlockedLog {
    fn write_all_at(&self, file: &File, path: &Path, pages: &[u8], offset: u64) -> io::Result<()> {
        let _guard = path.extension().is_some_and(|it| it == "segment").then(|| self.0.lock());
        file.write_all_at(pages, offset)
    }
}

/// A start would delete such a run, with the keys of evicted entries.
#[test]
fn no_run_ends_after_the_durable_log() {
    let (directory, mut history) = (tempfile::tempdir().unwrap(), History::with_blocks(0));
    add_keyed_entries(&mut history, 0, "first", 1);
    let disk = Arc::new(BlockedLog::default());
    let options = StorageOptions { page_io: disk.clone(), ..build_flushing_options() };
    let mut node = TestNode::open(directory.path(), options);
    let list_paths_later = || {
        // A slow machine can only hide the failure.
        std::thread::sleep(Duration::from_secs(1));
        list_run_files(directory.path())
    };
    let mut records = build_records(&history.commits[0]);
    let certificate = records.pop().unwrap();
    node.append(records).unwrap();
    node.storage.ledger_writer.apply_commit(&history.commits[0]).unwrap();
    let mut run_paths = list_paths_later();
    let guard = disk.0.lock();
    node.storage.log.append(vec![certificate]);
    run_paths.extend(list_paths_later());
    drop(guard);
    assert_eq!(run_paths, Vec::<PathBuf>::new());
    wait_until("the run is written", || !list_run_files(directory.path()).is_empty());
}
