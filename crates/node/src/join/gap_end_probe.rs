//! J6: asks the peers for the last block of a lost gap. A restored log may have it without the first one.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use nuvale_consensus::{BlockPage, JoinRequest, PageContent, PageRequest};
use nuvale_execution::SnapshotId;
use nuvale_types::{Epoch, EpochChain, Height, NodeId};

use super::service::JoinClient;

const PROBE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct GapEndProbe {
    last_request: Option<(Instant, JoinRequest)>,
    /// The peers whose last answer had data.
    serving_ids: BTreeSet<NodeId>,
}

impl GapEndProbe {
    /// The gap ends at `target`.
    pub fn send_requests(&mut self, client: &JoinClient, epochs: &EpochChain, target: SnapshotId) {
        if self.last_request.is_some_and(|(sent_at, _)| sent_at.elapsed() < PROBE_INTERVAL) {
            return;
        }
        let Some((epoch, Height(first_index))) = find_last_block(epochs, target) else { return };
        let request = PageRequest { first_index, item_count: 1, offset: 0, max_bytes: 1 };
        let (request, peers) =
            (JoinRequest::History { epoch, request }, client.peers.list_connected());
        self.serving_ids.retain(|node_id| peers.contains(node_id));
        peers.into_iter().for_each(|peer| client.send_request(peer, request));
        self.last_request = Some((Instant::now(), request));
    }

    pub fn handle_page(
        &mut self,
        sender: NodeId,
        epoch: Epoch,
        BlockPage { page, .. }: &BlockPage,
    ) {
        let request = JoinRequest::History { epoch, request: page.request };
        if self.last_request.is_some_and(|(_, sent)| sent == request) {
            match page.content {
                PageContent::Unavailable => self.serving_ids.remove(&sender),
                _ => self.serving_ids.insert(sender),
            };
        }
    }

    pub fn is_served(&self) -> bool {
        !self.serving_ids.is_empty()
    }
}

/// The last proposed block up to `target`. No log has the genesis block of an epoch.
fn find_last_block(epochs: &EpochChain, target: SnapshotId) -> Option<(Epoch, Height)> {
    let find_end = |epoch| Some((epoch, epochs.find_last_proposed_block(epoch)?.height));
    let epoch_ends = (0..target.epoch.0).rev().map(Epoch).filter_map(find_end);
    [(target.epoch, target.height)]
        .into_iter()
        .chain(epoch_ends)
        .find(|(_, height)| *height > Height(0))
}
