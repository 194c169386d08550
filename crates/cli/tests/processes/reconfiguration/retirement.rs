//! Changes that retire the keys of nodes, or of the operator who submits them.

use std::fs;

use nuvale_client::{Client, ClientOptions, Cluster, Error};
use nuvale_types::fixtures::derive_member_key;
use nuvale_types::{ConfigurationRecord, MemberId, NodeId};
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::support::{TIMEOUT, TestCluster, get_numbers, wait_until};

pub fn read_record(cluster: &TestCluster) -> ConfigurationRecord {
    let text = fs::read_to_string(cluster.resolve_path("change.json")).unwrap();
    let proposal: Value = serde_json::from_str(&text).unwrap();
    let record =
        json!({"change": proposal["action"]["change"], "signatures": proposal["signatures"]});
    serde_json::from_value(record).unwrap()
}

/// All new voters are down from the checks of the change until all old voters have stopped.
async fn restart_during_migration(is_proof_saved: bool) {
    let mut cluster = TestCluster::start(4).await;
    let (old_ids, new_ids) = ([0, 1, 2, 3].map(NodeId), [4, 5, 6, 7].map(NodeId));
    cluster.start_standby_nodes(&new_ids.map(|node_id| node_id.0)).await;
    cluster.wait_until_active(TIMEOUT).await.unwrap();
    cluster.prepare_change("--replace 0=4 --replace 1=5 --replace 2=6 --replace 3=7").await;
    cluster.kill_nodes(&new_ids).unwrap();
    let mut receipts = cluster.append_lines(0, "only on the old voters").await;
    let epoch_file = cluster.resolve_path("cluster.epochs.json");
    let old_proofs = fs::read(&epoch_file).unwrap();
    let record = read_record(&cluster);
    cluster.get_operator_client().change_configuration_unchecked(&record).await.unwrap();
    let submit = cluster.invoke_as_operator("configuration submit --timeout 2s change.json");
    submit.expect_error(3, "keep the removed nodes running").await;

    cluster.stop_nodes(&old_ids).await.unwrap();
    if !is_proof_saved {
        fs::write(&epoch_file, old_proofs).unwrap();
    }
    new_ids.into_iter().chain(old_ids).for_each(|node_id| cluster.start_node(node_id).unwrap());
    for node_id in new_ids {
        cluster.wait_for_log(node_id, "entered epoch epoch=2").await;
    }
    cluster.run_as_operator("configuration submit --timeout 60s change.json").await;
    cluster.kill_nodes(&old_ids).unwrap();
    receipts.extend(cluster.append_lines(0, "after the migration").await);
    assert_eq!(get_numbers(&receipts, "position"), [1, 3]);
    cluster.verify_from_genesis(&receipts).await;
    let audit = "audit --timeout 60s --key auditor.key --receipts verified.jsonl";
    cluster.run_as_operator(audit).await;

    cluster.change_configuration("--revoke member:3").await;
    let node = cluster.invoke_in_directory("node --node 0");
    node.expect_error(2, "The key was retired after epoch 1").await;
}

#[tokio::test]
async fn removed_nodes_restart_and_serve_the_end_of_their_epoch() {
    restart_during_migration(false).await;
}

#[tokio::test]
async fn nodes_with_the_epoch_proof_fetch_its_blocks_from_removed_nodes() {
    restart_during_migration(true).await;
}

#[tokio::test]
async fn removed_nodes_do_not_refuse_a_key_that_a_later_epoch_may_list() {
    let mut cluster = TestCluster::start(4).await;
    cluster.start_standby_nodes(&[4, 5, 6]).await;
    cluster.wait_until_active(TIMEOUT).await.unwrap();
    cluster.change_configuration("--replace 0=4 --replace 1=5 --replace 2=6").await;
    cluster.kill_nodes(&[NodeId(3)]).unwrap();
    let genesis_file = cluster.resolve_path("genesis.toml");
    fs::copy(cluster.resolve_path("cluster.toml"), &genesis_file).unwrap();
    let options =
        ClientOptions { timeout: std::time::Duration::from_secs(3), ..Default::default() };
    let client =
        Client::new(Cluster::open(genesis_file).unwrap(), derive_member_key(MemberId(9)), options);
    wait_until("the removed nodes give no refusal", async || {
        matches!(client.get_role().await, Err(Error::Timeout { .. }))
    })
    .await;
}

#[tokio::test]
async fn a_change_that_retires_the_submitters_key_is_not_reported_as_refused() {
    let cluster = TestCluster::start(4).await;
    cluster.generate_part("next.toml", "operator --id 0 --key next.key").await;
    cluster.prepare_change("--rekey next.toml").await;
    let submit = "configuration submit --timeout 60s change.json";
    for _ in 0..2 {
        cluster.invoke_as_operator(submit).expect_error(3, "an operator key of that epoch").await;
    }
    let output = cluster.run_as_operator(&format!("{submit} --key operators/1.key")).await;
    assert!(output.contains("epoch 1 started"), "{output}");
}

#[tokio::test]
async fn a_node_with_only_its_enclave_key_retired_is_removed() {
    let (mut cluster, node_id) = (TestCluster::start(4).await, NodeId(3));
    let part = cluster.run_as_operator("keygen rotate --cluster-dir . --node 3").await;
    let next_line = part.lines().find(|line| line.starts_with("host_key")).unwrap();
    let current_line = format!("host_key = \"{}\"", cluster.get_genesis().nodes[3].host_key);
    fs::write(cluster.resolve_path("next.toml"), part.replace(next_line, &current_line)).unwrap();
    cluster.change_configuration("--rekey next.toml").await;
    for is_restarted in [false, true] {
        if is_restarted {
            cluster.stop_nodes(&[node_id]).await.unwrap();
            cluster.start_node(node_id).unwrap();
        }
        wait_until("node 3 reports its retired key", async || {
            let page = fetch_readiness(&cluster, node_id).await;
            page.is_ok_and(|page| page.contains("epoch 1 does not list this node's keys"))
        })
        .await;
        cluster.append_lines(0, "without node 3").await;
    }
}

async fn fetch_readiness(cluster: &TestCluster, node_id: NodeId) -> std::io::Result<String> {
    let mut stream = TcpStream::connect(cluster.get_monitor_address(node_id)).await?;
    stream.write_all(b"GET /readyz HTTP/1.0\r\nHost: localhost\r\n\r\n").await?;
    let mut response = String::new();
    stream.read_to_string(&mut response).await?;
    Ok(response)
}
