//! An entry that waits for its outcome, and what its caller learns at the deadline.

use std::sync::Arc;

use bytes::Bytes;
use nuvale_flow::{KeyQueue, Timestamp};
use nuvale_types::Digest;
use nuvale_types::envelope::KeyDigest;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::timeout_at;

use super::list_order::{ListEntry, ListOrder};
use crate::clock::convert_to_instant;
use crate::committed::StreamProof;
use crate::keyed::outcome::{Outcome, Reply};
use crate::{AppendError, Client, Error, Rejection};

/// Why the last round has sent nothing. It explains a waiting entry's timeout, and is no verdict on that entry.
pub type RoundFailure = Arc<Mutex<Option<Error>>>;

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
    /// Of the entry, in each submission that the writer has given up. Those may still commit.
    abandoned_leaf_hashes: Vec<Digest>,
}

pub struct KeyedRequest {
    pub digest: KeyDigest,
    /// With the envelope.
    pub stored: Bytes,
    pub deadline: Timestamp,
    progress: Arc<Mutex<Progress>>,
    reply: Reply,
    pub(super) list_entry: Option<ListEntry>,
}

impl KeyedRequest {
    pub fn new(
        (digest, stored): (KeyDigest, Bytes),
        deadline: Timestamp,
        reply: Reply,
        list: Option<&ListOrder>,
    ) -> Self {
        let progress = Progress { stage: Stage::Waiting, abandoned_leaf_hashes: Vec::new() };
        Self {
            digest,
            stored,
            deadline,
            progress: Arc::new(Mutex::new(progress)),
            reply,
            list_entry: list.map(ListOrder::push_entry),
        }
    }

    pub fn find_list_index(&self) -> Option<u64> {
        self.list_entry.as_ref().map(|entry| entry.index)
    }

    /// For a writer of format version 3, which sends an outcome by the deadline. Ends the request if that has passed.
    pub fn move_to_queue(self, queue: &mut KeyQueue<Reply, Arc<StreamProof>>, now: Timestamp) {
        if let Some(Self { digest, stored, deadline, progress, reply, list_entry }) =
            self.enter_stage(Stage::Appending, now)
        {
            list_entry.into_iter().for_each(ListEntry::release_successors);
            let leaf_hashes = progress.lock().abandoned_leaf_hashes.clone();
            queue.adopt_request((digest, stored), leaf_hashes, deadline, reply, now);
        }
    }

    /// `receiver` is that of the request's reply.
    pub fn wait_for_outcome(
        &self,
        client: Client,
        round_failure: RoundFailure,
        mut receiver: oneshot::Receiver<Option<Outcome>>,
    ) -> impl Future<Output = Outcome> + use<> {
        let (timeout, deadline, progress) =
            (client.0.options.timeout, self.deadline, self.progress.clone());
        async move {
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
                    if !progress.lock().abandoned_leaf_hashes.is_empty()
                        && !matches!(rejection, Rejection::KeyConflict { .. }) =>
                {
                    Err(AppendError::Unknown(Error::RefusedAfterSending(rejection.to_string())))
                }
                outcome => outcome,
            }
        }
    }

    /// Ends the request if its deadline has passed.
    pub(super) fn enter_stage(self, next_stage: Stage, now: Timestamp) -> Option<Self> {
        let mut progress = self.progress.lock();
        let has_expired = progress.stage == Stage::Expired || now >= self.deadline;
        progress.stage = if has_expired { Stage::Expired } else { next_stage };
        drop(progress);
        if has_expired {
            self.reply.sender.send(None).ok();
            return None;
        }
        Some(self)
    }

    pub fn record_abandoned_leaf(&self, leaf_hash: Option<Digest>) {
        self.progress.lock().abandoned_leaf_hashes.extend(leaf_hash);
    }

    pub fn has_sent_leaf(&self, leaf_hash: &Digest) -> bool {
        self.progress.lock().abandoned_leaf_hashes.contains(leaf_hash)
    }

    pub fn send_outcome(self, outcome: Outcome) {
        self.list_entry
            .filter(|_| outcome.is_ok())
            .into_iter()
            .for_each(ListEntry::release_successors);
        self.reply.sender.send(Some(outcome)).ok();
    }
}
