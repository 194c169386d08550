//! Recipients, references and idempotency keys, also with a lying node.

use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use nuvale_api::proto::RefusalReason;
use nuvale_client::{
    AppendError, Client, ClientOptions, Envelope, EnvelopeError, MemberId, NodeId, Position,
    Rejection, SelectionReader, StreamOptions, TimeRange, verify_receipt,
};

use crate::keyed_requests::start_version_2;
use crate::mock::{Behavior, KEYED_VERSIONS, MockCluster, STREAM};

fn build_keyed_envelope(key: impl ToString) -> Envelope {
    Envelope { idempotency_key: Some(key.to_string()), ..Envelope::default() }
}

/// Commits 30 entries. Member 0 receives those at even positions, which have the reference "even".
async fn commit_payments(mock: &MockCluster) {
    for position in 0..30 {
        let reference = Some(["even", "odd"][position as usize % 2].into());
        let envelope =
            Envelope { recipients: vec![MemberId(position % 2)], reference, ..Envelope::default() };
        let stored = mock.build_client().encode_entry(&envelope, "payment".into()).await.unwrap();
        mock.lock_ledger().commit_entries(STREAM, &[stored]);
    }
}

async fn read_positions(mut reader: SelectionReader, max_count: usize) -> Vec<u64> {
    let mut positions = Vec::new();
    while positions.len() < max_count
        && let page @ [_, ..] = &reader.next_page(100).await.unwrap()[..]
    {
        assert!(page.iter().all(|receipt| receipt.entry.payload == "payment"));
        positions.extend(page.iter().map(|receipt| receipt.position.0));
    }
    positions
}

fn build_client_of_node(mock: &MockCluster, node_index: u16) -> Client {
    mock.build_client_with(ClientOptions {
        preferred_node: Some(NodeId(node_index)),
        ..Default::default()
    })
}

#[tokio::test]
async fn no_node_can_omit_or_substitute_an_entry() {
    let expected = Vec::from_iter((0..30).step_by(2));
    // Omits a first, an inner, the last or all entries; substitutes one; and claims further ones.
    let lies = [vec![0], vec![6], vec![28], expected.clone(), vec![6, 7], vec![1, 3]];
    for (positions, liar_index) in lies.iter().flat_map(|it| [(it, 0), (it, 1)]) {
        for read_index in 0..3 {
            let mock = MockCluster::start().await;
            commit_payments(&mock).await;
            mock.set_behavior(liar_index, Behavior::InvertSelection(positions.clone()));
            let client = build_client_of_node(&mock, 0);
            let (reader, max_count) = match read_index {
                0 => {
                    (client.read_inbox(MemberId(0), Position(0), TimeRange::default()), usize::MAX)
                }
                1 => (client.find_by_reference("even", TimeRange::default()), usize::MAX),
                _ => (
                    client.follow_inbox(MemberId(0), Position(0), TimeRange::default()),
                    expected.len(),
                ),
            };
            assert_eq!(
                read_positions(reader, max_count).await,
                expected,
                "{positions:?} on node {liar_index}"
            );
        }
    }
}

#[tokio::test]
async fn a_search_leaves_a_node_that_sends_short_pages() {
    for is_inbox in [true, false] {
        let mock = MockCluster::start().await;
        for _ in 0..8 {
            commit_payments(&mock).await;
        }
        let mut faulty_ledger = mock.lock_ledger().clone();
        (faulty_ledger.page_length, mock.lock_ledger().page_length) = (1, 1000);
        mock.set_behavior(0, Behavior::Serve(std::sync::Arc::new(faulty_ledger.into())));
        let client = build_client_of_node(&mock, 0);
        let mut reader = match is_inbox {
            true => client.read_inbox(MemberId(0), Position(0), TimeRange::default()),
            false => client.find_by_reference("even", TimeRange::default()),
        };
        let mut page_lengths = Vec::new();
        while let length @ 1.. = reader.next_page(1000).await.unwrap().len() {
            page_lengths.push(length);
        }
        assert_eq!(page_lengths.iter().sum::<usize>(), 120);
        assert!(page_lengths.len() <= 30, "{page_lengths:?}");
    }
}

#[tokio::test]
async fn a_pinned_node_that_omits_an_entry_fails_the_read() {
    let mock = MockCluster::start().await;
    commit_payments(&mock).await;
    mock.set_behavior(0, Behavior::InvertSelection(vec![2]));
    let client = mock
        .build_client_with(ClientOptions { pinned_node: Some(NodeId(0)), ..Default::default() });
    let error = client
        .read_inbox(MemberId(0), Position(0), TimeRange::default())
        .next_page(9)
        .await
        .unwrap_err();
    assert!(error.to_string().contains("omits an entry"), "{error}");
}

#[tokio::test]
async fn a_receipt_proves_its_envelope() {
    let mock = MockCluster::start().await;
    commit_payments(&mock).await;
    let mut reader = mock.build_client().find_by_reference("odd", TimeRange::default());
    let json = serde_json::to_string(&reader.next_page(1).await.unwrap()[0]).unwrap();
    let verify =
        |json: &str| verify_receipt(&mut (*mock.cluster.get_epochs()).clone(), json.as_bytes());
    assert_eq!(verify(&json).unwrap().entry.get_envelope().unwrap().reference, Some("odd"));
    for (old, new) in [("\"odd\"", "\"even\""), ("[1]", "[0]"), ("[1]", "[1,1]"), ("[1]", "[]")] {
        verify(&json.replace(old, new)).unwrap_err();
    }
}

#[tokio::test]
async fn a_plain_payload_cannot_choose_recipients() {
    let mock = MockCluster::start().await;
    let (client, mut envelope) = (mock.build_client(), Envelope::default());
    envelope.recipients.push(MemberId(0));
    let forged = client.encode_entry(&envelope, "payment".into()).await.unwrap();
    let writer = client.open_stream(STREAM.stream_id, StreamOptions::default()).await.unwrap();
    let result = writer.append(forged.clone()).await;
    assert!(matches!(
        result,
        Err(AppendError::Rejected(Rejection::InvalidEnvelope(EnvelopeError::ReservedPrefix)))
    ));

    let escaped = client.encode_entry(&Envelope::default(), forged.clone()).await.unwrap();
    let options = StreamOptions { accepts_envelopes: true, ..Default::default() };
    let writer = client.open_stream(STREAM.stream_id, options).await.unwrap();
    assert_eq!(writer.append(escaped).await.unwrap().build_entry().payload, forged);
    assert_eq!(
        read_positions(client.read_inbox(MemberId(0), Position(0), TimeRange::default()), 1).await,
        [0; 0]
    );

    envelope.recipients.push(MemberId(2));
    let stored = client.encode_entry(&envelope, "payment".into()).await.unwrap();
    assert!(matches!(
        writer.append(stored).await,
        Err(AppendError::Rejected(Rejection::InvalidEnvelope(EnvelopeError::UnknownRecipient(
            MemberId(2)
        ))))
    ));
}

#[tokio::test]
async fn a_key_returns_the_original_entry_or_a_conflict() {
    for version in KEYED_VERSIONS {
        let mock = MockCluster::start_with_version(version, 4).await;
        let (writer, envelope) =
            (mock.build_client().open_keyed_writer().await.unwrap(), build_keyed_envelope("a"));
        let outcomes =
            join_all([b"1", b"1", b"2"].map(|payload| writer.append(&envelope, payload))).await;
        let [Ok(first), Ok(repeat), Err(conflict)] = &outcomes[..] else { panic!("{outcomes:?}") };
        assert_eq!((first.is_repeat, repeat.is_repeat), (false, true));
        assert_eq!(first.entry.build_entry(), repeat.entry.build_entry());
        assert!(matches!(
            conflict,
            AppendError::Rejected(Rejection::KeyConflict { position: Position(0) })
        ));
        let other_envelope = Envelope { recipients: vec![MemberId(1)], ..envelope };
        writer.append(&other_envelope, b"1").await.unwrap_err();
        assert_eq!(mock.lock_ledger().get_size(), 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn competing_writers_commit_each_key_once_despite_a_faulty_node() {
    for version in KEYED_VERSIONS {
        const KEY_COUNT: usize = 40;
        for behavior_index in 0..5 {
            let mock = MockCluster::start_with_version(version, 4).await;
            let behaviors = [
                Behavior::Honest,
                Behavior::HideKeys,
                Behavior::OutdateKeys,
                Behavior::CrashAfterCommit,
                Behavior::DelayReceipts(Duration::from_millis(5)),
            ];
            mock.set_behavior(0, behaviors[behavior_index].clone());
            let mock = &mock;
            let append_keys = |(node_index, step): (u16, usize)| async move {
                let writer =
                    build_client_of_node(mock, node_index).open_keyed_writer().await.unwrap();
                let mut outcomes = Vec::new();
                for key in (0..KEY_COUNT).map(|index| index * step % KEY_COUNT) {
                    outcomes.push((
                        key,
                        writer.append(&build_keyed_envelope(key), b"payment").await.unwrap(),
                    ));
                }
                outcomes
            };
            let outcomes = join_all([(0, 1), (1, 1), (2, 7)].map(append_keys)).await.concat();
            assert_eq!(
                mock.lock_ledger().get_size(),
                KEY_COUNT as u64,
                "behavior {behavior_index}"
            );
            for key in 0..KEY_COUNT {
                let of_key =
                    Vec::from_iter(outcomes.iter().filter(|it| it.0 == key).map(|it| &it.1));
                assert!(of_key.iter().all(|it| it.entry.position == of_key[0].entry.position));
                assert_eq!(
                    of_key.iter().filter(|it| !it.is_repeat).count(),
                    1,
                    "behavior {behavior_index}"
                );
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn overlapping_rounds_commit_each_key_once_despite_two_faulty_nodes() {
    for version in KEYED_VERSIONS {
        const KEY_COUNT: usize = 60;
        for behavior in [
            Behavior::Honest,
            Behavior::HideKeys,
            Behavior::OutdateKeys,
            Behavior::CrashAfterCommit,
        ] {
            let mock = &MockCluster::start_with_version(version, 7).await;
            mock.set_all_behaviors(&Behavior::DelayReceipts(Duration::from_millis(25)));
            [4, 5]
                .into_iter()
                .for_each(|node_index| mock.set_behavior(node_index, behavior.clone()));
            // Each writer repeats every key at distances that put the original in a round, in flight or in the ledger.
            let append_keys = |(node_index, step): (u16, usize)| async move {
                let writer =
                    build_client_of_node(mock, node_index).open_keyed_writer().await.unwrap();
                let mut outcomes = Vec::new();
                for index in 0..KEY_COUNT {
                    for distance in [0, 1, 4, 9, 20] {
                        let key = index.saturating_sub(distance) * step % KEY_COUNT;
                        let outcome =
                            writer.append_when_ready(&build_keyed_envelope(key), b"payment").await;
                        outcomes.push(outcome.map(move |outcome| (key, outcome.unwrap())));
                    }
                    tokio::time::sleep(Duration::from_millis(5)).await;
                }
                join_all(outcomes).await
            };
            let outcomes = join_all([(0, 1), (4, 7)].map(append_keys)).await.concat();
            assert_eq!(mock.lock_ledger().get_size(), KEY_COUNT as u64);
            for (key, outcome) in &outcomes {
                assert_eq!(
                    outcome.entry.split_payload().0.unwrap().idempotency_key,
                    Some(&*key.to_string())
                );
            }
            assert_eq!(
                outcomes.iter().filter(|(_, outcome)| !outcome.is_repeat).count(),
                KEY_COUNT
            );
        }
    }
}

#[tokio::test]
async fn a_round_does_not_wait_for_the_receipts_of_the_previous_one() {
    for version in KEYED_VERSIONS {
        let mock = MockCluster::start_with_version(version, 4).await;
        mock.set_all_behaviors(&Behavior::Refuse(RefusalReason::Retry));
        let writer = mock.build_client().open_keyed_writer().await.unwrap();
        let mut outcomes = Vec::new();
        for key in 1..=2 {
            outcomes.push(writer.append_when_ready(&build_keyed_envelope(key), b"payment").await);
            while mock.count_key_lookups() < 2 * key {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        }
        mock.set_all_behaviors(&Behavior::Honest);
        for (sequence, outcome) in (0..).zip(outcomes) {
            assert_eq!(outcome.await.unwrap().entry.sequence, sequence);
        }
    }
}

#[tokio::test]
async fn nodes_that_lack_the_writers_last_entries_cannot_hide_their_keys() {
    for version in KEYED_VERSIONS {
        let mock = MockCluster::start_with_version(version, 4).await;
        let writer = mock.build_client().open_keyed_writer().await.unwrap();
        // Honest nodes that are behind give the same answers.
        mock.set_all_behaviors(&Behavior::OutdateKeys);
        for (key, expected) in
            [(0, (0, false)), (1, (1, false)), (0, (0, true)), (2, (2, false)), (1, (1, true))]
        {
            let outcome = writer.append(&build_keyed_envelope(key), b"payment").await.unwrap();
            assert_eq!((outcome.entry.sequence, outcome.is_repeat), expected);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_whose_rounds_always_overlap_gives_another_its_turn() {
    let mock = &start_version_2().await;
    mock.set_all_behaviors(&Behavior::DelayReceipts(Duration::from_millis(40)));
    // The busy writer's lookups reach nodes 3 and 0.
    mock.set_behavior(3, Behavior::HideKeys);
    let append_continuously = async {
        let writer = build_client_of_node(mock, 0).open_keyed_writer().await.unwrap();
        for key in 0.. {
            drop(writer.append_when_ready(&build_keyed_envelope(key), b"payment").await);
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    let append_once = async {
        while mock.lock_ledger().get_size() < 50 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let writer = build_client_of_node(mock, 1).open_keyed_writer().await.unwrap();
        writer.append(&build_keyed_envelope("other"), b"payment").await
    };
    tokio::select! {
        () = append_continuously => unreachable!(),
        outcome = append_once => assert!(!outcome.unwrap().is_repeat),
    }
}

#[tokio::test]
async fn a_key_with_an_unknown_outcome_is_safe_to_repeat() {
    for version in KEYED_VERSIONS {
        let mock = MockCluster::start_with_version(version, 4).await;
        let options = ClientOptions {
            timeout: Duration::from_secs(1),
            pinned_node: Some(NodeId(0)),
            ..Default::default()
        };
        let (writer, envelope) = (
            mock.build_client_with(options).open_keyed_writer().await.unwrap(),
            build_keyed_envelope("a"),
        );
        mock.set_behavior(0, Behavior::DelayReceipts(Duration::from_millis(1500)));
        assert!(matches!(writer.append(&envelope, b"1").await, Err(AppendError::Unknown(_))));
        mock.set_behavior(0, Behavior::Honest);
        assert_eq!(writer.append(&envelope, b"1").await.unwrap().entry.position, Position(0));
        assert!(!writer.append(&build_keyed_envelope("b"), b"1").await.unwrap().is_repeat);
        assert_eq!(mock.lock_ledger().get_size(), 2);
    }
}

#[tokio::test]
async fn a_committed_key_is_repeated_after_its_recipient_is_revoked() {
    for version in KEYED_VERSIONS {
        let mock = MockCluster::start_with_version(version, 4).await;
        let build_envelope =
            |key| Envelope { recipients: vec![MemberId(1)], ..build_keyed_envelope(key) };
        let client = mock.build_client();
        let writer = client.open_keyed_writer().await.unwrap();
        let original = writer.append(&build_envelope("a"), b"1").await.unwrap();
        let mut configuration = mock.genesis.clone();
        configuration.members.pop();
        mock.lock_ledger().change_configuration(configuration);
        client.refresh_epochs().await.unwrap();
        let size = mock.lock_ledger().get_size();

        let repeat = writer.append(&build_envelope("a"), b"1").await.unwrap();
        assert_eq!((repeat.is_repeat, repeat.entry.position), (true, original.entry.position));
        client.check_envelope(&build_envelope("a")).await.unwrap();
        assert!(matches!(
            writer.append(&build_envelope("a"), b"2").await,
            Err(AppendError::Rejected(Rejection::KeyConflict { position: Position(0) }))
        ));
        assert!(matches!(
            writer.append(&build_envelope("b"), b"1").await,
            Err(AppendError::Rejected(Rejection::InvalidEnvelope(
                EnvelopeError::UnknownRecipient(MemberId(1))
            )))
        ));
        assert_eq!(mock.lock_ledger().get_size(), size);
    }
}
