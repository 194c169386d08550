//! Calls the recovery's export and plan as the manual tells operators to, and checks each plan (C6).

use std::collections::{BTreeMap, BTreeSet};

use nuvale_execution::fixtures::Tampering;
use nuvale_execution::{Commit, Recovered};
use nuvale_recovery::{
    Named, Plan, PlanOptions, RebuildError, Refusal, ReportKind, Survivor, SurvivorReport,
    UnprovedLog, UnprovedTail, build_report, get_min_survivor_count, plan_recovery,
};
use nuvale_types::{
    Committee, Configuration, Epoch, EpochChain, Header, Height, NodeId, NodeIdentity, View,
};

use super::Survivors;
use crate::host::Host;
use crate::{HostIndex, Simulation, Violation};

/// What the disaster recovery of one set of survivors would do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RecoveryOutcome {
    /// The survivors hold a certificate for the highest block that can be committed.
    Certified,
    /// The plan has a block that can be committed, and for which no survivor holds a certificate.
    Uncertified,
    /// The plan needs the operators' signatures on an unproved tail.
    Unproved,
    Refused,
}

/// The reports of honest survivors, and of at most one faulty survivor.
pub(super) struct Reports {
    all: Vec<Named<SurvivorReport>>,
    faulty_id: Option<NodeId>,
    /// Of the newest epoch at the export.
    committee: Committee,
}

impl Reports {
    pub fn has_epoch(&self, epoch: Epoch) -> bool {
        self.all.iter().any(|report| report.value.recovered.state.committee().epoch() >= epoch)
    }

    /// Returns whether there was one.
    pub fn remove_faulty_report(&mut self) -> bool {
        let faulty_id = self.faulty_id.take();
        self.all.retain(|report| Some(report.value.node_id) != faulty_id);
        faulty_id.is_some()
    }

    fn find_kind(&self, node_id: NodeId) -> Option<ReportKind> {
        self.all.iter().find(|report| report.value.node_id == node_id).map(|it| it.value.kind)
    }

    fn count_complete_honest_logs(&self) -> usize {
        let honest = self.all.iter().filter(|report| Some(report.value.node_id) != self.faulty_id);
        honest.filter(|report| report.value.kind == ReportKind::Complete).count()
    }

    /// Whether these honest reports fit two runs that commit different blocks at `height` of `view`.
    /// A report states no vote, so each node that has logged a block may have voted for it.
    fn is_fork_undecidable(&self, view: View, height: Height) -> bool {
        let epoch = self.committee.epoch();
        let mut holders_by_digest = BTreeMap::<_, BTreeSet<_>>::new();
        for Named { value: report, .. } in &self.all {
            let Recovered { state, uncommitted_blocks, .. } = &report.recovered;
            let headers = uncommitted_blocks.iter().map(|it| &it.block.header);
            let certified = state.certificate().map(|certificate| &certificate.header);
            // A later view, or a quorum's votes for one of the blocks, excludes the other.
            let is_decisive = |header: &Header| {
                header.epoch == epoch
                    && (header.view > view
                        || header.view == view && header.prepared.height >= height)
            };
            if state.get_epoch_and_height() >= (epoch, height)
                || headers.clone().chain(certified).any(is_decisive)
            {
                return false;
            }
            for header in
                headers.filter(|it| (it.epoch, it.view, it.height) == (epoch, view, height))
            {
                holders_by_digest
                    .entry(header.compute_digest())
                    .or_default()
                    .insert(report.node_id);
            }
        }
        // The lost nodes and the reports that C6 permits to be false may have voted for either block.
        let unknown_count =
            self.committee.quorums().node_count - get_min_survivor_count(&self.committee);
        let threshold = self.committee.get_one_round_threshold();
        holders_by_digest.values().filter(|it| it.len() + unknown_count >= threshold).count() > 1
    }

    /// `current` with the survivors that a pending change has removed (C7), and with `rekey` applied to each
    /// voter whose keys must be retired.
    fn edit_configuration(
        &self,
        current: &Configuration,
        mut rekey: impl FnMut(&mut NodeIdentity),
    ) -> Configuration {
        let mut next = current.clone();
        let removed = self.committee.configuration().nodes.iter().filter(|node| {
            self.find_kind(node.id).is_some() && current.iter_all_nodes().all(|it| it.id != node.id)
        });
        next.nodes.extend(removed.cloned());
        next.nodes.sort_by_key(|node| node.id);
        for node in &mut next.nodes {
            if self.find_kind(node.id) != Some(ReportKind::Complete) {
                rekey(node);
            }
        }
        next
    }
}

impl Simulation {
    /// Returns `None` if a log cannot be replayed.
    pub(super) fn export_reports(&mut self, survivors: &Survivors) -> Option<Reports> {
        let indexes = survivors.honest.iter().chain(&survivors.faulty);
        let all = indexes.map(|index| self.export_report(*index, survivors.lacks_counters));
        let all = all.collect::<Option<_>>()?;
        let faulty_id = survivors.faulty.map(|index| self.hosts[index].identity.node_id());
        Some(Reports { all, faulty_id, committee: self.get_committee().clone() })
    }

    fn export_report(
        &mut self,
        index: HostIndex,
        lacks_counter: bool,
    ) -> Option<Named<SurvivorReport>> {
        let installed_epochs = self.get_installed_epochs();
        let (host, environment) = (&self.hosts[index], &mut self.environment);
        let (recovered, committed, commits) =
            host.take_backup().disk.replay_log(&environment.genesis).ok()?;
        // A power loss can come between the write of a certificate and its commit's output.
        let epoch = environment.checker.get_newest_committee().epoch();
        let is_in_known_epoch =
            |it: &&Commit| !it.ends_epoch() || it.certificate.header.epoch < epoch;
        for commit in commits.iter().take_while(is_in_known_epoch) {
            environment.checker.check_commit(commit).expect("a logged commit is valid");
        }
        let later_proofs =
            installed_epochs.proofs().iter().skip(recovered.state.epochs().proofs().len());
        let counter = host.enclave.stored_counter.clone().filter(|_| !lacks_counter);
        // Small counts stand for the export's limit, and 0 for a report of version 0.1.0.
        let committed_count = environment.random.choose_from([0, 2, 192]);
        let (mut report, cause) = build_report(Survivor {
            node_id: host.identity.node_id(),
            host_key: host.identity.public.host_key,
            counter: counter.ok_or(UnprovedLog::LostCounter),
            attachments: Vec::new(),
            committed_blocks: committed.list_last_blocks(committed_count),
            missing_history: Default::default(),
            later_proofs: later_proofs.cloned().collect(),
            recovered,
        });
        let may_be_unproved = lacks_counter
            || host.is_byzantine
            || host.enclave.has_lost_state()
            || environment.checker.has_lost_data(&host.identity);
        assert!(
            may_be_unproved || cause.is_none(),
            "intact host {index} does not count: {cause:?}"
        );
        if host.is_byzantine && environment.random.draw_bool(0.9) {
            report.recovered =
                environment.random.choose_from(Tampering::ALL).apply(report.recovered);
        }
        Some(Named { name: format!("host {index}"), value: report })
    }

    /// The epochs up to the last recovery, which `nuvale recovery install` has saved on every machine.
    fn get_installed_epochs(&self) -> EpochChain {
        let chains = self.hosts.iter().filter_map(Host::find_installed_epochs);
        let newest = chains.max_by_key(|epochs| epochs.current().epoch());
        let genesis = || EpochChain::from_committee(Committee::clone(&self.environment.genesis));
        newest.cloned().unwrap_or_else(genesis)
    }

    pub(super) fn plan_from_reports(
        &self,
        reports: &Reports,
        accepts_unproved_tail: bool,
    ) -> Result<Plan, Refusal> {
        let rekey =
            |node: &mut NodeIdentity| *node = self.operators.get_next_identity(node.id).public;
        let options = PlanOptions {
            known_epochs: self.get_installed_epochs(),
            edit_configuration: &|current| {
                Ok(reports.edit_configuration(current.configuration(), rekey))
            },
            accepts_lost_history: false,
            accepts_unproved_tail,
        };
        plan_recovery(&reports.all, &[], &options)
    }

    /// Creates the hosts for the new keys of a plan that has edited `current`. A survivor keeps its disk.
    pub(super) fn create_rekeyed_hosts(&mut self, current: &Configuration, reports: &Reports) {
        reports.edit_configuration(current, |node| {
            self.rekey_node(node, reports.find_kind(node.id).is_some())
        });
    }

    /// For any honest survivors, however few.
    pub(super) fn check_plan_without_options(
        &self,
        reports: &Reports,
    ) -> Result<RecoveryOutcome, Violation> {
        match self.plan_from_reports(reports, false) {
            Ok(plan) => self.check_plan(&plan),
            Err(Refusal::UnprovedTail(_)) => Ok(RecoveryOutcome::Unproved),
            Err(_) => Ok(RecoveryOutcome::Refused),
        }
    }

    /// For the honest survivors that C6 needs. Leaves out a report that a refusal names, accepts a tail that
    /// is unproved although their logs are complete, and fails on a refusal that no fault explains.
    pub(super) fn plan_and_check(
        &mut self,
        reports: &mut Reports,
    ) -> Result<(Option<Plan>, RecoveryOutcome), Violation> {
        let (committee, has_faulty) = (reports.committee.clone(), reports.faulty_id.is_some());
        let mut result = self.plan_from_reports(reports, false);
        let mut is_unproved = false;
        if let Err(Refusal::UnprovedTail(UnprovedTail::TooFewSurvivors { epoch, .. })) = result {
            is_unproved = epoch > committee.epoch()
                || reports.count_complete_honest_logs() < get_min_survivor_count(&committee);
            result = self.plan_from_reports(reports, is_unproved);
        }
        let refusal = match result {
            Ok(plan) if plan.recovery.header.epoch != committee.epoch() => {
                return Err(Violation::FailedRecovery("the chain ends in another epoch".into()));
            }
            // Operators sign the loss of a fork's branches only if nothing else is possible.
            Ok(Plan { ref chain, .. }) if let Some(fork) = chain.find_dropped_fork() => {
                Refusal::UnprovedTail(UnprovedTail::Fork(fork.clone()))
            }
            Ok(plan) => {
                let outcome = self.check_plan(&plan)?;
                return Ok((
                    Some(plan),
                    if is_unproved { RecoveryOutcome::Unproved } else { outcome },
                ));
            }
            Err(refusal) => refusal,
        };
        let is_expected = match &refusal {
            Refusal::FalseReport { node_id, .. }
            | Refusal::StaleReport { node_id, .. }
            | Refusal::UnconfirmedSnapshot { node_id, .. }
                if reports.faulty_id == Some(*node_id) =>
            {
                reports.remove_faulty_report();
                self.environment.coverage.record_event("disaster: a report is named");
                if reports.has_epoch(committee.epoch()) {
                    return self.plan_and_check(reports);
                }
                true
            }
            // A node that has lost its counter may join, and its report then lacks its earlier blocks.
            Refusal::UnconfirmedSnapshot { node_id, .. } => {
                reports.find_kind(*node_id) == Some(ReportKind::Unproved)
            }
            Refusal::UnprovedTail(UnprovedTail::Fork(RebuildError::Ambiguous {
                leader_id,
                view,
                height,
                ..
            })) => {
                self.environment.checker.may_conflict(committee.epoch(), *leader_id)
                    && (has_faulty || reports.is_fork_undecidable(*view, *height))
            }
            Refusal::Rebuild(
                RebuildError::DisputedStreamHeads { .. }
                | RebuildError::UnconfirmedStreamHeads { .. },
            ) => has_faulty,
            // A pending change removes the survivors that have the newest blocks.
            Refusal::NoChainHolder(_) => self.operators.pending.is_some(),
            _ => false,
        };
        match is_expected {
            true => Ok((None, RecoveryOutcome::Refused)),
            false => Err(Violation::FailedRecovery(format!("{refusal}: {refusal:?}"))),
        }
    }

    /// The plan must have the true stream heads, and every block that votes can commit, in any epoch.
    fn check_plan(&self, plan: &Plan) -> Result<RecoveryOutcome, Violation> {
        let (checker, header, chain) =
            (&self.environment.checker, plan.recovery.header, &plan.chain);
        let committable = checker.check_rebuilt_tip(header.epoch, header.prepared)?;
        for epoch in (header.epoch.next().0..=self.get_committee().epoch().0).map(Epoch) {
            checker.check_rebuilt_tip(epoch, checker.get_committee(epoch).genesis_block())?;
        }
        checker.check_stream_heads(chain.get_certified_size(), chain.get_certified_heads())?;
        Ok(match committable.checkpoint.size > chain.get_certified_size() {
            true => RecoveryOutcome::Uncertified,
            false => RecoveryOutcome::Certified,
        })
    }
}
