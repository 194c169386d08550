//! J6: what a node reports about the history that it lacks. Nothing in it is trusted.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::merkle::{Frontier, RangeProof};
use nuvale_types::{BlockRef, Certificate, Digest, Epoch, EpochChain, VerifyError};

use crate::BlockKey;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryReport {
    /// What the node has yet to fetch, or cannot read intact from either tier.
    pub missing_blocks: Vec<Range<BlockKey>>,
    /// The blocks next to those ranges, and the committed tip.
    pub boundaries: Vec<Boundary>,
    /// Whether the node has assumed that some blocks are intact without a read. A report's tag encodes it.
    #[borsh(skip)]
    pub has_unread_blocks: bool,
}

/// A committed block at which a lost range may start or end.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Boundary {
    pub epoch: Epoch,
    pub block: BlockRef,
    /// False if the node knows the block only as an unconfirmed boundary of an earlier loss.
    pub is_attested: bool,
    /// The encoded snapshot of `block`. Without one, no range ends here.
    pub snapshot: Option<Vec<u8>>,
    pub proof: Option<BoundaryProof>,
}

/// Shows that a checkpoint is a prefix of the certified ledger. It covers no block digest or time.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BoundaryProof {
    pub certificate: Arc<Certificate>,
    /// At the boundary.
    pub frontier: Frontier,
    /// Of the subtrees that cover the positions from the boundary to the certified size.
    pub subtree_hashes: Vec<Digest>,
}

impl Boundary {
    /// Returns the certified size, or `None` if there is no proof.
    pub fn verify_proof(&self, epochs: &EpochChain) -> Result<Option<u64>, VerifyError> {
        let Some(BoundaryProof { certificate, frontier, subtree_hashes }) = &self.proof else {
            return Ok(None);
        };
        if frontier.compute_checkpoint() != self.block.checkpoint {
            return Err(VerifyError::InvalidProof("the frontier does not match the boundary"));
        }
        let checkpoint = epochs.verify_certificate(Certificate::clone(certificate))?.checkpoint();
        RangeProof { hashes: subtree_hashes.clone() }.verify(frontier.clone(), [], checkpoint)?;
        Ok(Some(checkpoint.size))
    }
}
