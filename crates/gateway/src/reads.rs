//! The routes that read.

use std::sync::Arc;

use axum::Extension;
use axum::extract::{Path, Query, State};
use axum::response::{IntoResponse, Response};
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use nuvale_client::{
    CheckpointLine, ListPart, ReceiptReader, TimeBound, TimeRange, format_dated_receipts,
    format_leaves, format_line, format_receipts,
};
use nuvale_types::{CutoffProof, MemberId, Position, Receipt, StreamId, StreamKey};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::budget::Reservation;
use crate::connection::ConnectionState;
use crate::error::{ApiError, ErrorCode};
use crate::responses::{JsonLine, mark_list, stream_lines};
use crate::routes::{Gateway, Parsed};

/// Each holds up to five pages of about 2 MiB, and all share 32 more.
pub const MAX_RANGE_READS: usize = 64;
const CHUNK_RECEIPT_COUNT: usize = 64;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberQuery {
    member_id: Option<MemberId>,
    #[serde(default)]
    min_size: u64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReceiptsQuery {
    member_id: Option<MemberId>,
    #[serde(default)]
    min_size: u64,
    #[serde(default)]
    from_sequence: u64,
    #[serde(default)]
    block_times: bool,
    count: Option<u64>,
    since: Option<TimeBound>,
    until: Option<TimeBound>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct EntriesQuery {
    from: u64,
    count: Option<u64>,
    min_size: u64,
    follow: bool,
    since: Option<TimeBound>,
    until: Option<TimeBound>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CutoffQuery {
    time: TimeBound,
}

impl Gateway {
    /// Raises the client's checkpoint to `min_size`, so that the read includes an append that another
    /// gateway has acknowledged (P3). Returns the member whose streams are read.
    async fn prepare_read(&self, query: MemberQuery) -> Result<MemberId, ApiError> {
        let MemberQuery { member_id, min_size } = query;
        if min_size > self.client.get_highest_checkpoint().size {
            self.client.read(Position(0), 0, min_size).await?;
        }
        match member_id {
            Some(member_id) => Ok(member_id),
            None => Ok(self.client.get_member_id().await?),
        }
    }
}

pub fn build_time_range(
    since: Option<TimeBound>,
    until: Option<TimeBound>,
) -> Result<TimeRange, ApiError> {
    TimeRange::from_bounds(since, until)
        .map_err(|error| ErrorCode::InvalidRequest.with_message(error))
}

/// Call it before the read, which then treats the range as ended if the header does.
pub fn build_range_header(times: TimeRange) -> Option<[(&'static str, &'static str); 1]> {
    times
        .until
        .map(|_| [("nuvale-time-range", if times.has_ended() { "complete" } else { "open" })])
}

pub async fn list_streams(
    State(gateway): State<Arc<Gateway>>,
    query: Parsed<Query<MemberQuery>>,
) -> Result<JsonLine<Value>, ApiError> {
    let member_id = gateway.prepare_read(query?.0).await?;
    let stream_ids = gateway.client.list_streams(member_id).await?;
    Ok(JsonLine(json!({"member_id": member_id, "stream_ids": stream_ids})))
}

pub async fn get_stream(
    State(gateway): State<Arc<Gateway>>,
    path: Parsed<Path<StreamId>>,
    query: Parsed<Query<MemberQuery>>,
) -> Result<JsonLine<Value>, ApiError> {
    let (stream_id, member_id) = (path?.0, gateway.prepare_read(query?.0).await?);
    let next_sequence =
        gateway.client.get_next_sequence(StreamKey { member_id, stream_id }).await?;
    Ok(JsonLine(
        json!({"member_id": member_id, "stream_id": stream_id, "next_sequence": next_sequence}),
    ))
}

pub async fn get_receipt(
    State(gateway): State<Arc<Gateway>>,
    path: Parsed<Path<(StreamId, u64)>>,
    query: Parsed<Query<MemberQuery>>,
) -> Result<JsonLine<Receipt>, ApiError> {
    let Path((stream_id, sequence)) = path?;
    let member_id = gateway.prepare_read(query?.0).await?;
    let mut receipts =
        gateway.client.read_stream(StreamKey { member_id, stream_id }, sequence, 1).await?;
    gateway.checkpoint_saver.save_checkpoint()?;
    receipts.pop().map(JsonLine).ok_or_else(|| {
        ErrorCode::NotFound.with_message(format_args!(
            "stream {stream_id} has no committed entry with sequence number {sequence}"
        ))
    })
}

pub async fn list_receipts(
    State(gateway): State<Arc<Gateway>>,
    Extension(connection): Extension<Arc<ConnectionState>>,
    path: Parsed<Path<StreamId>>,
    query: Parsed<Query<ReceiptsQuery>>,
) -> Result<Response, ApiError> {
    let Query(ReceiptsQuery {
        member_id,
        min_size,
        from_sequence,
        block_times,
        count,
        since,
        until,
    }) = query?;
    let member_id = gateway.prepare_read(MemberQuery { member_id, min_size }).await?;
    let stream = StreamKey { stream_id: path?.0, member_id };
    let times = build_time_range(since, until)?;
    let header = build_range_header(times);
    let reader = gateway.client.list_receipts(stream, from_sequence, times).limit_count(count);
    let read_page = move |(gateway, mut reader): (Arc<Gateway>, ReceiptReader)| async move {
        let receipts = reader.next_page(u64::MAX).await?;
        gateway.checkpoint_saver.save_checkpoint()?;
        let Some(start) = receipts.first().map(|it| it.entry.sequence) else { return Ok(None) };
        let chunks = match block_times {
            true => {
                let receipts = gateway.client.date_receipts(receipts).await?;
                format_in_chunks(start, receipts, |text, chunk| format_dated_receipts(text, &chunk))
            }
            false => format_in_chunks(start, receipts, format_receipts),
        };
        anyhow::Ok(Some((chunks, (gateway, reader))))
    };
    let pages = mark_list(stream::try_unfold((gateway.clone(), reader), read_page).try_flatten());
    Ok((header, stream_pages(&gateway, connection, pages).await?).into_response())
}

/// Formats each chunk only when the connection can send it. Every receipt repeats its certificate, so a
/// page's text is many times larger than the page.
pub fn format_in_chunks<Item: Send + 'static>(
    mut next_sequence: u64,
    items: Vec<Item>,
    format_chunk: fn(&mut Vec<u8>, Vec<Item>) -> serde_json::Result<()>,
) -> BoxStream<'static, anyhow::Result<ListPart>> {
    let format_text = move |chunk: Vec<Item>| {
        let indexes = next_sequence..next_sequence + chunk.len() as u64;
        next_sequence = indexes.end;
        let mut text = Vec::new();
        format_chunk(&mut text, chunk)?;
        Ok(ListPart { text, indexes })
    };
    stream::iter(items).chunks(CHUNK_RECEIPT_COUNT).map(format_text).boxed()
}

pub async fn read_entries(
    State(gateway): State<Arc<Gateway>>,
    Extension(connection): Extension<Arc<ConnectionState>>,
    query: Parsed<Query<EntriesQuery>>,
) -> Result<Response, ApiError> {
    let Query(EntriesQuery { from, count, min_size, follow, since, until }) = query?;
    let times = build_time_range(since, until)?;
    let (client, count) = (&gateway.client, count.unwrap_or(u64::MAX));
    let readers = match follow {
        // The empty range lets the response start while the ledger has no new entry.
        true => vec![
            client.follow(Position(from), 0, min_size),
            client.follow(Position(from), count, min_size).restrict_to_times(times),
        ],
        false => vec![client.read_range(Position(from), count, min_size).restrict_to_times(times)],
    };
    let shared = gateway.clone();
    let pages = stream::iter(readers).flat_map(move |reader| {
        stream::try_unfold((shared.clone(), reader), async |(gateway, mut reader)| {
            let Some(page) = reader.next_page().await? else { return Ok(None) };
            gateway.checkpoint_saver.save_checkpoint()?;
            let mut text = Vec::new();
            format_leaves(&page.leaves, &mut text)?;
            format_line(
                &mut text,
                &CheckpointLine::new(&page.certificate, &page.range_proof.hashes),
            )?;
            let start = page.leaves.first().map_or(0, |leaf| leaf.position.0);
            let indexes = start..start + page.leaves.len() as u64;
            Ok(Some((ListPart { text, indexes }, (gateway, reader))))
        })
    });
    match follow {
        // A follower needs each whole line at once.
        true => stream_pages(&gateway, connection, pages.map_ok(|part| part.text)).await,
        false => {
            let header = build_range_header(times);
            Ok((header, stream_pages(&gateway, connection, mark_list(pages)).await?)
                .into_response())
        }
    }
}

pub async fn get_cutoff(
    State(gateway): State<Arc<Gateway>>,
    query: Parsed<Query<CutoffQuery>>,
) -> Result<JsonLine<CutoffProof>, ApiError> {
    Ok(JsonLine(gateway.client.prove_cutoff(query?.time.into()).await?))
}

pub async fn get_epochs(State(gateway): State<Arc<Gateway>>) -> Result<Response, ApiError> {
    gateway.client.fetch_epochs_until(|| false).await?;
    Ok(JsonLine(gateway.client.cluster().get_epochs().list_stored_proofs()).into_response())
}

/// Reads the first page before the status is sent, so that most failures get one of their own.
pub async fn stream_pages(
    gateway: &Gateway,
    connection: Arc<ConnectionState>,
    pages: impl Stream<Item = anyhow::Result<Vec<u8>>> + Send + 'static,
) -> Result<Response, ApiError> {
    let mut permit = Reservation::new(&gateway.range_read_permits, connection);
    permit.add_units(1).await?;
    let mut pages = pages.boxed().fuse();
    let first_page = pages.try_next().await?;
    Ok(stream_lines(stream::iter(first_page.map(Ok)).chain(pages).inspect(move |_| {
        let _permit = &permit;
    })))
}
