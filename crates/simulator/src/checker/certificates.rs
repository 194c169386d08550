//! No two conflicting commit certificates can be formed, whether or not a node assembles them.
//!
//! A block has the votes that left an enclave, and the vote of every broken enclave.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use nuvale_types::{BlockRef, Digest, Epoch, EpochChain, EpochProof, Height, NodeId};

use super::{Checker, Violation};

#[derive(Default)]
pub(super) struct Votes {
    voters: BTreeMap<Digest, BTreeSet<NodeId>>,
    /// The blocks that some certificate commits, and their ancestors.
    committable: BTreeMap<(Epoch, Height), Digest>,
}

impl Votes {
    pub fn is_committable(&self, epoch: Epoch, height: Height, digest: Digest) -> bool {
        self.committable.get(&(epoch, height)) == Some(&digest)
    }
}

impl Checker {
    pub(super) fn check_vote(&mut self, node_id: NodeId, digest: Digest) -> Result<(), Violation> {
        self.votes.voters.entry(digest).or_default().insert(node_id);
        self.check_certificates(digest)
    }

    pub(super) fn check_all_votes(&mut self) -> Result<(), Violation> {
        let digests: Vec<_> = self.votes.voters.keys().copied().collect();
        digests.into_iter().try_for_each(|digest| self.check_certificates(digest))
    }

    /// C6: checks that `tip` extends the highest committable block of `epoch`, and returns that block.
    pub fn check_rebuilt_tip(&self, epoch: Epoch, tip: BlockRef) -> Result<BlockRef, Violation> {
        let mut committable =
            self.votes.committable.range((epoch, Height(0))..(epoch.next(), Height(0)));
        let Some((&(_, height), digest)) = committable.next_back() else {
            return Ok(self.get_committee(epoch).genesis_block());
        };
        let find_parent = |child: &Digest| Some(self.headers.get(child)?.parent);
        let mut ancestors = std::iter::successors(Some(tip.digest), find_parent);
        if !ancestors.any(|ancestor| ancestor == *digest) {
            return Err(Violation::FailedRecovery(format!(
                "it drops the block at height {height}"
            )));
        }
        Ok(self.headers[digest].compute_ref())
    }

    /// C5: the operators' signatures commit the recovery block. Returns the epochs with the new one.
    pub fn record_recovery(&mut self, proof: Arc<EpochProof>) -> Result<EpochChain, Violation> {
        let header = proof.certificate.header;
        self.record_header(&header);
        self.check_committable(header.epoch, header.height, header.compute_digest())?;
        self.epochs.extend(proof).map_err(|error| Violation::FailedRecovery(error.to_string()))?;
        Ok(self.epochs.clone())
    }

    /// S4.
    fn check_certificates(&mut self, digest: Digest) -> Result<(), Violation> {
        let (header, voters) = (self.headers[&digest], &self.votes.voters[&digest]);
        // An enclave that breaks after a recovery cannot vote with the lost nodes any more. A commit
        // beyond the recovered chain is still a violation.
        if self.ignores_votes || self.epochs.find_recovery_proof(header.epoch).is_some() {
            return Ok(());
        }
        let committee = self.get_committee(header.epoch);
        let signers = committee.configuration().nodes.iter().filter(|node| {
            voters.contains(&node.id) || self.broken_enclaves.contains(node.enclave_key.as_bytes())
        });
        let vote_count = signers.count();
        if vote_count >= committee.get_one_round_threshold() {
            self.check_committable(header.epoch, header.height, digest)
        } else if vote_count >= committee.quorums().quorum {
            self.check_committable(header.epoch, header.prepared.height, header.prepared.digest)
        } else {
            Ok(())
        }
    }

    fn check_committable(
        &mut self,
        epoch: Epoch,
        height: Height,
        mut digest: Digest,
    ) -> Result<(), Violation> {
        for height in (1..=height.0).rev().map(Height) {
            match self.votes.committable.insert((epoch, height), digest) {
                Some(known) if known == digest => break,
                Some(_) => return Err(Violation::ConflictingCertificates { epoch, height }),
                None => digest = self.headers[&digest].parent,
            }
        }
        Ok(())
    }
}
