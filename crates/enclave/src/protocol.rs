//! What the host and the enclave exchange.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::encoding::encode;
use nuvale_types::{BlockId, Digest, Epoch, Header, Height, Lock, Signature, Statement, View};

pub const MAX_FRAME_BYTES: usize = 8 << 20;

/// The enclave's durable state. It only moves forward.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Counter {
    pub epoch: Epoch,
    /// Nothing is signed in a lower view.
    pub view: View,
    /// The last vote of this epoch.
    pub last_vote: Option<LastVote>,
    /// The report of `view`, once signed.
    pub report: Option<Statement>,
    /// The view start of `view`, once signed.
    pub view_start: Option<Statement>,
    /// R2: `last_vote` may be older than the true last vote. The next vote clears this, and so does
    /// [`Request::ClearLostState`].
    pub has_lost_state: bool,
    /// V1: the host's highest timeout. No signing rule reads it. It and `lock` are the last fields, so
    /// that the zeros that follow a counter without them decode as neither.
    pub timeout: (Epoch, View),
    /// E9: what the host has passed with `last_vote`, for its report (V2). No signing rule reads it.
    pub lock: Option<Arc<Lock>>,
}

impl Counter {
    /// R2: stands for a missing counter.
    pub(crate) fn from_lost_state() -> Self {
        Self { has_lost_state: true, ..Self::default() }
    }

    /// The view of the highest timeout, if that is of `epoch`.
    pub fn find_timeout_view(&self, epoch: Epoch) -> Option<View> {
        let (timeout_epoch, view) = self.timeout;
        (timeout_epoch == epoch && view > View(0)).then_some(view)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct LastVote {
    pub block: BlockId,
    pub prepared_height: Height,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    GetCounter,
    Propose(Box<Header>),
    /// `headers` form a chain in one view. The enclave votes for the last `vote_count` of them. The
    /// others link those to its last vote.
    Vote {
        headers: Vec<Header>,
        vote_count: u32,
        /// E9: replaces [`Counter::lock`] in the same write.
        lock: Option<Arc<Lock>>,
    },
    Report {
        epoch: Epoch,
        view: View,
    },
    StartView {
        epoch: Epoch,
        view: View,
        base_height: Height,
        base_digest: Digest,
    },
    /// R2.
    DeclareLostState,
    /// E6: the test switch.
    SignAnything(Vec<u8>),
    /// V1: raises [`Counter::timeout`].
    RecordTimeout {
        epoch: Epoch,
        view: View,
    },
    /// R2: the host knows that this key has signed nothing in `epoch` or later before the loss. The
    /// enclave leaves the earlier epochs, whose statements it has forgotten.
    ClearLostState {
        epoch: Epoch,
    },
    /// E8.
    GetAttachments,
    /// C8: like `GetCounter`, and writes the counter again unless a write has succeeded within `max_age_ms`.
    CheckWrite {
        max_age_ms: u32,
    },
    /// S8: like `Propose` for the last `echo_count` of `headers`, which form a chain in one view. The
    /// others link those to the last echo.
    Echo {
        headers: Vec<Header>,
        echo_count: u32,
    },
}

impl Request {
    /// E4: the epoch and view of a request that needs nothing else to be durable.
    pub fn find_proposal_view(&self) -> Option<(Epoch, View)> {
        let header = match self {
            Self::Propose(header) => header,
            Self::Echo { headers, .. } => headers.first()?,
            _ => return None,
        };
        Some((header.epoch, header.view))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Response {
    Counter(Box<Counter>),
    Signed {
        epoch: Epoch,
        statements: Vec<(Statement, Signature)>,
    },
    /// Answers [`Request::SignAnything`].
    Signature(Signature),
    Refused(Refusal),
    /// Oldest first.
    Attachments(Vec<Vec<u8>>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the header is of another ledger")]
    WrongLedger,
    #[error("the view is below the counter's")]
    StaleView,
    #[error("the headers do not extend the last signed header of this view")]
    NotOneChain,
    #[error("prepared.height is below that of the last vote")]
    PreparedDecreased,
    #[error("the enclave restarted in this view")]
    RestartedInView,
    #[error("the enclave has signed a conflicting statement in this view")]
    AlreadySigned,
    #[error("the enclave has lost state and has not voted since")]
    LostState,
    #[error("the test switch exists only on a test ledger")]
    NotTestLedger,
    /// Answers only [`Request::CheckWrite`].
    #[error("the disk has no space for a new counter file")]
    FullDisk,
    #[error("the lock has more than MAX_LOCK_SIGNATURES signatures")]
    LockTooLong,
}

/// Writes `value` after its length (`u32`).
pub fn write_frame(mut writer: impl Write, value: &impl BorshSerialize) -> io::Result<()> {
    writer.write_all(&encode(&encode(value)))
}

fn read_frame_length(mut reader: impl Read, max_bytes: usize) -> io::Result<usize> {
    let mut length = [0; 4];
    reader.read_exact(&mut length)?;
    let length = u32::from_le_bytes(length) as usize;
    if length > max_bytes {
        return Err(io::Error::other(format!("frame length {length} exceeds {max_bytes}")));
    }
    Ok(length)
}

/// The inverse of [`write_frame`].
pub fn read_frame<T: BorshDeserialize>(mut reader: impl Read) -> io::Result<T> {
    let mut bytes = vec![0; read_frame_length(&mut reader, MAX_FRAME_BYTES)?];
    reader.read_exact(&mut bytes)?;
    borsh::from_slice(&bytes)
}
