//! I7: which idempotency keys count, and when their runs are deleted.

use std::fs;
use std::path::Path;

use nuvale_storage::KeyOutcome::{Absent, Unknown, Used};
use nuvale_types::Position;
use rand::{RngExt, SeedableRng};

use crate::envelopes::{add_keyed_entries, build_flushing_options};
use crate::harness::*;
use crate::key_index::{list_run_files, look_up_key, wait_for_outcome};

const DAY_MS: u64 = 24 * 3600 * 1000;
/// The longest interval between two blocks that counts.
const INTERVAL_MS: u64 = 10 * 60 * 1000;

/// The ledger runs for that long, and commits empty blocks. The first of them has the builder's time.
pub fn add_idle_hours(history: &mut History, hour_count: u64) {
    history.add_empty_blocks(1);
    for _ in 0..hour_count * 6 {
        history.builder.timestamp_ms += INTERVAL_MS;
        history.add_empty_blocks(1);
    }
}

/// Member 0 appends `key` at the start of `day`.
fn add_dated_key(history: &mut History, key: &str, day: u64) {
    history.builder.timestamp_ms = day * DAY_MS;
    add_keyed_entries(history, 0, key, 1);
}

/// Waits until exactly the first `expired_count` of `keys`, which are the ledger's first entries, have expired.
fn assert_expired_count(node: &TestNode, keys: &[String], expired_count: usize) {
    wait_until("the last expired key is absent", || {
        keys[..expired_count].iter().all(|key| look_up_key(node, 0, key) == Absent)
    });
    for (position, key) in keys.iter().enumerate().skip(expired_count) {
        wait_for_outcome(node, 0, key, Used(Position(position as u64)));
    }
}

/// Like [`assert_expired_count`], after the commits, after a restart and after the loss of `index/`.
fn assert_retention(history: &History, keys: &[String], expired_count: usize) {
    let directory = tempfile::tempdir().unwrap();
    let mut node = TestNode::open(directory.path(), build_options());
    history.commits.chunks(100).for_each(|commits| node.commit(commits));
    assert_expired_count(&node, keys, expired_count);
    for removes_index in [false, true] {
        drop(node);
        if removes_index {
            fs::remove_dir_all(directory.path().join("index")).unwrap();
        }
        node = TestNode::open(directory.path(), build_options());
        assert_expired_count(&node, keys, expired_count);
    }
}

/// A key of each of `days`, and empty blocks for `hour_counts` after each.
fn build_history(days: &[u64], hour_counts: &[u64]) -> (History, Vec<String>) {
    let mut history = History::with_blocks(0);
    let keys = Vec::from_iter((0..days.len()).map(|index| index.to_string()));
    for (index, day) in days.iter().enumerate() {
        add_dated_key(&mut history, &keys[index], *day);
        add_idle_hours(&mut history, hour_counts.get(index).copied().unwrap_or(0));
    }
    history.add_entries(build_stream(2, 7), &["last"]);
    (history, keys)
}

#[test]
fn a_key_counts_while_the_ledger_runs_for_8_days() {
    let (history, keys) = build_history(&[100, 101, 102], &[24, 24, 7 * 24 - 1]);
    // The ages are an hour short of 9, 8 and 7 days. A node that has read the blocks at once has no coarser samples.
    let directory = tempfile::tempdir().unwrap();
    TestNode::open(directory.path(), build_options()).commit(&history.commits);
    fs::remove_dir_all(directory.path().join("index")).unwrap();
    assert_expired_count(&TestNode::open(directory.path(), build_options()), &keys, 1);
}

#[test]
fn keys_expire_after_a_block_whose_time_is_a_year_ahead() {
    let (history, keys) = build_history(&[400, 765, 401, 411], &[0, 0, 10 * 24, 1]);
    assert_retention(&history, &keys, 3);
}

/// The first key's expiry shows that the node has read the later blocks.
#[test]
fn no_jump_of_the_clocks_expires_a_key() {
    let days = [360, 380, 400, 765].into_iter().chain(370..390).chain([400, 420]);
    let (history, keys) = build_history(&Vec::from_iter(days), &[10 * 24]);
    assert_retention(&history, &keys, 1);
}

#[test]
fn the_running_time_continues_across_epochs_and_outages() {
    let mut random = rand::rngs::StdRng::seed_from_u64(1);
    let (mut history, mut keys, mut ages_ms) = (History::with_blocks(0), Vec::new(), Vec::new());
    history.builder.timestamp_ms = 100 * DAY_MS;
    for index in 0..3000 {
        let interval_ms = match random.random_range(0..100) {
            0 => random.random_range(INTERVAL_MS + 1..3 * DAY_MS),
            _ => random.random_range(0..=INTERVAL_MS),
        };
        history.builder.timestamp_ms += interval_ms;
        let counted_ms = if interval_ms <= INTERVAL_MS { interval_ms } else { 0 };
        ages_ms.iter_mut().for_each(|age_ms| *age_ms += counted_ms);
        if index % 700 == 699 {
            history.end_epoch();
        } else if index % 10 == 0 {
            keys.push((index.to_string(), history.leaves.len() as u64));
            add_keyed_entries(&mut history, 0, &index.to_string(), 1);
            ages_ms.push(0);
        } else {
            history.add_empty_blocks(1);
        }
    }
    let directory = tempfile::tempdir().unwrap();
    let mut node = TestNode::open(directory.path(), build_options());
    history.commits.chunks(20).for_each(|commits| node.commit(commits));
    assert!(ages_ms[0] > 10 * DAY_MS);
    for ((key, position), age_ms) in keys.iter().zip(ages_ms) {
        if age_ms > 9 * DAY_MS + 3 * INTERVAL_MS {
            wait_until("the key expires", || look_up_key(&node, 0, key) == Absent);
        } else if age_ms < 8 * DAY_MS {
            wait_for_outcome(&node, 0, key, Used(Position(*position)));
        }
    }
}

/// Commits a key, and blocks for `hour_count`. Waits for the key's run.
fn commit_key(
    node: &mut TestNode,
    directory: &Path,
    history: &mut History,
    key: &str,
    hour_count: u64,
) {
    let commit_count = history.commits.len();
    add_keyed_entries(history, 0, key, 1);
    add_idle_hours(history, hour_count);
    node.commit(&history.commits[commit_count..]);
    let suffix = format!("{:015}.run", node.get_size());
    wait_until("the run is written", || {
        list_run_files(directory).iter().any(|path| path.to_str().unwrap().ends_with(&suffix))
    });
}

#[test]
fn expired_runs_are_deleted_and_no_start_needs_them() {
    let (directory, mut history) = (tempfile::tempdir().unwrap(), History::with_blocks(0));
    let mut node = TestNode::open(directory.path(), build_flushing_options());
    for (key, hour_count) in [("rent", 0), ("fee", 10 * 24), ("rent", 0)] {
        commit_key(&mut node, directory.path(), &mut history, key, hour_count);
    }
    wait_until("the key expires", || look_up_key(&node, 0, "fee") == Absent);
    commit_key(&mut node, directory.path(), &mut history, "other", 0);
    wait_until("the expired runs are deleted", || {
        let name = list_run_files(directory.path())[0].file_name().unwrap().to_owned();
        name.to_str().unwrap().starts_with(&format!("{:015}-", 2))
    });
    for removes_times in [false, true] {
        drop(node);
        if removes_times {
            fs::remove_file(directory.path().join("index/times")).unwrap();
        }
        node = TestNode::open(directory.path(), build_options());
        wait_for_outcome(&node, 0, "rent", Used(Position(2)));
        wait_for_outcome(&node, 0, "fee", Absent);
        assert_ne!(look_up_key(&node, 0, "new"), Unknown);
        assert_eq!(node.storage.ledger.get_status().unindexed_entry_count, 0);
    }
}

#[test]
fn the_runs_of_a_past_day_become_one() {
    let (directory, mut history) = (tempfile::tempdir().unwrap(), History::with_blocks(0));
    let mut node = TestNode::open(directory.path(), build_flushing_options());
    // The first sample follows the first key. Each later one is in the blocks after a third key.
    for hour_count in [1, 0, 0, 25, 0, 0, 25, 0, 0] {
        commit_key(&mut node, directory.path(), &mut history, "key", hour_count);
    }
    wait_until("each past day has one run", || {
        let paths = list_run_files(directory.path());
        [(1, 4), (4, 7)].iter().all(|(start, end)| {
            paths.iter().any(|path| path.ends_with(format!("{start:015}-{end:015}.run")))
        })
    });
    assert_eq!(look_up_key(&node, 0, "key"), Used(Position(8)));
}
