//! What a surviving node contributes to a disaster recovery: the end of its log, signed by its host.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_api::files::create_file;
use nuvale_execution::{CommittedState, FullBlock, Recovered};
use nuvale_operator_rules::ReportKind;
use nuvale_storage::MissingHistory;
use nuvale_types::encoding::{decode, decode_prefix, encode};
use nuvale_types::{
    Block, Committee, Domain, EpochProof, LedgerId, NodeId, PublicKey, Signature, SigningKey,
};

/// Eight full pipeline windows of the largest blocks.
const MAX_REPORT_BYTES: u64 = 4 << 30;
/// One of these starts the report of a node that lacks history, and any other report starts with its
/// `ReportKind`. The first precedes only positions, and the second also blocks.
const MISSING_HISTORY_TAG: u8 = 3;
const MISSING_BLOCKS_TAG: u8 = 4;
/// Precedes all of those if the node's machine knows epochs that its log has not reached.
const LATER_PROOFS_TAG: u8 = 5;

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
    /// Creates a file that only its owner can read, because it has payloads.
    pub fn write(
        path: &Path,
        kind: ReportKind,
        node_id: NodeId,
        host_key: &SigningKey,
        recovered: &Recovered,
        missing_history: &MissingHistory,
        later_proofs: &[Arc<EpochProof>],
    ) -> std::io::Result<()> {
        let content = Content {
            kind,
            ledger_id: recovered.state.committee().ledger_id(),
            node_id,
            committed_state: recovered.state.encode(),
            recent_blocks: recovered.recent_blocks.clone(),
            full_blocks: recovered.uncommitted_blocks.clone(),
        };
        let prefix = Prefix(missing_history, later_proofs);
        let signature = host_key.sign(&content.encode_signed_bytes(&prefix));
        let file = ReportFile { content, host_key: host_key.public_key(), signature };
        create_file(path, 0o600, &encode(&(prefix, file)))
    }

    /// Verifies the report's signature, epoch proofs and certificate.
    pub fn read(path: &Path, genesis: &Committee) -> anyhow::Result<Self> {
        let length = fs::metadata(path)?.len();
        ensure!(
            length <= MAX_REPORT_BYTES,
            "it has {length} bytes, above the limit of {MAX_REPORT_BYTES}"
        );
        let (bytes, expectation) =
            (fs::read(path)?, "expected the output of `nuvale recovery export`");
        let (mut missing_history, mut rest) = (MissingHistory::default(), &bytes[..]);
        let mut later_proofs = Vec::new();
        if let [LATER_PROOFS_TAG, tail @ ..] = rest {
            rest = tail;
            later_proofs = decode_prefix(&mut rest).context(expectation)?;
        }
        if let [tag @ (MISSING_HISTORY_TAG | MISSING_BLOCKS_TAG), tail @ ..] = rest {
            rest = tail;
            missing_history.positions = decode_prefix(&mut rest).context(expectation)?;
            if *tag == MISSING_BLOCKS_TAG {
                missing_history.blocks = decode_prefix(&mut rest).context(expectation)?;
            }
        }
        let ReportFile { content, host_key, signature } = decode(rest).context(expectation)?;
        drop(bytes);
        host_key.verify(
            &content.encode_signed_bytes(&Prefix(&missing_history, &later_proofs)),
            &signature,
        )?;
        let Content { kind, ledger_id, node_id, .. } = content;
        ensure!(ledger_id == genesis.ledger_id(), "it is of another ledger, {ledger_id}");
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
