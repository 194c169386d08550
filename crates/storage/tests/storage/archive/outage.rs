//! What must work without the archive, and how few requests the rest takes.

use nuvale_storage::BlockPage;
use nuvale_types::Position;

use super::*;

#[test]
fn stream_heads_and_new_receipts_need_no_archive() {
    let (tiers, mut history) = (Tiers::with_history(), HISTORY.clone());
    tiers.store.set_hook(|_, _| Response::Error("connection refused"));
    let (mut node, stream) = (tiers.open(tiers.build_options()), build_stream(2, 7));
    let head = node.storage.ledger.get_stream_head(stream);
    assert_eq!(head, history.builder.state.streams().get_head(stream));
    history.add_entries(stream, &["after a long pause"]);
    history.add_blocks(3);
    node.commit(node.get_missing(&history));

    let reader = node.storage.ledger.get_reader();
    let page = reader.read_stream(stream, Some(head.next_sequence), 1, 0, u64::MAX).unwrap();
    let [(position, _)] = page[..] else { panic!("{page:?}") };
    let group = reader.certify_first_entries(&[position]).unwrap();
    assert_eq!(group.size, position.0 + 1);
    reader.prove_range(0..group.size, std::iter::once(position.0..group.size)).unwrap();
    assert!(reader.can_extend_locally(position.0).unwrap());
    assert!(!reader.can_extend_locally(1).unwrap());
}

#[test]
fn an_archived_receipt_reads_only_the_blocks_around_its_entry() {
    let tiers = Tiers::with_history();
    let node = tiers.open(tiers.build_options());
    let reader = node.storage.ledger.get_reader();
    let request_count = Arc::new(Mutex::new(0));
    let hook_count = request_count.clone();
    tiers.store.set_hook(move |_, path| {
        let is_early = path.contains("log/000000000") || path.contains("log/000000001");
        *hook_count.lock() += u32::from(is_early && path.ends_with(".segment"));
        Response::Normal
    });
    // The first of 20 blocks of 66 KB.
    let (position, _) = HISTORY.get_stream_entries(build_stream(2, 7))[0];
    let group = reader.certify_first_entries(&[position, Position(node.get_size() - 1)]).unwrap();
    assert!(group.size > position.0);
    assert!(*request_count.lock() <= 4, "{} requests", request_count.lock());
}

#[test]
fn the_blocks_that_a_voter_lacks_stay_local_until_it_has_them() {
    let tiers = Tiers::new();
    HISTORY.write_to(&tiers.get_data_path(""), HISTORY.commits.len());
    let header = HISTORY.iter_blocks().nth(100).unwrap().block.header;
    let node = tiers.open(tiers.change_options(|it| it.min_voter_size = header.checkpoint.size));
    wait_until("only retained files are left", || {
        let status = get_status(&node);
        status.retained_bytes > 0 && status.backlog_bytes == 0
    });
    assert!(!tiers.get_data_path(SEGMENT).exists());
    tiers.store.set_hook(|_, _| Response::Error("connection refused"));
    let page = node.storage.ledger.read_blocks(header.epoch, header.height.next(), usize::MAX);
    assert!(matches!(page, Ok(BlockPage { certificate: Some(_), .. })));

    tiers.store.set_hook(|_, _| Response::Normal);
    node.storage.ledger.retain_blocks_after(node.get_size());
    tiers.wait_until_evicted(&["log/0000000030.segment"]);
}

#[test]
fn a_node_that_is_short_of_space_retains_nothing() {
    let tiers = Tiers::new();
    HISTORY.write_to(&tiers.get_data_path(""), HISTORY.commits.len());
    let page_io = SmallDisk::new(tiers.get_data_path(SEGMENT), false);
    let options = tiers.change_options(|archive| archive.min_voter_size = 0);
    let _node = tiers.open(StorageOptions { page_io, ..options });
    tiers.wait_until_evicted(&[SEGMENT]);
}

#[test]
fn a_restart_keeps_the_id_of_the_archive_and_the_start_of_its_outage() {
    let tiers = Tiers::with_history();
    let node = tiers.open(tiers.build_options());
    let archive_id = node.storage.ledger.find_archive_id().unwrap();
    wait_until("the archive is identified", || get_status(&node).archive_id == archive_id);
    tiers.store.set_hook(|_, _| Response::Error("connection refused"));
    wait_until("the outage is noticed", || {
        let status = get_status(&node);
        status.unreachable_since.is_some() && status.get_error_total(ArchiveFault::Unavailable) > 20
    });
    drop(node);

    // No round of the next process ends.
    tiers.store.set_hook(|_, _| Response::Hang);
    let status = get_status(&tiers.open(tiers.build_options()));
    assert_eq!((status.archive_id, status.unreachable_since.is_some()), (archive_id, true));
    tiers.store.set_hook(|_, _| Response::Normal);
    let node = tiers.open(tiers.build_options());
    wait_until("the outage ends", || get_status(&node).unreachable_since.is_none());
}

#[test]
fn a_node_without_archiving_reports_an_outage_also_after_a_restart() {
    let tiers = Tiers::with_history();
    let (path, options) =
        (tiers.get_archive_path(), StorageOptions { archive: None, ..tiers.build_options() });
    fs::rename(&path, path.with_extension("unmounted")).unwrap();
    let node = tiers.open(options.clone());
    wait_until("the outage is noticed", || get_status(&node).is_failing);
    drop(node);
    assert!(get_status(&tiers.open(options.clone())).unreachable_since.is_some());

    fs::rename(path.with_extension("unmounted"), path).unwrap();
    let node = tiers.open(options);
    wait_until("the outage ends", || get_status(&node).unreachable_since.is_none());
}

/// `NuvaleArchiveDamaged` fires for that fault.
#[test]
fn a_node_without_archiving_counts_no_missing_object_in_an_unmounted_archive() {
    let tiers = Tiers::with_history();
    let path = tiers.get_archive_path();
    fs::rename(&path, path.with_extension("unmounted")).unwrap();
    fs::create_dir(&path).unwrap();
    let node = tiers.open(build_options());
    wait_until("the outage is noticed", || get_status(&node).is_failing);
    assert_eq!(get_status(&node).get_error_total(ArchiveFault::Missing), 0);
}

#[test]
fn a_read_of_an_unmounted_archive_counts_no_missing_object() {
    let tiers = Tiers::with_history();
    let (node, path) = (tiers.open(build_options()), tiers.get_archive_path());
    fs::rename(&path, path.with_extension("unmounted")).unwrap();
    fs::create_dir(&path).unwrap();
    assert_read_fails(&node, ArchiveFault::Unavailable);
    assert_eq!(get_status(&node).get_error_total(ArchiveFault::Missing), 0);
}

/// The blocked upload simulates a long round.
fn open_with_blocked_upload(tiers: &Tiers) -> (TestNode, crossbeam_channel::Receiver<()>) {
    let history = History::with_blocks(400);
    history.write_to(&tiers.get_data_path(""), history.commits.len());
    let (sender, blocked_requests) = crossbeam_channel::unbounded();
    tiers.store.set_hook(move |_, path| {
        if !path.ends_with("log/0000000001.segment") {
            return Response::Normal;
        }
        sender.send(()).ok();
        Response::Hang
    });
    let node = tiers.open(tiers.change_options(|it| it.timeout = Duration::from_secs(3600)));
    wait_until("an upload blocks", || !blocked_requests.is_empty());
    assert_eq!(get_status(&node).unreachable_since, None);
    (node, blocked_requests)
}

#[test]
fn a_readable_archive_without_its_owner_object_is_reachable_while_the_archiver_is_busy() {
    let tiers = Tiers::new();
    let (node, _) = open_with_blocked_upload(&tiers);
    fs::remove_file(tiers.get_archive_path().join(OWNER_OBJECT)).unwrap();
    let (sender, owner_requests) = crossbeam_channel::unbounded();
    tiers.store.set_hook(move |_, path| {
        if path.ends_with(OWNER_OBJECT) {
            sender.send(()).ok();
        }
        Response::Normal
    });
    wait_until("a check starts", || !owner_requests.is_empty());
    wait_until("the next check starts", || owner_requests.len() > 1);
    assert_eq!(get_status(&node).unreachable_since, None);
}

#[test]
fn a_listing_finds_a_missing_object_in_an_archive_without_its_owner_object() {
    let tiers = Tiers::with_history();
    fs::remove_file(tiers.get_object_path(SEGMENT)).unwrap();
    fs::remove_file(tiers.get_archive_path().join(OWNER_OBJECT)).unwrap();
    let node = tiers.open(tiers.change_options(|it| it.min_listing_pause = it.retry_interval));
    wait_until("the segment counts", || get_status(&node).damaged_file_count > 0);
}

#[test]
fn a_node_without_archiving_drops_a_lost_snapshot_also_without_the_owner_object() {
    let tiers = Tiers::with_history();
    fs::remove_dir_all(tiers.get_object_path("snapshots")).unwrap();
    fs::remove_file(tiers.get_archive_path().join(OWNER_OBJECT)).unwrap();
    let read_manifest = || fs::read(tiers.get_data_path("archive.manifest")).unwrap();
    let node = tiers.open(build_options());
    let initial_manifest = read_manifest();
    wait_until("the manifest drops a snapshot", || read_manifest() != initial_manifest);
    wait_until("no damage remains", || get_status(&node).damaged_file_count == 0);
}

#[test]
fn an_archive_that_fails_requests_is_unreachable_while_the_archiver_is_busy() {
    let tiers = Tiers::new();
    let (node, _) = open_with_blocked_upload(&tiers);
    tiers.store.set_hook(|_, _| Response::Error("connection refused"));
    wait_until("the outage is noticed", || get_status(&node).unreachable_since.is_some());
}

/// Opens a node whose upload of its second segment lasts longer than the test. Requests fail at first.
fn open_with_rate_limited_upload(tiers: &Tiers) -> TestNode {
    let mut history = History::with_blocks(50);
    history.write_to(&tiers.get_data_path(""), 0);
    (0..40).for_each(|_| history.add_entries(build_stream(2, 7), &[[7; 2000]; 33]));
    history.add_blocks(250);
    // The first segment is too short for a pause of the rate limiter.
    let options =
        StorageOptions { segment_bytes: 2 << 20, snapshot_interval_bytes: 0, ..build_options() };
    super::backups::commit_missing_blocks(&mut tiers.open(options), &history);
    tiers.store.set_hook(|_, _| Response::Error("connection refused"));
    tiers.open(tiers.change_options(|archive| {
        archive.max_bytes_per_second = 100;
        archive.timeout = Duration::from_secs(2);
    }))
}

#[test]
fn an_archive_that_hangs_is_unreachable_during_a_rate_limited_upload() {
    let tiers = Tiers::new();
    let node = open_with_rate_limited_upload(&tiers);
    // The last request of an upload, before it reads its file, looks for existing tags.
    let (sender, upload_starts) = crossbeam_channel::unbounded();
    tiers.store.set_hook(move |_, path| {
        let response = if sender.is_empty() { Response::Normal } else { Response::Hang };
        path.ends_with(&format!("{SEGMENT}.tags")).then(|| sender.send(()));
        response
    });
    wait_until("an upload starts", || !upload_starts.is_empty());
    assert_eq!(get_status(&node).unreachable_since, None);
    wait_until("the outage is noticed", || get_status(&node).unreachable_since.is_some());
    assert!(get_status(&node).is_failing);
    tiers.store.set_hook(|_, _| Response::Normal);
    wait_until("the outage ends", || get_status(&node).unreachable_since.is_none());
}

#[test]
fn an_archive_that_returns_is_not_failing_during_a_rate_limited_upload() {
    let tiers = Tiers::new();
    let node = open_with_rate_limited_upload(&tiers);
    wait_until("the failure is reported", || get_status(&node).is_failing);
    tiers.store.set_hook(|_, _| Response::Normal);
    wait_until("the recovery is reported", || !get_status(&node).is_failing);
    // The prefix may not exist before the first upload.
    let mut entries = fs::read_dir(tiers.get_archive_path()).unwrap();
    assert!(entries.all(|entry| !entry.unwrap().path().join(SEGMENT).exists()));
}

#[test]
fn a_failed_write_is_not_reported_after_a_successful_upload_in_a_long_round() {
    // The first error repeats the request, and the second one ends the round.
    for message in ["500 Internal Server Error", "403 Forbidden"] {
        let (tiers, history) = (Tiers::new(), History::with_blocks(400));
        history.write_to(&tiers.get_data_path(""), history.commits.len());
        let is_segment_write =
            |request, path: &str| request == Request::Write && path.ends_with(".segment");
        tiers.store.set_hook(move |request, path| match is_segment_write(request, path) {
            true => Response::Error(message),
            false => Response::Normal,
        });
        let node = tiers.open(tiers.change_options(|it| it.timeout = Duration::from_secs(3600)));
        wait_until("the failure is reported", || get_status(&node).is_failing);
        tiers.store.set_hook(|_, path| match path.ends_with(SEGMENT) {
            true => Response::Hang,
            false => Response::Normal,
        });
        wait_until("the recovery is reported", || !get_status(&node).is_failing);
    }
}

#[test]
fn a_restart_keeps_an_outage_that_was_found_while_the_archiver_was_busy() {
    let tiers = Tiers::new();
    let (node, _) = open_with_blocked_upload(&tiers);
    fs::remove_dir_all(tiers.get_archive_path()).unwrap();
    wait_until("the outage is noticed", || get_status(&node).unreachable_since.is_some());
    drop(node);

    // No round of the next process ends.
    tiers.store.set_hook(|_, path| match path.ends_with(OWNER_OBJECT) {
        true => Response::Hang,
        false => Response::Normal,
    });
    let node = tiers.open(tiers.change_options(|it| it.timeout = Duration::from_secs(3600)));
    assert!(get_status(&node).unreachable_since.is_some());
}

#[test]
fn an_unmounted_archive_is_unreachable_until_its_remount_while_the_archiver_is_busy() {
    let tiers = Tiers::new();
    let (node, blocked_requests) = open_with_blocked_upload(&tiers);
    let (path, unmounted) = (tiers.get_archive_path(), tiers.root.path().join("unmounted"));
    fs::rename(&path, &unmounted).unwrap();
    wait_until("the outage is noticed", || get_status(&node).unreachable_since.is_some());
    fs::rename(&unmounted, &path).unwrap();
    wait_until("the outage ends", || get_status(&node).unreachable_since.is_none());
    assert_eq!(blocked_requests.len(), 1);
}

#[test]
fn a_node_without_archiving_reports_an_archive_that_it_can_list_but_not_read() {
    let tiers = Tiers::with_history();
    let log_path = tiers.get_object_path("log");
    fs::rename(&log_path, log_path.with_extension("moved")).unwrap();
    let node = tiers.open(build_options());
    wait_until("the outage is noticed", || get_status(&node).unreachable_since.is_some());
}

#[test]
fn a_node_without_archiving_identifies_an_archive_that_it_cannot_read() {
    let tiers = Tiers::with_history();
    let log_path = tiers.get_object_path("log");
    fs::rename(&log_path, log_path.with_extension("moved")).unwrap();
    fs::remove_file(tiers.get_data_path("archive.status")).unwrap();
    let node = tiers.open(build_options());
    let archive_id = node.storage.ledger.find_archive_id().unwrap();
    wait_until("the archive is identified", || get_status(&node).archive_id == archive_id);
}

#[test]
fn identifying_a_directory_fails_at_the_timeout_while_file_operations_hang() {
    let tiers = Tiers::with_history();
    let node = tiers.open(tiers.change_options(|it| it.timeout = Duration::from_secs(1)));
    // As on a hung file system, each thread for file operations blocks, until `_sender` is dropped.
    let (_sender, receiver) = crossbeam_channel::bounded::<()>(0);
    tiers.store.set_hook(move |_, _| {
        for receiver in std::iter::repeat_n(receiver.clone(), 100) {
            tokio::task::spawn_blocking(move || receiver.recv());
        }
        Response::Normal
    });
    wait_until("the outage is noticed", || get_status(&node).unreachable_since.is_some());
    wait_until("the listing times out", || {
        let result = node.storage.ledger.find_archive_id();
        matches!(result, Err(StorageError::Archive(error)) if error.fault == ArchiveFault::Slow)
    });
}

#[test]
fn a_prefix_with_only_empty_directories_is_no_archive() {
    let tiers = Tiers::with_history();
    let (path, moved_path) = (tiers.get_archive_path(), tiers.root.path().join("moved"));
    let log_path = tiers.get_object_path(SEGMENT).parent().unwrap().to_owned();
    fs::rename(&path, &moved_path).unwrap();
    fs::create_dir_all(log_path).unwrap();
    let urls = [format!("file://{}", moved_path.display())];
    let logs =
        nuvale_storage::LogReader::open_all_with_archive_urls(&tiers.get_data_path(""), &urls)
            .unwrap();
    let first_item = logs[0].scan_segment(0).next().unwrap().unwrap();
    assert!(matches!(first_item, nuvale_storage::LogItem::Record(_)), "{first_item:?}");
}

/// J3: the node stays idle until the ledger has `min_snapshot_size` entries.
#[test]
fn a_deferred_replay_does_not_wait_for_entries_that_never_committed() {
    let (tiers, mut history) = (Tiers::with_history(), HISTORY.clone());
    history.add_entries(build_stream(0, 7), &["uncommitted"; 100]);
    let block = history.iter_blocks().last().unwrap().clone();
    let mut node = tiers.open(tiers.build_options());
    let committed_size = node.get_size();
    node.append(vec![nuvale_execution::LogRecord::Block(block)]).unwrap();
    drop(node);
    fs::remove_dir_all(tiers.get_data_path("index")).unwrap();
    tiers.store.set_hook(|_, _| Response::Error("connection refused"));
    let options = tiers.change_options(|archive| archive.timeout = Duration::from_millis(200));
    let deferrable_parts = nuvale_storage::DeferrableParts::All;
    let node = tiers.open(StorageOptions { deferrable_parts, ..options });
    let min_size = node.storage.deferred_replays[0].min_snapshot_size.unwrap();
    assert!((1..=committed_size).contains(&min_size), "{min_size} of {committed_size}");
}

#[test]
fn a_placeholder_in_the_history_has_the_scrubber_of_the_history() {
    let tiers = Tiers::with_history();
    let snapshot = crate::join::build_snapshot(&HISTORY, HISTORY.commits.len());
    nuvale_storage::install_join_snapshot(&tiers.get_data_path(""), &snapshot).unwrap();
    fs::remove_dir_all(tiers.get_data_path("index")).unwrap();
    tiers.store.set_hook(|_, _| Response::Error("connection refused"));
    let options = tiers.change_options(|archive| archive.timeout = Duration::from_millis(200));
    let deferrable_parts = nuvale_storage::DeferrableParts::History;
    let node = tiers.open(StorageOptions {
        deferrable_parts,
        scrub_bytes_per_second: Some(1 << 30),
        ..options
    });
    assert_eq!(node.storage.deferred_replays.len(), 1);
    wait_until("every part is scrubbed", || node.storage.ledger.get_status().scrub_pass_total > 0);
}

#[test]
fn an_object_that_alone_gives_only_status_503_holds_up_no_eviction() {
    let (tiers, history) = (Tiers::new(), History::with_blocks(600));
    history.write_to(&tiers.get_data_path(""), history.commits.len());
    // The second upload replaces the faulty object.
    let mut upload_count = 0;
    tiers.store.set_hook(move |request, path| {
        upload_count += u32::from(request == Request::Write && path.ends_with(SEGMENT));
        match request != Request::Write && path.ends_with(SEGMENT) && upload_count == 1 {
            true => Response::Error("503 Service Unavailable"),
            false => Response::Normal,
        }
    });
    let node = tiers.open(tiers.change_options(|it| it.timeout = Duration::from_secs(1)));
    tiers.wait_until_evicted(&[SEGMENT, "log/0000000002.segment"]);
    drop(node);
    history.assert_matches(&tiers.open(build_options()).storage.ledger);
}

#[test]
fn the_length_of_a_stream_is_known_at_any_size_and_needs_no_archive_at_a_recent_one() {
    let tiers = Tiers::with_history();
    let node = tiers.open(tiers.build_options());
    let (reader, end) = (node.storage.ledger.get_reader(), node.get_size());
    for (response, start) in
        [(Response::Error("connection refused"), end - 300), (Response::Normal, 0)]
    {
        tiers.store.set_hook(move |_, _| response);
        for stream in [build_stream(1, 0), build_stream(2, 7), build_stream(0, 9)] {
            let entries = HISTORY.get_stream_entries(stream);
            for size in start..=end {
                let expected = entries.partition_point(|(position, _)| position.0 < size) as u64;
                assert_eq!(reader.count_stream_entries(stream, size).unwrap(), expected, "{size}");
            }
        }
    }
}
