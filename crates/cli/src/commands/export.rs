//! `nuvale export`.

use std::io::Write;
use std::pin::pin;

use anyhow::{Context, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use futures::{TryStreamExt, stream};
use nuvale_client::Client;
use nuvale_types::{BlockTime, ClientRole, Entry, Epoch, MemberId, Position};

use crate::options::ClientOptions;
use crate::output::{is_stdout_closed, print_in_parallel, print_line, start_progress_bar};
use crate::session::Session;
use crate::time_options::TimeOptions;

/// The pages whose times are being fetched while an earlier one is printed.
const PIPELINED_PAGE_COUNT: usize = 3;

/// Print verified entries as a table, for a database or a spreadsheet
#[derive(clap::Args)]
#[command(after_help = "\
The columns are position, recorded_at, member_id, stream_id, sequence and payload_base64. A member
exports its own entries, and an auditor everyone's.

Example:
  nuvale export --key ledger/auditor.key --since 2027-01-08 --until 2027-01-09 --format csv > day.csv")]
pub struct Arguments {
    #[command(flatten)]
    times: TimeOptions,
    /// Only this member's entries
    #[arg(long, value_name = "M")]
    member: Option<MemberId>,
    /// JSON Lines, or CSV with a header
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

type Row = ((Position, Entry), BlockTime);

pub async fn run(Arguments { times, member, format, client }: Arguments) -> anyhow::Result<()> {
    let times = times.get_range()?;
    let mut session = Session::open(&client).await?;
    let client = session.client.clone();
    check_access(&client, member).await?;
    let progress = &start_progress_bar("positions");
    let reader = client.read_range(Position(0), u64::MAX, 0).restrict_to_times(times);
    let pages = stream::try_unfold(reader, async |mut reader| {
        let Some(page) = reader.next_page().await? else { return anyhow::Ok(None) };
        progress.inc(page.leaves.len() as u64);
        progress.set_length(progress.position() + reader.count_remaining_leaves());
        Ok(Some((page.leaves, reader)))
    });
    let tables = pages.map_ok(|mut leaves| {
        let client = client.clone();
        let is_selected = move |entry: &Entry| member.is_none_or(|id| id == entry.member_id);
        let task = tokio::spawn(async move {
            leaves.retain(|leaf| leaf.entry.as_ref().is_some_and(is_selected));
            let times = client.get_block_times(&leaves).await?;
            let entries = leaves.into_iter().filter_map(|leaf| Some((leaf.position, leaf.entry?)));
            anyhow::Ok(Vec::from_iter(entries.zip(times)))
        });
        async { task.await? }
    });
    let mut tables = pin!(tables.try_buffered(PIPELINED_PAGE_COUNT));
    let mut needs_header = format == Format::Csv;
    while !is_stdout_closed()
        && let Some(rows) = tables.try_next().await.context("the export is incomplete")?
    {
        let size = rows.last().map_or(0, |((position, _), _)| position.next().0);
        session.save_checkpoint_covering(size).await?;
        if std::mem::take(&mut needs_header) {
            print_line("position,recorded_at,member_id,stream_id,sequence,payload_base64")?;
        }
        print_in_parallel(&rows, |rows, buffer| {
            rows.iter()
                .try_for_each(|row| format_row(buffer, row, format))
                .map_err(serde_json::Error::io)
        })?;
    }
    Ok(())
}

/// A key that may not see the entries would get an empty table.
async fn check_access(client: &Client, member: Option<MemberId>) -> anyhow::Result<()> {
    let may_read = match client.get_role().await? {
        ClientRole::Auditor(_) => true,
        ClientRole::Member(own_id) => member.is_none_or(|member_id| member_id == own_id),
        ClientRole::Operator(_) => false,
    };
    ensure!(may_read, "only a member and the auditors may export that member's entries");
    if let Some(member_id) = member {
        client.refresh_epochs().await?;
        let epochs = client.cluster().get_epochs();
        let mut committees = (0..).map_while(|epoch| epochs.get_committee(Epoch(epoch)).ok());
        ensure!(
            committees.any(|it| it.get_member_key(member_id).is_ok()),
            "the ledger has never had a member {member_id}"
        );
    }
    Ok(())
}

/// No value has a character that JSON or CSV must escape.
fn format_row(buffer: &mut Vec<u8>, row: &Row, format: Format) -> std::io::Result<()> {
    let ((position, Entry { member_id, stream_id, sequence, payload, .. }), time) = row;
    let payload = BASE64_STANDARD.encode(payload);
    match format {
        Format::Jsonl => writeln!(
            buffer,
            "{{\"position\":{position},\"recorded_at\":\"{time}\",\"member_id\":{member_id},\
             \"stream_id\":{stream_id},\"sequence\":{sequence},\"payload_base64\":\"{payload}\"}}"
        ),
        Format::Csv => {
            // A spreadsheet evaluates a cell that starts with `+`. No UTF-8 text is encoded so.
            let prefix = if payload.starts_with('+') { "'" } else { "" };
            writeln!(
                buffer,
                "{position},{time},{member_id},{stream_id},{sequence},{prefix}{payload}"
            )
        }
    }
}
