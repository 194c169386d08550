//! B2 to B4: the times of new blocks. The caller supplies the clock, and no safety rule depends on it.

use std::ops::RangeInclusive;

use nuvale_types::Header;

use super::{BlockKey, Chain};

const MAX_AHEAD_MS: u64 = 2_000;
/// Above the longest view timeout, so that no view that could still commit loses a vote.
const MAX_AGE_MS: u64 = 10_000;

impl Chain {
    /// B3: the times with which a child of `parent` may be logged.
    pub fn get_allowed_times(&self, parent: BlockKey, clock_ms: u64) -> RangeInclusive<u64> {
        let earliest_ms = match (self.find_valid_block(parent), self.state().certificate()) {
            (Some(parent), _) => parent.header.timestamp_ms,
            // The nodes may have ended the previous epoch with different certificates.
            (None, Some(certificate)) => certificate.header.timestamp_ms.saturating_sub(MAX_AGE_MS),
            (None, None) => 0,
        };
        let latest_ms = clock_ms.saturating_add(MAX_AHEAD_MS);
        // A parent from the future, as before a correction of all clocks, does not bind its child.
        (if earliest_ms > latest_ms { 0 } else { earliest_ms })..=latest_ms
    }

    /// B2.
    pub fn choose_block_time(&self, parent: BlockKey, clock_ms: u64) -> u64 {
        clock_ms.max(*self.get_allowed_times(parent, clock_ms).start())
    }
}

/// B4: whether a vote for `header` may be sent.
pub(super) fn is_recent(header: &Header, clock_ms: u64) -> bool {
    (clock_ms.saturating_sub(MAX_AGE_MS)..=clock_ms.saturating_add(MAX_AHEAD_MS))
        .contains(&header.timestamp_ms)
}

#[cfg(test)]
mod tests {
    use nuvale_execution::fixtures::ChainBuilder;
    use nuvale_types::fixtures::build_committee;

    use super::*;
    use crate::core::get_ref_key;

    #[test]
    fn a_child_is_no_older_than_its_parent_unless_that_is_from_the_future() {
        let mut builder = ChainBuilder::new(build_committee(4, 1));
        builder.timestamp_ms = 50_000;
        let block = builder.commit_batches(Vec::new()).blocks[0].full_block.block.clone();
        let (parent, chain) =
            (get_ref_key(builder.state.tip()), Chain::new(builder.state, vec![block]));
        assert_eq!(chain.get_allowed_times(parent, 60_000), 50_000..=62_000);
        let times_ms =
            [60_000, 48_000, 47_999].map(|clock_ms| chain.choose_block_time(parent, clock_ms));
        assert_eq!(times_ms, [60_000, 50_000, 47_999]);
    }
}
