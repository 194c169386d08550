//! Joining from a snapshot (J1 to J4). These state machines run beside the replica and share nothing
//! with it: a node that has adopted a snapshot starts a new replica from it, like after any restart.

mod history;
mod joiner;
mod provider;
mod recorder;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_execution::SnapshotId;
use nuvale_types::{Block, Certificate, Digest, Epoch, EpochProof, Height};

pub use self::history::{FalseSnapshotError, HistoryFetcher};
pub use self::joiner::{Joiner, lacks_last_vote, may_join};
pub use self::provider::SnapshotProvider;
pub use self::recorder::SnapshotRecorder;

/// The transport authenticates the sender, and may lose, repeat or reorder any request or reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum JoinRequest {
    Snapshot(SnapshotRequest),
    /// Asks for a [`HistoryPage`].
    History {
        epoch: Epoch,
        from_height: Height,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum JoinReply {
    Snapshot(SnapshotReply),
    History(HistoryPage),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SnapshotRequest {
    /// A node with fewer than `min_size` entries attests nothing.
    Attestation {
        known_epoch: Epoch,
        min_size: u64,
    },
    Chunk {
        digest: Digest,
        offset: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SnapshotReply {
    /// J1: the sender has derived each of these snapshots from its committed blocks. The proofs
    /// follow the asker's `known_epoch`.
    Attestation { ids: Vec<SnapshotId>, epoch_proofs: Vec<Arc<EpochProof>> },
    /// Part of an encoded snapshot. It is empty if the sender no longer has that snapshot.
    Chunk { digest: Digest, offset: u64, bytes: Vec<u8>, is_last: bool },
}

/// Consecutive committed blocks with their encoded batches. It is empty if the sender lacks them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryPage {
    pub epoch: Epoch,
    pub from_height: Height,
    pub blocks: Vec<(Arc<Block>, Vec<Vec<u8>>)>,
    /// Commit certificates for these blocks or earlier ones, lowest first.
    pub certificates: Vec<Arc<Certificate>>,
}

#[cfg(test)]
mod tests;
