//! What the server, the routes and the budgets know of one connection.
//!
//! A caller that reads slowly keeps its TCP window closed for minutes, and so looks like one that has
//! stopped. A stalled connection is therefore closed only when another request needs what it holds.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use tokio_util::sync::CancellationToken;

pub const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// A connection is stalled after this many consecutive samples without an acknowledgment of queued bytes.
pub const MIN_STALL_SAMPLE_COUNT: u32 = 30;

pub struct ConnectionState {
    pub peer_address: Option<SocketAddr>,
    is_authenticated: AtomicBool,
    stalled_sample_count: AtomicU32,
    close_request: CancellationToken,
    /// Cancelled once the connection's requests and responses are dropped.
    closure: CancellationToken,
}

impl ConnectionState {
    pub fn new(peer_address: Option<SocketAddr>) -> Self {
        Self {
            peer_address,
            is_authenticated: AtomicBool::new(false),
            stalled_sample_count: AtomicU32::new(0),
            close_request: CancellationToken::new(),
            closure: CancellationToken::new(),
        }
    }

    pub fn record_authentication(&self) {
        self.is_authenticated.store(true, Ordering::Relaxed);
    }

    pub fn is_authenticated(&self) -> bool {
        self.is_authenticated.load(Ordering::Relaxed)
    }

    pub fn record_sample(&self, is_stalled: bool) {
        let count = self.stalled_sample_count.load(Ordering::Relaxed).saturating_add(1);
        self.stalled_sample_count.store(if is_stalled { count } else { 0 }, Ordering::Relaxed);
    }

    /// Polls `service` until it ends, or until [`Self::close_connection`] is called.
    pub async fn run_until_closed(self: Arc<Self>, service: impl Future) {
        let _guard = self.closure.clone().drop_guard();
        self.close_request.run_until_cancelled(service).await;
    }

    /// Returns once the connection has released its socket and its reservations.
    pub async fn close_connection(&self) {
        self.close_request.cancel();
        self.closure.cancelled().await;
    }
}

/// The open connection with the longest stall, if any is stalled.
pub fn find_longest_stalled<'state>(
    connections: impl Iterator<Item = &'state Arc<ConnectionState>>,
) -> Option<Arc<ConnectionState>> {
    let open = connections.filter(|state| !state.closure.is_cancelled());
    let counts = open.map(|state| (state.stalled_sample_count.load(Ordering::Relaxed), state));
    let (count, state) = counts.max_by_key(|(count, _)| *count)?;
    (count >= MIN_STALL_SAMPLE_COUNT).then(|| state.clone())
}
