//! B1 to B7.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use nuvale_consensus::{Envelope, Message};
use nuvale_execution::{CommittedState, LogRecord, Replay};
use nuvale_simulator::{Fault, Packet, Scenario, Simulation, Violation};
use nuvale_types::fixtures::sign_statement;
use nuvale_types::{Block, Header, Statement, VerifiedCertificate};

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

#[test]
fn three_wrong_clocks_stop_no_append_and_are_named() -> Result<(), Violation> {
    for error_ms in [-MONTH_MS, -18_000, 18_000, MONTH_MS] {
        let (mut simulation, site) = start_cluster()?;
        site.iter().for_each(|host| simulation.set_clock_error(*host, error_ms));
        let times_ms = append_entries(&mut simulation, site[2], &[100, 12_000])?;
        assert_times(&simulation, site[2], &times_ms, 1000);
        let offsets_ms = simulation.get_status(site[0]).clock_offsets_ms;
        for (host, offset_ms) in offsets_ms.values().enumerate() {
            let expected_ms = if site.contains(&host) { error_ms } else { 0 };
            assert!(offset_ms.abs_diff(expected_ms) < 500, "{offsets_ms:?}");
        }
        assert_eq!(offsets_ms.len(), 7);
    }
    Ok(())
}

#[test]
fn five_nodes_commit_with_five_different_clocks_and_after_their_correction() -> Result<(), Violation>
{
    let (mut simulation, _) = start_cluster()?;
    (0..5).for_each(|host| simulation.set_clock_error(host, host as i64 * MONTH_MS));
    (5..7).for_each(|host| simulation.stop_host(host));
    // This node never learns the clocks of the two that have stopped.
    simulation.restart_host(0);
    for expected_size in [1, 2] {
        simulation.run_for(Duration::from_secs(6))?;
        simulation.submit_entries(0, 1, 1);
        simulation.run_for(Duration::from_secs(6))?;
        assert_eq!(simulation.get_status(1).committed_size, expected_size);
        (0..5).for_each(|host| simulation.set_clock_error(host, 0));
    }
    Ok(())
}

#[test]
fn appends_continue_however_many_nodes_logged_a_block_before_a_correction() -> Result<(), Violation>
{
    for holder_count in 1..=7 {
        let (mut simulation, [leader, ..]) = start_cluster()?;
        simulation.run_for(Duration::from_secs(1))?;
        (0..7).for_each(|host| simulation.set_clock_error(host, MONTH_MS));
        simulation.set_packet_filter(move |_, recipient, packet| match packet.find_message() {
            Some(Message::Votes(_)) => false,
            Some(Message::Proposal { .. } | Message::Blocks(_)) => {
                (recipient + 7 - leader) % 7 < holder_count
            }
            _ => true,
        });
        simulation.run_for(Duration::from_millis(10))?;
        simulation.submit_entries(0, leader, 1);
        simulation.run_for(Duration::from_millis(30))?;
        let is_holder = |host: &usize| simulation.get_status(*host).uncommitted_entry_count == 1;
        assert_eq!((0..7).filter(is_holder).count(), holder_count);
        for host in 0..7 {
            simulation.set_clock_error(host, 0);
            simulation.restart_host(host);
        }
        simulation.run_liveness_phase()?;
    }
    Ok(())
}

fn find_last_header(simulation: &Simulation, host: usize) -> Option<Header> {
    simulation.get_log_records(host).iter().rev().find_map(|record| match record {
        LogRecord::Block(it) => Some(it.block.header),
        _ => None,
    })
}

/// Gives `host` an empty child of its last block, in the name of `leader`. Returns whether it logs that.
fn propose_child(
    simulation: &mut Simulation,
    (leader, host): (usize, usize),
    timestamp_ms: u64,
) -> Result<bool, Violation> {
    let mut header = find_last_header(simulation, host).expect("the view has a block");
    (header.parent, header.height) = (header.compute_digest(), header.height.next());
    (header.timestamp_ms, header.batch_list_digest) = (timestamp_ms, Header::hash_batch_list(&[]));
    let (committee, statement) =
        (simulation.get_committee(), Statement::Proposal(header.compute_id()));
    let proposal_signature =
        sign_statement(committee, committee.get_leader(header.view), statement).signature;
    let block =
        Block { header, batch_digests: Vec::new(), proposal_signature, justification: None };
    let message = Message::Proposal { block: block.into(), origins: Vec::new() };
    simulation.deliver_packet(
        leader,
        host,
        Packet::Message(Envelope { epoch: header.epoch, message }),
    );
    simulation.run_for(Duration::from_millis(2))?;
    Ok(find_last_header(simulation, host) == Some(header))
}

#[test]
fn a_block_at_the_upper_limit_binds_its_child_on_a_slower_clock() -> Result<(), Violation> {
    let (mut simulation, [leader, _, host]) = start_cluster()?;
    simulation.run_for(Duration::from_secs(1))?;
    simulation.corrupt_host(leader)?;
    simulation.set_clock_error(host, 200);
    let (now_ms, link) = (simulation.get_wall_time_ms(), (leader, host));
    assert!(propose_child(&mut simulation, link, now_ms + 2_190)?);
    simulation.set_clock_error(host, 0);
    for timestamp_ms in [now_ms - MONTH_MS as u64, now_ms, now_ms + 2_189, now_ms + 2_191] {
        assert!(!propose_child(&mut simulation, link, timestamp_ms)?, "{timestamp_ms}");
    }
    assert!(propose_child(&mut simulation, link, now_ms + 2_190)?);
    Ok(())
}

#[test]
fn an_idle_ledger_commits_one_block_for_concurrent_requests() -> Result<(), Violation> {
    let (mut simulation, [_, successor, host]) = start_cluster()?;
    [successor, (host + 1) % 7].into_iter().for_each(|index| simulation.stop_host(index));
    simulation.run_for(Duration::from_secs(30))?;
    let (view, requested_ms) = (simulation.get_status(host).view, simulation.get_wall_time_ms());
    let record_count = simulation.get_log_records(host).len();
    (0..100).for_each(|_| simulation.request_block(host));
    simulation.run_for(Duration::from_secs(10))?;

    let mut replay = Replay::new(CommittedState::new(simulation.get_committee().clone()));
    let records = simulation.get_log_records(host);
    let commits = records.iter().filter_map(|record| replay.push_record(record.clone()).unwrap());
    let tip = commits.flat_map(|commit| commit.blocks).last().unwrap().full_block.block.header;
    assert!(tip.timestamp_ms >= requested_ms && (tip.view, tip.checkpoint.size) == (view, 0));
    assert!(records.len() <= record_count + 6, "{} records", records.len() - record_count);
    Ok(())
}

/// After a step of the median, B4 can deny the empty block of B5 its quorum.
#[test]
fn an_idle_ledger_stops_repeating_the_votes_for_an_empty_block() -> Result<(), Violation> {
    let (mut simulation, [_, _, host]) = start_cluster()?;
    simulation.submit_entries(0, host, 1);
    simulation.wait_for_convergence()?;
    let vote_count = Arc::new(AtomicUsize::new(0));
    let filter_count = vote_count.clone();
    simulation.set_packet_filter(move |_, _, packet| {
        let is_vote = matches!(packet.find_message(), Some(Message::Votes(_)));
        filter_count.fetch_add(is_vote.into(), Ordering::Relaxed);
        !is_vote
    });
    simulation.run_for(Duration::from_secs(12))?;
    assert_ne!(vote_count.swap(0, Ordering::Relaxed), 0);
    simulation.run_for(Duration::from_secs(2))?;
    assert_eq!(vote_count.load(Ordering::Relaxed), 0);
    simulation.run_liveness_phase()
}

/// Sets all clocks a month ahead, and corrects them. Only `hosts` hear the error. They hear its
/// correction, and the other hosts get blocks, only once the packet filter is replaced.
fn move_median_ahead(simulation: &mut Simulation, hosts: &[usize]) -> Result<(), Violation> {
    for error_ms in [MONTH_MS, 0] {
        let hosts = hosts.to_vec();
        simulation.set_packet_filter(move |_, recipient, packet| match packet.find_message() {
            Some(Message::Clock(_)) => hosts.contains(&recipient) == (error_ms != 0),
            Some(Message::Proposal { .. } | Message::Blocks(_)) => hosts.contains(&recipient),
            _ => true,
        });
        let node_count = simulation.get_committee().quorums().node_count;
        (0..node_count).for_each(|host| simulation.set_clock_error(host, error_ms));
        simulation.run_for(Duration::from_millis(5))?;
    }
    Ok(())
}

#[test]
fn an_idle_ledger_stops_fetching_a_refused_block() -> Result<(), Violation> {
    let (mut simulation, [leader, _, host]) = start_cluster()?;
    simulation.submit_entries(0, host, 1);
    simulation.wait_for_convergence()?;
    move_median_ahead(&mut simulation, &[leader])?;
    simulation.run_for(Duration::from_secs(1))?;
    let empty_block = find_last_header(&simulation, leader).expect("the view has a block");
    assert!(empty_block.timestamp_ms > simulation.get_wall_time_ms() + 10_000);
    let view = simulation.get_status(host).view;
    let fetch_count = Arc::new(AtomicUsize::new(0));
    let filter_count = fetch_count.clone();
    simulation.set_packet_filter(move |_, _, packet| {
        let is_fetch = matches!(packet.find_message(), Some(Message::FetchBlocks { .. }));
        filter_count.fetch_add(is_fetch.into(), Ordering::Relaxed);
        true
    });
    simulation.run_for(Duration::from_secs(6))?;
    assert_ne!(fetch_count.swap(0, Ordering::Relaxed), 0);
    simulation.run_for(Duration::from_secs(2))?;
    assert_eq!((fetch_count.load(Ordering::Relaxed), simulation.get_status(host).view), (0, view));
    simulation.run_liveness_phase()
}
