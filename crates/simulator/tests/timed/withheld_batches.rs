//! Two followers withhold their batches under uneven load. Every duration here is simulated.

use std::path::Path;

use nuvale_bench::faults::FaultSchedule;
use nuvale_bench::workload::Workload;
use nuvale_simulator::timed::{Profile, Simulation};
use nuvale_test_support::expect_failure;

const MAX_P99_MS: f64 = 50.0;

/// The fault starts at second 2 of 6, at 20,000 appends a second from 400 members.
#[test]
fn known_issue_writers_leave_two_nodes_that_withhold_batches_within_two_seconds() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let profile = Profile::load(&directory.join("profiles/lan.toml")).unwrap();
    let mut workload = Workload::load(&directory.join("peak.toml"), 20.0 / 150.0).unwrap();
    (workload.phases[0].duration_s, workload.phases[1].duration_s) = (1.0, 5.0);
    let faults = FaultSchedule::parse(
        r#"[[steps]]
        at_s = 2
        action = "behavior"
        behavior = "withhold-batches"
        nodes = ["leader+3", "leader+4"]"#,
    );
    let simulation =
        Simulation { faults: faults.unwrap(), ..Simulation::new(profile, workload, 7) };
    let report = simulation.run().unwrap();
    assert_eq!(report.clients.total.failed_count, 0, "{report}");
    let p99_ms = Vec::from_iter(report.clients.seconds.iter().map(|it| it.latency.p99_ms));
    println!("p99 per second is {p99_ms:?} ms");
    assert!(p99_ms[1] < MAX_P99_MS, "{report}");
    expect_failure(p99_ms[4..].iter().all(|it| *it < MAX_P99_MS));
}
