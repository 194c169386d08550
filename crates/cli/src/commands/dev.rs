//! `nuvale dev`.

use std::time::Duration;

use anyhow::ensure;
use nuvale_api::files::read_cluster_file;
use nuvale_testkit::local_cluster::{ControlServer, LocalCluster, StatePart, WaitError};

use super::init;
use crate::exit::ClassifyError;
use crate::output::{print_line, print_progress};
use crate::runtime::listen_for_shutdown;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// Run a whole cluster on this machine, and create it if needed
#[derive(clap::Args)]
#[group(skip)]
#[command(after_help = "\
Prints `ready` when all nodes are active, and stops them on SIGINT or SIGTERM. Each node is its own
process and logs to D/nodes/I/node.log. If the cluster exists, only --state-dir and --shape-links
apply.

Example:
  nuvale dev --cluster-dir ledger --test-ledger")]
pub struct Arguments {
    #[command(flatten)]
    init: init::Arguments,
    /// Connect the nodes through a proxy, so that `bench --faults` can partition and slow their links.
    /// Needs a test ledger
    #[arg(long)]
    shape_links: bool,
}

pub async fn run(Arguments { init, shape_links }: Arguments) -> anyhow::Result<()> {
    let shutdown = listen_for_shutdown()?;
    let directory = init.cluster_directory.get_directory();
    if directory.get_cluster_file().exists() {
        read_cluster_file(directory.get_cluster_file()).or_usage_error()?;
        print_progress(format_args!(
            "using the existing cluster in {}",
            directory.path().display()
        ));
    } else {
        init::run(&init)?;
    }
    let mut cluster =
        LocalCluster::open(std::env::current_exe()?, directory, init.state_directory)?;
    check_counters_exist(&cluster).or_usage_error()?;
    if shape_links {
        cluster.shape_links().or_usage_error()?;
    }
    let outcome = tokio::select! {
        outcome = supervise_nodes(&mut cluster) => outcome,
        () = shutdown => Ok(()),
    };
    cluster.stop_nodes(&cluster.list_running_nodes()).await?;
    outcome
}

/// With no counter at all, every node would record lost state (R2) and none could ever vote.
fn check_counters_exist(cluster: &LocalCluster) -> anyhow::Result<()> {
    let mut node_ids = cluster.list_nodes().into_iter();
    ensure!(
        node_ids.any(|node_id| cluster.get_state_path(node_id, StatePart::Counter).exists()),
        "no node has an enclave directory; pass the --state-dir that holds the nodes' state"
    );
    Ok(())
}

/// Returns only if a node fails before all are ready. After that, nodes may be killed and
/// restarted by hand.
async fn supervise_nodes(cluster: &mut LocalCluster) -> anyhow::Result<()> {
    cluster.start_all_nodes()?;
    for node_id in cluster.list_nodes() {
        let (pid, log_file) = (cluster.get_pid(node_id)?, cluster.get_log_file(node_id));
        print_progress(format_args!("node {node_id}: pid {pid}, log {}", log_file.display()));
    }
    while let Err(error) = cluster.wait_until_ready(PROGRESS_INTERVAL).await {
        match error {
            WaitError::Timeout { .. } => print_progress(format_args!("{error}; still waiting")),
            WaitError::Exit(exit) => return Err(exit.into()),
        }
    }
    let mut control = ControlServer::bind(cluster)
        .inspect_err(|error| print_progress(format_args!("`bench --faults` is off: {error:#}")));
    print_line("ready")?;
    loop {
        let exit = match &mut control {
            Ok(control) => control.serve_until_exit(cluster).await,
            Err(_) => cluster.wait_for_exit().await,
        };
        print_progress(format_args!(
            "{exit}\nto restart it: {:?}",
            cluster.build_node_command(exit.node_id)
        ));
    }
}
