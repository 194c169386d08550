//! `nuvale find`.

use anyhow::ensure;

use crate::exit::classify_as_unknown;
use crate::options::ClientOptions;
use crate::output::is_stdout_closed;
use crate::receipt_pages::print_receipt_pages;
use crate::session::Session;
use crate::time_options::TimeOptions;

/// Print the receipts of the entries with a reference
#[derive(clap::Args)]
#[command(after_help = "\
A member finds the entries that it has sent or received, and an auditor all. Exits 1 if there is none,
which more nodes have then confirmed than may be faulty. A refused key and any other failure exit 3 or 2.

Example:
  nuvale find 8a562c67-ca16-48ba-b074-65581be6f011 --since 2027-01-01")]
pub struct Arguments {
    /// The value of `nuvale append --reference`, byte for byte
    #[arg(value_name = "TEXT")]
    reference: String,
    #[command(flatten)]
    times: TimeOptions,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(Arguments { reference, times, client }: Arguments) -> anyhow::Result<()> {
    let print_matches = async {
        let (times, mut session) = (times.get_range()?, Session::open(&client).await?);
        let mut reader = session.client.find_by_reference(&reference, times);
        print_receipt_pages(&mut session, None, async |max_count| reader.next_page(max_count).await)
            .await
    };
    let count = print_matches.await.map_err(classify_as_unknown)?;
    ensure!(
        count > 0 || is_stdout_closed(),
        "no entry that this key may read has the reference {reference:?}. References compare byte for byte, so check its letter case"
    );
    Ok(())
}
