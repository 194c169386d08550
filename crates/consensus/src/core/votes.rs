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
            let vote = CollectedVote { digest: block.digest, signed, validity: Validity::Valid };
            slot.votes.insert(signed.node_id, vote);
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
        let are_all_valid = verified.verify(committee, block, signatures).is_ok();
        for signed in signatures {
            let is_valid = are_all_valid || verified.verify(committee, block, &[*signed]).is_ok();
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
