//! The invariants can fail: each deliberate error is caught by the one that it breaks.

use std::time::Duration;

use nuvale_simulator::{Defect, Fault, Scenario, Simulation, Violation, run_scenario};

const MAX_SEED_COUNT: u64 = 200;

fn assert_caught(
    build_scenario: impl Fn(Scenario) -> Scenario,
    is_expected: impl Fn(&Violation) -> bool,
) {
    let mut failures = (0..MAX_SEED_COUNT)
        .flat_map(|seed| run_scenario(build_scenario(Scenario::generate(7, seed))).failures);
    assert!(failures.any(|(_, violation)| is_expected(&violation)), "no seed caught the defect");
}

fn is_fork(violation: &Violation) -> bool {
    matches!(violation, Violation::ConflictingCertificates { .. })
}

#[test]
fn three_broken_enclaves_fork_the_ledger() {
    assert_caught(
        |base| Scenario { byzantine_count: 3, faults: vec![Fault::Twins], ..base },
        is_fork,
    );
}

#[test]
fn one_equivocating_leader_forks_an_enclave_only_ledger() {
    let defect = Some(Defect::EnclaveOnly);
    for fault in [Fault::Twins, Fault::Behaviors] {
        assert_caught(
            |base| Scenario { byzantine_count: 1, faults: vec![fault], defect, ..base },
            is_fork,
        );
    }
}

#[test]
fn a_skipped_log_fsync_breaks_s3() {
    assert_caught(
        |base| Scenario { defect: Some(Defect::SkipLogFsync), ..base },
        |violation| matches!(violation, Violation::VoteBeforeFsync { .. }),
    );
}

#[test]
fn a_skipped_counter_fsync_loses_state_without_a_disk_fault() {
    let defect = Some(Defect::SkipCounterFsync);
    assert_caught(
        |base| Scenario { byzantine_count: 0, faults: vec![Fault::PowerLoss], defect, ..base },
        |violation| matches!(violation, Violation::FalseStateLoss(_)),
    );
}

#[test]
fn a_run_fails_once_its_time_or_its_steps_at_one_time_exceed_the_limit() {
    for (request_count, expected_seconds) in [(0, 600), (200_000, 1)] {
        let mut simulation = Simulation::new(Scenario::new(4, 0));
        (1..4).for_each(|host| simulation.stop_host(host));
        simulation.run_for(Duration::from_secs(1)).unwrap();
        (0..request_count).for_each(|_| simulation.request_block(0));
        let result = simulation.run_for(Duration::from_secs(3600));
        assert!(
            matches!(result, Err(Violation::EndlessRun { time, .. }) if time.as_secs() == expected_seconds),
            "{result:?}"
        );
    }
}

#[test]
fn an_empty_key_window_after_a_restart_commits_a_key_twice() {
    let (defect, faults) = (Some(Defect::ForgetKeyWindow), [Fault::PowerLossOfAll]);
    assert_caught(
        |base| Scenario { byzantine_count: 0, faults: faults.into(), defect, ..base.with_keys() },
        |violation| matches!(violation, Violation::DuplicateKey { .. }),
    );
}

#[test]
fn a_read_size_beyond_the_search_commits_a_key_twice() {
    assert_caught(
        |base| Scenario { defect: Some(Defect::ReadSizeAfterSearch), ..base.with_keys() },
        |violation| matches!(violation, Violation::DuplicateKey { .. }),
    );
}
