//! What the caller of a keyed append learns.

use std::sync::Arc;

use nuvale_flow::{KeyError, KeyedCommit};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use super::input_window::WindowPermit;
use crate::committed::StreamProof;
use crate::{AppendError, CommittedEntry, Error, Rejection};

/// The committed entry with an idempotency key.
#[derive(Clone, Debug)]
pub struct KeyedEntry {
    pub entry: CommittedEntry,
    /// Whether an earlier append has committed it.
    pub is_repeat: bool,
}

pub(super) type Outcome = Result<KeyedEntry, AppendError>;

/// Dropping it tells the caller that the runtime has shut down.
pub(super) struct Reply {
    /// Only the writer of format version 2 sends `None`, if the entry has expired unsent.
    pub sender: oneshot::Sender<Option<Outcome>>,
    /// The entry's share of the queue.
    pub _permit: QueuePermit,
}

pub(super) type QueuePermit = (OwnedSemaphorePermit, Option<WindowPermit>);

/// `get_cause` explains why an entry has no verdict.
pub(super) fn convert_outcome(
    result: Result<KeyedCommit<Arc<StreamProof>>, KeyError>,
    get_cause: impl FnOnce() -> Error,
) -> Outcome {
    Err(match result {
        Ok(KeyedCommit { entry, is_repeat }) => {
            return Ok(KeyedEntry { entry: entry.into(), is_repeat });
        }
        Err(KeyError::Unknown) => AppendError::Unknown(get_cause()),
        Err(KeyError::NotSent) => {
            AppendError::from_possible_repeat(Rejection::NotSent(get_cause()))
        }
        Err(KeyError::EarlierEntryFailed) => Rejection::EarlierEntryRejected.into(),
        Err(KeyError::KeyConflict { position }) => Rejection::KeyConflict { position }.into(),
        Err(KeyError::Inadmissible { violation, was_sent: false }) => {
            Rejection::from(violation).into()
        }
        Err(KeyError::Inadmissible { violation, was_sent: true }) => {
            AppendError::Unknown(Error::RefusedAfterSending(Rejection::from(violation).to_string()))
        }
    })
}
