//! Paces a joining node's requests to one voter, so that the replies do not queue up on a slow link.

use std::time::Duration;

use nuvale_flow::Backoff;
use nuvale_types::Epoch;

use crate::Timestamp;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// For unanswered requests. Its maximum is below the gap after which a provider withdraws its snapshots.
const POLL_BACKOFF: Backoff = Backoff::new(POLL_INTERVAL, Duration::from_secs(1));
/// The least time between two requests for the same epoch proofs.
const PROOF_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// No proof follows this `known_epoch`, so the reply is short.
const EPOCH_WITHOUT_PROOFS: Epoch = Epoch(u64::MAX);

#[derive(Clone, Debug, Default)]
pub(super) struct AttestationPoll {
    /// `None` if the next request is due at once.
    sent_at: Option<Timestamp>,
    /// The number of requests since the last reply.
    unanswered_count: u32,
    has_replied: bool,
    /// The last request for proofs: its `known_epoch` and its time.
    proof_request: Option<(Epoch, Timestamp)>,
}

impl AttestationPoll {
    /// Returns the `known_epoch` of the request to send, if one is due. A request that repeats an
    /// unanswered one asks for no proofs, because they may be queued on the link.
    pub fn poll_request(&mut self, now: Timestamp, known_epoch: Epoch) -> Option<Epoch> {
        let interval = POLL_BACKOFF.get_delay(self.unanswered_count.saturating_sub(1));
        if self.sent_at.is_some_and(|sent_at| now < sent_at + interval) {
            return None;
        }
        self.sent_at = Some(now);
        // Until the first reply the peer may not be connected, and then no request reaches it.
        self.unanswered_count += u32::from(self.has_replied);
        let is_requested = self.proof_request.is_some_and(|(epoch, sent_at)| {
            epoch == known_epoch && now < sent_at + PROOF_RETRY_INTERVAL
        });
        if self.unanswered_count != 1 || is_requested {
            return Some(EPOCH_WITHOUT_PROOFS);
        }
        self.proof_request = Some((known_epoch, now));
        Some(known_epoch)
    }

    pub fn record_reply(&mut self) {
        (self.unanswered_count, self.has_replied) = (0, true);
    }

    /// Makes the next request due at once, unless one is unanswered.
    pub fn skip_interval(&mut self) {
        self.sent_at.take_if(|_| self.unanswered_count == 0);
    }
}
