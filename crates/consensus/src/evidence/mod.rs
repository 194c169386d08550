//! P5: turns conflicting statements into evidence, and keeps and spreads that evidence.
//!
//! The [`Witness`] runs with consensus. It queues every statement that arrives, and hands them to
//! the [`statement_store`], which runs on a thread of its own, compares them with everything that it
//! has stored, and shares them with all peers. Of two conflicting statements at least one is not on the
//! committed chain. Such a statement is shared at once, so it reaches the node that holds the other.
//!
//! No flood hides a statement: the replica handles a message only after all its statements are
//! queued, and a peer whose queue is full is paused.

mod inbox;
mod newest;
mod received;
mod record;
mod relay;
mod sharing;
mod spool;
mod statement_store;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use nuvale_types::{
    Block, BlockId, Certificate, CommitRule, Committee, Epoch, EpochChain, Evidence, EvidenceKind,
    Height, NodeId, SignedStatement, VerifiedCertificate, VerifiedEvidence, VerifyError, View,
};

use self::inbox::{Context, FULL_QUEUE_WEIGHT, Inbox, MAX_PIPELINE_LEAD, Source};
use self::newest::NewestStatements;
use self::received::ReceivedStatement;
pub use self::record::StatementRecord;
use self::record::{Extractor, StatementKind, find_certificate, get_kind};
use self::relay::{RELAY_CURSOR, Relay};
use self::sharing::{MAX_PAGE_WEIGHT, Progress, Sharing, is_page_urgent};
pub use self::sharing::{ShareCursor, SharedRecord, StatementPage};
pub use self::spool::{SPOOL_RETENTION, SpooledVote};
use self::spool::{is_spooled, select_replayed_votes};
pub use self::statement_store::{
    CommittedBlocks, KeyValue, MemoryStore, OrderedMap, StoreRequest, StoreResponse,
    handle_store_request, load_statement_store,
};
use crate::{Envelope, Message, Recipients, Timestamp};

/// The least time from the store's response to the next request. Each request costs one write.
const STORE_INTERVAL: Duration = Duration::from_millis(200);
/// While blocks commit, one peer per interval gets the committed statements, and the node's own are stored.
const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// Without a commit for that long, each request is a round with this many peers.
const IDLE_ROUND_PEER_COUNT: usize = 2;
/// How often the queues are relayed and compacted while the store does not respond.
const COMPACTION_INTERVAL: Duration = Duration::from_secs(1);
/// The least time between two writes that one peer's votes bring forward.
const EXPEDITE_INTERVAL: Duration = Duration::from_secs(1);
/// A peer with this many queued pages is paused. An honest one waits for the answer to each.
const MAX_QUEUED_PAGES: usize = 8;
/// Per peer and store request, how many votes are verified because their slot has another. An honest peer sends none.
const MAX_CHECKED_VOTES: usize = 8;

#[derive(Clone, Debug)]
pub(crate) enum WitnessEvent {
    Send(Recipients, Message),
    StoreEvidence(VerifiedEvidence),
    StoreStatements(StoreRequest),
    SpoolVotes(Vec<SpooledVote>),
}

#[derive(Clone, Debug)]
pub(crate) struct Witness {
    /// The first proof of each epoch, node and kind. A broken enclave can produce any number.
    proofs: BTreeMap<(Epoch, NodeId, EvidenceKind), VerifiedEvidence>,
    /// For each peer, the epochs of which it sent evidence before this node could verify any.
    postponed_evidence: BTreeMap<NodeId, (Epoch, Epoch)>,
    /// The peers that have asked for all evidence.
    evidence_askers: BTreeSet<NodeId>,
    inbox: Inbox,
    /// Each peer's last certificate, which heartbeats repeat, and the epoch under which its votes were queued.
    last_certificates: BTreeMap<NodeId, (Epoch, Arc<Certificate>)>,
    newest: NewestStatements,
    sharing: Sharing,
    relay: Relay,
    /// Since the last call to `advance`.
    unspooled_votes: Vec<SpooledVote>,
    /// No queue is empty. Each store request takes the first page of each.
    received_pages: BTreeMap<NodeId, VecDeque<StatementPage>>,
    is_store_busy: bool,
    next_search_at: Option<Timestamp>,
    /// When to consider a request or, while the store is busy, to compact the queues.
    next_step_at: Timestamp,
    is_shutting_down: bool,
    /// During a shutdown: all that was received by this time is stored...
    stored_until: Timestamp,
    /// ...and its value after the request in flight.
    requested_until: Timestamp,
    /// How many of each peer's votes were checked since the last request. The store finds the other conflicts.
    checked_vote_counts: BTreeMap<NodeId, usize>,
    /// When each peer's queue may be expedited again.
    next_expedite_times: BTreeMap<NodeId, Timestamp>,
    /// Whether the next request skips `STORE_INTERVAL`.
    is_expedited: bool,
    /// Failed views can raise it far above the committed height.
    highest_logged: (Epoch, Height),
    /// Of the last call to `advance`.
    progress: Progress,
    /// See [`Context::is_behind`].
    is_behind: bool,
    last_commit_at: Timestamp,
    last_round_at: Timestamp,
    /// R2: the last of each kind that this node's enclave has signed since the previous request.
    own_statements: BTreeMap<StatementKind, (Epoch, SignedStatement)>,
    /// R2: of the last such statement or, before the first, the highest epoch of a stored one that the log lacks.
    signed_epoch: Epoch,
    events: VecDeque<WitnessEvent>,
}

fn get_proof_key(evidence: &Evidence) -> (Epoch, NodeId, EvidenceKind) {
    (evidence.epoch, evidence.node_id, evidence.kind)
}

impl Witness {
    pub fn new(stored: &[VerifiedEvidence]) -> Self {
        Self {
            proofs: stored.iter().map(|proof| (get_proof_key(proof), proof.clone())).collect(),
            postponed_evidence: BTreeMap::new(),
            evidence_askers: BTreeSet::new(),
            inbox: Inbox::default(),
            last_certificates: BTreeMap::new(),
            newest: NewestStatements::default(),
            sharing: Sharing::new(),
            relay: Relay::default(),
            unspooled_votes: Vec::new(),
            received_pages: BTreeMap::new(),
            is_store_busy: false,
            next_search_at: None,
            next_step_at: Timestamp::ZERO,
            is_shutting_down: false,
            stored_until: Timestamp::ZERO,
            requested_until: Timestamp::ZERO,
            checked_vote_counts: BTreeMap::new(),
            next_expedite_times: BTreeMap::new(),
            is_expedited: false,
            highest_logged: (Epoch(0), Height(0)),
            progress: Progress { epoch: Epoch(0), view: View(0), committed_height: Height(0) },
            is_behind: false,
            last_commit_at: Timestamp::ZERO,
            last_round_at: Timestamp::ZERO,
            own_statements: BTreeMap::new(),
            signed_epoch: Epoch(0),
            events: VecDeque::new(),
        }
    }

    pub fn poll_event(&mut self) -> Option<WitnessEvent> {
        self.events.pop_front()
    }

    /// A message of `peer` adds to its own queue, and through consensus to that of the log.
    fn get_peak_weight(&self, peer: NodeId) -> usize {
        self.inbox.get_peak_weight(Source::Peer(peer)).max(self.inbox.get_peak_weight(Source::Log))
    }

    fn get_logged_height(&self) -> Height {
        self.highest_logged.max((self.progress.epoch, self.progress.committed_height)).1
    }

    fn is_idle(&self, now: Timestamp) -> bool {
        now >= self.last_commit_at + ROUND_INTERVAL
    }

    fn count_queued_pages(&self, peer: NodeId) -> usize {
        self.received_pages.get(&peer).map_or(0, VecDeque::len)
    }

    pub fn is_peer_paused(&self, peer: NodeId) -> bool {
        self.get_peak_weight(peer) > FULL_QUEUE_WEIGHT
            || self.count_queued_pages(peer) >= MAX_QUEUED_PAGES
    }

    /// Takes every message of every epoch, whether or not consensus has a use for it. After an error,
    /// which is what a paused `sender` gets, the caller must not handle the message.
    pub fn handle_message(
        &mut self,
        now: Timestamp,
        sender: NodeId,
        envelope: &Envelope,
        epochs: &EpochChain,
    ) -> Result<(), VerifyError> {
        let peak_weight = self.get_peak_weight(sender);
        VerifyError::check_limit("the queued weight", peak_weight, FULL_QUEUE_WEIGHT)?;
        match &envelope.message {
            Message::Evidence(evidence) => self.handle_evidence(now, sender, evidence, epochs)?,
            Message::FetchEvidence => drop(self.evidence_askers.insert(sender)),
            Message::Statements(page) => {
                let weight = page.records.iter().map(|shared| shared.record.get_weight()).sum();
                VerifyError::check_limit("the page's weight", weight, MAX_PAGE_WEIGHT)?;
                if page.start == RELAY_CURSOR {
                    let records = page.records.iter().map(|shared| shared.record.clone());
                    self.queue_records(now, Source::Peer(sender), records);
                    self.send_message(sender, Message::HaveStatements(RELAY_CURSOR));
                    return Ok(());
                }
                let page_count = self.count_queued_pages(sender) + 1;
                VerifyError::check_limit("the queued page count", page_count, MAX_QUEUED_PAGES)?;
                let queue = self.received_pages.entry(sender).or_default();
                queue.retain(|queued| !page.supersedes_page(queued));
                queue.push_back(page.clone());
            }
            Message::HaveStatements(cursor) => {
                if *cursor != RELAY_CURSOR {
                    self.sharing.handle_cursor(sender, *cursor);
                }
                self.relay.handle_answer(sender);
                self.send_relayed_page(sender);
            }
            _ => self.queue_statements(now, sender, envelope, epochs)?,
        }
        Ok(())
    }

    fn queue_records(
        &mut self,
        now: Timestamp,
        source: Source,
        records: impl IntoIterator<Item = StatementRecord>,
    ) {
        let queue = self.inbox.get_queue(source);
        for record in records {
            let received = ReceivedStatement { record, is_committed: false, is_verified: false };
            queue.push_statement(received, now);
        }
    }

    /// Queues the votes of the spool, and spools them again, because the store may not have them yet.
    pub fn replay_votes(&mut self, now: Timestamp, votes: Vec<SpooledVote>, epochs: &EpochChain) {
        let votes = select_replayed_votes(votes, self.get_log_end(epochs));
        let build_record =
            |&(epoch, signed): &SpooledVote| StatementRecord { epoch, signed, headers: Vec::new() };
        self.queue_records(now, Source::Spool, votes.iter().map(build_record));
        self.unspooled_votes.extend(votes);
    }

    fn get_log_end(&self, epochs: &EpochChain) -> (Epoch, Height) {
        let committed = (self.progress.epoch, self.progress.committed_height);
        self.highest_logged.max(committed).max((epochs.current().epoch(), Height(0)))
    }

    fn queue_statements(
        &mut self,
        now: Timestamp,
        sender: NodeId,
        Envelope { epoch, message }: &Envelope,
        epochs: &EpochChain,
    ) -> Result<(), VerifyError> {
        let is_current = *epoch == epochs.current().epoch();
        let max_height = Height(self.get_logged_height().0 + MAX_PIPELINE_LEAD);
        let max_reached = (self.progress.view.next(), max_height);
        let log_end = self.get_log_end(epochs);
        let queue = self.inbox.get_queue(Source::Peer(sender));
        let proof = self.proofs.get(&(*epoch, sender, EvidenceKind::ConflictingVotes));
        let is_proven = proof.is_some_and(|proof| !proof.has_omitted_headers());
        let checked_count = self.checked_vote_counts.entry(sender).or_default();
        let (mut conflict, mut has_unchecked_vote) = (None, false);
        let accept_record = |record: StatementRecord| {
            let vote = (*epoch, record.signed);
            if !self.is_behind && is_spooled(&vote, log_end) {
                self.unspooled_votes.push(vote);
            }
            if is_current && record.signed.node_id == sender {
                let (signed, committee) = (record.signed, epochs.current());
                let others = self.newest.list_other_votes(*epoch, &signed);
                if others.is_empty() || is_proven || conflict.is_some() {
                    self.newest.record_claimed(*epoch, signed, max_reached);
                } else if *checked_count == MAX_CHECKED_VOTES {
                    has_unchecked_vote = true;
                } else {
                    *checked_count += 1;
                    // Only a valid vote replaces another, which may be half of a proof.
                    if signed.verify(committee).is_ok() {
                        conflict = others.into_iter().find_map(|other| {
                            let evidence =
                                Evidence::from_statements(*epoch, other, signed, Vec::new())?;
                            evidence.verify(committee).ok()
                        });
                        self.newest.record_claimed(*epoch, signed, max_reached);
                    }
                }
            }
            let received = ReceivedStatement { record, is_committed: false, is_verified: false };
            queue.push_statement(received, now);
        };
        let committee = epochs.get_committee(*epoch).ok().map(Arc::as_ref);
        let mut extractor = Extractor { epoch: *epoch, committee, accept_record };
        extractor.extract_from_message(sender, message);
        if let Some(certificate) = find_certificate(message)
            && (self.last_certificates.insert(sender, (*epoch, certificate.clone())))
                .is_none_or(|(last_epoch, last)| (last_epoch, &last) != (*epoch, certificate))
        {
            extractor.extract_from_certificate(certificate);
        }
        // This evidence is sent to the peers before the message has any other effect.
        conflict.into_iter().for_each(|evidence| self.keep_evidence(evidence));
        if !has_unchecked_vote {
            return Ok(());
        }
        // The message has no effect but on the store, so a crash before that write equals its loss in transit.
        self.expedite_peer(now, sender);
        VerifyError::check_limit(
            "the count of votes in occupied slots",
            MAX_CHECKED_VOTES + 1,
            MAX_CHECKED_VOTES,
        )
    }

    /// `peer` has voted against a block in the log, so its queue may hold both halves of a proof. They
    /// go to the store at once.
    pub fn expedite_peer(&mut self, now: Timestamp, peer: NodeId) {
        let allowed_at = self.next_expedite_times.entry(peer).or_default();
        if now >= *allowed_at {
            (*allowed_at, self.is_expedited) = (now + EXPEDITE_INTERVAL, true);
            self.inbox.get_queue(Source::Peer(peer)).expedite_statements();
        }
    }

    /// Takes a block whose signatures are verified, and which is in the log.
    pub fn observe_logged_block(&mut self, now: Timestamp, block: &Block, committee: &Committee) {
        self.highest_logged = self.highest_logged.max((block.header.epoch, block.header.height));
        // Operators sign a recovery block (C5), and no enclave does.
        if !block.header.is_recovery() {
            self.build_log_extractor(now, committee.epoch(), Some(committee))
                .extract_from_block(block);
        }
    }

    /// Takes a certificate and the blocks that it newly commits.
    pub fn observe_commit(
        &mut self,
        now: Timestamp,
        certificate: &VerifiedCertificate,
        blocks: impl Iterator<Item = BlockId>,
    ) {
        let epoch = certificate.header.epoch;
        self.last_commit_at = now;
        blocks.for_each(|block| self.inbox.record_committed_block(epoch, block));
        if !certificate.header.is_recovery() {
            self.build_log_extractor(now, epoch, None).extract_from_certificate(certificate);
        }
    }

    fn build_log_extractor<'epoch>(
        &mut self,
        now: Timestamp,
        epoch: Epoch,
        committee: Option<&'epoch Committee>,
    ) -> Extractor<'epoch, impl FnMut(StatementRecord)> {
        let (newest, queue) = (&mut self.newest, self.inbox.get_queue(Source::Log));
        let accept_record = move |record: StatementRecord| {
            newest.record_verified(record.epoch, record.signed);
            let received = ReceivedStatement { record, is_committed: false, is_verified: true };
            queue.push_statement(received, now);
        };
        Extractor { epoch, committee, accept_record }
    }

    /// Lets a statement that the caller has verified count as its signer's newest at once.
    /// Otherwise one that another node relayed counts only when the store has verified it.
    pub fn record_verified(&mut self, epoch: Epoch, signed: SignedStatement) {
        self.newest.record_verified(epoch, signed);
    }

    /// R2: takes what this node's enclave has signed, which shows later whether its counter went back.
    pub fn record_own_statement(&mut self, epoch: Epoch, signed: SignedStatement) {
        self.newest.record_verified(epoch, signed);
        self.own_statements.insert(get_kind(&signed.statement), (epoch, signed));
        self.signed_epoch = epoch;
    }

    pub fn get_signed_epoch(&self) -> Epoch {
        self.signed_epoch
    }

    /// Like [`Witness::record_verified`], for each vote.
    pub fn record_certificate(&mut self, certificate: &VerifiedCertificate) {
        let accept_record =
            |record: StatementRecord| self.newest.record_verified(record.epoch, record.signed);
        Extractor { epoch: certificate.header.epoch, committee: None, accept_record }
            .extract_from_certificate(certificate);
    }

    /// R1: the signer's highest valid statement of each kind in the committee's epoch.
    pub fn get_newest_statements(
        &self,
        node_id: NodeId,
        committee: &Committee,
    ) -> Vec<SignedStatement> {
        self.newest.list_statements(node_id, committee)
    }

    pub fn handle_connection(&mut self, peer: NodeId, is_connected: bool) {
        self.relay.handle_connection(peer, is_connected);
        if is_connected {
            self.sharing.add_peer(peer);
            self.send_all_evidence(peer);
        } else {
            self.sharing.remove_peer(peer);
        }
    }

    pub fn handle_store_response(&mut self, now: Timestamp, response: StoreResponse) {
        (self.is_store_busy, self.next_step_at) = (false, now + STORE_INTERVAL);
        self.stored_until = self.requested_until;
        self.sharing.end = response.shared_end;
        self.relay.finish_request();
        self.next_search_at = response.search_delay.map(|delay| now + delay);
        if response.is_store_reset {
            // A connected peer sends no page while its cursor for this node is at its list's end.
            let message = Message::HaveStatements(ShareCursor::START);
            self.events.push_back(WitnessEvent::Send(Recipients::All, message));
        }
        for (epoch, signed) in response.verified_statements {
            self.newest.record_verified(epoch, signed);
        }
        // As verified ones, they would replace all that peers show of the current epoch.
        for (epoch, signed) in response.later_own_statements {
            self.newest.record_claimed(epoch, signed, (View(0), Height(0)));
            self.signed_epoch = self.signed_epoch.max(epoch);
        }
        let mut found = response.evidence;
        found.sort_by_key(|evidence| evidence.has_omitted_headers());
        found.into_iter().for_each(|evidence| self.keep_evidence(evidence));
        for (peer, message) in response.messages {
            if matches!(message, Message::Statements(_)) {
                let priority_count = response.priority_counts.get(&peer).copied().unwrap_or(0);
                self.sharing.record_sent_page(peer, now, priority_count);
            }
            self.send_message(peer, message);
        }
    }

    /// From now on no statement waits for an interval or a commit.
    pub fn handle_shutdown(&mut self) {
        self.is_shutting_down = true;
    }

    pub fn has_stored_statements(&self, received_by: Timestamp) -> bool {
        self.stored_until >= received_by
    }

    /// Sets no timer, because the replica advances at least once per heartbeat interval.
    pub fn advance(
        &mut self,
        now: Timestamp,
        epochs: &EpochChain,
        view: View,
        committed_height: Height,
        own_id: NodeId,
    ) {
        let progress = Progress { epoch: epochs.current().epoch(), view, committed_height };
        self.progress = progress;
        if !self.unspooled_votes.is_empty() {
            let votes = std::mem::take(&mut self.unspooled_votes);
            self.events.push_back(WitnessEvent::SpoolVotes(votes));
        }
        let is_shutting_down = self.is_shutting_down;
        if now < self.next_step_at
            && (self.is_store_busy || !is_shutting_down && !self.is_expedited)
        {
            return;
        }
        if self.is_store_busy {
            self.next_step_at = now + COMPACTION_INTERVAL;
            self.relay_statements(epochs);
            return self.inbox.compact_queues(epochs);
        }
        (self.next_step_at, self.is_expedited) = (now + STORE_INTERVAL, false);
        self.exchange_evidence(progress.epoch);
        let reached_height = self.newest.get_reached_height(epochs.current());
        let logged_height = self.get_logged_height();
        let is_behind = reached_height.0 > logged_height.0 + MAX_PIPELINE_LEAD / 2;
        self.is_behind = is_behind;
        let context = Context { now, progress, logged_height, is_behind, is_shutting_down };
        let ready_peers = self.sharing.list_ready_peers(now, own_id);
        let iter_cursors = || ready_peers.iter().map(|(_, cursor)| *cursor);
        let is_idle = self.is_idle(now);
        let is_round_due =
            is_shutting_down || is_idle || now >= self.last_round_at + ROUND_INTERVAL;
        let has_round_work = iter_cursors().any(|cursor| cursor != Some(self.sharing.end))
            || !self.own_statements.is_empty()
            || !self.received_pages.is_empty();
        if is_round_due && has_round_work
            || iter_cursors().any(|cursor| is_page_urgent(cursor, self.sharing.end))
            || self.next_search_at.is_some_and(|time| time <= now)
            || self.received_pages.values().any(|queue| queue.len() > 1 || !queue[0].may_wait())
            || self.inbox.is_request_due(context)
        {
            let round_peer_count = match (is_shutting_down, is_idle) {
                (true, _) => usize::MAX,
                (_, true) => IDLE_ROUND_PEER_COUNT,
                // A round that is almost due shares the write of this request.
                _ => usize::from(now + STORE_INTERVAL >= self.last_round_at + ROUND_INTERVAL),
            };
            self.request_store(context, epochs, ready_peers, round_peer_count);
        }
        if is_shutting_down && self.received_pages.is_empty() && !self.inbox.is_request_due(context)
        {
            self.requested_until = now;
            if !self.is_store_busy {
                self.stored_until = now;
            }
        }
    }

    /// Sends the peers the valid statements that are only in memory.
    pub fn relay_statements(&mut self, epochs: &EpochChain) {
        self.relay.collect_records(&self.inbox, self.received_pages.values().flatten(), epochs);
        self.relay.list_peers().into_iter().for_each(|peer| self.send_relayed_page(peer));
    }

    fn send_relayed_page(&mut self, peer: NodeId) {
        if let Some(page) = self.relay.take_page(peer, self.progress) {
            self.send_message(peer, Message::Statements(page));
        }
    }

    fn request_store(
        &mut self,
        context: Context,
        epochs: &EpochChain,
        ready_peers: Vec<(NodeId, Option<ShareCursor>)>,
        round_peer_count: usize,
    ) {
        (self.is_store_busy, self.next_step_at) = (true, context.now + COMPACTION_INTERVAL);
        if round_peer_count > 0 {
            self.last_round_at = context.now;
        }
        let queues = self.received_pages.iter_mut();
        let pages: BTreeMap<_, _> =
            queues.filter_map(|(peer, queue)| Some((*peer, queue.pop_front()?))).collect();
        self.received_pages.retain(|_, queue| !queue.is_empty());
        let mut statements = self.inbox.take_statements(context);
        // The store then verifies only the highest of these, and reads no header for any.
        let mut committed_records = BTreeSet::new();
        for (peer, page) in &pages {
            for (index, SharedRecord { record, .. }) in page.records.iter().enumerate() {
                if self.inbox.is_recently_committed(record) {
                    let record = record.clone();
                    statements.push(ReceivedStatement {
                        record,
                        is_committed: true,
                        is_verified: false,
                    });
                    committed_records.insert((*peer, index));
                }
            }
        }
        let statements = Arc::new(statements);
        self.relay.start_request(statements.clone(), pages.clone());
        self.events.push_back(WitnessEvent::StoreStatements(StoreRequest {
            epochs: epochs.clone(),
            progress: context.progress,
            logged_height: context.logged_height,
            is_idle: self.is_idle(context.now),
            statements,
            pages,
            committed_records,
            ready_peers,
            priority_counts: self.sharing.list_priority_counts(),
            round_peer_count,
            shared_end: self.sharing.end,
            own_statements: std::mem::take(&mut self.own_statements).into_values().collect(),
        }));
        self.checked_vote_counts.clear();
    }

    fn handle_evidence(
        &mut self,
        now: Timestamp,
        sender: NodeId,
        evidence: &Evidence,
        epochs: &EpochChain,
    ) -> Result<(), VerifyError> {
        let epoch = evidence.epoch;
        match epochs.get_committee(epoch) {
            Ok(_) if !self.is_evidence_needed(evidence) => {}
            // The store checks the two statements against the log, once it can read both heights.
            Ok(_) if evidence.has_omitted_headers() => {
                let build_record = |signed| StatementRecord { epoch, signed, headers: Vec::new() };
                self.queue_records(
                    now,
                    Source::Peer(sender),
                    [evidence.second, evidence.first].map(build_record),
                );
            }
            Ok(committee) => self.keep_evidence(evidence.clone().verify(committee)?),
            Err(_) => {
                let range = self.postponed_evidence.entry(sender).or_insert((epoch, epoch));
                *range = (range.0.min(epoch), range.1.max(epoch));
            }
        }
        Ok(())
    }

    /// Asks again for the evidence of epochs that the node has now reached, and answers such requests.
    fn exchange_evidence(&mut self, epoch: Epoch) {
        for (peer, (lowest, highest)) in std::mem::take(&mut self.postponed_evidence) {
            if lowest <= epoch {
                self.send_message(peer, Message::FetchEvidence);
            }
            if highest > epoch {
                self.postponed_evidence.insert(peer, (lowest.max(epoch.next()), highest));
            }
        }
        for peer in std::mem::take(&mut self.evidence_askers) {
            self.send_all_evidence(peer);
        }
    }

    fn is_evidence_needed(&self, evidence: &Evidence) -> bool {
        let stored = self.proofs.get(&get_proof_key(evidence));
        stored.is_none_or(|stored| evidence.supersedes_evidence(stored))
    }

    pub fn keep_evidence(&mut self, evidence: VerifiedEvidence) {
        if !self.is_evidence_needed(&evidence) {
            return;
        }
        tracing::warn!(node_id = %evidence.node_id, kind = ?evidence.kind, "found evidence of a broken enclave");
        self.events.push_back(WitnessEvent::Send(Recipients::All, build_message(&evidence)));
        self.events.push_back(WitnessEvent::StoreEvidence(evidence.clone()));
        self.proofs.insert(get_proof_key(&evidence), evidence);
    }

    fn send_all_evidence(&mut self, peer: NodeId) {
        let build_event = |proof| WitnessEvent::Send(Recipients::One(peer), build_message(proof));
        self.events.extend(self.proofs.values().map(build_event));
    }

    fn send_message(&mut self, peer: NodeId, message: Message) {
        self.events.push_back(WitnessEvent::Send(Recipients::One(peer), message));
    }

    /// Whether evidence of any epoch names the node's current enclave key.
    fn is_named(&self, node_id: NodeId, epochs: &EpochChain) -> bool {
        let find_key =
            |epoch| Some(epochs.get_committee(epoch).ok()?.get_voter(node_id).ok()?.enclave_key);
        self.proofs.keys().any(|&(epoch, named_id, _)| {
            named_id == node_id && find_key(epoch) == find_key(epochs.current().epoch())
        })
    }

    /// V1: a named node does not lead, as long as that leaves a majority of nodes that do. An
    /// `enclave-only` ledger is the control that trusts enclaves, so it only records evidence.
    pub fn list_excluded_leaders(&self, epochs: &EpochChain) -> BTreeSet<NodeId> {
        let (committee, configuration) = (epochs.current(), epochs.current().configuration());
        let node_ids = configuration.nodes.iter().map(|node| node.id);
        let named: BTreeSet<_> =
            node_ids.filter(|node_id| self.is_named(*node_id, epochs)).collect();
        let is_excluding = configuration.commit_rule == CommitRule::Hybrid
            && named.len() < committee.quorums().majority;
        if is_excluding { named } else { BTreeSet::new() }
    }
}

fn build_message(evidence: &VerifiedEvidence) -> Message {
    Message::Evidence(Box::new(Evidence::clone(evidence)))
}
