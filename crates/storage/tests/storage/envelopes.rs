//! The index of recipients, idempotency keys and references.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use nuvale_execution::fixtures::ChainBuilder;
use nuvale_storage::{
    ArchiveOptions, EntrySelector, Leaf, Ledger, StorageError, StorageOptions,
    install_join_snapshot,
};
use nuvale_types::envelope::{KEYED_STREAM_ID, KeyDigest};
use nuvale_types::fixtures::{build_configuration, build_member};
use nuvale_types::{Committee, Envelope, FormatVersion, MemberId, Position};

use crate::archive::create_archive;
use crate::harness::*;
use crate::join::build_snapshot;

const DAY_MS: u64 = 24 * 3600 * 1000;

pub fn build_flushing_options() -> StorageOptions {
    StorageOptions { time_index_save_interval: Duration::ZERO, ..build_options() }
}

/// Adds a block of 20 entries for each of `seeds`. Every fifth entry has no envelope.
fn add_enveloped_blocks(history: &mut History, seeds: std::ops::Range<u32>) {
    let format = history.builder.state.epochs().get_envelope_format();
    for seed in seeds {
        let encode_entry = |index: u32| {
            let envelope = Envelope {
                recipients: (0..index % 3).map(|it| MemberId((seed + it) % MEMBER_COUNT)).collect(),
                idempotency_key: Some(format!("{seed}/{index}")),
                reference: Some(format!("reference {}", index % 4)),
            };
            match index % 5 {
                0 => "plain".into(),
                _ => format.encode_entry(&envelope, b"payment").unwrap(),
            }
        };
        let stream = build_stream(seed % MEMBER_COUNT, KEYED_STREAM_ID.0);
        history.add_entries(stream, &Vec::from_iter((0..20).map(encode_entry)));
    }
}

fn build_history(block_count: u32) -> History {
    let mut history = History::with_blocks(2);
    add_enveloped_blocks(&mut history, 0..block_count);
    history
}

fn list_selected(
    ledger: &Ledger,
    selector: &EntrySelector,
    size: u64,
) -> Result<Vec<u64>, StorageError> {
    let (mut positions, mut start) = (Vec::new(), 0);
    while start < size {
        let (entries, end) = ledger.get_reader().select_entries(selector, start..size, 37, 2000)?;
        positions.extend(entries.iter().map(|(position, _)| position.0));
        start = end;
    }
    let count = ledger.get_reader().count_selected_entries(selector, 0..size, u64::MAX)?;
    assert_eq!(count, positions.len() as u64);
    Ok(positions)
}

/// Compares every kind of search with a scan of `history`. A search may fail, and must not differ.
fn check_searches(ledger: &Ledger, history: &History) -> Result<(), StorageError> {
    let (format, size) =
        (history.builder.state.epochs().get_envelope_format(), history.leaves.len() as u64);
    let entries = Vec::from_iter((0..).zip(&history.leaves).filter_map(|(position, leaf)| {
        let Leaf::Entry(entry) = leaf else { return None };
        Some((position, entry, format.parse_entry(Position(position), &entry.payload)?.0))
    }));
    for member_id in (0..MEMBER_COUNT).map(MemberId) {
        let received = entries.iter().filter(|it| it.2.has_recipient(member_id));
        let selector = EntrySelector::Recipient(member_id);
        assert_eq!(
            list_selected(ledger, &selector, size)?,
            Vec::from_iter(received.map(|it| it.0))
        );
        for party in [Some(member_id), None] {
            let visible = entries.iter().filter(|(_, entry, fields)| {
                fields.reference == Some("reference 1")
                    && party.is_none_or(|it| it == entry.member_id || fields.has_recipient(it))
            });
            let selector = EntrySelector::Reference { reference: "reference 1".into(), party };
            assert_eq!(
                list_selected(ledger, &selector, size)?,
                Vec::from_iter(visible.map(|it| it.0))
            );
        }
        let digests = Vec::from_iter(
            entries.iter().map(|it| KeyDigest::compute(member_id, it.2.idempotency_key.unwrap())),
        );
        let own_entries = digests.iter().zip(&entries).filter(|it| it.1.1.member_id == member_id);
        let last_sequences: HashMap<_, _> =
            own_entries.map(|(digest, it)| (digest, it.1.sequence)).collect();
        let expected = Vec::from_iter(digests.iter().map(|it| last_sequences.get(it).copied()));
        assert_eq!(ledger.get_reader().find_keys(member_id, &digests, 0..size)?, expected);
    }
    Ok(())
}

fn wait_until_searchable(node: &TestNode, history: &History) {
    wait_until("the index covers the ledger", || {
        check_searches(&node.storage.ledger, history).is_ok()
    });
}

fn list_run_files(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory.join("index/envelopes")).into_iter().flatten();
    let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    paths.retain(|path| path.extension().is_some_and(|it| it == "run"));
    paths.sort();
    paths
}

/// Commits what the node lacks, and waits for a run after each commit.
fn commit_with_runs(node: &mut TestNode, history: &History, directory: &Path) {
    for commit in node.get_missing(history).chunks(1) {
        node.commit(commit);
        let suffix = format!("{:015}.run", node.get_size());
        wait_until("the run is written", || {
            list_run_files(directory).iter().any(|path| path.to_str().unwrap().ends_with(&suffix))
        });
    }
}

#[test]
fn searches_are_exact_in_memory_and_across_merged_runs() {
    let (directory, mut history) = (tempfile::tempdir().unwrap(), build_history(20));
    let mut node = TestNode::open(directory.path(), build_flushing_options());
    commit_with_runs(&mut node, &history, directory.path());
    wait_until("the runs are merged", || list_run_files(directory.path()).len() <= 8);
    add_enveloped_blocks(&mut history, 20..25);
    node.commit(node.get_missing(&history));
    check_searches(&node.storage.ledger, &history).unwrap();
}

#[test]
fn a_crash_loses_only_what_the_log_restores() {
    let (directory, mut history) = (tempfile::tempdir().unwrap(), build_history(5));
    TestNode::open(directory.path(), build_options()).commit(&history.commits);
    add_enveloped_blocks(&mut history, 5..10);
    let mut node = TestNode::open(directory.path(), build_options());
    node.commit(node.get_missing(&history));
    wait_until_searchable(&node, &history);
    let crashed = copy_directory(directory.path());
    wait_until_searchable(&TestNode::open(crashed.path(), build_options()), &history);
}

#[test]
fn damage_to_any_page_of_a_run_is_refused_and_then_repaired() {
    let (directory, history) = (tempfile::tempdir().unwrap(), build_history(3));
    let mut node = TestNode::open(directory.path(), build_flushing_options());
    commit_with_runs(&mut node, &history, directory.path());
    drop(node);
    let damages: [fn(&Path); 4] = [
        |path| flip_bit(path, 40),
        |path| flip_bit(path, 4096 + 40),
        |path| fs::File::options().write(true).open(path).unwrap().set_len(5000).unwrap(),
        |path| fs::remove_file(path).unwrap(),
    ];
    for damage_file in damages {
        let copy = copy_directory(directory.path());
        let path = &list_run_files(copy.path())[3];
        let intact = fs::read(path).unwrap();
        damage_file(path);
        wait_until_searchable(&TestNode::open(copy.path(), build_options()), &history);
        assert_eq!(fs::read(path).unwrap(), intact);
    }
}

#[test]
fn the_scrubber_finds_damage_that_no_search_reads() {
    let (directory, history) = (tempfile::tempdir().unwrap(), build_history(3));
    let scrub_pause = Duration::from_millis(10);
    let options =
        StorageOptions { scrub_bytes_per_second: None, scrub_pause, ..build_flushing_options() };
    let mut node = TestNode::open(directory.path(), options);
    commit_with_runs(&mut node, &history, directory.path());
    let path = &list_run_files(directory.path())[3];
    let intact = fs::read(path).unwrap();
    flip_bit(path, 4096 + 40);
    wait_until("the run is derived again", || fs::read(path).is_ok_and(|bytes| bytes == intact));
}

#[test]
fn runs_of_another_history_are_discarded() {
    let common = build_history(2);
    let [(first, _), (second, history)] = [10..14, 21..26].map(|seeds| {
        let (directory, mut history) = (tempfile::tempdir().unwrap(), common.clone());
        add_enveloped_blocks(&mut history, seeds);
        let mut node = TestNode::open(directory.path(), build_flushing_options());
        commit_with_runs(&mut node, &history, directory.path());
        (directory, history)
    });
    exchange_directories(
        &first.path().join("index/envelopes"),
        &second.path().join("index/envelopes"),
    );
    wait_until_searchable(&TestNode::open(second.path(), build_options()), &history);
}

#[test]
fn envelopes_count_from_the_activation() {
    let mut configuration = build_genesis().configuration().clone();
    configuration.format_version = FormatVersion::V1;
    let genesis = Committee::from_genesis(configuration).unwrap();
    let builder = ChainBuilder::new(genesis.clone());
    let mut history = History { builder, commits: Vec::new(), leaves: Vec::new() };
    let mut activated = history.clone();
    activated.end_epoch_with_version(FormatVersion::V2);
    let envelope = Envelope { recipients: vec![MemberId(1)], ..Envelope::default() };
    let format = activated.builder.state.epochs().get_envelope_format();
    history.add_entries(build_stream(2, 0), &[format.encode_entry(&envelope, b"forged").unwrap()]);
    history.end_epoch_with_version(FormatVersion::V2);
    add_enveloped_blocks(&mut history, 0..3);

    let directory = tempfile::tempdir().unwrap();
    let open_node =
        || TestNode::open_with_genesis(directory.path(), genesis.clone(), build_options());
    let mut node = open_node();
    node.commit(&history.commits);
    check_searches(&node.storage.ledger, &history).unwrap();
    let selector = EntrySelector::Recipient(MemberId(1));
    assert_eq!(list_selected(&node.storage.ledger, &selector, 3).unwrap(), [0; 0]);
    drop(node);
    fs::remove_dir_all(directory.path().join("index")).unwrap();
    wait_until_searchable(&open_node(), &history);
}

pub fn add_keyed_entries(history: &mut History, member_id: u32, key: &str, count: usize) {
    let envelope = Envelope {
        idempotency_key: Some(key.into()),
        reference: Some("reference".into()),
        ..Envelope::default()
    };
    let format = history.builder.state.epochs().get_envelope_format();
    let stored = format.encode_entry(&envelope, b"payment").unwrap();
    history.add_entries(build_stream(member_id, KEYED_STREAM_ID.0), &vec![stored; count]);
}

/// Of member 0.
fn find_key(node: &TestNode, key: &str) -> Result<Option<u64>, StorageError> {
    let (digests, reader) =
        ([KeyDigest::compute(MemberId(0), key)], node.storage.ledger.get_reader());
    Ok(reader.find_keys(MemberId(0), &digests, 0..node.get_size())?[0])
}

/// Member 0 appends each key on its day.
pub fn build_dated_keys(keys: &[(&str, u64)]) -> History {
    let mut history = History::with_blocks(0);
    for (key, day) in keys {
        history.builder.timestamp_ms = day * DAY_MS;
        add_keyed_entries(&mut history, 0, key, 1);
    }
    history
}

/// The first 46 bits of its digest for member 1 are those of [`BLOCKED_KEY`] for member 0.
const COLLIDING_KEY: &str = "x-9970800";
const BLOCKED_KEY: &str = "order-324781";

#[test]
fn a_search_reads_no_entry_of_another_member() {
    let (high_id, mut configuration) = (1 << 16, build_configuration(4, 2));
    configuration.members.push(build_member(MemberId(high_id)));
    let genesis = Committee::from_genesis(configuration).unwrap();
    let builder = ChainBuilder::new(genesis.clone());
    let mut history = History { builder, commits: Vec::new(), leaves: Vec::new() };
    add_keyed_entries(&mut history, 1, COLLIDING_KEY, 40);
    add_keyed_entries(&mut history, high_id, BLOCKED_KEY, 40);
    let directory = tempfile::tempdir().unwrap();
    let open_node =
        || TestNode::open_with_genesis(directory.path(), genesis.clone(), build_options());
    let mut node = open_node();
    node.commit(&history.commits);
    assert_eq!(find_key(&node, BLOCKED_KEY).unwrap(), None);

    // The restart moves the postings to a run, and the entries out of memory.
    drop(node);
    let node = open_node();
    let selector =
        EntrySelector::Reference { reference: "reference".into(), party: Some(MemberId(0)) };
    let count_entries =
        || node.storage.ledger.get_reader().count_selected_entries(&selector, 0..80, 1);
    wait_until("the runs are loaded", || {
        node.storage.ledger.get_reader().list_inbox_positions(MemberId(0), 0..80, 1).is_ok()
            && node.storage.ledger.get_status().unindexed_entry_count == 0
    });
    let segment_path = get_segment_path(directory.path(), 0);
    overwrite_bytes(
        &segment_path,
        0,
        &vec![0; fs::metadata(&segment_path).unwrap().len() as usize],
    );
    assert_eq!(count_entries().unwrap(), 0);
    assert_eq!(find_key(&node, BLOCKED_KEY).unwrap(), None);
}

fn build_format_2_genesis() -> Committee {
    let mut configuration = build_genesis().configuration().clone();
    configuration.format_version = FormatVersion::V2;
    Committee::from_genesis(configuration).unwrap()
}

fn open_format_2_node(directory: &Path, options: StorageOptions) -> TestNode {
    TestNode::open_with_genesis(directory, build_format_2_genesis(), options)
}

/// The ledger of `fixtures/envelopes-0.8.0.run`, whose tree has two levels.
fn build_history_of_short_terms() -> History {
    let builder = ChainBuilder::new(build_format_2_genesis());
    let mut history = History { builder, commits: Vec::new(), leaves: Vec::new() };
    history.add_blocks(2);
    add_enveloped_blocks(&mut history, 0..25);
    add_keyed_entries(&mut history, 0, BLOCKED_KEY, 1);
    add_keyed_entries(&mut history, 1, COLLIDING_KEY, 40);
    history
}

#[test]
fn a_run_of_release_0_8_0_is_searched_without_a_rebuild() {
    let (directory, mut history) = (tempfile::tempdir().unwrap(), build_history_of_short_terms());
    open_format_2_node(directory.path(), build_options()).commit(&history.commits);
    let [path] = &list_run_files(directory.path())[..] else { panic!("expected one run") };
    let stored = include_bytes!("../fixtures/envelopes-0.8.0.run");
    assert_ne!(fs::read(path).unwrap(), stored);
    fs::write(path, stored).unwrap();

    let mut node = open_format_2_node(directory.path(), build_flushing_options());
    add_enveloped_blocks(&mut history, 25..45);
    commit_with_runs(&mut node, &history, directory.path());
    wait_until("the new runs are merged", || list_run_files(directory.path()).len() <= 9);
    wait_until_searchable(&node, &history);
    assert_eq!(fs::read(path).unwrap(), stored);
}

/// A file at the key index's path keeps the node from building it.
#[test]
fn keys_are_found_in_a_run_of_release_0_8_0_until_the_key_index_is_built() {
    let (directory, mut history) = (tempfile::tempdir().unwrap(), build_history_of_short_terms());
    open_format_2_node(directory.path(), build_options()).commit(&history.commits);
    let [path] = &list_run_files(directory.path())[..] else { panic!("expected one run") };
    fs::write(path, include_bytes!("../fixtures/envelopes-0.8.0.run")).unwrap();
    fs::remove_dir_all(directory.path().join("index/keys")).ok();
    fs::write(directory.path().join("index/keys"), "").unwrap();

    let mut node = open_format_2_node(directory.path(), build_options());
    add_enveloped_blocks(&mut history, 25..28);
    node.commit(node.get_missing(&history));
    wait_until_searchable(&node, &history);
    let status = node.storage.ledger.get_status();
    assert_eq!((status.unindexed_entry_count, status.indexed_key_count), (0, 0));
}

/// Failing reads of the legacy run's entries stand for an unreachable archive.
#[test]
fn keys_after_a_run_of_release_0_8_0_are_indexed_without_reading_its_entries() {
    let (directory, mut history) = (tempfile::tempdir().unwrap(), build_history_of_short_terms());
    open_format_2_node(directory.path(), build_options()).commit(&history.commits);
    let [path] = &list_run_files(directory.path())[..] else { panic!("expected one run") };
    fs::write(path, include_bytes!("../fixtures/envelopes-0.8.0.run")).unwrap();
    history.add_blocks(700);
    let options = StorageOptions { snapshot_interval_bytes: 0, ..build_options() };
    let mut node = open_format_2_node(directory.path(), options);
    node.commit(node.get_missing(&history));
    drop(node);
    fs::remove_dir_all(directory.path().join("index/keys")).unwrap();

    let page = (get_segment_path(directory.path(), 0), 1);
    let disk = crate::disk_faults::BadPages::new(rustix::io::Errno::TIMEDOUT, [page]);
    let node = open_format_2_node(directory.path(), disk.build_options());
    crate::key_index::wait_for_outcome(&node, 0, "new", nuvale_storage::KeyOutcome::Absent);
}

#[test]
fn other_files_in_the_index_directory_are_ignored() {
    let (directory, history) = (tempfile::tempdir().unwrap(), build_history(3));
    TestNode::open(directory.path(), build_options()).commit(&history.commits);
    let subdirectory = directory.path().join("index/envelopes/lost+found");
    fs::create_dir(&subdirectory).unwrap();
    wait_until_searchable(&TestNode::open(directory.path(), build_options()), &history);
    assert!(subdirectory.is_dir());
}

#[test]
fn a_joined_node_refuses_searches_until_it_has_the_history() {
    let (directory, history) = (tempfile::tempdir().unwrap(), build_history(20));
    install_join_snapshot(directory.path(), &build_snapshot(&history, 15)).unwrap();
    let mut node = TestNode::open(directory.path(), build_options());
    node.commit(&history.commits[15..]);
    check_searches(&node.storage.ledger, &history).unwrap_err();
    node.storage.history[0].append_commits(&history.commits[..15]).unwrap();
    wait_until_searchable(&node, &history);
}

#[test]
fn searches_and_a_rebuild_read_archived_segments() {
    let (root, mut history) = (tempfile::tempdir().unwrap(), build_history(5));
    (0..5).for_each(|_| history.add_entries(build_stream(2, 7), &[[7; 2000]; 33]));
    history.add_blocks(700);
    let (directory, archive) = (root.path().join("data"), root.path().join("archive"));
    fs::create_dir(&directory).unwrap();
    let archive = Some(ArchiveOptions { max_local_bytes: 0, ..create_archive(&archive, "node-0") });
    let open_node = || {
        TestNode::open(&directory, StorageOptions { archive: archive.clone(), ..build_options() })
    };
    let mut node = open_node();
    history.commits.chunks(25).for_each(|commits| node.commit(commits));
    wait_until("the entries are evicted", || !directory.join("log/0000000000.segment").exists());
    check_searches(&node.storage.ledger, &history).unwrap();
    drop(node);
    fs::remove_dir_all(directory.join("index/envelopes")).unwrap();
    wait_until_searchable(&open_node(), &history);
}
