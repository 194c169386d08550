//! C8: the time of the block that ends an epoch, if the clocks fall behind after the operator's checks.

use std::sync::Arc;
use std::time::Duration;

use nuvale_simulator::{Packet, Scenario, Simulation, Violation};
use nuvale_test_support::expect_failure;
use nuvale_types::fixtures::sign_configuration_record;
use nuvale_types::{BatchHeader, ControlRecord, Epoch, NodeId, VerifiedBatch};

fn set_all_clocks(simulation: &mut Simulation, error_ms: i64) -> Result<(), Violation> {
    (0..7).for_each(|host| simulation.set_clock_error(host, error_ms));
    simulation.run_for(Duration::from_secs(2))
}

/// Returns a cluster whose clocks have fallen an hour behind, and its block time.
fn start_cluster() -> Result<(Simulation, u64), Violation> {
    let mut simulation = Simulation::new(Scenario::new(7, 0));
    simulation.wait_for_convergence()?;
    let block_time_ms = simulation.get_wall_time_ms();
    for error_ms in [0, -3_600_000] {
        set_all_clocks(&mut simulation, error_ms)?;
        simulation.submit_entries(0, 0, 1);
        simulation.wait_for_convergence()?;
    }
    Ok((simulation, block_time_ms))
}

/// Host 0 sends a configuration record in a batch with `nonce`. Returns whether it commits.
fn submit_record(simulation: &mut Simulation, nonce: u64) -> Result<bool, Violation> {
    let committee = simulation.get_committee().clone();
    let record = sign_configuration_record(&committee, committee.configuration().clone());
    let record = ControlRecord::Configuration(Arc::new(record));
    let batch = VerifiedBatch::from_control_record(&committee, NodeId(0), nonce, record).unwrap();
    (1..7).for_each(|host| {
        simulation.deliver_packet(0, host, Packet::Batch(batch.as_shared().clone()))
    });
    simulation.run_for(Duration::from_secs(10))?;
    Ok(simulation.get_status(0).epoch == Epoch(1))
}

#[test]
fn a_change_that_keeps_block_times_commits_only_after_the_clocks_are_corrected()
-> Result<(), Violation> {
    for is_origin_outdated in [false, true] {
        let (mut simulation, block_time_ms) = start_cluster()?;
        let nonce =
            BatchHeader::encode_min_block_time(if is_origin_outdated { 0 } else { block_time_ms });
        let view = simulation.get_status(0).view;
        assert!(!submit_record(&mut simulation, nonce)?);
        assert_eq!(simulation.get_status(0).view, view);
        set_all_clocks(&mut simulation, 0)?;
        assert!(submit_record(&mut simulation, nonce)?);
    }
    Ok(())
}

#[test]
fn a_change_gets_no_block_before_the_time_that_its_origin_states() -> Result<(), Violation> {
    let mut simulation = Simulation::new(Scenario::new(7, 0));
    simulation.wait_for_convergence()?;
    let nonce = BatchHeader::encode_min_block_time(simulation.get_wall_time_ms() + 5_000);
    assert!(!submit_record(&mut simulation, nonce)?);
    assert!(submit_record(&mut simulation, nonce)?);
    Ok(())
}

/// No operator signs the nonce.
#[test]
fn known_issue_a_faulty_origin_cannot_let_a_change_lower_block_times() -> Result<(), Violation> {
    expect_failure(!submit_record(&mut start_cluster()?.0, 0)?);
    Ok(())
}
