//! The `LastVote` records that outlast a restart (S7).

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::{BlockId, VoteProof};

/// The counter holds either the last answered vote or the requested one.
const MAX_PROOF_COUNT: usize = 2;

/// The proofs of the newest distinct votes in a log's `LastVote` records, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LoggedVotes(Vec<Arc<VoteProof>>);

impl LoggedVotes {
    pub fn insert_proof(&mut self, proof: Arc<VoteProof>) {
        self.0.retain(|known| known.headers.last() != proof.headers.last());
        self.0.push(proof);
        self.0.drain(..self.0.len().saturating_sub(MAX_PROOF_COUNT));
    }

    pub fn find_proof(&self, vote: BlockId) -> Option<&Arc<VoteProof>> {
        self.0.iter().find(|proof| proof.headers.last().is_some_and(|it| it.compute_id() == vote))
    }

    /// Oldest first.
    pub fn get_proofs(&self) -> &[Arc<VoteProof>] {
        &self.0
    }
}

/// The count has one byte, so the `Option` in the snapshots of releases up to 0.3.0 is a valid list.
impl BorshSerialize for LoggedVotes {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.0.len() as u8).serialize(writer)?;
        self.0.iter().try_for_each(|proof| proof.serialize(writer))
    }
}

impl BorshDeserialize for LoggedVotes {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let proof_count = u8::deserialize_reader(reader)?;
        (0..proof_count)
            .map(|_| Arc::deserialize_reader(reader))
            .collect::<Result<_, _>>()
            .map(Self)
    }
}

#[cfg(test)]
mod tests {
    use nuvale_types::Signature;
    use nuvale_types::encoding::{decode, encode};
    use nuvale_types::fixtures::build_committee;

    use super::*;
    use crate::fixtures::ChainBuilder;

    fn build_proofs() -> [Arc<VoteProof>; 3] {
        let mut builder = ChainBuilder::new(build_committee(4, 1));
        std::array::from_fn(|_| {
            let headers = vec![builder.commit_batches(Vec::new()).certificate.header];
            Arc::new(VoteProof {
                headers,
                proposal_signature: Signature::ZERO,
                justification: None,
            })
        })
    }

    #[test]
    fn the_two_newest_distinct_proofs_are_kept() {
        let (proofs, mut votes) = (build_proofs(), LoggedVotes::default());
        [0, 1, 0, 2, 2].into_iter().for_each(|index| votes.insert_proof(proofs[index].clone()));
        assert_eq!(votes.get_proofs(), [proofs[0].clone(), proofs[2].clone()]);
        assert_eq!(decode(&encode(&votes)), Ok(votes));
    }

    #[test]
    fn the_optional_proof_of_an_older_snapshot_decodes() {
        let [proof, ..] = build_proofs();
        for optional in [None, Some(proof)] {
            assert_eq!(decode(&encode(&optional)), Ok(LoggedVotes(Vec::from_iter(optional))));
        }
    }
}
