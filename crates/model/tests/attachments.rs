//! The model of the writes before a vote, and its mutations.

use nuvale_model::attachments::AttachmentMutation::{self, *};
use nuvale_model::attachments::{AttachmentScope, VOTE_IS_RECOVERABLE, VOTE_IS_STORED};
use stateright::{Checker, Model};

fn list_violations(block_count: u8, mutation: Option<AttachmentMutation>) -> Vec<&'static str> {
    let scope = AttachmentScope {
        block_count,
        max_blocks_per_attachment: 2,
        retained_block_count: 5,
        mutation,
    };
    scope.checker().spawn_bfs().join().discoveries().into_keys().collect()
}

#[test]
fn no_crash_separates_a_vote_from_its_blocks() {
    assert_eq!(list_violations(10, None), [""; 0]);
}

#[test]
fn each_weakened_rule_breaks_a_property() {
    for mutation in [
        AttachNothing,
        AttachOnlyVotedBlock,
        IgnoreRetention,
        TrustLostRequest,
        AcceptTornRecord,
        SkipLoggingAfterRestart,
    ] {
        assert!(list_violations(6, Some(mutation)).contains(&VOTE_IS_RECOVERABLE), "{mutation:?}");
    }
    assert!(list_violations(2, Some(ReleaseBeforeWrite)).contains(&VOTE_IS_STORED));
}
