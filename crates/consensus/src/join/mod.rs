//! Joining from a snapshot (J1 to J4). These state machines run beside the replica and share nothing
//! with it: a node that has adopted a snapshot starts a new replica from it, like after any restart.

mod attestation_poll;
mod history;
mod joiner;
mod provider;
mod recorder;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_execution::SnapshotId;
use nuvale_types::{Digest, Epoch, EpochProof};

pub use self::history::{FalseSnapshotError, HistoryFetcher};
pub use self::joiner::{Joiner, lacks_last_vote, may_join};
pub use self::provider::SnapshotProvider;
pub use self::recorder::SnapshotRecorder;
use crate::{BlockPage, Page, PageRequest};

/// The transport authenticates the sender, and may lose, repeat or reorder any request or reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum JoinRequest {
    Snapshot(SnapshotRequest),
    History {
        epoch: Epoch,
        request: PageRequest,
    },
    /// R5: asks for blocks that are damaged in the sender's log.
    Repair {
        epoch: Epoch,
        request: PageRequest,
    },
    /// J7: asks for the digests of the signed losses that the recipient has.
    LossDigests,
    /// The encoded signed loss is the only item.
    Loss {
        digest: Digest,
        request: PageRequest,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum JoinReply {
    Snapshot(SnapshotReply),
    History { epoch: Epoch, page: BlockPage },
    Repair { epoch: Epoch, page: BlockPage },
    LossDigests(Vec<Digest>),
    Loss { digest: Digest, page: Page<Vec<u8>> },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SnapshotRequest {
    /// A node with fewer than `min_size` entries attests nothing.
    Attestation {
        known_epoch: Epoch,
        min_size: u64,
        /// The snapshot that the sender is fetching, which the recipient keeps for it.
        fetched_digest: Option<Digest>,
    },
    /// The encoded snapshot is the only item.
    Page { digest: Digest, request: PageRequest },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SnapshotReply {
    /// J1: the sender has derived each of these snapshots from its committed blocks. The proofs
    /// follow the asker's `known_epoch`.
    Attestation {
        ids: Vec<SnapshotId>,
        epoch_proofs: Vec<Arc<EpochProof>>,
    },
    Page {
        digest: Digest,
        page: Page<Vec<u8>>,
    },
}

#[cfg(test)]
mod key_window_tests;
#[cfg(test)]
mod tests;
