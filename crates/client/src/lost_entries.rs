//! J7: after an accepted loss, finds a node that has entries which other copies count as lost.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, Instant};

use nuvale_types::encoding::decode;
use nuvale_types::{NodeId, VerifyError};

use crate::{Client, Error, NodeReport, NodeStatus};

const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) fn decode_history_gaps(bytes: &[u8]) -> Result<Option<Vec<Range<u64>>>, VerifyError> {
    (!bytes.is_empty()).then(|| decode(bytes)).transpose()
}

/// What the complete copy of `node_id` lacks.
pub(crate) struct LostEntries {
    pub node_id: NodeId,
    pub count: u64,
    /// `None` while other history is missing.
    pub positions: Option<Vec<Range<u64>>>,
}

impl LostEntries {
    /// Whether the node with `status` has any of them.
    fn is_any_held_by(&self, status: &NodeStatus) -> bool {
        let Some(mut gaps) = status.history_gaps.clone() else { return false };
        let Some(positions) = &self.positions else {
            let missing_count = status.missing_entry_count.unwrap_or(0);
            return status.has_rejoined()
                && status.lost_entry_count.saturating_add(missing_count) < self.count;
        };
        gaps.sort_unstable_by_key(|gap| gap.start);
        positions.iter().any(|lost| {
            let skip_gap = |position, gap: &Range<u64>| {
                if gap.contains(&position) { gap.end } else { position }
            };
            gaps.iter().fold(lost.start, skip_gap) < lost.end.min(status.committed_size)
        })
    }

    fn describe_holder(&self, reports: &[NodeReport]) -> Option<String> {
        let holder = reports.iter().find(|report| {
            report.node_id != self.node_id
                && report.status.as_ref().is_ok_and(|status| self.is_any_held_by(status))
        })?;
        Some(format!(
            "node {} lacks lost entries that another node has: back up node {}, and unless the \
             others fetch those entries, restore that backup on them",
            self.node_id, holder.node_id
        ))
    }
}

impl NodeReport {
    /// J7: why this node's copy does not count, if it has lost entries that a node of `reports` has.
    pub fn describe_avoidable_loss(&self, reports: &[Self]) -> Option<String> {
        self.find_lost_entries().filter(|lost| lost.count > 0)?.describe_holder(reports)
    }

    fn find_lost_entries(&self) -> Option<LostEntries> {
        let status = self.status.as_ref().ok()?;
        let positions =
            status.history_gaps.clone().filter(|_| status.missing_entry_count.is_none());
        Some(LostEntries { node_id: self.node_id, count: status.lost_entry_count, positions })
    }

    /// Any other node may have more than its status shows, as while its archive is unreachable.
    fn has_complete_copy(&self) -> bool {
        self.status.as_ref().is_ok_and(|it| it.has_rejoined() && it.missing_entry_count.is_none())
    }
}

/// A node outside `remaining_ids` of which no remaining node is known to have every entry.
fn find_possible_holder(reports: &[NodeReport], remaining_ids: &[NodeId]) -> Option<NodeId> {
    let (remaining, removed): (Vec<_>, Vec<_>) =
        reports.iter().partition(|report| remaining_ids.contains(&report.node_id));
    let is_redundant = |report: &NodeReport| {
        let status = report.status.as_ref().ok().filter(|_| report.has_complete_copy());
        let complete = remaining.iter().filter(|it| it.has_complete_copy());
        (complete.filter_map(|it| it.find_lost_entries()))
            .any(|lost| lost.count == 0 || status.is_some_and(|it| !lost.is_any_held_by(it)))
    };
    removed.into_iter().find(|report| !is_redundant(report)).map(|report| report.node_id)
}

impl Client {
    /// Fails if another node has any of `lost`. Waits up to the timeout for the nodes that do not answer
    /// or have not rejoined.
    pub(crate) async fn check_lost_entries(&self, lost: &LostEntries) -> Result<(), Error> {
        if lost.count == 0 {
            return Ok(());
        }
        let (started_at, mut compared_ids) = (Instant::now(), BTreeSet::from([lost.node_id]));
        loop {
            let reports = self.get_status().await;
            if let Some(cause) = lost.describe_holder(&reports) {
                return Err(Error::IncompleteCopy(cause));
            }
            let rejoined =
                reports.iter().filter(|it| it.status.as_ref().is_ok_and(NodeStatus::has_rejoined));
            compared_ids.extend(rejoined.map(|report| report.node_id));
            if reports.iter().all(|report| compared_ids.contains(&report.node_id))
                || started_at.elapsed() >= self.0.options.timeout
            {
                return Ok(());
            }
            tokio::time::sleep(STATUS_POLL_INTERVAL).await;
        }
    }

    /// Fails unless each node outside `remaining_ids` shows within the timeout that its removal loses no entry.
    pub(crate) async fn check_removed_nodes(&self, remaining_ids: &[NodeId]) -> Result<(), Error> {
        let started_at = Instant::now();
        while let Some(node_id) = find_possible_holder(&self.get_status().await, remaining_ids) {
            if started_at.elapsed() >= self.0.options.timeout {
                return Err(Error::UnsafeChange(format!(
                    "enough remaining nodes have verified their copies, but node {node_id} may hold \
                     lost entries that they lack. Start it, and wait until `nuvale status` shows no \
                     missing history. If its disk is gone, or it has got no backup since the \
                     recovery, set min_history_copies to 0"
                )));
            }
            tokio::time::sleep(STATUS_POLL_INTERVAL).await;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{NodeError, NodeState};

    fn build_report(node_id: u16, gaps: &[(u64, u64)]) -> NodeReport {
        let status = NodeStatus {
            state: NodeState::Active,
            committed_size: 100,
            lost_entry_count: gaps.iter().map(|(start, end)| end - start).sum(),
            history_gaps: Some(gaps.iter().map(|(start, end)| *start..*end).collect()),
            ..Default::default()
        };
        NodeReport { node_id: NodeId(node_id), status: Ok(status) }
    }

    #[test]
    fn a_removed_node_must_show_that_it_has_no_lost_entry() {
        let is_refused = |removed| {
            find_possible_holder(&[build_report(0, &[(10, 30)]), removed], &[NodeId(0)]).is_some()
        };
        assert!(!is_refused(build_report(1, &[(20, 40), (10, 20)])));
        assert!(is_refused(build_report(1, &[(11, 31)])));
        assert!(is_refused(NodeReport { node_id: NodeId(1), status: Err(NodeError::Timeout) }));
        let mut fetching = build_report(1, &[(0, 50)]);
        fetching.status.as_mut().unwrap().missing_entry_count = Some(50);
        assert!(is_refused(fetching));
    }
}
