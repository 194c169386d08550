//! Tests of the README's known issues of archives, each of which is expected to fail.

use std::io::Write;
use std::time::{SystemTime, UNIX_EPOCH};

use nuvale_types::{Epoch, count_independent_copies};

use super::backups::commit_missing_blocks;
use super::identity::{remove_objects, upload_history};
use super::*;
use crate::continuations::write_continuations;

/// Prints the outcome of `test`, and passes with any. `test` returns whether the product behaved correctly.
pub fn expect_failure(test: fn() -> bool) {
    let outcome = match std::panic::catch_unwind(test) {
        Ok(false) => "XFAIL",
        Ok(true) => "XPASS",
        Err(_) => "SETUP FAILED",
    };
    let line = format!("{outcome} {}\n", std::thread::current().name().unwrap_or_default());
    // The test harness would capture the output of `eprintln!`.
    io::stderr().write_all(line.as_bytes()).unwrap();
}

/// The node cannot know that the operator meant `archive`, and not `archvie`.
#[test]
fn no_file_moves_to_a_mistyped_first_url() {
    expect_failure(|| {
        let (tiers, history) = (Tiers::new(), History::with_blocks(400));
        history.write_to(&tiers.get_data_path(""), history.commits.len());
        fs::create_dir_all(tiers.get_archive_path().join("lost+found")).unwrap();
        let url = format!("file://{}/archvie", tiers.root.path().display());
        let node = tiers.open(tiers.change_options(|archive| archive.url = url));
        wait_until("a file is evicted, or several rounds fail", || {
            let status = get_status(&node);
            status.evicted_file_total > 0 || status.get_error_total(ArchiveFault::Foreign) > 5
        });
        get_status(&node).evicted_file_total == 0
    });
}

/// The archive then equals a copy that was taken two segments earlier.
#[test]
fn the_newest_segments_are_restored_without_their_upload_record() {
    expect_failure(|| {
        let tiers = Tiers::new();
        let names = upload_history(&tiers, &History::with_blocks(600));
        let start = names.len() - 2;
        remove_objects(&tiers, &names[start..]);
        let record_name = format!("archived/{:010}", start.next_multiple_of(2));
        fs::remove_file(tiers.get_object_path(&record_name)).unwrap();
        let node = tiers.open(tiers.build_options());
        let is_restored = || tiers.get_object_path(&names[start]).exists();
        wait_until("a segment is restored, or several rounds fail", || {
            is_restored() || get_status(&node).get_error_total(ArchiveFault::Foreign) > 5
        });
        is_restored()
    });
}

#[test]
fn an_object_that_a_rebuild_finds_lost_is_restored() {
    expect_failure(|| {
        let tiers = Tiers::with_history();
        fs::remove_file(tiers.get_object_path(SEGMENT)).unwrap();
        fs::remove_dir_all(tiers.get_data_path("index")).unwrap();
        let mut node = tiers.open(enable_scrubber(tiers.build_options()));
        commit_missing_blocks(&mut node, &HISTORY);
        tiers.wait_until_evicted(&[SEGMENT]);
        let pass_total = get_status(&node).scrub_pass_total;
        wait_until("a whole pass finds no damage", || {
            node.repair_from(&HISTORY);
            let status = get_status(&node);
            status.scrub_pass_total > pass_total + 1 && status.damaged_file_count == 0
        });
        tiers.get_object_path(SEGMENT).exists()
    });
}

/// The manifest is of one backup, and the index and the local segments are of another.
#[test]
fn a_segment_of_another_backup_that_is_only_in_the_archive_is_replaced() {
    expect_failure(|| {
        let (tiers, history) = (Tiers::new(), History::with_blocks(600));
        let [other, own] = write_continuations(&history);
        let node = TestNode::open(other.path(), tiers.build_options());
        wait_until("segment 1 is evicted", || !other.path().join(SEGMENT).exists());
        drop(node);
        fs::copy(other.path().join("archive.manifest"), own.path().join("archive.manifest"))
            .unwrap();
        fs::remove_file(own.path().join(SEGMENT)).unwrap();

        let node = TestNode::open(own.path(), tiers.build_options());
        let ledger = &node.storage.ledger;
        let is_readable = |height: &&_| ledger.read_blocks(Epoch(0), **height, 0).is_ok();
        let heights = Vec::from_iter(history.iter_blocks().map(|block| block.id.height));
        let unreadable = Vec::from_iter(heights.iter().filter(|it| !is_readable(it)));
        assert!(!node.storage.has_lost_records && !unreadable.is_empty());
        for height in &unreadable {
            let result = ledger.repair_block(history.get_block(Epoch(0), **height));
            assert!(matches!(result, Ok(true) | Err(StorageError::StaleIndex(_))), "{result:?}");
        }
        unreadable.iter().all(is_readable)
    });
}

#[test]
fn an_object_that_was_readable_between_two_throttled_verifications_is_not_damaged() {
    expect_failure(|| {
        let (tiers, timeout) = (Tiers::with_history(), Duration::from_secs(1));
        let node = tiers.open(tiers.change_options(|archive| archive.timeout = timeout));
        let verify_while_throttled = || {
            tiers.store.set_hook(|_, path| match path.ends_with("log/0000000000.segment") {
                true => Response::Error("503 Service Unavailable"),
                false => Response::Normal,
            });
            let verifier = nuvale_storage::CopyVerifier::new(node.storage.ledger.clone());
            let poll_pass = || verifier.poll_pass(nuvale_types::Digest::ZERO);
            wait_until("the pass ends", || !poll_pass().is_ok_and(|it| !it.is_finished));
            get_status(&node).damaged_file_count
        };
        assert_eq!(verify_while_throttled(), 0);
        tiers.store.set_hook(|_, _| Response::Normal);
        HISTORY.assert_matches(&node.storage.ledger);
        std::thread::sleep(6 * timeout);
        verify_while_throttled() == 0
    });
}

fn set_modification_time(path: &Path, time: SystemTime) {
    wait_until(&format!("{} exists", path.display()), || path.exists());
    File::open(path).unwrap().set_modified(time).unwrap();
}

/// The count that health derives from the statuses of `nodes`.
fn count_copies(nodes: &[TestNode; 2]) -> usize {
    count_independent_copies(nodes.iter().map(get_status).map(|it| (it.archive_id, it.instance_id)))
}

/// Opens two nodes that archive to `directory`, whose URL starts with `url_prefix`, and count as one copy.
/// The first node's archiver then blocks at the start of a round, which simulates the pause between rounds.
fn open_nodes_with_shared_archive(
    tiers: &[Tiers; 2],
    url_prefix: &str,
    directory: &Path,
) -> [TestNode; 2] {
    let history = History::with_blocks(400);
    let nodes = tiers.each_ref().map(|tiers| {
        history.write_to(&tiers.get_data_path(""), history.commits.len());
        let url = format!("{url_prefix}{}", directory.display());
        let node = tiers.open(tiers.change_options(|archive| archive.url = url));
        tiers.wait_until_evicted(&[SEGMENT]);
        set_modification_time(&directory.join("instance-id"), UNIX_EPOCH);
        wait_until("the node has both IDs and no backlog", || {
            let status = get_status(&node);
            status.archive_id.is_some() && status.instance_id.is_some() && status.backlog_bytes == 0
        });
        node
    });
    let (sender, blocked_reads) = crossbeam_channel::unbounded();
    tiers[0].store.set_hook(move |_, path| {
        if !path.ends_with("instance-id") {
            return Response::Normal;
        }
        sender.send(()).ok();
        Response::Hang
    });
    wait_until("the first node's archiver blocks", || !blocked_reads.is_empty());
    assert_eq!(count_copies(&nodes), 1);
    nodes
}

/// A directory's ID is its lowest prefix name, which each node lists at its own time.
#[test]
fn a_shared_directory_counts_once_after_its_lowest_prefix_is_deleted() {
    expect_failure(|| {
        let (tiers, directory) = ([(); 2].map(|()| Tiers::new()), tempfile::tempdir().unwrap());
        let lowest_prefix = directory.path().join("node-0-0000000000000000");
        fs::create_dir(&lowest_prefix).unwrap();
        let nodes = open_nodes_with_shared_archive(&tiers, "file://", directory.path());
        fs::remove_dir(lowest_prefix).unwrap();
        let archive_id = nodes[1].storage.ledger.find_archive_id().unwrap();
        wait_until("the second node has listed the directory", || {
            get_status(&nodes[1]).archive_id == archive_id
        });
        count_copies(&nodes) == 1
    });
}

/// A directory simulates the server. With its clock 3 minutes behind, a new object is reported at once.
#[test]
fn a_shared_bucket_with_a_clock_offset_counts_once_after_its_instance_id_is_deleted() {
    expect_failure(|| {
        let (tiers, directory) = ([(); 2].map(|()| Tiers::new()), tempfile::tempdir().unwrap());
        let nodes = open_nodes_with_shared_archive(&tiers, "s3://ledger", directory.path());
        let id_path = directory.path().join("instance-id");
        fs::remove_file(&id_path).unwrap();
        set_modification_time(&id_path, SystemTime::now() - Duration::from_secs(180));
        let (sender, id_requests) = crossbeam_channel::unbounded();
        tiers[1].store.set_hook(move |_, path| {
            path.ends_with("instance-id").then(|| sender.send(()));
            Response::Normal
        });
        wait_until("the second node has run several rounds", || id_requests.len() > 6);
        count_copies(&nodes) == 1
    });
}
