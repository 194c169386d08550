//! Known issues of disaster recovery and of restores.

use std::time::Duration;

use nuvale_test_support::expect_failure;
use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::NodeId;

use crate::reconfiguration::damaged_history::{
    recover_with_damaged_block, recover_with_lost_certificates, wait_for_lost_entry_count,
};
use crate::reconfiguration::equivocation::{create_forked_cluster, prepare_plan};
use crate::reconfiguration::lost_history::{
    recover_without_signed_loss, restore_backup_without_empty_blocks,
};
use crate::storage::{alter_unread_payload, find_unread_payload, start_with_unread_entry};

/// A node stores only blocks that a certificate commits.
#[tokio::test]
async fn intact_blocks_whose_certificates_are_lost_are_copied() {
    let cluster = recover_with_lost_certificates().await;
    expect_failure(wait_for_lost_entry_count(&cluster).await == 2);
}

/// Only the survivors store the uncertified blocks, without which no node counts them as lost.
#[tokio::test]
async fn nodes_stay_ready_after_the_wipe_of_the_last_survivor_with_uncertified_blocks() {
    let mut cluster = recover_with_lost_certificates().await;
    wait_for_lost_entry_count(&cluster).await;
    for node_id in [0, 1].map(NodeId) {
        cluster.stop_nodes(&[node_id]).await.unwrap();
        cluster.wipe_state(node_id, &[StatePart::Data]).unwrap();
        cluster.start_and_wait().await;
    }
    cluster.stop_nodes(&[4, 5].map(NodeId)).await.unwrap();
    cluster.start_and_wait().await;
    expect_failure(cluster.wait_until_ready(Duration::from_secs(45)).await.is_ok());
}

/// The lost block remains damage in its log.
#[tokio::test]
async fn a_survivor_verifies_its_copy_after_the_loss_of_its_damaged_block_is_accepted() {
    let cluster = recover_with_damaged_block(1, true).await;
    wait_for_lost_entry_count(&cluster).await;
    let status = cluster.invoke_as_operator("status --verify --json --node 0 --timeout 5s");
    expect_failure(
        status.run().await.parse_lines()[0]["nodes"][0]["is_copy_verified"].as_bool().unwrap(),
    );
}

/// The missing signed loss simulates a plan of release 0.4.0.
#[tokio::test]
async fn nodes_become_ready_after_a_recovery_without_a_signed_loss() {
    let mut cluster = recover_without_signed_loss().await;
    expect_failure(cluster.wait_until_ready(Duration::from_secs(30)).await.is_ok());
}

#[tokio::test]
async fn an_audit_continues_after_lost_blocks_without_entries() {
    let cluster = restore_backup_without_empty_blocks().await;
    let exit_code = cluster.invoke_as_auditor("audit --timeout 2s").run().await.exit_code;
    assert!(matches!(exit_code, Some(0 | 3)), "{exit_code:?}");
    expect_failure(exit_code == Some(0));
}

/// Neither block has committed, because neither survivor has voted. No member has a receipt of them.
#[tokio::test]
async fn a_plan_accepts_an_equivocation_that_the_votes_of_the_survivors_decide() {
    let (mut cluster, _, follower_ids) = create_forked_cluster().await;
    let plan = prepare_plan(&mut cluster, [follower_ids[0], follower_ids[2]]).await;
    let outcome = plan.run().await;
    let is_planned = outcome.exit_code == Some(0);
    assert!(is_planned || outcome.stderr.contains("data is ambiguous"), "{}", outcome.stderr);
    expect_failure(is_planned);
}

/// Readiness counts only known damage, and only node 3 has the entry intact.
#[tokio::test]
async fn a_wipe_while_all_nodes_are_ready_leaves_an_intact_copy_of_an_unread_entry() {
    const READINESS_TIMEOUT: Duration = Duration::from_secs(60);
    let (mut cluster, wiped_id) = (start_with_unread_entry().await, NodeId(3));
    cluster.wait_until_ready(READINESS_TIMEOUT).await.unwrap();
    let segment_files = [0, 1, 2, 4].map(|node_id| alter_unread_payload(&cluster, node_id));
    cluster.wait_until_ready(READINESS_TIMEOUT).await.unwrap();
    cluster.stop_nodes(&[wiped_id]).await.unwrap();
    cluster.wipe_state(wiped_id, &[StatePart::Data]).unwrap();
    expect_failure(segment_files.iter().any(|path| find_unread_payload(path).is_some()));
}
