//! What a recovery report claims of archived history.

use std::ops::Range;

use nuvale_execution::LostRanges;
use nuvale_storage::HistoryScan;

use super::*;

/// Opens the directory without the archive's options, as an export does.
fn list_missing_positions(tiers: &Tiers, reads_archive: bool) -> Vec<Range<u64>> {
    let scan = HistoryScan { reads_archive, ..HistoryScan::default() };
    tiers.open(build_options()).storage.ledger.scan_holdings(scan).list_unreadable_positions()
}

#[test]
fn positions_of_lost_or_unread_objects_count_as_missing() {
    let tiers = Tiers::with_history();
    assert_eq!(list_missing_positions(&tiers, true), []);
    let evicted = list_missing_positions(&tiers, false);
    let [Range { start: 0, end: evicted_end }] = evicted[..] else { panic!("{evicted:?}") };
    assert!(evicted_end < tiers.open(build_options()).get_size());

    let object_path = tiers.get_object_path(SEGMENT);
    overwrite_bytes(&object_path, 1000, b"altered");
    let altered = list_missing_positions(&tiers, true);
    fs::remove_file(&object_path).unwrap();
    assert_eq!(list_missing_positions(&tiers, true), altered);
    let [positions] = &altered[..] else { panic!("{altered:?}") };
    let node = tiers.open(build_options());
    let is_readable = |position| {
        let reader = node.storage.ledger.get_reader();
        reader.read_leaves(position..position + 1, 1, |_, _| true).is_ok()
    };
    assert!(is_readable(positions.start - 1) && is_readable(positions.end));
    assert!(!is_readable(positions.start) && !is_readable(positions.end - 1));
    drop(node);

    fs::remove_dir_all(tiers.get_archive_path()).unwrap();
    assert_eq!(list_missing_positions(&tiers, true), evicted);
}

/// J7. The loss has all blocks of the object, of which only those in an altered chunk are destroyed.
#[test]
fn a_segment_with_lost_blocks_is_archived_again_with_its_other_blocks() {
    for is_object_deleted in [false, true] {
        let tiers = Tiers::with_history();
        match is_object_deleted {
            true => fs::remove_file(tiers.get_object_path(SEGMENT)).unwrap(),
            false => overwrite_bytes(&tiers.get_object_path(SEGMENT), 1000, b"altered"),
        }
        let exported = tiers.open(build_options()).storage.ledger.scan_holdings(Default::default());
        let mut lost = LostRanges::default();
        lost.insert_blocks(exported.list_unreadable_blocks());
        let mut node = tiers.open(tiers.build_options());
        node.storage.apply_lost_ranges(&lost.into());
        let ledger = &node.storage.ledger;
        read_all_leaves(ledger).unwrap_err();
        wait_until("the padded segment replaces its object", || {
            let status = get_status(&node);
            status.restored_file_total > 0 && status.damaged_file_count == 0
        });
        tiers.wait_until_evicted(&[SEGMENT]);
        wait_until("no damage is listed", || !ledger.get_status().has_local_damage());
        let (gaps, signed) = (ledger.list_history_gaps(), exported.list_unreadable_positions());
        assert_eq!(ledger.scan_holdings(Default::default()).list_unreadable_positions(), gaps);
        assert!(gaps == signed || !is_object_deleted && gaps[0].end <= signed[0].end, "{gaps:?}");
        for position in signed[0].start.saturating_sub(1)..=signed[0].end {
            match ledger.get_reader().read_leaves(position..position + 1, 1, |_, _| true) {
                Err(StorageError::MissingHistory) => assert!(gaps[0].contains(&position)),
                leaves => assert!(leaves.unwrap()[0] == HISTORY.leaves[position as usize]),
            }
        }
        assert!(!ledger.get_status().has_local_damage());
    }
}

/// Alters the object of `SEGMENT`, signs its loss, and returns the node once padding has replaced that object.
fn pad_altered_object(tiers: &Tiers) -> TestNode {
    overwrite_bytes(&tiers.get_object_path(SEGMENT), 1000, b"altered");
    let exported = tiers.open(build_options()).storage.ledger.scan_holdings(Default::default());
    let mut lost = LostRanges::default();
    lost.insert_blocks(exported.list_unreadable_blocks());
    let mut node = tiers.open(tiers.build_options());
    node.storage.apply_lost_ranges(&lost.into());
    read_all_leaves(&node.storage.ledger).unwrap_err();
    wait_until("the object is replaced", || get_status(&node).restored_file_total > 0);
    tiers.wait_until_evicted(&[SEGMENT]);
    node
}

/// The altered chunk has other, intact records, which no download returns.
#[test]
fn the_bytes_of_an_object_that_padding_replaces_are_kept() {
    let tiers = Tiers::with_history();
    let mut expected = fs::read(tiers.get_object_path(SEGMENT)).unwrap();
    expected[1000..1007].copy_from_slice(b"altered");
    let _node = pad_altered_object(&tiers);
    let mut entries = fs::read_dir(tiers.get_data_path("damaged")).into_iter().flatten();
    assert!(entries.any(|entry| fs::read(entry.unwrap().path()).unwrap() == expected));
}

#[test]
fn known_issue_a_node_asks_its_peers_for_padded_blocks_that_it_has_archived() {
    let tiers = Tiers::with_history();
    let node = pad_altered_object(&tiers);
    let blocks = node.storage.ledger.list_replaceable_padding().unwrap();
    nuvale_test_support::expect_failure(!blocks.is_empty());
}
