//! The model of conflicts by idempotency key, and its mutations.

use std::collections::BTreeSet;

use nuvale_model::key_conflicts::KeyMutation::*;
use nuvale_model::key_conflicts::*;
use nuvale_model::skip_lists::*;
use stateright::{Checker, HasDiscoveries, Model};

const RETENTION_SCOPE: KeyScope = KeyScope {
    max_size: 6,
    generation_length: 2,
    max_epoch_changes: 0,
    has_retention: true,
    mutation: None,
};
const EPOCH_SCOPE: KeyScope = KeyScope {
    max_size: 5,
    generation_length: 1,
    max_epoch_changes: 2,
    has_retention: false,
    mutation: None,
};

/// Expects no counterexample, and an example of each verdict and of `scope_property`.
fn check_scope(scope: KeyScope, scope_property: &str) {
    let checker = scope.checker().spawn_bfs().join();
    eprintln!("{} states", checker.unique_state_count());
    let expected =
        [SUBMISSION_COMMITS, SUBMISSION_CONFLICTS, SUBMISSION_EXPIRES, QUIET_MEMBER_COMMITS];
    assert_eq!(
        BTreeSet::from_iter(checker.discoveries().into_keys()),
        BTreeSet::from_iter(expected.into_iter().chain([scope_property]))
    );
}

fn assert_violation(scope: KeyScope, mutation: KeyMutation, property: &'static str) {
    let builder = KeyScope { mutation: Some(mutation), ..scope }.checker();
    let checker = builder.finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
    let path = checker.discovery(property).unwrap_or_else(|| panic!("{mutation:?} is harmless"));
    eprintln!("{mutation:?}: {:?}", path.into_actions());
}

#[test]
fn no_key_commits_twice_within_its_retention_period() {
    check_scope(RETENTION_SCOPE, KEY_IS_REUSED);
}

#[test]
fn no_key_commits_twice_across_epochs_and_unproved_tails() {
    check_scope(EPOCH_SCOPE, EPOCH_NUMBER_REPEATS);
}

#[test]
fn each_weakened_rule_commits_a_key_twice() {
    for mutation in [
        UseHighestSize,
        RelabelAnswers,
        SearchOnlyCurrentEpoch,
        AcceptMissingReadVersion,
        AcceptOtherEpoch,
        CompareEpochNumber,
        AcceptSizeBelowEpochStart,
        AcceptRepeatedKey,
        IgnoreConflict,
        IgnoreKeyAtReadSize,
        IgnoreExpiry,
        IgnoreUncommittedKeys,
        IgnorePreviousGeneration,
        RestartWithoutWindow,
    ] {
        assert_violation(EPOCH_SCOPE, mutation, NO_DOUBLE_COMMIT);
    }
    assert_violation(RETENTION_SCOPE, KeepFirstPosition, NO_DOUBLE_COMMIT);
}

#[test]
fn expiry_by_the_committed_tip_splits_the_voters() {
    assert_violation(EPOCH_SCOPE, ExpireByCommittedTip, VOTERS_AGREE);
}

#[test]
fn one_watermark_lets_a_member_expire_the_submissions_of_another() {
    assert_violation(RETENTION_SCOPE, ExpireQuietMembers, NO_SKIP_BY_OTHER_MEMBER);
}

#[test]
fn no_wrong_skip_list_commits_as_a_base_or_through_a_plan() {
    let checker = SkipListScope { mutation: None }.checker().spawn_bfs().join();
    eprintln!("{} states", checker.unique_state_count());
    let expected = BTreeSet::from([BASE_COMMITS, PLAN_KEEPS_BLOCK, CERTIFICATE_EXEMPTS]);
    assert_eq!(BTreeSet::from_iter(checker.discoveries().into_keys()), expected);
}

#[test]
fn each_weakened_check_commits_a_wrong_skip_list() {
    use SkipListMutation::*;
    for mutation in [CheckBeforeVote, FollowListWithoutWindow, ExemptReportedBlock, PlanFollowsList]
    {
        let checker = SkipListScope { mutation: Some(mutation) }.checker().spawn_bfs().join();
        assert!(checker.discovery(NO_WRONG_LIST_COMMITS).is_some(), "{mutation:?} is harmless");
    }
}
