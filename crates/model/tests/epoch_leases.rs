//! The model of a client's lease on an epoch, and its mutations.

use nuvale_model::epoch_leases::LeaseMutation::*;
use nuvale_model::epoch_leases::*;
use stateright::{Checker, HasDiscoveries, Model};

const GROWTH_SCOPE: LeaseScope = LeaseScope {
    voter_count: 4,
    quorum: 3,
    max_faulty: 1,
    next_max_faulty: 2,
    retired_count: 0,
    mutation: None,
};
const REPLACEMENT_SCOPE: LeaseScope =
    LeaseScope { next_max_faulty: 1, retired_count: 1, ..GROWTH_SCOPE };
const SEVEN_NODE_SCOPE: LeaseScope = LeaseScope {
    voter_count: 7,
    quorum: 5,
    max_faulty: 2,
    next_max_faulty: 2,
    ..REPLACEMENT_SCOPE
};

#[test]
fn no_lease_outlasts_the_bound_of_its_epoch() {
    for scope in [GROWTH_SCOPE, REPLACEMENT_SCOPE, SEVEN_NODE_SCOPE] {
        let checker = scope.checker().spawn_bfs().join();
        eprintln!("{} states", checker.unique_state_count());
        assert_eq!(Vec::from_iter(checker.discoveries().into_keys()), [BOUND_IS_EXCEEDED]);
    }
}

#[test]
fn each_weakened_rule_gives_liars_a_lease() {
    for (scope, mutation) in [
        (GROWTH_SCOPE, IgnoreLaggingVoters),
        (REPLACEMENT_SCOPE, IgnoreRetiredKeys),
        (GROWTH_SCOPE, UsePreviousMaxFaulty),
        (GROWTH_SCOPE, WaitBeforeReports),
        (GROWTH_SCOPE, IgnorePostdating),
        (GROWTH_SCOPE, DateLeaseLate),
    ] {
        let builder = LeaseScope { mutation: Some(mutation), ..scope }.checker();
        let checker =
            builder.finish_when(HasDiscoveries::AnyOf([NO_LEASE_FOR_LIARS].into())).spawn_bfs();
        let path = checker.join().discovery(NO_LEASE_FOR_LIARS);
        let path = path.unwrap_or_else(|| panic!("{mutation:?} is harmless"));
        eprintln!("{mutation:?}: {:?}", path.into_actions());
    }
}
