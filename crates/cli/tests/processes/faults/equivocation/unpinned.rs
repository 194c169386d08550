//! The same scenarios while the nodes deliver their timeouts. The view can end before the fault
//! occurs, and a fork needs two submissions within half a view timer. A miss is an expected failure.

use std::panic::AssertUnwindSafe;
use std::time::Duration;

use futures::FutureExt;
use nuvale_test_support::allow_timing_failure;
use nuvale_types::{Certificate, View};

use super::*;
use crate::faults::evidence::has_equivocated;
use crate::faults::{find_view_and_leader, set_behavior, start_cluster};

const MAX_INJECTION_COUNT: usize = 3;

struct ForkedCluster {
    cluster: TestCluster,
    leader: NodeId,
    receipts: Vec<Value>,
    ledgers: Vec<Vec<Value>>,
}

/// Breaks `leader`, and appends through one node of each half. Returns the receipts and both ledgers.
async fn append_and_read_both_halves(
    cluster: &TestCluster,
    leader: NodeId,
) -> (Vec<Value>, Vec<Vec<Value>>) {
    let routes = list_routes(cluster, leader);
    let writers =
        join_all(routes.map(|(member_id, node_id)| open_writer(cluster, member_id, node_id))).await;
    set_behavior(cluster, leader, "equivocate").await;
    let first = writers[0].append("instruction".into());
    // The leader must propose the first alone, or both halves may get the second before it.
    tokio::time::sleep(Duration::from_millis(15)).await;
    let entries = try_join_all([first, writers[1].append("instruction".into())]).await.unwrap();
    (build_receipts(&entries), read_both_halves(cluster, leader, 3).await)
}

async fn has_view_ended(cluster: &TestCluster, view: View) -> bool {
    let reports = cluster.get_operator_client().get_status().await;
    reports.into_iter().filter_map(|report| report.status.ok()).any(|status| status.view > view)
}

/// Returns `None` unless both halves commit different entries at one position in the leader's view.
async fn try_fork_cluster() -> Option<ForkedCluster> {
    let cluster = start_cluster(CommitRule::EnclaveOnly, 3).await;
    let (view, leader) = find_view_and_leader(&cluster).await;
    let appends = AssertUnwindSafe(append_and_read_both_halves(&cluster, leader));
    let Ok((receipts, ledgers)) = appends.catch_unwind().await else {
        // A leader change during the fork can stop one half before it has both entries.
        assert!(has_view_ended(&cluster, view).await, "a request failed without a leader change");
        return None;
    };
    cluster.verify_lines(&receipts).await;
    if receipts[0]["position"] != receipts[1]["position"] {
        return None;
    }
    let has_one_view = receipts.iter().all(|receipt| {
        let certificate: Certificate =
            serde_json::from_value(receipt["certificate"].clone()).unwrap();
        certificate.header.view == view
    });
    has_one_view.then_some(ForkedCluster { cluster, leader, receipts, ledgers })
}

#[tokio::test]
async fn enclave_only_clients_see_different_entries_at_one_position() {
    let Some(fork) = try_fork_cluster().await else { return allow_timing_failure(false) };
    assert_forked(&fork.ledgers);
    allow_timing_failure(true);
}

#[tokio::test]
async fn the_audit_finds_the_fork_of_an_enclave_only_ledger() {
    let Some(fork) = try_fork_cluster().await else { return allow_timing_failure(false) };
    check_fork_audits(&fork.cluster, fork.leader, &fork.receipts).await;
    allow_timing_failure(true);
}

/// Holds with or without a conflict, so it is no expected failure.
#[tokio::test]
async fn hybrid_clients_see_the_same_entries() {
    let cluster = start_cluster(CommitRule::Hybrid, 3).await;
    let leader = cluster.find_leader().await.unwrap();
    let (receipts, ledgers) = append_and_read_both_halves(&cluster, leader).await;
    cluster.verify_lines(&receipts).await;
    assert_eq!(ledgers[0], ledgers[1]);
}

/// Repeats only the injection, if the view ends before the leader has sent both proposals.
async fn start_cluster_with_equivocation() -> (TestCluster, NodeId) {
    for _ in 0..MAX_INJECTION_COUNT {
        let cluster = start_cluster(CommitRule::Hybrid, 1).await;
        let (view, leader) = find_view_and_leader(&cluster).await;
        set_behavior(&cluster, leader, "equivocate").await;
        assert_eq!(cluster.append_lines(0, "instruction").await[0]["position"], 1);
        if has_equivocated(&cluster, leader) {
            return (cluster, leader);
        }
        assert!(has_view_ended(&cluster, view).await, "the leader of {view} did not equivocate");
    }
    panic!("the view ended before the equivocation in {MAX_INJECTION_COUNT} clusters");
}

#[tokio::test]
async fn one_entry_on_an_idle_ledger_exposes_the_leader() {
    let (cluster, leader) = start_cluster_with_equivocation().await;
    let expected = ExpectedEvidence::from_required(&[(leader, EvidenceKind::ConflictingProposals)]);
    expected.wait_for_evidence(&cluster).await;
}

#[tokio::test]
async fn check_reports_p2_for_an_enclave_only_ledger() {
    let cluster = start_cluster(CommitRule::EnclaveOnly, 8).await;
    let load = RecordedLoad::start(&cluster, LoadShape { timeout_s: 3, ..LoadShape::LIGHT }).await;
    let (view, leader) = find_view_and_leader(&cluster).await;
    set_behavior(&cluster, leader, "equivocate").await;
    let (_, check) = load.finish(&cluster).await;
    let has_reported_fork = check.exit_code == Some(1) && check.stdout.contains("P2");
    if check.exit_code == Some(0) {
        let reports = cluster.get_operator_client().get_status().await;
        let sizes = list_routes(&cluster, leader).map(|(_, node_id)| {
            let report = reports.iter().find(|report| report.node_id == node_id).unwrap();
            report.status.as_ref().unwrap().committed_size
        });
        let ledgers = read_both_halves(&cluster, leader, sizes[0].min(sizes[1])).await;
        assert!(ledgers[0] == ledgers[1], "check missed a fork: {}", check.stdout);
    } else if !has_reported_fork {
        // A leader change during the fork can stop the nodes that `check` reads.
        assert!(has_view_ended(&cluster, view).await, "{}{}", check.stdout, check.stderr);
    }
    allow_timing_failure(has_reported_fork);
}
