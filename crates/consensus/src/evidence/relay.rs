//! Sends peers the statements that a stalled store cannot write, so that a restart on a full or hung
//! disk loses none of them. A recipient queues them like the statements of any other message.
//!
//! A peer has at most one unanswered page, so the relay never fills the queue of a peer whose store is stalled too.

use std::collections::BTreeMap;
use std::sync::Arc;

use nuvale_types::encoding::encode;
use nuvale_types::{Digest, Epoch, EpochChain, Height, NodeId, View};

use super::inbox::Inbox;
use super::received::ReceivedStatement;
use super::record::{StatementKind, StatementRecord, get_kind, get_slot, is_valid};
use super::sharing::{MAX_PAGE_WEIGHT, Progress, ShareCursor, SharedRecord, StatementPage};

/// Marks a relayed page and its answer. It is in no shared list, so release 0.8.0 stores the records and keeps its cursor.
pub(super) const RELAY_CURSOR: ShareCursor =
    ShareCursor { record_count: u64::MAX, digest: Digest::ZERO };
/// Bounds `Backlog::checked_records` and `Backlog::records` to about 20 MB each.
const MAX_CHECKED_WEIGHT: usize = 1 << 17;

/// Numbers the relayed records of one process.
type RecordIndex = u64;

#[derive(Clone, Debug, Default)]
pub(super) struct Relay {
    /// Of the request in flight.
    requested_statements: Arc<Vec<ReceivedStatement>>,
    requested_pages: BTreeMap<NodeId, StatementPage>,
    backlog: Backlog,
    last_index: RecordIndex,
    /// The connected ones.
    peers: BTreeMap<NodeId, PeerProgress>,
}

/// Lasts until the store's next response.
#[derive(Clone, Debug, Default)]
struct Backlog {
    /// The index of each encoded record, or `None` if it is invalid.
    checked_records: BTreeMap<Vec<u8>, Option<RecordIndex>>,
    checked_weight: usize,
    records: BTreeMap<RecordIndex, SharedRecord>,
    /// The highest committed statement of each signer, kind and view, which stands in for the lower ones.
    highest_committed: BTreeMap<(Epoch, NodeId, StatementKind, View), (Height, RecordIndex)>,
}

#[derive(Clone, Copy, Debug, Default)]
struct PeerProgress {
    next_index: RecordIndex,
    is_page_unanswered: bool,
}

/// The records of one source, oldest first, each with whether it is known to be committed.
type Records<'a> = Box<dyn DoubleEndedIterator<Item = (&'a StatementRecord, bool)> + 'a>;

fn iter_received<'a>(
    statements: impl DoubleEndedIterator<Item = &'a ReceivedStatement> + 'a,
) -> Records<'a> {
    Box::new(statements.map(|received| (&received.record, received.is_committed)))
}

impl Relay {
    pub fn start_request(
        &mut self,
        statements: Arc<Vec<ReceivedStatement>>,
        pages: BTreeMap<NodeId, StatementPage>,
    ) {
        (self.requested_statements, self.requested_pages) = (statements, pages);
    }

    pub fn finish_request(&mut self) {
        (self.requested_statements, self.requested_pages, self.backlog) = Default::default();
    }

    /// A new connection gets all records, because the peer may have restarted.
    pub fn handle_connection(&mut self, peer: NodeId, is_connected: bool) {
        match is_connected {
            true => self.peers.insert(peer, PeerProgress::default()),
            false => self.peers.remove(&peer),
        };
    }

    pub fn list_peers(&self) -> Vec<NodeId> {
        self.peers.keys().copied().collect()
    }

    /// The answer to any page counts, because each shows that one has left the peer's queue.
    pub fn handle_answer(&mut self, peer: NodeId) {
        self.peers.entry(peer).and_modify(|progress| progress.is_page_unanswered = false);
    }

    /// The next records that `peer` lacks, unless it has yet to answer a page.
    pub fn take_page(&mut self, peer: NodeId, sender_progress: Progress) -> Option<StatementPage> {
        let progress = self.peers.get_mut(&peer).filter(|it| !it.is_page_unanswered)?;
        let (mut records, mut weight) = (Vec::new(), 0);
        for (index, shared) in self.backlog.records.range(progress.next_index..) {
            weight += shared.record.get_weight();
            if weight > MAX_PAGE_WEIGHT {
                break;
            }
            records.push(shared.clone());
            *progress = PeerProgress { next_index: index + 1, is_page_unanswered: true };
        }
        let page = StatementPage { start: RELAY_CURSOR, records, sender_progress };
        progress.is_page_unanswered.then_some(page)
    }

    /// Adds the next valid records that are only in memory to the backlog. Each source has an equal share of
    /// `MAX_PAGE_WEIGHT`, which bounds the signature checks of one call.
    pub fn collect_records<'a>(
        &mut self,
        inbox: &Inbox,
        received_pages: impl Iterator<Item = &'a StatementPage>,
        epochs: &EpochChain,
    ) {
        if self.backlog.checked_weight > MAX_CHECKED_WEIGHT {
            self.backlog = Backlog::default();
        }
        let Backlog { checked_records, checked_weight, records, highest_committed } =
            &mut self.backlog;
        let mut sources = Vec::from_iter(inbox.iter_queues().map(iter_received));
        sources.push(iter_received(self.requested_statements.iter()));
        let received_pages = Vec::from_iter(received_pages);
        for page in received_pages.into_iter().chain(self.requested_pages.values()) {
            sources.push(Box::new(page.records.iter().map(|shared| (&shared.record, false))));
        }
        let source_weight = MAX_PAGE_WEIGHT.div_ceil(sources.len());
        for source in sources {
            let max_checked_weight = *checked_weight + source_weight;
            // The newest come first, because a committed statement stands in for the lower ones.
            for (record, is_committed) in source.rev() {
                let StatementRecord { epoch, signed, .. } = record;
                let is_committed = is_committed || inbox.is_recently_committed(record);
                let (view, height) = get_slot(&signed.statement);
                let key = (*epoch, signed.node_id, get_kind(&signed.statement), view);
                if is_committed && highest_committed.get(&key).is_some_and(|it| it.0 >= height)
                    || epochs.get_committee(*epoch).is_err()
                    // No page has space for it, and no honest node sends it.
                    || record.get_weight() > MAX_PAGE_WEIGHT
                {
                    continue;
                }
                if *checked_weight >= max_checked_weight {
                    break;
                }
                let index = *checked_records.entry(encode(record)).or_insert_with(|| {
                    *checked_weight += record.get_weight();
                    is_valid(epochs, *epoch, signed).then(|| {
                        let (cursor, record) = (RELAY_CURSOR, record.clone());
                        self.last_index += 1;
                        records
                            .insert(self.last_index, SharedRecord { cursor, record, is_committed });
                        self.last_index
                    })
                });
                if let Some(index) = index.filter(|_| is_committed)
                    && let Some((_, lower_index)) = highest_committed.insert(key, (height, index))
                {
                    records.remove(&lower_index);
                }
            }
        }
    }
}
