//! An operator who erases disks as the nodes' readiness allows, and the check that no entry is lost.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nuvale_execution::{FullBlock, LogRecord};
use nuvale_health::{ClusterView, Health, HealthReport, Measurements};

use crate::host::Host;
use crate::{Defect, HostIndex, Simulation, StatePart, Violation};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

impl Simulation {
    /// Returns `None` if the host is down. A Byzantine host claims to have the whole history.
    fn measure_host(&self, host: &Host) -> Option<Measurements> {
        let status = host.find_status()?;
        let reports_history = !host.is_byzantine
            && self.environment.scenario.defect != Some(Defect::HealthIgnoresHistory);
        Some(Measurements {
            cluster_size: status.committed_size + status.lag_entry_count,
            // An upper bound. Only the cause's message has the number.
            missing_entry_count: (reports_history && host.disk.lacks_history())
                .then_some(status.committed_size),
            ..Measurements::new(status.state, status.committed_size)
        })
    }

    /// What the host derives from the reports of the hosts that reach it, or `None` if it is down.
    pub fn assess_health(&self, index: HostIndex) -> Option<Health> {
        let host = &self.hosts[index];
        let committee = host.find_transport_committee()?;
        let senders = self.hosts.iter().enumerate().filter(|(sender_index, sender)| {
            sender.identity.is_listed(committee) && !self.network.is_blocked((*sender_index, index))
        });
        let reports = BTreeMap::from_iter(senders.filter_map(|(_, sender)| {
            Some((sender.identity.node_id(), HealthReport::new(&self.measure_host(sender)?)))
        }));
        let view = ClusterView {
            node_id: host.identity.node_id(),
            committee,
            connected_ids: reports.keys().copied().collect(),
            reports,
            broken_enclave_ids: BTreeSet::new(),
            expects_more_reports: false,
        };
        Some(view.assess_health(&self.measure_host(host)?))
    }

    fn are_all_nodes_ready(&self) -> bool {
        (0..self.hosts.len())
            .filter(|&index| self.hosts[index].identity.is_listed(self.get_committee()))
            .all(|index| self.assess_health(index).is_some_and(|health| health.cause.is_none()))
    }

    /// The host runs no step for `duration`.
    pub fn pause_host(&mut self, index: HostIndex, duration: Duration) {
        self.hosts[index].paused_until = self.environment.now + duration;
    }

    /// Wipes `part` of the host as soon as all nodes are ready. Returns whether they were within `timeout`.
    pub fn wipe_host_when_ready(
        &mut self,
        index: HostIndex,
        part: StatePart,
        timeout: Duration,
    ) -> Result<bool, Violation> {
        let is_ready = self.run_until(POLL_INTERVAL, timeout, Self::are_all_nodes_ready)?;
        if is_ready {
            self.wipe_host(index, part);
        }
        self.check_durability().map(|()| is_ready)
    }

    /// P1: every acknowledged submission is in the log or the fetched history of an honest host.
    /// A snapshot holds no entry.
    pub(crate) fn check_durability(&self) -> Result<(), Violation> {
        let acknowledgements = self.get_acknowledgements().iter();
        let mut missing: BTreeMap<_, _> =
            acknowledgements.map(|it| (it.submission.digest(), it.first_position)).collect();
        let remove_submissions = |missing: &mut BTreeMap<_, _>, block: &FullBlock| {
            for submission in block.batches.iter().flat_map(|batch| batch.submissions()) {
                missing.remove(&submission.digest());
            }
        };
        let honest_hosts = self.hosts.iter().filter(|host| !host.is_byzantine);
        for Host { disk, .. } in honest_hosts {
            for record in &disk.get_records()[..disk.durable_count()] {
                let LogRecord::Block(block) = record else { continue };
                remove_submissions(&mut missing, block);
            }
            if !missing.is_empty()
                && let Ok((_, index, _)) = disk.replay_log(&self.environment.genesis)
            {
                missing.retain(|digest, _| !index.positions.contains_key(digest));
            }
        }
        missing.into_values().min().map_or(Ok(()), |position| Err(Violation::LostEntry(position.0)))
    }
}
