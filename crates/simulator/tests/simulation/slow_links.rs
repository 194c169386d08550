//! The quorum needs a node whose link is slow.

use std::time::Duration;

use nuvale_consensus::{Envelope, Message, Recipients};
use nuvale_simulator::{HostIndex, Packet, Scenario, Simulation, Violation};
use nuvale_test_support::expect_failure;
use nuvale_types::{Epoch, NodeId};
use rayon::prelude::*;

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const RESUMPTION_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_LINK_UTILIZATION: f64 = 0.7;
const ENTRY_BYTES: usize = 50_000;

/// Separates a missed target of `docs/reference/threat-model.md` from a broken promise.
#[derive(Debug)]
enum Failure {
    MissedTarget(String),
    Violation(Violation),
}

impl From<Violation> for Failure {
    fn from(violation: Violation) -> Self {
        Self::Violation(violation)
    }
}

fn check_target(is_met: bool, summary: &str) -> Result<(), Failure> {
    if is_met { Ok(()) } else { Err(Failure::MissedTarget(summary.to_owned())) }
}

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

/// Two hosts, by their offsets from the first leader.
#[derive(Clone, Copy, Debug)]
enum FaultyPeers {
    Stopped([usize; 2]),
    Silent([usize; 2]),
    TimeoutsOnly([usize; 2]),
}

/// The `hosts` stay connected, and all that they send is dropped, except by [`send_padding`].
fn silence_hosts(simulation: &mut Simulation, hosts: [HostIndex; 2]) {
    simulation
        .set_packet_filter(move |sender, _, packet| !hosts.contains(&sender) || is_padding(packet));
}

fn is_padding(packet: &Packet) -> bool {
    matches!(packet.find_message(), Some(Message::ProbeReply { id: 0, .. }))
}

fn send_padding(
    simulation: &mut Simulation,
    sender: HostIndex,
    recipient: HostIndex,
    bytes: usize,
) {
    let message = Message::ProbeReply { id: 0, padding: vec![0; bytes] };
    let packet = Packet::Message(Envelope { epoch: Epoch(0), message });
    simulation.send_packet(sender, Recipients::One(NodeId(recipient as u16)), &packet);
}

/// If `is_missed`, the slow node is down when the origins send the burst.
fn check_burst(
    (bytes_per_second, submission_count): (f64, u32),
    (delay_us, has_control_priority): (u64, bool),
    faulty_peers: FaultyPeers,
    is_missed: bool,
) -> Result<(), Failure> {
    let (mut simulation, hosts) = start_cluster(0, delay_us)?;
    let slow = hosts[4];
    let (FaultyPeers::Stopped(offsets)
    | FaultyPeers::Silent(offsets)
    | FaultyPeers::TimeoutsOnly(offsets)) = faulty_peers;
    let faulty = offsets.map(|offset| hosts[offset]);
    match faulty_peers {
        FaultyPeers::Stopped(_) => faulty.iter().for_each(|host| simulation.stop_host(*host)),
        FaultyPeers::Silent(_) => silence_hosts(&mut simulation, faulty),
        FaultyPeers::TimeoutsOnly(_) => simulation.set_packet_filter(move |sender, _, packet| {
            !faulty.contains(&sender) || matches!(packet.find_message(), Some(Message::Timeouts(_)))
        }),
    }
    let origins: Vec<_> =
        hosts.into_iter().filter(|host| *host != slow && !faulty.contains(host)).collect();
    simulation.set_link_rate(slow, bytes_per_second);
    if has_control_priority {
        simulation.prioritize_control_messages(slow);
    }
    if is_missed {
        simulation.stop_host(slow);
    }
    for index in 0..submission_count {
        let origin = origins[index as usize % origins.len()];
        simulation.start_pinned_client(index + 1, origin);
        simulation.submit_sized_entries(index + 1, origin, 5, ENTRY_BYTES);
    }
    if is_missed {
        simulation.run_for(Duration::from_secs(1))?;
        simulation.restart_host(slow);
    }
    let (entry_count, view) =
        (5 * u64::from(submission_count), simulation.get_status(origins[0]).view);
    let resumption_time = measure_commit_time(&mut simulation, origins[0], 2)?;
    let duration =
        resumption_time + measure_commit_time(&mut simulation, origins[0], 1 + entry_count)?;
    let (burst_bytes, carried_bytes) =
        (entry_count as f64 * ENTRY_BYTES as f64, simulation.get_carried_bytes(slow) as f64);
    let summary = format!(
        "{bytes_per_second} B/s, {delay_us} us, has_control_priority {has_control_priority}, \
         {faulty_peers:?}, is_missed {is_missed}: {burst_bytes} of \
         {carried_bytes} bytes in {duration:?}, views {view} to {}",
        simulation.get_status(origins[0]).view
    );
    let transfer_time = Duration::from_secs_f64(carried_bytes / bytes_per_second);
    check_target(burst_bytes >= MIN_LINK_UTILIZATION * carried_bytes, &summary)?;
    let timeout = transfer_time + RESUMPTION_TIMEOUT;
    check_target(
        resumption_time <= timeout,
        &format!("resumed after {resumption_time:?}; {summary}"),
    )?;
    check_target(duration <= timeout, &summary)
}

fn check_bursts(is_missed: bool) -> Result<(), Failure> {
    let bursts = [(1e6, 8), (1e6, 40), (15e6, 80), (250e6, 80)];
    let links = [(200, false), (200, true), (30_000, false), (30_000, true)];
    let cases: Vec<_> = bursts.iter().flat_map(|burst| links.map(|link| (*burst, link))).collect();
    cases.into_par_iter().try_for_each(|(burst, link)| {
        check_burst(burst, link, FaultyPeers::Stopped([1, 2]), is_missed)
    })
}

/// `faulty` sends padding at 1 MB/s until `slow` has a second entry.
fn measure_commit_time_with_padding(
    simulation: &mut Simulation,
    faulty: HostIndex,
    slow: HostIndex,
) -> Result<Duration, Violation> {
    let (started_at, timeout) = (simulation.get_time(), Duration::from_secs(20));
    while simulation.get_status(slow).committed_size < 2
        && simulation.get_time() < started_at + timeout
    {
        send_padding(simulation, faulty, slow, 100_000);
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
        _ if sender == faulty => is_padding(packet),
        Packet::Batch(_) if recipient == slow => std::mem::replace(&mut has_lost_batch, true),
        _ => true,
    });
    simulation.start_pinned_client(1, origin);
    simulation.submit_entries(1, origin, 1);
    let duration = measure_commit_time_with_padding(&mut simulation, faulty, slow)?;
    assert!(duration <= timeout, "committed after {duration:?}");
    Ok(())
}

/// The slow node is 6 MB behind, and two hosts fill `padding_share` of its link with padding.
fn check_catch_up_with_padding(
    faulty_offsets: [usize; 2],
    (padding_share, delay_us): (f64, u64),
) -> Result<(), Failure> {
    let (bytes_per_second, entry_count, entry_bytes) = (1e6, 100, 60_000);
    let (mut simulation, hosts) = start_cluster(1, delay_us)?;
    let (faulty, origin, slow) = (faulty_offsets.map(|offset| hosts[offset]), hosts[3], hosts[4]);
    simulation.stop_host(slow);
    simulation.start_pinned_client(1, origin);
    for _ in 0..entry_count {
        simulation.submit_sized_entries(1, origin, 1, entry_bytes);
        simulation.run_for(POLL_INTERVAL)?;
    }
    measure_commit_time(&mut simulation, origin, 1 + entry_count)?;
    silence_hosts(&mut simulation, faulty);
    simulation.submit_entries(1, origin, 1);
    simulation.run_for(Duration::from_secs(1))?;
    simulation.set_link_rate(slow, bytes_per_second);
    simulation.prioritize_control_messages(slow);
    simulation.restart_host(slow);

    let (interval, mut duration) = (2 * POLL_INTERVAL, Duration::ZERO);
    let padding_rate = padding_share * bytes_per_second;
    let packet_bytes = (padding_rate * interval.as_secs_f64()) as usize / faulty.len();
    while simulation.get_status(origin).committed_size < 2 + entry_count {
        assert!(duration < Duration::from_secs(60), "no commit within {duration:?}");
        faulty.iter().for_each(|host| send_padding(&mut simulation, *host, slow, packet_bytes));
        simulation.run_for(interval)?;
        duration += interval;
    }
    let honest_bytes =
        simulation.get_carried_bytes(slow) as f64 - padding_rate * duration.as_secs_f64();
    let summary = format!(
        "faulty_offsets {faulty_offsets:?}, padding_share {padding_share}, {delay_us} us: \
         {honest_bytes} bytes of honest peers in {duration:?}"
    );
    let stored_bytes = entry_count as f64 * entry_bytes as f64;
    check_target(stored_bytes >= MIN_LINK_UTILIZATION * honest_bytes, &summary)?;
    let transfer_time = Duration::from_secs_f64(honest_bytes / (bytes_per_second - padding_rate));
    check_target(duration <= transfer_time + RESUMPTION_TIMEOUT, &summary)
}

#[test]
fn catch_up_uses_the_capacity_that_padding_leaves() -> Result<(), Failure> {
    let links = [(0.2, 200), (0.2, 30_000), (0.5, 200), (0.5, 30_000)];
    let cases = [[0, 1], [5, 6]].map(|offsets| links.map(|link| (offsets, link))).concat();
    cases.into_par_iter().try_for_each(|(offsets, link)| check_catch_up_with_padding(offsets, link))
}

#[test]
fn silent_leaders_do_not_get_the_backoff_of_a_burst() -> Result<(), Failure> {
    let peers = [[0, 1], [1, 2], [2, 3], [5, 6], [6, 0]].map(FaultyPeers::Silent);
    let cases = [(200, false), (200, true)].map(|link| peers.map(|peers| (link, peers))).concat();
    cases.into_par_iter().try_for_each(|(link, peers)| check_burst((1e6, 40), link, peers, false))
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
fn a_current_node_receives_a_burst_once() -> Result<(), Failure> {
    check_bursts(false)
}

#[test]
fn a_restarted_node_fetches_an_uncommitted_burst_once() -> Result<(), Failure> {
    check_bursts(true)
}

#[test]
fn a_lagging_quorum_commits_in_time_if_every_round_trip_is_60_ms() {
    let run_seed = |seed| start_cluster(seed, 30_000)?.0.run_lagging_quorum();
    let failures: Vec<_> =
        (0..24).into_par_iter().filter_map(|seed| Some((seed, run_seed(seed).err()?))).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

fn expect_missed_target(check: impl FnOnce() -> Result<(), Failure>) {
    match check() {
        Ok(()) => expect_failure(true),
        Err(Failure::MissedTarget(summary)) => {
            println!("{summary}");
            expect_failure(false);
        }
        Err(Failure::Violation(violation)) => panic!("{violation:?}"),
    }
}

#[test]
fn catch_up_meets_the_target_with_80_percent_of_padding() {
    expect_missed_target(|| {
        let links = [(0.8, 200), (0.8, 30_000)];
        let cases = [[0, 1], [5, 6]].map(|offsets| links.map(|link| (offsets, link))).concat();
        cases
            .into_par_iter()
            .try_for_each(|(offsets, link)| check_catch_up_with_padding(offsets, link))
    });
}

#[test]
fn silent_leaders_meet_the_target_if_every_round_trip_is_60_ms() -> Result<(), Failure> {
    let peers = [[0, 1], [1, 2], [2, 3], [5, 6], [6, 0]].map(FaultyPeers::Silent);
    let cases =
        [(30_000, false), (30_000, true)].map(|link| peers.map(|peers| (link, peers))).concat();
    cases.into_par_iter().try_for_each(|(link, peers)| check_burst((1e6, 40), link, peers, false))
}

#[test]
fn leaders_that_send_only_timeouts_do_not_get_the_backoff_of_a_burst() -> Result<(), Failure> {
    let peers = FaultyPeers::TimeoutsOnly([5, 6]);
    check_burst((1e6, 60), (200, true), peers, false)
}

/// Each hedge is another batch on the slow link.
#[test]
fn known_issue_hedging_writers_leave_a_slow_link_its_target() -> Result<(), Violation> {
    let (mut simulation, hosts) = start_cluster(0, 200)?;
    hosts[5..].iter().for_each(|host| simulation.stop_host(*host));
    simulation.set_link_rate(hosts[4], 1e6);
    for client in 1..=8 {
        simulation.submit_sized_entries(client, hosts[client as usize % 4], 5, ENTRY_BYTES);
    }
    measure_commit_time(&mut simulation, hosts[0], 41)?;
    assert_eq!(simulation.get_status(hosts[0]).committed_size, 41);
    let utilization = (40 * ENTRY_BYTES) as f64 / simulation.get_carried_bytes(hosts[4]) as f64;
    expect_failure(utilization >= MIN_LINK_UTILIZATION);
    Ok(())
}
