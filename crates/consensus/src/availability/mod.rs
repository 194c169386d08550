//! Holds the batches that blocks name, and obtains the blocks and batches that are missing.

mod catch_up;
mod fetch;
mod pool;
mod serve;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use nuvale_execution::ExecutedBlock;
use nuvale_execution::check_batch_vote_rules;
use nuvale_types::{Batch, Block, BlockId, Height, NodeId, VerifiedBatch, View};

use self::catch_up::CatchUp;
use self::fetch::Fetcher;
pub(crate) use self::fetch::MAX_BLOCKS_PER_REPLY;
pub(crate) use self::pool::{ArrivalIndex, Pool, PooledBatch};
pub(crate) use self::serve::{answer_batch_query, serve_batches, serve_blocks, serve_page};
use crate::core::{BlockKey, Chain};
use crate::environment::Environment;
use crate::epoch_config::EpochConfig;
use crate::{Output, Recipients, Timestamp};

/// What one scan for stale batches may send, summed over all peers.
const MAX_RELAY_BYTES: usize = 2 << 20;
const MAX_SCANNED_BATCHES: usize = 4096;

/// What the other components are waiting for.
#[derive(Debug)]
pub(crate) struct Demand {
    pub view: View,
    pub has_view_started: bool,
    /// The blocks that the leader change waits for, each with a node that should have it.
    pub leader_change_goals: Vec<(BlockKey, NodeId)>,
    pub last_vote: Option<BlockId>,
    /// C5: the height of the rebuilt chain, if the operators ended the epoch.
    pub recovered_height: Option<Height>,
    pub is_log_full: bool,
    pub is_cut_off_from_leader: bool,
    pub commit_latency: Duration,
}

#[derive(Clone, Debug)]
pub(crate) struct Availability {
    config: EpochConfig,
    pool: Pool,
    fetcher: Fetcher,
    catch_up: CatchUp,
}

/// Whether no node may vote for the batch, or all of its sequence numbers are already committed.
fn is_batch_obsolete(batch: &Batch, chain: &Chain) -> bool {
    let streams = chain.state().streams();
    check_batch_vote_rules(chain.state().epochs(), batch).is_err()
        || batch.header().control_records.is_empty()
            && batch.submissions().iter().all(|submission| {
                submission.first_sequence() < streams.get_head(submission.stream()).next_sequence
            })
}

impl Availability {
    pub fn new(config: EpochConfig) -> Self {
        Self {
            config,
            pool: Pool::default(),
            fetcher: Fetcher::default(),
            catch_up: CatchUp::default(),
        }
    }

    pub fn pool(&self) -> &Pool {
        &self.pool
    }

    /// Admits a batch to the pool, and sends it to all nodes if it is this node's own.
    pub fn handle_batch(
        &mut self,
        sender: NodeId,
        batch: VerifiedBatch,
        chain: &Chain,
        environment: &mut Environment,
    ) {
        let (epoch, origin) = (batch.header().epoch, batch.header().origin);
        if epoch != self.config.epoch() {
            return;
        }
        let is_useful = self.config.committee.find_node(origin).is_some()
            && !self.pool.is_over_skip_quota(sender, origin, environment.now())
            && !is_batch_obsolete(&batch, chain);
        if is_useful || chain.is_batch_awaited(&batch.digest()) {
            let batch = batch.as_shared().clone();
            if sender == self.config.node_id {
                environment.outbox.push(Output::SendBatch(Recipients::All, batch.clone()));
            }
            self.pool.insert(PooledBatch {
                batch,
                sender,
                arrived_at: environment.now(),
                relayed_at: None,
            });
        }
    }

    /// Restores the batches of an uncommitted block from the log.
    pub fn restore_batches(&mut self, batches: &[Arc<Batch>], now: Timestamp) {
        for batch in batches.iter().cloned() {
            self.pool.insert(PooledBatch {
                batch,
                sender: self.config.node_id,
                arrived_at: now,
                relayed_at: None,
            });
        }
    }

    pub fn commit_block(&mut self, block: &ExecutedBlock, now: Timestamp) {
        self.pool.commit_block(block, now);
        self.catch_up.record_committed_block(block.full_block.get_batch_bytes());
    }

    /// Notes the latest block that the leader of its view has announced.
    pub fn record_proposal(&mut self, block: BlockId, now: Timestamp) {
        self.fetcher.record_proposal(self.config.committee.get_leader(block.view), block, now);
    }

    /// Notes that `peer` may have commits beyond the highest certificate.
    pub fn record_peer_ahead(&mut self, peer: NodeId) {
        self.catch_up.record_peer_ahead(peer);
    }

    pub fn is_block_requested(&self, key: BlockKey) -> bool {
        self.fetcher.is_block_requested(key)
    }

    /// Returns whether `block` is the next one of the page that `sender` was asked for.
    pub fn accept_page_block(&mut self, sender: NodeId, block: &Block) -> bool {
        self.catch_up.accept_block(sender, block)
    }

    pub fn end_page(&mut self, sender: NodeId) {
        self.catch_up.end_page(sender);
    }

    pub fn request_missing_data(
        &mut self,
        demand: &Demand,
        chain: &Chain,
        environment: &mut Environment,
    ) {
        if !demand.is_log_full {
            self.catch_up.request_pages(demand, &self.config, chain, environment);
        }
        self.fetcher.request_missing_data(demand, &self.config, chain, &self.pool, environment);
    }

    /// V1: relays the batches that have waited for `timeout` since `started_at`. Returns whether one
    /// that was relayed has stayed uncommitted for another `timeout`.
    pub fn relay_stale_batches(
        &mut self,
        view: View,
        (started_at, timeout): (Timestamp, Duration),
        chain: &Chain,
        environment: &mut Environment,
    ) -> bool {
        let now = environment.now();
        let has_waited = |since: Timestamp| now >= since.max(started_at) + timeout;
        let waiting =
            self.pool.iter_from(0).take_while(|(_, pooled)| has_waited(pooled.arrived_at));
        let waiting: Vec<_> = waiting
            .take(MAX_SCANNED_BATCHES)
            .map(|(index, pooled)| (index, pooled.clone()))
            .collect();
        let blocks = chain
            .iter_validated()
            .filter(|block| !waiting.is_empty() && block.full_block.id.view == view);
        let proposed: BTreeSet<_> =
            blocks.flat_map(|block| &block.full_block.block.batch_digests).collect();

        let mut has_stale_batch = false;
        let mut relay_bytes = 0;
        for (index, pooled) in waiting {
            // The relay must be within this view, or the leader may never have received the batch.
            let relayed_at = pooled.relayed_at.filter(|time| *time >= started_at);
            if is_batch_obsolete(&pooled.batch, chain) {
                self.pool.remove(&pooled.batch.digest());
            } else if let Some(relayed_at) = relayed_at {
                has_stale_batch |= has_waited(relayed_at);
            } else if proposed.contains(&pooled.batch.digest()) {
                self.pool.mark_relayed(index, now);
            } else if relay_bytes < MAX_RELAY_BYTES {
                relay_bytes +=
                    pooled.batch.encoded().len() * self.config.quorums().node_count.pow(2);
                self.pool.mark_relayed(index, now);
                // Directly, because a faulty relay may be why the batch is stale.
                for peer in environment.peers.iter() {
                    environment
                        .outbox
                        .push(Output::SendBatch(Recipients::One(peer), pooled.batch.clone()));
                }
            }
        }
        has_stale_batch
    }
}
