//! One module per subcommand, each with its `Arguments` and its `run` function.

mod append;
mod archive;
mod audit;
mod bench;
mod block;
mod certificates;
mod check;
mod configuration;
mod cutoff;
mod demo;
mod dev;
mod enclave;
mod epochs;
mod evidence;
mod export;
mod fault;
mod find;
mod gateway;
mod genesis;
mod inbox;
mod init;
mod keygen;
mod list;
mod node;
mod prove;
mod read;
mod receipt;
mod recovery;
mod service_user;
mod statement;
mod status;
mod verify;
mod wipe;

use crate::exit::classify_resource_limit;
use crate::runtime::block_on;

#[derive(clap::Subcommand)]
pub enum Command {
    Demo(demo::Arguments),
    Init(init::Arguments),
    Node(node::Arguments),
    Enclave(enclave::Arguments),
    Dev(dev::Arguments),
    Append(append::Arguments),
    Read(read::Arguments),
    Receipt(receipt::Arguments),
    List(list::Arguments),
    Inbox(inbox::Arguments),
    Find(find::Arguments),
    Statement(statement::Arguments),
    Export(export::Arguments),
    Cutoff(cutoff::Arguments),
    Prove(prove::Arguments),
    Verify(verify::Arguments),
    Epochs(epochs::Arguments),
    Gateway(gateway::Arguments),
    Certificates(certificates::Arguments),
    Audit(audit::Arguments),
    Bench(bench::Arguments),
    BenchMerge(bench::MergeArguments),
    Check(check::Arguments),
    Evidence(evidence::Arguments),
    Status(status::Arguments),
    Keygen(keygen::Arguments),
    Genesis(genesis::Arguments),
    Configuration(configuration::Arguments),
    Block(block::Arguments),
    Recovery(recovery::Arguments),
    Archive(archive::Arguments),
    Wipe(wipe::Arguments),
    Fault(fault::Arguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        let outcome = match self {
            Self::Demo(demo::Arguments) => block_on(demo::run()),
            Self::Init(arguments) => init::run(&arguments),
            Self::Dev(arguments) => block_on(dev::run(arguments)),
            Self::Append(arguments) => block_on(append::run(arguments)),
            Self::Read(arguments) => block_on(read::run(arguments)),
            Self::Receipt(arguments) => block_on(receipt::run(arguments)),
            Self::List(arguments) => block_on(list::run(arguments)),
            Self::Inbox(arguments) => block_on(inbox::run(arguments)),
            Self::Find(arguments) => block_on(find::run(arguments)),
            Self::Statement(arguments) => block_on(statement::run(arguments)),
            Self::Export(arguments) => block_on(export::run(arguments)),
            Self::Cutoff(arguments) => block_on(cutoff::run(arguments)),
            Self::Prove(arguments) => block_on(prove::run(arguments)),
            Self::Node(arguments) => return node::run(arguments),
            Self::Enclave(arguments) => return enclave::run(arguments),
            Self::Verify(arguments) => verify::run(arguments),
            Self::Epochs(arguments) => block_on(epochs::run(arguments)),
            Self::Gateway(arguments) => block_on(gateway::run(arguments)),
            Self::Certificates(arguments) => block_on(certificates::run(&arguments)),
            Self::Audit(arguments) => block_on(audit::run(arguments)),
            Self::Bench(arguments) => block_on(bench::run(arguments)),
            Self::BenchMerge(arguments) => bench::run_merge(&arguments),
            Self::Check(arguments) => check::run(&arguments),
            Self::Evidence(arguments) => block_on(evidence::run(arguments)),
            Self::Status(arguments) => block_on(status::run(arguments)),
            Self::Keygen(arguments) => keygen::run(arguments),
            Self::Genesis(arguments) => genesis::run(&arguments),
            Self::Configuration(arguments) => configuration::run(arguments),
            Self::Block(arguments) => block::run(&arguments),
            Self::Recovery(arguments) => recovery::run(arguments),
            Self::Archive(arguments) => archive::run(arguments),
            Self::Wipe(arguments) => block_on(wipe::run(arguments)),
            Self::Fault(arguments) => block_on(fault::run(arguments)),
        };
        outcome.map_err(classify_resource_limit)
    }
}
