//! The durable memory of the witness. It blocks on storage, so the driver runs it on its own thread.
//!
//! It keeps every statement and shares it with all peers, except that a committed statement replaces the
//! lower ones of its signer, kind and view.

mod committed;
mod compare;
mod deferred;
mod map;
mod pages;
pub(super) mod quota;
mod search;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::encoding::encode;
use nuvale_types::{
    Digest, Epoch, EpochChain, Evidence, Header, Height, NodeId, SignedStatement, VerifiedEvidence,
};

pub use self::map::{CommittedBlocks, KeyValue, MemoryStore, OrderedMap};
use self::map::{Key, Table, Tables};
use self::quota::QuotaExceeded;
use super::received::{ReceivedStatement, select_highest};
use super::record::{
    MAX_RECORD_HEADERS, StatementKind, StatementRecord, get_kind, get_slot, is_committed_statement,
    is_valid,
};
use super::sharing::{Progress, ShareCursor, StatementPage};
use crate::Message;

#[derive(Clone, Debug)]
pub struct StoreRequest {
    pub(super) epochs: EpochChain,
    pub(super) progress: Progress,
    /// Of the highest block in the log, committed or not.
    pub(super) logged_height: Height,
    /// Whether commits have paused.
    pub(super) is_idle: bool,
    pub(super) statements: Arc<Vec<ReceivedStatement>>,
    pub(super) pages: BTreeMap<NodeId, StatementPage>,
    /// The sender and index of each record of `pages` that `statements` has as a committed one.
    pub(super) committed_records: BTreeSet<(NodeId, usize)>,
    /// The peers that may be sent a page, each with its cursor if that is known.
    pub(super) ready_peers: Vec<(NodeId, Option<ShareCursor>)>,
    /// The record count up to which each peer has the priority records.
    pub(super) priority_counts: BTreeMap<NodeId, u64>,
    /// How many of them get a page although they lack only committed statements.
    pub(super) round_peer_count: usize,
    /// The `shared_end` of the previous response.
    pub(super) shared_end: ShareCursor,
    /// R2: what this node's enclave has signed since the previous request.
    pub(super) own_statements: Vec<(Epoch, SignedStatement)>,
}

#[derive(Clone, Debug)]
pub struct StoreResponse {
    pub(super) evidence: Vec<VerifiedEvidence>,
    pub(super) verified_statements: Vec<(Epoch, SignedStatement)>,
    /// R2: this node's own statements of an epoch that its log has not reached.
    pub(super) later_own_statements: Vec<(Epoch, SignedStatement)>,
    pub(super) messages: Vec<(NodeId, Message)>,
    /// The record count up to which each page in `messages` completes the priority records.
    pub(super) priority_counts: BTreeMap<NodeId, u64>,
    pub(super) shared_end: ShareCursor,
    /// Whether the store has lost its content since the previous response.
    pub(super) is_store_reset: bool,
    /// After this time the store needs another request, although no statement arrives.
    pub(super) search_delay: Option<Duration>,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct StoredStatement {
    signed: SignedStatement,
    /// Whether it is known to be a committed statement.
    is_committed: bool,
}

/// The handling of one request.
struct StatementStore<'request> {
    tables: Tables<'request>,
    ledger: &'request dyn CommittedBlocks,
    epochs: &'request EpochChain,
    progress: Progress,
    logged_height: Height,
    is_idle: bool,
    /// What this request has read from `ledger`.
    committed_headers: BTreeMap<(Epoch, Height), Option<Header>>,
    /// What each signer's comparisons have cost.
    step_counts: BTreeMap<NodeId, usize>,
    /// Of the comparison in progress.
    remaining_step_count: usize,
    response: StoreResponse,
}

/// The response that a replica must get at its start, before any message: the evidence that the
/// store has found, and each signer's newest statements.
pub fn load_statement_store(store: &mut dyn OrderedMap, epochs: &EpochChain) -> StoreResponse {
    let (tables, committee) = (Tables(store), epochs.current());
    let mut response = build_empty_response(&tables);
    for table in [Table::Evidence, Table::DistantEvidence] {
        for (_, evidence) in tables.iter_range::<Evidence>(Key::new(table, &[]).get_range()) {
            let committee = epochs.get_committee(evidence.epoch);
            let verifier = committee.and_then(|committee| evidence.start_verification(committee));
            response.evidence.extend(verifier.and_then(|it| it.finish_stored()));
        }
    }
    let own_statements = tables.iter_range(Key::new(Table::OwnStatements, &[]).get_range());
    (response.verified_statements, response.later_own_statements) = own_statements
        .map(|(_, it): (_, (Epoch, SignedStatement))| it)
        .partition(|(epoch, _)| *epoch <= committee.epoch());
    // A recovery may have dropped the statement's epoch, and reused its number with another key.
    response.verified_statements.retain(|(epoch, signed)| is_valid(epochs, *epoch, signed));
    for node in &committee.configuration().nodes {
        for kind in StatementKind::ALL {
            let keys =
                get_kind_key(Table::Statements, committee.epoch(), node.id, kind).get_range();
            let newest = tables.find_last::<StoredStatement>(keys).map(|(_, stored)| stored.signed);
            let verified = newest.filter(|signed| signed.verify(committee).is_ok());
            response.verified_statements.extend(verified.map(|signed| (committee.epoch(), signed)));
        }
    }
    response
}

/// Answers `Output::StoreStatements`.
pub fn handle_store_request(
    store: &mut dyn OrderedMap,
    ledger: &dyn CommittedBlocks,
    request: StoreRequest,
) -> StoreResponse {
    let StoreRequest {
        epochs,
        progress,
        logged_height,
        is_idle,
        statements,
        pages,
        committed_records,
        ready_peers,
        priority_counts,
        shared_end,
        round_peer_count,
        own_statements,
    } = request;
    let mut tables = Tables(store);
    for (epoch, signed) in own_statements {
        store_own_statement(&mut tables, &epochs, epoch, signed);
    }
    let mut store = StatementStore {
        response: build_empty_response(&tables),
        tables,
        ledger,
        epochs: &epochs,
        progress,
        logged_height,
        is_idle,
        committed_headers: BTreeMap::new(),
        step_counts: BTreeMap::new(),
        remaining_step_count: 0,
    };
    store.response.is_store_reset = store.response.shared_end != shared_end;
    store.insert_statements(Arc::unwrap_or_clone(statements));
    for (peer, page) in pages {
        store.accept_page(peer, page, |index| committed_records.contains(&(peer, index)));
    }
    store.run_pending_searches();
    store.link_newly_committed_headers();
    store.compare_migrated_records();
    store.run_deferred_comparisons();
    store.send_pages(&ready_peers, &priority_counts, round_peer_count);
    store.response
}

/// R2: the next start compares the counter with it.
fn store_own_statement(
    tables: &mut Tables,
    epochs: &EpochChain,
    epoch: Epoch,
    signed: SignedStatement,
) {
    let get_key = |kind| Key::new(Table::OwnStatements, &[signed.node_id.0.into(), kind as u64]);
    // The node signs before a stored statement's epoch only if a recovery has dropped that epoch.
    for key in StatementKind::ALL.map(get_key) {
        let stored = tables.get_value::<(Epoch, SignedStatement)>(&key);
        if stored.is_some_and(|(stored_epoch, _)| stored_epoch > epochs.current().epoch()) {
            tables.remove_value(&key);
        }
    }
    let key = get_key(get_kind(&signed.statement));
    let is_superseded =
        tables.get_value(&key).is_some_and(|(stored_epoch, stored): (Epoch, SignedStatement)| {
            (stored_epoch, get_slot(&stored.statement)) >= (epoch, get_slot(&signed.statement))
                && is_valid(epochs, stored_epoch, &stored)
        });
    if !is_superseded {
        tables.insert_value(&key, &(epoch, signed));
    }
}

fn build_empty_response(tables: &Tables) -> StoreResponse {
    StoreResponse {
        evidence: Vec::new(),
        verified_statements: Vec::new(),
        later_own_statements: Vec::new(),
        messages: Vec::new(),
        priority_counts: BTreeMap::new(),
        shared_end: pages::find_shared_end(tables),
        is_store_reset: false,
        search_delay: (search::has_pending_searches(tables)
            || deferred::has_deferred_comparisons(tables)
            || pages::count_uncompared_records(tables) > 0)
            .then_some(Duration::ZERO),
    }
}

fn get_kind_key(table: Table, epoch: Epoch, signer_id: NodeId, kind: StatementKind) -> Key {
    Key::new(table, &[epoch.0, signer_id.0.into(), kind as u64])
}

/// The key does not depend on the signature, of which a broken enclave can make many.
fn get_statement_key(epoch: Epoch, signed: &SignedStatement) -> Key {
    let statement = &signed.statement;
    let digest = statement
        .find_block()
        .map_or_else(|| Digest::hash_parts(&[&encode(statement)]), |block| block.digest);
    let (view, height) = get_slot(statement);
    get_kind_key(Table::Statements, epoch, signed.node_id, get_kind(statement))
        .with_numbers(&[view.0, height.0])
        .with_digest(digest)
}

fn get_header_key(table: Table, epoch: Epoch, height: Height, digest: Digest) -> Key {
    Key::new(table, &[epoch.0, height.0]).with_digest(digest)
}

impl StatementStore<'_> {
    fn insert_statements(&mut self, mut statements: Vec<ReceivedStatement>) {
        for received in &mut statements {
            received.is_committed = received.is_committed || self.is_committed(&received.record);
        }
        let (committed, uncommitted): (Vec<_>, _) =
            statements.into_iter().partition(|received| received.is_committed);
        self.record_view_heights(&committed);
        // The committed ones come first, because a statement beyond its quota is compared only once.
        let is_valid = |epoch, signed: &_| {
            self.is_superseded(epoch, signed) || is_valid(self.epochs, epoch, signed)
        };
        for (epoch, signed) in select_highest(committed.iter(), is_valid) {
            self.insert_committed(epoch, signed);
        }
        for ReceivedStatement { record, is_verified, .. } in uncommitted {
            // Unlike the record of a page, this one will not be sent again.
            let _ = self.insert_uncommitted(record, is_verified, true);
        }
    }

    fn find_committed_header(&mut self, epoch: Epoch, height: Height) -> Option<Header> {
        let read_header = || self.ledger.find_header(epoch, height);
        *self.committed_headers.entry((epoch, height)).or_insert_with(read_header)
    }

    fn is_committed(&mut self, record: &StatementRecord) -> bool {
        is_committed_statement(&record.signed.statement, |height| {
            self.find_committed_header(record.epoch, height).map(|header| header.compute_id())
        })
    }

    /// Compares, stores and shares the statement and its headers, unless both are known or it is
    /// invalid. After an error it is only compared.
    fn insert_uncommitted(
        &mut self,
        mut record: StatementRecord,
        is_logged: bool,
        needs_search: bool,
    ) -> Result<(), QuotaExceeded> {
        let epoch = record.epoch;
        let has_quota = is_logged || self.has_quota(&record);
        if !has_quota {
            // A reserved slot holds one statement and its own header.
            record.headers.drain(..record.headers.len().saturating_sub(1));
        }
        if !self.has_new_headers(&record) {
            record.headers.clear();
        }
        let known = self.find_statement(&get_statement_key(epoch, &record.signed));
        match known {
            Some(_) if record.headers.is_empty() => return Ok(()),
            Some(known) => record.signed = known.signed,
            None if is_logged || is_valid(self.epochs, epoch, &record.signed) => {}
            None => return Ok(()),
        }
        let stored = StoredStatement { signed: record.signed, is_committed: false };
        if needs_search {
            self.queue_search(epoch, record.signed);
        }
        let is_reached = self.has_reserved_slot(&record);
        if !has_quota && !is_reached {
            self.compare_statement(epoch, stored, false);
            return Err(QuotaExceeded);
        }
        if has_quota && !is_logged {
            self.charge_quota(&record);
        }
        record.headers.iter().for_each(|header| self.store_header(epoch, header));
        if known.is_none() {
            self.store_statement(epoch, stored);
        }
        self.share_record(record, true);
        if is_reached && known.is_none() {
            self.prioritize_last_record();
        }
        Ok(())
    }

    fn find_statement(&self, key: &Key) -> Option<StoredStatement> {
        self.tables.get_value(key)
    }

    fn store_statement(&mut self, epoch: Epoch, stored: StoredStatement) {
        self.tables.insert_value(&get_statement_key(epoch, &stored.signed), &stored);
        self.response.verified_statements.push((epoch, stored.signed));
        self.index_hiding_report(epoch, stored.signed);
        self.compare_statement(epoch, stored, true);
    }

    /// Whether the record's headers are a chain that ends with its block, and one is not stored.
    fn has_new_headers(
        &self,
        StatementRecord { epoch, signed, headers }: &StatementRecord,
    ) -> bool {
        let is_missing = |header: &Header| {
            self.find_stored_header(*epoch, header.height, header.compute_digest()).is_none()
        };
        (1..=MAX_RECORD_HEADERS).contains(&headers.len())
            && headers.last().map(Header::compute_id) == signed.statement.find_block()
            && headers.iter().any(is_missing)
            && Header::is_chain(headers)
    }
}
