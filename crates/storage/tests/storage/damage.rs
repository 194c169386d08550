//! R5: damage to bytes that had been durable.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use nuvale_execution::FullBlock;
use nuvale_storage::{DamageCause, LogItem, RawRecord, RecordKind, StorageError, StorageOptions};
use nuvale_types::{Epoch, Height, Signature};
use tempfile::{TempDir, tempdir};

use crate::crashes::catch_up;
use crate::harness::*;

/// A snapshot at the end, which replays no block below height 108.
pub fn write_long_history() -> (History, TempDir) {
    let (history, directory) = (History::with_blocks(300), tempdir().unwrap());
    history.write_to(directory.path(), 300);
    (history, directory)
}

pub fn find_records(directory: &Path, kind: RecordKind) -> Vec<RawRecord> {
    read_records(directory).into_iter().filter(|record| record.kind == kind).collect()
}

pub fn list_damage_causes(directory: &Path) -> Vec<DamageCause> {
    let causes = scan_log(directory).into_iter().filter_map(|item| match item {
        LogItem::Damage(damage) => Some(damage.cause),
        _ => None,
    });
    causes.collect()
}

/// Lets the scrubber find all damage, repairs it, and checks that the log alone gives the ledger.
pub fn scrub_and_repair(directory: &Path, history: &History) {
    let node = TestNode::open(directory, enable_scrubber(build_options()));
    wait_until("the log is repaired", || {
        node.repair_from(history);
        list_damage_causes(directory).is_empty()
    });
    history.assert_matches(&node.storage.ledger);
    drop(node);
    fs::remove_dir_all(directory.join("index")).unwrap();
    let node = TestNode::open(directory, build_options());
    assert!(!node.storage.has_lost_records);
    history.assert_matches(&node.storage.ledger);
}

#[test]
fn read_header_returns_no_damaged_header() {
    let (history, directory) = write_long_history();
    let extent = find_records(directory.path(), RecordKind::Block)[9].extent;
    let path = get_segment_path(directory.path(), extent.offset.segment);
    overwrite_bytes(&path, extent.offset.byte.into(), &vec![0; extent.length as usize]);
    let node = TestNode::open(directory.path(), build_options());
    let (ledger, block) = (&node.storage.ledger, history.get_block(Epoch(0), Height(10)));
    assert_eq!(ledger.read_header(Epoch(0), Height(10)).unwrap(), None);
    assert!(ledger.read_blocks(Epoch(0), Height(10), 0).is_err());
    assert!(ledger.repair_block(block).unwrap());
    assert_eq!(ledger.read_header(Epoch(0), Height(10)).unwrap(), Some(block.block.header));
}

#[test]
fn read_reports_a_damaged_block_and_only_the_committed_block_repairs_it() {
    let (history, directory) = write_long_history();
    damage_record(directory.path(), &find_records(directory.path(), RecordKind::Block)[9]);
    let node = TestNode::open(directory.path(), build_options());
    let ledger = &node.storage.ledger;
    assert!(!node.storage.has_lost_records);
    let is_reported =
        |error| matches!(error, StorageError::DamagedBlock { height: Height(10), .. });
    assert!(is_reported(read_all_leaves(ledger).unwrap_err()));
    assert!(is_reported(
        ledger
            .get_reader()
            .read_stream(build_stream(2, 0), Some(0), 99, 1 << 20, u64::MAX)
            .unwrap_err()
    ));
    assert!(is_reported(ledger.read_blocks(Epoch(0), Height(10), 0).unwrap_err()));
    assert_eq!(ledger.read_blocks(Epoch(0), Height(1), usize::MAX).unwrap().blocks.len(), 9);
    assert_eq!(
        ledger.get_reader().read_leaves(0..500, usize::MAX, |_, _| false).unwrap().len(),
        500
    );

    let forgeries: [fn(&mut FullBlock); 5] = [
        |forged| forged.batches.reverse(),
        |forged| Arc::make_mut(&mut forged.block).header.timestamp_ms += 1,
        |forged| Arc::make_mut(&mut forged.block).header.height = Height(u64::MAX),
        |forged| Arc::make_mut(&mut forged.block).proposal_signature = Signature::ZERO,
        |forged| Arc::make_mut(&mut forged.block).justification = None,
    ];
    for forge in forgeries {
        let mut forged = FullBlock::clone(history.get_block(Epoch(0), Height(10)));
        forge(&mut forged);
        assert!(!ledger.repair_block(&forged).unwrap());
    }
    assert_eq!(node.repair_from(&history), 1);
    history.assert_matches(ledger);
}

#[test]
fn found_damage_is_reported_after_each_restart_until_it_is_repaired() {
    let (history, directory) = write_long_history();
    damage_record(directory.path(), &find_records(directory.path(), RecordKind::Block)[9]);
    let open_node = || TestNode::open(directory.path(), build_options());
    let count_damage = || {
        let status = open_node().storage.ledger.get_status();
        (status.damaged_block_count, status.damaged_page_count)
    };
    open_node().storage.ledger.read_blocks(Epoch(0), Height(10), 0).unwrap_err();
    assert_eq!([count_damage(), count_damage()], [(1, 0); 2]);
    assert_eq!(open_node().repair_from(&history), 1);
    assert!(!directory.path().join("pending.repairs").exists());

    let table_path = directory.path().join("index/submissions.table");
    flip_bit(&table_path, 20);
    read_all_leaves(&open_node().storage.ledger).unwrap_err();
    assert_eq!(count_damage(), (0, 1));
    flip_bit(&table_path, 20);
    assert_eq!(count_damage(), (0, 0));
}

#[test]
fn repair_of_the_last_page_survives_the_next_append() {
    let (mut history, directory) = (History::with_blocks(5), tempdir().unwrap());
    history.write_to(directory.path(), 4);
    let last_block = find_records(directory.path(), RecordKind::Block).pop().unwrap();
    let mut node = TestNode::open(
        directory.path(),
        StorageOptions { snapshot_interval_bytes: 0, ..build_options() },
    );
    node.append(build_records(&history.commits[4]).split_off(1)).unwrap();
    drop(node);
    damage_record(directory.path(), &last_block);
    let node = TestNode::open(directory.path(), build_options());
    assert!(node.storage.has_lost_records);
    assert_eq!(node.repair_from(&history), 1);
    history.add_blocks(1);
    catch_up(directory.path(), node, &history);
}

#[test]
fn flipped_bit_in_any_record_that_replay_needs_is_reported_and_kept() {
    let mut history = History::with_blocks(4);
    history.end_epoch();
    history.add_blocks(25);
    let original = tempdir().unwrap();
    history.write_to(original.path(), 0);
    let records = read_records(original.path());
    assert!(records.iter().any(|record| record.kind == RecordKind::Seal));
    // The last write has two records, and damage to it is indistinguishable from a torn write.
    for (index, record) in records[..records.len() - 2].iter().enumerate() {
        let directory = copy_directory(original.path());
        let (offset, length) = (record.extent.offset, record.extent.length as usize);
        let byte = offset.byte as usize + if index % 3 == 0 { index % 16 } else { length - 1 };
        flip_bit(&get_segment_path(directory.path(), offset.segment), byte as u64);
        assert_eq!(list_damage_causes(directory.path()), [DamageCause::InvalidRecord]);
        let node = TestNode::open(directory.path(), build_options());
        assert!(node.storage.has_lost_records);
        assert!(fs::read_dir(directory.path().join("damaged")).unwrap().next().is_some());
        assert!(node.storage.recovered.uncommitted_blocks.len() <= 1);
        catch_up(directory.path(), node, &history);
    }
}

#[test]
fn scrubber_repairs_every_kind_of_record_and_the_segment_header() {
    let mut history = History::with_blocks(60);
    history.end_epoch();
    history.add_blocks(5);
    let directory = tempdir().unwrap();
    history.write_to(directory.path(), 66);
    let [blocks, certificates, seals] =
        [RecordKind::Block, RecordKind::Certificate, RecordKind::Seal]
            .map(|kind| find_records(directory.path(), kind));
    for record in
        [&blocks[3], &certificates[3], &blocks[4], &certificates[30], &certificates[60], &seals[0]]
    {
        damage_record(directory.path(), record);
    }
    flip_bit(&get_segment_path(directory.path(), 0), 20);
    scrub_and_repair(directory.path(), &history);
}

#[test]
fn missing_truncated_swapped_and_foreign_segments_are_detected_and_repaired() {
    let (history, original) = write_long_history();
    let other_node = tempdir().unwrap();
    history.write_to(other_node.path(), 300);
    let read_segment =
        |directory: &TempDir, index| fs::read(get_segment_path(directory.path(), index)).unwrap();
    let cases = [
        (None, DamageCause::MissingSegment),
        (Some(read_segment(&original, 1)[..9000].to_vec()), DamageCause::InvalidRecord),
        (Some(read_segment(&original, 2)), DamageCause::MisplacedSegment { actual_index: 2 }),
        (Some(read_segment(&other_node, 1)), DamageCause::ForeignSegment),
    ];
    for (replacement, expected_cause) in cases {
        let directory = copy_directory(original.path());
        let path = get_segment_path(directory.path(), 1);
        replacement
            .map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes))
            .unwrap();
        assert_eq!(list_damage_causes(directory.path())[0], expected_cause);

        let without_index = copy_directory(directory.path());
        fs::remove_dir_all(without_index.path().join("index")).unwrap();
        let node = TestNode::open(without_index.path(), build_options());
        assert!(node.storage.has_lost_records);
        catch_up(without_index.path(), node, &history);
        scrub_and_repair(directory.path(), &history);
    }
}

#[test]
fn missing_segments_are_found_at_the_start_of_a_pass() {
    let (mut history, directory) = (History::with_blocks(0), tempdir().unwrap());
    (0..100).for_each(|_| history.add_entries(build_stream(0, 0), &[[0; 2000]; 35]));
    history.add_blocks(200);
    history.write_to(directory.path(), 300);
    let paths = [5, 50].map(|index| get_segment_path(directory.path(), index));
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    // At this rate, the pass never gets from one of them to the other.
    let options = StorageOptions { scrub_bytes_per_second: Some(1), ..build_options() };
    let node = TestNode::open(directory.path(), options);
    let count_damaged_blocks = || node.storage.ledger.get_status().damaged_block_count;
    wait_until("the block of each segment awaits repair", || count_damaged_blocks() == 2);
}

#[test]
fn log_that_ends_before_the_snapshot_has_lost_records() {
    let (history, directory) = write_long_history();
    let last_segment =
        find_records(directory.path(), RecordKind::Block).pop().unwrap().extent.offset.segment;
    fs::remove_file(get_segment_path(directory.path(), last_segment)).unwrap();
    let node = TestNode::open(directory.path(), build_options());
    assert!(node.storage.has_lost_records && !node.get_missing(&history).is_empty());
    catch_up(directory.path(), node, &history);
}

#[test]
fn missing_or_damaged_derived_files_are_rebuilt_at_start() {
    let (history, original) = write_long_history();
    let faults: [fn(&Path); 4] = [
        |index| fs::remove_dir_all(index).unwrap(),
        |index| fs::remove_file(index.join("submissions.table")).unwrap(),
        |index| fs::write(index.join("tree-00.table"), [0; 4096]).unwrap(),
        |index| flip_bit(&index.join("snapshot"), 100),
    ];
    for apply_fault in faults {
        let directory = copy_directory(original.path());
        apply_fault(&directory.path().join("index"));
        let node = TestNode::open(directory.path(), build_options());
        assert!(!node.storage.has_lost_records);
        history.assert_matches(&node.storage.ledger);
    }
}

#[test]
fn damaged_index_pages_fail_reads_until_the_scrubber_rebuilds_them() {
    let (history, directory) = write_long_history();
    let paths = ["blocks", "submissions", "tree-00", "tree-04"]
        .map(|name| directory.path().join(format!("index/{name}.table")));
    let read_tables = || paths.each_ref().map(|path| fs::read(path).unwrap());
    let expected = read_tables();
    paths.iter().for_each(|path| flip_bit(path, path.metadata().unwrap().len() - 100));
    let node = TestNode::open(directory.path(), build_options());
    assert!(matches!(
        read_all_leaves(&node.storage.ledger),
        Err(StorageError::DamagedIndex { .. })
    ));
    drop(node);
    let node = TestNode::open(directory.path(), enable_scrubber(build_options()));
    wait_until("the pages are rebuilt", || read_tables() == expected);
    history.assert_matches(&node.storage.ledger);
}

#[test]
fn foreign_first_segment_does_not_invalidate_the_others() {
    let ((history, directory), (_, other_node)) = (write_long_history(), write_long_history());
    fs::copy(get_segment_path(other_node.path(), 0), get_segment_path(directory.path(), 0))
        .unwrap();
    assert!(!TestNode::open(directory.path(), build_options()).storage.has_lost_records);
    scrub_and_repair(directory.path(), &history);
}

#[test]
fn damaged_header_of_the_only_segment_has_lost_records() {
    let (history, directory) = (History::with_blocks(3), tempdir().unwrap());
    TestNode::open(directory.path(), StorageOptions::default()).commit(&history.commits);
    flip_bit(&get_segment_path(directory.path(), 0), 45);
    let node = TestNode::open(directory.path(), build_options());
    assert!(node.storage.has_lost_records);
    catch_up(directory.path(), node, &history);
}

#[test]
fn backup_of_the_sealed_segments_restores_a_prefix() {
    let (history, original) = write_long_history();
    let backup = tempdir().unwrap();
    fs::create_dir(backup.path().join("log")).unwrap();
    for index in 0..3 {
        fs::copy(get_segment_path(original.path(), index), get_segment_path(backup.path(), index))
            .unwrap();
    }
    let node = TestNode::open(backup.path(), build_options());
    assert!(node.get_size() > 0 && !node.storage.has_lost_records);
    catch_up(backup.path(), node, &history);
}
