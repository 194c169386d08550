//! Writers leave two nodes that withhold their batches or are slow, under uneven load.
//! Every duration here is simulated.

use std::path::Path;

use nuvale_bench::faults::FaultSchedule;
use nuvale_bench::workload::Workload;
use nuvale_simulator::timed::{Profile, Simulation};
use rayon::prelude::*;

const MAX_P99_MS: f64 = 50.0;
const FOLLOWERS: &str = r#"nodes = ["leader+3", "leader+4"]"#;

fn check_faulty_followers(fault: &str, has_process_per_member: bool) {
    check_faulty_nodes(FOLLOWERS, fault, has_process_per_member);
}

/// The fault starts at second 2 of 6, at 20,000 appends a second from 400 members.
fn check_faulty_nodes(nodes: &str, fault: &str, has_process_per_member: bool) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let profile = Profile::load(&directory.join("profiles/lan.toml")).unwrap();
    let mut workload = Workload::load(&directory.join("peak.toml"), 20.0 / 150.0).unwrap();
    (workload.phases[0].duration_s, workload.phases[1].duration_s) = (1.0, 5.0);
    let step = format!("at_s = 2, {nodes}, {fault}");
    let faults = FaultSchedule::parse(&format!("steps = [{{ {step} }}]")).unwrap();
    let simulation = Simulation::new(profile, workload, 7);
    let report = Simulation { faults, has_process_per_member, ..simulation }.run().unwrap();
    assert_eq!(report.clients.total.failed_count, 0, "{report}");
    let p99_ms = Vec::from_iter(report.clients.seconds.iter().map(|it| it.latency.p99_ms));
    assert!(p99_ms[1] < MAX_P99_MS, "{report}");
    assert!(p99_ms[3..].iter().all(|it| *it < MAX_P99_MS), "{report}");
}

#[test]
fn writers_leave_two_nodes_that_withhold_batches_within_a_second() {
    let fault = r#"action = "behavior", behavior = "withhold-batches""#;
    [false, true]
        .into_par_iter()
        .for_each(|is_separate| check_faulty_followers(fault, is_separate));
}

#[test]
fn writers_leave_two_nodes_with_starved_processors_within_a_second() {
    let fault = r#"action = "slow", cpu_factor = 10"#;
    [false, true]
        .into_par_iter()
        .for_each(|is_separate| check_faulty_followers(fault, is_separate));
}

#[test]
fn writers_leave_two_nodes_that_send_steadily_and_late_within_a_second() {
    check_faulty_followers(r#"action = "slow", delay_ms = 20"#, false);
}

#[test]
fn writers_leave_two_leaders_that_repackage_batches_within_a_second() {
    let nodes = r#"nodes = ["leader", "leader+1"]"#;
    let fault = r#"action = "behavior", behavior = "repackage-batches""#;
    [false, true]
        .into_par_iter()
        .for_each(|is_separate| check_faulty_nodes(nodes, fault, is_separate));
}
