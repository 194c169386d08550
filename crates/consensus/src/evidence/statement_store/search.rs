//! Searches the log for a statement that is close to a fork. It gives a shorter proof than the highest committed
//! statement does, and the store may be younger than the log.
//!
//! A search stays pending until it has read all its blocks, so it outlasts restarts, an archive's
//! outage and the transfer of the history.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use nuvale_types::limits::{MAX_EVIDENCE_HEADERS, PIPELINE_WINDOW};
use nuvale_types::{Block, Epoch, Height, NodeId, SignedStatement};

use super::map::{Key, Table, Tables};
use super::{StatementStore, StoredStatement, get_statement_key};
use crate::evidence::received::ReceivedStatement;
use crate::evidence::record::{Extractor, StatementRecord, get_kind, get_slot, is_valid};

/// A request runs a signer's searches for this many adjacent heights, which read mostly the same blocks.
const MAX_SEARCH_DISTANCE: u64 = PIPELINE_WINDOW / 2;
/// The wait after a request in which every search has failed.
const RETRY_DELAY: Duration = Duration::from_secs(5);

/// The value of `Table::PendingSearches`.
type PendingSearch = (Epoch, SignedStatement);
type BlockCache = BTreeMap<u64, Option<Arc<Block>>>;

/// A block is committed, and the node cannot read it now.
struct UnreadableBlock;

pub(super) fn has_pending_searches(tables: &Tables) -> bool {
    tables.find_first::<PendingSearch>(Key::new(Table::PendingSearches, &[]).get_range()).is_some()
}

fn get_signer_key(signer_id: NodeId) -> Key {
    Key::new(Table::PendingSearches, &[signer_id.0.into()])
}

fn get_search_key(epoch: Epoch, signed: &SignedStatement, height: Height) -> Key {
    get_signer_key(signed.node_id).with_numbers(&[
        epoch.0,
        get_kind(&signed.statement) as u64,
        height.0,
    ])
}

impl StatementStore<'_> {
    fn get_committed_height(&self, epoch: Epoch) -> Height {
        let last_block = self.epochs.find_last_proposed_block(epoch);
        last_block.map_or(self.progress.committed_height, |block| block.height)
    }

    /// If `signed` contradicts a committed block of its view, the blocks that follow may have a
    /// statement that conflicts with it. An unreadable block may be of that view.
    pub(super) fn queue_search(&mut self, epoch: Epoch, signed: SignedStatement) {
        if let Some(block) = signed.statement.find_block()
            && (Height(1)..=self.get_committed_height(epoch)).contains(&block.height)
            && self
                .find_committed_header(epoch, block.height)
                .is_none_or(|header| header.view == block.view)
            && !self.is_fork_proven(epoch, &signed)
        {
            self.tables
                .insert_value(&get_search_key(epoch, &signed, block.height), &(epoch, signed));
        }
    }

    /// Compares the stored statement `signed` again once the blocks at its height are readable.
    pub(super) fn queue_comparison(&mut self, epoch: Epoch, signed: SignedStatement) {
        let (view, height) = get_slot(&signed.statement);
        let key = get_search_key(epoch, &signed, height).with_numbers(&[view.0]);
        self.tables.insert_value(&key, &(epoch, signed));
    }

    pub(super) fn run_pending_searches(&mut self) {
        let (mut keys, mut has_progress) =
            (Key::new(Table::PendingSearches, &[]).get_range(), false);
        while let Some((_, (_, signed))) = self.tables.find_first::<PendingSearch>(keys.clone()) {
            has_progress |= self.run_next_searches(signed.node_id);
            keys.start = get_signer_key(signed.node_id).get_end();
        }
        let delay = if has_progress { Duration::ZERO } else { RETRY_DELAY };
        self.response.search_delay = has_pending_searches(&self.tables).then_some(delay);
    }

    /// Starts after the signer's last failed search, so that it holds up no other. Returns whether a
    /// search has ended.
    fn run_next_searches(&mut self, signer_id: NodeId) -> bool {
        let (signer_key, cursor_key) =
            (get_signer_key(signer_id), Key::new(Table::FailedSearches, &[signer_id.0.into()]));
        let find_next =
            |start: Key| self.tables.find_first::<PendingSearch>(start..signer_key.get_end());
        let after_failed =
            self.tables.get_value(&cursor_key).and_then(|key| find_next(Key(key).get_end()));
        let (first_key, (epoch, first)) =
            after_failed.or_else(|| find_next(signer_key.clone())).expect("a search is pending");
        let last_height = Height(get_slot(&first.statement).1.0 + MAX_SEARCH_DISTANCE);
        let keys = first_key..get_search_key(epoch, &first, last_height).get_end();
        let (mut blocks, mut has_progress) = (BlockCache::new(), false);
        for (key, (_, signed)) in Vec::from_iter(self.tables.iter_range::<PendingSearch>(keys)) {
            if self.is_fork_proven(epoch, &signed)
                || self.search_log(epoch, &signed, &mut blocks).is_ok()
            {
                self.tables.remove_value(&key);
                if let Some(stored) = self.find_statement(&get_statement_key(epoch, &signed)) {
                    self.compare_statement(epoch, stored, true);
                }
            }
            match self.tables.0.get_value(&key.0) {
                Some(_) => self.tables.insert_value(&cursor_key, &key.0),
                None => has_progress = true,
            }
        }
        has_progress
    }

    /// Stores the signer's statements from the blocks that follow the height of `signed`, up to its
    /// next one that one message can link. The search stands for every view, so it ignores that of `signed`.
    fn search_log(
        &mut self,
        epoch: Epoch,
        signed: &SignedStatement,
        blocks: &mut BlockCache,
    ) -> Result<(), UnreadableBlock> {
        let (first_height, mut found) = (get_slot(&signed.statement).1.max(Height(1)), Vec::new());
        let view = self.find_committed_header(epoch, first_height).ok_or(UnreadableBlock)?.view;
        let window_end = first_height.0 + PIPELINE_WINDOW;
        let last_height =
            self.get_committed_height(epoch).0.min(window_end + MAX_EVIDENCE_HEADERS as u64);
        let is_successor = |ReceivedStatement { record, .. }: &ReceivedStatement| {
            get_kind(&record.signed.statement) == get_kind(&signed.statement)
                && get_slot(&record.signed.statement) >= (view, first_height)
        };
        let (committee, mut result) =
            (self.epochs.get_committee(epoch).ok().map(AsRef::as_ref), Ok(()));
        for height in first_height.0..=last_height {
            if height > window_end && found.iter().any(is_successor) {
                break;
            }
            let read_block = || self.ledger.find_block(epoch, Height(height));
            let Some(logged) = blocks.entry(height).or_insert_with(read_block) else {
                result = Err(UnreadableBlock);
                break;
            };
            let accept_record = |record: StatementRecord| {
                if record.signed.node_id == signed.node_id {
                    found.push(ReceivedStatement {
                        record,
                        is_committed: true,
                        is_verified: false,
                    });
                }
            };
            Extractor { epoch, committee, accept_record }.extract_from_block(logged);
        }
        let successors = found.iter().filter(|received| is_successor(received));
        let nearest =
            successors.map(|it| it.record.signed).min_by_key(|it| get_slot(&it.statement));
        if let Some(nearest) = nearest
            && self.find_statement(&get_statement_key(epoch, &nearest)).is_none()
            && is_valid(self.epochs, epoch, &nearest)
        {
            self.store_statement(epoch, StoredStatement { signed: nearest, is_committed: true });
        }
        self.insert_statements(found);
        result
    }
}
