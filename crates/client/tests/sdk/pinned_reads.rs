//! A pinned node supplies the data of a read. Other nodes confirm whatever it cannot prove.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use nuvale_client::{Client, ClientOptions, Error, NodeError, StreamOptions, TimeRange};
use nuvale_types::{MemberId, NodeId, Position, StreamKey};

use crate::mock::{Behavior, MockCluster, STREAM};

const LEDGER_SIZE: u64 = 40;
/// Of `STREAM`. The other entries are another member's.
const OWN_POSITIONS: [u64; 9] = [1, 2, 5, 9, 20, 21, 22, 30, 37];

async fn start_with_shared_ledger() -> MockCluster {
    let mock = MockCluster::start().await;
    for position in 0..LEDGER_SIZE {
        let member_id = MemberId((!OWN_POSITIONS.contains(&position)).into());
        mock.lock_ledger().commit_entries(StreamKey { member_id, ..STREAM }, &["entry".into()]);
    }
    mock.set_all_behaviors(&hide_positions(None));
    mock
}

/// Hides the other member's entries, as an honest node does, and `own_position`.
fn hide_positions(own_position: Option<u64>) -> Behavior {
    let others = (0..LEDGER_SIZE).filter(|position| !OWN_POSITIONS.contains(position));
    Behavior::HidePositions(others.chain(own_position).collect())
}

fn build_pinned_client(mock: &MockCluster, timeout: Duration) -> Client {
    mock.build_client_with(ClientOptions {
        pinned_node: Some(NodeId(0)),
        timeout,
        ..Default::default()
    })
}

async fn read_own_positions(client: &Client, from: u64, count: u64) -> Result<Vec<u64>, Error> {
    let (mut reader, mut positions) = (client.read_range(Position(from), count, 0), Vec::new());
    while let Some(page) = reader.next_page().await? {
        let own_leaves = page.leaves.iter().filter(|leaf| leaf.entry.is_some());
        positions.extend(own_leaves.map(|leaf| leaf.position.0));
    }
    Ok(positions)
}

fn is_verification_failure(result: &Result<Vec<u64>, Error>) -> bool {
    matches!(result, Err(Error::Timeout { cause, .. }) if matches!(**cause, NodeError::Invalid(_)))
}

#[tokio::test]
async fn an_honest_pinned_node_serves_every_range() {
    let mock = start_with_shared_ledger().await;
    let client = build_pinned_client(&mock, Duration::from_secs(60));
    for (from, count) in (0..LEDGER_SIZE).rev().flat_map(|from| [(from, 1), (from, 10)]) {
        let expected = OWN_POSITIONS.into_iter().filter(|it| (from..from + count).contains(it));
        assert_eq!(
            read_own_positions(&client, from, count).await.unwrap(),
            Vec::from_iter(expected)
        );
    }
}

#[tokio::test]
async fn a_pinned_node_cannot_hide_any_entry_of_the_member() {
    let mock = start_with_shared_ledger().await;
    for position in OWN_POSITIONS {
        mock.set_behavior(0, hide_positions(Some(position)));
        let client = build_pinned_client(&mock, Duration::from_secs(60));
        assert_eq!(read_own_positions(&client, position, 1).await.unwrap(), [position]);
        assert_eq!(read_own_positions(&client, 0, u64::MAX).await.unwrap(), OWN_POSITIONS);
    }
}

#[tokio::test]
async fn a_pinned_node_cannot_serve_an_old_prefix() {
    let mock = start_with_shared_ledger().await;
    let prefix = mock.lock_ledger().clone();
    mock.set_behavior(0, Behavior::Serve(Arc::new(prefix.into())));
    mock.lock_ledger().commit_entries(STREAM, &["newest".into()]);
    let client = build_pinned_client(&mock, Duration::from_secs(3));
    let result = read_own_positions(&client, 0, u64::MAX).await;
    assert!(is_verification_failure(&result), "{result:?}");
}

#[tokio::test]
async fn a_follower_of_a_pinned_node_with_an_old_prefix_fails() {
    let mock = start_with_shared_ledger().await;
    let prefix = mock.lock_ledger().clone();
    mock.set_behavior(0, Behavior::Serve(Arc::new(prefix.into())));
    mock.lock_ledger().commit_entries(STREAM, &["newest".into()]);
    let client = build_pinned_client(&mock, Duration::from_secs(2));
    let mut reader = client.follow(Position(LEDGER_SIZE), 1, 0);
    let result = tokio::time::timeout(Duration::from_secs(60), reader.next_page()).await;
    assert!(matches!(result, Ok(Err(Error::Timeout { .. }))), "{result:?}");
}

#[tokio::test]
async fn a_pinned_node_cannot_shorten_a_time_range() {
    let mock = MockCluster::start().await;
    mock.lock_ledger().commit_entries(STREAM, &["entry".into()]);
    mock.set_behavior(0, Behavior::Corrupt);
    let client = build_pinned_client(&mock, Duration::from_secs(60));
    let times = TimeRange { since: Some(UNIX_EPOCH), until: None };
    let receipts = client.list_receipts(STREAM, 0, times).next_page(1).await.unwrap();
    assert_eq!(receipts.len(), 1);
}

#[tokio::test]
async fn a_pinned_node_cannot_omit_an_entry_from_reads_by_stream() {
    let mock = MockCluster::start().await;
    let client = build_pinned_client(&mock, Duration::from_secs(60));
    let writer = client.open_stream_on_pinned_node(STREAM.stream_id, StreamOptions::default());
    writer.await.unwrap().append("entry".into()).await.unwrap();
    assert!(client.get_receipt(STREAM.stream_id, 1).await.unwrap().is_none());

    mock.set_behavior(0, Behavior::HideStreams);
    for client in [client, build_pinned_client(&mock, Duration::from_secs(60))] {
        assert!(client.get_receipt(STREAM.stream_id, 0).await.unwrap().is_some());
        let mut reader = client.list_receipts(STREAM, 0, TimeRange::default());
        assert_eq!(reader.next_page(9).await.unwrap().len(), 1);
    }
    // It lists only other streams.
    mock.set_behavior(0, Behavior::Corrupt);
    let client = build_pinned_client(&mock, Duration::from_secs(60));
    assert_eq!(client.list_streams(STREAM.member_id).await.unwrap(), [STREAM.stream_id]);
}

#[tokio::test]
async fn a_pinned_node_alone_gives_only_proved_answers() {
    let mock = start_with_shared_ledger().await;
    mock.set_all_behaviors(&Behavior::Recovering);
    mock.set_behavior(0, hide_positions(None));
    let client = build_pinned_client(&mock, Duration::from_secs(60));
    assert_eq!(read_own_positions(&client, 20, 3).await.unwrap(), [20, 21, 22]);
    let options = StreamOptions { first_sequence: Some(9), ..Default::default() };
    let writer = client.open_stream(STREAM.stream_id, options).await.unwrap();
    assert_eq!(writer.append("entry".into()).await.unwrap().position.0, LEDGER_SIZE);

    let client = build_pinned_client(&mock, Duration::from_secs(2));
    let times = TimeRange { since: Some(UNIX_EPOCH), until: None };
    let mut reader = client.list_receipts(STREAM, 0, times);
    let (bare_hash, ledger_end, absent_entry, stream_ids, time_range) = tokio::join!(
        read_own_positions(&client, 0, 1),
        read_own_positions(&client, LEDGER_SIZE, u64::MAX),
        client.get_receipt(STREAM.stream_id, 10),
        client.list_streams(STREAM.member_id),
        reader.next_page(1),
    );
    let errors =
        [bare_hash.err(), ledger_end.err(), absent_entry.err(), stream_ids.err(), time_range.err()];
    assert!(errors.iter().all(|it| matches!(it, Some(Error::Timeout { .. }))), "{errors:?}");
}

#[tokio::test]
async fn a_list_needs_a_quorum_only_if_its_count_exceeds_the_stream() {
    let mock = start_with_shared_ledger().await;
    let list_sequences = async |timeout, count| {
        let reader =
            build_pinned_client(&mock, timeout).list_receipts(STREAM, 6, TimeRange::default());
        let (mut reader, mut sequences) = (reader.limit_count(Some(count)), Vec::new());
        while let receipts @ [_, ..] = &reader.next_page(u64::MAX).await?[..] {
            sequences.extend(receipts.iter().map(|receipt| receipt.entry.sequence));
        }
        Ok::<_, Error>(sequences)
    };
    for (count, end) in [(0, 6), (2, 8), (3, 9), (4, 9), (u64::MAX, 9)] {
        let sequences = list_sequences(Duration::from_secs(60), count).await.unwrap();
        assert_eq!(sequences, Vec::from_iter(6..end));
    }
    mock.set_all_behaviors(&Behavior::Recovering);
    mock.set_behavior(0, hide_positions(None));
    assert_eq!(list_sequences(Duration::from_secs(20), 3).await.unwrap(), [6, 7, 8]);
    let result = list_sequences(Duration::from_secs(2), 4).await;
    assert!(matches!(result, Err(Error::Timeout { .. })), "{result:?}");
}

#[tokio::test]
async fn the_confirmation_of_bare_hashes_transfers_no_payload_again() {
    let mock = start_with_shared_ledger().await;
    let options = ClientOptions { pinned_node: Some(NodeId(0)), ..Default::default() };
    let mut reader = mock.build_client_with(options).read_range(Position(0), u64::MAX, 0);
    let mut own_positions = Vec::new();
    while let Some(page) = reader.next_page().await.unwrap() {
        let own_leaves = page.leaves.iter().filter(|leaf| leaf.entry.is_some());
        own_positions.extend(own_leaves.map(|leaf| leaf.position.0));
    }
    assert_eq!(own_positions, OWN_POSITIONS);
    assert_eq!(mock.count_served_payload_bytes(), OWN_POSITIONS.len() * "entry".len());
}

#[tokio::test]
async fn a_shorter_confirming_page_keeps_the_entries_that_it_omits() {
    let mock = MockCluster::start().await;
    mock.lock_ledger().commit_entries(STREAM, &["first".into(), "second".into()]);
    mock.set_all_behaviors(&Behavior::ShortenPages);
    mock.set_behavior(0, Behavior::HidePositions(vec![1]));
    let options = ClientOptions { pinned_node: Some(NodeId(0)), ..Default::default() };
    let mut reader = mock.build_client_with(options).read_range(Position(0), u64::MAX, 0);
    for expected in ["first", "second"] {
        let leaves = reader.next_page().await.unwrap().unwrap().leaves;
        assert_eq!(leaves.len(), 1);
        assert_eq!(leaves[0].entry.as_ref().unwrap().payload, expected);
    }
}
