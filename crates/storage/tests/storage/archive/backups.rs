//! Backups that refer to an archive.

use super::*;

/// In the order of `docs/operate/backup.md`.
fn list_backup_names(tiers: &Tiers) -> Vec<String> {
    let entries = fs::read_dir(tiers.get_data_path("log")).unwrap();
    let mut names =
        Vec::from_iter(entries.map(|it| format!("log/{}", it.unwrap().file_name().display())));
    names.sort_by(|left, right| right.cmp(left));
    names
}

pub fn commit_missing_blocks(node: &mut TestNode, history: &History) {
    node.get_missing(history).chunks(50).for_each(|commits| node.commit(commits));
}

#[test]
fn a_backup_has_no_gap_if_segments_are_evicted_during_the_copy() {
    let (tiers, mut history) = (Tiers::new(), History::with_blocks(400));
    history.write_to(&tiers.get_data_path(""), history.commits.len());
    let node = tiers.open(tiers.build_options());
    tiers.wait_until_evicted(&[SEGMENT]);
    drop(node);
    history.add_blocks(400);
    commit_missing_blocks(&mut tiers.open(build_options()), &history);

    let (names, backup) = (list_backup_names(&tiers), tempfile::tempdir().unwrap());
    fs::create_dir(backup.path().join("log")).unwrap();
    let copy_files = |names: &[String]| {
        for name in names.iter().filter(|name| tiers.get_data_path(name).exists()) {
            fs::copy(tiers.get_data_path(name), backup.path().join(name)).unwrap();
        }
    };
    let newest_index = names.iter().position(|name| name.ends_with(".segment")).unwrap();
    let (early_names, late_names) = names.split_at(newest_index + 3);
    copy_files(early_names);
    // The archive then has more of the last segment than the backup.
    let backup_size = history.leaves.len() as u64;
    history.add_blocks(500);
    let mut node = tiers.open(tiers.build_options());
    commit_missing_blocks(&mut node, &history);
    tiers.wait_until_evicted(&[&names[newest_index]]);
    drop(node);
    copy_files(late_names);

    assert_eq!(LogReader::open(backup.path()).unwrap().list_missing_segments().unwrap(), [0; 0]);
    let mut node = TestNode::open(backup.path(), tiers.build_options());
    assert_eq!((node.get_size(), node.storage.has_lost_records), (backup_size, false));
    commit_missing_blocks(&mut node, &history);
    history.assert_matches(&node.storage.ledger);
}

#[test]
fn a_rebuild_ends_the_log_before_a_damaged_object_and_replaces_no_object() {
    type Damage = fn(&Path);
    let damages: [(_, Damage); 3] = [
        (0, |path| flip_bit(path, 10)),
        (5, |path| fs::remove_file(path).unwrap()),
        (40, |path| overwrite_bytes(path, 5000, b"altered")),
    ];
    let intact = Tiers::with_history();
    for (index, damage) in damages {
        let tiers = Tiers { root: copy_directory(intact.root.path()), store: FaultyStore::new() };
        let [name, next_name] = [index, index + 1].map(|it| format!("log/{it:010}.segment"));
        damage(&tiers.get_object_path(&name));
        fs::remove_dir_all(tiers.get_data_path("index")).unwrap();
        // Another segment length gives the blocks that are fetched again other offsets.
        let options = StorageOptions { segment_bytes: 50_000, ..tiers.build_options() };
        let mut node = tiers.open(options.clone());
        assert!(node.storage.has_lost_records);
        assert_eq!(node.get_size() > 0, index > 0);
        commit_missing_blocks(&mut node, &HISTORY);
        tiers.wait_until_evicted(&[&name, &next_name]);
        HISTORY.assert_matches(&node.storage.ledger);
        drop(node);

        fs::remove_dir_all(tiers.get_data_path("index")).unwrap();
        HISTORY.assert_matches(&tiers.open(options).storage.ledger);
        let [actual, expected] = [&tiers, &intact].map(|it| it.get_object_path(&next_name));
        assert!(fs::read(actual).unwrap() == fs::read(expected).unwrap());

        // An auditor can select the new branch, which does not include the damaged object.
        let mut paths =
            fs::read_dir(tiers.get_object_path("")).unwrap().map(|it| it.unwrap().path());
        let branch = paths.find(|path| path.join("log").exists()).unwrap();
        let copies = LogReader::open_archived_copies(&format!("file://{}", branch.display()));
        let [(_, parts)] = &copies.unwrap()[..] else { panic!("expected one copy") };
        let headers = parts[0].scan_existing_segments(LogOffset::START).unwrap().into_headers();
        let mut headers = Vec::from_iter(headers.map(|item| item.unwrap().1));
        // The blocks that were uncommitted at the end of the shortened log are logged again.
        let mut digests = std::collections::HashSet::new();
        headers.retain(|header| digests.insert(header.compute_digest()));
        let expected = HISTORY.iter_blocks().map(|block| block.block.header);
        assert!(!headers.is_empty() && expected.take(headers.len()).eq(headers));
    }
}

#[test]
fn a_restored_backup_replaces_no_object_whose_tags_are_lost() {
    let (tiers, mut history) = (Tiers::new(), History::with_blocks(400));
    history.write_to(&tiers.get_data_path(""), history.commits.len());
    let node = tiers.open(tiers.build_options());
    tiers.wait_until_evicted(&[SEGMENT]);
    let name = format!("log/{:010}.segment", node.storage.ledger.get_log_end().segment);
    drop(node);
    let backup = copy_directory(&tiers.get_data_path(""));
    history.add_blocks(400);
    let continue_log = |directory: &Path, segment_bytes| {
        let options = StorageOptions { segment_bytes, ..tiers.build_options() };
        let mut node = TestNode::open(directory, options);
        commit_missing_blocks(&mut node, &history);
        wait_until("the segment is evicted", || !directory.join(&name).exists());
        history.assert_matches(&node.storage.ledger);
        fs::read(tiers.get_object_path(&name)).unwrap()
    };
    let expected = continue_log(&tiers.get_data_path(""), 70_000);
    fs::remove_file(tiers.get_object_path(&format!("{name}.tags"))).unwrap();
    assert!(continue_log(backup.path(), 90_000) == expected);
}

#[test]
fn a_rebuild_ends_the_log_before_an_object_that_alone_gives_only_server_errors() {
    let intact = Tiers::with_history();
    let messages = ["500 Internal Server Error", "503 Service Unavailable"];
    for (message, is_isolated) in messages.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let tiers = Tiers { root: copy_directory(intact.root.path()), store: FaultyStore::new() };
        fs::remove_dir_all(tiers.get_data_path("index")).unwrap();
        // An outage of all segments ends after this many attempts, whose delays exceed six timeouts.
        let mut remaining_attempts = 0..8;
        tiers.store.set_hook(move |_, path| {
            let is_failing = match path.ends_with(SEGMENT) {
                true => is_isolated || remaining_attempts.next().is_some(),
                false if is_isolated || !path.ends_with(".segment") => false,
                false => (1..8).contains(&remaining_attempts.start),
            };
            if is_failing { Response::Error(message) } else { Response::Normal }
        });
        let node = tiers.open(tiers.change_options(|it| it.timeout = Duration::from_millis(400)));
        assert_eq!(node.storage.has_lost_records, is_isolated);
    }
}

#[test]
fn a_rebuild_without_archiving_ends_the_log_before_a_damaged_object() {
    let tiers = Tiers::with_history();
    overwrite_bytes(&tiers.get_object_path("log/0000000005.segment"), 5000, b"altered");
    fs::remove_dir_all(tiers.get_data_path("index")).unwrap();
    let mut node = tiers.open(build_options());
    assert!(node.storage.has_lost_records && node.get_size() > 0);
    commit_missing_blocks(&mut node, &HISTORY);
    HISTORY.assert_matches(&node.storage.ledger);
    drop(node);

    let node = tiers.open(tiers.build_options());
    tiers.wait_until_evicted(&["log/0000000006.segment"]);
    HISTORY.assert_matches(&node.storage.ledger);
}

#[test]
fn a_rebuild_restores_an_object_with_one_altered_byte() {
    let tiers = Tiers::with_history();
    let paths = [SEGMENT, "log/0000000040.segment"].map(|name| tiers.get_object_path(name));
    let read_objects = || paths.each_ref().map(|path| fs::read(path).unwrap());
    let expected_objects = read_objects();
    paths.iter().for_each(|path| flip_bit(path, 5000));
    fs::remove_dir_all(tiers.get_data_path("index")).unwrap();
    let node = tiers.open(tiers.build_options());
    assert!(!node.storage.has_lost_records);
    wait_until("both objects are uploaded", || get_status(&node).restored_file_total == 2);
    assert!(read_objects() == expected_objects);
    HISTORY.assert_matches(&node.storage.ledger);
}

/// A link to `/dev/full` simulates a disk without space for the corrected segment.
#[test]
fn a_rebuild_passes_one_altered_byte_without_space_for_its_segment() {
    let tiers = Tiers::with_history();
    let path = tiers.get_object_path(SEGMENT);
    let expected_bytes = fs::read(&path).unwrap();
    flip_bit(&path, 5000);
    fs::remove_dir_all(tiers.get_data_path("index")).unwrap();
    let temporary_path = tiers.get_data_path(SEGMENT).with_extension("tmp");
    std::os::unix::fs::symlink("/dev/full", temporary_path).unwrap();
    let node = tiers.open(tiers.build_options());
    assert!(!node.storage.has_lost_records);
    HISTORY.assert_matches(&node.storage.ledger);
    wait_until("the object is restored without a peer", || {
        let status = get_status(&node);
        (status.restored_file_total, status.damaged_file_count) == (1, 0)
    });
    assert!(fs::read(path).unwrap() == expected_bytes);
}
