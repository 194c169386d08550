//! Nodes and links that deliver valid responses slowly.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use nuvale_client::{ClientOptions, PendingAppend, StreamOptions, StreamWriter, TimeRange};
use nuvale_types::{NodeId, Position, StreamId, StreamKey};
use parking_lot::Mutex;

use crate::keyed_requests::{LONG_TIMEOUT, PAYLOAD, build_envelope};
use crate::mock::{Behavior, KEYED_VERSIONS, MockCluster, STREAM, build_payloads};

#[tokio::test]
async fn a_follower_with_a_short_timeout_leaves_a_node_that_is_cut_off() {
    let mock = MockCluster::start().await;
    let prefix = Arc::new(Mutex::new(mock.lock_ledger().clone()));
    mock.set_behavior(0, Behavior::AwaitCommit(prefix));
    mock.lock_ledger().commit_entries(STREAM, &["entry".into()]);
    let options = ClientOptions { timeout: Duration::from_millis(900), ..Default::default() };
    let mut follower = mock.build_client_with(options).follow(Position(0), 1, 0);
    let read_page = async { while follower.next_page().await.is_err() {} };
    tokio::time::timeout(Duration::from_secs(60), read_page).await.unwrap();
    assert_eq!(follower.count_remaining_leaves(), 0);
}

#[tokio::test]
async fn a_node_with_old_certificates_does_not_hold_a_follower_back() {
    let (mock, mut prefixes) = (MockCluster::start().await, Vec::new());
    mock.lock_ledger().page_length = 200;
    prefixes.push(mock.lock_ledger().clone());
    for payload in build_payloads("entry", 200) {
        mock.lock_ledger().commit_entries(STREAM, &[payload]);
        prefixes.push(mock.lock_ledger().clone());
    }
    mock.set_behavior(0, Behavior::ServeShortestPrefix(prefixes.into()));
    let (mut follower, mut page_count) = (mock.build_client().follow(Position(0), 200, 0), 0);
    while follower.next_page().await.unwrap().is_some() {
        page_count += 1;
    }
    assert!(page_count < 200, "each page had one leaf");
}

#[tokio::test]
async fn readers_leave_a_node_that_shortens_its_pages() {
    let (mock, payloads) = (MockCluster::start().await, build_payloads("entry", 200));
    mock.lock_ledger().commit_entries(STREAM, &payloads);
    mock.lock_ledger().page_length = payloads.len();
    mock.set_behavior(0, Behavior::ShortenPages);
    let mut leaves = mock.build_client().read_range(Position(0), u64::MAX, 0);
    while leaves.next_page().await.unwrap().is_some() {}
    assert!(mock.count_short_pages() < 20, "by position: {}", mock.count_short_pages());

    let mut receipts = mock.build_client().list_receipts(STREAM, 0, TimeRange::default());
    while !receipts.next_page(u64::MAX).await.unwrap().is_empty() {}
    assert!(mock.count_short_pages() < 40, "by stream: {}", mock.count_short_pages());

    let options = StreamOptions { first_sequence: Some(0), ..Default::default() };
    let writer = mock.build_client().open_stream(STREAM.stream_id, options).await.unwrap();
    try_join_all(writer.append_many(payloads)).await.unwrap();
    assert!(mock.count_short_pages() < 60, "for a repeat: {}", mock.count_short_pages());
}

#[tokio::test]
async fn late_certificates_do_not_justify_a_short_page() {
    let mut slow_cases = Vec::new();
    // Node 0 is asked first, and node 1 confirms the times of receipts.
    for (node_index, page_length) in [(0, 2), (0, 32), (1, 2), (1, 32)] {
        let mock = MockCluster::start().await;
        let payloads = build_payloads("entry", 20 * page_length as usize);
        for (timestamp_ms, payloads) in [(1000, &payloads[..]), (9000, &payloads[..1])] {
            let mut ledger = mock.lock_ledger();
            (ledger.chain.timestamp_ms, ledger.page_length) = (timestamp_ms, 1000);
            ledger.commit_entries(STREAM, payloads);
        }
        mock.set_behavior(node_index, Behavior::ShortenAndPostdatePages(page_length));
        let (client, times) = (mock.build_client(), TimeRange::default());
        if node_index == 0 {
            let mut entries = client.read_member(STREAM.member_id, times).await.unwrap();
            while !entries.next_page().await.unwrap().is_empty() {}
        } else {
            let mut receipts = client.list_receipts(STREAM, 0, times);
            while !receipts.next_page(u64::MAX).await.unwrap().is_empty() {}
        }
        if mock.count_short_pages() >= 10 {
            slow_cases.push((node_index, page_length));
        }
    }
    assert_eq!(slow_cases, []);
}

#[tokio::test]
async fn a_page_that_is_still_arriving_is_not_requested_from_further_nodes() {
    let mock = MockCluster::start().await;
    for _ in 0..2 {
        mock.lock_ledger().commit_entries(STREAM, &vec![Bytes::from(vec![0; 60_000]); 10]);
    }
    mock.lock_ledger().page_length = 20;
    mock.get_link().limit_rate();
    // On a loaded machine, a response can pause for long enough to justify a probe.
    for _ in 0..5 {
        let initial_count = mock.count_served_leaves();
        mock.build_client().read(Position(0), 20, 0).await.unwrap();
        if mock.count_served_leaves() == initial_count + 20 {
            return;
        }
    }
    panic!("every read requested its page more than once");
}

#[tokio::test]
async fn waiting_for_space_admits_only_what_the_link_carries_within_the_timeout() {
    let mock = MockCluster::start().await;
    let options = ClientOptions { timeout: Duration::from_secs(6), ..Default::default() };
    let client = mock.build_client_with(options);
    let writer = client.open_stream(STREAM.stream_id, StreamOptions::default()).await.unwrap();
    mock.get_link().limit_rate();
    let mut pending = Vec::new();
    // The transfer takes 7 s.
    for _ in 0..350 {
        pending.push(writer.append_when_ready(vec![0; 10_000].into()).await);
    }
    try_join_all(pending).await.unwrap();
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
async fn a_pinned_writer_does_not_repeat_a_query_whose_page_is_arriving() {
    let mock = MockCluster::start().await;
    let payloads = [(); 2].map(|()| commit_large_page(&mock, STREAM.stream_id)).concat();
    let (pinned_node, timeout) = (Some(NodeId(0)), Duration::from_secs(60));
    let client =
        mock.build_client_with(ClientOptions { pinned_node, timeout, ..Default::default() });
    let options = StreamOptions { first_sequence: Some(0), ..Default::default() };
    let writer = client.open_stream(STREAM.stream_id, options).await.unwrap();
    let initial_count = mock.list_queried_sequences(0).len();
    mock.get_link().limit_rate();
    try_join_all(writer.append_many(payloads)).await.unwrap();
    assert_eq!(mock.list_queried_sequences(0)[initial_count..], [0, 18]);
}

#[tokio::test]
async fn a_member_reader_succeeds_if_the_link_carries_one_page_within_the_timeout() {
    // On a loaded machine, two stalls justify two probes. Three copies of a page exceed the timeout, so
    // the reader shortens its pages.
    for _ in 0..3 {
        if count_pages_of_six_streams().await == 1 {
            return;
        }
    }
    panic!("every reader shortened its pages");
}

/// Also checks that the reader returns every entry once, in order and without an error.
async fn count_pages_of_six_streams() -> usize {
    let mock = MockCluster::start().await;
    let mut configuration = mock.genesis.clone();
    configuration.limits.max_streams_per_member = 6;
    mock.lock_ledger().change_configuration(configuration);
    let entry_count: usize = (0..6).map(|id| commit_large_page(&mock, StreamId(id)).len()).sum();
    // One page takes 2.2 s, and all six take 13 s.
    let options = ClientOptions { timeout: Duration::from_secs(7), ..Default::default() };
    let client = mock.build_client_with(options);
    let mut reader = client.read_member(STREAM.member_id, TimeRange::default()).await.unwrap();
    mock.get_link().limit_rate();
    let (mut positions, mut page_count) = (Vec::new(), 0);
    while let page @ [_, ..] = &reader.next_page().await.unwrap()[..] {
        positions.extend(page.iter().map(|(position, _)| position.0));
        page_count += 1;
    }
    // The configuration change has position 0.
    assert_eq!(positions, Vec::from_iter(1..=entry_count as u64));
    page_count
}

/// Commits pages of 16 entries and 80 kB, whose certificates are close to their block times.
fn commit_timely_pages(mock: &MockCluster, page_count: usize) -> Vec<Bytes> {
    let (mut ledger, payloads) = (mock.lock_ledger(), vec![Bytes::from(vec![0; 5000]); 16]);
    (ledger.chain.timestamp_ms, ledger.page_length) = (1, payloads.len());
    (0..page_count).for_each(|_| ledger.commit_entries(STREAM, &payloads));
    payloads
}

#[tokio::test]
async fn a_complete_page_of_receipts_is_not_copied_from_further_nodes() {
    // On a loaded machine, a response can be late enough to justify a probe.
    for _ in 0..10 {
        let mock = MockCluster::start().await;
        commit_timely_pages(&mock, 1);
        assert_eq!(mock.build_client().read_stream(STREAM, 0, 16).await.unwrap().len(), 16);
        if (1..4).all(|node_index| mock.list_queried_sequences(node_index).is_empty()) {
            return;
        }
    }
    panic!("every read requested its page from further nodes");
}

#[tokio::test]
async fn a_writer_stays_with_a_node_that_sends_every_requested_entry() {
    // On a loaded machine, a handshake can be late enough to justify a move.
    for _ in 0..5 {
        let mock = MockCluster::start().await;
        let payloads = commit_timely_pages(&mock, 10);
        let options = StreamOptions { first_sequence: Some(0), ..Default::default() };
        let timeout = Duration::from_secs(60);
        let client = mock.build_client_with(ClientOptions { timeout, ..Default::default() });
        let writer = client.open_stream(STREAM.stream_id, options).await.unwrap();
        // No hedge can win, and a writer that leaves node 0 must return.
        (1..4).for_each(|index| {
            mock.set_behavior(index, Behavior::HidePositionsWithDelay(vec![], timeout))
        });
        for _ in 0..10 {
            try_join_all(writer.append_many(payloads.clone())).await.unwrap();
        }
        if mock.count_append_calls(0) == 1 {
            return;
        }
    }
    panic!("every writer left node 0");
}

#[tokio::test]
async fn empty_pages_do_not_keep_a_writer_on_a_node_that_shortens_its_pages() {
    let (mock, payloads) = (MockCluster::start().await, build_payloads("entry", 200));
    mock.lock_ledger().commit_entries(STREAM, &payloads);
    mock.lock_ledger().page_length = payloads.len();
    mock.set_behavior(0, Behavior::ShortenAndOmitPages);
    let options = StreamOptions { first_sequence: Some(0), ..Default::default() };
    let writer = mock.build_client().open_stream(STREAM.stream_id, options).await.unwrap();
    try_join_all(writer.append_many(payloads)).await.unwrap();
    assert!(mock.count_short_pages() < 40, "{} short pages", mock.count_short_pages());
}

#[tokio::test]
async fn a_repeat_replaces_read_connections_that_have_become_silent() {
    let mock = MockCluster::start().await;
    let payloads = commit_large_page(&mock, STREAM.stream_id);
    let (pinned_node, timeout) = (Some(NodeId(0)), Duration::from_secs(30));
    let client =
        mock.build_client_with(ClientOptions { pinned_node, timeout, ..Default::default() });
    let options = StreamOptions { first_sequence: Some(0), ..Default::default() };
    let writer = client.open_stream(STREAM.stream_id, options).await.unwrap();
    let initial_count = mock.list_queried_sequences(0).len();
    mock.get_link().limit_rate();
    let receipts = try_join_all(writer.append_many(payloads));
    let stall_during_query = async {
        while mock.list_queried_sequences(0).len() == initial_count {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        mock.stall_connections(0);
    };
    tokio::join!(receipts, stall_during_query).0.unwrap();
}

#[tokio::test]
async fn a_repeat_keeps_connections_whose_pages_are_late() {
    // On a loaded machine, a handshake can be late enough to justify a move.
    for _ in 0..5 {
        let (mock, payloads) = (MockCluster::start().await, build_payloads("entry", 3));
        mock.lock_ledger().commit_entries(STREAM, &payloads);
        let options = ClientOptions { timeout: Duration::from_secs(60), ..Default::default() };
        let client = mock.build_client_with(options);
        let options = StreamOptions { first_sequence: Some(0), ..Default::default() };
        let writer = client.open_stream(STREAM.stream_id, options).await.unwrap();
        mock.set_all_behaviors(&Behavior::HidePositionsWithDelay(vec![], Duration::from_secs(3)));
        try_join_all(writer.append_many(payloads)).await.unwrap();
        if mock.count_grpc_connections(0) == 1 {
            return;
        }
    }
    panic!("every writer replaced its connection to node 0");
}

#[tokio::test]
async fn a_member_reader_shortens_a_page_that_the_link_cannot_carry_within_the_timeout() {
    read_page_that_outlasts_the_timeout(&[]).await;
}

#[tokio::test]
async fn a_member_reader_shortens_its_page_again_after_a_short_entry() {
    read_page_that_outlasts_the_timeout(&["short".into()]).await;
}

#[tokio::test]
async fn a_member_reader_needs_no_timeout_per_short_entry() {
    read_page_that_outlasts_the_timeout(&build_payloads("short", 20)).await;
}

async fn read_page_that_outlasts_the_timeout(first_payloads: &[Bytes]) {
    let mock = MockCluster::start().await;
    if !first_payloads.is_empty() {
        mock.lock_ledger().commit_entries(STREAM, first_payloads);
    }
    let large_count: usize = (0..3).map(|_| commit_large_page(&mock, STREAM.stream_id).len()).sum();
    let entry_count = first_payloads.len() + large_count;
    // This page takes 6.5 s.
    mock.lock_ledger().page_length = entry_count;
    let options = ClientOptions { timeout: Duration::from_secs(5), ..Default::default() };
    let client = mock.build_client_with(options);
    let mut reader = client.read_member(STREAM.member_id, TimeRange::default()).await.unwrap();
    mock.get_link().limit_rate();
    let (mut positions, mut first_page_count) = (Vec::new(), 0);
    while positions.len() < entry_count {
        first_page_count += usize::from(positions.len() < first_payloads.len());
        assert!(first_page_count <= 10, "10 pages had only {} entries", positions.len());
        let page = reader.next_page().await.unwrap();
        assert!(!page.is_empty());
        positions.extend(page.iter().map(|(position, _)| position.0 as usize));
    }
    assert_eq!(positions, Vec::from_iter(0..entry_count));
}

/// Opens a writer at sequence 0 of a stream whose 40 pages take 8 s, which exceeds its timeout.
async fn start_slow_repeat() -> (MockCluster, StreamWriter, Vec<Bytes>) {
    let (mock, payloads) = (MockCluster::start().await, build_payloads("entry", 40));
    mock.lock_ledger().commit_entries(STREAM, &payloads);
    mock.lock_ledger().page_length = 1;
    let (pinned_node, timeout) = (Some(NodeId(0)), Duration::from_secs(5));
    let client =
        mock.build_client_with(ClientOptions { pinned_node, timeout, ..Default::default() });
    let options = StreamOptions { first_sequence: Some(0), ..Default::default() };
    let writer = client.open_stream(STREAM.stream_id, options).await.unwrap();
    mock.set_behavior(0, Behavior::HidePositionsWithDelay(vec![], Duration::from_millis(200)));
    (mock, writer, payloads)
}

async fn queue_chain(writer: &StreamWriter, payloads: &[Bytes]) -> Vec<PendingAppend> {
    let (mut chain, mut pending) = (writer.start_chain(), Vec::new());
    for payload in payloads {
        pending.push(chain.append_when_ready(payload.clone()).await);
    }
    pending
}

#[tokio::test]
async fn a_chain_continues_a_repeat_for_as_long_as_pages_prove_its_entries() {
    let (mock, writer, mut payloads) = start_slow_repeat().await;
    payloads.push("new entry".into());
    try_join_all(queue_chain(&writer, &payloads).await).await.unwrap();
    assert_eq!(mock.lock_ledger().get_payloads(), payloads);
}

#[tokio::test]
async fn a_chain_queues_no_repeat_that_needs_more_pages_than_its_timeout_allows() {
    let (_mock, writer, payloads) = start_slow_repeat().await;
    let mut pending = queue_chain(&writer, &payloads).await;
    // The last call has waited until at most 15 entries lacked their outcomes.
    assert!(
        pending[..23].iter_mut().all(|entry| futures::FutureExt::now_or_never(entry).is_some())
    );
}

/// The chain admits only its first entry at once. A slow machine only makes the last call fail sooner.
#[tokio::test]
async fn pages_do_not_extend_the_timeout_of_an_append_behind_a_chain() {
    let (_mock, writer, payloads) = start_slow_repeat().await;
    let mut pending = queue_chain(&writer, &payloads[..1]).await;
    pending.extend(payloads[1..].iter().map(|payload| writer.append(payload.clone())));
    let error = writer.append("new entry".into()).await.unwrap_err();
    assert!(format!("{error:?}").contains("Timeout"), "{error:?}");
}

/// The mock has only gRPC, so it simulates a silent connection beside a working read channel.
#[tokio::test]
async fn other_responses_of_a_voter_do_not_keep_a_request_on_a_silent_connection() {
    let mock = MockCluster::start().await;
    commit_large_page(&mock, StreamId(1));
    // Only node 0 serves entries, and the quorum for the empty stream needs it.
    (1..3).for_each(|node_index| mock.set_behavior(node_index, Behavior::Corrupt));
    mock.set_behavior(3, Behavior::Recovering);
    let options = ClientOptions { timeout: Duration::from_secs(20), ..Default::default() };
    let client = mock.build_client_with(options);
    client.read(Position(0), 1, 0).await.unwrap();
    mock.set_behavior(0, Behavior::HangUntilReconnect(mock.count_grpc_connections(0)));
    let read_continuously = async {
        loop {
            client.read(Position(0), 1, 0).await.unwrap();
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        result = client.get_next_sequence(STREAM) => assert_eq!(result.unwrap(), 0),
        never = read_continuously => never,
    }
}

#[tokio::test]
async fn a_pinned_client_replaces_a_silent_connection_although_its_request_is_cancelled() {
    let mock = MockCluster::start().await;
    mock.lock_ledger().commit_entries(STREAM, &["entry".into()]);
    let (pinned_node, timeout) = (Some(NodeId(0)), Duration::from_secs(10));
    let client =
        mock.build_client_with(ClientOptions { pinned_node, timeout, ..Default::default() });
    client.read(Position(0), 1, 0).await.unwrap();
    mock.stall_connections(0);
    tokio::time::timeout(timeout * 9 / 10, client.read(Position(0), 1, 0)).await.ok();
    client.read(Position(0), 1, 0).await.unwrap();
}

#[tokio::test]
async fn a_pinned_client_keeps_a_connection_whose_responses_pause() {
    let mock = MockCluster::start().await;
    commit_large_page(&mock, STREAM.stream_id);
    let (pinned_node, timeout) = (Some(NodeId(0)), Duration::from_secs(16));
    let client =
        mock.build_client_with(ClientOptions { pinned_node, timeout, ..Default::default() });
    mock.set_behavior(0, Behavior::HidePositionsWithDelay(vec![], Duration::from_secs(10)));
    client.read(Position(0), 1, 0).await.unwrap();
    let initial_count = mock.count_grpc_connections(0);
    let read_periodically = async {
        for _ in 0..10 {
            tokio::time::sleep(Duration::from_secs(1)).await;
            client.read(Position(0), 1, 0).await.unwrap();
        }
    };
    tokio::join!(client.read_stream(STREAM, 0, 1), read_periodically).0.unwrap();
    assert_eq!(mock.count_grpc_connections(0), initial_count);
}

#[tokio::test]
async fn a_pinned_writer_replaces_a_silent_grpc_connection() {
    let (mock, pinned_node) = (MockCluster::start().await, Some(NodeId(0)));
    let timeout = Duration::from_secs(5);
    let client =
        mock.build_client_with(ClientOptions { pinned_node, timeout, ..Default::default() });
    let writer = client.open_stream(STREAM.stream_id, StreamOptions::default()).await.unwrap();
    mock.stall_connections(0);
    writer.append("entry".into()).await.unwrap();
}

#[tokio::test]
async fn a_pinned_client_repeats_each_request_of_a_silent_connection() {
    let (mock, pinned_node) = (MockCluster::start().await, Some(NodeId(0)));
    mock.lock_ledger().commit_entries(STREAM, &["entry".into()]);
    let client = mock.build_client_with(ClientOptions { pinned_node, ..Default::default() });
    client.read(Position(0), 1, 0).await.unwrap();
    mock.stall_connections(0);
    try_join_all((0..3).map(|_| client.read(Position(0), 1, 0))).await.unwrap();
}

#[tokio::test]
async fn a_failed_repetition_does_not_cancel_a_slow_request() {
    let (mock, pinned_node) = (MockCluster::start().await, Some(NodeId(0)));
    mock.lock_ledger().commit_entries(STREAM, &["entry".into()]);
    let client = mock.build_client_with(ClientOptions { pinned_node, ..Default::default() });
    mock.set_behavior(0, Behavior::HidePositionsWithDelay(vec![], Duration::from_secs(7)));
    let refuse_later_requests = async {
        while mock.list_queried_sequences(0).is_empty() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        mock.set_behavior(0, Behavior::HidePositionsWithoutArchive(vec![]));
    };
    tokio::join!(client.read_stream(STREAM, 0, 1), refuse_later_requests).0.unwrap();
}

/// The client cannot tell the bytes of other responses from the padding of an answer.
#[tokio::test]
async fn a_node_that_keeps_sending_bytes_does_not_stall_a_key_lookup() {
    for version in KEYED_VERSIONS {
        let mock = MockCluster::start_with_version(version, 4).await;
        commit_large_page(&mock, STREAM.stream_id);
        mock.set_behavior(0, Behavior::WithholdKeyAnswers);
        let (pinned_node, timeout) = (Some(NodeId(0)), LONG_TIMEOUT);
        let client =
            mock.build_client_with(ClientOptions { pinned_node, timeout, ..Default::default() });
        client.read(Position(0), 1, 0).await.unwrap();
        let read_continuously = async {
            loop {
                client.read(Position(0), 1, 0).await.unwrap();
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        let (writer, envelope) = (client.open_keyed_writer().await.unwrap(), build_envelope(0));
        let append =
            tokio::time::timeout(Duration::from_secs(60), writer.append(&envelope, PAYLOAD));
        tokio::select! {
            result = append => assert!(!result.expect("the lookup has stalled").unwrap().is_repeat),
            never = read_continuously => never,
        }
    }
}
