//! Operators who change the configuration (C1).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use nuvale_consensus::{NodeState, Timestamp};
use nuvale_operator_rules::{
    ChallengeAnswer, HistoryChallenge, ReportedStatus, ReportedStatuses, check_readiness,
    find_reference_size,
};
use nuvale_types::fixtures::sign_configuration_record;
use nuvale_types::{
    Configuration, ConfigurationRecord, Digest, FormatVersion, NodeId, NodeIdentity,
};

use crate::host::{Environment, Event, Host};
use crate::identity::Identity;
use crate::members::TemporaryMember;
use crate::{Simulation, StatePart};

const RETRY_INTERVAL: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, Debug)]
pub enum Change {
    AddStandby,
    Promote,
    Remove,
    Rekey,
    /// Activates the latest format version (C11).
    Activate,
    /// Gives a member another member's key, which nodes refuse (C7).
    ReuseKey,
}

#[derive(Default)]
pub(crate) struct Operators {
    /// The record that is not committed yet, and when to send it again.
    pub pending: Option<(Timestamp, Arc<ConfigurationRecord>)>,
    pub temporary_member: TemporaryMember,
    change_count: u16,
    rekey_counts: BTreeMap<NodeId, u16>,
}

impl Operators {
    /// New keys for node `node_id`.
    fn generate_identity(&mut self, node_id: NodeId) -> Identity {
        let identity = self.get_next_identity(node_id);
        *self.rekey_counts.entry(node_id).or_default() += 1;
        identity
    }

    /// The keys that node `node_id` gets at its next rotation.
    pub fn get_next_identity(&self, node_id: NodeId) -> Identity {
        Identity::new(node_id, self.rekey_counts.get(&node_id).map_or(1, |count| count + 1))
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
        let is_allowed = match change {
            Change::Remove | Change::Rekey => {
                self.may_lose_disk(configuration.nodes[voter_index].id)
            }
            Change::Promote => self.may_promote(),
            Change::AddStandby | Change::Activate | Change::ReuseKey => true,
        };
        if is_allowed {
            self.submit_change(change, voter_index);
        }
        // A standby node's lost state is none of the `f` faults of its epoch.
        if matches!(change, Change::AddStandby) && self.environment.random.draw_bool(0.3) {
            self.environment.coverage.record_event("configuration: a standby node has lost state");
            self.wipe_host(self.hosts.len() - 1, StatePart::Counter);
        }
    }

    /// Sets another `f` within the scenario's range.
    pub(crate) fn change_max_faulty(&mut self) {
        self.resend_configuration();
        let mut next = self.get_committee().configuration().clone();
        let Environment { scenario, random, .. } = &mut self.environment;
        let (lowest, current) = (scenario.get_max_faulty(), usize::from(next.max_faulty));
        let others = (lowest..=lowest + scenario.max_faulty_reduction).filter(|it| *it != current);
        let Some(max_faulty) = random.choose_item(others) else { return };
        if self.operators.pending.is_none() {
            next.max_faulty = max_faulty as u16;
            let direction = if max_faulty < current { "lower" } else { "higher" };
            self.environment.coverage.record_event(format!("configuration: a {direction} f"));
            self.submit_configuration(next);
        }
    }

    /// C8. Operators skip the check while the next epoch has at most `f` faults without it.
    fn may_promote(&self) -> bool {
        let Environment { scenario, checker, .. } = &self.environment;
        let (current, statuses) = (self.get_committee(), self.collect_statuses());
        let mut next = current.configuration().clone();
        next.nodes.append(&mut next.standby_nodes);
        scenario.byzantine_count + checker.count_rejoining_nodes() <= scenario.get_max_faulty()
            || find_reference_size(current, &statuses)
                .is_some_and(|size| check_readiness(current, &next, &statuses, size).is_ok())
    }

    fn collect_statuses(&self) -> ReportedStatuses {
        let committee = self.get_committee();
        let listed =
            self.hosts.iter().enumerate().filter(|(_, it)| it.identity.is_listed(committee));
        let statuses = listed.clone().filter_map(|(index, host)| {
            let status = host.find_status().filter(|status| status.epoch == committee.epoch())?;
            let blocked =
                listed.clone().filter(|(peer, _)| self.network.is_blocked((*peer, index)));
            let status = ReportedStatus {
                has_rejoined: matches!(status.state, NodeState::Active | NodeState::Standby),
                committed_size: status.committed_size,
                max_format_version: FormatVersion::LATEST,
                unavailable_ids: blocked.map(|(_, peer)| peer.identity.node_id()).collect(),
            };
            Some((host.identity.node_id(), status))
        });
        statuses.collect()
    }

    /// J5: whether the operators could remove the node.
    pub(crate) fn may_lose_disk(&self, node_id: NodeId) -> bool {
        let committee = self.get_committee();
        let mut next = committee.configuration().clone();
        next.nodes.append(&mut next.standby_nodes);
        next.nodes.retain(|node| node.id != node_id);
        let has_copies = |mut challenge: HistoryChallenge| {
            for host in self.hosts.iter().filter(|host| host.identity.is_listed(committee)) {
                if host.is_serving() && !host.disk.lacks_history() {
                    let answer = ChallengeAnswer {
                        digest: Digest::ZERO,
                        archive_id: None,
                        gaps: Vec::new(),
                    };
                    challenge.record_answer(host.identity.node_id(), answer).ok();
                }
            }
            challenge.check_copies().is_ok()
        };
        self.environment.scenario.min_join_lag_entries.is_none()
            || self.operators.pending.is_none()
                && HistoryChallenge::for_removal(committee.configuration(), &next)
                    .is_none_or(has_copies)
    }

    /// `voter_index` selects the node for `Remove` and `Rekey`. No other change may be pending.
    pub fn submit_change(&mut self, change: Change, voter_index: usize) {
        let mut configuration = self.get_committee().configuration().clone();
        self.environment.coverage.record_event(format!("configuration: {change:?}"));
        self.operators.change_count += 1;
        self.apply_change(change, voter_index, &mut configuration);
        self.submit_configuration(configuration);
    }

    pub(crate) fn submit_configuration(&mut self, mut configuration: Configuration) {
        if configuration.format_version < FormatVersion::LATEST
            && self.environment.random.draw_bool(0.6)
        {
            self.environment.coverage.record_event("configuration: Activate");
            configuration.format_version = FormatVersion::LATEST;
        }
        if configuration.format_version.has_key_conflicts() {
            configuration.keyed_streams = self.environment.scenario.get_keyed_streams();
        }
        let record = Arc::new(sign_configuration_record(self.get_committee(), configuration));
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
            Change::Activate => configuration.format_version = FormatVersion::LATEST,
            Change::Remove => drop(configuration.nodes.remove(index)),
            Change::ReuseKey => {
                configuration.members[0].key = configuration.members.remove(1).key;
            }
            Change::Rekey => {
                let keeps_disk = self.environment.random.draw_bool(0.5);
                self.rekey_node(&mut configuration.nodes[index], keeps_disk);
            }
        }
    }

    /// The old keys keep running on their machine. The new one has a copy of its data if `keeps_disk`.
    pub(crate) fn rekey_node(&mut self, node: &mut NodeIdentity, keeps_disk: bool) {
        let mut host = Host::new(self.operators.generate_identity(node.id), &mut self.environment);
        let old_host = self.hosts.iter().find(|host| host.identity.public == *node);
        if let Some(old_host) = old_host.filter(|_| keeps_disk) {
            host.disk = old_host.take_backup().disk;
        }
        *node = host.identity.public.clone();
        self.hosts.push(host);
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
