//! The end of every run: once faults stop, the cluster must recover, commit and become idle.

use std::collections::BTreeMap;
use std::time::Duration;

use nuvale_consensus::{NodeState, Timestamp};

use crate::host::Host;
use crate::{HostIndex, Simulation, Violation};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Allows for clients that retry at random nodes, and for a run of Byzantine leaders.
pub(crate) const RECOVERY_TIMEOUT: Duration = Duration::from_secs(20);
/// Longer than the interval at which a node repeats its rejoin record.
const IDLE_PERIOD: Duration = Duration::from_millis(1500);
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);
/// The blocks that the lagging host misses cost more than all the rest of a run.
const LAGGING_QUORUM_PROBABILITY: f64 = 0.1;
const MAX_LAGGING_QUORUM_HOSTS: usize = 12;

impl Simulation {
    /// The honest hosts whose keys are in the newest configuration.
    fn iter_required_hosts(&self) -> impl Iterator<Item = &Host> {
        let committee = self.environment.checker.get_newest_committee();
        self.hosts.iter().filter(|host| !host.is_byzantine && host.identity.is_listed(committee))
    }

    pub(crate) fn is_host_current(&self, host: &Host) -> bool {
        let checker = &self.environment.checker;
        let committee = checker.get_newest_committee();
        let expected_state = match committee.get_voter(host.identity.node_id()) {
            Ok(_) => NodeState::Active,
            Err(_) => NodeState::Standby,
        };
        host.find_status().is_some_and(|status| {
            (status.state, status.epoch, status.committed_size)
                == (expected_state, committee.epoch(), checker.get_ledger_size())
        })
    }

    fn has_converged(&self) -> bool {
        self.clients.count_pending() == 0
            && self.operators.pending.is_none()
            && self.iter_required_hosts().all(|host| self.is_host_current(host))
    }

    pub(crate) fn describe_cluster(&self) -> String {
        let hosts = self.hosts.iter().enumerate().map(|(index, host)| {
            let role = if host.is_byzantine { "Byzantine" } else { "honest" };
            format!(
                "\n  host {index}, {role} node {}: {:?}",
                host.identity.node_id(),
                host.find_status()
            )
        });
        format!("{} pending entries{}", self.clients.count_pending(), hosts.collect::<String>())
    }

    /// Runs until every honest node is active and current, and every submission is acknowledged.
    pub fn wait_for_convergence(&mut self) -> Result<(), Violation> {
        let has_converged = self.run_until(POLL_INTERVAL, RECOVERY_TIMEOUT, Self::has_converged)?;
        has_converged.then_some(()).ok_or_else(|| Violation::NoProgress(self.describe_cluster()))
    }

    /// Byzantine nodes keep misbehaving, or stop, until the cluster has converged. They then stop,
    /// because a Byzantine leader can always cause writes.
    pub fn run_liveness_phase(&mut self) -> Result<(), Violation> {
        tracing::debug!(time = ?self.environment.now, "starting the liveness phase");
        self.end_benign_faults();
        self.limit_link_rates();
        if self.environment.random.draw_bool(0.4) {
            self.corrupt_nodes()?;
            self.stop_byzantine_hosts();
        }
        let healed_at = self.environment.now;
        self.submit_random_entries();
        self.wait_for_convergence()?;
        let recovery_seconds = (self.environment.now - healed_at).as_secs() + 1;

        self.environment.coverage.record_event(format!(
            "converged within {:>3} s",
            recovery_seconds.next_power_of_two()
        ));

        tracing::debug!(time = ?self.environment.now, "starting the idle phase");
        self.stop_byzantine_hosts();
        let converged_at = self.environment.now;
        // Evidence is sent again on each new connection, and TCP loses no packet without one.
        for host in &mut self.hosts {
            host.set_connections(BTreeMap::new(), converged_at);
        }
        self.environment.has_topology_changed = true;
        let is_idle = |simulation: &Self| {
            let quiet_since = simulation.environment.checker.last_activity_at.max(converged_at);
            simulation.environment.now >= quiet_since + IDLE_PERIOD && simulation.has_converged()
        };
        if !self.run_until(10 * POLL_INTERVAL, IDLE_TIMEOUT, is_idle)? {
            return Err(Violation::NeverIdle(self.describe_cluster()));
        }
        let has_history =
            |it: &Self| it.iter_required_hosts().all(|host| !host.disk.lacks_history());
        if !self.run_until(10 * POLL_INTERVAL, RECOVERY_TIMEOUT, has_history)? {
            return Err(Violation::NoProgress(format!("J4: {}", self.describe_cluster())));
        }
        self.check_evidence()?;
        if self.hosts.len() <= MAX_LAGGING_QUORUM_HOSTS
            && self.environment.random.draw_bool(LAGGING_QUORUM_PROBABILITY)
        {
            self.run_lagging_quorum()?;
        }
        if self.environment.checker.count_temporary_member_entries() > 0 {
            self.environment.coverage.record_event("configuration: an added member has appended");
        }
        self.environment.checker.check_entry_count(self.clients.count_submitted_entries())
    }

    /// The slowest rate is 1 MB/s for 7 nodes, and grows as the messages of a leader change do.
    fn limit_link_rates(&mut self) {
        let min_rate =
            1e6 * (f64::from(self.environment.scenario.node_count) / 7.0).max(1.0).powi(2);
        for index in 0..self.hosts.len() {
            let rate = self.environment.random.choose_from([1e6_f64, 15e6, 250e6, 250e6]);
            self.set_link_rate(index, rate.max(min_rate));
        }
    }

    /// While its archive is unreachable, the host serves no block that it had committed before.
    pub fn set_archive_reachable(&mut self, index: HostIndex, is_reachable: bool) {
        let host = &mut self.hosts[index];
        let last_header = host.iter_committed_headers().last().filter(|_| !is_reachable);
        host.last_unreachable_block = last_header.map(|header| (header.epoch, header.height));
    }

    /// Takes effect at the host's next start.
    pub fn set_catch_up_rate(&mut self, index: HostIndex, bytes_per_second: u64) {
        self.hosts[index].catch_up_bytes_per_second = Some(bytes_per_second);
    }

    pub fn set_history_rate(&mut self, index: HostIndex, bytes_per_second: Option<u64>) {
        self.hosts[index].history_bytes_per_second = bytes_per_second;
    }

    /// P5: every honest node has evidence of each conflict that honest nodes have received.
    pub fn check_evidence(&self) -> Result<(), Violation> {
        let hosts: Vec<_> = self.iter_required_hosts().collect();
        self.environment.checker.check_evidence_is_complete(&hosts)
    }

    pub(crate) fn end_benign_faults(&mut self) {
        self.heal_network();
        let now = self.environment.now;
        for host in &mut self.hosts {
            host.start_at = host.start_at.map(|_| now);
            host.paused_until = Timestamp::ZERO;
            host.writes_until_power_loss = None;
            host.end_hangs(now);
        }
    }

    fn stop_byzantine_hosts(&mut self) {
        for index in 0..self.hosts.len() {
            if self.hosts[index].is_byzantine {
                self.stop_host(index);
            }
        }
    }
}
