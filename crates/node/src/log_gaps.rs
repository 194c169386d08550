//! R5: runs a node whose replay lacks damaged blocks, which the `repair` thread fetches.

use std::thread;
use std::time::{Duration, Instant};

use nuvale_storage::Ledger;
use nuvale_types::{Committee, NodeId};

use crate::membership::Membership;
use crate::peer::Peers;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A connected quorum that supplies no block for this long may lack it. The node can then still join.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns once the missing blocks have arrived, or their transfer from a quorum has stalled.
pub fn wait_for_missing_blocks(ledger: &Ledger, peers: &Peers, membership: &Membership) {
    let (mut previous_bytes, mut progressed_at) = (0, Instant::now());
    let (mut had_quorum, mut has_warned) = (false, false);
    while let Some(received_bytes) = ledger.find_gap_progress() {
        let (committee, connected_ids) =
            (membership.get_newest_committee(), peers.list_connected());
        let has_quorum = is_quorum_connected(&committee, membership.node_id, &connected_ids);
        if received_bytes > previous_bytes || has_quorum != had_quorum {
            (previous_bytes, progressed_at) = (received_bytes, Instant::now());
            (had_quorum, has_warned) = (has_quorum, false);
        } else if progressed_at.elapsed() >= STALL_TIMEOUT {
            if has_quorum {
                return;
            }
            if !std::mem::replace(&mut has_warned, true) {
                tracing::warn!(
                    ?connected_ids,
                    "no connected peer supplies the blocks that the replay lacks: waiting for more voters"
                );
            }
        }
        thread::sleep(POLL_INTERVAL);
    }
}

/// Without a quorum, the node could replace its later blocks neither by catch-up, which needs the
/// missing ones, nor by a snapshot (J2).
fn is_quorum_connected(committee: &Committee, node_id: NodeId, connected_ids: &[NodeId]) -> bool {
    let voters = committee.configuration().nodes.iter();
    let reachable = voters.filter(|voter| voter.id == node_id || connected_ids.contains(&voter.id));
    reachable.count() >= committee.quorums().quorum
}
