//! Keyed entries of format version 2 that are in flight during a change of the configuration.

use std::time::Duration;

use nuvale_client::{AppendError, Error, KeyedEntry};
use nuvale_types::{Configuration, FormatVersion};
use tokio::time::sleep;

use crate::keyed_requests::*;
use crate::mock::{Behavior, MockCluster};

/// Appends key 0 while every node has `behavior`. Calls `change_ledger` once a node has handled the submission.
async fn append_during_change(
    behavior: Behavior,
    change_ledger: impl FnOnce(&MockCluster),
) -> Result<KeyedEntry, AppendError> {
    let mock = start_version_2().await;
    mock.set_all_behaviors(&behavior);
    let client = build_client(&mock, LONG_TIMEOUT);
    let writer = client.open_keyed_writer().await.unwrap();
    let outcome = writer.append_when_ready(&build_envelope(0), PAYLOAD).await;
    while (0..4).all(|node_index| mock.get_submission_count(node_index) == 0) {
        sleep(Duration::from_millis(1)).await;
    }
    change_ledger(&mock);
    client.refresh_epochs().await.unwrap();
    outcome.await
}

fn change_configuration(mock: &MockCluster, format_version: FormatVersion, has_recipient: bool) {
    let mut configuration = Configuration { format_version, ..mock.genesis.clone() };
    if !has_recipient {
        configuration.members.pop();
    }
    mock.lock_ledger().change_configuration(configuration);
}

#[tokio::test]
async fn an_own_commit_whose_receipt_is_lost_is_no_repeat() {
    let cases = [(FormatVersion::V3, true), (FormatVersion::V3, false), (FormatVersion::V2, false)];
    let mut repeated_cases = Vec::new();
    for (version, has_recipient) in cases {
        let change_ledger = |mock: &MockCluster| change_configuration(mock, version, has_recipient);
        let outcome = append_during_change(Behavior::WithholdReceipts, change_ledger).await;
        repeated_cases.extend(outcome.unwrap().is_repeat.then_some((version, has_recipient)));
    }
    assert_eq!(repeated_cases, []);
}

#[tokio::test]
async fn another_writers_equal_entry_at_the_signed_sequence_is_a_repeat() {
    let change_ledger = |mock: &MockCluster| {
        commit_keys(mock, 0..1);
        change_configuration(mock, FormatVersion::V3, true);
    };
    let outcome = append_during_change(Behavior::IgnoreSubmissions, change_ledger).await;
    assert!(outcome.unwrap().is_repeat);
}

#[tokio::test]
async fn an_entry_that_was_sent_before_the_activation_is_not_reported_as_unsent() {
    let change_ledger = |mock: &MockCluster| change_configuration(mock, FormatVersion::V3, false);
    let outcome = append_during_change(Behavior::IgnoreSubmissions, change_ledger).await;
    let is_unknown = matches!(outcome, Err(AppendError::Unknown(Error::RefusedAfterSending(_))));
    assert!(is_unknown, "{outcome:?}");
}
