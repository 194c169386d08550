//! J7: only one node holds the restored blocks of a signed loss.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use nuvale_types::NodeId;

use super::lost_history::{
    LOST_ENTRY_COUNT, declare_loss, install_later_lost_blocks, restore_later_lost_blocks,
    restore_lost_log, start_lost_block_transfer, wait_for_complete_copies, wait_for_status,
};
use crate::support::{generate_text, wait_until};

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

/// A segment that is zeroed for one read simulates the failure.
#[tokio::test]
async fn a_holder_of_restored_blocks_is_neither_wiped_nor_removed_after_a_transient_read_failure() {
    let mut cluster = start_lost_block_transfer(1000).await;
    cluster.start_standby_nodes(&[6]).await;
    cluster.prepare_change("--replace 4=6").await;
    let segment_path = cluster.resolve_path("nodes/4/data/log/0000000000.segment");
    let bytes = fs::read(&segment_path).unwrap();
    let last_payload = generate_text(LOST_ENTRY_COUNT - 1, 10_000);
    let offset = memchr::memmem::rfind(&bytes, last_payload.as_bytes()).unwrap() - 100_000;
    let segment_file = File::options().write(true).open(segment_path).unwrap();
    segment_file.write_all_at(&vec![0; 50_000], offset as u64).unwrap();
    cluster.invoke_as_operator("status --verify --node 4 --timeout 5s").run().await;
    wait_for_status(&cluster, HOLDER_ID, |status| status.lost_entry_count > 0).await;
    cluster.stop_nodes(&[HOLDER_ID]).await.unwrap();
    segment_file.write_all_at(&bytes, 0).unwrap();
    cluster.start_and_wait().await;
    let status = wait_for_status(&cluster, HOLDER_ID, |_| true).await;
    assert_eq!(status.lost_entry_count, 0);
    let cause = "lacks lost entries that node 4 may hold";
    let submit = cluster.invoke_as_operator("configuration submit --timeout 15s change.json");
    submit.expect_error(1, cause).await;
    crate::wipe::invoke_wipe(&cluster, HOLDER_ID, "15s").expect_error(1, cause).await;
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
