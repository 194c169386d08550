//! The shared list: the statements in the store, in the order of their arrival. An uncommitted one is
//! permanent, and is sent to all peers at once. A committed one is replaced, and is sent in rounds.
//!
//! A node also shares what peers shared with it, because a faulty peer may have told no other node.
//!
//! A signer can fill its quota with statements for any slots, and so make the list long. While a peer lags,
//! half of each page therefore has *priority records* from later in the list: those in reached slots.

use std::collections::BTreeMap;
use std::time::Duration;

use nuvale_types::NodeId;

use super::map::{Key, Table, Tables};
use super::quota::QuotaExceeded;
use super::{StatementStore, get_statement_key};
use crate::Message;
use crate::evidence::record::{StatementRecord, find_deciding_height, is_valid};
use crate::evidence::sharing::{
    MAX_PAGE_WEIGHT, ShareCursor, SharedRecord, StatementPage, is_page_urgent,
};

/// Bounds what a node sends for sharing to 12 MB/s, however many peers it has.
const MAX_PAGES_PER_REQUEST: usize = 16;

pub(super) fn find_shared_end(tables: &Tables) -> ShareCursor {
    let last = tables.find_last::<ListEntry>(Key::new(Table::SharedRecords, &[]).get_range());
    last.map_or(ShareCursor::START, |(_, (cursor, _))| cursor)
}

pub(super) fn count_uncompared_records(tables: &Tables) -> u64 {
    let count = tables.get_value(&Key::new(Table::UncomparedRecords, &[]));
    count.unwrap_or_else(|| find_shared_end(tables).record_count)
}

/// The value of `Table::SharedRecords`.
type ListEntry = (ShareCursor, StatementRecord);

fn get_shared_key(record_count: u64) -> Key {
    Key::new(Table::SharedRecords, &[record_count])
}

fn get_priority_key(record_count: u64) -> Key {
    Key::new(Table::PriorityRecords, &[record_count])
}

/// The first of `records`, up to `max_weight` in total.
fn take_records(
    records: impl Iterator<Item = SharedRecord>,
    max_weight: usize,
) -> Vec<SharedRecord> {
    let mut weight = 0;
    let is_within_limit = |shared: &SharedRecord| {
        weight += shared.record.get_weight();
        weight <= max_weight
    };
    records.take_while(is_within_limit).collect()
}

impl StatementStore<'_> {
    pub(super) fn share_record(&mut self, record: StatementRecord, is_permanent: bool) {
        let end = self.response.shared_end.advance_past(&record, is_permanent);
        self.tables.insert_value(&get_shared_key(end.record_count), &(end, record));
        self.response.shared_end = end;
    }

    pub(super) fn prioritize_last_record(&mut self) {
        let record_count = self.response.shared_end.record_count;
        self.tables.insert_value(&get_priority_key(record_count), &record_count);
    }

    pub(super) fn remove_shared_record(&mut self, record_count: u64) {
        self.tables.remove_value(&get_shared_key(record_count));
    }

    /// Compares one page of the statements that an earlier release has stored, now at any distance.
    pub(super) fn compare_migrated_records(&mut self) {
        let end = count_uncompared_records(&self.tables);
        if end == 0 {
            return;
        }
        let start = end.saturating_sub(MAX_PAGE_WEIGHT as u64);
        let keys = get_shared_key(start).get_end()..get_shared_key(end).get_end();
        for (_, (_, record)) in Vec::from_iter(self.tables.iter_range::<ListEntry>(keys)) {
            self.defer_comparison(record.epoch, record.signed);
        }
        self.tables.insert_value(&Key::new(Table::UncomparedRecords, &[]), &start);
        if start > 0 {
            self.response.search_delay = Some(Duration::ZERO);
        }
    }

    /// Stores every record that it can, because a faulty peer sends none again. The cursor in the answer
    /// stops at a gap, and before a record that the node may be able to store once it has caught up.
    pub(super) fn accept_page(
        &mut self,
        peer: NodeId,
        page: StatementPage,
        is_handled: impl Fn(usize) -> bool,
    ) {
        let key = Key::new(Table::PeerCursors, &[peer.0.into()]);
        let stored = self.tables.get_value(&key).unwrap_or(ShareCursor::START);
        let is_behind = self.progress.is_behind(page.sender_progress);
        let mut is_contiguous = [stored, ShareCursor::START].contains(&page.start);
        let mut cursor = if is_contiguous { page.start } else { stored };
        for (index, shared) in page.records.into_iter().enumerate() {
            let next_cursor = shared.cursor;
            is_contiguous &= is_handled(index)
                || !self.is_ahead(&shared) && (self.insert_shared(shared).is_ok() || !is_behind);
            if is_contiguous {
                cursor = next_cursor;
            }
        }
        if cursor != stored {
            self.tables.insert_value(&key, &cursor);
        }
        self.response.messages.push((peer, Message::HaveStatements(cursor)));
    }

    /// A node that took a committed statement before its own commit would keep it forever. It does so
    /// once commits pause, because the last empty blocks of its log may have committed only at other nodes.
    fn is_ahead(&self, SharedRecord { record, is_committed, .. }: &SharedRecord) -> bool {
        let height = find_deciding_height(&record.signed.statement).filter(|_| *is_committed);
        let max_height =
            if self.is_idle { self.logged_height } else { self.progress.committed_height };
        (record.epoch, height) > (self.progress.epoch, Some(max_height))
    }

    fn insert_shared(&mut self, shared: SharedRecord) -> Result<(), QuotaExceeded> {
        let StatementRecord { epoch, signed, .. } = shared.record;
        // A higher vote does not supersede it on the sender's claim, whose log may be a fork of this one.
        if shared.record.headers.is_empty()
            && self.find_statement(&get_statement_key(epoch, &signed)).is_some()
        {
            return Ok(());
        }
        if !self.is_committed(&shared.record) {
            // A node without the history would otherwise search it for every signer and view.
            let needs_search = !shared.is_committed
                || find_deciding_height(&signed.statement)
                    .is_some_and(|height| self.find_committed_header(epoch, height).is_some());
            return self.insert_uncommitted(shared.record, false, needs_search);
        }
        if is_valid(self.epochs, epoch, &signed) {
            self.insert_committed(epoch, signed);
        }
        Ok(())
    }

    pub(super) fn send_pages(
        &mut self,
        ready_peers: &[(NodeId, Option<ShareCursor>)],
        priority_counts: &BTreeMap<NodeId, u64>,
        round_peer_count: usize,
    ) {
        let end = self.response.shared_end;
        let lagging_peers = ready_peers.iter().filter(|(_, cursor)| *cursor != Some(end));
        let (urgent, others): (Vec<_>, _) =
            lagging_peers.partition(|(_, cursor)| is_page_urgent(*cursor, end));
        let peers = urgent.into_iter().chain(others.into_iter().take(round_peer_count));
        for &(peer, cursor) in peers.take(MAX_PAGES_PER_REQUEST) {
            let empty_page =
                StatementPage { start: end, records: Vec::new(), sender_progress: self.progress };
            let mut page = cursor.map_or(empty_page, |cursor| self.build_page(cursor));
            let known_count = priority_counts.get(&peer).filter(|_| cursor == Some(page.start));
            let priority_count =
                self.add_priority_records(&mut page, known_count.copied().unwrap_or(0));
            self.response.priority_counts.insert(peer, priority_count);
            self.response.messages.push((peer, Message::Statements(page)));
        }
    }

    /// Starts over if `cursor` is of a list that this node has lost.
    fn build_page(&self, cursor: ShareCursor) -> StatementPage {
        let keys = Key::new(Table::SharedRecords, &[]).get_range();
        let covered_keys = keys.start..get_shared_key(cursor.record_count).get_end();
        let last_covered = self.tables.find_last::<ListEntry>(covered_keys);
        let is_prefix = cursor.record_count <= self.response.shared_end.record_count
            && last_covered.is_some_and(|(_, (stored, _))| stored.digest == cursor.digest);
        let start = if is_prefix { cursor } else { ShareCursor::START };
        let entries =
            self.tables.iter_range(get_shared_key(start.record_count).get_end()..keys.end);
        let records = entries.map(|(_, entry)| self.build_shared_record(entry));
        StatementPage {
            start,
            records: take_records(records, MAX_PAGE_WEIGHT),
            sender_progress: self.progress,
        }
    }

    fn build_shared_record(&self, (cursor, record): ListEntry) -> SharedRecord {
        let stored = self.find_statement(&get_statement_key(record.epoch, &record.signed));
        // Only a list's first record outlives its statement, which is then a committed one.
        SharedRecord { cursor, record, is_committed: stored.is_none_or(|it| it.is_committed) }
    }

    /// The priority records above `record_count`, each with at most its own header.
    fn iter_priority_records(&self, record_count: u64) -> impl Iterator<Item = SharedRecord> {
        let end_key = Key::new(Table::PriorityRecords, &[]).get_end();
        let counts = self.tables.iter_range(get_priority_key(record_count).get_end()..end_key);
        counts.filter_map(|(_, count)| {
            let (cursor, mut record): ListEntry = self.tables.get_value(&get_shared_key(count))?;
            record.headers.drain(..record.headers.len().saturating_sub(1));
            Some(self.build_shared_record((cursor, record)))
        })
    }

    /// Replaces the second half of `page` if it lacks a priority record above `known_count`. Returns the
    /// record count up to which its recipient then has them. All are sent again in the list's order.
    fn add_priority_records(&self, page: &mut StatementPage, known_count: u64) -> u64 {
        let Some(last) = page.records.last() else { return known_count };
        if self.iter_priority_records(known_count.max(last.cursor.record_count)).next().is_none() {
            return known_count;
        }
        page.records = take_records(page.records.drain(..), MAX_PAGE_WEIGHT / 2);
        let cursor = page.records.last().map_or(page.start, |last| last.cursor);
        let mut priority_count = known_count.max(cursor.record_count);
        for shared in take_records(self.iter_priority_records(priority_count), MAX_PAGE_WEIGHT / 2)
        {
            priority_count = shared.cursor.record_count;
            page.records.push(SharedRecord { cursor, ..shared });
        }
        priority_count
    }
}
