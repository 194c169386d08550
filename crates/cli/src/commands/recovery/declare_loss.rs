//! `nuvale recovery declare-loss`: writes the proposal of a signed loss that starts no epoch (J6).

use std::path::PathBuf;

use anyhow::Context;
use nuvale_recovery::declare_loss;

use super::plan::read_reports;
use crate::commands::configuration::Proposal;
use crate::options::ClusterOption;
use crate::output::{print_line, print_progress};

#[derive(clap::Args)]
pub struct DeclareLossArguments {
    #[command(flatten)]
    cluster: ClusterOption,
    /// The proposal file to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The report of every node, standby nodes included. Nodes can be stopped and exported in turn
    #[arg(value_name = "REPORT", required = true)]
    reports: Vec<PathBuf>,
}

pub fn write_declaration(arguments: &DeclareLossArguments) -> anyhow::Result<()> {
    let known_epochs = arguments.cluster.load_epochs()?;
    let reports = read_reports(&arguments.reports, &known_epochs)?;
    let (loss, epochs) = declare_loss(&reports, known_epochs)?;
    let loss = loss.context("the reports together have every block, so nothing is lost")?;
    let node_ids = epochs.current().configuration().iter_all_nodes().map(|node| node.id);
    for node_id in node_ids.filter(|id| reports.iter().all(|it| it.value.node_id != *id)) {
        print_progress(format_args!(
            "warning: node {node_id} has no report, and may hold blocks that the proposal declares lost"
        ));
    }
    let proposal = Proposal::from_loss(&epochs, loss)?;
    proposal.create(&arguments.output)?;
    print_line(proposal)
}
