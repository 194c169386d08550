//! T2: what the executed close records have fixed.

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::{Epoch, Header, VerifyError};

use crate::CommittedState;

/// The default is the state of a ledger without a close record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CloseState {
    /// `closed_until`: the highest time of an executed close record, in milliseconds since 1970.
    pub until_ms: u64,
    /// The ledger's size at that record. Every later leaf has a block time of at least `until_ms`.
    pub size: u64,
    /// The ledger's size at the first close record.
    pub first_size: u64,
}

impl CloseState {
    pub fn has_close(self) -> bool {
        self.until_ms > 0
    }

    /// Executes a close record for `until_ms` in a ledger of `size` leaves.
    pub(crate) fn apply_close(&mut self, until_ms: u64, size: u64) {
        if until_ms > self.until_ms {
            let first_size = if self.has_close() { self.first_size } else { size };
            *self = Self { until_ms, size, first_size };
        }
    }

    /// T2: checks the header of the block whose execution gave this state. A recovery block has no time.
    pub(crate) fn check_header(self, header: &Header) -> Result<(), VerifyError> {
        let is_valid = header.timestamp_ms >= self.until_ms || header.is_recovery();
        is_valid
            .then_some(())
            .ok_or(VerifyError::InvalidBlock("timestamp_ms is below closed_until"))
    }

    /// J6: the state of a snapshot of `size` leaves that is derived without the earlier blocks, from `self`, the
    /// state after some later block. It keeps `first_size`, and has the lowest time, since the true one is unknown.
    #[must_use]
    pub fn rewind(self, size: u64) -> Self {
        let mut state = Self::default();
        if self.has_close() && self.first_size <= size {
            state.apply_close(1, self.first_size);
        }
        state
    }

    /// The bytes that follow a state's other fields. There are none before the first close, so the states of
    /// releases before 0.8.0 keep their encoding.
    pub(crate) fn encode_suffix(self) -> Vec<u8> {
        if self.has_close() { nuvale_types::encoding::encode(&self) } else { Vec::new() }
    }

    pub(crate) fn decode_suffix(bytes: &[u8]) -> Result<Self, VerifyError> {
        if bytes.is_empty() {
            return Ok(Self::default());
        }
        let state: Self = nuvale_types::encoding::decode(bytes)?;
        let error = || VerifyError::Malformed("closed_until is 0 in an encoded close state".into());
        state.has_close().then_some(state).ok_or_else(error)
    }
}

impl CommittedState {
    /// The blocks up to this ledger size have the block times of releases before 0.8.0, and later ones those of T3.
    /// It is `None` while all blocks have the former.
    pub fn find_legacy_time_size(&self) -> Option<u64> {
        let committees = (0..).map_while(|epoch| self.epochs().get_committee(Epoch(epoch)).ok());
        let activation_sizes = committees
            .filter(|committee| !committee.format_version().may_have_legacy_block_times())
            .map(|committee| committee.genesis_block().checkpoint.size);
        let close_state = self.close_state();
        activation_sizes
            .take(1)
            .chain(close_state.has_close().then_some(close_state.first_size))
            .min()
    }
}
