//! Which requests a keyed writer sends, and how many.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::poll;
use nuvale_api::proto::RefusalReason;
use nuvale_client::{
    AppendError, Client, ClientOptions, EntryIdentity, Envelope, Error, InputCheck, KeyedWriter,
    MemberId, NodeId, Rejection, StreamOptions,
};
use nuvale_types::{FormatVersion, Position, StreamId, StreamKey};
use tokio::task::unconstrained;

use crate::mock::{Behavior, KEYED_VERSIONS, MockCluster, STREAM};

pub const PAYLOAD: &[u8] = b"payment";
/// No operation reaches it, however slow the machine is.
pub const LONG_TIMEOUT: Duration = Duration::from_secs(3600);

pub fn build_envelope(key: impl ToString) -> Envelope {
    let idempotency_key = Some(key.to_string());
    Envelope { recipients: vec![MemberId(1)], idempotency_key, reference: None }
}

/// It prefers node 0.
pub fn build_client(mock: &MockCluster, timeout: Duration) -> Client {
    let preferred_node = Some(NodeId(0));
    mock.build_client_with(ClientOptions { preferred_node, timeout, ..Default::default() })
}

pub async fn open_writer(mock: &MockCluster) -> KeyedWriter {
    build_client(mock, LONG_TIMEOUT).open_keyed_writer().await.unwrap()
}

/// As another process of the member does.
pub fn commit_keys(mock: &MockCluster, keys: std::ops::Range<usize>) {
    let entries = Vec::from_iter(keys.map(|key| encode_entry(mock, key, PAYLOAD)));
    mock.lock_ledger().commit_keyed_entries(&entries);
}

pub fn encode_entry(mock: &MockCluster, key: usize, payload: &[u8]) -> Bytes {
    mock.cluster.get_envelope_format().encode_entry(&build_envelope(key), payload).unwrap()
}

/// Its keyed writers share one stream.
pub async fn start_version_2() -> MockCluster {
    MockCluster::start_with_version(FormatVersion::V2, 4).await
}

pub async fn repeat_keys(writer: &KeyedWriter, keys: impl Iterator<Item = usize>) {
    let outcomes = keys.map(async |key| writer.append(&build_envelope(key), PAYLOAD).await);
    assert!(join_all(outcomes).await.into_iter().all(|outcome| outcome.unwrap().is_repeat));
}

/// The first sequence number of each read by stream.
pub fn list_read_sequences(mock: &MockCluster) -> Vec<u64> {
    (0..4).flat_map(|node_index| mock.list_queried_sequences(node_index)).collect()
}

#[tokio::test]
async fn a_bulk_repeat_to_a_revoked_member_takes_no_request_per_entry() {
    for version in KEYED_VERSIONS {
        const KEY_COUNT: usize = 500;
        let mock = MockCluster::start_with_version(version, 4).await;
        mock.lock_ledger().page_length = KEY_COUNT;
        commit_keys(&mock, 0..KEY_COUNT);
        let mut configuration = mock.genesis.clone();
        configuration.members.pop();
        mock.lock_ledger().change_configuration(configuration);
        let client = build_client(&mock, LONG_TIMEOUT);
        client.refresh_epochs().await.unwrap();

        let mut check = InputCheck::new(&client, EntryIdentity::Key);
        for key in 0..KEY_COUNT {
            check.push_entry(key as u64, &build_envelope(key), PAYLOAD.into()).await.unwrap();
        }
        check.decide_entries().await.unwrap();
        repeat_keys(&client.open_keyed_writer().await.unwrap(), 0..KEY_COUNT).await;
        let request_count = mock.count_key_lookups() + mock.count_barrier_requests();
        assert!(request_count < KEY_COUNT / 2, "{request_count} requests");
    }
}

/// An old entry may be in an unreachable archive.
#[tokio::test]
async fn a_node_that_states_an_empty_stream_makes_no_new_writer_read_an_old_entry() {
    let mock = start_version_2().await;
    commit_keys(&mock, 0..10);
    mock.set_behavior(0, Behavior::OutdateKeys);
    let outcome = open_writer(&mock).await.append(&build_envelope("new"), PAYLOAD).await.unwrap();
    assert_eq!(outcome.entry.sequence, 10);
    let sequences = list_read_sequences(&mock);
    assert!(sequences.iter().all(|sequence| *sequence >= 9), "{sequences:?}");
}

/// The entries fill the writer's 32 MiB three times.
#[tokio::test]
async fn concurrent_keyed_appends_end_at_their_timeout_in_an_outage() {
    for version in KEYED_VERSIONS {
        const TIMEOUT: Duration = Duration::from_secs(1);
        let mock = MockCluster::start_with_version(version, 4).await;
        let writer = build_client(&mock, TIMEOUT).open_keyed_writer().await.unwrap();
        mock.set_all_behaviors(&Behavior::Refuse(RefusalReason::Retry));
        let payload = vec![1; 60_000];
        let outcomes =
            (0..1800).map(async |key| writer.append(&build_envelope(key), &payload).await);
        let mut outcomes = unconstrained(join_all(outcomes.map(unconstrained)));
        assert!(poll!(&mut outcomes).is_pending());
        // A slow machine delays this writer too. It takes 2 timeouts, and a timeout per 32 MiB would take 4.
        let other_writer = build_client(&mock, TIMEOUT).open_keyed_writer().await.unwrap();
        let append_twice = async {
            for key in ["a", "b"] {
                other_writer.append(&build_envelope(key), PAYLOAD).await.unwrap_err();
            }
        };
        tokio::select! {
            biased;
            outcomes = outcomes => assert!(outcomes.iter().all(Result::is_err)),
            () = append_twice => panic!("the appends outlast two timeouts"),
        }
    }
}

#[tokio::test]
async fn a_bulk_repeat_of_alternating_entries_takes_no_read_per_entry() {
    const REPEAT_COUNT: usize = 100;
    let mock = start_version_2().await;
    mock.lock_ledger().page_length = 2 * REPEAT_COUNT;
    commit_keys(&mock, 0..2 * REPEAT_COUNT);
    repeat_keys(&open_writer(&mock).await, (0..2 * REPEAT_COUNT).step_by(2)).await;
    assert!(list_read_sequences(&mock).len() < REPEAT_COUNT / 2);
}

/// The client cannot tell the bytes of other responses from the padding of an answer.
#[tokio::test]
async fn a_node_that_keeps_sending_bytes_does_not_stall_the_search_for_a_keyed_head() {
    let mock = MockCluster::start_with_version(FormatVersion::V3, 4).await;
    mock.lock_ledger().commit_entries(STREAM, &[Bytes::from(vec![0; 60_000])]);
    mock.set_behavior(0, Behavior::HidePositionsWithDelay(Vec::new(), LONG_TIMEOUT));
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
    let append = tokio::time::timeout(Duration::from_secs(60), writer.append(&envelope, PAYLOAD));
    tokio::select! {
        result = append => assert!(!result.expect("the search has stalled").unwrap().is_repeat),
        never = read_continuously => never,
    }
}

#[tokio::test]
async fn a_list_continues_after_an_equal_original_and_ends_at_a_conflict() {
    for version in KEYED_VERSIONS {
        let mock = MockCluster::start_with_version(version, 4).await;
        let originals = [encode_entry(&mock, 1, PAYLOAD), encode_entry(&mock, 3, b"other")];
        mock.lock_ledger().commit_keyed_entries(&originals);
        let writer = build_client(&mock, LONG_TIMEOUT).open_key_list_writer().await.unwrap();
        let mut pending = Vec::new();
        for key in 0..6 {
            pending.push(writer.append_when_ready(&build_envelope(key), PAYLOAD).await);
        }
        let mut outcomes = join_all(pending).await.into_iter();
        let positions = outcomes.by_ref().take(3).map(|it| it.unwrap().entry.position.0);
        assert_eq!(Vec::from_iter(positions), [2, 0, 3]);
        let rejections = Vec::from_iter(outcomes.map(|outcome| match outcome {
            Err(AppendError::Rejected(rejection)) => rejection,
            outcome => panic!("expected a rejection, got {outcome:?}"),
        }));
        assert!(matches!(
            rejections[..],
            [
                Rejection::KeyConflict { .. },
                Rejection::EarlierEntryRejected,
                Rejection::EarlierEntryRejected
            ]
        ));
        assert_eq!(mock.lock_ledger().get_size(), 4);
    }
}

#[tokio::test]
async fn before_version_3_only_an_existing_stream_of_the_reserved_range_opens() {
    let (mock, stream_id) = (start_version_2().await, StreamId(u32::MAX - 1));
    let client = build_client(&mock, LONG_TIMEOUT);
    let open_stream = || {
        client
            .open_stream(stream_id, StreamOptions { first_sequence: Some(0), ..Default::default() })
    };
    assert!(matches!(open_stream().await, Err(Error::InvalidEnvelope(_))));
    mock.lock_ledger().commit_entries(StreamKey { stream_id, ..STREAM }, &["entry".into()]);
    open_stream().await.unwrap();
}
