//! What a pinned node can hide from a member behind a leaf hash.

use std::time::Duration;

use nuvale_client::{Client, ClientOptions, Error, NodeError, StreamOptions, TimeRange};
use nuvale_types::{MemberId, NodeId, Position, StreamKey};

use crate::mock::{Behavior, MockCluster, STREAM, build_payloads};

const LEDGER_SIZE: u64 = 40;
/// Of `STREAM`. The other entries are another member's.
const OWN_POSITIONS: [u64; 9] = [1, 2, 5, 9, 20, 21, 22, 30, 37];

async fn start_with_shared_ledger() -> MockCluster {
    let mock = MockCluster::start().await;
    for position in 0..LEDGER_SIZE {
        let member_id = MemberId((!OWN_POSITIONS.contains(&position)).into());
        mock.lock_ledger().commit_entries(StreamKey { member_id, ..STREAM }, &["entry".into()]);
    }
    hide_own_entry(&mock, None);
    mock
}

fn hide_own_entry(mock: &MockCluster, hidden_position: Option<u64>) {
    let others = (0..LEDGER_SIZE).filter(|position| !OWN_POSITIONS.contains(position));
    mock.set_behavior(0, Behavior::HidePositions(others.chain(hidden_position).collect()));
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
    client.get_receipt(STREAM.stream_id, 8).await.unwrap().unwrap();
    for (from, count) in (0..LEDGER_SIZE).rev().flat_map(|from| [(from, 1), (from, 10)]) {
        let expected = OWN_POSITIONS.into_iter().filter(|it| (from..from + count).contains(it));
        assert_eq!(
            read_own_positions(&client, from, count).await.unwrap(),
            Vec::from_iter(expected)
        );
    }
}

#[tokio::test]
async fn a_pinned_node_cannot_hide_an_entry_that_precedes_a_known_one() {
    let check_position = async |position: u64| {
        let mock = start_with_shared_ledger().await;
        hide_own_entry(&mock, Some(position));
        let [writing_client, new_client] =
            [(); 2].map(|()| build_pinned_client(&mock, Duration::from_secs(3)));
        let writer =
            writing_client.open_stream_on_pinned_node(STREAM.stream_id, StreamOptions::default());
        writer.await.unwrap().append("newest".into()).await.unwrap();
        let results = tokio::join!(
            read_own_positions(&writing_client, position, 1),
            read_own_positions(&new_client, position - 1, LEDGER_SIZE),
        );
        assert!(is_verification_failure(&results.0), "{position}: {:?}", results.0);
        assert!(is_verification_failure(&results.1), "{position}: {:?}", results.1);
    };
    futures::future::join_all([1, 20, 21].map(check_position)).await;
}

/// The node sends what an honest one sends if the stream ends earlier, and the leaf is another member's.
#[tokio::test]
#[should_panic(expected = "known issue: the read omits")]
async fn a_pinned_node_cannot_hide_the_newest_entry_of_another_process() {
    let mock = start_with_shared_ledger().await;
    hide_own_entry(&mock, OWN_POSITIONS.last().copied());
    let client = build_pinned_client(&mock, Duration::from_secs(3));
    let result = read_own_positions(&client, 0, LEDGER_SIZE).await;
    assert!(is_verification_failure(&result), "known issue: the read omits an entry: {result:?}");
}

#[tokio::test]
#[should_panic(expected = "known issue: the read omits")]
async fn a_pinned_node_cannot_serve_an_old_prefix() {
    let mock = start_with_shared_ledger().await;
    let prefix = mock.lock_ledger().clone();
    mock.set_behavior(0, Behavior::Serve(std::sync::Arc::new(prefix.into())));
    mock.lock_ledger().commit_entries(STREAM, &["newest".into()]);
    let client = build_pinned_client(&mock, Duration::from_secs(60));
    let positions = read_own_positions(&client, 0, u64::MAX).await.unwrap();
    assert!(positions.contains(&LEDGER_SIZE), "known issue: the read omits the newest entry");
}

#[tokio::test]
#[should_panic(expected = "known issue: the read omits")]
async fn a_pinned_node_cannot_shorten_a_time_range() {
    let mock = MockCluster::start().await;
    mock.lock_ledger().commit_entries(STREAM, &["entry".into()]);
    mock.set_behavior(0, Behavior::Corrupt);
    let client = build_pinned_client(&mock, Duration::from_secs(60));
    let times = TimeRange { since: Some(std::time::UNIX_EPOCH), until: None };
    let receipts = client.list_receipts(STREAM, 0, times).next_page(1).await.unwrap();
    assert_eq!(receipts.len(), 1, "known issue: the read omits an entry of the time range");
}

#[tokio::test]
async fn a_pinned_node_cannot_omit_an_acknowledged_entry_from_reads_by_stream() {
    let mock = MockCluster::start().await;
    let client = build_pinned_client(&mock, Duration::from_secs(2));
    let writer = client.open_stream_on_pinned_node(STREAM.stream_id, StreamOptions::default());
    writer.await.unwrap().append("entry".into()).await.unwrap();
    assert!(client.get_receipt(STREAM.stream_id, 1).await.unwrap().is_none());

    mock.set_behavior(0, Behavior::HideStreams);
    let mut reader = client.list_receipts(STREAM, 0, Default::default());
    let (receipt, page) =
        tokio::join!(client.get_receipt(STREAM.stream_id, 0), reader.next_page(9));
    // It lists only other streams.
    mock.set_behavior(0, Behavior::Corrupt);
    let stream_ids = client.list_streams(STREAM.member_id).await;
    let errors = [receipt.err(), page.err(), stream_ids.err()];
    let is_refused = errors
        .each_ref()
        .map(|it| it.clone().is_some_and(|error| is_verification_failure(&Err(error))));
    assert_eq!(is_refused, [true; 3], "{errors:?}");
}

#[tokio::test]
async fn other_nodes_confirm_a_page_whose_proof_needs_an_unreachable_archive() {
    let mock = start_with_shared_ledger().await;
    mock.set_all_behaviors(&Behavior::HidePositions(Vec::from_iter(31..37)));
    mock.set_behavior(0, Behavior::HidePositionsWithoutArchive(Vec::from_iter(31..37)));
    let client = build_pinned_client(&mock, Duration::from_secs(10));
    assert_eq!(read_own_positions(&client, 31, 7).await.unwrap(), [37]);

    // The node cannot use the outage to hide the entry at position 30.
    mock.set_behavior(0, Behavior::HidePositionsWithoutArchive(Vec::from_iter(30..37)));
    let result = read_own_positions(&client, 30, 8).await;
    assert!(is_verification_failure(&result), "{result:?}");
}

#[tokio::test]
async fn the_timeout_applies_to_each_request_of_the_check_for_hidden_entries() {
    let mock = MockCluster::start().await;
    let other_stream = StreamKey { member_id: MemberId(1), ..STREAM };
    mock.lock_ledger().commit_entries(other_stream, &["entry".into()]);
    mock.lock_ledger().commit_entries(STREAM, &build_payloads("entry", 1024));
    let client = build_pinned_client(&mock, Duration::from_secs(3));
    client.get_receipt(STREAM.stream_id, 1023).await.unwrap().unwrap();
    // The search for sequence 0 takes more than 10 requests, and no other node answers.
    mock.set_all_behaviors(&Behavior::Recovering);
    mock.set_behavior(0, Behavior::HidePositionsWithDelay(vec![0], Duration::from_millis(300)));
    assert_eq!(read_own_positions(&client, 0, 1).await.unwrap(), Vec::<u64>::new());
}
