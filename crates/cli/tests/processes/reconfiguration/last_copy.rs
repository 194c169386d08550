//! A node that leaves the ledger has the last intact copy of an entry.

use nuvale_types::NodeId;

use super::lost_history::write_index_snapshot;
use crate::storage::{alter_unread_payload, find_unread_payload, start_with_unread_entry};
use crate::support::wait_until;
use crate::wipe::invoke_wipe;

#[tokio::test]
async fn a_declared_loss_names_the_removed_node_that_may_hold_its_blocks() {
    let mut cluster = start_with_unread_entry().await;
    cluster.change_configuration("--replace 3=4").await;
    cluster.append_lines(0, "after the removal").await;
    cluster.stop_nodes(&[0, 1, 2, 3, 4].map(NodeId)).await.unwrap();
    for id in [0, 1, 2, 4].map(NodeId) {
        write_index_snapshot(&cluster, id);
        alter_unread_payload(&cluster, id.0);
        let export = format!("recovery export --cluster-dir . --node {id} --output {id}.report");
        cluster.run_as_operator(&export).await;
    }
    let declare = "recovery declare-loss --output loss.json 0.report 1.report 2.report 4.report";
    let stdout = cluster.invoke_as_operator(declare).run().await.expect_exit_code(0).stdout;
    assert!(stdout.contains("REMOVED NODE: node 3 may hold"), "{stdout}");
}

/// Only node 3 has an entry intact, and no other node has read its damage.
#[tokio::test]
async fn a_removal_is_refused_until_the_last_intact_copy_has_repaired_the_others() {
    let (mut cluster, node_id) = (start_with_unread_entry().await, NodeId(3));
    cluster.stop_nodes(&[node_id]).await.unwrap();
    let paths = [0, 1, 2, 4].map(|it| alter_unread_payload(&cluster, it));
    let submit = cluster.invoke_as_operator("configuration submit --timeout 5s change.json");
    submit.expect_error(1, "--demote").await;

    cluster.start_node(node_id).unwrap();
    cluster.run_as_operator("configuration submit --timeout 60s change.json").await;
    assert!(paths.iter().filter_map(find_unread_payload).count() >= 2);
}

/// Follows "Replace a node" in `docs/operate/reconfiguration.md`, while only node 3 has an entry intact.
async fn replace_last_holder(is_removed_first: bool) {
    let (mut cluster, node_id) = (start_with_unread_entry().await, NodeId(3));
    let edits = if is_removed_first { "--replace 3=4" } else { "--demote 3 --promote 4" };
    cluster.change_configuration(edits).await;
    cluster.stop_nodes(&[node_id]).await.unwrap();
    let paths = [0, 1, 2, 4].map(|it| alter_unread_payload(&cluster, it));
    let wipe = invoke_wipe(&cluster, node_id, "5s");
    if is_removed_first {
        let wipe = wipe.with_path("--key", cluster.resolve_path("operators/0.key"));
        wipe.expect_error(1, "--readd 3").await;
        // After a further change, a removed node can no longer start.
        cluster.change_configuration("--max-streams-per-member 9").await;
        cluster.change_configuration("--readd 3").await;
    } else {
        wipe.expect_error(1, "for a repair, start node 3").await;
    }

    cluster.start_node(node_id).unwrap();
    let is_repaired = async || paths.iter().all(|path| find_unread_payload(path).is_some());
    wait_until("the copy of node 3 has repaired the others", is_repaired).await;
    cluster.stop_nodes(&[node_id]).await.unwrap();
    invoke_wipe(&cluster, node_id, "60s").run().await.expect_exit_code(0);
    cluster.change_configuration("--remove 3").await;
    cluster.run_as_operator("status --verify --timeout 60s").await;
}

#[tokio::test]
async fn a_demoted_node_keeps_the_last_intact_copy_until_it_has_repaired_the_others() {
    replace_last_holder(false).await;
}

#[tokio::test]
async fn a_removed_node_keeps_the_last_intact_copy_until_it_has_repaired_the_others() {
    replace_last_holder(true).await;
}
