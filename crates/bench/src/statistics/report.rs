//! The JSON result of a run. `docs/reference/benchmarking.md` describes each field.

use std::fs;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::fault_mark::FaultMark;
use super::latencies::{Latencies, Percentiles};
use super::measurements::{Appends, HostileFigures, Measurements, PhaseInterval};
use crate::BenchError;
use crate::schedule::NANOSECONDS_PER_SECOND;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Report {
    pub workload: String,
    pub total: AppendFigures,
    pub phases: Vec<PhaseFigures>,
    pub seconds: Vec<AppendFigures>,
    pub faults: Vec<FaultMark>,
    pub busiest_member: AppendFigures,
    pub other_members: AppendFigures,
    pub refusals: LatencyFigures,
    pub max_stall_ms: u64,
    pub fast_path_fraction: f64,
    pub view_change_count: usize,
    pub verification_error_count: u64,
    pub fork_count: u64,
    pub stale_read_count: u64,
    pub reads: ReadFigures,
    pub hostile_members: Vec<HostileFigures>,
    pub generator: GeneratorFigures,
    pub measurements: Measurements,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct AppendFigures {
    pub offered_count: u64,
    pub acknowledged_count: u64,
    pub failed_count: u64,
    /// The part of `failed_count` that overload caused.
    pub refused_count: u64,
    pub appends_per_s: f64,
    #[serde(flatten)]
    pub latency: Percentiles,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct PhaseFigures {
    pub name: String,
    pub warmup: bool,
    #[serde(flatten)]
    pub appends: AppendFigures,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct LatencyFigures {
    pub count: u64,
    #[serde(flatten)]
    pub latency: Percentiles,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct ReadFigures {
    pub after_append: LatencyFigures,
    pub own_entry: LatencyFigures,
    pub random: LatencyFigures,
    pub inbox: LatencyFigures,
    pub failed_count: u64,
    pub tail_entry_count: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct GeneratorFigures {
    /// Whether the generator, not only the cluster, limited the result: see the next two fields.
    pub is_limit: bool,
    pub saturated_seconds: Vec<u64>,
    pub dropped_read_count: u64,
    pub schedule_lag: LatencyFigures,
    pub cpu_time_s: f64,
    pub thread_count: u64,
    pub instance_count: usize,
}

impl AppendFigures {
    fn new(appends: &Appends, duration_ns: u64) -> Self {
        let Appends { acknowledged_count, refused_count, ref latencies } = *appends;
        Self {
            offered_count: latencies.get_count(),
            acknowledged_count,
            failed_count: latencies.get_count().saturating_sub(acknowledged_count),
            refused_count,
            appends_per_s: divide(acknowledged_count, duration_ns) * NANOSECONDS_PER_SECOND as f64,
            latency: latencies.compute_percentiles(),
        }
    }
}

impl From<&Latencies> for LatencyFigures {
    fn from(latencies: &Latencies) -> Self {
        Self { count: latencies.get_count(), latency: latencies.compute_percentiles() }
    }
}

/// Returns 0 for a `denominator` of 0, because JSON has no NaN.
fn divide(numerator: u64, denominator: u64) -> f64 {
    if denominator == 0 { 0.0 } else { numerator as f64 / denominator as f64 }
}

fn get_duration_ns(phase: &PhaseInterval) -> u64 {
    phase.end_ns.saturating_sub(phase.start_ns)
}

fn summarize_phases(measurements: &Measurements) -> Vec<PhaseFigures> {
    let summarize = |(phase, appends): (&PhaseInterval, _)| PhaseFigures {
        name: phase.name.clone(),
        warmup: phase.warmup,
        appends: AppendFigures::new(appends, get_duration_ns(phase)),
    };
    measurements.run.phases.iter().zip(&measurements.phases).map(summarize).collect()
}

fn summarize_seconds(measurements: &Measurements) -> Vec<AppendFigures> {
    let end_ns = measurements.run.phases.last().map_or(0, |phase| phase.end_ns);
    let summarize = |(index, appends): (u64, _)| {
        let remaining_ns = end_ns.saturating_sub(index * NANOSECONDS_PER_SECOND);
        AppendFigures::new(appends, remaining_ns.min(NANOSECONDS_PER_SECOND))
    };
    (0..).zip(&measurements.seconds).map(summarize).collect()
}

impl From<Measurements> for Report {
    fn from(measurements: Measurements) -> Self {
        let Measurements { run, busiest_member, other_members, observed, .. } = &measurements;
        let measured_ns =
            run.phases.iter().filter(|phase| !phase.warmup).map(get_duration_ns).sum();
        let mut total = busiest_member.clone();
        total.merge(other_members);
        let receipt_count = measurements.phases.iter().map(|phase| phase.acknowledged_count).sum();
        Self {
            workload: run.workload.clone(),
            total: AppendFigures::new(&total, measured_ns),
            phases: summarize_phases(&measurements),
            seconds: summarize_seconds(&measurements),
            faults: measurements.faults.clone(),
            busiest_member: AppendFigures::new(busiest_member, measured_ns),
            other_members: AppendFigures::new(other_members, measured_ns),
            refusals: (&measurements.refusals).into(),
            max_stall_ms: measurements.timeline.compute_max_stall_ms(),
            fast_path_fraction: divide(observed.fast_path_entry_count, receipt_count),
            view_change_count: observed.views.len().saturating_sub(1),
            verification_error_count: observed.verification_error_count,
            fork_count: observed.fork_count,
            stale_read_count: observed.stale_read_count,
            reads: ReadFigures {
                after_append: (&observed.reads_after_append).into(),
                own_entry: (&observed.own_entry_reads).into(),
                random: (&observed.random_reads).into(),
                inbox: (&observed.inbox_deliveries).into(),
                failed_count: observed.failed_read_count,
                tail_entry_count: observed.tail_entry_count,
            },
            hostile_members: observed.hostile_members.clone(),
            generator: GeneratorFigures {
                is_limit: !observed.saturated_seconds.is_empty() || observed.dropped_read_count > 0,
                saturated_seconds: observed.saturated_seconds.iter().copied().collect(),
                dropped_read_count: observed.dropped_read_count,
                schedule_lag: (&observed.schedule_lag).into(),
                cpu_time_s: observed.cpu_time_us as f64 / 1e6,
                thread_count: observed.thread_count,
                instance_count: measurements.instances.len(),
            },
            measurements,
        }
    }
}

impl Report {
    pub fn write_json(&self, path: &Path) -> Result<(), BenchError> {
        let json = serde_json::to_string_pretty(self).expect("a report has only string keys");
        fs::write(path, json + "\n").map_err(BenchError::from_file(path))
    }
}

/// Combines the JSON files of all instances of one run. `paths` must not be empty.
pub fn merge_report_files(paths: &[PathBuf]) -> Result<Report, BenchError> {
    let (first_path, other_paths) = paths.split_first().expect("paths is not empty");
    let mut merged = read_measurements(first_path)?;
    for path in other_paths {
        let describe = |reason| format!("{} cannot be merged: {reason}", path.display());
        merged.merge(&read_measurements(path)?).map_err(describe).map_err(BenchError::Usage)?;
    }
    let instance_count = merged.run.instance_count;
    match (0..instance_count).find(|instance| !merged.instances.contains(instance)) {
        Some(instance) => Err(BenchError::Usage(format!(
            "the file of instance {instance} is missing: the run had {instance_count} instances"
        ))),
        None => Ok(merged.into()),
    }
}

fn read_measurements(path: &Path) -> Result<Measurements, BenchError> {
    #[derive(Deserialize)]
    struct ReportFile {
        measurements: Measurements,
    }
    let read = || Ok(serde_json::from_slice::<ReportFile>(&fs::read(path)?)?.measurements);
    read().map_err(BenchError::from_file(path))
}
