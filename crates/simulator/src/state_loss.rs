//! Rolls back or wipes a host's data directory, its counter or both.

use std::collections::BTreeSet;
use std::time::Duration;

use nuvale_consensus::Message;

use crate::host::{Backup, Disk};
use crate::{HostIndex, Simulation, Violation};

/// Longer than a view timer that has backed off a few times.
const LONE_VIEW_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StatePart {
    Data,
    Counter,
    Both,
}

impl Simulation {
    /// Copies what is durable now. [`Simulation::roll_back_host`] restores the last copy.
    pub fn back_up_host(&mut self, index: HostIndex) {
        let host = &mut self.hosts[index];
        host.backups.push(host.take_backup());
    }

    /// Restarts the host with `part` of its last backup.
    pub fn roll_back_host(&mut self, index: HostIndex, part: StatePart) {
        let backup = self.hosts[index].backups.last().expect("the host has a backup").clone();
        self.restore_backup(index, backup, part, Duration::ZERO);
    }

    /// Restarts the host without `part`.
    pub fn wipe_host(&mut self, index: HostIndex, part: StatePart) {
        self.restore_backup(index, build_empty_backup(), part, Duration::ZERO);
    }

    fn restore_backup(
        &mut self,
        index: HostIndex,
        backup: Backup,
        part: StatePart,
        downtime: Duration,
    ) {
        let host = &mut self.hosts[index];
        host.cut_power(downtime, &mut self.environment);
        if part != StatePart::Counter {
            host.disk = backup.disk;
        }
        if part != StatePart::Data {
            host.enclave.stored_counter = backup.counter;
        }
        let checker = &mut self.environment.checker;
        checker.record_state_loss(&host.identity, part);
        if checker.must_detect_old_counter(host) {
            checker.record_detected_loss(&host.identity);
        }
    }

    /// R4: the node counts as a fault until it votes in a view above all in which it has signed.
    pub(crate) fn lose_state(
        &mut self,
        index: HostIndex,
        downtime: Duration,
    ) -> Result<(), Violation> {
        let environment = &mut self.environment;
        let faulty_count =
            environment.scenario.byzantine_count + environment.checker.count_rejoining_nodes();
        if faulty_count >= environment.scenario.get_max_faulty()
            || !self.may_lose_disk(self.hosts[index].identity.node_id())
        {
            return Ok(());
        }
        self.hide_history(index, downtime + LONE_VIEW_TIMEOUT)?;
        let random = &mut self.environment.random;
        let is_wipe = random.draw_bool(0.4);
        let backup = random.choose_item(&self.hosts[index].backups).filter(|_| !is_wipe).cloned();
        let part = random.choose_from([StatePart::Data, StatePart::Counter, StatePart::Both]);
        tracing::debug!(?part, is_wipe, "lost state");
        let manner = if is_wipe { "wiped" } else { "rolled back" };
        self.environment.coverage.record_event(format!("state loss: {part:?} {manner}"));
        if self.environment.checker.clocks.has_exceeded_fault_model {
            self.environment.coverage.record_event("state loss: after more than f wrong clocks");
        }
        self.restore_backup(index, backup.unwrap_or_else(build_empty_backup), part, downtime);
        self.check_durability()
    }

    /// Often makes it hard for the host to learn, within `duration`, what it has signed and committed.
    fn hide_history(&mut self, index: HostIndex, duration: Duration) -> Result<(), Violation> {
        let [is_view_hidden, are_replies_lost, are_peers_restarted] =
            [(); 3].map(|()| self.environment.random.draw_bool(0.45));
        if is_view_hidden {
            self.enter_view_alone(index)?;
        }
        if is_view_hidden || are_replies_lost {
            let muted = if are_replies_lost { self.choose_hosts() } else { BTreeSet::new() };
            self.set_packet_filter(move |sender, _, packet| match packet.find_message() {
                Some(Message::Timeouts(_)) => !is_view_hidden,
                Some(Message::PollReply { .. }) => !muted.contains(&sender),
                _ => true,
            });
            self.schedule_healing(duration);
        }
        // Restarted peers have only what is durable, and may hold no certificate of the last commit.
        if are_peers_restarted {
            self.choose_hosts().into_iter().for_each(|other| self.restart_host(other));
        }
        Ok(())
    }

    /// Makes the host report for a later view of which no other host knows: all miss the leader's
    /// messages, and their timeouts reach only this host. Afterward only timeouts are dropped.
    pub fn enter_view_alone(&mut self, index: HostIndex) -> Result<(), Violation> {
        let find_view = |simulation: &Self| Some(simulation.hosts[index].find_status()?.view);
        let initial_view = find_view(self);
        self.set_packet_filter(move |_, recipient, packet| match packet.find_message() {
            Some(Message::Heartbeat { .. } | Message::Proposal { .. } | Message::Report(_)) => {
                false
            }
            Some(Message::Timeouts(_)) => recipient == index,
            _ => true,
        });
        let step_duration = self.get_step_duration();
        self.run_until(step_duration, LONE_VIEW_TIMEOUT, |simulation| {
            find_view(simulation) > initial_view
        })?;
        self.run_for(3 * step_duration)?;
        self.set_packet_filter(|_, _, packet| {
            !matches!(packet.find_message(), Some(Message::Timeouts(_)))
        });
        Ok(())
    }
}

fn build_empty_backup() -> Backup {
    Backup { disk: Disk::default(), counter: None }
}
