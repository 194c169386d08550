//! J6: asks the peers whether they have a snapshot within a lost gap, as a restored log may.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use nuvale_consensus::{JoinRequest, Page, PageContent, PageRequest, SnapshotRequest};
use nuvale_types::{Digest, NodeId};

use super::gap_query::GapQuery;
use super::service::JoinClient;

const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const PROBE_REQUEST: PageRequest =
    PageRequest { first_index: 0, item_count: 1, offset: 0, max_bytes: 1 };

#[derive(Default)]
pub struct GapEndProbe {
    last_request: Option<(Instant, Digest)>,
    /// The peers whose last answer had data.
    serving_ids: BTreeSet<NodeId>,
}

impl GapEndProbe {
    pub fn send_requests(&mut self, client: &JoinClient, query: GapQuery) {
        if self.last_request.is_some_and(|(sent_at, _)| sent_at.elapsed() < PROBE_INTERVAL) {
            return;
        }
        let (digest, peers) = (query.encode_digest(), client.peers.list_connected());
        let request = SnapshotRequest::Page { digest, request: PROBE_REQUEST };
        self.serving_ids.retain(|node_id| peers.contains(node_id));
        peers
            .into_iter()
            .for_each(|peer| client.send_request(peer, JoinRequest::Snapshot(request)));
        self.last_request = Some((Instant::now(), digest));
    }

    pub fn handle_page(&mut self, sender: NodeId, digest: Digest, page: &Page<Vec<u8>>) {
        if self.last_request.is_some_and(|(_, sent)| sent == digest)
            && page.request == PROBE_REQUEST
        {
            match page.content {
                PageContent::Unavailable => self.serving_ids.remove(&sender),
                _ => self.serving_ids.insert(sender),
            };
        }
    }

    pub fn is_served(&self) -> bool {
        !self.serving_ids.is_empty()
    }

    pub fn is_served_by(&self, node_id: NodeId) -> bool {
        self.serving_ids.contains(&node_id)
    }
}
