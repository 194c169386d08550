//! A directory that starts from a snapshot, and whose history is filled afterward (J3, J4).

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use nuvale_execution::fixtures::Branch;
use nuvale_execution::{Commit, CommittedState, JoinSnapshot};
use nuvale_storage::{
    ArchiveFault, ArchiveOptions, Ledger, LogOffset, LogReader, RecordKind, StorageError,
    StorageOptions, install_join_snapshot,
};
use nuvale_test_support::expect_failure;
use nuvale_types::fixtures::{build_certificate, sign_configuration_record};
use nuvale_types::merkle::{SubtreeSource, prove_consistency, prove_inclusion};
use nuvale_types::{ControlRecord, Digest, MemberId, Position};
use tempfile::tempdir;

use crate::harness::*;

const FIRST_SEGMENTS: [&str; 2] = ["log/0000000000.segment", "log/joined-0000000000.segment"];

/// Three epochs, which end after 41 and 302 commits. Stream 7 has entries only in the first.
fn build_history() -> History {
    let mut history = History::with_blocks(39);
    history.add_entries(build_stream(0, 7), &["first", "last"]);
    history.end_epoch();
    history.add_blocks(260);
    history.end_epoch();
    history.add_blocks(20);
    history
}

/// Joins after `commit_count` commits, and commits the others.
fn join(
    history: &History,
    commit_count: usize,
    directory: &Path,
    options: StorageOptions,
) -> TestNode {
    join_and_commit(history, commit_count..history.commits.len(), directory, options)
}

pub fn build_snapshot(history: &History, commit_count: usize) -> JoinSnapshot {
    let mut state = CommittedState::new(build_genesis());
    history.commits[..commit_count].iter().for_each(|commit| state.apply_commit(commit));
    let chain: Vec<_> =
        history.iter_blocks().take(commit_count).map(|it| it.block.clone()).collect();
    JoinSnapshot::new(state, &chain).unwrap()
}

/// Joins before the commits at `indexes`, and commits those.
fn join_and_commit(
    history: &History,
    indexes: Range<usize>,
    directory: &Path,
    options: StorageOptions,
) -> TestNode {
    let commit_count = indexes.start;
    let (snapshot, after) = (build_snapshot(history, commit_count), &history.commits[indexes]);
    let id = snapshot.state().compute_snapshot_id();
    install_join_snapshot(directory, &snapshot).unwrap();

    let mut node = TestNode::open(directory, options);
    let recovered = &node.storage.recovered;
    assert_eq!(recovered.state.compute_snapshot_id(), id);
    assert!(recovered.list_committed_blocks().len() as u64 >= id.height.0.min(191));
    after.chunks(3).for_each(|commits| node.commit(commits));
    node
}

fn fill_history(node: &mut TestNode, history: &History, commit_count: usize) {
    let status = node.storage.ledger.find_history_status().unwrap();
    let size = status.snapshot_size - status.missing_entry_count;
    let start = history.commits.partition_point(|it| it.certificate.checkpoint().size <= size);
    for commits in history.commits[start..commit_count].chunks(5) {
        node.storage.history[0].append_commits(commits).unwrap();
    }
}

/// Asserts that `actual` is a refusal if `is_missing`, and otherwise a prefix of `expected` that is
/// empty only if that is.
#[track_caller]
fn assert_answer<T: PartialEq + Debug>(
    [actual, expected]: [Result<Vec<T>, StorageError>; 2],
    is_missing: bool,
) {
    if is_missing {
        return assert!(matches!(actual, Err(StorageError::MissingHistory)), "{actual:?}");
    }
    let (actual, expected) = (actual.unwrap(), expected.unwrap());
    assert!(expected.starts_with(&actual) && actual.is_empty() == expected.is_empty());
}

/// `gaps` has the indexes of the commits that `joined` lacks before each of its snapshots.
fn compare_reads(history: &History, joined: &Ledger, complete: &Ledger, gaps: &[Range<usize>]) {
    let status = joined.find_history_status().unwrap();
    let get_size = |count: usize| history.commits[count - 1].certificate.checkpoint().size;
    let gaps: Vec<_> = gaps.iter().map(|gap| get_size(gap.start)..get_size(gap.end)).collect();
    let missing: BTreeSet<_> = gaps.iter().cloned().flatten().collect();
    assert_eq!(status.missing_entry_count, missing.len() as u64);
    assert_eq!(status.is_complete, missing.is_empty());
    let (readers, size) = ([joined, complete].map(Ledger::get_reader), history.leaves.len() as u64);
    wait_until("the time index has the history", || {
        !status.is_complete || readers.iter().all(|it| it.list_block_spans([]).is_ok())
    });
    // The last block is no anchor yet.
    let dated_size = get_size(history.commits.len() - 1);
    let near_snapshot =
        gaps.iter().flat_map(|gap| gap.end.saturating_sub(130)..size.min(gap.end + 130));
    for position in (0..size).step_by(37).chain(near_snapshot) {
        let leaves = readers.map(|it| it.read_leaves(position..size, 2000, |_, _| true));
        assert_answer(leaves, missing.contains(&position));
        let spans = readers.map(|it| it.list_block_spans(position..dated_size));
        assert_answer(spans, !status.is_complete);
        if status.is_complete || position >= status.snapshot_size {
            let groups = readers.map(|it| it.certify_first_entries(&[Position(position)]).unwrap());
            assert_eq!(groups[0].certificate, groups[1].certificate);
        }
        let proofs = readers.map(|reader| {
            [
                prove_inclusion(&reader, position, size),
                prove_consistency(&reader, position, size),
                reader.get_range_hashes(0..position),
            ]
        });
        for (actual, expected) in proofs[0].iter().zip(&proofs[1]) {
            match actual {
                Err(StorageError::MissingHistory) => {
                    assert!(position < status.snapshot_size && !missing.is_empty())
                }
                _ => assert_eq!(actual.as_ref().unwrap(), expected.as_ref().unwrap()),
            }
        }
    }
    for stream in [build_stream(0, 7), build_stream(0, 8), build_stream(2, 1)] {
        let entries = history.get_stream_entries(stream);
        let sequences = (0..=entries.len()).map(|index| (Some(index as u64), entries.get(index)));
        for (from, first) in sequences.chain([(None, entries.last())]) {
            let pages = readers.map(|reader| reader.read_stream(stream, from, 7, usize::MAX, size));
            assert_answer(pages, first.is_some_and(|(position, _)| missing.contains(&position.0)));
        }
    }
    let answers = readers.map(|it| it.answer_challenge(Digest::ZERO, size).map(|it| vec![it]));
    assert_answer(answers, !status.is_complete);
    assert_eq!(joined.list_streams(MemberId(0)), complete.list_streams(MemberId(0)));
    for header in history.iter_blocks().map(|block| block.block.header) {
        let pages = [joined, complete].map(|it| it.read_blocks(header.epoch, header.height, 0));
        let is_missing = missing.contains(&(header.checkpoint.size - 1));
        assert_answer(pages.map(|page| page.map(|page| vec![page])), is_missing);
    }
}

#[test]
fn a_joined_ledger_refuses_exactly_the_reads_of_missing_history() {
    let (history, reference_directory) = (build_history(), tempdir().unwrap());
    let mut reference = TestNode::open(reference_directory.path(), build_options());
    reference.commit(&history.commits);
    // Within the first epoch, at the start of an epoch, and above the recent blocks of one.
    for commit_count in [17, 41, 290] {
        let directory = tempdir().unwrap();
        TestNode::open(directory.path(), build_options()).commit(&history.commits[..2]);
        let mut node = join(&history, commit_count, directory.path(), build_options());
        for filled_count in [2, commit_count - 1, commit_count + 2] {
            fill_history(&mut node, &history, filled_count);
            drop(node);
            node = TestNode::open(directory.path(), build_options());
            let status = node.storage.ledger.find_history_status().unwrap();
            assert_eq!(status.is_complete, filled_count >= commit_count);
            let gap = filled_count..commit_count;
            compare_reads(&history, &node.storage.ledger, &reference.storage.ledger, &[gap]);
        }
        history.assert_matches(&node.storage.ledger);
    }
}

#[test]
fn a_directory_joins_repeatedly_and_keeps_every_part() {
    let (history, reference_directory) = (build_history(), tempdir().unwrap());
    let mut reference = TestNode::open(reference_directory.path(), build_options());
    reference.commit(&history.commits);
    let (directory, restored) = (tempdir().unwrap(), tempdir().unwrap());
    TestNode::open(directory.path(), build_options()).commit(&history.commits[..2]);
    // The second joined part starts an epoch, and is empty.
    for indexes in [17..30, 41..41, 100..200, 310..history.commits.len()] {
        drop(join_and_commit(&history, indexes, directory.path(), build_options()));
    }
    let mut gaps = [2..17, 30..41, 41..100, 200..310];
    for part_index in [2, 0, 3, 1] {
        assert!(matches!(LogReader::open_all(directory.path()), Err(StorageError::MissingHistory)));
        let mut node = TestNode::open(directory.path(), build_options());
        let (gap, writer) = (&mut gaps[part_index], &mut node.storage.history[part_index]);
        writer.append_commits(&history.commits[gap.start..gap.end + 2]).unwrap();
        writer.seal().unwrap();
        gap.start = gap.end;
        compare_reads(&history, &node.storage.ledger, &reference.storage.ledger, &gaps);
    }

    // The segments alone restore it.
    let log_path = restored.path().join("log");
    fs::rename(directory.path().join("log"), &log_path).unwrap();
    for name in ["join.snapshot", "join000002.snapshot", "join000004.snapshot"] {
        fs::remove_file(log_path.join(name)).unwrap();
    }
    assert_eq!(LogReader::open_all(restored.path()).unwrap().len(), 5);
    history.assert_matches(&TestNode::open(restored.path(), build_options()).storage.ledger);
}

#[test]
fn an_archived_copy_has_the_part_of_every_join() {
    let (history, directory, archive) = (build_history(), tempdir().unwrap(), tempdir().unwrap());
    let (url, options) = build_archive_options(archive.path());
    drop(join_and_commit(&history, 10..20, directory.path(), options.clone()));
    let mut node = join(&history, 30, directory.path(), options);
    for (part_index, gap) in [0..10, 20..30].into_iter().enumerate() {
        node.storage.history[part_index].append_commits(&history.commits[gap]).unwrap();
        node.storage.history[part_index].seal().unwrap();
    }
    wait_until("the archive has one copy with three parts", || {
        let copies = LogReader::open_archived_copies(&url).unwrap_or_default();
        copies.iter().map(|(_, parts)| parts.len()).eq([3])
    });
    history.assert_matches(&node.storage.ledger);
}

#[test]
fn inserted_parts_are_read_and_archived_in_the_order_of_their_blocks() {
    let (history, directory, archive) = (build_history(), tempdir().unwrap(), tempdir().unwrap());
    let (url, options) = build_archive_options(archive.path());
    drop(join_and_commit(&history, 60..70, directory.path(), options.clone()));
    drop(join(&history, 100, directory.path(), options.clone()));
    for (part_index, commit_count) in [(1, 80), (0, 50), (0, 9)] {
        let node = TestNode::open(directory.path(), options.clone());
        let snapshot = build_snapshot(&history, commit_count);
        node.storage.history[part_index].insert_part(directory.path(), &snapshot).unwrap();
    }
    let mut node = TestNode::open(directory.path(), options);
    for (part_index, gap) in [(4, 80..100), (2, 50..60), (1, 9..50), (3, 70..80), (0, 0..9)] {
        node.storage.history[part_index].append_commits(&history.commits[gap]).unwrap();
        node.storage.history[part_index].seal().unwrap();
    }
    wait_until("the archive has one copy with six parts", || {
        let copies = LogReader::open_archived_copies(&url).unwrap_or_default();
        copies.iter().map(|(_, parts)| parts.len()).eq([6])
    });
    history.assert_matches(&node.storage.ledger);
    assert_eq!(LogReader::open_all(directory.path()).unwrap().len(), 6);
}

#[test]
fn a_new_part_moves_nothing_to_an_unmounted_archive() {
    let (history, directory, root) =
        (History::with_blocks(600), tempdir().unwrap(), tempdir().unwrap());
    let [mount_point, unmounted] = ["archive", "unmounted"].map(|name| root.path().join(name));
    let (_, options) = build_archive_options(&mount_point);
    let get_status = |node: &TestNode| node.storage.ledger.get_status().archive.unwrap();
    let mut retaining_options = options.clone();
    retaining_options.archive.as_mut().unwrap().max_local_bytes = 1 << 30;
    let node = join_and_commit(&history, 10..300, directory.path(), retaining_options);
    wait_until("a segment is archived", || get_status(&node).archived_bytes > 0);
    drop(node);

    fs::rename(&mount_point, &unmounted).unwrap();
    let node = join(&history, 310, directory.path(), options);
    wait_until("several rounds fail", || {
        get_status(&node).get_error_total(ArchiveFault::Foreign) > 10
    });
    assert!(!mount_point.exists());
    fs::rename(&unmounted, &mount_point).unwrap();
    let segment_path = directory.path().join("log/joined000002-0000000000.segment");
    wait_until("the new part is evicted", || !segment_path.exists());
}

/// Also returns the archive's URL. Every sealed segment is evicted.
fn build_archive_options(archive_directory: &Path) -> (String, StorageOptions) {
    let archive = crate::archive::create_archive(archive_directory, "node-0");
    let url = archive.url.clone();
    let archive = Some(ArchiveOptions { max_local_bytes: 0, ..archive });
    (url, StorageOptions { archive, segment_bytes: 16 << 10, ..build_options() })
}

#[test]
fn both_stores_rebuild_their_indexes_and_are_repaired() {
    let (history, directory) = (build_history(), tempdir().unwrap());
    let options = StorageOptions { snapshot_interval_bytes: 0, ..build_options() };
    fill_history(&mut join(&history, 100, directory.path(), options.clone()), &history, 100);
    fs::remove_dir_all(directory.path().join("index")).unwrap();
    history.assert_matches(&TestNode::open(directory.path(), options.clone()).storage.ledger);

    let node = TestNode::open(directory.path(), enable_scrubber(options));
    let get_status = || node.storage.ledger.get_status();
    for name in ["index/tree-00.table", "index/joined/tree-00.table"] {
        flip_bit(&directory.path().join(name), 5000);
    }
    wait_until("both pages are rebuilt", || get_status().rebuilt_page_total >= 2);
    // Each part starts with a block.
    FIRST_SEGMENTS.iter().for_each(|name| flip_bit(&directory.path().join(name), 200));
    wait_until("both blocks are found damaged", || get_status().damaged_block_count == 2);
    assert_eq!(node.repair_from(&history), 2);
    history.assert_matches(&node.storage.ledger);
}

#[test]
fn the_snapshot_needs_one_intact_copy_and_an_unfinished_installation_changes_nothing() {
    let (history, directory) = (build_history(), tempdir().unwrap());
    fs::write(directory.path().join("join.tmp"), "torn").unwrap();
    assert!(TestNode::open(directory.path(), build_options()).storage.history.is_empty());

    drop(join(&history, 100, directory.path(), build_options()));
    let copies = ["join.snapshot", "log/join.snapshot"].map(|name| directory.path().join(name));
    for copy in &copies {
        flip_bit(copy, 100);
        let node = TestNode::open(directory.path(), build_options());
        assert_eq!(node.get_size(), history.leaves.len() as u64);
    }
    copies.iter().for_each(|copy| flip_bit(copy, 100));
    let result = nuvale_storage::open(directory.path(), build_genesis(), build_options(), drop);
    assert!(matches!(result, Err(StorageError::UnusableJoinSnapshot(_))));
}

#[test]
fn the_scrubber_restores_both_copies_of_the_snapshot() {
    let (history, directory) = (History::with_blocks(12), tempdir().unwrap());
    let _node = join(&history, 10, directory.path(), enable_scrubber(build_options()));
    let copies = ["join.snapshot", "log/join.snapshot"].map(|name| directory.path().join(name));
    let expected = fs::read(&copies[0]).unwrap();
    flip_bit(&copies[0], 100);
    fs::remove_file(&copies[1]).unwrap();
    wait_until("both copies are intact", || {
        copies.iter().all(|copy| fs::read(copy).is_ok_and(|bytes| bytes == expected))
    });
}

#[test]
fn a_lost_snapshot_is_derived_from_the_complete_history() {
    let history = build_history();
    for commit_count in [17, 41, 290] {
        let directory = tempdir().unwrap();
        let mut node = join(&history, commit_count, directory.path(), build_options());
        fill_history(&mut node, &history, commit_count + 1);
        drop(node);
        let copies = ["join.snapshot", "log/join.snapshot"].map(|name| directory.path().join(name));
        let expected = fs::read(&copies[0]).unwrap();
        copies.iter().for_each(|copy| fs::remove_file(copy).unwrap());
        history.assert_matches(&TestNode::open(directory.path(), build_options()).storage.ledger);
        assert_eq!(fs::read(&copies[1]).unwrap(), expected);
    }
}

#[test]
fn a_copy_of_the_log_directory_restores_both_parts() {
    let (history, directory, restored) = (build_history(), tempdir().unwrap(), tempdir().unwrap());
    fill_history(&mut join(&history, 100, directory.path(), build_options()), &history, 100);
    fs::rename(directory.path().join("log"), restored.path().join("log")).unwrap();
    let parts = LogReader::open_all(restored.path()).unwrap();
    let log_bytes: u64 = parts
        .iter()
        .map(|part| part.get_total_bytes().unwrap() - u64::from(LogOffset::START.byte))
        .sum();
    let options = build_options();
    history.assert_matches(&TestNode::open(restored.path(), options.clone()).storage.ledger);
    let progress = options.replay_progress;
    assert_eq!((progress.get_total_bytes(), progress.get_ratio()), (log_bytes, 1.0));
}

#[test]
fn a_history_that_has_overtaken_the_joined_part_replaces_it() {
    let (history, mut longer) = (build_history(), build_history());
    longer.add_blocks(5);
    let joined_count = history.commits.len();
    for commit_count in [150, joined_count, joined_count + 1] {
        let (directory, hidden) = (tempdir().unwrap(), tempdir().unwrap());
        drop(join(&history, 100, directory.path(), build_options()));
        // Like version 0.1.0, this extends the first part and ignores the joined one.
        TestNode::open(hidden.path(), build_options()).commit(&longer.commits[..commit_count]);
        for entry in fs::read_dir(hidden.path().join("log")).unwrap().map(Result::unwrap) {
            fs::rename(entry.path(), directory.path().join("log").join(entry.file_name())).unwrap();
        }
        let mut node = TestNode::open(directory.path(), build_options());
        let missing = node.get_missing(&longer);
        assert_eq!(missing.len(), longer.commits.len() - commit_count.max(joined_count));
        assert_eq!(node.storage.history.is_empty(), commit_count > joined_count);
        node.commit(missing);
        drop(node);
        longer.assert_matches(&TestNode::open(directory.path(), build_options()).storage.ledger);
    }
}

/// Opens a directory that has joined `joined` at its end, and whose first part has `first_part`.
fn open_with_first_part(joined: &History, first_part: &History, directory: &Path) -> TestNode {
    TestNode::open(directory, build_options()).commit(&first_part.commits);
    install_join_snapshot(directory, &build_snapshot(joined, joined.commits.len())).unwrap();
    TestNode::open(directory, build_options())
}

#[test]
fn a_history_of_another_branch_contradicts_its_target_at_any_length() {
    let mut joined = History::with_blocks(5);
    let mut other = joined.clone();
    joined.add_entries(build_stream(0, 7), &["a", "b", "c"]);
    joined.add_empty_blocks(1);
    let contradicts_target = |first_part: &History| {
        let directory = tempdir().unwrap();
        let node = open_with_first_part(&joined, first_part, directory.path());
        // A first part that reaches the snapshot replaces an empty joined part.
        node.storage.history.first().is_some_and(|part| part.contradicts_target())
    };
    assert!(!contradicts_target(&other) && !contradicts_target(&joined));
    other.add_entries(build_stream(0, 7), &["d", "e", "f"]);
    for _ in 0..2 {
        assert!(contradicts_target(&other));
        other.add_empty_blocks(1);
    }
}

#[test]
fn a_longer_history_of_a_dropped_epoch_does_not_replace_the_joined_part() {
    let [joined, dropped] = [(5, 3), (6, 10)].map(|(first_count, second_count)| {
        let mut history = History::with_blocks(first_count);
        history.end_epoch();
        history.add_blocks(second_count);
        history
    });
    let directory = tempdir().unwrap();
    let node = open_with_first_part(&joined, &dropped, directory.path());
    assert_eq!(node.storage.recovered.state.tip(), joined.builder.state.tip());
}

#[test]
fn the_history_is_archived_while_it_is_fetched() {
    let (history, directory, archive) = (build_history(), tempdir().unwrap(), tempdir().unwrap());
    let (url, options) = build_archive_options(archive.path());
    let mut node = join(&history, 290, directory.path(), options.clone());
    fill_history(&mut node, &history, 280);
    for name in FIRST_SEGMENTS {
        wait_until("the first segment is evicted", || !directory.path().join(name).exists());
    }
    assert!(matches!(LogReader::open_all(directory.path()), Err(StorageError::MissingHistory)));
    let count_archived_logs = || LogReader::open_archived_copies(&url).map(|it| it[0].1.len());
    assert!(matches!(count_archived_logs(), Err(StorageError::MissingArchivedHistory(_))));
    let mut names = fs::read_dir(archive.path())
        .unwrap()
        .map(|it| it.unwrap().file_name().into_string().unwrap());
    let first_name =
        names.find(|name| name.starts_with("node-0-") && !name.contains("joined")).unwrap();
    let first_url = format!("{url}/{first_name}");
    assert_eq!(LogReader::open_archive(&first_url).unwrap().len(), 1);
    // After a wipe, the node also has a prefix of its earlier disk, and the first part is a copy by itself.
    let (node_name, _) = first_name.rsplit_once('-').unwrap();
    let earlier_prefix = archive.path().join(format!("{node_name}-{:016x}", 0));
    fs::create_dir(&earlier_prefix).unwrap();
    assert_eq!(LogReader::open_archived_copies(&first_url).unwrap()[0].1.len(), 1);
    fs::remove_dir(earlier_prefix).unwrap();

    fill_history(&mut node, &history, 290);
    for _ in 0..2 {
        node.storage.history[0].seal().unwrap();
        wait_until("the archive has the whole history", || matches!(count_archived_logs(), Ok(2)));
        drop(node);
        node = TestNode::open(directory.path(), options.clone());
        history.assert_matches(&node.storage.ledger);
    }
    let records = read_records(directory.path());
    assert_eq!(records.iter().filter(|record| record.kind == RecordKind::Padding).count(), 1);
    assert_eq!(LogReader::open_all(directory.path()).unwrap().len(), 2);
}

#[test]
fn the_history_may_end_an_epoch_at_another_block_than_the_snapshot() {
    let genesis = build_genesis();
    let record = sign_configuration_record(&genesis, genesis.configuration().clone());
    let branch = (Branch::new(genesis.clone()).add_entries(&["entry"]))
        .add_control_record(ControlRecord::Configuration(record.into()))
        .add_entries(&["skipped"]);
    let commits = [2, 3].map(|block_count| {
        let header = branch.blocks[block_count - 1].full_block.block.header;
        let certificate = build_certificate(&genesis, header, 4).verify(&genesis).unwrap();
        Commit { blocks: branch.blocks[..block_count].to_vec(), certificate }
    });
    for (attested, fetched) in [(0, 1), (1, 0)] {
        let (mut state, directory) = (branch.state.clone(), tempdir().unwrap());
        state.apply_commit(&commits[attested]);
        install_join_snapshot(directory.path(), &JoinSnapshot::new(state.clone(), &[]).unwrap())
            .unwrap();
        let mut node = TestNode::open(directory.path(), build_options());
        node.storage.history[0].append_commits(&commits[fetched..=fetched]).unwrap();
        // The first anchor of the next epoch dates the last blocks.
        let mut builder = nuvale_execution::fixtures::ChainBuilder { state, timestamp_ms: 0 };
        node.commit(&[(); 2].map(|()| builder.commit_batches(Vec::new())));
        let find_positions = || node.storage.ledger.get_reader().find_positions(0..u64::MAX, 2);
        wait_until("the time index is complete", || find_positions().is_ok());
        assert!(find_positions().unwrap().into_iter().flatten().eq(0..2));
    }
}

#[test]
fn a_joined_part_evicts_nothing_to_an_outdated_copy_of_the_archive() {
    let (mut history, directory, archive) =
        (build_history(), tempdir().unwrap(), tempdir().unwrap());
    let (_, options) = build_archive_options(archive.path());
    let options = StorageOptions { segment_bytes: 8 << 10, ..options };
    let get_status = |node: &TestNode| node.storage.ledger.get_status().archive.unwrap();
    let mut node = TestNode::open(directory.path(), options.clone());
    let list_paths = || fs::read_dir(archive.path()).unwrap().map(|it| it.unwrap().path());
    let has_object = |name| list_paths().any(|prefix| prefix.join(name).exists());
    let outdated = copy_directory(archive.path());
    history.commits[..280].chunks(10).for_each(|commits| node.commit(commits));
    wait_until("3 segments are archived", || has_object("log/0000000002.segment"));
    wait_until("a segment is evicted", || get_status(&node).evicted_file_total > 0);
    drop(node);

    exchange_directories(outdated.path(), archive.path());
    let mut node = join(&history, 290, directory.path(), options);
    history.add_blocks(400);
    node.get_missing(&history).chunks(10).for_each(|commits| node.commit(commits));
    let get_fault_total = || get_status(&node).get_error_total(ArchiveFault::Foreign);
    wait_until("the joined part uploads", || get_status(&node).uploaded_file_total > 3);
    let initial_total = get_fault_total();
    wait_until("further rounds end", || get_fault_total() > initial_total + 2);
    assert_eq!(get_status(&node).evicted_file_total, 0);
}

#[test]
fn an_incomplete_history_has_the_certificate_of_its_last_block() {
    let (history, directory) = (History::with_blocks(20), tempdir().unwrap());
    let mut node = join(&history, 15, directory.path(), build_options());
    fill_history(&mut node, &history, 10);
    for (index, commit) in history.commits.iter().enumerate() {
        let header = &commit.blocks[0].full_block.block.header;
        let expected = (index == 9).then(|| commit.certificate.as_shared().clone());
        assert_eq!(node.storage.ledger.find_history_end_certificate(header), expected, "{index}");
    }
}

#[test]
fn a_search_by_time_fails_only_within_lost_blocks() {
    let (mut history, mut leaf_times_ms) = (History::with_blocks(0), Vec::new());
    for time_ms in 1..=500 {
        history.builder.timestamp_ms = time_ms;
        if [50, 450].contains(&time_ms) {
            history.end_epoch()
        } else {
            history.add_blocks(1)
        }
        leaf_times_ms.resize(history.leaves.len(), time_ms);
    }
    let get_position = |time_ms| leaf_times_ms.partition_point(|it| *it < time_ms) as u64;
    for gap in [0..400, 20..400, 100..400, 20..50] {
        let directory = tempdir().unwrap();
        let mut node = join(&history, gap.end as usize, directory.path(), build_options());
        fill_history(&mut node, &history, gap.start as usize);
        node.storage.ledger.get_reader().answer_challenge(Digest::ZERO, 1).unwrap_err();
        node.accept_gaps();
        // The last block is no anchor yet.
        let (reader, size) = (node.storage.ledger.get_reader(), get_position(500));
        wait_until("the time index is complete", || reader.list_block_spans([size - 1]).is_ok());
        for time_ms in 1..500 {
            let position = get_position(time_ms);
            match reader.find_positions(time_ms..u64::MAX, size) {
                Ok(ranges) => {
                    assert!(ranges.into_iter().flatten().eq(position..size), "{gap:?} {time_ms}")
                }
                // The anchors on both sides of the gap bound the times that are unknown.
                Err(error) => assert!(
                    (gap.start..=gap.end + 1).contains(&time_ms),
                    "{gap:?} {time_ms}: {error}"
                ),
            }
            if time_ms > gap.end {
                let spans = reader.list_block_spans([position]).unwrap();
                assert_eq!(spans[0].timestamp_ms, leaf_times_ms[position as usize]);
            }
        }
        reader.answer_challenge(Digest::ZERO, size).unwrap();
    }
}

/// The proof needs the hashes of the first lost entries, which no report has had.
#[test]
fn known_issue_an_entry_before_lost_blocks_has_an_inclusion_proof() {
    let (history, directory) = (History::with_blocks(200), tempdir().unwrap());
    let mut node = join(&history, 150, directory.path(), build_options());
    fill_history(&mut node, &history, 20);
    node.accept_gaps();
    let (reader, size) = (node.storage.ledger.get_reader(), node.get_size());
    assert!(reader.read_leaves(0..1, 2000, |_, _| true).unwrap() == history.leaves[..1]);
    prove_inclusion(&reader, size - 1, size).unwrap();
    let result = prove_inclusion(&reader, 0, size);
    assert!(matches!(result, Ok(_) | Err(StorageError::MissingHistory)), "{result:?}");
    expect_failure(result.is_ok());
}

#[test]
fn the_times_of_the_history_are_indexed_before_the_next_save_of_the_time_index() {
    let (history, directory) = (History::with_blocks(300), tempdir().unwrap());
    let options =
        StorageOptions { time_index_save_interval: Duration::from_secs(86_400), ..build_options() };
    // The indexer sees no gap until the joined part's first commit.
    let mut node = join_and_commit(&history, 250..250, directory.path(), options);
    fill_history(&mut node, &history, 250);
    node.commit(&history.commits[250..]);
    let reader = node.storage.ledger.get_reader();
    wait_until("the time index is complete", || reader.list_block_spans([]).is_ok());
}

#[test]
fn a_joined_part_is_continuous_if_its_damaged_first_block_is_logged_again_segments_later() {
    let (history, directory) = (History::with_blocks(200), tempdir().unwrap());
    let options = StorageOptions { segment_bytes: 16 << 10, ..enable_scrubber(build_options()) };
    let mut node = join_and_commit(&history, 50..50, directory.path(), options.clone());
    let blocks = history.commits[50..150].iter().map(|commit| build_records(commit).remove(0));
    blocks.clone().take(2).for_each(|block| node.append(vec![block]).unwrap());
    drop(node);
    flip_bit(&directory.path().join(FIRST_SEGMENTS[1]), 200);
    let mut node = TestNode::open(directory.path(), options);
    // These stand for uncommitted descendants, which a start keeps.
    node.append(blocks.skip(2).collect()).unwrap();
    node.commit(&history.commits[50..]);
    fill_history(&mut node, &history, 50);
    wait_until("the damage is replaced", || {
        let parts = LogReader::open_all_with_snapshots(directory.path(), &[]).unwrap();
        matches!(parts[1].log.scan_segment(0).next(), Some(Ok(nuvale_storage::LogItem::Record(_))))
    });
    assert_eq!(LogReader::open_all(directory.path()).unwrap().len(), 2);
}
