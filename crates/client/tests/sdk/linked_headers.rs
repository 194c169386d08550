//! A node that sends linked headers can postdate a receipt by at most 250 ms.

use std::sync::Arc;

use nuvale_client::{Envelope, MemberId, Position, StreamOptions, TimeRange};
use nuvale_types::Header;
use parking_lot::Mutex;

use crate::mock::{Behavior, MockCluster, STREAM};

const ENTRY_TIME_MS: u64 = 10_000;

/// Commits one entry at `ENTRY_TIME_MS`, and one after each of `delays_ms`. Returns the ancestors of the newest
/// header, from its parent down to the block before the first entry.
async fn start_cluster(delays_ms: &[u64]) -> (MockCluster, Vec<Header>) {
    let (mock, mut ancestors) = (MockCluster::start().await, Vec::new());
    for delay_ms in [&[0], delays_ms].concat() {
        let mut ledger = mock.lock_ledger();
        ancestors.insert(0, ledger.chain.state.certificate().unwrap().header);
        ledger.chain.timestamp_ms = ENTRY_TIME_MS + delay_ms;
        ledger.commit_entries(STREAM, &["entry".into()]);
    }
    (mock, ancestors)
}

/// The delays of the first entry's certificate in a lookup, a repeated append and a list. Each asks node 0 first.
async fn measure_delays_ms(mock: &MockCluster, ancestors: Vec<Header>) -> [u64; 3] {
    mock.set_behavior(0, Behavior::SendAncestorHeaders(ancestors));
    let receipt = mock.build_client().get_receipt(STREAM.stream_id, 0).await.unwrap().unwrap();
    let options = StreamOptions { first_sequence: Some(0), ..Default::default() };
    let writer = mock.build_client().open_stream(STREAM.stream_id, options).await.unwrap();
    let repeated = writer.append("entry".into()).await.unwrap();
    let mut reader = mock.build_client().list_receipts(STREAM, 0, TimeRange::default());
    let page = reader.next_page(2).await.unwrap();
    [receipt.certificate.header, repeated.certificate().header, page[0].certificate.header]
        .map(|header| header.timestamp_ms - ENTRY_TIME_MS)
}

#[tokio::test]
async fn linked_headers_within_250_ms_need_no_second_node() {
    let (mock, ancestors) = start_cluster(&[100, 250]).await;
    mock.set_behavior(0, Behavior::SendAncestorHeaders(ancestors));
    let receipt = mock.build_client().get_receipt(STREAM.stream_id, 0).await.unwrap().unwrap();
    assert_eq!(receipt.certificate.header.timestamp_ms, ENTRY_TIME_MS + 250);
    assert!((1..4).all(|node_index| mock.list_queried_sequences(node_index).is_empty()));
}

#[tokio::test]
async fn linked_headers_do_not_postdate_a_receipt_by_more_than_250_ms() {
    for delays_ms in [&[251][..], &[200, 400], &[8000, 8001]] {
        let (mock, ancestors) = start_cluster(delays_ms).await;
        assert_eq!(measure_delays_ms(&mock, ancestors).await, [0; 3], "{delays_ms:?}");
    }
}

#[tokio::test]
async fn altered_ancestors_do_not_postdate_a_receipt() {
    let (mock, ancestors) = start_cluster(&[8000, 8001]).await;
    let [late, first, empty] = ancestors[..] else { panic!("{ancestors:?} are not 3 headers") };
    let postdated = Header { timestamp_ms: late.timestamp_ms, ..first };
    let relinked = Header { parent: postdated.compute_digest(), ..late };
    for (alteration, ancestors) in [
        ("no headers", vec![]),
        ("truncated", vec![late]),
        ("the entry's block is omitted", vec![late, empty]),
        ("only the last header", vec![empty]),
        ("reversed", vec![empty, first, late]),
        ("a false time", vec![late, postdated, empty]),
        ("a false time and parent", vec![relinked, postdated, empty]),
        ("a false size", vec![Header { checkpoint: empty.checkpoint, ..late }]),
    ] {
        assert_eq!(measure_delays_ms(&mock, ancestors).await, [0; 3], "{alteration}");
    }
}

/// Member 0 receives an entry at `time_ms`. One without a recipient follows 8 s later, in the same response.
async fn commit_payment_and_later_entry(mock: &MockCluster, time_ms: u64) {
    let (recipients, reference) = (vec![MemberId(0)], Some("reference".into()));
    let envelope = Envelope { recipients, reference, ..Envelope::default() };
    let stored = mock.build_client().encode_entry(&envelope, "payment".into()).await.unwrap();
    let mut ledger = mock.lock_ledger();
    for (delay_ms, payload) in [(0, stored), (8000, "later".into())] {
        ledger.chain.timestamp_ms = time_ms + delay_ms;
        ledger.commit_entries(STREAM, &[payload]);
    }
}

#[tokio::test]
async fn one_node_cannot_postdate_an_inbox_or_a_lookup() {
    let (mock, times) = (MockCluster::start().await, TimeRange::default());
    commit_payment_and_later_entry(&mock, ENTRY_TIME_MS).await;
    let mut postdating = mock.lock_ledger().clone();
    postdating.postdates_selection = |_| true;
    mock.set_behavior(0, Behavior::Serve(Arc::new(Mutex::new(postdating))));
    for mut reader in [
        mock.build_client().read_inbox(MemberId(0), Position(0), times),
        mock.build_client().find_by_reference("reference", times),
    ] {
        let page = reader.next_page(9).await.unwrap();
        assert_eq!(page[0].certificate.header.timestamp_ms, ENTRY_TIME_MS);
    }
}

#[tokio::test]
async fn a_pushed_receipt_is_not_postdated() {
    let mock = MockCluster::start().await;
    mock.enable_framed_reads();
    mock.lock_ledger().postdates_selection = |request| request.repeats;
    let mut reader =
        mock.build_client().follow_inbox(MemberId(0), Position(0), TimeRange::default());
    for time_ms in [1, 2, 3].map(|it| it * ENTRY_TIME_MS) {
        commit_payment_and_later_entry(&mock, time_ms).await;
        let page = reader.next_page(9).await.unwrap();
        assert_eq!(page[0].certificate.header.timestamp_ms, time_ms);
    }
}
