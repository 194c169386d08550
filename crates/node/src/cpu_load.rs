//! Tells the append stage how busy the processors are, which scales the group interval that it suggests.

use std::sync::Weak;
use std::time::{Duration, Instant};

use nuvale_flow::CPU_LOAD_SAMPLE_INTERVAL;
use rustix::time::{ClockId, clock_gettime};

use crate::ingress::Ingress;

struct CpuCounters {
    time: Instant,
    process_time: Duration,
    /// Both are summed over the machine's cores.
    idle_ticks: u64,
    total_ticks: u64,
}

impl CpuCounters {
    /// Returns `None` without a readable `/proc/stat`.
    fn read_counters() -> Option<Self> {
        let (idle_ticks, total_ticks) = parse_ticks(&std::fs::read_to_string("/proc/stat").ok()?)?;
        let process_time = clock_gettime(ClockId::ProcessCPUTime).try_into().ok()?;
        Some(Self { time: Instant::now(), process_time, idle_ticks, total_ticks })
    }

    /// The busy fraction since `earlier` of the machine or, if that is higher, of the `core_count` cores that a
    /// quota or an affinity mask leaves to the process. Time that a hypervisor withholds counts as busy.
    fn compute_load(&self, earlier: &Self, core_count: usize) -> f64 {
        let idle_ticks = self.idle_ticks.saturating_sub(earlier.idle_ticks);
        let total_ticks = self.total_ticks.saturating_sub(earlier.total_ticks).max(1);
        let process_time = self.process_time - earlier.process_time;
        let process_cores = process_time.div_duration_f64(self.time - earlier.time);
        (1.0 - idle_ticks as f64 / total_ticks as f64).max(process_cores / core_count as f64)
    }
}

/// Returns the idle and the total ticks in the first line of `/proc/stat`. Its fields after the eighth are
/// included in the first two.
fn parse_ticks(text: &str) -> Option<(u64, u64)> {
    let fields = text.strip_prefix("cpu ")?.split_whitespace().take(8);
    let ticks: Vec<u64> = fields.map(|field| field.parse().ok()).collect::<Option<_>>()?;
    let [_, _, _, idle, iowait, _, _, _] = ticks[..] else { return None };
    Some((idle + iowait, ticks.iter().sum()))
}

/// A load that cannot be measured counts as full.
pub async fn report_cpu_load(ingress: Weak<Ingress>) {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let mut earlier = CpuCounters::read_counters();
    loop {
        tokio::time::sleep(CPU_LOAD_SAMPLE_INTERVAL).await;
        let (Some(ingress), later) = (ingress.upgrade(), CpuCounters::read_counters()) else {
            return;
        };
        let load = (later.as_ref().zip(earlier.as_ref()))
            .map_or(1.0, |(later, earlier)| later.compute_load(earlier, core_count));
        ingress.update_stage(|stage, _| stage.record_cpu_load(load));
        earlier = later;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The load of a second on 8 cores, in which the process had `core_count` and used one.
    fn compute_load(line: &str, core_count: usize) -> f64 {
        let (time, second) = (Instant::now(), Duration::from_secs(1));
        let earlier =
            CpuCounters { time, process_time: Duration::ZERO, idle_ticks: 0, total_ticks: 0 };
        let (idle_ticks, total_ticks) = parse_ticks(line).unwrap();
        CpuCounters { time: time + second, process_time: second, idle_ticks, total_ticks }
            .compute_load(&earlier, core_count)
    }

    #[test]
    fn steal_time_is_busy_and_iowait_is_idle() {
        assert_eq!(compute_load("cpu  100 0 60 400 200 10 30 0 50 0\ncpu0 1", 8), 0.25);
        assert_eq!(compute_load("cpu  100 0 60 200 200 10 30 200 0 0\ncpu0 1", 8), 0.5);
    }

    #[test]
    fn a_process_that_uses_its_quota_is_busy_on_an_idle_machine() {
        assert_eq!(compute_load("cpu  100 0 0 700 0 0 0 0 0 0", 1), 1.0);
    }

    #[test]
    fn a_line_without_eight_counters_is_no_measurement() {
        for text in ["", "cpu  1 2 3 4", "cpu  1 2 3 4\ncpu0 1 2 3 4", "intr 1 2 3 4 5 6 7 8"] {
            assert_eq!(parse_ticks(text), None, "{text:?}");
        }
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn linux_reports_the_counters() {
        assert!(CpuCounters::read_counters().is_some());
    }
}
