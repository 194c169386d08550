//! `nuvale prove`.

use anyhow::Context;
use nuvale_types::{Checkpoint, Digest, Position};

use crate::options::ClientOptions;
use crate::proof_printer::print_self_contained;
use crate::session::Session;

/// Print an RFC 9162 proof about the current ledger, for `nuvale verify`
#[derive(clap::Args)]
#[command(after_help = "\
A proof discloses no payload, so any key can request it for any position.

Examples:
  nuvale prove inclusion --position 41
  nuvale prove consistency --old-size 1000 --old-root 5dc9...e3f2")]
pub struct Arguments {
    #[command(subcommand)]
    proof: Proof,
}

#[derive(clap::Subcommand)]
enum Proof {
    /// Prove which leaf hash is at a position
    Inclusion {
        /// The position of the leaf
        #[arg(long, value_name = "P")]
        position: Position,
        #[command(flatten)]
        client: ClientOptions,
    },
    /// Prove that an earlier checkpoint is a prefix of the ledger
    Consistency {
        /// The size of the earlier checkpoint
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
        old_size: u64,
        /// The root of the earlier checkpoint, in hex
        #[arg(long, value_name = "HEX", value_parser = parse_digest)]
        old_root: Digest,
        #[command(flatten)]
        client: ClientOptions,
    },
}

fn parse_digest(text: &str) -> Result<Digest, hex::FromHexError> {
    hex::FromHex::from_hex(text).map(Digest)
}

pub async fn run(Arguments { proof }: Arguments) -> anyhow::Result<()> {
    let (Proof::Inclusion { client, .. } | Proof::Consistency { client, .. }) = &proof;
    let mut session = Session::open(client).await?;
    let line = match proof {
        Proof::Inclusion { position, .. } => session.client.prove_inclusion(position).await?,
        Proof::Consistency { old_size: size, old_root: root, .. } => {
            let proof = session.client.prove_consistency(Checkpoint { size, root }).await;
            proof.context("no proof for --old-size and --old-root; check both values")?
        }
    };
    session.save_checkpoint().await?;
    print_self_contained(&line, session.client.cluster())
}
