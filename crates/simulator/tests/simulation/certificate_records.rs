//! When a commit certificate gets a log record of its own.

use std::sync::mpsc;
use std::time::Duration;

use nuvale_consensus::{Envelope, Message};
use nuvale_execution::LogRecord;
use nuvale_simulator::{HostIndex, Packet, Scenario, Simulation, StatePart, Violation};
use nuvale_test_support::expect_failure;
use nuvale_types::{Epoch, Header, Justification};

const OUTAGE_DURATION: Duration = Duration::from_secs(30);
/// Of the last entry before the outage. A catch-up logs the certificates of its first few commits in any case.
const POSITION: u64 = 40;

#[test]
fn the_certificate_of_an_isolated_entry_is_logged_before_the_idle_timer() -> Result<(), Violation> {
    let mut simulation = Simulation::new(Scenario::new(4, 0));
    simulation.run_for(Duration::from_secs(4))?;
    simulation.submit_entries(0, 0, 1);
    let has_committed = |simulation: &Simulation| simulation.get_status(0).committed_size == 1;
    assert!(simulation.run_until(
        Duration::from_micros(10),
        Duration::from_secs(1),
        has_committed
    )?);
    // The host performs its outputs in a later step. The idle timer would take 5 ms.
    simulation.run_for(Duration::from_millis(1))?;
    let Some(LogRecord::Certificate(certificate)) = simulation.get_log_records(0).last() else {
        panic!("the last record is not a certificate");
    };
    assert_eq!(certificate.header.checkpoint.size, 1);
    Ok(())
}

/// The time of the host's first certificate of [`POSITION`], in a record or as a justification.
fn find_receipt_time_ms(simulation: &Simulation, host: HostIndex) -> Option<u64> {
    let mut headers = Vec::<Header>::new();
    let mut certified = simulation.get_log_records(host).iter().filter_map(|record| match record {
        LogRecord::Certificate(certificate) => Some(certificate.header),
        LogRecord::Block(full_block) => {
            let block = &full_block.block;
            headers.push(block.header);
            let has_votes = matches!(block.justification, Some(Justification::Votes(_)));
            headers
                .iter()
                .find(|it| has_votes && it.compute_ref() == block.header.prepared)
                .copied()
        }
        LogRecord::LastVote(_) => None,
    });
    certified.find(|header| header.checkpoint.size > POSITION).map(|header| header.timestamp_ms)
}

/// No block has the entry's certificate, because the outage precedes the next one. Returns its time.
fn append_before_outage(simulation: &mut Simulation) -> Result<Option<u64>, Violation> {
    for _ in 0..POSITION {
        simulation.submit_entries(0, 0, 1);
        simulation.run_for(Duration::from_millis(100))?;
    }
    simulation.run_for(Duration::from_secs(1))?;
    simulation.submit_entries(0, 0, 1);
    simulation.run_for(Duration::from_millis(50))?;
    simulation.set_packet_filter(|_, _, packet| {
        !matches!(packet.find_message(), Some(Message::Proposal { .. } | Message::Blocks(_)))
    });
    (0..4).for_each(|host| simulation.stop_host(host));
    simulation.run_for(OUTAGE_DURATION)?;
    simulation.set_packet_filter(|_, _, _| true);
    (0..4).for_each(|host| simulation.restart_host(host));
    for _ in 0..100 {
        simulation.submit_entries(0, 0, 1);
        simulation.run_for(Duration::from_millis(100))?;
    }
    simulation.wait_for_convergence()?;
    Ok(find_receipt_time_ms(simulation, 0))
}

#[test]
fn an_entry_from_before_an_outage_keeps_its_certificate_if_all_nodes_are_wiped_in_turn()
-> Result<(), Violation> {
    for seed in 0..4 {
        let mut simulation = Simulation::new(Scenario::new(4, seed));
        simulation.run_for(Duration::from_secs(4))?;
        let outage_end_ms = simulation.get_wall_time_ms() + OUTAGE_DURATION.as_millis() as u64;
        let expected = append_before_outage(&mut simulation)?;
        assert!(expected.is_some_and(|time_ms| time_ms < outage_end_ms), "seed is {seed}");
        for host in 0..4 {
            simulation.wipe_host(host, StatePart::Data);
            simulation.run_for(Duration::from_secs(20))?;
            let actual = find_receipt_time_ms(&simulation, host);
            assert_eq!(actual, expected, "seed is {seed}, host is {host}");
        }
    }
    Ok(())
}

/// The other hosts' pages are late.
#[test]
fn known_issue_a_wiped_node_gets_a_certificate_that_its_server_withholds() -> Result<(), Violation>
{
    let (mut simulation, server) = (Simulation::new(Scenario::new(4, 0)), 3);
    simulation.run_for(Duration::from_secs(4))?;
    let expected = append_before_outage(&mut simulation)?;
    let (page_sender, pages) = mpsc::channel();
    simulation.set_packet_filter(move |sender, _, packet| match packet.find_message() {
        Some(Message::CommittedPage(page)) => {
            if sender == server {
                page_sender.send(page.clone()).unwrap();
            }
            false
        }
        _ => true,
    });
    simulation.wipe_host(0, StatePart::Data);
    for _ in 0..6000 {
        simulation.run_for(Duration::from_millis(10))?;
        for mut page in pages.try_iter() {
            page.certificates.retain(|it| Some(it.header.timestamp_ms) > expected);
            let envelope = Envelope { epoch: Epoch(0), message: Message::CommittedPage(page) };
            simulation.deliver_packet(server, 0, Packet::Message(envelope));
        }
    }
    let actual = find_receipt_time_ms(&simulation, 0);
    assert!(actual.is_some() && expected.is_some());
    expect_failure(actual == expected);
    Ok(())
}
