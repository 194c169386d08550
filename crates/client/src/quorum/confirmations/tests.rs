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
    client.collect_confirmations(Some(NodeId(0)), 2, attempt, record_answer).await.unwrap();
    (asked_ids.lock().iter().copied().collect(), started_at.elapsed())
}

#[tokio::test(start_paused = true)]
async fn a_dead_node_is_replaced_without_a_timeout() {
    let client = build_client();
    assert_eq!(confirm_answer(&client, &[2, 3], &[]).await, (vec![1, 2, 3, 4], Duration::ZERO));
    assert_eq!(confirm_answer(&client, &[2, 3], &[]).await, (vec![1, 4], Duration::ZERO));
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
    match client.collect_confirmations(Some(NodeId(0)), 2, attempt, |id, ()| vec![id]).await {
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
