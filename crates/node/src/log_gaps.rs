//! R5: runs a node whose replay lacks damaged blocks, which the `repair` thread fetches.

use std::thread;
use std::time::{Duration, Instant};

use nuvale_storage::Ledger;

use crate::peer::Peers;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Connected peers that supply no block for this long may all lack it. The node can then still join.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns once the missing blocks have arrived, or their transfer has stalled.
pub fn wait_for_missing_blocks(ledger: &Ledger, peers: &Peers) {
    let (mut previous_bytes, mut progressed_at) = (0, Instant::now());
    while let Some(received_bytes) = ledger.find_gap_progress() {
        if received_bytes > previous_bytes || peers.list_connected().is_empty() {
            (previous_bytes, progressed_at) = (received_bytes, Instant::now());
        } else if progressed_at.elapsed() >= STALL_TIMEOUT {
            return;
        }
        thread::sleep(POLL_INTERVAL);
    }
}
