//! The model of concurrent wipes, and its mutations.

use nuvale_model::wipes::WipeMutation::{self, *};
use nuvale_model::wipes::{ALL_NODES_ARE_WIPED, NEW_ENTRY_SURVIVES, OLD_ENTRY_SURVIVES, WipeScope};
use stateright::{Checker, HasDiscoveries, Model};

/// Four nodes, of which one is faulty.
fn build_scope(mutation: Option<WipeMutation>) -> WipeScope {
    WipeScope { honest_count: 3, honest_quorum: 2, mutation }
}

#[test]
fn no_order_of_wipes_loses_an_entry() {
    let checker = build_scope(None).checker().spawn_bfs().join();
    eprintln!("{} states", checker.unique_state_count());
    assert_eq!(Vec::from_iter(checker.discoveries().into_keys()), [ALL_NODES_ARE_WIPED]);
}

#[test]
fn each_weakened_rule_loses_an_entry() {
    for (mutation, property) in [
        (SkipFullRead, OLD_ENTRY_SURVIVES),
        (SkipLock, OLD_ENTRY_SURVIVES),
        (IgnoreCopyId, OLD_ENTRY_SURVIVES),
        (ResumeWithOtherFiles, OLD_ENTRY_SURVIVES),
        (CountOneCopyLess, OLD_ENTRY_SURVIVES),
        (KeepInitialSize, NEW_ENTRY_SURVIVES),
        (AskOneNodeLess, NEW_ENTRY_SURVIVES),
    ] {
        let builder = build_scope(Some(mutation)).checker();
        let checker =
            builder.finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
        assert!(checker.discovery(property).is_some(), "{mutation:?}");
    }
}
