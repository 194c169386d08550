//! What allows a vote in an epoch with an echo round (S8).

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BlockId, Certificate, Committee, NodeSignature, Statement, VerifyError};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LockKind {
    /// Signatures of the block's proposal statement: the leader's proposal, and the echoes of other nodes.
    Echoes,
    /// Votes, one of which is by an honest node that had a lock on the block or on a descendant.
    Votes,
}

/// Exactly `quorum` signatures on one block. All locked blocks of a view lie on one chain.
///
/// A lock of echoes proves neither that the block is valid nor that any node holds it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lock {
    pub block: BlockId,
    pub kind: LockKind,
    /// In ascending order of node ID.
    pub signatures: Vec<NodeSignature>,
}

impl Lock {
    /// Returns `None` if `certificate` has fewer than `quorum` votes.
    pub fn from_certificate(certificate: &Certificate, committee: &Committee) -> Option<Self> {
        let signatures = certificate.votes.get(..committee.quorums().quorum)?.to_vec();
        Some(Self { block: certificate.header.compute_id(), kind: LockKind::Votes, signatures })
    }

    /// What each of the signatures covers.
    pub fn get_statement(&self) -> Statement {
        match self.kind {
            LockKind::Echoes => Statement::Proposal(self.block),
            LockKind::Votes => Statement::Vote(self.block),
        }
    }

    pub fn verify(&self, committee: &Committee) -> Result<(), VerifyError> {
        let (actual, required) = (self.signatures.len(), committee.quorums().quorum);
        if actual != required {
            return Err(VerifyError::WrongSignatureCount { actual, required });
        }
        committee.verify_signatures(&self.get_statement(), &self.signatures)
    }
}
