use std::collections::BTreeSet;
use std::time::Duration;

use nuvale_consensus::NodeState;
use nuvale_types::fixtures::build_committee;
use nuvale_types::{ArchiveId, Epoch, NodeId};
use strum::VariantArray;

use crate::CauseKind::{self, *};
use crate::cause::IMPAIRMENTS;
use crate::{
    ClusterView, GrowthMeter, Health, HealthReport, LagMeter, Measurements, Observation, Severity,
    VoteTally,
};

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
        expects_more_reports: false,
    };
    let mut own = Measurements::new(NodeState::Active, 0);
    change(&mut own, &mut view);
    edit_reports(&mut view, [0], |report| report.causes = HealthReport::new(&own).causes);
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
        (|own| (own.state, own.cluster_size) = (NodeState::CatchingUp, 1), CatchingUp),
        (|own| own.state = NodeState::CatchingUp, AwaitingQuorum),
        (|own| own.state = NodeState::Rejoining, Rejoining),
        (|own| own.lag = OVERDUE, Lagging),
    ];
    for (change, expected) in cases {
        let health = assess_after(|own, _| change(own));
        assert_eq!(
            health.format_summary(),
            "Appends can commit, and survive 1 more failure. The ledger is idle. Runbook: Node not ready (docs/operate/runbooks.md)."
        );
        assert_eq!(get_kind(health), Some(expected));
    }
}

#[test]
fn a_standby_node_needs_its_enclave() {
    let health = assess_after(|own, _| {
        (own.state, own.enclave_request_age) = (NodeState::Standby, OVERDUE);
    });
    assert_eq!(get_kind(health), Some(EnclaveUnavailable));
}

#[test]
fn the_summary_follows_the_number_of_connected_nodes() {
    for (node_count, expected_kind, expected_summary) in [
        (7, None, "are committing, and survive 2 more failures. No action is needed."),
        (
            6,
            None,
            "are committing, and survive 1 more failure. Runbook: Node not ready (docs/operate/runbooks.md).",
        ),
        (
            5,
            None,
            "are committing, but one more failure stops them. Runbook: Site lost (docs/operate/runbooks.md).",
        ),
        (4, Some(Disconnected), "have stopped: 4 of 7 nodes can vote, and a commit needs 5."),
        (2, Some(Disconnected), "have stopped at this node: it reaches 2 of 7 nodes"),
    ] {
        let health = assess_after(|_, view| {
            edit_reports(view, 0..7, |report| report.append_rate = 1);
            keep_connected(view, node_count);
        });
        assert!(health.format_summary().contains(expected_summary), "{health:?}");
        assert_eq!(get_kind(health), expected_kind);
    }
}

#[test]
fn connected_peers_that_cannot_vote_are_no_quorum() {
    let health = assess_after(|_, view| {
        edit_reports(view, 4..7, |report| report.causes = vec![DiskUnavailable])
    });
    assert_eq!(get_kind(health), Some(NoQuorum));
}

#[test]
fn an_old_batch_is_a_stall_only_while_the_ledger_does_not_grow() {
    let kinds = [0, 1].map(|append_rate| {
        get_kind(assess_after(|own, view| {
            own.batch_age = OVERDUE;
            edit_reports(view, 0..7, |report| report.append_rate = append_rate);
        }))
    });
    assert_eq!(kinds, [Some(CommitsStalled), None]);
}

#[test]
fn the_old_batches_of_a_node_that_is_behind_are_no_waiting_entries() {
    for (state, cluster_size) in [(NodeState::CatchingUp, 0), (NodeState::Active, 1)] {
        let health = assess_after(|own, _| {
            (own.batch_age, own.state, own.cluster_size) = (OVERDUE, state, cluster_size)
        });
        assert!(health.format_summary().starts_with("Appends can commit"), "{health:?}");
        assert_eq!(health.cluster.unwrap().wait_seconds, 0.0);
    }
}

#[test]
fn a_node_with_an_incomplete_copy_votes_and_is_ready_only_while_a_copy_is_to_spare() {
    let cases: [(fn(&mut Measurements), _); _] = [
        (|own| own.missing_entry_count = Some(0), HistoryMissing),
        (|own| own.damaged_block_count = 1, DataDamaged),
        (|own| own.has_destroyed_blocks = true, DataDamaged),
        (|own| own.damaged_page_count = 1, DataDamaged),
        (|own| own.damaged_file_count = 1, DataDamaged),
        (|own| own.damaged_archive_file_count = 1, DataDamaged),
        (|own| own.archive_outage_duration = Duration::from_secs(61), HistoryMissing),
    ];
    for (change, kind) in cases {
        for (incomplete_count, expected_margin) in [(1, 2), (2, 2), (3, 1), (4, 0), (7, 0)] {
            let health = assess_after(|own, view| {
                change(own);
                edit_reports(view, 1..incomplete_count, |report| report.causes = vec![kind]);
            });
            let (summary, cluster) = (health.format_summary(), health.cluster.clone().unwrap());
            let is_at_risk = expected_margin == 0;
            assert!(summary.contains("Runbook: Incomplete copies"), "{summary}");
            assert_eq!(summary.contains("erase no disk"), is_at_risk, "{summary}");
            assert_eq!(cluster.available_voter_count, 7);
            assert_eq!(cluster.complete_copy_count, 7 - usize::from(incomplete_count));
            assert_eq!(cluster.tolerated_failure_count, expected_margin);
            let expected_severity = if is_at_risk { Severity::Critical } else { Severity::Warning };
            assert_eq!(health.get_severity(), expected_severity);
            assert_eq!(get_kind(health), is_at_risk.then_some(kind));
        }
    }
}

#[test]
fn the_margin_counts_the_voters_with_a_complete_key_index() {
    for (incomplete_count, expected_margin) in [(1, 2), (2, 2), (3, 1), (4, 0), (5, 0), (7, 0)] {
        let health = assess_after(|own, view| {
            own.unindexed_entry_count = 1;
            edit_reports(view, 1..incomplete_count, |it| it.causes = vec![KeyIndexIncomplete]);
        });
        let (summary, has_stopped) = (health.format_summary(), incomplete_count > 4);
        assert!(summary.contains("Runbook: Incomplete key index"), "{summary}");
        assert_eq!(summary.contains("but not with idempotency keys"), has_stopped, "{summary}");
        assert_eq!(health.get_severity() == Severity::Critical, has_stopped);
        assert!(health.cause.is_none());
        assert_eq!(health.cluster.unwrap().tolerated_failure_count, expected_margin);
    }
}

#[test]
fn nodes_that_share_an_archive_are_one_copy() {
    for (sharing_count, expected_margin) in [(1, 2), (3, 2), (4, 1), (5, 0), (7, 0)] {
        let health = assess_after(|_, view| {
            edit_reports(view, 0..sharing_count, |report| {
                report.archive_id = Some(ArchiveId::default())
            });
        });
        let (summary, cluster) = (health.format_summary(), health.cluster.unwrap());
        assert_eq!(cluster.complete_node_count, 7);
        assert_eq!(cluster.complete_copy_count, 8 - usize::from(sharing_count));
        assert_eq!(cluster.tolerated_failure_count, expected_margin);
        assert_eq!(summary.contains("Runbook: Shared archive"), expected_margin == 0, "{summary}");
    }
}

#[test]
fn a_node_that_is_down_or_behind_is_no_copy_and_one_without_an_enclave_is() {
    let health = assess_after(|own, view| {
        own.missing_entry_count = Some(9);
        edit_reports(view, [1], |report| report.causes = vec![Rejoining, DataDamaged]);
        edit_reports(view, [2], |report| report.causes = vec![EnclaveUnavailable, CatchingUp]);
        edit_reports(view, [3], |report| report.causes = vec![EnclaveUnavailable]);
        keep_connected(view, 6);
    });
    let expected = "Only 3 reachable nodes have the whole ledger, so erase no disk. History is missing \
                    on node 0. Data awaits repair on node 1.";
    assert!(health.format_summary().contains(expected), "{}", health.format_summary());
}

#[test]
fn a_node_that_is_connecting_reports_no_outage() {
    for node_count in 1..7 {
        let health = assess_after(|_, view| {
            view.expects_more_reports = true;
            keep_connected(view, node_count);
        });
        let summary = health.format_summary();
        assert!(summary.contains("connecting to its peers"), "{summary}");
        assert!(!["stop", "Runbook", "No action"].iter().any(|text| summary.contains(text)));
        assert_eq!(health.get_severity(), Severity::Warning);
        assert_eq!(health.cause.is_none(), node_count >= 5);
    }
}

#[test]
fn reports_are_expected_after_a_start_until_all_have_arrived_and_after_a_pause() {
    let cases: [&[_]; _] = [
        &[(0, false, true), (1, true, false), (2, false, false)],
        &[(0, false, true), (2, false, true), (4, false, true), (6, false, false)],
        &[(0, true, false), (3, true, true), (5, false, true), (7, true, true), (9, false, false)],
    ];
    for samples in cases {
        let mut observation = Observation::default();
        for &(second, has_all_reports, expected) in samples {
            observation.record_sample(second * SECOND, has_all_reports);
            assert_eq!(observation.expects_more_reports(), expected, "{second} of {samples:?}");
        }
    }
}

#[test]
fn the_guarantee_is_lost_with_more_broken_enclaves_than_max_faulty() {
    let summaries = [2, 3].map(|broken_count| {
        assess_after(|_, view| view.broken_enclave_ids.extend((0..broken_count).map(NodeId)))
            .format_summary()
    });
    let expected = [
        "Appends can commit, but one more failure can stop them. The ledger is idle. The enclaves of \
         nodes 0, 1 are broken, and one more can fork the ledger. Runbook: Evidence found \
         (docs/operate/runbooks.md).",
        "The guarantee against forks is lost: 3 enclaves are broken, and the ledger tolerates 2. \
         Appends can commit, but should be stopped. The ledger is idle. The enclaves of nodes 0, 1, 2 \
         are broken. Runbook: Guarantee lost, then Evidence found (docs/operate/runbooks.md).",
    ];
    assert_eq!(summaries, expected);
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
    let health = assess_after(|_, view| {
        edit_reports(view, 0..7, |report| report.append_rate = 1);
        view.broken_enclave_ids.insert(NodeId(3));
        keep_connected(view, 6);
    });
    assert_eq!(
        health.format_summary(),
        "Appends are committing, but one more failure can stop them. The enclave of node 3 is \
         broken. Runbook: Node not ready, then Evidence found (docs/operate/runbooks.md)."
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
    let runbooks = std::fs::read_to_string("../../docs/operate/runbooks.md").unwrap();
    for name in CauseKind::VARIANTS.iter().map(<&str>::from) {
        assert!(runbooks.contains(&format!("`{name}`")), "docs/operate/runbooks.md lacks `{name}`");
    }
    for heading in IMPAIRMENTS.iter().map(|impairment| format!("## {}\n", impairment.runbook)) {
        assert!(runbooks.contains(&heading), "docs/operate/runbooks.md lacks {heading:?}");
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

#[test]
fn a_failing_archive_needs_an_action_and_leaves_its_node_ready() {
    let health = assess_after(|own, _| own.is_archive_failing = true);
    let expected = "The archive is failing on node 0. Runbook: Archive failing";
    assert!(health.format_summary().contains(expected), "{}", health.format_summary());
    assert_eq!((health.get_severity(), get_kind(health)), (Severity::Warning, None));
}

#[test]
fn wrong_clocks_are_named_and_leave_their_nodes_ready() {
    let health = assess_after(|own, view| {
        own.clock_offset_ms = -18_000;
        edit_reports(view, [1, 2], |report| report.causes = HealthReport::new(own).causes);
    });
    let expected = "survive 2 more failures. The ledger is idle. The clock differs from the \
                    cluster's on nodes 0, 1, 2. Runbook: Wrong clocks";
    assert!(health.format_summary().contains(expected), "{}", health.format_summary());
    assert_eq!((health.get_severity(), get_kind(health)), (Severity::Warning, None));

    let health =
        assess_after(|own, _| (own.clock_offset_ms, own.block_time_offset) = (500, 3 * SECOND));
    assert_eq!(health.get_severity(), Severity::Ok);
}
