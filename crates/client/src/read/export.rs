//! Reads entries with their block times, for a consumer that needs no proofs.

use std::io::Write;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use nuvale_types::{BlockTime, ClientRole, Entry, MemberId, Position};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use super::leaf_reader::Reader;
use super::member_reader::MemberReader;
use super::position_search::PositionSearch;
use super::times::TimeRange;
use crate::display_controls::format_json;
use crate::{Client, Error};

/// The pages whose times are being fetched while the caller processes an earlier one.
const PIPELINED_PAGE_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, Default)]
pub struct ExportOptions {
    /// By default a member reads its own entries, and an auditor everyone's.
    pub member_id: Option<MemberId>,
    /// To resume, pass the position after the last entry that was processed.
    pub from: Position,
    pub times: TimeRange,
    /// Waits for new entries, until `times` is complete.
    pub follow: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DatedEntry {
    pub position: Position,
    /// Decides the time ranges that the entry is in.
    pub block_time: BlockTime,
    pub entry: Entry,
}

type PageTask = AbortOnDropHandle<Result<Vec<DatedEntry>, Error>>;

impl Client {
    /// Reads verified entries in the order of their positions. One member's export reads only that member's
    /// entries, however large the ledger is.
    pub fn export(&self, options: ExportOptions) -> ExportReader {
        ExportReader { client: self.clone(), options, pipeline: None, total_count: Arc::default() }
    }

    /// Returns `None` for all members.
    async fn resolve_exported_member(
        &self,
        member_id: Option<MemberId>,
    ) -> Result<Option<MemberId>, Error> {
        match (self.get_role().await?, member_id) {
            (ClientRole::Auditor(_), None) => Ok(None),
            (ClientRole::Auditor(_), Some(id)) => self.check_member(id).await.map(|()| member_id),
            (ClientRole::Member(own_id), _) if member_id.is_none_or(|id| id == own_id) => {
                Ok(Some(own_id))
            }
            _ => Err(Error::ForeignEntries),
        }
    }
}

pub struct ExportReader {
    client: Client,
    /// `from` advances with each page.
    options: ExportOptions,
    pipeline: Option<Pipeline>,
    total_count: Arc<AtomicU64>,
}

struct Pipeline {
    pages: mpsc::Receiver<PageTask>,
    next_page: Option<PageTask>,
    /// `None` once it has succeeded.
    producer: Option<AbortOnDropHandle<Result<(), Error>>>,
}

impl Pipeline {
    async fn take_page(&mut self) -> Result<Option<Vec<DatedEntry>>, Error> {
        if self.next_page.is_none() {
            self.next_page = self.pages.recv().await;
        }
        if let Some(task) = &mut self.next_page {
            let result = task.await;
            self.next_page = None;
            return result.unwrap_or(Err(Error::Shutdown)).map(Some);
        }
        if let Some(producer) = &mut self.producer {
            producer.await.unwrap_or(Err(Error::Shutdown))?;
            self.producer = None;
        }
        Ok(None)
    }
}

impl ExportReader {
    /// Fails as the first page would for the key or `member_id`, without waiting for an entry.
    pub async fn check_access(&self) -> Result<(), Error> {
        self.client.resolve_exported_member(self.options.member_id).await.map(drop)
    }

    /// Returns at least one entry, or `None` after the last. After an error or a cancellation, the next call
    /// continues at the same position.
    pub async fn next_page(&mut self) -> Result<Option<Vec<DatedEntry>>, Error> {
        let pipeline = self.pipeline.get_or_insert_with(|| {
            let (sender, pages) = mpsc::channel(PIPELINED_PAGE_COUNT);
            let (client, total_count) = (self.client.clone(), self.total_count.clone());
            let producer = tokio::spawn(produce_pages(client, self.options, sender, total_count));
            Pipeline { pages, next_page: None, producer: Some(AbortOnDropHandle::new(producer)) }
        });
        let page = pipeline.take_page().await.inspect_err(|_| self.pipeline = None)?;
        if let Some(last) = page.as_ref().and_then(|page| page.last()) {
            self.options.from = last.position.next();
        }
        Ok(page)
    }

    /// The entries that are known so far, returned or not, for a progress bar.
    pub fn estimate_total_count(&self) -> u64 {
        self.total_count.load(Ordering::Relaxed)
    }
}

async fn produce_pages(
    client: Client,
    options: ExportOptions,
    pages: mpsc::Sender<PageTask>,
    total_count: Arc<AtomicU64>,
) -> Result<(), Error> {
    let (mut source, mut read_count) = (Source::open(&client, options).await?, 0);
    while let Ok(permit) = pages.reserve().await
        && let Some(entries) = source.read_page().await?
    {
        read_count += entries.len() as u64;
        total_count.store(source.count_remaining().saturating_add(read_count), Ordering::Relaxed);
        if !entries.is_empty() {
            permit
                .send(AbortOnDropHandle::new(tokio::spawn(date_entries(client.clone(), entries))));
        }
    }
    Ok(())
}

async fn date_entries(
    client: Client,
    entries: Vec<(Position, Entry)>,
) -> Result<Vec<DatedEntry>, Error> {
    let positions = Vec::from_iter(entries.iter().map(|(position, _)| *position));
    let pairs = entries.into_iter().zip(client.get_block_times(&positions).await?);
    Ok(pairs
        .map(|((position, entry), block_time)| DatedEntry { position, block_time, entry })
        .collect())
}

enum Source {
    /// With the only member to export, because a faulty node can send the content of any leaf.
    Ledger(Box<Reader>, Option<MemberId>),
    Member(MemberReader),
}

impl Source {
    async fn open(client: &Client, options: ExportOptions) -> Result<Self, Error> {
        let ExportOptions { member_id, from, times, follow } = options;
        let member_id = client.resolve_exported_member(member_id).await?;
        // C7: where an older ledger reused the member's ID, its streams start with another's entries.
        let visible_start = client.get_visible_start();
        let from = from.max(visible_start);
        if let Some(member_id) = member_id.filter(|_| visible_start == Position(0)) {
            let search = PositionSearch { times, start: from.0, is_following: follow };
            return Ok(Self::Member(client.search_member(member_id, search).await?));
        }
        let reader = match follow {
            true => client.follow(from, u64::MAX, 0),
            false => client.read_range(from, u64::MAX, 0),
        };
        Ok(Self::Ledger(reader.restrict_to_times(times).into(), member_id))
    }

    async fn read_page(&mut self) -> Result<Option<Vec<(Position, Entry)>>, Error> {
        Ok(match self {
            Self::Ledger(reader, member_id) => reader.next_page().await?.map(|page| {
                (page.leaves.into_iter().filter_map(|it| Some((it.position, it.entry?))))
                    .filter(|(_, entry)| member_id.is_none_or(|id| id == entry.member_id))
                    .collect()
            }),
            Self::Member(reader) => Some(reader.next_page().await?).filter(|it| !it.is_empty()),
        })
    }

    fn count_remaining(&self) -> u64 {
        match self {
            Self::Ledger(reader, _) => reader.count_remaining_leaves(),
            Self::Member(reader) => reader.count_remaining_entries(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowFormat {
    JsonLines,
    /// Under [`CSV_HEADER`].
    Csv,
}

pub const CSV_HEADER: &str = "position,recorded_at,member_id,stream_id,sequence,payload_base64";

/// Appends one line per entry. Only JSON has the envelope, and no other value has a character to escape.
pub fn format_rows(rows: &[DatedEntry], format: RowFormat, buffer: &mut Vec<u8>) {
    let mut payload = String::new();
    for block in rows.chunk_by(|left, right| left.block_time == right.block_time) {
        let time = block[0].block_time.to_string();
        for DatedEntry { position, entry, .. } in block {
            let Entry { member_id, stream_id, sequence, .. } = entry;
            payload.clear();
            BASE64_STANDARD.encode_string(&entry.payload, &mut payload);
            // A spreadsheet evaluates a cell that starts with `+`. No UTF-8 text is encoded so.
            let quote = if payload.starts_with('+') { "'" } else { "" };
            let envelope =
                entry.get_envelope().filter(|_| format == RowFormat::JsonLines).map(|fields| {
                    let json = format_json(&fields.to_envelope()).expect("it is valid JSON");
                    format!("\"envelope\":{json},")
                });
            let envelope = envelope.unwrap_or_default();
            let result = match format {
                RowFormat::JsonLines => writeln!(
                    buffer,
                    "{{\"position\":{position},\"recorded_at\":\"{time}\",\"member_id\":{member_id},\
                     \"stream_id\":{stream_id},\"sequence\":{sequence},{envelope}\"payload_base64\":\"{payload}\"}}"
                ),
                RowFormat::Csv => writeln!(
                    buffer,
                    "{position},{time},{member_id},{stream_id},{sequence},{quote}{payload}"
                ),
            };
            result.expect("a `Vec` accepts every write");
        }
    }
}
