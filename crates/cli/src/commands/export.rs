//! `nuvale export`.

use std::io::Write;
use std::pin::pin;

use anyhow::{Context, bail};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use futures::{StreamExt, TryStreamExt, stream};
use nuvale_client::{Client, MemberReader, Reader, TimeRange};
use nuvale_types::{BlockTime, ClientRole, Entry, MemberId, Position};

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
    let source = Source::open(&client, member, times).await?;
    let progress = &start_progress_bar("entries");
    let pages = stream::try_unfold(source, async |mut source| {
        // The request must make progress while this thread is blocked on stdout.
        let (page, source) =
            tokio::spawn(async move { (source.read_page().await, source) }).await?;
        let Some(entries) = page? else { return anyhow::Ok(None) };
        progress.inc(entries.len() as u64);
        progress.set_length(progress.position() + source.count_remaining_entries());
        Ok(Some((entries, source)))
    });
    let tables = pages.map_ok(|entries| {
        let client = client.clone();
        let task = tokio::spawn(async move {
            let positions = Vec::from_iter(entries.iter().map(|(position, _)| *position));
            let times = client.get_block_times(&positions).await?;
            anyhow::Ok(Vec::from_iter(entries.into_iter().zip(times)))
        });
        async { task.await? }
    });
    // The last table gives an export without rows its header.
    let mut tables =
        pin!(tables.try_buffered(PIPELINED_PAGE_COUNT).chain(stream::iter([Ok(Vec::new())])));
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

enum Source {
    Ledger(Box<Reader>),
    Member(MemberReader),
}

impl Source {
    async fn open(
        client: &Client,
        member: Option<MemberId>,
        times: TimeRange,
    ) -> anyhow::Result<Self> {
        let (member, start) = match client.get_role().await? {
            ClientRole::Auditor(_) => (member, Position(0)),
            ClientRole::Member(own_id) if member.is_none_or(|member_id| member_id == own_id) => {
                (Some(own_id), client.cluster().get_epochs().get_member_start(own_id))
            }
            _ => bail!("only a member and the auditors may export that member's entries"),
        };
        // C7: where an older ledger reused the member's ID, its streams start with another's entries.
        Ok(match member.filter(|_| start == Position(0)) {
            Some(member_id) => Self::Member(client.read_member(member_id, times).await?),
            None => {
                Self::Ledger(client.read_range(start, u64::MAX, 0).restrict_to_times(times).into())
            }
        })
    }

    async fn read_page(&mut self) -> anyhow::Result<Option<Vec<(Position, Entry)>>> {
        Ok(match self {
            Self::Ledger(reader) => reader.next_page().await?.map(|page| {
                page.leaves.into_iter().filter_map(|it| Some((it.position, it.entry?))).collect()
            }),
            Self::Member(reader) => Some(reader.next_page().await?).filter(|it| !it.is_empty()),
        })
    }

    fn count_remaining_entries(&self) -> u64 {
        match self {
            Self::Ledger(reader) => reader.count_remaining_leaves(),
            Self::Member(reader) => reader.count_remaining_entries(),
        }
    }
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
