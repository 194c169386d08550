//! Fetches a sequence of items from untrusted peers. Catch-up, snapshots, history and repairs all use
//! it. See "Transfers" in `docs/internals/liveness.md`, and `journal/catch-up.md`.

mod blocks;
mod page;
mod schedule;
mod server;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_flow::MovingAverage;
use nuvale_types::encoding::decode;
use nuvale_types::{NodeId, VerifyError};

pub(crate) use self::blocks::{BlockFetcher, FetchedCommit};
pub use self::blocks::{BlockPage, PageBatch, PageBlock};
pub(crate) use self::page::measure_item;
pub use self::page::{MAX_PAGE_BYTES, MAX_PAGE_ITEMS, Page, PageContent, PageRequest};
pub use self::schedule::TransferGoal;
use self::server::{MIN_RESPONSE_TIME, Server, ServerState};
use crate::Timestamp;

#[derive(Clone, Copy, Debug)]
struct SentRequest {
    peer: NodeId,
    request: PageRequest,
    sent_at: Timestamp,
    /// Its items may be requested again. Its response is still accepted.
    is_overdue: bool,
}

/// Consecutive items that the caller has not taken yet.
#[derive(Clone, Debug)]
struct ReceivedItems<Item> {
    peer: NodeId,
    end_index: u64,
    items: VecDeque<Item>,
    bytes: usize,
}

impl<Item> ReceivedItems<Item> {
    fn get_first_index(&self) -> u64 {
        self.end_index - self.items.len() as u64
    }
}

/// The start of an encoded item. All of it is from one peer, which an invalid item therefore exposes.
#[derive(Clone, Debug, Default)]
struct PartialItem {
    bytes: Vec<u8>,
    item_bytes: usize,
    /// The sum of the response times.
    duration: Duration,
}

#[derive(Clone, Debug)]
pub struct Transfer<Item> {
    max_item_bytes: usize,
    /// The items that the caller has not taken yet.
    indexes: Range<u64>,
    servers: BTreeMap<NodeId, Server>,
    requests: Vec<SentRequest>,
    request_count: u64,
    received: Vec<ReceivedItems<Item>>,
    partial_items: BTreeMap<(u64, NodeId), PartialItem>,
    average_item_bytes: MovingAverage<8>,
    /// How many times its length an item may occupy in memory, rounded down.
    memory_factor: usize,
    /// Under a rate limit, no request is sent while this is negative.
    budget_bytes: f64,
    polled_at: Timestamp,
}

impl<Item: BorshSerialize + BorshDeserialize> Transfer<Item> {
    pub fn new(indexes: Range<u64>, max_item_bytes: usize) -> Self {
        Self {
            max_item_bytes,
            indexes,
            servers: BTreeMap::new(),
            requests: Vec::new(),
            request_count: 0,
            received: Vec::new(),
            partial_items: BTreeMap::new(),
            average_item_bytes: MovingAverage::default(),
            memory_factor: 1,
            budget_bytes: 0.0,
            polled_at: Timestamp::ZERO,
        }
    }

    /// Starts on another sequence, and keeps the peers' rates, suspensions and bans.
    pub fn restart(&mut self, indexes: Range<u64>) {
        self.indexes = indexes;
        (self.requests, self.received, self.partial_items) = Default::default();
        let has_server = self.servers.values().any(|it| it.state == ServerState::Serving);
        for server in self.servers.values_mut() {
            if !has_server {
                server.lift_expired_ban(self.polled_at);
            }
            if server.state != ServerState::Banned {
                server.state = ServerState::Serving;
            }
        }
    }

    pub(crate) fn set_max_item_bytes(&mut self, max_item_bytes: usize) {
        self.max_item_bytes = max_item_bytes;
    }

    pub fn get_next_index(&self) -> u64 {
        self.indexes.start
    }

    /// How many of `peers` have neither refused their last request nor sent invalid data.
    pub(crate) fn count_possible_servers(&self, peers: &[NodeId]) -> usize {
        peers.iter().filter(|it| self.servers.get(it).is_none_or(Server::may_have_items)).count()
    }

    /// Whether `peer` has responded to its last request with data, or has not been asked.
    pub fn is_serving(&self, peer: NodeId) -> bool {
        self.servers.get(&peer).is_none_or(|server| server.state == ServerState::Serving)
    }

    /// Allows `bytes` beyond the rate limit.
    pub fn add_budget(&mut self, bytes: f64) {
        self.budget_bytes = self.budget_bytes.max(self.budget_bytes.min(0.0) + bytes);
    }

    /// Returns whether `page` responds to a request to `sender`. A malformed one bans `sender`.
    pub fn handle_page(&mut self, now: Timestamp, sender: NodeId, page: Page<Item>) -> bool {
        let is_match = |sent: &SentRequest| (sent.peer, sent.request) == (sender, page.request);
        let Some(index) = self.requests.iter().rposition(is_match) else { return false };
        let duration = now.saturating_sub(self.requests.remove(index).sent_at);
        let max_bytes = page.request.get_max_bytes();
        match self.store_page(sender, page, duration) {
            Ok(bytes) => {
                self.budget_bytes += (max_bytes - bytes) as f64;
                let server = self.servers.entry(sender).or_default();
                match bytes {
                    0 => server.state = ServerState::Refusing { retry_at: now + MIN_RESPONSE_TIME },
                    _ => server.record_response(bytes, duration),
                }
            }
            Err(error) => self.ban_peer(sender, &error),
        }
        true
    }

    /// Returns the length of the page's data.
    fn store_page(
        &mut self,
        peer: NodeId,
        Page { request, content }: Page<Item>,
        duration: Duration,
    ) -> Result<usize, VerifyError> {
        let key = (request.first_index, peer);
        match content {
            PageContent::Unavailable => Ok(0),
            PageContent::Items(items) => {
                let bytes = items.iter().map(measure_item).sum();
                VerifyError::check_limit("the item count", items.len(), request.get_item_count())?;
                VerifyError::check_limit("the page's length", bytes, request.get_max_bytes())?;
                self.insert_items(request.first_index, peer, items);
                Ok(bytes)
            }
            PageContent::Fragment { item_bytes, bytes } => {
                let (item_bytes, offset) = (item_bytes as usize, request.offset as usize);
                VerifyError::check_limit("the item's length", item_bytes, self.max_item_bytes)?;
                let known = self.partial_items.get(&key);
                if bytes.len() != item_bytes.saturating_sub(offset).min(request.get_max_bytes())
                    || known.is_some_and(|partial| partial.item_bytes != item_bytes)
                {
                    return Err(VerifyError::Malformed("the fragment has a wrong length".into()));
                }
                if known.map_or(0, |partial| partial.bytes.len()) == offset {
                    let partial = self.partial_items.entry(key).or_default();
                    partial.bytes.extend_from_slice(&bytes);
                    partial.item_bytes = item_bytes;
                    partial.duration += duration;
                    if partial.bytes.len() == item_bytes {
                        let item = decode(&partial.bytes)?;
                        self.insert_items(request.first_index, peer, vec![item]);
                    }
                    self.remove_redundant_copies(key);
                }
                Ok(bytes.len())
            }
        }
    }

    /// Drops the other peers' copies of the item `kept.0` if together they exceed the buffer.
    fn remove_redundant_copies(&mut self, kept: (u64, NodeId)) {
        let copies = self.partial_items.iter().filter(|(key, _)| key.0 == kept.0);
        let longest = copies.clone().max_by_key(|(_, copy)| copy.bytes.len()).map(|(key, _)| *key);
        let others = copies.filter(|(key, _)| Some(**key) != longest);
        if others.map(|(_, copy)| copy.bytes.len()).sum::<usize>() > schedule::BUFFER_BYTES {
            self.partial_items.retain(|key, _| key.0 != kept.0 || *key == kept);
        }
        self.remove_obsolete_data();
    }

    /// Honest encodings of an item differ only in their signatures. Without this rule, a peer could
    /// occupy the link for `max_item_bytes` before its item turns out to be invalid.
    fn ban_senders_of_overlong_items(&mut self, max_faulty: usize) {
        let is_overlong = |&(&(index, _), partial): &(&(u64, NodeId), &PartialItem)| {
            let copies = self.partial_items.iter().filter(|(key, _)| key.0 == index);
            copies.filter(|(_, copy)| 2 * copy.item_bytes < partial.item_bytes).count() > max_faulty
        };
        if let Some((&(_, peer), _)) = self.partial_items.iter().find(is_overlong) {
            self.ban_peer(peer, &VerifyError::Malformed("the item is too long".into()));
        }
    }

    fn insert_items(&mut self, first_index: u64, peer: NodeId, items: Vec<Item>) {
        let (end_index, bytes) =
            (first_index + items.len() as u64, items.iter().map(measure_item).sum());
        self.received.push(ReceivedItems { peer, end_index, items: items.into(), bytes });
        self.remove_obsolete_data();
    }

    fn remove_obsolete_data(&mut self) {
        let next_index = self.indexes.start;
        self.received.retain(|it| it.end_index > next_index && !it.items.is_empty());
        self.partial_items.retain(|(index, _), _| {
            let mut ranges = self.received.iter().map(|it| it.get_first_index()..it.end_index);
            *index >= next_index && !ranges.any(|range| range.contains(index))
        });
    }

    /// Returns the next item with its sender. The caller verifies it.
    pub fn take_item(&mut self) -> Option<(NodeId, Item)> {
        let index = self.indexes.start;
        let received = self.received.iter_mut().find(|it| it.get_first_index() <= index)?;
        received.items.drain(..(index - received.get_first_index()) as usize);
        let (peer, item) = (received.peer, received.items.pop_front()?);
        self.average_item_bytes.record_value(measure_item(&item) as u64);
        self.skip_to(index + 1);
        Some((peer, item))
    }

    /// The caller has obtained the items before `index` in another way.
    pub fn skip_to(&mut self, index: u64) {
        self.indexes.start = self.indexes.start.max(index);
        self.remove_obsolete_data();
    }

    /// Undoes the calls of [`Transfer::take_item`] from `index` on, whose first results are `taken`.
    /// Any other item, and any from a banned peer, is fetched again.
    pub fn rewind(&mut self, index: u64, taken: impl IntoIterator<Item = (NodeId, Item)>) {
        self.indexes.start = index;
        for (index, (peer, item)) in (index..).zip(taken) {
            if self.servers[&peer].state != ServerState::Banned {
                self.insert_items(index, peer, vec![item]);
            }
        }
    }

    /// Drops what `peer` has sent, and asks it again only if no other peer serves.
    pub fn ban_peer(&mut self, peer: NodeId, error: &VerifyError) {
        tracing::warn!(%peer, %error, "a peer has sent an invalid page");
        let server = self.servers.entry(peer).or_default();
        (server.state, server.banned_at) = (ServerState::Banned, self.polled_at);
        self.requests.retain(|sent| sent.peer != peer);
        self.received.retain(|received| received.peer != peer);
        self.partial_items.retain(|(_, sender), _| *sender != peer);
    }
}
