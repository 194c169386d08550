//! `nuvale epochs`.

use crate::options::ClientOptions;
use crate::output::print_json;
use crate::session::Session;

/// Print the proofs of all configuration changes, for `nuvale verify --epochs`
#[derive(clap::Args)]
#[command(after_help = "\
Commands keep the same content in cluster.epochs.json, beside cluster.toml, if that directory is
writable. It has no secrets.

Example:
  nuvale epochs > epochs.json && nuvale verify --epochs epochs.json receipts.jsonl")]
pub struct Arguments {
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    print_json(&Session::fetch_epochs(&arguments.client).await?.list_stored_proofs())
}
