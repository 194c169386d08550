//! Honest nodes whose links the load almost fills, so that the writers' copies could overload them.
//! Every duration here is simulated.

use std::path::Path;

use nuvale_bench::faults::FaultSchedule;
use nuvale_bench::workload::Workload;
use nuvale_simulator::timed::{Profile, Simulation, SimulationReport};
use nuvale_test_support::expect_failure;
use rayon::prelude::*;

const FAULTS: &str =
    r#"steps = [{ at_s = 1, action = "slow", delay_ms = 40, link_mbit_per_s = 20 }]"#;

/// The 40 members share one process, and append 2,000 entries a second.
fn run_simulation(seed: u64) -> SimulationReport {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let mut profile = Profile::load(&directory.join("profiles/lan.toml")).unwrap();
    profile.clients.machine_count = 1;
    let mut workload = Workload::load(&directory.join("peak.toml"), 2.0 / 150.0).unwrap();
    (workload.member_count, workload.seed, workload.reads) = (40, seed, Default::default());
    (workload.phases[0].duration_s, workload.phases[1].duration_s) = (1.0, 10.0);
    let faults = FaultSchedule::parse(FAULTS).unwrap();
    let simulation = Simulation::new(profile, workload, 7);
    Simulation { faults, seed, ..simulation }.run().unwrap()
}

fn measure_p50_ms(seed: u64) -> f64 {
    let report = run_simulation(seed);
    assert_eq!(report.clients.total.failed_count, 0, "{report}");
    report.clients.total.latency.p50_ms
}

#[test]
fn hedges_and_moves_do_not_overload_links_that_carry_the_load() {
    let p50_ms: Vec<_> = (0..8).into_par_iter().map(measure_p50_ms).collect();
    assert!(p50_ms.iter().all(|it| *it < 500.0), "{p50_ms:?}");
}

/// Most seeds have a p99 of 400 to 600 ms. The test ends at the first that has seconds, so it starts with such a seed.
#[test]
fn known_issue_no_seed_has_a_p99_of_seconds() {
    let is_stable = |seed| run_simulation(seed).clients.total.latency.p99_ms < 1500.0;
    expect_failure((7..71).all(is_stable));
}

/// Two nodes are down, and a third one has a link of 8 Mbit/s, of which the load needs under a quarter. That one is
/// down from second 1 for 8 s. Returns the failed appends of seconds 25 to 29.
fn count_late_failures(seed: u64) -> u64 {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let mut profile = Profile::load(&directory.join("profiles/lan.toml")).unwrap();
    profile.clients.machine_count = 1;
    let mut workload = Workload::load(&directory.join("peak.toml"), 0.4 / 150.0).unwrap();
    (workload.member_count, workload.reads) = (20, Default::default());
    (workload.phases[0].duration_s, workload.phases[1].duration_s) = (1.0, 29.0);
    let faults = FaultSchedule::parse(
        r#"steps = [
            { at_s = 1, action = "slow", link_mbit_per_s = 8, nodes = ["leader+3"] },
            { at_s = 1, action = "kill", nodes = ["leader+5", "leader+6"] },
            { at_s = 1, action = "kill", nodes = ["leader+3"], duration_s = 8 },
        ]"#,
    );
    let simulation = Simulation::new(profile, workload, 7);
    let report = Simulation { faults: faults.unwrap(), seed, ..simulation }.run().unwrap();
    println!("{report}");
    report.clients.seconds[25..30].iter().map(|second| second.failed_count).sum()
}

/// The test ends at the first seed that fails.
#[test]
fn known_issue_the_backlog_of_an_outage_drains_over_a_needed_slow_link() {
    expect_failure((0..8).all(|seed| count_late_failures(seed) == 0));
}
