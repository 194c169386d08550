//! Runs a workload against a cluster. `journal/load-generator.md` explains the design.

mod appends;
mod clock;
mod collector;
mod descriptors;
mod envelopes;
mod hostile;
mod reads;
mod recorder;
mod utilization;
mod worker;

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use nuvale_api::files::ClusterDirectory;
use nuvale_api::sockets::raise_descriptor_limit;
use nuvale_client::Cluster;

use self::clock::{Clock, get_process_cpu_time};
use self::collector::Collector;
use self::descriptors::compute_reader_fraction;
use self::worker::{Job, RunContext, StartBarrier, run_job};
use crate::BenchError;
use crate::history::HistoryWriter;
use crate::schedule::{ConnectionPlan, estimate_cost, plan_connections, split_connections};
use crate::statistics::Measurements;
use crate::workload::Workload;

/// Waiting for a busy generator thread would add to the measured latency.
const TARGET_THREAD_UTILIZATION: f64 = 0.35;
const MAX_SUBSCRIBER_THREADS: usize = 4;
const FOLLOWERS_PER_THREAD: usize = 64;
/// Lets the last streams finish opening their calls.
const START_DELAY: Duration = Duration::from_millis(200);
const MAX_START_DELAY: Duration = Duration::from_secs(24 * 3600);
const MAX_TIMEOUT: Duration = Duration::from_secs(3600);
/// Threads wait once the collector is this many batches behind, which shows as schedule lag.
const MAX_QUEUED_BATCHES: usize = 1024;

#[derive(Clone, Debug)]
pub struct RunOptions {
    pub directory: ClusterDirectory,
    pub history_path: Option<PathBuf>,
    pub timeout: Duration,
    /// The threads for appends. By default, enough for the workload's highest rate.
    pub thread_count: Option<NonZeroUsize>,
    pub instance: u32,
    pub instance_count: NonZeroU32,
    pub start_at: Option<SystemTime>,
}

pub struct RunResult {
    pub measurements: Measurements,
    /// Whether the history, if one was requested, is complete.
    pub history: Result<(), BenchError>,
}

impl RunOptions {
    fn get_timeout_ns(&self) -> u64 {
        self.timeout.as_nanos() as u64
    }

    fn choose_start(&self) -> Result<Instant, BenchError> {
        let now = SystemTime::now();
        let problem = match self.start_at.map_or(Ok(START_DELAY), |time| time.duration_since(now)) {
            Ok(delay) if delay <= MAX_START_DELAY => return Ok(Instant::now() + delay),
            Ok(delay) => {
                format!("is {delay:.0?} from now, expected a Unix time in seconds within a day")
            }
            Err(error) => format!("passed {:.1?} before the streams were open", error.duration()),
        };
        Err(BenchError::Usage(format!("--start-at {problem}")))
    }
}

/// Runs this instance's share of `workload`. Calls `on_start` with the start of the first phase,
/// and then `show_progress` once per second.
pub fn run_workload(
    workload: &Workload,
    options: &RunOptions,
    on_start: impl FnOnce(Instant),
    mut show_progress: impl FnMut(&str),
) -> Result<RunResult, BenchError> {
    let cluster = Cluster::open(options.directory.get_cluster_file())?;
    let mut context = RunContext { workload, options, cluster, reader_fraction: 1.0 };
    validate_run(&context)?;
    let connections = select_connections(workload, options);
    let (limit, max_faulty) =
        (raise_descriptor_limit(), context.cluster.get_committee().quorums().max_faulty);
    context.reader_fraction =
        compute_reader_fraction(workload, connections.len(), max_faulty, limit)?;
    if context.reader_fraction < 1.0 {
        show_progress(&format!(
            "RLIMIT_NOFILE is {limit}, so {:.0}% of the connections send all random reads",
            100.0 * context.reader_fraction
        ));
    }
    let create_history = |path: &PathBuf| HistoryWriter::create(path, context.cluster.ledger_id());
    let (timeout_ns, instance_count) = (options.get_timeout_ns(), options.instance_count.get());
    let mut collector = Collector {
        measurements: Measurements::new(workload, timeout_ns, options.instance, instance_count),
        history: Ok(options.history_path.as_ref().map(create_history).transpose()?),
        connections_per_member: workload.connections_per_member,
    };
    let jobs = plan_jobs(workload, options, &connections);
    show_progress(&format!("opening {} streams on {} threads", connections.len(), jobs.len()));
    run_jobs(&context, &jobs, &mut collector, on_start, show_progress)?;

    let Collector { mut measurements, history, .. } = collector;
    measurements.observed.verification_error_count = context.cluster.verification_error_count();
    Ok(RunResult { measurements, history: history.map(drop) })
}

fn validate_run(context: &RunContext<'_>) -> Result<(), BenchError> {
    let RunContext { workload, options, cluster, .. } = context;
    let committee = cluster.get_committee();
    let (limits, member_count) =
        (committee.configuration().limits, committee.configuration().members.len());
    let last_instance = options.instance_count.get() - 1;
    let connection_count = workload.get_connection_count();
    let bounds = [
        (
            "member_count",
            workload.member_count,
            "the cluster's number of members",
            member_count as u32,
        ),
        (
            "member_count plus the number of hostile_members",
            workload.member_count + workload.hostile_members.len() as u32,
            "the cluster's number of members",
            member_count as u32,
        ),
        ("max_bytes", workload.get_max_entry_bytes(), "max_entry_bytes", limits.max_entry_bytes),
        (
            "connections_per_member",
            workload.connections_per_member,
            "max_streams_per_member",
            limits.max_streams_per_member,
        ),
        ("--instance", options.instance, "--instance-count minus 1", last_instance),
        (
            "--instance-count",
            options.instance_count.get(),
            "the number of connections",
            connection_count,
        ),
    ];
    for (setting, actual, limit_name, limit) in bounds {
        if actual > limit {
            return Err(BenchError::Usage(format!(
                "{setting} is {actual}, and {limit_name} is {limit}"
            )));
        }
    }
    if !(Duration::from_millis(1)..=MAX_TIMEOUT).contains(&options.timeout) {
        let timeout = options.timeout;
        return Err(BenchError::Usage(format!(
            "--timeout is {timeout:?}, expected 1ms to {MAX_TIMEOUT:?}"
        )));
    }
    Ok(())
}

fn select_connections(workload: &Workload, options: &RunOptions) -> Vec<ConnectionPlan> {
    let (all, instance_count) = (plan_connections(workload), options.instance_count.get() as usize);
    split_connections(&all, instance_count, |connection| estimate_cost(workload, connection))
        .swap_remove(options.instance as usize)
}

fn plan_jobs(
    workload: &Workload,
    options: &RunOptions,
    connections: &[ConnectionPlan],
) -> Vec<Job> {
    let get_cost = |connection: &ConnectionPlan| estimate_cost(workload, connection);
    let needed_count = connections.iter().map(get_cost).sum::<f64>() / TARGET_THREAD_UTILIZATION;
    let core_count = thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let default_count = (needed_count.ceil() as usize).clamp(1, core_count.div_ceil(2));
    let thread_count = options.thread_count.map_or(default_count, NonZeroUsize::get);
    let groups = split_connections(connections, thread_count.min(connections.len()), get_cost);

    let own_subscribers = (options.instance..workload.reads.tail_subscriber_count)
        .step_by(options.instance_count.get() as usize);
    let subscriber_jobs = (0..own_subscribers.len().min(MAX_SUBSCRIBER_THREADS)).map(|index| {
        let subscriber_count = (own_subscribers.len() - index).div_ceil(MAX_SUBSCRIBER_THREADS);
        Job::FollowTail { subscriber_count }
    });
    let followers = Vec::from_iter(
        (options.instance..workload.reads.inbox_follower_count)
            .step_by(options.instance_count.get() as usize),
    );
    let follower_thread_count = followers.len().div_ceil(FOLLOWERS_PER_THREAD).min(core_count);
    // The busiest members come first, so each thread takes every n-th.
    let follower_jobs = (0..follower_thread_count).map(|index| Job::FollowInboxes {
        member_indexes: followers[index..].iter().copied().step_by(follower_thread_count).collect(),
    });
    let has_hostile_members = options.instance == 0 && !workload.hostile_members.is_empty();
    let hostile_job = has_hostile_members.then_some(Job::HostileMembers);
    groups
        .into_iter()
        .map(Job::Append)
        .chain(subscriber_jobs)
        .chain(follower_jobs)
        .chain(hostile_job)
        .collect()
}

/// Runs each job on its own thread, and the collector on this one.
fn run_jobs(
    context: &RunContext<'_>,
    jobs: &[Job],
    collector: &mut Collector,
    on_start: impl FnOnce(Instant),
    show_progress: impl FnMut(&str),
) -> Result<(), BenchError> {
    thread::scope(|scope| {
        let (batch_sender, batches) = crossbeam_channel::bounded(MAX_QUEUED_BATCHES);
        let (ready_sender, ready) = crossbeam_channel::bounded(jobs.len());
        let (clock_sender, clock) = tokio::sync::watch::channel(None);
        let barrier = StartBarrier { ready: ready_sender, clock };
        let spawn_job = move |job| {
            let (barrier, batch_sender) = (barrier.clone(), batch_sender.clone());
            let builder = thread::Builder::new().name("generator".into());
            builder.spawn_scoped(scope, move || run_job(context, job, barrier, batch_sender))
        };
        let threads = jobs
            .iter()
            .map(spawn_job)
            .collect::<Result<Vec<_>, _>>()
            .map_err(BenchError::Thread)?;

        // A thread that fails drops its sender without sending, and returns its error below.
        if ready.iter().count() == jobs.len() {
            let thread_count = jobs.iter().filter(|job| matches!(job, Job::Append(_))).count();
            let clock = Clock::new(context.options.choose_start()?, thread_count);
            let start_cpu_time = get_process_cpu_time();
            clock_sender.send_replace(Some(clock));
            on_start(clock.start);
            collector.collect_batches(&batches, clock, show_progress);
            let cpu_time = get_process_cpu_time() - start_cpu_time;
            collector.measurements.observed.cpu_time_us = cpu_time.as_micros() as u64;
        }
        drop(clock_sender);
        for thread in threads {
            let result = thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            collector.measurements.observed.merge(&result?);
        }
        Ok(())
    })
}
