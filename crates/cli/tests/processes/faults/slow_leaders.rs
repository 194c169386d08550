//! Two consecutive leaders delay every batch, and stay within the view timeout.

use std::collections::BTreeSet;

use futures::future::{join_all, try_join_all};
use nuvale_types::{CommitRule, Committee, NodeId};

use super::{NODE_COUNT, open_writer, set_behavior, start_tuned_cluster};
use crate::support::wait_until;

/// The leaders' delay is 60% of it, which is above the commit limit on a busy machine too.
const VIEW_TIMEOUT_MS: u32 = 1500;

#[tokio::test]
async fn appends_continue_until_two_slow_leaders_are_replaced() {
    let cluster =
        start_tuned_cluster(CommitRule::Hybrid, NODE_COUNT.into(), Some(VIEW_TIMEOUT_MS)).await;
    let committee = Committee::from_genesis(cluster.get_genesis().clone()).unwrap();
    // A node judges the leader only by its own batches.
    let openings = (0..NODE_COUNT).map(|index| open_writer(&cluster, index.into(), NodeId(index)));
    let writers = join_all(openings).await;
    let append_and_list_leaders = async || {
        let appends = writers.iter().map(|writer| writer.append("instruction".into()));
        let entries = try_join_all(appends).await.unwrap();
        BTreeSet::from_iter(
            entries.iter().map(|it| committee.get_leader(it.certificate().header.view)),
        )
    };
    // The behavior affects only a leader, and the test cannot predict which nodes will lead.
    join_all((0..NODE_COUNT).map(|id| set_behavior(&cluster, NodeId(id), "slow-leader"))).await;
    let mut slow_ids = BTreeSet::new();
    wait_until("two slow leaders have committed entries", async || {
        slow_ids.extend(append_and_list_leaders().await);
        slow_ids.len() >= 2
    })
    .await;
    let honest_ids = (0..NODE_COUNT).map(NodeId).filter(|id| !slow_ids.contains(id));
    join_all(honest_ids.map(|id| set_behavior(&cluster, id, "none"))).await;
    let are_replaced = async || !append_and_list_leaders().await.is_subset(&slow_ids);
    wait_until("both slow leaders are replaced", are_replaced).await;
}
