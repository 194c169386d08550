//! The known issues of recovery plans, which are expected to fail.

use nuvale_test_support::expect_failure;

use super::*;

/// Each has logged both blocks of the lost leader, node 1, and can have voted for only one.
#[test]
fn three_survivors_of_seven_that_have_logged_both_blocks_of_a_fork_give_a_plan() {
    let [left, right] = [["a", "b"], ["a", "x"]].map(|payloads| build_branch(&payloads));
    let rebuild_from = |report: &Recovered| {
        crate::rebuild_logs(&(2..5).map(|id| (NodeId(id), report.clone())).collect(), &[])
    };
    let mut report = left.replay_log();
    assert_eq!(get_tip(&rebuild_from(&report).unwrap()), left.get_tip());
    report.uncommitted_blocks.push(right.blocks[1].full_block.clone());
    let result = rebuild_from(&report);
    assert!(matches!(result, Ok(_) | Err(RebuildError::Ambiguous { .. })), "{result:?}");
    expect_failure(result.is_ok());
}
