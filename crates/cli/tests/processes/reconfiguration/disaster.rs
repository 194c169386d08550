//! Three of seven nodes are destroyed with their disks.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use nuvale_api::epoch_file::read_epochs;
use nuvale_api::files::read_json_file;
use nuvale_client::{ClientOptions, NodeReport};
use nuvale_testkit::local_cluster::{ClusterSpecification, StatePart, copy_directory};
use nuvale_types::{Epoch, NodeId};
use serde_json::{Value, json};

use crate::faults::recorded_load::{LoadShape, RecordedLoad};
use crate::support::{Load, TestCluster, get_numbers, wait_until};

/// Kills and wipes the leader and two other nodes. After `survival_time` it kills the others too,
/// which without any time cannot log their last certificates. Returns the lost nodes and the names
/// of the survivors' reports.
pub async fn destroy_site(
    cluster: &mut TestCluster,
    survival_time: Duration,
) -> ([NodeId; 3], Vec<String>) {
    let leader = cluster.find_leader().await.unwrap();
    let lost = [0, 1, 2].map(|offset| NodeId((leader.0 + offset) % 7));
    if !survival_time.is_zero() {
        cluster.kill_nodes(&lost).unwrap();
        tokio::time::sleep(survival_time).await;
    }
    (lost, wipe_and_export(cluster, &lost).await)
}

async fn wipe_and_export(cluster: &mut TestCluster, lost: &[NodeId]) -> Vec<String> {
    cluster.kill_all_nodes();
    let mut reports = Vec::new();
    for node_id in cluster.list_nodes() {
        if lost.contains(&node_id) {
            if cluster.get_state_path(node_id, StatePart::Data).exists() {
                cluster.wipe_state(node_id, &StatePart::ALL).unwrap();
            }
        } else {
            let report = format!("{node_id}.report");
            fs::remove_file(cluster.resolve_path(&report)).ok();
            reports.push(report);
            cluster.run_as_operator(&format_export(node_id)).await;
        }
    }
    reports
}

pub fn format_export(node_id: NodeId) -> String {
    format!("recovery export --cluster-dir . --node {node_id} --output {node_id}.report")
}

pub async fn install_plan(cluster: &TestCluster, reports: &[String], edits: &str) {
    fs::remove_file(cluster.resolve_path("plan.json")).ok();
    let plan = format!("recovery plan --output plan.json {edits} {}", reports.join(" "));
    eprint!("{}", cluster.invoke_as_operator(&plan).run().await.expect_exit_code(0).stderr);
    cluster.sign_with_quorum("plan.json").await;
    cluster.run_as_operator("recovery install plan.json").await;
    cluster.reload_epochs().unwrap();
}

pub async fn generate_replacements(cluster: &mut TestCluster, lost: [NodeId; 3]) -> String {
    let [first, second, third] = lost;
    let add = cluster.generate_nodes(&[7, 8, 9]).await;
    format!("{add} --replace {first}=7 --replace {second}=8 --replace {third}=9")
}

pub fn format_removals(lost: [NodeId; 3]) -> String {
    lost.map(|node_id| format!("--remove {node_id} ")).concat() + "--max-faulty 1"
}

#[tokio::test]
async fn new_nodes_replace_a_destroyed_site_and_every_receipt_holds() {
    let mut cluster = TestCluster::start(7).await;
    let load = Load::start(&cluster).await;
    cluster.change_configuration("--revoke member:3").await;
    load.wait_for_progress().await;
    let (lost, reports) = destroy_site(&mut cluster, Duration::from_secs(1)).await;
    let edits = generate_replacements(&mut cluster, lost).await;
    install_plan(&cluster, &reports, &edits).await;
    cluster.start_and_wait().await;
    load.wait_for_progress().await;

    // Every commit now needs the three new nodes.
    let node_ids = cluster.list_nodes();
    cluster.kill_nodes(&node_ids[..2]).unwrap();
    cluster.finish_and_audit(load, 2).await;
    cluster.kill_all_nodes();
    let survivor = node_ids[3];
    let audit =
        format!("audit --data-dir nodes/{survivor}/data --data-dir nodes/9/data --key auditor.key");
    cluster.invoke_from_genesis(&audit).run().await.expect_exit_code(0);
}

async fn wait_for_epoch(cluster: &TestCluster, epoch: Epoch, node_count: usize) {
    let is_in_epoch =
        |report: &&NodeReport| report.status.as_ref().is_ok_and(|status| status.epoch == epoch);
    wait_until("the survivors are in the new epoch", async || {
        let reports = cluster.get_operator_client().get_status().await;
        reports.iter().filter(is_in_epoch).count() == node_count
    })
    .await;
}

#[tokio::test]
async fn a_plan_needs_no_help_from_the_only_survivor_with_its_last_block() {
    let mut cluster = TestCluster::start(7).await;
    let mut receipts = cluster.append_lines(0, "on all nodes").await;
    let followers = cluster.find_followers().await;
    let (lagging, holder) = (&followers[..2], followers[2]);
    cluster.kill_nodes(lagging).unwrap();
    receipts.extend(cluster.append_lines(0, "on one survivor").await);
    let mut lost = cluster.list_running_nodes();
    lost.retain(|node_id| *node_id != holder);
    let reports = wipe_and_export(&mut cluster, &lost).await;
    let removals: String = lost.iter().map(|node_id| format!(" --remove {node_id}")).collect();
    let edits = cluster.generate_nodes(&[7]).await + &removals + " --promote 7 --max-faulty 1";
    install_plan(&cluster, &reports, &edits).await;
    for name in ["plan.json", "cluster.recovery-0.blocks"] {
        let permissions = fs::metadata(cluster.resolve_path(name)).unwrap().permissions();
        assert_eq!(permissions.mode() & 0o077, 0, "others can read the payloads in {name}");
    }

    for node_id in [lagging[0], lagging[1], NodeId(7)] {
        cluster.start_node(node_id).unwrap();
    }
    receipts.extend(cluster.append_lines(0, "after the disaster").await);
    assert_eq!(get_numbers(&receipts, "position"), [0, 1, 3]);
    cluster.verify_from_genesis(&receipts).await;
    cluster.audit_running_nodes("--receipts verified.jsonl").await;
}

#[tokio::test]
async fn a_recovery_proof_from_a_peer_outlasts_a_restart() {
    let mut cluster = TestCluster::start(7).await;
    cluster.append_lines(0, "instruction").await;
    let (lost, reports) = destroy_site(&mut cluster, Duration::from_secs(1)).await;
    install_plan(&cluster, &reports, &format_removals(lost)).await;
    let node_ids = cluster.list_nodes();
    node_ids[1..].iter().for_each(|node_id| cluster.start_node(*node_id).unwrap());
    cluster.append_lines(0, "after the disaster").await;

    let epoch_file = cluster.resolve_path("cluster.epochs.json");
    fs::remove_file(&epoch_file).unwrap();
    let log_path = cluster.get_state_path(node_ids[0], StatePart::Data).join("log");
    let old_log_path = cluster.resolve_path("old-log");
    copy_directory(&log_path, &old_log_path).unwrap();
    cluster.start_node(node_ids[0]).unwrap();
    wait_for_epoch(&cluster, Epoch(1), 4).await;

    // The node loses power before its log has the recovery block, and starts without any peer.
    cluster.kill_all_nodes();
    fs::remove_dir_all(&log_path).unwrap();
    fs::remove_dir_all(log_path.with_file_name("index")).unwrap();
    copy_directory(&old_log_path, &log_path).unwrap();
    assert!(!epoch_file.exists());
    cluster.start_node(node_ids[0]).unwrap();
    wait_for_epoch(&cluster, Epoch(1), 1).await;
}

async fn continue_with_survivors(cluster: &mut TestCluster, shape: LoadShape) -> RecordedLoad {
    let load = RecordedLoad::start(cluster, shape).await;
    let (lost, reports) = destroy_site(cluster, Duration::ZERO).await;
    install_plan(cluster, &reports, &format_removals(lost)).await;
    cluster.start_and_wait().await;
    load
}

#[tokio::test]
async fn survivors_continue_alone_and_the_history_passes_the_check() {
    let mut cluster = TestCluster::start(7).await;
    let load =
        continue_with_survivors(&mut cluster, LoadShape { rate: 2000, ..LoadShape::LIGHT }).await;
    load.finish_and_check(&cluster).await;
    cluster.audit_running_nodes("").await;

    // A survivor without the plan and without its log learns of the recovery from its peers.
    let epochs = read_epochs(cluster.resolve_path("cluster.toml")).unwrap();
    assert!(epochs.find_recovery_proof(Epoch(0)).is_some());
    let survivor = cluster.list_nodes()[0];
    cluster.kill_nodes(&[survivor]).unwrap();
    cluster.wipe_state(survivor, &StatePart::ALL).unwrap();
    fs::remove_file(cluster.resolve_path("cluster.epochs.json")).unwrap();
    cluster.start_and_wait().await;
    cluster.audit_running_nodes("").await;
}

#[tokio::test]
#[ignore = "needs a release build and about 20 cores"]
async fn survivors_continue_alone_at_peak_load() {
    let mut cluster = TestCluster::create_from(ClusterSpecification::default()).await;
    cluster.start_and_wait().await;
    let shape = LoadShape { rate: 150_000, duration_s: 8, timeout_s: 60 };
    let load = continue_with_survivors(&mut cluster, shape).await;
    // At this rate the outage fills the clients' bounded queues, which then refuse entries.
    let (bench, check) = load.finish(&cluster).await;
    bench.expect_exit_code(0);
    eprint!("{}", check.expect_exit_code(0).stdout);
    cluster.audit_running_nodes("").await;
}

#[tokio::test]
async fn a_change_in_flight_is_completed_before_the_requested_one() {
    let mut cluster = TestCluster::start(7).await;
    let mut receipts = cluster.append_lines(0, "before the disaster").await;
    let (leader, followers) =
        (cluster.find_leader().await.unwrap(), cluster.find_followers().await);
    let lost = [followers[0], followers[1], followers[2]];
    cluster.prepare_change("--revoke member:3").await;
    cluster.kill_nodes(&lost).unwrap();

    // `nuvale configuration submit` would refuse. The survivors log the record and cannot commit it.
    let proposal: Value = read_json_file(&cluster.resolve_path("change.json")).unwrap();
    let record =
        json!({ "change": proposal["action"]["change"], "signatures": proposal["signatures"] });
    let options = ClientOptions {
        pinned_node: Some(leader),
        timeout: Duration::from_secs(3),
        ..Default::default()
    };
    let operator =
        cluster.create_client(&cluster.resolve_path("operators/0.key"), options).unwrap();
    operator
        .change_configuration_unchecked(&serde_json::from_value(record).unwrap())
        .await
        .unwrap_err();

    let reports = wipe_and_export(&mut cluster, &lost).await;
    install_plan(&cluster, &reports, &format_removals(lost)).await;
    for node_id in cluster.list_nodes().into_iter().filter(|node_id| !lost.contains(node_id)) {
        cluster.start_node(node_id).unwrap();
    }
    wait_for_epoch(&cluster, Epoch(1), 4).await;
    // A graceful stop lets the survivors log that epoch.
    let survivors = cluster.list_running_nodes();
    cluster.stop_nodes(&survivors).await.unwrap();
    let reports = wipe_and_export(&mut cluster, &lost).await;
    install_plan(&cluster, &reports, &format_removals(lost)).await;
    cluster.start_and_wait().await;

    receipts.extend(cluster.append_lines(0, "after the disaster").await);
    assert_eq!(get_numbers(&receipts, "position"), [0, 3]);
    cluster.invoke_as_member(3, "read").expect_error(1, "not registered").await;
    cluster.verify_from_genesis(&receipts).await;
    cluster.audit_running_nodes("--receipts verified.jsonl").await;
}

#[tokio::test]
async fn recovery_refuses_what_could_lose_or_fork_entries() {
    let mut cluster = TestCluster::start(7).await;
    cluster.append_lines(0, "instruction").await;
    let export = cluster.invoke_as_operator(&format_export(NodeId(0)));
    export.expect_error(1, "another process uses the data directory").await;
    let (lost, reports) = destroy_site(&mut cluster, Duration::ZERO).await;
    let export = cluster.invoke_as_operator(&format_export(lost[0]));
    export.expect_error(1, "cannot open the log of node").await;

    let (removals, all) = (format_removals(lost), reports.join(" "));
    for (arguments, exit_code, message) in [
        (format!("{removals} {}", reports[..2].join(" ")), 1, "2 survivors, expected at least 3"),
        (format!("{removals} {all} {}", reports[0]), 1, "has two reports"),
        (format!("{removals} {all} cluster.toml"), 2, "nuvale recovery export"),
        (format!("{} {all}", removals.replace("faulty 1", "faulty 2")), 1, "at least 7 nodes"),
        (all.clone(), 1, "its keys must be retired"),
    ] {
        let plan =
            cluster.invoke_as_operator(&format!("recovery plan --output plan.json {arguments}"));
        plan.expect_error(exit_code, message).await;
    }

    let plan = |name, edits| format!("recovery plan --output {name} {removals} {edits} {all}");
    let first = cluster.run_as_operator(&plan("first.json", "")).await;
    assert_eq!(first, cluster.run_as_operator(&plan("repeated.json", "")).await);
    assert!(first.contains("keeps 1 entries"), "{first}");
    cluster.run_as_operator(&plan("second.json", "--revoke member:0")).await;
    cluster.run_as_operator("configuration sign first.json").await;
    for (arguments, message) in [
        ("configuration sign second.json", "has signed another recovery plan"),
        ("recovery install first.json", "signed by 1 of the 5"),
        ("configuration submit first.json", "is a recovery plan"),
    ] {
        cluster.invoke_as_operator(arguments).expect_error(1, message).await;
    }
}
