//! Known issues of disaster recovery and of restores.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use nuvale_storage::StorageOptions;
use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::{Committee, NodeId};

use super::expect_failure;
use crate::reconfiguration::disaster::{format_export, install_plan};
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
