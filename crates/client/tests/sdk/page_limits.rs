//! A simulated link that carries no full page within the timeout.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use nuvale_client::{AppendError, Client, ClientOptions, Rejection, StreamOptions, TimeRange};
use nuvale_types::{NodeId, Position};

use crate::mock::{Behavior, MockCluster, STREAM, build_payloads};

const TIMEOUT: Duration = Duration::from_secs(5);
const ENTRY_COUNT: usize = 54;

#[tokio::test]
async fn a_repeat_of_long_entries_requests_only_what_the_link_carries_within_the_timeout() {
    repeat_entry_before_long_entries(200_000).await;
}

#[tokio::test]
async fn a_repeat_of_a_short_entry_does_not_request_the_long_ones_after_it() {
    repeat_entry_before_long_entries(200).await;
}

async fn repeat_entry_before_long_entries(entry_bytes: usize) {
    let (mock, mut payloads) =
        (MockCluster::start().await, vec![Bytes::from(vec![0; 200_000]); 16]);
    payloads[0].truncate(entry_bytes);
    let mut configuration = mock.genesis.clone();
    configuration.limits.max_entry_bytes = 200_000;
    mock.lock_ledger().change_configuration(configuration);
    payloads.chunks(1).for_each(|chunk| mock.lock_ledger().commit_entries(STREAM, chunk));
    // One entry takes 0.4 s, and all take 6.4 s.
    mock.lock_ledger().page_length = payloads.len();
    let client = mock.build_client_with(ClientOptions { timeout: TIMEOUT, ..Default::default() });
    // The client learns the new limit from this receipt's epoch.
    client.get_receipt(STREAM.stream_id, 0).await.unwrap();
    let options = StreamOptions { first_sequence: Some(0), ..Default::default() };
    let writer = client.open_stream(STREAM.stream_id, options).await.unwrap();
    mock.get_link().limit_rate();
    try_join_all(writer.append_many(payloads[..1].to_vec())).await.unwrap();
}

/// A page of all entries takes 6.5 s. The client's checkpoint has only the first 9.
async fn start_slow_cluster(pinned_node: Option<NodeId>) -> (MockCluster, Client) {
    let (mock, payloads) = (MockCluster::start().await, vec![Bytes::from(vec![0; 60_000]); 9]);
    let client = mock.build_client_with(ClientOptions {
        pinned_node,
        timeout: TIMEOUT,
        ..Default::default()
    });
    mock.lock_ledger().commit_entries(STREAM, &payloads);
    client.read(Position(0), 0, 0).await.unwrap();
    for _ in 1..ENTRY_COUNT / payloads.len() {
        mock.lock_ledger().commit_entries(STREAM, &payloads);
    }
    mock.lock_ledger().page_length = ENTRY_COUNT;
    mock.get_link().limit_rate();
    (mock, client)
}

#[tokio::test]
async fn a_list_shortens_a_page_that_the_link_cannot_carry_within_the_timeout() {
    let (_mock, client) = start_slow_cluster(None).await;
    let (mut reader, mut sequences) =
        (client.list_receipts(STREAM, 0, TimeRange::default()), Vec::new());
    while let page @ [_, ..] = &reader.next_page(u64::MAX).await.unwrap()[..] {
        sequences.extend(page.iter().map(|receipt| receipt.entry.sequence as usize));
    }
    assert_eq!(sequences, Vec::from_iter(0..ENTRY_COUNT));
}

#[tokio::test]
async fn a_read_with_shortened_pages_reaches_the_end_of_the_ledger() {
    let read_ledger = async |(pinned_node, is_following)| {
        let (_mock, client) = start_slow_cluster(pinned_node).await;
        let mut reader = match is_following {
            true => client.follow(Position(0), ENTRY_COUNT as u64, 0),
            false => client.read_range(Position(0), u64::MAX, 0),
        };
        let mut positions = Vec::new();
        while let Some(page) = reader.next_page().await.unwrap() {
            positions.extend(page.leaves.iter().map(|leaf| leaf.position.0 as usize));
        }
        assert_eq!(positions, Vec::from_iter(0..ENTRY_COUNT), "{pinned_node:?}, {is_following}");
    };
    let cases = [(None, false), (Some(NodeId(0)), false), (None, true)];
    futures::future::join_all(cases.map(read_ledger)).await;
}

#[tokio::test]
async fn the_end_of_a_stream_needs_only_one_copy_of_its_last_entry() {
    let mock = MockCluster::start().await;
    let mut configuration = mock.genesis.clone();
    configuration.limits.max_entry_bytes = 1_000_000;
    mock.lock_ledger().change_configuration(configuration);
    // One copy takes 2 s, and those of a quorum 6 s.
    mock.lock_ledger().commit_entries(STREAM, &[vec![0; 1_000_000].into()]);
    let client = mock.build_client_with(ClientOptions { timeout: TIMEOUT, ..Default::default() });
    mock.get_link().limit_rate();
    // On a loaded machine, a response can pause for long enough to justify further copies.
    for _ in 0..3 {
        if let Ok(next_sequence) = client.get_next_sequence(STREAM).await {
            return assert_eq!(next_sequence, 1);
        }
    }
    panic!("every request timed out");
}

#[tokio::test]
async fn short_entries_that_conflict_with_long_ones_are_rejected_on_a_slow_link() {
    let (_mock, client) = start_slow_cluster(None).await;
    let options = StreamOptions { first_sequence: Some(0), ..Default::default() };
    let writer = client.open_stream(STREAM.stream_id, options).await.unwrap();
    let error =
        writer.append_many(vec![Bytes::from("short"); ENTRY_COUNT]).remove(0).await.unwrap_err();
    assert!(
        matches!(error, AppendError::Rejected(Rejection::SequenceConflict { .. })),
        "{error:?}"
    );
}

#[tokio::test]
async fn sequential_repeats_of_short_entries_need_few_queries() {
    let (mock, payloads) = (MockCluster::start().await, build_payloads("entry", 64));
    mock.lock_ledger().commit_entries(STREAM, &payloads);
    mock.lock_ledger().page_length = payloads.len();
    let client = mock.build_client_with(ClientOptions::default());
    let options = StreamOptions { first_sequence: Some(0), ..Default::default() };
    let writer = client.open_stream(STREAM.stream_id, options).await.unwrap();
    for payload in payloads {
        writer.append(payload).await.unwrap();
    }
    let node_indexes = 0..mock.genesis.nodes.len();
    let sequences =
        BTreeSet::from_iter(node_indexes.flat_map(|it| mock.list_queried_sequences(it)));
    assert!(sequences.len() <= 8, "{sequences:?}");
}

#[tokio::test]
async fn differing_claims_of_a_head_need_only_the_last_entry() {
    for (lengths, expected_sequences) in [([10, 20, 30], vec![29]), ([10, 30, 99], vec![29, 98])] {
        let mock = MockCluster::start().await;
        mock.lock_ledger().commit_entries(STREAM, &build_payloads("entry", 30));
        mock.set_behavior(3, Behavior::Recovering);
        (0..3).for_each(|index| mock.set_behavior(index, Behavior::ClaimLength(lengths[index])));
        assert_eq!(mock.build_client().get_next_sequence(STREAM).await.unwrap(), 30);
        let sequences = BTreeSet::from_iter((0..3).flat_map(|it| mock.list_queried_sequences(it)));
        assert_eq!(Vec::from_iter(sequences), expected_sequences);
    }
}
