//! The model of the close state in a copied history, and its mutations.

use nuvale_model::history_close_state::HistoryMutation::*;
use nuvale_model::history_close_state::{
    FIRST_CLOSE_IS_KEPT, HISTORY_IS_ACCEPTED, HistoryScope, VOTER_KNOWS_CLOSE,
};
use stateright::{Checker, Model};

#[test]
fn a_history_without_the_close_state_is_accepted_and_never_voted_from() {
    let checker = HistoryScope { max_blocks: 4, mutation: None }.checker().spawn_bfs().join();
    checker.assert_properties();
    eprintln!("{} states", checker.unique_state_count());
}

#[test]
fn each_weakened_rule_breaks_a_property() {
    for (mutation, property) in [
        (AttestHistoryId, VOTER_KNOWS_CLOSE),
        (VoteFromDerivedPart, VOTER_KNOWS_CLOSE),
        (CompareCloseState, HISTORY_IS_ACCEPTED),
        (KeepLatestClose, HISTORY_IS_ACCEPTED),
        (ForgetFirstClose, FIRST_CLOSE_IS_KEPT),
    ] {
        let scope = HistoryScope { max_blocks: 3, mutation: Some(mutation) };
        assert!(scope.checker().spawn_bfs().join().discovery(property).is_some(), "{mutation:?}");
    }
}
