//! The correct rules never fork, and each weakened rule does.
//!
//! The larger searches run with
//! `cargo test --release -p nuvale-model -- --ignored --nocapture --test-threads 1`.

use std::collections::BTreeSet;
use std::time::Instant;

use nuvale_model::{Mutation, NO_FORK, Scope};
use stateright::{Checker, CheckerBuilder, HasDiscoveries, Model, UniformChooser};

const MAX_THREADS: usize = 8;

fn build_checker(scope: Scope, stop_condition: HasDiscoveries) -> CheckerBuilder<Scope> {
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
    scope.checker().threads(thread_count.min(MAX_THREADS)).finish_when(stop_condition)
}

fn check_exhaustively(scope: Scope) {
    let start = Instant::now();
    let checker = build_checker(scope, HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{scope:?}: {} states in {:.0?}", checker.unique_state_count(), start.elapsed());
    checker.assert_properties();
}

fn check_random_executions(scope: Scope, step_count: usize) {
    let builder = build_checker(scope, HasDiscoveries::AnyFailures).target_state_count(step_count);
    let checker = builder.spawn_simulation(1, UniformChooser).join();
    println!("{scope:?}: {} random steps", checker.state_count());
    assert_eq!(checker.discoveries(), Default::default());
}

fn assert_fork(mutation: Mutation, scope: Scope) {
    // A certificate of another view needs a view between the commit and the fork.
    let max_views = if mutation == Mutation::AcceptOtherViewCertificate { 3 } else { 2 };
    let scope = Scope { mutation: Some(mutation), max_views, ..scope };
    let stop_condition = HasDiscoveries::AnyOf(BTreeSet::from([NO_FORK]));
    let checker = build_checker(scope, stop_condition).spawn_dfs().join();
    println!("{mutation:?}: {:?}", checker.assert_any_discovery(NO_FORK).into_actions());
}

#[test]
fn four_nodes_never_fork() {
    check_exhaustively(Scope::new(4, 1, 4));
    check_exhaustively(Scope::new(4, 1, 5).reduce());
}

#[test]
fn seven_nodes_never_fork() {
    check_exhaustively(Scope::new(7, 2, 3));
    check_exhaustively(Scope::new(7, 2, 4).reduce());
    check_random_executions(Scope::new(7, 2, 12).reduce(), 20_000);
}

#[test]
fn other_cluster_sizes_never_fork() {
    for (node_count, max_faulty) in [(5, 1), (6, 1), (7, 1), (8, 2), (9, 2), (10, 3)] {
        check_exhaustively(Scope::new(node_count, max_faulty, 3).reduce());
    }
}

#[test]
fn each_mutation_forks_seven_nodes() {
    use Mutation::*;
    let reduced_cases = [
        (SmallerFastQuorum, 3),
        (KeepLeaderReport, 3),
        (IgnorePrepared, 4),
        (AlwaysLongestChain, 3),
        (LargerReportCount, 2),
        (PreparedMayDecrease, 5),
        (AcceptStaleReport, 2),
        (AcceptOtherViewCertificate, 3),
        (ExtraBrokenEnclave, 3),
        (ExtraMaliciousHost, 2),
    ];
    for (mutation, max_blocks) in reduced_cases {
        assert_fork(mutation, Scope::new(7, 2, max_blocks).reduce());
    }
    assert_fork(ProposeInUnstoredView, Scope::new(7, 2, 3));
    assert_fork(SkipCounterSync, Scope::new(7, 2, 2));
}

#[test]
fn an_echo_round_never_forks() {
    check_exhaustively(Scope::new(7, 2, 2).with_echo_round());
    check_exhaustively(Scope::new(7, 2, 3).with_echo_round().reduce());
    check_random_executions(Scope::new(7, 2, 12).with_echo_round().reduce(), 20_000);
    for (node_count, max_faulty) in [(6, 1), (8, 2), (9, 2), (10, 3)] {
        check_exhaustively(Scope::new(node_count, max_faulty, 2).with_echo_round().reduce());
    }
}

/// Only format version 3 has an echo round at these sizes.
#[test]
fn an_echo_round_never_forks_where_a_quorum_commits_without_it() {
    check_exhaustively(Scope::new(4, 1, 3).with_echo_round());
    check_exhaustively(Scope::new(4, 1, 4).with_echo_round().reduce());
    check_exhaustively(Scope::new(7, 1, 3).with_echo_round().reduce());
    check_random_executions(Scope::new(4, 1, 12).with_echo_round().reduce(), 20_000);
    assert_fork(Mutation::ExtraBrokenEnclave, Scope::new(4, 1, 2).with_echo_round().reduce());
}

#[test]
fn each_mutation_forks_seven_nodes_with_an_echo_round() {
    use Mutation::*;
    let reduced_cases = [
        (SmallerFastQuorum, 2),
        (SmallerEchoQuorum, 3),
        (EchoWithHostKey, 3),
        (VoteWithoutLock, 3),
        (AcceptReportWithoutLock, 3),
        (LargerReportCount, 2),
        (AcceptStaleReport, 2),
        (AcceptOtherViewCertificate, 3),
        (ExtraBrokenEnclave, 2),
        (ExtraMaliciousHost, 2),
    ];
    for (mutation, max_blocks) in reduced_cases {
        assert_fork(mutation, Scope::new(7, 2, max_blocks).with_echo_round().reduce());
    }
    assert_fork(SkipCounterSync, Scope::new(7, 2, 2).with_echo_round());
    assert_fork(EchoAfterRestart, Scope::new(7, 2, 3).with_echo_round());
}

#[test]
#[ignore = "takes minutes"]
fn an_echo_round_never_forks_in_larger_scopes() {
    check_exhaustively(Scope::new(7, 2, 3).with_echo_round());
    check_exhaustively(Scope::new(7, 2, 4).with_echo_round().reduce());
    check_exhaustively(Scope::new(9, 2, 3).with_echo_round().reduce());
    check_random_executions(Scope::new(7, 2, 15).with_echo_round().reduce(), 500_000);
}

#[test]
#[ignore = "takes minutes"]
fn four_nodes_never_fork_in_larger_scopes() {
    check_exhaustively(Scope::new(4, 1, 5));
    check_exhaustively(Scope::new(4, 1, 7).reduce());
}

#[test]
#[ignore = "takes minutes"]
fn seven_nodes_never_fork_in_larger_scopes() {
    check_exhaustively(Scope::new(7, 2, 4));
    check_exhaustively(Scope::new(7, 2, 5).reduce());
    check_exhaustively(Scope { max_views: 2, ..Scope::new(7, 2, 6).reduce() });
}

#[test]
#[ignore = "takes minutes"]
fn nine_nodes_never_fork_in_larger_scopes() {
    check_exhaustively(Scope::new(9, 2, 4).reduce());
}

#[test]
#[ignore = "takes minutes"]
fn long_random_executions_never_fork() {
    for (node_count, max_faulty) in [(4, 1), (7, 2), (9, 2)] {
        check_random_executions(Scope::new(node_count, max_faulty, 15).reduce(), 2_000_000);
    }
}
