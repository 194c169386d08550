//! I4: a joining node gets the key window that a quorum attests.

use nuvale_execution::fixtures::ChainBuilder;
use nuvale_execution::{
    CommittedState, JoinSnapshot, KeyGeneration, KeyRecord, KeyWindow, Recovered, Replay,
};
use nuvale_types::envelope::KeyDigest;
use nuvale_types::fixtures::build_keyed_committee;
use nuvale_types::{MemberId, NodeId, Position};

use super::*;
use crate::Timestamp;

/// A generation ends with the block that completes it, which has fewer further keys than this.
const MAX_GENERATION_KEYS: u64 = (1 << 20) + 340_000;

fn recover_state(state: CommittedState) -> Recovered {
    Replay::new(state).finish()
}

/// A node with one committed block, whose window is `window`.
fn build_recorder(window: Option<KeyWindow>) -> SnapshotRecorder {
    let mut chain = ChainBuilder::new(build_keyed_committee(4, 3, 1 << 20));
    let recent_blocks = vec![chain.commit_keyed_block(2).blocks[0].full_block.block.clone()];
    let recovered = recover_state(chain.state.with_key_window(window));
    SnapshotRecorder::new(&Recovered { recent_blocks, ..recovered }, 4)
}

fn build_window(keys_per_generation: u64) -> KeyWindow {
    let generations = [0, keys_per_generation].map(|start| {
        let mut generation = KeyGeneration::new(start);
        for position in start..start + keys_per_generation {
            let digest = KeyDigest(u128::from(position).to_le_bytes());
            generation.push(KeyRecord { digest, position: Position(position) });
        }
        generation
    });
    KeyWindow::from_parts(generations, vec![(MemberId(0), Position(1))]).unwrap()
}

/// Node 3 joins from the others, which attest the snapshot of `recorder` and send `forged` if that is set.
fn run_joiner(
    mut recorder: SnapshotRecorder,
    forged: Option<JoinSnapshot>,
) -> Option<JoinSnapshot> {
    let recovered = recover_state(CommittedState::new(build_keyed_committee(4, 3, 1 << 20)));
    let epochs = recovered.state.epochs().clone();
    let mut joiner = Joiner::new(NodeId(3), epochs, &recovered, None, Timestamp::ZERO);
    let mut provider = SnapshotProvider::default();
    for now in (0..3000).map(|index| Timestamp::from_millis(10 * index)) {
        for (peer, request) in joiner.poll_requests(now, 1) {
            let mut reply = provider.handle_request(now, NodeId(3), request, || &mut recorder);
            if let (Some(forged), SnapshotReply::Page { page, .. }) = (&forged, &mut reply) {
                *page = Page::from_items(page.request, [forged.encode()]);
            }
            if let Ok(Some(snapshot)) = joiner.handle_reply(now, peer, reply) {
                return Some(snapshot);
            }
        }
    }
    None
}

#[test]
fn a_node_joins_with_the_largest_window() {
    let window = build_window(MAX_GENERATION_KEYS);
    let snapshot = run_joiner(build_recorder(Some(window.clone())), None).unwrap();
    assert_eq!(snapshot.state().key_window(), Some(&window));
}

#[test]
fn a_node_refuses_a_snapshot_with_another_window_or_none() {
    for window in [Some(build_window(2)), Some(KeyWindow::default()), None] {
        let forged = build_recorder(window).take_snapshots().pop();
        assert!(forged.is_some());
        assert!(run_joiner(build_recorder(Some(build_window(3))), forged).is_none());
    }
}

#[test]
fn a_node_without_a_window_attests_no_snapshot() {
    assert!(run_joiner(build_recorder(None), None).is_none());
}

#[test]
fn the_id_of_a_part_of_the_history_omits_the_window() {
    let [complete, resumed] = [Some(build_window(3)), None].map(build_recorder);
    assert_eq!(complete.state().compute_history_id(), resumed.state().compute_history_id());
}
