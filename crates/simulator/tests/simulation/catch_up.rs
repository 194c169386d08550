//! A node that is behind catches up on any link, although peers or the leader do not help it.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::mpsc;
use std::time::Duration;

use nuvale_consensus::{BlockPage, Envelope, Message, PageContent};
use nuvale_simulator::{Change, HostIndex, Packet, Scenario, Simulation, Violation};
use nuvale_types::{BlockId, Digest, Epoch, Height, View};

/// More than the pipeline window, so that only pages of committed blocks help.
const MISSED_BLOCK_COUNT: u64 = 200;

/// Returns a cluster of four, its leader, and a follower that has missed many blocks.
fn start_with_lagging_node() -> Result<(Simulation, HostIndex, HostIndex), Violation> {
    let mut simulation = Simulation::new(Scenario::new(4, 0));
    simulation.run_for(Duration::from_secs(4))?;
    let leader = usize::from(simulation.get_status(0).leader_id.0);
    let lagging = (leader + 3) % 4;
    simulation.set_packet_filter(move |_, recipient, _| recipient != lagging);
    for _ in 0..MISSED_BLOCK_COUNT {
        simulation.submit_entries(0, leader, 1);
        simulation.run_for(Duration::from_millis(3))?;
    }
    assert_eq!(simulation.get_status(lagging).committed_size, 0);
    Ok((simulation, leader, lagging))
}

/// A Byzantine peer keeps claiming a newer epoch, which attracts requests for pages. Every 100 ms it
/// releases `packet_count` packets of its answers. Returns the lagging node's size after 6 s.
fn run_with_slow_peer(packet_count: usize) -> Result<u64, Violation> {
    let (mut simulation, leader, lagging) = start_with_lagging_node()?;
    let byzantine = (leader + 1) % 4;
    let (hold, held_packets) = mpsc::channel();
    simulation.set_packet_filter(move |sender, recipient, packet| {
        let is_held = (sender, recipient) == (byzantine, lagging);
        if is_held {
            hold.send(packet.clone()).expect("the test is running");
        }
        !is_held
    });
    let claim = Packet::Message(Envelope { epoch: Epoch(1), message: Message::EpochEnded });
    for _ in 0..60 {
        simulation.deliver_packet(byzantine, lagging, claim.clone());
        for packet in held_packets.try_iter().take(packet_count) {
            simulation.deliver_packet(byzantine, lagging, packet);
        }
        simulation.run_for(Duration::from_millis(100))?;
    }
    Ok(simulation.get_status(lagging).committed_size)
}

#[test]
fn a_silent_peer_cannot_attract_every_request() {
    assert_eq!(run_with_slow_peer(0), Ok(MISSED_BLOCK_COUNT));
}

#[test]
fn a_slow_peer_is_replaced() {
    assert_eq!(run_with_slow_peer(1), Ok(MISSED_BLOCK_COUNT));
}

#[test]
fn a_node_that_does_not_hear_the_leader_follows_its_peers() -> Result<(), Violation> {
    let (mut simulation, leader, lagging) = start_with_lagging_node()?;
    simulation
        .set_packet_filter(move |sender, recipient, _| (sender, recipient) != (leader, lagging));
    simulation.run_for(Duration::from_secs(2))?;
    assert_eq!(simulation.get_status(lagging).committed_size, MISSED_BLOCK_COUNT);
    Ok(())
}

#[test]
fn a_node_stops_fetching_a_block_that_was_announced_for_a_distant_view() -> Result<(), Violation> {
    let mut simulation = Simulation::new(Scenario::new(4, 0));
    simulation.wait_for_convergence()?;
    let proposal = BlockId { view: View(u64::MAX), height: Height(1000), digest: Digest::ZERO };
    let byzantine = usize::from(simulation.get_committee().get_leader(proposal.view).0);
    simulation.corrupt_host(byzantine)?;
    simulation.stop_host(byzantine);
    simulation.run_for(Duration::from_secs(1))?;
    let message = Message::Heartbeat { proposal, needs_votes: false, certificate: None };
    let heartbeat = Packet::Message(Envelope { epoch: Epoch(0), message });
    simulation.deliver_packet(byzantine, (byzantine + 1) % 4, heartbeat);
    simulation.run_liveness_phase()
}

#[test]
fn a_node_becomes_active_although_its_rejoin_record_was_lost_until_it_voted()
-> Result<(), Violation> {
    let mut simulation = Simulation::new(Scenario::new(4, 0));
    simulation.run_for(Duration::from_secs(4))?;
    let leader = usize::from(simulation.get_status(0).leader_id.0);
    let restarted = (leader + 1) % 4;
    simulation.set_packet_filter(move |sender, _, packet| {
        sender != restarted || !matches!(packet, Packet::Batch(_))
    });
    simulation.restart_host(restarted);
    // R3: the node resumes from its own counter, and votes for this entry.
    simulation.run_for(Duration::from_secs(2))?;
    simulation.submit_entries(0, leader, 1);
    simulation.run_for(Duration::from_secs(1))?;
    simulation.run_liveness_phase()
}

/// Returns a cluster of seven, its leader, and a stopped follower.
fn start_with_stopped_node(
    scenario: Scenario,
) -> Result<(Simulation, HostIndex, HostIndex), Violation> {
    let mut simulation = Simulation::new(scenario);
    simulation.submit_entries(0, 0, 1);
    simulation.wait_for_convergence()?;
    let leader = usize::from(simulation.get_status(0).leader_id.0);
    simulation.stop_host((leader + 4) % 7);
    Ok((simulation, leader, (leader + 4) % 7))
}

#[test]
fn a_quorum_that_needs_a_lagging_node_commits_if_one_peer_has_its_blocks() -> Result<(), Violation>
{
    for seed in 0..12 {
        let min_join_lag_entries = (seed % 2 == 0).then_some(2);
        let network_delay = Duration::from_micros(if seed % 3 == 0 { 30_000 } else { 200 });
        let mut simulation = Simulation::new(Scenario {
            min_join_lag_entries,
            network_delay,
            ..Scenario::new(7, seed)
        });
        simulation.wait_for_convergence()?;
        simulation.run_lagging_quorum()?;
    }
    Ok(())
}

#[test]
fn commits_resume_within_two_seconds_of_the_transfer() -> Result<(), Violation> {
    const LAG_BYTES: usize = 12_000_000;
    for (entry_count, entry_bytes) in [(100, 60_000), (1, 40_000)] {
        let (mut simulation, leader, lagging) = start_with_stopped_node(Scenario::new(7, 0))?;
        for _ in 0..LAG_BYTES / (entry_count * entry_bytes) {
            simulation.submit_sized_entries(0, leader, entry_count, entry_bytes);
            simulation.run_for(Duration::from_millis(5))?;
        }
        simulation.run_for(Duration::from_secs(1))?;
        let size = simulation.get_status(leader).committed_size;
        [1, 2].into_iter().for_each(|offset| simulation.stop_host((leader + offset) % 7));
        simulation.set_link_rate(lagging, 1e6);
        simulation.restart_host(lagging);
        simulation.submit_entries(0, leader, 1);
        let (interval, timeout) = (Duration::from_millis(10), Duration::from_secs_f64(12.0 / 0.7));
        assert!(simulation.run_until(interval, timeout, |it| {
            it.get_carried_bytes(lagging) > 0 && it.get_status(lagging).committed_size >= size
        })?);
        simulation.run_for(Duration::from_secs(2))?;
        assert_eq!(simulation.get_status(leader).committed_size, size + 1);
    }
    Ok(())
}

/// A link is first half and then twice as fast as the appends. Returns its node's lag in entries at
/// each 4 ms of the last 3 s.
fn measure_lags_after_slow_link() -> Result<Vec<u64>, Violation> {
    const ENTRY_BYTES: usize = 8000;
    let mut simulation = Simulation::new(Scenario::new(7, 0));
    simulation.wait_for_convergence()?;
    let leader = usize::from(simulation.get_status(0).leader_id.0);
    let slow = (leader + 4) % 7;
    simulation.set_link_rate(slow, 1e6);
    let append_entry = |simulation: &mut Simulation| {
        simulation.submit_sized_entries(0, leader, 1, ENTRY_BYTES);
        simulation.run_for(Duration::from_millis(4))
    };
    // Each call offers 2 MB/s for 3 s, and returns the stored and the carried bytes.
    let run_load = |simulation: &mut Simulation| {
        (0..750).try_for_each(|_| append_entry(simulation))?;
        let stored_bytes = simulation.get_status(slow).committed_size as usize * ENTRY_BYTES;
        Ok((stored_bytes, simulation.get_carried_bytes(slow)))
    };
    let (start, end) = (run_load(&mut simulation)?, run_load(&mut simulation)?);
    let (stored_bytes, carried_bytes) = (end.0 - start.0, end.1 - start.1);
    assert!(stored_bytes >= 2_100_000, "stored {stored_bytes} of {carried_bytes} bytes");

    simulation.set_link_rate(slow, 4e6);
    (0..3).try_for_each(|_| run_load(&mut simulation).map(drop))?;
    let request_count = Rc::new(Cell::new(0));
    let counter = request_count.clone();
    simulation.set_packet_filter(move |_, _, packet| {
        let is_request = matches!(packet.find_message(), Some(Message::FetchCommitted(_)));
        counter.set(counter.get() + usize::from(is_request));
        true
    });
    let mut lags = Vec::new();
    for _ in 0..750 {
        append_entry(&mut simulation)?;
        let [slow_size, size] = [slow, leader].map(|it| simulation.get_status(it).committed_size);
        lags.push(size.saturating_sub(slow_size));
    }
    assert_eq!(request_count.get(), 0, "the node follows the live traffic again");
    Ok(lags)
}

#[test]
fn a_node_whose_link_is_slower_than_the_appends_stores_what_it_receives() -> Result<(), Violation> {
    let lags = measure_lags_after_slow_link()?;
    assert!(lags.iter().all(|lag| *lag <= 3), "{lags:?}");
    Ok(())
}

#[test]
fn a_slow_peer_that_connects_first_does_not_keep_a_node_in_an_ended_epoch() -> Result<(), Violation>
{
    let (mut simulation, leader, lagging) = start_with_stopped_node(Scenario::new(7, 0))?;
    for _ in 0..MISSED_BLOCK_COUNT {
        simulation.submit_entries(0, leader, 1);
        simulation.run_for(Duration::from_millis(4))?;
    }
    simulation.submit_change(Change::AddStandby, 0);
    simulation.run_for(Duration::from_secs(3))?;
    assert_eq!(simulation.get_status(leader).epoch, Epoch(1));

    // Every 700 ms it sends one block of each requested page, and it never sends a certificate.
    let (byzantine, (hold, held_pages)) = ((leader + 2) % 7, mpsc::channel());
    let is_isolated = Rc::new(Cell::new(true));
    let has_only_byzantine_peer = is_isolated.clone();
    simulation.set_packet_filter(move |sender, recipient, packet| match packet.find_message() {
        _ if recipient != lagging => true,
        _ if sender != byzantine => !has_only_byzantine_peer.get(),
        Some(Message::CommittedPage(page)) => hold.send(page.page.clone()).is_err(),
        message => !matches!(message, Some(Message::Certificate(_))),
    });
    simulation.restart_host(lagging);
    simulation.run_for(Duration::from_millis(250))?;
    is_isolated.set(false);
    for _ in 0..3 {
        simulation.run_for(Duration::from_millis(700))?;
        for mut page in held_pages.try_iter() {
            if let PageContent::Items(blocks) = &mut page.content {
                blocks.truncate(1);
            }
            let message = Message::CommittedPage(BlockPage { page, certificates: Vec::new() });
            simulation.deliver_packet(
                byzantine,
                lagging,
                Packet::Message(Envelope { epoch: Epoch(0), message }),
            );
        }
    }
    assert_eq!(simulation.get_status(lagging).epoch, Epoch(1));
    Ok(())
}

#[test]
fn a_node_gains_at_the_configured_rate_while_the_ledger_grows() -> Result<(), Violation> {
    let (mut simulation, leader, lagging) = start_with_stopped_node(Scenario::new(7, 0))?;
    let run_load = |simulation: &mut Simulation, seconds| {
        (0..100 * seconds).try_for_each(|_| {
            simulation.submit_sized_entries(0, leader, 1, 10_000);
            simulation.run_for(Duration::from_millis(10))
        })
    };
    run_load(&mut simulation, 5)?;
    // The ledger grows by 100 entries a second, and the limit allows 50 more.
    simulation.set_catch_up_rate(lagging, 500_000);
    simulation.set_link_rate(lagging, 15e6);
    simulation.restart_host(lagging);
    run_load(&mut simulation, 1)?;
    let initial_lag = simulation.get_status(lagging).lag_entry_count;
    run_load(&mut simulation, 4)?;
    let gain = initial_lag - simulation.get_status(lagging).lag_entry_count;
    assert!((150..=220).contains(&gain), "gained {gain} of {initial_lag} entries");
    simulation.run_for(Duration::from_secs(1))?;
    assert_eq!(simulation.get_status(lagging).lag_entry_count, 0, "an idle ledger sets no limit");
    Ok(())
}
