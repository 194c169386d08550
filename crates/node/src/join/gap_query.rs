//! J6: the request for the snapshot after a lost block.

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::encoding::{decode, encode};
use nuvale_types::{Digest, Epoch, Height};

const DIGEST_PREFIX: [u8; 8] = *b"NUVALGAP";

/// It is sent as a snapshot's digest, so releases up to 0.6.0 answer that it is unavailable.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct GapQuery {
    /// Selects the lowest snapshot of this block or a later one.
    pub first_block: (Epoch, Height),
    /// The snapshot is unavailable unless its size is below this.
    pub end_size: u64,
}

impl GapQuery {
    pub fn encode_digest(self) -> Digest {
        decode(&encode(&(DIGEST_PREFIX, self))).expect("the encoding has 32 bytes")
    }

    pub fn decode_digest(digest: Digest) -> Option<Self> {
        decode(digest.0.strip_prefix(&DIGEST_PREFIX)?).ok()
    }
}
