//! Faults after which appends stay slow or stop. Every duration here is simulated.

use std::path::Path;
use std::time::Duration;

use nuvale_bench::faults::FaultSchedule;
use nuvale_bench::workload::Workload;
use nuvale_simulator::timed::{Profile, Simulation, SimulationReport};
use nuvale_test_support::expect_failure;

/// One second of warmup precedes `duration_s` at `rate_scale` times the peak.
fn build_simulation(
    profile: &str,
    node_count: u16,
    rate_scale: f64,
    duration_s: f64,
    steps: &[&str],
) -> Simulation {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let profile = Profile::load(&directory.join(format!("profiles/{profile}.toml"))).unwrap();
    let mut workload = Workload::load(&directory.join("peak.toml"), rate_scale).unwrap();
    (workload.phases[0].duration_s, workload.phases[1].duration_s) = (1.0, duration_s);
    let steps = String::from_iter(steps.iter().map(|step| format!("{{ {step} }},")));
    let faults = FaultSchedule::parse(&format!("steps = [{steps}]")).unwrap();
    Simulation { faults, ..Simulation::new(profile, workload, node_count) }
}

fn run_simulation(simulation: Simulation) -> SimulationReport {
    let report = simulation.run().unwrap();
    println!("{report}");
    report
}

fn get_p99_ms(report: &SimulationReport, second: usize) -> f64 {
    report.clients.seconds[second].latency.p99_ms
}

/// At the peak, `max_faulty` followers are down from second 2 to second 4 of 6.
fn run_absence(node_count: u16) -> SimulationReport {
    let offsets = (0..(node_count - 1) / 3).map(|index| 3 * index + 2);
    let nodes = Vec::from_iter(offsets.map(|offset| format!("leader+{offset}")));
    let step = format!(r#"at_s = 2, action = "kill", nodes = {nodes:?}, duration_s = 2"#);
    run_simulation(build_simulation("measured", node_count, 1.0, 5.0, &[&step]))
}

/// Whether the nodes are current within their absence, no append has failed, and p99 has risen by at most half.
/// A restart needs one leader change (R3).
fn is_return_smooth(report: &SimulationReport) -> bool {
    // A tenth of a second at the peak.
    report.cluster.nodes.iter().all(|it| it.seconds[5].lag_entry_count < 15_000)
        && report.cluster.leader_changes.len() <= 1
        && report.clients.total.failed_count == 0
        && (4..6).all(|second| get_p99_ms(report, second) <= 1.5 * get_p99_ms(report, 1))
}

#[test]
fn two_returning_nodes_of_7_disturb_no_append() {
    expect_failure(is_return_smooth(&run_absence(7)));
}

#[test]
fn ten_returning_nodes_of_31_catch_up_within_their_absence_and_disturb_no_append() {
    expect_failure(is_return_smooth(&run_absence(31)));
}

/// At a tenth of the peak, one node's work takes 60 times as long, which only a quorum that needs it notices.
#[test]
fn known_issue_a_starved_node_fails_no_append_while_two_others_are_down() {
    let steps = [
        r#"at_s = 1, action = "slow", cpu_factor = 60, nodes = ["leader+2"]"#,
        r#"at_s = 2, action = "kill", nodes = ["leader+4", "leader+5"], duration_s = 3"#,
    ];
    let count_failed_appends = |steps: &[&str], duration_s| {
        let simulation = build_simulation("lan", 7, 0.1, duration_s, steps);
        let report = run_simulation(Simulation { timeout: Duration::from_secs(2), ..simulation });
        report.clients.total.failed_count
    };
    assert_eq!(count_failed_appends(&steps[..1], 3.0), 0);
    expect_failure(count_failed_appends(&steps, 5.0) == 0);
}

#[test]
fn slow_disks_of_two_leaders_at_most_double_p99() {
    let step = r#"at_s = 2, action = "slow", disk_factor = 30, nodes = ["leader", "leader+1"]"#;
    let report = run_simulation(build_simulation("measured", 7, 1.0, 4.0, &[step]));
    assert_eq!(report.clients.total.failed_count, 0);
    expect_failure(report.clients.total.latency.p99_ms < 2.0 * get_p99_ms(&report, 1));
}

/// Two seconds at five times the peak, and then five at the peak.
#[test]
fn p99_is_back_3_s_after_an_overload() {
    let mut simulation = build_simulation("measured", 7, 1.0, 2.0, &[]);
    let mut after = simulation.workload.phases[1].clone();
    (after.duration_s, after.name) = (5.0, "after".into());
    let overload = &mut simulation.workload.phases[1];
    (overload.rate_start, overload.rate_end) = (750_000.0, 750_000.0);
    simulation.workload.phases.push(after);
    let report = run_simulation(simulation);
    assert!(get_p99_ms(&report, 0) < 100.0);
    expect_failure((6..8).all(|second| get_p99_ms(&report, second) < 200.0));
}

/// The fault starts at second 2 of 8. One seed's writers can find other nodes by chance.
#[test]
fn p99_is_back_2_s_after_two_nodes_withhold_their_batches() {
    let step = r#"at_s = 2, action = "behavior", behavior = "withhold-batches", nodes = ["leader+3", "leader+4"]"#;
    let has_recovered = |seed| {
        let simulation = build_simulation("measured", 7, 0.7, 7.0, &[step]);
        let report = run_simulation(Simulation { seed, ..simulation });
        (4..8).all(|second| get_p99_ms(&report, second) <= 1.5 * get_p99_ms(&report, 1))
    };
    expect_failure([2, 0, 3].into_iter().all(has_recovered));
}

/// The nodes are down from second 2 to second 7. Second 12 starts one such outage later.
#[test]
fn the_backlog_of_three_absent_nodes_drains_within_their_absence() {
    let step = r#"at_s = 2, action = "kill", nodes = [0, 1, 2], duration_s = 5"#;
    let report = run_simulation(build_simulation("measured", 7, 1.0, 12.0, &[step]));
    assert!(get_p99_ms(&report, 0) < 1000.0);
    expect_failure(report.clients.total.failed_count == 0 && get_p99_ms(&report, 12) < 1000.0);
}
