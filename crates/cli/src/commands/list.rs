//! `nuvale list`.

use anyhow::Context;
use nuvale_client::format_dated_receipts;
use nuvale_types::{MemberId, Receipt, StreamId, StreamKey};

use crate::options::ClientOptions;
use crate::output::{is_stdout_closed, print_in_parallel, start_progress_counter};
use crate::proof_printer::print_receipts;
use crate::session::Session;
use crate::time_options::TimeOptions;

/// Print the receipts of one member's entries, stream by stream
#[derive(clap::Args)]
#[command(after_help = "\
Reads only that member's entries, however large the ledger is.

Examples:
  nuvale list --stream 0 --from-sequence 1000 --count 50
  nuvale list --key ledger/auditor.key --member 17")]
pub struct Arguments {
    /// For an auditor: the member [default: the key's member]
    #[arg(long, value_name = "M")]
    member: Option<MemberId>,
    /// The only stream to list [default: all]
    #[arg(long, value_name = "N")]
    stream: Option<StreamId>,
    /// The first sequence number
    #[arg(long, value_name = "N", default_value_t = 0, requires = "stream")]
    from_sequence: u64,
    /// The most receipts to print [default: all]
    #[arg(long, value_name = "N")]
    count: Option<u64>,
    /// Print {"block_time", "receipt"} per line. --since and --until select by that time, and a receipt's
    /// recorded_at may be later
    #[arg(long)]
    block_times: bool,
    #[command(flatten)]
    times: TimeOptions,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let times = arguments.times.get_range()?;
    let mut session = Session::open(&arguments.client).await?;
    let client = session.client.clone();
    let member_id = match arguments.member {
        Some(member_id) => member_id,
        None => client.get_member_id().await.context("name a member with --member")?,
    };
    let readers = match arguments.stream.map(|stream_id| StreamKey { member_id, stream_id }) {
        Some(stream) => vec![
            client
                .list_receipts(stream, arguments.from_sequence, times)
                .limit_count(arguments.count),
        ],
        None => client.list_member_receipts(member_id, times).await?,
    };
    let progress = start_progress_counter("receipts listed");
    let mut remaining_count = arguments.count.unwrap_or(u64::MAX);
    for mut reader in readers {
        while remaining_count > 0 && !is_stdout_closed() {
            let receipts = reader.next_page(remaining_count).await?;
            let receipt_count = receipts.len() as u64;
            if receipt_count == 0 {
                break;
            }
            session.save_checkpoint().await?;
            if arguments.block_times {
                print_in_parallel(&client.date_receipts(receipts).await?, |receipts, buffer| {
                    format_dated_receipts(buffer, receipts)
                })?;
            } else {
                print_receipts(&receipts, Receipt::clone)?;
            }
            progress.inc(receipt_count);
            remaining_count -= receipt_count;
        }
    }
    Ok(())
}
