//! The simulated node: a process with the production stages, its enclave and their disks.
//!
//! A host decides no duration. It leaves each [`Effect`] to a scheduler: `events` and `ingress` with
//! random delays, or [`crate::timed`] with a model of the hardware.

mod disk;
mod driver;
mod enclave;
mod environment;
mod events;
mod hang;
mod ingress;
mod jobs;
mod join;
mod plans;
mod read;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use nuvale_consensus::{
    Input, Replica, ReplicaOptions, SettingsOverrides, StateMachine, Status, Timestamp,
    lacks_last_vote, load_statement_store,
};
use nuvale_enclave::Counter;
use nuvale_execution::{CommittedState, KeyWindow};
use nuvale_flow::CallId;
use nuvale_stages::{AppendStage, PayloadStage};
use nuvale_types::{Committee, Digest, Epoch, Header, Height, NodeId};

pub(crate) use self::disk::Disk;
use self::disk::Index;
use self::driver::Consensus;
use self::enclave::Enclave;
pub(crate) use self::environment::{Effect, Environment};
pub(crate) use self::events::Event;
pub use self::hang::Hang;
use self::ingress::Call;
pub(crate) use self::ingress::{CallKey, ClientReply, ClientRequest, build_response};
pub(crate) use self::jobs::Job;
use self::join::JoinState;
pub(crate) use self::join::corrupt_page;
pub(crate) use self::plans::InstalledPlans;
use crate::checker::{Observation, Observations};
use crate::forger::Forger;
use crate::identity::Identity;
use crate::{Defect, HostIndex, Violation};

/// What the clocks show when a run starts, apart from each host's skew.
pub(crate) const START_TIME: Timestamp = Duration::from_secs(1_800_000_000);

/// Identifies one run of a peer's process, so that a restart breaks the connection.
pub(crate) type ConnectionId = (HostIndex, u64);

/// What a crash destroys.
#[derive(Clone)]
pub(crate) struct Process {
    pub append: AppendStage,
    payload: PayloadStage,
    /// `None` while it runs.
    consensus: Option<Box<Consensus>>,
    /// By time, then order of scheduling.
    events: BTreeMap<(Timestamp, u64), Event>,
    event_count: u64,
    turn_at: Timestamp,
    /// What clients can read.
    pub state: CommittedState,
    index: Index,
    /// The indexes of the log records that this process has synced.
    synced_records: Range<usize>,
    is_syncing_log: bool,
    /// R1, as of the last turn.
    is_serving: bool,
    connections: BTreeMap<NodeId, ConnectionId>,
    calls: BTreeMap<CallId, Call>,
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
    pub hang_end_times: BTreeMap<Hang, Timestamp>,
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
    pub clock_offset: Duration,
    /// How far the wall clock is ahead.
    pub clock_error_ms: i64,
    pub suspension_ms: u64,
    /// The latest time that the consensus stage has read, which includes the CPU time of its turn.
    consensus_time: Cell<Timestamp>,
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
            hang_end_times: BTreeMap::new(),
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
            suspension_ms: 0,
            clock_offset: START_TIME + environment.random.draw_duration(1..10_000_000),
            consensus_time: Cell::default(),
            process: None,
        }
    }

    pub fn find_status(&self) -> Option<Status> {
        Some(self.process.as_ref()?.consensus.as_ref()?.stage.replica.get_status())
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

    pub fn get_process(&mut self) -> &mut Process {
        self.process.as_mut().expect("the process is running")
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

    pub fn start_process(&mut self, environment: &mut Environment) -> Result<(), Violation> {
        let (mut recovered, index, commits) =
            self.disk.replay_log(&environment.genesis).map_err(|error| {
                Violation::UnreadableLog { node_id: self.identity.node_id(), error }
            })?;
        commits.iter().try_for_each(|commit| environment.checker.check_commit(commit))?;
        let counter = self.enclave.start_process(
            &self.identity,
            environment.genesis.ledger_id(),
            &mut self.disk.witness,
        );
        let is_faulty = self.is_byzantine
            || counter.has_lost_state
            || environment.checker.has_lost_data(&self.identity);
        if let Some(vote) = counter.last_vote.filter(|_| !is_faulty)
            && lacks_last_vote(&recovered, &counter)
        {
            return Err(Violation::VoteBeforeFsync {
                node_id: self.identity.node_id(),
                block: vote.block,
            });
        }
        let overrides = SettingsOverrides {
            catch_up_bytes_per_second: (self.catch_up_bytes_per_second)
                .or(environment.overrides.catch_up_bytes_per_second),
            ..environment.overrides
        };
        let options = ReplicaOptions {
            node_id: self.identity.node_id(),
            host_key: self.identity.host_key.clone(),
            enclave_key: self.identity.public.enclave_key,
            nonce_seed: Digest(environment.random.draw_bytes()),
            overrides,
        };
        tracing::debug!(tip = ?recovered.state.tip(), ?counter, "started");
        let (state, clock) = (recovered.state.clone(), environment.now + self.clock_offset);
        let join = self.build_join_state(&recovered, &counter, environment);
        if environment.scenario.defect == Some(Defect::ForgetKeyWindow) {
            recovered.state = recovered.state.with_key_window(Some(KeyWindow::default()));
        }
        let mut replica = Replica::new(options, recovered, counter, &self.disk.evidence, clock);
        self.load_plans(&mut replica);
        replica.handle_input(
            clock,
            Input::StatementsStored(load_statement_store(&mut self.disk.store, state.epochs())),
        );
        let spooled_votes = self.disk.spool.iter().flat_map(|(_, votes)| votes).copied().collect();
        replica.handle_input(clock, Input::SpooledVotes(spooled_votes));
        self.process = Some(Process {
            append: AppendStage::new(self.identity.node_id(), &state, overrides),
            payload: PayloadStage::default(),
            consensus: Some(Consensus::new(replica, self.identity.enclave_key.clone()).into()),
            events: BTreeMap::new(),
            event_count: 0,
            turn_at: environment.now,
            calls: BTreeMap::new(),
            state,
            index,
            synced_records: self.disk.get_record_count()..self.disk.get_record_count(),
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

    pub fn set_clock_error(&mut self, error_ms: i64, environment: &mut Environment) {
        self.clock_error_ms = error_ms;
        self.schedule_turn(environment);
    }

    /// Bounds the memory of a timed run: writes a snapshot, and frees the payloads below `height`.
    pub fn release_blocks(&mut self, height: Height) {
        if let Some(process) = &mut self.process {
            process.index.release_blocks(height);
            self.disk.write_snapshot(&process.state, &process.index);
            self.disk.release_records();
        }
    }

    /// The behaviors persist across restarts.
    pub fn set_behaviors(&mut self, names: String) {
        if self.process.is_some() {
            self.get_consensus_stage().replica.set_behavior(&names).expect("the names are known");
        }
        self.behaviors = Some(names);
    }

    /// Stops both processes. Any prefix of the writes in flight survives.
    pub fn cut_power(&mut self, downtime: Duration, environment: &mut Environment) {
        tracing::debug!(node_id = %self.identity.node_id(), ?downtime, "lost power");
        self.hang_end_times.retain(|hang, _| *hang == Hang::FullDisk);
        if self.is_hung(Hang::FullDisk, environment.now) {
            self.disk.discard_unsynced();
        }
        let possible_counts = 0..self.disk.get_unsynced_records().len() + 1;
        self.disk.sync_records(environment.random.draw_index(possible_counts));
        self.disk.discard_unsynced();
        self.disk.spool.retain(|(durable_at, _)| *durable_at <= environment.now);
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
            !matches!(event, Event::FinishJob(Job::EnclaveRequest(..) | Job::EnclaveResponse(..)))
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
        Backup { disk, counter: self.enclave.stored_counter.clone() }
    }
}
