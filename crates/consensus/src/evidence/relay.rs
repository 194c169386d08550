//! Sends peers the statements that a stalled store cannot write, so that a restart on a full or hung
//! disk loses none of them. A recipient queues them like the statements of any other message.

use std::collections::BTreeMap;
use std::sync::Arc;

use nuvale_types::encoding::encode;
use nuvale_types::{Digest, EpochChain, NodeId};

use super::inbox::Inbox;
use super::received::ReceivedStatement;
use super::record::{StatementRecord, get_kind, get_slot, is_valid};
use super::sharing::{MAX_PAGE_WEIGHT, Progress, ShareCursor, SharedRecord, StatementPage};

/// Marks a relayed page. It is in no shared list, so release 0.8.0 stores the records and keeps its cursor.
pub(super) const RELAY_CURSOR: ShareCursor =
    ShareCursor { record_count: u64::MAX, digest: Digest::ZERO };
/// Bounds `Relay::checked_records` to about 20 MB.
const MAX_CHECKED_WEIGHT: usize = 1 << 17;

/// Lasts from one request to the store until its response.
#[derive(Clone, Debug, Default)]
pub(super) struct Relay {
    requested_statements: Arc<Vec<ReceivedStatement>>,
    requested_pages: BTreeMap<NodeId, StatementPage>,
    /// Whether each encoded record is valid, and so was sent.
    checked_records: BTreeMap<Vec<u8>, bool>,
    checked_weight: usize,
    has_new_peer: bool,
}

/// The records of one source, oldest first, each with whether it is known to be committed.
type Records<'a> = Box<dyn DoubleEndedIterator<Item = (&'a StatementRecord, bool)> + 'a>;

fn iter_received<'a>(
    statements: impl DoubleEndedIterator<Item = &'a ReceivedStatement> + 'a,
) -> Records<'a> {
    Box::new(statements.map(|received| (&received.record, received.is_committed)))
}

impl Relay {
    pub fn new(
        requested_statements: Arc<Vec<ReceivedStatement>>,
        requested_pages: BTreeMap<NodeId, StatementPage>,
    ) -> Self {
        Self { requested_statements, requested_pages, ..Self::default() }
    }

    /// All records are sent again once each has been sent, so reconnections hold up none.
    pub fn record_new_peer(&mut self) {
        self.has_new_peer = true;
    }

    /// The next valid records that are only in memory. Each source has an equal share of
    /// `MAX_PAGE_WEIGHT`, which bounds the signature checks of one call.
    pub fn build_pages<'a>(
        &mut self,
        inbox: &Inbox,
        received_pages: impl Iterator<Item = &'a StatementPage>,
        epochs: &EpochChain,
        sender_progress: Progress,
    ) -> Vec<StatementPage> {
        let mut sources = Vec::from_iter(inbox.iter_queues().map(iter_received));
        sources.push(iter_received(self.requested_statements.iter()));
        let received_pages = Vec::from_iter(received_pages);
        for page in received_pages.into_iter().chain(self.requested_pages.values()) {
            sources.push(Box::new(page.records.iter().map(|shared| (&shared.record, false))));
        }
        let source_weight = MAX_PAGE_WEIGHT.div_ceil(sources.len());
        let (mut pages, mut page_weight) = (Vec::new(), MAX_PAGE_WEIGHT);
        let (mut committed_heights, mut is_complete) = (BTreeMap::new(), true);
        for records in sources {
            let max_checked_weight = self.checked_weight + source_weight;
            // The newest come first, because a committed statement stands in for the lower ones.
            for (record, is_committed) in records.rev() {
                let StatementRecord { epoch, signed, .. } = record;
                let is_committed = is_committed || inbox.is_recently_committed(record);
                let (view, height) = get_slot(&signed.statement);
                let key = (*epoch, signed.node_id, get_kind(&signed.statement), view);
                if is_committed && committed_heights.get(&key) >= Some(&height)
                    || epochs.get_committee(*epoch).is_err()
                {
                    continue;
                }
                if self.checked_weight >= max_checked_weight {
                    is_complete = false;
                    break;
                }
                let is_sent = *self.checked_records.entry(encode(record)).or_insert_with(|| {
                    self.checked_weight += record.get_weight();
                    if !is_valid(epochs, *epoch, signed) {
                        return false;
                    }
                    page_weight += record.get_weight();
                    if page_weight > MAX_PAGE_WEIGHT {
                        let records = Vec::new();
                        pages.push(StatementPage { start: RELAY_CURSOR, records, sender_progress });
                        page_weight = record.get_weight();
                    }
                    let shared =
                        SharedRecord { cursor: RELAY_CURSOR, record: record.clone(), is_committed };
                    pages.last_mut().expect("the first record adds a page").records.push(shared);
                    true
                });
                if is_sent && is_committed {
                    committed_heights.insert(key, height);
                }
            }
        }
        if is_complete && self.has_new_peer || self.checked_weight > MAX_CHECKED_WEIGHT {
            self.checked_records.clear();
            (self.checked_weight, self.has_new_peer) = (0, false);
        }
        pages
    }
}
