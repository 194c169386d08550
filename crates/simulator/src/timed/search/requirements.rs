//! What the report of a run must show.

use nuvale_bench::faults::FaultSchedule;
use nuvale_types::NodeId;

use crate::timed::{NodeFigures, Simulation, SimulationReport};

/// The second that follows the warmup. Faults start later.
const HEALTHY_SECOND: usize = 1;
const MAX_P99_MS: f64 = 50.0;
/// From the start of a fault, or from the end of an outage plus its duration.
const RECOVERY_S: f64 = 2.0;
/// A current node lacks at most the entries of this time, and one burst.
const MAX_LAG_S: f64 = 0.05;
/// A node logs at most this multiple of the bytes that members have sent for the appended entries...
const MAX_LOGGED_FACTOR: f64 = 1.2;
/// ...plus this many bytes of blocks and certificates per second.
const MAX_LOG_OVERHEAD_BYTES_PER_S: f64 = 2e6;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Requirements {
    /// From this second on, every second's p99 is within the limit.
    pub first_recovered_second: usize,
    /// The limit is this multiple of the healthy p99, and at least `min_limit_ms`.
    latency_factor: f64,
    min_limit_ms: f64,
    /// Whether the nodes are current from `first_recovered_second` on, and not only at the end.
    is_lag_bounded: bool,
    may_change_leader: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum Violation {
    #[error("{0} appends failed")]
    FailedAppends(u64),
    #[error("{0} reads failed")]
    FailedReads(u64),
    #[error("p99 is {p99_ms:.1} ms in second {second}, expected at most {limit_ms:.1} ms")]
    Latency { second: usize, p99_ms: f64, limit_ms: f64 },
    #[error("the leader changed {0} times without a faulty node")]
    LeaderChanges(usize),
    #[error("node {node_id} is {entry_count} entries behind after second {second}")]
    Lag { node_id: NodeId, second: usize, entry_count: u64 },
    #[error("node {node_id} is not active after second {second}")]
    Inactive { node_id: NodeId, second: usize },
    #[error("evidence names the honest node {0}")]
    FalseAccusation(NodeId),
    #[error("node {node_id} logged {logged_bytes} bytes, expected at most {limit_bytes}")]
    LoggedBytes { node_id: NodeId, logged_bytes: u64, limit_bytes: u64 },
}

impl Requirements {
    pub fn for_healthy_nodes() -> Self {
        Self {
            first_recovered_second: HEALTHY_SECOND,
            latency_factor: 0.0,
            min_limit_ms: MAX_P99_MS,
            is_lag_bounded: true,
            may_change_leader: false,
        }
    }

    /// For at most `max_faulty` nodes, the last of which fails at `start_s`.
    pub fn for_faulty_nodes(start_s: f64) -> Self {
        Self {
            first_recovered_second: (start_s + RECOVERY_S).ceil() as usize,
            latency_factor: 2.0,
            min_limit_ms: MAX_P99_MS,
            is_lag_bounded: false,
            may_change_leader: true,
        }
    }

    pub fn for_outage(start_s: f64, duration_s: f64) -> Self {
        Self {
            first_recovered_second: (start_s + 2.0 * duration_s + RECOVERY_S).ceil() as usize,
            latency_factor: 1.5,
            min_limit_ms: 0.0,
            is_lag_bounded: true,
            may_change_leader: true,
        }
    }

    /// The first second of `simulation` is its warmup, and no fault affects the next one.
    pub fn check_simulation(
        &self,
        simulation: &Simulation,
    ) -> anyhow::Result<(SimulationReport, Vec<Violation>)> {
        let report = simulation.run()?;
        let (clients, change_count) = (&report.clients, report.cluster.leader_changes.len());
        let counts = [
            (clients.total.failed_count > 0)
                .then_some(Violation::FailedAppends(clients.total.failed_count)),
            (clients.reads.failed_count > 0)
                .then_some(Violation::FailedReads(clients.reads.failed_count)),
            (change_count > 0 && !self.may_change_leader)
                .then_some(Violation::LeaderChanges(change_count)),
            self.check_latency(simulation, &report)?,
        ];
        let healthy_nodes = report.cluster.nodes.iter().filter(|node| !node.total.has_fault);
        let of_nodes = healthy_nodes.flat_map(|node| {
            let accused = report.cluster.accused_node_ids.get(&node.node_id).copied();
            [
                self.check_progress(simulation, node),
                check_logged_bytes(simulation, &report, node),
                accused.map(Violation::FalseAccusation),
            ]
        });
        let violations = counts.into_iter().chain(of_nodes).flatten().collect();
        Ok((report, violations))
    }

    fn check_latency(
        &self,
        simulation: &Simulation,
        report: &SimulationReport,
    ) -> anyhow::Result<Option<Violation>> {
        let (second, p99_ms) = self.find_slowest_second(report);
        let get_limit_ms =
            |healthy_ms: f64| self.min_limit_ms.max(self.latency_factor * healthy_ms);
        let mut limit_ms = get_limit_ms(report.clients.seconds[HEALTHY_SECOND].latency.p99_ms);
        // With bursts or few entries, one second is a poor sample. The same arrivals without the faults
        // are a better one, at the cost of a second run.
        if p99_ms > limit_ms && self.latency_factor > 0.0 {
            let mut reference =
                Simulation { faults: FaultSchedule::default(), ..simulation.clone() };
            reference.workload.hostile_members.clear();
            limit_ms = limit_ms.max(get_limit_ms(self.find_slowest_second(&reference.run()?).1));
        }
        Ok((p99_ms > limit_ms).then_some(Violation::Latency { second, p99_ms, limit_ms }))
    }

    /// Returns the index of the second and its p99.
    pub fn find_slowest_second(&self, report: &SimulationReport) -> (usize, f64) {
        let seconds = report.clients.seconds.iter().map(|appends| appends.latency.p99_ms);
        let recovered = seconds.enumerate().skip(self.first_recovered_second);
        recovered
            .max_by(|left, right| left.1.total_cmp(&right.1))
            .expect("the run outlasts the recovery")
    }

    fn check_progress(&self, simulation: &Simulation, node: &NodeFigures) -> Option<Violation> {
        let (workload, node_id) = (&simulation.workload, node.node_id);
        let max_lag = (MAX_LAG_S * workload.get_peak_rate()) as u64
            + u64::from(workload.get_max_burst_size());
        // Each sample is taken at the end of its second.
        let end_second =
            if self.is_lag_bounded { self.first_recovered_second } else { node.seconds.len() };
        node.seconds.iter().enumerate().skip(end_second - 1).find_map(|(second, sample)| {
            let entry_count = sample.lag_entry_count;
            let lag =
                (entry_count > max_lag).then_some(Violation::Lag { node_id, second, entry_count });
            lag.or((!sample.is_active).then_some(Violation::Inactive { node_id, second }))
        })
    }
}

fn check_logged_bytes(
    simulation: &Simulation,
    report: &SimulationReport,
    node: &NodeFigures,
) -> Option<Violation> {
    let workload = &simulation.workload;
    let sent_bytes =
        report.cluster.appended_bytes as f64 * (1.0 + workload.retries.duplicate_fraction);
    let overhead_bytes = MAX_LOG_OVERHEAD_BYTES_PER_S * workload.get_duration_s();
    let limit_bytes = (MAX_LOGGED_FACTOR * sent_bytes + overhead_bytes) as u64;
    let logged_bytes = node.seconds.iter().map(|second| second.logged_bytes).sum();
    (logged_bytes > limit_bytes).then_some(Violation::LoggedBytes {
        node_id: node.node_id,
        logged_bytes,
        limit_bytes,
    })
}
