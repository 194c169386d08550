//! Everything that a run measures, in a form that merges without loss.

use std::collections::BTreeSet;

use nuvale_types::{Epoch, MemberId, View};
use serde::{Deserialize, Serialize};

use super::fault_mark::FaultMark;
use super::latencies::Latencies;
use super::timeline::Timeline;
use crate::history::Outcome;
use crate::schedule::{NANOSECONDS_PER_SECOND, convert_to_ns};
use crate::workload::{HostileBehavior, Workload};

/// The append of one entry.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    pub scheduled_ns: u64,
    pub completed_ns: u64,
    pub outcome: Outcome,
    pub is_busiest_member: bool,
}

/// The appends that were scheduled in one interval, or by one class of members.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Appends {
    pub acknowledged_count: u64,
    pub refused_count: u64,
    /// One value for each offered entry.
    pub latencies: Latencies,
}

impl Appends {
    fn record(&mut self, outcome: Outcome, latency_ns: u64) {
        self.acknowledged_count += u64::from(matches!(outcome, Outcome::Committed { .. }));
        self.refused_count += u64::from(outcome == Outcome::Refused);
        self.latencies.record_ns(latency_ns, 1);
    }

    pub fn merge(&mut self, other: &Self) {
        self.acknowledged_count += other.acknowledged_count;
        self.refused_count += other.refused_count;
        self.latencies.merge(&other.latencies);
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct PhaseInterval {
    pub name: String,
    pub warmup: bool,
    pub start_ns: u64,
    pub end_ns: u64,
}

/// What all instances of one run have in common.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct RunDescription {
    pub workload: String,
    pub phases: Vec<PhaseInterval>,
    pub timeout_ns: u64,
    pub instance_count: u32,
}

/// What one hostile member did. No other figure includes it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HostileFigures {
    pub member_id: MemberId,
    pub behavior: HostileBehavior,
    /// It opens a new connection for each that a node closes.
    pub connection_count: u64,
    /// Submissions, or requests if the behavior sends none.
    pub sent_count: u64,
    pub refused_count: u64,
}

impl HostileFigures {
    pub fn new(member_id: MemberId, behavior: HostileBehavior) -> Self {
        Self { member_id, behavior, connection_count: 0, sent_count: 0, refused_count: 0 }
    }
}

/// What a generator thread observes besides the latency of appends. Warmup is included.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Observed {
    pub fast_path_entry_count: u64,
    /// The views of the certificates in receipts.
    pub views: BTreeSet<(Epoch, View)>,
    pub verification_error_count: u64,
    pub fork_count: u64,
    pub stale_read_count: u64,
    pub failed_read_count: u64,
    /// The part of `failed_read_count` that the generator never sent.
    pub dropped_read_count: u64,
    pub tail_entry_count: u64,
    pub reads_after_append: Latencies,
    pub own_entry_reads: Latencies,
    pub random_reads: Latencies,
    /// From an entry's scheduled arrival to its recipient's verified receipt.
    pub inbox_deliveries: Latencies,
    /// From each scheduled arrival to its hand-over to the client.
    pub schedule_lag: Latencies,
    pub cpu_time_us: u64,
    pub thread_count: u64,
    /// The indexes of the seconds in which a thread had no time to spare.
    pub saturated_seconds: BTreeSet<u64>,
    pub hostile_members: Vec<HostileFigures>,
}

impl Observed {
    pub fn merge(&mut self, other: &Self) {
        self.fast_path_entry_count += other.fast_path_entry_count;
        self.views.extend(&other.views);
        self.verification_error_count += other.verification_error_count;
        self.fork_count += other.fork_count;
        self.stale_read_count += other.stale_read_count;
        self.failed_read_count += other.failed_read_count;
        self.dropped_read_count += other.dropped_read_count;
        self.tail_entry_count += other.tail_entry_count;
        self.reads_after_append.merge(&other.reads_after_append);
        self.own_entry_reads.merge(&other.own_entry_reads);
        self.random_reads.merge(&other.random_reads);
        self.inbox_deliveries.merge(&other.inbox_deliveries);
        self.schedule_lag.merge(&other.schedule_lag);
        self.cpu_time_us += other.cpu_time_us;
        self.thread_count += other.thread_count;
        self.saturated_seconds.extend(&other.saturated_seconds);
        self.hostile_members.extend(&other.hostile_members);
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Measurements {
    pub(super) run: RunDescription,
    pub(super) instances: BTreeSet<u32>,
    pub(super) phases: Vec<Appends>,
    pub(super) seconds: Vec<Appends>,
    /// This field and the next two exclude warmup.
    pub(super) busiest_member: Appends,
    pub(super) other_members: Appends,
    /// From the scheduled arrival to the refusal.
    pub(super) refusals: Latencies,
    pub(super) timeline: Timeline,
    pub observed: Observed,
    /// In time order.
    #[serde(default)]
    pub faults: Vec<FaultMark>,
}

impl Measurements {
    pub fn new(workload: &Workload, timeout_ns: u64, instance: u32, instance_count: u32) -> Self {
        let intervals = workload.phases.iter().scan(0.0, |end_s, phase| {
            let start_ns = convert_to_ns(*end_s);
            *end_s += phase.duration_s;
            let (name, end_ns) = (phase.name.clone(), convert_to_ns(*end_s));
            Some(PhaseInterval { name, warmup: phase.warmup, start_ns, end_ns })
        });
        // Two digits keep the histograms of a run of hours small.
        let second =
            Appends { latencies: Latencies::with_significant_digits(2), ..Appends::default() };
        let second_count =
            convert_to_ns(workload.get_duration_s()).div_ceil(NANOSECONDS_PER_SECOND);
        let name = workload.name.clone();
        Self {
            run: RunDescription {
                workload: name,
                phases: intervals.collect(),
                timeout_ns,
                instance_count,
            },
            instances: BTreeSet::from([instance]),
            phases: vec![Appends::default(); workload.phases.len()],
            seconds: vec![second; second_count as usize],
            busiest_member: Appends::default(),
            other_members: Appends::default(),
            refusals: Latencies::default(),
            timeline: Timeline::default(),
            observed: Observed::default(),
            faults: Vec::new(),
        }
    }

    pub fn record_sample(&mut self, sample: Sample) {
        let Sample { scheduled_ns, completed_ns, outcome, is_busiest_member } = sample;
        let elapsed_ns = completed_ns.saturating_sub(scheduled_ns);
        let has_receipt = matches!(outcome, Outcome::Committed { .. });
        let latency_ns = if has_receipt { elapsed_ns } else { elapsed_ns.max(self.run.timeout_ns) };
        self.timeline.record_append(scheduled_ns, completed_ns, has_receipt);

        // Rounding can put an arrival exactly at the end of the run.
        let second_index = (scheduled_ns / NANOSECONDS_PER_SECOND) as usize;
        let second_index = second_index.min(self.seconds.len() - 1);
        self.seconds[second_index].record(outcome, latency_ns);
        let phase_index =
            self.run.phases.partition_point(|phase| phase.start_ns <= scheduled_ns) - 1;
        self.phases[phase_index].record(outcome, latency_ns);
        if self.run.phases[phase_index].warmup {
            return;
        }
        let class =
            if is_busiest_member { &mut self.busiest_member } else { &mut self.other_members };
        class.record(outcome, latency_ns);
        if outcome == Outcome::Refused {
            self.refusals.record_ns(elapsed_ns, 1);
        }
    }

    /// Adds the measurements of other instances of the same run.
    pub fn merge(&mut self, other: &Self) -> Result<(), String> {
        if self.run != other.run {
            return Err(
                "its workload, --timeout or --instance-count differs from the first file's".into(),
            );
        }
        if let Some(instance) = self.instances.intersection(&other.instances).next() {
            return Err(format!("instance {instance} is also in an earlier file"));
        }
        self.instances.extend(&other.instances);
        let intervals = self.phases.iter_mut().zip(&other.phases);
        for (appends, other_appends) in intervals.chain(self.seconds.iter_mut().zip(&other.seconds))
        {
            appends.merge(other_appends);
        }
        self.busiest_member.merge(&other.busiest_member);
        self.other_members.merge(&other.other_members);
        self.refusals.merge(&other.refusals);
        self.timeline.merge(&other.timeline);
        self.observed.merge(&other.observed);
        self.faults.extend_from_slice(&other.faults);
        self.faults.sort_by(|left, right| left.at_s.total_cmp(&right.at_s));
        Ok(())
    }

    /// One line on the second at `second_index`, for display while the run continues.
    pub fn describe_second(&self, second_index: usize) -> Option<String> {
        let appends = self.seconds.get(second_index)?;
        let failed_count = appends.latencies.get_count() - appends.acknowledged_count;
        let percentiles = appends.latencies.compute_percentiles();
        Some(format!(
            "second {}/{}: {} acknowledged, {failed_count} failed, p50 {:.2} ms, p99 {:.2} ms",
            second_index + 1,
            self.seconds.len(),
            appends.acknowledged_count,
            percentiles.p50_ms,
            percentiles.p99_ms,
        ))
    }
}
