//! An entry that waits for its outcome, and what its caller learns at the deadline.

use std::sync::Arc;

use bytes::Bytes;
use nuvale_flow::Timestamp;
use nuvale_types::envelope::KeyDigest;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use tokio::time::timeout_at;

use crate::clock::{convert_to_instant, read_time};
use crate::{AppendError, Client, CommittedEntry, Error, NodeError, Rejection};

/// The committed entry with an idempotency key.
#[derive(Clone, Debug)]
pub struct KeyedEntry {
    pub entry: CommittedEntry,
    /// Whether an earlier append has committed it.
    pub is_repeat: bool,
}

type Outcome = Result<KeyedEntry, AppendError>;

/// Why the last round has sent nothing. It is the cause of a waiting entry's timeout.
pub(super) type RoundFailure = Arc<Mutex<Option<Error>>>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    Waiting,
    /// The stream's writer has the entry, and states at the deadline whether it was sent.
    Appending,
    /// The key is committed, and its entry is being read.
    Repeating,
    /// The caller knows that the entry was not sent, so it must never be.
    Expired,
}

pub(super) struct KeyedRequest {
    pub digest: KeyDigest,
    /// With the envelope.
    pub stored: Bytes,
    pub deadline: Timestamp,
    stage: Arc<Mutex<Stage>>,
    /// `None` if the entry has expired unsent.
    reply: oneshot::Sender<Option<Outcome>>,
    _permit: OwnedSemaphorePermit,
}

impl KeyedRequest {
    /// The future resolves to the outcome.
    pub fn new(
        client: Client,
        round_failure: RoundFailure,
        (digest, stored): (KeyDigest, Bytes),
        _permit: OwnedSemaphorePermit,
    ) -> (Self, impl Future<Output = Outcome>) {
        let (timeout, (reply, mut receiver)) = (client.0.options.timeout, oneshot::channel());
        let (deadline, stage) = (read_time() + timeout, Arc::new(Mutex::new(Stage::Waiting)));
        let request = Self { digest, stored, deadline, stage: stage.clone(), reply, _permit };
        let wait_for_outcome = async move {
            let received = match timeout_at(convert_to_instant(deadline), &mut receiver).await {
                Ok(received) => received,
                Err(_) => {
                    let last_stage = std::mem::replace(&mut *stage.lock(), Stage::Expired);
                    match last_stage {
                        Stage::Appending => receiver.await,
                        Stage::Repeating => {
                            return Err(AppendError::Unknown(Error::KeyedTimeout(timeout)));
                        }
                        Stage::Waiting | Stage::Expired => Ok(None),
                    }
                }
            };
            received.or(Err(AppendError::Unknown(Error::Shutdown)))?.unwrap_or_else(|| {
                let cause = client.0.key.find_failure().map(Error::Signer);
                let cause = cause.or_else(|| round_failure.lock().clone());
                Err(convert_unsent_error(cause.unwrap_or(Error::KeyedTimeout(timeout))))
            })
        };
        (request, wait_for_outcome)
    }

    /// Ends the request if its deadline has passed.
    pub fn enter_stage(self, next_stage: Stage, now: Timestamp) -> Option<Self> {
        let mut stage = self.stage.lock();
        let has_expired = *stage == Stage::Expired || now >= self.deadline;
        *stage = if has_expired { Stage::Expired } else { next_stage };
        drop(stage);
        if has_expired {
            self.reply.send(None).ok();
            return None;
        }
        Some(self)
    }

    pub fn send_outcome(self, outcome: Outcome) {
        self.reply.send(Some(outcome)).ok();
    }
}

/// An earlier append of the key may be committed, so a cause that a retry may remove leaves the outcome unknown.
/// A signer's failure is a rejection, as on any stream.
pub(super) fn convert_unsent_error(error: Error) -> AppendError {
    match &error {
        Error::Timeout { cause, .. } if matches!(**cause, NodeError::Refused(_)) => {}
        Error::Refused { .. }
        | Error::UnknownKey
        | Error::ReadOnlyKey
        | Error::TooManyStreams { .. }
        | Error::Signer(_) => {}
        _ => return AppendError::Unknown(error),
    }
    Rejection::NotSent(error).into()
}
