//! An entry on its way through a writer.

use std::sync::Arc;

use bytes::Bytes;
use nuvale_types::{Digest, Position, ReadVersion, Salt, StreamHead, Violation};

use crate::Timestamp;

/// Roughly the memory of a queued entry besides its payload.
const ENTRY_OVERHEAD_BYTES: usize = 64;

/// What an entry counts for in [`Backlog::queued_bytes`].
pub fn get_queue_cost(payload: &Bytes) -> usize {
    payload.len() + ENTRY_OVERHEAD_BYTES
}

/// `Recipient` says where the entry's outcome goes.
pub struct QueuedEntry<Recipient> {
    pub(super) payload: Bytes,
    pub(super) deadline: Timestamp,
    /// Absent once the outcome has been reported as unknown.
    pub(super) recipient: Option<Recipient>,
    pub(super) chain_id: Option<u64>,
    /// Whether it fails `Committee::check_admission` in the writer's epoch.
    pub(super) has_violation: bool,
    /// Present exactly in a keyed writer. The entry's key is absent up to it.
    pub(super) read_version: Option<Arc<ReadVersion>>,
    /// Whether it must not share a submission with the previous entry.
    pub(super) starts_submission: bool,
}

impl<Recipient> QueuedEntry<Recipient> {
    /// `payload` must have 1 to `MAX_ENTRY_BYTES` bytes, and `deadline` must not precede that of an
    /// earlier entry.
    pub fn new(payload: Bytes, deadline: Timestamp, recipient: Recipient) -> Self {
        let (chain_id, has_violation, read_version, starts_submission) = Default::default();
        let recipient = Some(recipient);
        Self {
            payload,
            deadline,
            recipient,
            chain_id,
            has_violation,
            read_version,
            starts_submission,
        }
    }

    pub fn map_recipient<Other>(
        self,
        convert: impl FnOnce(Recipient) -> Other,
    ) -> QueuedEntry<Other> {
        let Self {
            payload,
            deadline,
            chain_id,
            has_violation,
            read_version,
            starts_submission,
            ..
        } = self;
        let recipient = self.recipient.map(convert);
        QueuedEntry {
            payload,
            deadline,
            recipient,
            chain_id,
            has_violation,
            read_version,
            starts_submission,
        }
    }

    /// An entry of a chain commits only if the chain's earlier entries do. IDs must not decrease.
    pub fn with_chain_id(self, chain_id: Option<u64>) -> Self {
        Self { chain_id, ..self }
    }
}

#[derive(Clone, Copy, Debug)]
pub enum SaltSource {
    Entry(Salt),
    /// The entry's salt costs a hash, so it is derived only for a receipt.
    Submission(Salt),
}

/// An entry whose position the driver has verified. The writer passes `proof` on unread.
#[derive(Clone, Debug)]
pub struct ProvedEntry<Proof> {
    pub position: Position,
    pub sequence: u64,
    pub leaf_hash: Digest,
    pub payload: Bytes,
    pub salt: SaltSource,
    pub proof: Proof,
}

impl<Proof> ProvedEntry<Proof> {
    /// The head of the stream directly after this entry.
    pub fn get_next_head(&self) -> StreamHead {
        StreamHead {
            next_sequence: self.sequence.saturating_add(1),
            last_leaf_hash: self.leaf_hash,
        }
    }
}

/// Why an entry has no receipt. Except after `Unknown` and `Withdrawn`, the writer will never append it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EntryError {
    /// The entry has left the client, and may be committed at most once.
    Unknown,
    /// No node holds a submission with the entry that can still commit.
    NotSent,
    SequenceConflict {
        sequence: u64,
        position: Position,
    },
    EarlierEntryRejected,
    /// The entry was not signed.
    Inadmissible(Violation),
    /// A keyed writer has given the entry up. With a `leaf_hash` it was sent, and may still commit.
    Withdrawn {
        cause: WithdrawalCause,
        leaf_hash: Option<Digest>,
    },
}

/// Only `NewEpoch` is proved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WithdrawalCause {
    KeyConflict,
    SequenceConflict,
    NewEpoch,
    Overload,
}

pub type Outcome<Recipient, Proof> = (Recipient, Result<ProvedEntry<Proof>, EntryError>);

/// The writer's next entry, which its epoch does not admit. It may be a repeat, or a newer epoch may admit it.
#[derive(Clone, Debug)]
pub struct InadmissibleEntry {
    /// With fixed sequence numbers, the entry's.
    pub sequence: u64,
    pub payload: Bytes,
    /// Of the newest queued entry. A confirmation of the epoch holds for all entries up to it.
    pub last_deadline: Timestamp,
}

/// Which entries of a stream to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamQuery {
    Range { from_sequence: u64, max_count: u64 },
    LastEntry,
}

/// What a writer's callers need to know before they queue an entry.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backlog {
    /// The cost of the entries that have no outcome.
    pub queued_bytes: usize,
    pub queued_count: usize,
    /// The committed entries that the writer has read ahead, and will compare with its next entries.
    pub proved_count: usize,
    /// A lower limit that applies during lasting overload.
    pub overload_limit: Option<usize>,
    /// From when a new entry needs [`crate::Writer::advance`] at once. `None` if it could not be
    /// sent anyway.
    pub wake_time: Option<Timestamp>,
    /// How long that entry waits for its group. A driver may hand it over this much later, with its
    /// time of arrival.
    pub group_delay: std::time::Duration,
}

/// The limit that leaves no space for another entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum QueueLimit {
    Overload,
    MaxQueuedBytes,
}

impl Backlog {
    pub fn check_space(&self, max_queued_bytes: usize) -> Result<(), QueueLimit> {
        if self.overload_limit.is_some_and(|limit| self.queued_bytes >= limit) {
            Err(QueueLimit::Overload)
        } else if self.queued_bytes >= max_queued_bytes {
            Err(QueueLimit::MaxQueuedBytes)
        } else {
            Ok(())
        }
    }
}
