//! Damage to a file that is archived and still local.

use super::*;
use crate::known_damage::damage_adjacent_blocks;

#[test]
fn blocks_whose_rows_are_rebuilt_keep_the_offsets_of_their_object() {
    let (tiers, history) = (Tiers::new(), History::with_blocks(400));
    let directory = tiers.get_data_path("");
    history.write_to(&directory, history.commits.len());
    let options = tiers.change_options(|archive| archive.max_local_bytes = 1 << 40);
    let node = tiers.open(options.clone());
    wait_until("segments are archived", || {
        let status = get_status(&node);
        status.archived_bytes > 0 && status.backlog_bytes == 0
    });
    drop(node);
    damage_adjacent_blocks(&directory, "submissions");
    flip_bit(&directory.join("index/blocks.table"), 100);

    let node = tiers.open(enable_scrubber(options));
    let ledger = &node.storage.ledger;
    wait_until("the damage is repaired", || {
        node.repair_from(&history);
        let status = ledger.get_status();
        status.scrub_pass_total > 0 && !status.has_local_damage()
    });
    drop(node);
    let node = tiers.open(tiers.build_options());
    tiers.wait_until_evicted(&["log/0000000000.segment"]);
    history.assert_matches(&node.storage.ledger);
}

/// No peer supplies a block, so the local file of the restoration keeps hiding the object.
#[test]
fn a_restoration_keeps_every_intact_chunk_of_its_object() {
    const CHUNK_BYTES: usize = 64 << 10;
    let (tiers, mut history) = (Tiers::new(), History::with_blocks(0));
    (0..1000).for_each(|_| history.add_entries(build_stream(1, 0), &[[7; 20_000]]));
    let (name, segment_bytes) = ("log/0000000000.segment", 12 << 20);
    let mut node = tiers.open(StorageOptions { segment_bytes, ..tiers.build_options() });
    super::backups::commit_missing_blocks(&mut node, &history);
    tiers.wait_until_evicted(&[name]);
    drop(node);
    let node = tiers.open(tiers.build_options());
    let path = tiers.get_object_path(name);
    let mut expected_bytes = fs::read(&path).unwrap();
    for offset in (0..10).map(|index| (index << 20) + CHUNK_BYTES) {
        overwrite_bytes(&path, offset as u64, b"altered");
        expected_bytes[offset..][..CHUNK_BYTES].fill(0);
    }
    assert_read_fails(&node, ArchiveFault::Altered);
    wait_until("the download ends", || tiers.get_data_path(name).exists());
    let actual_bytes = fs::read(tiers.get_data_path(name)).unwrap();
    let count_payload_bytes = |bytes: &[u8]| bytes.iter().filter(|byte| **byte == 7).count();
    // The repair may already have replaced the adjacent certificates with padding.
    assert!(count_payload_bytes(&actual_bytes) + 1000 > count_payload_bytes(&expected_bytes));
    let reader = node.storage.ledger.get_reader();
    assert_eq!(reader.read_leaves(20..21, 0, |_, _| true).unwrap(), history.leaves[20..21]);
}
