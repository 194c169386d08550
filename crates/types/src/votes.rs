//! Remembers verified votes, so that a vote is verified once however many certificates contain it.

use crate::{
    BlockId, Committee, Epoch, LedgerId, NodeSignature, SignatureBatch, Statement,
    VerifiedCertificate, VerifyError,
};

/// Votes for one block whose signatures are valid, at most one per node.
#[derive(Clone, Debug, Default)]
pub struct VerifiedVotes {
    /// Determines the signed bytes. `None` while there is no vote.
    scope: Option<(LedgerId, Epoch, BlockId)>,
    /// In ascending order of node ID.
    votes: Vec<NodeSignature>,
}

impl VerifiedVotes {
    /// Verifies those of `votes` that the set lacks, and adds them. They are in ascending order of
    /// node ID. The set drops its votes for any other block. After an error it is unchanged.
    pub fn verify(
        &mut self,
        committee: &Committee,
        block: BlockId,
        votes: &[NodeSignature],
    ) -> Result<(), VerifyError> {
        check_order(votes)?;
        let scope = Some((committee.ledger_id(), committee.epoch(), block));
        let is_unknown = |vote: &&NodeSignature| self.scope != scope || !self.contains(vote);
        let unknown: Vec<_> = votes.iter().filter(is_unknown).copied().collect();
        if unknown.is_empty() {
            return Ok(());
        }
        committee.verify_signatures(&Statement::Vote(block), &unknown)?;
        self.insert_votes(committee, block, &unknown);
        Ok(())
    }

    /// Like [`VerifiedVotes::verify`], and accepts only votes that every Ed25519 library accepts.
    pub fn verify_strictly(
        &mut self,
        committee: &Committee,
        block: BlockId,
        votes: &[NodeSignature],
    ) -> Result<(), VerifyError> {
        let mut signatures = SignatureBatch::default();
        committee.queue_signatures(&Statement::Vote(block), votes, &mut signatures)?;
        signatures.verify_strictly().map(|()| self.insert_votes(committee, block, votes))
    }

    fn insert_votes(&mut self, committee: &Committee, block: BlockId, votes: &[NodeSignature]) {
        let scope = Some((committee.ledger_id(), committee.epoch(), block));
        if std::mem::replace(&mut self.scope, scope) != scope {
            self.votes.clear();
        }
        self.votes.extend(votes);
        self.votes.sort_by_key(|vote| vote.node_id);
        self.votes.dedup_by_key(|vote| vote.node_id);
    }

    /// Verifies several lists of votes together, and returns one set per list.
    pub fn verify_all(
        lists: &[(&Committee, BlockId, &[NodeSignature])],
    ) -> Result<Vec<Self>, VerifyError> {
        let (mut signatures, mut sets) = (SignatureBatch::default(), Vec::new());
        for &(committee, block, votes) in lists {
            committee.queue_signatures(&Statement::Vote(block), votes, &mut signatures)?;
            let scope = Some((committee.ledger_id(), committee.epoch(), block));
            sets.push(Self { scope, votes: votes.to_vec() });
        }
        signatures.verify().map(|()| sets)
    }

    pub fn contains(&self, vote: &NodeSignature) -> bool {
        let index = self.votes.binary_search_by_key(&vote.node_id, |known| known.node_id);
        index.is_ok_and(|index| self.votes[index] == *vote)
    }
}

impl From<&VerifiedCertificate> for VerifiedVotes {
    /// The set is empty for a recovery certificate, which operators sign (C5).
    fn from(certificate: &VerifiedCertificate) -> Self {
        let header = &certificate.header;
        if header.is_recovery() {
            return Self::default();
        }
        let scope = Some((header.ledger_id, header.epoch, header.compute_id()));
        Self { scope, votes: certificate.votes.clone() }
    }
}

pub(crate) fn check_order(signatures: &[NodeSignature]) -> Result<(), VerifyError> {
    let is_ascending = signatures.is_sorted_by(|left, right| left.node_id < right.node_id);
    is_ascending.then_some(()).ok_or(VerifyError::UnorderedSigners)
}
