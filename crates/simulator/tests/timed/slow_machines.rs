//! A leader of a small cluster whose machine is slow, but within the limits of V1.
//! Every duration here is simulated.

use std::path::Path;

use nuvale_bench::faults::FaultSchedule;
use nuvale_bench::workload::Workload;
use nuvale_simulator::timed::{Profile, Simulation, SimulationReport};

/// The machines of `nodes` become slow at second 2 of 5, at 5,000 appends a second.
fn run_slow_machines(nodes: &str) -> SimulationReport {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let profile = Profile::load(&directory.join("profiles/lan.toml")).unwrap();
    let mut workload = Workload::load(&directory.join("peak.toml"), 5.0 / 150.0).unwrap();
    (workload.phases[0].duration_s, workload.phases[1].duration_s) = (1.0, 4.0);
    let step = format!(r#"at_s = 2, {nodes}, action = "slow", cpu_factor = 3, disk_factor = 8"#);
    let faults = FaultSchedule::parse(&format!("steps = [{{ {step} }}]")).unwrap();
    let report = Simulation { faults, ..Simulation::new(profile, workload, 7) }.run().unwrap();
    assert_eq!(report.clients.total.failed_count, 0, "{report}");
    report
}

#[test]
fn a_slow_leader_hands_over_within_two_seconds_and_its_successor_stays() {
    let report = run_slow_machines(r#"nodes = ["leader"]"#);
    let changes = &report.cluster.leader_changes;
    assert_eq!(changes.len(), 1, "{report}");
    assert!(changes[0].at_s < 4.0, "{report}");
}

#[test]
fn a_slow_leader_stays_if_its_successor_is_slow_too() {
    let report = run_slow_machines(r#"nodes = ["leader", "leader+1"]"#);
    assert_eq!(report.cluster.leader_changes, [], "{report}");
}
