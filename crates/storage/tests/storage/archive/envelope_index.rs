//! The envelope index of a ledger whose earlier blocks are only in the archive.

use std::sync::atomic::{AtomicBool, Ordering};

use nuvale_types::envelope::{KEYED_STREAM_ID, KeyDigest};
use nuvale_types::{Envelope, MemberId};

use super::*;

pub const RUN_DIRECTORY: &str = "index/envelopes";
const DAY_MS: u64 = 24 * 3600 * 1000;

/// Member 0 appends `key` on `day`.
pub fn add_key(history: &mut History, key: &str, day: u64) {
    let envelope = Envelope { idempotency_key: Some(key.into()), ..Envelope::default() };
    let format = history.builder.state.epochs().get_envelope_format();
    history.builder.timestamp_ms = day * DAY_MS;
    let stored = format.encode_entry(&envelope, b"payment").unwrap();
    history.add_entries(build_stream(0, KEYED_STREAM_ID.0), &[stored]);
}

/// Commits each key on its day, and evicts their blocks. The node writes no run before it stops.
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
pub fn find_keys(node: &TestNode, keys: &[&str]) -> Result<Vec<Option<u64>>, StorageError> {
    let digests = Vec::from_iter(keys.iter().map(|key| KeyDigest::compute(MemberId(0), key)));
    node.storage.ledger.get_reader().find_keys(MemberId(0), &digests, 0..node.get_size(), None)
}

pub fn list_run_paths(tiers: &Tiers) -> Vec<PathBuf> {
    let entries = fs::read_dir(tiers.get_data_path(RUN_DIRECTORY)).into_iter().flatten();
    let paths = entries.map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|it| it == "run")).collect()
}

#[test]
fn runs_are_written_while_the_search_for_the_key_window_hangs() {
    let tiers = Tiers::new();
    let (mut node, mut history) = commit_archived_keys(&tiers, &[("expired", 100), ("live", 111)]);
    add_key(&mut history, "recent", 118);
    node.commit(node.get_missing(&history));
    drop(node);

    let (gate, is_hung) = (Arc::new(Mutex::new(())), Arc::new(AtomicBool::new(false)));
    // Declared before the guard, so that a panic opens the gate before it joins the node's threads.
    let mut node;
    let _guard = gate.lock();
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
    wait_until("the run is written", || {
        list_run_paths(&tiers).iter().any(|path| path.to_str().unwrap().ends_with(&suffix))
    });
    assert_eq!(find_keys(&node, &["new", "absent"]).unwrap(), [Some(3), None]);
}
