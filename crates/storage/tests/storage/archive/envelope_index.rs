//! The envelope index of a ledger whose earlier blocks are only in the archive.

use std::sync::atomic::{AtomicBool, Ordering};

use nuvale_storage::KeyOutcome;
use nuvale_types::envelope::{KEYED_STREAM_ID, KeyDigest};
use nuvale_types::{Envelope, MemberId, Position};

use super::*;

pub const RUN_DIRECTORY: &str = "index/envelopes";
const KEY_DIRECTORY: &str = "index/keys";
const DAY_MS: u64 = 24 * 3600 * 1000;

/// Member 0 appends `key` on `day`.
fn add_key(history: &mut History, key: &str, day: u64) {
    let envelope = Envelope { idempotency_key: Some(key.into()), ..Envelope::default() };
    let format = history.builder.state.epochs().get_envelope_format();
    history.builder.timestamp_ms = day * DAY_MS;
    let stored = format.encode_entry(&envelope, b"payment").unwrap();
    history.add_entries(build_stream(0, KEYED_STREAM_ID.0), &[stored]);
}

/// Commits each key on its day, and evicts their blocks. No flush is due before the node stops.
pub fn commit_archived_keys(tiers: &Tiers, keys: &[(&str, u64)]) -> (TestNode, History) {
    let mut history = History::with_blocks(0);
    keys.iter().for_each(|(key, day)| add_key(&mut history, key, *day));
    (0..5).for_each(|_| history.add_entries(build_stream(2, 7), &[[7; 2000]; 33]));
    history.add_blocks(700);
    let time_index_save_interval = Duration::from_secs(3600);
    let mut node = tiers.open(StorageOptions { time_index_save_interval, ..tiers.build_options() });
    history.commits.chunks(25).for_each(|commits| node.commit(commits));
    tiers.wait_until_evicted(&["log/0000000000.segment"]);
    (node, history)
}

/// Returns the sequence numbers of member 0's `keys`.
fn find_keys(node: &TestNode, keys: &[&str]) -> Result<Vec<Option<u64>>, StorageError> {
    let digests = Vec::from_iter(keys.iter().map(|key| KeyDigest::compute(MemberId(0), key)));
    node.storage.ledger.get_reader().find_keys(MemberId(0), &digests, 0..node.get_size())
}

pub fn list_run_paths(tiers: &Tiers, directory: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(tiers.get_data_path(directory)).into_iter().flatten();
    let paths = entries.map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|it| it == "run")).collect()
}

#[test]
fn runs_are_written_while_reads_of_the_archive_hang() {
    let tiers = Tiers::new();
    let (mut node, mut history) = commit_archived_keys(&tiers, &[("old", 100), ("live", 111)]);
    add_key(&mut history, "recent", 118);
    node.commit(node.get_missing(&history));
    drop(node);
    // The start of the retention period and the archived keys are then unknown.
    fs::remove_dir_all(tiers.get_data_path(KEY_DIRECTORY)).unwrap();

    let (gate, is_hung) = (Arc::new(Mutex::new(())), Arc::new(AtomicBool::new(false)));
    // Declared before the guard, so that a panic opens the gate before it joins the node's threads.
    let mut node;
    let guard = gate.lock();
    let (hook_gate, hook_is_hung) = (gate.clone(), is_hung.clone());
    tiers.store.set_hook(move |request, path| {
        if request == Request::Read && path.ends_with("0000000000.segment") {
            hook_is_hung.store(true, Ordering::Relaxed);
            drop(hook_gate.lock());
        }
        Response::Normal
    });
    let options = tiers.change_options(|archive| archive.timeout = Duration::from_secs(3600));
    node = tiers.open(StorageOptions { time_index_save_interval: Duration::ZERO, ..options });
    wait_until("the search reads the archive", || is_hung.load(Ordering::Relaxed));
    add_key(&mut history, "new", 118);
    node.commit(node.get_missing(&history));
    let suffix = format!("{:015}.run", node.get_size());
    for directory in [RUN_DIRECTORY, KEY_DIRECTORY] {
        wait_until("the run is written", || {
            let paths = list_run_paths(&tiers, directory);
            paths.iter().any(|path| path.to_str().unwrap().ends_with(&suffix))
        });
    }
    assert_eq!(find_keys(&node, &["new"]).unwrap(), [Some(3)]);
    drop(guard);
    wait_for_positions(&node, &["absent", "old", "live"], &[None, Some(0), Some(1)]);
    assert_eq!(find_keys(&node, &["absent"]).unwrap(), [None]);
}

fn open_without_archive(tiers: &Tiers) -> TestNode {
    tiers.store.set_hook(|_, _| Response::Error("connection refused"));
    tiers.open(tiers.build_options())
}

/// Waits until member 0's `keys` have known outcomes. No known outcome may differ from `expected`.
fn wait_for_positions(node: &TestNode, keys: &[&str], expected: &[Option<u64>]) {
    let digests = Vec::from_iter(keys.iter().map(|key| KeyDigest::compute(MemberId(0), key)));
    wait_until("the node knows all keys", || {
        let reader = node.storage.ledger.get_reader();
        let outcomes = reader.look_up_keys(MemberId(0), &digests, 0..node.get_size()).unwrap();
        for (outcome, position) in outcomes.iter().zip(expected) {
            let expected = position.map_or(KeyOutcome::Absent, |it| KeyOutcome::Used(Position(it)));
            assert!([expected, KeyOutcome::Unknown].contains(outcome), "{outcomes:?}");
        }
        !outcomes.contains(&KeyOutcome::Unknown)
    });
}

/// A writer looks up all waiting keys in one request.
#[test]
fn a_lookup_of_an_archived_and_a_new_key_needs_no_archive() {
    let tiers = Tiers::new();
    drop(commit_archived_keys(&tiers, &[("archived", 100)]));
    wait_for_positions(&open_without_archive(&tiers), &["archived", "new"], &[Some(0), None]);
}

#[test]
fn keys_need_no_archive_after_a_crash() {
    let tiers = Tiers::new();
    let (node, _) = commit_archived_keys(&tiers, &[("archived", 100)]);
    // A clean stop writes a run, and a crash leaves only these.
    let list_paths =
        || [RUN_DIRECTORY, KEY_DIRECTORY].map(|it| list_run_paths(&tiers, it)).concat();
    let durable_files = list_paths().into_iter().filter_map(|it| Some((fs::read(&it).ok()?, it)));
    let durable_files = Vec::from_iter(durable_files);
    drop(node);
    list_paths().iter().for_each(|path| fs::remove_file(path).unwrap());
    durable_files.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    wait_for_positions(&open_without_archive(&tiers), &["archived", "new"], &[Some(0), None]);
}

/// The outage stands for an expired history that takes long to read.
#[test]
fn a_rebuild_of_the_key_index_reads_no_expired_history() {
    let tiers = Tiers::new();
    let (mut node, mut history) = commit_archived_keys(&tiers, &[("expired", 100)]);
    let (position, commit_count) = (history.leaves.len() as u64, history.commits.len());
    // The blocks of the retention period stay local.
    tiers.store.set_hook(|_, _| Response::Error("connection refused"));
    crate::key_retention::add_idle_hours(&mut history, 9 * 24);
    add_key(&mut history, "live", 120);
    history.add_blocks(3);
    history.commits[commit_count..].chunks(25).for_each(|commits| node.commit(commits));
    drop(node);
    fs::remove_dir_all(tiers.get_data_path(KEY_DIRECTORY)).unwrap();
    let node = open_without_archive(&tiers);
    wait_for_positions(&node, &["live", "expired", "new"], &[Some(position), None, None]);
    assert_eq!(node.storage.ledger.get_status().unindexed_entry_count, 0);
}
