//! Catches up on committed blocks from peers' storage. Small pages come from several peers at once,
//! so that no peer's other traffic waits behind a long transfer.
//!
//! Pages need no trust: each block is validated like a proposal, and the justifications of later
//! blocks commit the earlier ones. See `journal/catch-up.md`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use nuvale_flow::MovingAverage;
use nuvale_types::limits::MAX_BLOCK_BYTES;
use nuvale_types::{Batch, Block, Digest, Height, NodeId};

use super::Demand;
use super::page_rate::PageRate;
use crate::core::{BlockKey, Chain, get_key};
use crate::environment::Environment;
use crate::epoch_config::EpochConfig;
use crate::ranking::find_ranked;
use crate::timers::Timer;
use crate::{MAX_PAGE_BLOCKS, MAX_PAGE_BYTES, Message, Settings, Timestamp};

const MAX_REQUESTS: usize = 6;
/// How many pages may be requested or waiting for an earlier one.
const MAX_PAGES: usize = 8;
/// Requests aim below `MAX_PAGE_BYTES`, because a page that ends early leaves a gap to request.
const TARGET_PAGE_BYTES: usize = MAX_PAGE_BYTES * 3 / 4;
/// A page that holds up all others may take this multiple of an honest peer's time for one.
const SLOW_PAGE_FACTOR: u32 = 4;

#[derive(Clone, Debug)]
struct Page {
    peer: NodeId,
    /// The requested count, then the received count once the page has ended.
    block_count: u64,
    received_count: u64,
    last_block: Option<(BlockKey, Arc<Block>)>,
    /// The pool may evict these before the earlier pages arrive, and an honest page would then fail.
    batches: HashMap<Digest, Arc<Batch>>,
    batch_bytes: usize,
    /// The timeout covers the whole page, or a peer could hold it by sending one block at a time.
    requested_at: Timestamp,
    has_ended: bool,
}

#[derive(Clone, Debug, Default)]
pub(super) struct CatchUp {
    /// By first height.
    pages: BTreeMap<Height, Page>,
    /// The height up to which pages have been validated.
    validated_height: Height,
    /// Not asked again while more than `f` other peers remain.
    failed_peers: BTreeSet<NodeId>,
    /// How long each peer took for its last page.
    page_durations: BTreeMap<NodeId, Duration>,
    request_count: usize,
    retry_at: Timestamp,
    rate: PageRate,
    average_block_bytes: MovingAverage<16>,
    /// Since when the highest certificate has been ahead without any commit.
    stalled_since: Option<Timestamp>,
    /// Peers that may have commits beyond the highest certificate. The first is asked until a page
    /// fails, so one that lies gets only its turns.
    peers_ahead: VecDeque<NodeId>,
    polled_at: Timestamp,
}

impl CatchUp {
    pub fn record_peer_ahead(&mut self, peer: NodeId) {
        if !self.peers_ahead.contains(&peer) {
            self.peers_ahead.push_back(peer);
        }
    }

    pub fn record_committed_block(&mut self, block_bytes: usize) {
        self.stalled_since = None;
        self.average_block_bytes.record_value(block_bytes as u64);
    }

    fn find_open_page(&mut self, peer: NodeId) -> Option<(&Height, &mut Page)> {
        self.pages.iter_mut().find(|(_, page)| page.peer == peer && !page.has_ended)
    }

    /// The first height and the block count of the lowest range that no page covers.
    fn find_gap(&self) -> (Height, u64) {
        let block_count = (TARGET_PAGE_BYTES
            / (self.average_block_bytes.get_value() as usize).max(1))
        .clamp(1, MAX_PAGE_BLOCKS) as u64;
        let mut height = self.validated_height.next();
        for (first_height, page) in &self.pages {
            if height < *first_height {
                return (height, block_count.min(first_height.0 - height.0));
            }
            height = height.max(Height(first_height.0 + page.block_count));
        }
        (height, block_count)
    }

    pub fn request_pages(
        &mut self,
        demand: &Demand,
        config: &EpochConfig,
        chain: &Chain,
        environment: &mut Environment,
    ) {
        let (settings, now) = (&config.settings, environment.now());
        self.remove_finished_pages(config, chain, environment);
        // Nothing else tells this node of commits if the leader cannot or will not reach it.
        if demand.is_cut_off_from_leader
            && self.peers_ahead.is_empty()
            && now >= self.polled_at + settings.retry_interval
            && let Some(peer) = environment.peers.choose_peer(None, self.request_count)
        {
            self.polled_at = now;
            self.record_peer_ahead(peer);
        }
        let stall_timeout =
            settings.retry_interval.max(2 * demand.commit_latency.min(settings.max_view_timeout));
        self.stalled_since =
            (chain.get_lag_height() > 0).then(|| self.stalled_since.unwrap_or(now));
        let is_stalled = self.stalled_since.is_some_and(|since| now >= since + stall_timeout);
        if (is_stalled || !self.peers_ahead.is_empty() || chain.is_far_behind())
            && environment.timers.is_due(Timer::PageRetry, self.retry_at)
        {
            let target_height = demand.recovered_height.unwrap_or(chain.get_certified_height());
            while self.request_next_page(target_height, settings, chain, environment) {}
        }
    }

    /// While no further page may be requested, the slowest peer sets the rate, so it gets less time.
    fn get_page_timeout(&self, config: &EpochConfig) -> Duration {
        let max_timeout = 8 * config.settings.min_view_timeout;
        let durations =
            self.page_durations.values().copied().filter(|_| self.pages.len() >= MAX_PAGES);
        find_ranked(durations, config.quorums().max_faulty + 1).map_or(max_timeout, |duration| {
            (SLOW_PAGE_FACTOR * duration).clamp(config.settings.retry_interval, max_timeout)
        })
    }

    /// Removes the pages that are validated, and those that have failed.
    fn remove_finished_pages(
        &mut self,
        config: &EpochConfig,
        chain: &Chain,
        environment: &Environment,
    ) {
        let (committed_height, now) = (chain.committed_height(), environment.now());
        let timeout = self.get_page_timeout(config);
        self.validated_height = self.validated_height.max(committed_height);
        for (first_height, page) in std::mem::take(&mut self.pages) {
            let is_next = page.has_ended && first_height <= self.validated_height.next();
            let valid_block =
                page.last_block.as_ref().map(|(key, _)| *key).filter(|key| {
                    key.0 <= committed_height || chain.find_extendable(*key).is_some()
                });
            let has_timed_out =
                now >= page.requested_at + timeout || !environment.peers.contains(page.peer);
            if let Some((height, _)) = valid_block.filter(|_| is_next) {
                self.validated_height = self.validated_height.max(height);
            } else if is_next || page.block_count == 0 || has_timed_out && !page.has_ended {
                // An earlier page may have led onto a branch that never committed.
                if is_next && page.block_count > 0 {
                    self.validated_height = committed_height;
                }
                self.failed_peers.insert(page.peer);
                self.peers_ahead.retain(|peer| *peer != page.peer);
            } else {
                self.pages.insert(first_height, page);
            }
        }
        let usable_peers =
            environment.peers.iter().filter(|peer| !self.failed_peers.contains(peer));
        if !self.failed_peers.is_empty() && usable_peers.count() <= config.quorums().max_faulty {
            self.failed_peers.clear();
            self.page_durations.clear();
            (self.validated_height, self.retry_at) =
                (committed_height, now + config.settings.retry_interval);
        }
    }

    /// Returns whether it sent a request.
    fn request_next_page(
        &mut self,
        target_height: Height,
        settings: &Settings,
        chain: &Chain,
        environment: &mut Environment,
    ) -> bool {
        let (mut from_height, block_count) = self.find_gap();
        if self.pages.is_empty() && self.peers_ahead.is_empty() && from_height > target_height {
            // The validated pages reach the certified height on another branch.
            self.validated_height = chain.committed_height();
            from_height = self.validated_height.next();
        }
        let busy_peers: BTreeSet<_> =
            self.pages.values().filter(|page| !page.has_ended).map(|page| page.peer).collect();
        let is_first_gap = from_height == self.validated_height.next();
        let peer = if from_height > target_height {
            self.peers_ahead.front().copied().filter(|_| self.pages.is_empty())
        } else if is_first_gap || busy_peers.len() < MAX_REQUESTS && self.pages.len() < MAX_PAGES {
            let is_available =
                |peer: &NodeId| !busy_peers.contains(peer) && !self.failed_peers.contains(peer);
            let peers: Vec<_> = environment.peers.iter().filter(is_available).collect();
            self.request_count.checked_rem(peers.len()).map(|index| peers[index])
        } else {
            None
        };
        let is_due =
            |_: &_| environment.timers.is_due(Timer::PageRetry, self.rate.get_request_time());
        let Some(peer) = peer.filter(is_due) else { return false };
        self.request_count += 1;
        let requested_at = environment.now();
        let expected_count = block_count.min(target_height.next().0.saturating_sub(from_height.0));
        let expected_bytes = expected_count * self.average_block_bytes.get_value();
        self.rate.record_request(expected_bytes as usize, settings, requested_at);
        let page = Page {
            peer,
            block_count,
            received_count: 0,
            last_block: None,
            batches: HashMap::default(),
            batch_bytes: 0,
            requested_at,
            has_ended: false,
        };
        self.pages.insert(from_height, page);
        environment
            .outbox
            .send(peer, Message::FetchCommitted { from_height, block_count: block_count as u32 });
        true
    }

    /// Returns whether `block` is the next one of the page that `sender` was asked for.
    pub fn accept_block(&mut self, sender: NodeId, block: &Arc<Block>) -> bool {
        let Some((first_height, page)) = self.find_open_page(sender) else { return false };
        let is_next = page.received_count < page.block_count
            && block.header.height.0 == first_height.0 + page.received_count;
        if is_next {
            page.received_count += 1;
            page.last_block = Some((get_key(block.header.compute_id()), block.clone()));
        }
        is_next
    }

    /// Keeps `batch` with the page that `sender` is sending, if that page's last block names it.
    pub fn accept_batch(
        &mut self,
        sender: NodeId,
        batch: &Arc<Batch>,
        settings: &Settings,
        now: Timestamp,
    ) {
        if let Some((_, page)) = self.find_open_page(sender)
            && page
                .last_block
                .as_ref()
                .is_some_and(|(_, block)| block.batch_digests.contains(&batch.digest()))
            && page.batch_bytes < MAX_PAGE_BYTES.max(MAX_BLOCK_BYTES)
            && page.batches.insert(batch.digest(), batch.clone()).is_none()
        {
            page.batch_bytes += batch.encoded().len();
        } else {
            self.rate.record_new_batch(batch.encoded().len(), settings, now);
        }
    }

    #[cfg(test)]
    pub fn clear_pages(&mut self) {
        self.pages.clear();
    }

    pub fn find_batch(&self, digest: &Digest) -> Option<&Arc<Batch>> {
        self.pages.values().find_map(|page| page.batches.get(digest))
    }

    pub fn end_page(&mut self, sender: NodeId, now: Timestamp) {
        if let Some((_, page)) = self.find_open_page(sender) {
            (page.has_ended, page.block_count) = (true, page.received_count);
            let duration = now - page.requested_at;
            self.page_durations.insert(sender, duration);
        }
    }
}
