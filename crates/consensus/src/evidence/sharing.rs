//! Tracks how much of the store's shared list each connected peer has acknowledged.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::encoding::encode;
use nuvale_types::{Digest, Epoch, Height, NodeId, View};

use super::record::StatementRecord;
use crate::Timestamp;

const PAGE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The highest total weight of a page's records, about 150 KB.
pub(super) const MAX_PAGE_WEIGHT: usize = 1024;

/// A prefix of one node's shared list, which only that node interprets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ShareCursor {
    /// The replaced records count too.
    pub record_count: u64,
    /// Of the permanent records. It tells apart the lists that a node had before and after it lost its disk.
    pub digest: Digest,
}

impl ShareCursor {
    pub const START: Self = Self { record_count: 0, digest: Digest::ZERO };

    pub(super) fn advance_past(self, record: &StatementRecord, is_permanent: bool) -> Self {
        let hash_record = || Digest::hash_parts(&[&encode(&self), &encode(record)]);
        let digest = if is_permanent { hash_record() } else { self.digest };
        Self { record_count: self.record_count + 1, digest }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SharedRecord {
    /// The prefix that ends with this record. A priority record repeats that of its predecessor in the page.
    pub cursor: ShareCursor,
    pub record: StatementRecord,
    /// The sender's claim. It only delays the record, until the recipient has reached that height.
    pub is_committed: bool,
}

/// How far a node has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Progress {
    pub epoch: Epoch,
    pub view: View,
    pub committed_height: Height,
}

impl Progress {
    pub fn is_behind(self, other: Self) -> bool {
        (self.epoch, self.view) < (other.epoch, other.view)
            || (self.epoch, self.committed_height) < (other.epoch, other.committed_height)
    }
}

/// The records that follow `start` in the sender's shared list. An empty page asks for the
/// recipient's cursor.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StatementPage {
    pub start: ShareCursor,
    pub records: Vec<SharedRecord>,
    pub(super) sender_progress: Progress,
}

impl StatementPage {
    /// Whether it has all uncommitted records of `earlier`, as when an honest peer repeats an unanswered page.
    pub(super) fn supersedes_page(&self, earlier: &Self) -> bool {
        let mut records = self.iter_uncommitted();
        earlier.records.is_empty()
            || self.start == earlier.start
                && earlier.iter_uncommitted().all(|record| records.next() == Some(record))
    }

    /// Whether the page may wait for the next round, because it has committed statements alone.
    pub(super) fn may_wait(&self) -> bool {
        !self.records.is_empty() && self.iter_uncommitted().next().is_none()
    }

    fn iter_uncommitted(&self) -> impl Iterator<Item = &StatementRecord> {
        self.records.iter().filter(|shared| !shared.is_committed).map(|shared| &shared.record)
    }
}

#[derive(Clone, Copy, Debug)]
struct PeerProgress {
    /// `None` until the peer has answered on this connection. It may have lost its disk.
    cursor: Option<ShareCursor>,
    sent_at: Timestamp,
    is_page_unanswered: bool,
    /// The peer has the priority records up to this record count, also those beyond `cursor`...
    priority_count: u64,
    /// ...and up to this one once it acknowledges the unanswered page.
    sent_priority_count: u64,
}

#[derive(Clone, Debug)]
pub(super) struct Sharing {
    /// The end of this node's shared list.
    pub end: ShareCursor,
    peers: BTreeMap<NodeId, PeerProgress>,
}

impl Sharing {
    pub fn new() -> Self {
        Self { end: ShareCursor::START, peers: BTreeMap::new() }
    }

    pub fn add_peer(&mut self, peer: NodeId) {
        let cursor = Some(self.end).filter(|end| *end == ShareCursor::START);
        let progress = PeerProgress {
            cursor,
            sent_at: Timestamp::ZERO,
            is_page_unanswered: false,
            priority_count: 0,
            sent_priority_count: 0,
        };
        self.peers.insert(peer, progress);
    }

    pub fn remove_peer(&mut self, peer: NodeId) {
        self.peers.remove(&peer);
    }

    /// A peer that made no progress gets the page again only after `PAGE_RETRY_INTERVAL`.
    pub fn handle_cursor(&mut self, peer: NodeId, cursor: ShareCursor) {
        if let Some(progress) = self.peers.get_mut(&peer)
            && progress.cursor.replace(cursor) != Some(cursor)
        {
            progress.is_page_unanswered = false;
            progress.priority_count = progress.sent_priority_count;
        }
    }

    pub fn record_sent_page(&mut self, peer: NodeId, now: Timestamp, priority_count: u64) {
        if let Some(progress) = self.peers.get_mut(&peer) {
            // A repeated page may have grown, and the answer may be that to its first version.
            if !progress.is_page_unanswered {
                progress.sent_priority_count = priority_count;
            }
            (progress.sent_at, progress.is_page_unanswered) = (now, true);
        }
    }

    pub fn list_priority_counts(&self) -> BTreeMap<NodeId, u64> {
        self.peers.iter().map(|(peer, progress)| (*peer, progress.priority_count)).collect()
    }

    /// The peers that may be sent a page, those that have waited longest first. Among equals, each node
    /// starts after its own ID, so that the nodes of a round choose different peers.
    pub fn list_ready_peers(
        &self,
        now: Timestamp,
        own_id: NodeId,
    ) -> Vec<(NodeId, Option<ShareCursor>)> {
        let is_ready = |progress: &PeerProgress| {
            !progress.is_page_unanswered || now >= progress.sent_at + PAGE_RETRY_INTERVAL
        };
        let mut peers: Vec<_> = self.peers.iter().filter(|peer| is_ready(peer.1)).collect();
        peers.sort_by_key(|(peer, progress)| (progress.sent_at, peer.0.wrapping_sub(own_id.0)));
        peers.into_iter().map(|(peer, progress)| (*peer, progress.cursor)).collect()
    }
}

/// Whether a peer with `cursor` may lack a permanent record of the list up to `end`.
pub(super) fn is_page_urgent(cursor: Option<ShareCursor>, end: ShareCursor) -> bool {
    cursor.is_none_or(|cursor| cursor.digest != end.digest)
}
