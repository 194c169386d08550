//! Tests of the README's known issues of archives, each of which is expected to fail.

use nuvale_test_support::expect_failure;

use super::backups::commit_missing_blocks;
use super::identity::{remove_objects, upload_history};
use super::sharing::{count_copies, open_nodes_with_shared_archive};
use super::*;

/// The node cannot know that the operator meant `archive`, and not `archvie`. Both are on the data directory's
/// file system.
#[test]
fn no_file_moves_to_a_mistyped_first_url() {
    let tiers = Tiers::new();
    fs::create_dir_all(tiers.get_archive_path().join("lost+found")).unwrap();
    expect_failure(is_first_url_refused(
        &tiers,
        format!("file://{}/archvie", tiers.root.path().display()),
    ));
}

fn is_first_url_refused(tiers: &Tiers, url: String) -> bool {
    let history = History::with_blocks(400);
    history.write_to(&tiers.get_data_path(""), history.commits.len());
    let node = tiers.open(tiers.change_options(|archive| archive.url = url));
    wait_until("a file is evicted, or several rounds fail", || {
        let status = get_status(&node);
        status.evicted_file_total > 0 || status.get_error_total(ArchiveFault::Foreign) > 5
    });
    get_status(&node).evicted_file_total == 0
}

/// The manual tells the operator to create a file in a directory that is no mount point.
#[test]
fn no_file_moves_to_an_unlisted_mount_point_that_has_a_file() {
    let tiers = Tiers::new();
    fs::create_dir(tiers.get_archive_path()).unwrap();
    fs::write(tiers.get_archive_path().join("NOT-MOUNTED"), "").unwrap();
    expect_failure(is_first_url_refused(&tiers, tiers.get_url()));
}

/// The archive then equals a copy that was taken two segments earlier.
#[test]
fn the_newest_segments_are_restored_without_their_upload_record() {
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
    expect_failure(is_restored());
}

#[test]
fn an_object_that_a_rebuild_finds_lost_is_restored() {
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
    expect_failure(tiers.get_object_path(SEGMENT).exists());
}

/// Without a reported instance ID, only the lowest prefix name identifies the directory.
#[test]
fn a_shared_directory_with_a_new_instance_id_counts_once_after_its_lowest_prefix_changes() {
    let (tiers, directory) = ([(); 2].map(|()| Tiers::new()), tempfile::tempdir().unwrap());
    fs::create_dir(directory.path().join("lost+found")).unwrap();
    let nodes = open_nodes_with_shared_archive(&tiers, "file://", directory.path());
    fs::remove_file(directory.path().join("instance-id")).unwrap();
    fs::create_dir(directory.path().join("node-0-0000000000000000")).unwrap();
    let archive_id = nodes[1].storage.ledger.find_archive_id().unwrap();
    wait_until("the second node has seen both changes", || {
        let status = get_status(&nodes[1]);
        (status.archive_id, status.instance_id) == (archive_id, None)
    });
    expect_failure(count_copies(&nodes) == 1);
}
