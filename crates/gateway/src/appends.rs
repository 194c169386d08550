//! The routes that append.

use std::sync::Arc;

use axum::extract::{Path, Query, Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::Response;
use bytes::Bytes;
use futures::{StreamExt, stream};
use nuvale_client::{CommittedEntry, LineReader, ListPart, format_receipts};
use nuvale_types::encoding::base64_bytes;
use nuvale_types::{Receipt, StreamId};
use serde::Deserialize;
use tokio::time::Instant;

use crate::body::read_body;
use crate::budget::Reservation;
use crate::envelope_query::{EnvelopeQuery, refuse_key_header};
use crate::error::{ApiError, ErrorCode};
use crate::request_log::{AppendSummary, RequestRecord};
use crate::responses::{JsonLine, mark_list, stream_lines};
use crate::routes::{Gateway, Parsed};

pub const MAX_BODY_BYTES: usize = 32 << 20;
pub const MAX_ENTRIES_PER_REQUEST: usize = 50_000;
/// Roughly the memory of an entry besides its payload, until its receipt is sent.
pub const ENTRY_OVERHEAD_BYTES: usize = 512;
pub const RECEIPTS_PER_CHUNK: usize = 32;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BulkQuery {
    first_sequence: u64,
    to: Option<String>,
    reference: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct BulkBody {
    payloads_base64: Vec<Base64Payload>,
}

#[derive(Deserialize)]
struct Base64Payload(#[serde(with = "base64_bytes")] Bytes);

type SplitBody = fn(Bytes) -> Result<Vec<Bytes>, ApiError>;

/// A request whose entries are all valid.
struct Append {
    stream_id: StreamId,
    first_sequence: u64,
    payloads: Vec<Bytes>,
    reservation: Reservation,
    /// When the body was complete.
    started_at: Instant,
}

pub async fn put_entry(
    State(gateway): State<Arc<Gateway>>,
    path: Parsed<Path<(StreamId, u64)>>,
    query: Parsed<Query<EnvelopeQuery>>,
    request: Request,
) -> Result<JsonLine<Receipt>, ApiError> {
    let parsing =
        async { parse_append(&gateway, path?.0, query?.0, request, |body| Ok(vec![body])).await };
    let (entries, _reservation) = commit_append(parsing.await, gateway).await?;
    Ok(JsonLine(entries[0].build_receipt()))
}

pub async fn put_entries(
    State(gateway): State<Arc<Gateway>>,
    path: Parsed<Path<StreamId>>,
    query: Parsed<Query<BulkQuery>>,
    request: Request,
) -> Result<Response, ApiError> {
    let parsing = async {
        let (Path(stream_id), Query(BulkQuery { first_sequence, to, reference })) = (path?, query?);
        let (envelope, split_body) = (EnvelopeQuery { to, reference }, select_format(&request)?);
        parse_append(&gateway, (stream_id, first_sequence), envelope, request, split_body).await
    };
    let (entries, reservation) = commit_append(parsing.await, gateway).await?;
    let parts = stream::iter(entries).chunks(RECEIPTS_PER_CHUNK).map(move |entries| {
        let (_reservation, mut text) = (&reservation, Vec::new());
        let indexes = entries[0].sequence..entries[0].sequence + entries.len() as u64;
        let receipts = entries.iter().map(CommittedEntry::build_receipt);
        format_receipts(&mut text, receipts).map(|()| ListPart { text, indexes })
    });
    Ok(stream_lines(mark_list(parts)))
}

fn select_format(request: &Request) -> Result<SplitBody, ApiError> {
    let header = request.headers().get(CONTENT_TYPE).and_then(|value| value.to_str().ok());
    let media_type = header.and_then(|value| value.split(';').next()).unwrap_or_default();
    match media_type.trim().to_ascii_lowercase().as_str() {
        "application/json" => Ok(split_json),
        "text/plain" | "application/x-ndjson" => Ok(split_lines),
        other => Err(ErrorCode::UnsupportedMediaType.with_message(format_args!(
            "Content-Type is {other:?}, expected text/plain, application/x-ndjson or application/json"
        ))),
    }
}

fn split_json(body: Bytes) -> Result<Vec<Bytes>, ApiError> {
    // Base64 has no comma. Counting first keeps many empty strings from filling the memory.
    check_entry_count(memchr::memchr_iter(b',', &body).count() + 1)?;
    let text = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&body);
    let BulkBody { payloads_base64 } = serde_json::from_slice(text)
        .map_err(|error| ErrorCode::InvalidRequest.with_message(error))?;
    Ok(payloads_base64.into_iter().map(|payload| payload.0).collect())
}

fn split_lines(body: Bytes) -> Result<Vec<Bytes>, ApiError> {
    let lines = LineReader::new(&body[..], MAX_BODY_BYTES).take(MAX_ENTRIES_PER_REQUEST + 1);
    let payloads: Result<_, _> = lines.map(|line| line.map(|line| line.content)).collect();
    payloads.map_err(|error| ErrorCode::InvalidRequest.with_message(error))
}

pub fn check_entry_count(entry_count: usize) -> Result<(), ApiError> {
    match entry_count {
        0 => Err(ErrorCode::InvalidRequest.with_message("the body has no entry")),
        1..=MAX_ENTRIES_PER_REQUEST => Ok(()),
        _ => Err(ErrorCode::TooLarge.with_message(format_args!(
            "the body has more than {MAX_ENTRIES_PER_REQUEST} entries: send it in parts"
        ))),
    }
}

async fn parse_append(
    gateway: &Gateway,
    (stream_id, first_sequence): (StreamId, u64),
    envelope: EnvelopeQuery,
    request: Request,
    split_body: SplitBody,
) -> Result<Append, ApiError> {
    refuse_key_header(&request, "use POST /v1/entries, or rely on the sequence number alone")?;
    let envelope = envelope.into_envelope()?;
    let mut reservation = gateway.create_reservation(&request);
    let record = request.extensions().get::<Arc<RequestRecord>>().cloned();
    let mut payloads = split_body(read_body(request, MAX_BODY_BYTES, &mut reservation).await?)?;
    let summary = AppendSummary {
        stream_id: Some(stream_id),
        first_sequence: Some(first_sequence),
        entry_count: payloads.len(),
    };
    record.expect("every request has a record").append.get_or_init(|| summary);
    check_entry_count(payloads.len())?;
    let overhead_bytes = ENTRY_OVERHEAD_BYTES + gateway.client.check_envelope(&envelope).await?;
    reservation.add_units(payloads.len() * overhead_bytes).await?;
    if let Some(index) = payloads.iter().position(Bytes::is_empty) {
        return Err(ErrorCode::InvalidRequest
            .with_message(format_args!("the entry at index {index} is empty")));
    }
    for payload in &mut payloads {
        *payload = gateway.client.encode_entry(&envelope, std::mem::take(payload)).await?;
    }
    let started_at = Instant::now();
    gateway.writers.entry_limit.check_payloads(stream_id, first_sequence, &payloads).await?;
    Ok(Append { stream_id, first_sequence, payloads, reservation, started_at })
}

async fn commit_append(
    parsed: Result<Append, ApiError>,
    gateway: Arc<Gateway>,
) -> Result<(Vec<CommittedEntry>, Reservation), ApiError> {
    let Append { stream_id, first_sequence, payloads, reservation, started_at } =
        parsed.map_err(|error| error.with_append_outcome(0))?;
    // The task outlives a caller that disconnects.
    let task = tokio::spawn(async move {
        let result =
            gateway.writers.append_entries(stream_id, first_sequence, &payloads, started_at).await;
        // The `committed_count` of an error acknowledges entries too. They are committed, so they are
        // reported even if saving fails.
        if let Err(error) = gateway.checkpoint_saver.save_checkpoint() {
            tracing::error!("{error:#}");
        }
        let entries = result?;
        gateway.metrics.acknowledged_entries.inc_by(entries.len() as u64);
        Ok((entries, reservation))
    });
    task.await.map_err(|error| ErrorCode::Internal.with_message(error).with_append_outcome(0))?
}
