//! Short runs on the profiles that the project ships. Every duration here is simulated.

use std::path::Path;

use nuvale_bench::faults::FaultSchedule;
use nuvale_bench::workload::Workload;
use nuvale_simulator::timed::{Profile, Simulation};
use nuvale_test_support::expect_failure;
use nuvale_types::CommitRule;

/// Seven nodes, and 40 members that append 2,000 entries a second for `duration_s`.
fn build_simulation(profile_name: &str, duration_s: f64, faults: &str) -> Simulation {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let profile = Profile::load(&directory.join(format!("profiles/{profile_name}.toml"))).unwrap();
    let mut workload = Workload::load(&directory.join("peak.toml"), 2000.0 / 150_000.0).unwrap();
    workload.member_count = 40;
    workload.phases[0].duration_s = 1.0;
    workload.phases[1].duration_s = duration_s;
    let faults = if faults.is_empty() {
        FaultSchedule::default()
    } else {
        FaultSchedule::parse(faults).unwrap()
    };
    Simulation { faults, ..Simulation::new(profile, workload, 7) }
}

#[test]
fn a_seed_repeats_its_run_and_another_seed_does_not() {
    let simulation = build_simulation(
        "lan",
        1.0,
        r#"steps = [{ at_s = 1, action = "kill", nodes = ["leader"] }]"#,
    );
    let [first, repeated, other] =
        [1, 1, 2].map(|seed| Simulation { seed, ..simulation.clone() }.run().unwrap());
    assert_eq!(first, repeated);
    assert_ne!(first.clients, other.clients);
}

#[test]
fn a_healthy_lan_commits_within_milliseconds_and_keeps_its_leader() {
    let report = build_simulation("lan", 2.0, "").run().unwrap();
    let total = &report.clients.total;
    assert!(total.failed_count == 0 && total.acknowledged_count > 3500, "{report}");
    // Five hops and two writes take more than 1 ms.
    assert!(total.latency.p50_ms > 1.0 && total.latency.p99_ms < 8.0, "{report}");
    assert_eq!(report.cluster.leader_changes, []);
}

#[test]
fn no_append_crosses_to_the_far_site_twice() {
    let mut simulation = build_simulation("three-sites", 2.0, "");
    simulation.workload.phases[0].duration_s = 3.0;
    let report = simulation.run().unwrap();
    // The far site is a round trip of 10 ms away, and the two near sites commit in about 10 ms.
    assert!(report.clients.total.latency.p99_ms < 24.0, "{report}");
    assert_eq!(report.clients.total.failed_count, 0, "{report}");
}

#[test]
fn the_second_round_does_not_wait_for_the_block_interval() {
    let faults = r#"steps = [{ at_s = 0, action = "kill", nodes = ["leader+1", "leader+2"] }]"#;
    let report = build_simulation("three-sites", 2.0, faults).run().unwrap();
    // Both rounds need the far site. With the wait, the median is 33 ms.
    assert!(report.clients.total.latency.p50_ms < 31.0, "{report}");
}

#[test]
fn a_paused_leader_is_replaced_and_catches_up() {
    let faults = r#"steps = [{ at_s = 1, action = "pause", nodes = ["leader"], duration_s = 1 }]"#;
    let report = build_simulation("lan", 3.0, faults).run().unwrap();
    assert_eq!(
        (report.clients.total.failed_count, report.cluster.leader_changes.len()),
        (0, 1),
        "{report}"
    );
    assert!(report.cluster.leader_changes[0].at_s < 1.2, "{report}");
    assert!(
        report.cluster.nodes.iter().all(|node| node.seconds[3].lag_entry_count < 50),
        "{report}"
    );
}

#[test]
fn a_busy_stream_whose_batches_take_different_relays_recovers_from_lost_ones() {
    let faults = r#"steps = [{ at_s = 1, action = "kill", nodes = [1, 4, 7, 10, 13, 16] }]"#;
    let mut simulation = Simulation { node_count: 20, ..build_simulation("measured", 2.0, faults) };
    simulation.workload.member_count = 4;
    for phase in &mut simulation.workload.phases {
        (phase.rate_start, phase.rate_end) = (30_000.0, 30_000.0);
    }
    let report = simulation.run().unwrap();
    assert_eq!(report.clients.total.failed_count, 0, "{report}");
    assert!(report.clients.seconds[2].latency.p99_ms < 150.0, "{report}");
}

#[test]
fn a_vote_hider_with_a_slow_disk_puts_its_false_report_into_its_own_view() {
    let faults = r#"steps = [
        { at_s = 1, action = "slow", disk_factor = 30, nodes = ["leader+1"] },
        { at_s = 1, action = "behavior", behavior = "hide-votes", nodes = ["leader+1"] },
        { at_s = 1.1, action = "behavior", behavior = "equivocate", nodes = ["leader"] },
    ]"#;
    let report = build_simulation("lan", 1.0, faults).run().unwrap();
    assert_eq!(report.cluster.accused_node_ids.len(), 2, "{report}");
}

#[test]
fn a_slow_leader_is_replaced_although_every_disk_is_slow() {
    let faults = r#"steps = [
        { at_s = 0, action = "slow", disk_factor = 30 },
        { at_s = 1, action = "behavior", behavior = "slow-leader", nodes = ["leader"] },
    ]"#;
    let report = build_simulation("lan", 3.0, faults).run().unwrap();
    assert!(matches!(report.cluster.leader_changes[..], [change] if change.at_s > 1.0), "{report}");
}

#[test]
fn two_peers_that_flood_signatures_delay_no_vote() {
    let faults = r#"steps = [
        { at_s = 1, action = "behavior", behavior = "flood-messages", nodes = ["leader+2", "leader+3"] },
    ]"#;
    let report = build_simulation("lan", 1.0, faults).run().unwrap();
    assert!(report.clients.total.latency.p99_ms < 30.0, "{report}");
    assert_eq!(report.cluster.leader_changes, []);
}

/// All machines become equally slow, so no other leader would commit faster.
#[test]
fn an_overloaded_cluster_keeps_its_honest_leader() {
    let faults = r#"steps = [{ at_s = 1, action = "slow", disk_factor = 100 }]"#;
    let report = build_simulation("lan", 3.0, faults).run().unwrap();
    assert_eq!(report.clients.total.failed_count, 0, "{report}");
    assert_eq!(report.cluster.leader_changes, [], "{report}");
}

#[test]
fn known_issue_p99_is_under_50_ms_at_the_peak_on_separate_machines() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let mut workload = Workload::load(&directory.join("peak.toml"), 1.0).unwrap();
    workload.phases.iter_mut().for_each(|phase| phase.duration_s = 1.0);
    let report =
        Simulation { workload, seed: 1, ..build_simulation("measured", 1.0, "") }.run().unwrap();
    assert_eq!(report.clients.total.failed_count, 0, "{report}");
    expect_failure(report.clients.total.latency.p99_ms < 50.0);
}

#[test]
fn known_issue_commits_across_three_sites_are_as_fast_as_with_trusted_enclaves() {
    let [hybrid_ms, trusted_ms] =
        [CommitRule::Hybrid, CommitRule::EnclaveOnly].map(|commit_rule| {
            let report = Simulation { commit_rule, ..build_simulation("three-sites", 2.0, "") }
                .run()
                .unwrap();
            assert_eq!(report.clients.total.failed_count, 0, "{report}");
            report.clients.total.latency.p50_ms
        });
    expect_failure(hybrid_ms <= 1.05 * trusted_ms);
}
