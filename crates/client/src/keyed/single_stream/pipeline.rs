//! The rounds that the stream's writer has, and whose outcomes are pending.

use std::collections::VecDeque;

use foldhash::HashSet;
use nuvale_types::envelope::KeyDigest;
use tokio::sync::oneshot;

use super::request::KeyedRequest;
use crate::writer::ConditionalOutcome;
use crate::{AppendError, CommittedEntry, Error};

/// If commits are slow, rounds grow instead of becoming more.
const MAX_ROUND_COUNT: usize = 2;
/// Nodes charge a member for the bytes of the rounds that fail.
const MAX_BYTES: usize = 4 << 20;

/// Invariant: unless it `must_drain`, the stream's writer signs the next entry after the committed entries and
/// some of these, with no other entry in between.
#[derive(Default)]
pub(super) struct Pipeline {
    /// In the order of their sequence numbers. None is empty.
    rounds: VecDeque<VecDeque<(KeyedRequest, oneshot::Receiver<ConditionalOutcome>)>>,
    digests: HashSet<KeyDigest>,
    stored_bytes: usize,
    /// The next round needs a head, for example because an entry without a receipt may still commit.
    pub must_drain: bool,
}

impl Pipeline {
    pub fn is_empty(&self) -> bool {
        self.rounds.is_empty()
    }

    pub fn count_entries(&self) -> u64 {
        self.digests.len() as u64
    }

    pub fn has_key(&self, digest: &KeyDigest) -> bool {
        self.digests.contains(digest)
    }

    /// What a further round may have. It leaves space for the next, whose lookup then overlaps its commit.
    pub fn get_free_bytes(&self) -> usize {
        MAX_BYTES.saturating_sub(self.stored_bytes).min(MAX_BYTES / 2)
    }

    pub fn accepts_round(&self) -> bool {
        !self.must_drain && self.rounds.len() < MAX_ROUND_COUNT && self.get_free_bytes() > 0
    }

    /// The keys of `requests` are distinct, and new to the pipeline.
    pub fn push_round(
        &mut self,
        requests: Vec<KeyedRequest>,
        outcomes: Vec<oneshot::Receiver<ConditionalOutcome>>,
    ) {
        for request in &requests {
            assert!(self.digests.insert(request.digest), "a key is in flight twice");
            self.stored_bytes += request.stored.len();
        }
        if !requests.is_empty() {
            self.rounds.push_back(requests.into_iter().zip(outcomes).collect());
        }
    }

    /// Removes the first entry once it has its outcome. Returns `None` if there is none. Cancel safe.
    pub async fn take_outcome(
        &mut self,
    ) -> Option<(KeyedRequest, Result<CommittedEntry, AppendError>)> {
        let round = self.rounds.front_mut()?;
        let outcome = (&mut round[0].1).await;
        let (request, _) = round.pop_front()?;
        let outcome = outcome.map_or(Err(AppendError::Unknown(Error::Shutdown)), |outcome| {
            request.record_abandoned_leaf(outcome.abandoned_leaf_hash);
            outcome.result
        });
        self.rounds.pop_front_if(|round| round.is_empty());
        self.digests.remove(&request.digest);
        self.stored_bytes -= request.stored.len();
        self.must_drain |= outcome.is_err();
        Some((request, outcome))
    }
}
