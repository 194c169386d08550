//! Requests each missing batch from one peer at a time, whether blocks or offers name it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nuvale_types::limits::MAX_BLOCK_BATCHES;
use nuvale_types::{Digest, NodeId};

use super::Pool;
use super::duplicates::DuplicateTracker;
use super::inbound_link::InboundLink;
use crate::environment::Environment;
use crate::timers::Timer;
use crate::{Message, Timestamp};

/// How long a peer may take to start its response, besides the round trip.
pub(super) const RESPONSE_DELAY: Duration = Duration::from_millis(15);
const ECHO_INTERVAL: Duration = Duration::from_millis(10);
/// Per peer. Further offers are dropped, and their senders repeat them (V1).
const MAX_QUEUED_OFFERS: usize = MAX_BLOCK_BATCHES;

#[derive(Clone, Debug, Default)]
pub(crate) struct BatchRequests {
    pub link: InboundLink,
    pub duplicates: DuplicateTracker,
    /// The requested batches. A request has failed once a probe of this time is echoed on an idle link.
    echo_times: BTreeMap<Digest, Timestamp>,
    echo_requested_at: Timestamp,
    /// Oldest first.
    offers: Vec<(NodeId, Digest)>,
    offered_digests: BTreeMap<NodeId, BTreeSet<Digest>>,
}

impl BatchRequests {
    pub fn queue_offer(&mut self, peer: NodeId, digest: Digest) {
        let digests = self.offered_digests.entry(peer).or_default();
        if digests.len() < MAX_QUEUED_OFFERS && digests.insert(digest) {
            self.offers.push((peer, digest));
        }
    }

    /// The peers whose offers of `digest` wait for the request to another one.
    pub fn count_waiting_offers(&self, digest: &Digest) -> usize {
        self.offered_digests.values().filter(|digests| digests.contains(digest)).count()
    }

    pub fn clear_offers(&mut self) {
        (self.offers, self.offered_digests) = Default::default();
    }

    pub fn is_requested(&self, digest: &Digest) -> bool {
        self.echo_times.contains_key(digest)
    }

    pub fn send_request(
        &mut self,
        peer: NodeId,
        digests: Vec<Digest>,
        response_delay: Duration,
        environment: &mut Environment,
    ) {
        self.duplicates.record_request(&digests);
        let echo_at = environment.now() + response_delay;
        environment.timers.is_due(Timer::Fetch, echo_at);
        self.echo_times.extend(digests.iter().map(|digest| (*digest, echo_at)));
        environment.outbox.send(peer, Message::FetchBatches(digests));
    }

    /// Ends the requests that were answered or have failed.
    pub fn expire_requests(&mut self, pool: &Pool, environment: &mut Environment) {
        let now = environment.now();
        let failed_until = self.link.get_echo_time(now);
        self.echo_times
            .retain(|digest, at| *at > failed_until && pool.find_batch(digest).is_none());
        let Some(&echo_at) = self.echo_times.values().min() else { return };
        // The probes for the oldest request back off.
        let due_at = (self.echo_requested_at.checked_sub(echo_at))
            .map_or(echo_at, |age| self.echo_requested_at + age)
            .max(self.echo_requested_at + ECHO_INTERVAL);
        if environment.timers.is_due(Timer::Fetch, due_at) {
            self.echo_requested_at = now;
            self.link.request_echo(environment);
        }
    }

    /// Each offer causes at most one request, and waits while an earlier one for its batch is open.
    pub fn request_offered_batches(&mut self, pool: &Pool, environment: &mut Environment) {
        let is_missing = |digest: &Digest| pool.find_batch(digest).is_none();
        let has_missing_offer = self.offers.iter().any(|(_, digest)| is_missing(digest));
        if has_missing_offer && self.link.defer_fetch(environment.now()) {
            return;
        }
        let mut requests = BTreeMap::<NodeId, Vec<Digest>>::new();
        let mut selected = BTreeSet::new();
        for (peer, digest) in std::mem::take(&mut self.offers) {
            if is_missing(&digest) {
                if self.is_requested(&digest) || !selected.insert(digest) {
                    self.offers.push((peer, digest));
                    continue;
                }
                requests.entry(peer).or_default().push(digest);
            }
            self.offered_digests.entry(peer).or_default().remove(&digest);
        }
        for (peer, digests) in requests {
            self.send_request(peer, digests, RESPONSE_DELAY, environment);
        }
    }
}

#[cfg(test)]
mod tests;
