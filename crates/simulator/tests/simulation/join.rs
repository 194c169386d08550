//! Nodes join from snapshots (J1 to J4) despite lying and silent attesters.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use nuvale_consensus::{JoinReply, Message, NodeState, PageContent};
use nuvale_simulator::{Change, Packet, Scenario, Simulation, StatePart, Violation};

/// An empty block may follow the last entry within this time.
const IDLE_DELAY: Duration = Duration::from_millis(10);
const NEW_HOST: usize = 7;

fn start_filled_cluster(seed: u64, block_count: usize) -> Result<Simulation, Violation> {
    let mut simulation =
        Simulation::new(Scenario { min_join_lag_entries: Some(10), ..Scenario::new(7, seed) });
    simulation.wait_for_convergence()?;
    for _ in 0..block_count {
        simulation.submit_entries(0, 3, 1);
        simulation.run_for(Duration::from_millis(5))?;
    }
    simulation.wait_for_convergence().map(|()| simulation)
}

/// Returns how many committed blocks a wiped node receives before it votes.
fn count_blocks_before_vote(block_count: usize, wipe_delay: Duration) -> Result<usize, Violation> {
    let mut simulation = start_filled_cluster(0, block_count)?;
    simulation.run_for(wipe_delay)?;
    let received_count = Rc::new(Cell::new(0));
    let counter = received_count.clone();
    simulation.set_packet_filter(move |_, _, packet| {
        let is_block = matches!(packet.find_message(), Some(Message::CommittedPage(it)) if it.page.content != PageContent::Unavailable);
        counter.set(counter.get() + usize::from(is_block));
        !matches!(packet, Packet::JoinReply(JoinReply::History { .. }))
    });
    simulation.wipe_host(6, StatePart::Both);
    simulation.run_for(Duration::from_secs(5))?;
    assert_eq!(simulation.get_status(6).state, NodeState::Active);
    assert!(simulation.lacks_history(6));
    let count = received_count.get();
    simulation.run_liveness_phase().map(|()| count)
}

#[test]
fn a_wiped_node_of_an_idle_ledger_of_any_length_votes_without_fetching_a_block() {
    assert_eq!([50, 500].map(|it| count_blocks_before_vote(it, IDLE_DELAY)), [Ok(0), Ok(0)]);
}

#[test]
fn a_node_that_is_wiped_right_after_the_last_entry_fetches_at_most_one_block()
-> Result<(), Violation> {
    for block_count in [50, 500] {
        let fetched_count = count_blocks_before_vote(block_count, Duration::ZERO)?;
        assert!(fetched_count <= 1, "fetched {fetched_count} of {block_count} blocks");
    }
    Ok(())
}

#[test]
fn two_byzantine_attesters_neither_forge_nor_block_a_join() -> Result<(), Violation> {
    for seed in 0..8 {
        let mut simulation = start_filled_cluster(seed, 30)?;
        (0..2).try_for_each(|index| simulation.corrupt_host(index))?;
        simulation.set_packet_filter(|_, _, packet| {
            !matches!(packet, Packet::JoinReply(JoinReply::History { .. }))
        });
        simulation.submit_change(Change::AddStandby, 0);
        simulation.run_for(Duration::from_secs(9))?;
        assert!(simulation.lacks_history(NEW_HOST), "seed {seed}");
        assert_eq!(simulation.get_status(NEW_HOST).state, NodeState::Standby);
        simulation.run_liveness_phase()?;
    }
    Ok(())
}

#[test]
fn the_checker_notices_a_snapshot_that_a_quorum_has_forged() -> Result<(), Violation> {
    let mut simulation = start_filled_cluster(0, 30)?;
    (0..5).try_for_each(|index| simulation.corrupt_host(index))?;
    simulation.set_packet_filter(|sender, _, packet| {
        sender < 5 || !matches!(packet, Packet::JoinReply(_))
    });
    simulation.wipe_host(6, StatePart::Both);
    let result = simulation.run_for(Duration::from_secs(9));
    assert!(matches!(result, Err(Violation::FalseSnapshot(_))), "{result:?}");
    Ok(())
}
