//! Follows "Upgrade" in `docs/runbooks.md`, on a cluster that version 0.1.0 wrote.

mod counter_files;

use std::fs;
use std::net::UdpSocket;
use std::path::{Path, PathBuf};

use nuvale_testkit::local_cluster::{StatePart, copy_directory};
use nuvale_types::NodeId;
use serde_json::Value;
use tempfile::TempDir;
use tokio::sync::Mutex;

use crate::support::{EXECUTABLE, Invocation, Load, TIMEOUT, TestCluster, wait_until};

const FIXTURE_DIRECTORY: &str = "tests/fixtures/version-1-cluster";
/// The genesis fixes the ports, so a UDP socket on the first one admits one copy at a time.
const PORT_LOCK_ADDRESS: &str = "127.0.0.1:9400";
const CONFIGURATION_RECORD_COUNT: usize = 2;
/// It missed the fixture's last blocks.
const LAGGING_ID: NodeId = NodeId(2);

/// The cluster must be dropped before the guard.
async fn open_fixture() -> (impl Sized, TestCluster) {
    // The tests of this process queue without a timeout, so only another process can exhaust one.
    static FIXTURE_LOCK: Mutex<()> = Mutex::const_new(());
    let fixture_guard = FIXTURE_LOCK.lock().await;
    let mut port_lock = None;
    let try_lock = async || {
        port_lock = UdpSocket::bind(PORT_LOCK_ADDRESS).ok();
        port_lock.is_some()
    };
    // The permit comes first, or the lock's holder could wait for one until the others time out.
    let directory = TempDir::new().unwrap();
    copy_directory(Path::new(FIXTURE_DIRECTORY), directory.path()).unwrap();
    let cluster = TestCluster::open(directory.path()).await;
    wait_until("the fixture's ports are free", try_lock).await;
    ((directory, port_lock, fixture_guard), cluster)
}

fn read_fixture_lines(name: &str) -> Vec<Value> {
    let text = fs::read_to_string(Path::new(FIXTURE_DIRECTORY).join(name)).unwrap();
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Expects each node to serve the fixture's entries and evidence, and the entries of `new_receipts`.
async fn check_ledger(cluster: &TestCluster, new_receipts: &[Value]) {
    let receipts = [&read_fixture_lines("receipts.jsonl"), new_receipts].concat();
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
        let [actual, expected] =
            [run("evidence").await, read_fixture_lines("evidence.jsonl")].map(|lines| {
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

/// Returns the executable and its version.
async fn find_previous_release() -> (PathBuf, String) {
    let executable = PathBuf::from(std::env::var_os("NUVALE_PREVIOUS_RELEASE").unwrap());
    let output = Invocation::from_executable(&executable, "--version").run().await.stdout;
    (executable, output.split_whitespace().nth(1).unwrap().to_owned())
}

async fn list_versions(cluster: &TestCluster) -> Vec<String> {
    let reports = cluster.get_operator_client().get_status().await;
    reports.into_iter().filter_map(|report| Some(report.status.ok()?.version)).collect()
}

#[tokio::test]
async fn a_cluster_with_evidence_and_three_epochs_continues() {
    let (_guard, mut cluster) = open_fixture().await;
    cluster.start_all_nodes().unwrap();
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    let receipts = cluster.append_lines(3, "continues the stream and the saved checkpoint").await;
    check_ledger(&cluster, &receipts).await;
    let revoked = cluster.invoke_as_member(4, "append --timeout 1s --lines -").with_input("entry");
    assert_ne!(revoked.run().await.exit_code, Some(0));
}

#[tokio::test]
async fn a_counter_without_an_owner_is_refused_if_the_log_lacks_its_vote() {
    let (_guard, mut cluster) = open_fixture().await;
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

#[tokio::test]
#[ignore = "needs an earlier release in NUVALE_PREVIOUS_RELEASE, as .ci/upgrade builds it"]
async fn clients_of_the_previous_release_append_through_an_upgrade() {
    let (previous, previous_version) = find_previous_release().await;
    let previous_version = previous_version.as_str();
    let (_guard, mut cluster) = open_fixture().await;
    (cluster.executable, cluster.client_executable) = (previous.clone(), previous);
    cluster.start_and_wait().await;
    let load = Load::start(&cluster).await;

    cluster.executable = EXECUTABLE.into();
    let mut expected_versions = [previous_version; 4];
    for node_id in cluster.list_nodes() {
        cluster.stop_nodes(&[node_id]).await.unwrap();
        cluster.start_node(node_id).unwrap();
        expected_versions[usize::from(node_id.0)] = env!("CARGO_PKG_VERSION");
        let has_versions = async || list_versions(&cluster).await == expected_versions;
        wait_until("the status has each node's version", has_versions).await;
        if ["0.1.0", "0.2.0"].contains(&previous_version) {
            cluster.wait_for_log(NodeId(0), "it has peer protocol").await;
        }
    }
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    let receipts = load.finish().await;
    check_ledger(&cluster, &receipts).await;
    cluster.invoke_as_member(0, "status --json").read_json().await;
    cluster.client_executable = EXECUTABLE.into();
    check_ledger(&cluster, &receipts).await;
}
