//! B1: a quorum that communicates keeps committing, whichever other clocks each of its nodes hears.

use std::time::Duration;

use nuvale_consensus::Message;
use nuvale_simulator::{HostIndex, Scenario, Simulation, Violation};
use nuvale_types::Digest;
use rayon::prelude::*;

/// An announcement counts for 3.5 s, and the peers learn of its expiry within 1 s.
const SETTLING_DURATION: Duration = Duration::from_secs(5);

/// Whether `host` commits an append within 2 s, once the `cut_links` have failed.
fn is_append_committed(
    errors_ms: &[i64],
    cut_links: Vec<(HostIndex, HostIndex)>,
    host: HostIndex,
) -> Result<bool, Violation> {
    let mut simulation = Simulation::new(Scenario::new(errors_ms.len() as u16, 0));
    (0..).zip(errors_ms).for_each(|(index, error_ms)| simulation.set_clock_error(index, *error_ms));
    simulation.run_for(Duration::from_secs(4))?;
    simulation.set_packet_filter(move |from, to, _| {
        !cut_links.contains(&(from, to)) && !cut_links.contains(&(to, from))
    });
    simulation.run_for(SETTLING_DURATION)?;
    simulation.submit_entries(0, host, 1);
    simulation.run_for(Duration::from_secs(2))?;
    Ok(simulation.get_status(host).committed_size == 1)
}

fn list_links(first: &[HostIndex], second: &[HostIndex]) -> Vec<(HostIndex, HostIndex)> {
    first.iter().flat_map(|from| second.iter().map(|to| (*from, *to))).collect()
}

#[test]
fn one_sites_wrong_clocks_and_a_partial_partition_stop_no_append() {
    for error_ms in [-60_000, -6_000, 6_000, 60_000] {
        let errors_ms = [error_ms, error_ms, error_ms, 0, 0, 0, 0];
        for cut_links in [list_links(&[0, 1, 2], &[6]), list_links(&[3, 4], &[5, 6])] {
            let result = is_append_committed(&errors_ms, cut_links.clone(), 0);
            assert_eq!(result, Ok(true), "error_ms is {error_ms}, cut_links are {cut_links:?}");
        }
    }
}

/// The first `quorum` hosts communicate. `seed` selects every clock and every other link.
fn run_random_partition(node_count: usize, seed: u8) -> Result<bool, Violation> {
    let draw = |first: usize, second: usize| {
        Digest::hash_parts(&[&[seed, first as u8, second as u8]]).0[0]
    };
    let errors_ms = (0..node_count).map(|host| 30_000 * i64::from(draw(host, host) % 7) - 90_000);
    let hosts = Vec::from_iter(0..node_count);
    let mut links = list_links(&hosts, &hosts[node_count - node_count / 3..]);
    links.retain(|(from, to)| from < to && draw(*from, *to) % 2 == 0);
    is_append_committed(&Vec::from_iter(errors_ms), links, 0)
}

#[test]
fn a_connected_quorum_commits_with_any_clocks_and_any_other_links() {
    let cases = [4, 7, 10].into_iter().flat_map(|count| (0..24).map(move |seed| (count, seed)));
    let run_case = |case @ (node_count, seed)| (case, run_random_partition(node_count, seed));
    let results = Vec::from_iter(cases).into_par_iter().map(run_case);
    let failures: Vec<_> = results.filter(|(_, result)| *result != Ok(true)).collect();
    assert!(failures.is_empty(), "{failures:?}");
}

/// Host 2 has no links to hosts 5 and 6, which announce their clocks and whose enclaves hang. The quorum
/// needs host 2, and cannot rely on it as a leader.
fn run_with_nonvoting_hosts(errors_ms: [i64; 7], seed: u64) -> Result<bool, Violation> {
    let mut simulation = Simulation::new(Scenario::new(7, seed));
    (0..).zip(errors_ms).for_each(|(index, error_ms)| simulation.set_clock_error(index, error_ms));
    simulation.run_for(Duration::from_secs(4))?;
    simulation.set_packet_filter(|from, to, packet| match (from, to) {
        (2, 5 | 6) | (5 | 6, 2) => false,
        (2, _) => !matches!(
            packet.find_message(),
            Some(Message::NewView { .. } | Message::Proposal { .. } | Message::Heartbeat { .. })
        ),
        _ => true,
    });
    simulation.run_for(SETTLING_DURATION)?;
    for host in [5, 6] {
        simulation.set_counter_channel_delay(host, Duration::from_secs(3600));
    }
    let submit_entry = |simulation: &mut Simulation| {
        simulation.submit_entries(0, 3, 1);
        simulation.run_for(Duration::from_secs(5))
    };
    (0..3).try_for_each(|_| submit_entry(&mut simulation))?;
    let view = simulation.get_status(3).view;
    submit_entry(&mut simulation)?;
    let status = simulation.get_status(3);
    Ok((status.committed_size, status.view) == (4, view))
}

#[test]
fn the_ranges_of_nodes_that_cannot_vote_stop_no_append() {
    let cases = [
        [-60_000, -60_000, -60_000, 0, 0, 0, 0],
        [-6_000, -6_000, -6_000, 0, 0, 0, 0],
        [60_000, 60_000, 60_000, 0, 0, 0, 0],
        [-90_000, -60_000, -30_000, 0, 30_000, 60_000, 90_000],
    ];
    let cases = cases.into_iter().flat_map(|errors_ms| (0..3).map(move |seed| (errors_ms, seed)));
    let run_case = |case @ (errors_ms, seed)| (case, run_with_nonvoting_hosts(errors_ms, seed));
    let results = Vec::from_iter(cases).into_par_iter().map(run_case);
    let failures: Vec<_> = results.filter(|(_, result)| *result != Ok(true)).collect();
    assert!(failures.is_empty(), "{failures:?}");
}
