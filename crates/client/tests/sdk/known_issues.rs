//! Tests of the known issues of clients, each of which is expected to fail. Those of keys need format version 2.
//!
//! On a slow machine, a client may leave a faulty node by chance. Such a test is correct only if all its attempts are.

use std::time::Duration;

use futures::future::join_all;
use nuvale_client::{AppendError, ClientOptions, Envelope, MemberId, NodeId, Position, TimeRange};
use nuvale_test_support::expect_failure;
use nuvale_types::FormatVersion;
use tokio::time::sleep;

use crate::keyed_requests::*;
use crate::mock::{Behavior, MockCluster, STREAM};

const ATTEMPT_COUNT: usize = 20;

async fn passes_all_attempts(run_attempt: impl AsyncFn(usize) -> bool) -> bool {
    for attempt_index in 0..ATTEMPT_COUNT {
        if !run_attempt(attempt_index).await {
            return false;
        }
    }
    true
}

/// The busy writer yields for 200 ms, and the other's submissions take 1 s to commit.
#[tokio::test]
async fn a_writer_with_slow_commits_gets_its_turn_beside_a_busy_one() {
    let mock = start_version_2().await;
    mock.set_behavior(3, Behavior::DelayReceipts(Duration::from_secs(1)));
    let (pinned_node, timeout) = (Some(NodeId(3)), Duration::from_secs(5));
    let slow_client =
        mock.build_client_with(ClientOptions { pinned_node, timeout, ..Default::default() });
    let (slow_writer, busy_writer) =
        (slow_client.open_keyed_writer().await.unwrap(), open_writer(&mock).await);
    let append_continuously = async {
        for key in 0.. {
            busy_writer.append(&build_envelope(key), PAYLOAD).await.unwrap();
            sleep(Duration::from_millis(20)).await;
        }
    };
    let append_slowly = passes_all_attempts(async |index| {
        let result = slow_writer.append(&build_envelope(format!("slow {index}")), PAYLOAD).await;
        assert!(matches!(result, Ok(_) | Err(AppendError::Unknown(_))), "{result:?}");
        result.is_ok()
    });
    tokio::select! {
        () = append_continuously => unreachable!(),
        is_correct = append_slowly => expect_failure(is_correct),
    }
}

#[tokio::test]
async fn a_file_that_loses_races_for_the_head_stays_within_the_members_allowance() {
    // Above this many skipped bytes, nodes refuse the member's submissions.
    const ALLOWANCE_BYTES: usize = 8 << 20;
    let mock = start_version_2().await;
    mock.lock_ledger().competing_entry_count = 16;
    let (writer, payload) = (open_writer(&mock).await, vec![1; 50_000]);
    let outcomes = (0..50).map(async |key| writer.append(&build_envelope(key), &payload).await);
    assert!(join_all(outcomes).await.into_iter().all(|outcome| !outcome.unwrap().is_repeat));
    expect_failure(mock.lock_ledger().skipped_bytes <= ALLOWANCE_BYTES);
}

#[tokio::test]
async fn a_lone_writer_stops_yielding_to_requests_that_one_node_invents() {
    const APPEND_COUNT: u64 = 8;
    let run_attempt = async |_| {
        let mock = start_version_2().await;
        let writer = open_writer(&mock).await;
        for key in 0..APPEND_COUNT {
            mock.set_turn_request_id(0, key);
            writer.append(&build_envelope(key), PAYLOAD).await.unwrap();
        }
        // A lookup without keys waits for another writer's entry.
        let lookups = mock.lock_ledger().key_lookups.clone();
        let has_yielded_at =
            |length| lookups.iter().any(|it| it.key_digests.is_empty() && it.min_length > length);
        !has_yielded_at(APPEND_COUNT / 2)
    };
    expect_failure(passes_all_attempts(run_attempt).await);
}

/// An old entry may be in an unreachable archive.
#[tokio::test]
async fn a_node_that_states_an_old_head_makes_no_idle_writer_read_an_old_entry() {
    let run_attempt = async |_| {
        let mock = start_version_2().await;
        let writer = open_writer(&mock).await;
        writer.append(&build_envelope("first"), PAYLOAD).await.unwrap();
        commit_keys(&mock, 1..10);
        mock.set_behavior(0, Behavior::OutdateKeys);
        let outcome = writer.append(&build_envelope("new"), PAYLOAD).await.unwrap();
        assert_eq!(outcome.entry.sequence, 10);
        !list_read_sequences(&mock).contains(&1)
    };
    expect_failure(passes_all_attempts(run_attempt).await);
}

#[tokio::test]
async fn a_committed_key_gets_its_receipt_without_a_quorum() {
    let mock = start_version_2().await;
    commit_keys(&mock, 0..1);
    mock.close_genesis_listeners(2..4).await;
    let client = build_client(&mock, Duration::from_secs(2));
    let repeat_key = async {
        client.open_keyed_writer().await.ok()?.append(&build_envelope(0), PAYLOAD).await.ok()
    };
    expect_failure(repeat_key.await.is_some());
}

/// The page skips a position, so `max_faulty + 1` nodes must confirm that it omits no entry (C13).
#[tokio::test]
async fn an_inbox_is_read_without_a_quorum() {
    let is_read = async |running_count, timeout| {
        let mock = MockCluster::start().await;
        let envelope = Envelope { recipients: vec![MemberId(0)], ..Default::default() };
        let stored = mock.cluster.get_envelope_format().encode_entry(&envelope, PAYLOAD).unwrap();
        mock.lock_ledger().commit_entries(STREAM, &["no recipient".into(), stored]);
        mock.close_genesis_listeners(running_count..4).await;
        let client = build_client(&mock, timeout);
        let mut reader = client.follow_inbox(MemberId(0), Position(0), TimeRange::default());
        reader.next_page(1).await.is_ok_and(|page| page.len() == 1)
    };
    assert!(is_read(3, Duration::from_secs(60)).await);
    expect_failure(is_read(2, Duration::from_secs(2)).await);
}

/// Both clients are of one process, which has asked a quorum before the second opens its stream.
#[tokio::test]
async fn a_new_client_opens_its_stream_with_fewer_handshakes_than_max_faulty() {
    const NODE_COUNT: u16 = 10;
    const MAX_FAULTY: usize = 3;
    let mock = MockCluster::start_with_version(FormatVersion::LATEST, NODE_COUNT).await;
    let count_connections =
        || (0..NODE_COUNT.into()).map(|index| mock.count_grpc_connections(index)).sum::<usize>();
    let clients = [(); 2].map(|()| build_client(&mock, Duration::from_secs(60)));
    clients[0].open_stream(STREAM.stream_id, Default::default()).await.unwrap();
    let previous_count = count_connections();
    clients[1].open_stream(STREAM.stream_id, Default::default()).await.unwrap();
    expect_failure(count_connections() - previous_count < MAX_FAULTY);
}
