//! The shared list: every uncommitted statement in the store, in the order of its arrival.
//!
//! A node also shares what peers shared with it, because a faulty peer may have told no other node.

use nuvale_types::NodeId;

use super::StatementStore;
use super::map::{Key, Table, Tables};
use crate::Message;
use crate::evidence::record::StatementRecord;
use crate::evidence::sharing::{MAX_PAGE_WEIGHT, ShareCursor, StatementPage};

/// Bounds what a node sends for sharing to 12 MB/s, however many peers it has.
const MAX_PAGES_PER_REQUEST: usize = 16;

pub(super) fn find_shared_end(tables: &Tables) -> ShareCursor {
    let last = tables.find_last::<SharedRecord>(Key::new(Table::SharedRecords, &[]).get_range());
    last.map_or(ShareCursor::START, |(_, (cursor, _))| cursor)
}

type SharedRecord = (ShareCursor, StatementRecord);

fn get_shared_key(cursor: ShareCursor) -> Key {
    Key::new(Table::SharedRecords, &[cursor.record_count])
}

impl StatementStore<'_> {
    pub(super) fn share_record(&mut self, record: StatementRecord) {
        let end = self.response.shared_end.advance_past(&record);
        self.tables.insert_value(&get_shared_key(end), &(end, record));
        self.response.shared_end = end;
    }

    /// Stores every record that it can, because a faulty peer sends none again. The cursor in the answer
    /// stops at a gap, and before a record that the node may be able to store once it has caught up.
    pub(super) fn accept_page(&mut self, peer: NodeId, page: StatementPage) {
        let key = Key::new(Table::PeerCursors, &[peer.0.into()]);
        let stored = self.tables.get_value(&key).unwrap_or(ShareCursor::START);
        let is_behind = self.progress.is_behind(page.sender_progress);
        let mut is_contiguous = [stored, ShareCursor::START].contains(&page.start);
        let mut cursor = if is_contiguous { page.start } else { stored };
        for record in page.records {
            let next_cursor = cursor.advance_past(&record);
            is_contiguous &= record.epoch <= self.progress.epoch
                && (self.insert_record(record).is_ok() || !is_behind);
            if is_contiguous {
                cursor = next_cursor;
            }
        }
        if cursor != stored {
            self.tables.insert_value(&key, &cursor);
        }
        self.response.messages.push((peer, Message::HaveStatements(cursor)));
    }

    pub(super) fn send_pages(&mut self, ready_peers: &[(NodeId, Option<ShareCursor>)]) {
        let end = self.response.shared_end;
        let lagging_peers = ready_peers.iter().filter(|(_, cursor)| *cursor != Some(end));
        for &(peer, cursor) in lagging_peers.take(MAX_PAGES_PER_REQUEST) {
            let empty_page =
                StatementPage { start: end, records: Vec::new(), sender_progress: self.progress };
            let page = cursor.map_or(empty_page, |cursor| self.build_page(cursor));
            self.response.messages.push((peer, Message::Statements(page)));
        }
    }

    /// Starts over if `cursor` is of a list that this node has lost.
    fn build_page(&self, cursor: ShareCursor) -> StatementPage {
        let last_covered = self.tables.get_value::<SharedRecord>(&get_shared_key(cursor));
        let is_prefix = last_covered.is_some_and(|(stored, _)| stored == cursor);
        let start = if is_prefix { cursor } else { ShareCursor::START };
        let keys = get_shared_key(start).get_end()..Key::new(Table::SharedRecords, &[]).get_end();
        let mut weight = 0;
        let records = self.tables.iter_range::<SharedRecord>(keys).map(|(_, (_, record))| record);
        let records = records.take_while(|record| {
            weight += record.get_weight();
            weight <= MAX_PAGE_WEIGHT
        });
        StatementPage { start, records: records.collect(), sender_progress: self.progress }
    }
}
