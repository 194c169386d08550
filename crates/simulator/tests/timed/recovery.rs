//! Once a fault ends, latency returns to its earlier level within a fixed time, whatever the fault was.
//! Every duration here is simulated.

use std::path::Path;

use nuvale_bench::faults::FaultSchedule;
use nuvale_bench::workload::Workload;
use nuvale_simulator::timed::{Profile, Simulation, SimulationReport};
use nuvale_test_support::expect_failure;
use nuvale_testkit::faults::iter_behavior_names;
use rayon::prelude::*;

/// Follows the warmup.
const HEALTHY_SECOND: usize = 1;
const FAULT_START_S: usize = 2;
const FAULT_DURATION_S: usize = 2;
const RECOVERY_S: usize = 3;
/// The last second of the run.
const RECOVERED_SECOND: usize = FAULT_START_S + FAULT_DURATION_S + RECOVERY_S;
const MAX_P50_FACTOR: f64 = 1.5;
/// Only two appends of a second exceed its p99.
const MAX_P99_FACTOR: f64 = 2.0;
const APPENDS_PER_SECOND: f64 = 200.0;
const MAX_LAG_ENTRY_COUNT: u64 = 20;

const FLOOD_NAME: &str = "flood-messages";

fn format_behavior(name: &str) -> String {
    format!(r#"action = "behavior", behavior = {name:?}"#)
}

/// The keys of a step for each kind of fault, other than the known issue.
fn list_actions() -> Vec<String> {
    let crashes =
        ["kill", "power-loss", "pause", "partition"].map(|name| format!("action = {name:?}"));
    let slowdowns =
        ["cpu_factor = 30", "disk_factor = 300", "delay_ms = 300", "link_mbit_per_s = 1"]
            .map(|key| format!(r#"action = "slow", {key}"#));
    let behaviors =
        iter_behavior_names().skip(1).filter(|it| *it != FLOOD_NAME).map(format_behavior);
    crashes.into_iter().chain(slowdowns).chain(behaviors).collect()
}

/// The leader and its successors, `max_faulty` nodes in all, take `actions` in turn.
fn run_faults(node_count: u16, actions: &[String]) -> SimulationReport {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let profile = Profile::load(&directory.join("profiles/lan.toml")).unwrap();
    let rate_scale = APPENDS_PER_SECOND / 150_000.0;
    let mut workload = Workload::load(&directory.join("peak.toml"), rate_scale).unwrap();
    workload.member_count = 40;
    (workload.phases[0].duration_s, workload.phases[1].duration_s) = (1.0, RECOVERED_SECOND as f64);
    let format_step = |(index, action): (usize, &String)| {
        let offsets = (index..usize::from(node_count - 1) / 3).step_by(actions.len());
        let nodes = Vec::from_iter(offsets.map(|offset| format!("leader+{offset}")));
        format!(
            "{{ at_s = {FAULT_START_S}, duration_s = {FAULT_DURATION_S}, nodes = {nodes:?}, {action} }},"
        )
    };
    let steps = String::from_iter(actions.iter().enumerate().map(format_step));
    let faults = FaultSchedule::parse(&format!("steps = [{steps}]")).unwrap();
    Simulation { faults, ..Simulation::new(profile, workload, node_count) }.run().unwrap()
}

fn has_recovered(report: &SimulationReport) -> bool {
    let [healthy, recovered] =
        [HEALTHY_SECOND, RECOVERED_SECOND].map(|second| &report.clients.seconds[second].latency);
    let mut samples = report.cluster.nodes.iter().map(|node| node.seconds[RECOVERED_SECOND]);
    report.clients.total.failed_count == 0
        && recovered.p50_ms <= MAX_P50_FACTOR * healthy.p50_ms
        && recovered.p99_ms <= MAX_P99_FACTOR * healthy.p99_ms
        && samples.all(|it| it.is_active && it.lag_entry_count <= MAX_LAG_ENTRY_COUNT)
}

/// Each run has up to `actions_per_run` kinds of fault at once.
fn assert_recovery(node_count: u16, actions_per_run: usize) {
    let describe_failure = |actions: &[String]| {
        let report = run_faults(node_count, actions);
        (!has_recovered(&report)).then(|| format!("{actions:?}\n{report}\n"))
    };
    let failures: String =
        list_actions().par_chunks(actions_per_run).filter_map(describe_failure).collect();
    assert!(failures.is_empty(), "{failures}");
}

#[test]
fn seven_nodes_recover_from_each_fault() {
    assert_recovery(7, 1);
}

#[test]
fn thirty_one_nodes_recover_from_every_fault_in_groups_of_four() {
    assert_recovery(31, 4);
}

#[test]
#[ignore = "takes 20 minutes of one core"]
fn thirty_one_nodes_recover_from_each_fault() {
    assert_recovery(31, 1);
}

#[test]
#[ignore = "takes an hour of one core"]
fn a_hundred_nodes_recover_from_every_fault_in_groups_of_four() {
    assert_recovery(100, 4);
}

/// Three nodes flood. Their peers still verify the queued messages.
#[test]
fn known_issue_thirty_one_nodes_recover_from_a_flood() {
    let report = run_faults(
        31,
        &[FLOOD_NAME, "hide-votes", "hide-votes", "hide-votes"].map(format_behavior),
    );
    println!("{report}");
    assert_eq!(report.clients.total.failed_count, 0);
    expect_failure(has_recovered(&report));
}
