//! `nuvale cutoff`.

use nuvale_client::TimeBound;

use crate::options::ClientOptions;
use crate::proof_printer::print_self_contained;
use crate::session::Session;

/// Print a proof of the ledger's size at a time, for `nuvale verify`
#[derive(clap::Args)]
#[command(after_help = "\
An entry is before the cutoff if its position is below `checkpoint.size`. Every proof for one time has
the same size. A proof discloses no payload, so any key can request it.

Example:
  nuvale cutoff 2027-01-08T17:00:00+01:00 > cutoff.json
  nuvale verify cutoff.json receipts.jsonl")]
pub struct Arguments {
    /// A time that has passed: 2027-01-08T17:00:00+01:00, or a date for its start in UTC
    #[arg(value_name = "TIME")]
    time: TimeBound,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(Arguments { time, client }: Arguments) -> anyhow::Result<()> {
    let session = Session::open(&client).await?;
    let proof = session.client.prove_cutoff(time.into()).await?;
    print_self_contained(&proof, session.client.cluster())
}
