//! C6: operators resume a ledger whose survivors do not prove its tail, and sign that.

use std::collections::BTreeMap;
use std::fs;
use std::iter::zip;

use nuvale_api::epoch_file::read_epochs;
use nuvale_api::files::read_key_file;
use nuvale_client::ClientOptions;
use nuvale_execution::Recovered;
use nuvale_testkit::local_cluster::{StatePart, copy_directory};
use nuvale_types::{Committee, Epoch, MemberId, NodeId, StreamId};
use serde_json::{Value, json};

use super::disaster::install_plan;
use super::false_reports::{read_report, write_report};
use super::lost_state::{check_export, invoke_export};
use super::outdated_logs::{invoke_plan, lose_last_write};
use crate::support::{TIMEOUT, TestCluster, get_numbers, wait_until};

const LOSS_MESSAGE: &str = "acknowledged entries of epoch 0 from position 1 on may be lost";

fn save_receipt(cluster: &TestCluster, name: &str, receipt: &Value) {
    fs::write(cluster.resolve_path(name), format!("{receipt}\n")).unwrap();
}

#[tokio::test]
async fn clients_and_audits_report_an_acknowledged_entry_that_a_signed_plan_has_dropped() {
    let (mut cluster, [kept, lost]) = lose_last_write().await;
    save_receipt(&cluster, "kept.jsonl", &kept);
    save_receipt(&cluster, "lost.jsonl", &lost);
    cluster.wipe_state(NodeId(0), &[StatePart::Counter]).unwrap();
    let plan = invoke_plan(&cluster, Some("it has no counter")).await;
    plan.expect_error(1, "pass --accept-unproved-tail").await;

    let edits = cluster.generate_nodes(&[4, 5, 6]).await
        + " --replace 0=4 --replace 2=5 --replace 3=6 --accept-unproved-tail --receipts lost.jsonl";
    install_plan(&cluster, &["0.report".into(), "1.report".into()], &edits).await;
    let diff = cluster.invoke_as_operator("configuration diff plan.json").run().await;
    assert!(diff.expect_exit_code(0).stdout.contains("UNPROVED TAIL"));
    cluster.start_and_wait().await;

    cluster.run_as_operator("verify kept.jsonl").await;
    let outcome = cluster.invoke_as_operator("verify lost.jsonl").run().await.expect_exit_code(1);
    assert!((outcome.stdout + &outcome.stderr).contains(LOSS_MESSAGE));
    let audit = "audit --json --timeout 60s --key auditor.key --receipts";
    let summary = &cluster.invoke_as_operator(&format!("{audit} kept.jsonl")).read_json().await[0];
    assert_eq!(summary["unproved_tails"], json!([{ "epoch": 0, "position": 1 }]));
    let audit = cluster.invoke_as_operator(&format!("{audit} lost.jsonl"));
    let outcome = audit.expect_error(1, LOSS_MESSAGE).await;
    assert_eq!(outcome.parse_lines()[0]["finding"]["kind"], "lost_tail");

    // The member's checkpoint file has the certificate of the lost entry. One client learns of the recovery
    // from the nodes, and the other from cluster.epochs.json.
    let key_file = cluster.get_directory().get_member_key_file(MemberId(0));
    let read = (cluster.invoke_from_genesis("read --count 1 --timeout 60s"))
        .with_path("--key", &key_file)
        .with_path("--checkpoint-file", key_file.with_added_extension("checkpoint"));
    read.expect_error(1, LOSS_MESSAGE).await;
    let append = cluster.invoke_as_member(0, "append -").with_input("after the recovery");
    append.expect_error(1, LOSS_MESSAGE).await;
    fs::remove_file(key_file.with_added_extension("checkpoint")).unwrap();
    assert_eq!(get_numbers(&cluster.append_lines(0, "after the recovery").await, "position"), [2]);
}

#[tokio::test]
async fn backups_of_all_nodes_prove_no_tail_although_no_restore_is_declared() {
    let mut cluster = TestCluster::start(4).await;
    cluster.append_lines(0, "in the backups").await;
    let node_ids = cluster.list_nodes();
    cluster.stop_nodes(&node_ids).await.unwrap();
    let back_up = |node_id: &NodeId| cluster.back_up_state(*node_id, &[StatePart::Data]).unwrap();
    let backups = Vec::from_iter(node_ids.iter().map(back_up));
    cluster.start_and_wait().await;
    cluster.append_lines(0, "after the backups").await;
    cluster.kill_all_nodes();
    for (node_id, backup) in node_ids.into_iter().zip(backups) {
        cluster.wipe_state(node_id, &[StatePart::Counter]).unwrap();
        cluster.roll_back_state(&backup).unwrap();
        check_export(invoke_export(&cluster, node_id, ""), Some("it has no counter")).await;
    }
    let plan = "recovery plan --output plan.json 0.report 1.report 2.report 3.report";
    cluster.invoke_as_operator(plan).expect_error(1, "epoch 0 has 0 survivors").await;
}

#[tokio::test]
async fn a_standby_node_alone_resumes_the_ledger() {
    let mut cluster = TestCluster::start(4).await;
    let mut receipts = cluster.append_lines(0, "before the disaster").await;
    cluster.start_standby_nodes(&[4]).await;
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    cluster.stop_nodes(&[NodeId(4)]).await.unwrap();
    cluster.kill_all_nodes();
    check_export(invoke_export(&cluster, NodeId(4), ""), None).await;
    let edits = cluster.generate_nodes(&[5, 6, 7]).await
        + " --replace 0=4 --replace 1=5 --replace 2=6 --replace 3=7 --accept-unproved-tail";
    install_plan(&cluster, &["4.report".into()], &edits).await;
    cluster.start_and_wait().await;
    receipts.extend(cluster.append_lines(0, "after the recovery").await);
    assert_eq!(get_numbers(&receipts, "position"), [0, 3]);
    cluster.verify_from_genesis(&receipts).await;
}

/// Every node of the new epoch is destroyed after the change.
#[tokio::test]
async fn a_node_that_the_last_change_has_removed_resumes_the_ledger() {
    let (mut cluster, node_id) = (TestCluster::start(5).await, NodeId(4));
    let mut receipts = cluster.append_lines(0, "before the change").await;
    cluster.prepare_change("--remove 4").await;
    cluster.run_as_operator("configuration submit --timeout 60s change.json").await;
    cluster.wait_for_log(node_id, "entered epoch epoch=1").await;
    cluster.stop_nodes(&[node_id]).await.unwrap();
    cluster.kill_all_nodes();
    check_export(invoke_export(&cluster, node_id, ""), None).await;
    let part = BTreeMap::from([("nodes", [&cluster.get_genesis().nodes[4]])]);
    fs::write(cluster.resolve_path("node-4.toml"), toml::to_string(&part).unwrap()).unwrap();
    let edits = cluster.generate_nodes(&[5, 6, 7]).await
        + " --add node-4.toml --replace 0=4 --replace 1=5 --replace 2=6 --replace 3=7";
    let plan =
        cluster.invoke_as_operator(&format!("recovery plan --output plan.json {edits} 4.report"));
    plan.expect_error(1, "epoch 1 has 0 survivors").await;
    install_plan(&cluster, &["4.report".into()], &(edits + " --accept-unproved-tail")).await;
    cluster.start_and_wait().await;
    receipts.extend(cluster.append_lines(0, "after the recovery").await);
    assert_eq!(get_numbers(&receipts, "position"), [0, 3]);
    cluster.verify_from_genesis(&receipts).await;
}

/// A process that is killed leaves its newest certificate only in a recent file, beside an older record.
#[tokio::test]
async fn a_client_that_was_killed_reports_the_loss_of_its_newest_checkpoint() {
    let (mut cluster, [kept, lost]) = lose_last_write().await;
    let ledger_id = kept["certificate"]["header"]["ledger_id"].as_str().unwrap();
    let key_file = cluster.get_directory().get_member_key_file(MemberId(0));
    let checkpoint_file = key_file.with_added_extension("checkpoint");
    let text = fs::read_to_string(&checkpoint_file).unwrap();
    let mut records: Value = serde_json::from_str(&text).unwrap();
    let record = &mut records[ledger_id];
    record["certificate"] = kept["certificate"].clone();
    record["checkpoint"] = kept["certificate"]["header"]["checkpoint"].clone();
    fs::write(&checkpoint_file, records.to_string()).unwrap();
    let recent_file =
        checkpoint_file.with_added_extension(format!("{ledger_id:.16}.recent-0.json"));
    fs::write(recent_file, json!([2, lost["certificate"]]).to_string()).unwrap();

    invoke_plan(&cluster, Some("its log was wiped or restored")).await;
    let edits = cluster.generate_nodes(&[4, 5, 6]).await
        + " --replace 0=4 --replace 2=5 --replace 3=6 --accept-unproved-tail";
    install_plan(&cluster, &["0.report".into(), "1.report".into()], &edits).await;
    cluster.start_and_wait().await;
    let append = cluster.invoke_as_member(0, "append -").with_input("after the recovery");
    append.expect_error(1, LOSS_MESSAGE).await;
}

/// Every node is restored as in `docs/operate/backup.md`, from a backup that precedes a change.
#[tokio::test]
async fn backups_from_before_a_known_epoch_resume_the_ledger() {
    let mut cluster = TestCluster::start(4).await;
    let mut receipts = cluster.append_lines(0, "in the backups").await;
    let node_ids = cluster.list_nodes();
    cluster.stop_nodes(&node_ids).await.unwrap();
    let back_up = |node_id: &NodeId| cluster.back_up_state(*node_id, &[StatePart::Data]).unwrap();
    let backups = Vec::from_iter(node_ids.iter().map(back_up));
    cluster.start_and_wait().await;
    cluster.prepare_change("--revoke member:3").await;
    cluster.run_as_operator("configuration submit --timeout 60s change.json").await;
    let mut lost = cluster.append_lines(1, "in epoch 1").await.remove(0);
    let epoch_file = cluster.resolve_path("cluster.epochs.json");
    lost["epoch_proofs"] = serde_json::from_slice(&fs::read(&epoch_file).unwrap()).unwrap();
    save_receipt(&cluster, "lost.jsonl", &lost);
    cluster.kill_all_nodes();
    for (&node_id, backup) in node_ids.iter().zip(backups) {
        cluster.roll_back_state(&backup).unwrap();
        fs::write(cluster.get_state_path(node_id, StatePart::Data).join("restored"), "").unwrap();
        invoke_export(&cluster, node_id, "").run().await.expect_exit_code(0);
    }
    let mut plan = "recovery plan --output plan.json --accept-unproved-tail".to_owned();
    for node_id in &node_ids {
        let rotate = format!("rotate --cluster-dir . --node {node_id}");
        cluster.generate_part(&format!("{node_id}.toml"), &rotate).await;
        plan += &format!(" --rekey {node_id}.toml {node_id}.report");
    }
    cluster.invoke_as_operator(&plan).expect_error(1, "of member 3").await;
    plan += " --revoke member:3";
    let output = cluster.invoke_as_operator(&plan).run().await.expect_exit_code(0);
    assert!(output.stderr.contains("logs do not reach epoch 1"), "{}", output.stderr);
    cluster.sign_with_quorum("plan.json").await;
    let install = "recovery install plan.json";
    cluster.invoke_as_operator(install).expect_error(1, "keep that file under another name").await;
    fs::rename(epoch_file, cluster.resolve_path("dropped.epochs.json")).unwrap();
    cluster.run_as_operator(install).await;
    cluster.reload_epochs().unwrap();
    for node_id in node_ids {
        cluster.run_as_operator(&format!("keygen activate --cluster-dir . --node {node_id}")).await;
    }
    cluster.start_and_wait().await;
    receipts.extend(cluster.append_lines(0, "after the recovery").await);
    assert_eq!(get_numbers(&receipts, "position"), [0, 2]);
    cluster.verify_from_genesis(&receipts).await;

    let audit = "audit --timeout 60s --key auditor.key --receipts lost.jsonl";
    cluster.invoke_as_operator(audit).expect_error(1, "(lost_tail)").await;
    cluster.invoke_as_operator("verify lost.jsonl").expect_error(1, LOSS_MESSAGE).await;
    lost.as_object_mut().unwrap().remove("epoch_proofs");
    save_receipt(&cluster, "lost.jsonl", &lost);
    cluster.invoke_as_operator("verify lost.jsonl").expect_error(1, LOSS_MESSAGE).await;
    // The recovered ledger has not reached the number of a later dropped epoch.
    let mut later = lost.clone();
    later["certificate"]["header"]["epoch"] = json!(2);
    save_receipt(&cluster, "later.jsonl", &later);
    cluster.invoke_as_operator("verify later.jsonl").expect_error(1, LOSS_MESSAGE).await;
    let append = cluster.invoke_as_member(1, "append -").with_input("after the recovery");
    append.expect_error(2, "conflicts with a known epoch").await;
    let key_file = cluster.get_directory().get_member_key_file(MemberId(1));
    let ledger_id = lost["certificate"]["header"]["ledger_id"].as_str().unwrap();
    for extension in ["checkpoint".to_owned(), format!("checkpoint.{ledger_id:.16}.epochs.json")] {
        fs::remove_file(key_file.with_added_extension(extension)).unwrap();
    }
    for position in [3, 4] {
        assert_eq!(get_numbers(&cluster.append_lines(1, "again").await, "position"), [position]);
    }
}

/// The only survivor is a leader whose last block has reached no other node. The others have committed
/// another entry at that position.
#[tokio::test]
async fn a_receipt_for_a_position_that_a_marked_plan_gives_to_another_entry_is_lost() {
    let mut cluster = TestCluster::create(4).await;
    // The leader must keep its view until it has proposed the entry.
    for node_id in cluster.list_nodes() {
        let settings_file = cluster.get_directory().get_settings_file(node_id);
        fs::write(settings_file, "[tuning]\nmin_view_timeout_ms = 4000").unwrap();
    }
    cluster.start_and_wait().await;
    let mut receipts = cluster.append_lines(0, "certified").await;
    let (leader_id, lost_ids) =
        (cluster.find_leader().await.unwrap(), cluster.find_followers().await);
    let options = ClientOptions { pinned_node: Some(leader_id), ..Default::default() };
    let key_file = cluster.get_directory().get_member_key_file(MemberId(1));
    let client = cluster.create_client(&key_file, options).unwrap();
    let writer = client.open_stream(StreamId(1), Default::default()).await.unwrap();
    writer.append("also certified".into()).await.unwrap();
    cluster.kill_nodes(&lost_ids).unwrap();
    let pending = writer.append("uncertified".into());
    wait_until("the leader has validated the entry", async || {
        let reports = cluster.get_operator_client().get_status().await;
        reports.iter().flat_map(|it| &it.status).any(|status| status.uncommitted_entry_count > 0)
    })
    .await;
    cluster.stop_nodes(&[leader_id]).await.unwrap();
    drop((pending, writer, client));
    check_export(invoke_export(&cluster, leader_id, ""), None).await;
    lost_ids.iter().for_each(|node_id| cluster.start_node(*node_id).unwrap());
    let lost = cluster.append_lines(2, "acknowledged").await;
    assert_eq!(get_numbers(&lost, "position"), [2]);
    save_receipt(&cluster, "lost.jsonl", &lost[0]);
    cluster.kill_all_nodes();

    let mut edits = cluster.generate_nodes(&[4, 5, 6]).await + " --accept-unproved-tail";
    for (lost_id, new_id) in lost_ids.iter().zip(4..) {
        edits += &format!(" --replace {lost_id}={new_id}");
    }
    install_plan(&cluster, &[format!("{leader_id}.report")], &edits).await;
    cluster.start_and_wait().await;
    receipts.extend(cluster.append_lines(0, "after the recovery").await);
    assert_eq!(get_numbers(&receipts, "position"), [0, 4]);
    cluster.verify_from_genesis(&receipts).await;
    let audit = "audit --timeout 60s --key auditor.key --receipts";
    cluster.run_as_operator(&format!("{audit} verified.jsonl")).await;

    let message = "acknowledged entries of epoch 0 from position 2 on may be lost";
    cluster.invoke_as_operator("verify lost.jsonl").expect_error(1, message).await;
    cluster.invoke_as_operator(&format!("{audit} lost.jsonl")).expect_error(1, "(lost_tail)").await;
    cluster.invoke_as_member(2, "read --timeout 60s").expect_error(1, message).await;
}

/// The report lacks the certificates of its last three entries, and the node's log has them.
#[tokio::test]
async fn entries_that_an_unproved_tail_keeps_stay_readable_and_pass_an_audit() {
    let (mut cluster, node_id) = (TestCluster::start(4).await, NodeId(0));
    let genesis = Committee::from_genesis(cluster.get_genesis().clone()).unwrap();
    let (report_file, mut reports) = (cluster.resolve_path("0.report"), Vec::new());
    for member_ids in [0..1, 1..4] {
        for member_id in member_ids {
            let receipts = cluster.append_lines(member_id, "entry").await;
            save_receipt(&cluster, &format!("{member_id}.jsonl"), &receipts[0]);
        }
        cluster.wait_until_ready(TIMEOUT).await.unwrap();
        cluster.stop_nodes(&[node_id]).await.unwrap();
        check_export(invoke_export(&cluster, node_id, ""), None).await;
        reports.push(read_report(&report_file, &genesis).1);
        if reports.len() == 1 {
            cluster.start_and_wait().await;
        }
    }
    cluster.kill_all_nodes();
    let (later, earlier) = (reports.remove(1), reports.remove(0));
    let report = Recovered { uncommitted_blocks: later.uncommitted_blocks, ..earlier };
    let host_key = read_key_file(cluster.get_directory().get_host_key_file(node_id)).unwrap();
    write_report(&report_file, node_id, &host_key, report);
    let edits = cluster.generate_nodes(&[4, 5, 6]).await
        + " --replace 1=4 --replace 2=5 --replace 3=6 --accept-unproved-tail";
    install_plan(&cluster, &["0.report".into()], &edits).await;
    cluster.start_and_wait().await;

    cluster.invoke_as_operator("verify 1.jsonl").expect_error(1, "may be lost").await;
    cluster.run_as_operator("audit --timeout 60s --key auditor.key --receipts 1.jsonl").await;
    // The member's checkpoint is in the tail too.
    let receipt = "receipt --timeout 60s --node 0 --stream 0 --sequence 0";
    let receipts = cluster.invoke_as_member(1, receipt).read_json().await;
    assert_eq!(get_numbers(&receipts, "position"), [1]);
    cluster.verify_from_genesis(&receipts).await;
}

/// Images of all machines give two continuations of one prefix. The reports have the longer one without its
/// certificates, and a backup of node 0 has committed the shorter one.
async fn restore_log_with_replaced_block() -> TestCluster {
    let (mut cluster, survivor_ids) = (TestCluster::start(4).await, [0, 1].map(NodeId));
    let genesis = Committee::from_genesis(cluster.get_genesis().clone()).unwrap();
    let node_ids = cluster.list_nodes();
    let stop_and_export = async |cluster: &mut TestCluster, size: u64| {
        for node_id in survivor_ids {
            let read = format!("read --node {node_id} --count 0 --min-size {size} --timeout 60s");
            cluster.invoke_as_member(size as u32 % 4, &read).run().await.expect_exit_code(0);
        }
        cluster.stop_nodes(&node_ids).await.unwrap();
        let mut reports = Vec::new();
        for node_id in survivor_ids {
            check_export(invoke_export(cluster, node_id, ""), None).await;
            reports
                .push(read_report(&cluster.resolve_path(&format!("{node_id}.report")), &genesis).1);
        }
        reports
    };
    cluster.append_lines(1, "common").await;
    let earlier_reports = stop_and_export(&mut cluster, 1).await;
    let parts = [StatePart::Data, StatePart::Counter];
    let images =
        Vec::from_iter(node_ids.iter().map(|id| cluster.back_up_state(*id, &parts).unwrap()));
    cluster.start_and_wait().await;
    let lost = cluster.append_lines(2, "dropped").await.remove(0);
    save_receipt(&cluster, "lost.jsonl", &lost);
    stop_and_export(&mut cluster, 2).await;
    let backup_directory = cluster.resolve_path("dropped-data");
    let data_directory = cluster.get_state_path(NodeId(0), StatePart::Data);
    copy_directory(&data_directory, &backup_directory).unwrap();

    images.iter().for_each(|image| cluster.roll_back_state(image).unwrap());
    cluster.start_and_wait().await;
    for _ in 0..6 {
        cluster.append_lines(3, "kept").await;
    }
    let later_reports = stop_and_export(&mut cluster, 7).await;
    for (node_id, (earlier, later)) in zip(survivor_ids, zip(earlier_reports, later_reports)) {
        let report = Recovered { uncommitted_blocks: later.uncommitted_blocks, ..earlier };
        let host_key = read_key_file(cluster.get_directory().get_host_key_file(node_id)).unwrap();
        write_report(
            &cluster.resolve_path(&format!("{node_id}.report")),
            node_id,
            &host_key,
            report,
        );
    }
    let edits = cluster.generate_nodes(&[4, 5]).await
        + " --replace 2=4 --replace 3=5 --accept-unproved-tail --receipts lost.jsonl";
    install_plan(&cluster, &["0.report".into(), "1.report".into()], &edits).await;
    let epochs = read_epochs(cluster.resolve_path("cluster.toml")).unwrap();
    let lost_height = lost["certificate"]["header"]["height"].as_u64().unwrap();
    assert!(lost_height < epochs.find_last_proposed_block(Epoch(0)).unwrap().height.0);
    cluster.start_and_wait().await;
    cluster.append_lines(3, "after the recovery").await;

    cluster.kill_nodes(&[NodeId(0)]).unwrap();
    fs::remove_dir_all(&data_directory).unwrap();
    copy_directory(&backup_directory, &data_directory).unwrap();
    fs::write(data_directory.join("restored"), "").unwrap();
    cluster
}

#[tokio::test]
async fn a_log_that_conflicts_below_the_height_of_an_installed_plan_does_not_start() {
    let mut cluster = restore_log_with_replaced_block().await;
    cluster.start_node(NodeId(0)).unwrap();
    cluster.wait_for_log(NodeId(0), "which a recovery has dropped").await;
}

/// The node may adopt a snapshot before its next start, and its log is then a part of the history.
#[tokio::test]
async fn a_conflicting_log_stops_its_node_once_peers_have_sent_the_recovery_proof() {
    let mut cluster = restore_log_with_replaced_block().await;
    for name in ["cluster.epochs.json", "cluster.recovery-0.blocks"] {
        fs::remove_file(cluster.resolve_path(name)).unwrap();
    }
    cluster.start_node(NodeId(0)).unwrap();
    cluster.wait_for_log(NodeId(0), "which a recovery may have dropped").await;
}
