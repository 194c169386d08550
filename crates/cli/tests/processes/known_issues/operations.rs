//! Known issues of disaster recovery and of restores.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::Duration;

use nuvale_storage::StorageOptions;
use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::{Committee, NodeId};

use super::expect_failure;
use crate::reconfiguration::disaster::{format_export, install_plan};
use crate::reconfiguration::equivocation::{create_forked_cluster, prepare_plan};
use crate::reconfiguration::lost_history::{
    recover_without_signed_loss, restore_backup_without_empty_blocks,
};
use crate::reconfiguration::outdated_logs::plan_with_outdated_log;
use crate::storage::{alter_unread_payload, find_unread_payload, start_with_unread_entry};
use crate::support::TestCluster;

/// The gap ends at no join snapshot, so J6 does not apply.
#[tokio::test]
async fn the_history_after_a_block_that_is_damaged_on_every_survivor_is_copied() {
    expect_failure(async {
        const DAMAGED_PAYLOAD: &str = "damaged on both survivors";
        let mut cluster = TestCluster::start(4).await;
        cluster.append_lines(0, DAMAGED_PAYLOAD).await;
        // More blocks than a snapshot carries.
        for _ in 0..200 {
            cluster.append_lines(0, "intact").await;
        }
        let survivor_ids = [0, 1].map(NodeId);
        cluster.stop_nodes(&[0, 1, 2, 3].map(NodeId)).await.unwrap();
        for node_id in survivor_ids {
            let data_directory = cluster.get_state_path(node_id, StatePart::Data);
            // With a snapshot, a start does not replay the damaged block.
            let genesis = Committee::from_genesis(cluster.get_genesis().clone()).unwrap();
            let options = StorageOptions { snapshot_interval_bytes: 0, ..Default::default() };
            drop(nuvale_storage::open(&data_directory, genesis, options, drop).unwrap());
            let segment_file = data_directory.join("log/0000000000.segment");
            let bytes = fs::read(&segment_file).unwrap();
            let mut windows = bytes.windows(DAMAGED_PAYLOAD.len());
            let offset = windows.position(|it| it == DAMAGED_PAYLOAD.as_bytes()).unwrap();
            let file = File::options().write(true).open(segment_file).unwrap();
            file.write_all_at(b"altered", offset as u64).unwrap();
            cluster.run_as_operator(&format_export(node_id)).await;
        }
        let edits = cluster.generate_nodes(&[4, 5]).await
            + " --replace 2=4 --replace 3=5 --accept-lost-history";
        install_plan(&cluster, &survivor_ids.map(|id| format!("{id}.report")), &edits).await;
        cluster.start_and_wait().await;
        let read_entry = async |node_id: u16| {
            let read = format!("read --from 100 --count 1 --node {node_id} --timeout 15s");
            cluster.invoke_as_auditor(&read).run().await
        };
        read_entry(0).await.expect_exit_code(0);
        let exit_code = read_entry(4).await.exit_code;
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
