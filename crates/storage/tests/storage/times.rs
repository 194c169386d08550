//! Searches by time, and the certificates of later receipts.

use std::fs;
use std::sync::Arc;

use nuvale_execution::fixtures::ChainBuilder;
use nuvale_execution::{Commit, ExecutedBlock, FullBlock, LogRecord};
use nuvale_storage::{Ledger, StorageError, install_join_snapshot};
use nuvale_test_support::expect_failure;
use nuvale_types::fixtures::{derive_operator_key, sign_configuration_record};
use nuvale_types::{Batch, ConfigurationRecord, Position, RecoveryPlan};

use crate::harness::{
    History, TestNode, build_genesis, build_options, build_records, build_stream, flip_bit,
    get_segment_path, read_records, wait_until,
};
use crate::join::build_snapshot;

/// Returns the history and each leaf's block time. The epoch ends with each hundredth block.
fn build_history(times_ms: impl IntoIterator<Item = u64>) -> (History, Vec<u64>) {
    let (mut history, mut leaf_times_ms) = (History::with_blocks(0), Vec::new());
    let mut block_time_ms = 0;
    for (index, timestamp_ms) in times_ms.into_iter().enumerate() {
        history.builder.timestamp_ms = timestamp_ms;
        let ends_epoch = index % 100 == 99;
        if ends_epoch {
            history.end_epoch()
        } else {
            history.add_blocks(1)
        }
        block_time_ms = timestamp_ms.max(block_time_ms);
        leaf_times_ms.resize(history.leaves.len(), block_time_ms);
        if ends_epoch {
            block_time_ms = timestamp_ms;
        }
    }
    (history, leaf_times_ms)
}

fn assert_searches(ledger: &Ledger, leaf_times_ms: &[u64]) {
    let (reader, size) = (ledger.get_reader(), leaf_times_ms.len() as u64 - 3);
    wait_until("the time index is complete", || {
        !matches!(reader.find_positions(0..1, size), Err(StorageError::IncompleteTimeIndex))
    });
    for since_ms in (0..130).step_by(7) {
        for times_ms in
            [since_ms..since_ms, since_ms..since_ms + 1, since_ms..99, since_ms..u64::MAX]
        {
            let ranges = reader.find_positions(times_ms.clone(), size).unwrap();
            assert!(ranges.array_windows().all(|[left, right]| left.end < right.start));
            let expected =
                (0..size).filter(|position| times_ms.contains(&leaf_times_ms[*position as usize]));
            assert!(ranges.into_iter().flatten().eq(expected), "{times_ms:?}");
        }
    }
    let mut actual = leaf_times_ms[..5].to_vec();
    for span in reader.list_block_spans(5..size).unwrap() {
        actual.resize(span.end_position as usize, span.timestamp_ms);
    }
    assert_eq!(actual, leaf_times_ms);
    for step in [7, size as usize / 9] {
        let spans = reader.list_block_spans((0..size).step_by(step)).unwrap();
        assert!(spans.len() <= (0..size).step_by(step).count());
        for position in (0..size).step_by(step) {
            let span = spans.iter().find(|span| span.end_position > position).unwrap();
            assert_eq!(span.timestamp_ms, leaf_times_ms[position as usize]);
        }
    }
}

#[test]
fn a_search_is_exact_with_any_times_and_any_state_of_the_index_file() {
    let (history, leaf_times_ms) = build_history((0..250).map(|index| match index {
        30 | 170..180 => 1 << 60,
        10 | 120 => index / 2 + 8,
        60..70 | 100 | 200..205 | 230 => 3,
        _ => index / 2,
    }));
    let directory = tempfile::tempdir().unwrap();
    let (open_node, path) = (
        || TestNode::open(directory.path(), build_options()),
        directory.path().join("index/times"),
    );
    open_node().commit(&history.commits[..65]);
    let outdated = fs::read(&path).unwrap();
    let mut node = open_node();
    node.commit(&history.commits[65..]);
    assert_searches(&node.storage.ledger, &leaf_times_ms);
    drop(node);
    for content in [fs::read(&path).unwrap(), outdated, b"damaged".to_vec()] {
        fs::write(&path, content).unwrap();
        assert_searches(&open_node().storage.ledger, &leaf_times_ms);
    }
}

#[test]
fn an_entry_gets_the_first_record_or_justification_that_commits_it() {
    let (history, _) = build_history((0..30).map(|index| index * 1000));
    for has_records in [true, false] {
        let directory = tempfile::tempdir().unwrap();
        let mut node = TestNode::open(directory.path(), build_options());
        let records = history.commits.iter().flat_map(build_records);
        node.append(
            records.filter(|record| has_records || matches!(record, LogRecord::Block(_))).collect(),
        )
        .unwrap();
        history
            .commits
            .iter()
            .for_each(|commit| node.storage.ledger_writer.apply_commit(commit).unwrap());
        let positions = Vec::from_iter((0..node.get_size()).map(Position));
        let mut start = 0;
        for commit in &history.commits {
            let group = node
                .storage
                .ledger
                .get_reader()
                .certify_first_entries(&positions[start..])
                .unwrap();
            start += group.entry_count;
            assert_eq!(
                (group.certificate.header, group.size),
                (commit.certificate.header, start as u64)
            );
        }
    }
}

#[test]
fn no_later_header_adds_an_entry_to_a_range_that_the_tip_has_ended() {
    let (history, _) = build_history((0..110).map(|index| match index {
        50 | 100..103 => 3,
        _ => 10 + index,
    }));
    let directory = tempfile::tempdir().unwrap();
    let (mut node, mut answers) = (TestNode::open(directory.path(), build_options()), Vec::new());
    for commit in history.commits.chunks(1) {
        node.commit(commit);
        let reader = node.storage.ledger.get_reader();
        let times_ms = 0..reader.get_tip_time_ms().unwrap();
        answers.push((times_ms.clone(), reader.find_positions(times_ms, u64::MAX).unwrap()));
    }
    assert_eq!(answers.last().unwrap().0, 0..119);
    for (times_ms, expected) in answers {
        let reader = node.storage.ledger.get_reader();
        assert_eq!(reader.find_positions(times_ms, u64::MAX).unwrap(), expected);
    }
}

/// Ends the epoch of `builder` with a recovery block, which adds one leaf.
pub fn commit_recovery(builder: &mut ChainBuilder) -> Commit {
    let committee = builder.state.committee().clone();
    let signed = sign_configuration_record(&committee, committee.configuration().clone());
    let record = Arc::new(ConfigurationRecord { signatures: Vec::new(), ..signed });
    let batch = Batch::from_recovery_record(committee.epoch(), record.clone());
    let execution = builder.state.execute(&[], &[batch.into()]);
    let inclusion_proof = execution.seal.as_ref().unwrap().inclusion_proof.clone();
    let plan = RecoveryPlan::new(
        &committee,
        builder.state.tip(),
        record,
        inclusion_proof,
        execution.checkpoint,
    );
    let operators = committee.configuration().operators.iter();
    let signatures =
        Vec::from_iter(operators.map(|it| plan.sign(it.id, &derive_operator_key(it.id))));
    let proof = plan.build_proof(&committee, &signatures).unwrap();
    let full_block = FullBlock::from_recovery_proof(&proof).into();
    let commit = Commit {
        blocks: vec![Arc::new(ExecutedBlock { full_block, execution })],
        certificate: Arc::unwrap_or_clone(proof.certificate).verify(&committee).unwrap(),
    };
    builder.state.apply_commit(&commit);
    commit
}

#[test]
fn a_recovery_record_has_the_next_block_time_before_and_after_a_restart() {
    let (mut builder, mut commits) = (ChainBuilder::new(build_genesis()), Vec::new());
    // The clocks are ahead before the last recovery.
    for (recovery_count, timestamp_ms) in [(1, 10), (0, 20), (2, 50), (1, 30), (0, 60)] {
        commits.extend((0..recovery_count).map(|_| commit_recovery(&mut builder)));
        builder.timestamp_ms = timestamp_ms;
        commits.push(builder.commit_entries(build_stream(0, 0), &["entry"]));
    }
    let leaf_times_ms = [10, 10, 20, 50, 50, 50, 50, 50, 60];
    let assert_times = |node: &TestNode| {
        let reader = node.storage.ledger.get_reader();
        wait_until("the time index is complete", || reader.find_positions(0..1, 0).is_ok());
        for since_ms in (0..70).step_by(10) {
            let positions = reader.find_positions(since_ms..since_ms + 10, u64::MAX).unwrap();
            let expected = (0..9).filter(|position| leaf_times_ms[*position as usize] == since_ms);
            assert!(positions.into_iter().flatten().eq(expected), "since_ms is {since_ms}");
        }
        for (position, expected_ms) in (0..).zip(leaf_times_ms) {
            assert_eq!(reader.list_block_spans([position]).unwrap()[0].timestamp_ms, expected_ms);
        }
    };
    let directory = tempfile::tempdir().unwrap();
    let mut node = TestNode::open(directory.path(), build_options());
    node.commit(&commits);
    assert_times(&node);
    drop(node);
    assert_times(&TestNode::open(directory.path(), build_options()));
}

#[test]
fn a_search_by_time_works_after_lost_blocks_that_end_with_a_recovery() {
    let (mut history, _) = build_history([10, 20, 30]);
    let recovery = commit_recovery(&mut history.builder);
    let start_size = recovery.certificate.checkpoint().size;
    history.commits.push(recovery);
    let snapshot = build_snapshot(&history, history.commits.len());
    let commits = [50, 60].map(|timestamp_ms| {
        history.builder.timestamp_ms = timestamp_ms;
        history.builder.commit_entries(build_stream(0, 9), &["entry"])
    });
    let directory = tempfile::tempdir().unwrap();
    install_join_snapshot(directory.path(), &snapshot).unwrap();
    let mut node = TestNode::open(directory.path(), build_options());
    node.storage.history[0].append_commits(&history.commits[..1]).unwrap();
    node.storage.history[0].accept_gap();
    node.commit(&commits);
    let reader = node.storage.ledger.get_reader();
    wait_until("the time index is complete", || reader.list_block_spans([]).is_ok());
    // The recovery record has the time of the next block.
    for (since_ms, start) in [(50, start_size - 1), (51, start_size + 1), (61, start_size + 2)] {
        let ranges = reader.find_positions(since_ms..u64::MAX, u64::MAX).unwrap();
        assert!(ranges.into_iter().flatten().eq(start..start_size + 2), "since_ms is {since_ms}");
    }
    assert_eq!(reader.list_block_spans([start_size]).unwrap()[0].timestamp_ms, 50);
    reader.find_positions(25..u64::MAX, u64::MAX).unwrap_err();
}

#[test]
fn the_block_time_is_unknown_without_the_last_header_before_a_recovery() {
    let (mut history, _) = build_history([10, 20, 90]);
    let recovery = commit_recovery(&mut history.builder);
    history.commits.push(recovery);
    let snapshot = build_snapshot(&history, history.commits.len());
    history.builder.timestamp_ms = 50;
    let commit = history.builder.commit_entries(build_stream(0, 9), &["entry"]);
    let directory = tempfile::tempdir().unwrap();
    install_join_snapshot(directory.path(), &snapshot).unwrap();
    let mut node = TestNode::open(directory.path(), build_options());
    let first_time_ms = node.storage.ledger.find_block_time_ms();
    node.commit(&[commit]);
    assert_eq!([first_time_ms, node.storage.ledger.find_block_time_ms()], [None, None]);
    node.storage.history[0].append_commits(&history.commits).unwrap();
    wait_until("the block time is known", || node.storage.ledger.find_block_time_ms() == Some(90));
}

#[test]
fn no_header_of_an_ended_epoch_bounds_the_time_of_the_next_block() {
    for (block_count, expected_ms) in [(100, 0), (101, 100)] {
        let ((history, _), directory) =
            (build_history(0..block_count), tempfile::tempdir().unwrap());
        let mut node = TestNode::open(directory.path(), build_options());
        node.commit(&history.commits);
        assert_eq!(node.storage.ledger.get_last_header_time_ms(), expected_ms);
    }
}

#[test]
fn an_unreadable_header_of_an_old_epoch_does_not_hide_the_block_time() {
    let ((history, _), directory) = (build_history(0..250), tempfile::tempdir().unwrap());
    history.write_to(directory.path(), history.commits.len());
    fs::remove_file(directory.path().join("index/times")).unwrap();
    let offset = read_records(directory.path())[0].extent.offset;
    flip_bit(&get_segment_path(directory.path(), offset.segment), u64::from(offset.byte) + 40);
    let node = TestNode::open(directory.path(), build_options());
    wait_until("the block time is known", || node.storage.ledger.find_block_time_ms() == Some(249));
    node.storage.ledger.get_reader().find_positions(0..1, u64::MAX).unwrap_err();
}

/// The block time of an entry whose header has 50 ms, after a recovery that follows headers with `times_ms`.
fn read_time_after_recovery(times_ms: [u64; 3], is_history_lost: bool) -> u64 {
    let (mut history, _) = build_history(times_ms);
    let recovery = commit_recovery(&mut history.builder);
    let position = recovery.certificate.checkpoint().size;
    history.commits.push(recovery);
    let directory = tempfile::tempdir().unwrap();
    install_join_snapshot(directory.path(), &build_snapshot(&history, 4)).unwrap();
    let mut node = TestNode::open(directory.path(), build_options());
    match is_history_lost {
        true => node.storage.history[0].accept_gap(),
        false => node.storage.history[0].append_commits(&history.commits).unwrap(),
    }
    history.builder.timestamp_ms = 50;
    node.commit(&[history.builder.commit_entries(build_stream(0, 9), &["entry"])]);
    let reader = node.storage.ledger.get_reader();
    wait_until("the time index is complete", || reader.list_block_spans([]).is_ok());
    reader.list_block_spans([position]).unwrap()[0].timestamp_ms
}

#[test]
fn known_issue_a_recovery_after_decreased_headers_lowers_no_block_time() {
    assert_eq!(read_time_after_recovery([10, 20, 90], false), 90);
    expect_failure(read_time_after_recovery([10, 90, 20], false) == 90);
}

#[test]
fn known_issue_the_loss_of_blocks_lowers_no_later_block_time() {
    expect_failure(
        read_time_after_recovery([10, 20, 90], true)
            == read_time_after_recovery([10, 20, 90], false),
    );
}
