//! Callers that wait for space in a writer's queue, and changes of the limit for an entry.

use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use futures::{FutureExt, poll};
use nuvale_api::proto::RefusalReason;
use nuvale_client::{AppendError, ClientOptions, NodeId, Rejection, StreamOptions, StreamWriter};
use tokio::time::timeout;

use crate::mock::{Behavior, MockCluster, STREAM, build_payloads};

/// Only a failing test waits this long.
const TEST_TIMEOUT: Duration = Duration::from_secs(60);
const SHORT_TIMEOUT: Duration = Duration::from_secs(2);

/// One entry fills its queue.
async fn open_writer(
    mock: &MockCluster,
    first_sequence: Option<u64>,
    timeout: Duration,
) -> StreamWriter {
    let client = mock.build_client_with(ClientOptions { timeout, ..Default::default() });
    let options = StreamOptions { first_sequence, max_queued_bytes: 1, ..Default::default() };
    client.open_stream(STREAM.stream_id, options).await.unwrap()
}

#[tokio::test]
async fn a_new_call_does_not_overtake_one_that_waits_for_space() {
    let mock = MockCluster::start().await;
    let writer = open_writer(&mock, None, TEST_TIMEOUT).await;
    let first = writer.append_when_ready("first".into()).await;
    let mut second = Box::pin(writer.append_when_ready("second".into()));
    assert!(poll!(&mut second).is_pending());
    first.await.unwrap();
    let (third, second) = futures::join!(writer.append_when_ready("third".into()), second);
    try_join_all([second, third]).await.unwrap();
    assert_eq!(mock.lock_ledger().get_payloads(), ["first", "second", "third"]);
}

#[tokio::test]
async fn unknown_entries_do_not_fill_the_queue() {
    let mock = MockCluster::start().await;
    let writer = open_writer(&mock, Some(0), SHORT_TIMEOUT).await;
    mock.set_all_behaviors(&Behavior::Refuse(RefusalReason::Retry));
    assert!(matches!(writer.append("first".into()).await, Err(AppendError::Unknown(_))));
    mock.set_all_behaviors(&Behavior::Honest);
    let pending = timeout(TEST_TIMEOUT, writer.append_when_ready("second".into())).await.unwrap();
    assert_eq!(pending.await.unwrap().sequence, 1);
}

#[tokio::test]
async fn waiting_calls_do_not_take_one_timeout_each_during_an_outage() {
    let mock = MockCluster::start().await;
    let writer = open_writer(&mock, None, SHORT_TIMEOUT).await;
    mock.set_all_behaviors(&Behavior::Recovering);
    let append = async |payload| writer.append_when_ready(payload).await.await;
    let calls = join_all(build_payloads("entry", 100).into_iter().map(append));
    assert!(timeout(TEST_TIMEOUT, calls).await.unwrap().iter().all(Result::is_err));
}

#[tokio::test]
async fn an_idle_writer_applies_a_changed_entry_limit() {
    let (mock, payload) = (MockCluster::start().await, Bytes::from(vec![0; 100_000]));
    let writer = open_writer(&mock, None, TEST_TIMEOUT).await;
    let set_limit = |max_entry_bytes| {
        let mut configuration = mock.genesis.clone();
        configuration.limits.max_entry_bytes = max_entry_bytes;
        mock.lock_ledger().change_configuration(configuration);
    };
    set_limit(100_000);
    writer.append_when_ready(payload.clone()).await.await.unwrap();
    set_limit(99_999);
    mock.build_client().refresh_epochs().await.unwrap();
    let result = writer.append(payload).await;
    assert!(matches!(result, Err(AppendError::Rejected(Rejection::TooLarge { .. }))));
}

#[tokio::test]
async fn a_chain_appends_nothing_after_an_entry_that_timed_out() {
    for behavior in [Behavior::Recovering, Behavior::Refuse(RefusalReason::Retry)] {
        let mock = MockCluster::start().await;
        let writer = open_writer(&mock, None, SHORT_TIMEOUT).await;
        mock.set_all_behaviors(&behavior);
        let mut chain = writer.start_chain();
        chain.append_when_ready("first".into()).await.await.unwrap_err();
        // Its outcome is unknown, so a copy that is still in transit must be refused too.
        let count_submissions = || (0..4).map(|index| mock.get_submission_count(index)).sum();
        let mut submission_count = 0;
        while std::mem::replace::<usize>(&mut submission_count, count_submissions())
            < submission_count
        {
            tokio::time::sleep(SHORT_TIMEOUT / 4).await;
        }
        mock.set_all_behaviors(&Behavior::Honest);
        let result = chain.append_when_ready("second".into()).await.await;
        assert!(matches!(result, Err(AppendError::Rejected(Rejection::NotSent(_)))), "{result:?}");
        drop(chain);
        writer.start_chain().append_when_ready("other".into()).await.await.unwrap();
        assert_eq!(mock.lock_ledger().get_payloads(), ["other"]);
    }
}

#[tokio::test]
async fn an_immediate_call_does_not_overtake_one_that_waits_for_space() {
    let mock = MockCluster::start().await;
    let client =
        mock.build_client_with(ClientOptions { timeout: TEST_TIMEOUT, ..Default::default() });
    let writer = client.open_stream(STREAM.stream_id, StreamOptions::default()).await.unwrap();
    let calls = join_all((0..20).map(|_| writer.append_when_ready(vec![0; 60_000].into())));
    let (_, last) = futures::join!(calls, async { writer.append("last".into()).await });
    assert_eq!(last.unwrap().sequence, 20);
}

#[tokio::test]
async fn a_later_call_that_times_out_does_not_fail_an_earlier_chain() {
    let mock = MockCluster::start().await;
    let writer = open_writer(&mock, Some(0), SHORT_TIMEOUT).await;
    let mut chain = writer.start_chain();
    writer.start_chain().append_within_timeout("second".into()).await.unwrap_err();
    chain.append_when_ready("first".into()).await.await.unwrap();
    drop(chain);
    let result = writer.append_when_ready("third".into()).await.await;
    assert!(matches!(result, Err(AppendError::Rejected(Rejection::EarlierEntryRejected))));
}

#[tokio::test]
async fn a_waiting_call_does_not_time_out_while_it_is_not_polled() {
    let mock = MockCluster::start().await;
    let writer = open_writer(&mock, None, SHORT_TIMEOUT).await;
    let append = async |payload| writer.append_when_ready(payload).await.await;
    let mut calls = Box::pin(try_join_all(build_payloads("entry", 4).into_iter().map(append)));
    assert!(poll!(&mut calls).is_pending());
    tokio::time::sleep(SHORT_TIMEOUT * 3 / 2).await;
    calls.await.unwrap();
}

#[tokio::test]
async fn a_repeat_that_times_out_is_not_rejected() {
    let mock = MockCluster::start().await;
    let payloads = build_payloads("entry", 3);
    mock.lock_ledger().commit_entries(STREAM, &payloads);
    let writer = open_writer(&mock, Some(1), SHORT_TIMEOUT).await;
    mock.set_all_behaviors(&Behavior::Recovering);
    for payload in &payloads[1..] {
        let result = writer.append_when_ready(payload.clone()).await.await;
        assert!(matches!(result, Err(AppendError::Unknown(_))), "{result:?}");
    }
}

#[tokio::test]
async fn commits_do_not_extend_the_timeout_of_a_waiting_call() {
    let mock = MockCluster::start().await;
    let writer = open_writer(&mock, None, SHORT_TIMEOUT).await;
    // At most 20 entries commit per timeout.
    mock.set_all_behaviors(&Behavior::DelayReceipts(SHORT_TIMEOUT / 20));
    let append = async |payload| writer.append_when_ready(payload).await.await;
    let last = join_all(build_payloads("entry", 200).into_iter().map(append)).await.pop().unwrap();
    assert!(matches!(last, Err(AppendError::Rejected(Rejection::NotSent(_)))), "{last:?}");
}

#[tokio::test]
async fn an_append_behind_a_chain_keeps_its_own_deadline() {
    let mock = MockCluster::start().await;
    let options = ClientOptions { timeout: 4 * SHORT_TIMEOUT, ..Default::default() };
    let client = mock.build_client_with(options);
    let writer = client.open_stream(STREAM.stream_id, StreamOptions::default()).await.unwrap();
    mock.set_all_behaviors(&Behavior::Refuse(RefusalReason::Retry));
    let mut chain = writer.start_chain();
    let second = writer.append("second".into());
    tokio::time::sleep(3 * SHORT_TIMEOUT).await;
    let mut first = chain.append_when_ready("first".into()).await;
    drop(chain);
    second.await.unwrap_err();
    assert!(poll!(&mut first).is_pending());
}

#[tokio::test]
async fn commits_do_not_extend_the_timeout_of_a_waiting_chain() {
    let mock = MockCluster::start().await;
    let writer = open_writer(&mock, None, SHORT_TIMEOUT).await;
    // At most 20 entries commit per timeout. A slow machine only makes the last call fail sooner.
    mock.set_all_behaviors(&Behavior::DelayReceipts(SHORT_TIMEOUT / 20));
    let append = async |payload| writer.start_chain().append_when_ready(payload).await.await;
    let last = join_all(build_payloads("entry", 200).into_iter().map(append)).await.pop().unwrap();
    assert!(matches!(last, Err(AppendError::Rejected(Rejection::NotSent(_)))), "{last:?}");
}

#[tokio::test]
async fn a_cancelled_call_does_not_shift_later_sequence_numbers() {
    let mock = MockCluster::start().await;
    let writer = open_writer(&mock, Some(0), TEST_TIMEOUT).await;
    let chain = writer.start_chain();
    let mut cancelled = Box::pin(writer.append_when_ready("first".into()));
    assert!(poll!(&mut cancelled).is_pending());
    let second = writer.append("second".into());
    drop((cancelled, chain));
    assert!(matches!(second.await, Err(AppendError::Rejected(Rejection::EarlierEntryRejected))));
}

#[tokio::test]
async fn a_cancelled_call_of_a_chain_does_not_shift_later_sequence_numbers() {
    let mut shifted_cases = Vec::new();
    for (is_last_entry, is_polled) in [(false, false), (false, true), (true, false), (true, true)] {
        let mock = MockCluster::start().await;
        let writer = open_writer(&mock, Some(0), TEST_TIMEOUT).await;
        let (earlier_chain, mut chain) = (writer.start_chain(), writer.start_chain());
        let second = writer.append("second".into());
        if is_last_entry {
            cancel_call(chain.append_within_timeout("first".into()), is_polled);
        } else {
            cancel_call(chain.append_when_ready("first".into()), is_polled);
            drop(chain);
        }
        drop(earlier_chain);
        if !matches!(second.await, Err(AppendError::Rejected(Rejection::EarlierEntryRejected))) {
            shifted_cases.push((is_last_entry, is_polled));
        }
    }
    assert_eq!(shifted_cases, []);
}

#[tokio::test]
async fn a_chain_can_repeat_a_cancelled_call_ahead_of_later_calls() {
    let mock = MockCluster::start().await;
    let writer = open_writer(&mock, Some(0), TEST_TIMEOUT).await;
    let (earlier_chain, mut chain) = (writer.start_chain(), writer.start_chain());
    let second = writer.append("second".into());
    cancel_call(chain.append_when_ready("first".into()), true);
    drop(earlier_chain);
    let first = chain.append_when_ready("first".into()).await;
    drop(chain);
    try_join_all([first, second]).await.unwrap();
    assert_eq!(mock.lock_ledger().get_payloads(), ["first", "second"]);
}

fn cancel_call(call: impl Future, is_polled: bool) {
    assert!(!is_polled || call.now_or_never().is_none());
}

#[tokio::test]
async fn an_outdated_node_cannot_confirm_the_entry_limit() {
    let mock = MockCluster::start().await;
    let outdated_ledger = mock.lock_ledger().clone();
    let mut configuration = mock.genesis.clone();
    configuration.limits.max_entry_bytes = 2000;
    mock.lock_ledger().change_configuration(configuration);
    mock.set_all_behaviors(&Behavior::Recovering);
    mock.set_behavior(0, Behavior::Serve(std::sync::Arc::new(outdated_ledger.into())));
    let client =
        mock.build_client_with(ClientOptions { timeout: TEST_TIMEOUT, ..Default::default() });
    let mut confirmation = Box::pin(client.confirm_entry_limit(STREAM, 1));
    timeout(SHORT_TIMEOUT, &mut confirmation).await.unwrap_err();
    mock.set_all_behaviors(&Behavior::Honest);
    confirmation.await.unwrap();
    assert_eq!(client.cluster().get_max_entry_bytes(), 2000);
}

#[tokio::test]
async fn a_submission_above_a_lowered_limit_is_queried_and_not_resent() {
    for is_committed in [false, true] {
        let mock = MockCluster::start().await;
        let timeout = if is_committed { TEST_TIMEOUT } else { SHORT_TIMEOUT * 3 };
        let writer = open_writer(&mock, None, timeout).await;
        let refusal = Behavior::Refuse(RefusalReason::Retry);
        mock.set_all_behaviors(if is_committed { &Behavior::WithholdReceipts } else { &refusal });
        let count_submissions =
            || (0..4).map(|index| mock.get_submission_count(index)).sum::<usize>();
        let pending = writer.append(vec![0; 3000].into());
        while count_submissions() == 0 {
            tokio::task::yield_now().await;
        }
        mock.set_all_behaviors(&refusal);
        let mut configuration = mock.genesis.clone();
        configuration.limits.max_entry_bytes = 2000;
        mock.lock_ledger().change_configuration(configuration);
        mock.build_client().refresh_epochs().await.unwrap();
        let initial_count = count_submissions();
        match pending.await {
            Ok(_) => assert!(is_committed),
            Err(error) => {
                assert!(!is_committed && matches!(error, AppendError::Unknown(_)), "{error:?}")
            }
        }
        // Each node may have had a copy in transit.
        assert!(count_submissions() <= initial_count + 4);
    }
}

#[tokio::test]
async fn ready_nodes_confirm_the_entry_limit_to_a_client_that_reaches_no_quorum() {
    let mock = MockCluster::start().await;
    mock.close_genesis_listeners(2..4).await;
    mock.set_all_behaviors(&Behavior::CommitOnRequest);
    mock.build_client().confirm_entry_limit(STREAM, 1).await.unwrap();
}

/// A bulk input is checked against the confirmed epoch, and would commit in part.
#[tokio::test]
async fn a_lagging_pinned_node_confirms_no_outdated_entry_limit() {
    for reaches_quorum in [true, false] {
        let mock = MockCluster::start().await;
        let outdated_ledger = std::sync::Arc::new(mock.lock_ledger().clone().into());
        let mut configuration = mock.genesis.clone();
        configuration.limits.max_entry_bytes = 1000;
        mock.lock_ledger().change_configuration(configuration);
        mock.set_behavior(0, Behavior::ServeWithoutCommits(outdated_ledger));
        if !reaches_quorum {
            mock.close_genesis_listeners(1..4).await;
        }
        let timeout = if reaches_quorum { TEST_TIMEOUT } else { SHORT_TIMEOUT };
        let options = ClientOptions { pinned_node: Some(NodeId(0)), timeout, ..Default::default() };
        let client = mock.build_client_with(options);
        assert_eq!(client.confirm_epochs().await.is_ok(), reaches_quorum);
        assert_eq!(client.cluster().get_max_entry_bytes() == 1000, reaches_quorum);
    }
}

#[tokio::test]
async fn a_pinned_node_that_commits_confirms_the_entry_limit_alone() {
    let mock = MockCluster::start().await;
    mock.close_genesis_listeners(1..4).await;
    mock.set_behavior(0, Behavior::CommitOnRequest);
    let options = ClientOptions { pinned_node: Some(NodeId(0)), ..Default::default() };
    mock.build_client_with(options).confirm_epochs().await.unwrap();
}
