//! Every measured duration here is of Tokio's paused clock.

use nuvale_flow::Failure;
use nuvale_types::MemberId;
use nuvale_types::fixtures::{build_configuration, derive_member_key};
use parking_lot::Mutex;
use std::sync::Arc;

use super::*;
use crate::{ClientOptions, Cluster};

fn build_client() -> Client {
    build_client_with_timeout(ClientOptions::default().timeout)
}

fn build_client_with_timeout(timeout: Duration) -> Client {
    let cluster = Cluster::new(build_configuration(7, 1)).unwrap();
    Client::new(
        cluster,
        derive_member_key(MemberId(0)),
        ClientOptions { timeout, ..Default::default() },
    )
}

/// Has two nodes confirm an answer of node 0. Returns the nodes that were asked, and the duration.
async fn confirm_answer(
    client: &Client,
    dead_ids: &[u16],
    silent_ids: &[u16],
) -> (Vec<u16>, Duration) {
    let (asked_ids, started_at) = (&Mutex::new(BTreeSet::new()), tokio::time::Instant::now());
    let attempt = |node: Node| async move {
        asked_ids.lock().insert(node.id.0);
        if silent_ids.contains(&node.id.0) {
            std::future::pending::<()>().await;
        }
        (!dead_ids.contains(&node.id.0))
            .then_some(())
            .ok_or(NodeError::Connection("refused".into()))
    };
    let mut node_ids = Vec::new();
    let record_answer = |node_id, ()| {
        node_ids.push(node_id);
        node_ids.clone()
    };
    client
        .collect_confirmations(Some(NodeId(0)), AnswerLength::Long, 2, attempt, record_answer)
        .await
        .unwrap();
    (asked_ids.lock().iter().copied().collect(), started_at.elapsed())
}

#[tokio::test(start_paused = true)]
async fn a_dead_node_is_replaced_without_a_timeout() {
    let client = build_client();
    assert_eq!(confirm_answer(&client, &[2, 3], &[]).await, (vec![1, 2, 3, 4], Duration::ZERO));
    assert_eq!(confirm_answer(&client, &[2, 3], &[]).await, (vec![1, 4], Duration::ZERO));
}

/// A receipt's time stands unconfirmed while a probe lasts.
#[tokio::test(start_paused = true)]
async fn no_silent_nodes_delay_a_probe_that_two_others_answer() {
    for answering_ids in [&[1, 2][..], &[5, 6], &[0, 6]] {
        let attempt = |node: Node| async move {
            if !answering_ids.contains(&node.id.0) {
                std::future::pending::<()>().await;
            }
            Ok(())
        };
        let client = build_client();
        let probe = client.probe_all_voters(NodeId(0), attempt);
        let result = tokio::time::timeout(CONFIRMATION_TIMEOUT / 2, probe).await;
        assert_eq!(result.is_ok(), !answering_ids.contains(&0));
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_another_client_has_found_faulty_is_not_asked() {
    let client = build_client();
    client.cluster().health().record_failure(NodeId(1), Failure::Invalid, read_time());
    assert_eq!(confirm_answer(&client, &[], &[1]).await, (vec![2, 3], Duration::ZERO));
}

/// Node 6, which is asked last, fails its first `refusal_count` attempts with `Unavailable`. The others
/// are unreachable.
async fn find_timeout_cause(refusal_count: usize) -> Arc<NodeError> {
    let attempt_count = &Mutex::new(0);
    let attempt = |node: Node| async move {
        if node.id != NodeId(6) {
            return Err(NodeError::Connection("refused".into()));
        }
        *attempt_count.lock() += 1;
        let has_answer = *attempt_count.lock() > refusal_count;
        has_answer.then_some(()).ok_or(NodeError::Unavailable("the range is open".into()))
    };
    let client = build_client_with_timeout(Duration::from_secs(3));
    match client
        .collect_confirmations(Some(NodeId(0)), AnswerLength::Long, 2, attempt, |id, ()| vec![id])
        .await
    {
        Err(Error::Timeout { cause, .. }) => cause,
        result => panic!("expected a timeout, got {result:?}"),
    }
}

/// A request's timeout follows the real clock.
#[tokio::test]
async fn a_timeout_names_a_stated_cause_unless_that_node_has_answered_since() {
    let cause = find_timeout_cause(usize::MAX).await;
    assert!(matches!(*cause, NodeError::Unavailable(_)), "{cause}");
    let cause = find_timeout_cause(1).await;
    assert!(matches!(*cause, NodeError::Connection(_)), "{cause}");
}

#[tokio::test(start_paused = true)]
async fn a_silent_node_costs_one_timeout_and_keeps_no_connection() {
    let (client, listener) = (build_client(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let mut node = client.cluster().get_committee().find_node(NodeId(2)).unwrap().clone();
    node.client_address = listener.local_addr().unwrap().to_string();
    let channel = Arc::downgrade(&client.0.connections.get_read_channel(&node, &client.0.key, 3).0);
    assert_eq!(confirm_answer(&client, &[], &[2]).await, (vec![1, 2, 3], CONFIRMATION_TIMEOUT));
    assert_eq!(channel.strong_count(), 0);
    assert_eq!(confirm_answer(&client, &[], &[2]).await, (vec![1, 3], Duration::ZERO));
}

/// Runs 100 lookups. `get_latency_ms` receives a node's ID and the lookup's index. Node `lying_id` agrees with no other.
/// Returns the number of requests to each node.
async fn count_lookup_requests(
    get_latency_ms: impl Fn(usize, usize) -> u64,
    lying_id: Option<NodeId>,
) -> [usize; 7] {
    let (client, request_counts) = (build_client(), Mutex::new([0; 7]));
    for lookup_index in 0..100 {
        let attempt = |node: Node| {
            request_counts.lock()[usize::from(node.id.0)] += 1;
            let latency = Duration::from_millis(get_latency_ms(node.id.0.into(), lookup_index));
            async move {
                tokio::time::sleep(latency).await;
                Ok(())
            }
        };
        let mut node_ids = Vec::new();
        let record_answer = |node_id, ()| {
            node_ids.extend(Some(node_id).filter(|id| Some(*id) != lying_id));
            node_ids.clone()
        };
        client.collect_lookup_answers(3, attempt, record_answer).await.unwrap();
    }
    request_counts.into_inner()
}

#[tokio::test(start_paused = true)]
async fn lookups_leave_nodes_that_answer_just_before_the_timeout() {
    let counts = count_lookup_requests(|id, _| [240, 1, 200, 1, 1, 1, 1][id], None).await;
    assert_eq!(counts, [1, 100, 1, 99, 99, 0, 0]);
}

#[tokio::test(start_paused = true)]
async fn lookups_keep_their_nodes_despite_short_stalls_and_a_slow_link() {
    let get_latency_ms = |id, index| 150 + id as u64 + 80 * u64::from(index % 30 == 10 * id);
    assert_eq!(count_lookup_requests(get_latency_ms, None).await, [100, 100, 100, 0, 0, 0, 0]);
}

#[tokio::test(start_paused = true)]
async fn lookups_prefer_far_nodes_to_silent_and_lying_ones() {
    let get_latency_ms = |id, _| [1, 1, 5000, 80, 80, 160, 160][id];
    let counts = count_lookup_requests(get_latency_ms, Some(NodeId(1))).await;
    assert_eq!(counts[..3], [100, 1, 1]);
    assert!(counts[5] + counts[6] < 10, "{counts:?}");
}
