//! A quorum needs a node whose round trip is seconds. Every duration here is simulated.

use std::path::Path;

use nuvale_bench::faults::FaultSchedule;
use nuvale_bench::workload::Workload;
use nuvale_simulator::timed::{Profile, Simulation};

/// Node 4 is in every quorum, and restarts at second 20 of 61.
fn check_restart(round_trip_ms: u32) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let profile = Profile::load(&directory.join("profiles/lan.toml")).unwrap();
    let mut workload = Workload::load(&directory.join("peak.toml"), 0.0002).unwrap();
    (workload.phases[0].duration_s, workload.phases[1].duration_s) = (1.0, 60.0);
    let faults = FaultSchedule::parse(&format!(
        r#"steps = [
            {{ at_s = 1, action = "slow", delay_ms = {round_trip_ms}, nodes = [4] }},
            {{ at_s = 1, action = "kill", nodes = [5, 6] }},
            {{ at_s = 20, action = "kill", nodes = [4], duration_s = 0.1 }},
        ]"#
    ));
    let simulation =
        Simulation { faults: faults.unwrap(), ..Simulation::new(profile, workload, 7) };
    let report = simulation.run().unwrap();
    let failed_counts = [10, 60].map(|second| report.clients.seconds[second].failed_count);
    assert_eq!(failed_counts, [0, 0], "{report}");
}

#[test]
fn a_restarted_node_connects_over_a_round_trip_of_1200_ms() {
    check_restart(1200);
}
