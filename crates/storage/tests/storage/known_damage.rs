//! R5: found damage counts until it is repaired, and is repaired without the scrubber.

use std::fs;
use std::path::Path;

use nuvale_storage::{LogOffset, RecordKind, StorageOptions};
use nuvale_types::{Epoch, Height};
use tempfile::tempdir;

use crate::damage::{find_records, list_damage_causes, write_long_history};
use crate::harness::*;

/// Waits until the node knows of no damage, and checks that its log then has none.
pub fn repair_known_damage(directory: &Path, node: &TestNode, history: &History) {
    wait_until("the known damage is repaired", || {
        node.repair_from(history);
        !node.storage.ledger.get_status().has_local_damage()
    });
    assert_eq!(list_damage_causes(directory), []);
    history.assert_matches(&node.storage.ledger);
}

#[test]
fn missing_and_truncated_files_are_found_without_a_read_or_the_scrubber() {
    let (history, directory) = write_long_history();
    let node = TestNode::open(directory.path(), build_options());
    let faults: [fn(&Path); 3] = [
        |directory| fs::remove_file(get_segment_path(directory, 0)).unwrap(),
        |directory| {
            let path = get_segment_path(directory, 1);
            fs::File::options().write(true).open(path).unwrap().set_len(9000).unwrap();
        },
        |directory| fs::remove_file(directory.join("index/tree-00.table")).unwrap(),
    ];
    for apply_fault in faults {
        let found_count = node.storage.ledger.get_status().found_damage_total;
        apply_fault(directory.path());
        wait_until("the damage is found", || {
            node.storage.ledger.get_status().found_damage_total > found_count
        });
        repair_known_damage(directory.path(), &node, &history);
    }
}

#[test]
fn rest_of_a_lost_segment_counts_as_damage_after_the_repair_of_one_block_and_a_restart() {
    let (history, original) = write_long_history();
    let faults: [fn(&Path); 2] =
        [|path| fs::remove_file(path).unwrap(), |path| overwrite_bytes(path, 60, &[0; 60_000])];
    for apply_fault in faults {
        let directory = copy_directory(original.path());
        let node = TestNode::open(directory.path(), build_options());
        apply_fault(&get_segment_path(directory.path(), 0));
        node.storage.ledger.read_blocks(Epoch(0), Height(10), 0).unwrap_err();
        assert!(node.storage.ledger.repair_block(history.get_block(Epoch(0), Height(10))).unwrap());
        drop(node);
        let node = TestNode::open(directory.path(), build_options());
        assert!(node.storage.ledger.get_status().has_local_damage());
        repair_known_damage(directory.path(), &node, &history);
    }
}

#[test]
fn damage_counts_after_a_restart_with_an_empty_damaged_or_earlier_list() {
    let (history, original) = write_long_history();
    damage_record(original.path(), &find_records(original.path(), RecordKind::Block)[9]);
    let list_of_version_0_3_0 = [&[0][..], &0u64.to_le_bytes(), &10u64.to_le_bytes()].concat();
    for list in [&[][..], &[0xff; 40], &list_of_version_0_3_0] {
        let directory = copy_directory(original.path());
        fs::write(directory.path().join("pending.repairs"), list).unwrap();
        let node = TestNode::open(directory.path(), build_options());
        assert!(node.storage.ledger.get_status().has_local_damage());
        repair_known_damage(directory.path(), &node, &history);
    }
}

#[test]
fn damage_beyond_the_capacity_of_the_queue_is_repaired() {
    let (history, directory) = write_long_history();
    let blocks = find_records(directory.path(), RecordKind::Block);
    let heights = (2..100).step_by(6);
    heights.clone().for_each(|height| damage_record(directory.path(), &blocks[height - 1]));
    let options = StorageOptions { max_queued_repairs: 4, ..build_options() };
    let node = TestNode::open(directory.path(), options);
    for height in heights {
        node.storage.ledger.read_blocks(Epoch(0), Height(height as u64), 0).unwrap_err();
    }
    assert_eq!(node.storage.ledger.get_status().damaged_block_count, 4);
    repair_known_damage(directory.path(), &node, &history);
}

#[test]
fn index_page_and_the_blocks_that_its_rebuild_needs_are_repaired_without_the_scrubber() {
    let (history, directory) = write_long_history();
    damage_record(directory.path(), &find_records(directory.path(), RecordKind::Block)[3]);
    flip_bit(&directory.path().join("index/tree-00.table"), 20);
    let node = TestNode::open(directory.path(), build_options());
    node.storage.ledger.get_reader().read_leaves(0..1, 1, |_, _| false).unwrap_err();
    repair_known_damage(directory.path(), &node, &history);
}

#[test]
fn damaged_certificate_fails_the_read_and_is_repaired() {
    let (history, directory) = write_long_history();
    damage_record(directory.path(), &find_records(directory.path(), RecordKind::Certificate)[9]);
    let node = TestNode::open(directory.path(), build_options());
    let header = history.get_block(Epoch(0), Height(10)).block.header;
    node.storage.ledger.get_reader().read_certificates_after(&header).unwrap_err();
    let page = node.storage.ledger.read_limited_blocks(Epoch(0), Height(10), 2, 1 << 20).unwrap();
    node.storage.ledger.get_reader().read_certificates_in_page(&page, 0).unwrap_err();
    repair_known_damage(directory.path(), &node, &history);
}

/// Overwrites blocks whose submissions are on the first two pages of their table, and damages the first page of `table_name`.
pub fn damage_adjacent_blocks(directory: &Path, table_name: &str) {
    for block in &find_records(directory, RecordKind::Block)[2..36] {
        let offset = block.extent.offset;
        let bytes = vec![0xff; block.extent.length as usize + 16];
        overwrite_bytes(&get_segment_path(directory, offset.segment), offset.byte.into(), &bytes);
    }
    flip_bit(&directory.join(format!("index/{table_name}.table")), 20);
}

#[test]
fn blocks_are_repaired_although_their_rows_are_damaged_too() {
    let mut history = History::with_blocks(30);
    history.add_empty_blocks(2);
    history.add_blocks(2);
    history.end_epoch();
    history.add_empty_blocks(1);
    history.add_blocks(330);
    let original = tempdir().unwrap();
    history.write_to(original.path(), history.commits.len());
    let faults: [fn(&Path); 5] = [
        |directory| (0..3).for_each(|it| fs::remove_file(get_segment_path(directory, it)).unwrap()),
        // The last block of the page, and the first one after it.
        |directory| {
            let blocks = find_records(directory, RecordKind::Block);
            blocks[126..128].iter().for_each(|block| damage_record(directory, block));
        },
        |directory| {
            damage_record(directory, &find_records(directory, RecordKind::Block)[3]);
            flip_bit(&directory.join("index/submissions.table"), 20);
        },
        |directory| damage_adjacent_blocks(directory, "submissions"),
        |directory| damage_adjacent_blocks(directory, "tree-00"),
    ];
    std::thread::scope(|scope| {
        for apply_fault in faults {
            let (directory, history) = (copy_directory(original.path()), &history);
            scope.spawn(move || {
                apply_fault(directory.path());
                flip_bit(&directory.path().join("index/blocks.table"), 100);
                let node = TestNode::open(directory.path(), enable_scrubber(build_options()));
                let ledger = &node.storage.ledger;
                wait_until("a pass has ended", || ledger.get_status().scrub_pass_total > 0);
                repair_known_damage(directory.path(), &node, history);
                drop(node);
                fs::remove_dir_all(directory.path().join("index")).unwrap();
                let node = TestNode::open(directory.path(), build_options());
                assert!(!node.storage.has_lost_records);
                history.assert_matches(&node.storage.ledger);
            });
        }
    });
}

#[test]
fn last_index_page_is_rebuilt_although_the_log_lacks_the_last_certificate() {
    let (mut history, directory) = (History::with_blocks(3), tempdir().unwrap());
    history.add_entries(build_stream(0, 0), &["entry"; 200]);
    let options = StorageOptions { snapshot_interval_bytes: 0, ..build_options() };
    let mut node = TestNode::open(directory.path(), options);
    node.commit(&history.commits[..3]);
    node.append(build_records(&history.commits[3])[..1].to_vec()).unwrap();
    node.storage.ledger_writer.apply_commit(&history.commits[3]).unwrap();
    drop(node);
    flip_bit(&directory.path().join("index/tree-00.table"), 20);
    let node = TestNode::open(directory.path(), build_options());
    read_all_leaves(&node.storage.ledger).unwrap_err();
    repair_known_damage(directory.path(), &node, &history);
}

#[test]
fn repair_fails_while_the_log_directory_is_missing() {
    let (history, directory) = write_long_history();
    let node = TestNode::open(directory.path(), build_options());
    fs::remove_dir_all(directory.path().join("log")).unwrap();
    let ledger = &node.storage.ledger;
    ledger.read_blocks(Epoch(0), Height(10), 0).unwrap_err();
    ledger.repair_block(history.get_block(Epoch(0), Height(10))).unwrap_err();
    assert!(ledger.get_status().has_local_damage());
}

#[test]
fn truncation_of_the_last_segment_is_found_although_an_append_extends_it_again() {
    let (history, directory) = (History::with_blocks(12), tempdir().unwrap());
    let mut node = TestNode::open(directory.path(), build_options());
    node.commit(&history.commits[..10]);
    // The preallocator would extend the file too.
    let next_path = get_segment_path(directory.path(), 1);
    wait_until("segment 0 is preallocated", || next_path.exists());
    let path = get_segment_path(directory.path(), 0);
    fs::File::options().write(true).open(path).unwrap().set_len(4096).unwrap();
    node.commit(&history.commits[10..]);
    wait_until("the damage is found", || node.storage.ledger.get_status().has_local_damage());
    repair_known_damage(directory.path(), &node, &history);
}

fn truncate_segment(directory: &Path, end: LogOffset) {
    let path = get_segment_path(directory, end.segment);
    fs::File::options().write(true).open(path).unwrap().set_len(end.byte.into()).unwrap();
}

#[test]
fn sealed_segment_that_was_truncated_before_the_start_is_found() {
    let (history, directory) = write_long_history();
    let offset = find_records(directory.path(), RecordKind::Block)[5].extent.offset;
    truncate_segment(directory.path(), offset);
    let node = TestNode::open(directory.path(), build_options());
    assert!(!node.storage.has_lost_records, "the start must not replay segment 0");
    wait_until("the damage is found", || node.storage.ledger.get_status().has_local_damage());
    repair_known_damage(directory.path(), &node, &history);
}

#[test]
fn truncation_of_an_uncommitted_block_is_found_once_it_commits() {
    let (mut history, directory) = (History::with_blocks(10), tempdir().unwrap());
    // Block 11 exceeds the last partial page, which the next append writes again.
    history.add_entries(build_stream(0, 0), &["entry".repeat(2000)]);
    history.add_blocks(1);
    let mut node = TestNode::open(directory.path(), build_options());
    node.commit(&history.commits[..10]);
    node.append(build_records(&history.commits[10])).unwrap();
    wait_until("segment 0 is preallocated", || get_segment_path(directory.path(), 1).exists());
    let offset = find_records(directory.path(), RecordKind::Block)[9].extent.offset;
    truncate_segment(directory.path(), offset);
    node.append(build_records(&history.commits[11])).unwrap();
    let ledger = node.storage.ledger.clone();
    wait_until("block 10 is repaired", || {
        node.repair_from(&history);
        let status = ledger.get_status();
        status.repaired_block_total > 0 && !status.has_local_damage()
    });
    for commit in &history.commits[10..] {
        node.storage.ledger_writer.apply_commit(commit).unwrap();
    }
    wait_until("the damage of block 11 is found", || ledger.get_status().has_local_damage());
    repair_known_damage(directory.path(), &node, &history);
}

#[test]
fn missing_positions_include_lost_segments_and_known_damage() {
    let (_, original) = write_long_history();
    let faults: [fn(&Path); 3] = [
        |directory| fs::remove_file(get_segment_path(directory, 1)).unwrap(),
        |directory| {
            truncate_segment(directory, find_records(directory, RecordKind::Block)[5].extent.offset)
        },
        |directory| {
            let extent = find_records(directory, RecordKind::Block)[9].extent;
            let zeros = vec![0; extent.length as usize];
            overwrite_bytes(&get_segment_path(directory, 0), extent.offset.byte.into(), &zeros);
            let node = TestNode::open(directory, build_options());
            node.storage.ledger.read_blocks(Epoch(0), Height(10), 0).unwrap_err();
        },
    ];
    for apply_fault in faults {
        // The start of the repair creates or seals the segment again.
        for has_repair_started in [false, true] {
            let directory = copy_directory(original.path());
            apply_fault(directory.path());
            let node = TestNode::open(directory.path(), build_options());
            let ledger = &node.storage.ledger;
            if has_repair_started {
                wait_until("blocks are queued", || ledger.get_status().damaged_block_count > 0);
            }
            let actual = Vec::from_iter(
                ledger
                    .scan_holdings(Default::default())
                    .list_unreadable_positions()
                    .into_iter()
                    .flatten(),
            );
            let is_unreadable = |position: &u64| {
                ledger.get_reader().read_leaves(*position..position + 1, 1, |_, _| true).is_err()
            };
            let expected = Vec::from_iter((0..node.get_size()).filter(is_unreadable));
            assert!(!expected.is_empty());
            assert_eq!(actual, expected);
        }
    }
}

#[test]
fn missing_positions_include_damage_that_nothing_has_read() {
    let (_, directory) = write_long_history();
    let extent = find_records(directory.path(), RecordKind::Block)[9].extent;
    let zeros = vec![0; extent.length as usize];
    overwrite_bytes(&get_segment_path(directory.path(), 0), extent.offset.byte.into(), &zeros);
    let node = TestNode::open(directory.path(), build_options());
    let ledger = &node.storage.ledger;
    let holdings = ledger.scan_holdings(Default::default());
    let (actual, blocks) =
        (holdings.list_unreadable_positions(), holdings.list_unreadable_blocks());
    assert_eq!(blocks, Vec::from_iter(Some((Epoch(0), Height(10))..(Epoch(0), Height(11)))));
    let is_unreadable = |position: &u64| {
        ledger.get_reader().read_leaves(*position..position + 1, 1, |_, _| true).is_err()
    };
    let expected = Vec::from_iter((0..node.get_size()).filter(is_unreadable));
    assert!(!expected.is_empty());
    assert_eq!(Vec::from_iter(actual.into_iter().flatten()), expected);
}

#[test]
fn a_repeated_challenge_finds_damage_that_followed_its_pass() {
    let (history, directory) = (History::with_blocks(100), tempfile::tempdir().unwrap());
    history.write_to(directory.path(), 0);
    let node = TestNode::open(directory.path(), build_options());
    let (ledger, nonce, size) = (&node.storage.ledger, nuvale_types::Digest::ZERO, node.get_size());
    let verifier = nuvale_storage::CopyVerifier::new(ledger.clone());
    wait_until("the pass ends", || verifier.poll_challenge(nonce, size).unwrap().is_finished);
    let (reader, answer) = (ledger.get_reader(), verifier.find_answer(nonce, size).unwrap());
    assert_eq!(
        reader.repeat_challenge(&answer).unwrap(),
        reader.answer_challenge(nonce, size).unwrap()
    );
    overwrite_bytes(&get_segment_path(directory.path(), 1), 0, &[0; 60_000]);
    reader.repeat_challenge(&answer).unwrap_err();
    assert!(ledger.get_status().has_local_damage());
}

#[test]
fn a_verification_reads_only_new_segments_until_the_node_finds_damage() {
    let (mut history, directory) = (History::with_blocks(400), tempfile::tempdir().unwrap());
    history.write_to(directory.path(), 0);
    let mut node = TestNode::open(directory.path(), build_options());
    let verifier = nuvale_storage::CopyVerifier::new(node.storage.ledger.clone());
    let run_pass = |node: &TestNode| {
        let poll_pass =
            || verifier.poll_challenge(nuvale_types::Digest::ZERO, node.get_size()).unwrap();
        wait_until("the pass ends", || poll_pass().is_finished);
        poll_pass().verified_bytes
    };
    let full_bytes = run_pass(&node);
    history.add_blocks(100);
    node.commit(node.get_missing(&history));
    assert!((full_bytes / 5..full_bytes * 2 / 3).contains(&run_pass(&node)));

    overwrite_bytes(&get_segment_path(directory.path(), 1), 0, &[0; 60_000]);
    read_all_leaves(&node.storage.ledger).unwrap_err();
    wait_until("the damage is repaired", || {
        node.repair_from(&history);
        !node.storage.ledger.get_status().has_damage()
    });
    assert!(run_pass(&node) > full_bytes);
}

/// Returns the bytes that the verification with nonce 0 reads after a start.
fn verify_after_restart(directory: &Path) -> u64 {
    let node = TestNode::open(directory, build_options());
    let verifier = nuvale_storage::CopyVerifier::new(node.storage.ledger.clone());
    let poll_pass = || verifier.poll_challenge(nuvale_types::Digest::ZERO, 0).unwrap();
    wait_until("the pass ends", || poll_pass().is_finished);
    poll_pass().verified_bytes
}

#[test]
fn a_verification_resumes_after_a_restart_for_the_files_that_are_unchanged() {
    let (history, directory) = (History::with_blocks(400), tempdir().unwrap());
    history.write_to(directory.path(), history.commits.len());
    let full_bytes = verify_after_restart(directory.path());
    let resumed_bytes = verify_after_restart(directory.path());
    assert!(resumed_bytes < full_bytes / 8, "{resumed_bytes} of {full_bytes}");
    // A restored backup has the saved list, and other files.
    assert_eq!(verify_after_restart(copy_directory(directory.path()).path()), full_bytes);

    // A segment is overwritten while the node is stopped.
    let path = get_segment_path(directory.path(), 1);
    let original = fs::read(&path).unwrap();
    fs::write(&path, &original).unwrap();
    assert!(verify_after_restart(directory.path()) > resumed_bytes + 60_000);

    damage_record(directory.path(), &find_records(directory.path(), RecordKind::Block)[9]);
    let node = TestNode::open(directory.path(), build_options());
    node.storage.ledger.read_blocks(Epoch(0), Height(10), 0).unwrap_err();
    repair_known_damage(directory.path(), &node, &history);
    drop(node);
    assert!(verify_after_restart(directory.path()) > full_bytes * 9 / 10);
}

#[test]
fn a_scan_of_the_tail_also_reads_missing_segments_and_recorded_damage() {
    let (history, directory) = (History::with_blocks(600), tempdir().unwrap());
    history.write_to(directory.path(), history.commits.len());
    let blocks = find_records(directory.path(), RecordKind::Block);
    let scan_holdings = |node: &TestNode, max_tail_bytes| {
        let read_bytes = std::cell::Cell::new(0);
        let record_progress = &|byte_count| read_bytes.set(read_bytes.get() + byte_count);
        let scan =
            nuvale_storage::HistoryScan { reads_archive: true, max_tail_bytes, record_progress };
        (node.storage.ledger.scan_holdings(scan).list_unreadable_blocks(), read_bytes.get())
    };
    let node = TestNode::open(directory.path(), build_options());
    let (unreadable, read_bytes) = scan_holdings(&node, 100_000);
    assert!(unreadable.is_empty() && (90_000..110_000).contains(&read_bytes), "{read_bytes}");

    // The second has no recorded damage, and follows a segment with some. The last is in the tail.
    let next = blocks.iter().find(|it| it.extent.offset.segment > blocks[9].extent.offset.segment);
    [&blocks[9], next.unwrap(), &blocks[590]]
        .iter()
        .for_each(|it| damage_record(directory.path(), it));
    node.storage.ledger.read_blocks(Epoch(0), Height(10), 0).unwrap_err();
    fs::remove_file(get_segment_path(directory.path(), 6)).unwrap();
    let ((unreadable, read_bytes), (expected, all_bytes)) =
        (scan_holdings(&node, 100_000), scan_holdings(&node, u64::MAX));
    assert_eq!((unreadable.len(), &unreadable), (4, &expected));
    assert!(read_bytes < all_bytes / 2, "{read_bytes} of {all_bytes}");
}
