//! Requires commits from exactly a quorum of nodes with intact disks. With more nodes running, one
//! that can no longer report or vote goes unnoticed.

use crate::host::Host;
use crate::liveness::RECOVERY_TIMEOUT;
use crate::{Simulation, Violation};

impl Simulation {
    /// Stops all hosts but a random quorum, ends the faults, and waits until that quorum has committed
    /// every entry. Then starts the others. Does nothing if no such quorum exists, or if more than `f`
    /// clocks have been wrong.
    pub fn run_exact_quorum(&mut self) -> Result<(), Violation> {
        self.resend_configuration();
        let mut voters: Vec<_> =
            (0..self.hosts.len()).filter(|it| self.is_intact_voter(&self.hosts[*it])).collect();
        let quorum = self.get_committee().quorums().quorum;
        if voters.len() < quorum
            || self.operators.pending.is_some()
            || self.environment.checker.clocks.has_exceeded_fault_model
        {
            return Ok(());
        }
        self.environment.random.shuffle_items(&mut voters);
        voters.truncate(quorum);
        tracing::debug!(time = ?self.environment.now, ?voters, "leaving exactly a quorum");
        let others: Vec<_> = (0..self.hosts.len()).filter(|it| !voters.contains(it)).collect();
        others.iter().for_each(|index| self.stop_host(*index));

        // The faults in progress overlap with the loss of the other hosts.
        let overlap = self.environment.random.draw_duration(30_000..4_000_000);
        self.submit_random_entries();
        self.run_for(overlap)?;
        self.end_benign_faults();
        if self.environment.random.draw_bool(0.5) {
            let delay = self.environment.random.draw_duration(10..1_000_000);
            self.run_for(delay)?;
            for index in self.choose_hosts().into_iter().filter(|it| voters.contains(it)) {
                self.restart_host(index);
            }
        }
        self.submit_random_entries();
        self.require_progress("exactly a quorum commits", RECOVERY_TIMEOUT, |it| {
            it.clients.count_pending() == 0
                && voters.iter().all(|index| it.is_host_current(&it.hosts[*index]))
        })?;
        self.environment.coverage.record_event("exact quorum: committed");
        others.iter().for_each(|index| self.restart_host(*index));
        Ok(())
    }

    /// Whether the host is honest, is no fault under R4, and has durably entered the newest epoch as a
    /// voter.
    fn is_intact_voter(&self, host: &Host) -> bool {
        let committee = self.get_committee();
        !host.is_byzantine
            && host.identity.is_listed(committee)
            && committee.get_voter(host.identity.node_id()).is_ok()
            && !self.environment.checker.is_rejoining(&host.identity)
            && (host.take_backup().disk.replay_log(&self.environment.genesis)).is_ok_and(
                |(recovered, ..)| recovered.state.committee().epoch() == committee.epoch(),
            )
    }
}
