//! `nuvale statement`.

use anyhow::Context;
use nuvale_client::{StatementReader, TimeBound, TimeRange, format_statement_line};
use nuvale_types::{MemberId, Receipt};

use crate::exit::ClassifyError;
use crate::options::ClientOptions;
use crate::output::{print_bytes, print_in_parallel};
use crate::receipt_pages::print_pages_with;
use crate::session::Session;

/// Print everything that a member has sent and received between two cutoffs, for `nuvale verify`
#[derive(clap::Args)]
#[command(after_help = "\
The first line proves both cutoffs, and how many entries lie between them. The receipts of the sent
entries follow, and then those of the received ones. `nuvale verify` checks offline that none is missing.

Example:
  nuvale statement --since 2027-01-07T17:00:00Z --until 2027-01-08T17:00:00Z > statement.jsonl
  nuvale verify statement.jsonl")]
pub struct Arguments {
    /// For an auditor: the member [default: the key's member]
    #[arg(long, value_name = "M")]
    member: Option<MemberId>,
    /// The first cutoff: 2027-01-07T17:00:00+01:00, or a date in UTC [default: the ledger's start]
    #[arg(long, value_name = "TIME")]
    since: Option<TimeBound>,
    /// The second cutoff, which has passed
    #[arg(long, value_name = "TIME")]
    until: TimeBound,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(Arguments { member, since, until, client }: Arguments) -> anyhow::Result<()> {
    let since = TimeRange::from_bounds(since, Some(until)).or_usage_error()?.since;
    let mut session = Session::open(&client).await?;
    let member_id = match member {
        Some(member_id) => member_id,
        None => session.client.get_member_id().await.context("name a member with --member")?,
    };
    let (mut reader, mut line) =
        (session.client.read_statement(member_id, since, until.into()).await?, Vec::new());
    format_statement_line(&mut line, reader.statement(), &session.client.cluster().get_epochs())?;
    print_bytes(&line)?;
    let read_page = async |max_count| reader.next_page(max_count).await;
    let print_page = |receipts: &[Receipt]| {
        print_in_parallel(receipts, |receipts, buffer| {
            StatementReader::format_marked_receipts(buffer, receipts.iter().cloned())
        })
    };
    print_pages_with(&mut session, None, read_page, print_page).await.map(drop)
}
