//! B6: notices a leader that commits a requested block, and withholds the anchor that a client waits for.

use nuvale_execution::Commit;
use nuvale_types::{Height, View};

use super::header_times::find_named_anchor;
use crate::Timestamp;
use crate::overhead::has_only_rejoin_records;

/// Of one view.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct AnchorWatch {
    /// A committed block with a request or a close record that has no anchor, and when it committed.
    unanchored: Option<(Height, Timestamp)>,
}

impl AnchorWatch {
    pub fn record_commit(&mut self, commit: &Commit, view: View, now: Timestamp) {
        let blocks = commit.blocks.iter().map(|block| &block.full_block);
        for block in blocks.filter(|block| block.id.view == view) {
            let anchor_height = find_named_anchor(&block.block).map(|(height, _)| height);
            self.unanchored.take_if(|(height, _)| Some(*height) <= anchor_height);
            if block.batches.iter().any(|batch| has_only_rejoin_records(batch)) {
                self.unanchored.get_or_insert((block.id.height, now));
            }
        }
    }

    /// Since when the leader has owed an anchor (B5).
    pub fn find_start_time(self) -> Option<Timestamp> {
        self.unanchored.map(|(_, committed_at)| committed_at)
    }
}
