//! `nuvale init`.

use std::path::PathBuf;

use nuvale_setup::ClusterSpecification;
use nuvale_types::CommitRule;

use crate::exit::ClassifyError;
use crate::options::ClusterDirectoryOption;
use crate::output::print_progress;

/// Create the keys, counters and genesis configuration of a cluster
#[derive(clap::Args)]
#[command(after_help = "\
Never overwrites a file. Node I listens for peers on port P+4I, for clients on P+4I+1 and for
metrics on P+4I+2.

Examples:
  nuvale init --cluster-dir ledger
  nuvale init --cluster-dir ledger --nodes 9 --max-faulty 2 --hosts 10.0.1.5,10.0.2.5,10.0.3.5")]
pub struct Arguments {
    #[command(flatten)]
    pub cluster_directory: ClusterDirectoryOption,
    /// The number of nodes, 4 to 256
    #[arg(long, value_name = "N", default_value_t = ClusterSpecification::default().node_count)]
    nodes: u16,
    /// The number of broken enclaves to tolerate [default: (N-1)/3]
    #[arg(long, value_name = "F")]
    max_faulty: Option<u16>,
    /// The number of member keys
    #[arg(long, value_name = "M", default_value_t = ClusterSpecification::default().member_count)]
    members: u32,
    /// Host names or IP addresses: one per node, or fewer to assign them round-robin
    #[arg(long, value_name = "H0,H1,...", value_delimiter = ',')]
    #[arg(default_values_t = ClusterSpecification::default().hosts)]
    hosts: Vec<String>,
    /// The first port
    #[arg(long, value_name = "P", default_value_t = ClusterSpecification::default().base_port)]
    base_port: u16,
    /// Keep data/ and enclave/ of node I under S/I/ instead of D/nodes/I/, and record S as the default
    #[arg(long = "state-dir", value_name = "S")]
    pub state_directory: Option<PathBuf>,
    /// Allow `nuvale fault` to break enclaves; never use this in production
    #[arg(long)]
    test_ledger: bool,
    /// `enclave-only` commits at a majority, which one broken enclave can fork; needs --test-ledger
    #[arg(long, value_name = "RULE", default_value = "hybrid", ignore_case = true)]
    commit_rule: CommitRuleArgument,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum CommitRuleArgument {
    Hybrid,
    EnclaveOnly,
}

impl Arguments {
    pub fn build_specification(&self) -> ClusterSpecification {
        ClusterSpecification {
            node_count: self.nodes,
            max_faulty: self.max_faulty,
            member_count: self.members,
            hosts: self.hosts.iter().map(|host| host.trim().to_owned()).collect(),
            base_port: self.base_port,
            test_ledger: self.test_ledger,
            commit_rule: match self.commit_rule {
                CommitRuleArgument::Hybrid => CommitRule::Hybrid,
                CommitRuleArgument::EnclaveOnly => CommitRule::EnclaveOnly,
            },
            ..Default::default()
        }
    }
}

pub fn run(arguments: &Arguments) -> anyhow::Result<()> {
    let directory = arguments.cluster_directory.get_directory();
    let cluster = arguments.build_specification().generate(&directory).or_usage_error()?;
    let configuration = cluster.write(arguments.state_directory.as_deref())?;
    print_progress(format_args!(
        "created ledger {} in {}: {} nodes, max_faulty = {}, {} members",
        configuration.compute_digest(),
        directory.path().display(),
        configuration.nodes.len(),
        configuration.max_faulty,
        configuration.members.len(),
    ));
    Ok(())
}
