//! The same scenarios with `equivocate` alone, while the nodes deliver every message. On a busy machine
//! the view can end before the fork, so the injection is repeated until the fork has occurred.

use std::time::Duration;

use nuvale_types::{Certificate, View};
use tokio::time::timeout;

use super::*;
use crate::faults::evidence::has_equivocated;
use crate::faults::pinned_view::repeat_injection;
use crate::faults::{find_view_and_leader, has_view_ended, set_behavior, start_cluster};

/// Ends an injection whose fork has stopped one half.
const FORK_TIMEOUT: Duration = Duration::from_secs(10);

struct BrokenCluster {
    cluster: TestCluster,
    view: View,
    leader: NodeId,
    /// One for each half of the followers.
    receipts: Vec<Value>,
}

/// Breaks the leader, and appends through one node of each half. Returns `None` unless the leader has
/// equivocated and both entries have committed, which a fork can prevent.
async fn try_equivocation(commit_rule: CommitRule) -> Option<BrokenCluster> {
    let cluster = start_cluster(commit_rule, 3).await;
    let (view, leader) = find_view_and_leader(&cluster).await;
    let routes = list_routes(&cluster, leader);
    let writers =
        join_all(routes.map(|(member_id, node_id)| open_writer(&cluster, member_id, node_id)))
            .await;
    set_behavior(&cluster, leader, "equivocate").await;
    let appends = try_join_all(writers.iter().map(|writer| writer.append("instruction".into())));
    let entries = match commit_rule {
        CommitRule::Hybrid => appends.await.unwrap(),
        CommitRule::EnclaveOnly => timeout(FORK_TIMEOUT, appends).await.ok()?.unwrap(),
    };
    let receipts = build_receipts(&entries);
    cluster.verify_lines(&receipts).await;
    let has_equivocated = has_equivocated(&cluster, view, leader).await;
    has_equivocated.then_some(BrokenCluster { cluster, view, leader, receipts })
}

/// Returns once both halves have committed different entries at one position in the leader's view.
async fn fork_cluster() -> BrokenCluster {
    let is_forked = |BrokenCluster { view, receipts, .. }: &BrokenCluster| {
        let is_of_view = |receipt: &Value| {
            let certificate: Certificate =
                serde_json::from_value(receipt["certificate"].clone()).unwrap();
            certificate.header.view == *view
        };
        receipts[0]["position"] == receipts[1]["position"] && receipts.iter().all(is_of_view)
    };
    repeat_injection(async || try_equivocation(CommitRule::EnclaveOnly).await.filter(is_forked))
        .await
}

#[tokio::test]
async fn enclave_only_clients_see_different_entries_at_one_position() {
    let BrokenCluster { cluster, leader, .. } = fork_cluster().await;
    // A leader change can stop a half before it has the other half's entry.
    assert_forked(&read_both_halves(&cluster, leader, 2).await);
}

#[tokio::test]
async fn the_audit_finds_the_fork_of_an_enclave_only_ledger() {
    let BrokenCluster { cluster, leader, receipts, .. } = fork_cluster().await;
    read_both_halves(&cluster, leader, 2).await;
    check_fork_audits(&cluster, leader, &receipts).await;
}

#[tokio::test]
async fn hybrid_clients_see_the_same_entries() {
    let BrokenCluster { cluster, leader, .. } =
        repeat_injection(async || try_equivocation(CommitRule::Hybrid).await).await;
    let ledgers = read_both_halves(&cluster, leader, 3).await;
    assert_eq!(ledgers[0], ledgers[1]);
}

#[tokio::test]
async fn one_entry_on_an_idle_ledger_exposes_the_leader() {
    let (cluster, leader) = repeat_injection(async || {
        let cluster = start_cluster(CommitRule::Hybrid, 1).await;
        let (view, leader) = find_view_and_leader(&cluster).await;
        set_behavior(&cluster, leader, "equivocate").await;
        assert_eq!(cluster.append_lines(0, "instruction").await[0]["position"], 1);
        has_equivocated(&cluster, view, leader).await.then_some((cluster, leader))
    })
    .await;
    let expected = ExpectedEvidence::from_required(&[(leader, EvidenceKind::ConflictingProposals)]);
    expected.wait_for_evidence(&cluster).await;
}

/// Whether any two nodes have different entries at one position.
async fn has_any_fork(cluster: &TestCluster) -> bool {
    let mut ledgers = Vec::new();
    for report in cluster.get_operator_client().get_status().await {
        let size = report.status.unwrap().committed_size;
        ledgers.push(read_leaf_hashes(cluster, report.node_id, size).await);
    }
    ledgers.sort_by_key(Vec::len);
    ledgers.windows(2).any(|pair| !pair[1].starts_with(&pair[0]))
}

/// The manual's control.
#[tokio::test]
async fn check_reports_p2_for_an_enclave_only_ledger() {
    let check = repeat_injection(async || {
        let cluster = start_cluster(CommitRule::EnclaveOnly, 8).await;
        let load = RecordedLoad::start(&cluster, LoadShape::LIGHT).await;
        let (view, leader) = find_view_and_leader(&cluster).await;
        set_behavior(&cluster, leader, "equivocate").await;
        let (_, check) = load.finish(&cluster).await;
        let reports = cluster.get_operator_client().get_status().await;
        let sizes = list_routes(&cluster, leader).map(|(_, node_id)| {
            let report = reports.iter().find(|report| report.node_id == node_id).unwrap();
            report.status.as_ref().unwrap().committed_size
        });
        let ledgers = read_both_halves(&cluster, leader, sizes[0].min(sizes[1])).await;
        // One node of a half can stop before the fork, while the others of that half commit.
        if ledgers[0] != ledgers[1] || check.exit_code != Some(0) && has_any_fork(&cluster).await {
            return Some(check);
        }
        // A leader change during the fork can stop a half before its first own entry.
        let is_explained = check.exit_code == Some(0) || has_view_ended(&cluster, view).await;
        assert!(is_explained, "{}{}", check.stdout, check.stderr);
        None
    })
    .await;
    let report = check.expect_exit_code(1).stdout;
    assert!(report.contains("P2"), "{report}");
}
