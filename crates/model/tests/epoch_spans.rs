//! The model of skipped epochs, its mutations, and its agreement with the production verifier.

use std::collections::HashSet;
use std::sync::Arc;

use nuvale_model::epoch_spans::SpanMutation::*;
use nuvale_model::epoch_spans::{
    EARLIER_EPOCHS_ARE_TRUE, KnownEpoch, NO_TAIL_IS_HIDDEN, SendProof, SpanScope, SpanState,
};
use nuvale_types::fixtures::{EpochEnd, EpochHistory, build_committee, build_ending_proof};
use nuvale_types::{Digest, Epoch, EpochChain, EpochProof};
use stateright::{Checker, Model};

#[test]
fn no_order_of_proofs_adds_a_forged_epoch_or_hides_a_tail_before_a_true_epoch() {
    let checker = SpanScope { change_count: 4, mutation: None }.checker().spawn_bfs().join();
    checker.assert_properties();
    eprintln!("{} states", checker.unique_state_count());
}

#[test]
fn each_weakened_rule_breaks_a_property() {
    for (mutation, property) in [
        (InsertRecovery, EARLIER_EPOCHS_ARE_TRUE),
        (OmitFirstGenesisDigest, EARLIER_EPOCHS_ARE_TRUE),
        (OmitLastGenesisDigest, EARLIER_EPOCHS_ARE_TRUE),
        (SkipAfterCompletion, EARLIER_EPOCHS_ARE_TRUE),
        (ContinueSpanAfterRecovery, NO_TAIL_IS_HIDDEN),
        (SkipBeforeRecovery, NO_TAIL_IS_HIDDEN),
        (SignAfterUnprovedCompletion, NO_TAIL_IS_HIDDEN),
    ] {
        let scope = SpanScope { change_count: 3, mutation: Some(mutation) };
        assert!(scope.checker().spawn_bfs().join().discovery(property).is_some(), "{mutation:?}");
    }
}

fn build_proof(history: &EpochHistory, known: &EpochChain, action: SendProof) -> Arc<EpochProof> {
    let ended = Epoch(action.number as u64 - 1);
    let next = history.epochs.get_committee(ended.next()).unwrap().configuration().clone();
    let true_committee = history.epochs.get_committee(ended).unwrap();
    let mut leaf_hashes = history.leaf_hashes[..2 * action.number - 1].to_vec();
    let mut committee = true_committee.clone();
    if action.is_forged {
        leaf_hashes[0] = Digest::ZERO;
        committee = known.get_certifiers(ended).unwrap_or(committee);
    }
    build_ending_proof(&committee, &leaf_hashes, next, action.end)
}

fn compare_verdicts(scope: &SpanScope, initial: SpanState) {
    let mut history = EpochHistory::new(build_committee(4, 1));
    let genesis = history.epochs.clone();
    for change in &initial.history {
        // No record is an epoch's first leaf, so that a forged proof can differ only in the earlier leaves.
        history.leaf_hashes.push(Digest([1; 32]));
        history.end_epoch(change.end, |next| {
            next.limits.max_entry_bytes += u32::from(change.changes_certifiers);
        });
    }
    let (mut visited, mut pending) = (HashSet::new(), vec![(initial, genesis)]);
    while let Some((state, epochs)) = pending.pop() {
        let mut actions = Vec::new();
        scope.actions(&state, &mut actions);
        for action in actions {
            let mut extended = epochs.clone();
            let result = extended.extend(build_proof(&history, &epochs, action));
            let next = scope.next_state(&state, action);
            assert_eq!(result.is_ok(), next.is_some(), "{state:?}, {action:?}: {result:?}");
            pending.extend(next.filter(|it| visited.insert(it.clone())).map(|it| (it, extended)));
        }
        check_required_proofs(&history.epochs, &state, epochs);
    }
}

/// A verifier whose proofs are those of the node reaches the last epoch, and gets each later recovery.
fn check_required_proofs(served: &EpochChain, state: &SpanState, mut epochs: EpochChain) {
    let is_served = |it: &KnownEpoch| !it.is_forged && it.end == state.history[it.number - 1].end;
    if state.known[1..].iter().all(is_served) {
        let (known_epoch, last_epoch) = (epochs.current().epoch(), served.current().epoch());
        for proof in served.list_required_proofs(known_epoch, last_epoch) {
            epochs.extend(proof).unwrap();
        }
        for (change, epoch) in state.history.iter().zip(0..).skip(known_epoch.0 as usize) {
            let has_recovery = epochs.find_recovery_proof(Epoch(epoch)).is_some();
            assert_eq!(has_recovery, change.end != EpochEnd::Commit, "{state:?}");
        }
        assert_eq!(epochs.current().epoch(), last_epoch);
    }
}

#[test]
fn the_production_verifier_gives_every_verdict_of_the_model() {
    let scope = SpanScope { change_count: 3, mutation: None };
    let initial_states = scope.init_states();
    std::thread::scope(|threads| {
        for states in initial_states.chunks(initial_states.len().div_ceil(4)) {
            threads.spawn(|| states.iter().for_each(|it| compare_verdicts(&scope, it.clone())));
        }
    });
}
