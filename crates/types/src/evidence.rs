//! Two statements by one enclave key that an intact enclave would not both sign.

use std::ops::{Deref, RangeInclusive};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::limits::MAX_EVIDENCE_HEADERS;
use crate::{
    BlockId, Committee, Digest, Epoch, Header, Height, NodeId, SignedStatement, Statement,
    VerifyError,
};

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "kebab-case")]
pub enum EvidenceKind {
    /// Proposals of one view that are not on one chain.
    ConflictingProposals,
    /// Votes of one view that are not on one chain.
    ConflictingVotes,
    /// Different reports for one view.
    ConflictingReports,
    /// Different view starts for one view.
    ConflictingViewStarts,
    /// A vote, and a report for a later view that attests an earlier vote.
    HiddenVote,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Evidence {
    pub node_id: NodeId,
    pub kind: EvidenceKind,
    pub epoch: Epoch,
    /// The statement of lower height, or the hidden vote.
    pub first: SignedStatement,
    pub second: SignedStatement,
    /// The *linking headers* are the chain of the second block, from the height above the first block.
    /// These are the highest of them, in ascending order. Any others are *omitted*, and committed.
    pub headers: Vec<Header>,
}

impl Statement {
    /// The block that the statement names, if those of its kind and view must lie on one chain (E1).
    /// Of any other kind, a view has one statement.
    pub fn find_block(&self) -> Option<BlockId> {
        match *self {
            Self::Proposal(block) | Self::Vote(block) => Some(block),
            Self::Report { .. } | Self::ViewStart { .. } => None,
        }
    }

    /// What a conflict with another statement of the same kind is called.
    pub fn get_conflict_kind(&self) -> EvidenceKind {
        match self {
            Self::Proposal(_) => EvidenceKind::ConflictingProposals,
            Self::Vote(_) => EvidenceKind::ConflictingVotes,
            Self::Report { .. } => EvidenceKind::ConflictingReports,
            Self::ViewStart { .. } => EvidenceKind::ConflictingViewStarts,
        }
    }
}

const NO_CONFLICT: VerifyError =
    VerifyError::InvalidEvidence("the statements do not conflict in the stated way");

impl Evidence {
    /// Returns the evidence that the statements form with all their linking headers, if they conflict.
    /// Verifies no signature.
    pub fn from_statements(
        epoch: Epoch,
        first: SignedStatement,
        second: SignedStatement,
        headers: Vec<Header>,
    ) -> Option<Self> {
        let kind = find_conflict_kind(&first, &second)?;
        let evidence = Self { node_id: first.node_id, kind, epoch, first, second, headers };
        evidence.follow_headers().ok()?.is_none_or(|cursor| cursor.is_fork()).then_some(evidence)
    }

    /// Refuses evidence that omits headers.
    pub fn verify(self, committee: &Committee) -> Result<VerifiedEvidence, VerifyError> {
        self.start_verification(committee)?.finish_verification()
    }

    /// Verifies everything that needs no omitted header.
    pub fn start_verification(
        self,
        committee: &Committee,
    ) -> Result<EvidenceVerifier, VerifyError> {
        committee.check_epoch(self.epoch)?;
        if self.node_id != self.first.node_id {
            return Err(VerifyError::InvalidEvidence("node_id is not the signer"));
        }
        if find_conflict_kind(&self.first, &self.second) != Some(self.kind) {
            return Err(NO_CONFLICT);
        }
        VerifyError::check_limit("the header count", self.headers.len(), MAX_EVIDENCE_HEADERS)?;
        let cursor = self.follow_headers()?;
        self.first.verify(committee)?;
        self.second.verify(committee)?;
        Ok(EvidenceVerifier { evidence: Arc::new(self), cursor })
    }

    /// The number of linking headers, the omitted ones included.
    pub fn get_distance(&self) -> u64 {
        self.find_blocks()
            .map_or(0, |(lower, higher)| higher.height.0.saturating_sub(lower.height.0))
    }

    pub fn has_omitted_headers(&self) -> bool {
        self.get_distance() > self.headers.len() as u64
    }

    /// Whether a node replaces `stored`, of the same epoch, node and kind, by this evidence.
    pub fn supersedes_evidence(&self, stored: &Self) -> bool {
        stored.has_omitted_headers() && !self.has_omitted_headers()
    }

    fn find_blocks(&self) -> Option<(BlockId, BlockId)> {
        self.first.statement.find_block().zip(self.second.statement.find_block())
    }

    /// Returns `None` for a kind that has no linking headers.
    fn follow_headers(&self) -> Result<Option<ChainCursor>, VerifyError> {
        let Some((lower, higher)) = self.find_blocks() else {
            return self.headers.is_empty().then_some(None).ok_or(NO_CONFLICT);
        };
        let mut cursor =
            ChainCursor { lower, higher, height: higher.height, digest: higher.digest };
        self.headers.iter().rev().try_for_each(|header| cursor.descend_past(header))?;
        Ok(Some(cursor))
    }
}

/// For two statements on blocks, the kind of evidence that they form if the blocks fork.
fn find_conflict_kind(first: &SignedStatement, second: &SignedStatement) -> Option<EvidenceKind> {
    let (kind, is_conflict) = match (first.statement, second.statement) {
        (Statement::Vote(vote), Statement::Report { view, last_vote }) => {
            let is_hidden = last_vote.is_none_or(|last| {
                last != vote && (last.view, last.height) <= (vote.view, vote.height)
            });
            (EvidenceKind::HiddenVote, vote.view < view && is_hidden)
        }
        (first, second) => {
            let [lower, higher] = [first, second].map(|it| it.find_block().map(|id| id.height));
            let kind = first.get_conflict_kind();
            let is_same_scope = kind == second.get_conflict_kind() && first.view() == second.view();
            (kind, is_same_scope && first != second && lower <= higher)
        }
    };
    (is_conflict && first.node_id == second.node_id).then_some(kind)
}

/// The lowest known block on the chain of `higher`. It descends to the height of `lower`.
#[derive(Clone, Copy, Debug)]
struct ChainCursor {
    lower: BlockId,
    higher: BlockId,
    height: Height,
    digest: Digest,
}

impl ChainCursor {
    fn descend_past(&mut self, header: &Header) -> Result<(), VerifyError> {
        if self.height == self.lower.height
            || (header.height, header.compute_digest()) != (self.height, self.digest)
            || self.height == self.higher.height && header.view != self.higher.view
        {
            return Err(VerifyError::InvalidEvidence("a header does not link the two blocks"));
        }
        (self.height, self.digest) = (Height(self.height.0 - 1), header.parent);
        Ok(())
    }

    fn is_fork(&self) -> bool {
        self.height == self.lower.height && self.digest != self.lower.digest
    }
}

/// Evidence with valid signatures. It takes the omitted headers from the highest down, so that each is
/// verified on arrival and none is kept.
#[derive(Clone, Debug)]
pub struct EvidenceVerifier {
    evidence: Arc<Evidence>,
    cursor: Option<ChainCursor>,
}

impl EvidenceVerifier {
    pub fn evidence(&self) -> &Evidence {
        &self.evidence
    }

    /// The heights of the lowest and the highest header that is still missing.
    pub fn find_missing_heights(&self) -> Option<RangeInclusive<Height>> {
        let cursor = self.cursor.filter(|cursor| cursor.height > cursor.lower.height)?;
        Some(cursor.lower.height.next()..=cursor.height)
    }

    /// Takes the highest missing headers, in ascending order. An error changes nothing.
    pub fn push_headers(&mut self, headers: &[Header]) -> Result<(), VerifyError> {
        VerifyError::check_limit("the header count", headers.len(), MAX_EVIDENCE_HEADERS)?;
        let mut cursor = self.cursor.filter(|_| !headers.is_empty()).ok_or(NO_CONFLICT)?;
        headers.iter().rev().try_for_each(|header| cursor.descend_past(header))?;
        self.cursor = Some(cursor);
        Ok(())
    }

    pub fn finish_verification(self) -> Result<VerifiedEvidence, VerifyError> {
        if self.find_missing_heights().is_some() {
            return Err(VerifyError::InvalidEvidence("linking headers are missing"));
        }
        let is_conflict = self.cursor.is_none_or(|cursor| cursor.is_fork());
        is_conflict.then_some(VerifiedEvidence(self.evidence)).ok_or(NO_CONFLICT)
    }

    /// `lowest` and `highest` are the headers that a trusted log has at the ends of the missing
    /// heights. A log is one chain, so the headers between them need not be read.
    pub fn finish_with_log(
        mut self,
        lowest: &Header,
        highest: &Header,
    ) -> Result<VerifiedEvidence, VerifyError> {
        self.push_headers(&[*highest])?;
        if let Some(cursor) = &mut self.cursor
            && cursor.height > cursor.lower.height
        {
            (cursor.height, cursor.digest) = (cursor.lower.height.next(), lowest.compute_digest());
            cursor.descend_past(lowest)?;
        }
        self.finish_verification()
    }

    /// For a node that loads its own files: it has called [`Self::finish_with_log`] before it wrote them.
    pub fn finish_stored(self) -> Result<VerifiedEvidence, VerifyError> {
        match self.find_missing_heights() {
            Some(_) => Ok(VerifiedEvidence(self.evidence)),
            None => self.finish_verification(),
        }
    }
}

/// Proof that the enclave of `node_id` is broken. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedEvidence(Arc<Evidence>);

impl VerifiedEvidence {
    /// Returns a verifier that takes the omitted headers again.
    pub fn restart_verification(&self) -> EvidenceVerifier {
        let cursor = self.follow_headers().expect("the headers are verified");
        EvidenceVerifier { evidence: self.0.clone(), cursor }
    }
}

impl Deref for VerifiedEvidence {
    type Target = Evidence;

    fn deref(&self) -> &Evidence {
        &self.0
    }
}
