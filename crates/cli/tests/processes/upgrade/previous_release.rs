//! The nodes and clients of the previous release, which `.ci/upgrade` builds.

use std::fs;
use std::path::PathBuf;

use futures::future::join_all;
use nuvale_testkit::local_cluster::ClusterSpecification;
use nuvale_types::{FormatVersion, NodeId};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

use super::stored_data::{check_nodes, open_cluster_fixture};
use super::{FIRST_FIXTURE, activate_latest_version, check_ledger, open_fixture};
use crate::arbitrary_input::peers::impersonate_node;
use crate::archive::{
    configure_archive, get_archive_directory, invoke_archive_audit, start_archiving,
};
use crate::faults::late_vote::send_distant_votes;
use crate::reconfiguration::disaster::install_plan;
use crate::reconfiguration::lost_state::invoke_export;
use crate::support::{EXECUTABLE, Invocation, Load, Outcome, TIMEOUT, TestCluster, wait_until};

const PREVIOUS_VERSION: &str = "0.7.0";
const VERSION_ERROR: &str = "format_version is 3, and this program supports 1";

fn get_previous_executable() -> PathBuf {
    std::env::var_os("NUVALE_PREVIOUS_RELEASE").unwrap().into()
}

async fn create_version_1_cluster(node_count: u16) -> TestCluster {
    let specification = ClusterSpecification {
        node_count,
        member_count: 4,
        format_version: FormatVersion::V1,
        ..Default::default()
    };
    TestCluster::create_from(specification).await
}

/// Expects an audit to refuse a file's version, and to print no result.
async fn expect_refused_copy(audit: Invocation) {
    assert_eq!(audit.expect_error(1, "use a newer build").await.stdout, "");
}

/// A new ledger of the previous release, with its nodes and clients.
async fn start_previous_release() -> TestCluster {
    let mut cluster = create_version_1_cluster(4).await;
    cluster.executable = get_previous_executable();
    cluster.client_executable = get_previous_executable();
    cluster.start_and_wait().await;
    cluster
}

async fn upgrade_node(cluster: &mut TestCluster, node_id: NodeId) {
    cluster.executable = EXECUTABLE.into();
    cluster.stop_nodes(&[node_id]).await.unwrap();
    cluster.start_node(node_id).unwrap();
    wait_until("the status has each node's version", async || {
        cluster.get_operator_client().get_status().await.into_iter().all(|report| {
            let expected = match report.node_id <= node_id {
                true => (env!("CARGO_PKG_VERSION"), FormatVersion::LATEST.0),
                false => (PREVIOUS_VERSION, 1),
            };
            report.status.is_ok_and(|it| (&*it.version, it.max_format_version.0) == expected)
        })
    })
    .await;
}

async fn start_upgraded_cluster() -> TestCluster {
    let mut cluster = start_previous_release().await;
    for node_id in cluster.list_nodes() {
        upgrade_node(&mut cluster, node_id).await;
    }
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    cluster
}

#[tokio::test]
#[ignore = "needs NUVALE_PREVIOUS_RELEASE, as .ci/upgrade builds it"]
async fn its_clients_work_through_an_upgrade_node_by_node() {
    let mut cluster = start_previous_release().await;
    let load = Load::start(&cluster).await;
    let until = cluster.append_lines(3, "before the upgrade").await[0]["recorded_at"].clone();
    let export = format!("export --timeout 60s --until {}", until.as_str().unwrap());
    let complete_range = cluster.invoke_as_auditor(&export).read_json().await;
    assert!(!complete_range.is_empty());

    for node_id in cluster.list_nodes() {
        upgrade_node(&mut cluster, node_id).await;
        // With two nodes of each release, neither has a quorum.
        if node_id != NodeId(1) {
            load.wait_for_progress().await;
        }
    }
    cluster.wait_for_log(NodeId(0), "it has peer protocol 4").await;
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    cluster.start_standby_nodes(&[4]).await;
    cluster.wait_until_active(TIMEOUT).await.unwrap();
    let mut receipts = load.finish().await;
    receipts.extend(cluster.append_lines(3, "after the upgrade").await);
    let until = cluster.append_lines(3, "last").await[0]["recorded_at"].clone();

    let mut altered_receipt = receipts.last().unwrap().clone();
    altered_receipt["recorded_at"] = "2000-01-01T00:00:00.000Z".into();
    fs::write(cluster.resolve_path("altered.jsonl"), altered_receipt.to_string()).unwrap();

    let mut outputs = Vec::new();
    for executable in [get_previous_executable(), EXECUTABLE.into()] {
        cluster.client_executable = executable;
        cluster.verify_from_genesis(&receipts).await;
        let report = cluster.audit_running_nodes("--receipts verified.jsonl").await;
        assert_eq!(report["entry_count"], receipts.len() + 3);
        cluster.invoke_offline_audit(NodeId(0)).read_json().await;
        let verify_altered = cluster.invoke_as_operator("verify altered.jsonl");
        verify_altered.expect_error(1, "recorded_at").await;
        cluster.run_as_operator("status").await;
        assert_eq!(cluster.invoke_as_auditor(&export).read_json().await, complete_range);
        let run = |command: &str| cluster.invoke_as_member(3, command).read_json();
        cluster.verify_lines(&run("receipt --stream 0 --sequence 0").await).await;
        cluster.verify_lines(&run("read --timeout 60s").await).await;
        assert_eq!(run("list").await.len(), 3);
        let range = format!("--since 2020-01-01 --until {}", until.as_str().unwrap());
        outputs.push(run(&format!("export --timeout 60s {range}")).await);
    }
    assert!(!outputs[0].is_empty());
    assert_eq!(outputs[0], outputs[1]);
}

#[tokio::test]
#[ignore = "needs NUVALE_PREVIOUS_RELEASE, as .ci/upgrade builds it"]
async fn its_clients_read_evidence_archived_entries_and_earlier_epochs_from_upgraded_nodes() {
    let (_guard, mut cluster) = open_cluster_fixture(PREVIOUS_VERSION).await;
    cluster.client_executable = get_previous_executable();
    cluster.start_all_nodes().unwrap();
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    let receipts = cluster.append_lines(3, "after the upgrade").await;
    check_nodes(&cluster, &receipts).await;
}

#[tokio::test]
#[ignore = "needs NUVALE_PREVIOUS_RELEASE, as .ci/upgrade builds it"]
async fn the_cluster_of_0_1_0_continues_after_the_previous_release_has_converted_it() {
    let (_guard, mut cluster) = open_fixture(FIRST_FIXTURE).await;
    cluster.executable = get_previous_executable();
    cluster.client_executable = get_previous_executable();
    cluster.start_and_wait().await;
    let load = Load::start(&cluster).await;
    for node_id in cluster.list_nodes() {
        upgrade_node(&mut cluster, node_id).await;
    }
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    let receipts = load.finish().await;
    check_ledger(&cluster, &receipts).await;
    cluster.client_executable = EXECUTABLE.into();
    check_ledger(&cluster, &receipts).await;
}

/// Its close records have 5 signatures, and that release accepts 4 control records in a batch.
#[tokio::test]
#[ignore = "needs NUVALE_PREVIOUS_RELEASE, as .ci/upgrade builds it"]
async fn its_audit_is_refused_once_a_ledger_whose_max_faulty_is_4_has_a_close_record() {
    let mut cluster = create_version_1_cluster(13).await;
    cluster.start_and_wait().await;
    let until = cluster.append_lines(0, "entry").await[0]["recorded_at"].clone();
    let export = format!("export --timeout 60s --until {}", until.as_str().unwrap());
    cluster.invoke_as_auditor(&export).read_json().await;
    // An audit ends with the last entry.
    let receipts = cluster.append_lines(0, "after the close record").await;
    let audit = "audit --timeout 60s";
    cluster.invoke_as_auditor(audit).run().await.expect_exit_code(0);
    cluster.invoke_as_auditor("read --node 0 --min-size 2 --timeout 60s").read_json().await;

    cluster.client_executable = get_previous_executable();
    cluster.verify_lines(&receipts).await;
    let outcome = cluster.invoke_as_auditor(audit).expect_error(1, "upgrade the client").await;
    assert_eq!(outcome.stdout, "");
    expect_refused_copy(cluster.invoke_from_genesis("audit --data-dir nodes/0/data")).await;
}

#[tokio::test]
#[ignore = "needs NUVALE_PREVIOUS_RELEASE, as .ci/upgrade builds it"]
async fn its_audit_accepts_an_archive_until_the_activation_and_then_refuses_it() {
    let mut cluster = create_version_1_cluster(4).await;
    let (_, url) = get_archive_directory(&cluster);
    configure_archive(&cluster, &url, "").await;
    let load = start_archiving(&mut cluster).await;
    let invoke_previous_audit = |cluster: &mut TestCluster| {
        cluster.client_executable = get_previous_executable();
        let audit = cluster.invoke_from_genesis("audit --json").with_arguments(["--archive", &url]);
        cluster.client_executable = EXECUTABLE.into();
        audit
    };
    invoke_previous_audit(&mut cluster).read_json().await;

    activate_latest_version(&cluster).await;
    let receipt = cluster.append_lines(3, "of version 2").await.remove(0);
    wait_until("the archive has the activation", async || {
        let summary = invoke_archive_audit(&cluster, &url).read_json().await.remove(0);
        summary["entry_count"].as_u64() > receipt["position"].as_u64()
    })
    .await;
    load.finish().await;
    expect_refused_copy(invoke_previous_audit(&mut cluster)).await;
}

#[tokio::test]
#[ignore = "needs NUVALE_PREVIOUS_RELEASE, as .ci/upgrade builds it"]
async fn its_audit_refuses_a_directory_after_an_unproved_tail() {
    let mut cluster = create_version_1_cluster(4).await;
    cluster.start_and_wait().await;
    let mut receipts = cluster.append_lines(0, "before the recovery").await;
    cluster.stop_nodes(&[NodeId(0)]).await.unwrap();
    cluster.kill_all_nodes();
    invoke_export(&cluster, NodeId(0), "").run().await.expect_exit_code(0);
    let edits = cluster.generate_nodes(&[4, 5, 6]).await
        + " --replace 1=4 --replace 2=5 --replace 3=6 --accept-unproved-tail";
    install_plan(&cluster, &["0.report".into()], &edits).await;
    cluster.start_and_wait().await;
    receipts.extend(cluster.append_lines(0, "after the recovery").await);
    cluster.verify_from_genesis(&receipts).await;

    // The version must outlast a restart.
    let node_ids = cluster.list_running_nodes();
    cluster.stop_nodes(&node_ids).await.unwrap();
    cluster.start_and_wait().await;
    cluster.stop_nodes(&node_ids).await.unwrap();
    let audit = "audit --json --data-dir nodes/0/data";
    let summary = cluster.invoke_from_genesis(audit).read_json().await.remove(0);
    assert_eq!(summary["unproved_tails"].as_array().unwrap().len(), 1);
    cluster.client_executable = get_previous_executable();
    for node_id in node_ids {
        let audit = format!("audit --data-dir nodes/{node_id}/data");
        expect_refused_copy(cluster.invoke_from_genesis(&audit)).await;
    }
}

#[tokio::test]
#[ignore = "needs NUVALE_PREVIOUS_RELEASE, as .ci/upgrade builds it"]
async fn its_evidence_command_is_refused_if_a_proof_omits_headers() {
    let mut cluster = create_version_1_cluster(4).await;
    cluster.start_and_wait().await;
    let (mut cluster, signer) = impersonate_node(cluster).await;
    send_distant_votes(&cluster, &signer).await;
    for node_id in cluster.list_running_nodes() {
        let evidence = format!("evidence --timeout 60s --node {node_id}");
        let has_lines = async || !cluster.invoke_as_auditor(&evidence).read_json().await.is_empty();
        wait_until("the evidence is printed", has_lines).await;
    }
    cluster.client_executable = get_previous_executable();
    let evidence = cluster.invoke_as_auditor("evidence --timeout 60s");
    assert_eq!(evidence.expect_error(1, "upgrade the client").await.stdout, "");
}

#[tokio::test]
#[ignore = "needs NUVALE_PREVIOUS_RELEASE, as .ci/upgrade builds it"]
async fn an_activation_under_load_waits_for_the_last_node() {
    let mut cluster = start_previous_release().await;
    cluster.client_executable = EXECUTABLE.into();
    let load = Load::start(&cluster).await;
    for node_id in [0, 1, 2].map(NodeId) {
        upgrade_node(&mut cluster, node_id).await;
    }
    load.wait_for_progress().await;
    cluster.prepare_change("--format-version 2").await;
    let submit = cluster.invoke_as_operator("configuration submit --timeout 3s change.json");
    submit.expect_error(1, "nodes [3] do not report support for format version 2").await;

    upgrade_node(&mut cluster, NodeId(3)).await;
    activate_latest_version(&cluster).await;
    cluster.finish_and_audit(load, 1).await;
    let propose = "configuration propose --format-version 1 --output back.json";
    cluster.invoke_as_operator(propose).expect_error(1, "format_version never decreases").await;
}

#[tokio::test]
#[ignore = "needs NUVALE_PREVIOUS_RELEASE, as .ci/upgrade builds it"]
async fn its_clients_fail_without_a_wrong_answer_after_the_activation() {
    let mut cluster = start_upgraded_cluster().await;
    let mut appender = cluster.invoke_as_member(0, "append --timeout 5s --lines -").spawn();
    let mut stdin = appender.stdin.take().unwrap();
    let mut stdout = BufReader::new(appender.stdout.take().unwrap()).lines();
    stdin.write_all(b"of version 1\n").await.unwrap();
    stdout.next_line().await.unwrap().unwrap();

    cluster.client_executable = EXECUTABLE.into();
    activate_latest_version(&cluster).await;
    let receipt = cluster.append_lines(3, "of version 2").await.remove(0);
    fs::write(cluster.resolve_path("receipt.jsonl"), receipt.to_string()).unwrap();

    // The entry may commit, so the outcome must be unknown, and no rejection.
    stdin.write_all(b"of version 2\n").await.unwrap();
    drop(stdin);
    assert_eq!(stdout.next_line().await.unwrap(), None);
    let outcome = Outcome::collect(appender).await.expect_exit_code(3);
    assert!(outcome.stderr.contains("unknown"), "{}", outcome.stderr);

    cluster.client_executable = get_previous_executable();
    let until = receipt["recorded_at"].as_str().unwrap();
    let commands = [
        "append --key members/1.key receipt.jsonl",
        "read --key auditor.key",
        &format!("export --key auditor.key --until {until}"),
        "list --key members/3.key",
        "receipt --key members/3.key --stream 0 --sequence 0",
        "audit --key auditor.key",
        "configuration show",
    ];
    let expect_failure = async |command: &str| {
        let invocation = cluster.invoke_from_genesis(&format!("{command} --timeout 5s"));
        assert_eq!(invocation.expect_error(3, VERSION_ERROR).await.stdout, "", "{command}");
    };
    join_all(commands.map(expect_failure)).await;
    cluster.invoke_from_genesis("verify receipt.jsonl").expect_error(1, "newer epoch proofs").await;
    cluster.invoke_as_operator("verify receipt.jsonl").expect_error(2, VERSION_ERROR).await;

    expect_refused_copy(cluster.invoke_from_genesis("audit --data-dir nodes/0/data")).await;
}
