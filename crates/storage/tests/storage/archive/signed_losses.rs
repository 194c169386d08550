//! J6, J7: a lost object in a report, and in a replay that has its signed loss.

use nuvale_execution::{JoinSnapshot, LossDeclaration, LostRange, LostRanges, SignedLoss};
use nuvale_storage::HistoryScan;
use nuvale_types::Epoch;

use super::*;
use crate::join::build_snapshot;

/// Deletes the object of segment 5, and returns the indexes of the commits whose blocks it had.
fn remove_object(tiers: &Tiers) -> std::ops::Range<usize> {
    let items = LogReader::open(&tiers.get_data_path("")).unwrap().scan_segment(5);
    let headers = Vec::from_iter(items.into_headers().map(|item| item.unwrap().1));
    let start = HISTORY.iter_blocks().position(|it| it.block.header == headers[0]).unwrap();
    fs::remove_file(tiers.get_object_path("log/0000000005.segment")).unwrap();
    start..start + headers.len()
}

#[test]
fn a_replay_splits_the_log_at_an_object_whose_loss_is_signed() {
    for refuses_lost_records in [false, true] {
        let tiers = Tiers::with_history();
        let indexes = remove_object(&tiers);
        fs::remove_dir_all(tiers.get_object_path("snapshots")).unwrap();
        fs::remove_dir_all(tiers.get_data_path("index")).unwrap();
        let [before, resume] =
            [indexes.start, indexes.end].map(|it| build_snapshot(&HISTORY, it).state().clone());
        let range = LostRange {
            before_epoch: before.committee().epoch(),
            before: before.tip(),
            resume: resume.compute_snapshot_id(),
            is_before_confirmed: true,
            is_resume_confirmed: true,
            subtree_hashes: Vec::new(),
        };
        let (ledger_id, ranges) = (resume.epochs().ledger_id(), vec![range.clone()]);
        let loss = SignedLoss {
            declaration: LossDeclaration { ledger_id, epoch: Epoch(1), ranges },
            signatures: Vec::new(),
            snapshots: vec![JoinSnapshot::from_state(resume).encode()],
        };
        fs::write(tiers.get_data_path("log/first.loss"), nuvale_types::encoding::encode(&loss))
            .unwrap();

        let options = if refuses_lost_records { build_options() } else { tiers.build_options() };
        let mut node = tiers.open(StorageOptions { refuses_lost_records, ..options });
        let mut lost = LostRanges::default();
        lost.insert_ranges(&loss.declaration.ranges);
        node.storage.apply_lost_ranges(&lost.into());
        let (ledger, positions) = (&node.storage.ledger, range.get_positions());
        assert_eq!(node.get_size(), HISTORY.leaves.len() as u64);
        assert_eq!(ledger.list_history_gaps(), std::slice::from_ref(&positions));
        for position in [0, positions.start - 1, positions.end, node.get_size() - 1] {
            let leaves = ledger.get_reader().read_leaves(position..position + 1, 0, |_, _| true);
            assert!(leaves.unwrap()[0] == HISTORY.leaves[position as usize], "{position}");
        }
    }
}

#[test]
fn a_scan_of_the_tail_reads_only_the_objects_with_recorded_damage() {
    let tiers = Tiers::with_history();
    let indexes = remove_object(&tiers);
    let scan_holdings = |max_tail_bytes, reads_archive| {
        let node = tiers.open(StorageOptions { refuses_lost_records: true, ..build_options() });
        let read_bytes = std::cell::Cell::new(0);
        let record_progress = &|byte_count| read_bytes.set(read_bytes.get() + byte_count);
        let scan = HistoryScan { reads_archive, max_tail_bytes, record_progress };
        (node.storage.ledger.scan_holdings(scan).list_unreadable_blocks(), read_bytes.get())
    };
    let (expected, all_bytes) = scan_holdings(u64::MAX, true);
    assert_eq!((expected.len(), scan_holdings(100_000, true).0), (1, Vec::new()));
    // This tail extends into the archive.
    let (unreadable, read_bytes) = scan_holdings(all_bytes as u64 / 2, true);
    assert!(unreadable.is_empty() && read_bytes < all_bytes * 2 / 3, "{read_bytes} of {all_bytes}");
    assert_eq!(scan_holdings(100_000, false).0, scan_holdings(u64::MAX, false).0);

    let node = tiers.open(build_options());
    let header = HISTORY.commits[indexes.start].blocks[0].full_block.block.header;
    node.storage.ledger.read_blocks(header.epoch, header.height, 0).unwrap_err();
    wait_until("the damage is listed", || tiers.get_data_path("damaged-objects.list").exists());
    drop(node);
    let (unreadable, read_bytes) = scan_holdings(100_000, true);
    assert_eq!(unreadable, expected);
    assert!(read_bytes < all_bytes / 10, "{read_bytes} of {all_bytes}");
}
