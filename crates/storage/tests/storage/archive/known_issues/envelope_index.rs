//! Known issues of the envelope index. A slow machine can only make these tests fail as expected.

use nuvale_test_support::expect_failure;

use crate::archive::envelope_index::*;
use crate::archive::*;

/// Polls `condition` for about 2 s.
fn becomes_true(mut condition: impl FnMut() -> bool) -> bool {
    (0..100).any(|_| {
        std::thread::sleep(Duration::from_millis(20));
        condition()
    })
}

fn open_without_archive(tiers: &Tiers) -> TestNode {
    tiers.store.set_hook(|_, _| Response::Error("connection refused"));
    tiers.open(tiers.build_options())
}

/// Returns whether the node finds `expected` for `keys` during the outage. It must find that afterward.
fn finds_keys_in_outage(
    tiers: &Tiers,
    node: &TestNode,
    keys: &[&str],
    expected: &[Option<u64>],
) -> bool {
    let has_answer = || find_keys(node, keys).map(|found| assert_eq!(found, expected)).is_ok();
    let has_answer_in_outage = becomes_true(has_answer);
    tiers.store.set_hook(|_, _| Response::Normal);
    wait_until("the node answers with its archive", has_answer);
    has_answer_in_outage
}

/// A writer looks up all waiting keys in one request.
#[test]
fn an_archived_key_does_not_fail_the_lookup_of_a_new_one() {
    let tiers = Tiers::new();
    drop(commit_archived_keys(&tiers, &[("archived", 100)]));
    let node = open_without_archive(&tiers);
    wait_until("the node answers for the new key alone", || find_keys(&node, &["new"]).is_ok());
    expect_failure(finds_keys_in_outage(&tiers, &node, &["archived", "new"], &[Some(0), None]));
}

#[test]
fn new_keys_need_no_archive_after_a_crash() {
    let tiers = Tiers::new();
    let (node, _) = commit_archived_keys(&tiers, &[("archived", 100)]);
    // A clean stop writes a run, and a crash leaves only these.
    let durable_paths = list_run_paths(&tiers);
    drop(node);
    for path in list_run_paths(&tiers).iter().filter(|path| !durable_paths.contains(path)) {
        fs::remove_file(path).unwrap();
    }
    let node = open_without_archive(&tiers);
    expect_failure(finds_keys_in_outage(&tiers, &node, &["new"], &[None]));
}

/// The outage stands for an expired history that takes long to read.
#[test]
fn a_rebuild_covers_the_live_keys_before_the_expired_history() {
    let tiers = Tiers::new();
    let (mut node, mut history) = commit_archived_keys(&tiers, &[("expired", 100)]);
    add_key(&mut history, "live", 120);
    history.add_blocks(3);
    node.commit(node.get_missing(&history));
    drop(node);
    fs::remove_dir_all(tiers.get_data_path(RUN_DIRECTORY)).unwrap();
    let node = open_without_archive(&tiers);
    expect_failure(finds_keys_in_outage(&tiers, &node, &["live", "new"], &[Some(1), None]));
}

#[test]
fn the_index_of_evicted_entries_is_archived() {
    let tiers = Tiers::new();
    drop(commit_archived_keys(&tiers, &[("archived", 100)]));
    assert!(!list_run_paths(&tiers).is_empty());
    let node = tiers.open(tiers.build_options());
    wait_until("the backlog is uploaded", || {
        let status = get_status(&node);
        status.archived_bytes > 0 && status.backlog_bytes == 0
    });
    expect_failure(becomes_true(|| tiers.get_object_path(RUN_DIRECTORY).exists()));
}
