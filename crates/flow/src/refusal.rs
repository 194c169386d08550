//! Why a node does not append a submission.

use std::time::Duration;

/// `RefusalReason` of `ledger.proto`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RefusalReason {
    Invalid,
    SequenceUsed,
    OutOfOrder,
    Overloaded,
    Retry,
    TooManyStreams,
    KeyConflict,
    WrongEpoch,
}

impl RefusalReason {
    /// The name in `ledger.proto`, without its prefix.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Invalid => "INVALID",
            Self::SequenceUsed => "SEQUENCE_USED",
            Self::OutOfOrder => "OUT_OF_ORDER",
            Self::Overloaded => "OVERLOADED",
            Self::Retry => "RETRY",
            Self::TooManyStreams => "TOO_MANY_STREAMS",
            Self::KeyConflict => "KEY_CONFLICT",
            Self::WrongEpoch => "WRONG_EPOCH",
        }
    }

    /// Whether the node claims that the submission can never be appended.
    pub fn is_permanent(self) -> bool {
        matches!(self, Self::Invalid | Self::TooManyStreams)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    pub reason: RefusalReason,
    pub retry_after: Duration,
    pub detail: String,
}

impl Refusal {
    pub fn from_error(error: impl ToString) -> Self {
        Self { detail: error.to_string(), ..RefusalReason::Invalid.into() }
    }
}

impl From<RefusalReason> for Refusal {
    fn from(reason: RefusalReason) -> Self {
        Self { reason, retry_after: Duration::ZERO, detail: String::new() }
    }
}
