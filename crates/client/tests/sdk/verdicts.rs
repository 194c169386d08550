//! A rejection needs the current epoch, and comes after the check for a repeat.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use nuvale_api::proto::RefusalReason;
use nuvale_client::{
    AppendError, Client, ClientOptions, EntryIdentity, Envelope, EnvelopeError, InputCheck,
    MemberId, NodeId, Position, Rejection, StreamOptions, StreamWriter,
};
use nuvale_types::{Configuration, FormatVersion};

use crate::mock::{Behavior, KEYED_VERSIONS, MockCluster, STREAM};

const PAYLOAD: &[u8] = &[1; 2000];
const LONG_TIMEOUT: Duration = Duration::from_secs(60);
const SHORT_TIMEOUT: Duration = Duration::from_secs(1);
/// Each makes an entry of `build_envelope` and `PAYLOAD` inadmissible.
const RESTRICTIONS: [fn(&mut Configuration); 2] =
    [|it| it.limits.max_entry_bytes = 1000, |it| drop(it.members.pop())];

fn build_envelope(key: Option<&str>) -> Envelope {
    Envelope {
        recipients: vec![MemberId(1)],
        idempotency_key: key.map(Into::into),
        reference: None,
    }
}

fn encode_entry(mock: &MockCluster, key: Option<&str>) -> Bytes {
    mock.cluster.get_envelope_format().encode_entry(&build_envelope(key), PAYLOAD).unwrap()
}

fn build_client(mock: &MockCluster, timeout: Duration) -> Client {
    mock.build_client_with(ClientOptions {
        preferred_node: Some(NodeId(0)),
        timeout,
        ..Default::default()
    })
}

fn change_configuration(mock: &MockCluster, edit: fn(&mut Configuration)) {
    let mut configuration = mock.genesis.clone();
    edit(&mut configuration);
    mock.lock_ledger().change_configuration(configuration);
}

/// Commits a numbered and a keyed entry, and then `restrict`. Clients know that epoch, and node 0 has none of it.
async fn start_with_lagging_node(
    version: FormatVersion,
    restrict: fn(&mut Configuration),
) -> MockCluster {
    let mock = MockCluster::start_with_version(version, 4).await;
    let empty_ledger = Arc::new(mock.lock_ledger().clone().into());
    let [numbered, keyed] = [None, Some("a")].map(|key| encode_entry(&mock, key));
    mock.lock_ledger().commit_entries(STREAM, &[numbered]);
    mock.lock_ledger().commit_keyed_entries(&[keyed]);
    change_configuration(&mock, restrict);
    build_client(&mock, LONG_TIMEOUT).refresh_epochs().await.unwrap();
    mock.set_behavior(0, Behavior::ServeWithoutCommits(empty_ledger));
    mock
}

async fn open_writer(client: &Client, first_sequence: Option<u64>) -> StreamWriter {
    let options = StreamOptions { first_sequence, accepts_envelopes: true, ..Default::default() };
    client.open_stream(STREAM.stream_id, options).await.unwrap()
}

#[track_caller]
fn assert_inadmissible(error: &AppendError) {
    let is_inadmissible = matches!(
        error,
        AppendError::Rejected(
            Rejection::TooLarge { .. }
                | Rejection::InvalidEnvelope(EnvelopeError::UnknownRecipient(_))
        )
    );
    assert!(is_inadmissible, "{error:?}");
}

#[tokio::test]
async fn a_lagging_node_does_not_cause_the_rejection_of_a_numbered_repeat() {
    for restrict in RESTRICTIONS {
        let mock = start_with_lagging_node(FormatVersion::LATEST, restrict).await;
        let client = build_client(&mock, LONG_TIMEOUT);
        let stored = client.encode_entry(&build_envelope(None), PAYLOAD.into()).await.unwrap();
        let writer = open_writer(&client, Some(0)).await;
        assert_eq!(writer.append(stored.clone()).await.unwrap().position, Position(0));
        assert_inadmissible(&writer.append(stored).await.unwrap_err());
        assert_eq!(mock.lock_ledger().get_size(), 3);
    }
}

#[tokio::test]
async fn a_lagging_node_does_not_cause_the_rejection_of_a_keyed_repeat() {
    for version in KEYED_VERSIONS {
        for restrict in RESTRICTIONS {
            let mock = start_with_lagging_node(version, restrict).await;
            let writer = build_client(&mock, LONG_TIMEOUT).open_keyed_writer().await.unwrap();
            let repeat = writer.append(&build_envelope(Some("a")), PAYLOAD).await.unwrap();
            assert_eq!((repeat.is_repeat, repeat.entry.position), (true, Position(1)));
            assert_inadmissible(
                &writer.append(&build_envelope(Some("b")), PAYLOAD).await.unwrap_err(),
            );
        }
    }
}

#[tokio::test]
async fn a_repeat_on_a_lagging_pinned_node_has_an_unknown_outcome_without_a_quorum() {
    for restrict in RESTRICTIONS {
        let mock = start_with_lagging_node(FormatVersion::LATEST, restrict).await;
        let (pinned_node, timeout) = (Some(NodeId(0)), SHORT_TIMEOUT * 3);
        let client =
            mock.build_client_with(ClientOptions { pinned_node, timeout, ..Default::default() });
        (1..4).for_each(|node_index| mock.set_behavior(node_index, Behavior::Recovering));
        let result = open_writer(&client, Some(0)).await.append(encode_entry(&mock, None)).await;
        assert!(matches!(result, Err(AppendError::Unknown(_))), "{result:?}");
    }
}

#[tokio::test]
async fn the_check_of_an_input_exempts_exactly_the_committed_entries() {
    for version in KEYED_VERSIONS {
        let identities = [
            (EntryIdentity::Sequence { stream: STREAM, first_sequence: 0 }, [None, None]),
            (EntryIdentity::Key, [Some("a"), Some("b")]),
        ];
        for (restrict, (identity, keys)) in
            RESTRICTIONS.into_iter().flat_map(|it| identities.map(|other| (it, other)))
        {
            let mock = start_with_lagging_node(version, restrict).await;
            let check_input = async |timeout| {
                let mut check = InputCheck::new(&build_client(&mock, timeout), identity);
                for (index, key) in (0..).zip(keys) {
                    check.push_entry(index, &build_envelope(key), PAYLOAD.into()).await.unwrap();
                }
                check.decide_entries().await.unwrap_err()
            };
            let failure = check_input(LONG_TIMEOUT).await;
            assert_eq!(failure.index, 1);
            assert_inadmissible(&failure.error);
            mock.set_behavior(1, Behavior::Recovering);
            mock.set_behavior(2, Behavior::Recovering);
            let failure = check_input(SHORT_TIMEOUT).await;
            assert!(matches!(failure.error, AppendError::Unknown(_)), "{failure:?}");
        }
    }
}

#[tokio::test]
async fn a_keyed_entry_that_becomes_inadmissible_in_flight_does_not_delay_the_others() {
    for version in KEYED_VERSIONS {
        for restrict in RESTRICTIONS {
            let mock = MockCluster::start_with_version(version, 4).await;
            let client = build_client(&mock, Duration::from_secs(3600));
            let writer = client.open_keyed_writer().await.unwrap();
            mock.set_all_behaviors(&Behavior::Refuse(RefusalReason::Retry));
            let inadmissible = writer.append_when_ready(&build_envelope(Some("a")), PAYLOAD).await;
            let envelope = Envelope { idempotency_key: Some("b".into()), ..Default::default() };
            let admissible = writer.append_when_ready(&envelope, b"payment").await;
            while (0..4).all(|node_index| mock.get_submission_count(node_index) == 0) {
                tokio::task::yield_now().await;
            }
            change_configuration(&mock, restrict);
            client.refresh_epochs().await.unwrap();
            let result = inadmissible.await;
            assert!(matches!(result, Err(AppendError::Unknown(_))), "{result:?}");
            // A copy of the first submission may still be in transit.
            mock.set_all_behaviors(&Behavior::RefuseInadmissibleEntries);
            assert_eq!(admissible.await.unwrap().entry.position, Position(1));
        }
    }
}

#[tokio::test]
async fn a_numbered_entry_that_becomes_inadmissible_in_flight_ends_before_its_timeout() {
    for (restrict, first_sequence) in
        RESTRICTIONS.into_iter().flat_map(|it| [(it, None), (it, Some(0))])
    {
        let mock = MockCluster::start().await;
        let client = build_client(&mock, Duration::from_secs(3600));
        let options =
            StreamOptions { accepts_envelopes: true, first_sequence, ..Default::default() };
        let writer = client.open_stream(STREAM.stream_id, options).await.unwrap();
        let stored = client.encode_entry(&build_envelope(None), PAYLOAD.into()).await.unwrap();
        mock.set_all_behaviors(&Behavior::Refuse(RefusalReason::Retry));
        let inadmissible = writer.append(stored);
        while (0..4).all(|node_index| mock.get_submission_count(node_index) == 0) {
            tokio::task::yield_now().await;
        }
        change_configuration(&mock, restrict);
        client.refresh_epochs().await.unwrap();
        let result = inadmissible.await;
        assert!(matches!(result, Err(AppendError::Unknown(_))), "{result:?}");
        mock.set_all_behaviors(&Behavior::RefuseInadmissibleEntries);
        let result = writer.append(Bytes::from("payment")).await;
        match first_sequence {
            None => assert_eq!(result.unwrap().sequence, 0),
            Some(_) => assert!(matches!(result, Err(AppendError::Rejected(_))), "{result:?}"),
        }
    }
}
