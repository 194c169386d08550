//! The model of the expiry of idempotency keys, and its mutations.

use nuvale_model::key_expiry::ExpiryMutation::*;
use nuvale_model::key_expiry::*;
use stateright::{Checker, HasDiscoveries, Model};

const SCOPE: ExpiryScope = ExpiryScope { max_block_count: 6, mutation: None };

#[test]
fn keys_expire_neither_early_nor_late_whatever_the_clocks_jump() {
    let checker = SCOPE.checker().spawn_bfs().join();
    eprintln!("{} states", checker.unique_state_count());
    assert_eq!(Vec::from_iter(checker.discoveries().into_keys()), [EXPIRY_AFTER_JUMP]);
}

#[test]
fn each_weakened_rule_breaks_its_property() {
    for (mutation, property) in [
        (CountAnyInterval, NO_EARLY_EXPIRY),
        (ClampInterval, NO_EARLY_EXPIRY),
        (OmitSpareTime, NO_EARLY_EXPIRY),
        (OverlapScans, NO_EARLY_EXPIRY),
        (ExpireNextBlock, NO_EARLY_EXPIRY),
        (IgnoreGap, NO_EARLY_EXPIRY),
        (CountAboveHighestTime, KEYS_EXPIRE),
        (DeleteBeforeSave, LIVE_KEYS_ARE_KNOWN),
    ] {
        let builder = ExpiryScope { mutation: Some(mutation), ..SCOPE }.checker();
        let checker = builder.finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs();
        let path = checker.join().discovery(property);
        let path = path.unwrap_or_else(|| panic!("{mutation:?} is harmless"));
        eprintln!("{mutation:?}: {:?}", path.into_actions());
    }
}
