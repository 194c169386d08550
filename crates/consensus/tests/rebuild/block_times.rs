//! The times of the blocks that no certificate covers.

use nuvale_execution::fixtures::Branch;
use nuvale_types::{Height, NodeId};

use crate::{build_branch, rebuild_chain};

const OPERATOR_TIME_MS: u64 = 1_000_000;

/// Node 3 alone reports blocks with `times_ms`, above three blocks with `base_time_ms`.
fn find_misdated_height(base_time_ms: u64, times_ms: &[u64]) -> Option<Height> {
    let base = build_branch(&[]).set_timestamp(base_time_ms).add_entries(&["a", "b", "c"]);
    let extended = times_ms.iter().fold(base.clone(), |branch, time_ms| {
        branch.set_timestamp(*time_ms).add_pipelined_entry("later")
    });
    let chain = rebuild_chain([&base, &base, &base, &extended].map(Branch::replay_log)).unwrap();
    let misdated = chain.check_block_times(OPERATOR_TIME_MS).err()?;
    assert_eq!(misdated.holder_ids, [NodeId(3)]);
    Some(misdated.height)
}

#[test]
fn a_block_that_is_ahead_or_precedes_its_parent_is_misdated() {
    assert_eq!(find_misdated_height(500, &[500, 1_005_000]), None);
    assert_eq!(find_misdated_height(500, &[1_005_001, u64::MAX]), Some(Height(4)));
    assert_eq!(find_misdated_height(500, &[1_004_000, 1_008_000]), Some(Height(5)));
    assert_eq!(find_misdated_height(500, &[499]), Some(Height(4)));
    assert_eq!(find_misdated_height(500, &[600, 599]), Some(Height(5)));
}

#[test]
fn blocks_may_continue_a_certified_time_that_is_ahead() {
    assert_eq!(find_misdated_height(9_000_000, &[9_000_100]), None);
    assert_eq!(find_misdated_height(9_000_000, &[9_005_001]), Some(Height(4)));
}
