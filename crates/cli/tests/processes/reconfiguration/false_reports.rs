//! A malicious survivor signs a false report.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use nuvale_api::files::{read_key_file, write_cluster_file};
use nuvale_execution::fixtures::{Branch, Tampering};
use nuvale_execution::{FullBlock, Recovered};
use nuvale_recovery::{ReportKind, SurvivorReport};
use nuvale_types::encoding::encode;
use nuvale_types::fixtures::{
    build_committee, build_committee_with_version, collect_signatures, derive_host_key,
};
use nuvale_types::{
    Block, Committee, Domain, FormatVersion, LedgerId, Lock, LockKind, NodeId, SigningKey,
    Statement,
};

use super::disaster::{destroy_site, format_export, format_removals, install_plan};
use crate::support::{Invocation, Load, TestCluster, generate_lines, wait_until};

/// The signed part of a report, as `docs/reference/formats.md` specifies it.
type Content = (u8, LedgerId, NodeId, Vec<u8>, Vec<Arc<Block>>, Vec<Arc<FullBlock>>);

pub fn read_report(path: &Path, genesis: &Committee) -> (NodeId, Recovered) {
    let report = SurvivorReport::decode(fs::read(path).unwrap(), genesis).unwrap();
    (report.node_id, report.recovered)
}

pub fn write_report(path: &Path, node_id: NodeId, host_key: &SigningKey, report: Recovered) {
    let Recovered { state, recent_blocks, uncommitted_blocks, .. } = report;
    let ledger_id = state.committee().ledger_id();
    let content: Content =
        (1_u8, ledger_id, node_id, state.encode(), recent_blocks, uncommitted_blocks);
    let signature = host_key.sign(&Domain::SurvivorReport.encode(&content));
    fs::write(path, encode(&(content, host_key.public_key(), signature))).unwrap();
}

/// Nodes 4, 5 and 6 are lost. Node 1 led the view.
#[tokio::test]
async fn a_leader_that_omits_a_parent_is_named_and_the_acknowledged_entry_is_kept() {
    let (directory, committee) =
        (tempfile::tempdir().unwrap(), build_committee_with_version(7, 1, FormatVersion::V1));
    write_cluster_file(directory.path().join("cluster.toml"), committee.configuration()).unwrap();
    let first = Branch::new(committee).add_entries(&["first"]);
    let acknowledged = first.add_entries(&["acknowledged"]);
    let conflicting = first.add_entries(&["x"]).add_pipelined_entry("y").replay_log();
    let tampered = Tampering::OmitAncestors.apply(conflicting.clone());
    let reports =
        [conflicting, tampered.clone(), acknowledged.replay_log(), acknowledged.replay_log()];
    for (node_id, report) in (0..).map(NodeId).zip(reports) {
        let path = directory.path().join(format!("{node_id}.report"));
        write_report(&path, node_id, &derive_host_key(node_id), report);
    }
    let impostor_path = directory.path().join("impostor.report");
    write_report(&impostor_path, NodeId(2), &derive_host_key(NodeId(1)), tampered);
    let plan = |reports: &str| {
        let edits = "--remove 4 --remove 5 --remove 6 --max-faulty 1 --rekey keys.toml";
        let command = format!("recovery plan --cluster . --output plan.json {edits} {reports}");
        Invocation::new(&command).with_working_directory(directory.path())
    };
    let keygen =
        "keygen node --cluster-dir new --node 1 --peer-address new:1 --client-address new:2";
    let keys = Invocation::new(keygen).with_working_directory(directory.path()).run().await;
    fs::write(directory.path().join("keys.toml"), keys.expect_exit_code(0).stdout).unwrap();

    let honest = "0.report 2.report 3.report";
    plan(&format!("impostor.report {honest}"))
        .expect_error(1, "\"impostor.report\" is not signed")
        .await;
    plan(&format!("1.report {honest}")).expect_error(1, "leave out the report \"1.report\"").await;
    let summary = plan(honest).run().await.expect_exit_code(0).stdout;
    assert!(summary.contains(&acknowledged.get_tip().checkpoint.root.to_string()), "{summary}");
}

/// With an echo round, the locks of nodes 2 and 3 decide the fork, so the plan needs no report left out.
#[tokio::test]
async fn a_leader_that_omits_a_parent_displaces_no_locked_entry() {
    let (directory, committee) = (tempfile::tempdir().unwrap(), build_committee(7, 1));
    write_cluster_file(directory.path().join("cluster.toml"), committee.configuration()).unwrap();
    let first = Branch::new(committee.clone()).add_entries(&["first"]);
    let acknowledged = first.add_entries(&["acknowledged"]);
    let conflicting = first.add_entries(&["x"]).add_pipelined_entry("y").replay_log();
    let tampered = Tampering::OmitAncestors.apply(conflicting.clone());
    let logs = [
        (conflicting, &first),
        (tampered, &first),
        (acknowledged.replay_log(), &acknowledged),
        (acknowledged.replay_log(), &acknowledged),
    ];
    for (node_id, (recovered, voted)) in (0..).map(NodeId).zip(logs) {
        let (block, host_key) =
            (voted.find_tip_header().unwrap().compute_id(), derive_host_key(node_id));
        let signatures = collect_signatures(&committee, Statement::Proposal(block), 5);
        let report = SurvivorReport {
            kind: ReportKind::Complete,
            node_id,
            host_key: host_key.public_key(),
            recovered,
            missing_history: Default::default(),
            later_proofs: Vec::new(),
            lock: Some(Lock { block, kind: LockKind::Echoes, signatures }.into()),
        };
        let path = directory.path().join(format!("{node_id}.report"));
        fs::write(path, report.sign_and_encode(&host_key)).unwrap();
    }
    let run_command = async |command: &str| {
        let invocation = Invocation::new(command).with_working_directory(directory.path());
        invocation.run().await.expect_exit_code(0).stdout
    };
    let keygen =
        "keygen node --cluster-dir new --node 1 --peer-address new:1 --client-address new:2";
    fs::write(directory.path().join("keys.toml"), run_command(keygen).await).unwrap();
    let edits = "--remove 4 --remove 5 --remove 6 --max-faulty 1 --rekey keys.toml";
    for reports in ["0.report 1.report 2.report 3.report", "0.report 2.report 3.report"] {
        let plan = format!("recovery plan --cluster . --output plan.json {edits} {reports}");
        let summary = run_command(&plan).await;
        assert!(summary.contains(&acknowledged.get_tip().checkpoint.root.to_string()), "{summary}");
        fs::remove_file(directory.path().join("plan.json")).unwrap();
    }
}

#[tokio::test]
async fn no_tampering_gets_another_survivor_named_or_loses_a_receipt() {
    let mut cluster = TestCluster::start(7).await;
    let load = Load::start(&cluster).await;
    load.wait_for_progress().await;
    let (lost, reports) = destroy_site(&mut cluster, Duration::ZERO).await;
    let genesis = Committee::from_genesis(cluster.get_genesis().clone()).unwrap();
    // The report with the highest certificate has the most influence.
    let decoded = reports.iter().map(|name| read_report(&cluster.resolve_path(name), &genesis));
    let (node_id, report) = decoded.max_by_key(|(_, report)| report.state.tip().height).unwrap();
    let host_key = read_key_file(cluster.get_directory().get_host_key_file(node_id)).unwrap();
    let path = cluster.resolve_path(&format!("{node_id}.report"));

    let mut named_count = 0;
    for tampering in Tampering::ALL {
        write_report(&path, node_id, &host_key, tampering.apply(report.clone()));
        let (edits, reports) = (format_removals(lost), reports.join(" "));
        let plan = format!("recovery plan --output {tampering:?}.json {edits} {reports}");
        let outcome = cluster.invoke_as_operator(&plan).run().await;
        let is_named =
            outcome.stderr.contains(&format!("leave out the report \"{node_id}.report\""));
        assert!(outcome.exit_code == Some(0) || is_named, "{tampering:?}: {}", outcome.stderr);
        named_count += usize::from(is_named);
    }
    assert!(named_count > 0, "false stream heads went unnoticed");

    write_report(&path, node_id, &host_key, Tampering::OmitAllBlocks.apply(report));
    install_plan(&cluster, &reports, &format_removals(lost)).await;
    cluster.start_and_wait().await;
    load.wait_for_progress().await;
    cluster.finish_and_audit(load, 1).await;
}

/// Two survivors lag by more blocks than a report has, so one true report faces one false one.
#[tokio::test]
async fn a_dispute_over_stream_heads_ends_once_the_survivors_catch_up() {
    let mut cluster = TestCluster::start(7).await;
    cluster.append_lines(0, "on all nodes").await;
    cluster.stop_nodes(&[2, 3].map(NodeId)).await.unwrap();
    // A report has at most 64 MiB of committed blocks.
    let size = 1 + cluster.append_lines(0, &generate_lines(60_000, 1200)).await.len() as u64;
    let (survivor_ids, genesis) =
        ([0, 1, 2, 3].map(NodeId), Committee::from_genesis(cluster.get_genesis().clone()).unwrap());
    let stop_and_plan = async |cluster: &mut TestCluster| {
        let running_ids = cluster.list_running_nodes();
        cluster.stop_nodes(&running_ids).await.unwrap();
        for node_id in survivor_ids {
            fs::remove_file(cluster.resolve_path(&format!("{node_id}.report"))).ok();
            cluster.run_as_operator(&format_export(node_id)).await;
        }
        let path = cluster.resolve_path("0.report");
        let (node_id, report) = read_report(&path, &genesis);
        let host_key = read_key_file(cluster.get_directory().get_host_key_file(node_id)).unwrap();
        write_report(&path, node_id, &host_key, Tampering::AddStreamHead.apply(report));
        let edits = format_removals([4, 5, 6].map(NodeId));
        cluster.invoke_as_operator(&format!(
            "recovery plan --output plan.json {edits} 0.report 1.report 2.report 3.report"
        ))
    };
    stop_and_plan(&mut cluster).await.expect_error(1, "leave out none of them").await;

    // The faulty survivor does not help.
    survivor_ids[1..].iter().for_each(|node_id| cluster.start_node(*node_id).unwrap());
    wait_until("the survivors have caught up", async || {
        let reports = cluster.get_operator_client().get_status().await;
        reports.iter().flat_map(|it| &it.status).filter(|it| it.committed_size == size).count() == 3
    })
    .await;
    stop_and_plan(&mut cluster).await.expect_error(1, "leave out the report \"0.report\"").await;
}
