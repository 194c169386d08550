//! B1 to B5.

use std::time::Duration;

use nuvale_execution::{CommittedState, LogRecord, Replay};
use nuvale_simulator::{Fault, Scenario, Simulation, Violation};
use nuvale_types::{Header, VerifiedCertificate};

const MONTH_MS: i64 = 30 * 24 * 3600 * 1000;

fn start_cluster() -> Result<(Simulation, [usize; 3]), Violation> {
    let faults = vec![Fault::Behaviors];
    let mut simulation = Simulation::new(Scenario { faults, ..Scenario::new(7, 0) });
    simulation.wait_for_convergence()?;
    let leader = usize::from(simulation.get_status(0).leader_id.0);
    Ok((simulation, [0, 1, 2].map(|offset| (leader + offset) % 7)))
}

/// Appends one entry after each pause, and returns the true time of each.
fn append_entries(
    simulation: &mut Simulation,
    host: usize,
    pauses_ms: &[u64],
) -> Result<Vec<u64>, Violation> {
    let mut times_ms = Vec::new();
    for &pause_ms in pauses_ms {
        simulation.run_for(Duration::from_millis(pause_ms))?;
        times_ms.push(simulation.get_wall_time_ms());
        simulation.submit_entries(0, host, 1);
        simulation.wait_for_convergence()?;
    }
    simulation.run_for(Duration::from_secs(1)).map(|()| times_ms)
}

/// Expects the blocks alone, which are all that a node fetches when it catches up, to date and
/// certify each entry within `tolerance_ms` after its true time.
fn assert_times(simulation: &Simulation, host: usize, times_ms: &[u64], tolerance_ms: u64) {
    let mut replay = Replay::new(CommittedState::new(simulation.get_committee().clone()));
    let mut blocks = Vec::<(Header, VerifiedCertificate)>::new();
    for record in
        simulation.get_log_records(host).iter().filter(|it| matches!(it, LogRecord::Block(_)))
    {
        if let Some(commit) = replay.push_record(record.clone()).unwrap() {
            blocks.extend(
                commit
                    .blocks
                    .iter()
                    .map(|it| (it.full_block.block.header, commit.certificate.clone())),
            );
        }
    }
    assert!(blocks.is_sorted_by_key(|(header, _)| header.timestamp_ms));
    for (position, &time_ms) in (0..).zip(times_ms) {
        let block = blocks.iter().find(|(header, _)| header.checkpoint.size > position);
        let (header, certificate) = block.expect("a later block certifies the entry");
        for actual_ms in [header.timestamp_ms, certificate.header.timestamp_ms] {
            assert!(
                (time_ms..time_ms + tolerance_ms).contains(&actual_ms),
                "{actual_ms} for {time_ms}"
            );
        }
    }
}

#[test]
fn the_blocks_certify_each_entry_within_a_second_at_any_rate() -> Result<(), Violation> {
    let (mut simulation, [_, _, host]) = start_cluster()?;
    let pauses_ms = [[2000; 4], [280; 4], [130; 4], [0; 4], [700; 4]].concat();
    let times_ms = append_entries(&mut simulation, host, &pauses_ms)?;
    assert_times(&simulation, host, &times_ms, 1000);
    Ok(())
}

#[test]
fn two_wrong_clocks_cause_no_leader_change_and_no_wrong_time() -> Result<(), Violation> {
    for errors_ms in [[-MONTH_MS; 2], [MONTH_MS; 2], [MONTH_MS, -MONTH_MS]] {
        let (mut simulation, [leader, successor, host]) = start_cluster()?;
        let view = simulation.get_status(host).view;
        simulation.set_clock_error(leader, errors_ms[0]);
        simulation.set_clock_error(successor, errors_ms[1]);
        let times_ms = append_entries(&mut simulation, host, &[0, 3000, 20])?;
        assert_times(&simulation, host, &times_ms, 1000);
        assert_eq!(simulation.get_status(host).view, view);
    }
    Ok(())
}

#[test]
fn no_block_of_two_leaders_that_date_ahead_commits() -> Result<(), Violation> {
    let (mut simulation, [leader, successor, host]) = start_cluster()?;
    for faulty in [leader, successor] {
        simulation.corrupt_host(faulty)?;
        simulation.set_behaviors(faulty, "misdate-blocks");
    }
    let times_ms = append_entries(&mut simulation, host, &[3000, 100, 3000])?;
    assert_times(&simulation, host, &times_ms, 2000);
    Ok(())
}
