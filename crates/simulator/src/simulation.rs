//! The event loop.

use std::time::Duration;

use nuvale_consensus::{Input, Message, Recipients, SettingsOverrides, Status, Timestamp};
use nuvale_execution::LogRecord;
use nuvale_types::{Committee, NodeId, StreamKey, VerifiedEvidence};

use crate::clients::Clients;
use crate::host::{Effect, Environment, Event, Host};
use crate::identity::Identity;
use crate::network::Network;
use crate::operators::Operators;
use crate::reads::Reads;
use crate::withheld_keys::WithheldKeys;
use crate::{Acknowledgement, HostIndex, Packet, Scenario, Violation};

/// A run beyond either limit fails as endless.
const MAX_RUN_DURATION: Duration = Duration::from_secs(600);
const MAX_SIMULTANEOUS_STEPS: u64 = 100_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    HealNetwork,
    Reconnect(HostIndex),
    RunHost(HostIndex),
    RunClient(StreamKey),
    ResendConfiguration,
}

/// A cluster with its clients. Every step is checked against the invariants.
pub struct Simulation {
    pub(crate) environment: Environment,
    pub(crate) hosts: Vec<Host>,
    pub(crate) network: Network,
    pub(crate) clients: Clients,
    pub(crate) operators: Operators,
    pub(crate) reads: Reads,
    pub(crate) withheld_keys: WithheldKeys,
    /// The packets that complete the conflicts of `Fault::SplitConflict`, each with its sender.
    pub(crate) withheld_packets: Vec<(HostIndex, Packet)>,
}

impl Simulation {
    pub fn new(scenario: Scenario) -> Self {
        let (genesis, node_count) = (scenario.build_genesis(), scenario.node_count);
        let overrides = SettingsOverrides {
            vote_routing: Some(scenario.vote_routing),
            height_windows: scenario.height_windows,
            ..Default::default()
        };
        let mut environment = Environment::new(scenario, genesis, overrides);
        let identities = (0..node_count).map(|id| Identity::new(NodeId(id), 0));
        Self {
            hosts: identities.map(|identity| Host::new(identity, &mut environment)).collect(),
            environment,
            network: Network::default(),
            clients: Clients::default(),
            operators: Operators::default(),
            reads: Reads::default(),
            withheld_keys: WithheldKeys::default(),
            withheld_packets: Vec::new(),
        }
    }

    /// The time since the start of the run.
    pub fn get_time(&self) -> Timestamp {
        self.environment.now
    }

    /// What a correct wall clock shows.
    pub fn get_wall_time_ms(&self) -> u64 {
        (crate::host::START_TIME + self.environment.now).as_millis() as u64
    }

    /// Panics if the host is down.
    pub fn get_status(&self, host_index: HostIndex) -> Status {
        self.hosts[host_index].find_status().expect("the host is running")
    }

    /// The committee of the newest epoch that any host has entered.
    pub fn get_committee(&self) -> &Committee {
        self.environment.checker.get_newest_committee()
    }

    /// The records that the host has appended to its log, durable or not.
    pub fn get_log_records(&self, host_index: HostIndex) -> &[LogRecord] {
        self.hosts[host_index].disk.get_records()
    }

    /// Whether the host has joined from a snapshot, and has yet to fetch what precedes it.
    pub fn lacks_history(&self, host_index: HostIndex) -> bool {
        self.hosts[host_index].disk.lacks_history()
    }

    pub fn get_evidence(&self, host_index: HostIndex) -> &[VerifiedEvidence] {
        &self.hosts[host_index].disk.evidence
    }

    /// Everything that nodes have acknowledged to clients, in order.
    pub fn get_acknowledgements(&self) -> &[Acknowledgement] {
        &self.clients.acknowledgements
    }

    /// Drops the packets for which `filter(sender, recipient, packet)` is false, until the next
    /// filter or the liveness phase.
    pub fn set_packet_filter(
        &mut self,
        filter: impl FnMut(HostIndex, HostIndex, &Packet) -> bool + 'static,
    ) {
        self.network.filter = Some(Box::new(filter));
    }

    /// Delivers `packet` at once, whatever the state of the network.
    pub fn deliver_packet(&mut self, from: HostIndex, to: HostIndex, packet: Packet) {
        let sender = self.hosts[from].identity.node_id();
        self.hosts[to].schedule_event(self.environment.now, Event::Packet { sender, packet });
    }

    pub fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        let end = self.environment.now + duration;
        let mut step_count = 0;
        while let Some((time, step)) = self.find_next_step().filter(|(time, _)| *time <= end) {
            step_count = if time > self.environment.now { 0 } else { step_count + 1 };
            if time > MAX_RUN_DURATION || step_count > MAX_SIMULTANEOUS_STEPS {
                return Err(Violation::EndlessRun { time, step_count });
            }
            self.environment.now = self.environment.now.max(time);
            self.run_step(step)?;
        }
        self.environment.now = end;
        Ok(())
    }

    /// Runs until `condition` holds, which is tested every `interval`. Returns whether it held
    /// within `timeout`.
    pub fn run_until(
        &mut self,
        interval: Duration,
        timeout: Duration,
        condition: impl Fn(&Self) -> bool,
    ) -> Result<bool, Violation> {
        let end = self.environment.now + timeout;
        while !condition(self) && self.environment.now < end {
            self.run_for(interval)?;
        }
        Ok(condition(self))
    }

    fn find_next_step(&mut self) -> Option<(Timestamp, Step)> {
        if std::mem::take(&mut self.environment.has_topology_changed) {
            self.schedule_reconnects();
        }
        let mut next = None;
        let mut consider = |time: Option<Timestamp>, step| {
            if let Some(time) = time.filter(|time| next.is_none_or(|(first, _)| *time < first)) {
                next = Some((time, step));
            }
        };
        consider(self.network.heal_at, Step::HealNetwork);
        for (index, host) in self.hosts.iter().enumerate() {
            consider(host.reconnect_at, Step::Reconnect(index));
            consider(host.find_next_step_time(), Step::RunHost(index));
        }
        if let Some((time, key)) = self.clients.find_next_step() {
            consider(Some(time), Step::RunClient(key));
        }
        consider(self.operators.pending.as_ref().map(|(time, _)| *time), Step::ResendConfiguration);
        next
    }

    fn run_step(&mut self, step: Step) -> Result<(), Violation> {
        match step {
            Step::HealNetwork => self.heal_network(),
            Step::Reconnect(index) => self.reconnect_host(index),
            Step::RunHost(index) => self.run_host(index)?,
            Step::RunClient(key) => self.run_client(key)?,
            Step::ResendConfiguration => self.resend_configuration(),
        }
        Ok(())
    }

    fn run_host(&mut self, index: HostIndex) -> Result<(), Violation> {
        let _span = tracing::info_span!("host", index, time = ?self.environment.now).entered();
        self.hosts[index].run_step(&mut self.environment)?;
        for (_, effect) in std::mem::take(&mut self.environment.effects) {
            match effect {
                Effect::Send(recipients, packet) => self.send_packet(index, recipients, &packet),
                Effect::StartJob(job) => self.hosts[index].schedule_job(job, &mut self.environment),
            }
        }
        let arrival = self.environment.now + self.environment.scenario.network_delay;
        for (key, reply) in self.environment.client_replies.drain(..) {
            self.clients.schedule_reply(arrival, index, key, reply);
        }
        for acknowledgement in self.environment.acknowledgements.drain(..) {
            self.environment.checker.check_acknowledgement(&acknowledgement)?;
            self.reads.record_acknowledged_size(acknowledgement.certificate.checkpoint().size);
            self.clients.acknowledgements.push(acknowledgement);
        }
        self.read_after_start(index)
    }

    pub(crate) fn heal_network(&mut self) {
        tracing::debug!(time = ?self.environment.now, "healed the network");
        self.network.heal_links();
        self.environment.has_topology_changed = true;
    }

    /// Whether both hosts are running and each accepts the other's host key.
    fn can_authenticate(&self, first: HostIndex, second: HostIndex) -> bool {
        let (first, second) = (&self.hosts[first], &self.hosts[second]);
        let accepts = |host: &Host, peer: &Host| {
            host.find_transport_committee()
                .is_some_and(|committee| peer.identity.is_listed(committee))
        };
        first.identity.node_id() != second.identity.node_id()
            && accepts(first, second)
            && accepts(second, first)
    }

    /// A process notices a change within microseconds if a socket closes, or else after a timeout.
    fn schedule_reconnects(&mut self) {
        let Environment { now, random, .. } = &mut self.environment;
        let delay = random.draw_duration(100..200_000);
        for host in &mut self.hosts {
            let time = *now + random.draw_jitter(delay);
            host.reconnect_at = Some(host.reconnect_at.map_or(time, |earlier| earlier.min(time)));
        }
    }

    pub(crate) fn reconnect_host(&mut self, index: HostIndex) {
        let peers = self.hosts.iter().enumerate().filter(|&(peer, _)| {
            self.can_authenticate(index, peer) && !self.network.is_blocked((peer, index))
        });
        let connections =
            peers.map(|(peer, host)| (host.identity.node_id(), (peer, host.start_count))).collect();
        self.hosts[index].reconnect_at = None;
        self.hosts[index].set_connections(connections, self.environment.now);
    }

    /// Sends `packet` through the network, as if the host `from` had.
    pub fn send_packet(&mut self, from: HostIndex, recipients: Recipients, packet: &Packet) {
        let sender = self.hosts[from].identity.node_id();
        // The transport never loses this message, because a new connection repeats it.
        if let Some(Message::PauseLiveTraffic(is_paused)) = packet.find_message() {
            self.hosts[from].is_live_traffic_paused = *is_paused;
            return;
        }
        let is_live_traffic = matches!((packet, recipients), (Packet::Batch(_), Recipients::All))
            || packet.find_message().is_some_and(Message::is_live_traffic);
        for to in 0..self.hosts.len() {
            let refuses_live_traffic = self.hosts[to].is_live_traffic_paused
                || self.network.is_congested(to, packet, self.environment.now);
            let addressee = Recipients::One(self.hosts[to].identity.node_id());
            if ![Recipients::All, addressee].contains(&recipients)
                || !self.can_authenticate(from, to)
                || is_live_traffic && refuses_live_traffic
            {
                continue;
            }
            let Environment { now, random, scenario, .. } = &mut self.environment;
            let host = &mut self.hosts[from];
            let packet = match host.find_committee().cloned().zip(host.forger.as_mut()) {
                Some((committee, forger)) => forger.forge_packet(packet, &committee, random),
                None => packet.clone(),
            };
            let delay = random.draw_jitter(scenario.network_delay);
            let arrivals = self.network.draw_arrivals((from, to), &packet, *now, delay, random);
            for arrival in arrivals.into_iter().flatten() {
                self.hosts[to]
                    .schedule_event(arrival, Event::Packet { sender, packet: packet.clone() });
            }
            let Some(arrival) = arrivals[0] else { continue };
            for (time, backlog) in self.network.list_backlog_reports(
                to,
                &packet,
                *now..arrival,
                scenario.network_delay,
            ) {
                let input = Input::Backlog { peer: sender, backlog };
                self.hosts[to].schedule_event(time, Event::Input(input));
            }
        }
    }
}
