//! Whether a node with an archive counts as a complete copy.

use nuvale_types::Digest;

use super::*;

#[test]
fn a_challenge_fails_without_the_archive_although_it_samples_no_archived_entry() {
    let tiers = Tiers::with_history();
    let unmounted = tiers.root.path().join("unmounted");
    // The second node has no archiver.
    for options in [tiers.build_options(), build_options()] {
        let node = tiers.open(options);
        let answer = || node.storage.ledger.get_reader().answer_challenge(Digest::ZERO, 0);
        answer().unwrap();
        fs::rename(tiers.get_archive_path(), &unmounted).unwrap();
        assert!(matches!(answer(), Err(StorageError::Archive(_))));
        fs::rename(&unmounted, tiers.get_archive_path()).unwrap();
    }
}

#[test]
fn a_damaged_object_counts_after_a_restart_until_it_is_restored() {
    let tiers = Tiers::with_history();
    flip_bit(&tiers.get_object_path(SEGMENT), 5000);
    // Without the owner object, the archiver starts no restoration.
    tiers.store.set_hook(|_, path| match path.ends_with(OWNER_OBJECT) {
        true => Response::Hang,
        false => Response::Normal,
    });
    assert_read_fails(&tiers.open(tiers.build_options()), ArchiveFault::Altered);
    assert_eq!(get_status(&tiers.open(tiers.build_options())).damaged_file_count, 1);

    tiers.store.set_hook(|_, _| Response::Normal);
    restore_from_peers(&tiers.open(tiers.build_options()), 1);
    tiers.store.set_hook(|_, _| Response::Hang);
    assert_eq!(get_status(&tiers.open(tiers.build_options())).damaged_file_count, 0);
}

#[test]
fn many_segments_are_restored_together_with_their_part_of_the_blocks_table() {
    let (tiers, mut history) = (Tiers::new(), History::with_blocks(300));
    history.add_empty_blocks(14_000);
    let mut node = tiers.open(tiers.build_options());
    for commits in history.commits.chunks(100) {
        node.commit(commits);
        wait_until("the archiver follows", || get_status(&node).backlog_bytes == 0);
    }
    let table_name = "index/blocks.table";
    tiers.wait_until_evicted(&[table_name]);
    drop(node);

    let names = (1..=6).map(|index| format!("log/{index:010}.segment")).chain([table_name.into()]);
    names.for_each(|name| fs::remove_file(tiers.get_object_path(&name)).unwrap());
    let node = tiers.open(enable_scrubber(tiers.build_options()));
    wait_until("the objects are restored", || {
        node.repair_from(&history);
        get_status(&node).restored_file_total >= 7
    });
    assert!(read_all_leaves(&node.storage.ledger).unwrap() == history.leaves);
}

#[test]
fn a_missing_object_counts_without_a_read_or_the_scrubber() {
    let tiers = Tiers::with_history();
    let node = tiers.open(tiers.change_options(|it| it.min_listing_pause = it.retry_interval));
    for name in [SEGMENT, "log/0000000033.segment.tags", SECOND_TABLE_FILE] {
        fs::remove_file(tiers.get_object_path(name)).unwrap();
    }
    wait_until("both segments count", || get_status(&node).damaged_file_count >= 2);
    restore_from_peers(&node, 3);
    HISTORY.assert_matches(&node.storage.ledger);
}

#[test]
fn listings_during_uploads_and_evictions_report_no_damage() {
    let tiers = Tiers::new();
    let mut node = tiers.open(tiers.change_options(|it| it.min_listing_pause = it.retry_interval));
    commit_and_archive(&mut node, &tiers);
    HISTORY.assert_matches(&node.storage.ledger);
    let status = get_status(&node);
    assert_eq!((status.damaged_file_count, status.restored_file_total), (0, 0));
}

#[test]
fn a_verification_finds_an_altered_object_that_nothing_has_read() {
    let tiers = Tiers::with_history();
    let node = tiers.open(tiers.build_options());
    let verifier = nuvale_storage::CopyVerifier::new(node.storage.ledger.clone());
    let run_pass =
        |nonce| wait_until("the pass ends", || verifier.poll_pass(nonce).unwrap().is_finished);
    run_pass(Digest([1; 32]));
    assert_eq!(get_status(&node).damaged_file_count, 0);
    flip_bit(&tiers.get_object_path(SEGMENT), 5000);
    run_pass(Digest([2; 32]));
    assert_eq!(get_status(&node).damaged_file_count, 1);
}

/// An empty mount point equals an archive that has lost every object, so neither may pass.
#[test]
fn a_verification_of_an_unmounted_archive_fails_and_finds_no_damage() {
    let tiers = Tiers::with_history();
    let (path, unmounted_path) = (tiers.get_archive_path(), tiers.root.path().join("unmounted"));
    // The second node has no archiver.
    for options in [tiers.build_options(), build_options()] {
        let node = tiers.open(options);
        fs::rename(&path, &unmounted_path).unwrap();
        fs::create_dir_all(&path).unwrap();
        let verifier = nuvale_storage::CopyVerifier::new(node.storage.ledger.clone());
        let poll_pass = || verifier.poll_pass(Digest::ZERO);
        wait_until("the pass ends", || !poll_pass().is_ok_and(|it| !it.is_finished));
        let error = poll_pass().unwrap_err().to_string();
        assert!(error.contains("mounted"), "{error}");
        node.storage.ledger.get_reader().answer_challenge(Digest::ZERO, 0).unwrap_err();
        let status = get_status(&node);
        assert_eq!(
            (status.damaged_file_count, status.get_error_total(ArchiveFault::Missing)),
            (0, 0)
        );
        // The verifier's thread is not joined, and its ledger holds the lock of the directory.
        let ledger = node.storage.ledger.clone();
        drop((verifier, node));
        wait_until("the pass has released the ledger", || Arc::strong_count(&ledger) == 1);
        fs::remove_dir_all(&path).unwrap();
        fs::rename(&unmounted_path, &path).unwrap();
    }
}

#[test]
fn a_verification_finds_the_missing_objects_of_a_prefix_that_has_another_object() {
    let tiers = Tiers::with_history();
    let node = tiers.open(build_options());
    for directory in ["log", "index", "snapshots"] {
        fs::remove_dir_all(tiers.get_object_path(directory)).unwrap();
    }
    fs::write(tiers.get_object_path("other"), "other").unwrap();
    let verifier = nuvale_storage::CopyVerifier::new(node.storage.ledger.clone());
    wait_until("the pass ends", || verifier.poll_pass(Digest::ZERO).unwrap().is_finished);
    assert!(get_status(&node).damaged_file_count > 0);
    assert_read_fails(&node, ArchiveFault::Missing);
}

#[test]
fn an_object_counts_as_missing_although_its_prefix_cannot_be_listed() {
    let tiers = Tiers::with_history();
    let (node, prefix_path) = (tiers.open(build_options()), tiers.get_object_path(""));
    fs::remove_dir_all(&prefix_path).unwrap();
    fs::create_dir(&prefix_path).unwrap();
    // The cycle makes the listing fail.
    std::os::unix::fs::symlink(&prefix_path, prefix_path.join("cycle")).unwrap();
    assert_read_fails(&node, ArchiveFault::Missing);
}

#[test]
fn an_unreadable_object_counts_as_damage_until_it_is_readable() {
    let tiers = Tiers::with_history();
    for response in [Response::Error("403 Forbidden"), Response::Hang] {
        let round_count = Arc::new(Mutex::new(0));
        let hook_count = round_count.clone();
        tiers.store.set_hook(move |request, path| {
            // Each round of the archiver reads this object once.
            *hook_count.lock() += u32::from(path.ends_with("instance-id"));
            match request == Request::Read && path.ends_with(SEGMENT) {
                true => response,
                false => Response::Normal,
            }
        });
        let node = tiers.open(tiers.change_options(|it| it.timeout = Duration::from_secs(1)));
        let verifier = nuvale_storage::CopyVerifier::new(node.storage.ledger.clone());
        wait_until("the pass ends", || verifier.poll_pass(Digest::ZERO).unwrap().is_finished);
        let start_count = *round_count.lock();
        wait_until("a whole round has run", || *round_count.lock() > start_count + 1);
        assert!(get_status(&node).damaged_file_count > 0);

        tiers.store.set_hook(|_, _| Response::Normal);
        wait_until("the object is unlisted", || get_status(&node).damaged_file_count == 0);
        assert_eq!(get_status(&node).restored_file_total, 0);
    }
}

#[test]
fn a_node_without_archiving_counts_a_missing_object_also_after_a_restart() {
    let tiers = Tiers::with_history();
    let (path, moved_path) = (tiers.get_object_path(SEGMENT), tiers.root.path().join("moved"));
    fs::rename(&path, &moved_path).unwrap();
    fs::remove_dir_all(tiers.get_object_path("snapshots")).unwrap();
    let node = tiers.open(build_options());
    wait_until("the listing has found a snapshot too", || {
        get_status(&node).get_error_total(ArchiveFault::Missing) > 1
    });
    drop(node);
    let node = tiers.open(build_options());
    assert!(get_status(&node).damaged_file_count > 0);
    fs::rename(moved_path, path).unwrap();
    wait_until("the lost snapshots do not count", || get_status(&node).damaged_file_count == 0);
}

/// A denied table file is not rebuilt, so the node could serve no block.
#[test]
fn a_verification_finds_an_unreadable_table_file() {
    let tiers = Tiers::with_history();
    let node = tiers.open(tiers.build_options());
    tiers.store.set_hook(|request, path| {
        match request == Request::Read && path.ends_with(FIRST_TABLE_FILE) {
            true => Response::Error("403 Forbidden"),
            false => Response::Normal,
        }
    });
    let verifier = nuvale_storage::CopyVerifier::new(node.storage.ledger.clone());
    wait_until("the pass ends", || verifier.poll_pass(Digest::ZERO).unwrap().is_finished);
    assert_eq!(get_status(&node).damaged_file_count, 1);
}

#[test]
fn an_object_that_hangs_does_not_delay_each_round_of_the_archiver() {
    let tiers = Tiers::with_history();
    let node = tiers.open(tiers.change_options(|it| it.timeout = Duration::from_secs(1)));
    let ((hang_sender, hung_reads), (round_sender, rounds)) =
        (crossbeam_channel::unbounded(), crossbeam_channel::unbounded());
    tiers.store.set_hook(move |request, path| {
        if request == Request::Read && path.ends_with(SEGMENT) {
            hang_sender.send(()).ok();
            return Response::Hang;
        }
        // A round reads this object.
        path.ends_with("instance-id").then(|| round_sender.send(()));
        Response::Normal
    });
    let verifier = nuvale_storage::CopyVerifier::new(node.storage.ledger.clone());
    wait_until("the pass ends", || verifier.poll_pass(Digest::ZERO).unwrap().is_finished);
    wait_until("the archiver has checked the object", || hung_reads.len() > 6);
    hung_reads.try_iter().chain(rounds.try_iter()).for_each(drop);
    wait_until("rounds outnumber the hung reads", || rounds.len() > 2 * hung_reads.len() + 10);
    assert!(get_status(&node).damaged_file_count > 0);
}

#[test]
fn damaged_copies_of_the_manifest_are_written_again() {
    let tiers = Tiers::with_history();
    let paths = ["archive.manifest", "log/archive.manifest"].map(|it| tiers.get_data_path(it));
    // Without archiving, no upload writes the manifest.
    let node = tiers.open(build_options());
    let expected_bytes = fs::read(&paths[0]).unwrap();
    let is_intact = || paths.iter().all(|it| fs::read(it).is_ok_and(|it| it == expected_bytes));
    paths.iter().for_each(|path| flip_bit(path, 20));
    let verifier = nuvale_storage::CopyVerifier::new(node.storage.ledger.clone());
    wait_until("the pass ends", || verifier.poll_pass(Digest::ZERO).unwrap().is_finished);
    assert!(is_intact());
    fs::remove_file(&paths[1]).unwrap();
    wait_until("the copy is restored without a verification", is_intact);
}

#[test]
fn the_manifest_is_checked_after_its_write_has_failed_at_the_start() {
    let tiers = Tiers::new();
    super::identity::upload_history(&tiers, &History::with_blocks(400));
    let [path, temporary_path] =
        ["log/archive.manifest", "archive.tmp"].map(|name| tiers.get_data_path(name));
    let expected_bytes = fs::read(&path).unwrap();
    fs::create_dir(&temporary_path).unwrap();
    let node = tiers.open(build_options());
    fs::remove_dir(temporary_path).unwrap();
    flip_bit(&path, 20);
    let verifier = nuvale_storage::CopyVerifier::new(node.storage.ledger.clone());
    wait_until("the pass ends", || verifier.poll_pass(Digest::ZERO).unwrap().is_finished);
    assert!(fs::read(path).unwrap() == expected_bytes);
}

#[test]
fn a_verification_reports_no_progress_during_an_outage_and_continues_after_it() {
    let tiers = Tiers::new();
    super::identity::upload_history(&tiers, &History::with_blocks(400));
    let (sender, failed_reads) = crossbeam_channel::unbounded();
    tiers.store.set_hook(move |_, path| {
        path.ends_with(".segment").then(|| sender.send(()));
        Response::Error("503 Service Unavailable")
    });
    let node = tiers.open(tiers.change_options(|it| it.retry_interval = Duration::from_secs(3600)));
    let verifier = nuvale_storage::CopyVerifier::new(node.storage.ledger.clone());
    let poll_pass = || verifier.poll_pass(Digest::ZERO);
    wait_until("the pass reports the outage", || poll_pass().is_err());
    // Each attempt reads the local segment again.
    let initial_count = failed_reads.len();
    wait_until("the pass tries again", || {
        poll_pass().unwrap_err();
        failed_reads.len() > initial_count + 6
    });
    tiers.store.set_hook(|_, _| Response::Normal);
    wait_until("the pass ends", || poll_pass().is_ok_and(|it| it.is_finished));
}
