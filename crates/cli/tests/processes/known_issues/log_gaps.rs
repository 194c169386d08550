//! A known issue of a replay that lacks a damaged block.

use nuvale_test_support::expect_failure;
use nuvale_types::NodeId;

use crate::log_gaps::{SET_ASIDE_MESSAGE, has_logged, start_replay_with_damaged_peers};
use crate::support::wait_until;

/// The only voter that has the block starts after the stall timeout.
#[tokio::test]
async fn a_node_whose_running_peers_lack_a_damaged_block_keeps_the_later_blocks() {
    let (mut cluster, receipts) = start_replay_with_damaged_peers().await;
    wait_until("the stall timeout expires", async || {
        let messages = [SET_ASIDE_MESSAGE, "waiting for more voters"];
        messages.iter().any(|message| has_logged(&cluster, NodeId(0), message))
    })
    .await;
    cluster.start_and_wait().await;
    cluster.assert_ledger_equals(&receipts).await;
    expect_failure(!has_logged(&cluster, NodeId(0), SET_ASIDE_MESSAGE));
}
