//! J7: a copy with a signed loss, on a survivor and on a node that has copied the history around it.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use nuvale_execution::{
    CommittedState, JoinSnapshot, LossDeclaration, LostRange, LostRanges, SignedLoss,
};
use nuvale_storage::{
    KeyOutcome, PageIo, RecordKind, StorageError, StorageOptions, install_join_snapshot,
};
use nuvale_types::merkle::{SubtreeSource, prove_inclusion, verify_inclusion};
use nuvale_types::{Epoch, Position};
use rustix::io::Errno;
use tempfile::tempdir;

use crate::disk_faults::{BadPages, locate_page};
use crate::envelopes::add_keyed_entries;
use crate::harness::*;
use crate::join::build_snapshot;
use crate::key_index::{look_up_key, wait_for_outcome};

/// The blocks with these indexes are lost, and the certificates of those from `CERTIFIED_COUNT` on.
const LOST_INDEXES: std::ops::Range<usize> = 23..30;
const CERTIFIED_COUNT: usize = 20;
const JOIN_INDEX: usize = 250;

fn get_size(history: &History, block_count: usize) -> u64 {
    history.commits[block_count - 1].certificate.checkpoint().size
}

/// Every block has its own time.
fn build_history() -> History {
    let mut history = History::with_blocks(0);
    for time_ms in 1..=300 {
        history.builder.timestamp_ms = time_ms;
        history.add_blocks(1);
    }
    history
}

fn build_lost_ranges(history: &History, is_confirmed: bool) -> Arc<LostRanges> {
    let directory = tempdir().unwrap();
    history.write_to(directory.path(), 0);
    let node = TestNode::open(directory.path(), build_options());
    let positions = get_size(history, LOST_INDEXES.start)..get_size(history, LOST_INDEXES.end);
    let mut lost = LostRanges::default();
    lost.insert_ranges(&[LostRange {
        before_epoch: Epoch(0),
        before: build_snapshot(history, LOST_INDEXES.start).state().tip(),
        resume: build_snapshot(history, LOST_INDEXES.end).state().compute_snapshot_id(),
        is_before_confirmed: is_confirmed,
        is_resume_confirmed: is_confirmed,
        subtree_hashes: node.storage.ledger.get_reader().get_range_hashes(positions).unwrap(),
    }]);
    lost.into()
}

fn open_with_loss(directory: &Path, lost: &Arc<LostRanges>) -> TestNode {
    let mut node = TestNode::open(directory, build_options());
    node.storage.apply_lost_ranges(lost);
    node
}

/// Writes what a new node has after its transfer, with the snapshot `resume`.
fn copy_history(
    history: &History,
    directory: &Path,
    lost: &Arc<LostRanges>,
    resume: CommittedState,
) {
    install_join_snapshot(directory, &build_snapshot(history, JOIN_INDEX)).unwrap();
    let node = open_with_loss(directory, lost);
    node.storage.history[0].insert_part(directory, &JoinSnapshot::from_state(resume)).unwrap();
    drop(node);
    let mut node = open_with_loss(directory, lost);
    node.commit(&history.commits[JOIN_INDEX..]);
    node.storage.history[1].append_commits(&history.commits[LOST_INDEXES.end..JOIN_INDEX]).unwrap();
    let writer = &mut node.storage.history[0];
    writer.append_commits(&history.commits[..CERTIFIED_COUNT]).unwrap();
    assert!(!node.storage.ledger.find_history_status().unwrap().is_complete);
    let commits = history.commits[CERTIFIED_COUNT..LOST_INDEXES.start].iter();
    let blocks = Vec::from_iter(commits.flat_map(|commit| commit.blocks.clone()));
    writer.append_boundary_blocks(&blocks).unwrap();
    assert!(node.storage.ledger.find_history_status().unwrap().is_complete);
}

/// Exactly the lost entries are refused, and every other one has an inclusion proof.
fn assert_only_lost_entries_are_refused(history: &History, node: &TestNode) {
    let (ledger, checkpoint) =
        (&node.storage.ledger, node.storage.ledger.get_certificate().unwrap().checkpoint());
    let lost = get_size(history, LOST_INDEXES.start)..get_size(history, LOST_INDEXES.end);
    for position in 0..get_size(history, LOST_INDEXES.end + 5) {
        let result = ledger.get_reader().read_leaves(position..position + 1, 0, |_, _| true);
        if lost.contains(&position) {
            assert!(matches!(result, Err(StorageError::MissingHistory)), "{position}: {result:?}");
            continue;
        }
        let leaf = &history.leaves[position as usize];
        assert!(result.unwrap()[0] == *leaf);
        let proof = prove_inclusion(&ledger.get_reader(), position, checkpoint.size).unwrap();
        verify_inclusion(hash_leaf(leaf), position, &proof, checkpoint).unwrap();
    }
    assert_eq!(ledger.list_history_gaps(), std::slice::from_ref(&lost));
    let status = ledger.get_status();
    let history_status = status.history.unwrap();
    assert!(history_status.is_complete && !status.has_local_damage(), "{status:?}");
    assert_eq!(history_status.lost_entry_count, lost.end - lost.start);
}

#[test]
fn blocks_that_only_a_signed_loss_commits_are_served_after_a_restart() {
    let (history, directory) = (build_history(), tempdir().unwrap());
    let (lost, resume) =
        (build_lost_ranges(&history, true), build_snapshot(&history, LOST_INDEXES.end));
    copy_history(&history, directory.path(), &lost, resume.state().clone());
    assert!(
        !TestNode::open(directory.path(), build_options())
            .storage
            .ledger
            .find_history_status()
            .unwrap()
            .is_complete
    );
    let mut node = open_with_loss(directory.path(), &lost);
    assert_only_lost_entries_are_refused(&history, &node);

    // A restored backup supplies the lost blocks.
    node.storage.history[0].append_commits(&history.commits[LOST_INDEXES]).unwrap();
    assert_eq!(node.storage.ledger.list_history_gaps(), []);
    drop(node);
    history.assert_matches(&open_with_loss(directory.path(), &lost).storage.ledger);
}

/// The time of the first entry of each block of `indexes`, or `None` if it is refused.
fn list_block_times(
    history: &History,
    node: &TestNode,
    indexes: std::ops::Range<usize>,
) -> Vec<Option<u64>> {
    let reader = node.storage.ledger.get_reader();
    wait_until("the time index passes the loss", || {
        reader.list_block_spans([get_size(history, JOIN_INDEX)]).is_ok()
    });
    let read_time = |index| {
        reader.list_block_spans([get_size(history, index)]).ok().map(|it| it[0].timestamp_ms)
    };
    indexes.map(read_time).collect()
}

/// A false report can move an unconfirmed boundary, or name a fork that has the same entries.
#[test]
fn the_blocks_next_to_an_unconfirmed_boundary_have_no_time() {
    let history = build_history();
    let [confirmed_times, unconfirmed_times] = [true, false].map(|is_confirmed| {
        let (directory, lost) = (tempdir().unwrap(), build_lost_ranges(&history, is_confirmed));
        let resume = build_snapshot(&history, LOST_INDEXES.end).state().clone();
        copy_history(&history, directory.path(), &lost, resume);
        list_block_times(&history, &open_with_loss(directory.path(), &lost), 1..60)
    });
    for (index, (confirmed, unconfirmed)) in
        (1..).zip(confirmed_times.iter().zip(&unconfirmed_times))
    {
        // The justification of the last stored block commits the first that has no logged certificate.
        let is_unproved = (CERTIFIED_COUNT + 1..=LOST_INDEXES.end).contains(&index);
        assert!(unconfirmed.is_none() || !is_unproved && unconfirmed == confirmed, "block {index}");
    }
    assert!(confirmed_times[CERTIFIED_COUNT - 1].is_some(), "{confirmed_times:?}");
    assert!(
        unconfirmed_times[0].is_some() && unconfirmed_times[50].is_some(),
        "{unconfirmed_times:?}"
    );
}

/// Writes a survivor's log, and returns the path and the original bytes of each segment that it then damages.
fn write_damaged_log(history: &History, directory: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    history.write_to(directory, history.commits.len());
    let mut records = read_records(directory);
    records.retain(|record| record.kind == RecordKind::Block);
    let paths = records[LOST_INDEXES].iter().map(|it| locate_page(directory, it).0);
    let backup = paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect();
    records[LOST_INDEXES].iter().for_each(|record| damage_record(directory, record));
    backup
}

/// Returns once the node reports exactly the lost positions as its gap.
fn open_survivor(history: &History, directory: &Path, options: StorageOptions) -> TestNode {
    let mut node = TestNode::open(directory, enable_scrubber(options));
    node.storage.apply_lost_ranges(&build_lost_ranges(history, true));
    let lost = get_size(history, LOST_INDEXES.start)..get_size(history, LOST_INDEXES.end);
    wait_until("the lost positions are a gap", || {
        node.storage.ledger.list_history_gaps() == std::slice::from_ref(&lost)
    });
    node
}

#[test]
fn a_survivor_keeps_the_bytes_of_its_lost_blocks_and_takes_them_from_a_peer_later() {
    let (history, directory) = (build_history(), tempdir().unwrap());
    let backup = write_damaged_log(&history, directory.path());
    let read_segments = || Vec::from_iter(backup.iter().map(|it| fs::read(&it.0).unwrap()));
    let expected = read_segments();
    // The loss exceeds this queue.
    let options = StorageOptions { max_queued_repairs: 2, ..build_options() };
    drop(open_survivor(&history, directory.path(), options));
    let node = open_survivor(&history, directory.path(), build_options());
    let ledger = &node.storage.ledger;
    wait_until("every lost block is requested from the peers", || {
        ledger.list_damaged_blocks(None, usize::MAX).len() == LOST_INDEXES.len()
    });
    let status = ledger.get_status();
    assert!(status.has_destroyed_blocks && status.has_local_damage(), "{status:?}");
    assert!(read_segments() == expected);
    for block in history.iter_blocks().skip(LOST_INDEXES.start).take(LOST_INDEXES.len()) {
        assert!(ledger.repair_block(block).unwrap());
    }
    wait_until("the copy is complete", || {
        ledger.list_history_gaps().is_empty() && !ledger.get_status().has_local_damage()
    });
    history.assert_matches(ledger);
}

/// This node may be the only one with those blocks, so no repair could undo a write.
#[test]
fn a_transient_read_failure_destroys_no_restored_block() {
    let (history, directory) = (build_history(), tempdir().unwrap());
    history.write_to(directory.path(), history.commits.len());
    let mut records = read_records(directory.path());
    records.retain(|record| record.kind == RecordKind::Block);
    let disk = BadPages::new(Errno::IO, []);
    let mut node = TestNode::open(directory.path(), enable_scrubber(disk.build_options()));
    node.storage.apply_lost_ranges(&build_lost_ranges(&history, true));
    let ledger = &node.storage.ledger;
    let pages = records[LOST_INDEXES].iter().map(|it| locate_page(directory.path(), it));
    disk.pages.lock().extend(pages);
    wait_until("the damage is found", || ledger.get_status().found_damage_total > 0);
    // The peers have only the blocks outside the loss.
    for _ in 0..20 {
        for (_, block) in
            history.iter_blocks().enumerate().take(60).filter(|it| !LOST_INDEXES.contains(&it.0))
        {
            ledger.repair_block(block).ok();
        }
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
    assert_eq!(ledger.list_history_gaps(), []);
    disk.pages.lock().clear();
    history.assert_matches(ledger);
    for (_, block) in history.iter_blocks().enumerate().filter(|it| !LOST_INDEXES.contains(&it.0)) {
        ledger.repair_block(block).unwrap();
    }
    wait_until("no damage is listed", || !ledger.get_status().has_local_damage());
}

/// A node learns of a loss only after its start, or from a peer.
#[test]
fn a_transient_read_failure_destroys_no_block_before_the_loss_is_known() {
    let (history, directory) = (build_history(), tempdir().unwrap());
    history.write_to(directory.path(), history.commits.len());
    let records = read_records(directory.path());
    let disk = BadPages::new(Errno::IO, []);
    let node = TestNode::open(directory.path(), enable_scrubber(disk.build_options()));
    let ledger = &node.storage.ledger;
    disk.pages.lock().extend(records[..60].iter().map(|it| locate_page(directory.path(), it)));
    wait_until("the damage is found", || ledger.get_status().damaged_block_count > 0);
    let pass_total = ledger.get_status().scrub_pass_total;
    wait_until("a pass has ended", || ledger.get_status().scrub_pass_total > pass_total + 1);
    disk.pages.lock().clear();
    history.assert_matches(ledger);
}

/// A wipe would otherwise erase the only copy of those blocks.
#[test]
fn a_segment_that_is_put_back_ends_the_gap_of_its_lost_blocks() {
    let (history, directory) = (build_history(), tempdir().unwrap());
    let backup = write_damaged_log(&history, directory.path());
    drop(open_survivor(&history, directory.path(), build_options()));
    backup.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    let node = open_with_loss(directory.path(), &build_lost_ranges(&history, true));
    history.assert_matches(&node.storage.ledger);
    assert_eq!(node.storage.ledger.list_history_gaps(), []);
}

/// Saves the loss as a node does. A replay checks no signatures.
fn save_loss(history: &History, directory: &Path) -> Arc<LostRanges> {
    let (lost, resume) =
        (build_lost_ranges(history, true), build_snapshot(history, LOST_INDEXES.end));
    let (ledger_id, ranges) = (resume.state().epochs().ledger_id(), lost.get_ranges().to_vec());
    let loss = SignedLoss {
        declaration: LossDeclaration { ledger_id, epoch: Epoch(0), ranges },
        signatures: Vec::new(),
        snapshots: vec![JoinSnapshot::from_state(resume.state().clone()).encode()],
    };
    fs::write(directory.join("log/first.loss"), nuvale_types::encoding::encode(&loss)).unwrap();
    lost
}

fn write_damaged_backup(history: &History, directory: &Path) -> Arc<LostRanges> {
    write_damaged_log(history, directory);
    fs::remove_dir_all(directory.join("index")).unwrap();
    save_loss(history, directory)
}

#[test]
fn a_replay_splits_the_log_at_a_signed_loss_and_keeps_every_other_entry() {
    let history = build_history();
    for (refuses_lost_records, repairs_log_gaps) in [(false, true), (true, false)] {
        let directory = tempdir().unwrap();
        let lost = write_damaged_backup(&history, directory.path());
        for _ in 0..2 {
            let options =
                StorageOptions { refuses_lost_records, repairs_log_gaps, ..build_options() };
            let mut node = TestNode::open(directory.path(), options);
            node.storage.apply_lost_ranges(&lost);
            assert!(node.storage.is_state_unconfirmed());
            assert_eq!(node.get_size(), history.leaves.len() as u64);
            assert_only_lost_entries_are_refused(&history, &node);
        }
        // A restored backup supplies the lost blocks.
        let mut node = open_with_loss(directory.path(), &lost);
        node.storage.history[0].append_commits(&history.commits[LOST_INDEXES]).unwrap();
        history.assert_matches(&node.storage.ledger);
    }
}

#[test]
fn a_replay_does_not_split_the_log_at_a_loss_that_a_recovery_has_dropped() {
    let (history, directory) = (build_history(), tempdir().unwrap());
    write_damaged_backup(&history, directory.path());
    let known_epochs =
        Some(History::with_blocks(LOST_INDEXES.end - 1).builder.build_recovered_epochs());
    let options = StorageOptions { known_epochs, repairs_log_gaps: true, ..build_options() };
    let node = TestNode::open(directory.path(), options);
    assert!(node.storage.history.is_empty() && node.storage.ledger.has_log_gaps());
}

/// Each crash leaves some of the new part's files in its staging directory, and a prefix of the original log.
#[test]
fn an_interrupted_split_loses_no_entry() {
    let (history, original) = (build_history(), tempdir().unwrap());
    let lost = write_damaged_backup(&history, original.path());
    let split = copy_directory(original.path());
    drop(TestNode::open(split.path(), build_options()));
    let names = fs::read_dir(split.path().join("log")).unwrap().map(|it| it.unwrap().file_name());
    let names = Vec::from_iter(names.filter(|name| name.to_string_lossy().starts_with("join")));
    assert!(names.len() > 3, "{names:?}");
    for (extension, staged_count, moved_count, segment_count) in
        [("splitting", 2, 0, 1000), ("split", names.len(), 0, 4), ("split", names.len(), 2, 4)]
    {
        let directory = copy_directory(original.path());
        let staging_path = directory.path().join(format!("log/join000000e0h30.{extension}/log"));
        fs::create_dir_all(&staging_path).unwrap();
        for (index, name) in names[..staged_count].iter().enumerate() {
            let target = if index < moved_count {
                directory.path().join("log")
            } else {
                staging_path.clone()
            };
            fs::copy(split.path().join("log").join(name), target.join(name)).unwrap();
        }
        (segment_count..1000)
            .for_each(|it| drop(fs::remove_file(get_segment_path(directory.path(), it))));
        let node = open_with_loss(directory.path(), &lost);
        assert_eq!(node.get_size(), history.leaves.len() as u64);
        assert_only_lost_entries_are_refused(&history, &node);
    }
}

/// Peers have that block, and this log may have the only copy of the lost ones.
#[test]
fn damage_before_a_signed_loss_does_not_split_the_log() {
    let (history, directory) = (build_history(), tempdir().unwrap());
    history.write_to(directory.path(), 0);
    save_loss(&history, directory.path());
    let mut records = read_records(directory.path());
    records.retain(|record| record.kind == RecordKind::Block);
    damage_record(directory.path(), &records[10]);
    let options = StorageOptions { repairs_log_gaps: true, ..build_options() };
    let node = TestNode::open(directory.path(), options);
    assert!(node.storage.ledger.has_gap_in_last_part() && node.storage.history.is_empty());
}

#[test]
fn a_part_of_the_history_is_split_below_the_joined_part() {
    let (history, directory) = (build_history(), tempdir().unwrap());
    let lost = write_damaged_backup(&history, directory.path());
    install_join_snapshot(directory.path(), &build_snapshot(&history, history.commits.len()))
        .unwrap();
    let mut node = open_with_loss(directory.path(), &lost);
    let mut history = history;
    history.add_blocks(1);
    node.commit(&history.commits[history.commits.len() - 1..]);
    assert!(!node.storage.is_state_unconfirmed());
    assert_only_lost_entries_are_refused(&history, &node);
}

/// Member 0 has a lost key. Member 1 has keys on both sides of the loss, and member 2 only before it and
/// after the join, so that the part of the log after the loss has none of its entries.
#[test]
fn a_signed_loss_makes_only_the_keys_of_its_members_unknown() {
    let keys = [
        (3, 0, "early"),
        (4, 1, "early"),
        (5, 2, "early"),
        (25, 0, "lost"),
        (40, 1, "late"),
        (260, 2, "late"),
    ];
    let mut history = History::with_blocks(0);
    for index in 0..300 {
        history.builder.timestamp_ms = index as u64 + 1;
        match keys.iter().find(|key| key.0 == index) {
            Some((_, member_id, key)) => add_keyed_entries(&mut history, *member_id, key, 1),
            None => history.add_blocks(1),
        }
    }
    let get_use = |index| KeyOutcome::Used(Position(get_size(&history, index)));
    let (directory, lost) = (tempdir().unwrap(), build_lost_ranges(&history, true));
    let resume = build_snapshot(&history, LOST_INDEXES.end).state().clone();
    copy_history(&history, directory.path(), &lost, resume);
    let node = open_with_loss(directory.path(), &lost);
    for (member_id, key, expected) in [
        (1, "early", get_use(4)),
        (1, "late", get_use(40)),
        (1, "new", KeyOutcome::Absent),
        (2, "early", get_use(5)),
        (2, "new", KeyOutcome::Absent),
    ] {
        wait_for_outcome(&node, member_id, key, expected);
    }
    for key in ["early", "lost", "new"] {
        assert_eq!(look_up_key(&node, 0, key), KeyOutcome::Unknown, "{key}");
    }
    assert_eq!(node.storage.ledger.get_status().unindexed_entry_count, 0);

    // An archive may have the tables, so the next start must need none of them.
    drop(node);
    // A snapshot of each part takes its rows out of the next start's memory.
    drop(TestNode::open(
        directory.path(),
        StorageOptions { snapshot_interval_bytes: 0, ..build_options() },
    ));
    let disk = Arc::new(UnreadableSubmissions::default());
    let options = StorageOptions { page_io: disk.clone(), ..build_options() };
    let mut node = TestNode::open(directory.path(), options);
    disk.0.store(true, Ordering::SeqCst);
    assert_ne!(node.storage.ledger.get_status().unindexed_entry_count, 0);
    node.storage.apply_lost_ranges(&lost);
    wait_for_outcome(&node, 1, "new", KeyOutcome::Absent);
    assert_eq!(look_up_key(&node, 0, "new"), KeyOutcome::Unknown);
}

#[derive(Debug, Default)]
struct UnreadableSubmissions(AtomicBool);

impl PageIo for UnreadableSubmissions {
    fn read_at(
        &self,
        file: &File,
        path: &Path,
        pages: &mut [u8],
        offset: u64,
    ) -> io::Result<usize> {
        match self.0.load(Ordering::SeqCst) && path.ends_with("submissions.table") {
            true => Err(Errno::TIMEDOUT.into()),
            false => file.read_at(pages, offset),
        }
    }
}
