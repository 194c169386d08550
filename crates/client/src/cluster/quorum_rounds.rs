//! The last query of a quorum, which the concurrent requests of a process share.

use std::sync::atomic::AtomicU64;

use tokio::sync::Mutex;

use super::query_limiter::QueryLimiter;

#[derive(Default)]
pub(crate) struct QuorumRounds {
    pub limiter: QueryLimiter,
    pub started_count: AtomicU64,
    /// Locked while a request asks a quorum.
    pub last_round: Mutex<Option<Round>>,
}

#[derive(Clone, Copy)]
pub(crate) struct Round {
    pub index: u64,
    pub size: u64,
}
