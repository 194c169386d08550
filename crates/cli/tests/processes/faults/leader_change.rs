//! A broken leader equivocates with thousands of uncommitted entries in flight, and a second broken
//! node lies in the leader change that follows.
//!
//! The leader is also slow, so that its two branches hold everything that arrived during its delay.

use std::collections::BTreeSet;
use std::fs;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use nuvale_client::{CommittedEntry, StreamWriter};
use nuvale_types::{CommitRule, EvidenceKind, NodeId};

use super::evidence::{ExpectedEvidence, check_offline_verification, has_equivocated};
use super::pinned_view::{ViewMode, inject_fault, repeat_injection};
use super::recorded_load::{LoadShape, RecordedLoad};
use super::{find_view_and_leader, get_successor, open_writer, start_tuned_cluster};
use crate::support::{TestCluster, wait_until};

const MIN_UNCOMMITTED_ENTRY_COUNT: u64 = 7500;

#[derive(Clone, Copy)]
struct Scenario {
    member_count: u32,
    load: LoadShape,
    /// `None` keeps the default. The broken leader's delay is proportional to it.
    view_timeout_ms: Option<u32>,
    burst: Burst,
    /// The first batch that reaches the broken leader starts its delay. At the default timers, a light
    /// load would end that delay before the burst arrives.
    is_load_concurrent: bool,
}

/// What some members append at once as the fault begins.
#[derive(Clone, Copy)]
struct Burst {
    member_count: u32,
    entries_per_member: usize,
    entry_bytes: usize,
}

async fn append_burst(writers: &[StreamWriter], burst: Burst) -> Vec<CommittedEntry> {
    let Burst { entries_per_member, entry_bytes, .. } = burst;
    let build_payloads =
        || (0..entries_per_member).map(|index| Bytes::from(format!("{index:0entry_bytes$}")));
    let pending = writers.iter().flat_map(|writer| writer.append_many(build_payloads()));
    try_join_all(pending).await.unwrap()
}

/// The most validated, uncommitted entries with which one of `node_ids` has left a view.
fn find_highest_uncommitted_count(cluster: &TestCluster, node_ids: &[NodeId]) -> u64 {
    let find_highest = |node_id: &NodeId| {
        let log = fs::read_to_string(cluster.get_log_file(*node_id)).unwrap();
        let values = log.split("uncommitted_entry_count=").skip(1);
        values.filter_map(|text| text.split_whitespace().next()?.parse().ok()).max()
    };
    node_ids.iter().filter_map(find_highest).max().unwrap_or(0)
}

async fn wait_for_uncommitted_entries(cluster: &TestCluster, node_ids: &[NodeId]) {
    wait_until("a node has validated MIN_UNCOMMITTED_ENTRY_COUNT entries", async || {
        let reports = cluster.get_operator_client().get_status().await;
        (reports.into_iter().filter(|report| node_ids.contains(&report.node_id)))
            .filter_map(|report| report.status.ok())
            .any(|status| status.uncommitted_entry_count >= MIN_UNCOMMITTED_ENTRY_COUNT)
    })
    .await;
}

async fn run_scenario(scenario: Scenario, view_mode: ViewMode) {
    repeat_injection(async || try_scenario(scenario, view_mode).await).await;
}

/// Returns `None` if an unpinned view ends before its leader has equivocated, or commits a part of the burst.
async fn try_scenario(scenario: Scenario, view_mode: ViewMode) -> Option<()> {
    let cluster =
        start_tuned_cluster(CommitRule::Hybrid, scenario.member_count, scenario.view_timeout_ms)
            .await;
    let load = RecordedLoad::start(&cluster, scenario.load).await;
    if !scenario.is_load_concurrent {
        load.wait_until_sent().await;
    }
    let mut pinned = view_mode.pin_view(&cluster).await;
    let (faulty_view, leader_id) = match &pinned {
        Some(pinned) => (pinned.view, pinned.leader_id),
        None => find_view_and_leader(&cluster).await,
    };
    let [leader, vote_hider, honest_node] = [0, 2, 3].map(|rank| get_successor(leader_id, rank));
    let member_ids = 0..scenario.burst.member_count;
    let writers = join_all(member_ids.map(|id| open_writer(&cluster, id, honest_node))).await;
    let expected = ExpectedEvidence::from_required(&[
        (leader, EvidenceKind::ConflictingProposals),
        (vote_hider, EvidenceKind::HiddenVote),
    ]);
    let honest_ids = expected.list_honest_nodes(&cluster);

    inject_fault(&cluster, pinned.as_mut(), vote_hider, "hide-votes").await;
    inject_fault(&cluster, pinned.as_mut(), leader, "slow-leader,equivocate").await;
    let (burst, ()) = tokio::join!(append_burst(&writers, scenario.burst), async {
        let Some(pinned) = pinned else { return };
        wait_for_uncommitted_entries(&cluster, &honest_ids).await;
        pinned.release_after_equivocation(&cluster).await;
    });

    // P1 in the history shows the committed prefix: no acknowledged entry moved or disappeared.
    load.finish_and_check(&cluster).await;
    let positions: BTreeSet<_> = burst.iter().map(|entry| entry.position).collect();
    assert_eq!(positions.len(), writers.len() * scenario.burst.entries_per_member);
    if !has_equivocated(&cluster, faulty_view, leader).await {
        return None;
    }
    let lines = expected.wait_for_evidence(&cluster).await;
    check_offline_verification(&cluster, &lines).await;
    let count = find_highest_uncommitted_count(&cluster, &honest_ids);
    eprintln!("the leader changed with {count} uncommitted entries");
    let has_kept_burst = burst.iter().all(|entry| entry.certificate().header.view > faulty_view);
    // An unpinned view ends at the first conflict, with however many entries have arrived.
    if view_mode == ViewMode::Pinned {
        assert!(has_kept_burst, "an entry of the burst has committed in {faulty_view}");
        assert!(count >= MIN_UNCOMMITTED_ENTRY_COUNT, "only {count} entries were uncommitted");
    }
    has_kept_burst.then_some(())
}

const BURST_UNDER_LOAD: Scenario = Scenario {
    member_count: 8,
    load: LoadShape::LIGHT,
    view_timeout_ms: Some(750),
    burst: Burst { member_count: 8, entries_per_member: 1000, entry_bytes: 200 },
    is_load_concurrent: true,
};

const BURST_OF_SHORT_ENTRIES: Scenario = Scenario {
    member_count: 8,
    load: LoadShape::LIGHT,
    view_timeout_ms: None,
    // Short, so that all reach the leader within its delay on a machine with 2 cores.
    burst: Burst { member_count: 4, entries_per_member: 2000, entry_bytes: 4 },
    is_load_concurrent: false,
};

const BURST_OF_REAL_ENTRIES: Scenario = Scenario {
    member_count: 8,
    load: LoadShape::LIGHT,
    view_timeout_ms: None,
    burst: Burst { member_count: 8, entries_per_member: 1000, entry_bytes: 200 },
    is_load_concurrent: false,
};

const PEAK_LOAD: Scenario = Scenario {
    member_count: 400,
    load: LoadShape { rate: 150_000, duration_s: 8, ..LoadShape::LIGHT },
    view_timeout_ms: None,
    burst: Burst { member_count: 8, entries_per_member: 1, entry_bytes: 200 },
    is_load_concurrent: true,
};

#[tokio::test]
async fn committed_prefix_is_rebuilt_after_a_burst_under_load() {
    run_scenario(BURST_UNDER_LOAD, ViewMode::Pinned).await;
}

#[tokio::test]
async fn unpinned_committed_prefix_is_rebuilt_after_a_burst_under_load() {
    run_scenario(BURST_UNDER_LOAD, ViewMode::Unpinned).await;
}

#[tokio::test]
async fn committed_prefix_is_rebuilt_after_a_burst_at_the_default_timers() {
    run_scenario(BURST_OF_SHORT_ENTRIES, ViewMode::Pinned).await;
}

#[tokio::test]
async fn unpinned_committed_prefix_is_rebuilt_after_a_burst_at_the_default_timers() {
    run_scenario(BURST_OF_SHORT_ENTRIES, ViewMode::Unpinned).await;
}

#[tokio::test]
async fn committed_prefix_is_rebuilt_after_a_burst_of_real_entries_at_the_default_timers() {
    run_scenario(BURST_OF_REAL_ENTRIES, ViewMode::Pinned).await;
}

#[tokio::test]
async fn unpinned_committed_prefix_is_rebuilt_after_a_burst_of_real_entries_at_the_default_timers()
{
    run_scenario(BURST_OF_REAL_ENTRIES, ViewMode::Unpinned).await;
}

#[tokio::test]
#[ignore = "needs a release build and about 16 cores"]
async fn committed_prefix_is_rebuilt_at_peak_load() {
    run_scenario(PEAK_LOAD, ViewMode::Pinned).await;
}

#[tokio::test]
#[ignore = "needs a release build and about 16 cores"]
async fn unpinned_committed_prefix_is_rebuilt_at_peak_load() {
    run_scenario(PEAK_LOAD, ViewMode::Unpinned).await;
}
