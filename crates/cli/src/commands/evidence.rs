//! `nuvale evidence`.

use std::pin::pin;

use anyhow::Context;
use futures::StreamExt;

use crate::options::ClientOptions;
use crate::output::print_bytes;
use crate::session::Session;

/// Print the proofs of broken enclaves that the nodes hold
#[derive(clap::Args)]
#[command(after_help = "\
Prints each verified proof as a line of JSON, and nothing if there is none. If its statements are over
1,024 heights apart, lines with the linking headers follow. Without --node it asks a quorum, because
a faulty node may hide what it holds. If such headers are unreadable, it prints the other proofs and fails.

Example:
  nuvale evidence > evidence.jsonl && nuvale verify evidence.jsonl")]
pub struct Arguments {
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let client = Session::open_client(&arguments.client).await?;
    let (mut proofs, mut result) = (pin!(client.stream_evidence().await?), Ok(()));
    while let Some(proof) = proofs.next().await {
        let Ok(evidence) = proof else {
            result = result.and(proof.map(drop));
            continue;
        };
        let mut reader = client.read_evidence_lines(&evidence);
        while let Some(line) = reader.read_line().await? {
            print_bytes(&line)?;
        }
    }
    result.context("a listed pair of distant statements is not printed, because its linking headers are unreadable or refute it")
}
