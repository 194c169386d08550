//! Disasters (C5, C6): all but a few nodes lose their disks, and the operators recover the ledger.

mod pending_change;
mod planning;

use std::sync::Arc;
use std::time::Duration;

use nuvale_consensus::{Envelope, Message};
use nuvale_recovery::{NextStep, Plan, get_min_survivor_count};
use nuvale_types::fixtures::derive_operator_key;
use nuvale_types::{Committee, Epoch};

pub use self::planning::RecoveryOutcome;
use self::planning::Reports;
use crate::host::{Host, InstalledPlans};
use crate::{HostIndex, Packet, Simulation, Violation};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A survivor needs no peer for the blocks that a plan carries, so this covers only its disk.
const INSTALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Of a survivor that keeps running, unless a plan is installed earlier.
const ISOLATION_DURATION: Duration = Duration::from_secs(10);

/// The roles that a disaster gives the hosts. All others are lost.
#[derive(Clone, Default)]
struct Survivors {
    honest: Vec<HostIndex>,
    /// A Byzantine or rolled-back host, or an honest one that keeps running after its export.
    faulty: Option<HostIndex>,
    /// The faulty survivor, if it keeps running. It learns of the plan from its peers.
    running: Option<HostIndex>,
    /// The disaster has also destroyed the survivors' counters, so no report proves the tail.
    lacks_counters: bool,
}

impl Simulation {
    /// Plans a recovery from what is durable now, for several sets of survivors, and installs none.
    pub fn check_disaster_recovery(&mut self) -> Result<Vec<RecoveryOutcome>, Violation> {
        let committee = self.environment.checker.get_newest_committee().clone();
        let (faulty, honest) = self.partition_voters(&committee);
        let mut outcomes = Vec::new();
        for window in honest.windows(get_min_survivor_count(&committee)) {
            for faulty in faulty.iter().copied().map(Some).chain([None]) {
                let survivors = Survivors { honest: window.to_vec(), faulty, ..Default::default() };
                let Some(mut reports) = self.export_reports(&survivors) else { continue };
                if reports.has_epoch(committee.epoch()) {
                    outcomes.push(self.plan_and_check(&mut reports)?.1);
                }
            }
        }
        outcomes.extend(self.check_insufficient_survivors(&committee)?);
        Ok(outcomes)
    }

    /// Plans from one honest voter too few, and from the voters of the previous epoch that have missed
    /// its end. Operators pass no option, so each plan must keep every committable block.
    fn check_insufficient_survivors(
        &mut self,
        newest: &Committee,
    ) -> Result<Vec<RecoveryOutcome>, Violation> {
        let previous_epoch = Epoch(newest.epoch().0.saturating_sub(1));
        let previous = self.environment.checker.get_committee(previous_epoch).clone();
        let (_, mut lagging) = self.partition_voters(&previous);
        lagging.retain(|index| {
            self.hosts[*index].find_status().is_some_and(|status| status.epoch < newest.epoch())
        });
        let (_, honest) = self.partition_voters(newest);
        let short_windows = honest.windows((get_min_survivor_count(newest) - 1).max(1));
        let mut outcomes = Vec::new();
        for honest in short_windows.chain(lagging.windows(get_min_survivor_count(&previous))) {
            let survivors = Survivors { honest: honest.to_vec(), ..Default::default() };
            if let Some(reports) = self.export_reports(&survivors) {
                outcomes.push(self.check_plan_without_options(&reports)?);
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
        // Otherwise a logged commit has ended the epoch whose voters were chosen, or none has reached it.
        let epoch = self.get_committee().epoch();
        if reports.has_epoch(epoch.next()) || !reports.has_epoch(epoch) {
            return Ok(false);
        }
        let (mut plan, outcome) = self.plan_and_check(&mut reports)?;
        self.environment.coverage.record_event(format!("disaster: {outcome:?}"));
        // Only honest survivors start the epoch of a pending change.
        if plan.as_ref().is_some_and(|plan| plan.next_step == NextStep::RecoverAgain)
            && reports.remove_faulty_report()
        {
            plan =
                if reports.has_epoch(epoch) { self.plan_and_check(&mut reports)?.0 } else { None };
        }
        let Some(plan) = plan else { return Ok(false) };
        match plan.next_step {
            NextStep::StartNodes => self.start_recovered_epoch(&plan, &reports, survivors)?,
            _ => self.complete_pending_change(&plan, &reports, survivors)?,
        }
        Ok(true)
    }

    /// Installs `plan`, and runs until its epoch commits.
    fn start_recovered_epoch(
        &mut self,
        plan: &Plan,
        reports: &Reports,
        survivors: &Survivors,
    ) -> Result<(), Violation> {
        self.create_rekeyed_hosts(plan.chain.epochs().current().configuration(), reports);
        let lagging_survivors = &plan.carried.lagging_survivors;
        let (plans, running) = (self.sign_plan(plan)?, survivors.running);
        self.end_benign_faults();
        let committee = plans.epochs.current();
        for index in 0..self.hosts.len() {
            if !self.hosts[index].identity.is_listed(committee) {
                self.stop_host(index);
                // A later fault can start the lost hosts, which C6 excludes. Here they may be a quorum.
                if plan.recovery.has_unproved_tail() {
                    self.hosts[index].install_plans(plans.clone());
                }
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
        let (faulty, lacks_counters) =
            (faulty.or(running), running.is_none() && random.draw_bool(0.15));
        is_possible.then_some(Survivors { honest, faulty, running, lacks_counters })
    }

    fn sign_plan(&mut self, plan: &Plan) -> Result<InstalledPlans, Violation> {
        let (committee, recovery) = (plan.chain.epochs().current(), &plan.recovery);
        let operators = committee.configuration().operators.iter();
        let signatures: Vec<_> = operators
            .map(|operator| recovery.sign(operator.id, &derive_operator_key(operator.id)))
            .collect();
        let proof = recovery.build_proof(committee, &signatures).expect("the operators are listed");
        let epochs = self.environment.checker.record_recovery(Arc::new(proof))?;
        let (blocks, snapshot_id) = (plan.carried.blocks.clone(), Some(plan.snapshot_id));
        Ok(InstalledPlans { epochs, blocks, snapshot_id })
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
