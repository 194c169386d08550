//! Starts a view: reports (V2, V3), the base (V4) and the view certificate (V5).

use std::collections::BTreeMap;
use std::sync::Arc;

use nuvale_enclave::Request;
use nuvale_types::{
    BlockRef, Committee, Justification, NodeId, NodeSignature, SignedStatement, Statement,
    VerifyError, View,
};

use super::report::{ReportVerifier, VerifiedReport, compact_reports};
use super::{
    BlockKey, Chain, Core, Report, ReportedChain, Requirement, Selection, SigningPermission,
    select_base,
};
use crate::Message;

#[derive(Clone, Debug, Default)]
pub(super) struct LeaderChange {
    has_requested_report: bool,
    has_requested_view_start: bool,
    own_report: Option<Report>,
    own_view_start: Option<SignedStatement>,
    /// The result of V4 on the leader's reports.
    pub base: Option<BlockKey>,
    /// The number of log records when `base` was first found validated.
    base_record_count: Option<u64>,

    /// The remaining fields are used only by the view's leader.
    verifier: ReportVerifier,
    reports: Vec<VerifiedReport>,
    selected_reports: Vec<Report>,
    view_starts: BTreeMap<NodeId, NodeSignature>,
}

/// V3: whether the report's chain is validated, or cannot contribute to the base because the base
/// extends every commit.
fn is_report_validated(report: &VerifiedReport, chain: &Chain) -> bool {
    let (reported, tip) = (&report.chain, chain.state().tip());
    // Every quorum of reports has a vote of this view or a later one, so V4 ignores earlier votes.
    let certified_view = chain.highest_certificate().map(|highest| highest.header.view);
    chain.find_extendable(reported.vote()).is_some()
        || chain.is_obsolete(reported.vote())
        || Some(reported.view) < certified_view
        || reported
            .blocks
            .iter()
            .any(|&(height, digest)| height == tip.height && digest != tip.digest)
}

fn select_committee_base(chains: &[&ReportedChain], committee: &Committee) -> Selection {
    select_base(chains, committee.get_min_report_count(), |view| committee.get_leader(view))
}

impl Core {
    /// The next signature that the leader change needs from the enclave.
    pub(super) fn take_leader_change_request(
        &mut self,
        permission: SigningPermission,
    ) -> Option<Request> {
        let (epoch, view) = (self.config.epoch(), self.view.number);
        if self.view.has_started {
            return None;
        }
        if let Some(base @ (base_height, base_digest)) = self.view.change.base {
            // V5: an honest host signs only a base that it has validated. If its log is blocked, it
            // could not vote, and the view would only add blocks that cannot commit.
            self.chain.find_extendable(base)?;
            let record_count =
                *self.view.change.base_record_count.get_or_insert(self.log.get_record_count());
            let is_ready =
                !self.view.change.has_requested_view_start && self.log.is_durable(record_count);
            self.view.change.has_requested_view_start |= is_ready;
            return is_ready.then_some(Request::StartView {
                epoch,
                view,
                base_height,
                base_digest,
            });
        }
        let is_ready =
            !self.view.change.has_requested_report && permission.may_report && self.can_report();
        self.view.change.has_requested_report |= is_ready;
        is_ready.then_some(Request::Report { epoch, view })
    }

    /// V2, E2.
    fn can_report(&self) -> bool {
        !self.has_lost_last_vote()
            && self.get_last_vote().is_none_or(|vote| vote.view < self.view.number)
    }

    /// Keeps this node's report or view start. Returns whether it is for the current view.
    pub(super) fn record_own_statement(&mut self, signed: SignedStatement) -> bool {
        if signed.statement.view() != self.view.number {
            return false;
        }
        if let Statement::Report { last_vote, .. } = signed.statement {
            let proof =
                last_vote.and_then(|vote| self.find_vote_proof(vote)).map(Arc::unwrap_or_clone);
            self.view.change.own_report =
                Some(Report { signed, proof, lock: self.counter().lock.clone() });
        } else {
            self.view.change.own_view_start = Some(signed);
        }
        true
    }

    /// The newer of this node's report and view start, for the leader.
    pub fn build_leader_change_message(&self) -> Option<Message> {
        let change = &self.view.change;
        let build_report = || Some(Message::Report(Box::new(change.own_report.clone()?)));
        change.own_view_start.map(Message::ViewStart).or_else(build_report)
    }

    /// V5: the selected reports, for all nodes, once this node as the leader has selected them.
    pub fn build_new_view_message(&self) -> Option<Message> {
        let reports = &self.view.change.selected_reports;
        (!reports.is_empty())
            .then(|| Message::NewView { view: self.view.number, reports: reports.clone() })
    }

    /// Whether this node leads the view and still needs reports.
    pub fn is_collecting_reports(&self) -> bool {
        self.is_leader() && self.view.change.base.is_none()
    }

    /// V2.
    pub fn handle_report(&mut self, sender: NodeId, report: Report) -> Result<(), VerifyError> {
        let (view, committee) = (report.signed.statement.view(), &self.config.committee);
        if report.signed.node_id != sender {
            return Err(VerifyError::InvalidReport("the sender is not the signer"));
        }
        let is_needed = view == self.view.number
            && self.is_collecting_reports()
            && self.view.change.reports.iter().all(|known| known.chain.node_id != sender);
        if !is_needed {
            report.signed.verify(committee)?;
            if view > self.view.number && committee.get_leader(view) == self.config.node_id {
                self.early_reports.insert(sender, report);
            }
            return Ok(());
        }
        let verified = self.view.change.verifier.verify_report(report, committee)?;
        self.chain.require_chain(verified.chain.prepared(), Requirement::Certified);
        self.chain.require_chain(verified.chain.vote(), Requirement::Reported);
        self.view.change.reports.push(verified);
        Ok(())
    }

    /// The reports that arrived before this node entered their view, with their senders.
    pub fn take_early_reports(&mut self) -> Vec<(NodeId, Report)> {
        let view = self.view.number;
        self.early_reports
            .extract_if(.., |_, report| report.signed.statement.view() <= view)
            .collect()
    }

    /// The blocks that the leader change waits for, each with a node that should have it.
    pub fn list_leader_change_goals(&self) -> Vec<(BlockKey, NodeId)> {
        let change = &self.view.change;
        match change.base {
            _ if self.view.has_started => Vec::new(),
            Some(base) => vec![(base, self.get_leader_id())],
            None => {
                let waiting = change
                    .reports
                    .iter()
                    .filter(|report| !is_report_validated(report, &self.chain));
                waiting.map(|report| (report.chain.vote(), report.chain.node_id)).collect()
            }
        }
    }

    /// V3, V4: selects the base from `quorum` reports, the validated ones first, once this node has
    /// validated that base. Returns whether it has.
    pub fn try_select_base(&mut self) -> bool {
        let (committee, change) = (&self.config.committee, &mut self.view.change);
        let mut reports: Vec<_> = change.reports.iter().collect();
        reports.sort_by_cached_key(|report| !is_report_validated(report, &self.chain));
        while let Some(selected) = reports.get(..committee.quorums().quorum) {
            let chains: Vec<_> = selected.iter().map(|report| &report.chain).collect();
            match select_committee_base(&chains, committee) {
                Selection::ReplaceReport(node_id) => {
                    reports.retain(|report| report.chain.node_id != node_id)
                }
                Selection::Base(base) if self.chain.find_extendable(base).is_none() => break,
                Selection::Base(base) => {
                    change.selected_reports = compact_reports(selected, &change.reports);
                    change.base = Some(base);
                    return true;
                }
            }
        }
        false
    }

    /// V5: recomputes V4 from the leader's reports. Returns the base of `view`, unless the message
    /// says nothing new.
    pub fn verify_new_view(
        &mut self,
        sender: NodeId,
        view: View,
        reports: Vec<Report>,
    ) -> Result<Option<BlockKey>, VerifyError> {
        let committee = &self.config.committee;
        let is_known =
            view == self.view.number && (self.view.has_started || self.view.change.base.is_some());
        if sender != committee.get_leader(view) || view < self.view.number || is_known {
            return Ok(None);
        }
        let (actual, required) = (reports.len(), committee.quorums().quorum);
        if actual != required {
            return Err(VerifyError::WrongSignatureCount { actual, required });
        }
        let (mut verifier, mut chains) = (ReportVerifier::default(), BTreeMap::new());
        for report in reports {
            let report = verifier.verify_report(report, committee)?;
            let is_valid = report.view() == view
                && chains.insert(report.chain.node_id, report.chain).is_none();
            if !is_valid {
                return Err(VerifyError::InvalidReport(
                    "it is for another view, or repeats a node",
                ));
            }
        }
        for reported in chains.values() {
            self.chain.require_chain(reported.prepared(), Requirement::Certified);
        }
        match select_committee_base(&chains.values().collect::<Vec<_>>(), committee) {
            Selection::Base(base) => Ok(Some(base)),
            Selection::ReplaceReport(_) => {
                Err(VerifyError::InvalidReport("it is by a leader that signed two chains"))
            }
        }
    }

    /// `base` is the result of [`Core::verify_new_view`] for the current view.
    pub fn set_base(&mut self, base: BlockKey) {
        self.chain.require_chain(base, Requirement::Reported);
        self.view.change.base = Some(base);
    }

    /// V5: returns the base and the view certificate once `quorum` view starts name that base.
    pub fn handle_view_start(
        &mut self,
        signed: SignedStatement,
    ) -> Result<Option<(BlockRef, Justification)>, VerifyError> {
        signed.verify(&self.config.committee)?;
        let (view, quorum) = (self.view.number, self.config.quorums().quorum);
        let is_starting = self.is_leader() && !self.view.has_started;
        let base = self.view.change.base.and_then(|base| self.chain.find_extendable(base));
        let Some(base) = base.filter(|_| is_starting) else { return Ok(None) };
        let view_starts = &mut self.view.change.view_starts;
        let SignedStatement { node_id, statement, signature } = signed;
        if statement
            == (Statement::ViewStart { view, base_height: base.height, base_digest: base.digest })
        {
            view_starts.insert(node_id, NodeSignature { node_id, signature });
        }
        let signatures = view_starts.values().take(quorum).copied();
        Ok((view_starts.len() >= quorum)
            .then(|| (base, Justification::ViewStarts(signatures.collect()))))
    }
}
