//! What nodes sign: statements with the enclave key, timeouts with the host key.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    BlockId, Committee, Digest, Domain, Epoch, Height, LedgerId, NodeId, Signature, SigningKey,
    VerifyError, View,
};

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
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Statement {
    /// S1. Signed by any node but the leader, it is an *echo* (S8).
    Proposal(BlockId),
    /// S2.
    Vote(BlockId),
    /// V2: the signer votes in no view below `view`. `last_vote` is `None` if it has not voted in
    /// this epoch.
    Report { view: View, last_vote: Option<BlockId> },
    /// V5: every block of `view` extends this base.
    ViewStart { view: View, base_height: Height, base_digest: Digest },
}

impl Statement {
    pub fn view(&self) -> View {
        match *self {
            Self::Proposal(block) | Self::Vote(block) => block.view,
            Self::Report { view, .. } | Self::ViewStart { view, .. } => view,
        }
    }

    pub fn encode_signed_bytes(&self, ledger_id: LedgerId, epoch: Epoch) -> Vec<u8> {
        Domain::Statement.encode(&(ledger_id, epoch, self))
    }
}

/// A statement with a signature that may be invalid. The context determines the epoch.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct SignedStatement {
    pub node_id: NodeId,
    pub statement: Statement,
    pub signature: Signature,
}

impl SignedStatement {
    pub fn verify(&self, committee: &Committee) -> Result<(), VerifyError> {
        let message = self.statement.encode_signed_bytes(committee.ledger_id(), committee.epoch());
        committee.get_voter(self.node_id)?.enclave_key.verify(&message, &self.signature)
    }
}

/// V1: the signer asks to leave every view up to `view`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Timeout {
    pub node_id: NodeId,
    pub view: View,
    pub signature: Signature,
}

impl Timeout {
    pub fn sign(committee: &Committee, node_id: NodeId, view: View, host_key: &SigningKey) -> Self {
        Self {
            node_id,
            view,
            signature: host_key.sign(&Self::encode_signed_bytes(committee, view)),
        }
    }

    pub fn verify(&self, committee: &Committee) -> Result<(), VerifyError> {
        let host_key = &committee.get_voter(self.node_id)?.host_key;
        host_key.verify(&Self::encode_signed_bytes(committee, self.view), &self.signature)
    }

    fn encode_signed_bytes(committee: &Committee, view: View) -> Vec<u8> {
        Domain::Timeout.encode(&(committee.ledger_id(), committee.epoch(), view))
    }
}
