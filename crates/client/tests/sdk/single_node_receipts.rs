//! A client that reaches only one node has that node prove the times of its receipts.

use std::time::Duration;

use nuvale_client::{Client, ClientOptions, Error, StreamOptions};
use nuvale_test_support::expect_failure;
use nuvale_types::fixtures::build_configuration;
use nuvale_types::{Configuration, FormatVersion};

use crate::mock::{Behavior, MockCluster, STREAM};

/// For calls that are expected to time out.
const SHORT_TIMEOUT: Duration = Duration::from_secs(2);

/// Commits an entry at 0 ms and one after each of `delays_ms`. Node 0 sends only the newest certificate.
async fn start_single_node(format_version: FormatVersion, delays_ms: &[u64]) -> MockCluster {
    let configuration = Configuration { format_version, ..build_configuration(4, 2) };
    let mock = MockCluster::start_from(configuration).await;
    for timestamp_ms in [&[0], delays_ms].concat() {
        mock.lock_ledger().chain.timestamp_ms = timestamp_ms;
        mock.lock_ledger().commit_entries(STREAM, &["entry".into()]);
    }
    mock.set_behavior(0, Behavior::PostdateReceipts);
    mock.close_genesis_listeners(1..4).await;
    mock
}

async fn fetch_receipt_time_ms(client: &Client) -> Result<u64, Error> {
    Ok(client.get_receipt(STREAM.stream_id, 0).await?.unwrap().certificate.header.timestamp_ms)
}

#[tokio::test]
async fn the_only_reachable_node_cannot_postdate_a_receipt() {
    let mock = start_single_node(FormatVersion::V3, &[8000, 8001]).await;
    let options = ClientOptions { timeout: SHORT_TIMEOUT, ..Default::default() };
    let result = fetch_receipt_time_ms(&mock.build_client_with(options)).await;
    assert!(matches!(result, Err(Error::Timeout { .. })), "{result:?}");

    mock.set_behavior(0, Behavior::Honest);
    assert_eq!(fetch_receipt_time_ms(&mock.build_client()).await.unwrap(), 0);
}

#[tokio::test]
async fn the_only_reachable_node_cannot_postdate_a_repeated_append() {
    let mock = start_single_node(FormatVersion::V3, &[8000, 8001]).await;
    let options = StreamOptions { first_sequence: Some(0), ..Default::default() };
    let writer = mock.build_client().open_stream(STREAM.stream_id, options).await.unwrap();
    let result = tokio::time::timeout(SHORT_TIMEOUT, writer.append("entry".into())).await;
    assert!(!matches!(result, Ok(Ok(_))), "{result:?}");
}

#[tokio::test]
async fn the_only_reachable_node_proves_a_certificate_that_a_group_shares() {
    let mock = start_single_node(FormatVersion::V3, &[100, 200, 500]).await;
    assert_eq!(fetch_receipt_time_ms(&mock.build_client()).await.unwrap(), 500);
}

#[tokio::test]
async fn known_issue_the_only_reachable_node_cannot_postdate_a_receipt_of_format_version_2() {
    let mock = start_single_node(FormatVersion::V2, &[8000]).await;
    expect_failure(!fetch_receipt_time_ms(&mock.build_client()).await.is_ok_and(|it| it > 0));
}
