//! One run: starts the nodes, opens the streams, offers the load and injects the faults.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use anyhow::{anyhow, ensure};
use nuvale_bench::faults::{FaultAction, FaultEvent, FaultQueue, FaultSchedule};
use nuvale_bench::statistics::{FaultMark, Measurements};
use nuvale_bench::workload::{HostileBehavior, Workload};
use nuvale_consensus::{NodeState, SettingsOverrides};
use nuvale_testkit::faults::BehaviorSet;
use nuvale_types::limits::{MAX_CLIENTS, MAX_NODES, MIN_NODES};
use nuvale_types::meter::enable_signature_tags;
use nuvale_types::{CommitRule, Limits, NodeId, View};

use crate::timed::client::{Generator, Recorder};
use crate::timed::cluster::{Cluster, TimedHost};
use crate::timed::executor::{
    Process, read_time, run_to_completion, sleep_for, sleep_until, spawn_task,
};
use crate::timed::node::{Event, Events, run_node};
use crate::timed::profile::Profile;
use crate::timed::report::{Sampler, SimulationReport};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The limit for the nodes to serve, and again for the streams to open.
const SETUP_TIMEOUT: Duration = Duration::from_secs(60);
/// Lets the last streams finish opening their calls.
const START_DELAY: Duration = Duration::from_millis(200);
/// How long past the client timeout a run waits for outcomes.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Clone, Debug)]
pub struct Simulation {
    pub profile: Profile,
    pub workload: Workload,
    pub faults: FaultSchedule,
    pub node_count: u16,
    pub commit_rule: CommitRule,
    /// The client timeout.
    pub timeout: Duration,
    /// Whether each member learns about the nodes by itself, as separate banks do. Otherwise the members
    /// of one machine share that knowledge and the retry budget, as in `nuvale bench`.
    pub has_process_per_member: bool,
    pub overrides: SettingsOverrides,
    /// Fixes everything but the arrivals, which the workload's own seed fixes.
    pub seed: u64,
}

impl Simulation {
    pub fn new(profile: Profile, workload: Workload, node_count: u16) -> Self {
        Self {
            profile,
            workload,
            faults: FaultSchedule::default(),
            node_count,
            commit_rule: CommitRule::Hybrid,
            timeout: Duration::from_secs(10),
            has_process_per_member: false,
            overrides: SettingsOverrides::default(),
            seed: 0,
        }
    }

    /// Runs on the calling thread. Panics if a node violates an invariant.
    pub fn run(&self) -> anyhow::Result<SimulationReport> {
        self.validate_settings()?;
        let node_ids = (0..self.node_count).map(NodeId).collect();
        let faults = FaultQueue::new(&self.faults, node_ids, self.workload.get_duration_s())?;
        enable_signature_tags();
        run_to_completion(self.seed, self.clone().run_cluster(faults))
    }

    fn validate_settings(&self) -> anyhow::Result<()> {
        self.profile.validate_ranges()?;
        let (workload, limits) = (&self.workload, Limits::default());
        let max_member_count = MAX_CLIENTS
            .saturating_sub(usize::from(self.node_count) + 1 + workload.hostile_members.len());
        let settings = [
            ("the node count", self.node_count.into(), MIN_NODES..=MAX_NODES),
            ("the timeout in ms", self.timeout.as_millis() as usize, 1..=3_600_000),
            ("member_count", workload.member_count as usize, 1..=max_member_count),
            (
                "max_bytes",
                workload.get_max_entry_bytes() as usize,
                1..=limits.max_entry_bytes as usize,
            ),
            (
                "connections_per_member",
                workload.connections_per_member as usize,
                1..=limits.max_streams_per_member as usize,
            ),
        ];
        for (name, value, range) in settings {
            let (min, max) = (range.start(), range.end());
            ensure!(range.contains(&value), "{name} is {value}, expected {min} to {max}");
        }
        for behavior in workload.hostile_members.iter().map(|member| member.behavior) {
            ensure!(
                matches!(
                    behavior,
                    HostileBehavior::InvalidThenValid | HostileBehavior::SequenceGaps
                ),
                "the hostile behavior {behavior:?} is not simulated"
            );
        }
        ensure!(
            workload.reads.own_entry_read_rate == 0.0,
            "reads.own_entry_read_rate is not simulated"
        );
        for step in &self.faults.steps {
            if let FaultAction::Behavior { behavior } = &step.action {
                behavior.parse::<BehaviorSet>().map_err(|error| anyhow!(error))?;
            }
        }
        Ok(())
    }

    async fn run_cluster(self, faults: FaultQueue) -> anyhow::Result<SimulationReport> {
        let (profile, workload) = (Rc::new(self.profile.clone()), Rc::new(self.workload.clone()));
        let cluster = Rc::new(Cluster::start(
            profile,
            self.node_count,
            workload.member_count + workload.hostile_members.len() as u32,
            self.commit_rule,
            self.overrides,
            self.seed,
        ));
        let nodes = Nodes::start(cluster.clone());
        // A node that serves may still need one more view to rejoin.
        let is_active = |host: &Rc<TimedHost>| {
            host.status.borrow().as_ref().is_some_and(|status| status.state == NodeState::Active)
        };
        wait_until("every node is active", SETUP_TIMEOUT, || cluster.hosts.iter().all(is_active))
            .await?;
        let recorder = Rc::new(Recorder {
            measurements: Measurements::new(&workload, self.timeout.as_nanos() as u64, 0, 1).into(),
            start_time: Cell::default(),
            pending_count: Cell::new(0),
            timeout: self.timeout,
        });
        let generator =
            Generator::start(&cluster, &recorder, workload.clone(), self.has_process_per_member);
        let is_idle = || recorder.pending_count.get() == 0;
        wait_until("every stream is open", SETUP_TIMEOUT, is_idle).await?;
        sleep_for(START_DELAY).await;

        let (start_time, start_busy_ns) = (read_time(), generator.get_busy_ns());
        let warmup = workload.phases.iter().take_while(|phase| phase.warmup);
        let warmup_s: f64 = warmup.map(|phase| phase.duration_s).sum();
        recorder.start_time.set(start_time);
        generator.start_load();
        let _injector = spawn_task(nodes.inject_faults(faults, recorder.clone()));
        let mut sampler = Sampler::new(cluster.clone(), warmup_s.ceil() as usize);
        for _ in 0..workload.get_duration_s().ceil() as usize {
            sleep_for(Duration::from_secs(1)).await;
            sampler.record_second();
            cluster.release_blocks();
            tracing::info!("simulated {:?}", read_time() - start_time);
        }
        wait_until("every operation has ended", self.timeout + DRAIN_TIMEOUT, is_idle).await?;

        let mut measurements = recorder.measurements.borrow().clone();
        measurements.observed.thread_count = generator.get_thread_count() as u64;
        measurements.observed.cpu_time_us =
            ((generator.get_busy_ns() - start_busy_ns) / 1e3) as u64;
        Ok(SimulationReport {
            simulated_profile: self.profile.name,
            seed: self.seed,
            clients: measurements.into(),
            cluster: sampler.build_figures(start_time),
        })
    }
}

async fn wait_until(
    goal: &str,
    timeout: Duration,
    is_done: impl Fn() -> bool,
) -> anyhow::Result<()> {
    let deadline = read_time() + timeout;
    while !is_done() {
        ensure!(
            read_time() < deadline,
            "expected that {goal} within {timeout:?} of simulated time"
        );
        sleep_for(POLL_INTERVAL).await;
    }
    Ok(())
}

/// The nodes' processes, each together with its enclave.
struct Nodes {
    cluster: Rc<Cluster>,
    /// By node ID. `None` while the node is down.
    processes: Vec<RefCell<Option<(Process, Events)>>>,
}

impl Nodes {
    fn start(cluster: Rc<Cluster>) -> Self {
        let nodes =
            Self { processes: cluster.hosts.iter().map(|_| RefCell::default()).collect(), cluster };
        nodes
            .cluster
            .hosts
            .iter()
            .for_each(|host| nodes.apply_action(host, &FaultAction::Restart {}));
        nodes
    }

    fn get_leader_id(&self) -> NodeId {
        let view = self.cluster.view_start_times.borrow().keys().next_back().copied();
        self.cluster.committee.get_leader(view.unwrap_or(View(1)))
    }

    async fn inject_faults(self, mut faults: FaultQueue, recorder: Rc<Recorder>) {
        while let Some(time) = faults.get_wake_time() {
            sleep_until(recorder.start_time.get() + time).await;
            let event = faults.poll_event(time, self.get_leader_id()).expect("the step is due");
            recorder.measurements.borrow_mut().faults.push(FaultMark::new(time, &event));
            self.apply_event(&event);
        }
    }

    fn apply_event(&self, event: &FaultEvent) {
        for host in &self.cluster.hosts {
            let is_selected = event.node_ids.contains(&host.node_id);
            match event.action {
                FaultAction::Partition {} => host.interface.partition_side.set(Some(is_selected)),
                FaultAction::Heal {} => host.interface.partition_side.set(None),
                _ if is_selected => self.apply_action(host, &event.action),
                _ => {}
            }
        }
    }

    fn apply_action(&self, host: &Rc<TimedHost>, action: &FaultAction) {
        let mut running = self.processes[usize::from(host.node_id.0)].borrow_mut();
        match (action, &*running) {
            (FaultAction::Restart {}, None) => {
                let (process, events) = (Process::default(), Events::default());
                host.interface.has_power.set(true);
                host.is_paused.set(false);
                host.has_behavior.set(false);
                process
                    .spawn_task(run_node(self.cluster.clone(), host.clone(), events.clone()))
                    .detach();
                *running = Some((process, events));
            }
            (FaultAction::Kill {} | FaultAction::PowerLoss {}, Some((process, _))) => {
                host.interface.has_power.set(*action == FaultAction::Kill {});
                process.kill_tasks();
                self.cluster.update_node(host, |node, environment| {
                    node.cut_power(Duration::ZERO, environment);
                    Ok(())
                });
                host.status.replace(None);
                *running = None;
            }
            (FaultAction::Pause {} | FaultAction::Resume {}, Some((process, _))) => {
                host.is_paused.set(*action == FaultAction::Pause {});
                process.set_paused(host.is_paused.get());
            }
            (FaultAction::Behavior { behavior }, Some((_, events))) => {
                host.has_behavior.set(action.get_undo_action().as_ref() != Some(action));
                events.push_item(Event::SetBehavior(behavior.clone()));
            }
            (FaultAction::Slow(slowdown), _) => host.interface.machine.slowdown.set(*slowdown),
            _ => {}
        }
    }
}
