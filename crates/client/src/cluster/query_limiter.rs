//! Bounds the connections that the queries of one process open at once.
//!
//! A query that is slow asks further nodes. Without the bound, hundreds of queries delay each other until each
//! connects to every voter. See `journal/bugs/bug-opening-many-streams-collapsed.md`.

use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

const MAX_CONNECTION_COUNT: usize = 384;

pub(crate) struct QueryLimiter {
    connections: Semaphore,
    success_count: AtomicU64,
}

pub(crate) struct QueryPermit<'limiter> {
    _connections: SemaphorePermit<'limiter>,
    success_count: &'limiter AtomicU64,
}

impl Default for QueryLimiter {
    fn default() -> Self {
        Self { connections: Semaphore::new(MAX_CONNECTION_COUNT), success_count: AtomicU64::new(0) }
    }
}

impl QueryLimiter {
    /// Returns `None` once no query has succeeded for `max_wait`: their clients may be stalled, or the nodes down.
    pub async fn acquire_permit(
        &self,
        connection_count: usize,
        max_wait: Duration,
    ) -> Option<QueryPermit<'_>> {
        let count = connection_count.min(MAX_CONNECTION_COUNT) as u32;
        let mut acquisition = pin!(self.connections.acquire_many(count));
        loop {
            let success_count = self.success_count.load(Ordering::Relaxed);
            if let Ok(result) = timeout(max_wait, &mut acquisition).await {
                let _connections = result.expect("the semaphore is never closed");
                return Some(QueryPermit { _connections, success_count: &self.success_count });
            }
            if self.success_count.load(Ordering::Relaxed) == success_count {
                return None;
            }
        }
    }
}

impl QueryPermit<'_> {
    pub fn record_success(self) {
        self.success_count.fetch_add(1, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    const MAX_WAIT: Duration = Duration::from_secs(2);

    /// When each of 10 queries of one second starts, if two fit the bound.
    async fn list_start_seconds(is_successful: bool) -> Vec<u64> {
        let (limiter, start) = (QueryLimiter::default(), Instant::now());
        let run_query = async |_| {
            let permit = limiter.acquire_permit(MAX_CONNECTION_COUNT / 2, MAX_WAIT).await;
            let second = start.elapsed().as_secs();
            sleep(Duration::from_secs(1)).await;
            permit.filter(|_| is_successful).into_iter().for_each(QueryPermit::record_success);
            second
        };
        join_all((0..10).map(run_query)).await
    }

    #[tokio::test(start_paused = true)]
    async fn queries_wait_for_their_turn_only_while_others_succeed() {
        assert_eq!(list_start_seconds(true).await, [0, 0, 1, 1, 2, 2, 3, 3, 4, 4]);
        assert_eq!(list_start_seconds(false).await, [0, 0, 1, 1, 2, 2, 2, 2, 2, 2]);
    }
}
