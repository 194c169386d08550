//! `nuvale receipt`.

use anyhow::Context;
use nuvale_types::StreamId;

use crate::options::ClientOptions;
use crate::proof_printer::print_self_contained_receipt;
use crate::session::Session;

/// Fetch the receipt of one of the member's entries
#[derive(clap::Args)]
#[command(after_help = "\
Exits 1 if a quorum of nodes has no such entry.

Example:
  nuvale receipt --stream 0 --sequence 41")]
pub struct Arguments {
    /// The member's stream
    #[arg(long, value_name = "N", default_value = "0")]
    stream: StreamId,
    /// The entry's index in the stream
    #[arg(long, value_name = "N")]
    sequence: u64,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(Arguments { stream, sequence, client }: Arguments) -> anyhow::Result<()> {
    let mut session = Session::open(&client).await?;
    let receipt = session.client.get_receipt(stream, sequence).await?.with_context(|| {
        format!("stream {stream} has no committed entry with sequence number {sequence}")
    })?;
    session.save_checkpoint().await?;
    print_self_contained_receipt(&receipt, session.client.cluster())
}
