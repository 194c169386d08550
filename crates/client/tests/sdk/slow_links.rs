//! Inputs and pages that the client's link cannot carry within one timeout.

use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use nuvale_client::{StreamOptions, TimeRange};
use nuvale_types::{Envelope, MemberId, Position};

use crate::keyed_requests::{build_client, build_envelope};
use crate::mock::{KEYED_VERSIONS, MockCluster, STREAM};

/// The transfer takes 14 s in each direction.
#[tokio::test]
async fn a_keyed_input_that_outlasts_the_timeout_commits_and_can_be_repeated() {
    let append_twice = async |version| {
        let mock = MockCluster::start_with_version(version, 4).await;
        let client = build_client(&mock, Duration::from_secs(10));
        let writer = client.open_keyed_writer().await.unwrap();
        mock.get_link().limit_rate();
        for is_repeat in [false, true] {
            let entries = (0..700).map(|key| (build_envelope(key), vec![0; 10_000].into()));
            for outcome in writer.append_many(entries).await {
                assert_eq!(outcome.unwrap().is_repeat, is_repeat);
            }
        }
    };
    futures::future::join_all(KEYED_VERSIONS.map(append_twice)).await;
}

#[tokio::test]
async fn an_inbox_shortens_a_page_that_the_link_cannot_carry_within_the_timeout() {
    let mock = MockCluster::start().await;
    let client = build_client(&mock, Duration::from_secs(5));
    let envelope = Envelope { recipients: vec![MemberId(0)], ..Envelope::default() };
    let stored = client.encode_entry(&envelope, vec![0; 60_000].into()).await.unwrap();
    for _ in 0..6 {
        mock.lock_ledger().commit_entries(STREAM, &vec![stored.clone(); 9]);
    }
    // This page takes 6.5 s.
    mock.lock_ledger().page_length = 54;
    mock.get_link().limit_rate();
    let mut reader = client.read_inbox(MemberId(0), Position(0), TimeRange::default());
    let mut positions = Vec::new();
    while let page @ [_, ..] = &reader.next_page(u64::MAX).await.unwrap()[..] {
        positions.extend(page.iter().map(|receipt| receipt.position.0));
    }
    assert_eq!(positions, Vec::from_iter(0..54));
}

/// The first page is requested again before enough of it has arrived. A slow machine can add further copies.
#[tokio::test]
async fn a_repeat_requests_no_copies_of_the_pages_that_are_arriving() {
    let (mock, payloads) = (MockCluster::start().await, vec![Bytes::from(vec![0; 60_000]); 6 * 18]);
    mock.lock_ledger().chain.timestamp_ms = 1;
    payloads.chunks(9).for_each(|chunk| mock.lock_ledger().commit_entries(STREAM, chunk));
    mock.lock_ledger().page_length = 18;
    let options = StreamOptions { first_sequence: Some(0), ..Default::default() };
    let client = build_client(&mock, Duration::from_secs(120));
    let writer = client.open_stream(STREAM.stream_id, options).await.unwrap();
    let count_queries = || (0..4).flat_map(|index| mock.list_queried_sequences(index)).count();
    let initial_count = count_queries();
    mock.get_link().limit_rate();
    try_join_all(writer.append_many(payloads)).await.unwrap();
    let query_count = count_queries() - initial_count;
    assert!(query_count < 2 * 7, "7 pages took {query_count} queries");
}
