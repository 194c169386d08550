//! New and wiped nodes join from a snapshot, and fetch the history afterward (J1 to J5).

use std::fs;
use std::time::Instant;

use nuvale_api::files::read_key_file;
use nuvale_client::ClientOptions;
use nuvale_execution::{CommittedState, Replay};
use nuvale_testkit::local_cluster::{ClusterSpecification, StatePart};
use nuvale_types::{Committee, MemberId, NodeId, StreamId, StreamKey};
use serde_json::Value;
use tokio::task::JoinHandle;

use super::disaster::{destroy_site, format_export, generate_replacements, install_plan};
use super::false_reports::write_report;
use super::lost_state::check_export;
use crate::faults::recorded_load::{LoadShape, format_workload, get_committed_size};
use crate::support::{Load, TIMEOUT, TestCluster, generate_lines, get_numbers, wait_until};

/// `Load` leaves this member idle.
const OLD_MEMBER: u32 = 3;
/// These make several pages of history.
const OLD_ENTRY_COUNT: usize = 1500;
const OLD_ENTRY_BYTES: usize = 10_000;

#[derive(Clone, Copy)]
enum Backfill {
    /// The node fetches one page at each start.
    Suspended = 1,
    Running = 1_000_000_000,
}

fn write_settings(cluster: &TestCluster, node_id: NodeId, backfill: Backfill) {
    let rate = backfill as u64;
    let settings = format!("[join]\nmin_lag_entries = 100\nhistory_bytes_per_second = {rate}");
    fs::write(cluster.get_directory().get_settings_file(node_id), settings).unwrap();
}

async fn start_filled_cluster(node_count: u16) -> (TestCluster, Vec<Value>) {
    let cluster = TestCluster::start(node_count).await;
    let receipts =
        cluster.append_lines(OLD_MEMBER, &generate_lines(OLD_ENTRY_BYTES, OLD_ENTRY_COUNT)).await;
    (cluster, receipts)
}

async fn find_missing_count(cluster: &TestCluster, node_id: NodeId) -> Option<u64> {
    let status = cluster.invoke_as_operator(&format!("status --json --node {node_id}"));
    status.read_json().await[0]["nodes"][0]["missing_entry_count"].as_u64()
}

fn count_child_processes(cluster: &TestCluster, node_id: NodeId) -> usize {
    let threads =
        fs::read_dir(format!("/proc/{}/task", cluster.get_pid(node_id).unwrap())).unwrap();
    let lists = threads.filter_map(|it| fs::read_to_string(it.ok()?.path().join("children")).ok());
    lists.map(|pids| pids.split_whitespace().count()).sum()
}

/// Kills the node, and waits until its next run has fetched the rest of the history.
async fn complete_history(cluster: &mut TestCluster, node_id: NodeId) {
    cluster.kill_nodes(&[node_id]).unwrap();
    write_settings(cluster, node_id, Backfill::Running);
    cluster.start_node(node_id).unwrap();
    cluster.wait_for_log(node_id, "the history is complete").await;
}

#[tokio::test]
async fn a_new_node_votes_before_it_has_the_history_and_refuses_to_answer_for_it() {
    let (mut cluster, old_receipts) = start_filled_cluster(7).await;
    let load = Load::start_after(&cluster, old_receipts).await;
    let (culprit, new_id) = (cluster.find_leader().await.unwrap(), NodeId(7));
    cluster.run_as_operator(&format!("fault --cluster-dir . --node {culprit} equivocate")).await;
    let has_evidence = async |cluster: &TestCluster, options| {
        let evidence = cluster.invoke_as_auditor(&format!("evidence --timeout 60s {options}"));
        !evidence.read_json().await.is_empty()
    };
    wait_until("there is evidence", async || has_evidence(&cluster, "").await).await;
    let edits = cluster.generate_nodes(&[7]).await;
    cluster.change_configuration(&edits).await;
    let stopped = [culprit, NodeId((culprit.0 + 3) % 7)];
    cluster.kill_nodes(&stopped).unwrap();
    write_settings(&cluster, new_id, Backfill::Suspended);
    cluster.start_node(new_id).unwrap();
    cluster.change_configuration(&format!("--replace {culprit}=7")).await;

    // Every commit now needs the new node, and so does every answer of a quorum.
    let running_ids = cluster.list_running_nodes();
    cluster.kill_nodes(&running_ids[..1]).unwrap();
    load.wait_for_progress().await;
    assert!(find_missing_count(&cluster, new_id).await > Some(0));
    wait_until("node 7 has the evidence", async || has_evidence(&cluster, "--node 7").await).await;
    let last = OLD_ENTRY_COUNT - 1;
    let commands = [format!("receipt --sequence {last}"), format!("read --from {last} --count 1")];
    let check_command = async |command: &String| {
        // The command repeats its request until the timeout, and the node must refuse each one.
        let pinned =
            cluster.invoke_as_member(OLD_MEMBER, &format!("{command} --node 7 --timeout 10s"));
        pinned.expect_error(3, "not yet fetched this part").await;
        let unpinned = cluster.invoke_as_member(OLD_MEMBER, &format!("{command} --timeout 60s"));
        assert_eq!(unpinned.read_json().await[0]["position"], last);
    };
    futures::future::join_all(commands.iter().map(check_command)).await;
    let (member_id, stream_id) = (MemberId(OLD_MEMBER), StreamId(0));
    let key_file = cluster.get_directory().get_member_key_file(member_id);
    let options = ClientOptions { timeout: TIMEOUT, ..ClientOptions::default() };
    let client = cluster.create_client(&key_file, options).unwrap();
    let next_sequence = client.get_next_sequence(StreamKey { member_id, stream_id }).await;
    assert_eq!(next_sequence.unwrap(), OLD_ENTRY_COUNT as u64);
    cluster.invoke_as_auditor("audit --timeout 60s").run().await.expect_exit_code(0);
    let refusal = cluster.invoke_offline_audit(new_id).run().await.expect_exit_code(3);
    assert!(refusal.stderr.contains("not yet fetched this part"), "{}", refusal.stderr);

    complete_history(&mut cluster, new_id).await;
    let receipts = load.finish().await;
    let votes = receipts[receipts.len() - 1]["certificate"]["votes"].as_array().unwrap();
    assert!(get_numbers(votes, "node_id").contains(&7));
    cluster.verify_from_genesis(&receipts).await;
    let report =
        cluster.audit_running_nodes("--data-dir nodes/7/data --receipts verified.jsonl").await;
    assert_eq!(report["entry_count"], receipts.len() + 2);
    assert_eq!(find_missing_count(&cluster, new_id).await, None);
}

#[tokio::test]
async fn wiped_nodes_join_and_the_last_holders_of_the_history_are_not_removed() {
    let (mut cluster, old_receipts) = start_filled_cluster(5).await;
    let load = Load::start_after(&cluster, old_receipts).await;
    cluster.change_configuration("--max-streams-per-member 9").await;
    // The wiped nodes must learn of epoch 1 from their peers.
    fs::remove_file(cluster.resolve_path("cluster.epochs.json")).unwrap();
    let losses = [&StatePart::ALL[..], &[StatePart::Data], &StatePart::ALL];
    for (node_id, parts) in (0..).map(NodeId).zip(losses) {
        cluster.kill_nodes(&[node_id]).unwrap();
        cluster.wipe_state(node_id, parts).unwrap();
        write_settings(&cluster, node_id, Backfill::Suspended);
        cluster.start_and_wait().await;
        assert_eq!(count_child_processes(&cluster, node_id), 1, "the first enclave must be reaped");
        assert_eq!(cluster.read_metric(node_id, "nuvale_history_complete").await, 0.0);
    }

    cluster.prepare_change("--remove 4").await;
    let submit = "configuration submit change.json";
    let refusal = cluster.invoke_as_operator(&format!("{submit} --timeout 3s")).run().await;
    assert!(refusal.stderr.contains("hold 1 independent copies"), "{}", refusal.stderr);
    refusal.expect_exit_code(1);
    complete_history(&mut cluster, NodeId(0)).await;
    cluster.run_as_operator(&format!("{submit} --timeout 60s")).await;
    cluster.reload_epochs().unwrap();

    // The other two get their history from one that has joined itself.
    cluster.kill_nodes(&[NodeId(3), NodeId(4)]).unwrap();
    complete_history(&mut cluster, NodeId(1)).await;
    complete_history(&mut cluster, NodeId(2)).await;
    cluster.finish_and_audit(load, 2).await;
}

#[tokio::test]
async fn a_node_that_stops_right_after_its_adoption_gives_a_plan_only_if_another_report_has_its_block()
 {
    let (mut cluster, _) = start_filled_cluster(5).await;
    let node_id = NodeId(0);
    cluster.kill_nodes(&[node_id]).unwrap();
    cluster.wipe_state(node_id, &[StatePart::Data]).unwrap();
    write_settings(&cluster, node_id, Backfill::Suspended);
    cluster.start_and_wait().await;
    cluster.kill_all_nodes();
    // This leaves what a crash after the first copy of the snapshot leaves.
    let data_directory = cluster.get_state_path(node_id, StatePart::Data);
    fs::remove_dir_all(data_directory.join("index/joined")).unwrap();
    let entries = fs::read_dir(data_directory.join("log")).unwrap().map(Result::unwrap);
    for entry in entries.filter(|it| it.file_name().to_string_lossy().starts_with("join")) {
        fs::remove_file(entry.path()).unwrap();
    }
    fs::remove_file(data_directory.join("joined-log.end")).unwrap();
    fs::remove_file(data_directory.join("joined-log.trailer")).unwrap();
    let export = format_export(node_id);
    check_export(cluster.invoke_as_operator(&export), Some("its log was wiped or restored")).await;
    // Node 2 stands for a survivor that has missed every block.
    let genesis = Committee::from_genesis(cluster.get_genesis().clone()).unwrap();
    let host_key = read_key_file(cluster.get_directory().get_host_key_file(NodeId(2))).unwrap();
    let empty_log = Replay::new(CommittedState::new(genesis)).finish();
    write_report(&cluster.resolve_path("2.report"), NodeId(2), &host_key, empty_log);
    cluster.run_as_operator(&format_export(NodeId(1))).await;
    let edits = generate_replacements(&mut cluster, [0, 3, 4].map(NodeId)).await + " --remove 2";
    let plan = format!("recovery plan --output plan.json {edits} 0.report");
    let refusal = cluster.invoke_as_operator(&format!("{plan} 2.report"));
    refusal.expect_error(1, "node 0 has logged no certificate since it joined").await;
    cluster.run_as_operator(&format!("{plan} 1.report --accept-unproved-tail")).await;
}

#[tokio::test]
async fn a_node_joins_with_its_own_version_after_its_executable_is_replaced() {
    let (mut cluster, _) = start_filled_cluster(4).await;
    // Without nodes 0 and 1, no quorum attests a snapshot.
    let node_id = NodeId(3);
    cluster.kill_nodes(&[NodeId(0), NodeId(1), node_id]).unwrap();
    cluster.wipe_state(node_id, &[StatePart::Data]).unwrap();
    write_settings(&cluster, node_id, Backfill::Running);
    fs::write(cluster.get_log_file(node_id), "").unwrap();
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let installed = directory.path().join("nuvale");
    fs::hard_link(&cluster.executable, &installed).unwrap();
    let built = std::mem::replace(&mut cluster.executable, installed.clone());
    cluster.start_node(node_id).unwrap();
    cluster.executable = built;
    cluster.wait_for_log(node_id, "startup: starting").await;

    fs::remove_file(&installed).unwrap();
    fs::write(&installed, "another version").unwrap();
    [0, 1].into_iter().for_each(|index| cluster.start_node(NodeId(index)).unwrap());
    cluster.wait_for_log(node_id, "the history is complete").await;
}

#[tokio::test]
async fn a_node_is_killed_at_each_step_of_its_join() {
    let (mut cluster, old_receipts) = start_filled_cluster(4).await;
    for node_id in cluster.list_nodes() {
        let is_logged = async || {
            let report = cluster.invoke_offline_audit(node_id).read_json().await;
            report[0]["entry_count"] == OLD_ENTRY_COUNT
        };
        wait_until("the log has the last certificate", is_logged).await;
    }
    let (load, node_id) = (Load::start_after(&cluster, old_receipts).await, NodeId(3));
    cluster.kill_nodes(&[node_id]).unwrap();
    cluster.wipe_state(node_id, &StatePart::ALL).unwrap();
    let steps = [
        ("restarting from an attested snapshot", Backfill::Suspended),
        ("fetching the history", Backfill::Suspended),
        (": ready", Backfill::Suspended),
        ("startup: starting", Backfill::Running),
        ("the history is complete", Backfill::Running),
    ];
    for (message, backfill) in steps {
        fs::write(cluster.get_log_file(node_id), "").unwrap();
        write_settings(&cluster, node_id, backfill);
        cluster.start_node(node_id).unwrap();
        cluster.wait_for_log(node_id, message).await;
        cluster.kill_nodes(&[node_id]).unwrap();
    }
    cluster.start_and_wait().await;
    load.finish_and_check(&cluster).await;
    // The history has brought the certificate that precedes the load.
    let command = format!("receipt --sequence {} --node 3 --timeout 60s", OLD_ENTRY_COUNT - 1);
    let receipts = cluster.invoke_as_member(OLD_MEMBER, &command).read_json().await;
    assert_eq!(receipts[0]["certificate"]["header"]["checkpoint"]["size"], OLD_ENTRY_COUNT);
    cluster.invoke_offline_audit(node_id).run().await.expect_exit_code(0);
}

#[tokio::test]
async fn after_a_disaster_new_nodes_join_from_the_snapshot_of_the_signed_plan() {
    let (mut cluster, old_receipts) = start_filled_cluster(7).await;
    let load = Load::start_after(&cluster, old_receipts).await;
    let (lost, reports) = destroy_site(&mut cluster, Default::default()).await;
    let edits = generate_replacements(&mut cluster, lost).await;
    install_plan(&cluster, &reports, &edits).await;
    let new_ids = [7, 8, 9].map(NodeId);
    new_ids.iter().for_each(|node_id| write_settings(&cluster, *node_id, Backfill::Suspended));
    cluster.start_and_wait().await;
    load.wait_for_progress().await;

    for node_id in new_ids {
        assert!(find_missing_count(&cluster, node_id).await > Some(0));
        complete_history(&mut cluster, node_id).await;
    }
    cluster.finish_and_audit(load, 1).await;
}

#[tokio::test]
async fn a_plan_names_lost_blocks_without_entries() {
    let (mut cluster, _) = start_filled_cluster(7).await;
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    wait_until("node 0 has every entry", async || {
        let status = cluster.invoke_as_operator("status --json --node 0").read_json().await;
        status[0]["committed_size"] == OLD_ENTRY_COUNT
    })
    .await;
    cluster.stop_nodes(&[NodeId(0)]).await.unwrap();
    // Each start commits blocks without entries.
    for node_id in [3, 1, 2].map(NodeId) {
        cluster.stop_nodes(&[node_id]).await.unwrap();
        if node_id != NodeId(3) {
            cluster.wipe_state(node_id, &[StatePart::Data]).unwrap();
            write_settings(&cluster, node_id, Backfill::Suspended);
        }
        cluster.start_node(node_id).unwrap();
        cluster.wait_until_active(TIMEOUT).await.unwrap();
    }
    cluster.append_lines(0, "after the joins").await;
    cluster.kill_all_nodes();
    for node_id in [0, 1, 2, 3].map(NodeId) {
        cluster.run_as_operator(&format_export(node_id)).await;
    }
    let edits = generate_replacements(&mut cluster, [4, 5, 6].map(NodeId)).await;
    let plan = format!("recovery plan --output plan.json {edits} 0.report 1.report 2.report");
    let refused = cluster.invoke_as_operator(&format!("{plan} --remove 3 --max-faulty 1"));
    refused.expect_error(1, "no remaining node holds block").await;
    cluster.run_as_operator(&format!("{plan} 3.report")).await;
}

#[tokio::test]
async fn a_plan_names_the_history_that_no_survivor_has_fetched() {
    let (mut cluster, _) = start_filled_cluster(4).await;
    for node_id in [0, 1].map(NodeId) {
        cluster.kill_nodes(&[node_id]).unwrap();
        cluster.wipe_state(node_id, &[StatePart::Data]).unwrap();
        write_settings(&cluster, node_id, Backfill::Suspended);
        cluster.start_and_wait().await;
    }
    let node_ids = cluster.list_nodes();
    cluster.stop_nodes(&node_ids).await.unwrap();
    for node_id in [0, 1, 2].map(NodeId) {
        cluster.run_as_operator(&format_export(node_id)).await;
    }
    let edits = cluster.generate_nodes(&[4, 5]).await;
    let plan = format!("recovery plan {edits} --replace 3=4 0.report 1.report");
    let message = format!("to {}; add the report", OLD_ENTRY_COUNT - 1);
    for report in ["", "2.report"] {
        let command = format!("{plan} {report} --replace 2=5 --output refused.json");
        cluster.invoke_as_operator(&command).expect_error(1, &message).await;
    }
    cluster.run_as_operator(&format!("{plan} 2.report --output complete.json")).await;
    cluster
        .run_as_operator(&format!("{plan} --replace 2=5 --accept-lost-history --output plan.json"))
        .await;
}

/// Runs `nuvale bench`, and returns the totals of its report.
fn spawn_bench(cluster: &TestCluster, rate: u32, duration_s: u32) -> JoinHandle<Value> {
    let [workload_file, report_file] =
        ["load.toml", "load.json"].map(|name| cluster.resolve_path(name));
    let shape = LoadShape { rate, duration_s, timeout_s: 60 };
    fs::write(&workload_file, format_workload(cluster.get_genesis().members.len(), shape)).unwrap();
    let bench = cluster.invoke_in_directory("bench --timeout 60s");
    let bench = bench.with_path("--workload", workload_file).with_path("--json", &report_file);
    tokio::spawn(async move {
        bench.run().await.expect_exit_code(0);
        serde_json::from_slice::<Value>(&fs::read(report_file).unwrap()).unwrap()["total"].take()
    })
}

/// Starts the node, and prints how long it takes to vote. `proposal` promotes it.
async fn measure_join(cluster: &mut TestCluster, node_id: NodeId, proposal: Option<&str>) {
    let start = Instant::now();
    cluster.start_node(node_id).unwrap();
    if let Some(proposal) = proposal {
        cluster.run_as_operator(&format!("configuration submit --timeout 60s {proposal}")).await;
        cluster.reload_epochs().unwrap();
    }
    cluster.wait_until_active(TIMEOUT).await.unwrap();
    let vote_duration = start.elapsed();
    let size = get_committed_size(cluster).await;
    wait_until("the history is complete", async || {
        find_missing_count(cluster, node_id).await.is_none()
    })
    .await;
    let log = fs::read_to_string(cluster.get_log_file(node_id)).unwrap();
    let snapshot = log.lines().find_map(|line| line.split_once("attested snapshot ")).unzip().1;
    eprintln!(
        "node {node_id}: votes after {vote_duration:.1?} at size {size}, \
         complete after {:.1?}, snapshot {snapshot:?}",
        start.elapsed()
    );
}

#[tokio::test]
#[ignore = "needs a release build, about 16 cores and 20 GB; prints its figures with --nocapture"]
async fn joining_takes_equally_long_at_ledger_sizes_a_factor_of_10_apart() {
    for (fill_s, load_s) in [(3, 6), (34, 25)] {
        let specification =
            ClusterSpecification { member_count: 400, test_ledger: true, ..Default::default() };
        let mut cluster = TestCluster::create_from(specification).await;
        cluster.start_and_wait().await;
        let edits = cluster.generate_nodes(&[7]).await;
        cluster.change_configuration(&edits).await;
        let filled = spawn_bench(&cluster, 85_000, fill_s).await.unwrap();
        eprintln!("a ledger of {} entries:", filled["acknowledged_count"]);

        let load = spawn_bench(&cluster, 10_000, load_s);
        for (node_id, is_enabled) in [(NodeId(1), true), (NodeId(2), false)] {
            cluster.kill_nodes(&[node_id]).unwrap();
            cluster.wipe_state(node_id, &StatePart::ALL).unwrap();
            let settings_file = cluster.get_directory().get_settings_file(node_id);
            fs::write(settings_file, format!("[join]\nenabled = {is_enabled}")).unwrap();
            measure_join(&mut cluster, node_id, None).await;
        }
        eprintln!("appends: {}", load.await.unwrap());

        cluster.prepare_change("--replace 0=7").await;
        cluster.kill_nodes(&[NodeId(0)]).unwrap();
        cluster.wipe_state(NodeId(0), &StatePart::ALL).unwrap();
        let size = get_committed_size(&cluster).await;
        let load = spawn_bench(&cluster, 100_000, 5);
        wait_until("the load has begun", async || get_committed_size(&cluster).await > size).await;
        measure_join(&mut cluster, NodeId(7), Some("change.json")).await;
        eprintln!("appends: {}", load.await.unwrap());
    }
}

#[tokio::test]
async fn sigterm_ends_a_node_that_is_about_to_restart_from_its_snapshot() {
    let (mut cluster, node_id) = (TestCluster::create(4).await, NodeId(3));
    (0..3).for_each(|node_id| cluster.start_node(NodeId(node_id)).unwrap());
    let receipts = cluster.append_lines(OLD_MEMBER, &"entry\n".repeat(OLD_ENTRY_COUNT)).await;
    let _load = Load::start_after(&cluster, receipts).await;
    write_settings(&cluster, node_id, Backfill::Running);
    // The node inherits a child that lives as long as it does, and waits for that child before its restart.
    let script = r#"tail --pid $$ -f /dev/null >/dev/null 2>&1 & exec "$@""#;
    let mut command = tokio::process::Command::new("sh");
    command.args(["-c", script, "sh", crate::support::EXECUTABLE]);
    command
        .args(cluster.build_node_command(node_id).get_args())
        .stderr(std::process::Stdio::piped());
    let node = command.kill_on_drop(true).spawn().unwrap();
    wait_until("the node has adopted a snapshot and closed its port", async || {
        cluster.get_directory().path().join("nodes/3/data/log/join.snapshot").exists()
            && std::net::TcpStream::connect(&cluster.get_genesis().nodes[3].client_address).is_err()
    })
    .await;
    let pid = rustix::process::Pid::from_raw(node.id().unwrap() as i32).unwrap();
    rustix::process::kill_process(pid, rustix::process::Signal::TERM).unwrap();
    crate::support::Outcome::collect(node).await.expect_exit_code(0);
}
