//! The README's known issues. Each test asserts a control, and reports a case that is expected to fail.

use nuvale_test_support::expect_failure;

use super::*;

#[test]
fn votes_that_are_over_1024_heights_apart_become_evidence() {
    let has_evidence = |distance: u64| {
        let mut node = Node::new(1100);
        node.receive_vote(invent_block(1, 10));
        node.receive_vote(node.get_committed_id(10 + distance));
        node.store_statements() == CONFLICTING_VOTES
    };
    assert!(has_evidence(1024));
    expect_failure(has_evidence(1025));
}

#[test]
fn a_vote_beyond_the_quota_is_kept_during_an_archive_outage() {
    let has_evidence = |unreadable_heights| {
        let mut node = Node::new(600);
        node.exhaust_quota();
        node.ledger.1 = unreadable_heights;
        node.receive_vote(invent_block(1, 100));
        assert_eq!(node.store_statements(), []);
        node.ledger.1 = 0..0;
        node.restart();
        node.store_statements();
        node.receive_vote(node.get_committed_id(100));
        node.store_statements() == CONFLICTING_VOTES
    };
    assert!(has_evidence(0..0));
    expect_failure(has_evidence(1..300));
}

/// The store finds the pair later, unless the node crashes first.
#[test]
fn an_invalid_vote_between_two_votes_of_a_slot_delays_no_evidence() {
    let has_evidence = |has_invalid_vote| {
        let mut node = Node::new(5);
        node.receive_vote(node.get_committed_id(5));
        if has_invalid_vote {
            let block = BlockId { digest: Digest([1; 32]), ..invent_block(1, 5) };
            node.receive_signed_vote(SIGNER_ID, block, INVALID_SIGNATURE);
        }
        node.receive_vote(invent_block(1, 5));
        matches!(node.witness.poll_event(), Some(WitnessEvent::StoreEvidence(_)))
    };
    assert!(has_evidence(false));
    expect_failure(has_evidence(true));
}
