//! `nuvale bench` and `nuvale bench-merge`.

mod faults;

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, anyhow, ensure};
use nuvale_bench::BenchError;
use nuvale_bench::generator::{RunOptions, RunResult, run_workload};
use nuvale_bench::statistics::{Report, merge_report_files};
use nuvale_bench::workload::Workload;

use self::faults::FaultRunner;
use crate::exit::{ClassifyError, UnavailableError, UsageError};
use crate::options::ClusterDirectoryOption;
use crate::output::{print_line, print_progress};

/// Drive a running cluster with an open-loop workload and report the latencies
#[derive(clap::Args)]
#[command(after_help = "\
Latency runs from the scheduled arrival to the verified receipt. A failed append counts as the full
timeout. The simulated members share a cache of verified certificates. Stream 0 is never used.

Examples:
  nuvale bench --cluster-dir ledger --workload workloads/peak.toml --json peak.json
  nuvale bench --cluster-dir ledger --workload workloads/peak.toml --rate-scale 0.1 --history run.history
  nuvale bench --cluster-dir ledger --workload workloads/peak.toml --faults workloads/faults/leader-killed.toml")]
pub struct Arguments {
    #[command(flatten)]
    cluster_directory: ClusterDirectoryOption,
    /// The workload, as in workloads/
    #[arg(long, value_name = "FILE")]
    workload: PathBuf,
    /// Kill, pause, partition, slow or break nodes of a `nuvale dev` cluster on this schedule
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
    /// Multiply the append rate of every phase by X
    #[arg(long, value_name = "X", default_value_t = 1.0)]
    rate_scale: f64,
    /// Write the report as JSON
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// Record every operation for `nuvale check`
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// The client timeout
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// The number of generator threads [default: by rate, at most half of the cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    /// Run share I of the workload, from 0
    #[arg(long, value_name = "I", default_value_t = 0, requires = "instance_count")]
    instance: u32,
    /// The number of instances that share the workload
    #[arg(long, value_name = "N", default_value = "1", requires = "instance")]
    instance_count: NonZeroU32,
    /// Start the first phase at this Unix time, in seconds [default: once the streams are open]
    #[arg(long, value_name = "T", value_parser = parse_unix_time)]
    start_at: Option<SystemTime>,
}

/// Combine the JSON reports of the instances of one `nuvale bench` run
#[derive(clap::Args)]
pub struct MergeArguments {
    /// The report of each instance
    #[arg(value_name = "FILE", required = true)]
    reports: Vec<PathBuf>,
    /// Write the combined report as JSON
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
}

fn parse_unix_time(text: &str) -> anyhow::Result<SystemTime> {
    UNIX_EPOCH.checked_add(Duration::try_from_secs_f64(text.parse()?)?).context("out of range")
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let workload = Workload::load(&arguments.workload, arguments.rate_scale).or_usage_error()?;
    if let Some(path) = &arguments.json {
        // An unusable path must not cost the result of a long run.
        let describe = || format!("cannot create {}", path.display());
        std::fs::File::create(path).with_context(describe).or_usage_error()?;
    }
    let options = RunOptions {
        directory: arguments.cluster_directory.get_directory(),
        history_path: arguments.history,
        timeout: arguments.timeout,
        thread_count: arguments.threads,
        instance: arguments.instance,
        instance_count: arguments.instance_count,
        start_at: arguments.start_at,
    };
    let mut runner = None;
    if let Some(path) = &arguments.faults {
        let result = FaultRunner::prepare(path, &options.directory, workload.get_duration_s());
        runner = Some(result.await.or_usage_error()?);
    }
    let (start_sender, start) = tokio::sync::oneshot::channel();
    let load = tokio::task::spawn_blocking(move || {
        let on_start = |start| _ = start_sender.send(start);
        run_workload(&workload, &options, on_start, |line| print_progress(line))
    });
    let mut marks = Vec::new();
    let fault_result = match (&mut runner, start.await) {
        (Some(runner), Ok(start)) => runner.run_steps(start, &mut marks).await,
        _ => Ok(()),
    };
    let RunResult { mut measurements, history } = load.await?.map_err(classify_error)?;
    // Resumes the paused nodes, and restores the links.
    drop(runner);
    measurements.faults = marks;
    let report = measurements.into();
    publish_report(&report, arguments.json.as_deref())?;
    history.context("the history is incomplete")?;
    check_report(&report).and(fault_result)
}

pub fn run_merge(arguments: &MergeArguments) -> anyhow::Result<()> {
    let report = merge_report_files(&arguments.reports).or_usage_error()?;
    publish_report(&report, arguments.json.as_deref())?;
    check_report(&report)
}

pub fn classify_error(error: BenchError) -> anyhow::Error {
    match error {
        BenchError::Workload { .. }
        | BenchError::FaultSchedule { .. }
        | BenchError::File(_)
        | BenchError::Usage(_) => UsageError(error.into()).into(),
        BenchError::Unavailable(_) => UnavailableError(error.into()).into(),
        BenchError::Thread(_) => error.into(),
    }
}

fn publish_report(report: &Report, json_path: Option<&Path>) -> anyhow::Result<()> {
    print_line(report)?;
    Ok(json_path.map_or(Ok(()), |path| report.write_json(path))?)
}

fn check_report(report: &Report) -> anyhow::Result<()> {
    ensure!(report.fork_count == 0, "P2 is broken: clients saw conflicting certificates");
    let stale_read_count = report.stale_read_count;
    ensure!(stale_read_count == 0, "P3 is broken: {stale_read_count} reads were stale");
    let offered_count = report.total.offered_count;
    if offered_count > 0 && report.phases.iter().all(|phase| phase.appends.acknowledged_count == 0)
    {
        return Err(UnavailableError(anyhow!("the cluster acknowledged no append")).into());
    }
    Ok(())
}
