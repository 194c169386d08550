//! The model of cutoff proofs, and its mutations.

use nuvale_model::cutoff_proofs::CutoffMutation::*;
use nuvale_model::cutoff_proofs::{CutoffScope, SIDES_ARE_RIGHT};
use stateright::{Checker, Model};

#[test]
fn fewer_than_a_quorum_of_host_keys_put_no_receipt_on_the_wrong_side() {
    let checker = CutoffScope { mutation: None }.checker().spawn_bfs().join();
    checker.assert_properties();
    eprintln!("{} states", checker.unique_state_count());
}

#[test]
fn each_weakened_rule_puts_a_receipt_on_the_wrong_side() {
    for mutation in [AcceptFewerSignatures, SignBeforeClose, IgnoreLaterEpoch] {
        let checker = CutoffScope { mutation: Some(mutation) }.checker().spawn_bfs().join();
        assert!(checker.discovery(SIDES_ARE_RIGHT).is_some(), "{mutation:?}");
    }
}
