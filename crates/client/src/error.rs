//! The ways in which an attempt on one node, a request and an append fail.

use std::error::Error as _;
use std::sync::Arc;
use std::time::Duration;

use nuvale_flow::{Failure, Refusal, RefusalReason};
use nuvale_types::{
    BlockTime, EnvelopeError, Epoch, MemberId, NodeId, Position, VerifyError, Violation,
};
use tonic::{Code, Status};

use crate::display_controls::is_display_control;
use crate::{Fork, SignerError};

/// Why one attempt on one node failed. Only [`NodeError::Fork`] proves anything about the ledger.
#[derive(Clone, Debug, thiserror::Error)]
pub enum NodeError {
    #[error("connection failed: {0}")]
    Connection(String),
    #[error("no result within the timeout")]
    Timeout,
    /// The node is recovering, behind or busy.
    #[error("unavailable: {0}")]
    Unavailable(String),
    /// The node claims that the request can never succeed.
    #[error("{0}")]
    Refused(String),
    #[error("the response failed verification: {0}")]
    Invalid(VerifyError),
    #[error(transparent)]
    Fork(#[from] Arc<Fork>),
}

impl NodeError {
    pub(crate) fn from_violation(description: impl Into<String>) -> Self {
        Self::Invalid(VerifyError::Malformed(description.into()))
    }

    pub(crate) fn from_refusal(refusal: &Refusal) -> Self {
        let (reason, detail) = (refusal.reason, Self::sanitize_detail(&refusal.detail));
        let variant = if reason.is_permanent() { Self::Refused } else { Self::Unavailable };
        let cause = match reason {
            RefusalReason::Invalid => "the submission is invalid",
            RefusalReason::SequenceUsed => "the submission's sequence number is already committed",
            RefusalReason::OutOfOrder => "the submission does not continue the node's stream head",
            RefusalReason::Overloaded => "the member is over its share of the node's capacity",
            RefusalReason::Retry => "the node has discarded the submission",
            RefusalReason::TooManyStreams => "the member has max_streams_per_member streams",
            RefusalReason::KeyConflict => {
                "a key was used after its lookup, or the lookup has expired"
            }
            RefusalReason::WrongEpoch => {
                "the submission's keys were not looked up in the node's epoch"
            }
        };
        variant(if detail.is_empty() { cause.into() } else { format!("{cause}: {detail}") })
    }

    /// Nodes of every version, and a refused handshake, use these words.
    pub(crate) fn is_key_refusal(&self) -> bool {
        matches!(self, Self::Refused(detail) if detail.starts_with("the key is not registered"))
    }

    pub(crate) fn to_failure(&self) -> Failure {
        match self {
            Self::Connection(_) => Failure::Connection,
            Self::Timeout => Failure::Timeout,
            Self::Unavailable(_) => Failure::Unavailable,
            Self::Refused(_) | Self::Fork(_) => Failure::Refused,
            Self::Invalid(_) => Failure::Invalid,
        }
    }

    /// The longest text from a node that an error repeats.
    const MAX_DETAIL_CHARACTERS: usize = 512;

    /// Makes text from a node safe to log.
    pub(crate) fn sanitize_detail(detail: &str) -> String {
        let characters = detail.chars().filter(|character| !is_display_control(*character));
        characters.take(Self::MAX_DETAIL_CHARACTERS).collect()
    }
}

/// `#[from]` would also make the cause the error's source, so a report would print it twice.
impl From<VerifyError> for NodeError {
    fn from(error: VerifyError) -> Self {
        Self::Invalid(error)
    }
}

impl From<Status> for NodeError {
    fn from(status: Status) -> Self {
        // A status that the node sent has no source. One that the transport made up has.
        if let Some(cause) = std::iter::successors(status.source(), |&error| error.source()).last()
        {
            let known = cause.downcast_ref::<Self>().cloned();
            return known.unwrap_or_else(|| Self::Connection(cause.to_string()));
        }
        let detail = Self::sanitize_detail(status.message());
        match status.code() {
            Code::InvalidArgument
            | Code::PermissionDenied
            | Code::FailedPrecondition
            | Code::Unauthenticated
            | Code::Unimplemented => Self::Refused(detail),
            _ => Self::Unavailable(detail),
        }
    }
}

/// Why a request failed, after all retries.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The request may succeed later.
    #[error("no verified result within {timeout:?} (node {node_id}: {cause})")]
    Timeout { timeout: Duration, node_id: NodeId, cause: Arc<NodeError> },
    /// The pinned node, or more than `max_faulty` nodes, refused the request.
    #[error("node {node_id} refused the request: {detail}")]
    Refused { node_id: NodeId, detail: String },
    #[error("the key is not registered in the ledger's configuration, or it is suspended")]
    UnknownKey,
    #[error("the key is not a member's: only members have streams")]
    NotMember,
    #[error("only a member and the auditors may export that member's entries")]
    ForeignEntries,
    #[error("the key is one of the member's read_keys, which cannot append")]
    ReadOnlyKey,
    /// The request may succeed once the signer works again.
    #[error(transparent)]
    Signer(#[from] SignerError),
    #[error("node {0} is not in the ledger's configuration")]
    UnknownNode(NodeId),
    #[error("the ledger has never had a member {0}")]
    UnknownMember(MemberId),
    #[error(
        "first_sequence {first_sequence} is past the head of the stream, which is {next_sequence}"
    )]
    SequencePastHead { first_sequence: u64, next_sequence: u64 },
    #[error(
        "no quorum confirmed the head of the stream, and pinned_node may be behind: open the stream \
         again, with the result of get_next_sequence as first_sequence"
    )]
    UnconfirmedFirstSequence,
    /// With `first_sequence`, an entry timed out, or its writer ended, before the writer had compared it with the ledger.
    #[error("the entry was not sent, and an earlier writer may have committed it: {0}")]
    UnconfirmedRepeat(Arc<Error>),
    #[error("the ledger has {size} entries, and the proof needs {required_size}")]
    BeyondLedger { size: u64, required_size: u64 },
    #[error("the cutoff {0} is in the future: the ledger's size at that time is not final yet")]
    FutureCutoff(BlockTime),
    #[error(
        "the member already has max_streams_per_member = {limit} streams, and a stream is never \
         deleted: append to one of them (`nuvale list` shows each stream_id), or ask the operators \
         to raise the limit with `nuvale configuration propose --max-streams-per-member`"
    )]
    TooManyStreams { limit: u32 },
    /// The configuration change could stop the ledger or lose its history, and was not submitted.
    #[error("the change was not submitted: {0}")]
    UnsafeChange(String),
    /// Too few copies remain for a wipe, or after an accepted loss a node lacks entries that another has.
    #[error("{0}")]
    IncompleteCopy(String),
    #[error("the change was not submitted: only {count} nodes of epoch {epoch} answered")]
    TooFewStatuses { count: usize, epoch: Epoch },
    /// The configuration change has or may have committed. Its removed nodes must keep running.
    #[error("the change is not confirmed: {0}")]
    UnconfirmedChange(String),
    #[error(transparent)]
    InvalidEnvelope(#[from] EnvelopeError),
    #[error("no result within {0:?}: append the entry again with the same idempotency key")]
    KeyedTimeout(Duration),
    /// The epoch changed while a keyed entry was in flight. A repeat gets a receipt or a rejection.
    #[error("the entry was sent before the configuration changed, and now {0}")]
    RefusedAfterSending(String),
    #[error("no max_faulty + 1 nodes gave the same answer")]
    NoAgreement,
    #[error("the runtime shut down")]
    Shutdown,
    /// The process lacks a thread or a descriptor. The call can be repeated.
    #[error("cannot start a thread for writers: {0}")]
    ThreadStart(String),
    /// Permanent: every later request of the client fails in the same way.
    #[error(transparent)]
    Fork(#[from] Arc<Fork>),
}

/// Why an entry has no receipt.
#[derive(Clone, Debug, thiserror::Error)]
pub enum AppendError {
    /// This writer has not appended the entry and never will. A rejection for the entry's length or recipients also
    /// shows that its key or sequence number is not committed. After any other, an earlier append may be.
    #[error("rejected: {0}")]
    Rejected(Rejection),
    /// The entry has left the client, or may repeat one that has. It may be committed, now or later, at most once.
    #[error("outcome unknown: {0}")]
    Unknown(Error),
}

impl AppendError {
    /// The outcome of an unsent entry with a key or a sequence number, which an earlier append may have committed.
    /// It is unknown if the ledger was out of reach. A refused key and a failed signer are rejections.
    pub fn from_possible_repeat(rejection: Rejection) -> Self {
        match rejection {
            Rejection::NotSent(
                cause @ (Error::Timeout { .. }
                | Error::KeyedTimeout(_)
                | Error::NoAgreement
                | Error::Shutdown
                | Error::ThreadStart(_)
                | Error::Fork(_)),
            ) => Self::Unknown(cause),
            rejection => Self::Rejected(rejection),
        }
    }
}

impl From<Violation> for Rejection {
    fn from(violation: Violation) -> Self {
        match violation {
            Violation::TooLarge { length, limit } => Self::TooLarge { length, limit },
            Violation::UnknownRecipient(id) => EnvelopeError::UnknownRecipient(id).into(),
        }
    }
}

impl From<Rejection> for AppendError {
    fn from(rejection: Rejection) -> Self {
        Self::Rejected(rejection)
    }
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum Rejection {
    #[error("the entry is empty")]
    Empty,
    #[error(transparent)]
    InvalidEnvelope(#[from] EnvelopeError),
    #[error(
        "the idempotency key belongs to the entry at position {position}, which has another payload or envelope"
    )]
    KeyConflict { position: Position },
    #[error("the entry has {length} bytes, above max_entry_bytes = {limit}")]
    TooLarge { length: usize, limit: usize },
    #[error("the writer's queue has reached max_queued_bytes = {limit}: wait for space")]
    QueueFull { limit: usize },
    #[error("the member is over its share of the cluster's capacity: append more slowly")]
    Overloaded,
    #[error(
        "sequence {sequence} is committed at position {position} with a different payload; if \
         writers have shared the stream, this payload may be committed under another number"
    )]
    SequenceConflict { sequence: u64, position: Position },
    /// With `first_sequence` only, where a gap would shift the number of every later entry.
    #[error("an earlier entry of this writer was rejected: open the stream again")]
    EarlierEntryRejected,
    /// No node holds a submission with the entry that can still commit.
    #[error("the entry was not sent: {0}")]
    NotSent(Error),
}
