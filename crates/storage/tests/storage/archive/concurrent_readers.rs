//! A reader in another process, such as an audit, while the node's archive changes.

use nuvale_test_support::expect_failure;

use super::backups::commit_missing_blocks;
use super::*;

fn assert_reads_whole_log(reader: &LogReader, expected_block_count: usize) {
    assert_eq!(reader.list_missing_segments().unwrap(), [0; 0]);
    let items = reader.scan_existing_segments(LogOffset::START).unwrap().map(Result::unwrap);
    let items = items.inspect(|item| assert!(matches!(item, LogItem::Record(_)), "{item:?}"));
    assert_eq!(items.filter_map(LogItem::decode_header).count(), expected_block_count);
}

#[test]
fn a_reader_follows_an_archive_that_is_set_up_and_then_moved() {
    let (tiers, mut history) = (Tiers::new(), History::with_blocks(400));
    history.write_to(&tiers.get_data_path(""), history.commits.len());
    let open_reader = || LogReader::open(&tiers.get_data_path("")).unwrap();
    let first_reader = open_reader();
    let node = tiers.open(tiers.change_options(|options| options.store = None));
    tiers.wait_until_evicted(&[SEGMENT]);
    let last_segment = node.storage.ledger.get_log_end().segment;
    drop(node);
    assert_reads_whole_log(&first_reader, history.commits.len());

    let second_reader = open_reader();
    let moved_path = tiers.root.path().join("moved");
    fs::rename(tiers.get_archive_path(), &moved_path).unwrap();
    let mut node = tiers.open(tiers.change_options(|options| {
        (options.url, options.store) = (format!("file://{}", moved_path.display()), None);
    }));
    history.add_blocks(500);
    commit_missing_blocks(&mut node, &history);
    tiers.wait_until_evicted(&[&format!("log/{last_segment:010}.segment")]);
    drop(node);
    for reader in [first_reader, second_reader] {
        assert_reads_whole_log(&reader, history.commits.len());
    }
}

#[test]
fn known_issue_a_reader_keeps_its_archive_if_it_cannot_reach_the_new_one() {
    let (tiers, history) = (Tiers::new(), History::with_blocks(400));
    history.write_to(&tiers.get_data_path(""), history.commits.len());
    let node = tiers.open(tiers.change_options(|options| options.store = None));
    tiers.wait_until_evicted(&[SEGMENT]);
    wait_until("every file is uploaded", || get_status(&node).backlog_bytes == 0);
    drop(node);
    let reader = LogReader::open(&tiers.get_data_path("")).unwrap();

    let moved_path = tiers.root.path().join("moved");
    fs::rename(tiers.get_archive_path(), &moved_path).unwrap();
    let url = format!("file://{}", moved_path.display());
    let node = tiers.open(tiers.change_options(|it| (it.url, it.store) = (url.clone(), None)));
    wait_until("the manifest has the new URL", || {
        let manifest = fs::read(tiers.get_data_path("archive.manifest")).unwrap();
        String::from_utf8_lossy(&manifest).contains(&url)
    });
    drop(node);
    fs::rename(&moved_path, tiers.get_archive_path()).unwrap();
    expect_failure(
        reader.scan(LogOffset::START).all(|item| matches!(item, Ok(LogItem::Record(_)))),
    );
}
