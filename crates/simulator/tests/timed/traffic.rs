//! Loads that exceed what the nodes can verify, without a fault. Every duration here is simulated.

use std::path::Path;

use nuvale_bench::workload::Workload;
use nuvale_simulator::timed::{Profile, Simulation};

#[test]
fn many_small_writers_group_until_the_signatures_fit() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let mut profile = Profile::load(&directory.join("profiles/lan.toml")).unwrap();
    profile.cpu.core_count = 2;
    let mut workload = Workload::load(&directory.join("uniform.toml"), 1.0).unwrap();
    (workload.member_count, workload.reads.tail_subscriber_count) = (200, 0);
    (workload.phases[0].duration_s, workload.phases[1].duration_s) = (1.0, 2.0);
    let report = Simulation::new(profile, workload, 4).run().unwrap();
    assert_eq!(report.clients.total.failed_count, 0, "{report}");
    // Without suggested intervals, these are 200 ms and 1.2 s.
    let latency = &report.clients.seconds[2].latency;
    assert!(latency.p50_ms < 120.0 && latency.p99_ms < 150.0, "{report}");
}
