//! Recovery plans whose epoch could never commit are refused before anyone signs.

use std::collections::BTreeMap;
use std::fs;

use nuvale_setup::ClusterSpecification;
use nuvale_testkit::local_cluster::StatePart;
use nuvale_testkit::local_cluster::copy_directory;
use nuvale_types::{FormatVersion, NodeId};
use serde_json::Value;

use super::disaster::{format_export, format_removals, install_plan};
use super::retirement::read_record;
use crate::support::{TIMEOUT, TestCluster, get_numbers, wait_until};

/// Returns the command that plans from the reports of the running nodes.
async fn stop_and_export(cluster: &mut TestCluster) -> String {
    let (node_ids, mut command) =
        (cluster.list_running_nodes(), "recovery plan --output plan.json".to_owned());
    cluster.stop_nodes(&node_ids).await.unwrap();
    for node_id in node_ids {
        cluster.run_as_operator(&format_export(node_id)).await;
        command += &format!(" {node_id}.report");
    }
    command
}

#[tokio::test]
async fn a_plan_keeps_a_survivor_that_can_end_the_epoch() {
    let mut cluster = TestCluster::start(4).await;
    cluster.append_lines(0, "entry").await;
    let plan = stop_and_export(&mut cluster).await + &cluster.generate_nodes(&[4, 5, 6, 7]).await;
    let plan = format!("{plan} --accept-lost-history --replace 0=4 --replace 1=5 --replace 2=6");
    let refused = cluster.invoke_as_operator(&format!("{plan} --replace 3=7"));
    refused.expect_error(1, "the new epoch could not start").await;
    cluster.run_as_operator(&plan).await;
}

#[tokio::test]
async fn a_survivor_in_a_key_rotation_counts_after_the_activation_that_the_plan_names() {
    let (mut cluster, rotated_id) = (TestCluster::start(4).await, NodeId(3));
    cluster.append_lines(0, "entry").await;
    cluster.rotate_keys(rotated_id).await;
    cluster.append_lines(0, "in the next epoch").await;
    cluster.kill_nodes(&[NodeId(0), NodeId(1)]).unwrap();
    let plan = stop_and_export(&mut cluster).await + &cluster.generate_nodes(&[4, 5]).await;
    let plan = format!("{plan} --replace 0=4 --replace 1=5");
    cluster.invoke_as_operator(&plan).expect_error(1, "run `nuvale keygen activate` there").await;

    cluster.run_as_operator(&format!("keygen activate --cluster-dir . --node {rotated_id}")).await;
    fs::remove_file(cluster.resolve_path("3.report")).unwrap();
    cluster.run_as_operator(&format_export(rotated_id)).await;
    cluster.run_as_operator(&plan).await;
}

struct PendingRemoval {
    cluster: TestCluster,
    plan_command: String,
    receipts: Vec<Value>,
    lost_ids: Vec<NodeId>,
    removed_ids: Vec<NodeId>,
}

/// Four of seven nodes survive with a pending change that removes three of them.
async fn prepare_pending_removal() -> PendingRemoval {
    prepare_pending_removal_in(FormatVersion::LATEST).await
}

async fn prepare_pending_removal_in(format_version: FormatVersion) -> PendingRemoval {
    let specification = ClusterSpecification {
        node_count: 7,
        member_count: 4,
        test_ledger: true,
        format_version,
        ..Default::default()
    };
    let mut cluster = TestCluster::create_from(specification).await;
    // A leader change on a loaded machine could not complete once the quorum is lost.
    for node_id in cluster.list_nodes() {
        let settings_file = cluster.get_directory().get_settings_file(node_id);
        fs::write(settings_file, "[tuning]\nmin_view_timeout_ms = 4000").unwrap();
    }
    cluster.start_and_wait().await;
    let receipts = cluster.append_lines(0, "entry").await;
    let followers = cluster.find_followers().await;
    let (lost_ids, removed_ids) = followers.split_at(3);
    cluster.prepare_change(&format_removals(removed_ids.try_into().unwrap())).await;
    cluster.kill_nodes(lost_ids).unwrap();
    let (operator, record) = (cluster.get_operator_client().clone(), read_record(&cluster));
    let submission = tokio::spawn(async move {
        while operator.change_configuration_unchecked(&record).await.is_err() {}
    });
    wait_until("a survivor has the record", async || {
        let reports = cluster.get_operator_client().get_status().await;
        reports.iter().flat_map(|it| &it.status).any(|status| status.uncommitted_entry_count > 0)
    })
    .await;
    submission.abort();
    let plan_command = stop_and_export(&mut cluster).await;
    let (lost_ids, removed_ids) = (lost_ids.to_vec(), removed_ids.to_vec());
    PendingRemoval { cluster, plan_command, receipts, lost_ids, removed_ids }
}

/// The reports precede the commit of the change and of an entry, like those of survivors that were cut off.
#[tokio::test]
async fn a_plan_refuses_a_pending_change_with_too_few_survivors_whether_or_not_it_has_committed() {
    let PendingRemoval { mut cluster, plan_command: plan, .. } = prepare_pending_removal().await;
    let message = "epoch 1 has 1 survivors, expected at least 2";
    cluster.invoke_as_operator(&plan).expect_error(1, message).await;
    commit_pending_removal(&mut cluster).await;
    cluster.append_lines(0, "in the new epoch").await;
    cluster.kill_all_nodes();
    cluster.invoke_as_operator(&plan).expect_error(1, message).await;
    fs::remove_file(cluster.resolve_path("cluster.epochs.json")).unwrap();
    cluster.invoke_as_operator(&plan).expect_error(1, message).await;
}

async fn commit_pending_removal(cluster: &mut TestCluster) {
    cluster.start_all_nodes().unwrap();
    cluster.run_as_operator("configuration submit --timeout 60s change.json").await;
}

/// Installs both plans, and starts the nodes. The removed survivors return.
async fn recover_with_unproved_epoch(removal: &mut PendingRemoval) {
    let PendingRemoval { cluster, plan_command, lost_ids, removed_ids, .. } = removal;
    let nodes = cluster.get_genesis().nodes.clone();
    let mut plan = format!("{plan_command} --accept-unproved-tail");
    for (lost_id, removed_id) in lost_ids.iter().zip(&*removed_ids) {
        let part = BTreeMap::from([("nodes", [&nodes[usize::from(removed_id.0)]])]);
        let part_file = format!("node-{removed_id}.toml");
        fs::write(cluster.resolve_path(&part_file), toml::to_string(&part).unwrap()).unwrap();
        plan += &format!(" --add {part_file} --replace {lost_id}={removed_id}");
    }
    for expected_output in ["epoch 0 to 1", "epoch 1 to 2"] {
        let output = cluster.invoke_as_operator(&plan).run().await.expect_exit_code(0);
        assert!(output.stdout.contains(expected_output), "{}", output.stdout);
        cluster.sign_with_quorum("plan.json").await;
        cluster.run_as_operator("recovery install plan.json").await;
        fs::remove_file(cluster.resolve_path("plan.json")).unwrap();
    }
    cluster.reload_epochs().unwrap();
    cluster.start_and_wait().await;
}

/// The change commits in the block that the backups hold. Four nodes vote for it only without an echo round.
#[tokio::test]
async fn a_backup_with_blocks_of_an_unproved_epoch_is_a_signed_loss_and_starts_no_node() {
    check_backup_of_unproved_epoch(FormatVersion::V1, "(lost_tail)").await;
}

/// The next view proposes the change again. The survivors are restored with their counters, so their plan
/// completes the discarded block.
#[tokio::test]
async fn a_backup_with_another_block_for_the_pending_change_is_a_fork_and_starts_no_node() {
    check_backup_of_unproved_epoch(FormatVersion::LATEST, "(fork)").await;
}

#[tokio::test]
async fn a_backup_with_another_block_for_the_pending_change_is_a_fork_in_version_2() {
    check_backup_of_unproved_epoch(FormatVersion::V2, "(fork)").await;
}

/// The change commits, and the lost nodes commit blocks in its epoch, which no survivor sees. The operators
/// have saved its proof.
async fn check_backup_of_unproved_epoch(format_version: FormatVersion, expected_finding: &str) {
    let mut removal = prepare_pending_removal_in(format_version).await;
    let cluster = &mut removal.cluster;
    let survivor_ids = cluster.list_nodes().into_iter().filter(|id| !removal.lost_ids.contains(id));
    let parts = [StatePart::Data, StatePart::Counter];
    let backups = Vec::from_iter(survivor_ids.map(|id| cluster.back_up_state(id, &parts).unwrap()));
    commit_pending_removal(cluster).await;
    let node_ids = cluster.list_running_nodes();
    cluster.stop_nodes(&node_ids).await.unwrap();
    backups.iter().for_each(|backup| cluster.roll_back_state(backup).unwrap());
    recover_with_unproved_epoch(&mut removal).await;
    let (mut cluster, [lost_id, node_id]) =
        (removal.cluster, [removal.lost_ids[0], removal.removed_ids[0]]);
    cluster.append_lines(0, "after the recovery").await;
    cluster.stop_nodes(&[node_id]).await.unwrap();

    let audit = format!("audit --data-dir nodes/{node_id}/data --data-dir nodes/{lost_id}/data");
    cluster.invoke_as_operator(&audit).expect_error(1, expected_finding).await;
    cluster.wipe_state(node_id, &[StatePart::Data]).unwrap();
    let [backup, data_directory] =
        [lost_id, node_id].map(|id| cluster.get_state_path(id, StatePart::Data));
    fs::rename(backup, data_directory).unwrap();
    let start = cluster.invoke_in_directory(&format!("node --node {node_id} --restored"));
    start.expect_error(1, "of epoch 1, which a recovery has dropped").await;
}

#[tokio::test]
async fn survivors_that_a_pending_change_removes_recover_the_ledger() {
    let mut removal = prepare_pending_removal().await;
    recover_with_unproved_epoch(&mut removal).await;
    let PendingRemoval { cluster, mut receipts, .. } = removal;
    receipts.extend(cluster.append_lines(0, "after the recovery").await);
    assert_eq!(get_numbers(&receipts, "position"), [0, 3]);
    cluster.verify_from_genesis(&receipts).await;
    let audit = "audit --timeout 60s --key auditor.key --receipts verified.jsonl";
    cluster.run_as_operator(audit).await;
}

#[tokio::test]
async fn a_plan_completes_a_pending_change_that_removes_every_survivor() {
    let PendingRemoval { cluster, removed_ids, .. } = prepare_pending_removal().await;
    let reports = removed_ids.iter().map(|node_id| format!(" {node_id}.report"));
    let plan = "recovery plan --output plan.json --accept-unproved-tail".to_owned()
        + &reports.collect::<String>();
    let output = cluster.invoke_as_operator(&plan).run().await.expect_exit_code(0);
    assert!(output.stdout.contains("epoch 0 to 1"), "{}", output.stdout);
}

#[tokio::test]
async fn standby_nodes_end_the_epoch_with_the_blocks_of_the_plan() {
    let mut cluster = TestCluster::start(4).await;
    let standby_ids = [4, 5, 6, 7];
    cluster.start_standby_nodes(&standby_ids).await;
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    cluster.stop_nodes(&standby_ids.map(NodeId)).await.unwrap();
    let mut receipts = cluster.append_lines(0, "only on the voters").await;
    let mut plan = stop_and_export(&mut cluster).await;
    for (voter_id, standby_id) in standby_ids.into_iter().enumerate() {
        cluster.run_as_operator(&format_export(NodeId(standby_id))).await;
        plan += &format!(" {standby_id}.report --replace {voter_id}={standby_id}");
    }
    cluster.run_as_operator(&plan).await;
    cluster.sign_with_quorum("plan.json").await;
    cluster.run_as_operator("recovery install plan.json").await;
    cluster.reload_epochs().unwrap();
    cluster.start_and_wait().await;
    receipts.extend(cluster.append_lines(0, "after the recovery").await);
    assert_eq!(get_numbers(&receipts, "position"), [1, 3]);
    cluster.verify_from_genesis(&receipts).await;
    let audit = "audit --timeout 60s --key auditor.key --receipts verified.jsonl";
    cluster.run_as_operator(audit).await;
}

/// Node 0 returns to an earlier copy of its log and counter, which its export cannot detect.
#[tokio::test]
async fn a_plan_keeps_an_entry_that_only_a_standby_node_certifies() {
    let mut cluster = TestCluster::start(4).await;
    cluster.start_standby_nodes(&[4]).await;
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    cluster.stop_nodes(&[0, 1].map(NodeId)).await.unwrap();
    let (node_path, copy_path) = (cluster.resolve_path("nodes/0"), cluster.resolve_path("copy"));
    copy_directory(&node_path, &copy_path).unwrap();
    cluster.start_node(NodeId(0)).unwrap();
    let mut receipts = cluster.append_lines(0, "not on node 1").await;
    let position = get_numbers(&receipts, "position")[0];
    let wait_for_entry = async |cluster: &TestCluster, node_count: usize| {
        wait_until("the running nodes have the entry", async || {
            let reports = cluster.get_operator_client().get_status().await;
            let statuses = reports.iter().flat_map(|it| &it.status);
            statuses.filter(|it| it.committed_size > position).count() == node_count
        })
        .await;
    };
    wait_for_entry(&cluster, 4).await;
    cluster.stop_nodes(&[0, 2, 3, 4].map(NodeId)).await.unwrap();
    fs::remove_dir_all(&node_path).unwrap();
    fs::rename(&copy_path, &node_path).unwrap();

    let node_ids = [0, 1, 4].map(NodeId);
    let export_reports = async |cluster: &TestCluster| {
        for node_id in node_ids {
            fs::remove_file(cluster.resolve_path(&format!("{node_id}.report"))).ok();
            cluster.run_as_operator(&format_export(node_id)).await;
        }
    };
    export_reports(&cluster).await;
    let reports = node_ids.map(|node_id| format!("{node_id}.report"));
    let edits = cluster.generate_nodes(&[5]).await + " --replace 2=4 --replace 3=5";
    let plan = format!("recovery plan --output plan.json {edits} {}", reports.join(" "));
    cluster.invoke_as_operator(&plan).expect_error(1, "the report \"4.report\" certifies").await;

    node_ids.iter().for_each(|node_id| cluster.start_node(*node_id).unwrap());
    wait_for_entry(&cluster, 3).await;
    cluster.stop_nodes(&node_ids).await.unwrap();
    export_reports(&cluster).await;
    install_plan(&cluster, &reports, &edits).await;
    cluster.start_and_wait().await;
    receipts.extend(cluster.append_lines(0, "after the recovery").await);
    cluster.verify_from_genesis(&receipts).await;
    let audit = "audit --timeout 60s --key auditor.key --receipts verified.jsonl";
    cluster.run_as_operator(audit).await;
}

/// Node 1 is down from the first recovery on, so only the time of its export distinguishes its reports.
#[tokio::test]
async fn a_report_of_the_previous_recovery_is_refused() {
    let mut cluster = TestCluster::start(4).await;
    cluster.append_lines(0, "before the first recovery").await;
    let plan = stop_and_export(&mut cluster).await;
    install_plan(&cluster, &[0, 1, 2, 3].map(|id| format!("{id}.report")), "").await;
    fs::remove_file(cluster.resolve_path("plan.json")).ok();
    for node_id in [0, 2, 3].map(NodeId) {
        fs::remove_file(cluster.resolve_path(&format!("{node_id}.report"))).unwrap();
        cluster.start_node(node_id).unwrap();
    }
    cluster.append_lines(0, "after the first recovery").await;
    stop_and_export(&mut cluster).await;
    let message = "\"1.report\" may precede the recovery that ended epoch 0";
    cluster.invoke_as_operator(&plan).expect_error(1, message).await;
    fs::remove_file(cluster.resolve_path("1.report")).unwrap();
    cluster.run_as_operator(&format_export(NodeId(1))).await;
    cluster.run_as_operator(&plan).await;
}

#[tokio::test]
async fn an_export_refuses_damaged_files_of_saved_epochs() {
    let (mut cluster, node_id) = (TestCluster::start(4).await, NodeId(0));
    cluster.kill_all_nodes();
    let data_directory = cluster.get_state_path(node_id, StatePart::Data);
    for path in
        [data_directory.join("recovery.epochs.json"), cluster.resolve_path("cluster.epochs.json")]
    {
        fs::write(&path, "[{").unwrap();
        cluster
            .invoke_as_operator(&format_export(node_id))
            .expect_error(2, "replace the file")
            .await;
        fs::remove_file(path).unwrap();
    }
}
