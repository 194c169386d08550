//! What a surviving node contributes to a disaster recovery: the end of its log, signed by its host.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_execution::{CommittedState, FullBlock, Recovered};
use nuvale_types::encoding::{decode, decode_prefix, encode};
use nuvale_types::{
    Block, Committee, Domain, Epoch, EpochProof, Height, LedgerId, NodeId, PublicKey, Signature,
    SigningKey, VerifyError,
};

/// One of these starts the report of a node that lacks history, and any other report starts with its
/// `ReportKind`. The first precedes only positions, and the second also blocks.
const MISSING_HISTORY_TAG: u8 = 3;
const MISSING_BLOCKS_TAG: u8 = 4;
/// Precedes all of those if the node's machine knows epochs that its log has not reached.
const LATER_PROOFS_TAG: u8 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
pub enum ReportKind {
    /// The node's counter proves that the log has every block that the node has voted for.
    Complete = 1,
    /// A plan keeps the log's blocks, and concludes nothing from the absence of others.
    Unproved = 2,
}

/// What a node has yet to fetch, or cannot read intact from either tier. The ranges may overlap.
#[derive(Clone, Debug, Default)]
pub struct MissingHistory {
    pub positions: Vec<Range<u64>>,
    /// A block without entries has no position, and catch-up and audits still need it.
    pub blocks: Vec<Range<(Epoch, Height)>>,
}

#[derive(Debug, thiserror::Error)]
pub enum ReportError {
    #[error("expected the output of `nuvale recovery export`")]
    Malformed(#[source] VerifyError),
    #[error("it is of another ledger, {0}")]
    OtherLedger(LedgerId),
    #[error(transparent)]
    Invalid(#[from] VerifyError),
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Content {
    kind: ReportKind,
    ledger_id: LedgerId,
    node_id: NodeId,
    committed_state: Vec<u8>,
    recent_blocks: Vec<Arc<Block>>,
    /// The last committed blocks, which version 0.1.0 left out, and the uncommitted ones.
    full_blocks: Vec<Arc<FullBlock>>,
}

impl Content {
    fn encode_signed_bytes(&self, prefix: &Prefix<'_>) -> Vec<u8> {
        Domain::SurvivorReport.encode(&(prefix, self))
    }
}

/// The part of a report that states its missing history and its later epoch proofs.
struct Prefix<'history>(&'history MissingHistory, &'history [Arc<EpochProof>]);

impl BorshSerialize for Prefix<'_> {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        if !self.1.is_empty() {
            (LATER_PROOFS_TAG, self.1).serialize(writer)?;
        }
        match (&self.0.positions[..], &self.0.blocks[..]) {
            ([], []) => Ok(()),
            (positions, []) => (MISSING_HISTORY_TAG, positions).serialize(writer),
            (positions, blocks) => (MISSING_BLOCKS_TAG, positions, blocks).serialize(writer),
        }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct ReportFile {
    content: Content,
    host_key: PublicKey,
    signature: Signature,
}

#[derive(Clone, Debug)]
pub struct SurvivorReport {
    pub kind: ReportKind,
    pub node_id: NodeId,
    /// The key that signed the report. The reader checks that it is the node's.
    pub host_key: PublicKey,
    pub recovered: Recovered,
    /// The history that the node has yet to fetch or to repair. Reports before release 0.4.0 do not state it.
    pub missing_history: MissingHistory,
    /// The saved proofs that follow those of the log. They are not verified, and an epoch may have two.
    pub later_proofs: Vec<Arc<EpochProof>>,
}

impl SurvivorReport {
    /// `host_key` is the secret part of `self.host_key`.
    pub fn sign_and_encode(&self, host_key: &SigningKey) -> Vec<u8> {
        let content = Content {
            kind: self.kind,
            ledger_id: self.recovered.state.committee().ledger_id(),
            node_id: self.node_id,
            committed_state: self.recovered.state.encode(),
            recent_blocks: self.recovered.recent_blocks.clone(),
            full_blocks: self.recovered.uncommitted_blocks.clone(),
        };
        let prefix = Prefix(&self.missing_history, &self.later_proofs);
        let signature = host_key.sign(&content.encode_signed_bytes(&prefix));
        encode(&(prefix, ReportFile { content, host_key: self.host_key, signature }))
    }

    /// Verifies the report's signature, epoch proofs and certificate. Frees `bytes` before that, because
    /// they can be several GiB.
    pub fn decode(bytes: Vec<u8>, genesis: &Committee) -> Result<Self, ReportError> {
        let (mut missing_history, mut rest) = (MissingHistory::default(), &bytes[..]);
        let mut later_proofs = Vec::new();
        if let [LATER_PROOFS_TAG, tail @ ..] = rest {
            rest = tail;
            later_proofs = decode_prefix(&mut rest).map_err(ReportError::Malformed)?;
        }
        if let [tag @ (MISSING_HISTORY_TAG | MISSING_BLOCKS_TAG), tail @ ..] = rest {
            rest = tail;
            missing_history.positions = decode_prefix(&mut rest).map_err(ReportError::Malformed)?;
            if *tag == MISSING_BLOCKS_TAG {
                missing_history.blocks =
                    decode_prefix(&mut rest).map_err(ReportError::Malformed)?;
            }
        }
        let ReportFile { content, host_key, signature } =
            decode(rest).map_err(ReportError::Malformed)?;
        drop(bytes);
        host_key.verify(
            &content.encode_signed_bytes(&Prefix(&missing_history, &later_proofs)),
            &signature,
        )?;
        let Content { kind, ledger_id, node_id, .. } = content;
        if ledger_id != genesis.ledger_id() {
            return Err(ReportError::OtherLedger(ledger_id));
        }
        // An adopted snapshot has no certificate, and ends with its last block (J1).
        let tip = content.recent_blocks.last().map(|block| block.header.compute_ref());
        let state = &content.committed_state;
        let recovered = Recovered {
            state: CommittedState::decode_with_tip(genesis.clone(), Vec::new(), state, tip)
                .or_else(|_| CommittedState::decode(genesis.clone(), state))?,
            unlogged_blocks: Vec::new(),
            recent_blocks: content.recent_blocks,
            uncommitted_blocks: content.full_blocks,
            last_votes: Default::default(),
        };
        Ok(Self { kind, node_id, host_key, recovered, missing_history, later_proofs })
    }
}
