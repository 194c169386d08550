//! A broken leader equivocates with thousands of uncommitted entries in flight, and a second broken
//! node lies in the leader change that follows.
//!
//! The leader is also slow, so that its two branches hold everything that arrived during its delay.

use std::collections::BTreeSet;
use std::fs;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use nuvale_client::{CommittedEntry, StreamWriter, find_newest_status};
use nuvale_types::{CommitRule, EvidenceKind, NodeId};

use super::evidence::{ExpectedEvidence, check_offline_verification};
use super::recorded_load::{LoadShape, RecordedLoad};
use super::{get_successor, open_writer, require_equivocation, start_tuned_cluster};
use crate::support::{TestCluster, UnmetPrecondition, establish_scenario};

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

async fn run_scenario(scenario: Scenario) {
    establish_scenario(async || attempt_scenario(&scenario).await).await;
}

async fn attempt_scenario(scenario: &Scenario) -> Result<(), UnmetPrecondition> {
    let cluster =
        start_tuned_cluster(CommitRule::Hybrid, scenario.member_count, scenario.view_timeout_ms)
            .await;
    // The view may end at any time, so no connection is opened between the status and the fault.
    let open_writers = |node_id| {
        let member_ids = 0..scenario.burst.member_count;
        join_all(member_ids.map(|member_id| open_writer(&cluster, member_id, node_id)))
    };
    let writers_by_node = join_all(cluster.list_nodes().into_iter().map(open_writers)).await;
    let load = RecordedLoad::start(&cluster, scenario.load).await;
    if !scenario.is_load_concurrent {
        load.wait_until_sent().await;
    }
    let operator = cluster.get_operator_client();
    let reports = operator.get_status().await;
    let before = find_newest_status(&reports).unwrap();
    let [leader, vote_hider, honest_node] =
        [0, 2, 3].map(|rank| get_successor(before.leader_id, rank));
    let writers = &writers_by_node[usize::from(honest_node.0)];

    operator.set_fault(vote_hider, "hide-votes").await.unwrap();
    operator.set_fault(leader, "slow-leader,equivocate").await.unwrap();
    let burst = append_burst(writers, scenario.burst).await;

    // P1 in the history shows the committed prefix: no acknowledged entry moved or disappeared.
    load.finish_and_check(&cluster).await;
    let positions: BTreeSet<_> = burst.iter().map(|entry| entry.position).collect();
    assert_eq!(positions.len(), writers.len() * scenario.burst.entries_per_member);
    assert!(burst.iter().all(|entry| entry.certificate().header.view > before.view));

    let mut expected = ExpectedEvidence::from_required(&[
        (leader, EvidenceKind::ConflictingProposals),
        (vote_hider, EvidenceKind::HiddenVote),
    ]);
    let precondition = require_equivocation(&cluster, leader);
    if precondition.is_err() {
        expected.required.clear();
    }
    let lines = expected.wait_for_evidence(&cluster).await;
    precondition?;
    check_offline_verification(&cluster, &lines).await;
    let count = find_highest_uncommitted_count(&cluster, &expected.list_honest_nodes(&cluster));
    eprintln!("the leader changed with {count} uncommitted entries");
    match count >= MIN_UNCOMMITTED_ENTRY_COUNT {
        true => Ok(()),
        false => Err(UnmetPrecondition(format!("only {count} entries were uncommitted"))),
    }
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
