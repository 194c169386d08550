//! A broken leader equivocates with thousands of uncommitted entries in flight, and a second broken
//! node lies in the leader change that follows.
//!
//! The leader is also slow, so that its two branches hold everything that arrived during its delay.

use std::collections::BTreeSet;
use std::fs;

use bytes::Bytes;
use futures::future::try_join_all;
use nuvale_client::{CommittedEntry, StreamWriter, find_newest_status};
use nuvale_types::{CommitRule, EvidenceKind, NodeId};

use super::evidence::{ExpectedEvidence, check_offline_verification};
use super::recorded_load::{LoadShape, RecordedLoad};
use super::{get_successor, open_writer, set_behavior, start_cluster};
use crate::support::TestCluster;

const MIN_UNCOMMITTED_ENTRY_COUNT: u64 = 7500;
const BURST_MEMBER_COUNT: u32 = 4;

struct Scenario {
    member_count: u32,
    load: LoadShape,
    /// What each of `BURST_MEMBER_COUNT` members appends at once as the fault begins.
    burst_entry_count: usize,
    /// The first batch that reaches the broken leader starts its delay. A light load would end that
    /// delay before the burst arrives, so it only builds the committed prefix.
    is_load_concurrent: bool,
}

/// The entries are short, so that all reach the leader within its delay on a machine with 2 cores.
async fn append_burst(writers: &[StreamWriter], entry_count: usize) -> Vec<CommittedEntry> {
    let build_payloads = || (0..entry_count).map(|index| Bytes::from(index.to_string()));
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

async fn run_scenario(scenario: Scenario) {
    let cluster = start_cluster(CommitRule::Hybrid, scenario.member_count).await;
    let load = RecordedLoad::start(&cluster, scenario.load).await;
    if !scenario.is_load_concurrent {
        load.wait_until_sent().await;
    }
    let reports = cluster.get_operator_client().get_status().await;
    let before = find_newest_status(&reports).unwrap();
    let [leader, vote_hider, honest_node] =
        [0, 2, 3].map(|rank| get_successor(before.leader_id, rank));
    let openings =
        (0..BURST_MEMBER_COUNT).map(|member_id| open_writer(&cluster, member_id, honest_node));
    let writers = futures::future::join_all(openings).await;

    set_behavior(&cluster, vote_hider, "hide-votes").await;
    set_behavior(&cluster, leader, "slow-leader,equivocate").await;
    let burst = append_burst(&writers, scenario.burst_entry_count).await;

    // P1 in the history shows the committed prefix: no acknowledged entry moved or disappeared.
    load.finish_and_check(&cluster).await;
    let positions: BTreeSet<_> = burst.iter().map(|entry| entry.position).collect();
    assert_eq!(positions.len(), writers.len() * scenario.burst_entry_count);
    assert!(burst.iter().all(|entry| entry.certificate().header.view > before.view));

    let expected = ExpectedEvidence::from_required(&[
        (leader, EvidenceKind::ConflictingProposals),
        (vote_hider, EvidenceKind::HiddenVote),
    ]);
    check_offline_verification(&cluster, &expected.wait_for_evidence(&cluster).await).await;
    let count = find_highest_uncommitted_count(&cluster, &expected.list_honest_nodes(&cluster));
    eprintln!("the leader changed with {count} uncommitted entries");
    assert!(count >= MIN_UNCOMMITTED_ENTRY_COUNT, "only {count} entries were uncommitted");
}

#[tokio::test]
async fn committed_prefix_is_rebuilt_after_a_burst() {
    let load = LoadShape::LIGHT;
    run_scenario(Scenario {
        member_count: 8,
        load,
        burst_entry_count: 2000,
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
        burst_entry_count: 1,
        is_load_concurrent: true,
    })
    .await;
}
