//! Verifies batches by the votes on a descendant of their blocks, in place of their members' signatures.
//!
//! Some voter of a quorum is honest, and has verified the batches of that block and of all its
//! ancestors (S2). A batch's digest covers its signatures.

use std::collections::HashSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Batch, VerifiedBatch};
use crate::limits::PIPELINE_WINDOW;
use crate::{
    Block, Certificate, Committee, Digest, Header, Justification, NodeSignature, VerifiedVotes,
    VerifyError,
};

/// Links the batches of consecutive blocks to a certificate.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchProof {
    /// The batch digests of the first of `headers`.
    pub batch_lists: Vec<Vec<Digest>>,
    /// A chain.
    pub headers: Vec<Header>,
    /// On the last of `headers`.
    pub votes: Vec<NodeSignature>,
}

impl BatchProof {
    /// Proves the batches of the first `block_count` of the consecutive `blocks`. Takes further ones up
    /// to the first justification that covers those, and returns `None` if none follows soon.
    pub fn build(block_count: usize, blocks: impl Iterator<Item = Arc<Block>>) -> Option<Self> {
        let (mut batch_lists, mut headers) = (Vec::new(), Vec::<Header>::new());
        for block in blocks.take(block_count + PIPELINE_WINDOW as usize) {
            if batch_lists.len() < block_count {
                batch_lists.push(block.batch_digests.clone());
            } else if let Some(Justification::Votes(votes)) = &block.justification {
                let prepared_height = block.header.prepared.height;
                let certified_count =
                    headers.partition_point(|header| header.height <= prepared_height);
                if certified_count >= block_count {
                    headers.truncate(certified_count);
                    return Some(Self { batch_lists, headers, votes: votes.clone() });
                }
            }
            headers.push(block.header);
        }
        None
    }

    pub fn verify(self, committee: &Committee) -> Result<CertifiedBatches, VerifyError> {
        let Self { batch_lists, headers, votes } = self;
        let list_digests = headers.iter().map(|header| header.batch_list_digest);
        let is_linked = Header::is_chain(&headers)
            && (batch_lists.iter().map(|list| Header::hash_batch_list(list)))
                .eq(list_digests.take(batch_lists.len()));
        let header = *(headers.last().filter(|_| is_linked))
            .ok_or(VerifyError::InvalidProof("the headers do not link the batches to the votes"))?;
        Certificate { header, votes }.verify_with(committee, &mut VerifiedVotes::default())?;
        Ok(CertifiedBatches(batch_lists.into_iter().flatten().collect()))
    }
}

/// The digests that a verified [`BatchProof`] covers.
#[derive(Debug, Default)]
pub struct CertifiedBatches(HashSet<Digest>);

impl CertifiedBatches {
    pub fn verify_batch(&self, batch: &Arc<Batch>) -> Option<VerifiedBatch> {
        self.0.contains(&batch.digest()).then(|| VerifiedBatch(batch.clone()))
    }
}
