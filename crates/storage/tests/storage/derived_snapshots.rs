//! J6: the snapshots from which the history continues after lost blocks.

use std::fs;
use std::path::Path;

use nuvale_execution::{CloseState, CommittedState, JoinSnapshot};
use nuvale_storage::{RecordKind, StorageError, install_join_snapshot};
use nuvale_types::{Epoch, Height};
use tempfile::tempdir;

use crate::harness::*;
use crate::join::build_snapshot;

/// Damages the first `damaged_count` blocks from `first_index`, and the first page of each of `tables`.
pub fn assert_derived_snapshot(
    history: &History,
    first_index: usize,
    damaged_count: usize,
    tables: &[&str],
) {
    let (directory, end_index) = (tempdir().unwrap(), first_index + damaged_count);
    history.write_to(directory.path(), history.commits.len());
    let mut records = read_records(directory.path());
    records.retain(|record| record.kind == RecordKind::Block);
    records[first_index..end_index].iter().for_each(|it| damage_record(directory.path(), it));
    let mut paths = Vec::from_iter(
        fs::read_dir(directory.path().join("index")).unwrap().map(|it| it.unwrap().path()),
    );
    paths.retain(|it| tables.iter().any(|name| it.to_string_lossy().contains(name)));
    assert_eq!(paths.len(), tables.len());
    paths.iter().for_each(|path| flip_bit(path, 100));
    let node = TestNode::open(directory.path(), build_options());
    let (ledger, state) = (&node.storage.ledger, &node.storage.recovered.state);
    let report = ledger.build_history_report(
        ledger.scan_holdings(Default::default()).list_unreadable_blocks(),
        state,
    );
    let resume = report.boundaries.iter().find(|it| it.snapshot.is_some()).unwrap();
    assert!(resume.verify_proof(state.epochs()).unwrap().is_some());
    let mut false_resume = resume.clone();
    false_resume.proof.as_mut().unwrap().subtree_hashes[0].0[0] ^= 1;
    false_resume.verify_proof(state.epochs()).unwrap_err();
    (false_resume.proof, false_resume.block.checkpoint.size) = (resume.proof.clone(), 0);
    false_resume.verify_proof(state.epochs()).unwrap_err();
    let bytes = resume.snapshot.clone().unwrap();
    let snapshot = JoinSnapshot::decode_for_history(build_genesis(), &bytes).unwrap();
    let expected_id = build_snapshot(history, end_index).state().compute_snapshot_id();
    assert_eq!(snapshot.state().compute_snapshot_id(), expected_id);
    let can_vote = JoinSnapshot::decode(build_genesis(), &bytes).is_ok();
    assert_eq!(can_vote, expected_id.height == Height(0));
}

#[test]
fn a_derived_snapshot_equals_the_state_after_the_last_damaged_block() {
    let mut history = History::with_blocks(20);
    history.add_empty_blocks(2);
    history.end_epoch();
    history.add_blocks(220);
    for (first_index, damaged_count) in [(0, 1), (3, 11), (19, 1), (20, 2), (21, 2), (21, 5)] {
        assert_derived_snapshot(&history, first_index, damaged_count, &[]);
    }
}

#[test]
fn a_snapshot_is_derived_without_the_tables_of_the_lost_blocks() {
    let mut history = History::with_blocks(1);
    let [ended, continued] = [7, 8].map(|stream_id| build_stream(0, stream_id));
    [ended, continued].into_iter().for_each(|stream| history.add_entries(stream, &["lost"]));
    history.add_blocks(150);
    history.add_entries(continued, &["intact"]);
    history.add_blocks(220);
    assert_derived_snapshot(&history, 0, 120, &["/submissions", "/tree-00"]);
}

/// The snapshot of a false report omits a stream that has no entry between the two gaps.
#[test]
fn an_unconfirmed_stream_head_gives_no_answer() {
    let (directory, omitted) = (tempdir().unwrap(), build_stream(0, 7));
    let mut history = History::with_blocks(1);
    history.add_entries(omitted, &["lost"]);
    history.add_blocks(8);
    history.add_empty_blocks(2);
    install_join_snapshot(directory.path(), &build_snapshot(&history, 12)).unwrap();
    let state = build_snapshot(&history, 5).state().clone();
    let heads = state.streams().iter_heads().filter(|(stream, _)| *stream != omitted).collect();
    let (tip, frontier) = (state.tip(), state.frontier().clone());
    let state = CommittedState::from_parts(
        state.epochs(),
        Epoch(0),
        tip,
        frontier,
        heads,
        state.close_state(),
    )
    .unwrap();
    let node = TestNode::open(directory.path(), build_options());
    node.storage.history[0]
        .insert_part(directory.path(), &JoinSnapshot::from_state(state))
        .unwrap();
    drop(node);
    let mut node = TestNode::open(directory.path(), build_options());
    node.storage.history[1].append_commits(&history.commits[5..10]).unwrap();

    let reader = node.storage.ledger.get_reader();
    let (confirmed, size) = (build_stream(0, 0), history.commits[7].certificate.checkpoint().size);
    let expected = history.get_stream_entries(confirmed).partition_point(|it| it.0.0 < size);
    assert_eq!(reader.count_stream_entries(confirmed, size).unwrap(), expected as u64);
    let count = reader.count_stream_entries(omitted, size);
    assert!(matches!(count, Err(StorageError::MissingHistory)), "{count:?}");
    let entries = reader.read_stream(omitted, Some(0), 1, 0, u64::MAX);
    assert!(matches!(entries, Err(StorageError::MissingHistory)), "{entries:?}");
}

/// A node that has joined at height 212, and has copied the blocks after a loss up to height 214.
fn join_with_part_after_loss(directory: &Path, close_state: CloseState) -> History {
    let history = History::with_blocks(214);
    install_join_snapshot(directory, &build_snapshot(&history, 212)).unwrap();
    let state = build_snapshot(&history, 5).state().clone();
    let (epoch, heads) = (state.committee().epoch(), state.streams().iter_heads().collect());
    let (epochs, frontier) = (state.epochs(), state.frontier().clone());
    let state =
        CommittedState::from_parts(epochs, epoch, state.tip(), frontier, heads, close_state);
    let resume = JoinSnapshot::from_state(state.unwrap());
    let node = TestNode::open(directory, build_options());
    node.storage.history[0].insert_part(directory, &resume).unwrap();
    drop(node);
    let mut node = TestNode::open(directory, build_options());
    node.storage.history[1].append_commits(&history.commits[5..]).unwrap();
    history
}

/// The last commit of the history can pass the joined snapshot. Its state lacks `closed_until` (T2).
#[test]
fn a_part_after_a_loss_never_replaces_the_joined_part() {
    let directory = tempdir().unwrap();
    join_with_part_after_loss(directory.path(), CloseState::default());
    let node = TestNode::open(directory.path(), build_options());
    assert_eq!(node.storage.recovered.state.tip().height, Height(212));
}

#[test]
fn a_part_after_a_close_and_a_loss_never_replaces_a_deleted_join_snapshot() {
    for (has_close, has_joined_segment) in [(true, true), (true, false), (false, false)] {
        let directory = tempdir().unwrap();
        let close_state = CloseState { until_ms: has_close.into(), ..CloseState::default() };
        let history = join_with_part_after_loss(directory.path(), close_state);
        TestNode::open(directory.path(), build_options()).commit(&history.commits[212..]);
        let segment_name = Some("log/joined-0000000000.segment").filter(|_| !has_joined_segment);
        for name in ["join.snapshot", "log/join.snapshot"].into_iter().chain(segment_name) {
            fs::remove_file(directory.path().join(name)).unwrap();
        }
        match nuvale_storage::open(directory.path(), build_genesis(), build_options(), drop) {
            Ok(storage) => assert!(!has_joined_segment && storage.is_state_unconfirmed()),
            Err(StorageError::UnusableJoinSnapshot(_)) if has_joined_segment => {}
            Err(error) => panic!("{error}"),
        }
    }
}
