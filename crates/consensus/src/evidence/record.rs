//! The unit that the witness queues, stores and shares, and where messages carry it.

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::limits::PIPELINE_WINDOW;
use nuvale_types::{
    Block, BlockId, Certificate, Committee, Epoch, EpochChain, Header, Height, Justification, Lock,
    NodeId, Signature, SignedStatement, Statement, View,
};

use crate::{Message, Report, Vote};

/// The most headers of one record. The proof of a report has no more (V2).
pub(super) const MAX_RECORD_HEADERS: usize = PIPELINE_WINDOW as usize;

/// A statement whose signature may be invalid.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StatementRecord {
    pub epoch: Epoch,
    pub signed: SignedStatement,
    /// Empty, or a chain that ends with the statement's block. It links statements of two heights.
    pub headers: Vec<Header>,
}

impl StatementRecord {
    /// The record's size, in units of about 150 bytes.
    pub(super) fn get_weight(&self) -> usize {
        1 + 2 * self.headers.len()
    }
}

pub(super) fn is_valid(epochs: &EpochChain, epoch: Epoch, signed: &SignedStatement) -> bool {
    epochs.get_committee(epoch).and_then(|committee| signed.verify(committee)).is_ok()
}

/// The order of one signer's statements of one kind.
pub(super) type Slot = (View, Height);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum StatementKind {
    Proposal,
    Vote,
    Report,
    ViewStart,
}

impl StatementKind {
    pub const ALL: [Self; 4] = [Self::Proposal, Self::Vote, Self::Report, Self::ViewStart];
}

pub(super) fn get_kind(statement: &Statement) -> StatementKind {
    match statement {
        Statement::Proposal(_) => StatementKind::Proposal,
        Statement::Vote(_) => StatementKind::Vote,
        Statement::Report { .. } => StatementKind::Report,
        Statement::ViewStart { .. } => StatementKind::ViewStart,
    }
}

pub(super) fn get_slot(statement: &Statement) -> Slot {
    (statement.view(), statement.find_block().map_or(Height(0), |block| block.height))
}

/// The height whose commit decides whether `statement` is a committed statement. No report is one.
pub(super) fn find_deciding_height(statement: &Statement) -> Option<Height> {
    match *statement {
        Statement::Proposal(block) | Statement::Vote(block) => Some(block.height),
        Statement::ViewStart { base_height, .. } => Some(base_height.next()),
        Statement::Report { .. } => None,
    }
}

/// Whether `statement` names a committed block, or the base of a view that has committed one. No
/// two such statements conflict.
pub(super) fn is_committed_statement(
    statement: &Statement,
    mut find_committed_id: impl FnMut(Height) -> Option<BlockId>,
) -> bool {
    match *statement {
        Statement::Proposal(block) | Statement::Vote(block) => {
            find_committed_id(block.height) == Some(block)
        }
        Statement::ViewStart { view, base_height, base_digest } => {
            find_committed_id(base_height.next()).is_some_and(|first| first.view == view)
                && find_committed_id(base_height)
                    .is_some_and(|base| base.view < view && base.digest == base_digest)
        }
        Statement::Report { .. } => false,
    }
}

/// Passes every statement in a message, block or certificate to `accept_record`.
pub(super) struct Extractor<'epoch, F> {
    pub epoch: Epoch,
    /// `None` in an epoch that the node has not reached, whose leaders it does not know.
    pub committee: Option<&'epoch Committee>,
    pub accept_record: F,
}

impl<F: FnMut(StatementRecord)> Extractor<'_, F> {
    pub fn extract_from_message(&mut self, sender: NodeId, message: &Message) {
        match message {
            Message::Proposal { block, .. } => self.extract_from_block(block),
            Message::Blocks(blocks) => {
                blocks.iter().for_each(|block| self.extract_from_block(block))
            }
            Message::CommittedPage(page) => {
                page.get_blocks().iter().for_each(|it| self.extract_from_block(&it.block));
                page.certificates.iter().for_each(|it| self.extract_from_certificate(it));
            }
            Message::Echoes(echoes) => self.extract_from_votes(sender, echoes, Statement::Proposal),
            Message::Lock(lock) => self.extract_from_lock(lock),
            Message::Votes(votes) => self.extract_from_votes(sender, votes, Statement::Vote),
            Message::Report(report) => self.extract_from_report(report),
            Message::NewView { reports, .. } => {
                reports.iter().for_each(|report| self.extract_from_report(report))
            }
            Message::ViewStart(signed) => self.emit_statement(*signed),
            Message::PollReply { statements, .. } => {
                statements.iter().for_each(|signed| self.emit_statement(*signed))
            }
            _ => {}
        }
    }

    pub fn extract_from_block(&mut self, block: &Block) {
        let header = &block.header;
        self.emit_proposal(header.compute_id(), block.proposal_signature, &[*header]);
        self.extract_from_justification(block.justification.as_ref(), header);
    }

    pub fn extract_from_certificate(&mut self, certificate: &Certificate) {
        let statement = Statement::Vote(certificate.header.compute_id());
        certificate.votes.iter().for_each(|vote| self.emit_statement(vote.attach_to(statement)));
    }

    fn extract_from_votes(
        &mut self,
        node_id: NodeId,
        votes: &[Vote],
        build_statement: fn(BlockId) -> Statement,
    ) {
        for &Vote { block, signature, proposal_signature } in votes {
            let statement = build_statement(block);
            self.emit_statement(SignedStatement { node_id, statement, signature });
            self.emit_proposal(block, proposal_signature, &[]);
        }
    }

    fn extract_from_lock(&mut self, lock: &Lock) {
        let statement = lock.get_statement();
        lock.signatures.iter().for_each(|signed| self.emit_statement(signed.attach_to(statement)));
    }

    fn extract_from_report(&mut self, report: &Report) {
        self.emit_statement(report.signed);
        report.lock.iter().for_each(|lock| self.extract_from_lock(lock));
        if let Some(proof) = &report.proof
            && let Some(voted) = proof.headers.last()
        {
            let headers = &proof.headers[proof.headers.len().saturating_sub(MAX_RECORD_HEADERS)..];
            self.emit_proposal(voted.compute_id(), proof.proposal_signature, headers);
            self.extract_from_justification(proof.justification.as_ref(), voted);
        }
    }

    fn extract_from_justification(&mut self, found: Option<&Justification>, header: &Header) {
        let Some(justification) = found else { return };
        let statement = justification.get_statement(header);
        for signature in justification.signatures() {
            self.emit_statement(signature.attach_to(statement));
        }
    }

    fn emit_proposal(&mut self, block: BlockId, signature: Signature, headers: &[Header]) {
        if let Some(committee) = self.committee {
            let signed = SignedStatement::from_proposal(committee, block, signature);
            let headers = headers.to_vec();
            (self.accept_record)(StatementRecord { epoch: self.epoch, signed, headers });
        }
    }

    fn emit_statement(&mut self, signed: SignedStatement) {
        (self.accept_record)(StatementRecord { epoch: self.epoch, signed, headers: Vec::new() });
    }
}

pub(super) fn find_certificate(message: &Message) -> Option<&std::sync::Arc<Certificate>> {
    match message {
        Message::Certificate(certificate) => Some(certificate),
        Message::Heartbeat { certificate, .. } | Message::PollReply { certificate, .. } => {
            certificate.as_ref()
        }
        _ => None,
    }
}
