//! The cluster keeps committing after configuration changes.

use std::time::Duration;

use nuvale_consensus::{Envelope, Message, NodeState};
use nuvale_simulator::{Change, HostIndex, Packet, Scenario, Simulation, StatePart, Violation};
use nuvale_types::{Epoch, View};

/// The leader of view 1, in which every epoch starts.
const FIRST_LEADER: HostIndex = 1;
const STEP: Duration = Duration::from_millis(10);
const TIMEOUT: Duration = Duration::from_secs(20);

#[test]
fn a_vote_that_is_signed_in_an_ended_epoch_does_not_prevent_reports() -> Result<(), Violation> {
    let mut simulation = Simulation::new(Scenario::new(4, 0));
    simulation.run_for(Duration::from_secs(4))?;

    // The node's first proposal of epoch 1 overtakes its last vote of epoch 0.
    simulation.set_counter_channel_delay(FIRST_LEADER, Duration::from_secs(1));
    simulation.submit_change(Change::AddStandby, 0);
    simulation.run_for(Duration::from_millis(50))?;
    simulation.set_counter_channel_delay(FIRST_LEADER, Duration::ZERO);
    let status = simulation.get_status(FIRST_LEADER);
    assert_eq!((status.epoch, status.view), (Epoch(1), View(1)));

    // The view ends before the node has voted in it, and every later view needs its report.
    simulation.corrupt_host(3)?;
    simulation.set_packet_filter(|_, _, packet| {
        !matches!(packet.find_message(), Some(Message::Heartbeat { .. } | Message::Report(_)))
    });
    simulation.run_for(Duration::from_millis(500))?;
    simulation.stop_host(3);
    assert!(simulation.get_status(FIRST_LEADER).view > View(1));
    simulation.run_liveness_phase()
}

#[test]
fn a_node_with_an_empty_disk_joins_after_every_genesis_key_is_retired() -> Result<(), Violation> {
    let mut simulation = Simulation::new(Scenario::new(4, 0));
    simulation.wait_for_convergence()?;
    for voter_index in 0..4 {
        simulation.submit_change(Change::Rekey, voter_index);
        simulation.wait_for_convergence()?;
    }
    simulation.submit_change(Change::AddStandby, 0);
    simulation.run_liveness_phase()
}

#[test]
fn a_signed_change_that_reuses_a_key_neither_commits_nor_stops_the_ledger() -> Result<(), Violation>
{
    let mut simulation = Simulation::new(Scenario::new(4, 0));
    simulation.wait_for_convergence()?;
    simulation.submit_change(Change::ReuseKey, 0);
    simulation.run_for(Duration::from_secs(1))?;
    simulation.submit_entries(2, 0, 1);
    simulation.run_for(Duration::from_secs(1))?;
    assert_eq!(simulation.get_committee().epoch(), Epoch(0));
    assert_eq!(simulation.get_acknowledgements().len(), 1);
    Ok(())
}

/// Two of the six voters have lost their counters, one has stopped, and the quorum is four.
#[test]
fn standby_nodes_that_have_lost_their_counters_start_the_next_epoch() -> Result<(), Violation> {
    for is_restarted in [false, true] {
        let mut simulation = Simulation::new(Scenario::new(4, 0));
        let standby_hosts = [4, 5];
        for host in standby_hosts {
            simulation.submit_change(Change::AddStandby, 0);
            simulation.wipe_host(host, StatePart::Counter);
            simulation.wait_for_convergence()?;
        }
        simulation.corrupt_host(3)?;
        simulation.stop_host(3);
        if is_restarted {
            // They learn of the new epoch at a start, when no record of theirs can commit.
            standby_hosts.into_iter().for_each(|host| simulation.stop_host(host));
        }
        simulation.submit_change(Change::Promote, 0);
        assert!(simulation.run_until(STEP, TIMEOUT, |it| it.get_status(0).epoch == Epoch(3))?);
        if is_restarted {
            standby_hosts.into_iter().for_each(|host| simulation.restart_host(host));
        }
        simulation.run_liveness_phase()?;
    }
    Ok(())
}

#[test]
fn a_voter_whose_epoch_ends_between_its_record_and_its_vote_starts_the_next()
-> Result<(), Violation> {
    let mut simulation = Simulation::new(Scenario::new(4, 0));
    simulation.run_for(Duration::from_secs(4))?;
    let leader = usize::from(simulation.get_status(0).leader_id.0);
    let (wiped, stopped) = ((leader + 1) % 4, (leader + 2) % 4);
    // Epoch 0 stays in its view, in which the wiped node cannot vote. Epoch 1 needs its report.
    simulation.set_packet_filter(move |sender, _, packet| match packet {
        Packet::Message(Envelope { epoch: Epoch(0), message: Message::Timeouts(_) }) => false,
        Packet::Message(Envelope { epoch: Epoch(1), .. }) => sender != stopped,
        _ => true,
    });
    simulation.wipe_host(wiped, StatePart::Counter);
    simulation.run_for(Duration::from_secs(1))?;
    assert_eq!(simulation.get_status(wiped).state, NodeState::Rejoining);
    simulation.submit_change(Change::AddStandby, 0);
    assert!(simulation.run_until(STEP, TIMEOUT, |it| it.get_status(wiped).epoch == Epoch(1))?);
    simulation.submit_entries(0, leader, 1);
    assert!(simulation.run_until(STEP, TIMEOUT, |it| !it.get_acknowledgements().is_empty())?);
    Ok(())
}
