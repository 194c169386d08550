//! An uploaded segment's header has the log's reader version at the time of the upload.

use nuvale_execution::fixtures::ChainBuilder;
use nuvale_types::FormatVersion;
use nuvale_types::fixtures::build_committee_with_version;

use super::*;

/// The number of records in each branch, in ascending order. No segment may be damaged or missing.
fn count_branch_records(url: &str) -> Vec<usize> {
    let count_records = |(_, log): &(_, LogReader)| {
        let items = log.scan_existing_segments(LogOffset::START).unwrap().map(Result::unwrap);
        items.inspect(|item| assert!(matches!(item, LogItem::Record(_)))).count()
    };
    let mut counts =
        Vec::from_iter(LogReader::open_archive(url).unwrap().iter().map(count_records));
    counts.sort();
    counts
}

#[test]
fn an_upload_that_is_repeated_after_an_activation_neither_replaces_nor_hides_a_segment() {
    let genesis = build_committee_with_version(4, MEMBER_COUNT, FormatVersion::V1);
    let tiers = Tiers { root: tempfile::tempdir().unwrap(), store: FaultyStore::new() };
    fs::create_dir(tiers.get_data_path("")).unwrap();
    fs::create_dir(tiers.get_archive_path()).unwrap();
    let archive_options = ArchiveOptions::new(tiers.get_url(), "node-0".into());
    initialize_archive(genesis.ledger_id(), &archive_options).unwrap();
    let builder = ChainBuilder::new(genesis.clone());
    let mut history = History { builder, commits: Vec::new(), leaves: Vec::new() };
    let commit_history = |history: &History, options| {
        let mut node =
            TestNode::open_with_genesis(&tiers.get_data_path(""), genesis.clone(), options);
        node.get_missing(history).chunks(50).for_each(|commits| node.commit(commits));
        node
    };
    let archive_history = |history: &History, min_archived_bytes| {
        let node =
            commit_history(history, tiers.change_options(|it| it.max_local_bytes = u64::MAX));
        wait_until("a file is archived", || get_status(&node).archived_bytes > min_archived_bytes);
    };
    history.add_blocks(250);
    archive_history(&history, 0);
    let manifest = fs::read(tiers.get_data_path("archive.manifest")).unwrap();
    history.add_blocks(150);
    archive_history(&history, 250_000);
    let [root_record_count] = count_branch_records(&tiers.get_url())[..] else { panic!() };

    // Simulates a crash before the manifest's write, and an activation before the next upload.
    fs::write(tiers.get_data_path("archive.manifest"), manifest).unwrap();
    history.end_epoch_with_version(FormatVersion::V2);
    history.add_blocks(600);
    let middle_segment =
        commit_history(&history, build_options()).storage.ledger.get_log_end().segment / 2;
    let root_paths = Vec::from_iter(
        fs::read_dir(tiers.get_object_path("log")).unwrap().map(|it| it.unwrap().path()),
    );
    let segment_paths = root_paths.iter().filter(|path| path.extension().unwrap() == "segment");
    let root_objects = Vec::from_iter(segment_paths.map(|path| (path, fs::read(path).unwrap())));

    let node = commit_history(&history, tiers.build_options());
    tiers.wait_until_evicted(&[&format!("log/{middle_segment:010}.segment")]);
    history.assert_matches(&node.storage.ledger);
    drop(node);
    history.assert_matches(&commit_history(&history, build_options()).storage.ledger);
    let counts = count_branch_records(&tiers.get_url());
    assert!(
        matches!(counts[..], [root, branch] if root == root_record_count && branch > root),
        "{counts:?}"
    );
    for (path, bytes) in root_objects {
        assert!(fs::read(path).unwrap() == bytes, "{} has changed", path.display());
    }
}
