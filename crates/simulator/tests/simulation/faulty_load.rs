//! No behavior of two faulty nodes keeps latency high or fills the logs. Durations are simulated, and
//! include no processor time.

use std::collections::BTreeMap;
use std::time::Duration;

use nuvale_consensus::{Message, VoteRouting};
use nuvale_execution::LogRecord;
use nuvale_simulator::{Fault, HostIndex, Packet, Scenario, Simulation, Violation};
use nuvale_testkit::faults::iter_untimed_behavior_names;
use rayon::prelude::*;

const NODE_COUNT: usize = 7;
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// How long the cluster may take to get rid of the faulty leaders.
const REACTION_TIME: Duration = Duration::from_secs(2);
const MAX_LATENCY: Duration = Duration::from_millis(50);

/// Appends one entry per `interval` through `hosts` in turn. Returns the highest latency of the entries
/// after `REACTION_TIME`.
fn measure_max_latency(
    simulation: &mut Simulation,
    hosts: &[HostIndex],
    interval: Duration,
    duration: Duration,
) -> Result<Duration, Violation> {
    let (mut submitted_at, mut max_latency) = (BTreeMap::new(), Duration::ZERO);
    let (mut seen_count, mut entry_count) = (simulation.get_acknowledgements().len(), 0);
    for step in 0..duration.as_millis() as u32 {
        let now = step * POLL_INTERVAL;
        if now >= entry_count as u32 * interval {
            let (client_index, sequence) = (entry_count % hosts.len(), entry_count / hosts.len());
            simulation.submit_entries(client_index as u32, hosts[client_index], 1);
            submitted_at.extend(
                (now >= REACTION_TIME).then_some(((client_index as u32, sequence as u64), now)),
            );
            entry_count += 1;
        }
        simulation.run_for(POLL_INTERVAL)?;
        for acknowledgement in &simulation.get_acknowledgements()[seen_count..] {
            let submission = &acknowledgement.submission;
            for entry in submission.iter_entries() {
                submitted_at.remove(&(submission.stream().stream_id.0, entry.sequence));
            }
        }
        seen_count = simulation.get_acknowledgements().len();
        max_latency =
            submitted_at.values().map(|time| now - *time).fold(max_latency, Duration::max);
    }
    Ok(max_latency)
}

fn count_logged_batch_bytes(simulation: &Simulation, host: HostIndex) -> usize {
    let get_bytes = |record: &LogRecord| match record {
        LogRecord::Block(block) => block.get_batch_bytes(),
        _ => 0,
    };
    simulation.get_log_records(host).iter().map(get_bytes).sum()
}

/// Starts a cluster in which the nodes at `offsets` after the leader run `behavior`. Returns the others.
fn start_faulty_cluster(
    behavior: &str,
    offsets: [usize; 2],
) -> Result<(Simulation, Vec<HostIndex>), Violation> {
    start_faulty_scenario(Scenario::new(NODE_COUNT as u16, 0), behavior, offsets)
}

fn start_faulty_scenario(
    scenario: Scenario,
    behavior: &str,
    offsets: [usize; 2],
) -> Result<(Simulation, Vec<HostIndex>), Violation> {
    let mut simulation = Simulation::new(Scenario { faults: vec![Fault::Behaviors], ..scenario });
    simulation.wait_for_convergence()?;
    let leader = usize::from(simulation.get_status(0).leader_id.0);
    let faulty = offsets.map(|offset| (leader + offset) % NODE_COUNT);
    for host in faulty {
        simulation.corrupt_host(host)?;
        simulation.set_behaviors(host, behavior);
    }
    Ok((simulation, (0..NODE_COUNT).filter(|host| !faulty.contains(host)).collect()))
}

#[test]
fn no_behavior_keeps_latency_high_or_fills_the_log() {
    let leaders_and_followers = |name| [(name, [0, 1]), (name, [3, 4])];
    let cases: Vec<_> = iter_untimed_behavior_names().flat_map(leaders_and_followers).collect();
    cases.into_par_iter().for_each(|(behavior, offsets)| {
        let (mut simulation, honest) = start_faulty_cluster(behavior, offsets).unwrap();
        let (interval, duration) = (Duration::from_millis(4), Duration::from_secs(4));
        let latency = measure_max_latency(&mut simulation, &honest, interval, duration).unwrap();
        assert!(latency < MAX_LATENCY, "{behavior} at {offsets:?}: latency {latency:?}");

        let acknowledged = simulation.get_acknowledgements().iter();
        let appended_bytes: usize =
            acknowledged.map(|known| known.submission.encoded().len()).sum();
        let logged_bytes = count_logged_batch_bytes(&simulation, honest[0]);
        assert!(
            logged_bytes < appended_bytes * 3 / 2,
            "{behavior} at {offsets:?}: {logged_bytes} bytes logged for {appended_bytes} appended"
        );
    });
}

/// The followers that it omits fetch its blocks, and all form the certificates themselves.
#[test]
fn a_leader_cannot_delay_certificates_if_votes_are_broadcast() -> Result<(), Violation> {
    for behavior in ["delay-certificates", "delay-certificates,withhold-votes"] {
        let (mut simulation, honest) = start_faulty_cluster(behavior, [0, 3])?;
        let (interval, duration) = (Duration::from_millis(200), Duration::from_secs(6));
        let latency = measure_max_latency(&mut simulation, &honest, interval, duration)?;
        assert!(latency < MAX_LATENCY / 2, "{behavior}: latency {latency:?}");
    }
    Ok(())
}

/// With `VoteRouting::Leader`, the followers depend on its certificates.
#[test]
fn a_leader_that_delays_certificates_is_replaced_at_a_low_rate() -> Result<(), Violation> {
    let scenario =
        Scenario { vote_routing: VoteRouting::Leader, ..Scenario::new(NODE_COUNT as u16, 0) };
    let (mut simulation, honest) = start_faulty_scenario(scenario, "delay-certificates", [0, 3])?;
    let view = simulation.get_status(honest[0]).view;
    let (interval, duration) = (Duration::from_millis(200), Duration::from_secs(6));
    let latency = measure_max_latency(&mut simulation, &honest, interval, duration)?;
    assert!(simulation.get_status(honest[0]).view > view, "latency {latency:?}");
    Ok(())
}

#[test]
fn a_slow_leader_and_its_slow_successor_are_replaced_within_a_second_each() -> Result<(), Violation>
{
    let (mut simulation, honest) = start_faulty_cluster("slow-leader", [0, 1])?;
    measure_max_latency(&mut simulation, &honest, Duration::from_millis(2), REACTION_TIME)?;
    assert!(honest.contains(&simulation.get_status(honest[0]).leader_id.0.into()));
    Ok(())
}

#[test]
fn a_slow_network_raises_the_limits_instead_of_ending_views() -> Result<(), Violation> {
    let network_delay = Duration::from_millis(15);
    let mut simulation =
        Simulation::new(Scenario { network_delay, ..Scenario::new(NODE_COUNT as u16, 0) });
    simulation.wait_for_convergence()?;
    simulation.run_for(Duration::from_secs(20))?;
    let (view, hosts) = (simulation.get_status(0).view, Vec::from_iter(0..NODE_COUNT));
    let latency = measure_max_latency(
        &mut simulation,
        &hosts,
        Duration::from_millis(10),
        Duration::from_secs(6),
    )?;
    assert!(latency > MAX_LATENCY, "latency {latency:?} is within the limit of a fast network");
    assert_eq!(simulation.get_status(0).view, view);
    Ok(())
}

#[test]
fn a_second_silent_leader_stalls_appends_no_longer_than_the_first() -> Result<(), Violation> {
    let mut simulation = Simulation::new(Scenario::new(NODE_COUNT as u16, 0));
    simulation.wait_for_convergence()?;
    let observer = usize::from(simulation.get_status(0).leader_id.0 + 3) % NODE_COUNT;
    let mut silent = Vec::new();
    for acknowledged_count in 1..=2 {
        silent.push(usize::from(simulation.get_status(observer).leader_id.0));
        let senders = silent.clone();
        simulation.set_packet_filter(move |sender, _, _| !senders.contains(&sender));
        simulation.submit_entries(0, observer, 1);
        simulation.run_for(Duration::from_millis(150))?;
        assert_eq!(simulation.get_status(observer).committed_size, acknowledged_count);
    }
    Ok(())
}

#[test]
fn a_committed_rejoin_record_that_restarted_nodes_receive_again_leaves_their_pools()
-> Result<(), Violation> {
    let mut simulation = Simulation::new(Scenario::new(NODE_COUNT as u16, 0));
    simulation.wait_for_convergence()?;
    let find_batch = |record: &LogRecord| match record {
        LogRecord::Block(block) => block.batches.first().cloned(),
        _ => None,
    };
    let batch =
        simulation.get_log_records(0).iter().find_map(find_batch).expect("a record has committed");
    let leader = usize::from(simulation.get_status(0).leader_id.0);
    let restarted = [5, 6].map(|offset| (leader + offset) % NODE_COUNT);
    restarted.iter().for_each(|&host| simulation.restart_host(host));
    simulation.run_for(Duration::from_secs(2))?;

    let view = simulation.get_status(leader).view;
    simulation.deliver_packet(leader, restarted[0], Packet::Batch(batch));
    simulation.run_for(Duration::from_secs(1))?;
    let statuses = restarted.map(|host| simulation.get_status(host));
    assert_eq!(statuses.map(|status| (status.pool_bytes, status.view)), [(0, view); 2]);
    Ok(())
}

/// One timeout ends no view, so the followers without writers must time the leader too.
#[test]
fn a_slow_leader_is_replaced_with_one_writer() -> Result<(), Violation> {
    let (mut simulation, honest) = start_faulty_cluster("slow-leader", [0, 3])?;
    let view = simulation.get_status(honest[0]).view;
    simulation.start_pinned_client(0, honest[0]);
    let (interval, duration) = (Duration::from_millis(50), Duration::from_secs(6));
    measure_max_latency(&mut simulation, &honest[..1], interval, duration)?;
    assert!(simulation.get_status(honest[0]).view > view);
    Ok(())
}

/// Two timeouts end no view, so those two followers must fetch each block from a voter.
#[test]
fn a_leader_without_two_links_delays_no_receipt() -> Result<(), Violation> {
    let mut simulation = Simulation::new(Scenario::new(NODE_COUNT as u16, 0));
    simulation.wait_for_convergence()?;
    let leader = usize::from(simulation.get_status(0).leader_id.0);
    let followers = [3, 4].map(|offset| (leader + offset) % NODE_COUNT);
    simulation.start_pinned_client(0, followers[0]);
    let (interval, duration) = (Duration::from_millis(10), Duration::from_secs(4));
    assert!(
        measure_max_latency(&mut simulation, &followers[..1], interval, duration)? < MAX_LATENCY
    );
    simulation.set_packet_filter(move |from, to, _| from != leader || !followers.contains(&to));
    simulation.run_for(REACTION_TIME)?;
    let mut is_punctual = true;
    for _ in 0..20 {
        let count = simulation.get_acknowledgements().len();
        simulation.submit_entries(0, followers[0], 1);
        simulation.run_for(MAX_LATENCY)?;
        is_punctual &= simulation.get_acknowledgements().len() > count;
        simulation.run_for(REACTION_TIME + POLL_INTERVAL)?;
        assert!(simulation.get_acknowledgements().len() > count);
    }
    assert!(is_punctual);
    Ok(())
}

/// TCP stalls in both directions. The other nodes offer the leader these batches.
#[test]
fn a_leader_without_two_links_delays_no_append_by_a_second() -> Result<(), Violation> {
    let mut simulation = Simulation::new(Scenario::new(NODE_COUNT as u16, 0));
    simulation.wait_for_convergence()?;
    let leader = usize::from(simulation.get_status(0).leader_id.0);
    let followers = [3, 4].map(|offset| (leader + offset) % NODE_COUNT);
    let hosts = followers.repeat(8);
    (0..).zip(&hosts).for_each(|(client, host)| simulation.start_pinned_client(client, *host));
    let is_cut = move |from, to| from == leader && followers.contains(&to);
    simulation.set_packet_filter(move |from, to, _| !is_cut(from, to) && !is_cut(to, from));
    let (interval, duration) = (Duration::from_millis(5), Duration::from_secs(5));
    let latency = measure_max_latency(&mut simulation, &hosts, interval, duration)?;
    assert!(!simulation.get_acknowledgements().is_empty());
    assert!(latency < Duration::from_secs(1), "latency {latency:?}");
    Ok(())
}

/// Two followers time out on the leader, so that the others sample their batches. They send nothing but
/// timeouts to the leader and to all but `recipient_count` of the honest followers.
fn count_view_changes_with_selective_origins(
    recipient_count: usize,
    has_honest_writer: bool,
    network_delay: Duration,
    seed: u64,
) -> Result<u64, Violation> {
    let mut simulation =
        Simulation::new(Scenario { network_delay, ..Scenario::new(NODE_COUNT as u16, seed) });
    simulation.wait_for_convergence()?;
    simulation.run_for(REACTION_TIME)?;
    let leader = usize::from(simulation.get_status(0).leader_id.0);
    let view = simulation.get_status(leader).view;
    let get_host = |offset| (leader + offset) % NODE_COUNT;
    let faulty = [5, 6].map(get_host);
    let recipients = Vec::from_iter((1..=recipient_count).map(get_host));
    simulation.set_packet_filter(move |sender, recipient, packet| match faulty.contains(&sender) {
        true => {
            recipients.contains(&recipient)
                || matches!(packet.find_message(), Some(Message::Timeouts(_)))
        }
        false => sender != leader || !faulty.contains(&recipient),
    });
    let hosts = Vec::from_iter(faulty.into_iter().chain(has_honest_writer.then(|| get_host(1))));
    for (client_index, host) in hosts.iter().enumerate() {
        simulation.start_pinned_client(client_index as u32, *host);
    }
    let (interval, duration) = (Duration::from_millis(10), Duration::from_secs(10));
    measure_max_latency(&mut simulation, &hosts, interval, duration)?;
    assert!(simulation.get_status(leader).committed_size > 0);
    Ok(simulation.get_status(leader).view.0 - view.0)
}

#[test]
fn origins_that_select_their_recipients_depose_no_honest_leader() {
    let delays = [200, 5000, 30_000].map(Duration::from_micros);
    let cases = (1..=4).flat_map(|count| [(count, false), (count, true)]);
    let cases = Vec::from_iter(cases.flat_map(|case| delays.map(|delay| (case, delay))));
    let run_case = |case @ ((recipient_count, has_honest_writer), delay)| {
        (
            case,
            count_view_changes_with_selective_origins(recipient_count, has_honest_writer, delay, 0),
        )
    };
    let failures: Vec<_> =
        cases.into_par_iter().map(run_case).filter(|(_, result)| *result != Ok(0)).collect();
    assert!(failures.is_empty(), "{failures:?}");
}

/// The leader must fetch each batch and ask who holds it, and the quorum that confirms an offer need not.
#[test]
fn an_offer_allows_for_the_round_trip_of_the_votes_on_slow_links() {
    let delay = Duration::from_millis(30);
    let run_seed = |seed| (seed, count_view_changes_with_selective_origins(3, false, delay, seed));
    let results = (1..9).into_par_iter().map(run_seed);
    let failures: Vec<_> = results.filter(|(_, result)| *result != Ok(0)).collect();
    assert!(failures.is_empty(), "{failures:?}");
}
