//! Keeps a node from hiding a leaf's content behind its hash (P3).
//!
//! A leaf hash does not show whose entry it is, so no proof tells a reader that it may not see the
//! leaf. Of `max_faulty + 1` nodes one is honest, and sends every content that the reader may see.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use nuvale_types::NodeId;

use crate::client::Node;
use crate::clock::read_time;
use crate::{Client, Error, Leaf, NodeError, Page};

/// How long the nodes that were asked may take before further ones are probed, within the retry budget.
pub(crate) const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(250);
/// How many acknowledged submissions a pinned client remembers, at 16 bytes each.
const MAX_ACKNOWLEDGED_RANGES: usize = 65_536;

#[derive(Default)]
pub(crate) struct ConfirmationState {
    /// The nodes that confirmed the last page, and are asked first.
    responsive_nodes: Vec<NodeId>,
    /// Of a pinned client, which can ask no other node: the positions of its newest appends.
    acknowledged_ranges: VecDeque<Range<u64>>,
}

impl Leaf {
    fn is_hash_only(&self) -> bool {
        self.entry.is_none() && self.configuration_record.is_none()
    }
}

impl Client {
    pub(crate) fn record_acknowledged(&self, ranges: impl Iterator<Item = Range<u64>>) {
        if self.0.options.pinned_node.is_some() {
            let known = &mut self.0.confirmation.lock().acknowledged_ranges;
            known.extend(ranges);
            known.drain(..known.len().saturating_sub(MAX_ACKNOWLEDGED_RANGES));
        }
    }

    /// Fails if `leaves`, which are consecutive, lack an entry that this pinned client appended.
    pub(crate) fn check_acknowledged(&self, leaves: &[Leaf]) -> Result<(), NodeError> {
        let Some(start) = leaves.first().map(|leaf| leaf.position.0) else { return Ok(()) };
        let to_index =
            |position: u64| position.saturating_sub(start).min(leaves.len() as u64) as usize;
        let state = self.0.confirmation.lock();
        let mut own = (state.acknowledged_ranges.iter())
            .flat_map(|range| &leaves[to_index(range.start)..to_index(range.end)]);
        own.find(|leaf| leaf.is_hash_only()).map_or(Ok(()), |Leaf { position, .. }| {
            Err(NodeError::from_violation(format!("it hides this client's entry at {position}")))
        })
    }

    /// Completes `page`, which `origin` sent, with the content that `max_faulty` other nodes send.
    pub(crate) async fn confirm_page(&self, origin: NodeId, mut page: Page) -> Result<Page, Error> {
        if self.0.options.pinned_node.is_some() || !page.leaves.iter().any(Leaf::is_hash_only) {
            return Ok(page);
        }
        let (from, count) = (page.leaves[0].position, page.leaves.len() as u64);
        let min_size = page.certificate.checkpoint().size;
        let request_page = |node_id| async move {
            let read = |node: Node| node.read(from, count, min_size);
            (node_id, self.retry_on_node(node_id, read).await)
        };
        let committee = self.cluster().get_committee();
        // `max_faulty` bounds the faults of the voting nodes alone.
        let required_count =
            committee.quorums().max_faulty + usize::from(committee.get_voter(origin).is_err());
        let mut candidates = self.list_confirming_nodes(Some(origin)).into_iter().peekable();
        let mut requests: FuturesUnordered<_> =
            candidates.by_ref().take(required_count).map(request_page).collect();
        let mut confirming_nodes = Vec::new();
        while confirming_nodes.len() < required_count {
            let Ok(next) = tokio::time::timeout(CONFIRMATION_TIMEOUT, requests.next()).await else {
                let has_budget =
                    |id: &NodeId| self.cluster().health().try_take_retry(*id, read_time());
                let probes = std::iter::from_fn(|| candidates.next_if(has_budget));
                requests
                    .extend(probes.take(required_count - confirming_nodes.len()).map(request_page));
                continue;
            };
            match next.expect("each missing confirmation has a request") {
                (node_id, Ok(other)) => {
                    confirming_nodes.push(node_id);
                    page = merge_pages(page, other);
                }
                (_, Err(error)) => {
                    requests.extend(candidates.next().map(request_page));
                    let is_hopeless = confirming_nodes.len() + requests.len() < required_count;
                    if is_hopeless || matches!(error, Error::Fork(_)) {
                        return Err(error);
                    }
                }
            }
        }
        self.record_responsive_nodes(confirming_nodes);
        Ok(page)
    }

    pub(crate) fn record_responsive_nodes(&self, node_ids: Vec<NodeId>) {
        self.0.confirmation.lock().responsive_nodes = node_ids;
    }

    /// The voting nodes other than `origin`: the responsive ones, then those that follow `origin`.
    pub(crate) fn list_confirming_nodes(&self, origin: Option<NodeId>) -> Vec<NodeId> {
        let committee = self.cluster().get_committee();
        let voters = committee.configuration().nodes.iter().map(|node| node.id);
        let mut node_ids: Vec<_> = voters.filter(|&node_id| Some(node_id) != origin).collect();
        let responsive_nodes = &self.0.confirmation.lock().responsive_nodes;
        node_ids
            .sort_by_key(|node_id| (!responsive_nodes.contains(node_id), Some(*node_id) < origin));
        node_ids
    }
}

/// Both pages start at one position. The result is the shorter, which both nodes have answered for.
fn merge_pages(first: Page, second: Page) -> Page {
    let (mut page, other) =
        if second.leaves.len() < first.leaves.len() { (second, first) } else { (first, second) };
    for (leaf, other) in page.leaves.iter_mut().zip(other.leaves) {
        if leaf.is_hash_only() && leaf.leaf_hash == other.leaf_hash {
            *leaf = other;
        }
    }
    page
}
