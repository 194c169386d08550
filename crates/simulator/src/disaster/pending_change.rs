//! Disasters during a configuration change, which the recovery completes if it may have committed (C6).

use std::time::Duration;

use nuvale_consensus::{Message, RebuiltChain, get_min_survivor_count};
use nuvale_types::Configuration;

use super::{INSTALL_TIMEOUT, Reports, Survivors};
use crate::host::InstalledPlans;
use crate::{HostIndex, Simulation, Violation};

/// Longer than any write, as a stop with SIGTERM waits for those.
const SHUTDOWN_DELAY: Duration = Duration::from_millis(500);

impl Simulation {
    pub(crate) fn run_disaster_during_change(&mut self) -> Result<(), Violation> {
        self.end_benign_faults();
        self.wait_for_convergence()?;
        self.run_load(2)?;
        let submit_change = self.environment.random.choose_from([
            Self::change_configuration,
            Self::change_configuration,
            Self::change_max_faulty,
            Self::change_members,
        ]);
        submit_change(self);
        // Without votes, the change is logged and stays uncommitted.
        if self.environment.random.draw_bool(0.7) {
            self.set_packet_filter(|_, _, packet| {
                !matches!(packet.find_message(), Some(Message::Votes(_)))
            });
            self.schedule_healing(Duration::from_secs(1));
        }
        let submission_count = self.environment.random.draw_index(1..8);
        self.run_load(submission_count)?;
        let Some(mut survivors) = self.choose_survivors() else { return Ok(()) };
        if let Some(index) = survivors.running.take() {
            survivors.faulty = None;
            survivors.honest.push(index);
        }
        self.recover_from_survivors(&survivors).map(drop)
    }

    /// Signs the plan that starts the epoch of `pending`, and then recovers that epoch.
    pub(super) fn complete_pending_change(
        &mut self,
        mut chain: RebuiltChain,
        pending: Configuration,
        reports: &Reports,
        survivors: &Survivors,
    ) -> Result<(), Violation> {
        let (reported, carried) = (chain.epochs().current().clone(), chain.list_carried_blocks());
        let plans = self.sign_plan(&chain, pending.clone())?;
        let committee = plans.epochs.current().clone();
        // A later fault can start the lost hosts, and no survivor may then complete their quorum.
        survivors.honest.iter().for_each(|index| self.hosts[*index].install_plans(plans.clone()));
        let mut honest = Vec::from_iter(survivors.honest.iter().map(|it| self.activate_keys(*it)));
        let faulty = survivors.faulty.map(|index| self.activate_keys(index));
        let survivors = Survivors { honest: honest.clone(), faulty, running: None };

        let get_node_id = |index: &HostIndex| self.hosts[*index].identity.node_id();
        honest.retain(|index| committee.get_voter(get_node_id(index)).is_ok());
        if honest.len() >= get_min_survivor_count(&committee)
            && honest.iter().any(|index| !carried.lagging_survivors.contains(&get_node_id(index)))
        {
            return self.recover_started_epoch(&plans, honest);
        }

        self.environment.coverage.record_event("pending change: its epoch ends unstarted");
        let proof = plans.epochs.proofs().last().expect("the plan ends an epoch");
        assert!(chain.apply_recovery_proof(proof), "the plan is of this chain");
        let mut next = pending;
        // C7: a survivor that the change has removed returns with its keys.
        let removed = reported.configuration().nodes.iter().filter(|node| {
            reports.kinds.contains_key(&node.id) && committee.find_node(node.id).is_none()
        });
        next.nodes.extend(removed.cloned());
        next.nodes.sort_by_key(|node| node.id);
        for earlier in [&reported, &committee] {
            self.retire_keys(earlier.configuration(), &mut next, reports);
        }
        self.start_recovered_epoch(&chain, next, &survivors)
    }

    /// Returns the host that continues the node of host `index`, with its disk if it has new keys.
    fn activate_keys(&mut self, index: HostIndex) -> HostIndex {
        let (node_id, committee) = (self.hosts[index].identity.node_id(), self.get_committee());
        let listed = self.hosts.iter().position(|host| {
            host.identity.node_id() == node_id && host.identity.is_listed(committee)
        });
        let is_retired = !self.hosts[index].identity.is_listed(committee);
        let Some(successor) = listed.filter(|_| is_retired) else { return index };
        self.hosts[successor].disk = self.hosts[index].take_backup().disk;
        successor
    }

    /// Starts and stops the hosts `honest` in the last epoch of `plans`, and plans from their new reports.
    fn recover_started_epoch(
        &mut self,
        plans: &InstalledPlans,
        honest: Vec<HostIndex>,
    ) -> Result<(), Violation> {
        self.environment.coverage.record_event("pending change: the survivors start its epoch");
        self.end_benign_faults();
        for index in 0..self.hosts.len() {
            match honest.contains(&index) {
                true => self.hosts[index].install_plans(plans.clone()),
                false => self.stop_host(index),
            }
        }
        let epoch = plans.epochs.current().epoch();
        self.require_progress("the survivors complete the change", INSTALL_TIMEOUT, |it| {
            let mut statuses = honest.iter().map(|index| it.hosts[*index].find_status());
            statuses.all(|status| status.is_some_and(|status| status.epoch == epoch))
        })?;
        self.run_for(SHUTDOWN_DELAY)?;
        match self.recover_from_survivors(&Survivors { honest, faulty: None, running: None })? {
            true => Ok(()),
            false => Err(Violation::FailedRecovery(format!("no plan ends epoch {epoch}"))),
        }
    }
}
