//! How many entries a member has sent and received between two cutoffs.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::votes::check_order;
use crate::{
    Checkpoint, Committee, CutoffProof, Domain, Epoch, EpochChain, MemberId, NodeSignature,
    VerifyError,
};

/// What a node signs with its host key. It is about the leaves of `end` from position `start` on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EntryCounts {
    pub member_id: MemberId,
    pub start: u64,
    pub end: Checkpoint,
    pub sent_count: u64,
    pub received_count: u64,
}

impl EntryCounts {
    pub fn encode_signed_bytes(&self, committee: &Committee) -> Vec<u8> {
        let Self { member_id, start, end, sent_count, received_count } = *self;
        let counts = (member_id, start, end, sent_count, received_count);
        Domain::EntryCounts.encode(&(committee.ledger_id(), committee.epoch(), counts))
    }

    pub fn verify_signature(
        &self,
        committee: &Committee,
        signed: &NodeSignature,
    ) -> Result<(), VerifyError> {
        let host_key = &committee.get_voter(signed.node_id)?.host_key;
        host_key.verify(&self.encode_signed_bytes(committee), &signed.signature)
    }
}

/// The first line of a statement. The receipts of the sent entries follow in the order of their streams and
/// sequence numbers, and then those of the received ones in the order of their positions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberStatement {
    pub member_id: MemberId,
    pub sent_count: u64,
    pub received_count: u64,
    /// Absent if the statement starts with the ledger.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub since: Option<CutoffProof>,
    pub until: CutoffProof,
    pub epoch: Epoch,
    /// Of more than `max_faulty` voting nodes of `epoch`, in ascending order of node ID.
    pub signatures: Vec<NodeSignature>,
}

impl MemberStatement {
    /// The positions between two cutoffs, without those of a former member with the same ID (C7).
    pub fn get_positions(
        member_id: MemberId,
        since: Option<&CutoffProof>,
        until: &CutoffProof,
        epochs: &EpochChain,
    ) -> Range<u64> {
        let start = since.map_or(0, |proof| proof.cutoff.checkpoint.size);
        let end = until.cutoff.checkpoint.size;
        start.max(epochs.get_member_start(member_id).0).min(end)..end
    }

    /// Returns the positions that the counts are about.
    pub fn verify(&self, epochs: &EpochChain) -> Result<Range<u64>, VerifyError> {
        let Self { member_id, sent_count, received_count, epoch, .. } = *self;
        let until = self.until.verify(epochs)?;
        if self
            .since
            .as_ref()
            .map(|it| it.verify(epochs))
            .transpose()?
            .is_some_and(|it| it.time > until.time)
        {
            return Err(VerifyError::Malformed("`since` is after `until`".into()));
        }
        // Like C4: the voters of an epoch state nothing about a later time.
        if epoch < self.until.epoch {
            return Err(VerifyError::InvalidEpochChange(
                "the statement is of an earlier epoch than its cutoff",
            ));
        }
        let committee = epochs.get_committee(epoch)?;
        let (actual, required) = (self.signatures.len(), committee.quorums().max_faulty + 1);
        if actual < required {
            return Err(VerifyError::WrongSignatureCount { actual, required });
        }
        check_order(&self.signatures)?;
        let positions = Self::get_positions(member_id, self.since.as_ref(), &self.until, epochs);
        let counts = EntryCounts {
            member_id,
            start: positions.start,
            end: until.checkpoint,
            sent_count,
            received_count,
        };
        (self.signatures.iter().try_for_each(|signed| counts.verify_signature(committee, signed)))
            .map_err(|error| epochs.add_earlier_loss(epoch, error))?;
        Ok(positions)
    }
}
