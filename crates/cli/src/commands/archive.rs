//! `nuvale archive`: prepares the storage of a node's archive.

use nuvale_storage::{ArchiveFault, ArchiveOptions, initialize_archive};
use nuvale_types::NodeId;
use rustix::fs::Mode;

use crate::exit::{UnavailableError, UsageError};
use crate::options::ClusterOption;
use crate::output::print_progress;

/// Prepare the storage of a node's archive
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Let a node archive to a bucket or an existing directory
    ///
    /// A node moves files only to a URL that was initialized for it, so a typo in node.toml or an
    /// unmounted directory loses nothing. A bucket needs the node's AWS_ variables. You can repeat the
    /// command, also while the node runs.
    #[command(after_help = "Example:\n  nuvale archive init --node 3 file:///mnt/archive")]
    Init {
        #[command(flatten)]
        cluster: ClusterOption,
        /// The node's ID
        #[arg(long = "node", value_name = "I")]
        node_id: NodeId,
        /// s3://bucket/prefix or file:///directory. Do not copy it from node.toml, whose typo this detects
        url: String,
    },
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Command::Init { cluster, node_id, url } = arguments.command;
    let ledger_id = cluster.load_epochs()?.current().ledger_id();
    let options = ArchiveOptions::new(url, ArchiveOptions::format_node_name(node_id));
    // The objects have no secret, and the node may have another user than this command.
    rustix::process::umask(Mode::WGRP | Mode::WOTH);
    let instance_id =
        initialize_archive(ledger_id, &options).map_err(|error| match error.fault {
            ArchiveFault::Foreign => anyhow::Error::from(error),
            ArchiveFault::Misconfigured | ArchiveFault::Denied => UsageError(error.into()).into(),
            _ => UnavailableError(error.into()).into(),
        })?;
    print_progress(format_args!(
        "node {node_id} may archive to {}, whose instance ID is {instance_id:?}",
        options.url
    ));
    Ok(())
}
