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

use super::evidence::{ExpectedEvidence, check_offline_verification};
use super::pinned_view::PinnedView;
use super::recorded_load::{LoadShape, RecordedLoad};
use super::{get_successor, open_writer, start_tuned_cluster};
use crate::support::{TestCluster, wait_until};

const MIN_UNCOMMITTED_ENTRY_COUNT: u64 = 7500;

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

async fn run_scenario(scenario: Scenario) {
    let cluster =
        start_tuned_cluster(CommitRule::Hybrid, scenario.member_count, scenario.view_timeout_ms)
            .await;
    let load = RecordedLoad::start(&cluster, scenario.load).await;
    if !scenario.is_load_concurrent {
        load.wait_until_sent().await;
    }
    let mut pinned = PinnedView::create(&cluster).await;
    let faulty_view = pinned.view;
    let [leader, vote_hider, honest_node] =
        [0, 2, 3].map(|rank| get_successor(pinned.leader_id, rank));
    let member_ids = 0..scenario.burst.member_count;
    let writers = join_all(member_ids.map(|id| open_writer(&cluster, id, honest_node))).await;
    let expected = ExpectedEvidence::from_required(&[
        (leader, EvidenceKind::ConflictingProposals),
        (vote_hider, EvidenceKind::HiddenVote),
    ]);
    let honest_ids = expected.list_honest_nodes(&cluster);

    pinned.set_fault(&cluster, vote_hider, "hide-votes").await;
    pinned.set_fault(&cluster, leader, "slow-leader,equivocate").await;
    let (burst, ()) = tokio::join!(append_burst(&writers, scenario.burst), async {
        wait_for_uncommitted_entries(&cluster, &honest_ids).await;
        pinned.release_after_equivocation(&cluster).await;
    });

    // P1 in the history shows the committed prefix: no acknowledged entry moved or disappeared.
    load.finish_and_check(&cluster).await;
    let positions: BTreeSet<_> = burst.iter().map(|entry| entry.position).collect();
    assert_eq!(positions.len(), writers.len() * scenario.burst.entries_per_member);
    assert!(burst.iter().all(|entry| entry.certificate().header.view > faulty_view));

    check_offline_verification(&cluster, &expected.wait_for_evidence(&cluster).await).await;
    let count = find_highest_uncommitted_count(&cluster, &honest_ids);
    eprintln!("the leader changed with {count} uncommitted entries");
    assert!(count >= MIN_UNCOMMITTED_ENTRY_COUNT, "only {count} entries were uncommitted");
}

#[tokio::test]
async fn committed_prefix_is_rebuilt_after_a_burst_under_load() {
    run_scenario(Scenario {
        member_count: 8,
        load: LoadShape::LIGHT,
        view_timeout_ms: Some(750),
        burst: Burst { member_count: 8, entries_per_member: 1000, entry_bytes: 200 },
        is_load_concurrent: true,
    })
    .await;
}

#[tokio::test]
async fn committed_prefix_is_rebuilt_after_a_burst_at_the_default_timers() {
    let load = LoadShape::LIGHT;
    run_scenario(Scenario {
        member_count: 8,
        load,
        view_timeout_ms: None,
        // Short, so that all reach the leader within its delay on a machine with 2 cores.
        burst: Burst { member_count: 4, entries_per_member: 2000, entry_bytes: 4 },
        is_load_concurrent: false,
    })
    .await;
}

#[tokio::test]
async fn committed_prefix_is_rebuilt_after_a_burst_of_real_entries_at_the_default_timers() {
    run_scenario(Scenario {
        member_count: 8,
        load: LoadShape::LIGHT,
        view_timeout_ms: None,
        burst: Burst { member_count: 8, entries_per_member: 1000, entry_bytes: 200 },
        is_load_concurrent: false,
    })
    .await;
}

#[tokio::test]
#[ignore = "needs a release build and about 16 cores"]
async fn committed_prefix_is_rebuilt_at_peak_load() {
    let load = LoadShape { rate: 150_000, duration_s: 8, ..LoadShape::LIGHT };
    run_scenario(Scenario {
        member_count: 400,
        load,
        view_timeout_ms: None,
        burst: Burst { member_count: 8, entries_per_member: 1, entry_bytes: 200 },
        is_load_concurrent: true,
    })
    .await;
}
