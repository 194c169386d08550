//! The clusters in `tests/fixtures/releases`, which earlier releases wrote.

use std::collections::BTreeSet;
use std::fs;

use nuvale_client::NodeStatus;
use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::NodeId;
use serde_json::Value;

use super::{activate_latest_version, open_fixture, read_lines};
use crate::reconfiguration::lost_history::{declare_loss, wait_for_status};
use crate::support::{TIMEOUT, TestCluster, wait_until};

const LAGGING_ID: NodeId = NodeId(2);
/// The first position after the signed loss.
const FIRST_KEPT_POSITION: u64 = 200;

async fn check_files_offline(cluster: &TestCluster) {
    cluster.run_as_operator("verify expected/receipts.jsonl expected/evidence.jsonl").await;
    for proposal in ["change.json", "plan.json"] {
        cluster.run_as_operator(&format!("configuration diff {proposal}")).await;
    }
    let archive_url = format!("file://{}", cluster.resolve_path("archive").display());
    for node_id in cluster.list_nodes() {
        let mut audit = format!("audit --data-dir nodes/{node_id}/data");
        if node_id == NodeId(0) {
            audit += &format!(" --archive {archive_url}");
        }
        if node_id != LAGGING_ID {
            audit += " --receipts expected/receipts.jsonl";
        }
        cluster.run_as_operator(&audit).await;
    }
}

/// Expects each node to serve every stored entry with its time, and the stored evidence.
pub async fn check_nodes(cluster: &TestCluster, new_receipts: &[Value]) {
    let receipts = [&read_lines(cluster, "expected/receipts.jsonl"), new_receipts].concat();
    cluster.verify_from_genesis(&receipts).await;
    cluster.audit_running_nodes("--receipts verified.jsonl").await;
    let (rows, evidence) = (
        read_lines(cluster, "expected/export.jsonl"),
        read_lines(cluster, "expected/evidence.jsonl"),
    );
    let list_offenses = |lines: &[Value]| {
        BTreeSet::from_iter(
            lines.iter().map(|line| ["node_id", "kind"].map(|it| line[it].to_string())),
        )
    };
    for node_id in cluster.list_nodes() {
        let run = |command: &str| {
            let arguments = format!("{command} --node {node_id} --timeout 60s");
            cluster.invoke_as_auditor(&arguments).read_json()
        };
        let actual_rows = run("export").await;
        assert_eq!(actual_rows.len(), rows.len() + new_receipts.len(), "node {node_id}");
        for (actual, expected) in actual_rows.iter().zip(&rows) {
            assert_eq!(actual, expected, "node {node_id}");
        }
        let offenses = list_offenses(&run("evidence").await);
        assert_eq!(offenses, list_offenses(&evidence), "node {node_id}");
    }
}

/// The stored entries' times precede the first close record.
async fn check_cutoffs(cluster: &TestCluster) {
    let rows = read_lines(cluster, "expected/export.jsonl");
    for index in [0, rows.len() / 2, rows.len() - 1] {
        let time = rows[index]["recorded_at"].as_str().unwrap();
        let proof = cluster.invoke_as_auditor(&format!("cutoff {time} --timeout 60s")).read_json();
        let size = proof.await[0]["checkpoint"]["size"].as_u64();
        let is_consistent = |row: &Value| {
            (row["position"].as_u64() < size) == (row["recorded_at"].as_str().unwrap() < time)
        };
        assert!(rows.iter().all(is_consistent), "the size at {time} is {size:?}");
    }
}

/// A node repairs or rebuilds what it takes for damage, which would hide an unreadable format.
pub fn assert_no_damage(cluster: &TestCluster) {
    for node_id in cluster.list_nodes() {
        let log = fs::read_to_string(cluster.get_log_file(node_id)).unwrap();
        let is_damage = |line: &&str| line.contains("damage") || line.contains("lost state");
        assert_eq!(log.lines().find(is_damage), None, "node {node_id}");
    }
}

pub async fn open_cluster_fixture(release: &str) -> (impl Sized + use<>, TestCluster) {
    open_archived_fixture(&format!("{release}-cluster")).await
}

/// `name` is a release and a scenario in which node 0 has an archive.
pub async fn open_archived_fixture(name: &str) -> (impl Sized + use<>, TestCluster) {
    let (guard, cluster) = open_fixture(&format!("releases/{name}.tar.xz")).await;
    let settings_file = cluster.get_directory().get_settings_file(NodeId(0));
    let archive_url = format!("file://{}", cluster.resolve_path("archive").display());
    let settings = fs::read_to_string(&settings_file).unwrap().replace("ARCHIVE_URL", &archive_url);
    fs::write(settings_file, settings).unwrap();
    (guard, cluster)
}

async fn check_cluster_fixture(release: &str) {
    check_archived_fixture(&format!("{release}-cluster")).await
}

async fn check_archived_fixture(name: &str) {
    let (_guard, mut cluster) = open_archived_fixture(name).await;
    check_files_offline(&cluster).await;

    cluster.start_all_nodes().unwrap();
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    let mut receipts = cluster.append_lines(3, "continues the stream and the checkpoint").await;
    assert_eq!(receipts[0]["sequence"], 24);
    check_nodes(&cluster, &receipts).await;
    check_cutoffs(&cluster).await;
    cluster.audit_running_nodes("--resume expected/audit.checkpoint").await;
    cluster.run_as_operator("status --verify --timeout 60s").await;
    assert_no_damage(&cluster);

    activate_latest_version(&cluster).await;
    receipts.extend(cluster.append_lines(3, "after the activation").await);
    let node_ids = cluster.list_nodes();
    cluster.stop_nodes(&node_ids).await.unwrap();
    check_files_offline(&cluster).await;
    cluster.start_all_nodes().unwrap();
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    check_nodes(&cluster, &receipts).await;
    check_cutoffs(&cluster).await;
    assert_no_damage(&cluster);
}

/// Member 1 has sent member 2 three payments with keys and references.
async fn check_stored_payments(release: &str) {
    let (_guard, mut cluster) = open_cluster_fixture(release).await;
    cluster.run_as_operator("verify --require-complete expected/statement.jsonl").await;
    let list_payments = |lines: Vec<Value>| {
        let receipts = lines.iter().filter(|line| line["member_id"] == 1);
        Vec::from_iter(
            receipts.map(|line| ["position", "payload_base64"].map(|it| line[it].clone())),
        )
    };
    let expected = list_payments(read_lines(&cluster, "expected/statement.jsonl"));
    assert_eq!(expected.len(), 3);

    cluster.start_all_nodes().unwrap();
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    for node_id in cluster.list_nodes() {
        let read_payments = async |command: &str| {
            let arguments = format!("{command} --node {node_id} --timeout 60s");
            list_payments(cluster.invoke_as_member(2, &arguments).read_json().await)
        };
        assert_eq!(read_payments("inbox").await, expected, "node {node_id}");
        let found = read_payments("find invoice-1").await;
        assert_eq!(found, expected[1..2], "node {node_id}");
    }
}

async fn check_loss_fixture(release: &str) {
    let (_guard, mut cluster) = open_fixture(&format!("releases/{release}-loss.tar.xz")).await;
    let mut receipts = read_lines(&cluster, "expected/receipts.jsonl");
    cluster.start_and_wait().await;
    receipts.extend(cluster.append_lines(0, "after the upgrade").await);
    activate_latest_version(&cluster).await;
    receipts.extend(cluster.append_lines(0, "after the activation").await);
    cluster.verify_lines(&receipts).await;
    let count = receipts.last().unwrap()["position"].as_u64().unwrap() + 1 - FIRST_KEPT_POSITION;
    for node_id in cluster.list_nodes() {
        let invoke_read = |from: u64, count: u64| {
            let range = format!("--from {from} --count {count} --min-size {}", from + count);
            cluster.invoke_as_auditor(&format!("read {range} --node {node_id} --timeout 2s"))
        };
        let mut lines = Vec::new();
        wait_until("the node serves the entries after the loss", async || {
            let outcome = invoke_read(FIRST_KEPT_POSITION, count).run().await;
            lines = outcome.parse_lines();
            outcome.exit_code == Some(0)
        })
        .await;
        for receipt in &receipts {
            let index = receipt["position"].as_u64().unwrap() - FIRST_KEPT_POSITION;
            assert_eq!(lines[index as usize]["payload_base64"], receipt["payload_base64"]);
        }
        assert_ne!(invoke_read(FIRST_KEPT_POSITION - 1, 1).run().await.exit_code, Some(0));
    }
    cluster.wait_until_ready(TIMEOUT).await.unwrap();

    // The old file has no snapshot, so a node with an empty disk needs a declaration.
    let node_ids = cluster.list_nodes();
    declare_loss(&mut cluster, &Vec::from_iter(node_ids.iter().map(|id| id.0))).await;
    cluster.stop_nodes(&node_ids[..1]).await.unwrap();
    cluster.wipe_state(node_ids[0], &[StatePart::Data]).unwrap();
    cluster.start_and_wait().await;
    let is_complete = |it: &NodeStatus| it.missing_entry_count.is_none() && it.lost_entry_count > 0;
    let status = wait_for_status(&cluster, node_ids[0], is_complete).await;
    assert_eq!(status.history_gaps.unwrap().last().unwrap().end, FIRST_KEPT_POSITION);
}

macro_rules! test_fixtures {
    ($($name:ident: $check:ident($release:literal),)*) => {
        $(
            #[tokio::test]
            async fn $name() {
                $check($release).await;
            }
        )*
    };
}

test_fixtures! {
    cluster_of_0_2_0_continues: check_cluster_fixture("0.2.0"),
    cluster_of_0_3_0_continues: check_cluster_fixture("0.3.0"),
    cluster_of_0_4_0_continues: check_cluster_fixture("0.4.0"),
    cluster_of_0_5_0_continues: check_cluster_fixture("0.5.0"),
    cluster_of_0_6_0_continues: check_cluster_fixture("0.6.0"),
    cluster_of_0_7_0_continues: check_cluster_fixture("0.7.0"),
    cluster_of_0_8_0_continues: check_cluster_fixture("0.8.0"),
    cluster_of_0_9_0_continues: check_cluster_fixture("0.9.0"),
    cluster_upgraded_to_0_9_0_continues: check_archived_fixture("0.9.0-upgrade"),
    payments_of_0_8_0_stay_readable: check_stored_payments("0.8.0"),
    payments_of_0_9_0_stay_readable: check_stored_payments("0.9.0"),
    signed_loss_of_0_5_0_stays_accepted: check_loss_fixture("0.5.0"),
    signed_loss_of_0_6_0_stays_accepted: check_loss_fixture("0.6.0"),
    signed_loss_of_0_7_0_stays_accepted: check_loss_fixture("0.7.0"),
    signed_loss_of_0_8_0_stays_accepted: check_loss_fixture("0.8.0"),
    signed_loss_of_0_9_0_stays_accepted: check_loss_fixture("0.9.0"),
}
