//! The report as text.

use std::fmt::{self, Formatter};

use super::latencies::Percentiles;
use super::measurements::HostileFigures;
use super::report::{AppendFigures, GeneratorFigures, LatencyFigures, Report};

const NAME_WIDTH: usize = 20;

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:NAME_WIDTH$}", "")?;
        for title in ["count", "p50 ms", "p99 ms", "p99.9 ms", "max ms", "appends/s", "failed"] {
            write!(formatter, " {title:>10}")?;
        }
        writeln!(formatter)?;
        for phase in &self.phases {
            write_appends(
                formatter,
                &format!("phase {}", phase.name.escape_debug()),
                &phase.appends,
            )?;
        }
        write_appends(formatter, "total", &self.total)?;
        write_appends(formatter, "  busiest member", &self.busiest_member)?;
        write_appends(formatter, "  other members", &self.other_members)?;
        let other_rows = [
            ("refusals", self.refusals),
            ("reads after append", self.reads.after_append),
            ("reads of own entries", self.reads.own_entry),
            ("random reads", self.reads.random),
            ("inbox deliveries", self.reads.inbox),
            ("schedule lag", self.generator.schedule_lag),
        ];
        for (name, LatencyFigures { count, latency }) in other_rows {
            if count > 0 {
                write_latencies(formatter, name, count, latency)?;
                writeln!(formatter)?;
            }
        }
        if !self.faults.is_empty() {
            self.write_timeline(formatter)?;
        }
        self.write_counters(formatter)?;
        self.write_hostile_members(formatter)?;
        self.write_generator_limits(formatter)
    }
}

impl Report {
    /// One row per second, each after the faults that ran within it.
    fn write_timeline(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        writeln!(formatter)?;
        let mut faults = self.faults.iter().peekable();
        for (index, appends) in self.seconds.iter().enumerate() {
            while let Some(mark) = faults.next_if(|mark| mark.at_s < (index + 1) as f64) {
                writeln!(formatter, "{mark}")?;
            }
            write_appends(formatter, &format!("{index} to {} s", index + 1), appends)?;
        }
        faults.try_for_each(|mark| writeln!(formatter, "{mark}"))
    }

    fn write_hostile_members(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        self.hostile_members.iter().try_for_each(|figures| {
            let HostileFigures { member_id, connection_count, sent_count, refused_count, .. } =
                figures;
            write!(
                formatter,
                "\nhostile member {member_id}, {}: {connection_count} connections, \
                 {sent_count} sent, {refused_count} refused",
                serde_json::json!(figures.behavior),
            )
        })
    }

    fn write_generator_limits(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let GeneratorFigures { saturated_seconds, dropped_read_count, .. } = &self.generator;
        if let Some(first) = saturated_seconds.first() {
            write!(
                formatter,
                "\nthe generator was the limit: a thread was saturated for {} s, first from \
                 {first} s. Raise --threads if cores are idle, or add instances on other machines",
                saturated_seconds.len(),
            )?;
        }
        if *dropped_read_count > 0 {
            write!(
                formatter,
                "\nthe generator was the limit: it dropped {dropped_read_count} reads, because a \
                 thread had too many in progress. Raise --threads",
            )?;
        }
        Ok(())
    }

    fn write_counters(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "\nmax stall {} ms, fast path {:.1}%, view changes {}, generator CPU {:.1} s on {} threads",
            self.max_stall_ms,
            self.fast_path_fraction * 100.0,
            self.view_change_count,
            self.generator.cpu_time_s,
            self.generator.thread_count,
        )?;
        write!(
            formatter,
            "verification errors {}, forks {}, stale reads {}, failed reads {}, tail entries {}",
            self.verification_error_count,
            self.fork_count,
            self.stale_read_count,
            self.reads.failed_count,
            self.reads.tail_entry_count,
        )
    }
}

fn write_appends(
    formatter: &mut Formatter<'_>,
    name: &str,
    appends: &AppendFigures,
) -> fmt::Result {
    write_latencies(formatter, name, appends.offered_count, appends.latency)?;
    writeln!(formatter, " {:>10.0} {:>10}", appends.appends_per_s, appends.failed_count)
}

fn write_latencies(
    formatter: &mut Formatter<'_>,
    name: &str,
    count: u64,
    latency: Percentiles,
) -> fmt::Result {
    write!(formatter, "{name:NAME_WIDTH$} {count:>10}")?;
    let Percentiles { p50_ms, p99_ms, p999_ms, max_ms } = latency;
    [p50_ms, p99_ms, p999_ms, max_ms]
        .iter()
        .try_for_each(|value| write!(formatter, " {value:>10.2}"))
}
