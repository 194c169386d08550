//! J7: only one node holds the restored blocks of a signed loss.

use nuvale_types::NodeId;

use super::lost_history::{
    declare_loss, install_later_lost_blocks, restore_later_lost_blocks, restore_lost_log,
    start_lost_block_transfer, wait_for_complete_copies, wait_for_status,
};
use crate::support::wait_until;

const HOLDER_ID: NodeId = NodeId(4);
const PEER_IDS: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(5)];

/// The peers restart after the holder has stopped, so they know nothing of its blocks.
#[tokio::test]
async fn a_holder_that_stops_during_the_transfer_of_restored_blocks_is_not_removed() {
    let mut cluster = start_lost_block_transfer(1000).await;
    cluster.kill_nodes(&[HOLDER_ID]).unwrap();
    for node_id in PEER_IDS {
        cluster.stop_nodes(&[node_id]).await.unwrap();
        cluster.start_node(node_id).unwrap();
    }
    cluster.start_standby_nodes(&[6]).await;
    wait_for_complete_copies(&cluster, &[0, 1, 5, 6]).await;
    cluster.prepare_change("--replace 4=6").await;
    let submit = cluster.invoke_as_operator("configuration submit --timeout 10s change.json");
    submit.expect_error(1, "lacks lost entries that node 4 may hold").await;
}

#[tokio::test]
async fn the_status_demands_action_while_one_node_has_restored_blocks() {
    let cluster = restore_later_lost_blocks().await;
    let status = cluster.invoke_as_operator("status --json");
    let summary = status.run().await.parse_lines()[0]["summary"].to_string();
    assert!(!summary.contains("No action is needed"), "{summary}");
}

#[tokio::test]
async fn running_nodes_copy_restored_blocks_between_two_gaps() {
    let mut cluster = install_later_lost_blocks().await;
    restore_lost_log(&mut cluster, HOLDER_ID).await;
    declare_loss(&mut cluster, &[0, 1, 4, 5]).await;
    for node_id in PEER_IDS {
        wait_for_status(&cluster, node_id, |status| status.lost_entry_count == 2100 - 300).await;
    }
    wait_until("every node verifies its copy", async || {
        cluster.invoke_as_operator("status --verify").run().await.exit_code == Some(0)
    })
    .await;
}
