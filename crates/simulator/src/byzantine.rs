//! Makes nodes Byzantine.

use std::collections::BTreeSet;
use std::time::Duration;

use nuvale_testkit::faults::iter_untimed_behavior_names;
use nuvale_types::{Batch, BatchHeader, Submission};

use crate::forger::Forger;
use crate::host::Host;
use crate::{Fault, HostIndex, Packet, Simulation, Violation};

impl Simulation {
    /// Breaks the host's enclave. From then on the checker assumes that it votes for everything, and
    /// the host conceals every conflict, so that honest nodes alone must find the evidence.
    pub fn corrupt_host(&mut self, index: HostIndex) -> Result<(), Violation> {
        let host = &mut self.hosts[index];
        (host.is_byzantine, host.is_concealing) = (true, true);
        self.environment.checker.record_broken_enclave(&self.hosts[index].identity)
    }

    /// Corrupts the host and starts a copy of it, whose index it returns.
    pub fn fork_twin(&mut self, index: HostIndex) -> Result<HostIndex, Violation> {
        self.corrupt_host(index)?;
        let mut twin = self.hosts[index].clone();
        let faults = &self.environment.scenario.faults;
        if faults.contains(&Fault::Behaviors) || faults.contains(&Fault::OmittedSkips) {
            // Behaviors hold inputs and outputs, and cannot be cloned. The twin starts from the disk.
            twin.cut_power(Duration::ZERO, &mut self.environment);
        }
        self.hosts.push(twin);
        Ok(self.hosts.len() - 1)
    }

    /// Corrupts the scenario's number of nodes, the leader first. Returns one host of each.
    pub(crate) fn corrupt_nodes(&mut self) -> Result<Vec<HostIndex>, Violation> {
        let mut candidates: Vec<_> = (0..self.hosts.len()).collect();
        self.environment.random.shuffle_items(&mut candidates);
        let leader = self.find_leader().filter(|_| self.environment.random.draw_bool(0.85));
        candidates.sort_by_key(|&index| (!self.hosts[index].is_byzantine, Some(index) != leader));
        let mut enclave_ids = BTreeSet::new();
        candidates.retain(|&index| enclave_ids.insert(self.hosts[index].identity.get_enclave_id()));
        candidates.truncate(self.environment.scenario.byzantine_count);
        candidates.iter().try_for_each(|&index| self.corrupt_host(index))?;
        Ok(candidates)
    }

    pub(crate) fn split_twins(&mut self, duration: Duration) -> Result<(), Violation> {
        let mut side = self.choose_hosts();
        for index in self.corrupt_nodes()? {
            let enclave_id = self.hosts[index].identity.get_enclave_id();
            let twin = (0..self.hosts.len()).find(|&other| {
                other != index && self.hosts[other].identity.get_enclave_id() == enclave_id
            });
            let twin = twin.map_or_else(|| self.fork_twin(index), Ok)?;
            side.remove(&twin);
            side.insert(index);
        }
        self.block_links(&side, false);
        self.schedule_healing(duration);
        self.run_load(4)
    }

    pub(crate) fn start_behaviors(&mut self) -> Result<(), Violation> {
        for index in self.corrupt_nodes()? {
            let mut names: Vec<_> =
                iter_untimed_behavior_names().filter(|name| *name != "none").collect();
            self.environment.random.shuffle_items(&mut names);
            names.truncate(self.environment.random.draw_index(1..4));
            tracing::debug!(index, ?names, "set behaviors");
            self.hosts[index].set_behaviors(names.join(","));
        }
        self.run_load(4)
    }

    /// I4. Some of these leaders also hide their votes in their reports.
    pub(crate) fn start_omitting_skips(&mut self) -> Result<(), Violation> {
        for index in self.corrupt_nodes()? {
            let names =
                self.environment.random.choose_from(["omit-skips", "omit-skips,hide-votes"]);
            self.hosts[index].set_behaviors(names.into());
        }
        self.run_load(8)
    }

    /// S2: a forging host sometimes learns a new submission first, and sends the leader a batch that
    /// appends too little of its bytes.
    pub(crate) fn send_padded_batch(&mut self, submission: Submission) {
        let is_forging = |host: &Host| host.forger.is_some() && host.is_serving();
        if let Some(sender) = self.hosts.iter().position(is_forging)
            && self.environment.random.draw_bool(0.2)
            && let Some(leader) = self.find_leader()
            && !self.hosts[leader].is_byzantine
        {
            let header = BatchHeader {
                epoch: self.get_committee().epoch(),
                origin: self.hosts[sender].identity.node_id(),
                nonce: u64::from_le_bytes(self.environment.random.draw_bytes()),
                control_records: Vec::new(),
            };
            let batch = Batch::new(header, vec![submission; 16]);
            self.deliver_packet(sender, leader, Packet::Batch(batch.into()));
        }
    }

    pub(crate) fn start_forging(&mut self) -> Result<(), Violation> {
        for index in self.corrupt_nodes()? {
            let probability = self.environment.random.choose_from([0.03, 0.2, 0.7]);
            let host = &mut self.hosts[index];
            host.forger = Some(Forger::new(host.identity.clone(), probability));
            // It can forge only the pages and evidence that it sends.
            host.is_concealing = self.environment.random.draw_bool(0.7);
        }
        Ok(())
    }
}
