//! Sets of node signatures on one statement.

use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::votes::check_order;
use crate::{
    BlockId, BlockRef, BlockTime, Checkpoint, Committee, Header, NodeId, Signature,
    SignedStatement, Statement, VerifiedVotes, VerifyError,
};

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct NodeSignature {
    pub node_id: NodeId,
    pub signature: Signature,
}

impl NodeSignature {
    pub fn attach_to(&self, statement: Statement) -> SignedStatement {
        SignedStatement { node_id: self.node_id, statement, signature: self.signature }
    }
}

/// S4: one header and votes for it, in ascending order of node ID.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Certificate {
    pub header: Header,
    pub votes: Vec<NodeSignature>,
}

/// Which block a certificate commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommitPath {
    /// The header's own block.
    OneRound,
    /// The header's `prepared` block.
    TwoRounds,
}

impl Certificate {
    /// Verifies the votes of nodes (S4), or those of operators on a recovery block (C5).
    pub fn verify(self, committee: &Committee) -> Result<VerifiedCertificate, VerifyError> {
        if !self.header.is_recovery() {
            return self.verify_with(committee, &mut VerifiedVotes::default());
        }
        self.verify_operator_votes(committee)?;
        let (path, committed) = self.get_claim(committee)?;
        Ok(VerifiedCertificate { certificate: Arc::new(self), path, committed })
    }

    /// Verifies the votes of nodes that `known_votes` lacks, and adds them to it.
    pub fn verify_with(
        self,
        committee: &Committee,
        known_votes: &mut VerifiedVotes,
    ) -> Result<VerifiedCertificate, VerifyError> {
        self.header.validate(committee)?;
        check_order(&self.votes)?;
        let (path, committed) = self.get_claim(committee)?;
        known_votes.verify(committee, self.header.compute_id(), &self.votes)?;
        Ok(VerifiedCertificate { certificate: Arc::new(self), path, committed })
    }

    /// The time by which the committed entries were recorded. A recovery block has none.
    pub fn get_time(&self) -> Option<BlockTime> {
        (!self.header.is_recovery()).then(|| BlockTime::from_timestamp_ms(self.header.timestamp_ms))
    }

    pub fn has_vote_of(&self, node_id: NodeId) -> bool {
        self.votes.binary_search_by_key(&node_id, |vote| vote.node_id).is_ok()
    }

    /// S4: what the certificate commits if its votes are valid.
    pub fn get_claim(&self, committee: &Committee) -> Result<(CommitPath, BlockRef), VerifyError> {
        let (actual, required) = (self.votes.len(), committee.quorums().quorum);
        if actual >= committee.get_one_round_threshold() || self.header.is_recovery() {
            Ok((CommitPath::OneRound, self.header.compute_ref()))
        } else if actual >= required {
            Ok((CommitPath::TwoRounds, self.header.prepared))
        } else {
            Err(VerifyError::WrongSignatureCount { actual, required })
        }
    }
}

/// Proof that a block and its checkpoint are committed. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedCertificate {
    certificate: Arc<Certificate>,
    path: CommitPath,
    committed: BlockRef,
}

impl VerifiedCertificate {
    pub fn path(&self) -> CommitPath {
        self.path
    }

    pub fn committed_block(&self) -> BlockRef {
        self.committed
    }

    pub fn checkpoint(&self) -> Checkpoint {
        self.committed.checkpoint
    }

    pub fn as_shared(&self) -> &Arc<Certificate> {
        &self.certificate
    }
}

impl Deref for VerifiedCertificate {
    type Target = Certificate;

    fn deref(&self) -> &Certificate {
        &self.certificate
    }
}

/// Exactly `quorum` signatures that certify a header's `prepared` block in the header's view.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Justification {
    /// A quorum certificate: `prepared` was proposed in this view.
    Votes(Vec<NodeSignature>),
    /// The view certificate (V5): `prepared` is the view's base.
    ViewStarts(Vec<NodeSignature>),
}

impl Justification {
    pub fn signatures(&self) -> &[NodeSignature] {
        match self {
            Self::Votes(signatures) | Self::ViewStarts(signatures) => signatures,
        }
    }

    /// What the signatures must cover to justify `header`.
    pub fn get_statement(&self, header: &Header) -> Statement {
        let (view, BlockRef { height, digest, .. }) = (header.view, header.prepared);
        match self {
            Self::Votes(_) => Statement::Vote(BlockId { view, height, digest }),
            Self::ViewStarts(_) => {
                Statement::ViewStart { view, base_height: height, base_digest: digest }
            }
        }
    }

    /// Checks the number and order of the signers. Verifies no signature.
    pub fn validate_signers(&self, committee: &Committee) -> Result<(), VerifyError> {
        let (actual, required) = (self.signatures().len(), committee.quorums().quorum);
        if actual != required {
            return Err(VerifyError::WrongSignatureCount { actual, required });
        }
        check_order(self.signatures())
    }

    pub fn verify(&self, header: &Header, committee: &Committee) -> Result<(), VerifyError> {
        self.validate_signers(committee)?;
        committee.verify_signatures(&self.get_statement(header), self.signatures())
    }
}
