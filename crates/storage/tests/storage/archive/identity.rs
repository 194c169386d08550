//! A URL that names something other than the node's own archive, and objects that return.

use super::*;

fn count_local_segments(tiers: &Tiers) -> usize {
    fs::read_dir(tiers.get_data_path("log")).unwrap().count()
}

fn wait_for_foreign_rounds(node: &TestNode) {
    let get_total = || get_status(node).get_error_total(ArchiveFault::Foreign);
    let initial_total = get_total();
    wait_until("several rounds fail", || get_total() > initial_total + 5);
}

fn append_blocks(node: &mut TestNode, history: &mut History) {
    history.add_blocks(400);
    node.get_missing(history).chunks(50).for_each(|commits| node.commit(commits));
}

#[test]
fn a_node_moves_nothing_to_the_archive_of_another_node_or_to_an_outdated_copy() {
    let (tiers, mut history) = (Tiers::with_history(), HISTORY.clone());
    let other = tempfile::tempdir().unwrap();
    fs::copy(tiers.get_archive_path().join("ledger-id"), other.path().join("ledger-id")).unwrap();
    let outdated = copy_directory(&tiers.get_archive_path());
    let mut node = tiers.open(tiers.build_options());
    let name = format!("log/{:010}.segment", node.storage.ledger.get_log_end().segment);
    append_blocks(&mut node, &mut history);
    tiers.wait_until_evicted(&[&name]);
    drop(node);

    for directory in [other, outdated] {
        let url = format!("file://{}", directory.path().display());
        let mut node = tiers.open(tiers.change_options(|archive| archive.url = url));
        append_blocks(&mut node, &mut history);
        wait_for_foreign_rounds(&node);
        let status = get_status(&node);
        assert_eq!((status.uploaded_file_total, status.evicted_file_total), (0, 0));
    }
    // The manifest still has the right URL.
    history.assert_matches(&tiers.open(build_options()).storage.ledger);
}

#[test]
fn a_directory_that_is_unmounted_during_an_upload_costs_no_segment() {
    let (tiers, mut history) = (Tiers::with_history(), HISTORY.clone());
    let (mount_point, unmounted) = (tiers.get_archive_path(), tiers.root.path().join("unmounted"));
    let (source, target) = (mount_point.clone(), unmounted.clone());
    tiers.store.set_hook(move |request, path| {
        if request == Request::Write && path.ends_with(".segment") && !target.exists() {
            fs::rename(&source, &target).unwrap();
            // Another node, whose disk is empty, claims the mount point.
            fs::create_dir(&source).unwrap();
            fs::copy(target.join("ledger-id"), source.join("ledger-id")).unwrap();
        }
        Response::Normal
    });
    let mut node = tiers.open(tiers.build_options());
    append_blocks(&mut node, &mut history);
    wait_for_foreign_rounds(&node);
    let segment_count = count_local_segments(&tiers);

    tiers.store.set_hook(|_, _| Response::Normal);
    fs::remove_dir_all(&mount_point).unwrap();
    fs::rename(unmounted, mount_point).unwrap();
    history.assert_matches(&node.storage.ledger);
    wait_until("eviction continues", || count_local_segments(&tiers) < segment_count);
}

#[test]
fn objects_that_return_are_read_again_without_a_peer() {
    let tiers = Tiers::with_history();
    let names = [SEGMENT, FIRST_TABLE_FILE];
    let paths = names.map(|name| tiers.get_object_path(name));
    paths.iter().for_each(|path| fs::rename(path, path.with_extension("hidden")).unwrap());
    let node = tiers.open(enable_scrubber(tiers.build_options()));
    let is_local = |name: &&str| tiers.get_data_path(name).exists();
    wait_until("both restorations start", || names.iter().all(is_local));

    paths.iter().for_each(|path| fs::rename(path.with_extension("hidden"), path).unwrap());
    tiers.wait_until_evicted(&names);
    HISTORY.assert_matches(&node.storage.ledger);
    wait_until("no damage is left", || node.storage.ledger.get_status().damaged_block_count == 0);
}

#[test]
fn damage_that_is_reported_during_an_eviction_is_withdrawn_without_a_peer() {
    let tiers = Tiers::with_history();
    let path = tiers.get_object_path(SEGMENT);
    fs::rename(&path, path.with_extension("hidden")).unwrap();
    let node = tiers.open(enable_scrubber(tiers.build_options()));
    let count_damaged_blocks = || node.storage.ledger.get_status().damaged_block_count;
    wait_until("the restoration awaits blocks", || count_damaged_blocks() > 0);

    // The state after a check has reported the blocks of a local file that was removed meanwhile.
    let hidden_archive = tiers.root.path().join("hidden");
    fs::rename(tiers.get_archive_path(), &hidden_archive).unwrap();
    wait_until("the archiver stops", || get_status(&node).unreachable_since.is_some());
    let path = hidden_archive.join(path.strip_prefix(tiers.get_archive_path()).unwrap());
    fs::rename(path.with_extension("hidden"), path).unwrap();
    fs::remove_file(tiers.get_data_path(SEGMENT)).unwrap();
    fs::rename(hidden_archive, tiers.get_archive_path()).unwrap();

    wait_until("no damage is left", || count_damaged_blocks() == 0);
    HISTORY.assert_matches(&node.storage.ledger);
}

#[test]
fn empty_local_files_give_way_to_their_objects() {
    let tiers = Tiers::with_history();
    let names = [SEGMENT, FIRST_TABLE_FILE];
    names.iter().for_each(|name| fs::write(tiers.get_data_path(name), "").unwrap());
    let node = tiers.open(tiers.change_options(|archive| archive.max_local_bytes = u64::MAX));
    tiers.wait_until_evicted(&names);
    HISTORY.assert_matches(&node.storage.ledger);
}

#[test]
fn a_node_moves_nothing_to_an_outdated_copy_at_its_own_url() {
    let (tiers, mut history) = (Tiers::with_history(), HISTORY.clone());
    let outdated = copy_directory(&tiers.get_archive_path());
    let mut node = tiers.open(tiers.build_options());
    let name = format!("log/{:010}.segment", node.storage.ledger.get_log_end().segment);
    append_blocks(&mut node, &mut history);
    tiers.wait_until_evicted(&[&name]);
    drop(node);

    exchange_directories(outdated.path(), &tiers.get_archive_path());
    let mut node = tiers.open(tiers.build_options());
    append_blocks(&mut node, &mut history);
    wait_for_foreign_rounds(&node);
    let status = get_status(&node);
    assert_eq!((status.uploaded_file_total, status.evicted_file_total), (0, 0));
}

#[test]
fn a_rebuild_of_the_index_waits_for_an_unmounted_archive() {
    let tiers = Tiers::with_history();
    let (mount_point, unmounted) = (tiers.get_archive_path(), tiers.root.path().join("unmounted"));
    fs::remove_dir_all(tiers.get_data_path("index")).unwrap();
    fs::rename(&mount_point, &unmounted).unwrap();
    fs::create_dir(&mount_point).unwrap();
    let mut paths = Vec::new();
    tiers.store.set_hook(move |_, path| {
        paths.push(path.to_owned());
        let is_repeated = paths.iter().filter(|earlier| *earlier == path).count() > 2;
        if is_repeated && unmounted.exists() {
            fs::rename(&unmounted, &mount_point).unwrap();
        }
        Response::Normal
    });
    HISTORY.assert_matches(&tiers.open(tiers.build_options()).storage.ledger);
}

#[test]
fn no_archive_starts_in_an_unmounted_mount_point() {
    for subdirectory in ["", "/ledger"] {
        let (tiers, history) = (Tiers::new(), History::with_blocks(400));
        history.write_to(&tiers.get_data_path(""), history.commits.len());
        let mount_point = tiers.get_archive_path();
        fs::create_dir(&mount_point).unwrap();
        let node = tiers.open(tiers.change_options(|archive| archive.url += subdirectory));
        let is_empty = || fs::read_dir(&mount_point).unwrap().next().is_none();
        wait_until("several rounds end", || {
            !is_empty() || get_status(&node).get_error_total(ArchiveFault::Foreign) > 5
        });
        assert!(is_empty());

        fs::create_dir(mount_point.join("lost+found")).unwrap();
        tiers.wait_until_evicted(&[SEGMENT]);
    }
}

/// The other file system stands for a container's root, which does not outlive the container.
#[test]
fn no_archive_directory_is_created_on_another_file_system() {
    use std::os::unix::fs::MetadataExt;
    let (tiers, history) = (Tiers::new(), History::with_blocks(400));
    history.write_to(&tiers.get_data_path(""), history.commits.len());
    let get_device = |path: &Path| fs::metadata(path).unwrap().dev();
    let mut roots = ["/dev/shm", env!("CARGO_TARGET_TMPDIR")].map(Path::new).into_iter();
    let root = roots.find(|root| get_device(root) != get_device(tiers.root.path())).unwrap();
    let parent = tempfile::tempdir_in(root).unwrap();
    fs::create_dir(parent.path().join("archive")).unwrap();
    let directory = parent.path().join("archvie");
    let url = format!("file://{}", directory.display());
    let node = tiers.open(tiers.change_options(|archive| archive.url = url));
    wait_until("several rounds end", || {
        directory.exists() || get_status(&node).get_error_total(ArchiveFault::Foreign) > 5
    });
    assert!(!directory.exists());

    fs::create_dir_all(directory.join("lost+found")).unwrap();
    tiers.wait_until_evicted(&[SEGMENT]);
}

/// Opens a node with an S3 URL whose objects are files in `server_directory`.
fn open_with_bucket(tiers: &Tiers, server_directory: &Path) -> TestNode {
    let store = object_store::local::LocalFileSystem::new_with_prefix(server_directory).unwrap();
    tiers.open(tiers.change_options(|archive| {
        archive.url = "s3://ledger/archive".into();
        archive.store = Some(Arc::new(store));
    }))
}

/// Waits until a node has created the object, and makes it old enough to be reported.
fn backdate_instance_id(server_directory: &Path) {
    let path = server_directory.join("archive/instance-id");
    wait_until("the instance ID exists", || path.exists());
    File::open(path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
}

/// Another node of the bucket may still report the earlier one.
#[test]
fn the_replacement_of_a_deleted_instance_id_in_a_bucket_is_not_reported_while_it_is_new() {
    let (tiers, server) = (Tiers::new(), tempfile::tempdir().unwrap());
    let mut node = open_with_bucket(&tiers, server.path());
    super::backups::commit_missing_blocks(&mut node, &History::with_blocks(400));
    tiers.wait_until_evicted(&[SEGMENT]);
    backdate_instance_id(server.path());
    wait_until("the instance ID is read", || get_status(&node).instance_id.is_some());
    let path = server.path().join("archive/instance-id");
    fs::remove_file(&path).unwrap();
    wait_until("the object is created again", || path.exists());
    assert_eq!(node.storage.ledger.read_archive_instance_id(), None);
    wait_until("the status has no instance ID", || get_status(&node).instance_id.is_none());
}

/// A reported ID expires, so its reads must not depend on the duration of a round.
#[test]
fn the_instance_id_is_refreshed_during_a_blocked_upload() {
    let (tiers, history) = (Tiers::new(), History::with_blocks(400));
    history.write_to(&tiers.get_data_path(""), history.commits.len());
    let (sender, blocked_requests) = crossbeam_channel::unbounded();
    tiers.store.set_hook(move |_, path| {
        if !path.ends_with(".segment") {
            return Response::Normal;
        }
        sender.send(()).ok();
        Response::Hang
    });
    let node = tiers.open(tiers.change_options(|it| it.timeout = Duration::from_secs(3600)));
    wait_until("an upload blocks", || !blocked_requests.is_empty());
    assert_eq!(get_status(&node).instance_id, None);
    backdate_instance_id(tiers.root.path());
    wait_until("the instance ID is read", || get_status(&node).instance_id.is_some());
    let id_path = tiers.get_archive_path().join("instance-id");
    // The ID excludes the file's final newline.
    let expected_id =
        nuvale_types::Digest::hash_parts(&[fs::read(&id_path).unwrap().trim_ascii_end()]);
    assert_eq!(get_status(&node).instance_id.unwrap().1, expected_id);
    fs::remove_file(id_path).unwrap();
    wait_until("the status has no instance ID", || get_status(&node).instance_id.is_none());
    assert_eq!(blocked_requests.len(), 1);
}

#[test]
fn nodes_with_one_url_have_one_instance_id_exactly_if_they_share_the_store() {
    let stores = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [first, shared, separate] = [0, 0, 1].map(|store_index| {
        let tiers = Tiers::new();
        let node = open_with_bucket(&tiers, stores[store_index].path());
        backdate_instance_id(stores[store_index].path());
        wait_until("the node has an instance ID", || get_status(&node).instance_id.is_some());
        get_status(&node).instance_id.unwrap()
    });
    assert_eq!(first, shared);
    assert_eq!(first.0, separate.0);
    assert_ne!(first.1, separate.1);
}

/// Keeps every file local, and returns the names of the archived segments.
pub fn upload_history(tiers: &Tiers, history: &History) -> Vec<String> {
    let mut node = tiers.open(tiers.change_options(|it| it.max_local_bytes = u64::MAX));
    node.get_missing(history).chunks(50).for_each(|commits| node.commit(commits));
    drop(node);
    let node = tiers.open(tiers.change_options(|it| it.max_local_bytes = u64::MAX));
    wait_until("the backlog is uploaded", || {
        let status = get_status(&node);
        status.local_bytes > 0 && status.backlog_bytes == 0
    });
    let names = (0..).map(|index| format!("log/{index:010}.segment"));
    names.take_while(|name| tiers.get_object_path(name).exists()).collect()
}

pub fn remove_objects(tiers: &Tiers, names: &[String]) {
    for name in names {
        fs::remove_file(tiers.get_object_path(name)).unwrap();
        fs::remove_file(tiers.get_object_path(&format!("{name}.tags"))).unwrap();
    }
}

#[test]
fn the_newest_segments_are_restored_from_local_files() {
    for (block_count, lost_count) in [(600, 2), (630, 2), (660, 3)] {
        let (tiers, history) = (Tiers::new(), History::with_blocks(block_count));
        let names = upload_history(&tiers, &history);
        remove_objects(&tiers, &names[names.len() - lost_count..]);
        let node = tiers.open(tiers.build_options());
        tiers.wait_until_evicted(&Vec::from_iter(names.iter().map(String::as_str)));
        assert_eq!(get_status(&node).get_error_total(ArchiveFault::Foreign), 0);
        history.assert_matches(&node.storage.ledger);
    }
}

#[test]
fn a_recent_outdated_copy_is_refused_although_all_that_it_lacks_is_local() {
    let (tiers, mut history) = (Tiers::new(), History::with_blocks(400));
    upload_history(&tiers, &history);
    let outdated = copy_directory(&tiers.get_archive_path());
    history.add_blocks(200);
    upload_history(&tiers, &history);
    exchange_directories(outdated.path(), &tiers.get_archive_path());
    let node = tiers.open(tiers.build_options());
    wait_for_foreign_rounds(&node);
    let status = get_status(&node);
    assert_eq!((status.uploaded_file_total, status.evicted_file_total), (0, 0));
}

#[test]
fn a_copy_with_the_upload_records_is_refused_if_it_lacks_an_evicted_segment() {
    let tiers = Tiers::with_history();
    let mut history = HISTORY.clone();
    history.add_blocks(200);
    let names = upload_history(&tiers, &history);
    let evicted_index = names.iter().rposition(|name| !tiers.get_data_path(name).exists());
    remove_objects(&tiers, &names[evicted_index.unwrap()..]);
    let node = tiers.open(tiers.build_options());
    wait_for_foreign_rounds(&node);
    let status = get_status(&node);
    assert_eq!((status.uploaded_file_total, status.evicted_file_total), (0, 0));
}

#[test]
fn a_node_without_archiving_forgets_the_damage_of_an_unmounted_directory() {
    let tiers = Tiers::with_history();
    // The rest of the prefix stays, so the segments count as missing.
    let (mount_point, unmounted) =
        (tiers.get_object_path("log"), tiers.root.path().join("unmounted"));
    let node = tiers.open(build_options());
    fs::rename(&mount_point, &unmounted).unwrap();
    assert_read_fails(&node, ArchiveFault::Missing);
    assert!(get_status(&node).damaged_file_count > 0);
    fs::rename(unmounted, mount_point).unwrap();
    wait_until("no damage is left", || get_status(&node).damaged_file_count == 0);
}

#[test]
fn a_challenge_distinguishes_separate_stores_with_equal_names() {
    let stores = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [first, shared, separate] = [0, 0, 1].map(|store_index| {
        let tiers = Tiers::new();
        let mut node = open_with_bucket(&tiers, stores[store_index].path());
        backdate_instance_id(stores[store_index].path());
        super::backups::commit_missing_blocks(&mut node, &History::with_blocks(400));
        tiers.wait_until_evicted(&[SEGMENT]);
        let ledger = &node.storage.ledger;
        (ledger.find_archive_id().unwrap(), ledger.read_archive_instance_id())
    });
    assert_eq!(nuvale_types::count_independent_copies([first, shared]), 1);
    assert_eq!(nuvale_types::count_independent_copies([first, shared, separate]), 2);
}
