//! `nuvale genesis`.

use std::path::PathBuf;

use anyhow::Context;
use nuvale_api::files::write_cluster_file;
use nuvale_types::{CommitRule, Configuration, FormatVersion, KeyedStreams, Limits, Quorums};

use super::configuration::describe_quorums;
use crate::exit::ClassifyError;
use crate::output::{print_line, print_progress};
use crate::public_part::PublicPart;

/// Assemble cluster.toml from the public parts of all parties, and print the ledger ID
#[derive(clap::Args)]
#[command(after_help = "\
The result does not depend on the order of the parts, so each party can repeat the command and
compare the ledger ID. Never overwrites a file.

Example:
  nuvale genesis --output ledger/cluster.toml parts/*.toml")]
pub struct Arguments {
    /// The file to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The number of broken enclaves to tolerate [default: (N-1)/3 for N nodes]
    #[arg(long, value_name = "F")]
    max_faulty: Option<u16>,
    /// Allow `nuvale fault` to break enclaves; never use this in production
    #[arg(long)]
    test_ledger: bool,
    /// Files with the output of `nuvale keygen`
    #[arg(value_name = "PART", required = true)]
    parts: Vec<PathBuf>,
}

pub fn run(arguments: &Arguments) -> anyhow::Result<()> {
    let PublicPart { nodes, operators, auditors, members } =
        PublicPart::read_all(&arguments.parts).or_usage_error()?;
    let highest_max_faulty = Quorums::get_highest_max_faulty(nodes.len()) as u16;
    let genesis = Configuration {
        format_version: FormatVersion::LATEST,
        test_ledger: arguments.test_ledger,
        commit_rule: CommitRule::Hybrid,
        max_faulty: arguments.max_faulty.unwrap_or(highest_max_faulty),
        limits: Limits::default(),
        keyed_streams: KeyedStreams::DEFAULT,
        nodes,
        standby_nodes: Vec::new(),
        operators,
        auditors,
        members: members.into_iter().collect(),
    };
    genesis.validate().context("the parts do not form a valid configuration")?;
    genesis.validate_new_addresses(None).or_usage_error()?;
    genesis.validate_key_points().or_usage_error()?;
    write_cluster_file(&arguments.output, &genesis).or_usage_error()?;
    print_progress(describe_quorums(&genesis));
    print_line(genesis.compute_digest())
}
