//! The model of a format version's activation, and its mutations.

use nuvale_model::format_activation::ActivationMutation::*;
use nuvale_model::format_activation::{
    ActivationScope, NO_ANSWER_IS_IGNORED, VOTERS_SUPPORT_VERSION,
};
use stateright::{Checker, Model};

#[test]
fn no_order_of_changes_gives_a_vote_to_a_node_without_support() {
    let checker = ActivationScope::new(None).checker().spawn_bfs().join();
    checker.assert_properties();
    eprintln!("{} states", checker.unique_state_count());
}

#[test]
fn each_weakened_rule_breaks_a_property() {
    for (mutation, property) in [
        (ExemptStoppedVoter, VOTERS_SUPPORT_VERSION),
        (PromoteWithoutStatus, VOTERS_SUPPORT_VERSION),
        (AcceptEarlierEpoch, VOTERS_SUPPORT_VERSION),
        (ExemptRunningStandby, NO_ANSWER_IS_IGNORED),
    ] {
        let checker = ActivationScope::new(Some(mutation)).checker().spawn_bfs().join();
        assert!(checker.discovery(property).is_some(), "{mutation:?}");
    }
}
