//! Headers and blocks.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::limits::{MAX_BLOCK_BATCHES, PIPELINE_WINDOW};
use crate::merkle::Frontier;
use crate::{
    Committee, Digest, Domain, Epoch, FormatVersion, Height, Justification, LedgerId, Signature,
    SignedStatement, SkipList, Statement, VerifyError, View,
};

/// The ledger's prefix of `size` leaves, identified by its Merkle root.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Checkpoint {
    pub size: u64,
    pub root: Digest,
}

impl Checkpoint {
    pub fn empty() -> Self {
        Frontier::default().compute_checkpoint()
    }
}

/// What a proposal or vote names. Ordered by view, then height.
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
#[serde(deny_unknown_fields)]
pub struct BlockId {
    pub view: View,
    pub height: Height,
    pub digest: Digest,
}

/// A block and the ledger after it.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct BlockRef {
    pub height: Height,
    pub digest: Digest,
    pub checkpoint: Checkpoint,
}

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Header {
    /// That of the epoch's configuration.
    pub format_version: FormatVersion,
    pub ledger_id: LedgerId,
    pub epoch: Epoch,
    pub view: View,
    pub height: Height,
    pub parent: Digest,
    pub batch_list_digest: Digest,
    /// The ledger after this block.
    pub checkpoint: Checkpoint,
    /// An ancestor with a quorum certificate in this view, or the view's base.
    pub prepared: BlockRef,
    /// The leader's time (B2), in milliseconds since 1970. It is at least `closed_until` (T2).
    pub timestamp_ms: u64,
}

impl Header {
    pub fn compute_digest(&self) -> Digest {
        Domain::Header.hash(self)
    }

    pub fn compute_id(&self) -> BlockId {
        BlockId { view: self.view, height: self.height, digest: self.compute_digest() }
    }

    pub fn compute_ref(&self) -> BlockRef {
        BlockRef { height: self.height, digest: self.compute_digest(), checkpoint: self.checkpoint }
    }

    pub fn hash_batch_list(batch_digests: &[Digest]) -> Digest {
        Domain::BatchList.hash(&batch_digests)
    }

    /// The `batch_list_digest` of a block. An empty `skipped_submissions` does not change it.
    pub fn hash_block_content(batch_digests: &[Digest], skipped_submissions: &SkipList) -> Digest {
        match skipped_submissions.is_empty() {
            true => Self::hash_batch_list(batch_digests),
            false => Domain::BatchList.hash(&(batch_digests, skipped_submissions)),
        }
    }

    /// Checks the format version, the ledger ID and the epoch.
    pub(crate) fn validate_scope(&self, committee: &Committee) -> Result<(), VerifyError> {
        if !self.format_version.is_supported() {
            return Err(VerifyError::UnsupportedVersion(self.format_version.0));
        }
        if self.ledger_id != committee.ledger_id() {
            return Err(VerifyError::WrongLedger {
                actual: self.ledger_id,
                expected: committee.ledger_id(),
            });
        }
        committee.check_epoch(self.epoch)?;
        if self.format_version != committee.format_version() {
            return Err(VerifyError::InvalidBlock("format_version differs from that of its epoch"));
        }
        Ok(())
    }

    /// The checks that need no other header. A recovery block (C5) fails them.
    pub fn validate(&self, committee: &Committee) -> Result<(), VerifyError> {
        self.validate_scope(committee)?;
        if self.view == View(0) {
            return Err(VerifyError::InvalidBlock("view 0 has no proposals"));
        }
        if !(1..=PIPELINE_WINDOW).contains(&self.height.0.saturating_sub(self.prepared.height.0)) {
            return Err(VerifyError::InvalidBlock("prepared is outside the pipeline window"));
        }
        Ok(())
    }

    /// Whether `headers` have consecutive heights and each is the child of the one before it.
    pub fn is_chain(headers: &[Self]) -> bool {
        headers.array_windows().all(|[parent, child]| {
            parent.height.0.checked_add(1) == Some(child.height.0)
                && child.parent == parent.compute_digest()
        })
    }
}

/// A header as its leader proposed it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    pub header: Header,
    pub batch_digests: Vec<Digest>,
    pub proposal_signature: Signature,
    /// Certifies `header.prepared`. Present exactly if the view or `prepared` differs from the
    /// parent's, so every valid encoding of one block has the same length.
    pub justification: Option<Justification>,
    /// I4. It is empty before format version 3, and then has no encoding.
    pub skipped_submissions: SkipList,
}

impl BorshSerialize for Block {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { header, batch_digests, proposal_signature, justification, skipped_submissions } =
            self;
        let fields = (header, batch_digests, proposal_signature, justification);
        BorshSerialize::serialize(&fields, writer)?;
        match header.format_version.has_key_conflicts() {
            true => BorshSerialize::serialize(skipped_submissions, writer),
            false => Ok(()),
        }
    }
}

impl BorshDeserialize for Block {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let header = Header::deserialize_reader(reader)?;
        let (batch_digests, proposal_signature, justification) = <_>::deserialize_reader(reader)?;
        let skipped_submissions = match header.format_version.has_key_conflicts() {
            true => SkipList::deserialize_reader(reader)?,
            false => SkipList::default(),
        };
        Ok(Self { header, batch_digests, proposal_signature, justification, skipped_submissions })
    }
}

impl Block {
    /// The `batch_list_digest` that the header must have.
    pub fn compute_batch_list_digest(&self) -> Digest {
        Header::hash_block_content(&self.batch_digests, &self.skipped_submissions)
    }

    /// The leader's statement on this block, whose ID is `id`.
    pub fn get_proposal(&self, id: BlockId, committee: &Committee) -> SignedStatement {
        SignedStatement::from_proposal(committee, id, self.proposal_signature)
    }

    /// Checks the header, the batch list and the leader's signature, but not the justification.
    pub fn verify_proposal(&self, committee: &Committee) -> Result<BlockId, VerifyError> {
        self.header.validate(committee)?;
        VerifyError::check_limit("the batch count", self.batch_digests.len(), MAX_BLOCK_BATCHES)?;
        if self.header.batch_list_digest != self.compute_batch_list_digest() {
            return Err(VerifyError::InvalidBlock("the batch list does not match the header"));
        }
        let id = self.header.compute_id();
        self.get_proposal(id, committee).verify(committee)?;
        Ok(id)
    }
}

/// V2: what a report attaches to show the chain of its vote.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VoteProof {
    /// From the child of the voted header's `prepared` block up to the voted header.
    pub headers: Vec<Header>,
    /// The leader's signature on the voted header.
    pub proposal_signature: Signature,
    /// Certifies the voted header's `prepared` block in the vote's view. A list of reports attaches
    /// it to only the first report with that view and block.
    pub justification: Option<Justification>,
}

impl VoteProof {
    /// Checks that the headers link `vote` to its `prepared` block within the vote's view, and
    /// returns the voted header. Verifies no signature.
    pub fn validate_chain(
        &self,
        vote: BlockId,
        committee: &Committee,
    ) -> Result<&Header, VerifyError> {
        let (Some(first), Some(voted)) = (self.headers.first(), self.headers.last()) else {
            return Err(VerifyError::InvalidReport("no header is attached"));
        };
        voted.validate(committee)?;
        let is_linked = voted.compute_id() == vote
            && (first.height, first.parent)
                == (voted.prepared.height.next(), voted.prepared.digest)
            && self.headers.iter().all(|header| header.view == vote.view)
            && Header::is_chain(&self.headers);
        is_linked
            .then_some(voted)
            .ok_or(VerifyError::InvalidReport("the headers do not link prepared to the vote"))
    }
}

impl SignedStatement {
    /// The proposal of block `id` by the leader of its view.
    pub fn from_proposal(committee: &Committee, id: BlockId, signature: Signature) -> Self {
        Self {
            node_id: committee.get_leader(id.view),
            statement: Statement::Proposal(id),
            signature,
        }
    }
}
