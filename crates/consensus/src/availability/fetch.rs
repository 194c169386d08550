//! Fetches the blocks and batches that are missing near the committed tip.

use std::collections::BTreeMap;
use std::time::Duration;

use nuvale_flow::Backoff;
use nuvale_types::limits::PIPELINE_WINDOW;
use nuvale_types::{Block, BlockId, Digest, NodeId};

use super::batch_requests::{BatchRequests, RESPONSE_DELAY};
use super::{Demand, Pool};
use crate::core::{BlockKey, Chain, get_key, get_ref_key};
use crate::environment::Environment;
use crate::epoch_config::EpochConfig;
use crate::timers::Timer;
use crate::{Message, Settings, Timestamp, VoteRouting};

pub(crate) const MAX_BLOCKS_PER_REPLY: usize = PIPELINE_WINDOW as usize;
/// For how many blocks of one chain batches are fetched at once.
const MAX_FETCHING_BLOCKS: usize = 32;
/// Repeated fetches back off, because their answers may only be queued behind other traffic.
const MAX_BACKOFF_FACTOR: u32 = 4;
/// A proposal has a connection of its own, and overtakes its batches by up to this many round delays.
const OVERTAKING_ROUND_COUNT: u32 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Missing {
    Block(BlockKey),
    BatchesOf(BlockKey),
}

/// Each missing item, with a node that should have it.
type MissingItems = BTreeMap<Missing, Option<NodeId>>;

#[derive(Clone, Copy, Debug)]
struct Attempt {
    has_asked_origins: bool,
    count: usize,
    due_at: Timestamp,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Fetcher {
    /// The latest block that the leader has announced.
    proposal: Option<BlockId>,
    /// A block that peers have voted for, and one of them. The leader may have no link to this node.
    voted_block: Option<(BlockId, NodeId)>,
    attempts: BTreeMap<Missing, Attempt>,
    /// When the batches of the lowest incomplete block last arrived without a request.
    progressed_at: Timestamp,
}

impl Fetcher {
    pub fn record_proposal(&mut self, block: BlockId) {
        self.proposal = Some(block);
    }

    /// An earlier one stays until it has arrived, or no request would ever be due.
    pub fn record_voted_block(&mut self, block: BlockId, voter_id: NodeId) {
        self.voted_block.get_or_insert((block, voter_id));
    }

    pub fn is_block_requested(&self, key: BlockKey) -> bool {
        self.attempts.contains_key(&Missing::Block(key))
    }

    pub fn request_missing_data(
        &mut self,
        demand: &Demand,
        config: &EpochConfig,
        chain: &Chain,
        pool: &Pool,
        requests: &mut BatchRequests,
        environment: &mut Environment,
    ) {
        let (now, leader_id) = (environment.now(), config.committee.get_leader(demand.view));
        let mut missing = MissingItems::new();
        if !chain.is_far_behind() {
            for (goal, holder) in self.collect_goals(demand, config, chain, now) {
                find_missing_data(goal, holder, chain, pool, &mut missing);
            }
        }
        if let Some((item @ Missing::BatchesOf(_), Attempt { count: 0, .. })) =
            self.attempts.first_key_value()
            && !missing.contains_key(item)
        {
            self.progressed_at = now;
        }
        self.attempts.retain(|item, _| missing.contains_key(item));
        let is_congested = config.settings.vote_routing != VoteRouting::All
            && demand.has_view_started
            && requests.duplicates.is_debt_exceeded();
        let delay = get_fetch_delay(demand, is_congested, &config.settings);
        let first_retry = delay.max(config.settings.retry_interval / 2);
        let backoff = Backoff::new(first_retry, MAX_BACKOFF_FACTOR * first_retry);
        for (item, holder) in missing {
            // A block is short, and no vote for it overtakes its proposal by much.
            let max_delay = match item {
                Missing::Block(_) => config.settings.fetch_delay,
                Missing::BatchesOf(_) => delay,
            };
            let attempt = self.attempts.entry(item).or_insert(Attempt {
                has_asked_origins: false,
                count: 0,
                due_at: now + delay.min(max_delay),
            });
            // No commit waits for a node that lags. While its backlog moves, copies would only add to it.
            if matches!(item, Missing::BatchesOf((height, _)) if is_congested || height <= chain.get_certified_height())
            {
                attempt.due_at = attempt.due_at.max(self.progressed_at + delay);
            }
            if !environment.timers.is_due(Timer::Fetch, attempt.due_at) {
                continue;
            }
            let mut batches = Vec::new();
            if let Missing::BatchesOf(key) = item {
                if !requests.link.defer_fetch(now) {
                    batches = list_unrequested_batches(key, chain, pool, requests);
                }
                if batches.is_empty() {
                    continue;
                }
            }
            if !std::mem::replace(&mut attempt.has_asked_origins, true)
                && request_from_origins(&batches, &config.settings, requests, environment)
            {
                attempt.due_at = now + delay;
                environment.timers.is_due(Timer::Fetch, attempt.due_at);
                continue;
            }
            // After another holder, the leader is asked. It has the data, and learns what was withheld.
            let is_leader_next = attempt.count == 1
                && holder != Some(leader_id)
                && !config.is_leader_of(demand.view);
            let peer = is_leader_next
                .then_some(leader_id)
                .or(environment.peers.choose_peer(holder, attempt.count));
            match (peer, item) {
                (None, _) => {}
                (Some(peer), Missing::Block((height, digest))) => {
                    let committed_height = chain.committed_height();
                    let request = Message::FetchBlocks { height, digest, committed_height };
                    environment.outbox.send(peer, request);
                }
                (Some(peer), Missing::BatchesOf(_)) => {
                    let digests = batches.into_iter().map(|(digest, _)| digest).collect();
                    requests.send_request(peer, digests, RESPONSE_DELAY, environment);
                }
            }
            attempt.due_at = now + backoff.get_delay(attempt.count as u32);
            attempt.count += 1;
        }
    }

    /// The blocks whose chains this node needs, each with a node that should have it.
    fn collect_goals(
        &mut self,
        demand: &Demand,
        config: &EpochConfig,
        chain: &Chain,
        now: Timestamp,
    ) -> Vec<(BlockKey, Option<NodeId>)> {
        let (view, lifetime) = (demand.view, config.settings.max_view_timeout);
        let leader_id = config.committee.get_leader(view);
        // A view that outlasts a refusal does not need the block.
        let is_needed = |block: BlockId| {
            let (_, missing) = chain.list_pending_chain(get_key(block));
            chain.find_refusal_time(missing).is_none_or(|refused_at| now < refused_at + lifetime)
        };
        let proposal = self.proposal.filter(|block| block.view == view && is_needed(*block));
        let proposal = proposal.map(|block| (get_key(block), leader_id));
        let certified = (chain.highest_certificate())
            .map(|highest| (get_ref_key(highest.committed_block()), leader_id));
        self.voted_block.take_if(|(block, _)| {
            let key = get_key(*block);
            block.view != view
                || chain.is_obsolete(key)
                || chain.find_extendable(key).is_some()
                || chain.find_refusal_time(chain.list_pending_chain(key).1).is_some()
        });
        let voted = self.voted_block.map(|(block, voter_id)| (get_key(block), voter_id));
        let goals = (proposal.into_iter().chain(demand.leader_change_goals.iter().copied()))
            .chain(voted)
            .chain(certified);
        // R3: a node with an old data directory needs the chain of its last vote to report.
        let last_vote = demand.last_vote.filter(|_| !demand.has_view_started);
        goals
            .map(|(goal, holder)| (goal, Some(holder)))
            .chain(last_vote.map(|vote| (get_key(vote), None)))
            .collect()
    }
}

/// What a proposal names is usually in flight, and fetching it adds to any congestion that delays it.
/// What a leader change needs is not in flight.
fn get_fetch_delay(demand: &Demand, is_congested: bool, settings: &Settings) -> Duration {
    // In a large cluster the request goes to the origin, and bypasses a slow relay. So it waits only
    // for this node's own queues, which are as long as its machine is slow.
    let overtaking_time = match settings.vote_routing {
        VoteRouting::All => OVERTAKING_ROUND_COUNT * demand.round_delay,
        VoteRouting::Leader => OVERTAKING_ROUND_COUNT * demand.vote_latency,
    };
    let adapted = (demand.commit_latency / 2)
        .max(overtaking_time)
        .min(settings.get_max_fetch_delay())
        .max(settings.retry_interval * u32::from(is_congested));
    if demand.has_view_started { settings.fetch_delay.max(adapted) } else { Duration::ZERO }
}

fn iter_missing_batches(block: &Block, pool: &Pool) -> impl Iterator<Item = Digest> {
    block.batch_digests.iter().copied().filter(|digest| pool.find_batch(digest).is_none())
}

/// Adds what keeps `goal` from being validated.
fn find_missing_data(
    goal: BlockKey,
    holder: Option<NodeId>,
    chain: &Chain,
    pool: &Pool,
    missing: &mut MissingItems,
) {
    let (path, key) = chain.list_pending_chain(goal);
    if chain.find_extendable(key).is_some() {
        let lowest = path.iter().rev().take(MAX_FETCHING_BLOCKS);
        for pending in
            lowest.filter(|pending| iter_missing_batches(&pending.block, pool).next().is_some())
        {
            missing.entry(Missing::BatchesOf(get_key(pending.id))).or_insert(Some(pending.source));
        }
    } else if !chain.is_obsolete(key) {
        missing.entry(Missing::Block(key)).or_insert(holder);
    }
}

/// The missing batches of the pending block `key` without an open request, each with its origin if known.
fn list_unrequested_batches(
    key: BlockKey,
    chain: &Chain,
    pool: &Pool,
    requests: &BatchRequests,
) -> Vec<(Digest, Option<NodeId>)> {
    let pending = chain.find_pending(key).expect("the block is pending");
    (pending.block.batch_digests.iter().enumerate())
        .filter(|(_, digest)| pool.find_batch(digest).is_none() && !requests.is_requested(digest))
        .map(|(index, digest)| (*digest, pending.origins.get(index).copied()))
        .collect()
}

/// Asks each connected origin for its `batches`. Returns whether there is one.
fn request_from_origins(
    batches: &[(Digest, Option<NodeId>)],
    settings: &Settings,
    requests: &mut BatchRequests,
    environment: &mut Environment,
) -> bool {
    let mut digests_by_origin = BTreeMap::<NodeId, Vec<Digest>>::new();
    for (digest, origin) in batches {
        if let Some(origin) = origin.filter(|origin| environment.peers.contains(*origin)) {
            digests_by_origin.entry(origin).or_default().push(*digest);
        }
    }
    let has_request = !digests_by_origin.is_empty();
    for (origin, digests) in digests_by_origin {
        requests.send_request(origin, digests, settings.fetch_delay / 2, environment);
    }
    has_request
}
