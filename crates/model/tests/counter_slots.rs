//! The model of the counter file's slots, and its mutations.

use nuvale_model::counter_slots::SlotMutation::*;
use nuvale_model::counter_slots::{OLD_COUNTERS_ARE_ERASED, RELEASED_COUNTER_IS_KEPT, SlotScope};
use stateright::{Checker, Model};

#[test]
fn no_power_loss_or_destroyed_slot_brings_an_old_counter_back() {
    let checker = SlotScope { max_write_count: 7, mutation: None }.checker().spawn_bfs().join();
    eprintln!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_weakened_rule_breaks_a_property() {
    for (mutation, property) in [
        (KeepOtherLayout, OLD_COUNTERS_ARE_ERASED),
        (TrustLayoutsAfterStart, OLD_COUNTERS_ARE_ERASED),
        (EraseBothSlots, RELEASED_COUNTER_IS_KEPT),
        (ShareFirstSync, RELEASED_COUNTER_IS_KEPT),
    ] {
        let scope = SlotScope { max_write_count: 5, mutation: Some(mutation) };
        assert!(scope.checker().spawn_bfs().join().discovery(property).is_some(), "{mutation:?}");
    }
}
