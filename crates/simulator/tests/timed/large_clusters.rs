//! Clusters that relay batches, with as many faults as they tolerate. Every duration here is simulated.

use std::path::Path;

use nuvale_bench::faults::FaultSchedule;
use nuvale_bench::workload::Workload;
use nuvale_simulator::timed::{Profile, Simulation, SimulationReport};
use nuvale_test_support::expect_failure;

/// 40 members append 1,500 entries a second on `lan`. The `steps` begin after the first second, and the
/// run continues for `duration_s`.
fn run_cluster(node_count: u16, duration_s: f64, steps: &[&str]) -> SimulationReport {
    run_cluster_with_warmup(node_count, [1.0, duration_s], steps)
}

fn run_cluster_with_warmup(
    node_count: u16,
    [warmup_s, duration_s]: [f64; 2],
    steps: &[&str],
) -> SimulationReport {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let profile = Profile::load(&directory.join("profiles/lan.toml")).unwrap();
    let mut workload = Workload::load(&directory.join("peak.toml"), 0.01).unwrap();
    workload.member_count = 40;
    workload.phases[0].duration_s = warmup_s;
    workload.phases[1].duration_s = duration_s;
    let steps: String =
        steps.iter().map(|step| format!("{{ at_s = {warmup_s}, {step} }},")).collect();
    let faults = FaultSchedule::parse(&format!("steps = [{steps}]")).unwrap();
    let report =
        Simulation { faults, ..Simulation::new(profile, workload, node_count) }.run().unwrap();
    assert_eq!(report.clients.total.failed_count, 0, "{report}");
    report
}

/// For each new leader, whether it has a fault.
fn list_leader_faults(report: &SimulationReport) -> Vec<bool> {
    let leaders = report.cluster.leader_changes.iter().map(|it| usize::from(it.leader_id.0));
    leaders.map(|index| report.cluster.nodes[index].seconds[1].has_fault).collect()
}

#[test]
fn origins_leave_silent_and_slow_relays() {
    let report = run_cluster(
        31,
        2.0,
        &[
            r#"action = "behavior", behavior = "silent-relay", nodes = [20, 21, 22, 23, 24]"#,
            r#"action = "behavior", behavior = "slow-relay", nodes = [25, 26, 27, 28, 29]"#,
        ],
    );
    let [healthy, first, last] =
        [0, 1, 2].map(|index| report.clients.seconds[index].latency.p99_ms);
    assert!(first < 50.0 && last < 1.25 * healthy, "{report}");
    assert_eq!(report.cluster.leader_changes, []);
}

#[test]
fn origins_and_clients_leave_paused_nodes_within_two_seconds() {
    let nodes: Vec<_> = (1..11).map(|index| format!("leader+{}", 3 * index)).collect();
    let report = run_cluster(31, 3.0, &[&format!(r#"action = "pause", nodes = {nodes:?}"#)]);
    assert!(report.clients.total.latency.max_ms < 2000.0, "{report}");
    assert!(report.clients.seconds[3].latency.p99_ms < 50.0, "{report}");
}

#[test]
fn slow_machines_hand_the_view_over_until_a_fast_one_leads() {
    let step = r#"action = "slow", disk_factor = 20, nodes = ["leader", "leader+1", "leader+2"]"#;
    let report = run_cluster(31, 5.0, &[step]);
    assert_eq!(list_leader_faults(&report), [true, true, false], "{report}");
    assert!(report.cluster.leader_changes[2].at_s < 5.0, "{report}");
}

/// The nodes are equally fast, so each is in one run's ten, and one of those runs includes the collector.
#[test]
fn a_paused_collector_costs_no_leader_change() {
    for first_offset in [1, 11, 21] {
        let nodes = Vec::from_iter((0..10).map(|index| format!("leader+{}", first_offset + index)));
        let report = run_cluster(31, 2.0, &[&format!(r#"action = "pause", nodes = {nodes:?}"#)]);
        assert_eq!(report.cluster.leader_changes, [], "{report}");
        assert!(report.clients.seconds[2].latency.p50_ms < 50.0, "{report}");
    }
}

#[test]
fn a_leader_of_31_nodes_that_holds_batches_for_60_ms_is_replaced() {
    let step = r#"action = "behavior", behavior = "slow-leader", nodes = ["leader"]"#;
    let report = run_cluster(31, 3.0, &[step]);
    assert!(matches!(report.cluster.leader_changes[..], [_]), "{report}");
}

#[test]
fn a_leader_of_31_slow_machines_that_holds_batches_for_60_ms_is_replaced() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let profile = Profile::load(&directory.join("profiles/measured.toml")).unwrap();
    let mut workload = Workload::load(&directory.join("peak.toml"), 0.02).unwrap();
    (workload.phases[0].duration_s, workload.phases[1].duration_s) = (1.0, 3.0);
    let step = r#"at_s = 1, action = "behavior", behavior = "slow-leader", nodes = ["leader"]"#;
    let faults = FaultSchedule::parse(&format!("steps = [{{ {step} }}]")).unwrap();
    let report = Simulation { faults, ..Simulation::new(profile, workload, 31) }.run().unwrap();
    assert_eq!(list_leader_faults(&report).last(), Some(&false), "{report}");
}

#[test]
fn one_leader_change_passes_33_dead_leaders_within_300_ms() {
    let nodes: Vec<_> = (0..33).map(|offset| format!("leader+{offset}")).collect();
    let report = run_cluster(100, 0.5, &[&format!(r#"action = "kill", nodes = {nodes:?}"#)]);
    assert!(matches!(report.cluster.leader_changes[..], [change] if change.at_s < 1.3), "{report}");
}

fn check_evidence(node_count: u16) {
    let step = r#"action = "behavior", behavior = "equivocate", nodes = ["leader", "leader+9"]"#;
    let report = run_cluster(node_count, 2.0, &[step]);
    let faulty = report.cluster.nodes.iter().filter(|node| node.seconds[1].has_fault);
    assert_eq!(
        report.cluster.accused_node_ids,
        faulty.map(|node| node.node_id).collect(),
        "{report}"
    );
    assert_eq!(report.cluster.accused_node_ids.len(), 2);
}

#[test]
fn evidence_names_an_equivocating_leader_and_voter_among_31_nodes() {
    check_evidence(31);
}

#[test]
#[ignore = "takes about a minute"]
fn evidence_names_an_equivocating_leader_and_voter_among_100_nodes() {
    check_evidence(100);
}

/// At the peak on `measured`, the fault starts at second 3 of 6.
#[test]
fn known_issue_silent_relays_replace_no_honest_leader_on_slow_machines() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let profile = Profile::load(&directory.join("profiles/measured.toml")).unwrap();
    let mut workload = Workload::load(&directory.join("peak.toml"), 1.0).unwrap();
    workload.phases[1].duration_s = 4.0;
    let faults = FaultSchedule::parse(
        r#"[[steps]]
        at_s = 3
        action = "behavior"
        behavior = "silent-relay"
        nodes = [6, 7, 8, 12, 16, 18, 19, 22, 24, 28]"#,
    );
    let simulation =
        Simulation { faults: faults.unwrap(), ..Simulation::new(profile, workload, 31) };
    let report = simulation.run().unwrap();
    println!("{report}");
    assert!(report.clients.seconds[0].latency.p99_ms < 500.0);
    expect_failure(
        report.cluster.leader_changes.is_empty() && report.clients.total.latency.max_ms < 2000.0,
    );
}

/// Half a second at a tenth of the peak on `measured`.
#[test]
fn known_issue_p99_is_under_50_ms_with_100_nodes() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let profile = Profile::load(&directory.join("profiles/measured.toml")).unwrap();
    let mut workload = Workload::load(&directory.join("peak.toml"), 0.1).unwrap();
    workload.phases.iter_mut().for_each(|phase| phase.duration_s = 0.25);
    let report = Simulation::new(profile, workload, 100).run().unwrap();
    println!("{report}");
    assert_eq!(report.clients.total.failed_count, 0);
    expect_failure(report.clients.total.latency.p99_ms < 50.0);
}

/// The leader's disk becomes slow, so it hands over. Five of 16, its successor included, report a latency of zero.
#[test]
fn a_successor_with_a_false_latency_cannot_censor() {
    let nodes = Vec::from_iter((0..5).map(|index| format!("leader+{}", 1 + 3 * index)));
    let steps = [
        r#"action = "slow", disk_factor = 20, nodes = ["leader"]"#,
        &format!(
            r#"action = "behavior", behavior = "understate-latency,censor", nodes = {nodes:?}"#
        ),
    ];
    let report = run_cluster(16, 2.0, &steps);
    assert_eq!(list_leader_faults(&report), [true, false], "{report}");
    assert!(report.clients.total.latency.max_ms < 500.0, "{report}");
}

/// The delay begins once the clients have forgotten the latencies of the nodes at which they started.
#[test]
#[ignore = "takes minutes"]
fn writers_leave_the_ingress_nodes_if_all_delay_their_batches_gradually() {
    let run_delay =
        |duration_s, steps: &[&str]| run_cluster_with_warmup(16, [32.0, duration_s], steps);
    let mut nodes = run_delay(1.0, &[]).cluster.nodes;
    // The ingress nodes have accepted the most connections.
    nodes.sort_by_key(|node| node.seconds.iter().map(|it| it.opened_connection_count).sum::<u64>());
    let ingress_ids = Vec::from_iter(nodes.iter().rev().take(3).map(|node| node.node_id.0));
    let behavior = "understate-latency,withhold-timeouts,delay-own-batches";
    let step = format!(r#"action = "behavior", behavior = "{behavior}", nodes = {ingress_ids:?}"#);
    let report = run_delay(10.0, &[&step]);
    // A writer can move from one delaying node to another, so an append can wait twice.
    assert!((100.0..250.0).contains(&report.clients.total.latency.max_ms), "{report}");
    assert!(report.clients.seconds[41].latency.p99_ms < 25.0, "{report}");
}
