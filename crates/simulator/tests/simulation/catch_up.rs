//! A node that is behind catches up although one peer, or the leader, does not help it.

use std::sync::mpsc;
use std::time::Duration;

use nuvale_consensus::{Envelope, Message};
use nuvale_simulator::{HostIndex, Packet, Scenario, Simulation, Violation};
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
