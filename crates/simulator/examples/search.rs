//! Simulates random workloads and fault schedules, and reports those that miss a requirement. See
//! `docs/internals/simulation.md`.

use std::fs;
use std::panic::catch_unwind;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use clap::Parser;
use nuvale_simulator::timed::Profile;
use nuvale_simulator::timed::search::Scenario;
use rayon::iter::{ParallelBridge, ParallelIterator};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs one scenario per seed on all cores. Set RAYON_NUM_THREADS to use fewer.
#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    #[arg(long, default_value_t = 1)]
    seed_count: usize,
    /// The difference between two seeds. With 4, all have the same class of faults.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    seed_step: u32,
    /// The highest rate of any phase, in entries per second.
    #[arg(long, default_value_t = 150_000, value_parser = clap::value_parser!(u32).range(1000..=1_000_000))]
    peak_rate: u32,
    /// The hardware.
    #[arg(long, default_value = "workloads/profiles/lan.toml")]
    profile: PathBuf,
    /// Gets one directory per seed, with its files, its report and its options for `simulate`.
    #[arg(long, default_value = "target/search")]
    output_directory: PathBuf,
}

fn write_file(directory: &Path, name: &str, text: &str) -> anyhow::Result<()> {
    let result = fs::create_dir_all(directory).and_then(|()| fs::write(directory.join(name), text));
    result.with_context(|| format!("cannot write {name} in {}", directory.display()))
}

/// Returns the highest p99 of a second after the recovery.
fn check_scenario(scenario: &Scenario, profile: &Profile, directory: &Path) -> anyhow::Result<f64> {
    write_file(directory, "workload.toml", &scenario.workload_toml)?;
    write_file(directory, "faults.toml", &scenario.faults_toml)?;
    let (path, seed) = (directory.display(), scenario.seed);
    let flag = if scenario.has_process_per_member { " --process-per-member" } else { "" };
    let options = format!(
        "--workload {path}/workload.toml --faults {path}/faults.toml --seed {seed}{flag}\n"
    );
    write_file(directory, "options.txt", &options)?;
    let outcome = catch_unwind(|| scenario.run_simulation(profile));
    let (report, violations) = outcome.map_err(|_| anyhow!("the simulation panicked"))??;
    write_file(directory, "report.txt", &report.to_string())?;
    let messages: Vec<_> = violations.iter().map(ToString::to_string).collect();
    ensure!(messages.is_empty(), messages.join("; "));
    Ok(scenario.requirements.find_slowest_second(&report).1)
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let profile = Profile::load(&arguments.profile)?;
    let has_failed = |&seed: &u64| {
        let scenario = Scenario::generate(seed, arguments.peak_rate.into());
        let directory = arguments.output_directory.join(seed.to_string());
        let (class, result) =
            (scenario.fault_class, check_scenario(&scenario, &profile, &directory));
        match &result {
            Ok(p99_ms) => println!("seed {seed}, {class:?}: passed, p99 {p99_ms:.1} ms"),
            Err(error) => println!("seed {seed}, {class:?}: FAILED: {error:#}"),
        }
        result.is_err()
    };
    let seed_count = arguments.seed_count;
    let seeds = (arguments.first_seed..=u64::MAX).step_by(arguments.seed_step as usize);
    let failed_count = seeds.take(seed_count).par_bridge().filter(has_failed).count();
    ensure!(failed_count == 0, "{failed_count} of {seed_count} scenarios failed");
    println!("all {seed_count} scenarios passed");
    Ok(())
}
