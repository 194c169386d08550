//! What a surviving node contributes to a disaster recovery: the end of its log, signed by its host.

use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_execution::{CommittedState, FullBlock, HistoryReport, Recovered};
use nuvale_types::encoding::{decode, decode_prefix, encode, encode_into};
use nuvale_types::{
    Block, Committee, Domain, Epoch, EpochChain, EpochProof, Height, LedgerId, Lock, NodeId,
    ProofOrigin, PublicKey, Signature, SigningKey, VerifyError,
};

/// Releases 0.4.0 to 0.7.0 started the report of a node that lacks history with one of these. The first
/// precedes only positions, and the second also blocks.
const MISSING_POSITIONS_TAG: u8 = 3;
const MISSING_BLOCKS_TAG: u8 = 4;
/// Precedes a [`HistoryReport`]. A report of an earlier release may start with its `ReportKind` instead.
const HISTORY_TAG: u8 = 6;
/// Replaces [`HISTORY_TAG`] if the export has read every block that the report does not list as missing.
const VERIFIED_HISTORY_TAG: u8 = 8;
/// Precedes all of those if the node's machine knows epochs that its log has not reached.
const LATER_PROOFS_TAG: u8 = 5;
/// Precedes everything if the node's counter has a lock.
const LOCK_TAG: u8 = 7;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
pub enum ReportKind {
    /// The node's counter proves that the log has every block that the node has voted for.
    Complete = 1,
    /// A plan keeps the log's blocks, and concludes nothing from the absence of others.
    Unproved = 2,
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
    /// `prefix` states the lock, the later epoch proofs and the missing history.
    fn encode_signed_bytes(&self, prefix: &[u8]) -> Vec<u8> {
        let mut bytes = [&Domain::SurvivorReport.encode(&()), prefix].concat();
        encode_into(&mut bytes, self);
        bytes
    }
}

/// Advances `bytes` to the [`ReportFile`].
fn decode_missing_history(bytes: &mut &[u8]) -> Result<HistoryReport, VerifyError> {
    let [
        tag @ (MISSING_POSITIONS_TAG | MISSING_BLOCKS_TAG | HISTORY_TAG | VERIFIED_HISTORY_TAG),
        tail @ ..,
    ] = *bytes
    else {
        return Ok(HistoryReport { has_unread_blocks: true, ..Default::default() });
    };
    *bytes = tail;
    if let HISTORY_TAG | VERIFIED_HISTORY_TAG = *tag {
        return Ok(HistoryReport {
            has_unread_blocks: *tag == HISTORY_TAG,
            ..decode_prefix(bytes)?
        });
    }
    decode_prefix::<Vec<Range<u64>>>(bytes)?;
    let missing_blocks = match *tag {
        MISSING_BLOCKS_TAG => decode_prefix(bytes)?,
        // Any block may have those positions.
        _ => Vec::from_iter(Some((Epoch(0), Height(1))..(Epoch(u64::MAX), Height(0)))),
    };
    Ok(HistoryReport { missing_blocks, boundaries: Vec::new(), has_unread_blocks: true })
}

#[derive(BorshSerialize, BorshDeserialize)]
struct ReportFile {
    content: Content,
    host_key: PublicKey,
    signature: Signature,
}

/// An input with the name that refusals give it, such as its path.
#[derive(Clone, Debug)]
pub struct Named<Value> {
    pub name: String,
    pub value: Value,
}

#[derive(Clone, Debug)]
pub struct SurvivorReport {
    pub kind: ReportKind,
    pub node_id: NodeId,
    /// The key that signed the report. The reader checks that it is the node's.
    pub host_key: PublicKey,
    pub recovered: Recovered,
    /// The history that the node has yet to fetch or to repair. Reports before release 0.4.0 do not state it.
    pub missing_history: HistoryReport,
    /// The saved proofs that follow those of the log. They are not verified, and an epoch may have two.
    pub later_proofs: Vec<Arc<EpochProof>>,
    /// The lock in the node's counter (E9). It is not verified, and may be of an earlier epoch.
    pub lock: Option<Arc<Lock>>,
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
        let mut bytes =
            self.lock.as_ref().map(|lock| encode(&(LOCK_TAG, lock))).unwrap_or_default();
        if !self.later_proofs.is_empty() {
            encode_into(&mut bytes, &(LATER_PROOFS_TAG, &self.later_proofs));
        }
        let has_unread_blocks = self.missing_history.has_unread_blocks;
        let tag = if has_unread_blocks { HISTORY_TAG } else { VERIFIED_HISTORY_TAG };
        encode_into(&mut bytes, &(tag, &self.missing_history));
        let signature = host_key.sign(&content.encode_signed_bytes(&bytes));
        encode_into(&mut bytes, &ReportFile { content, host_key: self.host_key, signature });
        bytes
    }

    /// Verifies the report's signature, epoch proofs and certificate. Frees `bytes` before that, because
    /// they can be several GiB.
    pub fn decode(bytes: Vec<u8>, genesis: &Committee) -> Result<Self, ReportError> {
        let (mut lock, mut later_proofs, mut rest) = (None, Vec::new(), &bytes[..]);
        if let [LOCK_TAG, tail @ ..] = rest {
            rest = tail;
            lock = Some(decode_prefix(&mut rest).map_err(ReportError::Malformed)?);
        }
        if let [LATER_PROOFS_TAG, tail @ ..] = rest {
            rest = tail;
            later_proofs = decode_prefix(&mut rest).map_err(ReportError::Malformed)?;
        }
        let missing_history = decode_missing_history(&mut rest).map_err(ReportError::Malformed)?;
        let prefix = bytes[..bytes.len() - rest.len()].to_vec();
        let ReportFile { content, host_key, signature } =
            decode(rest).map_err(ReportError::Malformed)?;
        drop(bytes);
        host_key.verify(&content.encode_signed_bytes(&prefix), &signature)?;
        let Content { kind, ledger_id, node_id, .. } = content;
        if ledger_id != genesis.ledger_id() {
            return Err(ReportError::OtherLedger(ledger_id));
        }
        // An adopted snapshot has no certificate, and ends with its last block (J1).
        let tip = content.recent_blocks.last().map(|block| block.header.compute_ref());
        let state = &content.committed_state;
        let recovered = Recovered {
            state: CommittedState::decode_with_tip(
                EpochChain::from_committee(genesis.clone()),
                ProofOrigin::Untrusted,
                state,
                tip,
            )
            .or_else(|_| CommittedState::decode(genesis.clone(), state))?,
            recent_blocks: content.recent_blocks,
            uncommitted_blocks: content.full_blocks,
            last_votes: Default::default(),
        };
        Ok(Self { kind, node_id, host_key, recovered, missing_history, later_proofs, lock })
    }
}
