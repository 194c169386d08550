//! The README's known issues of the Rust SDK, which are expected to fail.

use std::io::Write;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use nuvale_client::{ClientOptions, Error, NodeError, StreamOptions, TimeRange};
use nuvale_types::{NodeId, StreamId, StreamKey};

use crate::mock::{MockCluster, STREAM};

fn report_outcome(outcome: &str) {
    let line = format!("{outcome} {}\n", std::thread::current().name().unwrap_or_default());
    // The test harness would capture the output of `eprintln!`.
    std::io::stderr().write_all(line.as_bytes()).unwrap();
}

/// Commits one page that takes 2.2 s on the limited link, and returns its payloads.
fn commit_large_page(mock: &MockCluster, stream_id: StreamId) -> Vec<Bytes> {
    let (mut ledger, payloads) = (mock.lock_ledger(), vec![Bytes::from(vec![0; 60_000]); 18]);
    for chunk in payloads.chunks(9) {
        ledger.commit_entries(StreamKey { stream_id, ..STREAM }, chunk);
    }
    ledger.page_length = payloads.len();
    payloads
}

#[tokio::test]
async fn a_member_reader_requests_only_what_the_link_carries_within_the_timeout() {
    let mock = MockCluster::start().await;
    let entry_count: usize = (0..4).map(|id| commit_large_page(&mock, StreamId(id)).len()).sum();
    // One page takes 2.2 s, and all four take 8.6 s.
    let options = ClientOptions { timeout: Duration::from_secs(6), ..Default::default() };
    let client = mock.build_client_with(options);
    let mut reader = client.read_member(STREAM.member_id, TimeRange::default()).await.unwrap();
    mock.get_link().limit_rate();
    match reader.next_page().await.map(|page| page.len()) {
        Ok(length) if length == entry_count => report_outcome("XPASS"),
        Err(Error::Timeout { cause, .. }) if !matches!(cause, NodeError::Invalid(_)) => {
            report_outcome("XFAIL")
        }
        result => report_outcome(&format!("SETUP FAILED ({result:?})")),
    }
}
