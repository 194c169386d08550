//! The model of the writes before a vote, and its mutations.

use nuvale_model::vote_writes::WriteMutation::{self, *};
use nuvale_model::vote_writes::{
    LOCK_IS_RECOVERABLE, VOTE_IS_RECOVERABLE, VOTE_IS_STORED, WriteScope,
};
use stateright::{Checker, Model};

fn list_violations(block_count: u8, mutation: Option<WriteMutation>) -> Vec<&'static str> {
    let scope = WriteScope { block_count, mutation };
    scope.checker().spawn_bfs().join().discoveries().into_keys().collect()
}

#[test]
fn no_crash_separates_a_vote_from_its_blocks() {
    assert_eq!(list_violations(10, None), [""; 0]);
}

#[test]
fn each_weakened_rule_breaks_a_property() {
    assert_eq!(list_violations(6, Some(RequestBeforeLogWrite)), [VOTE_IS_RECOVERABLE]);
    assert_eq!(list_violations(2, Some(ReleaseBeforeCounterWrite)), [VOTE_IS_STORED]);
    assert_eq!(list_violations(2, Some(LogLockAfterVote)), [LOCK_IS_RECOVERABLE]);
}
