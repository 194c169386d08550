//! The manifest is of one backup, and the index and the local segments are of another.

use nuvale_storage::CopyVerifier;
use nuvale_types::{Digest, Epoch};

use super::*;
use crate::continuations::{write_continuations, write_sized_continuations};

/// Returns the directory that has archived its segments, and the one that has only its manifest.
fn mix_backups(tiers: &Tiers, history: &History) -> [TempDir; 2] {
    let [other, own] = write_continuations(history);
    let node = TestNode::open(other.path(), tiers.build_options());
    wait_until("segment 2 is evicted", || !get_segment_path(other.path(), 2).exists());
    drop(node);
    fs::copy(other.path().join("archive.manifest"), own.path().join("archive.manifest")).unwrap();
    [other, own]
}

#[test]
fn a_segment_of_another_backup_that_is_only_in_the_archive_is_replaced() {
    let (tiers, history) = (Tiers::new(), History::with_blocks(600));
    let [other, own] = mix_backups(&tiers, &history);
    fs::remove_file(own.path().join(SEGMENT)).unwrap();
    // Without evictions, only the reads find the object.
    let node = TestNode::open(own.path(), tiers.change_options(|it| it.max_local_bytes = u64::MAX));
    let ledger = &node.storage.ledger;
    let is_readable =
        || history.iter_blocks().all(|it| ledger.read_blocks(Epoch(0), it.id.height, 0).is_ok());
    assert!(!node.storage.has_lost_records && !is_readable());
    wait_until("the segment is uploaded", || {
        for (epoch, height) in ledger.list_damaged_blocks(None, usize::MAX) {
            let result = ledger.repair_block(history.get_block(epoch, height));
            assert!(matches!(result, Ok(true) | Err(StorageError::StaleIndex(_))), "{result:?}");
        }
        get_status(&node).restored_file_total > 0
    });
    fs::remove_file(own.path().join(SEGMENT)).unwrap();
    history.assert_matches(ledger);
    history.assert_matches(&TestNode::open(other.path(), build_options()).storage.ledger);
}

#[test]
fn a_verification_finds_an_object_of_another_backup() {
    let (tiers, history) = (Tiers::new(), History::with_blocks(600));
    let [_, own] = mix_backups(&tiers, &history);
    fs::remove_file(own.path().join(SEGMENT)).unwrap();
    let node = TestNode::open(own.path(), build_options());
    let verifier = CopyVerifier::new(node.storage.ledger.clone());
    wait_until("the pass ends", || verifier.poll_pass(Digest::ZERO).unwrap().is_finished);
    assert!(get_status(&node).damaged_file_count > 0);
}

#[test]
fn no_segment_is_evicted_in_favor_of_an_object_of_another_backup() {
    let (tiers, history) = (Tiers::new(), History::with_blocks(600));
    let [other, own] = mix_backups(&tiers, &history);
    let node = TestNode::open(own.path(), tiers.build_options());
    wait_until("segment 2 is evicted", || !get_segment_path(own.path(), 2).exists());
    history.assert_matches(&node.storage.ledger);
    history.assert_matches(&TestNode::open(other.path(), build_options()).storage.ledger);
    wait_until("the archiver is idle", || {
        let status = get_status(&node);
        status.damaged_file_count + status.backlog_bytes == 0
    });
    drop(node);

    for (url, log) in LogReader::open_archive(&tiers.get_url()).unwrap() {
        let headers = log.scan_existing_segments(LogOffset::START).unwrap().into_headers();
        // The other segment 0 also has the first blocks of the new segment 1.
        let heights =
            std::collections::BTreeSet::from_iter(headers.map(|item| item.unwrap().1.height.0));
        assert!((1..).take(heights.len()).eq(heights), "{url}");
    }
}

/// The snapshot's offsets are beyond the ends of the short local segments, so no record contradicts them.
#[test]
fn a_start_uses_no_archived_snapshot_of_another_backup() {
    let (tiers, mut history) = (Tiers::new(), History::with_blocks(700));
    let [other, own] = write_sized_continuations(&history, [60_000, 4_096]);
    let own_history = history.clone();
    let mut node = TestNode::open(other.path(), tiers.build_options());
    wait_until("the archiver has read the snapshot", || !other.path().join(SEGMENT).exists());
    history.add_blocks(300);
    super::backups::commit_missing_blocks(&mut node, &history);
    let tags_path = tiers.get_object_path("snapshots/0000000001.snapshot.tags");
    wait_until("the snapshot is uploaded", || tags_path.exists());
    super::identity::wait_for_idle_rounds(&tiers);
    drop(node);
    fs::copy(other.path().join("archive.manifest"), own.path().join("archive.manifest")).unwrap();
    fs::remove_file(own.path().join("index/snapshot")).unwrap();
    own_history.assert_matches(&TestNode::open(own.path(), build_options()).storage.ledger);
}

#[test]
fn no_table_file_is_evicted_in_favor_of_an_object_of_another_backup() {
    const TABLE_FILE: &str = "index/submissions.table";
    let (tiers, mut history) = (Tiers::new(), History::with_blocks(2400));
    let [other, own] = write_continuations(&history);
    let expected_bytes = fs::read(own.path().join(TABLE_FILE)).unwrap();
    history.add_blocks(400);
    let evict_table_file = |directory: &Path| {
        let mut node = TestNode::open(directory, tiers.build_options());
        super::identity::wait_for_idle_rounds(&tiers);
        super::backups::commit_missing_blocks(&mut node, &history);
        wait_until("the table file is evicted", || !directory.join(TABLE_FILE).exists());
        node
    };
    evict_table_file(other.path());
    assert!(fs::read(tiers.get_object_path(TABLE_FILE)).unwrap() != expected_bytes);
    fs::copy(other.path().join("archive.manifest"), own.path().join("archive.manifest")).unwrap();
    history.assert_matches(&evict_table_file(own.path()).storage.ledger);
    history.assert_matches(&TestNode::open(other.path(), build_options()).storage.ledger);
}
