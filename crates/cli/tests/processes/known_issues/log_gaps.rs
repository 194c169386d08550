//! A known issue of a replay that lacks a damaged block.

use nuvale_types::NodeId;

use super::expect_failure;
use crate::log_gaps::{SET_ASIDE_MESSAGE, create_damaged_cluster, has_logged};
use crate::support::wait_until;

/// The only voter that has the block starts after the stall timeout.
#[tokio::test]
async fn a_quorum_that_lacks_a_damaged_block_keeps_the_later_blocks() {
    expect_failure(async {
        let damaged_ids = [0, 1, 2].map(NodeId);
        let (mut cluster, receipts) = create_damaged_cluster(&damaged_ids).await;
        damaged_ids.iter().for_each(|node_id| cluster.start_node(*node_id).unwrap());
        let has_any_logged =
            |cluster: &_, text| damaged_ids.iter().any(|id| has_logged(cluster, *id, text));
        wait_until("the stall timeout expires", async || {
            let messages = [SET_ASIDE_MESSAGE, "waiting for more voters"];
            messages.iter().any(|message| has_any_logged(&cluster, message))
        })
        .await;
        cluster.start_and_wait().await;
        cluster.assert_ledger_equals(&receipts).await;
        !has_any_logged(&cluster, SET_ASIDE_MESSAGE)
    })
    .await;
}
