//! Runs one workload in simulated time and prints its report. See `docs/internals/simulation.md`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use clap::Parser;
use nuvale_bench::faults::FaultSchedule;
use nuvale_bench::workload::Workload;
use nuvale_simulator::timed::{Profile, Simulation};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs the production clients and nodes over modeled cores, links and disks.
#[derive(Parser)]
struct Arguments {
    /// A workload file of `nuvale bench`.
    #[arg(long)]
    workload: PathBuf,
    /// A fault schedule file of `nuvale bench`.
    #[arg(long)]
    faults: Option<PathBuf>,
    /// The hardware.
    #[arg(long, default_value = "workloads/profiles/lan.toml")]
    profile: PathBuf,
    #[arg(long, default_value_t = 7)]
    nodes: u16,
    /// Replaces the profile's cores per machine.
    #[arg(long)]
    cores: Option<usize>,
    /// Multiplies the rate of every phase.
    #[arg(long, default_value_t = 1.0)]
    rate_scale: f64,
    /// The client timeout.
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// Lets each member learn about faulty nodes by itself, as separate banks do.
    #[arg(long)]
    process_per_member: bool,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Also writes the report to this file.
    #[arg(long)]
    json: Option<PathBuf>,
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let filter = tracing_subscriber::EnvFilter::from_default_env();
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .without_time()
        .with_writer(std::io::stderr)
        .init();
    let mut profile = Profile::load(&arguments.profile)?;
    profile.cpu.core_count = arguments.cores.unwrap_or(profile.cpu.core_count);
    let workload = Workload::load(&arguments.workload, arguments.rate_scale)?;
    let faults = arguments.faults.as_deref().map(FaultSchedule::load).transpose()?;
    let simulation = Simulation {
        faults: faults.unwrap_or_default(),
        timeout: arguments.timeout,
        has_process_per_member: arguments.process_per_member,
        seed: arguments.seed,
        ..Simulation::new(profile, workload, arguments.nodes)
    };
    let report = simulation.run()?;
    println!("{report}");
    if let Some(path) = arguments.json {
        std::fs::write(&path, serde_json::to_vec(&report)?)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(())
}
