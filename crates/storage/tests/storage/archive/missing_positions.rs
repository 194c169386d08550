//! What a recovery report claims of archived history.

use std::ops::Range;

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
