use std::collections::BTreeSet;
use std::time::Duration;

use nuvale_consensus::NodeState;
use nuvale_types::fixtures::build_committee;
use nuvale_types::{Epoch, NodeId};
use strum::VariantArray;

use super::assessment::{ClusterView, Health, Measurements};
use super::cause::CauseKind::{self, *};
use super::history::{GrowthMeter, LagMeter, VoteTally};
use super::report::HealthReport;

const SECOND: Duration = Duration::from_secs(1);
const OVERDUE: Duration = Duration::from_secs(6);

/// The health of node 0 in an idle, healthy cluster of 7 nodes after `change`.
fn assess_after(change: impl FnOnce(&mut Measurements, &mut ClusterView)) -> Health {
    let committee = build_committee(7, 1);
    let report = HealthReport { receives_all_votes: true, ..Default::default() };
    let mut view = ClusterView {
        node_id: NodeId(0),
        committee: &committee,
        connected_ids: (0..7).map(NodeId).collect(),
        reports: (0..7).map(|id| (NodeId(id), report.clone())).collect(),
        broken_enclave_ids: BTreeSet::new(),
    };
    let mut own = Measurements {
        state: NodeState::Active,
        removal_epoch: None,
        step_age: Duration::ZERO,
        write_age: Duration::ZERO,
        is_disk_full: false,
        disk_error: None,
        is_enclave_connected: true,
        enclave_request_age: Duration::ZERO,
        committed_size: 0,
        cluster_size: 0,
        lag: Duration::ZERO,
        has_cluster_grown: false,
        batch_age: Duration::ZERO,
    };
    change(&mut own, &mut view);
    edit_reports(&mut view, [0], |report| {
        report.own_cause = own.find_own_cause().map(|cause| cause.kind)
    });
    view.assess_health(&own)
}

fn edit_reports(
    view: &mut ClusterView,
    node_ids: impl IntoIterator<Item = u16>,
    edit: impl Fn(&mut HealthReport),
) {
    node_ids.into_iter().for_each(|id| edit(view.reports.get_mut(&NodeId(id)).unwrap()));
}

fn keep_connected(view: &mut ClusterView, node_count: u16) {
    view.connected_ids.retain(|node_id| node_id.0 < node_count);
    view.reports.retain(|node_id, _| node_id.0 < node_count);
}

fn get_kind(health: Health) -> Option<CauseKind> {
    health.cause.map(|cause| cause.kind)
}

#[test]
fn each_own_cause_makes_a_node_unready_and_uses_up_one_failure() {
    let cases: [(fn(&mut Measurements), _); _] = [
        (|own| own.step_age = OVERDUE, ConsensusBlocked),
        (|own| own.write_age = OVERDUE, DiskUnavailable),
        (|own| (own.is_disk_full, own.write_age) = (true, OVERDUE), DiskFull),
        (|own| own.disk_error = Some("EIO".into()), DiskUnavailable),
        (|own| own.is_enclave_connected = false, EnclaveUnavailable),
        (|own| own.enclave_request_age = OVERDUE, EnclaveUnavailable),
        (|own| own.state = NodeState::CatchingUp, CatchingUp),
        (|own| own.state = NodeState::Rejoining, Rejoining),
        (|own| own.lag = OVERDUE, Lagging),
    ];
    for (change, expected) in cases {
        let health = assess_after(|own, _| change(own));
        assert_eq!(
            health.format_summary(),
            "Appends can commit, and survive 1 more failure. The ledger is idle. Runbook: Node not ready."
        );
        assert_eq!(get_kind(health), Some(expected));
    }
}

#[test]
fn a_standby_node_needs_no_enclave() {
    let health = assess_after(|own, _| {
        (own.state, own.is_enclave_connected) = (NodeState::Standby, false);
    });
    assert_eq!(health.cause, None);
}

#[test]
fn the_summary_follows_the_number_of_connected_nodes() {
    for (node_count, expected_kind, expected_summary) in [
        (7, None, "are committing, and survive 2 more failures. No action is needed."),
        (6, None, "are committing, and survive 1 more failure. Runbook: Node not ready."),
        (5, None, "are committing, but one more failure stops them. Runbook: Site lost."),
        (4, Some(Disconnected), "have stopped: 4 of 7 nodes can vote, and a commit needs 5."),
        (2, Some(Disconnected), "have stopped at this node: it reaches 2 of 7 nodes"),
    ] {
        let health = assess_after(|own, view| {
            own.has_cluster_grown = true;
            keep_connected(view, node_count);
        });
        assert!(health.format_summary().contains(expected_summary), "{health:?}");
        assert_eq!(get_kind(health), expected_kind);
    }
}

#[test]
fn connected_peers_that_cannot_vote_are_no_quorum() {
    let health = assess_after(|_, view| {
        edit_reports(view, 4..7, |report| report.own_cause = Some(DiskUnavailable))
    });
    assert_eq!(get_kind(health), Some(NoQuorum));
}

#[test]
fn an_old_batch_is_a_stall_only_while_the_ledger_does_not_grow() {
    let kinds = [false, true].map(|has_grown| {
        get_kind(assess_after(|own, _| {
            (own.batch_age, own.has_cluster_grown) = (OVERDUE, has_grown)
        }))
    });
    assert_eq!(kinds, [Some(CommitsStalled), None]);
}

#[test]
fn votes_are_missing_only_by_the_reports_of_an_honest_node_and_of_a_recipient_of_all_votes() {
    for (reporter_count, receives_all_votes, expected) in
        [(2, true, None), (6, false, None), (3, true, Some(VotesNotCounted))]
    {
        let health = assess_after(|_, view| {
            edit_reports(view, 1..=reporter_count, |report| {
                report.missing_voter_ids.insert(NodeId(0));
                report.receives_all_votes = receives_all_votes;
            })
        });
        assert_eq!(get_kind(health), expected);
    }
}

#[test]
fn two_faulty_nodes_change_neither_the_size_nor_the_rate() {
    let health = assess_after(|_, view| {
        for (node_ids, value) in [(0..5, 10), (5..7, u64::MAX)] {
            edit_reports(view, node_ids, |report| {
                (report.committed_size, report.append_rate) = (value, value)
            });
        }
        assert_eq!(view.find_reported_size(), Some(10));
    });
    assert_eq!(health.cluster.unwrap().append_rate, 10);
}

#[test]
fn a_broken_enclave_counts_as_a_failure() {
    let health = assess_after(|own, view| {
        own.has_cluster_grown = true;
        view.broken_enclave_ids.insert(NodeId(3));
        keep_connected(view, 6);
    });
    assert_eq!(
        health.format_summary(),
        "Appends are committing, but one more failure can stop them. The enclave of node 3 is \
         broken. Runbook: Node not ready, then Evidence found."
    );
}

#[test]
fn a_removed_node_makes_no_claim_about_the_cluster() {
    let health = assess_after(|own, view| {
        own.removal_epoch = Some(Epoch(1));
        keep_connected(view, 1);
    });
    assert!(health.cluster.is_none());
    assert_eq!(get_kind(health), Some(Removed));
}

#[test]
fn the_runbook_has_each_cause() {
    let runbooks = std::fs::read_to_string("../../docs/runbooks.md").unwrap();
    for name in CauseKind::VARIANTS.iter().map(<&str>::from) {
        assert!(runbooks.contains(&format!("`{name}`")), "docs/runbooks.md lacks `{name}`");
    }
}

#[test]
fn a_node_that_keeps_a_distance_keeps_its_lag() {
    for (distance, tolerance) in [(30, 0), (3000, 300)] {
        let mut meter = LagMeter::default();
        for second in 0..3 * distance {
            let own_size = u64::saturating_sub(second, distance);
            let lag = meter.measure_lag(Duration::from_secs(second), own_size, second).as_secs();
            assert!(
                lag.abs_diff(second.min(distance).saturating_sub(1)) <= tolerance,
                "{lag} at {second}"
            );
        }
        assert_eq!(meter.measure_lag(Duration::MAX, u64::MAX, u64::MAX), Duration::ZERO);
    }
}

#[test]
fn growth_is_spread_over_a_pause_and_ends_with_the_period() {
    let mut meter = GrowthMeter::default();
    let samples = [(0, 900), (1, 901), (6, 901), (106, 1901), (111, 1901)];
    let rates = samples.map(|(second, size)| meter.measure_rate(second * SECOND, size));
    assert_eq!(rates, [0, 1, 0, 10, 0]);
}

#[test]
fn only_commits_count_against_a_voter_and_one_vote_clears_them() {
    let mut tally = VoteTally::default();
    for (second, has_committed, is_silent, expected_count) in [
        (0, true, true, 0),
        (60, false, true, 0),
        (61, true, true, 0),
        (62, true, true, 1),
        (120, false, true, 1),
        (121, true, false, 0),
        (122, true, true, 0),
    ] {
        let silent_ids = BTreeSet::from_iter(is_silent.then_some(NodeId(1)));
        let missing_ids = tally.find_missing_voters(second * SECOND, has_committed, &silent_ids);
        assert_eq!(missing_ids.len(), expected_count, "at second {second}");
    }
}
