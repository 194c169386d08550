//! Restart after a clean stop, a crash and a full disk.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use nuvale_execution::{CommittedState, LogRecord, Recovered, Replay};
use nuvale_storage::{LogItem, LogOffset, LogReader, StorageError, StorageOptions};
use nuvale_types::{Signature, VoteProof};
use tempfile::tempdir;

use crate::harness::*;

fn replay_records(records: impl IntoIterator<Item = LogRecord>) -> Recovered {
    let mut replay = Replay::new(CommittedState::new(build_genesis()));
    for record in records {
        replay.push_record(record).unwrap();
    }
    replay.finish()
}

fn assert_recovered_eq(actual: &Recovered, expected: &Recovered) {
    assert_eq!(actual.state.encode(), expected.state.encode());
    assert_eq!(actual.recent_blocks, expected.recent_blocks);
    assert_eq!(actual.uncommitted_blocks, expected.uncommitted_blocks);
    assert_eq!(actual.last_votes, expected.last_votes);
}

/// Opens `directory`, appends what it lacks of `history`, and checks the result after a restart.
pub fn catch_up(directory: &Path, mut node: TestNode, history: &History) {
    let missing = node.get_missing(history);
    if !missing.is_empty() {
        node.commit(missing);
    }
    history.assert_matches(&node.storage.ledger);
    drop(node);
    let node = TestNode::open(directory, build_options());
    assert!(!node.storage.has_lost_records);
    history.assert_matches(&node.storage.ledger);
    read_records(directory);
}

#[test]
fn snapshot_restores_forks_uncommitted_blocks_and_the_last_vote() {
    let mut history = History::with_blocks(0);
    let headers = History::with_blocks(1).iter_blocks().map(|block| block.block.header).collect();
    let vote = VoteProof { headers, proposal_signature: Signature([1; 64]), justification: None };
    let mut records = vec![LogRecord::LastVote(Arc::new(vote))];
    for round in 0..30 {
        let mut fork = history.clone();
        fork.add_entries(build_stream(0, 7), &["discarded"]);
        records.push(LogRecord::Block(fork.iter_blocks().last().unwrap().clone()));
        history.add_blocks(10);
        records.extend(history.commits[10 * round..].iter().flat_map(build_records));
    }
    let mut extended = history.clone();
    extended.add_blocks(1);
    records.push(LogRecord::Block(extended.iter_blocks().last().unwrap().clone()));

    let directory = tempdir().unwrap();
    let options = StorageOptions { snapshot_interval_bytes: 0, ..build_options() };
    TestNode::open(directory.path(), options.clone()).append(records.clone()).unwrap();
    let expected = replay_records(records);
    assert_recovered_eq(
        &TestNode::open(directory.path(), options.clone()).storage.recovered,
        &expected,
    );

    // The first segment, with the vote, is older than anything that the snapshot replays.
    let first_segment = fs::read(get_segment_path(directory.path(), 0)).unwrap();
    fs::remove_file(get_segment_path(directory.path(), 0)).unwrap();
    let mut node = TestNode::open(directory.path(), options);
    assert!(!node.storage.has_lost_records);
    assert_recovered_eq(&node.storage.recovered, &expected);
    fs::write(get_segment_path(directory.path(), 0), first_segment).unwrap();
    node.storage.ledger_writer.apply_commit(extended.commits.last().unwrap()).unwrap();
    extended.assert_matches(&node.storage.ledger);
}

#[test]
fn snapshot_keeps_a_commit_whose_certificate_was_never_logged() {
    let history = History::with_blocks(1);
    let directory = tempdir().unwrap();
    let mut node = TestNode::open(
        directory.path(),
        StorageOptions { snapshot_interval_bytes: 0, ..build_options() },
    );
    node.append(history.iter_blocks().cloned().map(LogRecord::Block).collect()).unwrap();
    node.storage.ledger_writer.apply_commit(&history.commits[0]).unwrap();
    drop(node);
    history.assert_matches(&TestNode::open(directory.path(), build_options()).storage.ledger);
}

/// The contents of `log.end` while it recorded `offset`.
struct EndFile {
    offset: LogOffset,
    bytes: Vec<u8>,
}

/// Waits until `log.end` records the current end of the log.
fn capture_end_file(directory: &Path, node: &TestNode) -> EndFile {
    let offset = node.storage.ledger.get_log_end();
    wait_until("log.end has the durable end", || {
        LogReader::open(directory).unwrap().find_recorded_end().unwrap() == Some(offset)
    });
    EndFile { offset, bytes: fs::read(directory.join("log.end")).unwrap() }
}

/// A crash leaves the `log.end` of an earlier write. `None` deletes the file.
fn restore_end_file(directory: &Path, end_file: Option<&EndFile>) {
    match end_file {
        Some(end_file) => fs::write(directory.join("log.end"), &end_file.bytes).unwrap(),
        None => remove_clean_stop_record(directory),
    }
}

/// Commits `history` in writes of `commits_per_write`. Returns `log.end` as it was before each write.
fn commit_and_capture_end_files(
    directory: &Path,
    mut node: TestNode,
    history: &History,
    commits_per_write: usize,
) -> Vec<EndFile> {
    let capture_and_commit = |commits| {
        let end_file = capture_end_file(directory, &node);
        node.commit(commits);
        end_file
    };
    history.commits.chunks(commits_per_write).map(capture_and_commit).collect()
}

/// Leaves the log of `directory` as it was when it ended at `end`, with zeros after that.
fn cut_log(directory: &Path, end: LogOffset) {
    for index in end.segment.. {
        let Ok(mut bytes) = fs::read(get_segment_path(directory, index)) else { return };
        let kept_bytes = if index == end.segment { end.byte } else { LogOffset::START.byte };
        bytes[kept_bytes as usize..].fill(0);
        fs::write(get_segment_path(directory, index), bytes).unwrap();
    }
}

#[test]
fn crash_before_or_within_any_record_recovers_the_records_before_it() {
    let mut history = History::with_blocks(4);
    history.end_epoch();
    history.add_blocks(3);
    let original = tempdir().unwrap();
    let node =
        TestNode::open(original.path(), StorageOptions { segment_bytes: 8192, ..build_options() });
    let end_files = commit_and_capture_end_files(original.path(), node, &history, 1);

    let records = read_records(original.path());
    assert!(records.last().unwrap().extent.offset.segment > 0);
    for (index, record) in records.iter().enumerate() {
        let offset = record.extent.offset;
        let expected =
            replay_records(records[..index].iter().filter_map(|record| record.decode().unwrap()));
        let newest_end_file = end_files.iter().rfind(|it| it.offset <= offset).unwrap();
        let cases = [None, end_files.first(), Some(newest_end_file)]
            .into_iter()
            .flat_map(|end_file| [0, 9, record.extent.length / 2].map(|length| (end_file, length)));
        for (end_file, written_bytes) in cases {
            let directory = copy_directory(original.path());
            restore_end_file(directory.path(), end_file);
            cut_log(directory.path(), LogOffset { byte: offset.byte + written_bytes, ..offset });
            let is_torn = matches!(scan_log(directory.path()).last(), Some(LogItem::TornTail(_)));
            assert_eq!(is_torn, written_bytes > 0);
            let node = TestNode::open(directory.path(), build_options());
            assert!(!node.storage.has_lost_records);
            assert_recovered_eq(&node.storage.recovered, &expected);
            catch_up(directory.path(), node, &history);
        }
    }
}

#[test]
fn valid_records_after_a_hole_in_the_last_write_never_reappear() {
    let history = History::with_blocks(8);
    let original = tempdir().unwrap();
    let node = TestNode::open(original.path(), build_options());
    let end_files = commit_and_capture_end_files(original.path(), node, &history, 4);
    for end_file in end_files.iter().map(Some).chain([None]) {
        let directory = copy_directory(original.path());
        restore_end_file(directory.path(), end_file);
        let hole = read_records(directory.path())[8].extent.offset;
        overwrite_bytes(&get_segment_path(directory.path(), 0), hole.byte.into(), &[0; 512]);
        assert!(
            matches!(scan_log(directory.path())[8..], [LogItem::TornTail(offset)] if offset == hole)
        );

        let mut node = TestNode::open(directory.path(), build_options());
        assert!(!node.storage.has_lost_records);
        assert_eq!(node.get_missing(&history).len(), 4);
        // The same block again ends exactly where the discarded records started.
        node.commit(&history.commits[4..5]);
        assert_eq!(read_records(directory.path()).len(), 10);
    }
}

#[test]
fn crash_while_writing_a_snapshot_or_index_pages_uses_the_previous_snapshot() {
    let history = History::with_blocks(120);
    let directory = tempdir().unwrap();
    history.write_to(directory.path(), 60);
    fs::write(directory.path().join("index/snapshot.tmp"), b"partial").unwrap();
    let table = directory.path().join("index/tree-00.table");
    overwrite_bytes(&table, table.metadata().unwrap().len(), &[0xff; 5000]);
    let node = TestNode::open(directory.path(), build_options());
    assert!(!node.storage.has_lost_records);
    history.assert_matches(&node.storage.ledger);
}

const FULL_DISK_VARIABLE: &str = "NUVALE_TEST_FULL_DIRECTORY";

/// Runs again in a child process whose file size limit makes writes fail, as on a full disk.
#[test]
fn failed_write_is_reported_and_loses_no_durable_record() {
    let history = History::with_blocks(150);
    if let Some(directory) = std::env::var_os(FULL_DISK_VARIABLE) {
        return append_until_full(Path::new(&directory), &history);
    }
    let directory = tempdir().unwrap();
    let output = Command::new("sh")
        .args(["-c", r#"trap '' XFSZ; ulimit -f 200; exec "$@""#, "sh"])
        .arg(std::env::current_exe().unwrap())
        .arg("failed_write_is_reported")
        .env(FULL_DISK_VARIABLE, directory.path())
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let durable_count: usize =
        fs::read_to_string(directory.path().join("count")).unwrap().parse().unwrap();
    let node = TestNode::open(directory.path(), build_options());
    assert!(!node.storage.has_lost_records);
    assert!(
        durable_count > 0
            && node.get_missing(&history).len() <= history.commits.len() - durable_count
    );
    catch_up(directory.path(), node, &history);
}

fn append_until_full(directory: &Path, history: &History) {
    let mut node = TestNode::open(directory, StorageOptions::default());
    let mut results =
        history.commits.iter().map(|commit| node.append(build_records(commit))).enumerate();
    let (durable_count, result) = results.find(|(_, result)| result.is_err()).unwrap();
    assert!(matches!(result, Err(StorageError::Io { operation: "write", .. })));
    node.storage.log.append(build_records(&history.commits[0]));
    assert!(node.durable_counts.recv().is_err(), "R5: nothing is written after a failure");
    fs::write(directory.join("count"), durable_count.to_string()).unwrap();
}
