//! Lets the concurrent requests of a process share one query of a quorum.
//!
//! A connection belongs to one key, so each client that asks a quorum connects to every voter. The size
//! that a quorum reports is the same for all keys.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::sync::MutexGuard;

use crate::cluster::{QueryPermit, Round};
use crate::{Client, Error};

/// The longest wait for another request's query, whose client may be stalled or have a revoked key.
const MAX_WAIT: Duration = Duration::from_secs(2);

pub(crate) enum QuorumAccess<'cluster> {
    /// The caller asks a quorum itself. Other requests wait while it holds the guard.
    Direct(Option<MutexGuard<'cluster, Option<Round>>>),
    /// A committed size that includes every entry that was acknowledged before the call.
    SharedSize(u64),
}

impl Client {
    /// For a query that connects to `max_faulty + 1` nodes or more.
    pub(crate) async fn acquire_query_permit(&self) -> Option<QueryPermit<'_>> {
        let connection_count = 1 + self.cluster().get_committee().quorums().max_faulty;
        let max_wait = MAX_WAIT.min(self.0.options.timeout / 4);
        self.cluster().get_quorum_rounds().limiter.acquire_permit(connection_count, max_wait).await
    }

    pub(crate) async fn acquire_quorum_access(&self) -> Result<QuorumAccess<'_>, Error> {
        let rounds = self.cluster().get_quorum_rounds();
        // A round that started before this call may lack an entry that was acknowledged since.
        let min_index = rounds.started_count.load(Ordering::SeqCst);
        if let Ok(guard) = rounds.last_round.try_lock() {
            return Ok(QuorumAccess::Direct(Some(guard)));
        }
        let max_wait = MAX_WAIT.min(self.0.options.timeout / 4);
        let Ok(mut last_round) = tokio::time::timeout(max_wait, rounds.last_round.lock()).await
        else {
            return Ok(QuorumAccess::Direct(None));
        };
        if let Some(round) = last_round.filter(|round| round.index >= min_index) {
            return Ok(QuorumAccess::SharedSize(round.size));
        }
        let index = rounds.started_count.fetch_add(1, Ordering::SeqCst);
        let size = Box::pin(self.fetch_highest_certificate(u64::MAX)).await?.checkpoint().size;
        *last_round = Some(Round { index, size });
        Ok(QuorumAccess::SharedSize(size))
    }
}
