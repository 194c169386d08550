//! Rule V4 with 7 nodes, whose quorum is 5, and without an echo round.

use nuvale_consensus::{BlockKey, ReportedChain, Selection, select_base};
use nuvale_types::fixtures::build_committee_with_version;
use nuvale_types::{Digest, FormatVersion, Height, NodeId, View};

/// The leader of every view.
const LEADER: u16 = 0;

/// `"a2"` is the block of branch `a` at height 2. The branches fork after `"p1"`.
fn parse_block(name: &str) -> BlockKey {
    (Height(name[1..].parse().unwrap()), Digest::hash_parts(&[name.as_bytes()]))
}

/// Each report is a node, the view of its vote, and its chain from `prepared` to the vote.
fn select_from(reports: [(u16, u64, &str); 5]) -> Selection {
    let chains = reports.map(|(node_id, view, names)| ReportedChain {
        node_id: NodeId(node_id),
        view: View(view),
        blocks: names.split(' ').map(parse_block).collect(),
    });
    select_base(
        &chains.each_ref(),
        build_committee_with_version(7, 1, FormatVersion::V1).get_min_report_count(),
        |_| NodeId(LEADER),
    )
}

#[track_caller]
fn assert_base(reports: [(u16, u64, &str); 5], expected: &str) {
    assert_eq!(select_from(reports), Selection::Base(parse_block(expected)));
}

#[test]
fn genesis_is_the_base_if_nobody_has_voted() {
    assert_base([0, 1, 2, 3, 4].map(|node_id| (node_id, 0, "g0")), "g0");
}

#[test]
fn on_one_chain_the_highest_block_in_two_reports_is_the_base() {
    for (second, expected) in [("p1 a2 a3 a4", "a4"), ("p1 a2", "a2"), ("g0 p1", "p1")] {
        let longest = (LEADER, 1, "p1 a2 a3 a4");
        assert_base(
            [longest, (1, 1, second), (2, 1, "g0 p1"), (3, 0, "g0"), (4, 0, "g0")],
            expected,
        );
    }
}

#[test]
fn a_higher_view_outranks_a_longer_chain() {
    let old = "p1 a2 a3 a4";
    for (new, expected) in [("p1 b2", "p1"), ("b2 b3", "b2")] {
        assert_base([(1, 1, old), (2, 1, old), (3, 1, old), (4, 1, old), (5, 2, new)], expected);
    }
    assert_base([(1, 1, old), (2, 1, old), (3, 1, old), (4, 2, "p1 b2"), (5, 2, "p1 b2")], "b2");
}

#[test]
fn chains_without_the_highest_prepared_block_are_ignored() {
    let fork = "p1 b2 b3 b4";
    assert_base([(1, 1, fork), (2, 1, fork), (3, 1, fork), (4, 1, fork), (5, 1, "a2 a3")], "a2");
}

#[test]
fn a_leader_that_signed_two_chains_has_its_report_replaced() {
    let (first, second) = ("p1 a2", "p1 b2");
    let reports =
        [(LEADER, 1, second), (1, 1, second), (2, 1, second), (3, 1, first), (4, 1, first)];
    assert_eq!(select_from(reports), Selection::ReplaceReport(NodeId(LEADER)));
}

#[test]
fn on_a_fork_the_highest_block_in_a_majority_of_the_reports_is_the_base() {
    let fork = "p1 b2 b3 b4 b5";
    assert_base(
        [(1, 1, fork), (2, 1, fork), (3, 1, "p1 a2 a3"), (4, 1, "p1 a2 a3"), (5, 1, "p1 a2 a3 a4")],
        "a3",
    );
}

#[test]
fn a_majority_of_the_candidates_alone_leaves_prepared_as_the_base() {
    assert_base(
        [(1, 1, "p1 a2"), (2, 1, "p1 a2"), (3, 1, "p1 b2"), (4, 0, "g0"), (5, 0, "g0")],
        "p1",
    );
}
