//! Rules R1 to R4 keep an honest node from being named and from serving a stale ledger, and each
//! weakened rule does not.

use std::fmt::Debug;
use std::hash::Hash;

use nuvale_model::rejoin::{
    EpochMutation, EpochScope, LaterEpochMutation, LaterEpochScope, NO_CONFLICT, NO_FALSE_LOSS,
    NO_FORGOTTEN_EPOCH, NO_IGNORED_REPLY, NO_STALE_READ, NO_UNDETECTED_ROLLBACK,
    READY_NODE_CAN_REPORT, RollbackMutation, RollbackScope, ServingMutation, ServingScope,
    SigningMutation, SigningScope,
};
use nuvale_types::Quorums;
use stateright::{Checker, HasDiscoveries, Model};

const MAX_THREADS: usize = 4;
const EPOCH_SCOPE: EpochScope = EpochScope { epoch_count: 6, mutation: None };
const SERVING_SCOPE: ServingScope = ServingScope { max_blocks: 5, max_restarts: 2, mutation: None };

/// Stops at the first violation, which a breadth-first search keeps short.
fn run_checker<M>(scope: M) -> impl Checker<M>
where
    M: Model<State: Clone + Hash + PartialEq + Send + Sync, Action: Clone + PartialEq>,
    M: Copy + Debug + Send + Sync + 'static,
{
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
    let builder = scope.checker().threads(thread_count.min(MAX_THREADS));
    let checker = builder.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{scope:?}: {} states", checker.unique_state_count());
    checker
}

/// Leaves `signer_count` of the `max_faulty` faults, or all of them, to losses of state.
fn build_signing_scope(
    (node_count, max_faulty): (usize, usize),
    signer_count: usize,
    max_view: u8,
) -> SigningScope {
    let (quorums, byzantine_count) =
        (Quorums::new(node_count, max_faulty), max_faulty.saturating_sub(signer_count));
    SigningScope { quorums, byzantine_count, signer_count, max_view, mutation: None }
}

#[test]
fn one_node_that_loses_state_is_not_named() {
    for size in [(4, 1), (5, 1), (7, 2), (9, 2)] {
        run_checker(build_signing_scope(size, 1, 4)).assert_properties();
    }
}

#[test]
fn a_node_that_knows_of_its_loss_is_not_named_by_f_byzantine_nodes() {
    for size @ (_, byzantine_count) in [(4, 1), (7, 2), (9, 2), (10, 3)] {
        let scope = SigningScope { byzantine_count, ..build_signing_scope(size, 1, 4) };
        run_checker(scope).assert_no_discovery(NO_CONFLICT);
    }
}

#[test]
fn two_nodes_that_lose_state_are_not_named() {
    run_checker(build_signing_scope((4, 1), 2, 3)).assert_properties();
    run_checker(build_signing_scope((7, 2), 2, 2)).assert_properties();
}

#[test]
#[ignore = "takes minutes"]
fn nodes_that_lose_state_are_not_named_in_larger_scopes() {
    for size in [(7, 2), (9, 2), (10, 3)] {
        run_checker(build_signing_scope(size, 1, 5)).assert_properties();
    }
    run_checker(build_signing_scope((4, 1), 2, 4)).assert_properties();
    let scope = build_signing_scope((7, 2), 2, 3);
    run_checker(scope).assert_properties();
    run_checker(SigningScope { byzantine_count: 1, ..scope }).assert_properties();
}

#[test]
fn each_signing_mutation_gets_an_honest_node_named() {
    use SigningMutation::*;
    let (one_signer, two_signers) =
        (build_signing_scope((7, 2), 1, 3), build_signing_scope((4, 1), 2, 3));
    let cases = [
        (VolatileTimeouts, one_signer),
        (ReplyWithoutTimeouts, one_signer),
        (OneReplyFewer, one_signer),
        (ResumeAfterDetectedLoss, one_signer),
        (ReportBeforeVote, one_signer),
        (SignAtViewBound, one_signer),
        (FaultEndsBelowTimeout, two_signers),
        (CountSelfAfterLoss, SigningScope { byzantine_count: 2, ..one_signer }),
        (ExtraFault, SigningScope { byzantine_count: 2, ..one_signer }),
    ];
    for (mutation, scope) in cases {
        let checker = run_checker(SigningScope { mutation: Some(mutation), ..scope });
        println!("{:?}", checker.assert_any_discovery(NO_CONFLICT).into_actions());
    }
}

#[test]
fn stored_statements_show_exactly_the_rollbacks_that_undo_them() {
    run_checker(RollbackScope { mutation: None }).assert_properties();
}

#[test]
fn each_rollback_mutation_misses_a_rollback_or_invents_one() {
    use RollbackMutation::*;
    for (mutation, property) in [
        (StoreNothing, NO_UNDETECTED_ROLLBACK),
        (StoreVotesOnly, NO_UNDETECTED_ROLLBACK),
        (CompareViewsOnly, NO_UNDETECTED_ROLLBACK),
        (StoreRequestedVote, NO_FALSE_LOSS),
        (CompareEndedEpochs, NO_FALSE_LOSS),
    ] {
        let checker = run_checker(RollbackScope { mutation: Some(mutation) });
        println!("{:?}", checker.assert_any_discovery(property).into_actions());
    }
}

#[test]
fn a_log_that_lacks_an_epoch_neither_hides_a_rollback_nor_invents_one() {
    run_checker(LaterEpochScope { mutation: None }).assert_properties();
}

#[test]
fn each_later_epoch_mutation_misses_a_rollback_or_invents_one() {
    use LaterEpochMutation::*;
    for (mutation, property) in [
        (ReplaceShownStatement, NO_IGNORED_REPLY),
        (CompareCurrentEpochOnly, NO_UNDETECTED_ROLLBACK),
        (IgnoreCounterEpoch, NO_FALSE_LOSS),
    ] {
        // A mutation may violate another property first.
        let checker = LaterEpochScope { mutation: Some(mutation) }.checker().spawn_bfs().join();
        println!("{:?}", checker.assert_any_discovery(property).into_actions());
    }
}

#[test]
fn a_node_serves_no_stale_ledger() {
    run_checker(SERVING_SCOPE).assert_properties();
}

#[test]
fn each_serving_mutation_serves_a_stale_ledger() {
    use ServingMutation::*;
    for mutation in [ServeAtHighestCertificate, ServeAfterCommitInView, ReuseNonce] {
        let checker = run_checker(ServingScope { mutation: Some(mutation), ..SERVING_SCOPE });
        println!("{:?}", checker.assert_any_discovery(NO_STALE_READ).into_actions());
    }
}

#[test]
fn lost_state_neither_names_a_node_nor_blocks_a_later_epoch() {
    run_checker(EPOCH_SCOPE).assert_properties();
}

#[test]
fn each_epoch_mutation_names_a_node_or_blocks_an_epoch() {
    use EpochMutation::*;
    for (mutation, property) in [
        (ClearBeforeRecord, NO_FORGOTTEN_EPOCH),
        (ClearAsVoter, NO_FORGOTTEN_EPOCH),
        (KeepCounterEpoch, NO_FORGOTTEN_EPOCH),
        (VoteBeforeRecord, NO_FORGOTTEN_EPOCH),
        (ReadyWithLostState, READY_NODE_CAN_REPORT),
    ] {
        let checker = run_checker(EpochScope { mutation: Some(mutation), ..EPOCH_SCOPE });
        println!("{:?}", checker.assert_any_discovery(property).into_actions());
    }
}
