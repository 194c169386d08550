//! Decides what a transfer requests from which peer.

use std::collections::VecDeque;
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
    /// The connected peers.
    pub peers: &'peers [NodeId],
    pub max_faulty: usize,
    /// No request starts at or after this index.
    pub end_index: u64,
    pub bytes_per_second: Option<u64>,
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
        let (peers, mut requests) = (self.select_peers(now, goal), Vec::new());
        let server_count = peers.iter().filter(|peer| self.is_serving(**peer)).count();
        let mut turns = VecDeque::from(peers.clone());
        while (goal.bytes_per_second.is_none() || self.budget_bytes >= 0.0)
            && let Some(peer) = turns.pop_front()
        {
            let request_count = self.iter_open_requests().filter(|it| it.peer == peer).count();
            if request_count < self.servers[&peer].get_max_request_count(server_count)
                && let Some(range) = self.select_range(now, peer, &peers, goal.end_index)
            {
                requests.push((peer, self.record_request(now, peer, range, max_page_bytes)));
                turns.push_back(peer);
            }
        }
        requests
    }

    /// Whether the responses in flight will complete the items before `end_index`.
    pub fn has_requested_all(&self, end_index: u64) -> bool {
        self.partial_items.is_empty()
            && self.find_gap(ServerState::Serving, &[]).0.start >= end_index
    }

    fn iter_open_requests(&self) -> impl Iterator<Item = &SentRequest> {
        self.requests.iter().filter(|sent| !sent.is_overdue)
    }

    fn expire_requests(&mut self, now: Timestamp, peers: &[NodeId]) {
        self.mark_overdue(now, |sent| {
            now >= sent.sent_at + RESPONSE_TIMEOUT || !peers.contains(&sent.peer)
        });
        // If no peer serves, the fault is this node's link.
        if !peers.iter().any(|peer| self.is_serving(*peer)) {
            self.servers.values_mut().for_each(|server| server.suspended_until = Timestamp::ZERO);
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

    /// The peers to ask, least recently asked first. Suspended ones fill up to `max_faulty + 1`, so
    /// one is honest. A peer that has refused takes no other peer's turn.
    fn select_peers(&mut self, now: Timestamp, goal: TransferGoal) -> Vec<NodeId> {
        let (mut peers, mut refusing_peers) = (Vec::new(), Vec::new());
        for &peer in goal.peers {
            match self.servers.entry(peer).or_default().state {
                ServerState::Serving | ServerState::Overdue => peers.push(peer),
                ServerState::Refusing { retry_at } if now >= retry_at => refusing_peers.push(peer),
                ServerState::Refusing { .. } | ServerState::Banned => {}
            }
        }
        peers.sort_by_key(|peer| self.servers[peer].suspended_until);
        let usable_count = peers.partition_point(|peer| self.servers[peer].suspended_until <= now);
        peers.truncate(usable_count.min(MAX_SERVERS).max(goal.max_faulty + 1));
        peers.extend(refusing_peers);
        peers.sort_by_key(|peer| self.servers[peer].last_request_number);
        peers
    }

    fn select_range(
        &mut self,
        now: Timestamp,
        peer: NodeId,
        peers: &[NodeId],
        end_index: u64,
    ) -> Option<Range<u64>> {
        let state = self.servers[&peer].state;
        let find_free_range = |transfer: &Self| {
            let (gap, is_within_buffer) = transfer.find_gap(state, peers);
            (is_within_buffer && gap.start < end_index.min(gap.end)).then_some(gap)
        };
        let continued = self.find_item_to_continue(peer, peers);
        match state {
            ServerState::Serving => continued
                .or_else(|| self.take_over_request(now, peer, RESPONSE_TIMEOUT))
                .or_else(|| find_free_range(self))
                .or_else(|| self.take_over_request(now, peer, Duration::ZERO))
                .or_else(|| self.find_item_to_measure_with(peer)),
            // It may have the items below those that it has refused.
            ServerState::Refusing { .. } => continued
                .or_else(|| self.find_slow_request(now, peer, Duration::ZERO))
                .or_else(|| find_free_range(self)),
            ServerState::Overdue | ServerState::Banned => {
                continued.or_else(|| find_free_range(self))
            }
        }
    }

    fn is_requested_from(&self, index: u64, peer: NodeId) -> bool {
        self.iter_open_requests().any(|sent| (sent.request.first_index, sent.peer) == (index, peer))
    }

    /// An item of which no serving one of `peers` has sent more than `peer`.
    fn find_item_to_continue(&self, peer: NodeId, peers: &[NodeId]) -> Option<Range<u64>> {
        let has_longer_copy = |index, length| {
            peers.iter().filter(|other| self.is_serving(**other)).any(|other| {
                self.partial_items
                    .get(&(index, *other))
                    .is_some_and(|it| (it.bytes.len(), *other) > (length, peer))
            })
        };
        self.partial_items.iter().find_map(|(&(index, sender), partial)| {
            (sender == peer
                && !self.is_requested_from(index, peer)
                && !has_longer_copy(index, partial.bytes.len()))
            .then_some(index..index + 1)
        })
    }

    /// The lowest items that are neither received nor in progress, and whether they fit in the buffer.
    /// Only a serving peer's requests count for a peer in `state`, so that the others hold up nothing.
    /// Overdue peers also count for each other, because after an outage all of them are.
    fn find_gap(&self, state: ServerState, peers: &[NodeId]) -> (Range<u64>, bool) {
        let is_working = |peer: NodeId| {
            self.is_serving(peer) || [state, self.servers[&peer].state] == [ServerState::Overdue; 2]
        };
        let received =
            self.received.iter().map(|it| (it.get_first_index(), it.end_index, it.bytes));
        let requested = (self.iter_open_requests())
            .filter(|sent| is_working(sent.peer))
            .map(|sent| &sent.request)
            .map(|it| (it.first_index, it.get_end_index(), it.get_max_bytes()));
        let partial = (self.partial_items.iter())
            .filter(|((_, peer), _)| peers.contains(peer) && is_working(*peer))
            .map(|((index, _), partial)| (*index, index + 1, partial.item_bytes));
        let mut ranges: Vec<_> = received.chain(requested).chain(partial).collect();
        ranges.sort_unstable();
        let (mut gap, mut preceding_bytes, mut total_bytes) = (self.indexes.clone(), 0, 0);
        for (first_index, end_index, bytes) in ranges {
            total_bytes += bytes;
            if first_index > gap.start {
                gap.end = gap.end.min(first_index);
            } else {
                (gap.start, preceding_bytes) = (gap.start.max(end_index), total_bytes);
            }
        }
        // Later items count half, so that those which a wrong size estimate placed far ahead block nothing.
        let is_within_buffer = gap.start == self.indexes.start
            || preceding_bytes.midpoint(total_bytes) < BUFFER_BYTES / self.memory_factor;
        (gap, is_within_buffer)
    }

    fn take_over_request(
        &mut self,
        now: Timestamp,
        peer: NodeId,
        min_duration: Duration,
    ) -> Option<Range<u64>> {
        let range = self.find_slow_request(now, peer, min_duration)?;
        self.mark_overdue(now, |sent| {
            (sent.request.first_index..sent.request.get_end_index()).contains(&range.start)
        });
        Some(range)
    }

    /// The items of the lowest request that was held for `min_duration`, and that `peer` would finish
    /// in half of its remaining time.
    fn find_slow_request(
        &self,
        now: Timestamp,
        peer: NodeId,
        min_duration: Duration,
    ) -> Option<Range<u64>> {
        let server = &self.servers[&peer];
        let is_slow = |sent: &SentRequest| {
            let (offset, page_bytes) = (sent.request.offset as usize, sent.request.get_max_bytes());
            let partial = self.partial_items.get(&(sent.request.first_index, sent.peer));
            let item_bytes = partial.map_or(page_bytes, |partial| partial.item_bytes);
            let held_duration = self.get_held_duration(now, sent);
            let remaining_share =
                item_bytes.saturating_sub(offset) as f64 / (offset + page_bytes) as f64;
            let remaining_duration =
                held_duration.mul_f64(remaining_share).max(now.saturating_sub(sent.sent_at));
            sent.peer != peer
                && held_duration >= min_duration
                && remaining_duration > 2 * server.estimate_duration(item_bytes)
        };
        let iter_requests = || self.iter_open_requests().filter(|sent| self.is_serving(sent.peer));
        let is_needed = |index: u64| {
            !self.received.iter().any(|it| (it.get_first_index()..it.end_index).contains(&index))
        };
        let get_range = |sent: &SentRequest| {
            sent.request.first_index.max(self.indexes.start)..sent.request.get_end_index()
        };
        (iter_requests().filter(|sent| is_slow(sent)).map(get_range))
            .filter(|range| !range.is_empty() && is_needed(range.start))
            .filter(|range| {
                iter_requests().filter(|it| get_range(it).contains(&range.start)).all(is_slow)
            })
            .min_by_key(|range| range.start)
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
