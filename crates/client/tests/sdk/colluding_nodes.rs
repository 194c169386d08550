//! Inboxes, lookups, statements and idempotency keys, while two of seven nodes give the same false answer.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use futures::future::join_all;
use nuvale_client::{
    Client, ClientOptions, Envelope, MemberId, NodeId, Position, SelectionReader, TimeRange,
};
use nuvale_types::fixtures::build_configuration;
use parking_lot::Mutex;

use crate::mock::{Behavior, MockCluster, STREAM};

/// A client that prefers node 0 reads from it, and asks nodes 1 and 2 first for a confirmation.
const FAULTY_PAIRS: [[usize; 2]; 3] = [[0, 1], [0, 2], [1, 2]];
const PAYMENT_COUNT: u64 = 12;

async fn start_seven_nodes() -> MockCluster {
    MockCluster::start_from(build_configuration(7, 2)).await
}

fn build_client(mock: &MockCluster, node_index: u16) -> Client {
    let preferred_node = Some(NodeId(node_index));
    mock.build_client_with(ClientOptions { preferred_node, ..Default::default() })
}

/// Member 0 receives the entries at even positions, which have the reference "0".
async fn commit_payments(mock: &MockCluster, count: u64) {
    for _ in 0..count {
        let recipient_id = MemberId(mock.lock_ledger().get_size() as u32 % 2);
        let reference = Some(recipient_id.to_string());
        let envelope = Envelope { recipients: vec![recipient_id], reference, ..Default::default() };
        let stored = mock.build_client().encode_entry(&envelope, "payment".into()).await.unwrap();
        mock.lock_ledger().commit_entries(STREAM, &[stored]);
    }
}

fn serve_present_ledger(mock: &MockCluster) -> Behavior {
    Behavior::Serve(Arc::new(Mutex::new(mock.lock_ledger().clone())))
}

async fn read_positions(mut reader: SelectionReader, max_count: usize) -> Vec<u64> {
    let mut positions = Vec::new();
    while positions.len() < max_count
        && let page @ [_, ..] = &reader.next_page(4).await.unwrap()[..]
    {
        positions.extend(page.iter().map(|receipt| receipt.position.0));
    }
    positions
}

async fn read_statement_positions(client: &Client) -> Vec<u64> {
    let until = UNIX_EPOCH + Duration::from_millis(1);
    let mut reader = client.read_statement(MemberId(0), None, until).await.unwrap();
    let mut positions = Vec::new();
    while let page @ [_, ..] = &reader.next_page(4).await.unwrap()[..] {
        positions.extend(page.iter().map(|receipt| receipt.position.0));
    }
    let statement = reader.statement();
    assert_eq!(statement.sent_count + statement.received_count, positions.len() as u64);
    positions
}

#[tokio::test(flavor = "multi_thread")]
async fn two_nodes_cannot_omit_or_substitute_an_entry() {
    let received = Vec::from_iter((0..PAYMENT_COUNT).step_by(2));
    let sent_and_received = [Vec::from_iter(0..PAYMENT_COUNT), received.clone()].concat();
    let check_read = async |faulty_pair: [usize; 2], behavior_index: usize, read_index| {
        let mock = start_seven_nodes().await;
        commit_payments(&mock, PAYMENT_COUNT - 2).await;
        let outdated = serve_present_ledger(&mock);
        commit_payments(&mock, 2).await;
        let inverted = [vec![0], vec![10], received.clone(), vec![6, 7], vec![1, 3]];
        let mut behaviors = inverted.map(Behavior::InvertSelection).to_vec();
        behaviors.extend([outdated, Behavior::Corrupt]);
        for node_index in faulty_pair {
            mock.set_behavior(node_index, behaviors[behavior_index].clone());
        }
        let (client, start, times) = (build_client(&mock, 0), Position(0), TimeRange::default());
        let positions = match read_index {
            0 => read_positions(client.read_inbox(MemberId(0), start, times), usize::MAX).await,
            1 => read_positions(client.find_by_reference("0", times), usize::MAX).await,
            2 => {
                read_positions(
                    client.follow_inbox(MemberId(0), start, TimeRange::default()),
                    received.len(),
                )
                .await
            }
            _ => read_statement_positions(&client).await,
        };
        let expected = if read_index < 3 { &received } else { &sent_and_received };
        assert_eq!(
            &positions, expected,
            "read {read_index} with behavior {behavior_index} on nodes {faulty_pair:?}"
        );
    };
    for faulty_pair in FAULTY_PAIRS {
        for behavior_index in 0..7 {
            join_all((0..4).map(|index| check_read(faulty_pair, behavior_index, index))).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn two_nodes_cannot_make_a_key_commit_twice() {
    const KEY_COUNT: usize = 10;
    let check_keys = async |faulty_pair: [usize; 2], behavior_index: usize| {
        let mock = start_seven_nodes().await;
        let behaviors = [Behavior::HideKeys, Behavior::OutdateKeys, Behavior::CrashAfterCommit];
        for node_index in faulty_pair {
            mock.set_behavior(node_index, behaviors[behavior_index].clone());
        }
        // Each key has a new client, which has not yet found a fault in any node.
        let append_keys = async |node_index: u16, step: usize| {
            let mut positions = [Position(0); KEY_COUNT];
            for key in (0..KEY_COUNT).map(|index| index * step % KEY_COUNT) {
                let writer = build_client(&mock, node_index).open_keyed_writer().await.unwrap();
                let envelope =
                    Envelope { idempotency_key: Some(key.to_string()), ..Default::default() };
                positions[key] = writer.append(&envelope, b"payment").await.unwrap().entry.position;
            }
            positions
        };
        let positions = tokio::join!(append_keys(0, 1), append_keys(1, 1), append_keys(2, 7));
        assert_eq!(
            (positions.1, positions.2, mock.lock_ledger().get_size()),
            (positions.0, positions.0, KEY_COUNT as u64),
            "behavior {behavior_index} on nodes {faulty_pair:?}"
        );
    };
    for faulty_pair in FAULTY_PAIRS {
        join_all((0..3).map(|behavior_index| check_keys(faulty_pair, behavior_index))).await;
    }
}
