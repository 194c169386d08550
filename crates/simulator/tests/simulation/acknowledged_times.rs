//! B4, B6: no faulty leader gives an entry a block time that is later than its acknowledgement.

use std::time::Duration;

use nuvale_consensus::{ClockAnnouncement, Envelope, Message};
use nuvale_simulator::{HostIndex, Packet, Scenario, Simulation, Violation};
use nuvale_test_support::expect_failure;
use nuvale_types::{FormatVersion, Justification, NodeId};

use crate::block_times::find_last_header;

const DAY_MS: i64 = 24 * 3600 * 1000;
const MAX_AHEAD_MS: u64 = 2_000;
/// Of a correct simulated clock.
const MAX_SKEW_MS: u64 = 200;
const POLL_INTERVAL: Duration = Duration::from_micros(200);
const STALL_DURATION: Duration = Duration::from_secs(30);

struct Cluster {
    simulation: Simulation,
    /// In the order in which they lead.
    hosts: Vec<HostIndex>,
    faulty_hosts: Vec<HostIndex>,
}

impl Cluster {
    /// The first `faulty_count` leaders withhold each block that names an anchor, and their reports
    /// are among those that select a base.
    fn start(
        (node_count, format_version): (usize, FormatVersion),
        faulty_count: usize,
    ) -> Result<Self, Violation> {
        let scenario = Scenario { format_version, ..Scenario::new(node_count as u16, 0) };
        let mut simulation = Simulation::new(scenario);
        simulation.run_for(Duration::from_secs(3))?;
        // T3: the blocks up to the first close record have another definition of their time.
        simulation.request_close(0, simulation.get_wall_time_ms());
        simulation.run_for(Duration::from_secs(2))?;
        let leader = usize::from(simulation.get_status(0).leader_id.0);
        let hosts = Vec::from_iter((0..node_count).map(|offset| (leader + offset) % node_count));
        let faulty_hosts = hosts[..faulty_count].to_vec();
        faulty_hosts.iter().try_for_each(|host| simulation.corrupt_host(*host))?;
        let quorum = simulation.get_committee().quorums().quorum;
        let (faulty, late_reporters) = (faulty_hosts.clone(), hosts[quorum..].to_vec());
        let mut withholding_hosts = Vec::new();
        simulation.set_packet_filter(move |sender, recipient, packet| {
            match packet.find_message() {
                Some(Message::Clock(_)) => !faulty.contains(&recipient),
                Some(Message::Proposal { block, .. }) if faulty.contains(&sender) => {
                    let has_entry = block.header.prepared.checkpoint.size > 0;
                    if has_entry && matches!(block.justification, Some(Justification::Votes(_))) {
                        withholding_hosts.push(sender);
                    }
                    !withholding_hosts.contains(&sender)
                }
                Some(Message::Blocks(_)) => !faulty.contains(&sender),
                Some(Message::Timeouts(_)) => !withholding_hosts.contains(&sender),
                Some(Message::Report(_)) => !late_reporters.contains(&sender),
                _ => true,
            }
        });
        simulation.run_for(Duration::from_millis(2))?;
        Ok(Self { simulation, hosts, faulty_hosts })
    }

    fn set_faulty_time(&mut self, error_ms: i64) -> Result<(), Violation> {
        let time_ms = self.simulation.get_wall_time_ms() as i64;
        let epoch = self.simulation.get_committee().epoch();
        for &recipient in &self.faulty_hosts {
            let message = Message::Clock(ClockAnnouncement {
                offset_ms: time_ms + error_ms,
                echoed_times_ms: vec![(NodeId(recipient as u16), time_ms)],
                ..Default::default()
            });
            let packet = Packet::Message(Envelope { epoch, message });
            for &sender in self.hosts.iter().filter(|sender| **sender != recipient) {
                self.simulation.deliver_packet(sender, recipient, packet.clone());
            }
        }
        self.simulation.run_for(POLL_INTERVAL)
    }

    /// The leader proposes a block without an entry that is `ahead_ms` ahead, and then an entry. Returns
    /// the time of the acknowledgement.
    fn append_after_misdated_block(&mut self, ahead_ms: i64) -> Result<u64, Violation> {
        let (leader, follower) = (self.hosts[0], self.hosts[self.hosts.len() - 1]);
        self.set_faulty_time(ahead_ms)?;
        self.simulation.request_block(leader);
        self.simulation.run_for(Duration::from_millis(10))?;
        let misdated = find_last_header(&self.simulation, follower).expect("the view has a block");
        assert!(misdated.timestamp_ms > self.simulation.get_wall_time_ms() + MAX_AHEAD_MS);
        self.set_faulty_time(0)?;
        self.simulation.submit_entries(0, follower, 1);
        let is_acknowledged = |it: &Simulation| !it.get_acknowledgements().is_empty();
        assert!(self.simulation.run_until(POLL_INTERVAL, STALL_DURATION, is_acknowledged)?);
        Ok(self.simulation.get_wall_time_ms())
    }

    /// Returns the entry's block time after `STALL_DURATION`, in which no block arrives if `has_outage`.
    fn read_block_time_ms(mut self, has_outage: bool) -> Result<u64, Violation> {
        if has_outage {
            self.simulation.set_packet_filter(|_, _, packet| {
                let message = packet.find_message();
                !matches!(message, Some(Message::Proposal { .. } | Message::Blocks(_)))
            });
        }
        self.simulation.run_for(STALL_DURATION)?;
        self.simulation.set_packet_filter(|_, _, _| true);
        let has_time = |it: &Simulation| !it.get_block_times_ms().is_empty();
        assert!(self.simulation.run_until(Duration::from_secs(1), 4 * STALL_DURATION, has_time)?);
        Ok(self.simulation.get_block_times_ms()[0])
    }
}

/// By how many milliseconds the entry's block time follows its acknowledgement.
fn measure_postdating_ms(
    ledger: (usize, FormatVersion),
    faulty_count: usize,
    ahead_ms: i64,
    has_outage: bool,
) -> Result<u64, Violation> {
    let mut cluster = Cluster::start(ledger, faulty_count)?;
    let acknowledged_ms = cluster.append_after_misdated_block(ahead_ms)?;
    Ok(cluster.read_block_time_ms(has_outage)?.saturating_sub(acknowledged_ms))
}

#[test]
fn with_an_echo_round_no_misdated_block_postdates_an_entry_however_late_its_anchor_is()
-> Result<(), Violation> {
    for faulty_count in [1, 2] {
        for ahead_ms in [DAY_MS, 9_000, 3_000] {
            for has_outage in [false, true] {
                let ledger = (7, FormatVersion::V2);
                let delay_ms = measure_postdating_ms(ledger, faulty_count, ahead_ms, has_outage)?;
                assert!(delay_ms <= MAX_SKEW_MS, "{delay_ms} for {faulty_count} and {ahead_ms}");
            }
        }
    }
    Ok(())
}

#[test]
fn in_format_version_3_one_of_four_nodes_postdates_no_entry() -> Result<(), Violation> {
    for ahead_ms in [DAY_MS, 9_000, 3_000] {
        for has_outage in [false, true] {
            let delay_ms = measure_postdating_ms((4, FormatVersion::V3), 1, ahead_ms, has_outage)?;
            assert!(delay_ms <= MAX_SKEW_MS, "delay_ms is {delay_ms} for {ahead_ms}");
        }
    }
    Ok(())
}

#[test]
fn without_an_echo_round_one_of_seven_nodes_postdates_no_entry() -> Result<(), Violation> {
    for ahead_ms in [DAY_MS, 9_000] {
        let delay_ms = measure_postdating_ms((7, FormatVersion::V1), 1, ahead_ms, true)?;
        assert!(delay_ms <= MAX_SKEW_MS, "{delay_ms} for {ahead_ms}");
    }
    Ok(())
}

/// V4 makes the misdated block an ancestor of the base. Of seven nodes, the second faulty one commits it.
#[test]
fn a_leader_that_commits_a_misdated_base_and_withholds_the_anchor_is_replaced_within_a_second()
-> Result<(), Violation> {
    for (ledger, faulty_count) in [((4, FormatVersion::V2), 1), ((7, FormatVersion::V1), 2)] {
        let delay_ms = measure_postdating_ms(ledger, faulty_count, DAY_MS, false)?;
        assert!(delay_ms < 1_000, "{ledger:?}: delay_ms is {delay_ms}");
    }
    Ok(())
}

#[test]
fn known_issue_without_an_echo_round_an_outage_after_a_misdated_base_postdates_no_entry()
-> Result<(), Violation> {
    let mut cluster = Cluster::start((4, FormatVersion::V2), 1)?;
    let acknowledged_ms = cluster.append_after_misdated_block(DAY_MS)?;
    // The second leader would otherwise name an anchor, in a block that a later view may commit.
    cluster.simulation.stop_host(cluster.hosts[1]);
    let delay_ms = cluster.read_block_time_ms(true)?.saturating_sub(acknowledged_ms);
    expect_failure(delay_ms <= MAX_AHEAD_MS);
    Ok(())
}
