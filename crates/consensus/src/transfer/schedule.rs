//! Decides what a transfer requests from which peer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::NodeId;

use super::server::{MIN_PAGE_BYTES, ServerState, TARGET_QUEUE_DELAY};
use super::{MAX_PAGE_ITEMS, PageRequest, SentRequest, Transfer};
use crate::Timestamp;

/// A page's size follows its peer's rate, so this bounds the time without progress, not a length.
pub(super) const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long an overdue request's response is accepted.
const REQUEST_LIFETIME: Duration = Duration::from_secs(60);
/// How far a transfer requests ahead of the next item. It is six round trips of 60 ms at 250 MB/s.
pub(super) const BUFFER_BYTES: usize = 96 << 20;
/// How many peers serve at once, unless `max_faulty + 1` is more.
const MAX_SERVERS: usize = 8;
/// How much of an unused rate limit is saved up.
const MAX_BURST_DURATION: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug)]
pub struct TransferGoal<'peers> {
    /// The connected peers, in the order of preference.
    pub peers: &'peers [NodeId],
    pub max_faulty: usize,
    /// No request starts at or after this index.
    pub end_index: u64,
    pub bytes_per_second: Option<u64>,
}

/// An open request to a serving peer, which a faster peer may take over.
struct HeldRequest {
    peer: NodeId,
    indexes: Range<u64>,
    item_bytes: usize,
    held_duration: Duration,
    remaining_duration: Duration,
}

/// What each peer's turn needs, as of the last request. Most turns of 34 peers request nothing.
struct Turn<'peers> {
    now: Timestamp,
    peers: &'peers [NodeId],
    held_requests: Vec<HeldRequest>,
    buffer_end: u64,
}

impl<Item: BorshSerialize + BorshDeserialize> Transfer<Item> {
    /// Call it after each page, and about 20 times a second.
    pub fn poll_requests(
        &mut self,
        now: Timestamp,
        goal: TransferGoal,
    ) -> Vec<(NodeId, PageRequest)> {
        self.expire_requests(now, goal.peers);
        self.ban_senders_of_overlong_items(goal.max_faulty);
        let max_page_bytes = self.refill_budget(now, goal.bytes_per_second);
        let (selected, mut requests) = (self.select_peers(now, goal), Vec::new());
        let server_count = selected.iter().filter(|peer| self.is_serving(**peer)).count();
        // A change of the preference must not discard the fragments that a peer has sent.
        let senders = self.partial_items.keys().map(|(_, peer)| *peer).filter(|peer| {
            goal.peers.contains(peer)
                && self.is_serving(*peer)
                && self.servers[peer].suspended_until <= now
        });
        let mut peers = Vec::from_iter(BTreeSet::from_iter(senders.chain(selected.clone())));
        peers.sort_by_key(|peer| self.servers[peer].last_request_number);
        let mut turn = self.prepare_turn(now, &peers);
        let mut turns = VecDeque::from(peers.clone());
        while (goal.bytes_per_second.is_none() || self.budget_bytes >= 0.0)
            && let Some(peer) = turns.pop_front()
        {
            let request_count = self.iter_open_requests().filter(|it| it.peer == peer).count();
            if request_count < self.servers[&peer].get_max_request_count(server_count)
                && let Some(range) = self.find_item_to_continue(peer, &turn).or_else(|| {
                    selected
                        .contains(&peer)
                        .then(|| self.select_range(peer, &turn, goal.end_index))
                        .flatten()
                })
            {
                requests.push((peer, self.record_request(now, peer, range, max_page_bytes)));
                turns.push_back(peer);
                turn = self.prepare_turn(now, &peers);
            }
        }
        requests
    }

    /// Whether the responses in flight will complete the items before `end_index`.
    pub fn has_requested_all(&self, end_index: u64) -> bool {
        self.partial_items.is_empty() && self.find_gap(ServerState::Serving, &[]).start >= end_index
    }

    fn iter_open_requests(&self) -> impl Iterator<Item = &SentRequest> {
        self.requests.iter().filter(|sent| !sent.is_overdue)
    }

    fn expire_requests(&mut self, now: Timestamp, peers: &[NodeId]) {
        self.mark_overdue(now, |sent| {
            now >= sent.sent_at + RESPONSE_TIMEOUT || !peers.contains(&sent.peer)
        });
        // If no peer serves, the fault is this node's link, or only a banned peer has the items.
        if !peers.iter().any(|peer| self.is_serving(*peer)) {
            for server in self.servers.values_mut() {
                server.suspended_until = Timestamp::ZERO;
                server.lift_expired_ban(now);
            }
        }
        self.requests.retain(|sent| now < sent.sent_at + REQUEST_LIFETIME);
    }

    fn mark_overdue(&mut self, now: Timestamp, is_overdue: impl Fn(&SentRequest) -> bool) {
        for index in 0..self.requests.len() {
            let sent = self.requests[index];
            if !sent.is_overdue && is_overdue(&sent) {
                let duration = self.get_held_duration(now, &sent);
                self.servers.entry(sent.peer).or_default().record_overdue_request(duration, now);
                self.requests[index].is_overdue = true;
            }
        }
    }

    /// The time that the peer has spent on the request and on the earlier fragments of its item.
    fn get_held_duration(&self, now: Timestamp, sent: &SentRequest) -> Duration {
        let partial = self.partial_items.get(&(sent.request.first_index, sent.peer));
        let age = now.saturating_sub(sent.sent_at).min(RESPONSE_TIMEOUT);
        age + partial.map_or(Duration::ZERO, |partial| partial.duration)
    }

    /// Returns the longest page that the rate limit allows.
    fn refill_budget(&mut self, now: Timestamp, bytes_per_second: Option<u64>) -> usize {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.polled_at, now));
        let Some(rate) = bytes_per_second else {
            self.budget_bytes = 0.0;
            return usize::MAX;
        };
        let get_bytes = |duration: Duration| duration.as_secs_f64() * rate as f64;
        self.budget_bytes = (self.budget_bytes + get_bytes(elapsed))
            .min(get_bytes(MAX_BURST_DURATION).max(self.budget_bytes));
        (get_bytes(TARGET_QUEUE_DELAY) as usize).max(MIN_PAGE_BYTES)
    }

    /// The most preferred peers. Suspended ones fill up to `max_faulty + 1`, so one is honest. A peer that has
    /// refused takes no other peer's turn, and is asked again only if it precedes the last of those.
    fn select_peers(&mut self, now: Timestamp, goal: TransferGoal) -> Vec<NodeId> {
        let mut peers = goal.peers.to_vec();
        peers.retain(|peer| self.servers.entry(*peer).or_default().may_be_asked(now));
        peers.sort_by_cached_key(|peer| {
            let server = &self.servers[peer];
            (server.suspended_until * u32::from(server.may_have_items())).max(now)
        });
        let mut server_count = 0;
        peers.retain(|peer| {
            let server = &self.servers[peer];
            let is_usable = server.suspended_until <= now || !server.may_have_items();
            let is_selected =
                server_count <= goal.max_faulty || is_usable && server_count < MAX_SERVERS;
            server_count += usize::from(server.may_have_items());
            is_selected
        });
        peers
    }

    /// Items of which `peer` has sent nothing yet.
    fn select_range(&mut self, peer: NodeId, turn: &Turn, end_index: u64) -> Option<Range<u64>> {
        let state = self.servers[&peer].state;
        let find_free_range = |transfer: &Self| {
            let gap = transfer.find_gap(state, turn.peers);
            (gap.start < gap.end.min(end_index).min(turn.buffer_end)).then_some(gap)
        };
        match state {
            ServerState::Serving => (self.take_over_request(turn, peer, RESPONSE_TIMEOUT))
                .or_else(|| find_free_range(self))
                .or_else(|| self.take_over_request(turn, peer, Duration::ZERO))
                .or_else(|| self.find_item_to_measure_with(peer)),
            // It may have the items below those that it has refused.
            ServerState::Refusing { .. } => (self.find_slow_request(turn, peer, Duration::ZERO))
                .or_else(|| find_free_range(self)),
            ServerState::Overdue | ServerState::Banned => find_free_range(self),
        }
    }

    fn is_requested_from(&self, index: u64, peer: NodeId) -> bool {
        self.iter_open_requests().any(|sent| (sent.request.first_index, sent.peer) == (index, peer))
    }

    /// An item of which no serving one of `peers` has sent more than `peer`.
    fn find_item_to_continue(&self, peer: NodeId, turn: &Turn) -> Option<Range<u64>> {
        let has_longer_copy = |index, length| {
            turn.peers.iter().filter(|other| self.is_serving(**other)).any(|other| {
                self.partial_items
                    .get(&(index, *other))
                    .is_some_and(|it| (it.bytes.len(), *other) > (length, peer))
            })
        };
        self.partial_items.iter().find_map(|(&(index, sender), partial)| {
            (sender == peer
                && index < turn.buffer_end
                && !self.is_requested_from(index, peer)
                && !has_longer_copy(index, partial.bytes.len()))
            .then_some(index..index + 1)
        })
    }

    /// The lowest items that are neither received nor in progress. Only a serving peer's requests count for a
    /// peer in `state`, so that the others hold up nothing. Overdue peers also count for each other, because
    /// after an outage all of them are.
    fn find_gap(&self, state: ServerState, peers: &[NodeId]) -> Range<u64> {
        let is_working = |peer: NodeId| {
            self.is_serving(peer) || [state, self.servers[&peer].state] == [ServerState::Overdue; 2]
        };
        let received = self.received.iter().map(|it| (it.get_first_index(), it.end_index));
        let requested = (self.iter_open_requests())
            .filter(|sent| is_working(sent.peer))
            .map(|sent| (sent.request.first_index, sent.request.get_end_index()));
        let partial = (self.partial_items.keys())
            .filter(|(_, peer)| peers.contains(peer) && is_working(*peer))
            .map(|(index, _)| (*index, index + 1));
        let mut ranges: Vec<_> = received.chain(requested).chain(partial).collect();
        ranges.sort_unstable();
        let mut gap = self.indexes.clone();
        for (first_index, end_index) in ranges {
            match first_index > gap.start {
                true => gap.end = gap.end.min(first_index),
                false => gap.start = gap.start.max(end_index),
            }
        }
        gap
    }

    /// The first index at which no request may start or continue, because the items before it fill the buffer.
    /// An item of unknown length counts as an average one.
    fn find_buffer_end(&self) -> u64 {
        let average_bytes = self.average_item_bytes.get_value() as usize;
        let received = self.received.iter().map(|it| (it.get_first_index(), it.bytes));
        let requested = (self.iter_open_requests().map(|sent| sent.request))
            .map(|it| (it.first_index, it.get_max_bytes().max(average_bytes)));
        let partial = self.partial_items.iter().map(|((index, _), it)| (*index, it.item_bytes));
        let mut lengths = BTreeMap::<u64, usize>::new();
        for (index, bytes) in received.chain(requested).chain(partial) {
            lengths.entry(index).and_modify(|known| *known = bytes.max(*known)).or_insert(bytes);
        }
        let mut total_bytes = 0;
        let last = lengths.into_iter().find(|(_, bytes)| {
            total_bytes += bytes;
            total_bytes >= BUFFER_BYTES / self.memory_factor
        });
        last.map_or(u64::MAX, |(index, _)| index.max(self.indexes.start) + 1)
    }

    fn take_over_request(
        &mut self,
        turn: &Turn,
        peer: NodeId,
        min_duration: Duration,
    ) -> Option<Range<u64>> {
        let range = self.find_slow_request(turn, peer, min_duration)?;
        self.mark_overdue(turn.now, |sent| {
            (sent.request.first_index..sent.request.get_end_index()).contains(&range.start)
        });
        Some(range)
    }

    /// The items of the lowest request that was held for `min_duration`, and that `peer` would finish
    /// in half of its remaining time.
    fn find_slow_request(
        &self,
        turn: &Turn,
        peer: NodeId,
        min_duration: Duration,
    ) -> Option<Range<u64>> {
        let server = &self.servers[&peer];
        let is_slow = |held: &HeldRequest| {
            held.peer != peer
                && held.held_duration >= min_duration
                && held.remaining_duration > 2 * server.estimate_duration(held.item_bytes)
        };
        let is_needed = |index: u64| {
            !self.received.iter().any(|it| (it.get_first_index()..it.end_index).contains(&index))
        };
        let requests = turn.held_requests.iter();
        (requests.clone().filter(|held| is_slow(held)).map(|held| held.indexes.clone()))
            .filter(|range| !range.is_empty() && is_needed(range.start))
            .filter(|range| {
                requests.clone().filter(|it| it.indexes.contains(&range.start)).all(is_slow)
            })
            .min_by_key(|range| range.start)
    }

    fn prepare_turn<'peers>(&self, now: Timestamp, peers: &'peers [NodeId]) -> Turn<'peers> {
        let describe_request = |sent: &SentRequest| {
            let (offset, page_bytes) = (sent.request.offset as usize, sent.request.get_max_bytes());
            let partial = self.partial_items.get(&(sent.request.first_index, sent.peer));
            let item_bytes = partial.map_or(page_bytes, |partial| partial.item_bytes);
            let held_duration = self.get_held_duration(now, sent);
            let remaining_share =
                item_bytes.saturating_sub(offset) as f64 / (offset + page_bytes) as f64;
            HeldRequest {
                peer: sent.peer,
                indexes: sent.request.first_index.max(self.indexes.start)
                    ..sent.request.get_end_index(),
                item_bytes,
                held_duration,
                remaining_duration: held_duration
                    .mul_f64(remaining_share)
                    .max(now.saturating_sub(sent.sent_at)),
            }
        };
        let requests = self.iter_open_requests().filter(|sent| self.is_serving(sent.peer));
        let held_requests = requests.map(describe_request).collect();
        Turn { now, peers, held_requests, buffer_end: self.find_buffer_end() }
    }

    /// While one long item holds up the transfer, each idle peer sends some of it to show its rate.
    fn find_item_to_measure_with(&self, peer: NodeId) -> Option<Range<u64>> {
        let index = self.indexes.start;
        let is_long = (self.partial_items.iter())
            .any(|(key, partial)| key.0 == index && partial.duration >= RESPONSE_TIMEOUT / 2);
        let is_candidate = self.is_serving(peer) && !self.servers[&peer].is_measured;
        (is_long && is_candidate && !self.is_requested_from(index, peer))
            .then_some(index..index + 1)
    }

    fn record_request(
        &mut self,
        now: Timestamp,
        peer: NodeId,
        range: Range<u64>,
        max_page_bytes: usize,
    ) -> PageRequest {
        self.request_count += 1;
        let server = self.servers.entry(peer).or_default();
        server.last_request_number = self.request_count;
        let max_bytes = server.get_page_bytes().min(max_page_bytes);
        let offset = self.partial_items.get(&(range.start, peer)).map_or(0, |it| it.bytes.len());
        // The items aim below `max_bytes`, because a page that ends early leaves a short gap.
        let fitting_count =
            (max_bytes as u64 * 3 / 4).checked_div(self.average_item_bytes.get_value());
        let item_count = (fitting_count.filter(|_| offset == 0).unwrap_or(1))
            .clamp(1, (range.end - range.start).min(MAX_PAGE_ITEMS as u64));
        let request = PageRequest {
            first_index: range.start,
            item_count: item_count as u32,
            offset: offset as u32,
            max_bytes: max_bytes as u32,
        };
        self.budget_bytes -= max_bytes as f64;
        self.requests.push(SentRequest { peer, request, sent_at: now, is_overdue: false });
        request
    }
}
