//! P5: evidence names only broken enclaves, and any two conflicting statements that honest nodes
//! have received become evidence at every honest node.
//!
//! The checker remembers every statement and searches by brute force. It shares only
//! `Evidence::from_statements` with the nodes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use nuvale_consensus::{Envelope, Message, Timestamp};
use nuvale_execution::CommittedState;
use nuvale_types::limits::MAX_EVIDENCE_HEADERS;
use nuvale_types::{
    Digest, Epoch, EpochChain, Evidence, EvidenceKind, Header, NodeId, SignedStatement, Statement,
    VerifiedEvidence,
};

use super::{Checker, Violation};
use crate::host::Host;
use crate::identity::find_enclave_id;

/// A crash may lose a statement until its recipient has been running and current for this long: the
/// wait for a commit, two store intervals, and stalled writes.
const STORE_DELAY: Duration = Duration::from_millis(2500);
/// A longer time between two steps of a process is a pause.
const MAX_STEP_INTERVAL: Duration = Duration::from_millis(100);

/// A statement that a host has received. Its signature may be invalid.
#[derive(Clone, Debug)]
pub(crate) struct Observation {
    epoch: Epoch,
    signed: SignedStatement,
    header: Option<Box<Header>>,
}

/// What one process has received within the last `STORE_DELAY` of its running time.
#[derive(Clone, Default)]
pub(crate) struct Observations {
    recent: VecDeque<(Duration, Observation)>,
    running_time: Duration,
    last_step_at: Timestamp,
}

impl Observations {
    /// `epochs` are those that the process knows.
    pub fn observe_message(&mut self, sender: NodeId, envelope: &Envelope, epochs: &EpochChain) {
        let (epoch, committee) = (envelope.epoch, epochs.get_committee(envelope.epoch).ok());
        let mut observe = |signed: Option<SignedStatement>, header: Option<Header>| {
            let observation =
                signed.map(|signed| Observation { epoch, signed, header: header.map(Box::new) });
            self.recent.extend(observation.map(|observation| (self.running_time, observation)));
        };
        let build_proposal = |block, signature| {
            committee.map(|committee| SignedStatement::from_proposal(committee, block, signature))
        };
        match &envelope.message {
            Message::Proposal { block, .. } => {
                let signed = build_proposal(block.header.compute_id(), block.proposal_signature);
                observe(signed, Some(block.header));
            }
            Message::Votes(votes) => {
                for vote in votes {
                    let (statement, signature) = (Statement::Vote(vote.block), vote.signature);
                    observe(Some(SignedStatement { node_id: sender, statement, signature }), None);
                    observe(build_proposal(vote.block, vote.proposal_signature), None);
                }
            }
            Message::Certificate(certificate) => {
                let statement = Statement::Vote(certificate.header.compute_id());
                certificate
                    .votes
                    .iter()
                    .for_each(|vote| observe(Some(vote.attach_to(statement)), None));
            }
            Message::Report(report) => observe(Some(report.signed), None),
            Message::NewView { reports, .. } => {
                reports.iter().for_each(|report| observe(Some(report.signed), None));
            }
            Message::ViewStart(signed) => observe(Some(*signed), None),
            _ => {}
        }
    }

    /// Removes the statements for whose loss a crash is no longer an excuse.
    pub fn take_stored(&mut self, now: Timestamp, is_current: bool) -> Vec<Observation> {
        let interval = now - std::mem::replace(&mut self.last_step_at, now);
        if is_current {
            self.running_time += interval.min(MAX_STEP_INTERVAL);
        }
        let count =
            self.recent.partition_point(|(time, _)| *time + STORE_DELAY <= self.running_time);
        self.recent.drain(..count).map(|(_, observation)| observation).collect()
    }

    pub fn iter_recent(&self) -> impl Iterator<Item = &Observation> {
        self.recent.iter().map(|(_, observation)| observation)
    }
}

/// The evidence that the two statements form with known headers.
fn find_conflict(
    epoch: Epoch,
    first: SignedStatement,
    second: SignedStatement,
    headers: &BTreeMap<Digest, Header>,
) -> Option<Evidence> {
    let mut chain = Vec::new();
    if let (Statement::Proposal(lower), Statement::Proposal(higher))
    | (Statement::Vote(lower), Statement::Vote(higher)) = (first.statement, second.statement)
    {
        let length =
            higher.height.0.checked_sub(lower.height.0).filter(|_| lower.view == higher.view)?;
        let ancestors =
            std::iter::successors(headers.get(&higher.digest), |child| headers.get(&child.parent));
        chain.extend(ancestors.take(MAX_EVIDENCE_HEADERS.min(length as usize)));
        chain.reverse();
    }
    Evidence::from_statements(epoch, first, second, chain)
}

impl Checker {
    /// Whether the node's enclave is broken or its counter went back undetected (R4).
    fn may_conflict(&self, epoch: Epoch, node_id: NodeId) -> bool {
        let committee = self.epochs.get_committee(epoch).ok();
        committee.and_then(|committee| find_enclave_id(committee, node_id)).is_some_and(
            |enclave_id| {
                self.broken_enclaves.contains(&enclave_id)
                    || self.state_losses.has_resumed_old_counter(enclave_id)
            },
        )
    }

    pub fn is_current(&self, state: &CommittedState) -> bool {
        (state.committee().epoch(), state.tip().checkpoint.size)
            == (self.get_newest_committee().epoch(), self.get_ledger_size())
    }

    pub fn check_evidence(&self, evidence: &VerifiedEvidence) -> Result<(), Violation> {
        let is_justified = self.may_conflict(evidence.epoch, evidence.node_id);
        is_justified.then_some(()).ok_or(Violation::FalseEvidence(evidence.node_id))
    }

    /// Each of `hosts` must have evidence of every kind of conflict among what all of them received.
    pub fn check_evidence_is_complete(&self, hosts: &[&Host]) -> Result<(), Violation> {
        let mut headers = BTreeMap::new();
        let mut statements = BTreeMap::<_, Vec<SignedStatement>>::new();
        let mut seen = BTreeSet::new();
        for Observation { epoch, signed, header } in
            hosts.iter().flat_map(|host| host.iter_observations())
        {
            if self.may_conflict(*epoch, signed.node_id)
                && seen.insert(nuvale_types::encoding::encode(&(epoch, signed, header)))
                && signed.verify(self.get_committee(*epoch)).is_ok()
            {
                statements.entry((*epoch, signed.node_id)).or_default().push(*signed);
                headers.extend(header.as_deref().map(|header| (header.compute_digest(), *header)));
            }
        }
        let committed = hosts.iter().take(1).flat_map(|host| host.iter_committed_headers());
        let committed: BTreeMap<_, _> =
            committed.map(|header| (header.compute_digest(), header)).collect();
        headers.extend(&committed);
        for ((epoch, signer_id), statements) in statements {
            for kind in find_conflict_kinds(epoch, &statements, &headers, &committed) {
                let is_proof = |proof: &VerifiedEvidence| {
                    (proof.epoch, proof.node_id, proof.kind) == (epoch, signer_id, kind)
                };
                if let Some(host) =
                    hosts.iter().find(|host| !host.disk.evidence.iter().any(is_proof))
                {
                    let node_id = host.identity.node_id();
                    return Err(Violation::MissingEvidence { node_id, signer_id, epoch, kind });
                }
            }
        }
        Ok(())
    }
}

/// Tries every pair of `statements`, except those that both name committed blocks.
fn find_conflict_kinds(
    epoch: Epoch,
    statements: &[SignedStatement],
    headers: &BTreeMap<Digest, Header>,
    committed: &BTreeMap<Digest, Header>,
) -> BTreeSet<EvidenceKind> {
    let is_committed = |signed: &SignedStatement| match signed.statement {
        Statement::Proposal(block) | Statement::Vote(block) => committed
            .get(&block.digest)
            .is_some_and(|header| (header.view, header.height) == (block.view, block.height)),
        Statement::Report { .. } | Statement::ViewStart { .. } => false,
    };
    let mut kinds = BTreeSet::new();
    for &uncommitted in statements.iter().filter(|signed| !is_committed(signed)) {
        let pairs =
            statements.iter().flat_map(|&other| [(uncommitted, other), (other, uncommitted)]);
        for evidence in
            pairs.filter_map(|(first, second)| find_conflict(epoch, first, second, headers))
        {
            if kinds.insert(evidence.kind) {
                tracing::debug!(?evidence, "honest nodes received a conflict");
            }
        }
    }
    kinds
}
