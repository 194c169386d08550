//! Known issues of a recovery from logs that have lost durable writes.

use std::fs;

use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::NodeId;

use super::expect_failure;
use crate::reconfiguration::lost_history::{restore_later_lost_blocks, restore_partial_backup};

/// The node that is down could have the rest of the lost blocks, and the wipe has erased its refusal.
#[tokio::test]
async fn a_wiped_node_completes_its_copy_after_a_partial_backup_while_a_node_is_down() {
    expect_failure(async {
        let (mut cluster, node_id) = (restore_partial_backup().await, NodeId(0));
        cluster.stop_nodes(&[node_id]).await.unwrap();
        // After a wipe, the node would have the same blocks without this file.
        let data_directory = cluster.get_state_path(node_id, StatePart::Data);
        fs::remove_file(data_directory.join("recovery.backup-ends.json")).unwrap();
        cluster.start_node(node_id).unwrap();
        cluster.append_lines(0, "needs the vote of node 0").await;
        let status = cluster.invoke_as_operator("status --verify --node 0 --timeout 10s");
        let stderr = status.run().await.stderr;
        let is_verified = stderr.contains("has verified its copy");
        assert!(is_verified || stderr.contains("not yet fetched the whole history"), "{stderr}");
        is_verified
    })
    .await;
}

/// Only the status of node 4 would show that the other copies lack entries that it has.
#[tokio::test]
async fn the_holder_of_later_lost_blocks_is_not_removed_while_it_is_down() {
    expect_failure(async {
        let mut cluster = restore_later_lost_blocks().await;
        cluster.prepare_change("--replace 4=6").await;
        for node_id in [0, 1, 5, 6] {
            let read = format!("read --from 1000 --count 1 --node {node_id} --timeout 1s");
            cluster.invoke_as_auditor(&read).run().await.expect_exit_code(3);
        }
        cluster.stop_nodes(&[NodeId(4)]).await.unwrap();
        let submit = cluster.invoke_as_operator("configuration submit --timeout 15s change.json");
        let outcome = submit.run().await;
        assert!(matches!(outcome.exit_code, Some(0 | 1)), "{}", outcome.stderr);
        outcome.exit_code == Some(1)
    })
    .await;
}

/// The others ask only for the first lost block, so `status --verify` fails until they are replaced.
#[tokio::test]
async fn running_nodes_copy_the_later_lost_blocks_of_a_restored_log() {
    expect_failure(async {
        let cluster = restore_later_lost_blocks().await;
        let read = cluster.invoke_as_auditor("read --from 1000 --count 1 --node 0 --timeout 15s");
        let exit_code = read.run().await.exit_code;
        assert!(matches!(exit_code, Some(0 | 3)), "{exit_code:?}");
        exit_code == Some(0)
    })
    .await;
}
