//! Known issues of disaster recovery and of restores.

use std::fs;

use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::NodeId;

use super::expect_failure;
use crate::reconfiguration::equivocation::{create_forked_cluster, prepare_plan};
use crate::reconfiguration::lost_history::recover_with_lost_history;
use crate::support::{TIMEOUT, TestCluster, wait_until};

#[tokio::test]
async fn later_entries_can_be_selected_by_time_after_a_recovery_that_lost_history() {
    expect_failure(async {
        let cluster = recover_with_lost_history().await;
        cluster.append_lines(1, "after the recovery").await;
        let time = &cluster.append_lines(1, "selected").await[0]["recorded_at"];
        let export = format!("export --timeout 2s --since {}", time.as_str().unwrap());
        let exit_code = cluster.invoke_as_auditor(&export).run().await.exit_code;
        assert!(matches!(exit_code, Some(0 | 3)), "{exit_code:?}");
        exit_code == Some(0)
    })
    .await;
}

/// Every disk is wiped before any node has fetched the history, which the runbooks forbid.
#[tokio::test]
async fn a_backup_that_lacks_only_empty_blocks_completes_the_history() {
    expect_failure(async {
        let mut cluster = TestCluster::start(4).await;
        let restart_node = async |cluster: &mut TestCluster, node_id, rate: u64| {
            let settings =
                format!("[join]\nmin_lag_entries = 1\nhistory_bytes_per_second = {rate}");
            fs::write(cluster.get_directory().get_settings_file(node_id), settings).unwrap();
            cluster.start_node(node_id).unwrap();
            cluster.wait_until_active(TIMEOUT).await.unwrap();
        };
        for _ in 0..12 {
            cluster.append_lines(0, &("x".repeat(10_000) + "\n").repeat(100)).await;
        }
        cluster
            .invoke_as_auditor("read --node 0 --count 0 --min-size 1200 --timeout 60s")
            .read_json()
            .await;
        cluster.stop_nodes(&[NodeId(0)]).await.unwrap();
        let backup = cluster.back_up_state(NodeId(0), &[StatePart::Data]).unwrap();
        for node_id in cluster.list_nodes() {
            if node_id != NodeId(0) {
                cluster.kill_nodes(&[node_id]).unwrap();
            }
            cluster.wipe_state(node_id, &[StatePart::Data]).unwrap();
            restart_node(&mut cluster, node_id, 1).await;
        }
        // The restored node can join only from a longer ledger.
        cluster.append_lines(0, "later").await;
        cluster.kill_nodes(&[NodeId(0)]).unwrap();
        cluster.roll_back_state(&backup).unwrap();
        restart_node(&mut cluster, NodeId(0), 100_000_000).await;
        cluster.kill_nodes(&[NodeId(1)]).unwrap();
        restart_node(&mut cluster, NodeId(1), 100_000_000).await;
        wait_until("node 1 has every entry", async || {
            cluster.read_metric(NodeId(1), "nuvale_history_missing_entries").await == 0.0
        })
        .await;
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
