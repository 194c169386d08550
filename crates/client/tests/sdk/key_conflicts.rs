//! The keyed writer of format version 3, against lying nodes, other writers and changes of the configuration.

use std::collections::BTreeSet;
use std::future::pending;
use std::time::Duration;

use futures::future::join_all;
use nuvale_api::proto::RefusalReason;
use nuvale_client::{
    AppendError, ClientOptions, KeyedEntry, KeyedWriter, NodeId, Position, Rejection,
};
use nuvale_types::{Configuration, FormatVersion};
use tokio::time::sleep;

use crate::keyed_requests::*;
use crate::mock::{Behavior, MockCluster};

async fn start_mock(node_count: u16) -> MockCluster {
    MockCluster::start_with_version(FormatVersion::V3, node_count).await
}

async fn append_keys(writer: &KeyedWriter, keys: impl Iterator<Item = usize>) -> Vec<KeyedEntry> {
    let outcomes =
        keys.map(async |key| writer.append(&build_envelope(key), PAYLOAD).await.unwrap());
    join_all(outcomes).await
}

async fn wait_for_submission(mock: &MockCluster) {
    while (0..4).all(|node_index| mock.get_submission_count(node_index) == 0) {
        sleep(Duration::from_millis(1)).await;
    }
}

/// Each new writer starts its lookups at a random node, so some get a majority of lies.
fn set_lying_nodes(mock: &MockCluster, behavior: &Behavior) {
    [5, 6].into_iter().for_each(|node_index| mock.set_behavior(node_index, behavior.clone()));
}

#[tokio::test(flavor = "multi_thread")]
async fn two_lying_nodes_change_no_outcome() {
    let check_outcomes = async |behavior: Behavior| {
        let mock = start_mock(7).await;
        // Key 0 has an expired use with other bytes, and key 1 only an expired one.
        let expired = [0, 1].map(|key| encode_entry(&mock, key, b"expired"));
        mock.lock_ledger().commit_keyed_entries(&expired);
        mock.lock_ledger().expired_size = 2;
        commit_keys(&mock, 0..1);
        set_lying_nodes(&mock, &behavior);
        for index in 0..14 {
            let writer = open_writer(&mock).await;
            let [repeat, reused, new] =
                &append_keys(&writer, [0, 1, 2 + index].into_iter()).await[..]
            else {
                unreachable!()
            };
            assert_eq!((repeat.is_repeat, repeat.entry.position), (true, Position(2)));
            assert_eq!((reused.is_repeat, new.is_repeat), (index > 0, false));
            let conflict = writer.append(&build_envelope(0), b"expired").await;
            let is_conflict = matches!(
                conflict,
                Err(AppendError::Rejected(Rejection::KeyConflict { position: Position(2) }))
            );
            assert!(is_conflict, "{conflict:?}");
        }
        assert_eq!(mock.lock_ledger().get_size(), 4 + 14);
    };
    let behaviors = [
        Behavior::HideKeys,
        Behavior::OutdateKeys,
        Behavior::InflateKeySize,
        Behavior::InventKeyUses,
        Behavior::NameFirstKeyUses,
        Behavior::LackKeyIndex,
    ];
    join_all(behaviors.map(check_outcomes)).await;
}

/// The other process commits the key between this writer's lookup and its submission.
#[tokio::test]
async fn nodes_that_claim_a_large_size_cannot_make_a_key_commit_twice() {
    let mock = start_mock(7).await;
    set_lying_nodes(&mock, &Behavior::InflateKeySize);
    for key in 0..14 {
        let stored = encode_entry(&mock, key, PAYLOAD);
        mock.lock_ledger().redelivered_entries = vec![stored];
        repeat_keys(&open_writer(&mock).await, key..key + 1).await;
    }
    assert_eq!(mock.lock_ledger().get_size(), 14);
}

#[tokio::test]
async fn a_writer_leaves_an_origin_that_refuses_falsely() {
    for reason in
        [RefusalReason::KeyConflict, RefusalReason::SequenceUsed, RefusalReason::WrongEpoch]
    {
        let mock = start_mock(4).await;
        mock.set_behavior(0, Behavior::Refuse(reason));
        let outcomes = append_keys(&open_writer(&mock).await, 0..20).await;
        assert!(outcomes.iter().all(|outcome| !outcome.is_repeat));
        assert_eq!(mock.lock_ledger().get_size(), 20);
    }
}

#[tokio::test]
async fn a_submission_that_commits_despite_its_refusal_is_no_repeat() {
    let mock = start_mock(4).await;
    mock.set_all_behaviors(&Behavior::CommitAndRefuse);
    let writer = open_writer(&mock).await;
    for keys in [0..10, 10..20] {
        assert!(append_keys(&writer, keys).await.iter().all(|outcome| !outcome.is_repeat));
    }
    assert_eq!(mock.lock_ledger().get_size(), 20);
}

#[tokio::test]
async fn a_silent_origin_hides_no_conflict() {
    let mock = start_mock(4).await;
    mock.set_behavior(0, Behavior::IgnoreSubmissions);
    let stored = encode_entry(&mock, 0, PAYLOAD);
    mock.lock_ledger().redelivered_entries = vec![stored];
    repeat_keys(&open_writer(&mock).await, 0..1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bulk_request_outruns_a_worker_that_redelivers_its_keys() {
    const KEY_COUNT: usize = 500;
    let mock = start_mock(4).await;
    let entries = (0..KEY_COUNT).rev().map(|key| encode_entry(&mock, key, PAYLOAD)).collect();
    mock.lock_ledger().redelivered_entries = entries;
    append_keys(&open_writer(&mock).await, 0..KEY_COUNT).await;
    let ledger = mock.lock_ledger();
    assert_eq!(ledger.get_size(), KEY_COUNT as u64);
    assert!(
        (1..KEY_COUNT / 5).contains(&ledger.key_conflict_count),
        "{}",
        ledger.key_conflict_count
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn ten_writers_commit_each_key_once_if_half_are_sent_twice() {
    const KEYS_PER_WRITER: usize = 40;
    let mock = &start_mock(4).await;
    mock.set_all_behaviors(&Behavior::DelayReceipts(Duration::from_millis(5)));
    let append_share = async |writer_index: usize| {
        let (writer, mut outcomes) = (open_writer(mock).await, Vec::new());
        for index in 0..KEYS_PER_WRITER {
            let own_and_next = [writer_index, (writer_index + 1) % 10];
            for owner in &own_and_next[..1 + index % 2] {
                let envelope = build_envelope(owner * KEYS_PER_WRITER + index);
                outcomes.push(writer.append_when_ready(&envelope, PAYLOAD).await);
            }
            sleep(Duration::from_millis(2)).await;
        }
        join_all(outcomes).await
    };
    let outcomes = join_all((0..10).map(append_share)).await.concat();
    let new_count = outcomes.into_iter().filter(|it| !it.as_ref().unwrap().is_repeat).count();
    assert_eq!([new_count, mock.lock_ledger().get_size() as usize], [10 * KEYS_PER_WRITER; 2]);
}

#[tokio::test]
async fn a_writer_leaves_a_stream_that_another_writer_uses() {
    let mock = start_mock(4).await;
    let pinned_node = Some(NodeId(0));
    let options = ClientOptions { pinned_node, timeout: LONG_TIMEOUT, ..Default::default() };
    let writer = mock.build_client_with(options).open_keyed_writer().await.unwrap();
    let mut stream_ids = BTreeSet::new();
    for key in 0..8 {
        let stream_id = append_keys(&writer, key..key + 1).await[0].entry.stream().stream_id;
        stream_ids.insert(stream_id);
        let last_id = mock.genesis.keyed_streams.get_stream_id(0);
        let stored = encode_entry(&mock, 100 + key, PAYLOAD);
        mock.lock_ledger().commit_on_keyed_stream(last_id.0 - stream_id.0, &[stored]);
    }
    assert!(stream_ids.len() > 1);
}

#[tokio::test]
async fn the_writers_of_one_client_share_their_submissions() {
    let mock = start_mock(4).await;
    let client = build_client(&mock, LONG_TIMEOUT);
    let writers = join_all((0..20).map(|_| client.open_keyed_writer())).await;
    let append = async |(key, writer): (usize, Result<KeyedWriter, _>)| {
        writer.unwrap().append(&build_envelope(key), PAYLOAD).await.unwrap().entry.stream()
    };
    assert_eq!(
        BTreeSet::from_iter(join_all(writers.into_iter().enumerate().map(append)).await).len(),
        1
    );
}

#[tokio::test]
async fn a_change_of_the_configuration_in_flight_fails_no_append() {
    // The second change is the activation.
    for format_version in [FormatVersion::V3, FormatVersion::V2] {
        let mock = MockCluster::start_with_version(format_version, 4).await;
        commit_keys(&mock, 0..1);
        mock.set_all_behaviors(&Behavior::Refuse(RefusalReason::Retry));
        let writer = open_writer(&mock).await;
        let change_configuration = async {
            wait_for_submission(&mock).await;
            let configuration =
                Configuration { format_version: FormatVersion::V3, ..mock.genesis.clone() };
            mock.lock_ledger().change_configuration(configuration);
            commit_keys(&mock, 1..2);
            mock.set_all_behaviors(&Behavior::Honest);
        };
        let (outcomes, ()) = tokio::join!(append_keys(&writer, 1..30), change_configuration);
        assert!(outcomes.iter().enumerate().all(|(index, it)| it.is_repeat == (index == 0)));
        repeat_keys(&writer, 0..30).await;
        assert_eq!(mock.lock_ledger().get_size(), 31);
    }
}

#[tokio::test]
async fn an_idle_writer_of_version_2_follows_the_activation() {
    let mock = MockCluster::start_with_version(FormatVersion::V2, 4).await;
    let writer = open_writer(&mock).await;
    append_keys(&writer, 0..1).await;
    let configuration = Configuration { format_version: FormatVersion::V3, ..mock.genesis.clone() };
    mock.lock_ledger().change_configuration(configuration);
    commit_keys(&mock, 1..2);
    let outcomes = append_keys(&writer, 0..3).await;
    assert_eq!(Vec::from_iter(outcomes.iter().map(|it| it.is_repeat)), [true, true, false]);
}

#[tokio::test]
async fn a_committed_key_gets_its_receipt_without_a_quorum() {
    let mock = start_mock(4).await;
    // The repeat of an entry of 1970 would need a quorum (I7).
    mock.lock_ledger().commit_recent_block();
    commit_keys(&mock, 0..1);
    mock.close_genesis_listeners(2..4).await;
    repeat_keys(&open_writer(&mock).await, 0..1).await;
}

#[tokio::test]
async fn an_archived_key_delays_neither_new_keys_nor_recent_repeats() {
    let mock = start_mock(4).await;
    commit_keys(&mock, 0..12);
    mock.set_all_behaviors(&Behavior::LackEntriesBelow(3));
    let writer = open_writer(&mock).await;
    let mut outcomes = Vec::new();
    for key in 0..20 {
        outcomes.push(writer.append_when_ready(&build_envelope(key), PAYLOAD).await);
    }
    for (key, outcome) in (3..).zip(outcomes.split_off(3)) {
        assert_eq!(outcome.await.unwrap().is_repeat, key < 12);
    }
    mock.set_all_behaviors(&Behavior::Honest);
    assert!(join_all(outcomes).await.into_iter().all(|outcome| outcome.unwrap().is_repeat));
}

#[tokio::test]
async fn a_bulk_repeat_of_scattered_entries_takes_no_read_per_entry() {
    const REPEAT_COUNT: usize = 200;
    let mock = start_mock(4).await;
    mock.lock_ledger().page_length = REPEAT_COUNT;
    commit_keys(&mock, 0..20 * REPEAT_COUNT);
    let entries = (0..REPEAT_COUNT).map(|index| (build_envelope(20 * index), PAYLOAD.into()));
    let outcomes = open_writer(&mock).await.append_many(entries).await;
    assert!(outcomes.into_iter().all(|outcome| outcome.unwrap().is_repeat));
    let read_count = mock.lock_ledger().own_entry_read_count;
    assert!(read_count < REPEAT_COUNT / 2, "{read_count} reads");
}

/// The busy writer commits all the time, and the other's submissions take 300 ms to commit.
#[tokio::test]
async fn a_writer_with_slow_commits_needs_no_turn_beside_a_busy_one() {
    let mock = start_mock(4).await;
    mock.set_behavior(3, Behavior::DelayReceipts(Duration::from_millis(300)));
    let options =
        ClientOptions { pinned_node: Some(NodeId(3)), timeout: LONG_TIMEOUT, ..Default::default() };
    let slow_writer = mock.build_client_with(options).open_keyed_writer().await.unwrap();
    let busy_writer = open_writer(&mock).await;
    let append_continuously = async {
        for key in 100.. {
            append_keys(&busy_writer, key..key + 1).await;
            sleep(Duration::from_millis(20)).await;
        }
    };
    let append_slowly = async {
        for key in 0..5 {
            assert!(!append_keys(&slow_writer, key..key + 1).await[0].is_repeat);
        }
    };
    tokio::select! {
        () = append_continuously => unreachable!(),
        () = append_slowly => assert_eq!(mock.lock_ledger().key_conflict_count, 0),
    }
}

#[tokio::test]
async fn lookups_wait_for_nodes_that_are_loading_their_indexes() {
    let mock = start_mock(4).await;
    commit_keys(&mock, 0..1);
    mock.set_all_behaviors(&Behavior::LackKeyIndex);
    let (client, writer) = (build_client(&mock, LONG_TIMEOUT), open_writer(&mock).await);
    let load_indexes = async {
        // Each of the two asks every node more than once.
        while mock.count_key_lookups() < 40 {
            sleep(Duration::from_millis(5)).await;
        }
        mock.set_all_behaviors(&Behavior::Honest);
    };
    let search = client.find_committed_keys(["0", "1"].map(String::from));
    let (is_committed, (), ()) = tokio::join!(search, repeat_keys(&writer, 0..1), load_indexes);
    assert_eq!(is_committed.unwrap(), [true, false]);
}

#[tokio::test]
async fn a_silent_node_does_not_keep_a_lookup_from_asking_the_loading_ones_again() {
    let mock = start_mock(4).await;
    commit_keys(&mock, 0..1);
    mock.set_all_behaviors(&Behavior::LackKeyIndex);
    mock.set_behavior(3, Behavior::WithholdKeyAnswers);
    let writer = open_writer(&mock).await;
    let load_indexes = async {
        // More than a minimal and an exhaustive lookup can send.
        while mock.count_key_lookups() < 12 {
            sleep(Duration::from_millis(5)).await;
        }
        (0..3).for_each(|node_id| mock.set_behavior(node_id, Behavior::Honest));
    };
    let repeat = async { tokio::join!(repeat_keys(&writer, 0..1), load_indexes) };
    tokio::time::timeout(Duration::from_secs(120), repeat).await.expect("the lookup has stalled");
}

#[tokio::test]
async fn a_key_that_another_writer_commits_gets_its_receipt_while_the_member_is_refused() {
    let mock = start_mock(4).await;
    mock.set_all_behaviors(&Behavior::Refuse(RefusalReason::Overloaded));
    let writer = open_writer(&mock).await;
    let commit_key = async {
        wait_for_submission(&mock).await;
        commit_keys(&mock, 0..1);
    };
    tokio::join!(repeat_keys(&writer, 0..1), commit_key);
}

#[tokio::test]
async fn only_an_input_with_a_new_key_waits_for_its_check() {
    let mock = start_mock(4).await;
    commit_keys(&mock, 0..2);
    let client = build_client(&mock, LONG_TIMEOUT);
    let list_keys = |count: usize| move || (0..count).map(|key| key.to_string());
    assert_eq!(client.check_unless_repeated(list_keys(2), pending::<()>()).await, None);
    let lookup_count = mock.count_key_lookups();
    let check = async {
        while mock.count_key_lookups() < lookup_count + 2 {
            sleep(Duration::from_millis(5)).await;
        }
        sleep(Duration::from_millis(200)).await;
    };
    assert_eq!(client.check_unless_repeated(list_keys(3), check).await, Some(()));
}
