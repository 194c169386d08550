//! The nodes and clients of the last release with format version 2, which `.ci/upgrade` builds.

mod activation;

use std::path::PathBuf;

use nuvale_testkit::local_cluster::ClusterSpecification;
use nuvale_types::{FormatVersion, NodeId};
use serde_json::Value;
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::support::{EXECUTABLE, Load, TIMEOUT, TestCluster, get_numbers};

/// Their lookup exceeds the longest framed request.
const PAYMENT_COUNT: usize = 300;
const PAYER_ID: u32 = 3;
const RECIPIENT_ID: u32 = 4;

fn list_executables() -> [PathBuf; 2] {
    [std::env::var_os("NUVALE_FORMAT_2_RELEASE").unwrap().into(), EXECUTABLE.into()]
}

/// Repeats the payments of `key` if an earlier call has committed them.
async fn append_payments(cluster: &TestCluster, key: &str) -> Vec<u64> {
    let arguments =
        format!("append --timeout 60s --to {RECIPIENT_ID} --idempotency-key {key} --lines -");
    let input = String::from_iter((0..PAYMENT_COUNT).map(|index| format!("payment {index}\n")));
    let append = cluster.invoke_as_member(PAYER_ID, &arguments).with_input(input);
    let positions = get_numbers(&append.read_json().await, "position");
    assert_eq!(positions.len(), PAYMENT_COUNT);
    positions
}

/// Expects the clients of both releases to find every earlier key, and to append a new one once.
async fn check_keys(cluster: &mut TestCluster, positions_by_key: &mut Vec<(String, Vec<u64>)>) {
    for executable in list_executables() {
        cluster.client_executable = executable;
        let key = format!("file-{}", positions_by_key.len());
        let positions = append_payments(cluster, &key).await;
        positions_by_key.push((key, positions));
        for (key, expected) in positions_by_key.iter().rev().take(3) {
            assert_eq!(append_payments(cluster, key).await, *expected, "{key}");
        }
    }
}

async fn upgrade_node_by_node(node_count: u16) {
    let specification = ClusterSpecification {
        node_count,
        member_count: 5,
        format_version: FormatVersion::V2,
        ..Default::default()
    };
    let mut cluster = TestCluster::create_from(specification).await;
    [cluster.executable, cluster.client_executable] = list_executables();
    cluster.start_and_wait().await;
    let load = Load::start(&cluster).await;
    let mut follower =
        cluster.invoke_as_member(RECIPIENT_ID, "inbox --follow --timeout 80s").spawn();
    let mut inbox = BufReader::new(follower.stdout.take().unwrap()).lines();
    let mut positions_by_key = Vec::new();
    check_keys(&mut cluster, &mut positions_by_key).await;

    cluster.executable = EXECUTABLE.into();
    let node_ids = cluster.list_nodes();
    for node_ids in node_ids.chunks((usize::from(node_count) - 1) / 3) {
        cluster.stop_nodes(node_ids).await.unwrap();
        node_ids.iter().for_each(|node_id: &NodeId| cluster.start_node(*node_id).unwrap());
        cluster.wait_until_ready(TIMEOUT).await.unwrap();
        load.wait_for_progress().await;
        check_keys(&mut cluster, &mut positions_by_key).await;
    }
    let (first_key, first_positions) = &positions_by_key[0];
    assert_eq!(append_payments(&cluster, first_key).await, *first_positions);

    let mut expected = Vec::from_iter(positions_by_key.into_iter().flat_map(|(_, it)| it));
    expected.sort_unstable();
    let mut followed = Vec::new();
    while followed.last() < expected.last() {
        let line = tokio::time::timeout(TIMEOUT, inbox.next_line()).await.unwrap().unwrap();
        let line: Value = serde_json::from_str(&line.expect("the follower has exited")).unwrap();
        followed.extend(line["position"].as_u64());
    }
    assert_eq!(followed, expected);
    let receipts = load.finish().await;
    for executable in list_executables() {
        cluster.client_executable = executable;
        cluster.verify_from_genesis(&receipts).await;
        let report = cluster.audit_running_nodes("--receipts verified.jsonl").await;
        assert_eq!(report["entry_count"], receipts.len() + expected.len());
    }
}

#[tokio::test]
#[ignore = "needs NUVALE_FORMAT_2_RELEASE, as .ci/upgrade builds it"]
async fn keys_and_inboxes_stay_exact_through_an_upgrade_node_by_node() {
    upgrade_node_by_node(4).await;
}

/// Above 12 nodes, the releases must also agree on roles.
#[tokio::test]
#[ignore = "needs NUVALE_FORMAT_2_RELEASE, as .ci/upgrade builds it"]
async fn keys_and_inboxes_stay_exact_through_an_upgrade_of_13_nodes() {
    upgrade_node_by_node(13).await;
}
