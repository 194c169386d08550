//! A disaster recovery after random faults loses no entry that can have been acknowledged (C6).

use std::collections::BTreeMap;
use std::time::Duration;

use nuvale_consensus::Message;
use nuvale_simulator::{Change, RecoveryOutcome, Scenario, Simulation, Violation};
use nuvale_types::Epoch;
use rayon::prelude::*;

const DISASTERS_PER_RUN: usize = 12;

fn run_disasters(node_count: u16, seed: u64) -> Result<Vec<RecoveryOutcome>, Violation> {
    let scenario =
        Scenario { fault_count: 1 + seed as usize % 6, ..Scenario::generate(node_count, seed) };
    let interval =
        Duration::from_micros(200).max((scenario.network_delay + scenario.fsync_delay) / 2);
    let mut simulation = Simulation::new(scenario);
    simulation.run_fault_phase()?;
    let mut outcomes = Vec::new();
    for _ in 0..DISASTERS_PER_RUN {
        simulation.submit_random_entries();
        simulation.run_for(interval)?;
        outcomes.extend(simulation.check_disaster_recovery()?);
    }
    Ok(outcomes)
}

#[test]
fn rebuilt_chains_keep_every_committable_block() {
    let seed_count = 4 * rayon::current_num_threads() as u64;
    let runs = [4, 7, 9].into_par_iter().flat_map(|node_count| {
        (0..seed_count).into_par_iter().map(move |seed| {
            let result = run_disasters(node_count, seed);
            result
                .unwrap_or_else(|violation| panic!("{node_count} nodes, seed {seed}: {violation}"))
        })
    });
    let mut counts = BTreeMap::<_, u64>::new();
    for outcome in runs.flatten().collect::<Vec<_>>() {
        *counts.entry(outcome).or_default() += 1;
    }
    eprintln!("{counts:?}");
    assert!(counts.contains_key(&RecoveryOutcome::Uncertified), "{counts:?}");
}

#[test]
fn the_only_survivor_in_the_newest_epoch_cannot_choose_the_stream_heads() -> Result<(), Violation> {
    let mut simulation = Simulation::new(Scenario::new(7, 0));
    simulation.submit_random_entries();
    simulation.run_for(Duration::from_secs(4))?;
    let leader = usize::from(simulation.get_status(0).leader_id.0);
    let byzantine = (leader + 3) % 7;
    simulation.corrupt_host(byzantine)?;
    simulation.set_packet_filter(move |sender, recipient, packet| {
        let is_vote = matches!(packet.find_message(), Some(Message::Votes(_)));
        sender != byzantine && (recipient == byzantine || !is_vote)
    });
    simulation.submit_change(Change::AddStandby, 0);
    simulation.run_for(Duration::from_secs(1))?;
    let epochs = [leader, byzantine].map(|host| simulation.get_status(host).epoch);
    assert_eq!(epochs, [Epoch(0), Epoch(1)]);
    // Each export draws another tampering.
    let mut outcomes = Vec::new();
    for _ in 0..DISASTERS_PER_RUN {
        outcomes.extend(simulation.check_disaster_recovery()?);
    }
    assert!(outcomes.contains(&RecoveryOutcome::Certified), "{outcomes:?}");
    Ok(())
}

/// Two of five nodes log the change, which removes one of them, and miss its commit.
#[test]
fn survivors_that_have_missed_a_change_do_not_prove_that_its_epoch_is_empty()
-> Result<(), Violation> {
    let mut simulation = Simulation::new(Scenario::new(5, 0));
    simulation.submit_random_entries();
    simulation.run_for(Duration::from_secs(4))?;
    let leader = usize::from(simulation.get_status(0).leader_id.0);
    let survivors = [1, 2].map(|offset| (leader + offset) % 5);
    simulation.set_packet_filter(move |_, recipient, packet| {
        let is_needed_for_vote = matches!(
            packet.find_message(),
            None | Some(Message::Proposal { .. } | Message::Echoes(_))
        );
        is_needed_for_vote || !survivors.contains(&recipient)
    });
    simulation.submit_change(Change::Remove, survivors[0]);
    simulation.run_for(Duration::from_secs(4))?;
    let acknowledged_count = simulation.get_acknowledgements().len();
    simulation.submit_random_entries();
    simulation.run_for(Duration::from_secs(8))?;
    assert!(simulation.get_acknowledgements().len() > acknowledged_count);
    let epochs = [leader, survivors[0], survivors[1]].map(|host| simulation.get_status(host).epoch);
    assert_eq!(epochs, [Epoch(1), Epoch(0), Epoch(0)]);
    // The last outcome is that of those two.
    assert_eq!(simulation.check_disaster_recovery()?.last(), Some(&RecoveryOutcome::Unproved));
    Ok(())
}
