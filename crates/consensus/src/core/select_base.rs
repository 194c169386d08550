//! Rule V4.

use std::collections::BTreeMap;

use nuvale_types::{Digest, Height, NodeId, View};

/// Locates a block. Ordered by height.
pub type BlockKey = (Height, Digest);

/// What V4 needs from a valid report.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReportedChain {
    pub node_id: NodeId,
    /// The view of the vote, or 0 if the node has not voted.
    pub view: View,
    /// From the vote's `prepared` block to the voted block. Genesis alone if the node has not voted.
    pub blocks: Vec<BlockKey>,
}

impl ReportedChain {
    pub(super) fn prepared(&self) -> BlockKey {
        self.blocks[0]
    }

    pub fn vote(&self) -> BlockKey {
        self.blocks[self.blocks.len() - 1]
    }

    /// The part of the chain that starts at `block`, if the chain contains it.
    fn find_suffix(&self, block: BlockKey) -> Option<&[BlockKey]> {
        self.blocks.iter().position(|known| *known == block).map(|index| &self.blocks[index..])
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Selection {
    Base(BlockKey),
    /// This node signed two chains as leader. Another node's report must replace its report.
    ReplaceReport(NodeId),
}

/// V4: selects the block that the next view extends, from exactly `quorum` reports of distinct nodes.
/// `min_report_count` is that of `Committee::get_min_report_count`.
pub fn select_base(
    reports: &[&ReportedChain],
    min_report_count: usize,
    get_leader: impl Fn(View) -> NodeId,
) -> Selection {
    let view = reports.iter().map(|report| report.view).max().expect("a quorum is not empty");
    let newest = || reports.iter().filter(|report| report.view == view);
    let prepared = newest().map(|report| report.prepared()).max().expect("a report has that view");
    let candidates: Vec<_> = newest().filter_map(|report| report.find_suffix(prepared)).collect();

    let longest =
        candidates.iter().max_by_key(|chain| chain.len()).expect("a report has that block");
    let has_fork = candidates.iter().any(|chain| !longest.starts_with(chain));
    if has_fork && reports.iter().any(|report| report.node_id == get_leader(view)) {
        return Selection::ReplaceReport(get_leader(view));
    }

    let required_count = if has_fork { reports.len() / 2 + 1 } else { min_report_count };
    let mut counts = BTreeMap::<BlockKey, usize>::new();
    for block in candidates.iter().copied().flatten() {
        *counts.entry(*block).or_default() += 1;
    }
    let highest = counts.into_iter().rfind(|(_, count)| *count >= required_count);
    Selection::Base(highest.map_or(prepared, |(block, _)| block))
}
