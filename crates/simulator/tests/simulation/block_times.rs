//! B1 to B6: which times blocks get, and that wrong clocks stop no append.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use nuvale_consensus::{ClockAnnouncement, Envelope, Message};
use nuvale_execution::{CommittedState, LogRecord, Replay};
use nuvale_simulator::{Fault, Hang, Packet, Scenario, Simulation, StatePart, Violation};
use nuvale_types::fixtures::{collect_signatures, sign_close_record, sign_statement};
use nuvale_types::{
    Block, Digest, FormatVersion, Header, Lock, LockKind, NodeId, Statement, VerifiedCertificate,
};

const MONTH_MS: i64 = 30 * 24 * 3600 * 1000;

fn start_cluster() -> Result<(Simulation, [usize; 3]), Violation> {
    start_cluster_in(FormatVersion::LATEST)
}

fn start_cluster_in(format_version: FormatVersion) -> Result<(Simulation, [usize; 3]), Violation> {
    let faults = vec![Fault::Behaviors];
    let mut simulation =
        Simulation::new(Scenario { faults, format_version, ..Scenario::new(7, 0) });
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

/// Expects each entry's block time within `tolerance_ms` after its true time, and also a certificate in the
/// blocks alone, which are all that a node fetches when it catches up.
/// Returns the committed headers.
fn assert_block_times(
    simulation: &Simulation,
    host: usize,
    times_ms: &[u64],
    tolerance_ms: u64,
) -> Vec<Header> {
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
    for (position, &time_ms) in (0..).zip(times_ms) {
        let block = blocks.iter().find(|(header, _)| header.checkpoint.size > position);
        let (_, certificate) = block.expect("a later block certifies the entry");
        let block_time_ms = simulation.get_block_times_ms()[position as usize];
        for actual_ms in [block_time_ms, certificate.header.timestamp_ms] {
            assert!(
                (time_ms..time_ms + tolerance_ms).contains(&actual_ms),
                "{actual_ms} for {time_ms}"
            );
        }
    }
    blocks.into_iter().map(|(header, _)| header).collect()
}

/// Without a faulty leader, the headers' times do not decrease either, so they are the block times.
fn assert_times(simulation: &Simulation, host: usize, times_ms: &[u64], tolerance_ms: u64) {
    let headers = assert_block_times(simulation, host, times_ms, tolerance_ms);
    assert!(headers.is_sorted_by_key(|header| header.timestamp_ms));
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
fn two_leaders_that_date_ahead_misdate_no_entry_and_no_certificate() -> Result<(), Violation> {
    let (mut simulation, [leader, successor, host]) = start_cluster()?;
    for faulty in [leader, successor] {
        simulation.corrupt_host(faulty)?;
        simulation.set_behaviors(faulty, "misdate-blocks");
    }
    let times_ms = append_entries(&mut simulation, host, &[3000, 100, 3000])?;
    assert_block_times(&simulation, host, &times_ms, 2000);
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

pub fn find_last_header(simulation: &Simulation, host: usize) -> Option<Header> {
    simulation.get_log_records(host).iter().rev().find_map(|record| match record {
        LogRecord::Block(it) => Some(it.block.header),
        _ => None,
    })
}

/// A child of the last block of `host` that appends no leaf, and its proposal in the name of that block's leader.
fn build_child(
    simulation: &Simulation,
    host: usize,
    timestamp_ms: u64,
    batch_digests: Vec<Digest>,
) -> (Header, Packet) {
    let mut header = find_last_header(simulation, host).expect("the view has a block");
    (header.parent, header.height) = (header.compute_digest(), header.height.next());
    (header.timestamp_ms, header.batch_list_digest) =
        (timestamp_ms, Header::hash_batch_list(&batch_digests));
    let (committee, statement) =
        (simulation.get_committee(), Statement::Proposal(header.compute_id()));
    let proposal_signature =
        sign_statement(committee, committee.get_leader(header.view), statement).signature;
    let block = Block {
        header,
        batch_digests,
        proposal_signature,
        justification: None,
        skipped_submissions: Default::default(),
    };
    let message = Message::Proposal { block: block.into(), origins: Vec::new() };
    (header, Packet::Message(Envelope { epoch: header.epoch, message }))
}

/// Gives `host` an empty child of its last block, in the name of `leader`. Returns whether it logs that.
fn propose_child(
    simulation: &mut Simulation,
    (leader, host): (usize, usize),
    timestamp_ms: u64,
) -> Result<bool, Violation> {
    let (header, proposal) = build_child(simulation, host, timestamp_ms, Vec::new());
    simulation.deliver_packet(leader, host, proposal);
    simulation.run_for(Duration::from_millis(2))?;
    Ok(find_last_header(simulation, host) == Some(header))
}

#[test]
fn a_leader_that_commits_a_close_record_and_withholds_its_anchor_is_replaced()
-> Result<(), Violation> {
    let (mut simulation, [leader, _, host]) = start_cluster()?;
    simulation.run_for(Duration::from_secs(2))?;
    simulation.corrupt_host(leader)?;
    // The leader's replica learns nothing of the block, and keeps sending heartbeats.
    simulation.set_packet_filter(move |_, recipient, _| recipient != leader);
    let (committee, now_ms) = (simulation.get_committee(), simulation.get_wall_time_ms());
    let batch = Arc::new(sign_close_record(committee, now_ms).build_batch(committee, NodeId(0)));
    let (header, proposal) = build_child(&simulation, host, now_ms, vec![batch.digest()]);
    for follower in (0..7).filter(|index| *index != leader) {
        simulation.deliver_packet(leader, follower, Packet::Batch(batch.clone()));
        simulation.deliver_packet(leader, follower, proposal.clone());
    }
    simulation.run_for(Duration::from_secs(4))?;
    assert_eq!(
        (simulation.get_closed_until_ms(), simulation.get_status(host).view),
        (now_ms, header.view)
    );
    simulation.run_for(Duration::from_secs(1))?;
    assert!(simulation.get_status(host).view > header.view);
    Ok(())
}

/// Like [`propose_child`], and returns whether `host` sends a vote once it has a lock. It must log the block in any case.
fn collect_vote(
    simulation: &mut Simulation,
    (leader, host): (usize, usize),
    timestamp_ms: u64,
) -> Result<bool, Violation> {
    let vote_count = Arc::new(AtomicUsize::new(0));
    let filter_count = vote_count.clone();
    simulation.set_packet_filter(move |sender, _, packet| {
        let is_vote = matches!(packet.find_message(), Some(Message::Votes(_)));
        filter_count.fetch_add((is_vote && sender == host).into(), Ordering::Relaxed);
        !matches!(packet.find_message(), Some(Message::Clock(_)))
    });
    assert!(
        propose_child(simulation, (leader, host), timestamp_ms)?,
        "{timestamp_ms} is not logged"
    );
    let block = find_last_header(simulation, host).expect("the block is logged").compute_id();
    let committee = simulation.get_committee();
    let signatures = collect_signatures(committee, Statement::Proposal(block), 5);
    let message = Message::Lock(Arc::new(Lock { block, kind: LockKind::Echoes, signatures }));
    let envelope = Envelope { epoch: committee.epoch(), message };
    simulation.deliver_packet(leader, host, Packet::Message(envelope));
    simulation.run_for(Duration::from_millis(10))?;
    Ok(vote_count.load(Ordering::Relaxed) > 0)
}

/// B4: a child that is ahead also keeps its descendants from getting a vote.
#[test]
fn a_block_at_the_upper_limit_binds_its_child_on_a_slower_clock() -> Result<(), Violation> {
    for (offset_ms, is_ahead) in
        [(-MONTH_MS, false), (0, false), (2_189, true), (2_191, true), (i64::MAX, true)]
    {
        let (mut simulation, [leader, _, host]) = start_cluster()?;
        simulation.run_for(Duration::from_secs(1))?;
        simulation.corrupt_host(leader)?;
        simulation.set_clock_error(host, 200);
        let (now_ms, link) = (simulation.get_wall_time_ms(), (leader, host));
        assert!(collect_vote(&mut simulation, link, now_ms + 2_190)?);
        simulation.set_clock_error(host, 0);
        let child_ms =
            if offset_ms == i64::MAX { u64::MAX } else { now_ms.saturating_add_signed(offset_ms) };
        assert!(!collect_vote(&mut simulation, link, child_ms)?, "{offset_ms}");
        simulation.run_for(Duration::from_millis(200))?;
        assert_eq!(collect_vote(&mut simulation, link, now_ms + 2_191)?, !is_ahead, "{offset_ms}");
    }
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

/// After a step of the median, B3 can deny the empty block of B5 its quorum.
#[test]
fn an_idle_ledger_stops_repeating_the_votes_for_an_empty_block() -> Result<(), Violation> {
    let (mut simulation, [_, _, host]) = start_cluster()?;
    // B6: until the rejoin records of the start have their anchor, the ledger is not idle.
    simulation.run_for(Duration::from_secs(1))?;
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

/// Only `hosts` hear that all clocks are a month ahead. They hear the correction, and the other hosts
/// get blocks, only once the packet filter is replaced.
fn move_median_ahead(simulation: &mut Simulation, hosts: &[usize]) -> Result<(), Violation> {
    let misled = hosts.to_vec();
    simulation.set_packet_filter(move |_, recipient, packet| match packet.find_message() {
        Some(Message::Clock(_)) => !misled.contains(&recipient),
        Some(Message::Proposal { .. } | Message::Blocks(_)) => misled.contains(&recipient),
        _ => true,
    });
    simulation.run_for(Duration::from_millis(2))?;
    let offset_ms = simulation.get_wall_time_ms() as i64 + MONTH_MS;
    let message = Message::Clock(ClockAnnouncement { offset_ms, ..Default::default() });
    let packet = Packet::Message(Envelope { epoch: simulation.get_committee().epoch(), message });
    for sender in 0..simulation.get_committee().quorums().node_count {
        // It tells the checker that the clocks are wrong.
        simulation.set_clock_error(sender, 600);
        hosts.iter().for_each(|host| simulation.deliver_packet(sender, *host, packet.clone()));
    }
    simulation.run_for(Duration::from_millis(2))
}

#[test]
fn an_idle_ledger_stops_fetching_a_refused_block() -> Result<(), Violation> {
    let (mut simulation, [leader, _, host]) = start_cluster()?;
    simulation.request_close(host, simulation.get_wall_time_ms());
    simulation.run_for(Duration::from_secs(2))?;
    simulation.corrupt_host(leader)?;
    let view = simulation.get_status(host).view;
    let fetch_count = Arc::new(AtomicUsize::new(0));
    let filter_count = fetch_count.clone();
    simulation.set_packet_filter(move |_, _, packet| {
        let is_fetch = matches!(packet.find_message(), Some(Message::FetchBlocks { .. }));
        filter_count.fetch_add(is_fetch.into(), Ordering::Relaxed);
        true
    });
    let invalid_ms = simulation.get_closed_until_ms() - 1;
    assert!(!propose_child(&mut simulation, (leader, host), invalid_ms)?);
    simulation.run_for(Duration::from_secs(6))?;
    assert_ne!(fetch_count.swap(0, Ordering::Relaxed), 0);
    simulation.run_for(Duration::from_secs(2))?;
    assert_eq!((fetch_count.load(Ordering::Relaxed), simulation.get_status(host).view), (0, view));
    simulation.run_liveness_phase()
}

/// Only the first `holder_count` hosts log a block with one entry, dated a month ahead. Returns all
/// hosts in the order in which they lead.
fn hold_misdated_block(
    node_count: usize,
    holder_count: usize,
) -> Result<(Simulation, Vec<usize>), Violation> {
    let mut simulation = Simulation::new(Scenario::new(node_count as u16, 0));
    simulation.run_for(Duration::from_secs(3))?;
    let leader = usize::from(simulation.get_status(0).leader_id.0);
    let hosts: Vec<_> = (0..node_count).map(|offset| (leader + offset) % node_count).collect();
    move_median_ahead(&mut simulation, &hosts[..holder_count])?;
    simulation.submit_entries(0, leader, 1);
    simulation.run_for(Duration::from_millis(20))?;
    let is_holder = |host: &&usize| simulation.get_status(**host).uncommitted_entry_count == 1;
    assert_eq!(hosts.iter().filter(is_holder).count(), holder_count);
    simulation.set_packet_filter(|_, _, _| true);
    Ok((simulation, hosts))
}

fn wait_for_first_entry(simulation: &mut Simulation, host: usize) -> Result<bool, Violation> {
    let is_committed = |it: &Simulation| it.get_status(host).committed_size == 1;
    simulation.run_until(Duration::from_millis(10), Duration::from_secs(10), is_committed)
}

#[test]
fn a_misdated_block_stops_no_quorum_and_dates_no_entry_ahead() -> Result<(), Violation> {
    for (node_count, holder_count, stopped_count) in
        [(4, 1, 1), (7, 1, 2), (7, 2, 1), (7, 2, 2), (7, 3, 2), (9, 2, 3), (10, 2, 3), (10, 3, 3)]
    {
        let (mut simulation, hosts) = hold_misdated_block(node_count, holder_count)?;
        hosts.iter().rev().take(stopped_count).for_each(|host| simulation.stop_host(*host));
        let start_ms = simulation.get_wall_time_ms();
        let is_committed = wait_for_first_entry(&mut simulation, hosts[holder_count])?;
        assert!(is_committed, "{holder_count} of {node_count}");
        simulation.run_for(Duration::from_secs(1))?;
        let time_ms = simulation.get_block_times_ms()[0];
        assert!((start_ms..simulation.get_wall_time_ms()).contains(&time_ms), "{time_ms}");
    }
    Ok(())
}

#[test]
fn appends_do_not_wait_for_a_block_that_is_9_s_ahead_after_a_correction() -> Result<(), Violation> {
    let (mut simulation, holders) = start_cluster()?;
    simulation.run_for(Duration::from_secs(1))?;
    (0..7).for_each(|host| simulation.set_clock_error(host, 9_000));
    simulation.set_packet_filter(move |_, recipient, packet| {
        holders.contains(&recipient)
            || !matches!(packet.find_message(), Some(Message::Proposal { .. } | Message::Blocks(_)))
    });
    simulation.run_for(Duration::from_millis(10))?;
    simulation.submit_entries(0, holders[0], 1);
    simulation.run_for(Duration::from_millis(20))?;
    (0..7).for_each(|host| simulation.set_clock_error(host, 0));
    simulation.run_for(Duration::from_millis(10))?;
    assert_eq!(simulation.get_status(holders[2]).uncommitted_entry_count, 1);
    simulation.set_packet_filter(|_, _, _| true);
    simulation.run_for(Duration::from_secs(1))?;
    assert_eq!(simulation.get_status(holders[2]).committed_size, 1);
    Ok(())
}

#[test]
fn appends_continue_after_the_proposer_of_a_misdated_block_has_stopped() -> Result<(), Violation> {
    let (mut simulation, hosts) = hold_misdated_block(4, 2)?;
    simulation.stop_host(hosts[0]);
    assert!(wait_for_first_entry(&mut simulation, hosts[3])?);
    Ok(())
}

#[test]
fn nodes_that_lost_state_do_not_stop_appends_after_wrong_clocks() -> Result<(), Violation> {
    // In the last case a holder keeps its counter, whose last vote is for the misdated block.
    for (node_count, holder_count, wiped, part) in [
        (4, 1, 3..4, StatePart::Both),
        (7, 2, 5..7, StatePart::Counter),
        (4, 2, 1..2, StatePart::Data),
    ] {
        let (mut simulation, hosts) = hold_misdated_block(node_count, holder_count)?;
        hosts[wiped].iter().for_each(|host| simulation.wipe_host(*host, part));
        assert!(wait_for_first_entry(&mut simulation, hosts[0])?, "{part:?}");
        simulation.run_liveness_phase()?;
    }
    Ok(())
}

#[test]
fn the_blocks_certify_an_entry_that_a_new_view_inherits() -> Result<(), Violation> {
    let (mut simulation, [leader, _, host]) = start_cluster()?;
    simulation.run_for(Duration::from_secs(2))?;
    let time_ms = simulation.get_wall_time_ms();
    simulation.submit_entries(0, host, 1);
    assert!(wait_for_first_entry(&mut simulation, host)?);
    simulation.stop_host(leader);
    simulation.run_for(Duration::from_secs(3))?;
    assert_times(&simulation, host, &[time_ms], 2000);
    Ok(())
}

#[test]
fn delayed_announcements_set_no_block_time_back() -> Result<(), Violation> {
    let (mut simulation, [_, _, host]) = start_cluster()?;
    let (packet_sender, packets) = std::sync::mpsc::channel();
    simulation.set_packet_filter(move |sender, recipient, packet| {
        !matches!(packet.find_message(), Some(Message::Clock(_)))
            || packet_sender.send((sender, recipient, packet.clone())).is_err()
    });
    let mut times_ms = append_entries(&mut simulation, host, &[30_000])?;
    // The first 10 s of announcements, between each pair of nodes.
    for (sender, recipient, packet) in packets.try_iter().take(10 * 7 * 6) {
        simulation.deliver_packet(sender, recipient, packet);
    }
    times_ms.extend(append_entries(&mut simulation, host, &[100])?);
    assert_times(&simulation, host, &times_ms, 1000);
    Ok(())
}

#[test]
fn the_blocks_certify_an_entry_within_a_second_although_the_leaders_enclave_stops()
-> Result<(), Violation> {
    let (mut simulation, [leader, _, host]) = start_cluster()?;
    let time_ms = simulation.get_wall_time_ms();
    simulation.submit_entries(0, host, 1);
    simulation.run_for(Duration::from_millis(50))?;
    simulation.start_hang(leader, Hang::Enclave, Duration::from_secs(60));
    simulation.run_for(Duration::from_secs(5))?;
    assert_times(&simulation, host, &[time_ms], 1000);
    Ok(())
}

/// Makes the median of `host` lag by `lag_ms`, until it gets true announcements again.
fn lower_median(simulation: &mut Simulation, host: usize, lag_ms: i64) {
    let time_ms = simulation.get_wall_time_ms() as i64;
    let echoed_times_ms = vec![(NodeId(host as u16), time_ms)];
    let announcement =
        ClockAnnouncement { offset_ms: time_ms - lag_ms, echoed_times_ms, ..Default::default() };
    let (epoch, message) = (simulation.get_committee().epoch(), Message::Clock(announcement));
    let packet = Packet::Message(Envelope { epoch, message });
    let senders = (0..7).filter(|sender| *sender != host);
    senders.for_each(|sender| simulation.deliver_packet(sender, host, packet.clone()));
}

/// After `idle_s` seconds without an entry, the first `faulty_count` leaders act as if no time had passed.
/// Returns by how many milliseconds the block time of the next entry precedes its submission.
fn measure_backdating_ms(
    format_version: FormatVersion,
    faulty_count: usize,
    idle_s: u64,
) -> Result<u64, Violation> {
    let (mut simulation, hosts) = start_cluster_in(format_version)?;
    simulation.run_for(Duration::from_secs(idle_s))?;
    let faulty_hosts = hosts[..faulty_count].to_vec();
    let honest_host = (hosts[2] + 1) % 7;
    simulation.set_packet_filter(move |sender, recipient, packet| match packet.find_message() {
        Some(Message::Clock(_)) => !faulty_hosts.contains(&recipient),
        // The reports of the faulty hosts are among those that select the base.
        Some(Message::Report(_)) => (sender + 7 - honest_host) % 7 > 1,
        _ => true,
    });
    simulation.run_for(Duration::from_millis(10))?;
    for &host in &hosts[..faulty_count] {
        simulation.set_clock_error(host, -1000 * idle_s as i64);
        lower_median(&mut simulation, host, 1000 * idle_s as i64);
    }
    simulation.run_for(Duration::from_millis(10))?;
    let submitted_ms = simulation.get_wall_time_ms();
    simulation.submit_entries(0, hosts[0], 1);
    simulation.run_for(Duration::from_millis(20))?;
    let backdated = find_last_header(&simulation, hosts[2]).expect("the view has a block");
    assert!(backdated.checkpoint.size == 1 && backdated.timestamp_ms < submitted_ms - 50_000);
    hosts[..faulty_count].iter().for_each(|host| simulation.set_clock_error(*host, 0));
    assert!(wait_for_first_entry(&mut simulation, hosts[2])?);
    simulation.run_for(Duration::from_secs(1))?;
    Ok(submitted_ms.saturating_sub(simulation.get_block_times_ms()[0]))
}

#[test]
fn one_leader_cannot_backdate_an_entry_on_an_idle_ledger() -> Result<(), Violation> {
    assert_eq!(measure_backdating_ms(FormatVersion::V1, 1, 55)?, 0);
    Ok(())
}

/// B4: a stale block gets no lock, so no valid report has it.
#[test]
fn two_nodes_cannot_backdate_an_entry_by_a_minute_with_an_echo_round() -> Result<(), Violation> {
    assert_eq!(measure_backdating_ms(FormatVersion::V2, 2, 295)?, 0);
    Ok(())
}

/// Without an echo round, the other nodes cannot tell this from a block that committed in one round while they were cut off.
#[test]
fn two_nodes_can_backdate_an_entry_by_a_minute_at_most_however_long_the_ledger_is_idle()
-> Result<(), Violation> {
    let backdating_ms = measure_backdating_ms(FormatVersion::V1, 2, 295)?;
    assert!((50_000..=61_000).contains(&backdating_ms), "{backdating_ms}");
    Ok(())
}

#[test]
fn delayed_announcements_get_no_vote_for_a_header_that_is_over_10_s_old() -> Result<(), Violation> {
    for (age_ms, expects_vote) in [(9_900, true), (10_100, false)] {
        let (mut simulation, [leader, _, host]) = start_cluster()?;
        simulation.run_for(Duration::from_secs(12))?;
        simulation.corrupt_host(leader)?;
        simulation
            .set_packet_filter(|_, _, it| !matches!(it.find_message(), Some(Message::Clock(_))));
        simulation.run_for(Duration::from_millis(10))?;
        lower_median(&mut simulation, host, 1_900);
        let timestamp_ms = simulation.get_wall_time_ms() - age_ms;
        let has_voted = collect_vote(&mut simulation, (leader, host), timestamp_ms)?;
        assert_eq!(has_voted, expects_vote, "{age_ms}");
    }
    Ok(())
}

/// Four clocks are wrong, and two of those nodes stop. The others count their clocks for 3.5 s (B1),
/// but a node that restarts does not, so the quorum has two medians.
#[test]
fn appends_resume_within_8_s_after_a_restart_splits_the_median() -> Result<(), Violation> {
    for error_ms in [-MONTH_MS, -18_000, -6_000, 6_000, 18_000, MONTH_MS] {
        for restarted in [2, 6] {
            let (mut simulation, _) = start_cluster()?;
            (0..4).for_each(|host| simulation.set_clock_error(host, error_ms));
            append_entries(&mut simulation, 5, &[5000])?;
            (0..2).for_each(|host| simulation.stop_host(host));
            simulation.restart_host(restarted);
            simulation.submit_entries(0, 5, 1);
            simulation.run_for(Duration::from_secs(8))?;
            let size = simulation.get_status(5).committed_size;
            assert_eq!(size, 2, "error_ms is {error_ms}, and host {restarted} has restarted");
        }
    }
    Ok(())
}
