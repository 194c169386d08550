//! `nuvale export`.

use std::fs::File;
use std::io::stdout;
use std::os::fd::AsFd;
use std::pin::pin;

use anyhow::Context;
use futures::future::OptionFuture;
use nuvale_client::{CSV_HEADER, ExportOptions, RowFormat, format_rows};
use nuvale_types::{MemberId, Position};

use crate::options::ClientOptions;
use crate::output::{
    enlarge_stdout_pipe, is_stdout_closed, print_in_parallel, print_line, start_progress_bar,
    start_progress_counter, wait_until_stdout_closes,
};
use crate::runtime::{exit_on_repeated_signal, listen_for_shutdown};
use crate::session::Session;
use crate::time_options::TimeOptions;

/// Print verified entries as a table, for a database or a spreadsheet
#[derive(clap::Args)]
#[command(after_help = "\
The columns are position, recorded_at, member_id, stream_id, sequence and payload_base64. JSON also
has an entry's envelope. A member exports its own entries, and an auditor everyone's.

Examples:
  nuvale export --from 1200 --follow
  nuvale export --key ledger/auditor.key --since 2027-01-08 --until 2027-01-09 --format csv > day.csv")]
pub struct Arguments {
    #[command(flatten)]
    times: TimeOptions,
    /// The first position. To resume, give the one after the last row
    #[arg(long, value_name = "P", default_value = "0")]
    from: Position,
    /// Wait for new entries, until the range of --until is complete or SIGINT or SIGTERM arrives
    #[arg(long)]
    follow: bool,
    /// Only this member's entries
    #[arg(long, value_name = "M")]
    member: Option<MemberId>,
    /// JSON Lines, or CSV with a header unless stdout is a non-empty file
    #[arg(long, default_value = "jsonl", ignore_case = true)]
    format: Format,
    #[command(flatten)]
    client: ClientOptions,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Format {
    Jsonl,
    Csv,
}

/// Such a file already has a header. A pipe's reader may need one, and would take the first row for it.
fn is_stdout_nonempty_file() -> bool {
    let metadata = stdout().as_fd().try_clone_to_owned().and_then(|it| File::from(it).metadata());
    metadata.is_ok_and(|it| it.is_file() && it.len() > 0)
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { times, from, follow, member: member_id, format, client } = arguments;
    let times = times.get_range_to_follow(follow)?;
    enlarge_stdout_pipe();
    let mut session = Session::open(&client).await?;
    let mut reader = session.client.export(ExportOptions { member_id, from, times, follow });
    let progress = if follow { start_progress_counter } else { start_progress_bar }("entries");
    let shutdown = follow.then(listen_for_shutdown).transpose()?;
    if follow {
        exit_on_repeated_signal()?;
    }
    let mut shutdown = pin!(OptionFuture::from(shutdown));
    let mut closed_stdout = pin!(wait_until_stdout_closes());
    let (mut header, format) = match format {
        Format::Jsonl => (None, RowFormat::JsonLines),
        Format::Csv => ((!is_stdout_nonempty_file()).then_some(CSV_HEADER), RowFormat::Csv),
    };
    while !is_stdout_closed() {
        let rows = tokio::select! {
            biased;
            _ = &mut shutdown, if follow => None,
            () = &mut closed_stdout => None,
            rows = reader.next_page() => rows.context("the export is incomplete")?,
        };
        let last_row = rows.as_ref().and_then(|rows| rows.last());
        session.save_checkpoint_covering(last_row.map_or(0, |row| row.position.next().0)).await?;
        header.take().map(print_line).transpose()?;
        let Some(rows) = rows else { break };
        progress.inc(rows.len() as u64);
        progress.set_length(reader.estimate_total_count());
        print_in_parallel(&rows, |rows, buffer| {
            format_rows(rows, format, buffer);
            Ok(())
        })?;
    }
    Ok(())
}
