//! The model of the signatures on a close record, and its mutations.

use nuvale_model::close_signatures::CloseMutation::{self, *};
use nuvale_model::close_signatures::{CloseScope, FAR_CLOSE_NEEDS_MAJORITY, FUTURE_STAYS_OPEN};
use nuvale_types::Quorums;
use stateright::{Checker, Model};

fn check_scope(
    (node_count, max_faulty): (usize, usize),
    faulty_count: usize,
    mutation: Option<CloseMutation>,
) -> impl Checker<CloseScope> {
    let scope =
        CloseScope { quorums: Quorums::new(node_count, max_faulty), faulty_count, mutation };
    scope.checker().spawn_bfs().join()
}

#[test]
fn only_a_majority_of_all_voters_clocks_closes_a_time_far_ahead() {
    for size @ (_, max_faulty) in [(4, 1), (6, 1), (7, 2), (8, 2)] {
        let checker = check_scope(size, max_faulty, None);
        checker.assert_properties();
        eprintln!("{size:?}: {} states", checker.unique_state_count());
    }
}

#[test]
fn each_weakened_rule_closes_a_future_time() {
    for (mutation, property) in [
        (SkipMajority, FAR_CLOSE_NEEDS_MAJORITY),
        (CountHeardVoters, FAR_CLOSE_NEEDS_MAJORITY),
        (CountOneClockLess, FAR_CLOSE_NEEDS_MAJORITY),
        (CountStandbyClock, FAR_CLOSE_NEEDS_MAJORITY),
        (SkipSignerTime, FUTURE_STAYS_OPEN),
        (AcceptFewerSignatures, FUTURE_STAYS_OPEN),
    ] {
        assert!(
            check_scope((7, 2), 2, Some(mutation)).discovery(property).is_some(),
            "{mutation:?}"
        );
    }
}

/// A limit in the threat model: their host keys alone complete a record.
#[test]
fn three_malicious_hosts_of_seven_close_any_time() {
    assert!(check_scope((7, 2), 3, None).discovery(FAR_CLOSE_NEEDS_MAJORITY).is_some());
}
