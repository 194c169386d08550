//! C7: an ID or key never passes to another party. A node's machine needs no client key.

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;

use nuvale_api::epoch_file::{extend_epoch_file, get_epoch_file, read_epochs};
use nuvale_api::files::{read_json_file, read_key_file};
use nuvale_client::ClientOptions;
use nuvale_recovery::RebuiltChain;
use nuvale_types::{
    ConfigurationChange, ConfigurationRecord, Epoch, Member, MemberId, NodeId, OperatorId,
    OperatorSignature, Receipt, Salt, SigningKey, StreamHead, StreamId, StreamKey, Submission,
    SubmissionHeader,
};
use serde_json::{Value, json};

use super::false_reports::read_report;
use crate::arbitrary_input::submissions::send_submissions;
use crate::support::{TestCluster, get_numbers, wait_until};

fn sign_as_operators(
    cluster: &TestCluster,
    sign: impl Fn(OperatorId, &SigningKey) -> OperatorSignature,
) -> Vec<OperatorSignature> {
    let read_key = |id| read_key_file(cluster.get_directory().get_operator_key_file(id)).unwrap();
    (0..4).map(OperatorId).map(|id| sign(id, &read_key(id))).collect()
}

/// Creates `new.key` and `new.toml` for another bank with the ID of member 3.
async fn generate_new_member(cluster: &TestCluster) -> Member {
    cluster.generate_part("new.toml", "member --id 3 --key new.key").await;
    let key = read_key_file(cluster.resolve_path("new.key")).unwrap().public_key();
    Member::new(MemberId(3), key)
}

#[tokio::test]
async fn commands_and_nodes_refuse_the_id_of_a_revoked_member() {
    let cluster = TestCluster::start(4).await;
    cluster.change_configuration("--revoke member:3").await;
    let member = generate_new_member(&cluster).await;
    let message = "member 3 was removed after epoch 0";
    let propose = "configuration propose --add new.toml --output reuse.json";
    cluster.invoke_as_operator(propose).expect_error(1, message).await;

    // What version 0.1.0 would have proposed.
    let epochs = read_epochs(cluster.resolve_path("cluster.toml")).unwrap();
    let mut configuration = epochs.current().configuration().clone();
    configuration.members.push(member);
    let change = ConfigurationChange::new(epochs.current(), configuration);
    cluster.prepare_change("--revoke member:2").await;
    let mut proposal: Value = read_json_file(&cluster.resolve_path("change.json")).unwrap();
    let signatures = sign_as_operators(&cluster, |id, key| change.sign(id, key));
    (proposal["action"]["change"], proposal["signatures"]) = (json!(change), json!(signatures));
    fs::write(cluster.resolve_path("reuse.json"), proposal.to_string()).unwrap();
    for command in ["diff", "sign", "submit"] {
        let invocation = cluster.invoke_as_operator(&format!("configuration {command} reuse.json"));
        invocation.expect_error(1, message).await;
    }
    let key_file = cluster.resolve_path("operators/0.key");
    let operator = cluster.create_client(&key_file, ClientOptions::default()).unwrap();
    let record = ConfigurationRecord { change, signatures };
    let error = operator.change_configuration_unchecked(&record).await.unwrap_err().to_string();
    assert!(error.contains(message), "{error}");
}

/// Only a ledger of format version 1 can have a reused ID. Starts no node.
pub async fn create_legacy_cluster() -> TestCluster {
    TestCluster::create_from(nuvale_setup::ClusterSpecification {
        node_count: 4,
        member_count: 4,
        test_ledger: true,
        format_version: nuvale_types::FormatVersion::V1,
        ..Default::default()
    })
    .await
}

/// Gives `new.key` the ID of member 3, who has an entry in stream 0. No command or node accepts the reuse
/// any more, so a hand-made recovery proof creates the ledger.
pub async fn reuse_member_id(cluster: &mut TestCluster) {
    cluster.append_lines(3, "of the former member").await;
    cluster.change_configuration("--revoke member:3").await;
    cluster.append_lines(0, "of another member").await;
    let (member, node_ids) = (generate_new_member(cluster).await, cluster.list_nodes());
    cluster.stop_nodes(&node_ids).await.unwrap();
    let cluster_file = cluster.resolve_path("cluster.toml");
    let (mut epochs, mut survivors) = (read_epochs(&cluster_file).unwrap(), BTreeMap::new());
    for node_id in node_ids {
        let export = format!("recovery export --cluster-dir . --node {node_id} --output {node_id}");
        cluster.run_as_operator(&export).await;
        let path = cluster.resolve_path(&node_id.to_string());
        survivors.extend([read_report(&path, epochs.get_committee(Epoch(0)).unwrap())]);
    }
    let mut configuration = epochs.current().configuration().clone();
    configuration.members.push(member);
    let plan = RebuiltChain::from_logs(&survivors, &[], &[]).unwrap().build_plan(configuration);
    let signatures = sign_as_operators(cluster, |id, key| plan.sign(id, key));
    let proof = plan.build_proof(epochs.current(), &signatures).unwrap();
    epochs.extend(Arc::new(proof)).unwrap();
    extend_epoch_file(&get_epoch_file(&cluster_file), &epochs).unwrap();
    cluster.reload_epochs().unwrap();
    cluster.start_and_wait().await;
}

#[tokio::test]
async fn a_member_with_a_reused_id_reads_no_payload_of_the_former_member() {
    let mut cluster = create_legacy_cluster().await;
    cluster.start_and_wait().await;
    reuse_member_id(&mut cluster).await;
    let invoke =
        |arguments: &str| cluster.invoke_as_operator(&format!("{arguments} --key new.key"));
    invoke("append --timeout 60s --stream 1 --lines -").with_input("own").read_json().await;
    let mut lines = invoke("read --timeout 60s").read_json().await;
    lines.retain(|line| line.get("payload_base64").is_some());
    assert_eq!(get_numbers(&lines, "position"), [4]);
    for options in ["", "--node 0"] {
        let list = invoke(&format!("list --timeout 60s --stream 0 {options}"));
        assert_eq!(list.read_json().await.len(), 0);
    }
    let append = invoke("append --timeout 60s --stream 0 --lines -").with_input("own");
    let outcome = append.run().await;
    assert!(
        outcome.exit_code != Some(0) && outcome.stderr.contains("former member"),
        "{}",
        outcome.stderr
    );
    cluster.audit_running_nodes("").await;
}

/// Release 0.1.0 let the new member continue the stream. A hand-made submission does that here.
#[tokio::test]
async fn a_member_with_a_reused_id_reads_its_part_of_a_stream_of_the_former_member() {
    let mut cluster = create_legacy_cluster().await;
    cluster.start_and_wait().await;
    reuse_member_id(&mut cluster).await;
    let list_as_auditor = async || cluster.invoke_as_auditor("list --member 3").read_json().await;
    let former: Receipt = serde_json::from_value(list_as_auditor().await.remove(0)).unwrap();
    let since = cluster.append_lines(0, "hidden").await.remove(0)["recorded_at"].take();
    let header = SubmissionHeader {
        stream: StreamKey { member_id: MemberId(3), stream_id: StreamId(0) },
        previous: StreamHead { next_sequence: 1, last_leaf_hash: former.entry.compute_leaf_hash() },
        salt: Salt([0; 16]),
    };
    let key = read_key_file(cluster.resolve_path("new.key")).unwrap();
    let ledger_id = cluster.get_genesis().compute_digest();
    let submission = Submission::sign(ledger_id, header, &["own"], &key).unwrap();
    wait_until("the stream has an entry of each member", async || {
        send_submissions(&cluster, &key, vec![submission.encoded().clone()]).await;
        list_as_auditor().await.len() == 2
    })
    .await;
    let invoke = |arguments: &str| {
        cluster.invoke_as_operator(&format!("{arguments} --key new.key --timeout 60s"))
    };
    let receipt = invoke("append --stream 0 --lines -").with_input("own").read_json().await;
    let size = receipt[0]["position"].as_u64().unwrap() + 1;

    let since = since.as_str().unwrap();
    let mut commands = vec![format!("read --node 0 --min-size {size}")];
    for command in ["list", "list --stream 0", "export"] {
        let bounds = ["", "--since 2000-01-01T00:00:00Z", &format!("--since {since}")];
        commands.extend(bounds.map(|bound| format!("{command} {bound}")));
    }
    let mut failures = Vec::new();
    for command in commands {
        let outcome = invoke(&command).run().await;
        let lines = outcome.stdout.lines().map(|line| serde_json::from_str(line).unwrap());
        let entries = Vec::from_iter(lines.filter(|it: &Value| it.get("payload_base64").is_some()));
        if outcome.exit_code != Some(0) || get_numbers(&entries, "sequence") != [1, 2] {
            failures.push(format!("{command}: {}", outcome.stderr));
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
    assert_eq!(get_numbers(&list_as_auditor().await, "sequence"), [0, 1, 2]);
}

#[tokio::test]
async fn a_new_node_fetches_the_epochs_with_its_host_key() {
    let mut cluster = TestCluster::start(4).await;
    let edits = cluster.generate_nodes(&[7]).await;
    let fetch = "configuration fetch --timeout 60s --key nodes/7/host.key";
    cluster.invoke_as_operator(fetch).expect_error(1, "nodes/7/host.key").await;
    cluster.change_configuration(&edits).await;

    fs::remove_file(cluster.resolve_path("cluster.epochs.json")).unwrap();
    cluster.run_as_operator(fetch).await;
    let read = cluster.invoke_as_operator("read --key nodes/7/host.key");
    read.expect_error(1, "unknown to this ledger").await;
    cluster.start_node(NodeId(7)).unwrap();
    cluster.change_configuration("--replace 3=7").await;
}
