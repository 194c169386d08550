//! Loads that exceed what the nodes can verify, without a fault. Every duration here is simulated.

use std::path::Path;

use nuvale_bench::workload::Workload;
use nuvale_simulator::timed::{Profile, Simulation, SimulationReport};
use nuvale_test_support::expect_failure;
use rayon::prelude::*;

fn run_small_writers(seed: u64, charges_committer_only: bool) -> SimulationReport {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let mut profile = Profile::load(&directory.join("profiles/lan.toml")).unwrap();
    profile.cpu.core_count = 2;
    profile.costs.charges_committer_only = charges_committer_only;
    let mut workload = Workload::load(&directory.join("uniform.toml"), 1.0).unwrap();
    (workload.member_count, workload.reads.tail_subscriber_count) = (200, 0);
    (workload.phases[0].duration_s, workload.phases[1].duration_s) = (1.0, 2.0);
    let report = Simulation { seed, ..Simulation::new(profile, workload, 4) }.run().unwrap();
    assert_eq!(report.clients.total.failed_count, 0, "{report}");
    report
}

fn meets_latency_limits(report: &SimulationReport) -> bool {
    // Without suggested intervals, these are 200 ms and 1.2 s.
    let latency = &report.clients.seconds[2].latency;
    println!("seed {}: p50 is {} ms, p99 is {} ms", report.seed, latency.p50_ms, latency.p99_ms);
    latency.p50_ms < 120.0 && latency.p99_ms < 150.0
}

#[test]
fn many_small_writers_group_until_the_signatures_fit() {
    (0..5).into_par_iter().for_each(|seed| {
        let report = run_small_writers(seed, false);
        assert!(meets_latency_limits(&report), "{report}");
    });
}

#[test]
fn known_issue_small_writers_meet_the_limits_if_the_committer_is_charged_each_response() {
    expect_failure(meets_latency_limits(&run_small_writers(0, true)));
}
