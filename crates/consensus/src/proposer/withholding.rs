//! Keeps an origin whose batches arrive late from delaying other origins' entries: the leader
//! proposes such an origin's batches only after a quorum has acknowledged them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use nuvale_types::{Batch, Digest, NodeId};

use crate::availability::Pool;
use crate::environment::Environment;
use crate::epoch_config::EpochConfig;
use crate::message::MAX_QUERY_DIGESTS;
use crate::timers::Timer;
use crate::{Message, Timestamp};

/// An origin is late while this many of its batches were fetched widely within `LATE_PERIOD`.
const LATE_BATCH_COUNT: usize = 4;
const LATE_PERIOD: Duration = Duration::from_secs(5);
const MAX_TRACKED_FETCHES: usize = 4096;

#[derive(Clone, Debug, Default)]
pub(super) struct Withholding {
    fetchers: BTreeMap<Digest, BTreeSet<NodeId>>,
    /// When each origin's latest batches were found to be late.
    late_times: BTreeMap<NodeId, VecDeque<Timestamp>>,
    /// Per origin, in order of arrival: each batch and the nodes that hold it.
    deferred: BTreeMap<NodeId, VecDeque<(Digest, BTreeSet<NodeId>)>>,
    released: VecDeque<Digest>,
    queried_at: Timestamp,
}

impl Withholding {
    /// A batch is late once more nodes fetch it than can be faulty.
    pub fn record_fetch(
        &mut self,
        batch: &Batch,
        fetcher: NodeId,
        max_faulty: usize,
        now: Timestamp,
    ) {
        if self.fetchers.len() == MAX_TRACKED_FETCHES {
            self.fetchers.clear();
        }
        let fetchers = self.fetchers.entry(batch.digest()).or_default();
        if fetchers.insert(fetcher) && fetchers.len() == max_faulty + 1 {
            let times = self.late_times.entry(batch.header().origin).or_default();
            times.push_front(now);
            times.truncate(LATE_BATCH_COUNT);
        }
    }

    /// Returns whether `batch` must wait for acknowledgements.
    pub fn try_defer(&mut self, batch: &Batch, now: Timestamp) -> bool {
        let origin = batch.header().origin;
        let oldest_late_time =
            self.late_times.get(&origin).and_then(|times| times.get(LATE_BATCH_COUNT - 1));
        let must_wait = oldest_late_time.is_some_and(|time| now < *time + LATE_PERIOD)
            || self.deferred.contains_key(&origin);
        if must_wait {
            self.deferred.entry(origin).or_default().push_back((batch.digest(), BTreeSet::new()));
        }
        must_wait
    }

    pub fn has_released_batch(&self) -> bool {
        !self.released.is_empty()
    }

    /// Passes acknowledged batches to `try_add` until it returns `false`.
    pub fn take_released_batches(
        &mut self,
        pool: &Pool,
        mut try_add: impl FnMut(&Arc<Batch>) -> bool,
    ) {
        let mut is_consumed = |digest: &mut Digest| {
            pool.find_uncommitted(digest).is_none_or(|pooled| try_add(&pooled.batch))
        };
        while self.released.pop_front_if(&mut is_consumed).is_some() {}
    }

    /// Releases each origin's oldest batches that have `required_count` holders or left the pool.
    fn release_batches(&mut self, pool: &Pool, required_count: usize) {
        for queue in self.deferred.values_mut() {
            while let Some((digest, _)) = queue.pop_front_if(|(digest, holders)| {
                holders.len() >= required_count || pool.find_uncommitted(digest).is_none()
            }) {
                self.released.push_back(digest);
            }
        }
        self.deferred.retain(|_, queue| !queue.is_empty());
    }

    /// Asks the other nodes which of the deferred batches they hold.
    pub fn query_holders(
        &mut self,
        config: &EpochConfig,
        pool: &Pool,
        environment: &mut Environment,
    ) {
        let due_at = self.queried_at + 2 * config.settings.block_interval;
        if self.deferred.is_empty() || !environment.timers.is_due(Timer::BatchQuery, due_at) {
            return;
        }
        self.queried_at = environment.now();
        self.release_batches(pool, config.quorums().quorum - 1);
        let count_per_origin = MAX_QUERY_DIGESTS / self.deferred.len().max(1);
        let oldest = self.deferred.values().flat_map(|queue| queue.iter().take(count_per_origin));
        let digests = oldest.map(|(digest, _)| *digest).collect();
        environment.outbox.broadcast(Message::QueryBatches(digests));
    }

    pub fn record_holder(
        &mut self,
        holder: NodeId,
        digests: &[Digest],
        config: &EpochConfig,
        pool: &Pool,
    ) {
        let digests: BTreeSet<_> = digests.iter().take(MAX_QUERY_DIGESTS).collect();
        let queried =
            self.deferred.values_mut().flat_map(|queue| queue.iter_mut().take(MAX_QUERY_DIGESTS));
        for (_, holders) in queried.filter(|(digest, _)| digests.contains(digest)) {
            holders.insert(holder);
        }
        self.release_batches(pool, config.quorums().quorum - 1);
    }
}
