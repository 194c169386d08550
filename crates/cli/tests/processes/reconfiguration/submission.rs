//! What `configuration submit` reports when nodes fail or leave around the commit.

use std::fs;

use nuvale_api::epoch_file::read_epochs;
use nuvale_types::NodeId;

use super::retirement::read_record;
use crate::support::{TIMEOUT, TestCluster, get_numbers};

async fn prepare_replacement() -> TestCluster {
    let mut cluster = TestCluster::start(4).await;
    cluster.start_standby_nodes(&[4]).await;
    cluster.wait_until_active(TIMEOUT).await.unwrap();
    cluster.prepare_change("--replace 2=4").await;
    cluster
}

/// P4: two of the new epoch's four voters are down.
#[tokio::test]
async fn an_epoch_that_lost_its_quorum_after_the_checks_commits_once_a_voter_returns() {
    let mut cluster = prepare_replacement().await;
    cluster.kill_nodes(&[NodeId(3), NodeId(4)]).unwrap();
    let record = read_record(&cluster);
    cluster.get_operator_client().change_configuration_unchecked(&record).await.unwrap();
    // Each attempt ends at its timeout. The first needs a node's answer by then, and the second has the saved epoch.
    for timeout_s in [16, 2] {
        let submit = format!("configuration submit --timeout {timeout_s}s change.json");
        cluster.invoke_as_operator(&submit).expect_error(3, "keep the removed nodes running").await;
        let epochs = read_epochs(cluster.get_directory().get_cluster_file()).unwrap();
        assert_eq!(epochs.current().epoch(), record.change.epoch);
    }
    let append = |cluster: &TestCluster, timeout| {
        let arguments = format!("append --first-sequence 0 --timeout {timeout} --lines -");
        cluster.invoke_as_member(0, &arguments).with_input("entry")
    };
    assert_eq!(append(&cluster, "2s").run().await.expect_exit_code(3).stdout, "");
    cluster.start_node(NodeId(4)).unwrap();
    let receipts = append(&cluster, "60s").read_json().await;
    // C13: node 3, the retired key and one faulty node are a quorum of the previous epoch.
    let submit = cluster.invoke_as_operator("configuration submit --timeout 2s change.json");
    submit.run().await.expect_exit_code(3);
    cluster.start_node(NodeId(3)).unwrap();
    cluster.run_as_operator("configuration submit --timeout 60s change.json").await;
    assert_eq!(get_numbers(&receipts, "position"), [2]);
    cluster.verify_from_genesis(&receipts).await;
}

#[tokio::test]
async fn a_repeated_submission_succeeds_although_the_change_removed_its_pinned_node() {
    let cluster = prepare_replacement().await;
    let epoch_file = cluster.resolve_path("cluster.epochs.json");
    let earlier_epochs = fs::read(&epoch_file).unwrap();
    cluster.run_as_operator("configuration submit --timeout 60s change.json").await;
    fs::write(&epoch_file, earlier_epochs).unwrap();
    let submit = "configuration submit --timeout 60s --key operators/1.key --node 2 change.json";
    cluster.run_as_operator(submit).await;
}
