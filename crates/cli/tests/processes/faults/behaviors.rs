//! Each behavior on the leader, on a follower and in pairs, under load.

use nuvale_types::{CommitRule, EvidenceKind, NodeId};

use super::evidence::{ExpectedEvidence, check_offline_verification, has_equivocated};
use super::pinned_view::{ViewMode, inject_fault, repeat_injection};
use super::recorded_load::{LoadShape, RecordedLoad};
use super::{
    find_view_and_leader, get_successor, set_behavior, start_cluster, wait_until_replaced,
};
use crate::support::TestCluster;

/// Nodes are selected by how many views after the current leader they lead.
const LEADER: u16 = 0;
const NEXT_LEADER: u16 = 1;
const FOLLOWER: u16 = 3;
const OTHER_FOLLOWER: u16 = 5;

fn predict_evidence(leader: NodeId, faults: &[(NodeId, &str)]) -> ExpectedEvidence {
    let mut required = Vec::new();
    for &(node_id, behaviors) in faults {
        let find_kind = |behavior| match behavior {
            "equivocate" if node_id == leader => Some(EvidenceKind::ConflictingProposals),
            "equivocate" => Some(EvidenceKind::ConflictingVotes),
            "hide-votes" => Some(EvidenceKind::HiddenVote),
            _ => None,
        };
        required.extend(behaviors.split(',').filter_map(find_kind).map(|kind| (node_id, kind)));
    }
    let mut expected = ExpectedEvidence::from_required(&required);
    for &(node_id, behavior) in faults {
        expected.faulty_nodes.insert(node_id);
        // As leader it also signs a valid proposal, which only its report may reveal.
        if behavior == "forge-entries" {
            expected.broken_enclaves.insert(node_id);
        }
    }
    expected
}

/// Makes the formerly faulty nodes part of every quorum, and expects them to commit and serve.
async fn check_recovery(cluster: &mut TestCluster, expected: &ExpectedEvidence) {
    for &node_id in &expected.faulty_nodes {
        set_behavior(cluster, node_id, "none").await;
    }
    let honest_nodes = expected.list_honest_nodes(cluster);
    cluster.kill_nodes(&honest_nodes[..2]).unwrap();
    for node_id in &expected.faulty_nodes {
        let options = format!("--node {node_id} --timeout 60s");
        let append = cluster.invoke_as_member(0, &format!("append {options} --lines -"));
        let receipts = append.with_input("after the fault").read_json().await;
        let read = format!("read {options} --min-size {}", receipts[0]["position"]);
        cluster.invoke_as_auditor(&read).run().await.expect_exit_code(0);
    }
}

/// Returns `None` if an unpinned view ends before its leader has equivocated.
async fn check_faults(faults: &[(u16, &str)], view_mode: ViewMode) -> Option<()> {
    let mut cluster = start_cluster(CommitRule::Hybrid, 8).await;
    let load = RecordedLoad::start(&cluster, LoadShape::LIGHT).await;
    let mut pinned = view_mode.pin_view(&cluster).await;
    let (view, leader) = match &pinned {
        Some(pinned) => (pinned.view, pinned.leader_id),
        None => find_view_and_leader(&cluster).await,
    };
    let faults: Vec<_> =
        faults.iter().map(|&(rank, behavior)| (get_successor(leader, rank), behavior)).collect();
    // The leader is listed first and breaks last, so that its fault meets the other one.
    for &(node_id, behavior) in faults.iter().rev() {
        inject_fault(&cluster, pinned.as_mut(), node_id, behavior).await;
    }
    let expected = predict_evidence(leader, &faults);
    if let Some(pinned) = pinned {
        if expected.required.contains(&(leader, EvidenceKind::ConflictingProposals)) {
            let append = cluster.append_lines(0, "in both branches");
            tokio::join!(append, pinned.release_after_equivocation(&cluster));
        } else {
            pinned.release_timeouts(&cluster).await;
        }
    }
    if faults.iter().all(|(_, behavior)| *behavior == "hide-votes") {
        // Nodes report only in a leader change.
        cluster.pause_node(leader).unwrap();
        wait_until_replaced(&cluster, leader).await;
        cluster.resume_node(leader).unwrap();
    }
    // The load may have ended before the faults began. `censor` omits the entries of member 0.
    cluster.append_lines(0, "during the fault").await;
    load.finish_and_check(&cluster).await;
    if view_mode == ViewMode::Unpinned && !has_equivocated(&cluster, view, leader).await {
        return None;
    }
    // A withholding leader harms nobody unless clients send to it. Whether the default delay is slow
    // depends on this machine's speed, so `slow_leaders` checks that replacement with a longer one.
    if faults[0].0 == leader && !["withhold-batches", "slow-leader"].contains(&faults[0].1) {
        wait_until_replaced(&cluster, leader).await;
    }
    let lines = expected.wait_for_evidence(&cluster).await;
    check_recovery(&mut cluster, &expected).await;
    assert!(cluster.poll_exit().is_none());

    if !expected.required.is_empty() {
        check_offline_verification(&cluster, &lines).await;
        let running_nodes = cluster.list_running_nodes();
        cluster.kill_nodes(&running_nodes).unwrap();
        cluster.start_and_wait().await;
        expected.wait_for_evidence(&cluster).await;
    }
    Some(())
}

macro_rules! define_tests {
    ($view_mode:expr; $($name:ident: $faults:expr;)*) => {$(
        #[tokio::test]
        async fn $name() {
            repeat_injection(async || check_faults(&$faults, $view_mode).await).await;
        }
    )*};
}

define_tests! {
    ViewMode::Pinned;
    leader_equivocates: [(LEADER, "equivocate")];
    follower_equivocates: [(FOLLOWER, "equivocate")];
    leader_hides_votes: [(LEADER, "hide-votes")];
    follower_hides_votes: [(FOLLOWER, "hide-votes")];
    leader_withholds_batches: [(LEADER, "withhold-batches")];
    follower_withholds_batches: [(FOLLOWER, "withhold-batches")];
    follower_floods_messages: [(FOLLOWER, "flood-messages")];
    leader_forges_entries: [(LEADER, "forge-entries")];
    follower_forges_entries: [(FOLLOWER, "forge-entries")];
    leader_and_its_successor_censor: [(LEADER, "censor"), (NEXT_LEADER, "censor")];
    leader_and_its_successor_are_slow: [(LEADER, "slow-leader"), (NEXT_LEADER, "slow-leader")];
    followers_would_censor_and_be_slow: [(FOLLOWER, "censor"), (OTHER_FOLLOWER, "slow-leader")];
    leader_and_follower_collude: [(LEADER, "equivocate,hide-votes"), (FOLLOWER, "equivocate,hide-votes")];
    equivocating_leader_is_succeeded_by_a_vote_hider: [(LEADER, "equivocate"), (NEXT_LEADER, "hide-votes")];
    two_followers_equivocate: [(FOLLOWER, "equivocate"), (OTHER_FOLLOWER, "equivocate")];
    censor_is_succeeded_by_a_forger: [(LEADER, "censor"), (NEXT_LEADER, "forge-entries")];
}

// The other tests release the timeouts as soon as their faults are set.
define_tests! {
    ViewMode::Unpinned;
    unpinned_leader_equivocates: [(LEADER, "equivocate")];
    unpinned_leader_and_follower_collude: [(LEADER, "equivocate,hide-votes"), (FOLLOWER, "equivocate,hide-votes")];
    unpinned_equivocating_leader_is_succeeded_by_a_vote_hider: [(LEADER, "equivocate"), (NEXT_LEADER, "hide-votes")];
}
