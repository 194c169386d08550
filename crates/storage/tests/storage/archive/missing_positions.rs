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
fn an_object_with_lost_blocks_is_kept_and_only_its_unreadable_entries_are_a_gap() {
    for is_object_deleted in [false, true] {
        let tiers = Tiers::with_history();
        let object_path = tiers.get_object_path(SEGMENT);
        let original = fs::read(&object_path).unwrap();
        match is_object_deleted {
            true => fs::remove_file(&object_path).unwrap(),
            false => overwrite_bytes(&object_path, 1000, b"altered"),
        }
        let expected = fs::read(&object_path).ok();
        let exported = tiers.open(build_options()).storage.ledger.scan_holdings(Default::default());
        let mut lost = LostRanges::default();
        lost.insert_blocks(exported.list_unreadable_blocks());
        let mut node = tiers.open(tiers.build_options());
        node.storage.apply_lost_ranges(&lost.into());
        let ledger = &node.storage.ledger;
        read_all_leaves(ledger).unwrap_err();
        wait_until("the lost blocks are requested from the peers", || {
            ledger.get_status().has_destroyed_blocks
                && !ledger.list_damaged_blocks(None, 1).is_empty()
        });
        let (gaps, signed) = (ledger.list_history_gaps(), exported.list_unreadable_positions());
        assert!(gaps == signed || !is_object_deleted && gaps[0].end <= signed[0].end, "{gaps:?}");
        for position in signed[0].start.saturating_sub(1)..=signed[0].end {
            match ledger.get_reader().read_leaves(position..position + 1, 1, |_, _| true) {
                Err(_) => assert!(gaps[0].contains(&position)),
                Ok(leaves) => assert!(leaves[0] == HISTORY.leaves[position as usize]),
            }
        }
        std::thread::sleep(std::time::Duration::from_secs(2));
        assert!(fs::read(&object_path).ok() == expected && ledger.get_status().has_damage());

        fs::write(&object_path, original).unwrap();
        wait_until("the copy is complete", || {
            ledger.list_history_gaps().is_empty() && !ledger.get_status().has_damage()
        });
    }
}
