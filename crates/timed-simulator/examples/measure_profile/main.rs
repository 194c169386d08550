//! Measures a group of machines without the ledger, and prints their profile. See `docs/simulation.md`.

mod derivation;
#[path = "../measurement/mod.rs"]
mod measurement;
mod network;
mod probe;

use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::Parser;
use nuvale_timed_simulator::Costs;

use crate::derivation::Derivation;

/// Measures machines for the timed simulation.
#[derive(Parser)]
enum Command {
    /// Prints this machine's samples. All machines must run it at once, and be otherwise idle.
    Probe(probe::Options),
    /// Prints the profile of the machines.
    Derive {
        /// The costs that `cpu.slowdown` multiplies. The profile must be saved in their directory.
        #[arg(long, default_value = "workloads/profiles/costs.toml")]
        costs: PathBuf,
        /// The outputs of `probe`.
        #[arg(required = true)]
        sample_files: Vec<PathBuf>,
    },
}

fn parse_file<T, E>(path: &Path, parse: impl Fn(&str) -> Result<T, E>) -> anyhow::Result<T>
where
    anyhow::Error: From<E>,
{
    let text = std::fs::read_to_string(path).map_err(anyhow::Error::new);
    text.and_then(|text| Ok(parse(&text)?))
        .with_context(|| format!("cannot read {}", path.display()))
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Probe(options) => {
            anyhow::ensure!(!cfg!(debug_assertions), "expected a build with --release");
            println!("{}", serde_json::to_string(&probe::probe_machine(&options)?)?);
        }
        Command::Derive { costs: costs_file, sample_files } => {
            let costs: Costs = parse_file(&costs_file, |text| toml::from_str(text))?;
            let machines =
                sample_files.iter().map(|path| parse_file(path, |text| serde_json::from_str(text)));
            let machines = machines.collect::<anyhow::Result<Vec<_>>>()?;
            let costs_name = costs_file.file_name().unwrap_or_default().to_string_lossy();
            println!("{}", Derivation { machines: &machines, costs }.format_profile(&costs_name));
        }
    }
    Ok(())
}
