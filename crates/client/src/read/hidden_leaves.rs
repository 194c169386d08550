//! Keeps a node from hiding a leaf's content behind its hash (P3).
//!
//! A leaf hash does not show whose entry it is, so no proof tells a reader that it may not see the
//! leaf. Of `max_faulty + 1` nodes one is honest, and sends every content that the reader may see.

use std::time::Instant;

use nuvale_types::NodeId;

use crate::client::Node;
use crate::{Client, Error, Leaf, Page};

#[derive(Default)]
pub(crate) struct ConfirmationState {
    /// The nodes that confirmed the last answer, and are asked first.
    pub responsive_nodes: Vec<NodeId>,
    pub last_lag_check_time: Option<Instant>,
}

impl Leaf {
    pub(crate) fn is_hash_only(&self) -> bool {
        self.entry.is_none() && self.configuration_record.is_none()
    }
}

impl Client {
    /// Completes `page`, which `origin` sent, with the content that `max_faulty` other nodes send.
    pub(crate) async fn confirm_page(&self, origin: NodeId, mut page: Page) -> Result<Page, Error> {
        if !page.leaves.iter().any(Leaf::is_hash_only) {
            return Ok(page);
        }
        let (from, count) = (page.leaves[0].position, page.leaves.len() as u64);
        let min_size = page.certificate.checkpoint().size;
        let read = |node: Node| node.read(from, count, min_size);
        loop {
            let (epoch, mut node_ids) = (self.cluster().get_committee().epoch(), Vec::new());
            let required_count = self.count_required_confirmations(origin);
            let record_page = |node_id, other| {
                node_ids.push(node_id);
                merge_pages(&mut page, other);
                node_ids.clone()
            };
            match self.collect_confirmations(Some(origin), required_count, read, record_page).await
            {
                Err(error @ Error::Fork(_)) => return Err(error),
                // The new epoch may have removed the nodes that were asked.
                Err(_) if self.cluster().get_committee().epoch() > epoch => {}
                result => return result.map(|()| page),
            }
        }
    }
}

/// Both pages start at one position. The result is the shorter, which both nodes have answered for.
fn merge_pages(page: &mut Page, mut other: Page) {
    if other.leaves.len() < page.leaves.len() {
        std::mem::swap(page, &mut other);
    }
    for (leaf, other) in page.leaves.iter_mut().zip(other.leaves) {
        if leaf.is_hash_only() && leaf.leaf_hash == other.leaf_hash {
            *leaf = other;
        }
    }
}
