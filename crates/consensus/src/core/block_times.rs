//! B2 to B4: the times of new blocks. The caller supplies the clock, and no safety rule depends on it.

use std::ops::RangeInclusive;

use nuvale_types::Header;

use super::{BlockKey, Chain, get_parent_key, get_ref_key};
use crate::clock::MAX_CLOCK_OFFSET_MS;

/// B3: how far a block may move the time beyond the clock.
const MAX_AHEAD_MS: u64 = 2_000;
/// B4. It bounds the time from a proposal to its validation, and not that of a leader change or a vote. It
/// is far above `MAX_AHEAD_MS`, so that no correct clock finds a block this far ahead that another
/// correct clock has allowed.
const MAX_ERROR_MS: u64 = 10_000;

/// C8: whether a block that is proposed at `clock_ms` may be dated before `block_time_ms`.
/// `last_header_ms` is 0 until the current epoch has a committed header.
pub fn may_precede_block_time(block_time_ms: u64, last_header_ms: u64, clock_ms: u64) -> bool {
    // Faulty nodes can date the block back to its parent, and B3 binds it to that only while the clocks agree.
    last_header_ms < block_time_ms || block_time_ms > clock_ms.saturating_add(MAX_CLOCK_OFFSET_MS)
}

/// Whether only a wrong clock explains that a block with `timestamp_ms` was logged.
fn is_far_ahead(timestamp_ms: u64, clock_ms: u64) -> bool {
    timestamp_ms > clock_ms.saturating_add(MAX_ERROR_MS)
}

/// B3: the earliest time of an epoch's first block, after a certificate with `start_ms`. Nodes may end an
/// epoch with different certificates. The allowance grows with the clock, so that each of them comes to
/// accept a first block that another has logged.
pub(crate) fn compute_min_first_block_time(start_ms: u64, clock_ms: u64) -> u64 {
    let allowance_ms = clock_ms.saturating_add(MAX_ERROR_MS).checked_sub(start_ms);
    allowance_ms.map_or(0, |allowance_ms| start_ms.saturating_sub(allowance_ms))
}

impl Chain {
    /// For an epoch's genesis block, the time of the certificate that ended the previous epoch.
    fn get_block_time(&self, key: BlockKey) -> u64 {
        let header = self.find_valid_block(key).map(|block| &block.header);
        header.or(self.state().certificate().map(|it| &it.header)).map_or(0, |it| it.timestamp_ms)
    }

    /// The time that a child of `parent` does not precede. A parent from before a correction of the
    /// clocks does not bind its child.
    fn get_binding_time(&self, parent: BlockKey, clock_ms: u64) -> u64 {
        Some(self.get_block_time(parent)).filter(|it| !is_far_ahead(*it, clock_ms)).unwrap_or(0)
    }

    /// B2.
    pub fn choose_block_time(&self, parent: BlockKey, clock_ms: u64) -> u64 {
        clock_ms.max(self.get_binding_time(parent, clock_ms))
    }

    /// C8: the time that B2 gives a child of `parent`, unless that precedes an ancestor in this epoch.
    pub fn find_monotonic_time(&self, parent: BlockKey, clock_ms: u64) -> Option<u64> {
        let times_ms =
            self.iter_uncommitted(parent).map(|it| it.full_block.block.header.timestamp_ms);
        let highest_time_ms = times_ms.fold(self.highest_time_ms, u64::max);
        Some(self.choose_block_time(parent, clock_ms)).filter(|it| *it >= highest_time_ms)
    }

    /// B3: the times with which a child of `parent` may be logged.
    pub fn get_allowed_times(&self, parent: BlockKey, clock_ms: u64) -> RangeInclusive<u64> {
        let parent_ms = self.get_binding_time(parent, clock_ms);
        let min_ms = match self.find_valid_block(parent) {
            Some(_) => parent_ms,
            None => compute_min_first_block_time(parent_ms, clock_ms),
        };
        min_ms..=parent_ms.max(clock_ms.saturating_add(MAX_AHEAD_MS))
    }

    /// B4: whether the validated block `key` appends a leaf at a time that this node cannot confirm.
    pub fn has_stale_leaf(&self, key: BlockKey, clock_ms: u64) -> bool {
        let Some(block) = self.iter_uncommitted(key).next() else { return false };
        let header = &block.full_block.block.header;
        let parent = self.find_extendable(get_parent_key(header));
        // The next epoch's block times continue from this header, and B3 lets it precede its own epoch.
        let precedes_epoch = self.state().epochs().proofs().last().is_some_and(|proof| {
            let start_ms = proof.certificate.header.timestamp_ms;
            header.timestamp_ms < start_ms && !is_far_ahead(start_ms, clock_ms)
        });
        parent.is_some_and(|parent| parent.checkpoint.size < header.checkpoint.size)
            && (!is_recent(header, clock_ms) || block.execution.seal.is_some() && precedes_epoch)
    }

    /// B6: whether the log has a block that B3 refuses, although no difference between
    /// correct clocks explains that, or one that C7 refuses. Correct clocks explain no time above
    /// `max_plausible_ms`.
    pub fn needs_waiver(&self, clock_ms: u64, max_plausible_ms: u64) -> bool {
        let mut uncertified = (self.iter_validated())
            .filter(|block| block.full_block.id.height > self.get_certified_height());
        is_far_ahead(self.get_block_time(get_ref_key(self.state().tip())), clock_ms)
            || uncertified.any(|block| {
                let header = &block.full_block.block.header;
                let allowed = self.get_allowed_times(get_parent_key(header), clock_ms);
                header.timestamp_ms < *allowed.start()
                    || is_far_ahead(header.timestamp_ms, clock_ms)
                    || header.timestamp_ms > max_plausible_ms.max(*allowed.end())
                    || self.has_forbidden_change(&block.full_block)
            })
    }
}

/// B4: whether a vote for `header` may be sent.
pub(super) fn is_recent(header: &Header, clock_ms: u64) -> bool {
    header.timestamp_ms.abs_diff(clock_ms) <= MAX_ERROR_MS
}

#[cfg(test)]
mod tests {
    use nuvale_execution::fixtures::ChainBuilder;
    use nuvale_types::fixtures::build_committee;

    use super::*;

    /// The tip and its certificate are dated 50 s. Without its block, the tip is like a genesis block.
    fn build_chain(has_block: bool) -> (BlockKey, Chain) {
        let mut builder = ChainBuilder::new(build_committee(4, 1));
        builder.timestamp_ms = 50_000;
        let block = builder.commit_batches(Vec::new()).blocks[0].full_block.block.clone();
        let recent_blocks = Vec::from_iter(has_block.then_some(block));
        (get_ref_key(builder.state.tip()), Chain::new(builder.state, recent_blocks))
    }

    #[test]
    fn a_child_is_no_older_than_its_parent_unless_the_clocks_were_wrong() {
        let (parent, chain) = build_chain(true);
        for (clock_ms, allowed, chosen_ms, needs_waiver) in [
            (60_000, 50_000..=62_000, 60_000, false),
            (47_999, 50_000..=50_000, 50_000, false),
            (40_000, 50_000..=50_000, 50_000, false),
            (39_999, 0..=41_999, 39_999, true),
        ] {
            assert_eq!(chain.get_allowed_times(parent, clock_ms), allowed);
            assert_eq!(chain.choose_block_time(parent, clock_ms), chosen_ms);
            assert_eq!(chain.needs_waiver(clock_ms, clock_ms), needs_waiver);
        }
    }

    #[test]
    fn no_logged_header_precedes_the_block_time_once_c8_allows_a_change() {
        let (parent, chain) = build_chain(true);
        for block_time_ms in [50_000, 63_000] {
            for clock_ms in (30_000..80_000).step_by(100) {
                let lowest_ms = *chain.get_allowed_times(parent, clock_ms).start();
                let is_refused = may_precede_block_time(block_time_ms, 50_000, clock_ms);
                assert!(is_refused || lowest_ms >= block_time_ms, "{block_time_ms} at {clock_ms}");
            }
        }
        assert!(!may_precede_block_time(50_000, 50_000, 49_500));
        assert!(!may_precede_block_time(63_000, 63_000, 73_000));
    }

    #[test]
    fn the_allowed_times_of_an_epochs_first_block_only_widen() {
        let (genesis, chain) = build_chain(false);
        assert_eq!(chain.get_allowed_times(genesis, 50_000), 40_000..=52_000);
        assert_eq!(chain.get_allowed_times(genesis, 53_000), 37_000..=55_000);
        assert_eq!(chain.choose_block_time(genesis, 49_000), 50_000);
    }
}
