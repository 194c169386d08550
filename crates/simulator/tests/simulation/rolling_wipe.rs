//! An operator who waits for readiness between wipes loses no entry, however slowly history arrives.

use std::time::Duration;

use nuvale_consensus::JoinReply;
use nuvale_simulator::{Defect, Packet, Scenario, Simulation, StatePart, Violation};

const READINESS_TIMEOUT: Duration = Duration::from_secs(15);

/// Wipes each honest host in turn. History arrives only after the operator has timed out waiting.
/// Returns the number of wipes that preceded the first such wait.
fn wipe_hosts_in_turn(scenario: Scenario) -> Result<Option<usize>, Violation> {
    let (byzantine_count, node_count) = (scenario.byzantine_count, scenario.node_count.into());
    let parts = [StatePart::Data, StatePart::Both].into_iter().cycle().skip(scenario.seed as usize);
    let mut simulation = Simulation::new(Scenario { min_join_lag_entries: Some(10), ..scenario });
    simulation.wait_for_convergence()?;
    for _ in 0..30 {
        simulation.submit_entries(0, 3, 1);
        simulation.run_for(Duration::from_millis(5))?;
    }
    (0..byzantine_count).try_for_each(|index| simulation.corrupt_host(index))?;
    let mut first_wait = None;
    for (wipe_count, (index, part)) in (byzantine_count..node_count).zip(parts).enumerate() {
        simulation.submit_random_entries();
        simulation.set_packet_filter(|_, _, packet| {
            !matches!(packet, Packet::JoinReply(JoinReply::History { .. }))
        });
        if !simulation.wipe_host_when_ready(index, part, READINESS_TIMEOUT)? {
            first_wait.get_or_insert(wipe_count);
            let summary = simulation.assess_health(index).unwrap().format_summary();
            assert!(summary.contains("erase no disk"), "{summary}");
            simulation.set_packet_filter(|_, _, _| true);
            assert!(simulation.wipe_host_when_ready(index, part, READINESS_TIMEOUT)?);
        }
    }
    simulation.run_liveness_phase().map(|()| first_wait)
}

#[test]
fn readiness_stops_the_wipes_while_more_than_max_faulty_copies_remain() {
    for (node_count, byzantine_count, expected_wipe_count) in [(4, 0, 2), (7, 0, 4), (7, 1, 4)] {
        for seed in 0..3 {
            let scenario = Scenario { byzantine_count, ..Scenario::new(node_count, seed) };
            let result = wipe_hosts_in_turn(scenario.clone());
            assert_eq!(result, Ok(Some(expected_wipe_count)), "{scenario:?}");
        }
    }
}

#[test]
fn readiness_that_ignores_history_loses_entries() {
    let scenario = Scenario { defect: Some(Defect::HealthIgnoresHistory), ..Scenario::new(7, 0) };
    assert_eq!(wipe_hosts_in_turn(scenario), Err(Violation::LostEntry(0)));
}
