//! A sample of the search: one scenario of each fault class, at a rate that keeps it short.

use std::path::Path;

use nuvale_simulator::timed::Profile;
use nuvale_simulator::timed::search::{FaultClass, Requirements, Scenario, Violation};

const PEAK_RATE: f64 = 5000.0;

fn load_profile() -> Profile {
    Profile::load(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/profiles/lan.toml"))
        .unwrap()
}

fn check_scenario(seed: u64, expected_class: FaultClass) {
    let scenario = Scenario::generate(seed, PEAK_RATE);
    assert_eq!(scenario.fault_class, expected_class);
    let (report, violations) = scenario.run_simulation(&load_profile()).unwrap();
    assert_eq!(violations, [], "\n{}{}{report}", scenario.faults_toml, scenario.workload_toml);
}

#[test]
fn random_traffic_meets_the_requirements() {
    check_scenario(0, FaultClass::Traffic);
}

#[test]
fn random_crashes_meet_the_requirements() {
    check_scenario(1, FaultClass::Crash);
}

#[test]
fn random_behaviors_meet_the_requirements() {
    check_scenario(2, FaultClass::Byzantine);
}

#[test]
fn a_random_outage_meets_the_requirements() {
    check_scenario(3, FaultClass::Outage);
}

#[test]
fn every_seed_gives_valid_files() {
    let profile = load_profile();
    for (seed, peak_rate) in (0..600).zip([1000.0, 150_000.0, 1e6].into_iter().cycle()) {
        let simulation = Scenario::generate(seed, peak_rate).build_simulation(&profile).unwrap();
        for step in simulation.faults.steps {
            let end_s = step.at_s + step.duration_s.unwrap_or(0.0);
            assert!(end_s + 2.0 < simulation.workload.get_duration_s(), "seed {seed}");
        }
    }
}

#[test]
fn more_faults_than_the_cluster_tolerates_are_reported() {
    let faults_toml = r#"steps = [
        { at_s = 2, action = "kill", nodes = ["leader"] },
        { at_s = 2.5, action = "kill", nodes = ["leader", "leader+1"] },
        { at_s = 2.1, action = "kill", nodes = ["leader+3"], duration_s = 1 },
    ]"#;
    let scenario = Scenario {
        faults_toml: faults_toml.into(),
        requirements: Requirements::for_healthy_nodes(),
        ..Scenario::generate(0, PEAK_RATE)
    };
    let (_, violations) = scenario.run_simulation(&load_profile()).unwrap();
    let expected_kinds: [fn(&Violation) -> bool; 4] = [
        |violation| matches!(violation, Violation::FailedAppends(_)),
        |violation| matches!(violation, Violation::LeaderChanges(_)),
        |violation| matches!(violation, Violation::Latency { .. }),
        |violation| matches!(violation, Violation::Lag { .. } | Violation::Inactive { .. }),
    ];
    assert!(expected_kinds.iter().all(|is_kind| violations.iter().any(is_kind)), "{violations:?}");
}
