//! Known issues of disaster recovery and of restores.

use std::time::Duration;

use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::NodeId;

use super::expect_failure;
use crate::reconfiguration::damaged_history::recover_with_damaged_block;
use crate::reconfiguration::equivocation::{create_forked_cluster, prepare_plan};
use crate::reconfiguration::lost_history::{
    recover_without_signed_loss, restore_backup_without_empty_blocks,
};
use crate::reconfiguration::outdated_logs::plan_with_outdated_log;
use crate::storage::{alter_unread_payload, find_unread_payload, start_with_unread_entry};
use crate::support::TestCluster;

/// The first snapshot after the damaged block follows 192 intact ones.
#[tokio::test]
async fn the_first_blocks_after_one_that_is_damaged_on_every_survivor_are_copied() {
    expect_failure(async {
        let cluster = recover_with_damaged_block(200, false).await;
        let read_entry = async |position: u64, node_id: u16, timeout: &str| {
            let read =
                format!("read --from {position} --count 1 --node {node_id} --timeout {timeout}");
            cluster.invoke_as_auditor(&read).run().await
        };
        read_entry(10, 0, "60s").await.expect_exit_code(0);
        read_entry(202, 4, "80s").await.expect_exit_code(0);
        let exit_code = read_entry(10, 4, "2s").await.exit_code;
        assert!(matches!(exit_code, Some(0 | 3)), "{exit_code:?}");
        exit_code == Some(0)
    })
    .await;
}

/// The missing signed loss simulates a plan of release 0.4.0.
#[tokio::test]
async fn nodes_become_ready_after_a_recovery_without_a_signed_loss() {
    expect_failure(async {
        let mut cluster = recover_without_signed_loss().await;
        cluster.wait_until_ready(Duration::from_secs(30)).await.is_ok()
    })
    .await;
}

#[tokio::test]
async fn an_audit_continues_after_lost_blocks_without_entries() {
    expect_failure(async {
        let cluster = restore_backup_without_empty_blocks().await;
        let exit_code = cluster.invoke_as_auditor("audit --timeout 2s").run().await.exit_code;
        assert!(matches!(exit_code, Some(0 | 3)), "{exit_code:?}");
        exit_code == Some(0)
    })
    .await;
}

/// Neither block has committed, because neither survivor has voted. No member has a receipt of them.
#[tokio::test]
async fn a_plan_accepts_an_equivocation_that_the_votes_of_the_survivors_decide() {
    expect_failure(async {
        let (mut cluster, _, follower_ids) = create_forked_cluster().await;
        let plan = prepare_plan(&mut cluster, [follower_ids[0], follower_ids[2]]).await;
        let outcome = plan.run().await;
        let is_planned = outcome.exit_code == Some(0);
        assert!(is_planned || outcome.stderr.contains("data is ambiguous"), "{}", outcome.stderr);
        is_planned
    })
    .await;
}

/// The copy is of a clean stop. The other survivor was down, so no report has a vote that the copy lacks.
#[tokio::test]
async fn an_earlier_copy_of_a_data_directory_is_refused_without_its_counter() {
    expect_failure(async {
        let mut cluster = TestCluster::start(4).await;
        let Some(plan) = plan_with_outdated_log(&mut cluster, NodeId(1)).await else { return true };
        let outcome = plan.run().await;
        assert!(matches!(outcome.exit_code, Some(0 | 1)), "{}", outcome.stderr);
        outcome.exit_code == Some(1)
    })
    .await;
}

/// Readiness counts only known damage, and only node 3 has the entry intact.
#[tokio::test]
async fn a_wipe_while_all_nodes_are_ready_leaves_an_intact_copy_of_an_unread_entry() {
    expect_failure(async {
        const READINESS_TIMEOUT: Duration = Duration::from_secs(60);
        let (mut cluster, wiped_id) = (start_with_unread_entry().await, NodeId(3));
        cluster.wait_until_ready(READINESS_TIMEOUT).await.unwrap();
        let segment_files = [0, 1, 2, 4].map(|node_id| alter_unread_payload(&cluster, node_id));
        cluster.wait_until_ready(READINESS_TIMEOUT).await.unwrap();
        cluster.stop_nodes(&[wiped_id]).await.unwrap();
        cluster.wipe_state(wiped_id, &[StatePart::Data]).unwrap();
        segment_files.iter().any(|path| find_unread_payload(path).is_some())
    })
    .await;
}
