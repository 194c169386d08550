//! An entry that waits for its outcome, and what its caller learns at the deadline.

use std::sync::Arc;

use bytes::Bytes;
use nuvale_flow::Timestamp;
use nuvale_types::envelope::KeyDigest;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use tokio::time::timeout_at;

use crate::clock::{convert_to_instant, read_time};
use crate::{AppendError, Client, CommittedEntry, Error, Rejection};

/// The committed entry with an idempotency key.
#[derive(Clone, Debug)]
pub struct KeyedEntry {
    pub entry: CommittedEntry,
    /// Whether an earlier append has committed it.
    pub is_repeat: bool,
}

type Outcome = Result<KeyedEntry, AppendError>;

/// Why the last round has sent nothing. It explains a waiting entry's timeout, and is no verdict on that entry.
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

struct Progress {
    stage: Stage,
    /// Whether the writer has given up a submission with the entry, which may still commit.
    has_abandoned_submission: bool,
}

pub(super) struct KeyedRequest {
    pub digest: KeyDigest,
    /// With the envelope.
    pub stored: Bytes,
    pub deadline: Timestamp,
    progress: Arc<Mutex<Progress>>,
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
        let deadline = read_time() + timeout;
        let progress = Progress { stage: Stage::Waiting, has_abandoned_submission: false };
        let progress = Arc::new(Mutex::new(progress));
        let request = Self { digest, stored, deadline, progress: progress.clone(), reply, _permit };
        let wait_for_outcome = async move {
            let received = match timeout_at(convert_to_instant(deadline), &mut receiver).await {
                Ok(received) => received,
                Err(_) => {
                    let last_stage = std::mem::replace(&mut progress.lock().stage, Stage::Expired);
                    match last_stage {
                        Stage::Appending => receiver.await,
                        Stage::Repeating => {
                            return Err(AppendError::Unknown(Error::KeyedTimeout(timeout)));
                        }
                        Stage::Waiting | Stage::Expired => Ok(None),
                    }
                }
            };
            let outcome =
                received.or(Err(AppendError::Unknown(Error::Shutdown)))?.unwrap_or_else(|| {
                    let cause =
                        || round_failure.lock().clone().unwrap_or(Error::KeyedTimeout(timeout));
                    Err(match client.0.key.find_failure() {
                        Some(error) => Rejection::NotSent(error.into()).into(),
                        None => AppendError::Unknown(cause()),
                    })
                });
            match outcome {
                Err(AppendError::Rejected(rejection))
                    if progress.lock().has_abandoned_submission
                        && !matches!(rejection, Rejection::KeyConflict { .. }) =>
                {
                    Err(AppendError::Unknown(Error::RefusedAfterSending(rejection.to_string())))
                }
                outcome => outcome,
            }
        };
        (request, wait_for_outcome)
    }

    /// Ends the request if its deadline has passed.
    pub fn enter_stage(self, next_stage: Stage, now: Timestamp) -> Option<Self> {
        let mut progress = self.progress.lock();
        let has_expired = progress.stage == Stage::Expired || now >= self.deadline;
        progress.stage = if has_expired { Stage::Expired } else { next_stage };
        drop(progress);
        if has_expired {
            self.reply.send(None).ok();
            return None;
        }
        Some(self)
    }

    pub fn record_abandoned_submission(&self) {
        self.progress.lock().has_abandoned_submission = true;
    }

    pub fn send_outcome(self, outcome: Outcome) {
        self.reply.send(Some(outcome)).ok();
    }
}
