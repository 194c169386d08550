//! `nuvale evidence`.

use crate::options::ClientOptions;
use crate::output::print_bytes;
use crate::session::Session;

/// Print the proofs of broken enclaves that the nodes hold
#[derive(clap::Args)]
#[command(after_help = "\
Prints each verified proof as a line of JSON, and nothing if there is none. If its statements are over
1,024 heights apart, lines with the linking headers follow. Without --node it asks a quorum, because
a faulty node may hide what it holds.

Example:
  nuvale evidence > evidence.jsonl && nuvale verify evidence.jsonl")]
pub struct Arguments {
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = Session::open_client(&arguments.client).await?;
    for evidence in client.get_evidence().await? {
        let mut reader = client.read_evidence_lines(&evidence);
        while let Some(line) = reader.read_line().await? {
            print_bytes(&line)?;
        }
    }
    Ok(())
}
