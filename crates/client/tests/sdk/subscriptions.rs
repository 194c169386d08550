//! Following an inbox whose pages the nodes push, also with two lying nodes of seven.

use std::sync::Arc;
use std::time::Duration;

use nuvale_client::{Envelope, MemberId, Position, SelectionReader, TimeRange};
use nuvale_types::fixtures::build_configuration;
use parking_lot::Mutex;

use crate::mock::{Behavior, MockCluster, STREAM};

/// Member 0 receives the entries at even positions.
async fn commit_payments(mock: &MockCluster, count: u64) {
    for _ in 0..count {
        let recipient_id = MemberId(mock.lock_ledger().get_size() as u32 % 2);
        let envelope = Envelope { recipients: vec![recipient_id], ..Envelope::default() };
        let stored = mock.build_client().encode_entry(&envelope, "payment".into()).await.unwrap();
        mock.lock_ledger().commit_entries(STREAM, &[stored]);
    }
}

/// Reads the entry at position 0, which starts a subscription on nodes 0, 1 and 2.
async fn start_follower() -> (MockCluster, SelectionReader) {
    start_follower_among(7).await
}

async fn start_follower_among(node_count: u16) -> (MockCluster, SelectionReader) {
    let mock = MockCluster::start_from(build_configuration(node_count, 2)).await;
    mock.enable_framed_reads();
    commit_payments(&mock, 2).await;
    let mut reader =
        mock.build_client().follow_inbox(MemberId(0), Position(0), TimeRange::default());
    assert_eq!(reader.next_page(9).await.unwrap().len(), 1);
    (mock, reader)
}

async fn assert_next_positions(reader: &mut SelectionReader, positions: std::ops::Range<u64>) {
    let (expected, mut actual) = (Vec::from_iter(positions.step_by(2)), Vec::new());
    while actual.last() < expected.last() {
        let page = reader.next_page(3).await.unwrap();
        assert!((1..=3).contains(&page.len()));
        actual.extend(page.iter().map(|receipt| receipt.position.0));
    }
    assert_eq!(actual, expected);
}

#[tokio::test]
async fn a_follower_sends_no_request_for_later_pages_and_may_pause_or_cancel() {
    let (mock, mut reader) = start_follower().await;
    let request_count = mock.count_selection_requests();
    for start in [2, 22] {
        tokio::time::timeout(Duration::from_millis(20), reader.next_page(3)).await.unwrap_err();
        for _ in 0..10 {
            commit_payments(&mock, 2).await;
            tokio::time::sleep(Duration::from_millis(40)).await;
        }
        assert_next_positions(&mut reader, start..start + 20).await;
    }
    assert_eq!(mock.count_selection_requests(), request_count);
}

#[tokio::test]
async fn two_nodes_cannot_omit_substitute_or_withhold_a_pushed_entry() {
    let lies = [vec![2], vec![8], vec![20], vec![8, 9], vec![5]];
    let behaviors = (lies.into_iter())
        .flat_map(|it| [Behavior::InvertPushes(it.clone()), Behavior::InvertSelection(it)])
        .chain([Behavior::WithholdPushes]);
    for behavior in behaviors {
        for faulty_indexes in [[0, 1], [0, 2], [1, 2]] {
            let (mock, mut reader) = start_follower().await;
            faulty_indexes.into_iter().for_each(|it| mock.set_behavior(it, behavior.clone()));
            commit_payments(&mock, 20).await;
            assert_next_positions(&mut reader, 2..22).await;
        }
    }
}

#[tokio::test]
async fn a_follower_continues_after_a_change_of_the_configuration() {
    let (mock, mut reader) = start_follower().await;
    commit_payments(&mock, 3).await;
    assert_next_positions(&mut reader, 2..5).await;
    let request_count = mock.count_selection_requests();
    mock.lock_ledger().change_configuration(mock.genesis.clone());
    commit_payments(&mock, 6).await;
    assert_next_positions(&mut reader, 6..12).await;
    // The witnesses were those of the previous epoch.
    assert!(mock.count_selection_requests() > request_count);
}

#[tokio::test]
async fn the_third_follower_of_one_client_sends_requests() {
    let (mock, _) = start_follower().await;
    let client = mock.build_client();
    let mut readers =
        [(); 3].map(|()| client.follow_inbox(MemberId(0), Position(0), TimeRange::default()));
    for reader in &mut readers {
        assert_next_positions(reader, 0..2).await;
    }
    commit_payments(&mock, 2).await;
    let mut has_sent_requests = Vec::new();
    for reader in &mut readers {
        let request_count = mock.count_selection_requests();
        assert_next_positions(reader, 2..4).await;
        has_sent_requests.push(mock.count_selection_requests() > request_count);
    }
    assert_eq!(has_sent_requests, [false, false, true]);
}

#[tokio::test]
async fn a_witness_that_sends_an_ordinary_page_confirms_no_omission() {
    let (mock, mut reader) = start_follower().await;
    mock.set_all_behaviors(&Behavior::IgnorePositionRequests);
    mock.set_behavior(0, Behavior::InvertPushes(vec![2]));
    commit_payments(&mock, 20).await;
    assert_next_positions(&mut reader, 2..22).await;
}

#[tokio::test]
async fn an_oversized_list_of_positions_ends_the_subscription() {
    let (mock, mut reader) = start_follower().await;
    let request_count = mock.count_selection_requests();
    mock.set_behavior(1, Behavior::PadPositions);
    commit_payments(&mock, 2).await;
    assert_next_positions(&mut reader, 2..4).await;
    assert!(mock.count_selection_requests() > request_count);
}

/// Three sites of three nodes. The first keeps sending empty pages of its old ledger.
#[tokio::test]
async fn a_follower_leaves_a_site_that_is_cut_off() {
    let (mock, mut reader) = start_follower_among(9).await;
    let old_ledger = Arc::new(Mutex::new(mock.lock_ledger().clone()));
    (0..3).for_each(|index| mock.set_behavior(index, Behavior::Serve(old_ledger.clone())));
    commit_payments(&mock, 2).await;
    let next_page = assert_next_positions(&mut reader, 2..4);
    tokio::time::timeout(Duration::from_secs(60), next_page).await.unwrap();
}
