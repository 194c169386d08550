use std::collections::VecDeque;
use std::time::Duration;

use nuvale_enclave::{Counter, LastVote};
use nuvale_execution::fixtures::{ChainBuilder, add_false_stream_head};
use nuvale_execution::{Commit, CommittedState, JoinSnapshot, Recovered, Replay};
use nuvale_types::fixtures::{build_committee, sign_configuration_record, sign_statement};
use nuvale_types::{
    Block, ControlRecord, MemberId, NodeId, Signature, Statement, StreamId, StreamKey,
};

use super::*;
use crate::{PageBatch, PageContent, Timestamp};

const STEP: Duration = Duration::from_millis(100);
const FIRST_PAGE: PageRequest =
    PageRequest { first_index: 0, item_count: 1, offset: 0, max_bytes: 1000 };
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
        ledger.end_epoch();
        ledger.add_blocks(block_count);
        ledger
    }

    fn end_epoch(&mut self) {
        let committee = self.builder.state.committee();
        let record = sign_configuration_record(committee, committee.configuration().clone());
        let batch =
            self.builder.build_batch(vec![], vec![ControlRecord::Configuration(record.into())]);
        self.commits.push(self.builder.commit_batches(vec![batch]));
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

    fn read_page(&self, epoch: Epoch, request: PageRequest) -> BlockPage {
        let commits = || self.commits.iter().filter(|it| it.certificate.header.epoch == epoch);
        let blocks = commits().skip(request.first_index as usize - 1).take(4);
        let blocks: Vec<_> = blocks.map(|commit| commit.blocks[0].full_block.clone()).collect();
        let last = commits().next_back().map(|commit| commit.certificate.as_shared().clone());
        BlockPage::from_blocks(request, &blocks, last)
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
    use Attester::*;
    let (mut recorder, forged) =
        (ledger.build_recorder(ledger.commits.len()), forge_snapshot(&ledger.capture_snapshot()));
    let mut provider = SnapshotProvider::default();
    let mut joiner = Joiner::new(
        node_id,
        recover_empty().state.epochs().clone(),
        &recover_empty(),
        planned_id,
        Timestamp::ZERO,
    );
    for now in (0..600).map(|index| STEP * index) {
        for (peer, request) in joiner.poll_requests(now, 1) {
            let mut reply = provider.handle_request(now, node_id, request, || &mut recorder);
            match (attesters[usize::from(peer.0)], request, &mut reply) {
                (Silent, ..) | (Withholding, SnapshotRequest::Page { .. }, _) => continue,
                (Forging, _, SnapshotReply::Attestation { ids, .. }) => {
                    *ids = vec![forged.state().compute_snapshot_id(); 7];
                }
                (Forging | SendingForgery, _, SnapshotReply::Page { page, .. }) => {
                    *page = Page::from_items(page.request, [forged.encode()]);
                }
                (SendingSlowly, _, SnapshotReply::Page { page, .. }) => {
                    if let PageContent::Fragment { bytes, .. } = &mut page.content {
                        bytes.truncate(1);
                    }
                }
                _ => {}
            }
            if let Ok(Some(snapshot)) = joiner.handle_reply(now, peer, reply) {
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
    let mut joiner = Joiner::new(STANDBY_ID, epochs, &recover_empty(), None, Timestamp::ZERO);
    assert!(!joiner.is_snapshot_expected(STEP * 100));
    let expectations = [0, 1, 1, 2].map(|peer| {
        let reply = SnapshotReply::Attestation { ids: Vec::new(), epoch_proofs: Vec::new() };
        joiner.handle_reply(STEP, NodeId(peer), reply).unwrap();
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
    for index in 0..bytes.len() {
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
    tamper: impl Fn(&mut BlockPage) -> bool,
) -> Result<Vec<Commit>, FalseSnapshotError> {
    fetch_history_with(ledger, target, false, tamper)
}

/// If `verifies_on_arrival`, each page passes [`BlockPage::verify_signatures`] first, as in a node.
fn fetch_history_with(
    ledger: &TestLedger,
    target: SnapshotId,
    verifies_on_arrival: bool,
    tamper: impl Fn(&mut BlockPage) -> bool,
) -> Result<Vec<Commit>, FalseSnapshotError> {
    let (mut fetcher, mut commits) = (HistoryFetcher::new(&recover_empty(), target), Vec::new());
    for now in (0..600).map(|index| STEP * index) {
        for (peer, request) in fetcher.poll_requests(now, &[0, 1, 2].map(NodeId), None) {
            let JoinRequest::History { epoch, request } = request else { unreachable!() };
            let mut page = ledger.read_page(epoch, request);
            if peer == NodeId(2) || page.get_blocks().is_empty() || tamper(&mut page) {
                if verifies_on_arrival {
                    let committee = ledger.builder.state.epochs().get_committee(epoch).unwrap();
                    page.verify_signatures(committee).ok();
                }
                fetcher.receive_page(now, peer, epoch, page);
                commits.extend(fetcher.poll_commits(usize::MAX)?);
            }
        }
    }
    assert!(fetcher.is_complete());
    Ok(commits)
}

#[test]
fn faulty_peers_neither_change_nor_block_the_history() {
    let ledger = TestLedger::new(9);
    // A broken leader has signed another block of the same height.
    let replace_by_fork = |block: &mut Arc<Block>| {
        let block = Arc::make_mut(block);
        block.header.timestamp_ms += 1;
        let committee = ledger.builder.state.epochs().get_committee(block.header.epoch).unwrap();
        let proposal = Statement::Proposal(block.header.compute_id());
        block.proposal_signature =
            sign_statement(committee, committee.get_leader(block.header.view), proposal).signature;
    };
    let tamperings: [&dyn Fn(&mut BlockPage); 9] = [
        &|page| *page = BlockPage::from_blocks(page.page.request, &[], None),
        &|page| {
            let batch = &mut page.get_blocks_mut()[0].batches[0];
            let mut bytes = borsh::to_vec(batch).unwrap();
            *bytes.last_mut().unwrap() ^= 1;
            *batch = borsh::from_slice::<PageBatch>(&bytes).unwrap();
        },
        &|page| {
            Arc::make_mut(&mut page.get_blocks_mut()[0].block).proposal_signature = Signature::ZERO
        },
        &|page| Arc::make_mut(&mut page.get_blocks_mut()[0].block).justification = None,
        &|page| {
            let block = Arc::make_mut(&mut page.get_blocks_mut()[0].block);
            if let Some(nuvale_types::Justification::Votes(votes)) = &mut block.justification {
                votes[0].signature = Signature::ZERO;
            }
        },
        &|page| page.get_blocks_mut().reverse(),
        &|page| page.certificates = vec![ledger.commits[0].certificate.as_shared().clone()],
        &|page| Arc::make_mut(&mut page.certificates[0]).votes[0].signature = Signature::ZERO,
        &|page| replace_by_fork(&mut page.get_blocks_mut()[0].block),
    ];
    let list_blocks = |commits: &[Commit]| -> Vec<_> {
        commits.iter().flat_map(|it| &it.blocks).map(|block| block.full_block.clone()).collect()
    };
    let (target, expected) =
        (ledger.builder.state.compute_history_id(), list_blocks(&ledger.commits));
    assert_eq!(list_blocks(&fetch_history(&ledger, target, |_| false).unwrap()), expected);
    for tamper in tamperings {
        // A `max_height` of 1 leaves its uncommitted blocks to the next peer.
        for (max_height, on_arrival) in [(u64::MAX, false), (1, false), (u64::MAX, true), (1, true)]
        {
            let commits = fetch_history_with(&ledger, target, on_arrival, |page| {
                tamper(page);
                page.page.request.first_index <= max_height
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
        assert!(fetch_history(&ledger, snapshot.state().compute_history_id(), |_| true).is_ok());
        let forged = forge_snapshot(&snapshot).state().compute_history_id();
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
        let request =
            SnapshotRequest::Attestation { known_epoch: id.epoch, min_size, fetched_digest: None };
        let reply = provider.handle_request(Timestamp::ZERO, STANDBY_ID, request, || &mut recorder);
        assert!(
            matches!(reply, SnapshotReply::Attestation { ids, .. } if ids.is_empty() != is_attested)
        );
    }
    for (now, is_kept) in [(STEP, true), (STEP * 1000, false)] {
        provider.remove_expired(now, || &mut recorder);
        let request = SnapshotRequest::Page { digest: id.digest, request: FIRST_PAGE };
        let reply = provider.handle_request(now, STANDBY_ID, request, || &mut recorder);
        assert!(
            matches!(reply, SnapshotReply::Page { page, .. } if (page.content != PageContent::Unavailable) == is_kept)
        );
    }
}

#[test]
fn requests_of_a_faulty_peer_do_not_keep_an_old_snapshot_attested() {
    let ledger = TestLedger::new(50);
    let (mut provider, mut recorder) = (SnapshotProvider::default(), ledger.build_recorder(11));
    let mut list_heights = |recorder: &mut SnapshotRecorder, now, min_size| {
        let request =
            SnapshotRequest::Attestation { known_epoch: Epoch(1), min_size, fetched_digest: None };
        match provider.handle_request(now, STANDBY_ID, request, || recorder) {
            SnapshotReply::Attestation { ids, .. } => ids.iter().map(|id| id.height.0).collect(),
            SnapshotReply::Page { .. } => Vec::new(),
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
    let [first, second, third] =
        [0, 0, 1].map(|peer| fetcher.poll_requests(STEP, &[NodeId(peer)], None));
    assert_eq!((second, third[0]), (vec![], (NodeId(1), first[0].1)));
}

#[test]
fn every_attester_keeps_the_snapshot_that_a_peer_is_fetching() {
    let ledger = TestLedger::new(50);
    let (mut provider, mut recorder) = (SnapshotProvider::default(), ledger.build_recorder(11));
    let digest = recorder.state().compute_snapshot_id().digest;
    let poll = SnapshotRequest::Attestation {
        known_epoch: Epoch(1),
        min_size: 0,
        fetched_digest: Some(digest),
    };
    for (index, commit) in (0..).zip(&ledger.commits[11..]) {
        provider.handle_request(STEP * 2 * index, STANDBY_ID, poll, || &mut recorder);
        recorder.apply_commit(commit);
    }
    let are_served = [STANDBY_ID, NodeId(0)].map(|peer| {
        let request = SnapshotRequest::Page { digest, request: FIRST_PAGE };
        let reply = provider.handle_request(STEP * 100, peer, request, || &mut recorder);
        matches!(reply, SnapshotReply::Page { page, .. } if page.content != PageContent::Unavailable)
    });
    assert_eq!(are_served, [true, false]);
}

#[test]
fn a_node_adopts_no_snapshot_that_lacks_an_entry_of_its_log() {
    let ledger = TestLedger::new(0);
    let id = ledger.builder.state.compute_snapshot_id();
    let mut longer = TestLedger::new(1);
    let block = longer.commits.pop().unwrap().blocks[0].full_block.clone();
    for (uncommitted_blocks, is_fetched) in [(vec![], true), (vec![block], false)] {
        let recovered = Recovered { uncommitted_blocks, ..recover_empty() };
        let epochs = ledger.builder.state.epochs().clone();
        let mut joiner = Joiner::new(NodeId(6), epochs, &recovered, Some(id), Timestamp::ZERO);
        let reply = SnapshotReply::Attestation { ids: vec![id], epoch_proofs: Vec::new() };
        joiner.handle_reply(STEP, NodeId(0), reply).unwrap();
        let mut requests = joiner.poll_requests(STEP, 1).into_iter();
        assert_eq!(requests.any(|(_, it)| matches!(it, SnapshotRequest::Page { .. })), is_fetched);
    }
}

#[test]
fn a_joiner_that_lacks_many_epoch_proofs_does_not_flood_its_link() {
    let mut ledger = TestLedger::new(0);
    (1..24).for_each(|_| ledger.end_epoch());
    let (mut recorder, mut provider) =
        (ledger.build_recorder(ledger.commits.len()), SnapshotProvider::default());
    // One copy of all proofs takes half a second.
    let bytes_per_second =
        2 * borsh::object_length(ledger.builder.state.epochs().proofs()).unwrap();
    let epochs = recover_empty().state.epochs().clone();
    let mut joiner = Joiner::new(NodeId(6), epochs, &recover_empty(), None, Timestamp::ZERO);
    let (mut replies, mut idle_at) = (VecDeque::new(), Timestamp::ZERO);
    for now in (0..1000).map(|index| STEP / 10 * index) {
        for (peer, request) in joiner.poll_requests(now, 1) {
            let reply = provider.handle_request(now, NodeId(6), request, || &mut recorder);
            let reply_bytes = borsh::object_length(&reply).unwrap();
            idle_at = idle_at.max(now)
                + Duration::from_secs_f64(reply_bytes as f64 / bytes_per_second as f64);
            replies.push_back((idle_at, peer, reply));
        }
        while let Some((_, peer, reply)) = replies.pop_front_if(|(time, ..)| *time <= now) {
            if joiner.handle_reply(now, peer, reply).unwrap().is_some() {
                return;
            }
        }
    }
    panic!("after 10 s the joiner is in epoch {}", joiner.committee().epoch());
}
