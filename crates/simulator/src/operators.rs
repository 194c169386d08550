//! Operators who change the configuration (C1). No change lowers `f`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use nuvale_consensus::Timestamp;
use nuvale_types::fixtures::sign_configuration_record;
use nuvale_types::{Configuration, ConfigurationRecord, NodeId};

use crate::Simulation;
use crate::host::{Event, Host};
use crate::identity::Identity;

const RETRY_INTERVAL: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, Debug)]
pub enum Change {
    AddStandby,
    Promote,
    Remove,
    Rekey,
    /// Gives a member another member's key, which nodes refuse (C7).
    ReuseKey,
}

#[derive(Default)]
pub(crate) struct Operators {
    /// The record that is not committed yet, and when to send it again.
    pub pending: Option<(Timestamp, Arc<ConfigurationRecord>)>,
    change_count: u16,
    rekey_counts: BTreeMap<NodeId, u16>,
}

impl Operators {
    /// New keys for node `node_id`.
    pub fn generate_identity(&mut self, node_id: NodeId) -> Identity {
        let rekey_count = self.rekey_counts.entry(node_id).or_default();
        *rekey_count += 1;
        Identity::new(node_id, *rekey_count)
    }
}

impl Simulation {
    pub(crate) fn change_configuration(&mut self) {
        self.resend_configuration();
        if self.operators.pending.is_some() {
            return;
        }
        let configuration = self.environment.checker.get_newest_committee().configuration();
        let change = if !configuration.standby_nodes.is_empty() {
            Change::Promote
        } else if configuration.nodes.len() > self.environment.scenario.node_count.into() {
            Change::Remove
        } else {
            self.environment.random.choose_from([
                Change::AddStandby,
                Change::AddStandby,
                Change::Rekey,
            ])
        };
        let voter_index = self.environment.random.draw_index(0..configuration.nodes.len());
        let loses_disk = matches!(change, Change::Remove | Change::Rekey);
        if !loses_disk || self.may_lose_disk(configuration.nodes[voter_index].id) {
            self.submit_change(change, voter_index);
        }
    }

    /// J5: whether `f + 1` other nodes would answer a challenge.
    pub(crate) fn may_lose_disk(&self, node_id: NodeId) -> bool {
        let is_holder = |host: &&Host| {
            host.is_serving()
                && host.identity.is_listed(self.get_committee())
                && !host.disk.lacks_history()
        };
        let mut holder_ids: BTreeSet<_> =
            self.hosts.iter().filter(is_holder).map(|host| host.identity.node_id()).collect();
        holder_ids.remove(&node_id);
        let scenario = &self.environment.scenario;
        scenario.min_join_lag_entries.is_none()
            || holder_ids.len() > scenario.get_max_faulty() && self.operators.pending.is_none()
    }

    /// `voter_index` selects the node for `Remove` and `Rekey`. No other change may be pending.
    pub fn submit_change(&mut self, change: Change, voter_index: usize) {
        let committee = self.environment.checker.get_newest_committee().clone();
        let mut configuration = committee.configuration().clone();
        self.environment.coverage.record_event(format!("configuration: {change:?}"));
        self.operators.change_count += 1;
        self.apply_change(change, voter_index, &mut configuration);
        let record = Arc::new(sign_configuration_record(&committee, configuration));
        self.operators.pending = Some((self.environment.now, record));
    }

    fn apply_change(&mut self, change: Change, index: usize, configuration: &mut Configuration) {
        tracing::debug!(?change, voter_index = index, "changing the configuration");
        match change {
            Change::AddStandby => {
                let node_id =
                    NodeId(self.environment.scenario.node_count + self.operators.change_count);
                let identity = Identity::new(node_id, 0);
                configuration.standby_nodes.push(identity.public.clone());
                self.hosts.push(Host::new(identity, &mut self.environment));
            }
            Change::Promote => configuration.nodes.append(&mut configuration.standby_nodes),
            Change::Remove => drop(configuration.nodes.remove(index)),
            Change::ReuseKey => {
                configuration.members[0].key = configuration.members.remove(1).key;
            }
            // The old keys keep running on their machine. The new one may have a copy of its data.
            Change::Rekey => {
                let node = &mut configuration.nodes[index];
                let identity = self.operators.generate_identity(node.id);
                let mut host = Host::new(identity, &mut self.environment);
                let old_host = self.hosts.iter().find(|host| host.identity.public == *node);
                if let Some(old_host) = old_host.filter(|_| self.environment.random.draw_bool(0.5))
                {
                    host.disk = old_host.take_backup().disk;
                }
                *node = host.identity.public.clone();
                self.hosts.push(host);
            }
        }
    }

    pub(crate) fn resend_configuration(&mut self) {
        let epoch = self.environment.checker.get_newest_committee().epoch();
        let pending = self.operators.pending.take();
        let Some((_, record)) = pending.filter(|(_, record)| record.change.epoch > epoch) else {
            return;
        };
        let host_index = self.choose_serving_host();
        self.send_request(host_index, Event::Configuration(record.clone()));
        self.operators.pending = Some((self.environment.now + RETRY_INTERVAL, record));
    }
}
