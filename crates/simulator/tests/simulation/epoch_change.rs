//! The cluster keeps committing after configuration changes.

use std::time::Duration;

use nuvale_consensus::Message;
use nuvale_simulator::{Change, HostIndex, Scenario, Simulation, Violation};
use nuvale_types::{Epoch, View};

/// The leader of view 1, in which every epoch starts.
const FIRST_LEADER: HostIndex = 1;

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
