//! Disasters during a configuration change, which the recovery completes if it may have committed (C6).

use std::time::Duration;

use nuvale_consensus::Message;
use nuvale_recovery::{NextStep, Plan};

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

    /// Signs `plan`, which starts the epoch of a pending change, and then recovers that epoch.
    pub(super) fn complete_pending_change(
        &mut self,
        plan: &Plan,
        reports: &Reports,
        survivors: &Survivors,
    ) -> Result<(), Violation> {
        let plans = self.sign_plan(plan)?;
        // A later fault can start the lost hosts, and no survivor may then complete their quorum.
        survivors.honest.iter().for_each(|index| self.hosts[*index].install_plans(plans.clone()));
        let mut honest = Vec::from_iter(survivors.honest.iter().map(|it| self.activate_keys(*it)));
        let faulty = survivors.faulty.map(|index| self.activate_keys(index));
        if plan.next_step == NextStep::RecoverAgain {
            honest.retain(|index| self.hosts[*index].identity.is_listed(plans.epochs.current()));
            return self.recover_started_epoch(&plans, honest);
        }
        self.environment.coverage.record_event("pending change: its epoch ends unstarted");
        let second_plan = (self.plan_from_reports(reports, true))
            .map_err(|refusal| Violation::FailedRecovery(refusal.to_string()))?;
        assert!(
            second_plan.recovery.has_unproved_tail(),
            "no report shows that the epoch is empty"
        );
        let survivors = Survivors { honest, faulty, ..Default::default() };
        self.start_recovered_epoch(&second_plan, reports, &survivors)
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
        match self.recover_from_survivors(&Survivors { honest, ..Default::default() })? {
            true => Ok(()),
            false => Err(Violation::FailedRecovery(format!("no plan ends epoch {epoch}"))),
        }
    }
}
