//! The index of idempotency keys: its gaps, its retention, and the keyed streams of format version 3.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use nuvale_execution::fixtures::ChainBuilder;
use nuvale_storage::KeyOutcome::{self, Absent, Unknown, Used};
use nuvale_test_support::expect_failure;
use nuvale_types::envelope::KeyDigest;
use nuvale_types::{Committee, Envelope, FormatVersion, KeyedStreams, MemberId, Position};

use crate::envelopes::{add_keyed_entries, build_dated_keys, build_flushing_options};
use crate::harness::*;

const DAY_MS: u64 = 24 * 3600 * 1000;

pub fn look_up_key(node: &TestNode, member_id: u32, key: &str, day: Option<u64>) -> KeyOutcome {
    let (member_id, reader) = (MemberId(member_id), node.storage.ledger.get_reader());
    let (digests, time_ms) = ([KeyDigest::compute(member_id, key)], day.map(|it| it * DAY_MS));
    reader.look_up_keys(member_id, &digests, 0..node.get_size(), time_ms).unwrap()[0]
}

/// Until then, the outcome must be unknown.
pub fn wait_for_outcome(node: &TestNode, member_id: u32, key: &str, expected: KeyOutcome) {
    wait_until("the outcome is known", || {
        let outcome = look_up_key(node, member_id, key, None);
        assert!([expected, Unknown].contains(&outcome), "{key}: {outcome:?}, not {expected:?}");
        outcome == expected
    });
}

fn list_run_files(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory.join("index/keys")).into_iter().flatten();
    let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    paths.retain(|path| path.extension().is_some_and(|it| it == "run"));
    paths.sort();
    paths
}

fn open_with_runs(directory: &Path, history: &History) -> TestNode {
    let mut node = TestNode::open(directory, build_flushing_options());
    commit_with_runs(&mut node, directory, history);
    node
}

/// Commits what the node lacks, and waits for a run after each commit.
fn commit_with_runs(node: &mut TestNode, directory: &Path, history: &History) {
    for commit in node.get_missing(history).chunks(1) {
        node.commit(commit);
        let suffix = format!("{:015}.run", node.get_size());
        wait_until("the run is written", || {
            list_run_files(directory).iter().any(|path| path.to_str().unwrap().ends_with(&suffix))
        });
    }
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

#[test]
fn a_deleted_day_is_unknown_to_a_client_that_needs_it() {
    let keys = [("old", 100), ("spare", 103), ("live", 104), ("last", 112), ("last", 112)];
    let (directory, history) = (tempfile::tempdir().unwrap(), build_dated_keys(&keys));
    let mut node = open_with_runs(directory.path(), &history);
    for _ in 0..2 {
        wait_until("the expired run is deleted", || {
            !list_run_files(directory.path())[0].ends_with(format!("{:015}-{:015}.run", 0, 1))
                && look_up_key(&node, 0, "spare", Some(111)) == Used(Position(1))
                && look_up_key(&node, 0, "spare", None) == Absent
        });
        assert_eq!(look_up_key(&node, 0, "old", None), Absent);
        assert_eq!(look_up_key(&node, 0, "old", Some(105)), Unknown);
        assert_eq!(look_up_key(&node, 0, "new", Some(105)), Unknown);
        assert_eq!(look_up_key(&node, 0, "live", Some(105)), Used(Position(2)));
        assert_eq!(node.storage.ledger.get_status().unindexed_entry_count, 0);
        drop(node);
        node = TestNode::open(directory.path(), build_options());
    }
}

#[test]
fn the_ledgers_time_alone_deletes_no_key() {
    let today = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 / DAY_MS;
    let mut history = build_dated_keys(&[("old", today - 20), ("live", today), ("a", today)]);
    let directory = tempfile::tempdir().unwrap();
    let mut node = open_with_runs(directory.path(), &history);
    wait_until("the old key is deleted", || look_up_key(&node, 0, "old", Some(0)) == Unknown);
    history.builder.timestamp_ms = (today + 20) * DAY_MS;
    // Each merge follows a round of deletions.
    for _ in 0..2 {
        (0..10).for_each(|_| add_keyed_entries(&mut history, 0, "b", 1));
        commit_with_runs(&mut node, directory.path(), &history);
        wait_until("the runs are merged", || list_run_files(directory.path()).len() < 11);
    }
    assert_eq!(look_up_key(&node, 0, "live", None), Absent);
    assert_eq!(look_up_key(&node, 0, "live", Some(today)), Used(Position(1)));
}

/// The clocks of all nodes are 20 days ahead, and are then corrected.
#[test]
fn keys_that_a_wrong_time_has_deleted_are_read_again() {
    let keys = [("live", 100), ("a", 120), ("b", 120), ("c", 120)];
    let (directory, mut history) = (tempfile::tempdir().unwrap(), build_dated_keys(&keys));
    let mut node = open_with_runs(directory.path(), &history);
    wait_until("the run is deleted", || look_up_key(&node, 0, "live", Some(100)) == Unknown);
    history.builder.timestamp_ms = 100 * DAY_MS + 1;
    add_keyed_entries(&mut history, 0, "corrected", 1);
    node.commit(node.get_missing(&history));
    wait_for_outcome(&node, 0, "live", Used(Position(0)));
}

/// The clocks are corrected, but a closed time keeps the ledger's time 20 days ahead.
#[test]
fn deleted_keys_are_counted_and_read_again_by_the_median_of_the_clocks() {
    let keys = [("old", 80), ("live", 100), ("a", 120), ("b", 120), ("c", 120)];
    let (directory, history) = (tempfile::tempdir().unwrap(), build_dated_keys(&keys));
    let node = open_with_runs(directory.path(), &history);
    wait_until("the run is deleted", || look_up_key(&node, 0, "live", Some(100)) == Unknown);
    drop(node);

    // A file at the index's path keeps the gap.
    let (copy, get_key_directory) =
        (copy_directory(directory.path()), |path: &Path| path.join("index/keys"));
    fs::remove_dir_all(get_key_directory(copy.path())).unwrap();
    fs::write(get_key_directory(copy.path()), "").unwrap();
    let node = TestNode::open(copy.path(), build_options());
    for (median_day, missing_count) in [(120, 3), (100, 4)] {
        node.storage.ledger.set_median_time(Some(median_day * DAY_MS));
        wait_until("the status counts the required entries", || {
            node.storage.ledger.get_status().unindexed_entry_count == missing_count
        });
    }

    let node = TestNode::open(directory.path(), build_options());
    node.storage.ledger.set_median_time(Some(100 * DAY_MS));
    wait_until("the key is read again", || {
        look_up_key(&node, 0, "live", Some(100)) == Used(Position(1))
            && look_up_key(&node, 0, "new", Some(100)) == Absent
    });
    assert_eq!(node.storage.ledger.get_status().unindexed_entry_count, 0);
}

/// The true day is 400. The first key's block has the true time, or one that is a year ahead.
#[test]
fn no_number_of_earlier_days_expires_a_key() {
    for first_day in [400, 765] {
        let days = [300, first_day].into_iter().chain(370..390).chain([400]);
        let keys = Vec::from_iter(days.flat_map(|day| [day; 4]).map(|day| (day.to_string(), day)));
        let history = build_dated_keys(&Vec::from_iter(keys.iter().map(|it| (&it.0[..], it.1))));
        let directory = tempfile::tempdir().unwrap();
        // The last start has no day's start from an earlier state of the ledger.
        TestNode::open(directory.path(), build_options()).commit(&history.commits);
        fs::remove_dir_all(directory.path().join("index/keys")).ok();
        let node = TestNode::open(directory.path(), build_options());
        wait_until("the old key expires", || look_up_key(&node, 0, "300", None) == Absent);
        for key in [first_day, 370, 389, 400].map(|day| day.to_string()) {
            let position = keys.iter().rposition(|it| it.0 == key).unwrap();
            wait_for_outcome(&node, 0, &key, Used(Position(position as u64)));
        }
    }
}

/// Returns the outcome of the key of `key_day` in a ledger with blocks of `days`, for a client on the last of them.
fn look_up_dated_key(days: &[u64], key_day: u64) -> KeyOutcome {
    let keys = Vec::from_iter(days.iter().flat_map(|day| [day; 4]).map(|it| (it.to_string(), *it)));
    let history = build_dated_keys(&Vec::from_iter(keys.iter().map(|it| (&it.0[..], it.1))));
    let directory = tempfile::tempdir().unwrap();
    let mut node = TestNode::open(directory.path(), build_options());
    node.commit(&history.commits);
    let find_outcome = || look_up_key(&node, 0, &key_day.to_string(), days.last().copied());
    wait_until("the outcome is known", || find_outcome() != Unknown);
    find_outcome()
}

#[test]
fn known_issue_keys_expire_after_a_block_whose_time_is_a_year_ahead() {
    let days = Vec::from_iter([400, 765].into_iter().chain(401..=420));
    expect_failure(look_up_dated_key(&days, 401) == Absent);
}

/// The true day is 400. The clocks go back between the lookup and the ledger's first block.
#[test]
fn known_issue_a_key_counts_if_no_block_up_to_its_own_has_a_recent_time() {
    expect_failure(look_up_dated_key(&[380, 400], 380) != Absent);
}

#[test]
fn the_runs_of_a_past_day_become_one() {
    let keys = [100, 100, 100, 101, 101, 101, 102, 102, 102].map(|day| ("key", day));
    let (directory, history) = (tempfile::tempdir().unwrap(), build_dated_keys(&keys));
    let node = open_with_runs(directory.path(), &history);
    wait_until("each past day has one run", || {
        let paths = list_run_files(directory.path());
        let has_range = |index: usize| {
            paths[index].ends_with(format!("{:015}-{:015}.run", 3 * index, 3 * index + 3))
        };
        has_range(0) && has_range(1)
    });
    assert_eq!(look_up_key(&node, 0, "key", None), Used(Position(8)));
}
