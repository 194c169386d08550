//! Signs arbitrary messages, so that random input gets past signature checks.

use std::sync::Arc;

use nuvale_consensus::{Message, Report, Vote};
use nuvale_types::{
    Block, BlockId, Certificate, Committee, Header, Lock, NodeId, NodeSignature, Signature,
    SignedStatement, SigningKey, Statement, Timeout,
};

/// A node whose host and enclave keys are both exposed.
pub struct MessageSigner {
    pub committee: Arc<Committee>,
    pub node_id: NodeId,
    pub enclave_key: SigningKey,
    pub host_key: SigningKey,
}

impl MessageSigner {
    /// Makes every signature of this node in `message` valid.
    pub fn sign_message(&self, message: &mut Message) {
        match message {
            Message::Proposal { block, .. } => self.sign_block(block),
            Message::Blocks(blocks) => blocks.iter_mut().for_each(|block| self.sign_block(block)),
            Message::CommittedPage(page) => {
                page.get_blocks_mut().iter_mut().for_each(|it| self.sign_block(&mut it.block));
            }
            Message::Echoes(echoes) => self.sign_votes(echoes, Statement::Proposal),
            Message::Lock(lock) => self.sign_lock(lock),
            Message::Votes(votes) => self.sign_votes(votes, Statement::Vote),
            Message::Certificate(certificate)
            | Message::Heartbeat { certificate: Some(certificate), .. } => {
                let Certificate { header, votes } = Arc::make_mut(certificate);
                self.sign_share(votes, Statement::Vote(header.compute_id()));
            }
            Message::Timeouts(timeouts) => {
                for timeout in timeouts.iter_mut().filter(|own| own.node_id == self.node_id) {
                    *timeout =
                        Timeout::sign(&self.committee, self.node_id, timeout.view, &self.host_key);
                }
            }
            Message::Report(report) => self.sign_report(report),
            Message::NewView { reports, .. } => {
                reports.iter_mut().for_each(|report| self.sign_report(report));
            }
            Message::ViewStart(signed) => self.sign_statement(signed),
            Message::Statements(page) => {
                page.records.iter_mut().for_each(|it| self.sign_statement(&mut it.record.signed));
            }
            Message::PollReply { statements, .. } => {
                statements.iter_mut().for_each(|signed| self.sign_statement(signed));
            }
            Message::Evidence(evidence) => {
                self.sign_statement(&mut evidence.first);
                self.sign_statement(&mut evidence.second);
            }
            _ => {}
        }
    }

    fn compute_signature(&self, statement: Statement) -> Signature {
        let (ledger_id, epoch) = (self.committee.ledger_id(), self.committee.epoch());
        self.enclave_key.sign(&statement.encode_signed_bytes(ledger_id, epoch))
    }

    fn sign_statement(&self, signed: &mut SignedStatement) {
        if signed.node_id == self.node_id {
            signed.signature = self.compute_signature(signed.statement);
        }
    }

    fn sign_votes(&self, votes: &mut [Vote], build_statement: fn(BlockId) -> Statement) {
        for vote in votes {
            vote.signature = self.compute_signature(build_statement(vote.block));
            if self.committee.get_leader(vote.block.view) == self.node_id {
                vote.proposal_signature = self.compute_signature(Statement::Proposal(vote.block));
            }
        }
    }

    fn sign_lock(&self, lock: &mut Arc<Lock>) {
        let statement = lock.get_statement();
        self.sign_share(&mut Arc::make_mut(lock).signatures, statement);
    }

    fn sign_share(&self, shares: &mut [NodeSignature], statement: Statement) {
        for share in shares.iter_mut().filter(|share| share.node_id == self.node_id) {
            share.signature = self.compute_signature(statement);
        }
    }

    /// Also repairs the header fields that are checked before the signature.
    fn sign_block(&self, block: &mut Arc<Block>) {
        if self.committee.get_leader(block.header.view) != self.node_id {
            return;
        }
        let block = Arc::make_mut(block);
        block.header = Header {
            format_version: self.committee.format_version(),
            ledger_id: self.committee.ledger_id(),
            epoch: self.committee.epoch(),
            batch_list_digest: block.compute_batch_list_digest(),
            ..block.header
        };
        block.proposal_signature =
            self.compute_signature(Statement::Proposal(block.header.compute_id()));
    }

    /// Also makes the reported vote match the attached headers.
    fn sign_report(&self, report: &mut Report) {
        if let Statement::Report { last_vote: Some(vote), .. } = &mut report.signed.statement
            && report.signed.node_id == self.node_id
            && let Some(proof) = &mut report.proof
            && let Some(header) = proof.headers.last()
        {
            *vote = header.compute_id();
            if self.committee.get_leader(vote.view) == self.node_id {
                proof.proposal_signature = self.compute_signature(Statement::Proposal(*vote));
            }
        }
        report.lock.iter_mut().for_each(|lock| self.sign_lock(lock));
        self.sign_statement(&mut report.signed);
    }
}
