//! Searches by time in a ledger whose earlier blocks are only in the archive.

use super::*;

#[test]
fn a_search_for_a_recent_time_needs_no_archive() {
    let (tiers, mut history) = (Tiers::with_history(), HISTORY.clone());
    let (old_size, old_time_ms) = (history.leaves.len() as u64, history.builder.timestamp_ms);
    history.builder.timestamp_ms += 1000;
    history.add_blocks(3);
    history.add_empty_blocks(1);
    let mut node = tiers.open(tiers.build_options());
    node.commit(&history.commits[HISTORY.commits.len()..]);
    let size = node.get_size();
    let is_indexed = || node.storage.ledger.get_reader().list_block_spans([]).is_ok();
    wait_until("the time index is complete", is_indexed);
    drop(node);

    tiers.store.set_hook(|_, _| Response::Error("connection refused"));
    let node = tiers.open(tiers.build_options());
    let reader = node.storage.ledger.get_reader();
    wait_until("the time index is complete", || reader.list_block_spans([]).is_ok());
    let ranges = reader.find_positions(old_time_ms + 1..u64::MAX, size).unwrap();
    assert!(ranges.into_iter().flatten().eq(old_size..size));
    assert_eq!(reader.list_block_spans([old_size]).unwrap()[0].timestamp_ms, old_time_ms + 1000);
}

#[test]
fn the_time_index_needs_no_archive_after_a_crash() {
    let (tiers, time_index_save_interval) = (Tiers::new(), Duration::from_secs(3600));
    let mut node = tiers.open(StorageOptions { time_index_save_interval, ..tiers.build_options() });
    commit_and_archive(&mut node, &tiers);
    tiers.store.set_hook(|_, _| Response::Error("connection refused"));
    // A clean stop saves the index, and a crash leaves these bytes.
    let path = tiers.get_data_path("index/times");
    let bytes = fs::read(&path).unwrap_or_default();
    drop(node);
    fs::write(path, bytes).unwrap();
    let node = tiers.open(tiers.build_options());
    let is_indexed = || node.storage.ledger.get_reader().list_block_spans([]).is_ok();
    wait_until("the time index is complete", is_indexed);
}
