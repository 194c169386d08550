//! T1 to T4: a complete range never changes, whatever the clocks do. The checker asserts that at every commit.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use nuvale_consensus::{Envelope, Message};
use nuvale_execution::LogRecord;
use nuvale_simulator::{Change, Fault, Packet, Scenario, Simulation, StatePart, Violation};
use nuvale_test_support::expect_failure;
use nuvale_types::{BlockTimeCalculator, Epoch, FormatVersion, Header};
use rayon::prelude::*;

const HOUR_MS: i64 = 3600 * 1000;
const YEAR_MS: i64 = 365 * 24 * HOUR_MS;

fn start_cluster(scenario: Scenario) -> Result<Simulation, Violation> {
    let mut simulation = Simulation::new(scenario);
    simulation.wait_for_convergence().map(|()| simulation)
}

fn set_all_clocks(simulation: &mut Simulation, error_ms: i64) -> Result<(), Violation> {
    let node_count = simulation.get_committee().quorums().node_count;
    (0..node_count).for_each(|host| simulation.set_clock_error(host, error_ms));
    simulation.run_for(Duration::from_secs(2))
}

/// Returns the entry's block time, which becomes final without a request.
fn append_entry(simulation: &mut Simulation) -> Result<u64, Violation> {
    simulation.submit_entries(0, 0, 1);
    simulation.wait_for_convergence()?;
    simulation.run_for(Duration::from_secs(1))?;
    let position = simulation.get_status(0).committed_size as usize - 1;
    Ok(simulation.get_block_times_ms()[position])
}

/// Closes the time at which the nodes' clocks are, and returns it.
fn close_range(simulation: &mut Simulation, error_ms: i64) -> Result<u64, Violation> {
    let until_ms = simulation.get_wall_time_ms().saturating_add_signed(error_ms);
    simulation.request_close(0, until_ms);
    simulation.run_for(Duration::from_secs(2))?;
    assert_eq!(simulation.get_closed_until_ms(), until_ms);
    Ok(until_ms)
}

fn count_close_records(simulation: &Simulation) -> usize {
    let batches = simulation.get_log_records(0).iter().flat_map(|record| match record {
        LogRecord::Block(block) => &block.batches[..],
        _ => &[],
    });
    batches.filter_map(|batch| batch.find_close_time_ms(simulation.get_committee())).count()
}

#[test]
fn clocks_that_are_behind_add_no_entry_to_a_complete_range() -> Result<(), Violation> {
    let change = |it: &mut Simulation| it.submit_change(Change::AddStandby, 0);
    let restart_all = |it: &mut Simulation| (0..7).for_each(|host| it.restart_host(host));
    let events: [&dyn Fn(&mut Simulation); 5] = [
        &|_| {},
        &restart_all,
        &change,
        &|it| {
            change(it);
            it.run_for(Duration::from_millis(2)).unwrap();
            restart_all(it);
        },
        &|it| it.wipe_host(0, StatePart::Both),
    ];
    for (index, cause_event) in events.into_iter().enumerate() {
        for format_version in [FormatVersion::V1, FormatVersion::V2] {
            let scenario = Scenario { format_version, ..Scenario::new(7, 0).with_joins() };
            let mut simulation = start_cluster(scenario)?;
            append_entry(&mut simulation)?;
            let until_ms = close_range(&mut simulation, 0)?;
            set_all_clocks(&mut simulation, -HOUR_MS)?;
            // The last anchor is then an hour ahead, and binds no header.
            assert_eq!(append_entry(&mut simulation)?, until_ms);
            cause_event(&mut simulation);
            simulation.wait_for_convergence()?;
            assert_eq!(append_entry(&mut simulation)?, until_ms, "event {index}");
        }
    }
    Ok(())
}

#[test]
fn block_times_follow_the_correction_of_clocks_that_were_ahead() -> Result<(), Violation> {
    let mut simulation = start_cluster(Scenario::new(7, 0))?;
    set_all_clocks(&mut simulation, YEAR_MS)?;
    let until_ms = close_range(&mut simulation, 0)?;
    let misdated_ms = append_entry(&mut simulation)?;
    assert!(misdated_ms > until_ms + YEAR_MS as u64);
    // No idle block closes a range.
    simulation.run_for(Duration::from_secs(130))?;
    set_all_clocks(&mut simulation, 0)?;
    let start_ms = simulation.get_wall_time_ms();
    let corrected_ms = append_entry(&mut simulation)?;
    assert!((start_ms..start_ms + 1000).contains(&corrected_ms), "{corrected_ms}");
    assert_eq!(simulation.get_block_times_ms(), [misdated_ms, corrected_ms]);
    Ok(())
}

#[test]
fn a_close_that_wrong_clocks_have_signed_is_final_and_stops_no_append() -> Result<(), Violation> {
    let mut simulation = start_cluster(Scenario::new(7, 0))?;
    set_all_clocks(&mut simulation, YEAR_MS)?;
    let until_ms = close_range(&mut simulation, YEAR_MS)?;
    set_all_clocks(&mut simulation, 0)?;
    let view = simulation.get_status(0).view;
    assert_eq!(append_entry(&mut simulation)?, until_ms);
    assert_eq!(simulation.get_status(0).view, view);
    Ok(())
}

/// I7: keys expire by the running time, which is the sum of the differences between block times.
#[test]
fn known_issue_the_running_time_advances_while_a_future_time_is_closed() -> Result<(), Violation> {
    let has_running_time = |error_ms| {
        let mut simulation = start_cluster(Scenario::new(7, 0))?;
        set_all_clocks(&mut simulation, error_ms)?;
        close_range(&mut simulation, error_ms)?;
        set_all_clocks(&mut simulation, 0)?;
        let first_time_ms = append_entry(&mut simulation)?;
        simulation.run_for(Duration::from_secs(60))?;
        Ok::<_, Violation>(append_entry(&mut simulation)? >= first_time_ms + 60_000)
    };
    assert!(has_running_time(0)?);
    expect_failure(has_running_time(YEAR_MS)?);
    Ok(())
}

#[test]
fn two_faulty_nodes_close_no_future_time() -> Result<(), Violation> {
    let mut simulation =
        start_cluster(Scenario { faults: vec![Fault::Behaviors], ..Scenario::new(7, 0) })?;
    for host in 0..2 {
        simulation.corrupt_host(host)?;
        simulation.set_behaviors(host, "misdate-blocks");
    }
    let signer_mask = Rc::new(Cell::new(0));
    let filter_mask = signer_mask.clone();
    simulation.set_packet_filter(move |sender, _, packet| {
        let is_signature = matches!(packet.find_message(), Some(Message::CloseSignature { .. }));
        filter_mask.set(filter_mask.get() | u32::from(is_signature) << sender);
        true
    });
    simulation.run_for(Duration::from_secs(3))?;
    let until_ms = simulation.get_wall_time_ms() + HOUR_MS as u64;
    let message = Message::RequestCloseSignature { until_ms };
    let packet = Packet::Message(Envelope { epoch: Epoch(0), message });
    (1..7).for_each(|host| simulation.deliver_packet(0, host, packet.clone()));
    (0..7).for_each(|host| simulation.request_close(host, until_ms));
    simulation.run_for(Duration::from_secs(3))?;
    assert_eq!((signer_mask.get() >> 1, simulation.get_closed_until_ms()), (1, 0));
    Ok(())
}

/// `f` of the wrong clocks stand for faulty nodes. The median of the running nodes is then wrong.
#[test]
fn only_a_majority_of_all_voters_clocks_closes_a_future_time() -> Result<(), Violation> {
    for (node_count, wrong_count, running_count) in [(4, 2, 3), (7, 3, 5), (9, 4, 7)] {
        let mut simulation = start_cluster(Scenario::new(node_count, 0))?;
        (running_count..node_count.into()).for_each(|host| simulation.stop_host(host));
        (0..wrong_count).for_each(|host| simulation.set_clock_error(host, YEAR_MS));
        simulation.run_for(Duration::from_secs(10))?;
        simulation.request_close(0, simulation.get_wall_time_ms() + YEAR_MS as u64);
        simulation.run_for(Duration::from_secs(3))?;
        assert_eq!(simulation.get_closed_until_ms(), 0, "{node_count} nodes");
        close_range(&mut simulation, 0)?;
        (running_count..node_count.into()).for_each(|host| simulation.restart_host(host));
        set_all_clocks(&mut simulation, 0)?;
        assert!(append_entry(&mut simulation)? < simulation.get_wall_time_ms());
    }
    Ok(())
}

#[test]
fn a_minority_of_clocks_that_are_behind_prevents_no_close() -> Result<(), Violation> {
    for (wrong_count, running_count) in [(3, 7), (1, 5)] {
        let mut simulation = start_cluster(Scenario::new(7, 0))?;
        (running_count..7).for_each(|host| simulation.stop_host(host));
        (0..wrong_count).for_each(|host| simulation.set_clock_error(host, -HOUR_MS));
        simulation.run_for(Duration::from_secs(10))?;
        close_range(&mut simulation, 0)?;
    }
    Ok(())
}

#[test]
fn many_clients_cause_five_closes_per_second_and_a_future_time_delays_none() -> Result<(), Violation>
{
    let mut simulation = start_cluster(Scenario::new(7, 0))?;
    let mut until_ms = 0;
    for _ in 0..1000 {
        until_ms = simulation.get_wall_time_ms();
        [u64::MAX, until_ms, 1].into_iter().for_each(|it| simulation.request_close(0, it));
        simulation.run_for(Duration::from_millis(2))?;
    }
    simulation.run_for(Duration::from_secs(5))?;
    assert_eq!(simulation.get_closed_until_ms(), until_ms);
    assert!((10..=13).contains(&count_close_records(&simulation)));
    simulation.run_liveness_phase()
}

#[test]
fn exactly_a_quorum_closes_a_range_in_a_large_cluster_and_on_slow_links() -> Result<(), Violation> {
    for (node_count, delay_ms) in [(4, 1), (7, 150), (31, 1)] {
        let network_delay = Duration::from_millis(delay_ms);
        let mut simulation =
            start_cluster(Scenario { network_delay, ..Scenario::new(node_count, 0) })?;
        let quorum = simulation.get_committee().quorums().quorum;
        (quorum..node_count.into()).for_each(|host| simulation.stop_host(host));
        simulation.submit_entries(0, 0, 1);
        simulation.run_for(Duration::from_secs(10))?;
        assert_eq!(simulation.get_block_times_ms().len(), 1, "{node_count} nodes");
        let start_ms = simulation.get_wall_time_ms();
        for _ in 0..20 {
            simulation.request_close(0, simulation.get_wall_time_ms());
            simulation.run_for(Duration::from_millis(100))?;
        }
        assert!(simulation.get_closed_until_ms() >= start_ms, "{node_count} nodes");
    }
    Ok(())
}

#[test]
fn the_last_leaves_of_an_epoch_or_a_view_get_their_times_without_a_request() -> Result<(), Violation>
{
    for stopped_count in [0, 1] {
        let mut simulation = start_cluster(Scenario::new(7, 0))?;
        (7 - stopped_count..7).for_each(|host| simulation.stop_host(host));
        simulation.submit_change(Change::AddStandby, 0);
        simulation.run_for(Duration::from_secs(5))?;
        assert_eq!(simulation.get_block_times_ms().len(), 1);

        let leader = usize::from(simulation.get_status(0).leader_id.0);
        let host = (leader + 1) % 6;
        simulation.submit_entries(0, host, 1);
        let is_committed = |it: &Simulation| it.get_status(host).committed_size == 2;
        assert!(simulation.run_until(
            Duration::from_millis(1),
            Duration::from_secs(1),
            is_committed
        )?);
        simulation.stop_host(leader);
        simulation.run_for(Duration::from_secs(3))?;
        assert_eq!(simulation.get_block_times_ms().len(), 2);
    }
    Ok(())
}

#[test]
fn nodes_close_a_ledger_of_format_version_1_once() -> Result<(), Violation> {
    let scenario = Scenario { format_version: FormatVersion::V1, ..Scenario::new(7, 0) };
    let mut simulation = start_cluster(scenario)?;
    append_entry(&mut simulation)?;
    let (until_ms, record_count) =
        (simulation.get_closed_until_ms(), count_close_records(&simulation));
    assert!(until_ms > 0 && record_count <= 7);
    (0..7).for_each(|host| simulation.restart_host(host));
    append_entry(&mut simulation)?;
    assert_eq!(
        (simulation.get_closed_until_ms(), count_close_records(&simulation)),
        (until_ms, record_count)
    );
    Ok(())
}

/// Appends one entry per value of `earlier_errors_ms` without a close record, as release 0.7.0 did. Then restarts all
/// nodes with `upgrade_error_ms`. Returns the highest earlier block time, and the block time of the next entry.
fn upgrade_with_clock_errors(
    earlier_errors_ms: &[i64],
    upgrade_error_ms: i64,
) -> Result<(u64, u64), Violation> {
    let scenario = Scenario { format_version: FormatVersion::V1, ..Scenario::new(7, 0) };
    let mut simulation = Simulation::new(scenario);
    simulation.set_packet_filter(|_, _, packet| {
        !matches!(packet.find_message(), Some(Message::CloseSignature { .. }))
    });
    simulation.wait_for_convergence()?;
    let mut highest_ms = 0;
    for error_ms in earlier_errors_ms {
        set_all_clocks(&mut simulation, *error_ms)?;
        highest_ms = highest_ms.max(append_entry(&mut simulation)?);
    }
    assert_eq!(simulation.get_closed_until_ms(), 0);
    (0..7).for_each(|host| simulation.stop_host(host));
    set_all_clocks(&mut simulation, upgrade_error_ms)?;
    simulation.set_packet_filter(|_, _, _| true);
    (0..7).for_each(|host| simulation.restart_host(host));
    simulation.run_for(Duration::from_secs(2))?;
    Ok((highest_ms, append_entry(&mut simulation)?))
}

#[test]
fn an_upgrade_with_clocks_under_ten_seconds_behind_lowers_no_block_time() -> Result<(), Violation> {
    for error_ms in [0, -9_000] {
        let (highest_ms, next_ms) = upgrade_with_clock_errors(&[0], error_ms)?;
        assert!(next_ms >= highest_ms, "error_ms is {error_ms}");
    }
    Ok(())
}

/// A limit in the threat model. The nodes observe the same in the first two cases, and only the second must follow
/// the clocks. In the third, a close at the tip's time would not cover the earlier entry either.
#[test]
fn an_upgrade_follows_clocks_that_are_an_hour_behind_the_ledger() -> Result<(), Violation> {
    for (earlier_errors_ms, error_ms) in
        [(&[0][..], -HOUR_MS), (&[HOUR_MS], 0), (&[0, -HOUR_MS], -HOUR_MS)]
    {
        let (highest_ms, next_ms) = upgrade_with_clock_errors(earlier_errors_ms, error_ms)?;
        let decrease_ms = highest_ms as i64 - next_ms as i64;
        assert!((HOUR_MS - 60_000..HOUR_MS).contains(&decrease_ms), "{earlier_errors_ms:?}");
    }
    Ok(())
}

/// B1: an entry arrives before the nodes hear each other's clocks again.
#[test]
fn a_suspension_backdates_no_entry() -> Result<(), Violation> {
    for (node_count, duration_ms) in [(4, 20_000), (7, 20_000), (7, HOUR_MS as u64)] {
        let mut simulation = start_cluster(Scenario::new(node_count, 0))?;
        close_range(&mut simulation, 0)?;
        simulation.set_packet_filter(|_, _, packet| {
            !matches!(packet.find_message(), Some(Message::Clock(_)))
        });
        simulation.run_for(Duration::from_millis(10))?;
        simulation.suspend_hosts(duration_ms);
        let submitted_ms = simulation.get_wall_time_ms() + duration_ms;
        simulation.submit_entries(0, 0, 1);
        simulation.run_for(Duration::from_millis(100))?;
        simulation.set_packet_filter(|_, _, _| true);
        simulation.run_for(Duration::from_secs(5))?;
        let time_ms = simulation.get_block_times_ms()[0];
        assert!(time_ms + 500 >= submitted_ms, "{time_ms} precedes {submitted_ms}");
    }
    Ok(())
}

/// T3: the blocks before the first close record have the highest header time so far.
#[test]
fn known_issue_faulty_nodes_date_no_entry_ahead_before_the_first_close_record()
-> Result<(), Violation> {
    let (faults, format_version) = (vec![Fault::Behaviors], FormatVersion::V1);
    let mut simulation =
        Simulation::new(Scenario { faults, format_version, ..Scenario::new(7, 0) });
    let is_close_signature =
        |packet: &Packet| matches!(packet.find_message(), Some(Message::CloseSignature { .. }));
    simulation.set_packet_filter(move |_, _, packet| !is_close_signature(packet));
    simulation.wait_for_convergence()?;
    let leader = usize::from(simulation.get_status(0).leader_id.0);
    for host in [leader, (leader + 1) % 7] {
        simulation.corrupt_host(host)?;
        simulation.set_behaviors(host, "misdate-blocks");
    }
    // The reports of both faulty hosts are among those that select a base.
    simulation.set_packet_filter(move |sender, _, packet| match packet.find_message() {
        Some(Message::Report(_)) => (sender + 7 - leader) % 7 < 5,
        _ => !is_close_signature(packet),
    });
    simulation.run_for(Duration::from_secs(2))?;
    simulation.submit_entries(0, leader, 1);
    simulation.run_for(Duration::from_secs(20))?;
    let host = (leader + 2) % 7;
    assert_eq!(
        (simulation.get_status(host).committed_size, simulation.get_closed_until_ms()),
        (1, 0)
    );
    // The simulation's checker applies only the definition for the blocks after a close record.
    let mut chain: Vec<Header> = Vec::new();
    for record in simulation.get_log_records(host).iter().rev() {
        if let LogRecord::Block(block) = record
            && chain.last().is_none_or(|child| child.parent == block.id.digest)
        {
            chain.push(block.block.header);
        }
    }
    let mut calculator = BlockTimeCalculator::default();
    let mut blocks = chain.iter().rev().flat_map(|header| calculator.push_header(header, None));
    let time_ms = blocks.find(|block| block.size == 1).unwrap().time_ms.unwrap();
    expect_failure(time_ms <= simulation.get_wall_time_ms());
    Ok(())
}

/// S8: a quorum has echoed the block, and no vote arrives for a minute.
#[test]
fn assumption_a_block_that_commits_after_an_outage_has_a_recent_time() -> Result<(), Violation> {
    let mut simulation = start_cluster(Scenario::new(7, 0))?;
    simulation.set_packet_filter(|_, _, packet| {
        !matches!(packet.find_message(), Some(Message::Votes(_)))
    });
    simulation.submit_entries(0, 0, 1);
    simulation.run_for(Duration::from_secs(60))?;
    assert_eq!(simulation.get_status(0).committed_size, 0);
    let resumed_ms = simulation.get_wall_time_ms();
    simulation.set_packet_filter(|_, _, _| true);
    append_entry(&mut simulation)?;
    expect_failure(simulation.get_block_times_ms()[0] + 10_000 >= resumed_ms);
    Ok(())
}

/// Closes a range, sets all clocks back, and injects the faults of `seed`. Returns whether a recovery happened.
fn run_faults_after_close(node_count: u16, seed: u64) -> Result<bool, Violation> {
    let mut scenario = Scenario::generate(node_count, seed).with_joins();
    scenario.faults.retain(|fault| *fault != Fault::WrongClocks);
    scenario.faults.extend([Fault::ConfigurationChange, Fault::PowerLossOfAll]);
    let mut simulation = start_cluster(scenario)?;
    let error_ms = [5_000, 15_000, YEAR_MS][seed as usize % 3];
    set_all_clocks(&mut simulation, error_ms)?;
    let until_ms = close_range(&mut simulation, error_ms)?;
    // The machines of later nodes have the true time.
    set_all_clocks(&mut simulation, 0)?;
    simulation.run_fault_phase()?;
    simulation.run_liveness_phase()?;
    let times_ms = simulation.get_block_times_ms();
    assert!(!times_ms.is_empty() && times_ms.iter().all(|time_ms| *time_ms >= until_ms));
    let is_recovery = |record: &LogRecord| matches!(record, LogRecord::Block(it) if it.block.header.is_recovery());
    Ok((0..node_count.into()).any(|host| simulation.get_log_records(host).iter().any(is_recovery)))
}

#[test]
fn no_fault_adds_an_entry_to_a_complete_range_while_the_clocks_are_behind_it() {
    for node_count in [4, 7] {
        // Few seeds have a recovery, so their number must not fall with that of the cores.
        let seeds = (0..8 * rayon::current_num_threads().max(32) as u64).into_par_iter();
        let recoveries = seeds.filter(|seed| {
            run_faults_after_close(node_count, *seed)
                .unwrap_or_else(|violation| panic!("{node_count} nodes, seed {seed}: {violation}"))
        });
        assert_ne!(recoveries.count(), 0);
    }
}
