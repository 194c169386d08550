//! J7: after an accepted loss, finds a node that has entries which other copies count as lost.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, Instant};

use nuvale_operator_rules::is_range_covered;
use nuvale_types::NodeId;

use crate::{Client, Error, NodeReport, NodeStatus};

const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Why the copy of `node_id`, which lacks the positions `lost`, is less complete than another in `reports`.
fn describe_holder(node_id: NodeId, lost: &[Range<u64>], reports: &[NodeReport]) -> Option<String> {
    let has_lost_entry = |status: &NodeStatus| {
        let Some(mut gaps) = status.history_gaps.clone() else { return false };
        gaps.sort_unstable_by_key(|gap| gap.start);
        lost.iter()
            .any(|it| !is_range_covered(&(it.start..it.end.min(status.committed_size)), &gaps))
    };
    let mut others = reports.iter().filter(|report| report.node_id != node_id);
    let holder = others.find(|report| report.status.as_ref().is_ok_and(has_lost_entry))?;
    Some(format!(
        "node {node_id} lacks lost entries that another node has: back up node {}, and unless the \
         others fetch those entries, restore that backup on them",
        holder.node_id
    ))
}

impl NodeReport {
    /// J7: why this node's copy does not count, if it has lost entries that a node of `reports` has.
    pub fn describe_avoidable_loss(&self, reports: &[Self]) -> Option<String> {
        let status = self.status.as_ref().ok().filter(|it| it.missing_entry_count.is_none())?;
        describe_holder(self.node_id, status.history_gaps.as_ref()?, reports)
    }
}

impl Client {
    /// Fails if another node has any of `lost`, which `node_id` lacks. Waits up to the timeout for the nodes
    /// that do not answer or have not rejoined.
    pub(crate) async fn check_lost_entries(
        &self,
        node_id: NodeId,
        lost: &[Range<u64>],
    ) -> Result<(), Error> {
        if lost.iter().all(Range::is_empty) {
            return Ok(());
        }
        let (started_at, mut compared_ids) = (Instant::now(), BTreeSet::from([node_id]));
        loop {
            let reports = self.get_status().await;
            if let Some(cause) = describe_holder(node_id, lost, &reports) {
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
}
