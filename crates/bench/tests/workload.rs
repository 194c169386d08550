//! The workload schema, and the arrivals that a workload produces.

use std::collections::BTreeSet;
use std::path::Path;

use nuvale_bench::faults::FaultSchedule;
use nuvale_bench::schedule::{
    Arrival, Schedule, SizeSampler, plan_connections, split_connections, sum_shares,
};
use nuvale_bench::workload::Workload;

const WORKLOAD: &str = r#"
name = "test"
seed = 3
member_count = 40
connections_per_member = 2

[member_skew]
distribution = "zipf"
exponent = 1.0

[[entry_sizes]]
min_bytes = 200
max_bytes = 203
weight = 3

[[entry_sizes]]
min_bytes = 900
max_bytes = 900
weight = 1

[[phases]]
name = "ramp"
duration_s = 2
rate_start = 0
rate_end = 100000
warmup = true

[[phases]]
name = "bursts"
duration_s = 1.0
rate_start = 200000
rate_end = 200000
burst_size = 10
"#;

fn parse_workload() -> Workload {
    Workload::parse(WORKLOAD, 1.0).unwrap()
}

#[track_caller]
fn assert_close(actual: usize, expected: f64) {
    let standard_deviation = expected.sqrt();
    assert!(
        (actual as f64 - expected).abs() < 4.0 * standard_deviation,
        "{actual}, expected {expected}"
    );
}

#[test]
fn shipped_workloads_and_fault_schedules_are_valid() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let list_files = |directory: &Path| {
        let paths = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
        let paths: Vec<_> = paths.filter(|path| path.is_file()).collect();
        assert!(!paths.is_empty());
        paths
    };
    for path in list_files(&directory) {
        assert_eq!(*Workload::load(&path, 1.0).unwrap().name, *path.file_stem().unwrap());
    }
    for path in list_files(&directory.join("faults")) {
        assert!(!FaultSchedule::load(&path).unwrap().steps.is_empty());
    }
}

#[test]
fn byte_order_mark_and_crlf_change_nothing() {
    let text = format!("\u{feff}{}", WORKLOAD.replace('\n', "\r\n"));
    assert_eq!(Workload::parse(&text, 1.0).unwrap(), parse_workload());
}

#[test]
fn error_names_the_invalid_setting() {
    let cases = [
        ("seed = 3", "sead = 3", "unknown field `sead`"),
        ("warmup = true", "warm_up = true", "unknown field `warm_up`"),
        ("member_count = 40", "member_count = 0", "member_count is 0"),
        ("connections_per_member = 2", "connections_per_member = 0", "connections_per_member is 0"),
        ("\"zipf\"", "\"normal\"", "unknown variant `normal`"),
        ("exponent = 1.0", "", "needs member_skew.exponent"),
        ("max_bytes = 203", "max_bytes = 100", "entry_sizes[0].max_bytes is 100, expected 200 to"),
        ("min_bytes = 200", "min_bytes = 0", "entry_sizes[0].min_bytes is 0"),
        ("weight = 1", "weight = -1", "entry_sizes[1].weight is -1"),
        ("duration_s = 2", "duration_s = 0", "phases[0].duration_s is 0"),
        ("rate_end = 200000", "rate_end = nan", "phases[1].rate_end times --rate-scale is NaN"),
        ("burst_size = 10", "burst_size = 0", "phases[1].burst_size is 0"),
        ("burst_size = 10", "warmup = true", "every phase has warmup"),
        ("burst_size = 10", "[retries]\nduplicate_fraction = 2", "duplicate_fraction is 2"),
    ];
    for (valid, invalid, expected) in cases {
        let message =
            Workload::parse(&WORKLOAD.replace(valid, invalid), 1.0).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
    assert!(Workload::parse(WORKLOAD, 0.0).unwrap_err().to_string().contains("--rate-scale is 0"));
}

#[test]
fn threads_together_follow_the_ramp_the_bursts_and_the_skew() {
    let workload = parse_workload();
    let mut arrivals: Vec<(u32, Arrival)> = Vec::new();
    for group in split_connections(&plan_connections(&workload), 3, |connection| connection.share) {
        assert!((sum_shares(&group) - 1.0 / 3.0).abs() < 0.01);
        let schedule: Vec<_> = Schedule::new(&workload, &group).collect();
        assert!(schedule.is_sorted_by_key(|arrival| arrival.time_ns));
        arrivals.extend(
            schedule.iter().map(|arrival| (group[arrival.local_index].member_index, *arrival)),
        );
    }
    let count_arrivals = |second, entry_count| {
        let key = (second, entry_count);
        arrivals
            .iter()
            .filter(|(_, arrival)| (arrival.time_ns / 1_000_000_000, arrival.entry_count) == key)
            .count()
    };
    assert_close(count_arrivals(0, 1), 25_000.0);
    assert_close(count_arrivals(1, 1), 75_000.0);
    assert_close(count_arrivals(2, 10), 20_000.0);
    assert_close(arrivals.len(), 120_000.0);

    let harmonic_number: f64 = (1..=40).map(|rank| 1.0 / f64::from(rank)).sum();
    for member_index in [0, 1, 39] {
        let actual = arrivals.iter().filter(|(index, _)| *index == member_index).count();
        assert_close(actual, 120_000.0 / harmonic_number / f64::from(member_index + 1));
    }
}

#[test]
fn seed_determines_the_schedule_and_rate_scale_multiplies_it() {
    let collect = |workload: Workload| {
        Schedule::new(&workload, &plan_connections(&workload)).collect::<Vec<_>>()
    };
    assert_eq!(collect(parse_workload()), collect(parse_workload()));
    assert_ne!(collect(parse_workload()), collect(Workload { seed: 4, ..parse_workload() }));
    assert_close(collect(Workload::parse(WORKLOAD, 0.1).unwrap()).len(), 12_000.0);
}

#[test]
fn sizes_follow_their_weights_and_include_both_bounds() {
    let workload = parse_workload();
    let mut sampler = SizeSampler::new(&workload, &plan_connections(&workload));
    let lengths: Vec<_> = (0..40_000).map(|_| sampler.draw_length()).collect();
    assert_close(lengths.iter().filter(|length| **length == 900).count(), 10_000.0);
    assert_eq!(BTreeSet::from_iter(lengths), BTreeSet::from([200, 201, 202, 203, 900]));
}

#[test]
fn one_member_sends_bulk_files_beside_the_single_entries_of_all() {
    let text =
        WORKLOAD.replace("size = 10", "size = 100\nburst_fraction = 0.75\nburst_member = 39");
    let workload = Workload::parse(&text, 1.0).unwrap();
    let (mut single_count, mut burst_count) = (0, 0);
    // Only some of these threads have a connection of member 39.
    for connections in plan_connections(&workload).chunks(7) {
        let arrivals = Schedule::new(&workload, connections);
        for Arrival { local_index, entry_count, .. } in
            arrivals.filter(|it| it.time_ns >= 2_000_000_000)
        {
            if entry_count == 1 {
                single_count += 1;
            } else {
                assert_eq!((entry_count, connections[local_index].member_index), (100, 39));
                burst_count += 1;
            }
        }
    }
    assert_close(single_count, 50_000.0);
    assert_close(burst_count, 1500.0);
    let error = Workload::parse(&text.replace("= 39", "= 40"), 1.0).unwrap_err();
    assert_eq!(error.to_string(), "phases[1].burst_member is 40, expected 0 to 39");
}
