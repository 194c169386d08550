//! Known issues of a recovery from logs that have lost durable writes.

use std::time::Duration;

use nuvale_types::NodeId;

use super::expect_failure;
use crate::reconfiguration::lost_history::restore_later_lost_blocks;

/// No later block confirms the snapshot that those blocks continue.
#[tokio::test]
async fn running_nodes_copy_restored_blocks_between_two_gaps() {
    expect_failure(async {
        let cluster = restore_later_lost_blocks().await;
        let insertion = cluster.wait_for_log(NodeId(0), "restarting to fetch the history");
        tokio::time::timeout(Duration::from_secs(15), insertion).await.is_ok()
    })
    .await;
}
