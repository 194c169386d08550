//! `nuvale recovery`: ends an epoch that has lost its quorum of nodes for good (C5, C6).

mod counter;
mod declare_loss;
mod export;
mod install;
mod plan;
mod receipts;

use self::declare_loss::{DeclareLossArguments, write_declaration};
use self::export::{ExportArguments, export_report};
use self::install::install_plan;
use self::plan::{PlanArguments, write_plan};
use super::configuration::ProposalOptions;

/// Restart a ledger that has lost too many nodes, with their disks, to commit anything
#[derive(clap::Args)]
#[command(after_help = "\
Read docs/operate/disaster-recovery.md first: the lost nodes must never run again.

Example: nodes 4, 5 and 6 are destroyed, and all other nodes are stopped.
  nuvale recovery export --cluster-dir ledger --node 0 --output 0.report      # each survivor
  nuvale recovery plan --remove 4 --remove 5 --remove 6 --max-faulty 1 --output plan.json *.report
  nuvale configuration sign --key operators/0.key plan.json                   # each operator
  nuvale recovery install plan.json                                           # each node's machine")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write the end of a stopped survivor's log to a report
    Export(ExportArguments),
    /// Rebuild the chain from the reports, and write a proposal that ends the epoch with it
    Plan(PlanArguments),
    /// Write a proposal that accepts the loss of the blocks that no node holds, and starts no epoch
    DeclareLoss(DeclareLossArguments),
    /// Save a plan or a loss that a quorum has signed beside cluster.toml, where nodes find it
    Install(ProposalOptions),
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    match arguments.command {
        Command::Export(arguments) => export_report(&arguments),
        Command::Plan(arguments) => write_plan(&arguments),
        Command::DeclareLoss(arguments) => write_declaration(&arguments),
        Command::Install(options) => install_plan(&options),
    }
}
