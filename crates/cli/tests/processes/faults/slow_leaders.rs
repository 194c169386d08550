//! Two consecutive leaders delay every batch, and stay within the view timeout.

use std::collections::BTreeSet;

use futures::future::{join_all, try_join_all};
use nuvale_types::{CommitRule, Committee, NodeId};

use super::{NODE_COUNT, get_successor, open_writer, set_behavior, start_tuned_cluster};
use crate::support::{UnmetPrecondition, establish_scenario, wait_until};

/// The leaders' delay is 60% of it, which is above the commit limit on a busy machine too.
const VIEW_TIMEOUT_MS: u32 = 1500;

async fn attempt_scenario() -> Result<(), UnmetPrecondition> {
    let cluster =
        start_tuned_cluster(CommitRule::Hybrid, NODE_COUNT.into(), Some(VIEW_TIMEOUT_MS)).await;
    let committee = Committee::from_genesis(cluster.get_genesis().clone()).unwrap();
    // A node judges the leader only by its own batches.
    let openings = (0..NODE_COUNT).map(|index| open_writer(&cluster, index.into(), NodeId(index)));
    let writers = join_all(openings).await;
    let leader = cluster.find_leader().await.unwrap();
    let slow_nodes = BTreeSet::from([leader, get_successor(leader, 1)]);
    for &node_id in &slow_nodes {
        set_behavior(&cluster, node_id, "slow-leader").await;
    }
    let mut committing_leaders = BTreeSet::new();
    wait_until("both slow leaders are replaced", async || {
        let appends = writers.iter().map(|writer| writer.append("instruction".into()));
        for entry in try_join_all(appends).await.unwrap() {
            committing_leaders.insert(committee.get_leader(entry.certificate().header.view));
        }
        !committing_leaders.is_subset(&slow_nodes)
    })
    .await;
    match slow_nodes.difference(&committing_leaders).next() {
        Some(node_id) => {
            Err(UnmetPrecondition(format!("node {node_id} committed no entry as leader")))
        }
        None => Ok(()),
    }
}

#[tokio::test]
async fn appends_continue_until_two_slow_leaders_are_replaced() {
    establish_scenario(attempt_scenario).await;
}
