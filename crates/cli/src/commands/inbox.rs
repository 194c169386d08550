//! `nuvale inbox`.

use anyhow::Context;
use nuvale_types::{MemberId, Position};

use crate::options::ClientOptions;
use crate::receipt_pages::print_receipt_pages;
use crate::runtime::{exit_on_repeated_signal, listen_for_shutdown};
use crate::session::Session;
use crate::time_options::TimeOptions;

/// Print the receipts of the entries that a member has received
#[derive(clap::Args)]
#[command(after_help = "\
Prints one receipt per line of JSON, in the order of their positions. Other nodes confirm each page,
so no node can omit an entry. To resume, pass the last position plus 1 as --from.

Examples:
  nuvale inbox --since 2027-01-08
  nuvale inbox --from 1200 --follow")]
pub struct Arguments {
    /// For an auditor: the member [default: the key's member]
    #[arg(long, value_name = "M")]
    member: Option<MemberId>,
    /// The first position
    #[arg(long, value_name = "P", default_value = "0")]
    from: Position,
    /// The most receipts to print [default: all]
    #[arg(long, value_name = "N")]
    count: Option<u64>,
    /// Wait for new entries, until --count is reached, the range of --until is complete, or SIGINT or SIGTERM arrives
    #[arg(long)]
    follow: bool,
    #[command(flatten)]
    times: TimeOptions,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { member, from, count, follow, times, client } = arguments;
    let (times, mut session) = (times.get_range_to_follow(follow)?, Session::open(&client).await?);
    let member_id = match member {
        Some(member_id) => member_id,
        None => session.client.get_member_id().await.context("name a member with --member")?,
    };
    let mut reader = match follow {
        true => session.client.follow_inbox(member_id, from, times),
        false => session.client.read_inbox(member_id, from, times),
    };
    if !follow {
        return print_receipt_pages(&mut session, count, async |max_count| {
            reader.next_page(max_count).await
        })
        .await
        .map(drop);
    }
    let mut shutdown = std::pin::pin!(listen_for_shutdown()?);
    exit_on_repeated_signal()?;
    let read_page = async |max_count| {
        tokio::select! {
            biased;
            () = &mut shutdown => Ok(Vec::new()),
            page = reader.next_page(max_count) => page,
        }
    };
    print_receipt_pages(&mut session, count, read_page).await.map(drop)
}
