//! Alters what a Byzantine node sends, differently for each recipient, and signs it again.

use std::sync::Arc;

use nuvale_consensus::{Envelope, Message, Report, Vote};
use nuvale_types::{
    Block, BlockId, Certificate, Committee, Digest, Header, Justification, Lock, Signature,
    SignedStatement, Statement, Timeout, View,
};

use crate::Packet;
use crate::host::corrupt_page;
use crate::identity::Identity;
use crate::random::Random;

const MAX_REMEMBERED_MESSAGES: usize = 64;

#[derive(Clone)]
pub(crate) struct Forger {
    identity: Identity,
    /// The probability that a message is altered.
    probability: f64,
    /// A sample of earlier messages, which supply stale but valid parts.
    history: Vec<Envelope>,
}

impl Forger {
    pub fn new(identity: Identity, probability: f64) -> Self {
        Self { identity, probability, history: Vec::new() }
    }

    pub fn forge_packet(
        &mut self,
        packet: &Packet,
        committee: &Committee,
        random: &mut Random,
    ) -> Packet {
        let Packet::Message(original) = packet else { return packet.clone() };
        let mut envelope = original.clone();
        if random.draw_bool(self.probability) {
            match random.draw_index(0..12) {
                0 => alter_number(&mut envelope.epoch.0, random),
                1 => envelope = random.choose_item(&self.history).unwrap_or(original).clone(),
                _ => {
                    Forgery { forger: self, committee, random }.alter_message(&mut envelope.message)
                }
            }
        }
        if !matches!(original.message, Message::Heartbeat { .. } | Message::Timeouts(_)) {
            if self.history.len() == MAX_REMEMBERED_MESSAGES {
                self.history.swap_remove(random.draw_index(0..MAX_REMEMBERED_MESSAGES));
            }
            self.history.push(original.clone());
        }
        Packet::Message(envelope)
    }
}

fn alter_number(number: &mut u64, random: &mut Random) {
    let (lower, higher) = (number.saturating_sub(1), number.saturating_add(1));
    *number =
        random.choose_from([0, lower, lower, higher, higher, higher.saturating_add(70), u64::MAX]);
}

/// Removes or repeats one item.
fn alter_list<T: Clone>(items: &mut Vec<T>, random: &mut Random) {
    let Some(index) = random.choose_item(0..items.len()) else { return };
    let removed = items.remove(index);
    if let Some(first) = items.first_mut().filter(|_| random.draw_bool(0.3)) {
        *first = removed.clone();
        items.push(removed);
    }
}

/// The alteration of one message.
struct Forgery<'run> {
    forger: &'run Forger,
    committee: &'run Committee,
    random: &'run mut Random,
}

impl Forgery<'_> {
    fn sign_statement(&self, statement: Statement) -> SignedStatement {
        self.forger.identity.sign_statement(self.committee, statement)
    }

    fn choose_earlier<T>(&mut self, select: impl Fn(&Message) -> Option<T>) -> Option<T> {
        let messages = self.forger.history.iter().map(|envelope| &envelope.message);
        self.random.choose_item(messages.filter_map(select))
    }

    fn alter_message(&mut self, message: &mut Message) {
        match message {
            Message::Proposal { block, .. } => self.alter_block(block),
            Message::Blocks(blocks) => blocks.iter_mut().for_each(|block| self.alter_block(block)),
            Message::Echoes(echoes) => {
                echoes.iter_mut().for_each(|echo| self.alter_vote(echo, Statement::Proposal))
            }
            Message::Lock(lock) => self.alter_lock(Arc::make_mut(lock)),
            Message::Votes(votes) => {
                votes.iter_mut().for_each(|vote| self.alter_vote(vote, Statement::Vote))
            }
            Message::Certificate(certificate) => self.alter_certificate(certificate),
            Message::Heartbeat { certificate: Some(certificate), .. }
                if self.random.draw_bool(0.5) =>
            {
                self.alter_certificate(certificate);
            }
            Message::Heartbeat { proposal, .. } => self.alter_block_id(proposal),
            Message::VoteLatency { latency_us } => {
                *latency_us = u32::from_le_bytes(self.random.draw_bytes())
            }
            Message::Roles { roles, .. } => alter_list(&mut roles.ingress_ids, self.random),
            Message::Timeouts(timeouts) => {
                let (identity, mut view) = (&self.forger.identity, timeouts[0].view);
                alter_number(&mut view.0, self.random);
                timeouts[0] =
                    Timeout::sign(self.committee, identity.node_id(), view, &identity.host_key);
            }
            Message::Report(report) => self.alter_report(report),
            Message::NewView { view, reports } => match self.random.draw_index(0..4) {
                0 => alter_number(&mut view.0, self.random),
                1 => alter_list(reports, self.random),
                _ => {
                    let node_id = self.forger.identity.node_id();
                    let index = reports.iter().position(|report| report.signed.node_id == node_id);
                    self.alter_report(&mut reports[index.unwrap_or(0)]);
                }
            },
            Message::ViewStart(signed) => self.alter_statement(signed),
            Message::Statements(page) => match page.records.first_mut() {
                Some(shared) if self.random.draw_bool(0.5) => {
                    shared.is_committed ^= self.random.draw_bool(0.5);
                    self.alter_statement(&mut shared.record.signed)
                }
                _ => alter_list(&mut page.records, self.random),
            },
            Message::Clock(announcement) => {
                announcement.offset_ms = i64::from_le_bytes(self.random.draw_bytes());
            }
            Message::RequestCloseSignature { until_ms }
            | Message::CloseSignature { until_ms, .. } => alter_number(until_ms, self.random),
            Message::HaveStatements(cursor) => alter_number(&mut cursor.record_count, self.random),
            Message::FetchBlocks { height, .. } => {
                alter_number(&mut height.0, self.random);
            }
            Message::FetchBatches(digests)
            | Message::QueryBatches(digests)
            | Message::OfferBatches(digests)
            | Message::HaveBatches(digests) => {
                alter_list(digests, self.random);
            }
            Message::SlowWrite { delay_us } => *delay_us = u32::MAX,
            Message::BatchReceived(acknowledgement) => {
                acknowledgement.vote_latency_us = u32::MAX;
                acknowledgement.distance_us = Some(self.random.choose_from([0, u32::MAX]));
            }
            Message::Probe { padding_bytes, .. } => {
                *padding_bytes = self.random.choose_from([0, 5000])
            }
            Message::ProbeReply { id, .. } => alter_number(id, self.random),
            Message::FetchCommitted(request) => alter_number(&mut request.first_index, self.random),
            Message::CommittedPage(page) => match self.random.draw_index(0..3) {
                0 => page.certificates.clear(),
                1 => corrupt_page(page, self.random),
                _ => {
                    page.get_blocks_mut().iter_mut().for_each(|it| self.alter_block(&mut it.block))
                }
            },
            Message::PollReply { reply, certificate, statements } => {
                reply.highest_view = Some(self.random.choose_from([View(0), View(u64::MAX)]));
                reply.is_starting = true;
                *certificate = None;
                statements.clear();
            }
            Message::Evidence(evidence) => {
                let node_id = self.committee.get_leader(evidence.first.statement.view().next());
                (evidence.node_id, evidence.first.node_id, evidence.second.node_id) =
                    (node_id, node_id, node_id);
            }
            Message::FetchEvidence
            | Message::Poll { .. }
            | Message::RecoveryProof(_)
            | Message::EpochEnded
            | Message::FetchCertificate
            | Message::FetchCommitLatency
            | Message::CommitLatency { .. }
            | Message::LostBatch(_)
            | Message::PauseLiveTraffic(_) => {}
        }
    }

    fn alter_block_id(&mut self, block: &mut BlockId) {
        match self.random.draw_index(0..3) {
            0 => alter_number(&mut block.view.0, self.random),
            1 => alter_number(&mut block.height.0, self.random),
            _ => block.digest = Digest(self.random.draw_bytes()),
        }
    }

    fn alter_block(&mut self, shared: &mut Arc<Block>) {
        let earlier = self.choose_earlier(|message| match message {
            Message::Proposal { block, .. } => Some(block.clone()),
            _ => None,
        });
        let earlier = earlier.unwrap_or_else(|| shared.clone());
        let (original_header, block) = (shared.header, Arc::make_mut(shared));
        let header = &mut block.header;
        match self.random.draw_index(0..11) {
            0 => alter_number(&mut header.view.0, self.random),
            1 => alter_number(&mut header.height.0, self.random),
            2 => header.parent = earlier.header.parent,
            3 => alter_number(&mut header.checkpoint.size, self.random),
            4 => alter_number(&mut header.prepared.checkpoint.size, self.random),
            5 => {
                (header.prepared, block.justification) =
                    (earlier.header.prepared, earlier.justification.clone())
            }
            6 => block.justification = earlier.justification.clone(),
            7 => {
                if let Some(
                    Justification::Votes(signatures) | Justification::ViewStarts(signatures),
                ) = &mut block.justification
                {
                    signatures[0].signature = Signature::ZERO;
                }
            }
            8 => {
                block.batch_digests.push(*earlier.batch_digests.first().unwrap_or(&Digest::ZERO));
                header.batch_list_digest =
                    Header::hash_block_content(&block.batch_digests, &block.skipped_submissions);
            }
            // The block stays valid, so this is an equivocation.
            _ => {
                let change_ms = self.random.choose_from([1, 1_900, -1_900, 1 << 31, -1 << 31]);
                header.timestamp_ms = header.timestamp_ms.saturating_add_signed(change_ms);
            }
        }
        if *header != original_header {
            block.proposal_signature =
                self.sign_statement(Statement::Proposal(header.compute_id())).signature;
        }
    }

    fn alter_vote(&mut self, vote: &mut Vote, build_statement: fn(BlockId) -> Statement) {
        if self.random.draw_bool(0.25) {
            vote.signature = vote.proposal_signature;
        } else {
            self.alter_block_id(&mut vote.block);
            vote.signature = self.sign_statement(build_statement(vote.block)).signature;
        }
    }

    fn alter_lock(&mut self, lock: &mut Lock) {
        match self.random.draw_index(0..3) {
            0 => self.alter_block_id(&mut lock.block),
            _ => alter_list(&mut lock.signatures, self.random),
        }
    }

    fn alter_certificate(&mut self, certificate: &mut Arc<Certificate>) {
        let certificate = Arc::make_mut(certificate);
        match self.random.draw_index(0..3) {
            0 => alter_number(&mut certificate.header.height.0, self.random),
            _ => alter_list(&mut certificate.votes, self.random),
        }
    }

    fn alter_statement(&mut self, signed: &mut SignedStatement) {
        let mut statement = signed.statement;
        match &mut statement {
            Statement::Proposal(block) | Statement::Vote(block) => self.alter_block_id(block),
            Statement::ViewStart { base_height, .. } if self.random.draw_bool(0.5) => {
                alter_number(&mut base_height.0, self.random);
            }
            Statement::Report { view, .. } | Statement::ViewStart { view, .. } => {
                alter_number(&mut view.0, self.random);
            }
        }
        *signed = self.sign_statement(statement);
    }

    /// Mostly hides the last vote behind an earlier one, which leaves the report valid.
    fn alter_report(&mut self, report: &mut Report) {
        match (self.random.draw_index(0..6), &mut report.proof) {
            (0, _) => self.alter_statement(&mut report.signed),
            (1, Some(proof)) => alter_list(&mut proof.headers, self.random),
            (2, Some(proof)) => proof.justification = None,
            (3, _) if let Some(lock) = &mut report.lock => self.alter_lock(Arc::make_mut(lock)),
            (_, proof) => {
                let earlier = self.choose_earlier(|message| match message {
                    Message::Report(report) => Some((report.proof.clone()?, report.lock.clone())),
                    _ => None,
                });
                report.lock = earlier.as_ref().and_then(|(_, lock)| lock.clone());
                *proof = earlier.map(|(proof, _)| proof);
                let last_vote =
                    proof.as_ref().and_then(|proof| proof.headers.last()).map(Header::compute_id);
                let view = report.signed.statement.view();
                report.signed = self.sign_statement(Statement::Report { view, last_vote });
            }
        }
    }
}
