//! `nuvale fault`.

use anyhow::{Context, ensure};

use nuvale_client::{Client, ClientOptions, Cluster};
use nuvale_testkit::faults::BehaviorSet;
use nuvale_types::NodeId;

use crate::exit::ClassifyError;
use crate::options::{ClusterDirectoryOption, TimeoutOption};
use crate::output::print_progress;

/// Make a node of a test ledger misbehave
#[derive(clap::Args)]
#[command(after_help = "\
Behaviors:
  none              Follow the protocol again
  equivocate        As leader, send conflicting blocks to two halves; as follower, vote twice
  hide-votes        Send reports that omit the last vote
  withhold-batches  Send batches to the leader alone, and as leader to nobody
  withhold-votes    Send no votes
  misdate-blocks    Date its blocks 30 days ahead
  censor            As leader, leave out the submissions of member 0
  slow-leader       As leader, delay proposals
  abuse-rejoins     End views with rejoin records, and be silent as leader
  forge-entries     Send entries that no member signed

Example:
  nuvale fault --cluster-dir ledger --node 1 equivocate")]
pub struct Arguments {
    #[command(flatten)]
    cluster_directory: ClusterDirectoryOption,
    /// The node to break
    #[arg(long, value_name = "I")]
    node: NodeId,
    #[command(flatten)]
    timeout: TimeoutOption,
    /// One of the behaviors below, or several with commas between them
    #[arg(value_parser = validate_behavior)]
    behavior: String,
}

fn validate_behavior(names: &str) -> Result<String, String> {
    names.parse::<BehaviorSet>().map(|_| names.to_owned())
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let directory = arguments.cluster_directory.get_directory();
    let cluster = Cluster::open(directory.get_cluster_file()).or_usage_error()?;
    let committee = cluster.get_committee();
    ensure!(
        committee.configuration().test_ledger,
        "faults need a test ledger; create one with `nuvale init --test-ledger`"
    );
    let key = directory.read_operator_key(&committee).or_usage_error()?;
    let options = ClientOptions { timeout: arguments.timeout.duration, ..Default::default() };
    let client = Client::new(cluster, key, options);
    let (node_id, behavior) = (arguments.node, arguments.behavior);
    let result = client.set_fault(node_id, &behavior).await;
    result.with_context(|| format!("cannot set behavior {behavior:?}"))?;
    print_progress(format_args!("node {node_id} now has behavior {behavior}"));
    Ok(())
}
