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
