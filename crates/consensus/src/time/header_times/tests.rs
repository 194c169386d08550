use nuvale_execution::fixtures::{Branch, ChainBuilder};
use nuvale_types::ControlRecord;
use nuvale_types::fixtures::{
    build_committee, build_configuration, sign_close_record, sign_configuration_record,
};

use super::*;

const NOW_MS: u64 = 1_000_000;

/// An anchor of view 1 with `anchor_ms`, and its child with `tip_ms`, which is no anchor.
fn build_branch(anchor_ms: u64, tip_ms: u64) -> Branch {
    let branch = Branch::new(build_committee(7, 1)).set_timestamp(anchor_ms).add_entries(&["a"]);
    branch.set_timestamp(tip_ms).add_entries(&["b"])
}

fn build_chain(branch: &Branch) -> (Chain, BlockKey) {
    let mut chain = Chain::new(branch.state.clone(), Vec::new());
    branch.blocks.iter().for_each(|block| chain.insert_validated(block.clone()));
    (chain, get_ref_key(branch.get_tip()))
}

fn judge_child(branch: &Branch, timestamp_ms: u64) -> TimeVerdict {
    let (chain, key) = build_chain(&branch.set_timestamp(timestamp_ms).add_entries(&["c"]));
    judge_header_time(&chain, key, NOW_MS.into())
}

/// Expects votes for the children from `min_ms` to `max_ms`, and a leader in `view` to choose `chosen_ms`.
#[track_caller]
fn assert_times(branch: &Branch, view: u64, (min_ms, max_ms): (u64, u64), chosen_ms: u64) {
    let branch = branch.enter_view(View(view));
    let closed_until_ms = branch.blocks.last().unwrap().execution.close_state.until_ms;
    for time_ms in [closed_until_ms.max(min_ms - 1), min_ms, chosen_ms, max_ms, max_ms + 1] {
        let is_allowed = (min_ms..=max_ms).contains(&time_ms);
        assert_eq!(judge_child(&branch, time_ms).may_send_vote, is_allowed, "{time_ms}");
    }
    let (chain, parent) = build_chain(&branch);
    assert_eq!(
        choose_header_time(&chain, (parent, View(view)), closed_until_ms, NOW_MS),
        chosen_ms
    );
}

#[test]
fn a_header_is_at_most_10_s_old_and_2_s_ahead() {
    assert_times(&build_branch(0, 0), 1, (NOW_MS - 10_000, NOW_MS + 2_000), NOW_MS);
}

#[test]
fn a_parent_binds_only_within_its_view_and_an_anchor_binds_in_every_view() {
    let branch = build_branch(NOW_MS - 5, NOW_MS + 1_001);
    assert_times(&branch, 1, (NOW_MS + 1_001, NOW_MS + 2_000), NOW_MS + 1_001);
    assert_times(&branch, 2, (NOW_MS - 5, NOW_MS + 2_000), NOW_MS);
}

#[test]
fn a_leader_follows_a_base_whose_clock_may_have_been_correct() {
    let branch = build_branch(NOW_MS, NOW_MS + 1_000);
    assert_times(&branch, 2, (NOW_MS, NOW_MS + 2_000), NOW_MS + 1_000);
}

#[test]
fn an_anchor_binds_unless_it_is_over_10_s_ahead() {
    let ahead_ms = NOW_MS + 10_000;
    assert_times(&build_branch(ahead_ms, ahead_ms), 2, (ahead_ms, ahead_ms), ahead_ms);
    for view in [1, 2] {
        let branch = build_branch(ahead_ms + 1, ahead_ms + 1);
        assert_times(&branch, view, (NOW_MS - 10_000, NOW_MS + 2_000), NOW_MS);
    }
}

#[test]
fn a_header_that_is_far_ahead_hides_no_earlier_one() {
    let branch =
        build_branch(NOW_MS, NOW_MS + 900).set_timestamp(u64::MAX).add_pipelined_entry("x");
    assert_times(&branch, 1, (NOW_MS + 900, NOW_MS + 2_000), NOW_MS + 900);
}

#[test]
fn a_header_that_no_node_votes_for_permits_no_child_with_its_time() {
    assert!(!judge_child(&build_branch(NOW_MS, NOW_MS + 9_000), NOW_MS + 9_000).may_send_vote);
}

#[test]
fn a_header_at_closed_until_is_never_too_far_ahead() {
    let (branch, until_ms) = (build_branch(0, 0), 2 * NOW_MS);
    let record = sign_close_record(branch.state.committee(), until_ms);
    let branch = branch.set_timestamp(until_ms).add_close_record(&record);
    assert_times(&branch, 2, (until_ms, until_ms), until_ms);
    assert!(!judge_child(&branch, until_ms).needs_certificate);
}

#[test]
fn only_a_leaf_that_is_over_10_s_old_or_over_2_s_ahead_needs_a_certificate() {
    for (time_ms, is_stale) in [
        (NOW_MS - 10_001, true),
        (NOW_MS - 10_000, false),
        (NOW_MS + 2_000, false),
        (NOW_MS + 2_001, true),
        (NOW_MS + 10_001, true),
    ] {
        assert_eq!(judge_child(&build_branch(0, 0), time_ms).needs_certificate, is_stale);
    }
}

#[test]
fn the_last_anchor_of_an_epoch_binds_the_next_epoch_also_after_a_restart() {
    let mut builder = ChainBuilder::new(build_committee(7, 1));
    let mut chain = Chain::new(builder.state.clone(), Vec::new());
    let record = sign_configuration_record(builder.state.committee(), build_configuration(7, 1));
    let change = builder.build_batch(Vec::new(), vec![ControlRecord::Configuration(record.into())]);
    for (timestamp_ms, batches) in [(NOW_MS + 1_100, Vec::new()), (NOW_MS + 1_200, vec![change])] {
        builder.timestamp_ms = timestamp_ms;
        let commit = builder.commit_batches(batches);
        chain.insert_validated(commit.blocks[0].clone());
        chain.commit(commit.certificate);
    }
    let (first, restarted) =
        ((get_ref_key(builder.state.tip()), View(1)), Chain::new(builder.state, Vec::new()));
    assert_eq!(choose_header_time(&chain, first, 0, NOW_MS), NOW_MS + 1_100);
    assert_eq!(choose_header_time(&restarted, first, 0, NOW_MS), NOW_MS + 1_200);
}
