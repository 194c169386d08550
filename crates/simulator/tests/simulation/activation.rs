//! C11: crashes and other faults across the activation of a format version.

use std::time::Duration;

use nuvale_simulator::{Change, Scenario, Simulation, Violation, run_scenarios};
use nuvale_types::{Epoch, FormatVersion};
use rayon::prelude::*;

/// About one packet's delay, so that a crash follows each step of the change.
const CRASH_TIME_STEP: Duration = Duration::from_micros(200);
const CRASH_TIME_COUNT: u32 = 60;

/// Returns whether the new epoch had started anywhere before the crash.
fn crash_during_activation(step: u32, crashed_hosts: &[usize]) -> Result<bool, Violation> {
    let scenario = Scenario { format_version: FormatVersion::V1, ..Scenario::new(4, step.into()) };
    let mut simulation = Simulation::new(scenario);
    simulation.wait_for_convergence()?;
    simulation.submit_entries(0, 0, 3);
    simulation.submit_change(Change::Activate, 0);
    simulation.submit_entries(1, 2, 3);
    simulation.run_for(step * CRASH_TIME_STEP)?;
    let was_activated = simulation.get_committee().epoch() == Epoch(1);
    crashed_hosts.iter().for_each(|host| simulation.restart_host(*host));
    simulation.submit_entries(2, 3, 3);
    simulation.run_liveness_phase()?;
    assert_eq!(simulation.get_committee().format_version(), FormatVersion::LATEST);
    for acknowledgement in simulation.get_acknowledgements() {
        let header = acknowledgement.certificate.header;
        assert_eq!(header.format_version == FormatVersion::V1, header.epoch == Epoch(0));
    }
    Ok(was_activated)
}

#[test]
fn a_power_loss_at_any_step_of_an_activation_loses_nothing() {
    for crashed_hosts in [&[0, 1, 2, 3][..], &[0], &[1], &[2], &[1, 2], &[0, 2, 3]] {
        let run_step = |step| {
            crash_during_activation(step, crashed_hosts)
                .unwrap_or_else(|violation| panic!("{crashed_hosts:?} at step {step}: {violation}"))
        };
        let outcomes: Vec<_> = (0..CRASH_TIME_COUNT).into_par_iter().map(run_step).collect();
        assert!(outcomes.contains(&false) && outcomes.contains(&true), "{outcomes:?}");
    }
}

#[test]
fn random_faults_across_an_activation_break_no_invariant() {
    for (node_count, seeds_per_core) in [(4, 20), (7, 8)] {
        let seeds = 0..seeds_per_core * rayon::current_num_threads() as u64;
        let summary = run_scenarios(seeds, |seed| match Scenario::generate(node_count, seed) {
            scenario if seed % 2 == 0 => scenario.with_activation().with_joins(),
            scenario => scenario.with_activation(),
        });
        assert_eq!(
            summary.failures,
            [],
            "run_seeds --activation --nodes {node_count}, with --joins for an even seed"
        );
        assert!(summary.coverage.get_count("configuration: Activate") > 0);
        assert!(node_count == 4 || summary.coverage.get_count("commit: TwoRounds") > 0);
    }
}
