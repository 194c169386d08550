//! J7: the peers that have sent lost blocks, and may hold more. No copy is complete while one is down.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use nuvale_api::files::{check_exists, read_json_file, replace_public_json_file};
use nuvale_consensus::{BlockPage, JoinRequest, Page, PageContent, PageRequest, SnapshotRequest};
use nuvale_types::encoding::decode;
use nuvale_types::{Configuration, Epoch, Height, NodeId};

use super::AcceptedLosses;
use super::service::{HISTORY_GAPS_DIGEST, JoinClient};

const FILE_NAME: &str = "lost-block-sources.json";
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Has room for 4,000 gaps.
const GAPS_REQUEST: PageRequest =
    PageRequest { first_index: 0, item_count: 1, offset: 0, max_bytes: 64 << 10 };

pub struct LostBlockSources {
    path: PathBuf,
    node_ids: BTreeSet<NodeId>,
    is_saved: bool,
    /// The positions that each connected source lacks, unless it has sent a block since that answer.
    reported_gaps: BTreeMap<NodeId, Vec<Range<u64>>>,
    polled_at: Instant,
}

impl LostBlockSources {
    /// If the file is unreadable, every peer in `configuration` may be a source.
    pub fn load_file(data_directory: &Path, configuration: &Configuration, own_id: NodeId) -> Self {
        let path = data_directory.join(FILE_NAME);
        let read_ids = || {
            anyhow::Ok(if check_exists(&path)? { read_json_file(&path)? } else { BTreeSet::new() })
        };
        let node_ids = read_ids().unwrap_or_else(|error| {
            tracing::warn!(%error, "assuming that every peer has sent lost blocks");
            configuration.iter_all_nodes().map(|node| node.id).filter(|id| *id != own_id).collect()
        });
        let (reported_gaps, polled_at) = (BTreeMap::new(), Instant::now());
        Self { path, node_ids, is_saved: true, reported_gaps, polled_at }
    }

    pub fn contains_node(&self, node_id: NodeId) -> bool {
        self.node_ids.contains(&node_id)
    }

    /// Adds `sender` if `page` has data of a lost block.
    pub fn record_page(
        &mut self,
        losses: &AcceptedLosses,
        sender: NodeId,
        epoch: Epoch,
        page: &BlockPage,
    ) {
        let first_height = page.page.request.first_index;
        let block_count = page.get_blocks().len().max(1) as u64;
        let mut heights = first_height..first_height.saturating_add(block_count);
        if !matches!(page.page.content, PageContent::Unavailable)
            && heights.any(|height| losses.contains_block((epoch, Height(height))))
        {
            self.reported_gaps.remove(&sender);
            if self.node_ids.insert(sender) {
                self.save_file();
            }
        }
    }

    /// Removes each source that has reported gaps for which `is_exhausted` holds.
    pub fn remove_sources(&mut self, is_exhausted: impl Fn(NodeId, &[Range<u64>]) -> bool) {
        let exhausted = self.reported_gaps.extract_if(.., |id, gaps| is_exhausted(*id, gaps));
        if exhausted.filter(|(node_id, _)| self.node_ids.remove(node_id)).count() > 0 {
            self.save_file();
        }
    }

    /// Asks the sources for their gaps, and repeats a failed write.
    pub fn send_requests(&mut self, client: &JoinClient) {
        let peers = client.peers.list_connected();
        self.reported_gaps.retain(|node_id, _| peers.contains(node_id));
        if self.polled_at.elapsed() < POLL_INTERVAL {
            return;
        }
        self.polled_at = Instant::now();
        if !self.is_saved {
            self.save_file();
        }
        let request = SnapshotRequest::Page { digest: HISTORY_GAPS_DIGEST, request: GAPS_REQUEST };
        for peer in peers.into_iter().filter(|peer| self.contains_node(*peer)) {
            client.send_request(peer, JoinRequest::Snapshot(request));
        }
    }

    pub fn handle_page(&mut self, sender: NodeId, page: &Page<Vec<u8>>) {
        self.reported_gaps.remove(&sender);
        if let PageContent::Items(items) = &page.content
            && let Some(Ok(gaps)) = items.first().map(|bytes| decode(bytes))
        {
            self.reported_gaps.insert(sender, gaps);
        }
    }

    fn save_file(&mut self) {
        let result = replace_public_json_file(&self.path, &self.node_ids).inspect_err(
            |error| tracing::warn!(%error, "cannot yet save the sources of lost blocks"),
        );
        self.is_saved = result.is_ok();
    }
}
