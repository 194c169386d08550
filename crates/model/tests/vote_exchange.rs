//! The model of the exchange of committed votes, and its mutations.

use nuvale_model::vote_exchange::ExchangeMutation::{self, *};
use nuvale_model::vote_exchange::{
    COMMITTED_VOTE_IS_REPLACEABLE, CONFLICT_IS_PROVEN, ExchangeScope,
};
use stateright::{Checker, Model};

fn list_violations(mutation: Option<ExchangeMutation>) -> Vec<&'static str> {
    ExchangeScope { mutation }.checker().spawn_bfs().join().discoveries().into_keys().collect()
}

#[test]
fn the_exchange_proves_every_fork_and_keeps_no_committed_vote_forever() {
    assert_eq!(list_violations(None), [""; 0]);
}

#[test]
fn each_exchange_mutation_violates_a_property() {
    assert_eq!(list_violations(Some(SkipLowerVote)), [CONFLICT_IS_PROVEN]);
    assert_eq!(list_violations(Some(AcceptBeforeCommit)), [COMMITTED_VOTE_IS_REPLACEABLE]);
}
