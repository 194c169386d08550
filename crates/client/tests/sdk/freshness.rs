//! Answers that no certificate proves: the head, the end of the ledger, absence and the newest epoch.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use nuvale_client::{ClientOptions, Error, StreamOptions, TimeRange};
use nuvale_types::fixtures::derive_member_key;
use nuvale_types::{Epoch, Member, MemberId, NodeId, Position, StreamId, StreamKey};
use parking_lot::Mutex;

use crate::mock::{Behavior, MockCluster, MockLedger, STREAM, build_payloads};

fn copy_ledger(mock: &MockCluster) -> Arc<Mutex<MockLedger>> {
    Arc::new(Mutex::new(mock.lock_ledger().clone()))
}

/// The ledger has 3 entries, and node 0 has only the first.
async fn start_with_lagging_node() -> MockCluster {
    let mock = MockCluster::start().await;
    mock.lock_ledger().commit_entries(STREAM, &build_payloads("old", 1));
    mock.set_behavior(0, Behavior::Serve(copy_ledger(&mock)));
    mock.lock_ledger().commit_entries(STREAM, &build_payloads("new", 2));
    mock
}

#[tokio::test]
async fn a_lagging_node_does_not_decide_first_sequence() {
    let client = start_with_lagging_node().await.build_client();
    let writer = client.open_stream(STREAM.stream_id, StreamOptions::default()).await.unwrap();
    assert_eq!(writer.first_sequence().unwrap(), 3);
}

#[tokio::test]
async fn a_pinned_node_does_not_decide_first_sequence() {
    let mock = start_with_lagging_node().await;
    let (pinned_node, timeout) = (Some(NodeId(0)), Duration::from_secs(2));
    let client = mock.build_client_with(ClientOptions { pinned_node, ..Default::default() });
    assert_eq!(client.get_next_sequence(STREAM).await.unwrap(), 3);
    // Later responses of the pinned node must include the entries below that number.
    assert_eq!(client.get_highest_checkpoint().size, 3);
    let client = mock.build_client_with(ClientOptions { pinned_node, ..Default::default() });
    let writer = client.open_stream(STREAM.stream_id, StreamOptions::default()).await.unwrap();
    assert!(matches!(writer.first_sequence(), Ok(3) | Err(Error::UnconfirmedFirstSequence)));
    // The wait for the quorum is short, so a loaded machine may need several attempts.
    let open_until_confirmed = async {
        loop {
            let client =
                mock.build_client_with(ClientOptions { pinned_node, ..Default::default() });
            let writer = client.open_stream(STREAM.stream_id, StreamOptions::default()).await;
            if let Ok(first_sequence) = writer.unwrap().first_sequence() {
                return first_sequence;
            }
        }
    };
    assert_eq!(tokio::time::timeout(Duration::from_secs(60), open_until_confirmed).await, Ok(3));

    // Without a quorum, the client gets no number, and still appends.
    mock.set_all_behaviors(&Behavior::Recovering);
    mock.set_behavior(0, Behavior::Honest);
    let client =
        mock.build_client_with(ClientOptions { pinned_node, timeout, ..Default::default() });
    let writing_client = mock.build_client_with(ClientOptions {
        pinned_node,
        timeout: Duration::from_secs(60),
        ..Default::default()
    });
    let (writer, sequence) = tokio::join!(
        writing_client.open_stream(STREAM.stream_id, StreamOptions::default()),
        client.get_next_sequence(STREAM)
    );
    assert!(matches!(sequence, Err(Error::Timeout { .. })), "{sequence:?}");
    let writer = writer.unwrap();
    assert!(matches!(writer.first_sequence(), Err(Error::UnconfirmedFirstSequence)));
    assert_eq!(writer.append("entry".into()).await.unwrap().sequence, 3);
}

#[tokio::test]
async fn the_next_sequence_of_a_pinned_client_extends_its_checkpoint() {
    let mock = MockCluster::start().await;
    let fork = copy_ledger(&mock);
    fork.lock().commit_entries(
        StreamKey { member_id: MemberId(1), ..STREAM },
        &build_payloads("other", 5),
    );
    mock.lock_ledger().commit_entries(STREAM, &build_payloads("acknowledged", 3));
    let page = mock.build_client().read(Position(0), 3, 3).await.unwrap();
    mock.set_all_behaviors(&Behavior::Serve(fork));
    let client = mock.build_client_with(ClientOptions {
        pinned_node: Some(NodeId(0)),
        known_checkpoint: Some(page.certificate.checkpoint()),
        ..Default::default()
    });
    let result = client.get_next_sequence(STREAM).await;
    assert!(matches!(result, Err(Error::Fork(_))), "{result:?}");
}

#[tokio::test]
async fn concurrent_clients_share_a_quorum_and_get_the_current_head() {
    const CLIENT_COUNT: usize = 12;
    let mock = start_with_lagging_node().await;
    for (behavior, expected_sequence) in [(None, 3), (Some(Behavior::HideStreams), 4)] {
        behavior.into_iter().for_each(|behavior| mock.set_behavior(0, behavior));
        let clients = Vec::from_iter((0..CLIENT_COUNT).map(|_| mock.build_client()));
        let previous_count = mock.count_barrier_requests();
        let openings =
            clients.iter().map(|it| it.open_stream(STREAM.stream_id, Default::default()));
        for writer in try_join_all(openings).await.unwrap() {
            assert_eq!(writer.first_sequence().unwrap(), expected_sequence);
        }
        let request_count = mock.count_barrier_requests() - previous_count;
        assert!(request_count < 3 * CLIENT_COUNT, "each client asked a quorum: {request_count}");
        mock.lock_ledger().commit_entries(STREAM, &build_payloads("later", 1));
    }
}

#[tokio::test]
async fn a_lagging_node_does_not_end_a_read() {
    let mock = start_with_lagging_node().await;
    assert_eq!(mock.build_client().read(Position(0), 2, 0).await.unwrap().leaves.len(), 2);
    for count in [0, u64::MAX] {
        let mut reader = mock.build_client().read_range(Position(0), count, 0);
        assert_eq!(reader.next_page().await.unwrap().unwrap().certificate.checkpoint().size, 3);
    }
}

#[tokio::test]
async fn a_quorum_that_lacks_an_acknowledged_entry_does_not_report_it_absent() {
    let mock = MockCluster::start().await;
    mock.lock_ledger().commit_entries(STREAM, &build_payloads("old", 1));
    let prefix = copy_ledger(&mock);
    mock.lock_ledger().commit_entries(STREAM, &build_payloads("acknowledged", 1));
    // Node 0 missed the block, node 1 lies, node 2 voted for it, and only node 3 has its certificate.
    mock.set_all_behaviors(&Behavior::Serve(prefix.clone()));
    mock.set_behavior(2, Behavior::AwaitCommit(prefix));
    mock.set_behavior(3, Behavior::Recovering);
    let timeout = Duration::from_secs(1);
    let client = mock.build_client_with(ClientOptions { timeout, ..Default::default() });
    let (writer, sequence, receipt, page, streams) = tokio::join!(
        client.open_stream(STREAM.stream_id, StreamOptions::default()),
        client.get_next_sequence(STREAM),
        client.get_receipt(STREAM.stream_id, 1),
        client.read(Position(0), 9, 0),
        client.list_streams(STREAM.member_id),
    );
    for error in [writer.err(), sequence.err(), receipt.err(), page.err(), streams.err()] {
        assert!(matches!(error, Some(Error::Timeout { .. })), "{error:?}");
    }

    let client = mock.build_client();
    assert!(client.get_receipt(STREAM.stream_id, 0).await.unwrap().is_some());
    assert_eq!(client.read(Position(0), 1, 0).await.unwrap().leaves.len(), 1);
    mock.set_behavior(2, Behavior::Honest);
    mock.set_behavior(0, Behavior::Honest);
    mock.set_behavior(3, Behavior::Honest);
    assert_eq!(client.get_next_sequence(STREAM).await.unwrap(), 2);
}

/// Node 0 has missed an epoch that adds member 9 and allows member 0 a fifth stream.
async fn start_with_hidden_epoch() -> MockCluster {
    let mock = MockCluster::start().await;
    for stream_id in (1..5).map(StreamId) {
        mock.lock_ledger().commit_entries(StreamKey { stream_id, ..STREAM }, &["entry".into()]);
    }
    mock.set_behavior(0, Behavior::Serve(copy_ledger(&mock)));
    let (id, mut configuration) = (MemberId(9), mock.genesis.clone());
    configuration.members.push(Member::new(id, derive_member_key(id).public_key()));
    configuration.limits.max_streams_per_member = 5;
    mock.lock_ledger().change_configuration(configuration);
    mock
}

#[tokio::test]
async fn a_lagging_node_does_not_hide_an_epoch() {
    let client = start_with_hidden_epoch().await.build_client();
    let stream = StreamKey { member_id: MemberId(9), ..STREAM };
    assert_eq!(client.get_next_sequence(stream).await.unwrap(), 0);

    let client = start_with_hidden_epoch().await.build_client();
    client.open_stream(STREAM.stream_id, StreamOptions::default()).await.unwrap();

    let mock = start_with_hidden_epoch().await;
    mock.set_behavior(1, Behavior::Recovering);
    mock.set_behavior(2, Behavior::Recovering);
    mock.build_client().refresh_epochs().await.unwrap();
    assert_eq!(mock.cluster.get_committee().epoch(), Epoch(1));
}

#[tokio::test]
async fn a_member_is_unknown_only_according_to_a_quorum() {
    let mock = MockCluster::start().await;
    let result = mock.build_client().list_streams(MemberId(9)).await;
    assert!(matches!(result, Err(Error::UnknownMember(_))), "{result:?}");

    mock.set_behavior(2, Behavior::Recovering);
    mock.set_behavior(3, Behavior::Recovering);
    let options = ClientOptions { timeout: Duration::from_secs(1), ..Default::default() };
    let result = mock.build_client_with(options).list_streams(MemberId(9)).await;
    assert!(matches!(result, Err(Error::Timeout { .. })), "{result:?}");
}

#[tokio::test]
async fn a_list_of_receipts_ends_while_its_stream_grows() {
    let mock = MockCluster::start().await;
    mock.lock_ledger().commit_entries(STREAM, &build_payloads("old", 20));
    let mut reader = mock.build_client().list_receipts(STREAM, 0, TimeRange::default());
    let mut receipt_count = 0;
    while let page_length @ 1.. = reader.next_page(u64::MAX).await.unwrap().len() {
        receipt_count += page_length;
        assert!(receipt_count <= 20, "the list follows the head");
        mock.lock_ledger().commit_entries(STREAM, &build_payloads("new", page_length));
    }
    assert_eq!(receipt_count, 20);
}

#[tokio::test]
async fn a_quorum_whose_last_certificate_ends_its_epoch_reveals_the_next_one() {
    let mock = MockCluster::start().await;
    mock.lock_ledger().change_configuration(mock.genesis.clone());
    mock.build_client().get_next_sequence(STREAM).await.unwrap();
    assert_eq!(mock.cluster.get_committee().epoch(), Epoch(1));
}

#[tokio::test]
async fn a_request_without_certificates_finds_the_voters_of_a_new_epoch() {
    let mock = MockCluster::start().await;
    mock.lock_ledger().change_configuration(mock.genesis.clone());
    mock.set_behavior(2, Behavior::IgnoreEvidenceRequests);
    mock.set_behavior(3, Behavior::IgnoreEvidenceRequests);
    let client = mock.build_client();
    let wait_for_epoch = async {
        while mock.cluster.get_committee().epoch() == Epoch(0) {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::select! {
        () = wait_for_epoch => {}
        result = client.get_evidence() => panic!("the epoch is unknown after {result:?}"),
    }
}

#[tokio::test]
async fn a_request_for_block_times_finds_nodes_that_have_moved() {
    let mock = MockCluster::start().await;
    let mut configuration = mock.genesis.clone();
    for index in 1..4 {
        configuration.nodes[index].client_address = mock.add_listener(index).await;
    }
    mock.lock_ledger().change_configuration(configuration);
    mock.close_genesis_listeners(1..4).await;
    assert_eq!(mock.build_client().get_block_times(&[Position(0)]).await.unwrap().len(), 1);
}

#[tokio::test]
async fn an_epoch_end_does_not_hide_a_known_checkpoint_that_differs() {
    let mock = MockCluster::start().await;
    mock.lock_ledger().commit_entries(STREAM, &build_payloads("entry", 3));
    mock.lock_ledger().change_configuration(mock.genesis.clone());
    let known_checkpoint =
        Some(nuvale_types::Checkpoint { size: 2, root: nuvale_types::Digest::ZERO });
    let client = mock.build_client_with(ClientOptions { known_checkpoint, ..Default::default() });
    let result = async {
        client.refresh_epochs().await?;
        client.read(Position(0), 1, 0).await
    };
    assert!(matches!(result.await, Err(Error::Fork(_))));
}

/// The leaves before the range may be in an unreachable archive.
#[tokio::test]
async fn a_follower_of_a_time_range_reads_no_leaf_to_find_its_start() {
    let mock = MockCluster::start().await;
    mock.lock_ledger().commit_entries(STREAM, &build_payloads("entry", 3));
    let times = TimeRange { since: Some(std::time::UNIX_EPOCH), until: None };
    let mut reader = mock.build_client().follow(Position(0), 3, 0).restrict_to_times(times);
    assert_eq!(reader.next_page().await.unwrap().unwrap().leaves.len(), 3);
    assert_eq!(mock.count_served_leaves(), 3);
}

#[tokio::test]
async fn a_voter_whose_connection_drops_packets_is_asked_on_a_new_one() {
    let mock = MockCluster::start().await;
    mock.set_behavior(3, Behavior::Recovering);
    let client = mock.build_client();
    client.get_next_sequence(STREAM).await.unwrap();
    mock.stall_connections(1);
    assert_eq!(client.get_next_sequence(STREAM).await.unwrap(), 0);
}

/// Returns whether each of four nodes, whose responses take `delays_ms`, answers.
async fn list_status_answers(delays_ms: [u64; 4]) -> Vec<bool> {
    let mock = MockCluster::start().await;
    for (node_index, delay_ms) in delays_ms.into_iter().enumerate() {
        mock.delay_status(node_index, Duration::from_millis(delay_ms));
    }
    let options = ClientOptions { timeout: Duration::from_secs(86_400), ..Default::default() };
    let reports = mock.build_client_with(options).get_status().await;
    reports.iter().map(|report| report.status.is_ok()).collect()
}

#[tokio::test]
async fn a_status_waits_for_distant_nodes_and_not_for_a_silent_one() {
    // One node, which may be faulty, does not shorten the wait.
    assert_eq!(list_status_answers([0, 6000, 6000, 86_400_000]).await, [true, true, true, false]);
}

#[tokio::test]
async fn a_long_timeout_lets_a_status_wait_for_a_distant_minority() {
    // A stalled machine can exceed the wait of 5 s. No attempt succeeds with one of 1 s.
    for _ in 0..10 {
        if list_status_answers([0, 0, 0, 1500]).await == [true; 4] {
            return;
        }
    }
    panic!("node 3 has timed out in every attempt");
}
