//! The durable memory of the witness. It blocks on storage, so the driver runs it on its own thread.
//!
//! Of a signer's committed statements it keeps a sample. Every other statement it keeps, and shares
//! with all peers.

mod compare;
mod map;
mod pages;

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::encoding::encode;
use nuvale_types::limits::{MAX_EVIDENCE_HEADERS, PIPELINE_WINDOW};
use nuvale_types::{
    Digest, Epoch, EpochChain, Evidence, Header, Height, NodeId, SignedStatement, VerifiedEvidence,
    View,
};

pub use self::map::{CommittedBlocks, KeyValue, MemoryStore, OrderedMap};
use self::map::{Key, Table, Tables};
use super::record::{
    Extractor, MAX_RECORD_HEADERS, StatementKind, StatementRecord, find_signed_block, get_kind,
    get_slot, is_committed_statement,
};
use super::sharing::{ShareCursor, StatementPage};
use crate::Message;

/// The lowest and the highest committed statement of each window of this many heights are kept. A
/// statement that can be linked to one in between can be linked to one of these.
const SAMPLE_WINDOW: u64 = MAX_EVIDENCE_HEADERS as u64;
/// Per epoch and signer, the weight that is kept of statements on blocks outside this node's log...
pub(super) const BASE_QUOTA: u64 = 1 << 18;
/// ...and what each view adds: more than an honest node signs for a view's discarded blocks.
pub(super) const QUOTA_PER_VIEW: u64 = 16 * PIPELINE_WINDOW;

#[derive(Clone, Debug)]
pub(super) struct ReceivedStatement {
    pub record: StatementRecord,
    /// Whether it is known to be a committed statement. If not, the store checks.
    pub is_committed: bool,
    /// Whether it is of a block or certificate that the node has verified.
    pub is_logged: bool,
}

#[derive(Clone, Debug)]
pub struct StoreRequest {
    pub(super) epochs: EpochChain,
    pub(super) view: View,
    pub(super) statements: Vec<ReceivedStatement>,
    pub(super) pages: BTreeMap<NodeId, StatementPage>,
    /// The peers that may be sent a page, each with its cursor if that is known.
    pub(super) ready_peers: Vec<(NodeId, Option<ShareCursor>)>,
    /// The `shared_end` of the previous response.
    pub(super) shared_end: ShareCursor,
}

#[derive(Clone, Debug)]
pub struct StoreResponse {
    pub(super) evidence: Vec<VerifiedEvidence>,
    pub(super) verified_statements: Vec<(Epoch, SignedStatement)>,
    pub(super) messages: Vec<(NodeId, Message)>,
    pub(super) shared_end: ShareCursor,
    /// Whether the store has lost its content since the previous response.
    pub(super) is_store_reset: bool,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct StoredStatement {
    signed: SignedStatement,
    /// Whether it was stored as a committed statement.
    is_committed: bool,
}

/// The handling of one request.
struct StatementStore<'request> {
    tables: Tables<'request>,
    ledger: &'request dyn CommittedBlocks,
    epochs: &'request EpochChain,
    view: View,
    /// What this request has read from `ledger`.
    committed_headers: BTreeMap<(Epoch, Height), Option<Header>>,
    /// The signers for which this request has searched the log.
    searched_signers: BTreeSet<NodeId>,
    response: StoreResponse,
}

/// The response that a replica must get at its start, before any message: the evidence that the
/// store has found, and each signer's newest statements.
pub fn load_statement_store(store: &mut dyn OrderedMap, epochs: &EpochChain) -> StoreResponse {
    let (tables, committee) = (Tables(store), epochs.current());
    let mut response = build_empty_response(&tables);
    for (_, evidence) in tables.iter_range::<Evidence>(Key::new(Table::Evidence, &[]).get_range()) {
        let committee = epochs.get_committee(evidence.epoch);
        response.evidence.extend(committee.and_then(|committee| evidence.verify(committee)));
    }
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
    let StoreRequest { epochs, view, statements, pages, ready_peers, shared_end } = request;
    let tables = Tables(store);
    let mut store = StatementStore {
        response: build_empty_response(&tables),
        tables,
        ledger,
        epochs: &epochs,
        view,
        committed_headers: BTreeMap::new(),
        searched_signers: BTreeSet::new(),
    };
    store.response.is_store_reset = store.response.shared_end != shared_end;
    store.insert_statements(statements);
    for (peer, page) in pages {
        store.accept_page(peer, page);
    }
    store.link_newly_committed_headers();
    store.send_pages(&ready_peers);
    store.response
}

fn build_empty_response(tables: &Tables) -> StoreResponse {
    StoreResponse {
        evidence: Vec::new(),
        verified_statements: Vec::new(),
        messages: Vec::new(),
        shared_end: pages::find_shared_end(tables),
        is_store_reset: false,
    }
}

fn get_kind_key(table: Table, epoch: Epoch, signer_id: NodeId, kind: StatementKind) -> Key {
    Key::new(table, &[epoch.0, signer_id.0.into(), kind as u64])
}

/// The key does not depend on the signature, of which a broken enclave can make many.
fn get_statement_key(epoch: Epoch, signed: &SignedStatement) -> Key {
    let statement = &signed.statement;
    let digest = find_signed_block(statement)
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
    fn insert_statements(&mut self, statements: Vec<ReceivedStatement>) {
        let mut windows = BTreeMap::<_, Vec<_>>::new();
        for mut received in statements {
            let StatementRecord { epoch, signed, .. } = received.record;
            received.is_committed = received.is_committed || self.is_committed(&received.record);
            if received.is_committed {
                let (view, height) = get_slot(&signed.statement);
                let window = (get_kind(&signed.statement), view, height.0 / SAMPLE_WINDOW);
                windows.entry((epoch, signed.node_id, window)).or_default().push(received);
            } else {
                self.insert_uncommitted(received.record, received.is_logged);
            }
        }
        // Only the two ends of each window are verified, unless they are invalid.
        for mut window in windows.into_values() {
            let get_height =
                |received: &ReceivedStatement| get_slot(&received.record.signed.statement).1;
            window.sort_by_key(|received| (get_height(received), received.is_logged));
            window.iter().rev().find(|received| self.insert_committed(received));
            window.sort_by_key(|received| (get_height(received), !received.is_logged));
            window.iter().find(|received| self.insert_committed(received));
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

    fn is_valid(&self, epoch: Epoch, signed: &SignedStatement) -> bool {
        self.epochs.get_committee(epoch).and_then(|committee| signed.verify(committee)).is_ok()
    }

    /// Widens the sample of the statement's window. Returns false if its signature is invalid.
    fn insert_committed(&mut self, received: &ReceivedStatement) -> bool {
        let StatementRecord { epoch, signed, .. } = received.record;
        let (view, height) = get_slot(&signed.statement);
        let key = get_kind_key(Table::Samples, epoch, signed.node_id, get_kind(&signed.statement))
            .with_numbers(&[view.0, height.0 / SAMPLE_WINDOW]);
        let get_height = |sample: &SignedStatement| get_slot(&sample.statement).1;
        let (ends, replaced) = match self.tables.get_value::<[SignedStatement; 2]>(&key) {
            None => ([signed; 2], None),
            Some([low, high]) if height < get_height(&low) => ([signed, high], Some(low)),
            Some([low, high]) if height > get_height(&high) => ([low, signed], Some(high)),
            Some(_) => return true,
        };
        if !received.is_logged && !self.is_valid(epoch, &signed) {
            return false;
        }
        if let Some(replaced) = replaced.filter(|replaced| !ends.contains(replaced)) {
            self.tables.remove_value(&get_statement_key(epoch, &replaced));
        }
        self.tables.insert_value(&key, &ends);
        self.store_statement(epoch, StoredStatement { signed, is_committed: true });
        true
    }

    /// Compares, stores and shares the statement and its headers, unless both are known.
    fn insert_uncommitted(&mut self, mut record: StatementRecord, is_logged: bool) {
        let epoch = record.epoch;
        if !self.has_new_headers(&record) {
            record.headers.clear();
        }
        let known = self.find_statement(&get_statement_key(epoch, &record.signed));
        match known {
            Some(_) if record.headers.is_empty() => return,
            Some(known) => record.signed = known.signed,
            None if is_logged || self.is_valid(epoch, &record.signed) => {}
            None => return,
        }
        let stored = StoredStatement { signed: record.signed, is_committed: false };
        self.search_log(epoch, &record.signed);
        if !is_logged && !self.charge_quota(&record) {
            return self.compare_statement(epoch, stored, false);
        }
        record.headers.iter().for_each(|header| self.store_header(epoch, header));
        if known.is_none() {
            self.store_statement(epoch, stored);
        }
        self.share_record(record);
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
            && headers.last().map(Header::compute_id) == find_signed_block(&signed.statement)
            && headers.iter().any(is_missing)
            && Header::is_chain(headers)
    }

    /// Returns false if the signer has exhausted its quota.
    fn charge_quota(&mut self, record: &StatementRecord) -> bool {
        let (epoch, signer_id) = (record.epoch, record.signed.node_id);
        let ending_proof = self.epochs.proofs().get(epoch.0 as usize);
        let view = ending_proof.map_or(self.view, |proof| proof.certificate.header.view);
        let quota = QUOTA_PER_VIEW.saturating_mul(view.0).saturating_add(BASE_QUOTA);
        let key = Key::new(Table::QuotaUsage, &[epoch.0, signer_id.0.into()]);
        let usage = self.tables.get_value::<u64>(&key).unwrap_or(0);
        if usage >= quota {
            return false;
        }
        let usage = usage + record.get_weight() as u64;
        if usage >= quota {
            tracing::warn!(%signer_id, %epoch, quota, "the node stores no more of this signer's statements on blocks outside the log");
        }
        self.tables.insert_value(&key, &usage);
        true
    }

    /// If `signed` contradicts a committed block of its view, samples its signer's statements from
    /// the blocks that follow. The store lacks them if it is younger than the log.
    fn search_log(&mut self, epoch: Epoch, signed: &SignedStatement) {
        let Some(block) = find_signed_block(&signed.statement) else { return };
        let committed = self.find_committed_header(epoch, block.height);
        if committed.is_none_or(|header| header.view != block.view)
            || self.is_fork_proven(epoch, signed)
            || !self.searched_signers.insert(signed.node_id)
        {
            return;
        }
        let mut found = Vec::new();
        let accept_record = |record: StatementRecord| {
            if record.signed.node_id == signed.node_id {
                found.push(ReceivedStatement { record, is_committed: true, is_logged: false });
            }
        };
        let committee = self.epochs.get_committee(epoch).ok().map(AsRef::as_ref);
        let mut extractor = Extractor { epoch, committee, accept_record };
        (block.height.0..=block.height.0 + PIPELINE_WINDOW)
            .map_while(|height| self.ledger.find_block(epoch, Height(height)))
            .for_each(|logged| extractor.extract_from_block(&logged));
        self.insert_statements(found);
    }
}
