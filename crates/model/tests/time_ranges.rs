//! The model of complete time ranges, and its mutations.

use nuvale_model::time_ranges::TimeMutation::*;
use nuvale_model::time_ranges::{RANGES_ARE_FINAL, TIMES_ARE_SORTED, TIMES_HAVE_PASSED, TimeScope};
use stateright::{Checker, HasDiscoveries, Model};

#[test]
fn a_complete_range_never_changes_and_correct_clocks_give_sorted_times() {
    for has_correct_clocks in [false, true] {
        let scope = TimeScope { max_blocks: 5, has_correct_clocks, mutation: None };
        let checker = scope.checker().threads(4).spawn_dfs().join();
        checker.assert_properties();
        eprintln!("{scope:?}: {} states", checker.unique_state_count());
    }
}

#[test]
fn each_weakened_rule_breaks_a_property() {
    for (mutation, has_correct_clocks, property) in [
        (IgnoreClose, false, RANGES_ARE_FINAL),
        (ExemptEmptyBlocks, false, RANGES_ARE_FINAL),
        (ExemptClosingBlock, false, RANGES_ARE_FINAL),
        (ResetCloseInNewEpoch, false, RANGES_ARE_FINAL),
        (CompleteWithoutAnchor, false, RANGES_ARE_FINAL),
        (AnchorOnBase, true, TIMES_HAVE_PASSED),
        (IgnoreEarlierAnchor, true, TIMES_ARE_SORTED),
        (IgnoreParent, true, TIMES_ARE_SORTED),
    ] {
        let scope = TimeScope { max_blocks: 4, has_correct_clocks, mutation: Some(mutation) };
        let builder = scope.checker().finish_when(HasDiscoveries::AnyOf([property].into()));
        assert!(builder.spawn_bfs().join().discovery(property).is_some(), "{mutation:?}");
    }
}
