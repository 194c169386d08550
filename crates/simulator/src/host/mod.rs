//! One machine: a node process, its enclave and their disks.

mod disk;
mod driver;
mod enclave;
mod ingress;
mod join;
mod machine;
mod plans;
mod read;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use nuvale_consensus::{
    EnclaveChannel, Input, Recipients, Replica, ReplicaOptions, SettingsOverrides, StateMachine,
    Status, StoreRequest, Timestamp, load_statement_store,
};
use nuvale_enclave::{Counter, Request, Response};
use nuvale_execution::CommittedState;
use nuvale_types::{
    Committee, ConfigurationRecord, Digest, Epoch, Header, Height, NodeId, VerifiedBatch,
};

pub(crate) use self::disk::Disk;
use self::disk::Index;
use self::enclave::{Enclave, WriteIndex};
use self::ingress::Server;
pub(crate) use self::ingress::{CallKey, ClientReply, ClientRequest};
use self::join::JoinState;
pub(crate) use self::join::corrupt_page;
use self::machine::Machine;
pub(crate) use self::plans::InstalledPlans;
use crate::checker::{Checker, Observation, Observations};
use crate::forger::Forger;
use crate::identity::Identity;
use crate::random::Random;
use crate::{Acknowledgement, Coverage, Fault, HostIndex, Packet, Scenario, Violation};

/// What the clocks show when a run starts, apart from each host's skew.
pub(crate) const START_TIME: Timestamp = Duration::from_secs(1_800_000_000);

/// What all hosts share.
pub(crate) struct Environment {
    pub scenario: Scenario,
    pub genesis: Committee,
    /// The time since the start of the run.
    pub now: Timestamp,
    pub random: Random,
    pub checker: Checker,
    pub coverage: Coverage,
    /// Verification depends only on the batch and its epoch, so each batch is verified once.
    pub verified_batches: BTreeMap<Digest, VerifiedBatch>,
    /// What the host that is running has sent.
    pub outbox: Vec<(Recipients, Packet)>,
    pub client_replies: Vec<(CallKey, ClientReply)>,
    pub acknowledgements: Vec<Acknowledgement>,
    /// Set when connections may have to open or close.
    pub has_topology_changed: bool,
}

#[derive(Clone, Debug)]
pub(crate) enum Event {
    Input(Input),
    Packet { sender: NodeId, packet: Packet },
    Client(CallKey, ClientRequest),
    Configuration(Arc<ConfigurationRecord>),
    LogSynced { record_count: usize },
    EnclaveRequest(EnclaveChannel, Request),
    EnclaveResponse(EnclaveChannel, Response, Option<WriteIndex>),
    EnclaveStart,
    StoreStatements(StoreRequest),
    JoinTick,
}

/// Identifies one run of a peer's process, so that a restart breaks the connection.
pub(crate) type ConnectionId = (HostIndex, u64);

/// What a crash destroys.
#[derive(Clone)]
struct Process {
    machine: Machine,
    /// By time, then order of scheduling.
    events: BTreeMap<(Timestamp, u64), Event>,
    event_count: u64,
    advance_at: Timestamp,
    state: CommittedState,
    index: Index,
    /// The number of records that the log had at the start.
    initial_record_count: usize,
    is_syncing_log: bool,
    /// R1, as of the last time that every commit of the replica was applied.
    is_serving: bool,
    connections: BTreeMap<NodeId, ConnectionId>,
    server: Server,
    observations: Observations,
    join: Option<JoinState>,
}

/// A copy of what was durable at some time.
#[derive(Clone)]
pub(crate) struct Backup {
    pub disk: Disk,
    pub counter: Option<Counter>,
}

#[derive(Clone)]
pub(crate) struct Host {
    pub identity: Identity,
    pub is_byzantine: bool,
    /// Whether it neither finds, shares nor forwards anything that could expose a broken enclave.
    pub is_concealing: bool,
    pub forger: Option<Forger>,
    /// The names of its `FaultyReplica` behaviors.
    behaviors: Option<String>,
    pub disk: Disk,
    pub enclave: Enclave,
    pub backups: Vec<Backup>,
    /// When the process starts, if it is down.
    pub start_at: Option<Timestamp>,
    pub paused_until: Timestamp,
    /// When the process notices changes of its connections.
    pub reconnect_at: Option<Timestamp>,
    /// The host loses power at the write after this many.
    pub writes_until_power_loss: Option<usize>,
    /// Added to each response on the enclave's counter channel, so that proposals overtake it.
    pub counter_channel_delay: Duration,
    pub start_count: u64,
    pub is_live_traffic_paused: bool,
    /// The host cannot read this block or an earlier one.
    pub last_unreachable_block: Option<(Epoch, Height)>,
    pub catch_up_bytes_per_second: Option<u64>,
    pub history_bytes_per_second: Option<u64>,
    /// The newest committee when the host was set up, which `nuvale configuration fetch` saves.
    saved_committee: Arc<Committee>,
    plans: Option<InstalledPlans>,
    clock_offset: Duration,
    /// How far the wall clock is ahead.
    clock_error_ms: i64,
    process: Option<Process>,
}

impl Host {
    pub fn new(identity: Identity, environment: &mut Environment) -> Self {
        Self {
            identity,
            is_byzantine: false,
            is_concealing: false,
            forger: None,
            behaviors: None,
            disk: Disk::default(),
            enclave: Enclave::new(),
            backups: Vec::new(),
            start_at: Some(environment.now + environment.random.draw_duration(100..50_000)),
            paused_until: Timestamp::ZERO,
            reconnect_at: None,
            writes_until_power_loss: None,
            counter_channel_delay: Duration::ZERO,
            start_count: 0,
            is_live_traffic_paused: false,
            last_unreachable_block: None,
            catch_up_bytes_per_second: None,
            history_bytes_per_second: None,
            saved_committee: environment.checker.get_newest_committee().clone(),
            plans: None,
            clock_error_ms: environment.random.draw_index(0..200) as i64,
            clock_offset: START_TIME + environment.random.draw_duration(1..10_000_000),
            process: None,
        }
    }

    pub fn find_status(&self) -> Option<Status> {
        self.process.as_ref().map(|process| process.machine.replica().get_status())
    }

    fn read_clock(&self, environment: &Environment) -> Timestamp {
        environment.now + self.clock_offset
    }

    /// R1.
    pub fn is_serving(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.is_serving)
    }

    /// The committee whose keys the transport accepts, if the process is running.
    pub fn find_transport_committee(&self) -> Option<&Arc<Committee>> {
        let committed = self.find_committee()?;
        Some(std::cmp::max_by_key(&self.saved_committee, committed, |committee| committee.epoch()))
    }

    /// The committee of the committed state, if the process is running.
    pub fn find_committee(&self) -> Option<&Arc<Committee>> {
        self.process.as_ref().map(|process| process.state.committee())
    }

    /// When [`Host::run_step`] has something to do.
    pub fn find_next_step_time(&self) -> Option<Timestamp> {
        let Some(process) = &self.process else { return self.start_at };
        let event_time = process.events.first_key_value().map(|((time, _), _)| *time);
        let ingress_time =
            process.server.get_wake_time().map(|time| time.saturating_sub(self.clock_offset));
        let time = event_time.into_iter().chain(ingress_time).fold(process.advance_at, Ord::min);
        Some(time.max(self.paused_until))
    }

    /// A process that is down loses the event.
    pub fn schedule_event(&mut self, time: Timestamp, event: Event) {
        if let Some(process) = &mut self.process {
            process.event_count += 1;
            process.events.insert((time, process.event_count), event);
        }
    }

    /// Tells the replica how `connections` differs from those that it knows.
    pub fn set_connections(&mut self, connections: BTreeMap<NodeId, ConnectionId>, now: Timestamp) {
        let Some(process) = &mut self.process else { return };
        let known = std::mem::replace(&mut process.connections, connections.clone());
        for (old, new, is_connected) in
            [(&connections, &known, false), (&known, &connections, true)]
        {
            for (&peer, _) in new.iter().filter(|(peer, id)| old.get(peer) != Some(id)) {
                self.schedule_event(now, Event::Input(Input::Connection { peer, is_connected }));
            }
        }
    }

    fn start_process(&mut self, environment: &mut Environment) -> Result<(), Violation> {
        let (recovered, index, commits) =
            self.disk.replay_log(&environment.genesis).map_err(|error| {
                Violation::UnreadableLog { node_id: self.identity.node_id(), error }
            })?;
        commits.iter().try_for_each(|commit| environment.checker.check_commit(commit))?;
        let counter = self.enclave.start_process(&self.identity, environment.genesis.ledger_id());
        let options = ReplicaOptions {
            node_id: self.identity.node_id(),
            host_key: self.identity.host_key.clone(),
            nonce_seed: Digest(environment.random.draw_bytes()),
            overrides: SettingsOverrides {
                vote_routing: Some(environment.scenario.vote_routing),
                catch_up_bytes_per_second: self.catch_up_bytes_per_second,
                ..SettingsOverrides::default()
            },
        };
        tracing::debug!(tip = ?recovered.state.tip(), ?counter, "started");
        let (state, clock) = (recovered.state.clone(), environment.now + self.clock_offset);
        let join = self.build_join_state(&recovered, &counter, environment);
        let mut replica = Replica::new(options, recovered, counter, &self.disk.evidence, clock);
        replica.handle_input(clock, self.read_wall_clock());
        self.load_plans(&mut replica);
        replica.handle_input(
            clock,
            Input::StatementsStored(load_statement_store(&mut self.disk.store, state.epochs())),
        );
        let has_behaviors = environment.scenario.faults.contains(&Fault::Behaviors);
        self.process = Some(Process {
            machine: Machine::new(
                replica,
                has_behaviors.then(|| self.identity.enclave_key.clone()),
            ),
            events: BTreeMap::new(),
            event_count: 0,
            advance_at: environment.now,
            server: Server::new(self.identity.node_id(), &state),
            state,
            index,
            initial_record_count: self.disk.get_record_count(),
            is_syncing_log: false,
            is_serving: false,
            connections: BTreeMap::new(),
            observations: Observations::default(),
            join,
        });
        self.handle_join_tick(environment);
        if let Some(names) = self.behaviors.take() {
            self.set_behaviors(names);
        }
        self.start_at = None;
        self.start_count += 1;
        self.is_live_traffic_paused = false;
        environment.has_topology_changed = true;
        Ok(())
    }

    fn read_wall_clock(&self) -> Input {
        let true_offset_ms = START_TIME.as_millis() as i64 - self.clock_offset.as_millis() as i64;
        Input::WallClockOffset { offset_ms: true_offset_ms + self.clock_error_ms }
    }

    pub fn set_clock_error(&mut self, error_ms: i64, now: Timestamp) {
        self.clock_error_ms = error_ms;
        self.schedule_event(now, Event::Input(self.read_wall_clock()));
    }

    /// The behaviors persist across restarts.
    pub fn set_behaviors(&mut self, names: String) {
        if let Some(Process { machine: Machine::Faulty(faulty), .. }) = &mut self.process {
            faulty.set_behavior(&names).expect("the names are known");
        }
        self.behaviors = Some(names);
    }

    /// Stops both processes. Any prefix of the writes in flight survives.
    pub fn cut_power(&mut self, downtime: Duration, environment: &mut Environment) {
        tracing::debug!(node_id = %self.identity.node_id(), ?downtime, "lost power");
        let possible_counts = self.disk.durable_count()..self.disk.get_record_count() + 1;
        self.disk.sync_records(environment.random.draw_index(possible_counts));
        self.disk.discard_unsynced();
        self.enclave.stop_process(environment.random.draw_bool(0.5));
        self.process = None;
        self.writes_until_power_loss = None;
        self.start_at = Some(environment.now + downtime);
        environment.has_topology_changed = true;
    }

    /// Stops the enclave alone. Its requests and responses in flight are lost.
    pub fn kill_enclave(&mut self, downtime: Duration, environment: &mut Environment) {
        let Some(process) = self.process.as_mut().filter(|_| self.enclave.is_running()) else {
            return;
        };
        process.events.retain(|_, event| {
            !matches!(event, Event::EnclaveRequest(..) | Event::EnclaveResponse(..))
        });
        self.enclave.stop_process(environment.random.draw_bool(0.5));
        self.schedule_event(environment.now + downtime, Event::EnclaveStart);
    }

    /// Every statement that the host has received, except shortly before a crash.
    pub fn iter_observations(&self) -> impl Iterator<Item = &Observation> {
        let recent = self.process.iter().flat_map(|process| process.observations.iter_recent());
        self.disk.observations.iter().chain(recent)
    }

    pub fn iter_committed_headers(&self) -> impl Iterator<Item = Header> {
        self.process.iter().flat_map(|process| process.index.iter_headers())
    }

    pub fn take_backup(&self) -> Backup {
        let mut disk = self.disk.clone();
        disk.discard_unsynced();
        Backup { disk, counter: self.enclave.stored_counter }
    }
}
