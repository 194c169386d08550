//! B6: notices a leader that withholds an anchor: one that a client waits for, or the first of its view.

use std::time::Duration;

use nuvale_execution::Commit;
use nuvale_types::{Height, View};

use super::header_times::find_named_anchor;
use crate::core::{Chain, get_ref_key};
use crate::overhead::has_only_rejoin_records;
use crate::{Settings, Timestamp};

/// B5 names an anchor within 300 ms of a leaf.
const FIRST_ANCHOR_DELAY: Duration = Duration::from_millis(500);

/// Of one view.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct AnchorWatch {
    /// A committed block with a request or a close record that has no anchor, and when it committed.
    unanchored: Option<(Height, Timestamp)>,
    has_anchor: bool,
    /// Since when a leaf has been committed without an anchor, while the view has none. The base may
    /// have a header that is ahead, and only the next anchor caps that leaf's time (T3).
    leaf_committed_at: Option<Timestamp>,
}

/// Whether the committed blocks in memory show no anchor for the last leaf.
fn has_unanchored_leaf(chain: &Chain) -> bool {
    let tip = chain.state().tip();
    let mut blocks = chain.iter_ancestors(get_ref_key(tip));
    let naming = blocks.find(|block| find_named_anchor(block).is_some());
    tip.checkpoint.size > naming.map_or(0, |block| block.header.prepared.checkpoint.size)
}

impl AnchorWatch {
    /// `chain` has applied `commit`.
    pub fn record_commit(&mut self, commit: &Commit, chain: &Chain, view: View, now: Timestamp) {
        let blocks = commit.blocks.iter().map(|block| &block.full_block);
        for block in blocks.filter(|block| block.id.view == view) {
            let anchor_height = find_named_anchor(&block.block).map(|(height, _)| height);
            self.has_anchor |= anchor_height.is_some();
            self.unanchored.take_if(|(height, _)| Some(*height) <= anchor_height);
            if block.batches.iter().any(|batch| has_only_rejoin_records(batch)) {
                self.unanchored.get_or_insert((block.id.height, now));
            }
        }
        let is_owed = !self.has_anchor
            && commit.certificate.header.view == view
            && has_unanchored_leaf(chain);
        self.leaf_committed_at = is_owed.then(|| self.leaf_committed_at.unwrap_or(now));
    }

    /// From when the leader has a view timeout to commit an anchor (B5). It paces requested blocks.
    pub fn find_due_time(self, settings: &Settings) -> Option<Timestamp> {
        let requested = self.unanchored.map(|(_, time)| time + settings.max_view_timeout);
        let first = self.leaf_committed_at.map(|time| time + FIRST_ANCHOR_DELAY);
        requested.into_iter().chain(first).min()
    }
}
