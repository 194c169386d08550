//! Evidence names only broken enclaves, and every conflict that an honest node saw becomes evidence.

use std::collections::{BTreeMap, BTreeSet};

use nuvale_consensus::{Envelope, Message};
use nuvale_types::{Epoch, Evidence, NodeId, SignedStatement, Statement, VerifiedEvidence};

use super::{Checker, Violation};
use crate::host::Host;
use crate::identity::{Identity, find_enclave_id};

/// The statements of broken enclaves that one process has received from their signers.
#[derive(Clone, Default)]
pub(crate) struct Observations {
    statements: BTreeMap<(Epoch, NodeId), Vec<SignedStatement>>,
    /// The conflicts among them.
    conflicts: BTreeSet<(Epoch, NodeId)>,
    has_new_conflict: bool,
}

impl Observations {
    pub fn observe_message(&mut self, node_id: NodeId, envelope: &Envelope, checker: &Checker) {
        let Ok(committee) = checker.epochs.get_committee(envelope.epoch) else { return };
        let key = (envelope.epoch, node_id);
        if self.conflicts.contains(&key) || !checker.may_conflict(envelope.epoch, node_id) {
            return;
        }
        let attach = |statement, signature| SignedStatement { node_id, statement, signature };
        let statements = match &envelope.message {
            Message::Proposal(block) if block.header.validate(committee).is_ok() => {
                vec![block.get_proposal(block.header.compute_id(), committee)]
            }
            Message::Votes(votes) => votes
                .iter()
                .map(|vote| attach(Statement::Vote(vote.block), vote.signature))
                .collect(),
            Message::Report(report) => vec![report.signed],
            Message::ViewStart(signed) => vec![*signed],
            _ => return,
        };
        let known = self.statements.entry(key).or_default();
        for signed in statements.into_iter().filter(|signed| signed.node_id == node_id) {
            let is_conflict = |first, second| {
                Evidence::from_statements(envelope.epoch, first, second, Vec::new())
                    .is_some_and(|evidence| evidence.verify(committee).is_ok())
            };
            if let Some(other) = known
                .iter()
                .find(|&&other| is_conflict(other, signed) || is_conflict(signed, other))
            {
                tracing::debug!(?other, ?signed, "received conflicting statements");
                self.has_new_conflict |= self.conflicts.insert(key);
            }
            if !known.contains(&signed) {
                known.push(signed);
            }
        }
    }
}

impl Checker {
    /// Whether the node's enclave is broken or its counter went back undetected (R4).
    fn may_conflict(&self, epoch: Epoch, node_id: NodeId) -> bool {
        find_enclave_id(self.get_committee(epoch), node_id).is_some_and(|enclave_id| {
            self.broken_enclaves.contains(&enclave_id)
                || self.state_losses.has_resumed_old_counter(enclave_id)
        })
    }

    pub fn check_evidence(&self, evidence: &VerifiedEvidence) -> Result<(), Violation> {
        let is_justified = self.may_conflict(evidence.epoch, evidence.node_id);
        is_justified.then_some(()).ok_or(Violation::FalseEvidence(evidence.node_id))
    }

    /// Called once the observer's outputs are performed, from when on a crash is no excuse.
    pub fn expect_evidence(&mut self, observer: &Identity, observations: &mut Observations) {
        if std::mem::take(&mut observations.has_new_conflict) {
            for conflict in &observations.conflicts {
                self.expected_evidence
                    .entry(*conflict)
                    .or_default()
                    .insert(observer.get_enclave_id());
            }
        }
    }

    /// Each of `hosts` must have evidence on every conflict that one of them saw.
    pub fn check_evidence_is_complete(&self, hosts: &[&Host]) -> Result<(), Violation> {
        for (&(epoch, signer_id), observers) in &self.expected_evidence {
            let is_seen =
                hosts.iter().any(|host| observers.contains(&host.identity.get_enclave_id()));
            let is_proof = |evidence: &VerifiedEvidence| {
                (evidence.epoch, evidence.node_id) == (epoch, signer_id)
            };
            if let Some(host) =
                hosts.iter().find(|host| is_seen && !host.disk.evidence.iter().any(is_proof))
            {
                return Err(Violation::MissingEvidence {
                    node_id: host.identity.node_id(),
                    signer_id,
                });
            }
        }
        Ok(())
    }
}
