//! The model of a log's split at a signed loss, and its mutations.

use nuvale_model::log_split::SplitMutation::*;
use nuvale_model::log_split::{BLOCKS_ARE_KEPT, SIGNED_DAMAGE_IS_SKIPPED, SplitScope};
use stateright::{Checker, Model};

#[test]
fn a_split_keeps_every_intact_block_outside_the_losses() {
    let checker = SplitScope { block_count: 5, mutation: None }.checker().spawn_bfs().join();
    eprintln!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_weakened_rule_breaks_a_property() {
    for (mutation, property) in [
        (RenameBeforeSync, BLOCKS_ARE_KEPT),
        (TruncateBeforeDirectorySync, BLOCKS_ARE_KEPT),
        (InstallIncompleteCopy, BLOCKS_ARE_KEPT),
        (RemoveCompleteCopy, BLOCKS_ARE_KEPT),
        (AbandonInterruptedMove, BLOCKS_ARE_KEPT),
        (TrustAnyLaterPart, BLOCKS_ARE_KEPT),
        (SplitBeforeLoss, BLOCKS_ARE_KEPT),
        (SelectLastLoss, SIGNED_DAMAGE_IS_SKIPPED),
    ] {
        let scope = SplitScope { block_count: 5, mutation: Some(mutation) };
        assert!(scope.checker().spawn_bfs().join().discovery(property).is_some(), "{mutation:?}");
    }
}
