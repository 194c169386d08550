use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use nuvale_api::proto::RefusalReason;
use nuvale_client::{
    AppendError, Client, ClientOptions, CommittedEntry, Completion, Error, Rejection,
    StreamOptions, StreamWriter,
};
use nuvale_types::{NodeId, StreamId, StreamKey};
use tokio::sync::mpsc;

use crate::mock::{Behavior, MockCluster, STREAM, build_payloads};

async fn open_writer(client: &Client, first_sequence: Option<u64>) -> StreamWriter {
    let options = StreamOptions { first_sequence, ..StreamOptions::default() };
    client.open_stream(STREAM.stream_id, options).await.unwrap()
}

/// Pauses between groups of three, so that several submissions are in flight.
async fn append_all(writer: &StreamWriter, payloads: &[Bytes]) -> Vec<CommittedEntry> {
    let mut pending = Vec::new();
    for group in payloads.chunks(3) {
        pending.extend(writer.append_many(group.to_vec()));
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    try_join_all(pending).await.unwrap()
}

fn get_rejection(result: Result<CommittedEntry, AppendError>) -> Rejection {
    match result {
        Err(AppendError::Rejected(rejection)) => rejection,
        other => panic!("expected a rejection, got {other:?}"),
    }
}

#[tokio::test]
async fn each_entry_is_appended_once_whatever_one_node_does() {
    let behaviors = [
        Behavior::Honest,
        Behavior::Recovering,
        Behavior::WithholdReceipts,
        Behavior::CrashAfterCommit,
        Behavior::Corrupt,
        Behavior::HideStreams,
        Behavior::Refuse(RefusalReason::Invalid),
        Behavior::Refuse(RefusalReason::SequenceUsed),
        Behavior::Refuse(RefusalReason::OutOfOrder),
        Behavior::Refuse(RefusalReason::Overloaded),
        Behavior::Refuse(RefusalReason::Retry),
        Behavior::Refuse(RefusalReason::TooManyStreams),
    ];
    for behavior in behaviors {
        let (mock, payloads) = (MockCluster::start().await, build_payloads("entry", 40));
        mock.lock_ledger().commit_entries(STREAM, &payloads[..10]);
        mock.set_behavior(0, behavior.clone());
        let client = mock.build_client();
        let committed = append_all(&open_writer(&client, None).await, &payloads[10..]).await;

        assert_eq!(mock.lock_ledger().get_payloads(), payloads);
        assert_eq!(client.link_checkpoints().await.unwrap().size, 40);
        for (position, entry) in (10..).zip(committed) {
            let receipt = entry.build_receipt();
            receipt.verify(&mock.cluster.get_epochs()).unwrap();
            assert_eq!(receipt.position.0, position as u64);
            assert_eq!(receipt.entry.payload, payloads[position]);
        }
        let has_errors = mock.cluster.verification_error_count() > 0;
        assert_eq!(has_errors, matches!(behavior, Behavior::Corrupt));
    }
}

#[tokio::test]
async fn concurrent_writers_on_one_stream_each_append_once_and_in_order() {
    let mock = MockCluster::start().await;
    let files = ["first", "second", "third"].map(|prefix| build_payloads(prefix, 60));
    let append_file = async |(node_id, payloads): (u16, &Vec<Bytes>)| {
        let options = ClientOptions { preferred_node: Some(NodeId(node_id)), ..Default::default() };
        append_all(&open_writer(&mock.build_client_with(options), None).await, payloads).await
    };
    join_all((0..).zip(&files).map(append_file)).await;
    let stored = mock.lock_ledger().get_payloads();
    for payloads in &files {
        assert!(stored.iter().filter(|payload| payloads.contains(payload)).eq(payloads));
    }
}

#[tokio::test]
async fn first_sequence_resumes_a_file_and_rejects_other_content() {
    let (mock, payloads) = (MockCluster::start().await, build_payloads("entry", 30));
    mock.lock_ledger().commit_entries(STREAM, &payloads[..20]);
    mock.set_behavior(0, Behavior::HideStreams);
    let client = mock.build_client();

    let committed = append_all(&open_writer(&client, Some(2)).await, &payloads[2..]).await;
    assert!(committed.iter().map(|entry| entry.position.0).eq(2..30));

    let changed = [payloads[28].clone(), "changed".into(), "new".into()];
    let mut results = join_all(open_writer(&client, Some(28)).await.append_many(changed)).await;
    assert_eq!(results.remove(0).unwrap().position.0, 28);
    let conflict = get_rejection(results.remove(0));
    assert!(matches!(conflict, Rejection::SequenceConflict { sequence: 29, .. }));
    assert!(matches!(get_rejection(results.remove(0)), Rejection::EarlierEntryRejected));

    let options = StreamOptions { first_sequence: Some(31), ..StreamOptions::default() };
    let result = client.open_stream(STREAM.stream_id, options).await;
    assert!(matches!(result, Err(Error::SequencePastHead { next_sequence: 30, .. })));
    assert_eq!(mock.lock_ledger().get_payloads(), payloads);
}

#[tokio::test]
async fn writer_is_usable_after_an_unknown_outcome() {
    for first_sequence in [None, Some(0)] {
        let mock = MockCluster::start().await;
        let options = ClientOptions { timeout: Duration::from_secs(2), ..Default::default() };
        let writer = open_writer(&mock.build_client_with(options), first_sequence).await;
        mock.set_all_behaviors(&Behavior::WithholdReceipts);
        assert!(matches!(writer.append("first".into()).await, Err(AppendError::Unknown(_))));
        mock.set_all_behaviors(&Behavior::Honest);
        assert_eq!(writer.append("second".into()).await.unwrap().sequence, 1);
        assert_eq!(mock.lock_ledger().get_payloads(), ["first", "second"]);
    }
}

#[tokio::test]
async fn entry_that_never_leaves_is_rejected() {
    let mock = MockCluster::start().await;
    let options = ClientOptions { timeout: Duration::from_secs(1), ..Default::default() };
    let client = mock.build_client_with(options);
    let options = StreamOptions { max_queued_bytes: 10, ..StreamOptions::default() };
    let writer = client.open_stream(STREAM.stream_id, options).await.unwrap();
    // The runtime has one thread, so the writer has not opened its call yet.
    mock.set_all_behaviors(&Behavior::Recovering);

    let oversized = Bytes::from(vec![0; (64 << 10) + 1]);
    let payloads = [Bytes::new(), oversized, "queued".into(), "excess".into()];
    let results = join_all(writer.append_many(payloads)).await;
    let rejections: Vec<_> = results.into_iter().map(get_rejection).collect();
    use Rejection::{Empty, NotSent, QueueFull, TooLarge};
    assert!(matches!(rejections[..], [Empty, TooLarge { .. }, NotSent(_), QueueFull { .. }]));
}

#[tokio::test]
async fn append_when_ready_waits_for_space() {
    let (mock, payloads) = (MockCluster::start().await, build_payloads("entry", 50));
    let options = StreamOptions { max_queued_bytes: 200, ..StreamOptions::default() };
    let writer = mock.build_client().open_stream(STREAM.stream_id, options).await.unwrap();
    let mut pending = Vec::new();
    for payload in &payloads {
        pending.push(writer.append_when_ready(payload.clone()).await);
    }
    drop(writer);
    try_join_all(pending).await.unwrap();
    assert_eq!(mock.lock_ledger().get_payloads(), payloads);
}

#[tokio::test]
async fn callback_receives_each_tag_once_despite_duplicates() {
    let (mock, payloads) = (MockCluster::start().await, build_payloads("entry", 20));
    let (sender, mut receiver) = mpsc::unbounded_channel();
    let forward = move |completions: &[Completion]| sender.send(completions.to_vec()).unwrap();
    let options = StreamOptions {
        duplicate_fraction: 1.0,
        on_completion: Some(Arc::new(forward)),
        ..StreamOptions::default()
    };
    let writer = mock.build_client().open_stream(STREAM.stream_id, options).await.unwrap();
    for (tag, payload) in (0..).zip(&payloads) {
        writer.append_tagged(payload.clone(), tag).unwrap();
        let completion = receiver.recv().await.unwrap().remove(0);
        assert_eq!((completion.tag, completion.result.unwrap().position.0), (tag, tag));
    }
    let wait_for_duplicates = async {
        while (1..4).map(|index| mock.get_submission_count(index)).sum::<usize>() < payloads.len() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait_for_duplicates).await.unwrap();
    assert_eq!(mock.lock_ledger().get_payloads(), payloads);
}

/// Appends until `is_done` holds, for at most a minute.
async fn append_until(writer: &StreamWriter, is_done: impl Fn() -> bool) {
    let append = async {
        while !is_done() {
            writer.append("entry".into()).await.unwrap();
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), append).await.unwrap();
}

#[tokio::test]
async fn writer_leaves_a_slow_node_and_returns_when_it_recovers() {
    let mock = MockCluster::start().await;
    let writer = open_writer(&mock.build_client(), None).await;
    mock.set_behavior(0, Behavior::DelayReceipts(Duration::from_millis(60)));
    append_until(&writer, || (1..4).any(|index| mock.get_submission_count(index) > 5)).await;

    mock.set_behavior(0, Behavior::Honest);
    let count_at_departure = mock.get_submission_count(0);
    append_until(&writer, || mock.get_submission_count(0) > count_at_departure + 20).await;
}

#[tokio::test]
async fn stream_limit_needs_more_than_one_claim() {
    let mock = MockCluster::start().await;
    mock.set_behavior(0, Behavior::Corrupt);
    let client = mock.build_client();
    open_writer(&client, None).await;

    for stream_id in (1..5).map(StreamId) {
        mock.lock_ledger().commit_entries(StreamKey { stream_id, ..STREAM }, &["entry".into()]);
    }
    let result = client.open_stream(STREAM.stream_id, StreamOptions::default()).await;
    assert!(matches!(result, Err(Error::TooManyStreams { limit: 4 })));
}

#[tokio::test]
async fn every_append_ends_after_a_panic_in_the_writer() {
    let (mock, (sender, mut tags)) = (MockCluster::start().await, mpsc::unbounded_channel());
    let on_completion = Arc::new(move |completions: &[Completion]| {
        completions.iter().for_each(|completion| sender.send(completion.tag).unwrap());
        panic!("the callback fails");
    });
    let options = StreamOptions { on_completion: Some(on_completion), ..StreamOptions::default() };
    let writer = mock.build_client().open_stream(STREAM.stream_id, options).await.unwrap();
    let mut accepted_count = 0;
    while !tags.is_closed() {
        accepted_count += u64::from(writer.append_tagged("entry".into(), accepted_count).is_ok());
        tokio::task::yield_now().await;
    }
    assert!(std::iter::from_fn(|| tags.try_recv().ok()).eq(0..accepted_count));
    let result = writer.append_when_ready("later".into()).await.await;
    assert!(matches!(get_rejection(result), Rejection::NotSent(Error::Shutdown)));
}
