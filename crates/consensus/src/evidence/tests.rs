//! The witness and its store, on a chain of headers and without a replica.

mod committed;
mod delays;

use nuvale_types::fixtures::{build_certificate, build_committee, sign_statement};
use nuvale_types::{
    BlockRef, Checkpoint, Digest, Header, Justification, NodeSignature, Signature, Statement,
};

use super::statement_store::quota::{BASE_QUOTA, QUOTA_PER_VIEW};
use super::*;
use crate::{Report, Vote};

const VIEW: View = View(1);
const LEADER_ID: NodeId = NodeId(1);
const SIGNER_ID: NodeId = NodeId(2);
const PEER_ID: NodeId = NodeId(3);
/// Its scalar is out of range, so it is refused without curve arithmetic.
const INVALID_SIGNATURE: Signature = Signature([u8::MAX; 64]);

/// The committed blocks, and the heights of those that are unreadable.
struct Ledger(Vec<Arc<Block>>, std::ops::Range<u64>);

impl CommittedBlocks for Ledger {
    fn find_block(&self, _epoch: Epoch, height: Height) -> Option<Arc<Block>> {
        self.0
            .get(height.0.checked_sub(1)? as usize)
            .filter(|_| !self.1.contains(&height.0))
            .cloned()
    }
}

struct Node {
    witness: Witness,
    store: MemoryStore,
    ledger: Ledger,
    epochs: EpochChain,
    now: Timestamp,
    evidence: Vec<VerifiedEvidence>,
    sent: Vec<Message>,
    recipients: Vec<Recipients>,
}

fn build_chain(
    committee: &Committee,
    parent: Option<&Block>,
    length: u64,
    timestamp_ms: u64,
) -> Vec<Arc<Block>> {
    let genesis =
        BlockRef { height: Height(0), digest: Digest::ZERO, checkpoint: Checkpoint::empty() };
    let mut prepared = parent.map_or(genesis, |parent| parent.header.compute_ref());
    let build_block = |_| {
        let header = Header {
            format_version: committee.format_version(),
            ledger_id: committee.ledger_id(),
            epoch: committee.epoch(),
            view: VIEW,
            height: prepared.height.next(),
            parent: prepared.digest,
            batch_list_digest: Digest::ZERO,
            checkpoint: prepared.checkpoint,
            prepared,
            timestamp_ms,
        };
        prepared = header.compute_ref();
        let proposal =
            sign_statement(committee, LEADER_ID, Statement::Proposal(header.compute_id()));
        Arc::new(Block {
            header,
            batch_digests: Vec::new(),
            proposal_signature: proposal.signature,
            justification: None,
            skipped_submissions: Default::default(),
        })
    };
    (0..length).map(build_block).collect()
}

fn invent_block(view: u64, height: u64) -> BlockId {
    BlockId { view: View(view), height: Height(height), digest: Digest::ZERO }
}

fn build_shared_records(records: impl IntoIterator<Item = StatementRecord>) -> Vec<SharedRecord> {
    let append_record = |cursor: &mut ShareCursor, record| {
        *cursor = cursor.advance_past(&record, true);
        Some(SharedRecord { cursor: *cursor, record, is_committed: false })
    };
    records.into_iter().scan(ShareCursor::START, append_record).collect()
}

impl Node {
    fn new(committed_count: u64) -> Self {
        let committee = build_committee(4, 1);
        Self {
            witness: Witness::new(&[]),
            store: MemoryStore::new(),
            ledger: Ledger(build_chain(&committee, None, committed_count, 0), 0..0),
            epochs: EpochChain::from_committee(committee),
            now: Timestamp::ZERO,
            evidence: Vec::new(),
            sent: Vec::new(),
            recipients: Vec::new(),
        }
    }

    fn restart(&mut self) {
        (self.witness, self.evidence) = (Witness::new(&[]), Vec::new());
        self.witness
            .handle_store_response(self.now, load_statement_store(&mut self.store, &self.epochs));
    }

    fn get_committed_id(&self, height: u64) -> BlockId {
        self.ledger.0[height as usize - 1].header.compute_id()
    }

    fn sign_statement(&self, statement: Statement) -> SignedStatement {
        sign_statement(self.epochs.current(), SIGNER_ID, statement)
    }

    fn receive_message(&mut self, sender: NodeId, message: Message) {
        let envelope = Envelope { epoch: Epoch(0), message };
        self.witness.handle_message(self.now, sender, &envelope, &self.epochs).unwrap();
    }

    fn receive_signed_vote(&mut self, sender: NodeId, block: BlockId, signature: Signature) {
        let vote = Vote { block, signature, proposal_signature: Signature::ZERO };
        self.receive_message(sender, Message::Votes(vec![vote]));
    }

    fn receive_vote(&mut self, block: BlockId) {
        let signature = self.sign_statement(Statement::Vote(block)).signature;
        self.receive_signed_vote(SIGNER_ID, block, signature);
    }

    fn try_receive_vote(&mut self, block: BlockId, is_valid: bool) -> Result<(), VerifyError> {
        let signed = self.sign_statement(Statement::Vote(block));
        let signature = if is_valid { signed.signature } else { INVALID_SIGNATURE };
        let vote = Vote { block, signature, proposal_signature: Signature::ZERO };
        let envelope = Envelope { epoch: Epoch(0), message: Message::Votes(vec![vote]) };
        self.witness.handle_message(self.now, SIGNER_ID, &envelope, &self.epochs)
    }

    fn receive_report(&mut self, view: u64, last_vote: BlockId) {
        let signed =
            self.sign_statement(Statement::Report { view: View(view), last_vote: Some(last_vote) });
        self.receive_message(
            SIGNER_ID,
            Message::Report(Box::new(Report { signed, proof: None, lock: None })),
        );
    }

    /// Runs until the queues are empty. Returns the kinds of all evidence since the start.
    fn store_statements(&mut self) -> Vec<EvidenceKind> {
        let mut has_requested = true;
        while std::mem::take(&mut has_requested) {
            has_requested = self.run_interval(Duration::from_secs(2));
        }
        self.evidence.iter().map(|evidence| evidence.kind).collect()
    }

    /// Returns whether the witness has called the store.
    fn run_interval(&mut self, interval: Duration) -> bool {
        self.now += interval;
        let committed_height = Height(self.ledger.0.len() as u64);
        self.witness.advance(self.now, &self.epochs, VIEW, committed_height, NodeId(0));
        let mut has_requested = false;
        while let Some(event) = self.witness.poll_event() {
            match event {
                WitnessEvent::Send(recipients, message) => {
                    self.recipients.push(recipients);
                    self.sent.push(message);
                }
                WitnessEvent::StoreEvidence(evidence) => self.evidence.push(evidence),
                WitnessEvent::SpoolVotes(_) => {}
                WitnessEvent::StoreStatements(request) => {
                    let response = handle_store_request(&mut self.store, &self.ledger, request);
                    self.witness.handle_store_response(self.now, response);
                    has_requested = true;
                }
            }
        }
        has_requested
    }

    /// Whether the next events send evidence and then write it.
    fn has_immediate_evidence(&mut self) -> bool {
        matches!(
            [self.witness.poll_event(), self.witness.poll_event()],
            [
                Some(WitnessEvent::Send(Recipients::All, Message::Evidence(_))),
                Some(WitnessEvent::StoreEvidence(_))
            ]
        )
    }

    fn commit_block(&mut self, block: &Arc<Block>) {
        self.witness.inbox.record_committed_block(Epoch(0), block.header.compute_id());
        self.witness.last_commit_at = self.now;
        self.ledger.0.push(block.clone());
    }

    /// Sends votes for distant views, each with 64 headers and so of weight 129.
    fn exhaust_quota(&mut self) {
        let quota_count = (BASE_QUOTA + QUOTA_PER_VIEW * VIEW.0).div_ceil(129);
        let sender_progress = Progress { epoch: Epoch(0), view: VIEW, committed_height: Height(0) };
        let build_child = |parent: &Header| {
            Some(Header {
                height: parent.height.next(),
                parent: parent.compute_digest(),
                ..*parent
            })
        };
        for index in 0..quota_count + 10 {
            let first = Header { view: View(100 + index), ..self.ledger.0[0].header };
            let headers: Vec<_> =
                std::iter::successors(Some(first), build_child).take(64).collect();
            let signed = self.sign_statement(Statement::Vote(headers[63].compute_id()));
            let records =
                build_shared_records([StatementRecord { epoch: Epoch(0), signed, headers }]);
            let page = StatementPage { start: ShareCursor::START, records, sender_progress };
            self.receive_message(SIGNER_ID, Message::Statements(page));
            self.run_interval(STORE_INTERVAL);
        }
        assert_eq!(self.witness.sharing.end.record_count, quota_count);
        self.sent.clear();
    }

    fn list_newest(&self) -> Vec<Statement> {
        let newest = self.witness.get_newest_statements(SIGNER_ID, self.epochs.current());
        newest.iter().map(|signed| signed.statement).collect()
    }

    /// Connects to `peer`, and lets both exchange messages for a few intervals.
    fn share_with(&mut self, peer: &mut Self) {
        self.witness.handle_connection(PEER_ID, true);
        self.exchange_messages(peer);
    }

    fn exchange_messages(&mut self, peer: &mut Self) {
        for _ in 0..8 {
            self.run_interval(STORE_INTERVAL);
            self.sent.drain(..).for_each(|message| peer.receive_message(NodeId(0), message));
            peer.run_interval(STORE_INTERVAL);
            peer.sent.drain(..).for_each(|message| self.receive_message(PEER_ID, message));
        }
    }
}

const CONFLICTING_VOTES: [EvidenceKind; 1] = [EvidenceKind::ConflictingVotes];

#[test]
fn a_certificate_under_a_false_epoch_does_not_hide_its_repetition() {
    let mut node = Node::new(1);
    let certificate = build_certificate(node.epochs.current(), node.ledger.0[0].header, 4);
    let message = Message::Certificate(Arc::new(certificate));
    let envelope = Envelope { epoch: Epoch(u64::MAX), message: message.clone() };
    node.witness.handle_message(node.now, PEER_ID, &envelope, &node.epochs).unwrap();
    node.receive_message(PEER_ID, message);
    node.store_statements();
    assert_eq!(node.list_newest(), [Statement::Vote(node.get_committed_id(1))]);
}

#[test]
fn invalid_votes_do_not_displace_a_valid_one() {
    let mut node = Node::new(10);
    for height in 1..=10 {
        node.receive_signed_vote(SIGNER_ID, node.get_committed_id(height), Signature::ZERO);
    }
    node.receive_vote(node.get_committed_id(5));
    assert_eq!(node.store_statements(), []);
    node.receive_vote(invent_block(1, 5));
    assert_eq!(node.store_statements(), CONFLICTING_VOTES);
}

#[test]
fn votes_of_two_heights_conflict_once_the_linking_headers_arrive() {
    let mut node = Node::new(10);
    let branch = build_chain(node.epochs.current(), Some(&node.ledger.0[4]), 3, 1);
    node.receive_vote(node.get_committed_id(6));
    node.receive_vote(branch[2].header.compute_id());
    for block in branch.into_iter().skip(1).rev() {
        assert!(!node.store_statements().contains(&EvidenceKind::ConflictingVotes));
        node.receive_message(LEADER_ID, Message::Proposal { block, origins: Vec::new() });
    }
    assert!(node.store_statements().contains(&EvidenceKind::ConflictingVotes));
}

#[test]
fn votes_of_two_heights_conflict_once_the_linking_headers_commit() {
    let mut node = Node::new(10);
    let later_blocks = node.ledger.0.split_off(3);
    node.receive_vote(invent_block(1, 5));
    node.receive_vote(later_blocks[5].header.compute_id());
    assert_eq!(node.store_statements(), []);
    node.ledger.0.extend(later_blocks);
    node.receive_signed_vote(PEER_ID, node.get_committed_id(10), Signature::ZERO);
    assert_eq!(node.store_statements(), CONFLICTING_VOTES);
}

#[test]
fn votes_that_misstate_the_view_of_a_committed_block_mask_no_conflict() {
    for order in [[0, 1, 2, 3], [3, 2, 1, 0], [1, 2, 3, 0], [0, 3, 1, 2]] {
        for is_committed_late in [false, true] {
            let mut node = Node::new(9);
            Arc::make_mut(&mut node.ledger.0[8]).header.view = View(2);
            let [lower, higher] =
                [4, 6].map(|height| BlockId { view: View(2), ..node.get_committed_id(height) });
            let votes = [invent_block(2, 2), lower, higher, node.get_committed_id(9)];
            let later_blocks = node.ledger.0.split_off(if is_committed_late { 1 } else { 9 });
            order.into_iter().for_each(|index| node.receive_vote(votes[index]));
            node.store_statements();
            node.ledger.0.extend(later_blocks);
            node.receive_signed_vote(PEER_ID, votes[3], Signature::ZERO);
            assert_eq!(node.store_statements(), CONFLICTING_VOTES, "order {order:?}");
        }
    }
}

#[test]
fn a_conflict_with_a_log_that_is_older_than_the_store_is_found() {
    let mut node = Node::new(10);
    let branch = build_chain(node.epochs.current(), Some(&node.ledger.0[4]), 1, 1);
    node.receive_message(
        LEADER_ID,
        Message::Proposal { block: branch[0].clone(), origins: Vec::new() },
    );
    assert_eq!(node.store_statements(), [EvidenceKind::ConflictingProposals]);
}

#[test]
fn padding_hides_no_vote_that_only_the_log_has() {
    let mut node = Node::new(300);
    let signed = node.sign_statement(Statement::Vote(node.get_committed_id(200)));
    let vote = NodeSignature { node_id: SIGNER_ID, signature: signed.signature };
    Arc::make_mut(&mut node.ledger.0[200]).justification = Some(Justification::Votes(vec![vote]));
    // No header links these, and the log has no vote of the signer near the first two.
    [10, 100, 200].into_iter().for_each(|height| node.receive_vote(invent_block(1, height)));
    node.run_interval(STORE_INTERVAL);
    node.restart();
    assert_eq!(node.store_statements(), CONFLICTING_VOTES);
}

#[test]
fn one_request_searches_the_log_for_neighboring_heights() {
    let mut node = Node::new(100);
    (10..20).for_each(|height| node.receive_vote(invent_block(1, height)));
    assert!(node.run_interval(Duration::from_secs(2)));
    assert_eq!(node.witness.next_search_at, None);
}

#[test]
fn truthful_reports_mask_no_hidden_vote() {
    let hidden = invent_block(101, 7);
    for last_vote in [invent_block(100, 9), BlockId { digest: Digest([1; 32]), ..hidden }] {
        for vote_index in 0..=5 {
            let mut node = Node::new(1);
            let reports = [
                (102, hidden),
                (103, hidden),
                (105, invent_block(104, 1)),
                (106, last_vote),
                (107, hidden),
            ];
            reports[..vote_index].iter().for_each(|(view, vote)| node.receive_report(*view, *vote));
            node.receive_vote(hidden);
            reports[vote_index..].iter().for_each(|(view, vote)| node.receive_report(*view, *vote));
            assert_eq!(node.store_statements(), [EvidenceKind::HiddenVote]);
        }
    }
}

#[test]
fn conflicting_reports_mask_no_hidden_vote() {
    let [first, second] =
        [1, 2].map(|byte| BlockId { digest: Digest([byte; 32]), ..invent_block(101, 7) });
    for hidden in [first, second] {
        for later_vote in [None, Some(first), Some(second)] {
            let mut node = Node::new(1);
            node.receive_report(102, first);
            node.receive_report(102, second);
            later_vote.into_iter().for_each(|vote| node.receive_report(103, vote));
            assert_eq!(node.store_statements(), [EvidenceKind::ConflictingReports]);
            node.receive_vote(hidden);
            assert_eq!(node.store_statements()[1..], [EvidenceKind::HiddenVote]);
        }
    }
}

#[test]
fn an_invalid_vote_masks_no_hidden_vote_and_names_no_node() {
    let mut node = Node::new(1);
    node.receive_signed_vote(SIGNER_ID, invent_block(102, 1), Signature::ZERO);
    node.receive_report(103, invent_block(100, 1));
    assert_eq!(node.store_statements(), []);
    node.receive_vote(invent_block(101, 1));
    assert_eq!(node.store_statements(), [EvidenceKind::HiddenVote]);
}

#[test]
fn replayed_and_forged_statements_never_replace_the_newest() {
    let mut node = Node::new(1500);
    let newest = node.get_committed_id(1500);
    node.receive_vote(newest);
    let expected = [Statement::Vote(newest)];
    assert_eq!(node.list_newest(), expected);
    for height in 1..1500 {
        let replayed = node.sign_statement(Statement::Vote(node.get_committed_id(height)));
        let forged =
            SignedStatement { statement: Statement::Vote(invent_block(9, height)), ..replayed };
        node.witness.record_verified(Epoch(0), replayed);
        node.receive_message(PEER_ID, Message::ViewStart(replayed));
        node.receive_message(PEER_ID, Message::ViewStart(forged));
    }
    assert_eq!(node.list_newest(), expected);
    assert_eq!(node.store_statements(), []);
    node.receive_signed_vote(SIGNER_ID, invent_block(9, 9), Signature::ZERO);
    assert_eq!(node.list_newest(), expected);
}

#[test]
fn the_newest_statements_and_the_evidence_survive_a_restart() {
    let mut node = Node::new(5);
    node.receive_vote(node.get_committed_id(5));
    node.receive_report(7, invent_block(1, 2));
    let (kinds, newest) = (node.store_statements(), node.list_newest());
    assert_eq!((kinds.len(), newest.len()), (1, 2));
    node.restart();
    assert_eq!((node.store_statements(), node.list_newest()), (kinds, newest));
}

#[test]
fn a_flood_pauses_its_sender_alone_and_displaces_no_statement() {
    let mut node = Node::new(5);
    let block = invent_block(1, 5);
    let invalid =
        Vote { block, signature: INVALID_SIGNATURE, proposal_signature: INVALID_SIGNATURE };
    let mut votes = vec![invalid; FULL_QUEUE_WEIGHT / 2];
    votes
        .push(Vote { signature: node.sign_statement(Statement::Vote(block)).signature, ..invalid });
    node.receive_vote(node.get_committed_id(5));
    let envelope = Envelope { epoch: Epoch(0), message: Message::Votes(votes) };
    assert!(node.witness.handle_message(node.now, SIGNER_ID, &envelope, &node.epochs).is_err());
    assert!(node.witness.is_peer_paused(SIGNER_ID));
    let envelope = Envelope { epoch: Epoch(0), message: Message::Votes(vec![invalid]) };
    assert!(node.witness.handle_message(node.now, SIGNER_ID, &envelope, &node.epochs).is_err());

    let block = build_chain(node.epochs.current(), None, 1, 1).remove(0);
    node.receive_message(LEADER_ID, Message::Proposal { block, origins: Vec::new() });
    node.run_interval(STORE_INTERVAL);
    assert_eq!(node.evidence[0].node_id, LEADER_ID);
    assert_eq!(node.store_statements()[1..], CONFLICTING_VOTES);
    assert!(!node.witness.is_peer_paused(SIGNER_ID));
}

/// A page of `SIGNER_ID`'s votes for `blocks`.
fn build_page(node: &Node, blocks: impl IntoIterator<Item = BlockId>) -> Message {
    let build_record = |block| {
        let signed = node.sign_statement(Statement::Vote(block));
        StatementRecord { epoch: Epoch(0), signed, headers: Vec::new() }
    };
    Message::Statements(StatementPage {
        start: ShareCursor::START,
        records: build_shared_records(blocks.into_iter().map(build_record)),
        sender_progress: Progress { epoch: Epoch(0), view: VIEW, committed_height: Height(0) },
    })
}

#[test]
fn a_flood_of_pages_pauses_its_sender_and_displaces_no_page() {
    let mut node = Node::new(5);
    node.receive_vote(node.get_committed_id(5));
    for height in (5..).take(MAX_QUEUED_PAGES) {
        node.receive_message(PEER_ID, build_page(&node, [invent_block(1, height)]));
    }
    let was_paused = node.witness.is_peer_paused(PEER_ID);
    assert_eq!(node.store_statements(), CONFLICTING_VOTES);
    assert!(was_paused && !node.witness.is_peer_paused(PEER_ID));
}

#[test]
fn a_peer_that_repeats_a_growing_page_is_not_paused() {
    let mut node = Node::new(5);
    for last_height in (1..).take(2 * MAX_QUEUED_PAGES) {
        let blocks = (1..=last_height).map(|height| invent_block(1, height));
        node.receive_message(PEER_ID, build_page(&node, blocks));
    }
    assert!(!node.witness.is_peer_paused(PEER_ID));
}

#[test]
fn a_stalled_store_pauses_no_honest_peer_and_loses_no_conflict() {
    let mut node = Node::new(FULL_QUEUE_WEIGHT as u64 / 2 + 1);
    let blocks = std::mem::take(&mut node.ledger.0);
    node.witness.is_store_busy = true;
    for block in &blocks {
        let proposal = Message::Proposal { block: block.clone(), origins: Vec::new() };
        node.receive_message(LEADER_ID, proposal);
        match block.header.compute_id() {
            id if id.height.0 == 5 => node.receive_vote(id),
            id if id.height.0 < 4000 => node.receive_signed_vote(SIGNER_ID, id, INVALID_SIGNATURE),
            _ => {}
        }
        node.commit_block(block);
        node.run_interval(Duration::from_millis(2));
    }
    assert!(node.witness.get_peak_weight(LEADER_ID) < FULL_QUEUE_WEIGHT / 8);
    node.witness.is_store_busy = false;
    node.receive_vote(invent_block(1, 5));
    assert_eq!(node.store_statements(), CONFLICTING_VOTES);
}

#[test]
fn committed_statements_cost_one_request_per_second() {
    let mut node = Node::new(1000);
    let mut request_count = 0;
    for block in std::mem::take(&mut node.ledger.0) {
        node.receive_vote(block.header.compute_id());
        let own_vote = sign_statement(
            node.epochs.current(),
            NodeId(0),
            Statement::Vote(block.header.compute_id()),
        );
        node.witness.record_own_statement(Epoch(0), own_vote);
        node.commit_block(&block);
        request_count += usize::from(node.run_interval(Duration::from_millis(10)));
    }
    assert!((8..=10).contains(&request_count), "{request_count} requests in 10 s");
}

#[test]
fn beyond_its_quota_a_signer_is_stored_only_in_slots_that_the_ledger_has_reached() {
    let mut node = Node::new(600);
    // View 0 has the heights up to 100, and view 1 the others.
    node.ledger.0[..100].iter_mut().for_each(|block| Arc::make_mut(block).header.view = View(0));
    node.exhaust_quota();
    let mut check_vote = |block: BlockId, is_stored: bool| {
        let expected_count = node.witness.sharing.end.record_count + u64::from(is_stored);
        node.receive_vote(block);
        let kinds = node.store_statements();
        assert_eq!(node.witness.sharing.end.record_count, expected_count, "{block:?}");
        kinds
    };
    for (view, lowest, highest) in [(0, 1, 356), (1, 101, 856), (2, 601, 856)] {
        for height in [lowest - 1, lowest, highest, highest + 1] {
            let is_stored = (lowest..=highest).contains(&height);
            assert_eq!(check_vote(invent_block(view, height), is_stored), []);
        }
    }
    assert_eq!(check_vote(invent_block(3, 601), false), []);
    // A dropped vote is still compared, and a named signer needs no reserved slot.
    assert_eq!(check_vote(invent_block(100, 64), false), CONFLICTING_VOTES);
    check_vote(invent_block(1, 700), false);
}

#[test]
fn a_node_that_is_behind_acknowledges_no_shared_statement_that_it_has_dropped() {
    let [mut node, mut peer] = [(); 2].map(|()| Node::new(600));
    let later_blocks = peer.ledger.0.split_off(5);
    peer.exhaust_quota();
    node.receive_vote(invent_block(9999, 1));
    node.receive_vote(invent_block(1, 500));
    node.share_with(&mut peer);
    peer.ledger.0.extend(later_blocks);
    peer.receive_vote(peer.get_committed_id(500));
    node.exchange_messages(&mut peer);
    assert_eq!(peer.store_statements(), CONFLICTING_VOTES);
}

#[test]
fn votes_conflict_once_the_history_that_links_them_is_readable() {
    let mut node = Node::new(20);
    let blocks = node.ledger.0.clone();
    // The first pair makes the store search the committed headers up to height 20.
    for (lower, higher_height, expected) in
        [(node.get_committed_id(19), 20, &[][..]), (invent_block(1, 5), 8, &CONFLICTING_VOTES)]
    {
        node.receive_vote(lower);
        node.receive_vote(node.get_committed_id(higher_height));
        node.ledger.0.clear();
        assert_eq!(node.store_statements(), []);
        node.ledger.0 = blocks.clone();
        node.receive_signed_vote(PEER_ID, lower, INVALID_SIGNATURE);
        assert_eq!(node.store_statements(), expected);
    }
}

#[test]
fn a_node_that_is_behind_shares_none_of_the_votes_ahead_of_it() {
    let mut node = Node::new(1000);
    let later_blocks = node.ledger.0.split_off(10);
    let block = later_blocks[900].header.compute_id();
    for signer_id in [SIGNER_ID, PEER_ID] {
        let signed = sign_statement(node.epochs.current(), signer_id, Statement::Vote(block));
        node.receive_signed_vote(signer_id, block, signed.signature);
    }
    for _ in 0..FULL_QUEUE_WEIGHT / 4 {
        // A refused vote is queued too.
        node.try_receive_vote(block, false).ok();
    }
    node.receive_vote(later_blocks[0].header.compute_id());
    node.store_statements();
    assert_eq!(node.store.len(), 0);
    node.ledger.0.extend(later_blocks);
    node.receive_vote(invent_block(1, block.height.0));
    assert_eq!(node.store_statements(), CONFLICTING_VOTES);
    node.witness.handle_connection(PEER_ID, true);
    node.run_interval(STORE_INTERVAL);
    node.receive_message(PEER_ID, Message::HaveStatements(ShareCursor::START));
    node.run_interval(STORE_INTERVAL);
    let Some(Message::Statements(page)) = node.sent.last() else { panic!("{:?}", node.sent) };
    assert_eq!(page.records.iter().filter(|shared| !shared.is_committed).count(), 1);
}

#[test]
fn sharing_resumes_after_either_side_has_lost_its_disk() {
    let [mut node, mut peer] = [(); 2].map(|()| Node::new(5));
    node.receive_vote(invent_block(7, 1));
    node.share_with(&mut peer);
    assert_eq!(peer.list_newest(), [Statement::Vote(invent_block(7, 1))]);

    peer = Node::new(5);
    node.share_with(&mut peer);
    assert_eq!(peer.list_newest(), [Statement::Vote(invent_block(7, 1))]);

    // The new list is as long as the one that the peer has acknowledged.
    node = Node::new(5);
    node.receive_vote(BlockId { digest: Digest([1; 32]), ..invent_block(7, 1) });
    node.store_statements();
    node.share_with(&mut peer);
    assert_eq!(peer.store_statements(), CONFLICTING_VOTES);
}

#[test]
fn peers_share_their_statements_again_with_a_running_node_whose_store_was_damaged() {
    let [mut node, mut peer] = [(); 2].map(|()| Node::new(5));
    node.receive_vote(invent_block(1, 5));
    node.share_with(&mut peer);
    peer.store.clear();
    peer.receive_vote(peer.get_committed_id(5));
    node.exchange_messages(&mut peer);
    assert_eq!(peer.store_statements(), CONFLICTING_VOTES);
}

#[test]
fn statements_with_the_lowest_and_highest_numbers_are_compared_like_any_others() {
    for (view, height) in [(0, 0), (1, u64::MAX), (u64::MAX, 0), (u64::MAX, u64::MAX)] {
        let mut node = Node::new(3);
        for digest in [Digest::ZERO, Digest([u8::MAX; 32])] {
            let block = BlockId { digest, ..invent_block(view, height) };
            let (view, base_height) = (block.view, block.height);
            let view_start = Statement::ViewStart { view, base_height, base_digest: digest };
            node.receive_message(SIGNER_ID, Message::ViewStart(node.sign_statement(view_start)));
            node.receive_vote(block);
            node.receive_report(view.0, block);
        }
        assert_eq!(node.store_statements().len(), 3, "view {view}, height {height}");
    }
}

/// Only its log has the signer's vote for the block at `height`.
fn build_node_with_logged_vote(height: u64) -> Node {
    let mut node = Node::new(600);
    let signed = node.sign_statement(Statement::Vote(node.get_committed_id(height)));
    let vote = NodeSignature { node_id: SIGNER_ID, signature: signed.signature };
    Arc::make_mut(&mut node.ledger.0[height as usize]).justification =
        Some(Justification::Votes(vec![vote]));
    node
}

#[test]
fn a_vote_that_only_the_log_has_is_found_beyond_the_pipeline_window() {
    for distance in [0, 64, 100, 400] {
        let mut node = build_node_with_logged_vote(500);
        node.receive_vote(invent_block(1, 500 - distance));
        assert_eq!(node.store_statements(), CONFLICTING_VOTES, "distance {distance}");
    }
}

#[test]
fn a_search_outlasts_unreadable_blocks_a_restart_and_a_vote_of_another_view() {
    for unreadable_heights in [1..601, 200..201, 201..202] {
        let mut node = build_node_with_logged_vote(200);
        node.ledger.1 = unreadable_heights;
        node.receive_vote(invent_block(1, 200));
        node.receive_vote(invent_block(0, 200));
        assert_eq!(node.store_statements(), []);
        node.restart();
        assert_eq!(node.store_statements(), []);
        node.ledger.1 = 0..0;
        node.now += Duration::from_secs(5);
        assert_eq!(node.store_statements(), CONFLICTING_VOTES);
    }
}

#[test]
fn a_failing_search_holds_up_no_other() {
    let mut node = build_node_with_logged_vote(500);
    node.ledger.1 = 1..300;
    [10, 500].into_iter().for_each(|height| node.receive_vote(invent_block(1, height)));
    node.store_statements();
    node.now += Duration::from_secs(5);
    assert_eq!(node.store_statements(), CONFLICTING_VOTES);
}

#[test]
fn neither_a_future_epoch_nor_a_gap_hides_a_record_of_a_page() {
    for has_gap in [false, true] {
        let mut node = Node::new(5);
        node.receive_vote(node.get_committed_id(5));
        let Message::Statements(mut page) =
            build_page(&node, [invent_block(7, 1), invent_block(1, 5)])
        else {
            unreachable!()
        };
        match has_gap {
            true => page.start.record_count = 3,
            false => page.records[0].record.epoch = Epoch(9),
        }
        node.receive_message(PEER_ID, Message::Statements(page));
        assert_eq!(node.store_statements(), CONFLICTING_VOTES);
        assert!(node.sent.contains(&Message::HaveStatements(ShareCursor::START)));
    }
}

#[test]
fn a_hidden_vote_is_found_after_any_three_reports() {
    let [vote, sibling] =
        [1, 2].map(|byte| BlockId { digest: Digest([byte; 32]), ..invent_block(101, 7) });
    let attested_votes = [vote, sibling, invent_block(101, 8)];
    let reports = [102, 103].map(|view| attested_votes.map(|attested| (view, attested))).concat();
    for number in 0..reports.len().pow(3) {
        let received =
            [0, 1, 2].map(|power| reports[number / reports.len().pow(power) % reports.len()]);
        let mut node = Node::new(1);
        for (view, attested) in received {
            node.receive_report(view, attested);
            node.store_statements();
        }
        node.receive_vote(vote);
        let is_found = node.store_statements().contains(&EvidenceKind::HiddenVote);
        assert_eq!(is_found, received.iter().any(|(_, it)| *it == sibling), "{received:?}");
    }
}

/// Counts the point lookups of a request.
struct CountingStore<'store>(&'store mut MemoryStore, std::cell::Cell<usize>);

impl OrderedMap for CountingStore<'_> {
    fn get_value(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.1.update(|count| count + 1);
        self.0.get_value(key)
    }

    fn set_value(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.0.set_value(key, value)
    }

    fn find_first(&self, keys: std::ops::Range<&[u8]>) -> Option<KeyValue> {
        self.0.find_first(keys)
    }

    fn find_last(&self, keys: std::ops::Range<&[u8]>) -> Option<KeyValue> {
        self.0.find_last(keys)
    }
}

#[test]
fn late_headers_neither_lengthen_a_request_nor_lose_a_comparison() {
    let mut node = Node::new(0);
    let chain = build_chain(node.epochs.current(), None, 1000, 0);
    let build_record = |block, headers: &[Header]| {
        let signed = node.sign_statement(Statement::Vote(block));
        StatementRecord { epoch: Epoch(0), signed, headers: headers.to_vec() }
    };
    let build_header_record = |header: Header| build_record(header.compute_id(), &[header]);
    // Each view has two votes that `chain` links. Only those of the last view conflict.
    let mut records = Vec::new();
    for view in (100..=200).map(View) {
        let lower = BlockId { view, ..chain[0].header.compute_id() };
        records.push(build_record(if view.0 < 200 { lower } else { invent_block(200, 1) }, &[]));
        records.push(build_header_record(Header { view, ..chain[999].header }));
    }
    records.extend(chain[1..999].iter().rev().map(|block| build_header_record(block.header)));
    let progress = Progress { epoch: Epoch(0), view: VIEW, committed_height: Height(0) };
    for records in records.chunks(MAX_PAGE_WEIGHT / 3).map(<[_]>::to_vec).map(build_shared_records)
    {
        let page = StatementPage { start: ShareCursor::START, records, sender_progress: progress };
        let request = StoreRequest {
            own_statements: Vec::new(),
            round_peer_count: 0,
            is_idle: false,
            committed_records: BTreeSet::new(),
            epochs: node.epochs.clone(),
            progress,
            logged_height: Height(0),
            statements: Arc::default(),
            priority_counts: BTreeMap::new(),
            pages: [(SIGNER_ID, page)].into(),
            ready_peers: Vec::new(),
            shared_end: ShareCursor::START,
        };
        let mut store = CountingStore(&mut node.store, 0.into());
        handle_store_request(&mut store, &node.ledger, request);
        assert!(store.1.get() < 50_000, "a request took {} lookups", store.1.get());
    }
    node.restart();
    assert_eq!(node.store_statements(), CONFLICTING_VOTES);
}

#[test]
fn a_second_vote_in_the_newest_slot_is_evidence_without_the_store() {
    let mut node = Node::new(5);
    node.receive_vote(node.get_committed_id(5));
    node.receive_vote(invent_block(1, 5));
    assert!(node.has_immediate_evidence());
    node.restart();
    node.receive_vote(node.get_committed_id(5));
    node.receive_signed_vote(SIGNER_ID, invent_block(1, 5), INVALID_SIGNATURE);
    assert!(node.witness.poll_event().is_none());
}

#[test]
fn a_second_vote_in_a_lower_slot_is_evidence_without_the_store() {
    let mut node = Node::new(5);
    [invent_block(1, 20), node.get_committed_id(3), invent_block(1, 3)]
        .into_iter()
        .for_each(|block| node.receive_vote(block));
    assert!(node.has_immediate_evidence());
}

#[test]
fn padding_with_higher_slots_evicts_no_recent_vote() {
    let build_paddings: [fn(u64) -> BlockId; 4] = [
        |index| invent_block(1000 + index, 3),
        |index| invent_block(1, 10_000 + index),
        |index| invent_block(2, index),
        |index| invent_block(0, index),
    ];
    let mut node = Node::new(2000);
    node.store_statements();
    node.receive_vote(node.get_committed_id(2000));
    for block in build_paddings.into_iter().flat_map(|build| (0..2000).map(build)) {
        node.receive_signed_vote(SIGNER_ID, block, INVALID_SIGNATURE);
    }
    node.receive_vote(invent_block(1, 2000));
    assert!(node.has_immediate_evidence());
}

#[test]
fn slots_are_reserved_along_a_long_uncommitted_chain() {
    let mut node = Node::new(1000);
    let uncommitted = node.ledger.0.split_off(5);
    node.exhaust_quota();
    for block in &uncommitted {
        node.witness.observe_logged_block(node.now, block, node.epochs.current());
    }
    node.receive_vote(invent_block(1, 1000));
    assert_eq!(node.store_statements(), []);
    node.restart();
    node.receive_vote(uncommitted.last().unwrap().header.compute_id());
    assert_eq!(node.store_statements(), CONFLICTING_VOTES);
}
