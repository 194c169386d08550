use std::time::Duration;

use nuvale_enclave::{Counter, LastVote};
use nuvale_execution::fixtures::{ChainBuilder, add_false_stream_head};
use nuvale_execution::{Commit, CommittedState, JoinSnapshot, Recovered, Replay};
use nuvale_types::fixtures::{build_committee, sign_configuration_record};
use nuvale_types::{ControlRecord, MemberId, NodeId, Signature, StreamId, StreamKey};

use super::*;
use crate::Timestamp;

const STEP: Duration = Duration::from_millis(100);
const STANDBY_ID: NodeId = NodeId(7);

/// Seven voters. Epoch 1 starts after 11 commits.
struct TestLedger {
    builder: ChainBuilder,
    commits: Vec<Commit>,
}

fn recover_empty() -> Recovered {
    Replay::new(CommittedState::new(build_committee(7, 1))).finish()
}

impl TestLedger {
    fn new(block_count: u32) -> Self {
        let mut ledger =
            Self { builder: ChainBuilder::new(build_committee(7, 1)), commits: vec![] };
        ledger.add_blocks(10);
        let committee = ledger.builder.state.committee();
        let record = sign_configuration_record(committee, committee.configuration().clone());
        let batch =
            ledger.builder.build_batch(vec![], vec![ControlRecord::Configuration(record.into())]);
        ledger.commits.push(ledger.builder.commit_batches(vec![batch]));
        ledger.add_blocks(block_count);
        ledger
    }

    fn add_blocks(&mut self, block_count: u32) {
        for index in 0..block_count {
            let stream = StreamKey { member_id: MemberId(0), stream_id: StreamId(index % 3) };
            self.commits.push(self.builder.commit_entries(stream, &["entry"]));
        }
    }

    fn build_recorder(&self, commit_count: usize) -> SnapshotRecorder {
        let mut recorder = SnapshotRecorder::new(&recover_empty(), 4);
        self.commits[..commit_count].iter().for_each(|commit| recorder.apply_commit(commit));
        recorder
    }

    fn capture_snapshot(&self) -> JoinSnapshot {
        self.build_recorder(self.commits.len()).take_snapshots().pop().unwrap()
    }

    fn read_page(&self, request: JoinRequest) -> HistoryPage {
        let JoinRequest::History { epoch, from_height } = request else { unreachable!() };
        let commits = || self.commits.iter().filter(|it| it.certificate.header.epoch == epoch);
        let blocks = commits().skip(from_height.0 as usize - 1).take(4).map(|commit| {
            let block = &commit.blocks[0].full_block;
            (block.block.clone(), block.batches.iter().map(|it| it.encoded().to_vec()).collect())
        });
        let last = commits().next_back().map(|commit| commit.certificate.as_shared().clone());
        HistoryPage {
            epoch,
            from_height,
            blocks: blocks.collect(),
            certificates: Vec::from_iter(last),
        }
    }
}

fn forge_snapshot(snapshot: &JoinSnapshot) -> JoinSnapshot {
    let mut state = snapshot.state().clone();
    add_false_stream_head(&mut state);
    JoinSnapshot::new(state, snapshot.get_recent_blocks()).unwrap()
}

#[derive(Clone, Copy, Debug)]
enum Attester {
    Honest,
    Silent,
    /// Attests and sends a forged snapshot.
    Forging,
    /// These attest the true snapshot.
    SendingForgery,
    Withholding,
    SendingSlowly,
}

/// Runs a joiner that knows only epoch 0 for a simulated minute.
fn run_joiner(
    ledger: &TestLedger,
    node_id: NodeId,
    attesters: [Attester; 7],
    planned_id: Option<SnapshotId>,
) -> Option<SnapshotId> {
    use {Attester::*, SnapshotRequest::*};
    let (mut recorder, forged) =
        (ledger.build_recorder(ledger.commits.len()), forge_snapshot(&ledger.capture_snapshot()));
    let mut provider = SnapshotProvider::default();
    let mut joiner =
        Joiner::new(node_id, recover_empty().state.epochs().clone(), planned_id, Timestamp::ZERO);
    for now in (0..600).map(|index| STEP * index) {
        for (peer, request) in joiner.poll_requests(now, 1) {
            let mut reply = provider.handle_request(now, node_id, request, || &mut recorder);
            match (attesters[usize::from(peer.0)], request, &mut reply) {
                (Silent, ..) | (Withholding, Chunk { .. }, _) => continue,
                (Forging, _, SnapshotReply::Attestation { ids, .. }) => {
                    *ids = vec![forged.state().compute_snapshot_id(); 7];
                }
                (Forging | SendingForgery, _, SnapshotReply::Chunk { bytes, .. }) => {
                    *bytes = forged.encode()
                }
                (SendingSlowly, _, SnapshotReply::Chunk { bytes, is_last, .. }) => {
                    (*bytes, *is_last) = (bytes[..1].to_vec(), false);
                }
                _ => {}
            }
            if let Ok(Some(snapshot)) = joiner.handle_reply(peer, reply) {
                return Some(snapshot.state().compute_snapshot_id());
            }
        }
    }
    None
}

fn build_attesters(faulty: &[Attester]) -> [Attester; 7] {
    std::array::from_fn(|index| faulty.get(index).copied().unwrap_or(Attester::Honest))
}

#[test]
fn two_faulty_voters_neither_forge_nor_block_the_snapshot_of_a_new_or_a_wiped_node() {
    use Attester::*;
    let ledger = TestLedger::new(5);
    let expected = Some(ledger.builder.state.compute_snapshot_id());
    let behaviors = [Silent, Forging, SendingForgery, Withholding, SendingSlowly];
    for faulty in behaviors.into_iter().flat_map(|first| behaviors.map(|second| [first, second])) {
        for node_id in [STANDBY_ID, NodeId(6)] {
            assert_eq!(
                run_joiner(&ledger, node_id, build_attesters(&faulty), None),
                expected,
                "{faulty:?}"
            );
        }
    }
}

#[test]
fn a_forgery_needs_a_quorum() {
    let ledger = TestLedger::new(5);
    let run = |node_id, count| {
        run_joiner(&ledger, node_id, build_attesters(&vec![Attester::Forging; count]), None)
    };
    let forged = Some(forge_snapshot(&ledger.capture_snapshot()).state().compute_snapshot_id());
    assert_eq!([run(STANDBY_ID, 4), run(STANDBY_ID, 5)], [None, forged]);
    assert_eq!([run(NodeId(6), 3), run(NodeId(6), 4)], [None, forged]);
}

#[test]
fn catch_up_starts_once_more_than_f_peers_have_no_snapshot_or_after_a_timeout() {
    let epochs = recover_empty().state.epochs().clone();
    let mut joiner = Joiner::new(STANDBY_ID, epochs, None, Timestamp::ZERO);
    assert!(!joiner.is_snapshot_expected(STEP * 100));
    let expectations = [0, 1, 1, 2].map(|peer| {
        let reply = SnapshotReply::Attestation { ids: Vec::new(), epoch_proofs: Vec::new() };
        joiner.handle_reply(NodeId(peer), reply).unwrap();
        joiner.is_snapshot_expected(STEP)
    });
    assert_eq!(expectations, [true, true, true, false]);
}

#[test]
fn a_signed_plan_replaces_the_quorum() {
    use Attester::*;
    let ledger = TestLedger::new(0);
    let id = ledger.builder.state.compute_snapshot_id();
    let attesters = [Forging, SendingForgery, Honest, Silent, Silent, Silent, Silent];
    assert_eq!(run_joiner(&ledger, NodeId(6), attesters, None), None);
    assert_eq!(run_joiner(&ledger, NodeId(6), attesters, Some(id)), Some(id));
}

#[test]
fn nodes_capture_equal_snapshots_however_their_commits_are_grouped() {
    let ledger = TestLedger::new(10);
    let list_ids = |blocks_per_commit| {
        let mut recorder = ledger.build_recorder(11);
        recorder.take_snapshots();
        for group in ledger.commits[11..].chunks(blocks_per_commit) {
            let blocks = group.iter().flat_map(|commit| commit.blocks.clone()).collect();
            recorder.apply_commit(&Commit { blocks, ..group[group.len() - 1].clone() });
        }
        let snapshots = recorder.take_snapshots().into_iter();
        let decoded = snapshots.map(|it| JoinSnapshot::decode(build_committee(7, 1), &it.encode()));
        decoded.map(|snapshot| snapshot.unwrap().state().compute_snapshot_id()).collect::<Vec<_>>()
    };
    assert_eq!(list_ids(1).iter().map(|id| id.height.0).collect::<Vec<_>>(), [4, 8, 10]);
    assert_eq!(list_ids(3), list_ids(1));
    assert_eq!(ledger.build_recorder(21).take_snapshots().len(), 1, "nobody had asked");
}

#[test]
fn every_changed_byte_of_a_snapshot_is_refused_or_changes_its_id() {
    let snapshot = TestLedger::new(2).capture_snapshot();
    let (bytes, id) = (snapshot.encode(), snapshot.state().compute_snapshot_id());
    let genesis = build_committee(7, 1);
    for index in (0..bytes.len()).step_by(7) {
        let mut changed = bytes.clone();
        changed[index] ^= 1;
        if let Ok(decoded) = JoinSnapshot::decode(genesis.clone(), &changed) {
            assert_ne!(decoded.state().compute_snapshot_id(), id, "byte {index}");
        }
    }
}

#[test]
fn only_a_node_whose_log_lacks_its_last_vote_may_join() {
    let ledger = TestLedger::new(5);
    let recovered = Replay::new(ledger.build_recorder(14).state().clone()).finish();
    let build_counter = |commit_index: usize, has_lost_state| {
        let header = ledger.commits[commit_index].certificate.header;
        let last_vote =
            Some(LastVote { block: header.compute_id(), prepared_height: header.prepared.height });
        Counter { epoch: header.epoch, last_vote, has_lost_state, ..Counter::default() }
    };
    let counters = [
        Counter::default(),
        build_counter(14, false),
        build_counter(9, true),
        build_counter(13, false),
        build_counter(9, false),
    ];
    assert_eq!(
        counters.map(|counter| may_join(&recovered, &counter)),
        [true, true, true, false, false]
    );
}

/// Peers 0 and 1 pass their pages through `tamper`, which returns false to withhold one.
fn fetch_history(
    ledger: &TestLedger,
    target: SnapshotId,
    tamper: impl Fn(&mut HistoryPage) -> bool,
) -> Result<Vec<Commit>, FalseSnapshotError> {
    let (mut fetcher, mut commits) = (HistoryFetcher::new(&recover_empty(), target), Vec::new());
    for now in (0..600).map(|index| STEP * index) {
        if let Some((peer, request)) = fetcher.poll_request(now, &[0, 1, 2].map(NodeId)) {
            let mut page = ledger.read_page(request);
            if peer == NodeId(2) || tamper(&mut page) {
                commits.extend(fetcher.handle_page(now, peer, page)?.unwrap_or_default());
            }
        }
    }
    assert!(fetcher.is_complete());
    Ok(commits)
}

#[test]
fn faulty_peers_neither_change_nor_block_the_history() {
    let ledger = TestLedger::new(9);
    let mut fork =
        TestLedger { builder: ChainBuilder::new(build_committee(7, 1)), commits: vec![] };
    fork.commits.push(fork.builder.commit_batches(Vec::new()));
    let tamperings: [&dyn Fn(&mut HistoryPage); 7] = [
        &|page| (page.blocks, page.certificates) = Default::default(),
        &|page| *page.blocks[1].1[0].last_mut().unwrap() ^= 1,
        &|page| Arc::make_mut(&mut page.blocks[1].0).proposal_signature = Signature::ZERO,
        &|page| Arc::make_mut(&mut page.blocks[0].0).justification = None,
        &|page| drop(page.blocks.remove(1)),
        &|page| page.certificates = vec![ledger.commits[0].certificate.as_shared().clone()],
        &|page| {
            page.blocks = fork
                .read_page(JoinRequest::History {
                    epoch: page.epoch,
                    from_height: page.from_height,
                })
                .blocks;
        },
    ];
    let list_blocks = |commits: &[Commit]| -> Vec<_> {
        commits.iter().flat_map(|it| &it.blocks).map(|block| block.full_block.clone()).collect()
    };
    let (target, expected) =
        (ledger.builder.state.compute_snapshot_id(), list_blocks(&ledger.commits));
    assert_eq!(list_blocks(&fetch_history(&ledger, target, |_| false).unwrap()), expected);
    for tamper in tamperings {
        // The second variant leaves its uncommitted blocks to the next peer.
        for max_height in [u64::MAX, 1] {
            let commits = fetch_history(&ledger, target, |page| {
                tamper(page);
                page.from_height.0 <= max_height
            });
            assert_eq!(list_blocks(&commits.unwrap()), expected);
        }
    }
}

#[test]
fn the_history_confirms_a_true_snapshot_and_exposes_a_false_one() {
    let ledger = TestLedger::new(9);
    for commit_count in [5, 11, 16] {
        let snapshot = ledger.build_recorder(commit_count).take_snapshots().pop().unwrap();
        assert!(fetch_history(&ledger, snapshot.state().compute_snapshot_id(), |_| true).is_ok());
        let forged = forge_snapshot(&snapshot).state().compute_snapshot_id();
        assert_eq!(
            fetch_history(&ledger, forged, |_| true).err(),
            Some(FalseSnapshotError(forged))
        );
    }
}

#[test]
fn a_provider_ignores_a_small_lag_and_drops_its_snapshots_when_nobody_asks() {
    let ledger = TestLedger::new(5);
    let (mut provider, mut recorder) = (SnapshotProvider::default(), ledger.build_recorder(16));
    let id = ledger.builder.state.compute_snapshot_id();
    for (min_size, is_attested) in [(id.size + 1, false), (id.size, true)] {
        let request = SnapshotRequest::Attestation { known_epoch: id.epoch, min_size };
        let reply = provider.handle_request(Timestamp::ZERO, STANDBY_ID, request, || &mut recorder);
        assert!(
            matches!(reply, SnapshotReply::Attestation { ids, .. } if ids.is_empty() != is_attested)
        );
    }
    for (now, is_kept) in [(STEP, true), (STEP * 1000, false)] {
        provider.remove_expired(now, || &mut recorder);
        let request = SnapshotRequest::Chunk { digest: id.digest, offset: 0 };
        let reply = provider.handle_request(now, STANDBY_ID, request, || &mut recorder);
        assert!(matches!(reply, SnapshotReply::Chunk { bytes, .. } if bytes.is_empty() != is_kept));
    }
}

#[test]
fn requests_of_a_faulty_peer_do_not_keep_an_old_snapshot_attested() {
    let ledger = TestLedger::new(50);
    let (mut provider, mut recorder) = (SnapshotProvider::default(), ledger.build_recorder(11));
    let mut list_heights = |recorder: &mut SnapshotRecorder, now, min_size| {
        let request = SnapshotRequest::Attestation { known_epoch: Epoch(1), min_size };
        match provider.handle_request(now, STANDBY_ID, request, || recorder) {
            SnapshotReply::Attestation { ids, .. } => ids.iter().map(|id| id.height.0).collect(),
            SnapshotReply::Chunk { .. } => Vec::new(),
        }
    };
    assert_eq!(list_heights(&mut recorder, Timestamp::ZERO, 0), [0]);
    for (index, commit) in (0..).zip(&ledger.commits[11..]) {
        recorder.apply_commit(commit);
        list_heights(&mut recorder, STEP * index, u64::MAX);
    }
    assert_eq!(list_heights(&mut recorder, STEP * 50, 0), [50]);
}

#[test]
fn a_page_is_requested_again_as_soon_as_its_peer_disconnects() {
    let target = TestLedger::new(0).builder.state.compute_snapshot_id();
    let mut fetcher = HistoryFetcher::new(&recover_empty(), target);
    let peers = [NodeId(0), NodeId(1)];
    let recipients = [&peers[..], &peers[..], &peers[1..]]
        .map(|connected| fetcher.poll_request(STEP, connected).map(|(peer, _)| peer));
    assert_eq!(recipients, [Some(peers[0]), None, Some(peers[1])]);
}
