//! Random faults break no invariant.

use nuvale_simulator::{Coverage, Fault, Scenario, run_scenario, run_scenarios};

/// Runs the first seeds: `seeds_per_32_cores` on 32 cores, and proportionally fewer on fewer.
fn check_seeds(node_count: u16, seeds_per_32_cores: u64) -> Coverage {
    let seed_count = (seeds_per_32_cores * rayon::current_num_threads() as u64).div_ceil(32);
    let summary = run_scenarios(0..seed_count, |seed| Scenario::generate(node_count, seed));
    assert_eq!(
        summary.failures,
        [],
        "run_seeds --nodes {node_count} --first-seed SEED repeats one"
    );
    summary.coverage
}

#[test]
fn four_nodes_keep_every_invariant() {
    let coverage = check_seeds(4, 3200);
    let expected_events = [
        "clocks: more than f wrong",
        "commit: ends an epoch",
        "configuration: a standby node has lost state",
        "disaster: Uncertified",
        "disaster: proof from a peer",
        "evidence: ConflictingProposals",
        "evidence: ConflictingReports",
        "evidence: ConflictingViewStarts",
        "evidence: ConflictingVotes",
        "evidence: HiddenVote",
        "lagging quorum: committed",
        "read: answered",
        "rejoin: lost state detected",
        "sent: FetchBatches",
        "sent: FetchBlocks",
        "sent: FetchCommitted",
        "sent: Statements",
        "sent: forwarded Timeouts",
        "state loss: after more than f wrong clocks",
    ];
    for event in expected_events {
        assert!(coverage.get_count(event) > 0, "no run reached {event:?}");
    }
}

#[test]
fn seven_nodes_keep_every_invariant() {
    let coverage = check_seeds(7, 1600);
    assert!(coverage.get_count("commit: OneRound") > 0);
    assert!(coverage.get_count("sent: Echoes") > 0 && coverage.get_count("sent: Lock") > 0);
}

#[test]
fn nodes_that_join_from_snapshots_keep_every_invariant() {
    for (node_count, seeds_per_core) in [(4, 40), (7, 20)] {
        let seeds = 0..seeds_per_core * rayon::current_num_threads() as u64;
        let summary =
            run_scenarios(seeds, |seed| Scenario::generate(node_count, seed).with_joins());
        assert_eq!(summary.failures, [], "run_seeds --joins --nodes {node_count} repeats one");
        for event in ["join: from an attested snapshot", "join: from a plan's snapshot"] {
            assert!(summary.coverage.get_count(event) > 0, "no run reached {event:?}");
        }
    }
}

#[test]
fn long_faults_break_no_invariant_and_exactly_a_quorum_resumes() {
    for (node_count, seeds_per_core) in [(4, 20), (7, 13)] {
        let seeds = 0..seeds_per_core * rayon::current_num_threads() as u64;
        let summary =
            run_scenarios(seeds, |seed| Scenario::generate(node_count, seed).with_long_faults());
        assert_eq!(
            summary.failures,
            [],
            "run_seeds --long-faults --nodes {node_count} repeats one"
        );
        let fault_events = Fault::LONG.map(|fault| format!("fault: {fault:?}"));
        for event in fault_events.into_iter().chain(["exact quorum: committed".into()]) {
            assert!(summary.coverage.get_count(&event) > 0, "no run reached {event:?}");
        }
    }
}

#[test]
fn reconfigurations_and_disasters_during_them_keep_every_invariant() {
    let thread_count = rayon::current_num_threads() as u64;
    for (node_count, seed_count) in [(4, 10 * thread_count), (7, 3 * thread_count)] {
        let summary = run_scenarios(0..seed_count.max(40), |seed| {
            Scenario::generate(node_count, seed).with_reconfigurations()
        });
        assert_eq!(
            summary.failures,
            [],
            "run_seeds --reconfigurations --nodes {node_count} repeats one"
        );
        for event in [
            "configuration: a lower f",
            "configuration: an added member has appended",
            "pending change: the survivors start its epoch",
        ] {
            assert!(summary.coverage.get_count(event) > 0, "no run reached {event:?}");
        }
    }
}

#[test]
fn keyed_writers_commit_each_key_once_and_report_true_outcomes() {
    let thread_count = rayon::current_num_threads() as u64;
    for (node_count, seed_count) in [(4, 10 * thread_count), (7, 2 * thread_count)] {
        let summary = run_scenarios(0..seed_count.max(40), |seed| {
            Scenario::generate(node_count, seed).with_keys().with_joins()
        });
        assert_eq!(
            summary.failures,
            [],
            "run_seeds --keys --joins --nodes {node_count} repeats one"
        );
        for event in [
            "fault: OmittedSkips",
            "join: from an attested snapshot",
            "keys: a committed block lists a skip",
            "keys: a discard for a conflict",
            "keys: a false lookup",
            "keys: outcome conflict",
            "keys: outcome repeat",
            "keys: withdrawn for a NewEpoch",
            "keys: withdrawn for a SequenceConflict",
        ] {
            assert!(summary.coverage.get_count(event) > 0, "no run reached {event:?}");
        }
    }
}

#[test]
fn nine_nodes_keep_every_invariant() {
    check_seeds(9, 640);
}

#[test]
fn thirty_one_nodes_keep_every_invariant() {
    check_seeds(31, 24);
}

#[test]
fn one_hundred_nodes_keep_every_invariant() {
    let build_scenario = |seed| Scenario { fault_count: 2, ..Scenario::generate(100, seed) };
    let seed_count = rayon::current_num_threads().div_ceil(8) as u64;
    assert_eq!(run_scenarios(0..seed_count, build_scenario).failures, []);
}

#[test]
fn a_seed_reproduces_its_run() {
    for seed in 0..20 {
        let [first, second] = [(); 2].map(|()| run_scenario(Scenario::generate(4, seed)));
        assert_eq!(first, second, "seed {seed}");
    }
}
