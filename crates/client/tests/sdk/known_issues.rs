//! The README's known issues of the Rust SDK, which are expected to fail.

use std::io::Write;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use nuvale_client::{ClientOptions, StreamOptions, TimeRange};

use crate::mock::{MockCluster, STREAM};

const TIMEOUT: Duration = Duration::from_secs(5);

fn report_outcome<T>(result: Result<T, impl std::fmt::Debug>) {
    let outcome = match result {
        Ok(_) => "XPASS".to_owned(),
        Err(error) if format!("{error:?}").contains("cause: Timeout") => "XFAIL".to_owned(),
        Err(error) => format!("SETUP FAILED ({error:?})"),
    };
    let line = format!("{outcome} {}\n", std::thread::current().name().unwrap_or_default());
    // The test harness would capture the output of `eprintln!`.
    std::io::stderr().write_all(line.as_bytes()).unwrap();
}

#[tokio::test]
async fn a_repeat_of_long_entries_requests_only_what_the_link_carries_within_the_timeout() {
    let (mock, payloads) = (MockCluster::start().await, vec![Bytes::from(vec![0; 200_000]); 16]);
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
    report_outcome(try_join_all(writer.append_many(payloads[..1].to_vec())).await);
}

#[tokio::test]
async fn a_list_shortens_a_page_that_the_link_cannot_carry_within_the_timeout() {
    let (mock, payloads) = (MockCluster::start().await, vec![Bytes::from(vec![0; 60_000]); 54]);
    payloads.chunks(9).for_each(|chunk| mock.lock_ledger().commit_entries(STREAM, chunk));
    // This page takes 6.5 s.
    mock.lock_ledger().page_length = payloads.len();
    let client = mock.build_client_with(ClientOptions { timeout: TIMEOUT, ..Default::default() });
    mock.get_link().limit_rate();
    report_outcome(client.list_receipts(STREAM, 0, TimeRange::default()).next_page(u64::MAX).await);
}
