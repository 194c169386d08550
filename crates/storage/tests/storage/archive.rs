//! History in two tiers: eviction, crashes, a faulty archive, and restoration.

mod backups;
mod catch_up;
mod concurrent_readers;
mod copies;
mod discovery;
mod envelope_index;
mod foreign_objects;
mod format_versions;
mod identity;
mod key_window;
mod known_issues;
mod local_damage;
mod missing_positions;
mod outage;
mod sharing;
mod signed_losses;
mod times;
mod transfers;

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use nuvale_storage::{
    ArchiveFault, ArchiveOptions, ArchiveStatus, LogItem, LogOffset, LogReader, PageIo, RecordKind,
    StorageError, StorageOptions, StoredBlock, initialize_archive,
};
use parking_lot::Mutex;
use tempfile::TempDir;

use crate::faulty_store::{FaultyStore, Request, Response};
use crate::full_disk::SmallDisk;
use crate::harness::*;

/// A table file of 8,128 leaf hashes.
const FIRST_TABLE_FILE: &str = "index/tree-00.table";
const SECOND_TABLE_FILE: &str = "index/tree-00.0000000000064.table";
const OWNER_OBJECT: &str = "node-0.owner";
const SEGMENT: &str = "log/0000000001.segment";

/// Two epochs, two complete table files, and enough later blocks that a restart replays neither.
static HISTORY: LazyLock<History> = LazyLock::new(|| {
    let mut history = History::with_blocks(40);
    history.end_epoch();
    for _ in 0..20 {
        history.add_entries(build_stream(2, 7), &[[7; 2000]; 33]);
    }
    history.add_blocks(250);
    for round in 0..17 {
        let payloads: Vec<_> = (0..1000).map(|index| format!("{round}:{index}")).collect();
        history.add_entries(build_stream(2, 7), &payloads);
    }
    history.add_blocks(700);
    history
});

/// Creates `directory`, and initializes it for `node_name`. Returns options with its URL.
pub fn create_archive(directory: &Path, node_name: &str) -> ArchiveOptions {
    fs::create_dir_all(directory).unwrap();
    let options = ArchiveOptions::new(format!("file://{}", directory.display()), node_name.into());
    initialize_archive(build_genesis().ledger_id(), &options).unwrap();
    options
}

/// A data directory and its archive, below one temporary directory.
struct Tiers {
    root: TempDir,
    store: Arc<FaultyStore>,
}

impl Tiers {
    fn new() -> Self {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir(root.path().join("data")).unwrap();
        let tiers = Self { root, store: FaultyStore::new() };
        create_archive(&tiers.get_archive_path(), "node-0");
        tiers
    }

    /// Holds all of `HISTORY`, with every file evicted that can be.
    fn with_history() -> Self {
        let tiers = Self::new();
        let mut node = tiers.open(tiers.build_options());
        commit_and_archive(&mut node, &tiers);
        tiers
    }

    fn get_data_path(&self, name: &str) -> PathBuf {
        self.root.path().join("data").join(name)
    }

    fn get_archive_path(&self) -> PathBuf {
        self.root.path().join("archive")
    }

    fn get_object_path(&self, name: &str) -> PathBuf {
        let mut paths = fs::read_dir(self.get_archive_path()).unwrap().map(|it| it.unwrap().path());
        paths.find(|path| path.is_dir()).unwrap().join(name)
    }

    fn get_url(&self) -> String {
        format!("file://{}", self.get_archive_path().display())
    }

    fn build_options(&self) -> StorageOptions {
        self.change_options(|_| {})
    }

    fn change_options(&self, change: impl FnOnce(&mut ArchiveOptions)) -> StorageOptions {
        let mut archive = ArchiveOptions {
            max_local_bytes: 0,
            retry_interval: Duration::from_millis(20),
            min_listing_pause: Duration::from_secs(3600),
            timeout: Duration::from_secs(60),
            store: Some(self.store.clone()),
            ..ArchiveOptions::new(self.get_url(), "node-0".into())
        };
        change(&mut archive);
        StorageOptions { archive: Some(archive), ..build_options() }
    }

    fn open(&self, options: StorageOptions) -> TestNode {
        TestNode::open(&self.get_data_path(""), options)
    }

    fn wait_until_evicted(&self, names: &[&str]) {
        let is_evicted = |name: &&str| !self.get_data_path(name).exists();
        wait_until(&format!("{names:?} are evicted"), || names.iter().all(is_evicted));
    }
}

/// Commits the rest of `HISTORY` in steps, and lets the archiver follow each.
fn commit_and_archive(node: &mut TestNode, tiers: &Tiers) {
    let mut segments = Vec::new();
    for commits in node.get_missing(&HISTORY).chunks(25) {
        node.commit(commits);
        segments.push(node.storage.ledger.get_log_end().segment);
        // A restart replays 192 blocks, and a snapshot may be one step behind.
        if let Some(index) = segments.iter().nth_back(10).and_then(|index| index.checked_sub(1)) {
            tiers.wait_until_evicted(&[&format!("log/{index:010}.segment")]);
        }
    }
    tiers.wait_until_evicted(&[FIRST_TABLE_FILE, SECOND_TABLE_FILE]);
}

fn get_status(node: &TestNode) -> ArchiveStatus {
    node.storage.ledger.get_status().archive.unwrap()
}

fn wait_for_fault(node: &TestNode, fault: ArchiveFault) {
    wait_until(&format!("{fault:?} is counted"), || get_status(node).get_error_total(fault) > 0);
}

#[track_caller]
fn assert_read_fails(node: &TestNode, expected: ArchiveFault) {
    match read_all_leaves(&node.storage.ledger).map(drop) {
        Err(StorageError::Archive(error)) => assert_eq!(error.fault, expected, "{error}"),
        other => panic!("expected {expected:?}, found {other:?}"),
    }
    assert!(get_status(node).get_error_total(expected) > 0);
}

fn restore_from_peers(node: &TestNode, file_count: u64) {
    wait_until("the objects are restored", || {
        node.repair_from(&HISTORY);
        let status = get_status(node);
        status.restored_file_total >= file_count && status.damaged_file_count == 0
    });
}

fn truncate_file(path: &Path, length: u64) {
    File::options().write(true).open(path).unwrap().set_len(length).unwrap();
}

#[test]
fn evicted_history_reads_like_local_history() {
    let tiers = Tiers::with_history();
    HISTORY.assert_matches(&tiers.open(tiers.build_options()).storage.ledger);
    assert!(read_records(&tiers.get_data_path("")).len() > 2 * HISTORY.commits.len());
    // Without the option, the manifest still leads to the archive.
    HISTORY.assert_matches(&tiers.open(build_options()).storage.ledger);

    let [(_, log)] = &LogReader::open_archive(&tiers.get_url()).unwrap()[..] else { panic!() };
    let items = log.scan_existing_segments(LogOffset::START).unwrap().map(Result::unwrap);
    assert!(items.inspect(|item| assert!(matches!(item, LogItem::Record(_)))).count() > 1000);
}

#[test]
fn a_page_of_an_archived_stream_takes_a_bounded_number_of_requests() {
    let tiers = Tiers::with_history();
    let (node, stream) = (tiers.open(tiers.build_options()), build_stream(1, 0));
    let reader = node.storage.ledger.get_reader();
    let page = reader.read_stream(stream, Some(0), u64::MAX, usize::MAX, u64::MAX).unwrap();
    assert!((16..=100).contains(&page.len()), "{} entries", page.len());
    assert!(HISTORY.get_stream_entries(stream).starts_with(&page));
}

#[test]
fn only_files_beyond_the_limit_are_evicted_and_the_oldest_first() {
    let tiers = Tiers::new();
    HISTORY.write_to(&tiers.get_data_path(""), HISTORY.commits.len());
    let node = tiers.open(tiers.change_options(|archive| archive.max_local_bytes = u64::MAX));
    wait_until("the backlog is uploaded", || {
        let status = get_status(&node);
        status.archived_bytes > 0 && status.backlog_bytes == 0
    });
    assert_eq!(get_status(&node).evicted_file_total, 0);
    let limit = get_status(&node).local_bytes - 300_000;
    drop(node);

    let node = tiers.open(tiers.change_options(|archive| archive.max_local_bytes = limit));
    wait_until("the limit is met", || (1..=limit).contains(&get_status(&node).local_bytes));
    assert!(get_status(&node).local_bytes > limit - 300_000);
    assert!(!tiers.get_data_path(SEGMENT).exists());
}

#[test]
fn a_node_that_is_short_of_space_evicts_files_below_its_limit_and_resumes() {
    let (tiers, mut history) = (Tiers::new(), HISTORY.clone());
    history.write_to(&tiers.get_data_path(""), history.commits.len());
    let page_io = SmallDisk::new(tiers.get_data_path(SEGMENT), false);
    let options = tiers.change_options(|archive| archive.max_local_bytes = u64::MAX);
    let mut node = tiers.open(StorageOptions { page_io, ..options });
    history.add_blocks(1);
    node.commit(node.get_missing(&history));
    assert!(!tiers.get_data_path(SEGMENT).exists());
    history.assert_matches(&node.storage.ledger);
}

#[test]
fn a_crash_before_any_request_loses_nothing() {
    let tiers = Tiers::new();
    let history = History::with_blocks(300);
    history.write_to(&tiers.get_data_path(""), history.commits.len());
    let (root, copies) = (tiers.root.path().to_owned(), Arc::new(Mutex::new(Vec::new())));
    let hook_copies = copies.clone();
    tiers.store.set_hook(move |_, _| {
        hook_copies.lock().push(copy_directory(&root));
        Response::Normal
    });
    let node = tiers.open(tiers.build_options());
    tiers.wait_until_evicted(&[SEGMENT]);
    drop(node);

    let copies = std::mem::take(&mut *copies.lock());
    assert!(copies.len() >= 10, "{} crash points", copies.len());
    for root in copies {
        let tiers = Tiers { root, store: FaultyStore::new() };
        let node = tiers.open(tiers.build_options());
        assert!(!node.storage.has_lost_records);
        history.assert_matches(&node.storage.ledger);
        tiers.wait_until_evicted(&[SEGMENT]);
        history.assert_matches(&node.storage.ledger);
    }
}

#[test]
fn an_upload_that_the_manifest_lacks_starts_no_branch() {
    let (tiers, mut history) = (Tiers::new(), History::with_blocks(0));
    let archive_history = |history: &History, min_archived_bytes| {
        let mut node = tiers.open(tiers.change_options(|it| it.max_local_bytes = u64::MAX));
        node.get_missing(history).chunks(50).for_each(|commits| node.commit(commits));
        wait_until("a file is archived", || get_status(&node).archived_bytes > min_archived_bytes);
    };
    history.add_blocks(250);
    archive_history(&history, 0);
    let manifest = fs::read(tiers.get_data_path("archive.manifest")).unwrap();
    history.add_blocks(150);
    archive_history(&history, 250_000);
    fs::write(tiers.get_data_path("archive.manifest"), manifest).unwrap();
    archive_history(&history, 250_000);
    assert_eq!(LogReader::open_archive(&tiers.get_url()).unwrap().len(), 1);
}

#[test]
fn a_failing_archive_evicts_nothing_fails_only_its_reads_and_recovers() {
    let faults = [
        (Response::Error("connection refused"), ArchiveFault::Unavailable),
        (Response::Error("503 Service Unavailable"), ArchiveFault::Throttled),
        (Response::Hang, ArchiveFault::Slow),
    ];
    for (response, fault) in faults {
        let tiers = Tiers::new();
        HISTORY.write_to(&tiers.get_data_path(""), HISTORY.commits.len());
        tiers.store.set_hook(move |_, _| response);
        let node = tiers.open(tiers.change_options(|it| it.timeout = Duration::from_secs(2)));
        wait_for_fault(&node, fault);
        wait_until("the failure is reported", || get_status(&node).is_failing);
        assert!(get_status(&node).backlog_bytes > 0);
        HISTORY.assert_matches(&node.storage.ledger);

        tiers.store.set_hook(|_, _| Response::Normal);
        tiers.wait_until_evicted(&[SEGMENT]);
        wait_until("the recovery is reported", || !get_status(&node).is_failing);
        tiers.store.set_hook(move |_, _| response);
        assert_read_fails(&node, fault);
        let (reader, size) = (node.storage.ledger.get_reader(), node.get_size());
        let newest = reader.read_leaves(size - 1..size, 0, |_, _| true).unwrap();
        assert_eq!(newest.last(), HISTORY.leaves.last());
        assert_eq!(get_status(&node).damaged_file_count, 0);
    }
}

#[test]
fn a_node_starts_without_a_response_from_its_archive() {
    let tiers = Tiers::with_history();
    tiers.store.set_hook(|_, _| Response::Error("connection refused"));
    assert_eq!(tiers.open(tiers.build_options()).get_size(), HISTORY.leaves.len() as u64);
}

#[test]
fn a_file_that_the_archive_stores_wrongly_stays_local() {
    let tiers = Tiers::new();
    HISTORY.write_to(&tiers.get_data_path(""), HISTORY.commits.len());
    tiers.store.set_hook(|request, path| {
        let uploaded = path.strip_suffix(".tags").filter(|path| path.ends_with(SEGMENT));
        uploaded.filter(|_| request == Request::Write).inspect(|path| flip_bit(path.as_ref(), 99));
        Response::Normal
    });
    let node = tiers.open(tiers.build_options());
    tiers.wait_until_evicted(&["log/0000000005.segment"]);
    wait_for_fault(&node, ArchiveFault::Altered);
    assert!(tiers.get_data_path(SEGMENT).exists());

    tiers.store.set_hook(|_, _| Response::Normal);
    tiers.wait_until_evicted(&[SEGMENT]);
    HISTORY.assert_matches(&node.storage.ledger);
}

#[test]
fn a_read_of_a_damaged_object_fails_and_gets_it_restored() {
    type Damage = fn(&Path);
    let damages: [(Damage, _); 6] = [
        (|path| fs::remove_file(path).unwrap(), ArchiveFault::Missing),
        (|path| fs::remove_file(path.with_added_extension("tags")).unwrap(), ArchiveFault::Missing),
        (|path| truncate_file(path, 64 << 10), ArchiveFault::Truncated),
        (|path| truncate_file(path, 0), ArchiveFault::Truncated),
        (|path| flip_bit(path, 5000), ArchiveFault::Altered),
        (|path| flip_bit(&path.with_added_extension("tags"), 0), ArchiveFault::Altered),
    ];
    let tiers = Tiers::with_history();
    // Only the scrubber of the data directory runs, which rebuilds index pages.
    let options = enable_scrubber(tiers.change_options(|it| it.scrub_bytes_per_second = Some(0)));
    // The listing before an eviction could find a missing object before the read does.
    let mut retaining_options = options.clone();
    retaining_options.archive.as_mut().unwrap().max_local_bytes = u64::MAX;
    for name in [SEGMENT, SECOND_TABLE_FILE] {
        for (damage, fault) in damages {
            damage(&tiers.get_object_path(name));
            let node = tiers.open(retaining_options.clone());
            assert_read_fails(&node, fault);
            restore_from_peers(&node, 1);
            drop(node);
            let node = tiers.open(options.clone());
            tiers.wait_until_evicted(&[name]);
            HISTORY.assert_matches(&node.storage.ledger);
        }
    }
}

/// The polynomial of CRC-32C is the one change that no such checksum detects.
#[test]
fn an_altered_leaf_hash_with_a_valid_checksum_is_not_returned() {
    let tiers = Tiers::with_history();
    let path = tiers.get_object_path(FIRST_TABLE_FILE);
    let mut bytes = fs::read(&path).unwrap();
    (bytes.iter_mut().zip(0x1_05EC_76F1u64.to_le_bytes())).for_each(|(byte, mask)| *byte ^= mask);
    fs::write(&path, &bytes).unwrap();
    let read_hash = || {
        let node = tiers.open(build_options());
        node.storage.ledger.get_reader().read_leaves(0..1, 0, |_, _| false)
    };
    assert!(matches!(read_hash(), Err(StorageError::Archive(_))));
    fs::write(tiers.get_data_path(FIRST_TABLE_FILE), bytes).unwrap();
    assert!(read_hash().is_ok(), "the checksum alone accepts the page");
}

#[test]
fn the_scrubber_restores_objects_that_nobody_reads() {
    let tiers = Tiers::with_history();
    for name in [SEGMENT, FIRST_TABLE_FILE, "snapshots/0000000001.snapshot"] {
        fs::remove_file(tiers.get_object_path(name)).unwrap();
    }
    flip_bit(&tiers.get_object_path("log/0000000000.segment"), 10);
    fs::remove_file(tiers.get_archive_path().join("ledger-id")).unwrap();
    let node = tiers.open(enable_scrubber(tiers.build_options()));
    restore_from_peers(&node, 3);
    tiers.wait_until_evicted(&[SEGMENT, FIRST_TABLE_FILE]);
    HISTORY.assert_matches(&node.storage.ledger);
    wait_until("a pass ends", || get_status(&node).scrub_pass_total > 0);
}

#[test]
fn a_table_file_is_rebuilt_from_an_archived_snapshot_without_the_earlier_segments() {
    let tiers = Tiers::with_history();
    fs::remove_file(tiers.get_object_path(SECOND_TABLE_FILE)).unwrap();
    tiers.store.set_hook(|_, path| match path.ends_with(SEGMENT) {
        true => Response::Error("the segment is not needed"),
        false => Response::Normal,
    });
    let options = tiers.change_options(|archive| archive.scrub_bytes_per_second = Some(0));
    let node = tiers.open(enable_scrubber(options));
    assert!(node.storage.ledger.get_reader().read_leaves(9000..9001, 0, |_, _| true).is_err());
    restore_from_peers(&node, 1);
}

#[test]
fn lost_local_files_are_derived_from_the_archive() {
    let intact = Tiers::with_history();
    let losses: [&[&str]; 5] =
        [&["index/snapshot"], &["index"], &["log"], &["index", "log"], &["archive.manifest"]];
    for names in losses {
        let tiers = Tiers { root: copy_directory(intact.root.path()), store: FaultyStore::new() };
        for path in names.iter().map(|name| tiers.get_data_path(name)) {
            fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path)).unwrap();
        }
        // Another segment length gives the blocks that are fetched again other offsets.
        let mut node =
            tiers.open(StorageOptions { segment_bytes: 50_000, ..tiers.build_options() });
        assert!(node.get_size() > 17_000, "{names:?}");
        assert!(!tiers.get_data_path(FIRST_TABLE_FILE).exists(), "{names:?}");
        node.get_missing(&HISTORY).chunks(50).for_each(|commits| node.commit(commits));
        HISTORY.assert_matches(&node.storage.ledger);
    }
}

#[test]
fn a_restored_backup_replaces_no_object_of_a_newer_one() {
    let (tiers, mut history) = (Tiers::new(), HISTORY.clone());
    let written_paths = Arc::new(Mutex::new(Vec::new()));
    let hook_paths = written_paths.clone();
    tiers.store.set_hook(move |request, path| {
        hook_paths.lock().extend((request == Request::Write).then(|| path.to_owned()));
        Response::Normal
    });
    // Another segment length gives the blocks that are fetched again other offsets.
    let continue_backup = |backup: &TempDir, history: &History, segment_bytes| {
        let directory = copy_directory(backup.path());
        let options = StorageOptions { segment_bytes, ..tiers.build_options() };
        let mut node = TestNode::open(directory.path(), options);
        let next_segment = node.storage.ledger.get_log_end().segment + 2;
        node.get_missing(history).chunks(50).for_each(|commits| node.commit(commits));
        let path = get_segment_path(directory.path(), next_segment);
        wait_until("the backlog is archived", || {
            !path.exists() && get_status(&node).backlog_bytes == 0
        });
        directory
    };
    let first = continue_backup(&tempfile::tempdir().unwrap(), &history, 64_000);
    history.add_blocks(400);
    let original = continue_backup(&first, &history, 64_000);
    let [restored, restored_again] =
        [50_000, 40_000].map(|segment_bytes| continue_backup(&first, &history, segment_bytes));
    let assert_intact = |directory: &TempDir, history: &History| {
        let node = TestNode::open(directory.path(), build_options());
        history.assert_matches(&node.storage.ledger);
    };
    let earlier_history = history.clone();
    history.add_blocks(400);
    let descendants =
        [50_000, 30_000].map(|segment_bytes| continue_backup(&restored, &history, segment_bytes));
    descendants.iter().for_each(|directory| assert_intact(directory, &history));
    for directory in [original, restored, restored_again] {
        assert_intact(&directory, &earlier_history);
    }

    let mut paths = written_paths.lock().clone();
    paths.retain(|path| path.ends_with(".tags"));
    paths.sort();
    assert_eq!(paths.windows(2).find(|pair| pair[0] == pair[1]), None);
    let logs = LogReader::open_archive(&tiers.get_url()).unwrap();
    assert_eq!(logs.len(), 4);
    for (url, log) in logs {
        let decode_header = |item| match item {
            Ok(LogItem::Record(record)) => (record.kind == RecordKind::Block)
                .then(|| StoredBlock::decode(record.body).unwrap().block.header),
            other => panic!("{url}: expected a record, found {other:?}"),
        };
        let items = log.scan_existing_segments(LogOffset::START).unwrap();
        let headers: Vec<_> = items.filter_map(decode_header).collect();
        let expected = history.iter_blocks().map(|block| block.block.header);
        assert!(headers.len() > HISTORY.commits.len(), "{url}");
        assert!(expected.take(headers.len()).eq(headers), "{url}");
    }
}

#[test]
fn a_snapshot_is_archived_only_after_every_segment_that_it_describes() {
    let (tiers, written_paths) = (Tiers::new(), Arc::new(Mutex::new(Vec::new())));
    let hook_paths = written_paths.clone();
    tiers.store.set_hook(move |request, path| {
        let uploaded = path.strip_suffix(".tags").filter(|_| request == Request::Write);
        hook_paths.lock().extend(uploaded.map(str::to_owned));
        Response::Normal
    });
    commit_and_archive(&mut tiers.open(tiers.build_options()), &tiers);
    let paths = written_paths.lock();
    let indexes = Vec::from_iter((0..paths.len()).filter(|it| paths[*it].ends_with(".snapshot")));
    assert!(indexes.len() >= 2);
    for index in indexes {
        // The end of the log follows the magic string, the version, the log ID and one offset.
        let last_segment = u32::from_le_bytes(fs::read(&paths[index]).unwrap().as_chunks().0[7]);
        let name = format!("log/{last_segment:010}.segment");
        assert!(paths[..index].iter().any(|path| path.ends_with(&name)), "{name}");
    }
}

#[test]
fn a_rebuild_takes_a_damaged_local_segment_from_the_archive() {
    let tiers = Tiers::with_history();
    fs::copy(tiers.get_object_path(SEGMENT), tiers.get_data_path(SEGMENT)).unwrap();
    flip_bit(&tiers.get_data_path(SEGMENT), 5000);
    fs::remove_dir_all(tiers.get_data_path("index")).unwrap();
    HISTORY.assert_matches(&tiers.open(tiers.build_options()).storage.ledger);
}

#[test]
fn the_objects_are_the_files_of_a_data_directory() {
    let tiers = Tiers::with_history();
    let restored = tempfile::tempdir().unwrap();
    fs::rename(tiers.get_object_path("log"), restored.path().join("log")).unwrap();
    let mut node = TestNode::open(restored.path(), build_options());
    assert!(node.get_size() > 17_000);
    node.commit(node.get_missing(&HISTORY));
    HISTORY.assert_matches(&node.storage.ledger);
}

/// Fails the copy of a full table file.
#[derive(Debug)]
struct ShortWrites;

impl PageIo for ShortWrites {
    fn write_all_at(&self, file: &File, _: &Path, pages: &[u8], offset: u64) -> io::Result<()> {
        match pages.len() < 64 * 4096 {
            true => file.write_all_at(pages, offset),
            false => Err(io::ErrorKind::StorageFull.into()),
        }
    }
}

#[test]
fn a_table_that_is_stored_as_one_file_is_read_at_once_and_split_in_the_background() {
    let tiers = Tiers::new();
    let mut history = HISTORY.clone();
    history.commits.truncate(600);
    history.write_to(&tiers.get_data_path(""), 600);
    let paths = [FIRST_TABLE_FILE, SECOND_TABLE_FILE, "index/tree-00.0000000000128.table"]
        .map(|name| tiers.get_data_path(name));
    fs::write(&paths[0], paths.each_ref().map(|path| fs::read(path).unwrap()).concat()).unwrap();
    // A crash during an earlier conversion has left the last file.
    fs::remove_file(&paths[1]).unwrap();
    let node = tiers.open(StorageOptions { page_io: Arc::new(ShortWrites), ..build_options() });
    assert!(HISTORY.leaves.starts_with(&read_all_leaves(&node.storage.ledger).unwrap()));
    assert!(node.get_size() > 17_000 && !paths[1].exists());
    drop(node);

    let mut node = tiers.open(tiers.build_options());
    assert!(tiers.get_data_path("index/snapshot").exists());
    wait_until("the table is split", || !tiers.get_data_path("index/tree-00.unsplit").exists());
    commit_and_archive(&mut node, &tiers);
    HISTORY.assert_matches(&node.storage.ledger);
}

#[test]
fn nothing_is_written_to_the_archive_of_another_ledger() {
    let tiers = Tiers::new();
    HISTORY.write_to(&tiers.get_data_path(""), HISTORY.commits.len());
    fs::remove_dir_all(tiers.get_archive_path()).unwrap();
    fs::create_dir(tiers.get_archive_path()).unwrap();
    let options = tiers.build_options().archive.unwrap();
    initialize_archive(nuvale_types::Digest::ZERO, &options).unwrap();
    let error = initialize_archive(build_genesis().ledger_id(), &options).unwrap_err();
    assert_eq!(error.fault, ArchiveFault::Foreign);
    let node = tiers.open(tiers.build_options());
    wait_until("two rounds fail", || get_status(&node).get_error_total(ArchiveFault::Foreign) > 1);
    assert_eq!(fs::read_dir(tiers.get_archive_path()).unwrap().count(), 3);
}

#[test]
fn an_unmounted_archive_is_not_taken_for_lost_objects() {
    let tiers = Tiers::with_history();
    let unmounted = tiers.root.path().join("unmounted");
    fs::rename(tiers.get_archive_path(), &unmounted).unwrap();
    let node = tiers.open(tiers.build_options());
    assert_read_fails(&node, ArchiveFault::Unavailable);
    wait_until("two rounds fail", || get_status(&node).get_error_total(ArchiveFault::Foreign) > 1);
    assert!(!tiers.get_archive_path().exists());
    assert!(get_status(&node).unreachable_since.is_some());
    assert_eq!(get_status(&node).damaged_file_count, 0);

    fs::rename(unmounted, tiers.get_archive_path()).unwrap();
    wait_until("the report is withdrawn", || get_status(&node).unreachable_since.is_none());
    assert_eq!(get_status(&node).damaged_file_count, 0);
    assert_eq!(node.storage.ledger.get_status().found_damage_total, 0);
    HISTORY.assert_matches(&node.storage.ledger);
}

#[test]
fn the_objects_of_an_unmounted_subdirectory_are_not_taken_for_lost() {
    let tiers = Tiers::with_history();
    let (path, unmounted) = (tiers.get_object_path(""), tiers.root.path().join("unmounted"));
    fs::rename(&path, &unmounted).unwrap();
    fs::create_dir(&path).unwrap();
    fs::write(path.join("other"), "other").unwrap();
    let node = tiers.open(tiers.build_options());
    assert_read_fails(&node, ArchiveFault::Missing);
    wait_until("two rounds fail", || get_status(&node).get_error_total(ArchiveFault::Foreign) > 1);
    assert!(get_status(&node).damaged_file_count > 0);

    fs::remove_file(path.join("other")).unwrap();
    // This fails if the node has written anything there.
    fs::remove_dir(&path).unwrap();
    fs::rename(unmounted, path).unwrap();
    wait_until("the report is withdrawn", || get_status(&node).damaged_file_count == 0);
    assert_eq!(node.storage.ledger.get_status().found_damage_total, 0);
    HISTORY.assert_matches(&node.storage.ledger);
}

#[test]
fn an_unusable_manifest_is_an_error_at_start() {
    let tiers = Tiers::with_history();
    let get_error = |options| {
        let result = nuvale_storage::open(&tiers.get_data_path(""), build_genesis(), options, drop);
        result.err().unwrap().to_string()
    };
    let other_node = tiers.change_options(|archive| archive.node_name = "node-1".into());
    assert!(get_error(other_node).contains("it is not node-1's"));
    for name in ["archive.manifest", "log/archive.manifest"] {
        flip_bit(&tiers.get_data_path(name), 20);
    }
    assert!(get_error(tiers.build_options()).contains("and its copy are damaged"));
}
