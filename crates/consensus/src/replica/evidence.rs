//! Finds, keeps and spreads evidence of broken enclaves.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use nuvale_types::limits::PIPELINE_WINDOW;
use nuvale_types::{
    Block, BlockId, CommitRule, Epoch, Evidence, EvidenceKind, Header, NodeId, SignedStatement,
    Statement, VerifiedCertificate, VerifiedEvidence, VerifyError,
};

use super::Replica;
use crate::core::{VerifiedReport, get_key};
use crate::timers::Timer;
use crate::witness::get_signed_block;
use crate::{BlockKey, Message, Output, Timestamp, Vote};

/// A broken enclave can produce evidence without end. This many proofs, of distinct views, are
/// gossiped per epoch, node and kind. Storage keeps the first.
const MAX_PROOFS_PER_KIND: usize = 8;
const MAX_QUEUED_STATEMENTS_PER_SIGNER: usize = 8;
const MAX_REMEMBERED_STATEMENTS_PER_SIGNER: usize = 2 * PIPELINE_WINDOW as usize;

#[derive(Clone, Debug, Default)]
pub(super) struct EvidenceLog {
    proofs: BTreeMap<(Epoch, NodeId, EvidenceKind), Vec<VerifiedEvidence>>,
}

impl EvidenceLog {
    pub fn new(stored: &[VerifiedEvidence]) -> Self {
        let mut log = Self::default();
        for evidence in stored {
            log.insert(evidence.clone());
        }
        log
    }

    fn is_new(&self, evidence: &Evidence) -> bool {
        self.proofs.get(&(evidence.epoch, evidence.node_id, evidence.kind)).is_none_or(|known| {
            let view = evidence.first.statement.view();
            known.len() < MAX_PROOFS_PER_KIND
                && known.iter().all(|known| known.first.statement.view() != view)
        })
    }

    /// Whether a proof already shows that the signer of `divergent` signed two chains in that role.
    fn covers_divergent_statement(&self, epoch: Epoch, divergent: &SignedStatement) -> bool {
        let kind = match divergent.statement {
            Statement::Proposal(_) => EvidenceKind::ConflictingProposals,
            _ => EvidenceKind::ConflictingVotes,
        };
        self.proofs.contains_key(&(epoch, divergent.node_id, kind))
    }

    fn insert(&mut self, evidence: VerifiedEvidence) {
        self.proofs
            .entry((evidence.epoch, evidence.node_id, evidence.kind))
            .or_default()
            .push(evidence);
    }
}

/// Statements that may disagree with the committed chain, and whose other half may be on disk.
#[derive(Clone, Debug, Default)]
pub(super) struct DivergenceChecks {
    queued: VecDeque<SignedStatement>,
    /// The latest divergent statements of each signer. Peers gossip them back, and each is queued
    /// only once.
    remembered: BTreeMap<NodeId, VecDeque<SignedStatement>>,
    loading: Option<SignedStatement>,
    loaded_at: Timestamp,
}

impl Replica {
    /// Compares a statement with its signer's others. The signature must be verified, unless the
    /// signer delivered it. `blocks` supplements the headers that the chain has.
    pub(super) fn observe_statement(&mut self, signed: SignedStatement, blocks: &[&Block]) {
        if self.witness.contains(&signed) {
            return;
        }
        let headers: Vec<_> = blocks.iter().map(|block| &block.header).collect();
        self.compare_statement(signed, &headers);
        if let Some(block) = get_signed_block(&signed.statement)
            .filter(|block| block.height <= self.core.chain().committed_height())
            && self
                .core
                .chain()
                .find_committed_id(block.height)
                .is_none_or(|committed| committed.view == block.view && committed != block)
        {
            self.queue_divergent_statement(signed);
        }
    }

    fn compare_statement(&mut self, signed: SignedStatement, headers: &[&Header]) {
        let find_header = |key: BlockKey| {
            let supplied = || {
                headers
                    .iter()
                    .copied()
                    .find(|header| header.height == key.0 && header.compute_digest() == key.1)
            };
            self.core.chain().find_block(key).map(|block| &block.header).or_else(supplied)
        };
        for evidence in self.witness.observe(signed, &self.config.committee, find_header) {
            self.keep_evidence(evidence);
        }
    }

    /// Witnesses the verified signatures of a block from the log.
    pub(super) fn observe_block(&mut self, block: &Block, headers: &[&Header]) {
        self.compare_statement(
            block.get_proposal(block.header.compute_id(), &self.config.committee),
            headers,
        );
        self.observe_justification(block, headers);
    }

    pub(super) fn observe_justification(&mut self, block: &Block, headers: &[&Header]) {
        let Some(justification) = &block.justification else { return };
        let statement = justification.get_statement(&block.header);
        for signed in
            justification.signatures().iter().map(|signature| signature.attach_to(statement))
        {
            if !self.witness.contains(&signed) {
                self.compare_statement(signed, headers);
            }
        }
    }

    /// Witnesses the votes that `voter` has sent, and the proposal signatures that they carry.
    pub(super) fn observe_votes(&mut self, voter: NodeId, votes: &[Vote]) {
        let committee = self.config.committee.clone();
        for &Vote { block, signature, proposal_signature } in votes {
            let proposal = SignedStatement::from_proposal(&committee, block, proposal_signature);
            if !self.witness.contains(&proposal) && proposal.verify(&committee).is_ok() {
                self.observe_statement(proposal, &[]);
            }
            let statement = Statement::Vote(block);
            self.observe_statement(SignedStatement { node_id: voter, statement, signature }, &[]);
        }
    }

    pub(super) fn observe_certificate(&mut self, certificate: &VerifiedCertificate) {
        let statement = Statement::Vote(certificate.header.compute_id());
        for vote in &certificate.votes {
            self.observe_statement(vote.attach_to(statement), &[]);
        }
    }

    /// V4: the proposals in reports show a leader that signed two chains.
    pub(super) fn observe_report(&mut self, verified: &VerifiedReport) {
        self.observe_statement(verified.report.signed, &[]);
        if let Some((proposal, proof)) = verified.proposal.zip(verified.report.proof.as_ref()) {
            self.compare_statement(proposal, &proof.headers.iter().collect::<Vec<_>>());
        }
    }

    /// Checks the statements that arrived before `committed` made them divergent.
    pub(super) fn check_conflicting_statements(&mut self, committed: BlockId) {
        for signed in self.witness.find_conflicting_statements(committed) {
            self.queue_divergent_statement(signed);
        }
    }

    pub(super) fn handle_divergent_statement(
        &mut self,
        signed: SignedStatement,
    ) -> Result<(), VerifyError> {
        if !self.witness.contains(&signed) {
            signed.verify(&self.config.committee)?;
            self.observe_statement(signed, &[]);
        }
        Ok(())
    }

    fn queue_divergent_statement(&mut self, signed: SignedStatement) {
        let DivergenceChecks { queued, remembered, .. } = &mut self.divergence_checks;
        let remembered = remembered.entry(signed.node_id).or_default();
        let queued_count = queued.iter().filter(|other| other.node_id == signed.node_id).count();
        if queued_count < MAX_QUEUED_STATEMENTS_PER_SIGNER && !remembered.contains(&signed) {
            queued.push_back(signed);
            remembered.push_front(signed);
            remembered.truncate(MAX_REMEMBERED_STATEMENTS_PER_SIGNER);
        }
    }

    /// Loads the committed blocks at the next divergent statement's height, at a bounded rate.
    pub(super) fn check_next_divergent_statement(&mut self) {
        let checks = &self.divergence_checks;
        let interval = if checks.loading.is_some() {
            self.config.settings.max_view_timeout
        } else {
            self.config.settings.retry_interval
        };
        if checks.queued.is_empty()
            || !self.environment.timers.is_due(Timer::DivergenceCheck, checks.loaded_at + interval)
        {
            return;
        }
        let (epoch, checks) = (self.config.committee.epoch(), &mut self.divergence_checks);
        // A broken enclave can sign any number of these, and each costs every node a read.
        checks
            .queued
            .retain(|divergent| !self.evidence.covers_divergent_statement(epoch, divergent));
        checks.loading = checks
            .queued
            .pop_front()
            .filter(|signed| signed.verify(&self.config.committee).is_ok());
        checks.loaded_at = self.environment.now();
        if let Some(block) = checks.loading.and_then(|signed| get_signed_block(&signed.statement)) {
            self.environment.outbox.push(Output::LoadBlocks { epoch, from_height: block.height });
        }
    }

    /// Compares the divergent statement with the signatures in `blocks`, and gossips it in case a
    /// peer holds the other half.
    pub(super) fn handle_stored_blocks(&mut self, blocks: &[Arc<Block>]) {
        let Some(divergent) = self.divergence_checks.loading.take() else { return };
        let Some((signed_block, first)) =
            get_signed_block(&divergent.statement).zip(blocks.first())
        else {
            return;
        };
        let committed = first.header.compute_id();
        let is_conflicting = (committed.view, committed.height)
            == (signed_block.view, signed_block.height)
            && get_key(committed) != get_key(signed_block);
        if !is_conflicting || first.header.epoch != self.config.committee.epoch() {
            return;
        }
        let headers: Vec<_> = blocks.iter().map(|block| &block.header).collect();
        for block in blocks {
            self.observe_block(block, &headers);
        }
        self.compare_statement(divergent, &headers);
        self.environment.outbox.broadcast(Message::DivergentStatement(divergent));
    }

    pub(super) fn handle_evidence(&mut self, evidence: Evidence) -> Result<(), VerifyError> {
        if self.evidence.is_new(&evidence) {
            let committee = self.core.chain().state().epochs().get_committee(evidence.epoch)?;
            self.keep_evidence(evidence.verify(committee)?);
        }
        Ok(())
    }

    pub(super) fn keep_evidence(&mut self, evidence: VerifiedEvidence) {
        if self.evidence.is_new(&evidence) {
            tracing::warn!(node_id = %evidence.node_id, kind = ?evidence.kind, "found evidence of a broken enclave");
            self.evidence.insert(evidence.clone());
            self.update_excluded_leaders();
            self.environment.outbox.push(Output::StoreEvidence(evidence.clone()));
            self.environment
                .outbox
                .broadcast(Message::Evidence(Box::new(Evidence::clone(&evidence))));
        }
    }

    pub(super) fn send_all_evidence(&mut self, peer: NodeId) {
        for evidence in self.evidence.proofs.values().flatten().cloned().collect::<Vec<_>>() {
            self.environment
                .outbox
                .send(peer, Message::Evidence(Box::new(Evidence::clone(&evidence))));
        }
    }

    /// Whether evidence of any epoch names the node's current enclave key.
    fn is_named_by_evidence(&self, node_id: NodeId) -> bool {
        let find_key = |epoch| {
            Some(
                self.core
                    .chain()
                    .state()
                    .epochs()
                    .get_committee(epoch)
                    .ok()?
                    .get_voter(node_id)
                    .ok()?
                    .enclave_key,
            )
        };
        let mut proofs = self.evidence.proofs.keys();
        proofs.any(|&(epoch, named, _)| {
            named == node_id && find_key(epoch) == find_key(self.config.committee.epoch())
        })
    }

    /// V1: a named node does not lead, as long as that leaves a majority of nodes that do. An
    /// `enclave-only` ledger is the control that trusts enclaves, so it only records evidence.
    pub(super) fn is_excluded_by_evidence(&self, node_id: NodeId) -> bool {
        if self.config.committee.configuration().commit_rule != CommitRule::Hybrid {
            return false;
        }
        let named = self
            .config
            .committee
            .configuration()
            .nodes
            .iter()
            .filter(|node| self.is_named_by_evidence(node.id));
        self.is_named_by_evidence(node_id)
            && named.count() < self.config.committee.quorums().majority
    }
}
