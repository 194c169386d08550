//! Tests of the known issues of archives, each of which is expected to fail.

mod envelope_index;

use nuvale_test_support::expect_failure;

use super::backups::commit_missing_blocks;
use super::*;

#[test]
fn an_object_that_a_rebuild_finds_lost_is_restored() {
    let tiers = Tiers::with_history();
    fs::remove_file(tiers.get_object_path(SEGMENT)).unwrap();
    fs::remove_dir_all(tiers.get_data_path("index")).unwrap();
    let mut node = tiers.open(enable_scrubber(tiers.build_options()));
    commit_missing_blocks(&mut node, &HISTORY);
    tiers.wait_until_evicted(&[SEGMENT]);
    let pass_total = get_status(&node).scrub_pass_total;
    wait_until("a whole pass finds no damage", || {
        node.repair_from(&HISTORY);
        let status = get_status(&node);
        status.scrub_pass_total > pass_total + 1 && status.damaged_file_count == 0
    });
    expect_failure(tiers.get_object_path(SEGMENT).exists());
}
