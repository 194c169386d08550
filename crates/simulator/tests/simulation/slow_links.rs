//! The quorum needs a node whose link is slow.

use std::time::Duration;

use nuvale_consensus::{Envelope, Message, Recipients};
use nuvale_simulator::{HostIndex, Packet, Scenario, Simulation, Violation};
use nuvale_types::{Epoch, NodeId};
use rayon::prelude::*;

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const RESUMPTION_TIMEOUT: Duration = Duration::from_secs(2);
/// R3: the record of a restarted node ends the first view that commits.
const LEADER_CHANGE_TIME: Duration = Duration::from_millis(400);
const MIN_LINK_UTILIZATION: f64 = 0.7;
const ENTRY_BYTES: usize = 50_000;

/// Returns a cluster of seven with one entry, and its hosts from the leader on.
fn start_cluster(seed: u64, delay_us: u64) -> Result<(Simulation, [HostIndex; 7]), Violation> {
    let network_delay = Duration::from_micros(delay_us);
    let mut simulation = Simulation::new(Scenario { network_delay, ..Scenario::new(7, seed) });
    simulation.submit_entries(0, 0, 1);
    simulation.wait_for_convergence()?;
    simulation.run_for(Duration::from_secs(3))?;
    let leader = usize::from(simulation.get_status(0).leader_id.0);
    Ok((simulation, std::array::from_fn(|offset| (leader + offset) % 7)))
}

fn measure_commit_time(
    simulation: &mut Simulation,
    host: HostIndex,
    size: u64,
) -> Result<Duration, Violation> {
    let (started_at, timeout) = (simulation.get_time(), Duration::from_secs(100));
    simulation
        .run_until(POLL_INTERVAL, timeout, |it| it.get_status(host).committed_size >= size)?;
    Ok(simulation.get_time() - started_at)
}

/// If `is_missed`, the slow node is down when the origins send the burst.
fn check_burst(
    (bytes_per_second, submission_count): (f64, u32),
    (delay_us, has_control_priority): (u64, bool),
    is_missed: bool,
) -> Result<(), Violation> {
    let (mut simulation, hosts) = start_cluster(0, delay_us)?;
    let (leader, slow) = (hosts[0], hosts[4]);
    hosts[1..3].iter().for_each(|host| simulation.stop_host(*host));
    simulation.set_link_rate(slow, bytes_per_second);
    if has_control_priority {
        simulation.prioritize_control_messages(slow);
    }
    if is_missed {
        simulation.stop_host(slow);
    }
    for index in 0..submission_count {
        let origin = hosts[[0, 3, 5, 6][index as usize % 4]];
        simulation.start_pinned_client(index + 1, origin);
        simulation.submit_sized_entries(index + 1, origin, 5, ENTRY_BYTES);
    }
    if is_missed {
        simulation.run_for(Duration::from_secs(1))?;
        simulation.restart_host(slow);
    }
    let (entry_count, view) = (5 * u64::from(submission_count), simulation.get_status(leader).view);
    let resumption_time = measure_commit_time(&mut simulation, leader, 2)?;
    let duration = resumption_time + measure_commit_time(&mut simulation, leader, 1 + entry_count)?;
    let (burst_bytes, carried_bytes) =
        (entry_count as f64 * ENTRY_BYTES as f64, simulation.get_carried_bytes(slow) as f64);
    let summary = format!(
        "{bytes_per_second} B/s, {delay_us} us, has_control_priority {has_control_priority}, \
         is_missed {is_missed}: {burst_bytes} of \
         {carried_bytes} bytes in {duration:?}, views {view} to {}",
        simulation.get_status(leader).view
    );
    let transfer_time = Duration::from_secs_f64(carried_bytes / bytes_per_second);
    assert!(burst_bytes >= MIN_LINK_UTILIZATION * carried_bytes, "{summary}");
    let timeout = transfer_time + RESUMPTION_TIMEOUT;
    assert!(resumption_time <= timeout, "resumed after {resumption_time:?}; {summary}");
    assert!(duration <= timeout + LEADER_CHANGE_TIME * u32::from(is_missed), "{summary}");
    Ok(())
}

fn check_bursts(is_missed: bool) -> Result<(), Violation> {
    let bursts = [(1e6, 8), (1e6, 40), (15e6, 80), (250e6, 80)];
    let links = [(200, false), (200, true), (30_000, false), (30_000, true)];
    let cases: Vec<_> = bursts.iter().flat_map(|burst| links.map(|link| (*burst, link))).collect();
    cases.into_par_iter().try_for_each(|(burst, link)| check_burst(burst, link, is_missed))
}

/// `faulty` sends padding at 1 MB/s until `slow` has a second entry.
fn measure_commit_time_with_padding(
    simulation: &mut Simulation,
    faulty: HostIndex,
    slow: HostIndex,
) -> Result<Duration, Violation> {
    let message = Message::ProbeReply { id: 0, padding: vec![0; 100_000] };
    let packet = Packet::Message(Envelope { epoch: Epoch(0), message });
    let (started_at, timeout) = (simulation.get_time(), Duration::from_secs(20));
    while simulation.get_status(slow).committed_size < 2
        && simulation.get_time() < started_at + timeout
    {
        simulation.send_packet(faulty, Recipients::One(NodeId(slow as u16)), &packet);
        simulation.run_for(Duration::from_millis(100))?;
    }
    Ok(simulation.get_time() - started_at)
}

/// The host at `faulty_offset` from the leader sends only padding, and another one is down. Under an
/// honest leader, the slow node misses a batch.
fn check_padding(faulty_offset: usize, timeout: Duration) -> Result<(), Violation> {
    let (mut simulation, hosts) = start_cluster(0, 200)?;
    let (faulty, origin, slow) = (hosts[faulty_offset], hosts[3], hosts[4]);
    simulation.stop_host(hosts[6]);
    simulation.set_link_rate(slow, 1e6);
    simulation.prioritize_control_messages(slow);
    let mut has_lost_batch = faulty_offset == 0;
    simulation.set_packet_filter(move |sender, recipient, packet| match packet {
        _ if sender == faulty => {
            matches!(packet.find_message(), Some(Message::ProbeReply { id: 0, .. }))
        }
        Packet::Batch(_) if recipient == slow => std::mem::replace(&mut has_lost_batch, true),
        _ => true,
    });
    simulation.start_pinned_client(1, origin);
    simulation.submit_entries(1, origin, 1);
    let duration = measure_commit_time_with_padding(&mut simulation, faulty, slow)?;
    assert!(duration <= timeout, "committed after {duration:?}");
    Ok(())
}

#[test]
fn a_leader_cannot_keep_its_view_by_saturating_a_link() -> Result<(), Violation> {
    check_padding(0, RESUMPTION_TIMEOUT)
}

#[test]
fn padding_delays_a_fetch_by_at_most_3_mib() -> Result<(), Violation> {
    check_padding(5, Duration::from_secs_f64(f64::from(3 << 20) / 1e6) + RESUMPTION_TIMEOUT)
}

#[test]
fn a_current_node_receives_a_burst_once() -> Result<(), Violation> {
    check_bursts(false)
}

#[test]
fn a_restarted_node_fetches_an_uncommitted_burst_once() -> Result<(), Violation> {
    check_bursts(true)
}

#[test]
fn a_lagging_quorum_commits_in_time_if_every_round_trip_is_60_ms() {
    let run_seed = |seed| start_cluster(seed, 30_000)?.0.run_lagging_quorum();
    let failures: Vec<_> =
        (0..24).into_par_iter().filter_map(|seed| Some((seed, run_seed(seed).err()?))).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}
