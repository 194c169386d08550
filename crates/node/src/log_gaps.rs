//! R5: runs a node whose replay lacks damaged blocks, which the `repair` thread fetches.

use std::thread;
use std::time::{Duration, Instant};

use nuvale_health::{CauseKind, HealthReport, PROGRESS_TIMEOUT};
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
        let has_quorum = is_quorum_connected(&committee, membership.node_id, &connected_ids)
            && !is_absent_voter_needed(ledger, peers, &committee, membership.node_id);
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

/// Whether a voter is not connected, and all others have damage and have not passed the gap. Their
/// replays then lack the same blocks, so giving up would move the later blocks of every running copy.
fn is_absent_voter_needed(
    ledger: &Ledger,
    peers: &Peers,
    committee: &Committee,
    node_id: NodeId,
) -> bool {
    let size = ledger.get_certificate().map_or(0, |certificate| certificate.checkpoint().size);
    // A peer may have logged more certificates before the same damaged block.
    let size = size.max(ledger.get_gap_end_size().saturating_sub(1));
    let (connected_ids, reports) =
        (peers.list_connected(), peers.list_health_reports(PROGRESS_TIMEOUT));
    let lacks_blocks = |report: HealthReport| {
        report.committed_size <= size && report.causes.contains(&CauseKind::DataDamaged)
    };
    let mut voters = committee.configuration().nodes.iter();
    ledger.has_gap_in_last_part()
        && voters.any(|voter| voter.id != node_id && !connected_ids.contains(&voter.id))
        && reports
            .into_iter()
            .all(|(_, it)| nuvale_types::encoding::decode(&it).is_ok_and(lacks_blocks))
}
