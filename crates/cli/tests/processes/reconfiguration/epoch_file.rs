//! Receipts keep their size, because the epoch proofs are in a file that clients keep current.

use std::fs;

use nuvale_client::{Client, ClientOptions, Cluster, StreamOptions, read_key_file};
use nuvale_types::{NodeId, Position, StreamId};
use serde_json::{Value, json};

use crate::support::{TIMEOUT, TestCluster};

/// Returns a cluster in epoch 2 whose epoch file is missing.
async fn start_in_later_epoch() -> TestCluster {
    let cluster = TestCluster::start(4).await;
    cluster.change_configuration("--revoke member:3").await;
    cluster.change_configuration("--revoke member:2").await;
    fs::remove_file(cluster.resolve_path("cluster.epochs.json")).unwrap();
    cluster
}

#[tokio::test]
async fn a_command_saves_the_epochs_that_its_receipts_need() {
    let cluster = start_in_later_epoch().await;
    let appended = cluster.append_lines(0, "instruction").await;
    let listed = cluster.invoke_as_member(0, "list --timeout 60s").read_json().await;
    for receipt in appended.into_iter().chain(listed) {
        assert_eq!(receipt.get("epoch_proofs"), None);
        let without_file = cluster.invoke_from_genesis("verify -").with_input(receipt.to_string());
        without_file.expect_error(1, "`nuvale epochs`").await;
        cluster.verify_lines(&[receipt]).await;
    }
    let fetch = cluster.invoke_as_member(0, "receipt --timeout 60s --sequence 0");
    let self_contained = fetch.run().await.stdout;
    let verify = cluster.invoke_from_genesis("verify -").with_input(self_contained);
    verify.run().await.expect_exit_code(0);
    cluster.invoke_as_auditor("verify --epochs missing -").expect_error(2, "missing").await;
}

#[tokio::test]
async fn the_sdk_saves_an_epoch_before_it_returns_a_receipt_of_it() {
    let cluster = start_in_later_epoch().await;
    let open_cluster = || Cluster::open(cluster.resolve_path("cluster.toml")).unwrap();
    let key = read_key_file(cluster.resolve_path("members/0.key")).unwrap();
    let client = Client::new(open_cluster(), key, ClientOptions::default());
    let writer = client.open_stream(StreamId(0), StreamOptions::default()).await.unwrap();
    let receipt = writer.append("instruction".into()).await.unwrap().build_receipt();
    receipt.verify(&open_cluster().get_epochs()).unwrap();
}

#[tokio::test]
async fn the_epochs_of_a_version_1_checkpoint_file_move_to_the_epoch_files() {
    let mut cluster = start_in_later_epoch().await;
    let proofs =
        cluster.invoke_from_genesis("epochs --key auditor.key").read_json().await.remove(0);
    let header = &proofs[0]["certificate"]["header"];
    let (ledger_id, checkpoint) = (header["ledger_id"].as_str().unwrap(), &header["checkpoint"]);
    let content =
        json!({ledger_id: {"checkpoint": checkpoint, "epoch": 2, "epoch_proofs": proofs}});
    let path = cluster.resolve_path("members/0.key.checkpoint");
    fs::write(&path, content.to_string()).unwrap();

    let receipts = cluster.append_lines(0, "instruction").await;
    let stored: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    assert_eq!(stored[ledger_id]["epoch_proofs"], json!([]));
    cluster.verify_lines(&receipts).await;

    // No node is needed to restore the cluster's file from the one beside the checkpoint file.
    cluster.kill_all_nodes();
    fs::remove_file(cluster.resolve_path("cluster.epochs.json")).unwrap();
    cluster.invoke_as_member(0, "read --timeout 10ms").run().await.expect_exit_code(3);
    cluster.verify_lines(&receipts).await;
}

#[tokio::test]
async fn idle_clients_follow_the_epoch_file_once_no_node_has_a_known_key() {
    let mut cluster = TestCluster::start(4).await;
    let create_client = |pinned_node| {
        let key = read_key_file(cluster.resolve_path("members/0.key")).unwrap();
        let options = ClientOptions { pinned_node, timeout: TIMEOUT, ..Default::default() };
        Client::new(Cluster::open(cluster.resolve_path("cluster.toml")).unwrap(), key, options)
    };
    let [appender, reader, monitor, pinned] =
        [None, None, None, Some(NodeId(3))].map(create_client);
    let writer = appender.open_stream(StreamId(0), StreamOptions::default()).await.unwrap();
    writer.append("before".into()).await.unwrap();

    cluster.start_standby_nodes(&[4, 5]).await;
    cluster.change_configuration("--replace 0=4 --replace 1=5").await;
    cluster.wait_until_active(TIMEOUT).await.unwrap();
    cluster.kill_nodes(&[0, 1].map(NodeId)).unwrap();
    for node_id in [2, 3].map(NodeId) {
        cluster.rotate_keys(node_id).await;
        cluster.restart_with_next_keys(node_id).await;
    }

    assert_eq!(writer.append("after".into()).await.unwrap().sequence, 1);
    for client in [reader, pinned] {
        assert_eq!(client.read(Position(0), 1, 1).await.unwrap().leaves.len(), 1);
    }
    let node_ids: Vec<_> = monitor.get_status().await.iter().map(|it| it.node_id.0).collect();
    assert_eq!(node_ids, [2, 3, 4, 5]);
}

#[tokio::test]
async fn the_epoch_file_is_readable_by_all_users_whatever_the_umask() {
    use std::os::unix::fs::PermissionsExt;

    let cluster = TestCluster::start(4).await;
    cluster.change_configuration("--revoke member:3").await;
    let epoch_file = cluster.resolve_path("cluster.epochs.json");
    std::fs::remove_file(&epoch_file).unwrap();
    let script = r#"umask 077; "$0" configuration fetch --cluster . --key operators/0.key"#;
    let mut command = tokio::process::Command::new("sh");
    command.args(["-c", script]).arg(crate::support::EXECUTABLE);
    assert!(command.current_dir(cluster.get_directory().path()).status().await.unwrap().success());
    assert_eq!(epoch_file.metadata().unwrap().permissions().mode() & 0o777, 0o644);
}

#[tokio::test]
async fn a_node_starts_although_its_received_epoch_proofs_are_damaged() {
    let mut cluster = TestCluster::start(4).await;
    cluster.change_configuration("--revoke member:3").await;
    let proofs = fs::read(cluster.resolve_path("cluster.epochs.json")).unwrap();
    for content in [&proofs[..proofs.len() / 2], &[0xff; 64]] {
        cluster.kill_nodes(&[NodeId(0)]).unwrap();
        fs::write(cluster.resolve_path("nodes/0/data/recovery.epochs.json"), content).unwrap();
        cluster.start_and_wait().await;
        let renamed = fs::read(cluster.resolve_path("nodes/0/data/recovery.epochs.damaged"));
        assert_eq!(renamed.unwrap(), content);
    }
}

#[tokio::test]
async fn a_read_error_at_the_start_of_a_node_is_no_usage_error() {
    let cluster = TestCluster::create(4).await;
    // Each read of its first page fails with EIO.
    let settings_file = cluster.get_directory().get_settings_file(NodeId(0));
    fs::remove_file(&settings_file).ok();
    std::os::unix::fs::symlink("/proc/self/mem", settings_file).unwrap();
    let node = cluster.invoke_in_directory("node --node 0");
    node.expect_error(1, "Input/output error").await;
}
