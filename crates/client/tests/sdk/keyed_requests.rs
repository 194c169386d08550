//! Which requests a keyed writer sends, and how many.

use std::time::Duration;

use futures::future::join_all;
use nuvale_client::{
    Client, ClientOptions, EntryIdentity, Envelope, InputCheck, KeyedWriter, MemberId, NodeId,
};
use nuvale_types::StreamKey;
use nuvale_types::envelope::KEYED_STREAM_ID;

use crate::mock::{Behavior, MockCluster, STREAM};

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
    let format = mock.cluster.get_envelope_format();
    let encode_entry = |key| format.encode_entry(&build_envelope(key), PAYLOAD).unwrap();
    let stream = StreamKey { stream_id: KEYED_STREAM_ID, ..STREAM };
    mock.lock_ledger().commit_entries(stream, &Vec::from_iter(keys.map(encode_entry)));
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
    const KEY_COUNT: usize = 500;
    let mock = MockCluster::start().await;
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

/// An old entry may be in an unreachable archive.
#[tokio::test]
async fn a_node_that_states_an_empty_stream_makes_no_new_writer_read_an_old_entry() {
    let mock = MockCluster::start().await;
    commit_keys(&mock, 0..10);
    mock.set_behavior(0, Behavior::OutdateKeys);
    let outcome = open_writer(&mock).await.append(&build_envelope("new"), PAYLOAD).await.unwrap();
    assert_eq!(outcome.entry.sequence, 10);
    let sequences = list_read_sequences(&mock);
    assert!(sequences.iter().all(|sequence| *sequence >= 9), "{sequences:?}");
}
