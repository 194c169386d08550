//! What a standby node needs before its promotion, and what its start leaves in the ledger.

use std::time::{Duration, Instant};

use nuvale_api::files::read_json_file;
use nuvale_client::{ClientOptions, Error};
use nuvale_testkit::local_cluster::ClusterSpecification;
use nuvale_types::{FormatVersion, NodeId};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::support::{TIMEOUT, TestCluster};

#[tokio::test]
async fn restored_standby_nodes_replace_more_voters_than_may_fail() {
    let mut cluster = TestCluster::start(4).await;
    let edits = cluster.generate_nodes(&[4, 5]).await;
    cluster.change_configuration(&edits).await;
    for node_id in [4, 5].map(NodeId) {
        cluster.start_restored_node(node_id).unwrap();
    }
    cluster.change_configuration("--replace 2=4 --replace 3=5").await;
    let receipts = cluster.append_lines(0, "needs the vote of a restored node").await;
    cluster.verify_from_genesis(&receipts).await;
}

#[tokio::test]
async fn a_standby_node_with_a_hung_enclave_is_not_promoted() {
    let (mut cluster, standby_id) = (TestCluster::start(4).await, NodeId(4));
    cluster.start_standby_nodes(&[standby_id.0]).await;
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    let enclave = Pid::from_raw(cluster.find_enclave_pid(standby_id).unwrap()).unwrap();
    cluster.prepare_change("--replace 3=4").await;
    kill_process(enclave, Signal::STOP).unwrap();
    let submit = || cluster.invoke_as_operator("configuration submit --timeout 3s change.json");
    submit().expect_error(1, "standby node 4 could not vote").await;
    cluster.wait_for_cause(standby_id, Some("the enclave has not answered")).await;
    submit().expect_error(1, "standby node 4 could not vote").await;
    kill_process(enclave, Signal::CONT).unwrap();
    cluster.run_as_operator("configuration submit --timeout 60s change.json").await;
}

#[tokio::test]
async fn the_sdk_promotes_no_stopped_standby_nodes() {
    let mut cluster = TestCluster::start(4).await;
    let edits = cluster.generate_nodes(&[4, 5]).await;
    cluster.change_configuration(&edits).await;
    cluster.prepare_change("--replace 2=4 --replace 3=5").await;
    let proposal: Value = read_json_file(&cluster.resolve_path("change.json")).unwrap();
    let record =
        json!({ "change": proposal["action"]["change"], "signatures": proposal["signatures"] });
    let (record, key_file) =
        (serde_json::from_value(record).unwrap(), cluster.resolve_path("operators/0.key"));
    let [first_client, second_client] = [Duration::from_secs(5), TIMEOUT].map(|timeout| {
        cluster.create_client(&key_file, ClientOptions { timeout, ..Default::default() }).unwrap()
    });
    let result = first_client.change_configuration(&record).await;
    assert!(matches!(result, Err(Error::UnsafeChange(_))), "{result:?}");

    [4, 5].into_iter().for_each(|node_id| cluster.start_node(NodeId(node_id)).unwrap());
    for _ in 0..2 {
        second_client.change_configuration(&record).await.unwrap();
    }
    cluster.append_lines(0, "needs the vote of a promoted node").await;
}

/// A standby node of an earlier release restarts after a change that it has missed.
#[tokio::test]
async fn an_activation_exempts_a_silent_standby_node_only_after_the_timeout() {
    let specification = ClusterSpecification {
        node_count: 4,
        member_count: 1,
        test_ledger: true,
        format_version: FormatVersion::V1,
        ..Default::default()
    };
    let mut cluster = TestCluster::create_from(specification).await;
    cluster.start_and_wait().await;
    let edits = cluster.generate_nodes(&[4]).await;
    cluster.change_configuration(&edits).await;
    cluster.prepare_change("--format-version 2").await;
    let start = Instant::now();
    cluster.run_as_operator("configuration submit --timeout 20s change.json").await;
    assert!(start.elapsed() >= Duration::from_secs(20));
}
