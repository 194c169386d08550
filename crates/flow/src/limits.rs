//! The timers and queue bounds of the I/O around the state machines. The node, the client and the
//! timed simulation all read them here.

use std::time::Duration;

use crate::Backoff;

/// How many commits may wait for the committer before consensus waits too.
pub const MAX_QUEUED_COMMITS: usize = 64;
/// More network threads cost more in wake-ups than they gain.
pub const MAX_DEFAULT_WORKER_THREADS: usize = 4;

/// For each step of a new connection: TCP, TLS, and the first frame. It thus limits the round trip to a peer.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
pub const MAX_CONCURRENT_HANDSHAKES: usize = 1024;
pub const LISTEN_BACKLOG: u32 = 4096;

/// A dialer starts a TCP handshake this often, also while earlier ones are unanswered: the kernel repeats
/// one only after a second, which would prolong a partition by that much.
pub const MAX_DIAL_INTERVAL: Duration = Duration::from_millis(250);
pub const DIAL_BACKOFF: Backoff = Backoff::new(Duration::from_millis(10), MAX_DIAL_INTERVAL);
pub const PING_INTERVAL: Duration = Duration::from_millis(500);
/// A peer connection that delivers nothing for this many ping intervals is replaced.
pub const MAX_IDLE_INTERVALS: u32 = 5;

/// What a frame counts for besides its length, because each costs the consensus thread time.
pub const FRAME_COST_BYTES: usize = 1024;
/// What one peer may have waiting for the consensus thread.
pub const MAX_QUEUED_PEER_BYTES: usize = 2 << 20;
/// How many pages one transfer requests from a peer at a time.
pub const MAX_PAGE_REQUESTS_PER_PEER: usize = 4;
/// How many storage reads run for one peer at a time. It may run two transfers.
pub const MAX_READS_PER_PEER: usize = 2 * MAX_PAGE_REQUESTS_PER_PEER;

/// How long a node may wait for a size that the client knows to be committed.
pub const CATCH_UP_WAIT: Duration = Duration::from_millis(200);
/// The delay before keys without a verdict are looked up again.
pub const LOOKUP_RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long a node may wait for a size that may not be committed yet.
pub const LONG_POLL_WAIT: Duration = Duration::from_secs(1);
/// The limit for a writer's request that no entry waits for, such as a duplicate.
pub const BACKGROUND_TIMEOUT: Duration = Duration::from_secs(2);
pub const MAX_BACKGROUND_REQUESTS: usize = 64;
