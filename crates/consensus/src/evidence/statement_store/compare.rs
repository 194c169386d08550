//! Finds the stored statements that conflict with a new one.
//!
//! The proposals or votes of one view lie on one chain exactly if each neighboring pair does, so a
//! statement is compared only with its neighbors. A pair whose linking header is missing is compared
//! again when that header arrives or commits. Of a pair that is far apart, only the two ends of the
//! committed headers are read.

use std::ops::Range;

use nuvale_types::limits::MAX_EVIDENCE_HEADERS;
use nuvale_types::{
    BlockId, Digest, Epoch, Evidence, EvidenceKind, Header, Height, NodeId, SignedStatement,
    Statement, VerifiedEvidence,
};

use super::deferred::StepLimitReached;
use super::map::{Key, Table};
use super::{StatementStore, StoredStatement, get_header_key, get_kind_key, get_statement_key};
use crate::evidence::record::{Slot, StatementKind, StatementRecord, get_kind, get_slot};

/// The value of `Table::AwaitedHeaders`: the header's height, and the higher statement of the pair.
type AwaitedHeader = (Height, SignedStatement);

/// How two blocks of one view are related.
enum Link {
    /// They lie on one chain, or too many of the linking headers are uncommitted.
    NoConflict,
    /// The linking headers, down to the lower block's height or to a committed block.
    Headers(Vec<Header>),
    MissingHeader(Height, Digest),
}

fn get_evidence_key(table: Table, epoch: Epoch, signer_id: NodeId, kind: EvidenceKind) -> Key {
    Key::new(table, &[epoch.0, signer_id.0.into(), kind as u64])
}

/// The prefix of the keys of all statements with the signer, kind and view of `signed`.
pub(super) fn get_view_key(epoch: Epoch, signed: &SignedStatement) -> Key {
    get_kind_key(Table::Statements, epoch, signed.node_id, get_kind(&signed.statement))
        .with_numbers(&[signed.statement.view().0])
}

fn get_reports_key(epoch: Epoch, signer_id: NodeId) -> Key {
    Key::new(Table::HidingReports, &[epoch.0, signer_id.0.into()])
}

fn find_attested_vote(report: &SignedStatement) -> Option<BlockId> {
    match report.statement {
        Statement::Report { last_vote, .. } => last_vote,
        _ => None,
    }
}

/// Whether `later` hides every vote that `earlier` hides, given that its view is not lower.
fn hides_as_much(later: &SignedStatement, earlier: &SignedStatement) -> bool {
    let [later, earlier] = [later, earlier].map(find_attested_vote);
    let get_slot = |vote: BlockId| -> Slot { (vote.view, vote.height) };
    later == earlier || later.map(get_slot) < earlier.map(get_slot)
}

impl StatementStore<'_> {
    /// `is_stored` tells whether the store has the statement, and so can compare it again later.
    pub(super) fn compare_statement(
        &mut self,
        epoch: Epoch,
        new: StoredStatement,
        is_stored: bool,
    ) {
        self.compare_or_defer(epoch, new, is_stored);
        self.find_hidden_vote(epoch, new.signed);
    }

    pub(super) fn compare_with_lower(
        &mut self,
        epoch: Epoch,
        higher: StoredStatement,
        is_stored: bool,
    ) -> Result<(), StepLimitReached> {
        let mut keys =
            get_view_key(epoch, &higher.signed)..get_statement_key(epoch, &higher.signed);
        let mut ancestors = Vec::new();
        for _ in 0..MAX_EVIDENCE_HEADERS {
            let Some((key, lower)) = self.tables.find_last(keys.clone()) else { break };
            self.compare_neighbors(epoch, lower, higher, is_stored, &mut ancestors)?;
            if !self.is_view_misstated(epoch, lower) {
                break;
            }
            keys.end = key;
        }
        Ok(())
    }

    pub(super) fn compare_with_higher(
        &mut self,
        epoch: Epoch,
        lower: StoredStatement,
        is_stored: bool,
    ) -> Result<(), StepLimitReached> {
        let mut keys = get_statement_key(epoch, &lower.signed).get_end()
            ..get_view_key(epoch, &lower.signed).get_end();
        for _ in 0..MAX_EVIDENCE_HEADERS {
            let Some((key, higher)) = self.tables.find_first(keys.clone()) else { break };
            self.compare_neighbors(epoch, lower, higher, is_stored, &mut Vec::new())?;
            if !self.is_view_misstated(epoch, higher) {
                // The header that shows the misstatement may be newer than both neighbors.
                if self.is_view_misstated(epoch, lower) {
                    self.compare_with_lower(epoch, higher, is_stored)?;
                }
                break;
            }
            keys.start = key.get_end();
        }
        Ok(())
    }

    /// Whether the statement names a known header with another view than its own. It is then the
    /// higher statement of no evidence, so it does not count as a neighbor.
    fn is_view_misstated(&mut self, epoch: Epoch, stored: StoredStatement) -> bool {
        let block = stored.signed.statement.find_block().filter(|_| !stored.is_committed);
        block.is_some_and(|BlockId { view, height, digest }| {
            self.find_header(epoch, height, digest).is_some_and(|header| header.view != view)
        })
    }

    fn compare_neighbors(
        &mut self,
        epoch: Epoch,
        lower: StoredStatement,
        higher: StoredStatement,
        are_stored: bool,
        ancestors: &mut Vec<Header>,
    ) -> Result<(), StepLimitReached> {
        self.count_step()?;
        let (first, second) = (lower.signed, higher.signed);
        let blocks = first.statement.find_block().zip(second.statement.find_block());
        let Some((lower_block, higher_block)) = blocks else {
            self.keep_conflict(epoch, first, second, Vec::new());
            return Ok(());
        };
        if lower.is_committed && higher.is_committed || self.is_fork_proven(epoch, &first) {
            return Ok(());
        }
        let is_distant = higher_block.height.0 - lower_block.height.0 > MAX_EVIDENCE_HEADERS as u64;
        let kind = first.statement.get_conflict_kind();
        if is_distant && self.has_evidence(Table::DistantEvidence, epoch, first.node_id, kind) {
            return Ok(());
        }
        // It is the neighbor of each later committed statement too, when its header may be archived.
        if are_stored
            && higher.is_committed
            && self.is_committed(&StatementRecord { epoch, signed: first, headers: Vec::new() })
        {
            let committed = StoredStatement { is_committed: true, ..lower };
            self.tables.insert_value(&get_statement_key(epoch, &first), &committed);
            return Ok(());
        }
        match self.link_blocks(epoch, lower_block, higher_block, is_distant, ancestors)? {
            Link::Headers(headers) if is_distant => {
                let evidence =
                    Evidence { node_id: first.node_id, kind, epoch, first, second, headers };
                if self.check_distant_evidence(evidence).is_none() && are_stored {
                    self.queue_comparison(epoch, first);
                }
            }
            Link::Headers(headers) => self.keep_conflict(epoch, first, second, headers),
            Link::MissingHeader(height, digest) if are_stored => {
                let key = get_header_key(Table::AwaitedHeaders, epoch, height, digest)
                    .with_bytes(&get_statement_key(epoch, &second).0);
                self.tables.insert_value(&key, &(height, second));
                // The header may be committed, in history that the node cannot read yet.
                let searched_key = Key::new(Table::SearchedHeights, &[epoch.0]);
                if self.tables.get_value(&searched_key) >= Some(height)
                    && self.find_committed_header(epoch, height).is_none()
                {
                    self.tables.insert_value(&searched_key, &Height(height.0 - 1));
                }
            }
            Link::MissingHeader(..) | Link::NoConflict => {}
        }
        Ok(())
    }

    /// Walks from `higher` down to the height of `lower`. `ancestors` has the headers that earlier
    /// calls for `higher` have found, highest first.
    fn link_blocks(
        &mut self,
        epoch: Epoch,
        lower: BlockId,
        higher: BlockId,
        is_distant: bool,
        ancestors: &mut Vec<Header>,
    ) -> Result<Link, StepLimitReached> {
        loop {
            let height = Height(higher.height.0 - ancestors.len() as u64);
            let digest = ancestors.last().map_or(higher.digest, |child| child.parent);
            if height == lower.height {
                return Ok(match digest == lower.digest {
                    true => Link::NoConflict,
                    false => Link::Headers(ancestors.iter().rev().copied().collect()),
                });
            }
            self.count_step()?;
            let Some(header) = self.find_header(epoch, height, digest) else {
                return Ok(Link::MissingHeader(height, digest));
            };
            let is_committed = self.find_committed_header(epoch, height) == Some(header);
            if is_committed && is_distant {
                return Ok(Link::Headers(ancestors.iter().rev().copied().collect()));
            }
            // Two committed blocks need none of the headers between them read.
            if is_committed && self.is_committed_digest(epoch, lower)
                || ancestors.is_empty() && header.view != higher.view
                || ancestors.len() == MAX_EVIDENCE_HEADERS
            {
                return Ok(Link::NoConflict);
            }
            ancestors.push(header);
        }
    }

    /// Keeps `evidence` if the log confirms it. Returns `None` if the lowest linking header is unreadable.
    fn check_distant_evidence(&mut self, evidence: Evidence) -> Option<()> {
        let (epoch, lower) = (evidence.epoch, evidence.first.statement.find_block()?);
        let omitted_count = evidence.get_distance() - evidence.headers.len() as u64;
        let lowest = self.find_committed_header(epoch, lower.height.next())?;
        let highest = self.find_committed_header(epoch, Height(lower.height.0 + omitted_count))?;
        if lowest.parent != lower.digest
            && let Ok(committee) = self.epochs.get_committee(epoch)
            && let Ok(verifier) = evidence.start_verification(committee)
            && let Ok(verified) = verifier.finish_with_log(&lowest, &highest)
        {
            self.store_evidence(Table::DistantEvidence, verified);
        }
        Some(())
    }

    fn find_header(&mut self, epoch: Epoch, height: Height, digest: Digest) -> Option<Header> {
        self.find_stored_header(epoch, height, digest).or_else(|| {
            let committed = self.find_committed_header(epoch, height);
            committed.filter(|header| header.compute_digest() == digest)
        })
    }

    fn is_committed_digest(&mut self, epoch: Epoch, block: BlockId) -> bool {
        let child = self.find_committed_header(epoch, block.height.next());
        child.is_some_and(|child| child.parent == block.digest)
    }

    pub(super) fn find_stored_header(
        &self,
        epoch: Epoch,
        height: Height,
        digest: Digest,
    ) -> Option<Header> {
        self.tables.get_value(&get_header_key(Table::Headers, epoch, height, digest))
    }

    pub(super) fn store_header(&mut self, epoch: Epoch, header: &Header) {
        let (height, digest) = (header.height, header.compute_digest());
        self.tables.insert_value(&get_header_key(Table::Headers, epoch, height, digest), header);
        let awaiting_keys = get_header_key(Table::AwaitedHeaders, epoch, height, digest);
        self.compare_awaiting_statements(epoch, awaiting_keys.get_range());
    }

    /// Compares again the pairs that await a header at a height that has committed since.
    pub(super) fn link_newly_committed_headers(&mut self) {
        let mut remaining_keys = Key::new(Table::AwaitedHeaders, &[]).get_range();
        while let Some((key, _)) = self.tables.find_first::<AwaitedHeader>(remaining_keys.clone()) {
            let epoch = key.get_epoch();
            let searched_key = Key::new(Table::SearchedHeights, &[epoch.0]);
            let awaited_key = Key::new(Table::AwaitedHeaders, &[epoch.0]);
            remaining_keys.start = awaited_key.get_end();
            loop {
                let searched: Height = self.tables.get_value(&searched_key).unwrap_or_default();
                let keys = awaited_key.with_numbers(&[searched.0]).get_end()..awaited_key.get_end();
                let next = self.tables.find_first::<AwaitedHeader>(keys);
                let header =
                    next.and_then(|(_, (height, _))| self.find_committed_header(epoch, height));
                let Some(header) = header else { break };
                self.tables.insert_value(&searched_key, &header.height);
                let keys = awaited_key.with_numbers(&[header.height.0]);
                let keys = keys.with_digest(header.compute_digest()).get_range();
                self.compare_awaiting_statements(epoch, keys);
            }
        }
    }

    fn compare_awaiting_statements(&mut self, epoch: Epoch, keys: Range<Key>) {
        let awaiting: Vec<_> = self.tables.iter_range::<AwaitedHeader>(keys).collect();
        for (key, (_, signed)) in awaiting {
            self.tables.remove_value(&key);
            if !self.has_allowance(&signed) {
                self.defer_comparison(epoch, signed);
            } else if let Some(stored) = self.find_statement(&get_statement_key(epoch, &signed)) {
                self.compare_statement(epoch, stored, true);
            }
        }
    }

    /// Keeps `Table::HidingReports` free of reports that a later one makes redundant. The attested
    /// votes then rise with the views, so the next report after a vote is the one that hides most.
    pub(super) fn index_hiding_report(&mut self, epoch: Epoch, report: SignedStatement) {
        if get_kind(&report.statement) != StatementKind::Report {
            return;
        }
        let reports_key = get_reports_key(epoch, report.node_id);
        let key = reports_key.with_numbers(&[report.statement.view().0]);
        if let Some((later_key, later)) = self.tables.find_first(key.clone()..reports_key.get_end())
        {
            if hides_as_much(&later, &report) {
                return;
            }
            // Two reports for one view attest different blocks of one slot. Each hides the other's.
            if later_key == key && !hides_as_much(&report, &later) {
                return self.tables.insert_value(&key.with_bytes(&[0]), &report);
            }
        }
        while let Some((earlier_key, earlier)) =
            self.tables.find_last(reports_key.clone()..key.get_end())
            && hides_as_much(&report, &earlier)
        {
            self.tables.remove_value(&earlier_key);
        }
        self.tables.insert_value(&key, &report);
    }

    /// Takes two candidates, because the first may name the very block that `signed` names, and
    /// the second another block of that view and height.
    fn find_hidden_vote(&mut self, epoch: Epoch, signed: SignedStatement) {
        let (view, _) = get_slot(&signed.statement);
        let pairs: Vec<_> = match signed.statement {
            Statement::Vote(_) => {
                let reports_key = get_reports_key(epoch, signed.node_id);
                let keys = reports_key.with_numbers(&[view.0]).get_end()..reports_key.get_end();
                self.tables.iter_range(keys).take(2).map(|(_, report)| (signed, report)).collect()
            }
            Statement::Report { .. } => {
                let votes_key =
                    get_kind_key(Table::Statements, epoch, signed.node_id, StatementKind::Vote);
                let keys = votes_key.clone()..votes_key.with_numbers(&[view.0]);
                let votes = self.tables.iter_range_backward::<StoredStatement>(keys);
                votes.take(2).map(|(_, vote)| (vote.signed, signed)).collect()
            }
            Statement::Proposal(_) | Statement::ViewStart { .. } => return,
        };
        for (vote, report) in pairs {
            self.keep_conflict(epoch, vote, report, Vec::new());
        }
    }

    /// Whether evidence shows that the signer has signed two conflicting statements of this kind. Evidence
    /// with omitted headers does not count, so that the search for a shorter proof continues.
    pub(super) fn is_fork_proven(&self, epoch: Epoch, signed: &SignedStatement) -> bool {
        let kind = signed.statement.get_conflict_kind();
        self.has_evidence(Table::Evidence, epoch, signed.node_id, kind)
    }

    fn has_evidence(
        &self,
        table: Table,
        epoch: Epoch,
        signer_id: NodeId,
        kind: EvidenceKind,
    ) -> bool {
        self.tables.0.get_value(&get_evidence_key(table, epoch, signer_id, kind).0).is_some()
    }

    fn keep_conflict(
        &mut self,
        epoch: Epoch,
        first: SignedStatement,
        second: SignedStatement,
        headers: Vec<Header>,
    ) {
        if let Some(evidence) = Evidence::from_statements(epoch, first, second, headers)
            && !self.has_evidence(Table::Evidence, epoch, evidence.node_id, evidence.kind)
            && let Ok(verified) =
                self.epochs.get_committee(epoch).and_then(|committee| evidence.verify(committee))
        {
            self.store_evidence(Table::Evidence, verified);
        }
    }

    /// The evidence is stored with the statements, so that no crash separates the two.
    fn store_evidence(&mut self, table: Table, evidence: VerifiedEvidence) {
        let key = get_evidence_key(table, evidence.epoch, evidence.node_id, evidence.kind);
        self.tables.insert_value(&key, &*evidence);
        self.response.evidence.push(evidence);
    }
}
