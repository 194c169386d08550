//! Decides when this node transfers committed blocks from its peers' storage, and whether it
//! receives live traffic meanwhile. See `journal/catch-up.md`.

use std::collections::VecDeque;
use std::time::Duration;

use nuvale_flow::peer::Roles;
use nuvale_types::limits::PIPELINE_WINDOW;
use nuvale_types::{Header, Height, NodeId};

use crate::core::{Chain, get_ref_key};
use crate::environment::{ConnectedPeers, Environment};
use crate::transfer::{BlockFetcher, FetchedCommit, measure_item};
use crate::{BlockPage, Message, PageBlock, Settings, Timestamp};

/// A transfer that lasts this long pauses the live traffic, until it has requested every certified block.
const PAUSE_DELAY: Duration = Duration::from_millis(500);
/// It then has this long for the blocks that commit before the live traffic arrives again.
const REPEATED_PAUSE_DELAY: Duration = Duration::from_secs(2);

/// What catch-up reads of the other components.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct CatchUpInputs {
    /// C5: the height of the rebuilt chain, if the operators ended the epoch.
    pub recovered_height: Option<Height>,
    pub is_cut_off_from_leader: bool,
    pub commit_latency: Duration,
    /// The missing batches may be queued on the link, where a transfer would add copies.
    pub is_waiting_for_link: bool,
    /// The batches that wait here exceed those that peers keep after a commit. If this node lacks a committed
    /// one, a fetch cannot bring it.
    pub has_long_backlog: bool,
    /// J3: the node expects a snapshot.
    pub is_suspended: bool,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct CatchUp {
    /// Outlasts a transfer until `pause_at`, so that the next one knows the peers' rates.
    fetcher: Option<BlockFetcher>,
    /// The transfer runs until this height is committed.
    target_height: Height,
    pause_at: Timestamp,
    is_live_traffic_paused: bool,
    reset_at: Timestamp,
    /// Since when the highest certificate has been ahead of this committed height.
    stall: Option<(Height, Timestamp)>,
    /// Peers that have sent a message of a later epoch. Each in turn is asked for a certificate.
    peers_ahead: VecDeque<NodeId>,
    poll_at: Timestamp,
    poll_count: usize,
    /// The size that the highest certificate commits.
    certified_size: u64,
    /// The height that it commits, and when that last grew.
    certified_height: Height,
    grown_at: Timestamp,
    bytes_per_entry: f64,
}

impl CatchUp {
    pub fn reset_transfer(&mut self, now: Timestamp) {
        let is_live_traffic_paused = self.is_live_traffic_paused;
        *self = Self { is_live_traffic_paused, reset_at: now, ..Self::default() };
    }

    pub fn is_live_traffic_paused(&self) -> bool {
        self.is_live_traffic_paused
    }

    pub fn is_transferring(&self, chain: &Chain) -> bool {
        chain.committed_height() < self.target_height
    }

    /// Whether blocks commit. If not, the quorum may be waiting for this node. Empty blocks count, as for
    /// R3, because they too show that a quorum votes.
    pub fn is_ledger_growing(&self, settings: &Settings, now: Timestamp) -> bool {
        now < self.grown_at + 2 * settings.min_view_timeout
    }

    pub fn record_peer_ahead(&mut self, peer: NodeId) {
        if !self.peers_ahead.contains(&peer) {
            self.peers_ahead.push_back(peer);
        }
    }

    pub fn handle_page(&mut self, now: Timestamp, sender: NodeId, page: BlockPage) {
        if let Some(fetcher) = &mut self.fetcher {
            fetcher.handle_page(now, sender, page);
        }
    }

    /// The next blocks after the committed tip of `chain`.
    pub fn poll_commit(&mut self, chain: &Chain) -> Option<FetchedCommit> {
        let (fetcher, tip) = (self.fetcher.as_mut()?, chain.state().tip());
        fetcher.skip_to(tip, find_tip_header(chain));
        let commit = fetcher.poll_commit()?;
        let entry_count = commit.certificate.checkpoint().size.saturating_sub(tip.checkpoint.size);
        if entry_count > 0 {
            let bytes: usize =
                commit.blocks.iter().map(|block| measure_item(&PageBlock::from(&**block))).sum();
            self.bytes_per_entry = bytes as f64 / entry_count as f64;
        }
        Some(commit)
    }

    /// Returns whether a transfer of blocks or of a snapshot is running.
    pub fn request_blocks(
        &mut self,
        inputs: CatchUpInputs,
        roles: &Roles,
        settings: &Settings,
        chain: &Chain,
        environment: &mut Environment,
    ) -> bool {
        let now = environment.now();
        self.record_growth(chain, now);
        if inputs.is_suspended {
            self.pause_live_traffic(
                chain.is_far_behind() || !self.peers_ahead.is_empty(),
                environment,
            );
            return true;
        }
        self.request_certificate(inputs, settings, environment);
        let certified_height =
            inputs.recovered_height.map_or(chain.get_certified_height(), |height| height.next());
        let mut stall_timeout = settings.retry_interval;
        if !inputs.has_long_backlog {
            stall_timeout =
                stall_timeout.max(2 * inputs.commit_latency.min(settings.max_view_timeout));
            self.stall.take_if(|_| inputs.is_waiting_for_link);
        }
        self.start_transfer(certified_height, stall_timeout, chain, now);

        let is_transferring = self.is_transferring(chain);
        if is_transferring {
            self.request_pages(certified_height, roles, settings, chain, environment);
        } else if now >= self.pause_at {
            self.fetcher = None;
        }
        let mut must_pause = is_transferring && now >= self.pause_at;
        if must_pause {
            self.target_height = certified_height;
        }
        // It takes a round trip to learn whether this node is behind in the next epoch too.
        must_pause |= self.is_live_traffic_paused && now < self.reset_at + PAUSE_DELAY;
        self.pause_live_traffic(must_pause, environment);
        is_transferring
    }

    fn record_growth(&mut self, chain: &Chain, now: Timestamp) {
        let size = chain.highest_certificate().map_or(0, |highest| highest.checkpoint().size);
        if size > self.certified_size {
            if let Some(fetcher) = &mut self.fetcher {
                fetcher
                    .transfer
                    .add_budget((size - self.certified_size) as f64 * self.bytes_per_entry);
            }
            self.certified_size = size;
        }
        if chain.get_certified_height() > self.certified_height {
            (self.certified_height, self.grown_at) = (chain.get_certified_height(), now);
        }
    }

    fn pause_live_traffic(&mut self, is_paused: bool, environment: &mut Environment) {
        if std::mem::replace(&mut self.is_live_traffic_paused, is_paused) != is_paused {
            environment.outbox.broadcast(Message::PauseLiveTraffic(is_paused));
        }
    }

    /// A transfer runs only toward a verified certificate, so a peer gains nothing by claiming to be ahead.
    fn request_certificate(
        &mut self,
        inputs: CatchUpInputs,
        settings: &Settings,
        environment: &mut Environment,
    ) {
        if environment.now() < self.poll_at || inputs.recovered_height.is_some() {
            return;
        }
        if inputs.is_cut_off_from_leader || self.is_live_traffic_paused {
            let peer = environment.peers.choose_peer(None, self.poll_count);
            peer.into_iter().for_each(|peer| self.record_peer_ahead(peer));
        }
        if let Some(peer) = self.peers_ahead.pop_front() {
            self.poll_at = environment.now() + settings.retry_interval;
            self.poll_count += 1;
            environment.outbox.send(peer, Message::FetchCertificate);
        }
    }

    /// Live traffic closes a short lag by itself, unless this node has missed a proposal or stalls.
    fn start_transfer(
        &mut self,
        certified_height: Height,
        stall_timeout: Duration,
        chain: &Chain,
        now: Timestamp,
    ) {
        let height = chain.committed_height();
        let stall = self.stall.filter(|(stalled_height, _)| *stalled_height == height);
        self.stall = (height < certified_height).then(|| stall.unwrap_or((height, now)));
        let Some((_, stalled_at)) = self.stall.filter(|_| height >= self.target_height) else {
            return;
        };
        let is_missed = |height| !chain.has_block_of_height(Height(height));
        if chain.is_far_behind()
            || now >= stalled_at + stall_timeout
            || (height.0 + 1..=certified_height.0).any(is_missed)
        {
            let is_live_traffic_useless =
                chain.is_far_behind() && (height.0 + 1..height.0 + PIPELINE_WINDOW).any(is_missed);
            self.target_height = certified_height;
            self.pause_at = match is_live_traffic_useless && self.fetcher.is_none() {
                true => now,
                false => self.pause_at.max(now + PAUSE_DELAY),
            };
        }
    }

    /// An operator's rate limit is in addition to the ledger's growth, so that this node always gains.
    /// Without growth, it does not apply.
    fn request_pages(
        &mut self,
        certified_height: Height,
        roles: &Roles,
        settings: &Settings,
        chain: &Chain,
        environment: &mut Environment,
    ) {
        let (now, committee, tip) =
            (environment.now(), chain.state().committee(), chain.state().tip());
        let is_growing = self.is_ledger_growing(settings, now);
        let fetcher = (self.fetcher).get_or_insert_with(|| {
            BlockFetcher::new(committee.clone(), tip, find_tip_header(chain))
        });
        let rate_limit = settings.catch_up_bytes_per_second.filter(|_| is_growing);
        let peers = rank_servers(&environment.peers, roles);
        // The live traffic brings the blocks after the last missed proposal.
        let mut heights = (self.target_height.0..=certified_height.0).rev().map(Height);
        let missed_height = heights.find(|height| !chain.has_block_of_height(*height));
        let last_height = missed_height.unwrap_or(self.target_height);
        for (peer, request) in fetcher.poll_requests(now, &peers, last_height, rate_limit) {
            environment.outbox.send(peer, Message::FetchCommitted(request));
        }
        if self.is_live_traffic_paused && fetcher.transfer.has_requested_all(certified_height.0 + 1)
        {
            self.pause_at = now + REPEATED_PAUSE_DELAY;
        }
    }
}

/// Pages share a peer's link with its votes and batches. So they come from other nodes that catch up, for which
/// no commit waits, and else from the relays, which are the fast nodes without another role.
fn rank_servers(peers: &ConnectedPeers, roles: &Roles) -> Vec<NodeId> {
    let mut node_ids = peers.list_in_own_order();
    node_ids.sort_by_cached_key(|id| {
        let is_central = [roles.leader_id, roles.collector_id].contains(id);
        (peers.is_current(*id), is_central, !roles.relay_ids.contains(id))
    });
    node_ids
}

/// Of the committed tip. The genesis block has none.
fn find_tip_header(chain: &Chain) -> Option<Header> {
    chain.find_valid_block(get_ref_key(chain.state().tip())).map(|block| block.header)
}

#[cfg(test)]
mod tests {
    use nuvale_execution::fixtures::ChainBuilder;
    use nuvale_types::Epoch;

    use super::*;
    use crate::core::PendingBlock;
    use crate::fixtures::*;

    /// The node has the next certified block, but not its batch.
    #[test]
    fn a_saturated_link_defers_a_transfer_only_while_peers_still_keep_the_missing_batch() {
        let mut chain = build_chain(&[]);
        let mut builder = ChainBuilder::new((**chain.state().committee()).clone());
        builder.state = chain.state().clone();
        let commit =
            builder.commit_batches(vec![build_batch(NodeId(1), 0, &sign_stream::<1>(0, 1))]);
        let full_block = &commit.blocks[0].full_block;
        chain.insert_pending(PendingBlock {
            id: full_block.id,
            block: full_block.block.clone(),
            source: NodeId(1),
            received_at: START_TIME,
            logged: None,
            origins: Vec::new(),
        });
        chain.set_highest_certificate(commit.certificate);
        let (settings, roles) = (build_config(NodeId(0)).settings, Roles::from_leader(NodeId(1)));
        for has_long_backlog in [false, true] {
            let (mut catch_up, mut environment) =
                (CatchUp::default(), build_environment(NodeId(0)));
            let inputs = CatchUpInputs {
                commit_latency: Duration::from_secs(1),
                is_waiting_for_link: true,
                has_long_backlog,
                ..CatchUpInputs::default()
            };
            let states = [(); 2].map(|()| {
                environment.advance_time(settings.retry_interval);
                catch_up.request_blocks(inputs, &roles, &settings, &chain, &mut environment)
            });
            assert_eq!(states, [false, has_long_backlog]);
        }
    }

    #[test]
    fn nodes_that_catch_up_serve_first_and_the_leader_and_the_collector_last() {
        let mut peers = Environment::new(NodeId(4), Epoch(0), START_TIME).peers;
        [0, 1, 2, 3, 5, 6, 7, 8].into_iter().for_each(|id| peers.set_connected(NodeId(id), true));
        peers.set_catching_up(NodeId(6), true);
        let relay_ids = [1, 6, 8].map(NodeId).into();
        let roles = Roles { collector_id: NodeId(0), relay_ids, ..Roles::from_leader(NodeId(5)) };
        assert_eq!(rank_servers(&peers, &roles), [6, 8, 1, 7, 2, 3, 5, 0].map(NodeId));
    }
}
