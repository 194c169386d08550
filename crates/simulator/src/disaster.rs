//! Disasters (C5, C6): all but a few nodes lose their disks, and the operators recover the ledger.

mod pending_change;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use nuvale_consensus::{Envelope, Message, RebuildError, RebuiltChain, get_min_survivor_count};
use nuvale_execution::fixtures::Tampering;
use nuvale_execution::{Commit, Recovered};
use nuvale_operator_rules::{
    PlanError, ReportKind, SurvivorError, check_counter, check_retired_keys,
};
use nuvale_types::fixtures::derive_operator_key;
use nuvale_types::{Committee, Configuration, NodeId, RecoveryPlan};

use crate::host::{Host, InstalledPlans};
use crate::{HostIndex, Packet, Simulation, Violation};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A survivor needs no peer for the blocks that a plan carries, so this covers only its disk.
const INSTALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Of a survivor that keeps running, unless a plan is installed earlier.
const ISOLATION_DURATION: Duration = Duration::from_secs(10);

/// What the disaster recovery of one set of survivors would do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RecoveryOutcome {
    /// The survivors hold a certificate for the highest block that can be committed.
    Certified,
    /// The plan has a block that can be committed, and for which no survivor holds a certificate.
    Uncertified,
    Refused,
}

/// The reports of the fewest honest survivors that C6 allows, and of at most one faulty survivor.
struct Reports {
    by_node: BTreeMap<NodeId, Recovered>,
    kinds: BTreeMap<NodeId, ReportKind>,
    faulty_id: Option<NodeId>,
}

/// The roles that a disaster gives the hosts. All others are lost.
struct Survivors {
    honest: Vec<HostIndex>,
    /// A Byzantine or rolled-back host, or an honest one that keeps running after its export.
    faulty: Option<HostIndex>,
    /// The faulty survivor, if it keeps running. It learns of the plan from its peers.
    running: Option<HostIndex>,
}

impl Simulation {
    /// Plans a recovery from what is durable now, for several sets of survivors, and installs none.
    pub fn check_disaster_recovery(&mut self) -> Result<Vec<RecoveryOutcome>, Violation> {
        let committee = self.environment.checker.get_newest_committee().clone();
        let (faulty, honest) = self.partition_voters(&committee);
        let mut outcomes = Vec::new();
        for window in honest.windows(get_min_survivor_count(&committee)) {
            for faulty in faulty.iter().copied().map(Some).chain([None]) {
                let survivors = Survivors { honest: window.to_vec(), faulty, running: None };
                let Some(mut reports) = self.export_reports(&survivors) else { continue };
                outcomes.push(self.rebuild_chain(&mut reports)?.1);
            }
        }
        Ok(outcomes)
    }

    /// Destroys all but a few nodes, installs the operators' plan, and runs until the new epoch
    /// commits. If the operators get no plan, the nodes turn out to be intact.
    pub(crate) fn run_disaster(&mut self) -> Result<(), Violation> {
        let survivors = self.choose_survivors().filter(|_| self.operators.pending.is_none());
        survivors.map_or(Ok(()), |survivors| self.recover_from_survivors(&survivors).map(drop))
    }

    /// Returns whether the operators have got a plan.
    fn recover_from_survivors(&mut self, survivors: &Survivors) -> Result<bool, Violation> {
        if let Some(index) = survivors.running {
            // Proposals then wait for its vote until the plan is signed.
            if self.environment.random.draw_bool(0.8) {
                self.hosts[index].paused_until = self.environment.now + ISOLATION_DURATION;
                self.run_load(6)?;
            }
            self.block_links(&[index].into(), false);
            self.schedule_healing(ISOLATION_DURATION);
            let submission_count = self.environment.random.draw_index(4..24);
            self.run_load(submission_count)?;
        }
        let running = survivors.running;
        for (index, host) in self.hosts.iter_mut().enumerate() {
            if Some(index) != running {
                host.cut_power(Duration::ZERO, &mut self.environment);
            }
        }
        let Some(mut reports) = self.export_reports(survivors) else { return Ok(false) };
        // A logged commit has ended the epoch whose voters were chosen.
        let epoch = self.get_committee().epoch();
        if reports.by_node.values().any(|report| report.state.committee().epoch() > epoch) {
            return Ok(false);
        }
        let (chain, outcome) = self.rebuild_chain(&mut reports)?;
        self.environment.coverage.record_event(format!("disaster: {outcome:?}"));
        let Some(chain) = chain else { return Ok(false) };
        if let Some(record) = chain.find_pending_record() {
            let pending = record.change.configuration.clone();
            self.complete_pending_change(chain, pending, &reports, survivors)?;
        } else {
            let current = chain.epochs().current().configuration();
            let mut next = current.clone();
            self.retire_keys(current, &mut next, &reports);
            self.start_recovered_epoch(&chain, next, survivors)?;
        }
        Ok(true)
    }

    /// Installs the plan that ends `chain` with `configuration`, and runs until its epoch commits.
    fn start_recovered_epoch(
        &mut self,
        chain: &RebuiltChain,
        configuration: Configuration,
        survivors: &Survivors,
    ) -> Result<(), Violation> {
        let lagging_survivors = chain.list_carried_blocks().lagging_survivors;
        let (plans, running) = (self.sign_plan(chain, configuration)?, survivors.running);
        self.end_benign_faults();
        let committee = plans.epochs.current();
        for index in 0..self.hosts.len() {
            if !self.hosts[index].identity.is_listed(committee) {
                self.stop_host(index);
            } else if Some(index) != running {
                self.hosts[index].install_plans(plans.clone());
            } else if self.environment.random.draw_bool(0.8) {
                // C5: a peer's proof arrives before the host can sign, or fetch the blocks that it lacks.
                let proof = plans.epochs.proofs().last().expect("the plan ends an epoch").clone();
                let (epoch, message) =
                    (proof.certificate.header.epoch, Message::RecoveryProof(proof));
                self.deliver_packet(
                    survivors.honest[0],
                    index,
                    Packet::Message(Envelope { epoch, message }),
                );
            }
        }
        let is_served = |index: &HostIndex| {
            let identity = &self.hosts[*index].identity;
            identity.is_listed(committee) && !lagging_survivors.contains(&identity.node_id())
        };
        let served: Vec<_> = survivors.honest.iter().copied().filter(is_served).collect();
        if let Some(&index) = self.environment.random.choose_item(&served) {
            self.check_install_without_peers(index, committee)?;
        }
        self.wait_for_convergence()
    }

    /// The voters whose logs may lack history or a block that they voted for, and the others.
    fn partition_voters(&self, committee: &Committee) -> (Vec<HostIndex>, Vec<HostIndex>) {
        let is_voter = |host: &Host| {
            host.identity.is_listed(committee)
                && committee.get_voter(host.identity.node_id()).is_ok()
        };
        let checker = &self.environment.checker;
        let is_faulty = |host: &Host| {
            host.is_byzantine || host.disk.lacks_history() || checker.has_lost_data(&host.identity)
        };
        let voters = (0..self.hosts.len()).filter(|index| is_voter(&self.hosts[*index]));
        voters.partition(|index| is_faulty(&self.hosts[*index]))
    }

    fn choose_survivors(&mut self) -> Option<Survivors> {
        let committee = self.environment.checker.get_newest_committee().clone();
        let (faulty, mut honest) = self.partition_voters(&committee);
        let random = &mut self.environment.random;
        random.shuffle_items(&mut honest);
        let others = honest.split_off(get_min_survivor_count(&committee).min(honest.len()));
        let faulty = random.choose_item(&faulty).copied().filter(|_| random.draw_bool(0.7));
        let running = others.first().copied().filter(|_| faulty.is_none() && random.draw_bool(0.8));
        let is_possible = honest.len() == get_min_survivor_count(&committee);
        is_possible.then_some(Survivors { honest, faulty: faulty.or(running), running })
    }

    /// Returns `None` if no survivor has reached the epoch from which they were chosen.
    fn export_reports(&mut self, survivors: &Survivors) -> Option<Reports> {
        let (mut by_node, mut kinds) = (BTreeMap::new(), BTreeMap::new());
        for &index in survivors.honest.iter().chain(&survivors.faulty) {
            let (host, environment) = (&self.hosts[index], &mut self.environment);
            let (mut report, committed, commits) =
                host.take_backup().disk.replay_log(&environment.genesis).ok()?;
            // A power loss can come between the write of a certificate and its commit's output.
            let epoch = environment.checker.get_newest_committee().epoch();
            let is_in_known_epoch =
                |it: &&Commit| !it.ends_epoch() || it.certificate.header.epoch < epoch;
            for commit in commits.iter().take_while(is_in_known_epoch) {
                environment.checker.check_commit(commit).expect("a logged commit is valid");
            }
            // The operators override each refusal, also for the faulty survivor's incomplete log.
            let counter = host.enclave.stored_counter.ok_or(SurvivorError::LostCounter);
            let kind = match counter.and_then(|counter| check_counter(&counter, &report)) {
                Ok(()) => ReportKind::Ordinary,
                Err(error) => {
                    let has_lost_data = environment.checker.has_lost_data(&host.identity);
                    let is_expected =
                        host.is_byzantine || has_lost_data || host.enclave.has_lost_state();
                    assert!(is_expected, "the export refuses intact host {index}: {error}");
                    ReportKind::CounterIgnored
                }
            };
            kinds.insert(host.identity.node_id(), kind);
            // Small counts stand for the export's limit, and 0 for a report of version 0.1.0.
            let committed_count = environment.random.choose_from([0, 2, 192]);
            report.uncommitted_blocks.splice(0..0, committed.list_last_blocks(committed_count));
            if host.is_byzantine && environment.random.draw_bool(0.9) {
                report = environment.random.choose_from(Tampering::ALL).apply(report);
            }
            by_node.insert(host.identity.node_id(), report);
        }
        let epoch = self.environment.checker.get_newest_committee().epoch();
        let faulty_id = survivors.faulty.map(|index| self.hosts[index].identity.node_id());
        let has_epoch = by_node.values().any(|report| report.state.committee().epoch() == epoch);
        has_epoch.then_some(Reports { by_node, kinds, faulty_id })
    }

    /// Leaves out a report that the rebuild names, and checks that the chain has the true stream
    /// heads and every block that votes can commit.
    fn rebuild_chain(
        &mut self,
        reports: &mut Reports,
    ) -> Result<(Option<RebuiltChain>, RecoveryOutcome), Violation> {
        let checker = &self.environment.checker;
        let committee = checker.get_newest_committee();
        let chain = match RebuiltChain::new(&reports.by_node) {
            Ok(chain) if chain.epochs().current().epoch() == committee.epoch() => chain,
            Ok(_) if reports.faulty_id.is_some() => return Ok((None, RecoveryOutcome::Refused)),
            // With 4 nodes, one honest survivor and the lost nodes can have committed either block.
            Err(RebuildError::Ambiguous { leader_id, .. })
                if checker.may_conflict(committee.epoch(), leader_id)
                    && (reports.faulty_id.is_some()
                        || committee.get_one_round_threshold() == committee.quorums().quorum) =>
            {
                return Ok((None, RecoveryOutcome::Refused));
            }
            Err(
                RebuildError::DisputedStreamHeads { .. }
                | RebuildError::UnconfirmedStreamHeads { .. },
            ) if reports.faulty_id.is_some() => {
                return Ok((None, RecoveryOutcome::Refused));
            }
            // A node that has lost its counter may join, and its report then lacks its earlier blocks.
            Err(RebuildError::UnconfirmedSnapshot { node_id })
                if reports.kinds[&node_id] == ReportKind::CounterIgnored =>
            {
                return Ok((None, RecoveryOutcome::Refused));
            }
            Ok(_) => {
                return Err(Violation::FailedRecovery("the chain ends in another epoch".into()));
            }
            Err(error) => {
                let named =
                    error.find_faulty_survivor().filter(|id| reports.faulty_id == Some(*id));
                let named = named.ok_or(Violation::FailedRecovery(error.to_string()))?;
                reports.by_node.remove(&named);
                reports.kinds.remove(&named);
                self.environment.coverage.record_event("disaster: a report is named");
                let has_epoch =
                    |report: &Recovered| report.state.committee().epoch() == committee.epoch();
                return match reports.by_node.values().any(has_epoch) {
                    true => self.rebuild_chain(reports),
                    false => Ok((None, RecoveryOutcome::Refused)),
                };
            }
        };
        let RecoveryPlan { header, .. } = chain.build_plan(committee.configuration().clone());
        let committable = checker.check_rebuilt_tip(header.epoch, header.prepared)?;
        checker.check_stream_heads(chain.get_certified_size(), chain.get_certified_heads())?;
        let outcome = match committable.checkpoint.size > chain.get_certified_size() {
            true => RecoveryOutcome::Uncertified,
            false => RecoveryOutcome::Certified,
        };
        Ok((Some(chain), outcome))
    }

    /// Replaces in `next` only the keys of `earlier` that must be retired. A survivor keeps its disk.
    fn retire_keys(
        &mut self,
        earlier: &Configuration,
        next: &mut Configuration,
        reports: &Reports,
    ) {
        while let Err(PlanError::KeptKeys { node_id, .. }) =
            check_retired_keys(earlier, next, &reports.kinds)
        {
            let node = next.nodes.iter_mut().find(|node| node.id == node_id);
            self.rekey_node(node.expect("the node votes"), reports.kinds.contains_key(&node_id));
        }
    }

    fn sign_plan(
        &mut self,
        chain: &RebuiltChain,
        configuration: Configuration,
    ) -> Result<InstalledPlans, Violation> {
        let (committee, plan) = (chain.epochs().current(), chain.build_plan(configuration));
        let operators = committee.configuration().operators.iter();
        let signatures: Vec<_> = operators
            .map(|operator| plan.sign(operator.id, &derive_operator_key(operator.id)))
            .collect();
        let proof = plan.build_proof(committee, &signatures).expect("the operators are listed");
        let epochs = self.environment.checker.record_recovery(Arc::new(proof))?;
        let snapshot_id = Some(chain.compute_snapshot_id(epochs.current()));
        Ok(InstalledPlans { epochs, blocks: chain.list_carried_blocks().blocks, snapshot_id })
    }

    /// A survivor that lacks no older block ends the epoch although all other nodes stay down.
    fn check_install_without_peers(
        &mut self,
        index: HostIndex,
        committee: &Committee,
    ) -> Result<(), Violation> {
        self.block_links(&[index].into(), false);
        self.schedule_healing(INSTALL_TIMEOUT);
        let has_ended_epoch = |simulation: &Self| {
            simulation.hosts[index]
                .find_status()
                .is_some_and(|status| status.epoch == committee.epoch())
        };
        if !self.run_until(POLL_INTERVAL, INSTALL_TIMEOUT, has_ended_epoch)? {
            let cause = format!("host {index} cannot end the epoch with the plan's blocks");
            return Err(Violation::FailedRecovery(cause));
        }
        self.heal_network();
        Ok(())
    }
}
