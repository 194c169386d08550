//! R1 to R4 on seven nodes: starts with a current, old or empty disk. The checker asserts that no node
//! signs in a view that it has forgotten, and that none serves a stale ledger. Durations are simulated.

use std::sync::mpsc;
use std::time::Duration;

use nuvale_consensus::{Envelope, Message, NodeState, PollReply, VoteRouting};
use nuvale_simulator::{
    Change, Fault, HostIndex, Packet, Scenario, Simulation, StatePart, Violation,
};
use nuvale_types::{Digest, Epoch, NodeId, SignedStatement, Statement, View};

const NODE_COUNT: usize = 7;
const STEP: Duration = Duration::from_millis(1);
const SERVING_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the cluster, and its hosts in the order in which they lead, the current leader first.
fn start_cluster(scenario: Scenario) -> Result<(Simulation, [HostIndex; NODE_COUNT]), Violation> {
    let mut simulation = Simulation::new(scenario);
    simulation.wait_for_convergence()?;
    simulation.run_for(Duration::from_secs(4))?;
    let leader = usize::from(simulation.get_status(0).leader_id.0);
    Ok((simulation, std::array::from_fn(|offset| (leader + offset) % NODE_COUNT)))
}

fn start_default_cluster() -> Result<(Simulation, [HostIndex; NODE_COUNT]), Violation> {
    start_cluster(Scenario::new(NODE_COUNT as u16, 0))
}

/// Appends an entry through `host`, and returns the time until its acknowledgement.
fn measure_append(simulation: &mut Simulation, host: HostIndex) -> Result<Duration, Violation> {
    let (count, started_at) = (simulation.get_acknowledgements().len(), simulation.get_time());
    // A new client has no connection that a fault could have left broken.
    simulation.submit_entries(count as u32, host, 1);
    let is_acknowledged = |simulation: &Simulation| simulation.get_acknowledgements().len() > count;
    assert!(simulation.run_until(STEP, Duration::from_secs(20), is_acknowledged)?);
    Ok(simulation.get_time() - started_at)
}

fn commit_blocks(
    simulation: &mut Simulation,
    host: HostIndex,
    count: usize,
) -> Result<(), Violation> {
    for _ in 0..count {
        simulation.submit_entries(0, host, 1);
        simulation.run_for(3 * STEP)?;
    }
    Ok(())
}

/// Returns the time until `host` answers a read, and the size of the ledger that it serves.
fn wait_for_read(
    simulation: &mut Simulation,
    host: HostIndex,
) -> Result<(Duration, u64), Violation> {
    let started_at = simulation.get_time();
    loop {
        let elapsed = simulation.get_time() - started_at;
        if let Some(checkpoint) = simulation.read_ledger(host)? {
            return Ok((elapsed, checkpoint.size));
        }
        assert!(elapsed < SERVING_TIMEOUT, "host {host} does not serve after {elapsed:?}");
        simulation.run_for(STEP)?;
    }
}

#[test]
fn a_wiped_node_signs_nothing_up_to_a_view_that_it_alone_had_entered() -> Result<(), Violation> {
    for are_peers_restarted in [false, true] {
        let (mut simulation, hosts @ [_, next_leader, _, wiped, ..]) = start_default_cluster()?;
        let view = simulation.get_status(wiped).view;
        // The timeouts skip the view of a leader that is down.
        simulation.stop_host(next_leader);
        simulation.run_for(Duration::from_millis(500))?;
        simulation.enter_view_alone(wiped)?;
        assert_eq!(simulation.get_status(wiped).view, View(view.0 + 2));

        for host in hosts.into_iter().filter(|host| are_peers_restarted || *host == next_leader) {
            simulation.restart_host(host);
        }
        simulation.wipe_host(wiped, StatePart::Both);
        simulation.run_for(Duration::from_secs(3))?;
        simulation.run_liveness_phase()?;
    }
    Ok(())
}

#[test]
fn a_vote_in_an_ended_epoch_does_not_let_a_wiped_node_resume_in_the_next() -> Result<(), Violation>
{
    let (mut simulation, [_, _, _, wiped, ..]) = start_default_cluster()?;
    let is_vote = |packet: &Packet| matches!(packet.find_message(), Some(Message::Votes(_)));

    // The node alone commits the change, and reports in epoch 1.
    simulation.set_packet_filter(move |sender, recipient, packet| {
        sender != wiped && (recipient == wiped || !is_vote(packet))
    });
    simulation.submit_change(Change::AddStandby, 0);
    simulation.run_for(Duration::from_secs(1))?;
    assert_eq!(simulation.get_status(wiped).epoch, Epoch(1));

    // The other nodes start further views of epoch 0, and commit nothing in them.
    simulation.wipe_host(wiped, StatePart::Both);
    simulation.set_packet_filter(move |_, _, packet| !is_vote(packet));
    simulation.run_for(Duration::from_secs(20))?;
    assert_eq!(simulation.get_status(wiped).epoch, Epoch(0));

    // Epoch 1 commits nothing for longer than `REJOIN_TIMEOUT`.
    simulation.set_packet_filter(|_, _, packet| {
        !matches!(
            packet,
            Packet::Message(Envelope { epoch: Epoch(1), message: Message::Report(_) })
        )
    });
    simulation.run_for(Duration::from_secs(20))?;
    assert_eq!(simulation.get_status(wiped).epoch, Epoch(1));
    simulation.run_liveness_phase()
}

/// Records the votes that `voter` sends to `recipient`.
fn record_votes(
    simulation: &mut Simulation,
    voter: HostIndex,
    recipient: HostIndex,
) -> mpsc::Receiver<SignedStatement> {
    let (record_vote, votes) = mpsc::channel();
    simulation.set_packet_filter(move |from, to, packet| {
        if let Some(Message::Votes(votes)) = packet.find_message()
            && (from, to) == (voter, recipient)
        {
            for vote in votes {
                let (node_id, statement) = (NodeId(voter as u16), Statement::Vote(vote.block));
                let signed = SignedStatement { node_id, statement, signature: vote.signature };
                record_vote.send(signed).expect("the test is running");
            }
        }
        true
    });
    votes
}

#[test]
fn a_restored_node_does_not_report_although_its_old_votes_are_replayed() -> Result<(), Violation> {
    let (mut simulation, hosts @ [leader, byzantine, _, restored, ..]) = start_default_cluster()?;
    simulation.corrupt_host(byzantine)?;
    let votes = record_votes(&mut simulation, restored, byzantine);
    commit_blocks(&mut simulation, leader, 600)?;
    simulation.back_up_host(restored);
    let old_votes: Vec<_> = votes.try_iter().collect();
    commit_blocks(&mut simulation, leader, 20)?;
    simulation.stop_host(restored);
    commit_blocks(&mut simulation, leader, 1200)?;
    for statements in old_votes.chunks(4).map(<[_]>::to_vec) {
        let reply = PollReply { nonce: Digest::ZERO, highest_view: None, is_starting: true };
        let message = Message::PollReply { reply, certificate: None, statements };
        let packet = Packet::Message(Envelope { epoch: Epoch(0), message });
        for host in hosts.into_iter().filter(|host| *host != byzantine) {
            simulation.deliver_packet(byzantine, host, packet.clone());
        }
    }

    // The Byzantine node leads the next view, which commits nothing and outlasts `REJOIN_TIMEOUT`.
    let view = simulation.get_status(leader).view;
    let (record_report, reports) = mpsc::channel();
    simulation.set_packet_filter(move |sender, _, packet| match packet.find_message() {
        Some(Message::Report(report)) if sender == restored => {
            record_report.send(report.signed).is_ok()
        }
        Some(Message::Timeouts(timeouts)) => timeouts[0].view <= view,
        _ => sender != byzantine,
    });
    simulation.roll_back_host(restored, StatePart::Both);
    simulation.run_for(Duration::from_secs(5))?;
    assert_eq!(simulation.get_status(restored).view, view.next());
    assert_eq!(reports.try_iter().next(), None);
    simulation.run_liveness_phase()
}

#[test]
fn a_wiped_node_serves_an_entry_whose_certificate_it_alone_had() -> Result<(), Violation> {
    let scenario = Scenario { vote_routing: VoteRouting::Leader, ..Scenario::new(7, 0) };
    let (mut simulation, [leader, follower, ..]) = start_cluster(scenario)?;
    let view = simulation.get_status(leader).view;
    simulation.set_packet_filter(move |_, recipient, packet| match packet.find_message() {
        Some(Message::Certificate(_) | Message::Heartbeat { .. }) => false,
        // An ingress node would form the certificate too.
        Some(Message::Votes(votes)) => recipient == leader || votes[0].block.view > view,
        _ => true,
    });
    measure_append(&mut simulation, leader)?;
    simulation.wipe_host(leader, StatePart::Both);
    assert_eq!(simulation.get_status(follower).committed_size, 0);
    assert_eq!(wait_for_read(&mut simulation, leader)?.1, 1);
    Ok(())
}

#[test]
fn a_node_without_its_data_serves_every_entry_after_a_restart_of_all() -> Result<(), Violation> {
    for part in [StatePart::Data, StatePart::Both] {
        let (mut simulation, hosts @ [leader, _, wiped, ..]) = start_default_cluster()?;
        commit_blocks(&mut simulation, leader, 200)?;
        let acknowledged = simulation.get_acknowledgements().last().expect("entries commit");
        let acknowledged_size = acknowledged.certificate.checkpoint().size;
        hosts.into_iter().for_each(|host| simulation.restart_host(host));
        simulation.wipe_host(wiped, part);
        assert!(wait_for_read(&mut simulation, wiped)?.1 >= acknowledged_size);
    }
    Ok(())
}

#[test]
fn a_node_or_its_enclave_restarts_while_two_others_are_faulty() -> Result<(), Violation> {
    for (rank, is_crash, is_enclave_alone) in
        (0..12).map(|index| ([0, 3, 6][index / 4], index % 2 == 0, index % 4 < 2))
    {
        let (mut simulation, hosts @ [_, first, second, _, healthy, ..]) = start_default_cluster()?;
        match is_crash {
            true => [first, second].into_iter().for_each(|host| simulation.stop_host(host)),
            false => {
                simulation.set_packet_filter(move |from, _, _| from != first && from != second)
            }
        }
        measure_append(&mut simulation, healthy)?;
        match is_enclave_alone {
            true => simulation.restart_enclave(hosts[rank]),
            false => simulation.restart_host(hosts[rank]),
        }
        let (serving_delay, _) = wait_for_read(&mut simulation, hosts[rank])?;
        let delay = serving_delay + measure_append(&mut simulation, healthy)?;
        println!(
            "rank {rank}, is_crash {is_crash}, is_enclave_alone {is_enclave_alone}: {delay:?}"
        );
        assert!(delay < SERVING_TIMEOUT);
    }
    Ok(())
}

#[test]
fn all_nodes_restart_without_waiting_for_the_rejoin_timeout() -> Result<(), Violation> {
    for down_count in [0, 2] {
        let (mut simulation, hosts @ [leader, .., last]) = start_default_cluster()?;
        commit_blocks(&mut simulation, leader, 20)?;
        hosts.into_iter().for_each(|host| simulation.restart_host(host));
        hosts[..down_count].iter().for_each(|host| simulation.stop_host(*host));
        let (serving_delay, _) = wait_for_read(&mut simulation, last)?;
        let delay = serving_delay + measure_append(&mut simulation, last)?;
        println!("down_count {down_count}: {delay:?}");
        // The simulated transport takes up to 300 ms to connect.
        assert!(delay < Duration::from_millis(500));
    }
    Ok(())
}

#[test]
fn a_connected_standby_node_is_no_part_of_a_quorum() -> Result<(), Violation> {
    let (mut simulation, _) = start_default_cluster()?;
    simulation.submit_change(Change::AddStandby, 0);
    simulation.wait_for_convergence()?;
    let status = simulation.get_status(0);
    let get_host = |offset| (usize::from(status.leader_id.0) + offset) % NODE_COUNT;
    let (record_view, views) = mpsc::channel();
    simulation.set_packet_filter(move |_, _, packet| match packet.find_message() {
        Some(Message::Timeouts(timeouts)) => record_view.send(timeouts[0].view).is_ok(),
        _ => true,
    });
    (0..3).for_each(|offset| simulation.stop_host(get_host(offset)));
    simulation.restart_host(get_host(3));
    simulation.run_for(Duration::from_secs(3))?;
    assert_eq!(simulation.get_status(get_host(3)).state, NodeState::CatchingUp);
    // V1: only a node that is connected to a quorum skips disconnected leaders.
    assert_eq!(views.try_iter().max(), Some(status.view));
    Ok(())
}

#[test]
fn a_standby_node_does_not_count_as_the_holder_of_a_batch() -> Result<(), Violation> {
    let (mut simulation, _) = start_default_cluster()?;
    simulation.submit_change(Change::AddStandby, 0);
    simulation.wait_for_convergence()?;
    let leader = usize::from(simulation.get_status(0).leader_id.0);
    let (origin, standby) = ((leader + 1) % NODE_COUNT, NODE_COUNT);
    // A hedge would commit the entries through another node.
    simulation.start_pinned_client(0, origin);
    // The origin's batches reach only the leader, until it asks who holds them.
    let (record_query, queries) = mpsc::channel();
    simulation.set_packet_filter(move |sender, recipient, packet| match packet.find_message() {
        None => sender != origin || recipient == leader,
        Some(Message::QueryBatches(digests)) => record_query.send(digests.clone()).is_err(),
        Some(_) => true,
    });
    let digests = (0..20).find_map(|_| {
        simulation.submit_entries(0, origin, 1);
        simulation.run_for(15 * STEP).expect("no invariant fails");
        queries.try_iter().last()
    });
    let message = Message::HaveBatches(digests.expect("the leader defers the origin's batches"));
    let packet = Packet::Message(Envelope { epoch: Epoch(1), message });
    let size = simulation.get_status(leader).committed_size;
    let voters = [1, 2, 3, 4].map(|offset| (leader + offset) % NODE_COUNT);
    for holder in [standby].into_iter().chain(voters) {
        assert_eq!(simulation.get_status(leader).committed_size, size, "before host {holder}");
        simulation.deliver_packet(holder, leader, packet.clone());
        simulation.run_for(15 * STEP)?;
    }
    assert!(simulation.get_status(leader).committed_size > size);
    Ok(())
}

#[test]
fn rejoin_records_gain_faulty_nodes_no_longer_or_frequent_stalls() -> Result<(), Violation> {
    for faulty_count in [1, 2] {
        let scenario = Scenario { faults: vec![Fault::Behaviors], ..Scenario::new(7, 0) };
        let (mut simulation, hosts @ [honest, ..]) = start_cluster(scenario)?;
        for &host in &hosts[3..3 + faulty_count] {
            simulation.corrupt_host(host)?;
            simulation.set_behaviors(host, "abuse-rejoins");
        }
        // The record of an honest node gives them something to replay.
        simulation.restart_host(hosts[6]);
        let (end, mut stalls) = (simulation.get_time() + Duration::from_secs(40), Vec::new());
        while simulation.get_time() < end {
            stalls.push(measure_append(&mut simulation, honest)?);
            simulation.run_for(20 * STEP)?;
        }
        stalls.retain(|latency| *latency > 50 * STEP);
        println!("faulty_count {faulty_count}: {stalls:?}");
        // Two silent leaders in a row cost one view timeout, and then one that has doubled.
        assert!(stalls.iter().all(|stall| *stall < 400 * STEP));
        assert!(stalls.len() <= 4 * (faulty_count - 1));
    }
    Ok(())
}

/// A node signs a vote that no honest node receives, is cut off, crashes after `crash_delay`, and starts with an old
/// counter while the quorum needs it.
fn is_named_after_counter_rollback(crash_delay: Duration, seed: u64) -> Result<bool, Violation> {
    let scenario = Scenario { vote_routing: VoteRouting::Leader, ..Scenario::new(7, seed) };
    let (mut simulation, [leader, _, origin, restored, slow, ..]) = start_cluster(scenario)?;
    simulation.back_up_host(restored);
    let (packet_sender, withheld_votes) = mpsc::channel();
    simulation.set_packet_filter(move |sender, recipient, packet| match packet.find_message() {
        Some(Message::Votes(_)) if sender == restored => {
            packet_sender.send(packet.clone()).is_err()
        }
        // It would otherwise log a certificate with its own vote.
        Some(Message::Votes(_)) => recipient != restored,
        _ => true,
    });
    simulation.submit_entries(0, origin, 1);
    simulation.run_for(Duration::from_millis(20))?;
    let vote = withheld_votes.try_recv().expect("the host has voted");
    [leader, slow].into_iter().for_each(|host| simulation.stop_host(host));
    simulation.set_packet_filter(move |sender, _, _| sender != restored);
    simulation.run_for(crash_delay)?;
    simulation.roll_back_host(restored, StatePart::Counter);
    simulation.set_packet_filter(|_, _, _| true);
    simulation.submit_entries(1, origin, 1);
    simulation.run_for(Duration::from_secs(15))?;
    assert!(simulation.get_evidence(origin).is_empty());
    simulation.deliver_packet(restored, origin, vote);
    simulation.run_for(Duration::from_secs(3))?;
    Ok(!simulation.get_evidence(origin).is_empty())
}

#[test]
fn a_node_with_an_old_counter_and_a_current_log_is_not_named() {
    for seed in 0..8 {
        assert_eq!(is_named_after_counter_rollback(Duration::from_millis(1300), seed), Ok(false));
    }
}

/// The statement store has not recorded the vote that the counter lacks, so only the witness shows it.
#[test]
fn a_counter_rollback_directly_after_a_crash_names_no_node() {
    for seed in 0..8 {
        assert_eq!(is_named_after_counter_rollback(Duration::ZERO, seed), Ok(false));
    }
}

#[test]
fn a_restarted_node_whose_counter_hangs_ends_no_further_view() -> Result<(), Violation> {
    let (mut simulation, hosts) = start_default_cluster()?;
    simulation.set_counter_channel_delay(hosts[5], Duration::from_secs(60));
    simulation.restart_host(hosts[5]);
    simulation.run_for(Duration::from_secs(2))?;
    let view = simulation.get_status(hosts[0]).view;
    simulation.run_for(Duration::from_secs(30))?;
    assert_eq!(simulation.get_status(hosts[0]).view, view);
    Ok(())
}
