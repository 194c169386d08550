//! Random workloads within what the ledger is specified for.

use nuvale_bench::schedule::{find_peak_rate, plan_connections};
use nuvale_bench::workload::Workload;
use rand::RngExt;

use super::faults::{FAULT_START_S, FaultPlan};
use super::{NODE_COUNT, Random, choose_value, draw_magnitude, format_list};

/// The rate for which the counts below are given.
const FULL_RATE: f64 = 150_000.0;
const MAX_MEMBER_COUNT: f64 = 400.0;
const MAX_BURST_SIZE: f64 = 3000.0;
/// The generator runs a connection on one thread, which more reads would saturate.
const MAX_READS_PER_CONNECTION_S: f64 = 2000.0;

/// Each distribution as `(min_bytes, max_bytes, weight)`, with the fraction of the peak rate that
/// gives at most the peak's bytes per second.
const ENTRY_SIZES: [(&[SizeRange], f64); 4] = [
    (&[(200, 500, 75), (501, 1000, 19), (1001, 2048, 6)], 1.0),
    (&[(200, 200, 85), (2048, 2048, 15)], 1.0),
    (&[(200, 220, 1)], 1.0),
    (&[(1900, 2048, 1)], 0.25),
];

type SizeRange = (u32, u32, u32);

pub(super) fn draw_workload(
    seed: u64,
    plan: &FaultPlan,
    peak_rate: f64,
    random: &mut Random,
) -> String {
    let scale = (peak_rate / FULL_RATE).min(1.0);
    let (sizes, rate_fraction) = choose_value(&ENTRY_SIZES, random);
    let format_range =
        |(min, max, weight): &_| format!("min_bytes = {min}, max_bytes = {max}, weight = {weight}");
    let load_fraction: f64 = choose_value(&[1.0, 1.0, 1.0, 0.3, 0.02], random);
    let rate = (peak_rate * rate_fraction * load_fraction).ceil();
    let text = [
        format!("name = \"search-{seed}\"\nseed = {}\n", random.random::<u32>()),
        draw_members(scale, random),
        format_list("entry_sizes", &Vec::from_iter(sizes.iter().map(format_range))),
        format_list("phases", &draw_phases(plan, rate, scale, random)),
        format_list("hostile_members", &draw_hostile_members(plan, random)),
    ]
    .concat();
    let appends = Workload::parse(&text, 1.0).expect("every value is drawn within its limits");
    let connection_rates =
        plan_connections(&appends).into_iter().map(|plan| find_peak_rate(&appends, &plan));
    text + &draw_reads_and_retries(scale, connection_rates.fold(0.0, f64::max), random)
}

fn draw_members(scale: f64, random: &mut Random) -> String {
    let fraction = choose_value(&[0.02, 0.2, 1.0, 1.0], random);
    // Two of a default cluster's keys remain for hostile members.
    let member_count =
        (MAX_MEMBER_COUNT * fraction * scale.sqrt()).ceil().min(MAX_MEMBER_COUNT - 2.0);
    let connections_per_member = choose_value(&[1, 1, 3, 10], random);
    let exponent = choose_value(&[0.0, 1.0, 1.0, 2.0], random);
    format!(
        "member_count = {member_count}\nconnections_per_member = {connections_per_member}\n\
         member_skew = {{ distribution = \"zipf\", exponent = {exponent:.1} }}\n"
    )
}

/// A run with faults has a constant rate. One without rises to `rate` at once.
fn draw_phases(plan: &FaultPlan, rate: f64, scale: f64, random: &mut Random) -> Vec<String> {
    let format_phase = |name: &str, duration_s: usize, rate: f64, suffix: &str| {
        format!(
            "name = {name:?}, duration_s = {duration_s}, rate_start = {rate}, rate_end = {rate}{suffix}"
        )
    };
    let bursts = draw_bursts(scale, random);
    let first_rate = if plan.steps.is_empty() { (rate / 10.0).ceil() } else { rate };
    vec![
        format_phase("warmup", 1, first_rate, &format!("{bursts}, warmup = true")),
        format_phase("load", plan.duration_s - 1, rate, &bursts),
    ]
}

fn draw_bursts(scale: f64, random: &mut Random) -> String {
    let max_size = (MAX_BURST_SIZE * scale).max(10.0);
    let (size, fraction) =
        (draw_magnitude(10.0..=max_size, random), choose_value(&[0.3, 0.7, 1.0], random));
    let bursts = format!(", burst_size = {size}, burst_fraction = {fraction:.1}");
    let bulk_files =
        format!(", burst_size = {max_size:.0}, burst_fraction = 0.7, burst_member = 0");
    choose_value(&["", "", &bursts, &bulk_files], random).into()
}

fn draw_hostile_members(plan: &FaultPlan, random: &mut Random) -> Vec<String> {
    let draw_member = |_| {
        let behavior = choose_value(&["invalid-then-valid", "sequence-gaps"], random);
        let connection_count = choose_value(&[1, NODE_COUNT, 4 * NODE_COUNT], random);
        let interval_ms = choose_value(&[10, 50], random);
        format!(
            "behavior = {behavior:?}, connection_count = {connection_count}, \
             interval_ms = {interval_ms}, start_s = {FAULT_START_S}"
        )
    };
    (0..plan.hostile_member_count).map(draw_member).collect()
}

fn draw_reads_and_retries(scale: f64, max_connection_rate: f64, random: &mut Random) -> String {
    let duplicate_fraction = choose_value(&[0.0, 0.0, 0.01, 0.5], random);
    let max_read_fraction = (MAX_READS_PER_CONNECTION_S / max_connection_rate).min(0.3);
    let read_fraction = choose_value(&[0.0, 0.001, 0.01, max_read_fraction], random);
    let random_read_rate = (choose_value(&[0.0, 100.0, 2000.0], random) * scale).ceil();
    let range_length = choose_value(&[1, 100], random);
    let subscriber_count = choose_value(&[0, 1, 4], random);
    format!(
        "retries = {{ duplicate_fraction = {duplicate_fraction:?} }}\n\n[reads]\n\
         read_after_append_fraction = {read_fraction:.3}\nrandom_read_rate = {random_read_rate}\n\
         range_length = {range_length}\ntail_subscriber_count = {subscriber_count}\n"
    )
}
