//! Outages of the whole cluster under load from many connections. Every duration here is simulated.

use std::path::Path;

use nuvale_bench::faults::FaultSchedule;
use nuvale_bench::workload::Workload;
use nuvale_simulator::timed::{Profile, Simulation, SimulationReport};
use rayon::prelude::*;

const CONNECTION_COUNT: u64 = 700;
/// Three seconds of the retry budget, and for each client a first connection for reads and two retries.
const MAX_OPEN_COUNT: u64 = 3 * 7 * 100 + 3 * CONNECTION_COUNT;

/// Applies `action` from second 1 to second 4 of 7, at 5,000 appends and 500 reads a second.
fn check_outage(action: &str, nodes: &str, seed: u64) -> SimulationReport {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let profile = Profile::load(&directory.join("profiles/lan.toml")).unwrap();
    let mut workload = Workload::load(&directory.join("many-readers.toml"), 0.5).unwrap();
    workload.member_count = CONNECTION_COUNT as u32 / workload.connections_per_member;
    workload.reads.random_read_rate = 500.0;
    workload.phases[0].duration_s = 1.0;
    workload.phases[1].duration_s = 6.0;
    let step = format!("at_s = 1, action = {action:?}, nodes = {nodes}, duration_s = 3");
    let faults = FaultSchedule::parse(&format!("steps = [{{ {step} }}]")).unwrap();
    let simulation = Simulation { faults, seed, ..Simulation::new(profile, workload, 7) };
    let report = simulation.run().unwrap();

    let (clients, nodes) = (&report.clients, &report.cluster.nodes);
    assert_eq!((clients.total.failed_count, clients.reads.failed_count), (0, 0), "{report}");
    assert!(clients.seconds[6].latency.p99_ms < 20.0, "{report}");
    assert!(nodes.iter().all(|node| node.total.max_pool_bytes < 8 << 20), "{report}");
    let open_count: u64 = nodes.iter().map(|node| node.total.opened_connection_count).sum();
    assert!(open_count < MAX_OPEN_COUNT, "{open_count}\n{report}");
    report
}

#[test]
fn a_pause_of_all_nodes_causes_no_reconnect_storm() {
    assert_eq!(check_outage("pause", r#"["all"]"#, 0).cluster.leader_changes, []);
}

#[test]
fn a_partition_without_a_quorum_leaves_the_backlog_in_the_clients() {
    check_outage("partition", "[0, 1, 2]", 0);
}

#[test]
fn a_power_loss_of_all_nodes_fails_no_append() {
    check_outage("power-loss", r#"["all"]"#, 0);
}

#[test]
fn outages_meet_the_limits_with_other_seeds() {
    let all_nodes = r#"["all"]"#;
    let outages = [("pause", all_nodes), ("partition", "[0, 1, 2]"), ("power-loss", all_nodes)];
    let cases = [1, 2, 3].map(|seed| outages.map(|outage| (outage, seed))).concat();
    cases
        .into_par_iter()
        .for_each(|((action, nodes), seed)| drop(check_outage(action, nodes, seed)));
}

/// At 127,500 appends a second on 4,000 connections.
#[test]
fn no_append_times_out_after_all_nodes_are_down_for_five_seconds() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let profile = Profile::load(&directory.join("profiles/measured.toml")).unwrap();
    let workload = Workload::load(&directory.join("uniform.toml"), 0.85).unwrap();
    let faults = FaultSchedule::load(&directory.join("faults/all-killed.toml")).unwrap();
    let count_failed_appends = |seed| {
        let simulation = Simulation::new(profile.clone(), workload.clone(), 7);
        let report = Simulation { faults: faults.clone(), seed, ..simulation }.run().unwrap();
        assert!(report.clients.seconds[2].latency.p99_ms < 1000.0, "{report}");
        report.clients.total.failed_count
    };
    let failed_counts: Vec<_> = (1..=6).into_par_iter().map(count_failed_appends).collect();
    assert_eq!(failed_counts, [0; 6]);
}

/// At the peak with Zipf rates. In equal shares, the busiest member waits for 9.8 s or times out.
#[test]
fn no_append_waits_long_after_three_nodes_are_down_for_five_seconds() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let profile = Profile::load(&directory.join("profiles/measured.toml")).unwrap();
    let mut workload = Workload::load(&directory.join("peak.toml"), 1.0).unwrap();
    workload.phases[1].duration_s = 14.0;
    let step = r#"at_s = 4, action = "kill", nodes = [0, 1, 2], duration_s = 5"#;
    let faults = FaultSchedule::parse(&format!("steps = [{{ {step} }}]")).unwrap();
    let simulation = Simulation { faults, seed: 2, ..Simulation::new(profile, workload, 7) };
    let report = simulation.run().unwrap();
    assert_eq!(report.clients.total.failed_count, 0, "{report}");
    assert!(report.clients.busiest_member.latency.max_ms < 9500.0, "{report}");
}
