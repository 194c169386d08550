//! The model of the reports that prove the tail of a recovery, and its mutations.

use nuvale_model::recovery_tail::TailMutation::*;
use nuvale_model::recovery_tail::{NO_SILENT_LOSS, TailScope};
use stateright::{Checker, HasDiscoveries, Model};

/// The change replaces node 0 with node 4.
const REPLACEMENT: TailScope =
    TailScope { node_count: 5, voters: [0b01111, 0b11110], max_faulty: 1, mutation: None };

#[test]
fn no_plan_without_the_mark_drops_an_acknowledged_entry() {
    let removal = TailScope { voters: [0b11111, 0b11110], ..REPLACEMENT };
    for scope in [REPLACEMENT, removal] {
        let checker = scope.checker().threads(4).spawn_bfs().join();
        eprintln!("{scope:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn each_weakened_rule_drops_an_entry_silently() {
    for mutation in [
        CountsLogWithoutCounter,
        DiscountsOnlyMaxFaulty,
        SkipsCounterComparison,
        NeedsOneSurvivorFewer,
        AssumesEmptyEpoch,
        TrustsHandover,
        RestoresWholeMachine,
    ] {
        let scope = TailScope { mutation: Some(mutation), ..REPLACEMENT };
        let checker = scope.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        assert!(checker.discovery(NO_SILENT_LOSS).is_some(), "{mutation:?}");
    }
}
