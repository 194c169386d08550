//! Measures this machine's CPU time per operation, and prints a cost file. See `docs/simulation.md`.

#[path = "../measurement/mod.rs"]
mod measurement;
mod operations;
mod processes;

use std::path::PathBuf;

use clap::Parser;
use nuvale_timed_simulator::Costs;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Prints the CPU costs of this machine, which must be otherwise idle.
#[derive(Parser)]
struct Arguments {
    /// The release build whose nodes are measured.
    #[arg(long, default_value = "target/release/nuvale")]
    executable: PathBuf,
    /// A directory on the disk that a node would use.
    #[arg(long)]
    data_dir: PathBuf,
}

fn main() -> anyhow::Result<()> {
    anyhow::ensure!(!cfg!(debug_assertions), "expected a build with --release");
    let (arguments, mut costs) = (Arguments::parse(), Costs::default());
    operations::measure_operations(&mut costs, &arguments.data_dir)?;
    processes::measure_processes(&mut costs, &arguments.executable)?;
    println!("# Nanoseconds of CPU time, from the example `measure_costs`.");
    for (name, value) in toml::Table::try_from(costs)? {
        let value_ns = value.as_float().expect("every cost is an f64");
        println!("{name} = {value_ns:.*}", if value_ns < 10.0 { 3 } else { 0 });
    }
    Ok(())
}
