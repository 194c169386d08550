//! Collects votes, and verifies them together only once they would form a useful certificate.

use std::collections::BTreeMap;

use nuvale_types::{
    BlockId, Certificate, Committee, Digest, Height, NodeId, NodeSignature, VerifiedCertificate,
    VerifiedVotes, VerifyError, View,
};

use super::chain::remove_below;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Validity {
    Unknown,
    /// In every Ed25519 library, so that members can verify their receipts with any.
    Valid,
    Invalid,
}

#[derive(Clone, Copy, Debug)]
struct CollectedVote {
    digest: Digest,
    signed: NodeSignature,
    validity: Validity,
}

#[derive(Clone, Debug, Default)]
struct Slot {
    votes: BTreeMap<NodeId, CollectedVote>,
    /// Of the block whose votes were verified last. Only one block of a slot gets a certificate.
    verified: VerifiedVotes,
}

/// Holds one vote per node, view and height. The caller bounds the views and heights.
#[derive(Clone, Debug, Default)]
pub(crate) struct VoteCollector {
    slots: BTreeMap<(Height, View), Slot>,
}

impl VoteCollector {
    fn get_slot(&mut self, block: BlockId) -> &mut Slot {
        self.slots.entry((block.height, block.view)).or_default()
    }

    pub fn insert_unverified(&mut self, block: BlockId, signed: NodeSignature) {
        let vote = CollectedVote { digest: block.digest, signed, validity: Validity::Unknown };
        self.get_slot(block).votes.entry(signed.node_id).or_insert(vote);
    }

    /// Verifies the certificate's votes that are not verified yet, and collects them.
    pub fn verify_certificate(
        &mut self,
        certificate: Certificate,
        committee: &Committee,
    ) -> Result<VerifiedCertificate, VerifyError> {
        let block = certificate.header.compute_id();
        let slot = self.get_slot(block);
        let certificate = certificate.verify_with(committee, &mut slot.verified)?;
        for &signed in &certificate.votes {
            let vote = CollectedVote { digest: block.digest, signed, validity: Validity::Unknown };
            let known = slot.votes.entry(signed.node_id).or_insert(vote);
            if (known.digest, known.validity) != (block.digest, Validity::Valid) {
                *known = vote;
            }
        }
        Ok(certificate)
    }

    /// The votes for `block` that are not known to be invalid, in ascending order of node ID.
    fn iter_votes(&self, block: BlockId) -> impl Iterator<Item = &CollectedVote> {
        let slot = self.slots.get(&(block.height, block.view));
        let votes = slot.into_iter().flat_map(|slot| slot.votes.values());
        votes.filter(move |vote| vote.digest == block.digest && vote.validity != Validity::Invalid)
    }

    /// Includes votes whose signatures are not verified yet.
    pub fn count_votes(&self, block: BlockId) -> usize {
        self.iter_votes(block).count()
    }

    /// Returns exactly `count` verified votes for `block`, in ascending order of node ID.
    pub fn collect_verified(
        &mut self,
        block: BlockId,
        count: usize,
        committee: &Committee,
    ) -> Option<Vec<NodeSignature>> {
        loop {
            let mut votes: Vec<_> = self.iter_votes(block).copied().collect();
            if votes.len() < count {
                return None;
            }
            // Rotating the choice puts votes of every node on disk, where late evidence finds them.
            let rotation = (block.height.0 % votes.len() as u64) as usize;
            votes.rotate_left(rotation);
            votes.sort_by_key(|vote| vote.validity != Validity::Valid);
            votes.truncate(count);
            votes.sort_by_key(|vote| vote.signed.node_id);
            let unknown = votes.iter().filter(|vote| vote.validity == Validity::Unknown);
            if self.verify_votes(
                block,
                &unknown.map(|vote| vote.signed).collect::<Vec<_>>(),
                committee,
            ) {
                return Some(votes.iter().map(|vote| vote.signed).collect());
            }
        }
    }

    /// Records the validity of each of `signatures`, and returns whether all are valid.
    fn verify_votes(
        &mut self,
        block: BlockId,
        signatures: &[NodeSignature],
        committee: &Committee,
    ) -> bool {
        let Slot { votes, verified } = self.get_slot(block);
        let are_all_valid = verified.verify_strictly(committee, block, signatures).is_ok();
        for signed in signatures {
            let is_valid =
                are_all_valid || verified.verify_strictly(committee, block, &[*signed]).is_ok();
            let vote = votes.get_mut(&signed.node_id).expect("the vote was collected");
            vote.validity = if is_valid { Validity::Valid } else { Validity::Invalid };
        }
        are_all_valid
    }

    pub fn remove_below_height(&mut self, height: Height) {
        remove_below(&mut self.slots, &(height, View(0)));
    }

    pub fn remove_below_view(&mut self, lowest_view: View) {
        self.slots.retain(|(_, view), _| *view >= lowest_view);
    }
}

#[cfg(test)]
mod tests {
    use nuvale_types::Statement;
    use nuvale_types::fixtures::{
        build_committee, collect_signatures, derive_enclave_key, sign_with_torsion,
    };

    use super::*;

    #[test]
    fn a_vote_that_only_zip_215_accepts_enters_no_new_certificate() {
        let committee = build_committee(4, 1);
        let block = BlockId { view: View(1), height: Height(4), digest: Digest::ZERO };
        let message =
            Statement::Vote(block).encode_signed_bytes(committee.ledger_id(), committee.epoch());
        for (nonce, torsion_index) in [(5, 1), (0, 0)] {
            let mut votes = collect_signatures(&committee, Statement::Vote(block), 4);
            votes[0].signature =
                sign_with_torsion(&derive_enclave_key(NodeId(0)), &message, nonce, torsion_index);
            committee.verify_signatures(&Statement::Vote(block), &votes).unwrap();
            let mut collector = VoteCollector::default();
            votes.iter().for_each(|vote| collector.insert_unverified(block, *vote));
            assert_eq!(collector.collect_verified(block, 3, &committee).unwrap(), votes[1..]);
        }
    }
}
