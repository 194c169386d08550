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

fn list_names(directory: &Path) -> Vec<PathBuf> {
    fs::read_dir(directory).into_iter().flatten().map(|entry| entry.unwrap().path()).collect()
}

/// Each round checks the owner, and an idle one does so once.
pub fn wait_for_idle_rounds(tiers: &Tiers) {
    let (sender, requests) = crossbeam_channel::unbounded();
    tiers.store.set_hook(move |_, path| {
        path.ends_with(OWNER_OBJECT).then(|| sender.send(()));
        Response::Normal
    });
    wait_until("the archiver has run several rounds", || requests.len() > 6);
}

#[test]
fn no_file_moves_to_a_first_url_before_its_initialization() {
    // A typo, an empty mount point, a path below one, one with a file, and another node's archive.
    for name in ["archvie", "empty", "empty/ledger", "labeled", "other"] {
        let (tiers, history) = (Tiers::new(), History::with_blocks(400));
        history.write_to(&tiers.get_data_path(""), history.commits.len());
        let get_path = |name: &str| tiers.root.path().join(name);
        ["empty", "labeled"].iter().for_each(|name| fs::create_dir(get_path(name)).unwrap());
        fs::write(get_path("labeled/NOT-MOUNTED"), "").unwrap();
        create_archive(&get_path("other"), "node-1");
        let (directory, names) = (get_path(name), list_names(&get_path(name)));
        let (url, existed) = (format!("file://{}", directory.display()), directory.exists());
        let node = tiers.open(tiers.change_options(|archive| archive.url = url));
        wait_for_foreign_rounds(&node);
        assert_eq!((list_names(&directory), directory.exists()), (names, existed), "{name}");
        assert!(tiers.get_data_path(SEGMENT).exists());

        create_archive(&directory, "node-0");
        tiers.wait_until_evicted(&[SEGMENT]);
        history.assert_matches(&node.storage.ledger);
    }
}

#[test]
fn a_node_moves_nothing_to_another_archive_even_if_that_is_initialized_for_it() {
    let (tiers, mut history) = (Tiers::with_history(), HISTORY.clone());
    for node_name in ["node-1", "node-0"] {
        let directory = tempfile::tempdir().unwrap();
        let url = create_archive(directory.path(), node_name).url;
        let mut node = tiers.open(tiers.change_options(|archive| archive.url = url));
        append_blocks(&mut node, &mut history);
        wait_for_foreign_rounds(&node);
        let status = get_status(&node);
        assert_eq!((status.uploaded_file_total, status.evicted_file_total), (0, 0));
    }
    // The manifest still has the right URL.
    history.assert_matches(&tiers.open(build_options()).storage.ledger);
}

/// Returns a copy of the archive that lacks the newest evicted segments, and the history that the node has.
fn create_outdated_copy(tiers: &Tiers) -> (TempDir, History) {
    let (outdated, mut history) = (copy_directory(&tiers.get_archive_path()), HISTORY.clone());
    let mut node = tiers.open(tiers.build_options());
    let name = format!("log/{:010}.segment", node.storage.ledger.get_log_end().segment);
    append_blocks(&mut node, &mut history);
    tiers.wait_until_evicted(&[&name]);
    (outdated, history)
}

#[test]
fn a_node_moves_nothing_to_an_outdated_copy_at_another_url_or_at_its_own() {
    let tiers = Tiers::with_history();
    let (outdated, mut history) = create_outdated_copy(&tiers);
    let mut assert_no_move = |url| {
        let mut node = tiers.open(tiers.change_options(|archive| archive.url = url));
        append_blocks(&mut node, &mut history);
        wait_for_foreign_rounds(&node);
        let status = get_status(&node);
        assert_eq!((status.uploaded_file_total, status.evicted_file_total), (0, 0));
    };
    assert_no_move(format!("file://{}", outdated.path().display()));
    exchange_directories(outdated.path(), &tiers.get_archive_path());
    assert_no_move(tiers.get_url());
    exchange_directories(outdated.path(), &tiers.get_archive_path());
    // The manifest still has the right URL.
    history.assert_matches(&tiers.open(build_options()).storage.ledger);
}

#[test]
fn a_copy_is_refused_if_it_lacks_one_evicted_segment_and_the_local_ones_after_it() {
    let (tiers, mut history) = (Tiers::with_history(), HISTORY.clone());
    history.add_blocks(200);
    let names = upload_history(&tiers, &history);
    let evicted_index = names.iter().rposition(|name| !tiers.get_data_path(name).exists());
    remove_objects(&tiers, &names[evicted_index.unwrap()..]);
    let node = tiers.open(tiers.build_options());
    wait_for_foreign_rounds(&node);
    let status = get_status(&node);
    assert_eq!((status.uploaded_file_total, status.evicted_file_total), (0, 0));
}

/// Replaces the archive with a copy that lacks only an old segment, at a start or during an outage.
#[test]
fn a_node_evicts_nothing_to_an_unfinished_copy_until_peers_have_supplied_the_rest() {
    for has_outage in [false, true] {
        let (tiers, mut history) = (Tiers::with_history(), HISTORY.clone());
        let running_node = has_outage.then(|| {
            let mut node = tiers.open(tiers.build_options());
            append_blocks(&mut node, &mut history);
            wait_until("a listing has permitted evictions", || {
                get_status(&node).evicted_file_total > 0
            });
            tiers.store.set_hook(|_, _| Response::Error("connection refused"));
            wait_until("the outage is noticed", || get_status(&node).unreachable_since.is_some());
            node
        });
        remove_objects(&tiers, &[SEGMENT.into()]);
        tiers.store.set_hook(|_, _| Response::Normal);
        let mut node = running_node.unwrap_or_else(|| tiers.open(tiers.build_options()));
        let (initial, index) = (get_status(&node), node.storage.ledger.get_log_end().segment);
        append_blocks(&mut node, &mut history);
        let name = format!("log/{index:010}.segment");
        wait_until("uploads continue", || tiers.get_object_path(&name).exists());
        wait_until("the missing segment counts", || get_status(&node).damaged_file_count > 0);
        wait_for_idle_rounds(&tiers);
        assert_eq!(get_status(&node).evicted_file_total, initial.evicted_file_total);

        restore_from_peers(&node, 1);
        tiers.wait_until_evicted(&[SEGMENT, &name]);
        history.assert_matches(&node.storage.ledger);
    }
}

/// Gives the archive the objects with which releases 0.3.0 to 0.7.0 recognized it.
fn replace_owner_with_marker(tiers: &Tiers) {
    let path = tiers.get_archive_path();
    fs::remove_file(path.join(OWNER_OBJECT)).unwrap();
    fs::copy(path.join("ledger-id"), tiers.get_object_path("ledger-id")).unwrap();
}

#[test]
fn the_archive_of_an_earlier_release_gets_its_owner_object_and_keeps_its_instance_id() {
    for has_instance_id in [true, false] {
        let (tiers, mut history) = (Tiers::with_history(), HISTORY.clone());
        let owner_path = tiers.get_archive_path().join(OWNER_OBJECT);
        let owner_text = fs::read(&owner_path).unwrap();
        replace_owner_with_marker(&tiers);
        if !has_instance_id {
            fs::remove_file(tiers.get_archive_path().join("instance-id")).unwrap();
        }
        let mut node = tiers.open(tiers.build_options());
        let name = format!("log/{:010}.segment", node.storage.ledger.get_log_end().segment);
        append_blocks(&mut node, &mut history);
        tiers.wait_until_evicted(&[&name]);
        assert_eq!(fs::read(&owner_path).unwrap() == owner_text, has_instance_id);
    }
}

#[test]
fn a_node_reads_an_archive_without_its_owner_object_and_writes_nothing_there() {
    let (tiers, mut history) = (Tiers::with_history(), HISTORY.clone());
    fs::remove_file(tiers.get_archive_path().join(OWNER_OBJECT)).unwrap();
    let mut node = tiers.open(tiers.build_options());
    append_blocks(&mut node, &mut history);
    wait_for_foreign_rounds(&node);
    let status = get_status(&node);
    assert_eq!((status.uploaded_file_total, status.evicted_file_total), (0, 0));
    assert_eq!(status.archive_id, Some(Default::default()));
    history.assert_matches(&node.storage.ledger);
}

#[test]
fn a_directory_that_is_unmounted_during_an_upload_costs_no_segment() {
    let (tiers, mut history) = (Tiers::with_history(), HISTORY.clone());
    let (mount_point, unmounted) = (tiers.get_archive_path(), tiers.root.path().join("unmounted"));
    let (source, target) = (mount_point.clone(), unmounted.clone());
    tiers.store.set_hook(move |request, path| {
        if request == Request::Write && path.ends_with(".segment") && !target.exists() {
            fs::rename(&source, &target).unwrap();
            // Another node's operator has initialized the mount point.
            fs::create_dir(&source).unwrap();
            for name in ["ledger-id", "instance-id"] {
                fs::copy(target.join(name), source.join(name)).unwrap();
            }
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
