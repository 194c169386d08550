//! After an outage of any length, any quorum of nodes with intact disks commits.

use std::collections::VecDeque;
use std::time::Duration;

use nuvale_consensus::{Envelope, HeightWindows, Message};
use nuvale_execution::LogRecord;
use nuvale_simulator::{HostIndex, Packet, Scenario, Simulation, StatePart, Violation};
use nuvale_test_support::expect_failure;
use nuvale_types::fixtures::sign_submission;
use nuvale_types::{
    Batch, BatchHeader, FormatVersion, MemberId, NodeId, StreamHead, StreamId, StreamKey,
};

const COMMIT_TIMEOUT: Duration = Duration::from_secs(60);

/// Returns a cluster of seven, and its hosts from the leader on.
fn start_cluster(height_windows: HeightWindows) -> Result<(Simulation, [HostIndex; 7]), Violation> {
    let mut simulation = Simulation::new(Scenario { height_windows, ..Scenario::new(7, 0) });
    simulation.wait_for_convergence()?;
    let leader = usize::from(simulation.get_status(0).leader_id.0);
    Ok((simulation, std::array::from_fn(|offset| (leader + offset) % 7)))
}

fn get_logged_height(simulation: &Simulation, host: HostIndex) -> u64 {
    let heights = simulation.get_log_records(host).iter().rev().find_map(|record| match record {
        LogRecord::Block(block) => Some(block.id.height.0),
        _ => None,
    });
    heights.unwrap_or(0)
}

fn append_blocks(
    simulation: &mut Simulation,
    origin: HostIndex,
    block_count: u64,
) -> Result<(), Violation> {
    let end_height = get_logged_height(simulation, origin) + block_count;
    while get_logged_height(simulation, origin) < end_height {
        simulation.submit_entries(0, origin, 1);
        simulation.run_for(Duration::from_millis(3))?;
    }
    Ok(())
}

fn assert_new_commit(simulation: &mut Simulation, origin: HostIndex) -> Result<(), Violation> {
    let status = simulation.get_status(origin);
    let logged_size = status.committed_size + status.uncommitted_entry_count;
    simulation.submit_entries(1, origin, 1);
    let has_grown = |it: &Simulation| it.get_status(origin).committed_size > logged_size;
    let has_committed =
        simulation.run_until(Duration::from_millis(50), COMMIT_TIMEOUT, has_grown)?;
    assert!(has_committed, "{:?}", simulation.get_status(origin));
    Ok(())
}

/// Allows for the views that fail until the view timeout's extension (V1) suffices.
fn assert_first_commit(simulation: &mut Simulation, origin: HostIndex) -> Result<(), Violation> {
    simulation.submit_entries(0, origin, 1);
    let has_committed = |it: &Simulation| it.get_status(origin).committed_size == 1;
    let is_live =
        simulation.run_until(Duration::from_secs(1), 9 * COMMIT_TIMEOUT, has_committed)?;
    assert!(is_live, "{:?}", simulation.get_status(origin));
    Ok(())
}

/// The last two hosts are down. Every view starts, and its blocks get four votes.
fn build_long_uncommitted_chain() -> Result<(Simulation, [HostIndex; 7]), Violation> {
    let windows = HeightWindows::scale_to(4);
    let (mut simulation, hosts) = start_cluster(windows)?;
    hosts[5..].iter().for_each(|host| simulation.stop_host(*host));
    simulation.set_packet_filter(move |sender, recipient, packet| {
        !matches!(packet.find_message(), Some(Message::Votes(_)))
            || ![sender, recipient].contains(&hosts[4])
    });
    let mut client_indexes = 2..;
    while get_logged_height(&simulation, hosts[0]) < windows.max_vote_lead + 8 {
        let status = simulation.get_status(hosts[0]);
        if u64::from(client_indexes.start) < status.uncommitted_entry_count + 3 {
            let client_index = client_indexes.next().unwrap();
            simulation.start_pinned_client(client_index, hosts[0]);
            simulation.submit_entries(client_index, hosts[0], 1);
        }
        simulation.run_for(Duration::from_millis(5))?;
    }
    assert_eq!(simulation.get_status(hosts[0]).committed_size, 0);
    simulation.set_packet_filter(|_, _, _| true);
    Ok((simulation, hosts))
}

#[test]
fn a_long_uncommitted_chain_commits() -> Result<(), Violation> {
    let (mut simulation, hosts) = build_long_uncommitted_chain()?;
    assert_new_commit(&mut simulation, hosts[0])?;
    hosts[5..].iter().for_each(|host| simulation.restart_host(*host));
    simulation.wait_for_convergence()
}

#[test]
fn restarted_nodes_fetch_a_long_uncommitted_chain() -> Result<(), Violation> {
    let (mut simulation, hosts) = build_long_uncommitted_chain()?;
    hosts.iter().for_each(|host| simulation.stop_host(*host));
    hosts[2..].iter().for_each(|host| simulation.restart_host(*host));
    simulation.run_for(Duration::from_secs(2))?;
    assert_new_commit(&mut simulation, hosts[2])
}

/// The enclave answers one vote late, after the view has ended.
#[test]
fn a_node_reports_a_vote_that_its_enclave_answered_late() -> Result<(), Violation> {
    let (mut simulation, hosts) = start_cluster(HeightWindows::default())?;
    simulation.set_counter_channel_delay(hosts[2], Duration::from_secs(10));
    append_blocks(&mut simulation, hosts[0], HeightWindows::default().recent_height_count + 100)?;
    simulation.set_counter_channel_delay(hosts[2], Duration::ZERO);
    hosts[..2].iter().for_each(|host| simulation.stop_host(*host));
    assert_new_commit(&mut simulation, hosts[3])
}

/// The slow enclave's counter trails its log by hundreds of blocks at the power loss.
#[test]
fn a_node_reports_after_a_power_loss_during_catch_up() -> Result<(), Violation> {
    for catch_up_ms in (20..200).step_by(15) {
        let (mut simulation, hosts) = start_cluster(HeightWindows::default())?;
        simulation.set_packet_filter(move |_, recipient, _| recipient != hosts[2]);
        append_blocks(&mut simulation, hosts[0], 400)?;
        simulation.set_counter_channel_delay(hosts[2], Duration::from_millis(60));
        simulation.set_packet_filter(|_, _, _| true);
        simulation.run_for(Duration::from_millis(catch_up_ms))?;
        hosts.iter().for_each(|host| simulation.stop_host(*host));
        simulation.set_counter_channel_delay(hosts[2], Duration::ZERO);
        hosts[2..].iter().for_each(|host| simulation.restart_host(*host));
        simulation.run_for(Duration::from_secs(2))?;
        assert_new_commit(&mut simulation, hosts[3])?;
    }
    Ok(())
}

#[test]
fn a_quorum_commits_although_a_view_needs_longer_than_the_maximum_backoff() -> Result<(), Violation>
{
    let (mut simulation, hosts) = start_cluster(HeightWindows::default())?;
    simulation.set_counter_channel_delay(hosts[4], Duration::from_secs(5));
    hosts[..2].iter().for_each(|host| simulation.stop_host(*host));
    simulation.submit_entries(0, hosts[3], 1);
    let has_committed = |it: &Simulation| it.get_status(hosts[3]).committed_size == 1;
    assert!(simulation.run_until(Duration::from_secs(1), 5 * COMMIT_TIMEOUT, has_committed)?);
    Ok(())
}

#[test]
fn followers_that_pause_repeatedly_replace_a_silent_leader() -> Result<(), Violation> {
    let (mut simulation, hosts) = start_cluster(HeightWindows::default())?;
    simulation.set_packet_filter(move |sender, _, _| sender != hosts[0]);
    simulation.submit_entries(0, hosts[1], 1);
    for _ in 0..20 {
        hosts[2..].iter().for_each(|host| simulation.pause_host(*host, Duration::from_millis(80)));
        simulation.run_for(Duration::from_millis(140))?;
    }
    assert_eq!(simulation.get_status(hosts[1]).committed_size, 1);
    Ok(())
}

#[test]
fn a_slow_counter_that_the_quorum_needs_ends_no_view() -> Result<(), Violation> {
    let write_delay = Duration::from_secs(2);
    let (mut simulation, hosts) = start_cluster(HeightWindows::default())?;
    let view = simulation.get_status(hosts[3]).view;
    simulation.set_counter_channel_delay(hosts[4], write_delay);
    [hosts[0], hosts[6]].iter().for_each(|host| simulation.stop_host(*host));
    // The first append also waits for the writes of one leader change.
    for (expected_size, write_count) in [(1, 7), (2, 4), (3, 4)] {
        simulation.submit_entries(0, hosts[3], 1);
        let has_committed =
            |it: &Simulation| it.get_status(hosts[3]).committed_size == expected_size;
        let timeout = write_count * write_delay;
        assert!(simulation.run_until(Duration::from_millis(100), timeout, has_committed)?);
        simulation.run_for(Duration::from_secs(20))?;
    }
    assert_eq!(simulation.get_status(hosts[3]).view, view.next());
    Ok(())
}

/// Two hosts are down, and a third one's counter takes 1 s per write. As in release 0.8.0, its responses to
/// probes do not wait for that. Returns how many views end during three appends.
fn count_views_with_early_responses(format_version: FormatVersion) -> Result<u64, Violation> {
    let mut simulation = Simulation::new(Scenario { format_version, ..Scenario::new(7, 0) });
    simulation.wait_for_convergence()?;
    let first = simulation.get_status(0);
    let [origin, slow_host, stopped_hosts @ ..] =
        [3, 4, 5, 6].map(|offset| (usize::from(first.leader_id.0) + offset) % 7);
    let (probe_sender, probes) = std::sync::mpsc::channel();
    simulation.set_packet_filter(move |sender, recipient, packet| match packet.find_message() {
        Some(Message::Probe { id, .. }) if recipient == slow_host => {
            probe_sender.send((sender, *id)).is_err()
        }
        _ => true,
    });
    simulation.set_counter_channel_delay(slow_host, Duration::from_secs(1));
    stopped_hosts.iter().for_each(|host| simulation.stop_host(*host));
    for expected_size in 1..=3 {
        simulation.submit_entries(0, origin, 1);
        let deadline = simulation.get_time() + 2 * COMMIT_TIMEOUT;
        while simulation.get_status(origin).committed_size < expected_size {
            assert!(simulation.get_time() < deadline, "{:?}", simulation.get_status(origin));
            simulation.run_for(Duration::from_millis(2))?;
            for (prober, id) in probes.try_iter() {
                let message = Message::ProbeReply { id, padding: Vec::new() };
                let envelope = Envelope { epoch: first.epoch, message };
                simulation.deliver_packet(slow_host, prober, Packet::Message(envelope));
            }
        }
    }
    Ok(simulation.get_status(origin).view.0 - first.view.0)
}

/// Release 0.8.0 cannot run format version 3, where no node announces its writes.
#[test]
fn announcements_show_a_slow_counter_until_format_version_3() -> Result<(), Violation> {
    assert_eq!(count_views_with_early_responses(FormatVersion::V2)?, 0);
    assert!(count_views_with_early_responses(FormatVersion::V3)? > 0);
    Ok(())
}

#[test]
fn two_slow_counters_do_not_keep_a_failed_leader() -> Result<(), Violation> {
    let (mut simulation, hosts) = start_cluster(HeightWindows::default())?;
    [hosts[0], hosts[6]]
        .iter()
        .for_each(|host| simulation.set_counter_channel_delay(*host, Duration::from_secs(60)));
    append_blocks(&mut simulation, hosts[3], 2)?;
    simulation.run_for(Duration::from_secs(5))?;
    simulation.set_packet_filter(move |sender, _, packet| {
        sender != hosts[0]
            || matches!(
                packet.find_message(),
                Some(Message::BatchReceived(_) | Message::ProbeReply { .. })
            )
    });
    let size = simulation.get_status(hosts[3]).committed_size;
    simulation.submit_entries(0, hosts[3], 1);
    simulation.run_for(Duration::from_millis(300))?;
    assert_eq!(simulation.get_status(hosts[3]).committed_size, size + 1);
    Ok(())
}

#[test]
fn a_slow_counter_commits_although_connected_nodes_do_not_vote() -> Result<(), Violation> {
    let (mut simulation, hosts) = start_cluster(HeightWindows::default())?;
    simulation.set_counter_channel_delay(hosts[4], Duration::from_secs(9));
    simulation.set_packet_filter(move |sender, _, _| ![hosts[0], hosts[6]].contains(&sender));
    assert_first_commit(&mut simulation, hosts[3])
}

/// The leader and its predecessor stay connected, and send only the messages that `is_sent` accepts.
/// With those two down, the first append takes 5 writes.
fn commits_within_ten_writes(is_sent: fn(&Message) -> bool) -> Result<bool, Violation> {
    let write_delay = Duration::from_secs(9);
    let (mut simulation, hosts) = start_cluster(HeightWindows::default())?;
    simulation.set_counter_channel_delay(hosts[4], write_delay);
    simulation.set_packet_filter(move |sender, _, packet| {
        ![hosts[0], hosts[6]].contains(&sender) || packet.find_message().is_some_and(is_sent)
    });
    for expected_size in 1..=3 {
        simulation.submit_entries(0, hosts[3], 1);
        simulation.run_for(10 * write_delay)?;
        if simulation.get_status(hosts[3]).committed_size < expected_size {
            return Ok(false);
        }
    }
    Ok(true)
}

#[test]
fn connected_nodes_that_do_not_vote_hide_no_slow_counter() -> Result<(), Violation> {
    assert!(commits_within_ten_writes(|_| false)?);
    assert!(commits_within_ten_writes(|message| matches!(message, Message::Clock(_)))?);
    Ok(())
}

#[test]
fn wiped_nodes_hide_no_slow_counter() -> Result<(), Violation> {
    let write_delay = Duration::from_secs(9);
    for wiped_offsets in [[0, 6], [0, 1], [1, 2], [5, 6]] {
        let (mut simulation, hosts) = start_cluster(HeightWindows::default())?;
        simulation.set_counter_channel_delay(hosts[4], write_delay);
        wiped_offsets.iter().for_each(|it| simulation.wipe_host(hosts[*it], StatePart::Both));
        let started_at = simulation.get_time();
        assert_first_commit(&mut simulation, hosts[3])?;
        let duration = simulation.get_time() - started_at;
        assert!(duration <= 10 * write_delay, "{wiped_offsets:?}: {duration:?}");
    }
    Ok(())
}

#[test]
fn nodes_that_send_only_timeouts_hide_no_slow_counter() -> Result<(), Violation> {
    assert!(commits_within_ten_writes(|message| matches!(message, Message::Timeouts(_)))?);
    Ok(())
}

fn is_timeout_or_response(message: &Message) -> bool {
    matches!(message, Message::Timeouts(_) | Message::ProbeReply { .. })
}

/// The fastest quorum then has no slow write, so only the extension helps.
#[test]
fn a_slow_counter_commits_although_nodes_respond_to_probes_and_do_not_vote() -> Result<(), Violation>
{
    let (mut simulation, hosts) = start_cluster(HeightWindows::default())?;
    simulation.set_counter_channel_delay(hosts[4], Duration::from_secs(9));
    simulation.set_packet_filter(move |sender, _, packet| {
        ![hosts[0], hosts[6]].contains(&sender)
            || packet.find_message().is_some_and(is_timeout_or_response)
    });
    assert_first_commit(&mut simulation, hosts[3])
}

#[test]
fn known_issue_nodes_that_respond_to_probes_hide_no_slow_counter() -> Result<(), Violation> {
    expect_failure(commits_within_ten_writes(is_timeout_or_response)?);
    Ok(())
}

/// Two leaders in a row send nothing but responses to probes, which are late, and claims of slow writes.
#[test]
fn false_delays_do_not_keep_a_failed_leader() -> Result<(), Violation> {
    let (mut simulation, hosts) = start_cluster(HeightWindows::default())?;
    let epoch = simulation.get_status(hosts[2]).epoch;
    simulation.set_packet_filter(move |sender, _, _| !hosts[..2].contains(&sender));
    simulation.run_for(Duration::from_millis(60))?;
    // The ID is that of a probe at time 0.
    let response = Message::ProbeReply { id: 1 << 63, padding: Vec::new() };
    for message in [response, Message::SlowWrite { delay_us: u32::MAX }] {
        for (sender, recipient) in
            hosts[2..].iter().flat_map(|it| [(hosts[0], *it), (hosts[1], *it)])
        {
            let envelope = Envelope { epoch, message: message.clone() };
            simulation.deliver_packet(sender, recipient, Packet::Message(envelope));
        }
    }
    simulation.submit_entries(0, hosts[2], 1);
    simulation.run_for(Duration::from_millis(300))?;
    assert_eq!(simulation.get_status(hosts[2]).committed_size, 1);
    Ok(())
}

#[test]
fn a_leader_change_completes_over_links_with_a_delay_of_seconds() -> Result<(), Violation> {
    let (mut simulation, hosts) = start_cluster(HeightWindows::default())?;
    simulation.set_network_delay(Duration::from_secs(6));
    [hosts[0], hosts[6]].iter().for_each(|host| simulation.stop_host(*host));
    assert_first_commit(&mut simulation, hosts[3])
}

fn is_block(packet: &Packet) -> bool {
    matches!(packet.find_message(), Some(Message::Proposal { .. } | Message::Blocks(_)))
}

/// Every packet that `is_delayed` accepts arrives `delay` late, and every other one on time.
fn commits_with_delay(is_delayed: fn(&Packet) -> bool, delay: Duration) -> Result<bool, Violation> {
    let (mut simulation, hosts) = start_cluster(HeightWindows::default())?;
    let (packet_sender, packets) = std::sync::mpsc::channel();
    simulation.set_packet_filter(move |sender, recipient, packet| {
        !is_delayed(packet) || packet_sender.send((sender, recipient, packet.clone())).is_err()
    });
    simulation.submit_entries(0, hosts[3], 1);
    let (deadline, mut delayed) = (simulation.get_time() + 9 * COMMIT_TIMEOUT, VecDeque::new());
    while simulation.get_time() < deadline && simulation.get_status(hosts[3]).committed_size == 0 {
        simulation.run_for(Duration::from_millis(100))?;
        let now = simulation.get_time();
        delayed.extend(packets.try_iter().map(|packet| (now + delay, packet)));
        while let Some((_, (sender, recipient, packet))) = delayed.pop_front_if(|it| it.0 <= now) {
            simulation.deliver_packet(sender, recipient, packet);
        }
    }
    Ok(simulation.get_status(hosts[3]).committed_size == 1)
}

#[test]
fn batches_that_take_30_s_to_arrive_commit() -> Result<(), Violation> {
    assert!(commits_with_delay(|it| matches!(it, Packet::Batch(_)), Duration::from_secs(30))?);
    Ok(())
}

/// B4 takes each proposal for a backdated one.
#[test]
fn known_issue_blocks_that_take_11_s_to_arrive_commit() -> Result<(), Violation> {
    assert!(commits_with_delay(is_block, Duration::from_secs(9))?);
    expect_failure(commits_with_delay(is_block, Duration::from_secs(11))?);
    Ok(())
}

#[test]
fn the_timeout_extension_ends_once_views_commit() -> Result<(), Violation> {
    let (mut simulation, hosts) = start_cluster(HeightWindows::default())?;
    let is_no_report = |_, _, it: &Packet| !matches!(it.find_message(), Some(Message::Report(_)));
    let restart_leader = |simulation: &mut Simulation| {
        simulation.set_packet_filter(is_no_report);
        let leader = usize::from(simulation.get_status(hosts[1]).leader_id.0);
        simulation.restart_host(leader);
    };
    restart_leader(&mut simulation);
    simulation.run_for(Duration::from_secs(100))?;
    simulation.set_packet_filter(|_, _, _| true);
    assert_new_commit(&mut simulation, hosts[1])?;
    simulation.run_for(Duration::from_secs(30))?;

    let view = simulation.get_status(hosts[1]).view;
    restart_leader(&mut simulation);
    simulation.run_for(Duration::from_secs(2))?;
    assert!(simulation.get_status(hosts[1]).view.0 >= view.0 + 3);
    Ok(())
}

/// Lets the current and the next leader send only the messages that `is_sent` accepts. Returns whether an
/// append then commits within `max_view_timeout` for each, and 2 s to resume.
fn commits_despite_faulty_leaders(
    simulation: &mut Simulation,
    host: HostIndex,
    is_sent: fn(&Message) -> bool,
) -> Result<bool, Violation> {
    let leader = usize::from(simulation.get_status(host).leader_id.0);
    let (faulty, origin) = ([leader, (leader + 1) % 7], (leader + 2) % 7);
    simulation.set_packet_filter(move |sender, _, packet| {
        !faulty.contains(&sender) || packet.find_message().is_some_and(is_sent)
    });
    let started_at = simulation.get_time();
    assert_first_commit(simulation, origin)?;
    Ok(simulation.get_time() - started_at <= Duration::from_secs(10))
}

/// No view starts for 5 minutes, although a quorum responds to probes.
fn commits_after_lost_reports(is_sent: fn(&Message) -> bool) -> Result<bool, Violation> {
    let (mut simulation, hosts) = start_cluster(HeightWindows::default())?;
    simulation.set_packet_filter(|_, _, it| !matches!(it.find_message(), Some(Message::Report(_))));
    simulation.restart_host(hosts[0]);
    simulation.run_for(Duration::from_secs(300))?;
    commits_despite_faulty_leaders(&mut simulation, hosts[1], is_sent)
}

#[test]
fn leaders_that_send_only_timeouts_do_not_get_the_timeout_extension() -> Result<(), Violation> {
    assert!(commits_after_lost_reports(|message| matches!(message, Message::Timeouts(_)))?);
    Ok(())
}

#[test]
fn known_issue_leaders_that_respond_to_probes_do_not_get_the_timeout_extension()
-> Result<(), Violation> {
    expect_failure(commits_after_lost_reports(is_timeout_or_response)?);
    Ok(())
}

/// Two hosts send only timeouts, and a third one's counter hangs for 5 minutes.
#[test]
fn an_outage_fails_no_view_and_leaves_no_extension_to_faulty_leaders() -> Result<(), Violation> {
    let (mut simulation, hosts) = start_cluster(HeightWindows::default())?;
    let (view, outage) = (simulation.get_status(hosts[1]).view, Duration::from_secs(300));
    simulation.set_packet_filter(move |sender, _, packet| {
        !hosts[5..].contains(&sender) || matches!(packet.find_message(), Some(Message::Timeouts(_)))
    });
    simulation.set_counter_channel_delay(hosts[4], outage);
    simulation.request_block(hosts[1]);
    simulation.run_for(Duration::from_secs(1))?;
    simulation.set_counter_channel_delay(hosts[4], Duration::ZERO);
    simulation.run_for(outage - Duration::from_secs(2))?;
    assert_eq!(simulation.get_status(hosts[1]).view, view);
    assert!(commits_despite_faulty_leaders(&mut simulation, hosts[1], is_timeout_or_response)?);
    Ok(())
}

/// One faulty origin has 48 MiB in the chain, and a pool keeps 16 MiB per source.
#[test]
fn nodes_fetch_a_base_that_exceeds_their_pools() -> Result<(), Violation> {
    let (mut simulation, hosts) = start_cluster(HeightWindows::default())?;
    hosts[5..].iter().for_each(|host| simulation.stop_host(*host));
    simulation.corrupt_host(hosts[1])?;
    simulation.set_packet_filter(|_, _, it| !matches!(it.find_message(), Some(Message::Votes(_))));
    let (committee, payloads) = (simulation.get_committee().clone(), vec![vec![0; 64 << 10]; 8]);
    for index in 0..96 {
        let stream = StreamKey { member_id: MemberId(0), stream_id: StreamId(100 + index) };
        let submission = sign_submission(&committee, stream, StreamHead::EMPTY, &payloads);
        let (epoch, origin) = (committee.epoch(), NodeId(hosts[1] as u16));
        let header =
            BatchHeader { epoch, origin, nonce: index.into(), control_records: Vec::new() };
        let packet = Packet::Batch(Batch::new(header, vec![submission]).into());
        for &host in hosts[..5].iter().filter(|host| **host != hosts[1]) {
            simulation.deliver_packet(hosts[1], host, packet.clone());
        }
        if index % 12 == 11 {
            simulation.run_for(Duration::from_millis(20))?;
        }
    }
    assert_eq!(simulation.get_status(hosts[2]).uncommitted_entry_count, 96 * 8);
    hosts[..2].iter().for_each(|host| simulation.stop_host(*host));
    hosts[5..].iter().for_each(|host| simulation.restart_host(*host));
    simulation.run_for(Duration::from_millis(200))?;
    simulation.set_packet_filter(|_, _, _| true);
    assert_new_commit(&mut simulation, hosts[2])
}
