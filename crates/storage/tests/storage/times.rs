//! Searches by time, and the certificates of later receipts.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use nuvale_execution::fixtures::ChainBuilder;
use nuvale_execution::{Commit, ExecutedBlock, FullBlock, LogRecord, LostRanges};
use nuvale_storage::{
    Extent, Ledger, RecordKind, StorageError, StorageOptions, install_join_snapshot,
};
use nuvale_types::encoding::encode;
use nuvale_types::fixtures::{
    build_certificate, build_committee_with_version, derive_operator_key, sign_configuration_record,
};
use nuvale_types::{
    Batch, Block, Checkpoint, Committee, ConfigurationRecord, Epoch, FormatVersion, Header, Height,
    Position, RecoveryPlan, SkipList, View,
};

use crate::harness::{
    History, MEMBER_COUNT, TestNode, build_options, build_records, build_stream, copy_directory,
    flip_bit, get_segment_path, read_records, wait_until,
};
use crate::join::build_snapshot;

fn build_empty_history(version: FormatVersion) -> History {
    History {
        builder: ChainBuilder::new(build_genesis_with(version)),
        commits: vec![],
        leaves: vec![],
    }
}

fn build_genesis_with(version: FormatVersion) -> Committee {
    build_committee_with_version(4, MEMBER_COUNT, version)
}

fn open_node(directory: &Path, version: FormatVersion) -> TestNode {
    TestNode::open_with_genesis(directory, build_genesis_with(version), build_options())
}

/// Returns the history and each leaf's block time. The epoch ends with each hundredth block. Each header names
/// its parent as `prepared`, and an empty block follows the last one.
fn build_history_with(
    version: FormatVersion,
    times_ms: impl IntoIterator<Item = u64>,
) -> (History, Vec<u64>) {
    let (mut history, mut leaf_times_ms) = (build_empty_history(version), Vec::new());
    let (times_ms, mut previous_ms) = (Vec::from_iter(times_ms), 0);
    for (index, &timestamp_ms) in times_ms.iter().enumerate() {
        history.builder.timestamp_ms = timestamp_ms;
        let ends_epoch = index % 100 == 99;
        if ends_epoch {
            history.end_epoch()
        } else {
            history.add_blocks(1)
        }
        let block_time_ms = match (version, ends_epoch) {
            (FormatVersion::V1, _) => timestamp_ms.max(previous_ms),
            (_, true) => timestamp_ms.max(previous_ms).min(times_ms[index + 1]),
            (_, false) => timestamp_ms,
        };
        leaf_times_ms.resize(history.leaves.len(), block_time_ms);
        previous_ms = if ends_epoch { timestamp_ms } else { block_time_ms };
    }
    history.add_empty_blocks(1);
    (history, leaf_times_ms)
}

fn build_history(times_ms: impl IntoIterator<Item = u64>) -> (History, Vec<u64>) {
    build_history_with(FormatVersion::LATEST, times_ms)
}

fn wait_for_block_times(ledger: &Ledger, size: u64) {
    wait_until("the leaves have times", || ledger.get_dated_size().is_ok_and(|it| it >= size));
}

fn build_irregular_times() -> impl Iterator<Item = u64> {
    (0..250).map(|index| match index {
        30 | 170..180 | 199 => 1 << 60,
        10 | 120 => index / 2 + 8,
        60..70 | 100 | 200..205 | 230 => 3,
        _ => index / 2,
    })
}

fn assert_searches(ledger: &Ledger, leaf_times_ms: &[u64]) {
    let (reader, size) = (ledger.get_reader(), leaf_times_ms.len() as u64 - 3);
    wait_for_block_times(ledger, leaf_times_ms.len() as u64);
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
    for time_ms in 0..130 {
        let last_position = leaf_times_ms.iter().rposition(|it| *it < time_ms);
        let cutoff = reader.find_cutoff(time_ms, leaf_times_ms.len() as u64).unwrap();
        assert_eq!(cutoff.size, last_position.map_or(0, |it| it as u64 + 1), "{time_ms}");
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
    for version in [FormatVersion::V1, FormatVersion::V2] {
        let (history, leaf_times_ms) = build_history_with(version, build_irregular_times());
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("index/times");
        open_node(directory.path(), version).commit(&history.commits[..65]);
        let outdated = fs::read(&path).unwrap();
        let mut node = open_node(directory.path(), version);
        node.commit(&history.commits[65..]);
        assert_searches(&node.storage.ledger, &leaf_times_ms);
        drop(node);
        for content in [fs::read(&path).unwrap(), outdated, b"damaged".to_vec()] {
            fs::write(&path, content).unwrap();
            assert_searches(&open_node(directory.path(), version).storage.ledger, &leaf_times_ms);
        }
    }
}

#[test]
fn a_cutoff_has_the_root_of_its_block() {
    let ((history, _), directory) = (build_history([10, 20, 30]), tempfile::tempdir().unwrap());
    let mut node = TestNode::open(directory.path(), build_options());
    node.commit(&history.commits);
    let reader = node.storage.ledger.get_reader();
    let cutoffs = [10, 20, 21].map(|time_ms| reader.find_cutoff(time_ms, node.get_size()).unwrap());
    let [first, second] = [0, 1].map(|index| history.commits[index].certificate.checkpoint());
    assert_eq!(cutoffs, [Checkpoint::empty(), first, second]);
}

/// Replaces the content of `index/times` with what releases up to 0.7.0 wrote for `history`.
fn write_legacy_index(path: &Path, history: &History) {
    let headers = Vec::from_iter(history.iter_blocks().map(|it| it.block.header));
    let runs = headers
        .chunk_by(|left, right| {
            left.epoch == right.epoch && left.timestamp_ms <= right.timestamp_ms
        })
        .map(|run| (run[0], run[run.len() - 1]))
        .map(|(first, last)| {
            (first.epoch, first.height, last.height.next(), first.timestamp_ms, last.timestamp_ms)
        });
    // The magic number, the version and the ID of the log.
    let mut bytes = fs::read(path).unwrap()[..20].to_vec();
    bytes[8] = 1;
    bytes.extend(encode(&Vec::from_iter(runs)));
    bytes.extend(crc_fast::crc32_iscsi(&bytes).to_le_bytes());
    fs::write(path, bytes).unwrap();
}

#[test]
fn the_index_of_an_earlier_release_gives_the_same_times_without_a_read_of_every_header() {
    let mut times_ms = Vec::from_iter(build_irregular_times());
    times_ms[199] = 110;
    let (mut history, mut leaf_times_ms) = build_history_with(FormatVersion::V1, times_ms);
    history.builder.timestamp_ms = 126;
    history.add_empty_blocks(3000);
    history.add_blocks(1);
    leaf_times_ms.resize(history.leaves.len(), 126);
    let directory = tempfile::tempdir().unwrap();
    open_node(directory.path(), FormatVersion::V1).commit(&history.commits);
    // After a snapshot, a start replays no block.
    let options = StorageOptions { snapshot_interval_bytes: 0, ..build_options() };
    TestNode::open_with_genesis(directory.path(), build_genesis_with(FormatVersion::V1), options);
    write_legacy_index(&directory.path().join("index/times"), &history);
    // No search probes this block, and an index that read its header would stop there.
    let blocks =
        read_records(directory.path()).into_iter().filter(|it| it.kind == RecordKind::Block);
    let offset = Vec::from_iter(blocks)[2902].extent.offset;
    flip_bit(&get_segment_path(directory.path(), offset.segment), u64::from(offset.byte) + 40);
    assert_searches(&open_node(directory.path(), FormatVersion::V1).storage.ledger, &leaf_times_ms);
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
        for commit in &history.commits[..30] {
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
fn no_later_header_changes_a_time_that_was_served() {
    let (history, leaf_times_ms) = build_history(build_irregular_times());
    let directory = tempfile::tempdir().unwrap();
    let mut node = TestNode::open(directory.path(), build_options());
    for commit in history.commits.chunks(1) {
        node.commit(commit);
        let (ledger, size) = (&node.storage.ledger, node.get_size());
        let dated_size = ledger.get_dated_size().unwrap();
        assert_eq!(ledger.get_reader().list_block_spans([size - 1]).is_ok(), dated_size == size);
        for span in ledger.get_reader().list_block_spans(dated_size.checked_sub(1)).unwrap() {
            assert_eq!(span.timestamp_ms, leaf_times_ms[dated_size as usize - 1]);
        }
    }
}

/// Ends the epoch of `builder` with a recovery block, which adds one leaf.
pub fn commit_recovery(builder: &mut ChainBuilder) -> Commit {
    let committee = builder.state.committee().clone();
    let signed = sign_configuration_record(&committee, committee.configuration().clone());
    let record = Arc::new(ConfigurationRecord { signatures: Vec::new(), ..signed });
    let batch = Batch::from_recovery_record(committee.epoch(), record.clone());
    let execution = builder.state.execute(&[], &[batch.into()], SkipList::EMPTY);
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
    // The last block before a recovery is no anchor, so the next one bounds its time.
    assert_times_around_recoveries(FormatVersion::V2, [10, 10, 20, 30, 30, 30, 30, 30, 60]);
    assert_times_around_recoveries(FormatVersion::V1, [10, 10, 20, 50, 50, 50, 50, 50, 60]);
}

fn assert_times_around_recoveries(version: FormatVersion, leaf_times_ms: [u64; 9]) {
    let (mut builder, mut commits) = (ChainBuilder::new(build_genesis_with(version)), Vec::new());
    // The clocks are ahead before the last recovery.
    for (recovery_count, timestamp_ms) in [(1, 10), (0, 20), (2, 50), (1, 30), (0, 60)] {
        commits.extend((0..recovery_count).map(|_| commit_recovery(&mut builder)));
        builder.timestamp_ms = timestamp_ms;
        commits.push(builder.commit_entries(build_stream(0, 0), &["entry"]));
    }
    commits.push(builder.commit_batches(Vec::new()));
    let assert_times = |node: &TestNode| {
        let reader = node.storage.ledger.get_reader();
        wait_for_block_times(&node.storage.ledger, 9);
        for since_ms in (0..70).step_by(10) {
            let positions = reader.find_positions(since_ms..since_ms + 10, 9).unwrap();
            let expected = (0..9).filter(|position| leaf_times_ms[*position as usize] == since_ms);
            assert!(positions.into_iter().flatten().eq(expected), "since_ms is {since_ms}");
        }
        for (position, expected_ms) in (0..).zip(leaf_times_ms) {
            assert_eq!(reader.list_block_spans([position]).unwrap()[0].timestamp_ms, expected_ms);
        }
    };
    let directory = tempfile::tempdir().unwrap();
    let mut node = open_node(directory.path(), version);
    node.commit(&commits);
    assert_times(&node);
    drop(node);
    assert_times(&open_node(directory.path(), version));
}

/// Commits entries at 50 and 60 ms after a recovery. The node holds `kept_count` of the blocks before it,
/// which have `times_ms`, and the others are lost. Also returns the position of the first new entry.
fn open_after_loss(
    directory: &Path,
    times_ms: [u64; 3],
    kept_count: usize,
) -> (TestNode, History, u64) {
    let (mut history, _) = build_history(times_ms);
    let recovery = commit_recovery(&mut history.builder);
    let position = recovery.certificate.checkpoint().size;
    history.commits.push(recovery);
    install_join_snapshot(directory, &build_snapshot(&history, history.commits.len())).unwrap();
    let mut commits = Vec::from([50, 60].map(|timestamp_ms| {
        history.builder.timestamp_ms = timestamp_ms;
        history.builder.commit_entries(build_stream(0, 9), &["entry"])
    }));
    commits.push(history.builder.commit_batches(Vec::new()));
    let mut node = TestNode::open(directory, build_options());
    node.storage.history[0].append_commits(&history.commits[..kept_count]).unwrap();
    node.accept_gaps();
    node.commit(&commits);
    wait_for_block_times(&node.storage.ledger, position + 2);
    (node, history, position)
}

#[test]
fn only_times_that_depend_on_lost_blocks_are_refused_until_a_backup_restores_them() {
    let directory = tempfile::tempdir().unwrap();
    let (mut node, history, position) = open_after_loss(directory.path(), [10, 20, 30], 2);
    let (ledger, size) = (node.storage.ledger.clone(), position + 2);
    let reader = ledger.get_reader();
    for (since_ms, start) in [(10, 0), (51, position + 1), (61, size)] {
        let ranges = reader.find_positions(since_ms..u64::MAX, size).unwrap();
        assert!(ranges.into_iter().flatten().eq(start..size), "since_ms is {since_ms}");
        assert_eq!(reader.find_cutoff(since_ms, size).unwrap().size, start);
    }
    let get_time_ms = |position| reader.list_block_spans([position]).map(|it| it[0].timestamp_ms);
    // The second block is stored, and the header that made it an anchor is not.
    let second_position = history.commits[0].certificate.checkpoint().size;
    assert!(matches!(get_time_ms(second_position), Err(StorageError::MissingHistory)));
    assert_eq!([0, position].map(|it| get_time_ms(it).ok()), [Some(10), Some(50)]);
    assert!(matches!(reader.find_positions(25..u64::MAX, size), Err(StorageError::MissingHistory)));
    assert!(matches!(reader.find_cutoff(25, size), Err(StorageError::MissingHistory)));

    node.storage.history[0].append_commits(&history.commits[2..]).unwrap();
    wait_until("the restored times are indexed", || get_time_ms(second_position).ok() == Some(20));
}

#[test]
fn neither_decreased_headers_nor_their_loss_change_a_time_after_a_recovery() {
    for times_ms in [[10, 20, 90], [10, 90, 20]] {
        for kept_count in [0, 2, 5] {
            let directory = tempfile::tempdir().unwrap();
            let (node, _, position) = open_after_loss(directory.path(), times_ms, kept_count);
            let spans = node.storage.ledger.get_reader().list_block_spans([position]).unwrap();
            assert_eq!(spans[0].timestamp_ms, 50, "{times_ms:?}, kept_count is {kept_count}");
        }
    }
}

/// The index file is from before a crash or a restore, and has the end of an epoch that the log lacks.
#[test]
fn an_index_that_is_ahead_of_the_log_gives_no_time_of_a_block_that_a_recovery_has_dropped() {
    for ends_epoch in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let ((mut kept, _), (mut dropped, _)) = (build_history([10]), build_history([10]));
        dropped.builder.timestamp_ms = 20;
        if ends_epoch {
            dropped.end_epoch();
        }
        dropped.add_blocks(9);
        let path = directory.path().join("index/times");
        TestNode::open(directory.path(), build_options()).commit(&kept.commits);
        let backup = copy_directory(directory.path());
        let later_commits = &dropped.commits[kept.commits.len()..];
        TestNode::open(directory.path(), build_options()).commit(later_commits);
        fs::copy(path, backup.path().join("index/times")).unwrap();

        let mut commits = vec![commit_recovery(&mut kept.builder)];
        kept.builder.timestamp_ms = 50;
        commits.push(kept.builder.commit_entries(build_stream(0, 9), &["entry"]));
        commits.push(kept.builder.commit_batches(Vec::new()));
        let mut node = TestNode::open(backup.path(), build_options());
        node.commit(&commits);
        let (reader, size) = (node.storage.ledger.get_reader(), node.get_size());
        let mut cutoff = None;
        wait_until("the node answers", || {
            cutoff = reader.find_cutoff(30, size).ok();
            cutoff.is_some()
        });
        assert_eq!(cutoff.unwrap().size, size - 2, "ends_epoch is {ends_epoch}");
    }
}

#[test]
fn entries_of_different_views_share_no_certificate() {
    let (mut history, directory) = (History::with_blocks(0), tempfile::tempdir().unwrap());
    for (view, timestamp_ms) in [(1, 1000), (1, 1010), (2, 1020), (2, 1030), (3, 9000)] {
        let builder = &mut history.builder;
        builder.timestamp_ms = timestamp_ms;
        let commit = builder.clone().commit_entries(build_stream(0, 0), &["entry"]);
        let (committee, block) = (builder.state.committee().clone(), &commit.blocks[0]);
        let mut full_block = FullBlock::clone(&block.full_block);
        let header = Header { view: View(view), ..full_block.block.header };
        full_block.block =
            Block { header, justification: None, ..Block::clone(&full_block.block) }.into();
        full_block.id = header.compute_id();
        let block =
            ExecutedBlock { full_block: full_block.into(), execution: block.execution.clone() };
        let certificate = build_certificate(&committee, header, 4).verify(&committee).unwrap();
        let commit = Commit { blocks: vec![block.into()], certificate };
        builder.state.apply_commit(&commit);
        history.commits.push(commit);
    }
    let mut node = TestNode::open(directory.path(), build_options());
    node.commit(&history.commits);
    let positions = Vec::from_iter((0..node.get_size()).map(Position));
    let (reader, mut start) = (node.storage.ledger.get_reader(), 0);
    for expected_ms in [1010, 1030, 9000] {
        let group = reader.certify_first_entries(&positions[start..]).unwrap();
        start += group.entry_count;
        assert_eq!(
            (group.certificate.header.timestamp_ms, group.size),
            (expected_ms, start as u64)
        );
    }
}

/// A node on a full disk commits in memory, and saves the index in the reserve.
#[test]
fn an_index_that_is_ahead_of_the_log_gives_the_times_of_the_logged_blocks() {
    for logged_count in [1, 20, 57] {
        let (history, leaf_times_ms) = build_history(0..90);
        let (logged, unlogged) = history.commits.split_at(logged_count);
        let directory = tempfile::tempdir().unwrap();
        TestNode::open(directory.path(), build_options()).commit(logged);
        let backup = copy_directory(directory.path());
        let mut node = TestNode::open(directory.path(), build_options());
        node.commit(unlogged);
        wait_for_block_times(&node.storage.ledger, leaf_times_ms.len() as u64);
        drop(node);
        fs::copy(directory.path().join("index/times"), backup.path().join("index/times")).unwrap();

        let mut node = TestNode::open(backup.path(), build_options());
        let (reader, size) = (node.storage.ledger.get_reader(), node.get_size());
        for since_ms in 0..100 {
            let start = leaf_times_ms.partition_point(|it| *it < since_ms) as u64;
            let ranges = reader.find_positions(since_ms..u64::MAX, size).unwrap();
            assert!(ranges.into_iter().flatten().eq(start..size), "since_ms is {since_ms}");
        }
        assert_eq!(node.storage.ledger.get_dated_size().unwrap(), size);
        reader.list_block_spans([size]).unwrap_err();
        node.commit(unlogged);
        assert_searches(&node.storage.ledger, &leaf_times_ms);
    }
}

/// Every search of epoch 0 first probes height 64.
#[test]
fn a_search_by_time_passes_the_damaged_blocks_of_a_signed_loss() {
    let (history, leaf_times_ms) = build_history(0..150);
    let (directory, size) = (tempfile::tempdir().unwrap(), leaf_times_ms.len() as u64);
    history.write_to(directory.path(), history.commits.len());
    let node = TestNode::open(directory.path(), build_options());
    wait_for_block_times(&node.storage.ledger, size);
    drop(node);
    let node = TestNode::open(directory.path(), build_options());
    let records = read_records(directory.path());
    let blocks = Vec::from_iter(records.iter().filter(|it| it.kind == RecordKind::Block));
    let mut lost = LostRanges::default();
    for heights in [31..34, 60..70] {
        for Extent { offset, .. } in heights.clone().map(|it| blocks[it as usize - 1].extent) {
            flip_bit(&get_segment_path(directory.path(), offset.segment), offset.byte as u64 + 70);
        }
        lost.insert_blocks([(Epoch(0), Height(heights.start))..(Epoch(0), Height(heights.end))]);
    }
    node.storage.ledger.set_lost_ranges(&lost.into());
    // The block at height `h` has the time `h - 1`.
    for time_ms in 1..150 {
        let result = node.storage.ledger.get_reader().find_cutoff(time_ms, size);
        let is_lost = (30..34).contains(&time_ms) || (59..70).contains(&time_ms);
        let expected = (!is_lost).then(|| leaf_times_ms.partition_point(|it| *it < time_ms) as u64);
        assert_eq!(result.ok().map(|cutoff| cutoff.size), expected, "time_ms is {time_ms}");
    }
}

#[test]
fn the_entries_next_to_a_signed_loss_have_certificates() {
    for has_end_certificate in [true, false] {
        let (history, directory) = (History::with_blocks(12), tempfile::tempdir().unwrap());
        install_join_snapshot(directory.path(), &build_snapshot(&history, 6)).unwrap();
        let mut node = TestNode::open(directory.path(), build_options());
        let certified_count = if has_end_certificate { 3 } else { 2 };
        node.storage.history[0].append_commits(&history.commits[..certified_count]).unwrap();
        if !has_end_certificate {
            node.storage.history[0].append_boundary_blocks(&history.commits[2].blocks).unwrap();
        }
        node.commit(&history.commits[6..]);
        let get_size = |index: usize| history.commits[index].certificate.checkpoint().size;
        let certify_entry = |node: &TestNode, index| {
            let reader = node.storage.ledger.get_reader();
            let group = reader.certify_first_entries(&[Position(get_size(index) - 1)])?;
            reader.list_ancestor_headers(&group.certificate.header, &group.first_header)?;
            Ok::<_, StorageError>(group.size)
        };
        // The gap may still be fetched, and may have an earlier certificate.
        assert!(has_end_certificate || certify_entry(&node, 2).is_err());
        node.accept_gaps();
        let expected = get_size(if has_end_certificate { 2 } else { 6 });
        assert_eq!(certify_entry(&node, 2).unwrap(), expected);
        assert_eq!(certify_entry(&node, 6).unwrap(), get_size(6));
    }
}
