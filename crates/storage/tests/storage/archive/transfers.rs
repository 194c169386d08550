//! Single objects and single requests that fail.

use super::*;

/// Fails the reads of the object `name` until it is written for the `write_count`-th time.
fn fail_reads_until_written(tiers: &Tiers, name: &'static str, mut write_count: u32) {
    tiers.store.set_hook(move |request, path| match request {
        _ if !path.ends_with(name) || write_count == 0 => Response::Normal,
        Request::Read => Response::Error("500 Internal Server Error"),
        Request::Write => {
            write_count -= 1;
            Response::Normal
        }
    });
}

#[test]
fn an_object_that_stays_unreadable_stops_neither_eviction_nor_the_scrubber() {
    let tiers = Tiers::new();
    HISTORY.write_to(&tiers.get_data_path(""), HISTORY.commits.len());
    fail_reads_until_written(&tiers, SEGMENT, u32::MAX);
    let node = tiers.open(enable_scrubber(tiers.build_options()));
    tiers.wait_until_evicted(&["log/0000000005.segment"]);
    let pass_total = get_status(&node).scrub_pass_total;
    fs::remove_file(tiers.get_object_path("log/0000000005.segment")).unwrap();
    wait_until("a later object is restored, and a whole pass has run", || {
        node.repair_from(&HISTORY);
        let status = get_status(&node);
        status.restored_file_total > 0 && status.scrub_pass_total > pass_total + 1
    });
    assert!(tiers.get_data_path(SEGMENT).exists());
}

#[test]
fn an_unreadable_object_is_replaced_from_the_local_file_or_from_peers() {
    let tiers = Tiers::new();
    HISTORY.write_to(&tiers.get_data_path(""), HISTORY.commits.len());
    fail_reads_until_written(&tiers, SEGMENT, 2);
    let node = tiers.open(enable_scrubber(tiers.build_options()));
    tiers.wait_until_evicted(&[SEGMENT]);
    fail_reads_until_written(&tiers, SEGMENT, 1);
    restore_from_peers(&node, 2);
    HISTORY.assert_matches(&node.storage.ledger);
}

#[test]
fn a_replay_from_the_archive_continues_after_stalled_and_throttled_requests() {
    let tiers = Tiers::with_history();
    fs::remove_dir_all(tiers.get_data_path("index")).unwrap();
    let responses =
        Arc::new(Mutex::new(vec![Response::Hang, Response::Error("503 Service Unavailable")]));
    let hook_responses = responses.clone();
    tiers.store.set_hook(move |_, path| {
        let is_affected = path.ends_with("log/0000000020.segment");
        hook_responses.lock().pop_if(|_| is_affected).unwrap_or(Response::Normal)
    });
    let node = tiers.open(tiers.change_options(|it| it.timeout = Duration::from_secs(2)));
    assert!(responses.lock().is_empty());
    assert_eq!(node.get_size(), HISTORY.leaves.len() as u64);
}

#[test]
fn transfers_that_take_longer_than_the_timeout_succeed() {
    let (tiers, history) = (Tiers::new(), History::with_blocks(300));
    history.write_to(&tiers.get_data_path(""), history.commits.len());
    let timeout = Duration::from_millis(500);
    tiers.store.set_hook(move |_, path| match path.ends_with(SEGMENT) {
        true => Response::Slow(3 * timeout),
        false => Response::Normal,
    });
    let _node = tiers.open(tiers.change_options(|archive| archive.timeout = timeout));
    tiers.wait_until_evicted(&[SEGMENT]);
}

#[test]
fn a_replay_from_the_archive_that_is_killed_continues_where_it_stopped() {
    let tiers = Tiers::with_history();
    fs::remove_dir_all(tiers.get_data_path("index")).unwrap();
    let options = StorageOptions { snapshot_interval_bytes: 1, ..tiers.build_options() };
    let (directory, copies) = (tiers.get_data_path(""), Arc::new(Mutex::new(Vec::new())));
    let (hook_copies, mut indexes) = (copies.clone(), vec![45, 40, 35]);
    tiers.store.set_hook(move |_, path| {
        if indexes.pop_if(|index| path.ends_with(&format!("log/{index:010}.segment"))).is_some() {
            hook_copies.lock().push(copy_directory(&directory));
        }
        Response::Normal
    });
    drop(tiers.open(options.clone()));

    assert_eq!(copies.lock().len(), 3);
    for copy in copies.lock().iter() {
        tiers.store.set_hook(|_, path| match path.ends_with(SEGMENT) {
            true => Response::Error("403 Forbidden"),
            false => Response::Normal,
        });
        let node = TestNode::open(copy.path(), options.clone());
        assert!(!node.storage.has_lost_records);
        tiers.store.set_hook(|_, _| Response::Normal);
        HISTORY.assert_matches(&node.storage.ledger);
    }
}

#[test]
fn a_failed_completion_of_an_upload_leaves_no_staging_file() {
    let (tiers, mut history) = (Tiers::new(), History::with_blocks(0));
    for _ in 0..20 {
        history.add_entries(build_stream(2, 7), &vec![[7; 2000]; 250]);
    }
    history.add_blocks(300);
    let segment_bytes = 9_500_000;
    let mut node = tiers.open(StorageOptions { segment_bytes, ..tiers.build_options() });
    // The rename of the staging file fails, as its sync may.
    tiers.store.set_hook(|request, path| {
        if request == Request::Write && path.ends_with(".segment") {
            fs::create_dir_all(path).unwrap();
        }
        Response::Normal
    });
    history.commits.chunks(10).for_each(|commits| node.commit(commits));
    wait_until("several uploads fail", || {
        get_status(&node).get_error_total(ArchiveFault::Unavailable) > 3
    });
    // The directory, and the staging file of an upload in progress.
    assert!(fs::read_dir(tiers.get_object_path("log")).unwrap().count() <= 2);
}

#[test]
fn a_throttled_object_counts_as_lost_only_if_one_part_stays_throttled() {
    for is_lost in [false, true] {
        let (tiers, mut history) = (Tiers::new(), History::with_blocks(1));
        (0..170).for_each(|_| history.add_entries(build_stream(2, 7), &[[7; 2000]; 33]));
        history.add_blocks(300);
        // A verification reads a segment of this length in two parts, with three attempts for each.
        let segment_bytes = 5_000_000;
        let mut node = tiers.open(StorageOptions { segment_bytes, ..build_options() });
        super::backups::commit_missing_blocks(&mut node, &history);
        drop(node);
        // The second part is always throttled. Unless `is_lost`, only the second verification reaches it.
        let mut throttled_first_reads = 0..if is_lost { 0 } else { 3 };
        tiers.store.set_offset_hook(move |request, path, offset| {
            let is_counted = request == Request::Read && path.ends_with("log/0000000000.segment");
            match is_counted && (offset > 0 || throttled_first_reads.next().is_some()) {
                true => Response::Error("503 Service Unavailable"),
                false => Response::Normal,
            }
        });
        // The second verification starts more than six timeouts after the first.
        let options = tiers.change_options(|archive| {
            archive.timeout = Duration::from_secs(2);
            archive.retry_interval = 7 * archive.timeout;
        });
        let node = tiers.open(StorageOptions { segment_bytes, ..options });
        let count_errors = |fault| get_status(&node).get_error_total(fault);
        wait_until("two verifications have failed", || {
            count_errors(ArchiveFault::Throttled) + count_errors(ArchiveFault::Unavailable) >= 6
        });
        assert_eq!(count_errors(ArchiveFault::Unavailable) > 0, is_lost);
    }
}

#[test]
fn an_object_that_was_readable_between_two_throttled_verifications_is_not_damaged() {
    let (tiers, timeout) = (Tiers::with_history(), Duration::from_secs(3));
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
    assert_eq!(verify_while_throttled(), 0);
}
