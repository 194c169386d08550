//! Leader changes complete. Durations are simulated, and include no processor time.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::mpsc;
use std::time::Duration;

use nuvale_consensus::{Envelope, Message, Report};
use nuvale_simulator::{Packet, Scenario, Simulation, Violation};
use nuvale_types::fixtures::derive_host_key;
use nuvale_types::{Epoch, NodeId, Signature, SignedStatement, Statement, Timeout, View};

const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Whether an append commits within `timeout` after the leader and its successors fall silent.
fn is_append_committed(
    node_count: u16,
    failed_count: usize,
    is_crash: bool,
    timeout: Duration,
) -> Result<bool, Violation> {
    let mut simulation = Simulation::new(Scenario::new(node_count, 0));
    simulation.wait_for_convergence()?;
    let leader_id = simulation.get_status(0).leader_id;
    let mut hosts = (0..usize::from(node_count)).cycle().skip(leader_id.0.into());
    let failed: Vec<_> = hosts.by_ref().take(failed_count).collect();
    if is_crash {
        failed.iter().for_each(|&index| simulation.stop_host(index));
    } else {
        simulation.set_packet_filter(move |sender, _, _| !failed.contains(&sender));
    }
    simulation.submit_entries(0, hosts.next().expect("the cycle has no end"), 1);
    simulation.run_until(POLL_INTERVAL, timeout, |simulation| {
        !simulation.get_acknowledgements().is_empty()
    })
}

#[test]
fn a_silent_leader_stalls_appends_for_one_view_timeout() {
    assert_eq!(is_append_committed(7, 1, false, Duration::from_millis(150)), Ok(true));
}

#[test]
fn f_crashed_leaders_in_a_row_cause_no_backoff() {
    for (node_count, max_faulty) in [(7, 2), (31, 10), (100, 33)] {
        let result = is_append_committed(node_count, max_faulty, true, Duration::from_millis(500));
        assert_eq!(result, Ok(true), "{node_count} nodes");
    }
}

#[test]
fn nothing_commits_without_a_quorum() {
    assert_eq!(is_append_committed(7, 3, true, Duration::from_secs(10)), Ok(false));
}

#[test]
fn a_restarted_node_reports_a_vote_on_a_discarded_branch() -> Result<(), Violation> {
    let mut simulation = Simulation::new(Scenario::new(4, 0));
    simulation.run_for(Duration::from_secs(4))?;
    let leader = usize::from(simulation.get_status(0).leader_id.0);
    let (twin, voter) = (simulation.fork_twin(leader)?, (leader + 1) % 4);
    let is_on_branch = move |index| index == twin || index == voter;
    simulation.set_packet_filter(move |from, to, _| is_on_branch(from) == is_on_branch(to));
    for (client_index, host_index) in [(0, leader), (1, twin), (1, twin), (1, twin)] {
        simulation.submit_entries(client_index, host_index, 1);
        simulation.run_for(POLL_INTERVAL)?;
    }

    // At its first restart the voter learns of the commit on the other branch. Without reports, no
    // view starts in which it could vote again.
    simulation.stop_host(leader);
    simulation.stop_host(twin);
    simulation.set_packet_filter(|_, _, packet| {
        !matches!(packet.find_message(), Some(Message::Report(_)))
    });
    simulation.restart_host(voter);
    simulation.run_for(Duration::from_secs(2))?;
    assert_eq!(simulation.get_status(voter).committed_size, 1);
    simulation.restart_host(voter);
    simulation.set_packet_filter(|_, _, _| true);
    simulation.wait_for_convergence()
}

#[test]
fn a_view_start_with_an_invalid_signature_cannot_enter_the_view_certificate()
-> Result<(), Violation> {
    let mut simulation = Simulation::new(Scenario::new(4, 0));
    simulation.wait_for_convergence()?;
    let (record_proposal, proposals) = mpsc::channel();
    simulation.set_packet_filter(move |_, _, packet| {
        if let Some(Message::Heartbeat { proposal, .. }) = packet.find_message() {
            record_proposal.send(*proposal).expect("the test is running");
        }
        true
    });
    simulation.run_for(Duration::from_millis(100))?;
    let base = proposals.try_iter().last().expect("the leader sends heartbeats");

    let (node_id, view) = (simulation.get_committee().get_leader(base.view), base.view.next());
    let (byzantine, leader) = (usize::from(node_id.0), usize::from(node_id.0 + 1) % 4);
    simulation.corrupt_host(byzantine)?;
    simulation.stop_host(byzantine);
    let step = Duration::from_micros(20);
    assert!(simulation.run_until(step, Duration::from_secs(1), |simulation| {
        simulation.get_status(leader).view == view
    })?);

    // The leader stores the statement of a report before it verifies the signature.
    let statement =
        Statement::ViewStart { view, base_height: base.height, base_digest: base.digest };
    let signed = SignedStatement { node_id, statement, signature: Signature::ZERO };
    let messages = [
        Message::Report(Box::new(Report { signed, proof: None, lock: None })),
        Message::ViewStart(signed),
    ];
    for _ in 0..1000 {
        for message in messages.clone() {
            let packet = Packet::Message(Envelope { epoch: Epoch(0), message });
            simulation.deliver_packet(byzantine, leader, packet);
        }
        simulation.run_for(step)?;
    }
    simulation.run_for(Duration::from_secs(1))?;
    assert_eq!(simulation.get_status(leader).view, view);
    Ok(())
}

fn deliver_timeout(simulation: &mut Simulation, sender: usize, recipient: usize, view: u64) {
    let node_id = NodeId(sender as u16);
    let timeout =
        Timeout::sign(simulation.get_committee(), node_id, View(view), &derive_host_key(node_id));
    let envelope = Envelope { epoch: Epoch(0), message: Message::Timeouts(vec![timeout]) };
    simulation.deliver_packet(sender, recipient, Packet::Message(envelope));
}

/// Every third node sends only timeouts. As leader it sends one for a distant view to two honest nodes, in turn.
/// If that pair repeated it, the other faulty ones could end the view of each honest leader up to that view.
/// Returns whether an append commits within `timeout`.
fn is_append_committed_despite_distant_timeouts(
    node_count: usize,
    timeout: Duration,
) -> Result<bool, Violation> {
    let mut simulation = Simulation::new(Scenario::new(node_count as u16, 0));
    simulation.wait_for_convergence()?;
    simulation.run_for(Duration::from_secs(5))?;
    let first_leader = usize::from(simulation.get_status(0).leader_id.0);
    let faulty =
        Vec::from_iter((0..node_count / 3).map(|index| (first_leader + 3 * index) % node_count));
    let honest = Vec::from_iter((0..node_count).filter(|index| !faulty.contains(index)));
    let timeout_views = Rc::new(RefCell::new(vec![0; node_count]));
    let (recorded_views, silent) = (timeout_views.clone(), faulty.clone());
    simulation.set_packet_filter(move |from, to, packet| {
        if let Some(Message::Timeouts(timeouts)) = packet.find_message()
            && let [timeout] = timeouts[..]
            && !silent.contains(&from)
        {
            recorded_views.borrow_mut()[from] = timeout.view.0;
        }
        !silent.contains(&from) && !silent.contains(&to)
    });
    simulation.submit_entries(0, honest[0], 1);

    // The view after a faulty leader's begins, and all nodes would see its leader's distant timeout.
    let mut recipients =
        honest.iter().filter(|it| !faulty.contains(&((*it + node_count - 1) % node_count))).cycle();
    let deadline = simulation.get_time() + timeout;
    let (mut handled_view, mut sent_at, mut distant_sender) = (0, Duration::ZERO, first_leader);
    while simulation.get_acknowledgements().is_empty() && simulation.get_time() < deadline {
        let views = honest.iter().map(|&index| simulation.get_status(index).view.0);
        let (view, now) = (views.min().expect("there are honest nodes"), simulation.get_time());
        let get_leader = |view| usize::from(simulation.get_committee().get_leader(View(view)).0);
        let leader = get_leader(view);
        let precedes_faulty_leader = |view: &u64| faulty.contains(&get_leader(view + 1));
        let last_skipped = (view..).find(precedes_faulty_leader).expect("the leaders rotate");
        let follower_count =
            timeout_views.borrow().iter().filter(|it| **it >= last_skipped).count();
        let is_new_view = std::mem::replace(&mut handled_view, view) != view;
        if !faulty.contains(&leader) && is_new_view {
            for sender in faulty.iter().copied().filter(|sender| *sender != distant_sender) {
                for &recipient in &honest {
                    deliver_timeout(&mut simulation, sender, recipient, last_skipped);
                }
            }
        } else if faulty.contains(&leader) && follower_count < 2 && now >= sent_at + POLL_INTERVAL {
            (sent_at, distant_sender) = (now, leader);
            let recipient = *recipients.next().expect("the cycle has no end");
            let distant_view = (view..view + node_count as u64 - 1).rfind(precedes_faulty_leader);
            let distant_view = distant_view.expect("the leaders rotate");
            deliver_timeout(&mut simulation, leader, recipient, distant_view);
        }
        simulation.run_for(Duration::from_micros(500))?;
    }
    println!("the run ended in view {handled_view} at {:?}", simulation.get_time());
    Ok(!simulation.get_acknowledgements().is_empty())
}

#[test]
fn a_faulty_leaders_distant_timeout_skips_no_honest_leader() {
    for node_count in [16, 31] {
        let result =
            is_append_committed_despite_distant_timeouts(node_count, Duration::from_secs(1));
        assert_eq!(result, Ok(true), "node_count is {node_count}");
    }
}

/// The `f` next leaders respond to probes and send timeouts, and start no view.
#[test]
fn f_stalling_leaders_in_a_row_each_get_at_most_four_view_timeouts_on_average()
-> Result<(), Violation> {
    let (node_count, max_faulty, view_timeout) = (31, 10, Duration::from_millis(100));
    let mut simulation = Simulation::new(Scenario::new(node_count as u16, 0));
    simulation.wait_for_convergence()?;
    let status = simulation.get_status(0);
    let get_host = |offset| (usize::from(status.leader_id.0) + offset) % node_count;
    let faulty = Vec::from_iter((0..max_faulty).map(get_host));
    simulation.set_packet_filter(move |sender, _, packet| {
        let message = packet.find_message();
        !faulty.contains(&sender)
            || matches!(message, Some(Message::Timeouts(_) | Message::ProbeReply { .. }))
    });
    simulation.submit_entries(0, get_host(max_faulty), 1);
    let timeout = 4 * max_faulty as u32 * view_timeout;
    assert!(
        simulation.run_until(POLL_INTERVAL, timeout, |it| !it.get_acknowledgements().is_empty())?
    );
    assert_eq!(
        simulation.get_status(get_host(max_faulty)).view.0,
        status.view.0 + max_faulty as u64
    );
    Ok(())
}

/// One append per 2 s outlasts each measurement of the round delay.
#[test]
fn a_nearly_idle_ledger_keeps_its_leader_over_links_with_a_delay_of_300_ms() -> Result<(), Violation>
{
    let mut simulation = Simulation::new(Scenario::new(7, 0));
    simulation.wait_for_convergence()?;
    let view = simulation.get_status(0).view;
    simulation.set_network_delay(Duration::from_millis(300));
    for index in 0..20 {
        simulation.submit_entries(0, index % 7, 1);
        simulation.run_for(Duration::from_secs(2))?;
    }
    simulation.wait_for_convergence()?;
    assert_eq!(simulation.get_status(0).view, view);
    Ok(())
}
