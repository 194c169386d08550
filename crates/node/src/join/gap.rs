//! J6 and J7: what a node concludes about the blocks between a part of its history and that part's target.

use std::time::Duration;

use nuvale_execution::SnapshotId;
use nuvale_types::{Epoch, Height};

/// J6: bounds the restarts that a faulty peer can cause.
const MAX_INSERTED_PARTS: usize = 8;

/// A part that gains no commit for this long no longer delays the later parts.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// J6: after a stall this long, a peer that has not refused the next block counts as faulty, and the block of
/// one that has refused it throughout counts as destroyed.
pub const MAX_STALL_DURATION: Duration = Duration::from_secs(300);

/// The nodes that lack the gap's first block, this node included. Each level includes the previous one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Refusals {
    Few,
    /// Of the voters.
    Quorum,
    /// Every connected peer.
    Connected,
}

#[derive(Clone, Copy, Debug)]
pub struct Gap {
    /// The part's last block, and the ledger's size after it.
    pub last_block: (Epoch, Height),
    pub size: u64,
    /// The blocks after `last_block` up to this one are in signed losses, or their certificates are.
    pub last_lost_block: (Epoch, Height),
    pub refusals: Refusals,
    /// Since the part's last commit, or the start of its transfer.
    pub stall_duration: Duration,
    /// Of the whole log, less one for each range of lost blocks.
    pub inserted_part_count: usize,
}

impl Gap {
    /// J7: whether the copy may be complete without the blocks up to `target`.
    pub fn is_lost_until(&self, target: SnapshotId) -> bool {
        (target.epoch, target.height) <= self.last_lost_block
            || self.refusals >= Refusals::Quorum && target.size == self.size
    }

    /// J7: whether no reachable node has the first block.
    pub fn is_refused(&self) -> bool {
        self.refusals == Refusals::Connected
    }

    /// J6: a slow transfer needs no search.
    pub fn needs_search(&self) -> bool {
        self.last_lost_block > self.last_block
            || self.refusals >= Refusals::Connected
            || self.refusals == Refusals::Quorum && self.stall_duration >= MAX_STALL_DURATION
    }

    /// J6: a snapshot that leaves only lost blocks in the gap ends its search, so no limit applies to it.
    pub fn accepts_snapshot(&self, id: SnapshotId) -> bool {
        (id.epoch, id.height) > self.last_block
            && (self.inserted_part_count < MAX_INSERTED_PARTS
                || (id.epoch, id.height) == self.last_lost_block)
    }
}

#[cfg(test)]
mod tests {
    use nuvale_types::Digest;

    use super::*;

    const GAP: Gap = Gap {
        last_block: (Epoch(0), Height(10)),
        size: 100,
        last_lost_block: (Epoch(0), Height(20)),
        refusals: Refusals::Few,
        stall_duration: Duration::ZERO,
        inserted_part_count: MAX_INSERTED_PARTS,
    };

    fn build_id(height: u64, size: u64) -> SnapshotId {
        SnapshotId { epoch: Epoch(0), height: Height(height), size, digest: Digest::ZERO }
    }

    #[test]
    fn a_peer_that_has_used_up_the_parts_does_not_end_the_search() {
        assert!(GAP.needs_search());
        let heights = (0..30).filter(|height| GAP.accepts_snapshot(build_id(*height, 200)));
        assert_eq!(Vec::from_iter(heights), [20]);
    }

    #[test]
    fn a_voter_that_is_down_or_never_refuses_does_not_prevent_the_search() {
        let unlisted = Gap { last_lost_block: GAP.last_block, refusals: Refusals::Quorum, ..GAP };
        assert!(!unlisted.needs_search());
        assert!(Gap { refusals: Refusals::Connected, ..unlisted }.needs_search());
        assert!(Gap { stall_duration: MAX_STALL_DURATION, ..unlisted }.needs_search());
    }

    #[test]
    fn refusals_never_make_an_entry_count_as_lost() {
        let refused = Gap { refusals: Refusals::Connected, ..GAP };
        assert!(GAP.is_lost_until(build_id(20, 200)));
        assert!(!refused.is_lost_until(build_id(21, 101)));
        assert!(refused.is_lost_until(build_id(21, 100)));
        assert!(!GAP.is_lost_until(build_id(21, 100)));
    }
}
