//! Runs a range of seeds on all cores, and prints the failing seeds, the coverage and the speed.

use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use nuvale_simulator::{Scenario, run_scenarios};
use tracing_subscriber::EnvFilter;

/// Set RAYON_NUM_THREADS to use fewer cores. Set RUST_LOG to debug or trace to follow one seed.
#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 7, value_parser = clap::value_parser!(u16).range(4..=200))]
    nodes: u16,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[arg(long, default_value_t = 1)]
    seed_count: u64,
    /// Let new and wiped nodes join from snapshots
    #[arg(long)]
    joins: bool,
    /// Add hangs, full disks and exact quorums, mostly with small windows
    #[arg(long)]
    long_faults: bool,
    /// Add changes of max_faulty and of members, and disasters during a change
    #[arg(long)]
    reconfigurations: bool,
    /// Start at format version 1, and let configuration changes activate the latest one
    #[arg(long)]
    activation: bool,
    /// Add keyed entries with conflicts, and generations of a few keys
    #[arg(long)]
    keys: bool,
}

fn main() -> ExitCode {
    let Arguments {
        nodes,
        first_seed,
        seed_count,
        joins,
        long_faults,
        reconfigurations,
        activation,
        keys,
    } = Arguments::parse();
    // By default, each failure is logged when it happens, and the replicas log nothing.
    let filter = EnvFilter::try_from_default_env()
        .unwrap_or_else(|_| EnvFilter::new("nuvale_simulator=error"));
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .without_time()
        .with_target(false)
        .with_ansi(false)
        .init();

    let started_at = Instant::now();
    let seeds = first_seed..first_seed.saturating_add(seed_count);
    let summary = run_scenarios(seeds.clone(), |seed| {
        let scenario = Scenario::generate(nodes, seed);
        let scenario = if keys { scenario.with_keys() } else { scenario };
        let scenario = if activation { scenario.with_activation() } else { scenario };
        let scenario = if joins { scenario.with_joins() } else { scenario };
        let scenario = if reconfigurations { scenario.with_reconfigurations() } else { scenario };
        if long_faults { scenario.with_long_faults() } else { scenario }
    });
    let thread_count = seed_count.min(rayon::current_num_threads() as u64);
    let core_seconds = started_at.elapsed().as_secs_f64() * thread_count as f64;

    print!("{}", summary.coverage);
    for (seed, violation) in &summary.failures {
        println!("FAILED --nodes {nodes} --first-seed {seed}: {violation}");
    }
    println!(
        "{nodes} nodes, seeds {seeds:?}: {} runs, {} failed, {:.2} runs per core-second",
        summary.run_count,
        summary.failures.len(),
        summary.run_count as f64 / core_seconds,
    );
    if summary.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
