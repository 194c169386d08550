//! The README's known issues of recovery plans, which are expected to fail.

use std::io::Write;

use super::*;

/// Each has logged both blocks of the lost leader, node 1, and can have voted for only one.
#[test]
fn three_survivors_of_seven_that_have_logged_both_blocks_of_a_fork_give_a_plan() {
    let [left, right] = [["a", "b"], ["a", "x"]].map(|payloads| build_branch(&payloads));
    let rebuild_from = |report: &Recovered| {
        RebuiltChain::new(&(2..5).map(|id| (NodeId(id), report.clone())).collect())
    };
    let mut report = left.replay_log();
    assert_eq!(get_tip(&rebuild_from(&report).unwrap()), left.get_tip());
    report.uncommitted_blocks.push(right.blocks[1].full_block.clone());
    let outcome = match rebuild_from(&report) {
        Ok(_) => "XPASS",
        Err(RebuildError::Ambiguous { .. }) => "XFAIL",
        Err(_) => "SETUP FAILED",
    };
    let line = format!("{outcome} {}\n", std::thread::current().name().unwrap_or_default());
    // The test harness would capture the output of `eprintln!`.
    std::io::stderr().write_all(line.as_bytes()).unwrap();
}
