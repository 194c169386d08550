//! Follows `docs/operate/upgrade.md`, on clusters that earlier releases wrote.

mod counter_files;
mod format_2_release;
mod previous_release;
mod stored_data;
mod stored_version_3;

use std::fs;
use std::net::UdpSocket;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use nuvale_api::files::read_cluster_file;
use nuvale_testkit::local_cluster::{StatePart, copy_directory};
use nuvale_types::{FormatVersion, NodeId};
use serde_json::Value;
use tempfile::TempDir;

use crate::support::{TIMEOUT, TestCluster};

/// The cluster of release 0.1.0.
const FIRST_FIXTURE: &str = "version-1-cluster";
const CONFIGURATION_RECORD_COUNT: usize = 2;
/// It missed that fixture's last blocks.
const LAGGING_ID: NodeId = NodeId(2);
const PORT_LOCK_INTERVAL: Duration = Duration::from_millis(100);

/// Copies or unpacks `name` in `tests/fixtures`. The cluster must be dropped before the guard.
async fn open_fixture(name: &str) -> (impl Sized + use<>, TestCluster) {
    let (source, directory) = (Path::new("tests/fixtures").join(name), TempDir::new().unwrap());
    if source.is_dir() {
        copy_directory(&source, directory.path()).unwrap();
    } else {
        let mut tar = Command::new("tar");
        assert!(
            tar.arg("-xf").arg(source).arg("-C").arg(directory.path()).status().unwrap().success()
        );
    }
    // The genesis fixes the ports, so a UDP socket on the first one admits one copy at a time. Its holder
    // may be waiting for a cluster permit, so the wait has no timeout.
    let genesis = read_cluster_file(directory.path().join("cluster.toml")).unwrap();
    let port_lock = loop {
        match UdpSocket::bind(&genesis.nodes[0].peer_address) {
            Err(error) if error.kind() == std::io::ErrorKind::AddrInUse => {
                tokio::time::sleep(PORT_LOCK_INTERVAL).await
            }
            result => break result.unwrap(),
        }
    };
    let cluster = TestCluster::open(directory.path()).await;
    ((directory, port_lock), cluster)
}

fn read_lines(cluster: &TestCluster, name: &str) -> Vec<Value> {
    let text = fs::read_to_string(cluster.resolve_path(name)).unwrap();
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

async fn activate_latest_version(cluster: &TestCluster) {
    let get_version = async || {
        cluster.invoke_as_operator("status --json").run().await.parse_lines()[0]["format_version"]
            .clone()
    };
    if get_version().await != FormatVersion::LATEST.0 {
        cluster.change_configuration(&format!("--format-version {}", FormatVersion::LATEST)).await;
    }
    assert_eq!(get_version().await, FormatVersion::LATEST.0);
}

/// Expects each node to serve the fixture's entries and evidence, and the entries of `new_receipts`.
async fn check_ledger(cluster: &TestCluster, new_receipts: &[Value]) {
    let receipts = [&read_lines(cluster, "receipts.jsonl"), new_receipts].concat();
    let size = receipts.len() + CONFIGURATION_RECORD_COUNT;
    cluster.verify_lines(&receipts).await;
    for node_id in cluster.list_nodes() {
        let run = |command: &str| {
            cluster
                .invoke_as_auditor(&format!("{command} --node {node_id} --timeout 60s"))
                .read_json()
        };
        let lines = run(&format!("read --min-size {size}")).await;
        for receipt in &receipts {
            let line = &lines[receipt["position"].as_u64().unwrap() as usize];
            assert_eq!(line["payload_base64"], receipt["payload_base64"], "node {node_id}");
        }
        assert_eq!(run("audit --json").await[0]["entry_count"], size, "node {node_id}");
        let [actual, expected] = [run("evidence").await, read_lines(cluster, "evidence.jsonl")]
            .map(|lines| {
                Vec::from_iter(
                    lines.iter().map(|line| ["node_id", "kind"].map(|field| line[field].clone())),
                )
            });
        assert_eq!(actual, expected, "node {node_id}");
    }
    let first_receipt =
        cluster.invoke_as_member(3, "receipt --stream 0 --sequence 0").read_json().await;
    cluster.verify_lines(&first_receipt).await;
}

#[tokio::test]
async fn a_cluster_with_evidence_and_three_epochs_continues() {
    let (_guard, mut cluster) = open_fixture(FIRST_FIXTURE).await;
    cluster.start_all_nodes().unwrap();
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    let receipts = cluster.append_lines(3, "continues the stream and the saved checkpoint").await;
    check_ledger(&cluster, &receipts).await;
    let revoked = cluster.invoke_as_member(4, "append --timeout 1s --lines -").with_input("entry");
    assert_ne!(revoked.run().await.exit_code, Some(0));

    activate_latest_version(&cluster).await;
    let receipts = [read_lines(&cluster, "receipts.jsonl"), cluster.append_lines(3, "last").await];
    cluster.verify_from_genesis(&receipts.concat()).await;
    cluster.audit_running_nodes("--receipts verified.jsonl").await;
}

#[tokio::test]
async fn a_counter_without_an_owner_is_refused_if_the_log_lacks_its_vote() {
    let (_guard, mut cluster) = open_fixture(FIRST_FIXTURE).await;
    let [own, other] =
        [LAGGING_ID, NodeId(1)].map(|id| cluster.get_state_path(id, StatePart::Counter));
    copy_directory(&other, &own).unwrap();
    // The first attempt must not make the counter this node's.
    for _ in 0..2 {
        let node = cluster.invoke_in_directory(&format!("node --node {LAGGING_ID}"));
        node.expect_error(2, "enclave/counter has voted up to epoch 2, view").await;
    }
    cluster.start_restored_node(LAGGING_ID).unwrap();
    cluster.start_and_wait().await;
    check_ledger(&cluster, &[]).await;

    cluster.kill_nodes(&[LAGGING_ID]).unwrap();
    copy_directory(&other, &own).unwrap();
    let node = cluster.invoke_in_directory(&format!("node --node {LAGGING_ID}"));
    node.expect_error(2, &cluster.get_genesis().nodes[1].enclave_key.to_string()).await;
}
