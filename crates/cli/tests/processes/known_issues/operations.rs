//! Known issues of disaster recovery.

use std::fs;

use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::NodeId;

use super::expect_failure;
use crate::reconfiguration::disaster::{format_export, install_plan};
use crate::support::TestCluster;

#[tokio::test]
async fn later_entries_can_be_selected_by_time_after_a_recovery_that_lost_history() {
    expect_failure(async {
        let mut cluster = TestCluster::start(4).await;
        cluster.append_lines(0, &("x".repeat(10_000) + "\n").repeat(1500)).await;
        let survivor_ids = [0, 1].map(NodeId);
        for node_id in survivor_ids {
            cluster.kill_nodes(&[node_id]).unwrap();
            cluster.wipe_state(node_id, &[StatePart::Data]).unwrap();
            let settings = "[join]\nmin_lag_entries = 100\nhistory_bytes_per_second = 1";
            fs::write(cluster.get_directory().get_settings_file(node_id), settings).unwrap();
            cluster.start_and_wait().await;
        }
        cluster.kill_all_nodes();
        for node_id in survivor_ids {
            cluster.run_as_operator(&format_export(node_id)).await;
        }
        let edits = cluster.generate_nodes(&[4, 5]).await
            + " --replace 2=4 --replace 3=5 --accept-lost-history";
        install_plan(&cluster, &survivor_ids.map(|id| format!("{id}.report")), &edits).await;
        cluster.start_and_wait().await;
        cluster.append_lines(1, "after the recovery").await;
        let time = &cluster.append_lines(1, "selected").await[0]["recorded_at"];
        let export = format!("export --timeout 2s --since {}", time.as_str().unwrap());
        let exit_code = cluster.invoke_as_auditor(&export).run().await.exit_code;
        assert!(matches!(exit_code, Some(0 | 3)), "{exit_code:?}");
        exit_code == Some(0)
    })
    .await;
}
