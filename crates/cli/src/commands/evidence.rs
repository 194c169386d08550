//! `nuvale evidence`.

use nuvale_client::format_evidence_line;

use crate::options::ClientOptions;
use crate::output::print_bytes;
use crate::session::Session;

/// Print the proofs of broken enclaves that the nodes hold
#[derive(clap::Args)]
#[command(after_help = "\
Prints one verified proof per line of JSON, and nothing if there is none. Without --node it asks a
quorum, because a faulty node may hide what it holds.

Example:
  nuvale evidence > evidence.jsonl && nuvale verify evidence.jsonl")]
pub struct Arguments {
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = Session::open_client(&arguments.client).await?;
    let proofs = client.get_evidence().await?;
    let (epochs, mut lines) = (client.cluster().get_epochs(), Vec::new());
    proofs.iter().try_for_each(|evidence| format_evidence_line(&mut lines, evidence, &epochs))?;
    print_bytes(&lines)
}
