//! What one audit leaves for the next.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_execution::CommittedState;
use nuvale_storage::LogOffset;
use nuvale_types::encoding::{decode, encode};
use nuvale_types::{Committee, Digest, VerifyError};

use crate::{AuditError, Totals};

/// Ends in the format version.
const MAGIC: [u8; 8] = *b"NUVALAU1";

/// A verified prefix of the ledger, with the state from which its verification continues.
#[derive(Clone, Debug)]
pub struct AuditCheckpoint {
    pub state: CommittedState,
    pub totals: Totals,
    /// By log ID, where the last verified block was found. Only a hint.
    pub(crate) block_offsets: BTreeMap<u64, LogOffset>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct EncodedCheckpoint {
    state: Vec<u8>,
    totals: Totals,
    block_offsets: BTreeMap<u64, LogOffset>,
}

impl AuditCheckpoint {
    pub(crate) fn from_genesis(genesis: Committee) -> Self {
        let state = CommittedState::new(genesis);
        let totals = Totals { checkpoint: state.tip().checkpoint, payload_byte_count: 0 };
        Self { state, totals, block_offsets: BTreeMap::new() }
    }

    pub fn encode(&self) -> Vec<u8> {
        let content = encode(&EncodedCheckpoint {
            state: self.state.clone().without_key_window().encode(),
            totals: self.totals,
            block_offsets: self.block_offsets.clone(),
        });
        [&MAGIC[..], &Digest::hash_parts(&[&content]).0, &content].concat()
    }

    /// Verifies the epoch proofs, the certificate and the Merkle frontier. No certificate covers
    /// the stream heads, so `bytes` must come from the auditor's own storage.
    pub fn decode(genesis: Committee, bytes: &[u8]) -> Result<Self, AuditError> {
        Self::decode_content(genesis, bytes).map_err(AuditError::InvalidCheckpoint)
    }

    fn decode_content(genesis: Committee, bytes: &[u8]) -> Result<Self, VerifyError> {
        let build_error = |cause: &str| VerifyError::Malformed(cause.into());
        let (checksum, content) = bytes
            .strip_prefix(&MAGIC)
            .and_then(|remaining| remaining.split_first_chunk())
            .ok_or_else(|| build_error("it is not an audit checkpoint of version 1"))?;
        if Digest::hash_parts(&[content]).0 != *checksum {
            return Err(build_error("the checksum is wrong"));
        }
        let EncodedCheckpoint { state, totals, block_offsets } = decode(content)?;
        Ok(Self { state: CommittedState::decode(genesis, &state)?, totals, block_offsets })
    }
}
