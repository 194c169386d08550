//! Files that are deleted, replaced or inaccessible, and the sign of a loss.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::time::UNIX_EPOCH;

use nuvale_storage::{RecordKind, StorageError, StorageOptions};
use tempfile::tempdir;

use crate::crashes::catch_up;
use crate::damage::{find_records, write_long_history};
use crate::harness::*;

fn delete_file(path: &Path) {
    fs::remove_file(path).unwrap();
}

fn replace_with_copy(path: &Path) {
    fs::copy(path, path.with_extension("copy")).unwrap();
    fs::rename(path.with_extension("copy"), path).unwrap();
}

fn delete_segments_from(directory: &Path, first_index: u32) {
    let paths = (first_index..).map(|index| get_segment_path(directory, index));
    paths.take_while(|path| path.exists()).for_each(|path| delete_file(&path));
}

/// Removes the last block and its certificate, which leaves a valid log.
fn truncate_last_block(directory: &Path) {
    let offset = find_records(directory, RecordKind::Block).pop().unwrap().extent.offset;
    let path = get_segment_path(directory, offset.segment);
    fs::File::options().write(true).open(path).unwrap().set_len(offset.byte.into()).unwrap();
}

#[test]
fn appends_are_durable_after_the_last_segment_is_deleted_or_replaced() {
    for apply_fault in [delete_file, replace_with_copy] {
        for later_commit_count in [0, 2] {
            let history = History::with_blocks(3 + later_commit_count);
            let directory = tempdir().unwrap();
            let mut node = TestNode::open(directory.path(), build_options());
            node.commit(&history.commits[..3]);
            apply_fault(&get_segment_path(directory.path(), 0));
            for (index, commit) in history.commits[3..].chunks(1).enumerate() {
                node.commit(commit);
                assert_eq!(find_records(directory.path(), RecordKind::Block).len(), 4 + index);
            }
            drop(node);
            let node = TestNode::open(directory.path(), build_options());
            assert!(!node.storage.has_lost_records);
            history.assert_matches(&node.storage.ledger);
        }
    }
}

#[test]
fn appends_are_durable_after_the_preallocated_segment_is_deleted() {
    let (history, directory) = (History::with_blocks(40), tempdir().unwrap());
    let mut node = TestNode::open(directory.path(), build_options());
    node.commit(&history.commits[..1]);
    let path = get_segment_path(directory.path(), 1);
    wait_until("segment 1 is preallocated", || path.metadata().is_ok_and(|it| it.len() > 4096));
    delete_file(&path);
    catch_up(directory.path(), node, &history);
}

#[test]
fn deleted_last_segment_of_an_idle_node_is_found_and_restored() {
    let (history, directory) = (History::with_blocks(5), tempdir().unwrap());
    let mut node = TestNode::open(directory.path(), enable_scrubber(build_options()));
    node.commit(&history.commits[..3]);
    delete_file(&get_segment_path(directory.path(), 0));
    let ledger = &node.storage.ledger;
    wait_until("the blocks are repaired", || ledger.get_status().repaired_block_total >= 3);
    assert!(ledger.get_status().found_damage_total > 0);
    assert_eq!(find_records(directory.path(), RecordKind::Block).len(), 3);
    catch_up(directory.path(), node, &history);
}

type DirectoryFault = fn(&Path);

/// Each leaves a valid log that lacks durable records. The flag says whether the node had stopped cleanly.
const LOG_TRUNCATIONS: [(bool, DirectoryFault); 4] = [
    (false, |directory| delete_segments_from(directory, 0)),
    (false, |directory| delete_segments_from(directory, 2)),
    (true, |directory| delete_segments_from(directory, 2)),
    (true, truncate_last_block),
];

/// Calls `check` for each of [`LOG_TRUNCATIONS`], with and without a snapshot beyond the log's end.
fn visit_truncated_logs(check: impl Fn(&Path, &History)) {
    let history = History::with_blocks(80);
    for snapshot_interval_bytes in [0, u64::MAX] {
        for (has_stopped_cleanly, truncate_log) in LOG_TRUNCATIONS {
            let directory = tempdir().unwrap();
            let options = StorageOptions { snapshot_interval_bytes, ..build_options() };
            let mut node = TestNode::open(directory.path(), options);
            let end_path = directory.path().join("log.end");
            let end_at_start = fs::read(&end_path).unwrap_or_default();
            node.commit(&history.commits);
            drop(node);
            if !has_stopped_cleanly {
                fs::write(end_path, end_at_start).unwrap();
            }
            truncate_log(directory.path());
            check(directory.path(), &history);
        }
    }
}

#[test]
fn start_leaves_a_durable_sign_of_a_truncated_log() {
    visit_truncated_logs(|directory, history| {
        let node = TestNode::open(directory, build_options());
        assert!(node.storage.has_lost_records);
        assert!(directory.join("damaged/lost-records.txt").exists());
        catch_up(directory, node, history);
    });
}

#[test]
fn a_loss_that_a_start_finds_counts_as_damage_also_after_a_prompt_restart() {
    visit_truncated_logs(|directory, _| {
        let count_damage = || {
            TestNode::open(directory, build_options())
                .storage
                .ledger
                .get_status()
                .found_damage_total
        };
        assert!(count_damage() > 0 && count_damage() > 0);
        let marker = fs::File::open(directory.join("damaged/lost-records.txt")).unwrap();
        marker.set_modified(UNIX_EPOCH).unwrap();
        assert_eq!(count_damage(), 0);
    });
}

#[test]
fn refusal_of_a_truncated_log_is_repeatable_and_changes_no_segment() {
    let check_refusal = |directory: &Path| {
        let read_segments = || -> Vec<_> {
            (0..20).map(|index| fs::read(get_segment_path(directory, index)).ok()).collect()
        };
        let expected_segments = read_segments();
        for _ in 0..2 {
            let options = StorageOptions { refuses_lost_records: true, ..build_options() };
            let result = nuvale_storage::open(directory, build_genesis(), options, drop);
            assert!(matches!(result, Err(StorageError::LostRecords(_))));
        }
        assert!(read_segments() == expected_segments && !directory.join("damaged").exists());
    };
    visit_truncated_logs(|directory, _| check_refusal(directory));
    let directory = tempdir().unwrap();
    History::with_blocks(80).write_to(directory.path(), 0);
    delete_file(&get_segment_path(directory.path(), 1));
    check_refusal(directory.path());
}

#[test]
fn first_start_without_an_end_file_leaves_a_sign_of_lost_segments() {
    let directory = tempdir().unwrap();
    History::with_blocks(80).write_to(directory.path(), 0);
    remove_clean_stop_record(directory.path());
    delete_segments_from(directory.path(), 2);
    drop(TestNode::open(directory.path(), build_options()));
    assert!(directory.path().join("damaged/lost-records.txt").exists());
}

#[test]
fn opening_for_an_export_keeps_a_partial_record_and_records_no_end() {
    let directory = tempdir().unwrap();
    History::with_blocks(5).write_to(directory.path(), 0);
    remove_clean_stop_record(directory.path());
    let end = find_records(directory.path(), RecordKind::Block).pop().unwrap().extent.get_end();
    let path = get_segment_path(directory.path(), end.segment);
    let mut expected_bytes = fs::read(&path).unwrap();
    expected_bytes[end.byte as usize - 1..].fill(0);
    fs::write(&path, &expected_bytes).unwrap();
    let options = StorageOptions { refuses_lost_records: true, ..build_options() };
    drop(TestNode::open(directory.path(), options));
    assert!(fs::read(&path).unwrap() == expected_bytes);
    assert!(!directory.path().join("log.end").exists());
}

/// Each copy is that of a crash, because the node still runs.
#[test]
fn truncation_after_a_crash_is_visible_at_every_record() {
    let (history, running) = (History::with_blocks(8), tempdir().unwrap());
    let options = StorageOptions { segment_bytes: 16 << 10, ..build_options() };
    let export_options = StorageOptions { refuses_lost_records: true, ..options.clone() };
    let open_for_export =
        |path: &Path| nuvale_storage::open(path, build_genesis(), export_options.clone(), drop);
    let mut node = TestNode::open(running.path(), options.clone());
    open_for_export(copy_directory(running.path()).path()).unwrap();
    for commit in history.commits.chunks(1) {
        let start = node.storage.ledger.get_log_end();
        node.commit(commit);
        let crashed = copy_directory(running.path());
        open_for_export(crashed.path()).unwrap();
        for record in read_records(crashed.path()).iter().filter(|it| it.extent.offset >= start) {
            let (offset, end) = (record.extent.offset, record.extent.get_end());
            let page_start = ((end.byte - 1) / 4096 * 4096).max(offset.byte);
            for length in [offset.byte, offset.byte + 15, page_start, end.byte - 1] {
                let directory = copy_directory(crashed.path());
                let path = get_segment_path(directory.path(), offset.segment);
                fs::File::options().write(true).open(path).unwrap().set_len(length.into()).unwrap();
                let result = open_for_export(directory.path()).map(drop);
                assert!(matches!(result, Err(StorageError::LostRecords(_))), "{length}, {offset}");
                if length == offset.byte {
                    TestNode::open(directory.path(), options.clone());
                    assert!(directory.path().join("damaged/lost-records.txt").exists());
                }
            }
        }
    }
    assert!(node.storage.ledger.get_log_end().segment > 0);
}

/// Each copy is that of a crash, because the node still runs. No snapshot covers the lost records.
#[test]
fn zeroed_or_older_last_segment_is_visible_after_a_crash() {
    let (history, running) = (History::with_blocks(6), tempdir().unwrap());
    let options = StorageOptions {
        segment_bytes: 1 << 20,
        snapshot_interval_bytes: u64::MAX,
        ..build_options()
    };
    let export_options = StorageOptions { refuses_lost_records: true, ..options.clone() };
    let open_for_export = |path: &Path| {
        nuvale_storage::open(path, build_genesis(), export_options.clone(), drop).map(drop)
    };
    let mut node = TestNode::open(running.path(), options);
    for commits in history.commits.chunks(3) {
        let older_bytes = fs::read(get_segment_path(running.path(), 0)).unwrap();
        let start = node.storage.ledger.get_log_end();
        node.commit(commits);
        let end = node.storage.ledger.get_log_end();
        wait_until("log.end has the durable end", || {
            let reader = nuvale_storage::LogReader::open(running.path()).unwrap();
            reader.find_recorded_end().unwrap() == Some(end)
        });
        open_for_export(copy_directory(running.path()).path()).unwrap();

        let mut zeroed_bytes = fs::read(get_segment_path(running.path(), 0)).unwrap();
        zeroed_bytes[start.byte as usize..].fill(0);
        for bytes in [zeroed_bytes, older_bytes] {
            let crashed = copy_directory(running.path());
            fs::write(get_segment_path(crashed.path(), 0), bytes).unwrap();
            let result = open_for_export(crashed.path());
            assert!(matches!(result, Err(StorageError::LostRecords(_))), "{result:?}");
        }
    }
}

#[test]
fn log_of_an_earlier_release_needs_no_trailer() {
    let (history, directory) = (History::with_blocks(3), tempdir().unwrap());
    history.write_to(directory.path(), 0);
    let end = read_records(directory.path()).pop().unwrap().extent.get_end();
    let path = get_segment_path(directory.path(), end.segment);
    fs::File::options().write(true).open(path).unwrap().set_len(end.byte.into()).unwrap();
    delete_file(&directory.path().join("log.trailer"));
    for _ in 0..2 {
        history.assert_matches(&TestNode::open(directory.path(), build_options()).storage.ledger);
        assert!(!directory.path().join("damaged").exists());
    }
}

#[test]
fn snapshot_shows_a_truncated_log_although_its_tables_are_lost() {
    let (_, directory) = write_long_history();
    remove_clean_stop_record(directory.path());
    truncate_last_block(directory.path());
    delete_file(&directory.path().join("index/submissions.table"));
    assert!(TestNode::open(directory.path(), build_options()).storage.has_lost_records);
}

#[test]
fn segment_that_cannot_be_inspected_is_not_replaced() {
    let (history, directory) = (History::with_blocks(360), tempdir().unwrap());
    TestNode::open(directory.path(), build_options()).commit(&history.commits[..150]);
    let last_sealed = find_records(directory.path(), RecordKind::Seal).pop().unwrap();
    let options =
        StorageOptions { segment_bytes: 1 << 30, snapshot_interval_bytes: 0, ..build_options() };
    TestNode::open(directory.path(), options).commit(&history.commits[150..]);
    // A link to itself makes `stat` and `open` fail with ELOOP.
    let path = get_segment_path(directory.path(), last_sealed.extent.offset.segment);
    delete_file(&path);
    symlink(&path, &path).unwrap();
    let result = nuvale_storage::open(directory.path(), build_genesis(), build_options(), drop);
    assert!(path.is_symlink(), "the start has replaced the segment");
    assert!(matches!(result, Err(StorageError::Io { path: actual, .. }) if actual == path));
}

#[test]
fn directory_stays_locked_after_its_lock_file_is_deleted() {
    let directory = tempdir().unwrap();
    let _node = TestNode::open(directory.path(), build_options());
    delete_file(&directory.path().join("lock"));
    let result = nuvale_storage::open(directory.path(), build_genesis(), build_options(), drop);
    assert!(matches!(result, Err(StorageError::Locked(_))));
}

#[test]
fn damaged_header_of_the_only_segment_loses_no_record() {
    let (history, original) = (History::with_blocks(3), tempdir().unwrap());
    TestNode::open(original.path(), StorageOptions::default()).commit(&history.commits);
    for byte in (0..60).step_by(3).map(Some).chain([None]) {
        let directory = copy_directory(original.path());
        let path = get_segment_path(directory.path(), 0);
        match byte {
            // A backup has only the segment.
            Some(byte) => {
                remove_clean_stop_record(directory.path());
                flip_bit(&path, byte);
            }
            None => overwrite_bytes(&path, 0, &[0; 60]),
        }
        let node = TestNode::open(directory.path(), build_options());
        assert!(node.get_missing(&history).is_empty(), "byte is {byte:?}");
        catch_up(directory.path(), node, &history);
    }
}
