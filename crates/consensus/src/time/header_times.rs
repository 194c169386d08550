//! B2 to B4: the time that a leader gives a header, and the times that a node votes for.

use nuvale_execution::{Commit, CommittedState};
use nuvale_types::{Block, Justification, View};

use super::{ClockRange, MAX_CLOCK_OFFSET_MS};
use crate::BlockKey;
use crate::core::{Chain, get_parent_key, get_ref_key};

/// B3, B4: how far a header may be ahead of a voter's time.
const MAX_AHEAD_MS: u64 = 2_000;
/// B2: how far a leader follows a base that is ahead. Correct clocks differ by the rest of `MAX_AHEAD_MS`.
const MAX_BASE_LEAD_MS: u64 = MAX_AHEAD_MS - 2 * MAX_CLOCK_OFFSET_MS;
/// B4. It bounds the time from a proposal to its validation, and not that of a leader change or a vote. It
/// is far above `MAX_AHEAD_MS`, so that no correct clock finds a header this far ahead that another
/// correct clock has allowed.
const MAX_ERROR_MS: u64 = 10_000;

/// Whether no node with a correct clock can have voted for a header with `timestamp_ms`.
pub(super) fn is_far_ahead(timestamp_ms: u64, clock_ms: u64) -> bool {
    timestamp_ms > clock_ms.saturating_add(MAX_ERROR_MS)
}

/// B4: whether a header with `timestamp_ms` is neither stale nor ahead, whatever its chain holds.
pub(crate) fn is_near_clock(timestamp_ms: u64, clock: ClockRange) -> bool {
    (clock.min_ms.saturating_sub(MAX_ERROR_MS)..=clock.max_ms.saturating_add(MAX_AHEAD_MS))
        .contains(&timestamp_ms)
}

/// The anchor that `block` is the first to name: its `prepared` block, if that is of the same view.
pub(super) fn find_named_anchor(block: &Block) -> Option<BlockKey> {
    matches!(block.justification, Some(Justification::Votes(_)))
        .then(|| get_ref_key(block.header.prepared))
}

/// The time of the latest committed anchor. It applies once that header has left the chain's memory, as in
/// a new epoch.
#[derive(Clone, Copy, Debug)]
pub(crate) struct AnchorTime(u64);

impl AnchorTime {
    /// A certificate's header has passed B3 too, so it precedes no anchor among its ancestors.
    pub fn new(state: &CommittedState) -> Self {
        Self(state.certificate().map_or(0, |certificate| certificate.header.timestamp_ms))
    }

    /// Call it while `chain` has the blocks of `commit`. Nodes commit different blocks after a seal.
    #[must_use]
    pub fn apply_commit(self, commit: &Commit, chain: &Chain) -> Self {
        let unsealed_count = commit.blocks.partition_point(|it| it.execution.seal.is_none());
        let blocks = commit.blocks.iter().take(unsealed_count + 1);
        let anchor = blocks.rev().find_map(|block| find_named_anchor(&block.full_block.block));
        let anchor = anchor.and_then(|key| chain.find_valid_block(key));
        anchor.map_or(self, |anchor| Self(anchor.header.timestamp_ms))
    }
}

/// The times that bind a header of one view. One that is far ahead counts as 0, so that headers follow a
/// correction of the clocks.
struct Bounds {
    /// Of the latest anchor among the ancestors.
    anchor_ms: u64,
    /// The highest of the later ancestors in that view, each of which can still become an anchor.
    view_ms: u64,
}

fn find_bounds(chain: &Chain, parent: BlockKey, view: View, clock_ms: u64) -> Bounds {
    let bind = |time_ms: u64| if is_far_ahead(time_ms, clock_ms) { 0 } else { time_ms };
    let (mut anchor_height, mut view_ms) = (None, 0);
    for block in chain.iter_ancestors(parent) {
        if anchor_height == Some(block.header.height) {
            return Bounds { anchor_ms: bind(block.header.timestamp_ms), view_ms };
        }
        anchor_height = anchor_height.or_else(|| Some(find_named_anchor(block)?.0));
        if block.header.view == view {
            view_ms = view_ms.max(bind(block.header.timestamp_ms));
        }
    }
    Bounds { anchor_ms: bind(chain.anchor_time().0), view_ms }
}

/// B2: the time of a child of `parent` in `view`, after whose execution `closed_until_ms` holds.
pub(crate) fn choose_header_time(
    chain: &Chain,
    (parent, view): (BlockKey, View),
    closed_until_ms: u64,
    clock_ms: u64,
) -> u64 {
    let Bounds { anchor_ms, view_ms } = find_bounds(chain, parent, view, clock_ms);
    // An epoch's genesis block has no header, and follows the certificate that ended the previous epoch.
    let parent = chain.find_valid_block(parent).map(|block| &block.header);
    let parent = parent.or(chain.state().certificate().map(|certificate| &certificate.header));
    let parent_ms = parent
        .map(|header| header.timestamp_ms)
        .filter(|it| *it <= clock_ms.saturating_add(MAX_BASE_LEAD_MS));
    clock_ms.max(closed_until_ms).max(anchor_ms).max(view_ms).max(parent_ms.unwrap_or(0))
}

/// Which signatures a node withholds for a header of its current view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct TimeVerdict {
    /// B3: the vote may be sent, and so make the header an anchor or that of a certificate.
    pub may_send_vote: bool,
    /// B4: the header is ahead, or stale with a leaf. Nothing is signed for it or a descendant until a
    /// quorum has certified it.
    pub needs_certificate: bool,
}

/// B3, B4: judges the validated block `key`, which is not committed. Each limit uses the end of `clock` that
/// allows more.
pub(crate) fn judge_header_time(chain: &Chain, key: BlockKey, clock: ClockRange) -> TimeVerdict {
    let block = chain.iter_uncommitted(key).next().expect("a vote is queued before the commit");
    let (header, closed_until_ms) =
        (&block.full_block.block.header, block.execution.close_state.until_ms);
    let (time_ms, parent) = (header.timestamp_ms, get_parent_key(header));
    let Bounds { anchor_ms, view_ms } = find_bounds(chain, parent, header.view, clock.min_ms);
    let is_ahead = time_ms > clock.max_ms.saturating_add(MAX_AHEAD_MS).max(closed_until_ms)
        && time_ms > find_bounds(chain, parent, header.view, clock.max_ms).anchor_ms;
    let is_stale = time_ms < clock.min_ms.saturating_sub(MAX_ERROR_MS);
    let has_leaf =
        chain.find_extendable(parent).is_some_and(|it| it.checkpoint.size < header.checkpoint.size);
    TimeVerdict {
        may_send_vote: !is_stale && !is_ahead && time_ms >= anchor_ms.max(view_ms),
        // T3 passes a time that is ahead on to later leaves, so an empty block is no exception.
        needs_certificate: is_ahead || is_stale && has_leaf,
    }
}

#[cfg(test)]
mod tests;
