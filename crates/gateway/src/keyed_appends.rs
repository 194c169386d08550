//! The routes that append with idempotency keys.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Query, Request, State};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::future::ready;
use futures::{FutureExt, StreamExt, stream};
use nuvale_client::{
    AppendError, EntryIdentity, Envelope, Error, InputCheck, KeyedEntry, KeyedRecord, KeyedWriter,
    LineReader, ListPart, ListWriter, format_receipts,
};
use tokio::time::{Instant, timeout_at};

use crate::appends::{
    ENTRY_OVERHEAD_BYTES, MAX_BODY_BYTES, MAX_ENTRIES_PER_REQUEST, RECEIPTS_PER_CHUNK,
    check_entry_count,
};
use crate::body::read_body;
use crate::budget::Reservation;
use crate::envelope_query::{EnvelopeQuery, parse_key_header, refuse_key_header};
use crate::error::{ApiError, ErrorCode};
use crate::request_log::{AppendSummary, RequestRecord};
use crate::responses::{JsonLine, mark_list_with, stream_lines};
use crate::routes::{Gateway, Parsed};

/// Lets a request to the nodes reach its own timeout, whose error names the cause.
const QUEUEING_MARGIN: Duration = Duration::from_millis(500);

pub async fn post_entry(
    State(gateway): State<Arc<Gateway>>,
    query: Parsed<Query<EnvelopeQuery>>,
    request: Request,
) -> Result<Response, ApiError> {
    let parse_envelope = || {
        let idempotency_key = Some(parse_key_header(request.headers())?);
        Ok::<_, ApiError>(Envelope { idempotency_key, ..query?.0.into_envelope()? })
    };
    let envelope = parse_envelope().map_err(|error| error.with_append_outcome(0))?;
    let (entries, _reservation) =
        append_entries(gateway, request, |body| Ok(vec![(envelope, body)])).await?;
    let KeyedEntry { entry, is_repeat } = &entries[0];
    Ok(([("idempotent-replayed", is_repeat.to_string())], JsonLine(entry.build_receipt()))
        .into_response())
}

pub async fn post_records(
    State(gateway): State<Arc<Gateway>>,
    request: Request,
) -> Result<Response, ApiError> {
    refuse_key_header(&request, "each line has its own idempotency_key")
        .map_err(|error| error.with_append_outcome(0))?;
    if request.uri().query().is_some() {
        let error = ErrorCode::InvalidRequest
            .with_message("this route has no query parameter: each line has its own envelope");
        return Err(error.with_append_outcome(0));
    }
    let (entries, reservation) = append_entries(gateway, request, parse_records).await?;
    let repeat_count = entries.iter().filter(|entry| entry.is_repeat).count();
    let parts = stream::iter(entries).chunks(RECEIPTS_PER_CHUNK).map(move |entries| {
        let (_reservation, mut text) = (&reservation, Vec::new());
        let receipts = entries.iter().map(|keyed| keyed.entry.build_receipt());
        format_receipts(&mut text, receipts).map(|()| ListPart { text, indexes: 0..0 })
    });
    let lines = stream_lines(mark_list_with(ListWriter::without_indexes(), parts));
    Ok(([("nuvale-repeat-count", repeat_count)], lines).into_response())
}

fn parse_records(body: Bytes) -> Result<Vec<(Envelope, Bytes)>, ApiError> {
    let parse_line = |line: Result<nuvale_client::Line, _>| {
        let line = line.map_err(|error| ErrorCode::InvalidRequest.with_message(error))?;
        KeyedRecord::parse_line(&line.content).map_err(|error| {
            ErrorCode::InvalidRequest.with_message(format_args!("line {}: {error}", line.number))
        })
    };
    LineReader::new(&body[..], MAX_BODY_BYTES)
        .take(MAX_ENTRIES_PER_REQUEST + 1)
        .map(parse_line)
        .collect()
}

async fn parse_entries(
    gateway: &Gateway,
    request: Request,
    parse_body: impl FnOnce(Bytes) -> Result<Vec<(Envelope, Bytes)>, ApiError>,
) -> Result<(Vec<(Envelope, Bytes)>, Reservation), ApiError> {
    let mut reservation = gateway.create_reservation(&request);
    let record = request.extensions().get::<Arc<RequestRecord>>().cloned();
    let entries = parse_body(read_body(request, MAX_BODY_BYTES, &mut reservation).await?)?;
    let summary =
        AppendSummary { stream_id: None, first_sequence: None, entry_count: entries.len() };
    record.expect("every request has a record").append.get_or_init(|| summary);
    check_entry_count(entries.len())?;
    reservation.add_units(entries.len() * ENTRY_OVERHEAD_BYTES).await?;
    Ok((entries, reservation))
}

/// Fails unless every entry is valid.
async fn prepare_writer<'gateway>(
    gateway: &'gateway Gateway,
    entries: &[(Envelope, Bytes)],
) -> Result<&'gateway KeyedWriter, ApiError> {
    // A single entry gets the same checks from the writer.
    if entries.len() > 1 {
        let check_entries = async {
            gateway.client.confirm_epochs().await?;
            let mut check = InputCheck::new(&gateway.client, EntryIdentity::Key);
            for (index, (envelope, payload)) in (0..).zip(entries) {
                check.push_entry(index, envelope, payload.clone()).await?;
            }
            Ok::<_, ApiError>(check.decide_entries().await?)
        };
        let list_keys = || {
            let keys = entries.iter().filter_map(|(envelope, _)| envelope.idempotency_key.clone());
            Vec::from_iter(keys).into_iter()
        };
        gateway.client.check_unless_repeated(list_keys, check_entries).await.transpose()?;
    }
    Ok(gateway.keyed_writer.get_or_try_init(|| gateway.client.open_keyed_writer()).await?)
}

async fn append_entries(
    gateway: Arc<Gateway>,
    request: Request,
    parse_body: impl FnOnce(Bytes) -> Result<Vec<(Envelope, Bytes)>, ApiError>,
) -> Result<(Vec<KeyedEntry>, Reservation), ApiError> {
    let parsed = parse_entries(&gateway, request, parse_body).await;
    let (entries, reservation) = parsed.map_err(|error| error.with_append_outcome(0))?;
    // An entry that is queued by then ends within one further timeout.
    let deadline = Instant::now() + gateway.writers.timeout + QUEUEING_MARGIN;
    let timeout_error = AppendError::Unknown(Error::KeyedTimeout(gateway.writers.timeout));
    let preparation = timeout_at(deadline, prepare_writer(&gateway, &entries)).await;
    let writer = (preparation.unwrap_or_else(|_| Err(timeout_error.clone().into())))
        .map_err(|error| error.with_append_outcome(0))?;
    let (mut outcomes, has_later_entries) = (Vec::with_capacity(entries.len()), entries.len() > 1);
    let queue_entries = async {
        for (envelope, payload) in entries {
            outcomes.push(writer.append_when_ready(&envelope, &payload).await);
        }
    };
    if timeout_at(deadline, queue_entries).await.is_err() {
        outcomes.push(ready(Err(timeout_error)).boxed());
    }
    let (mut committed, mut failure) = (Vec::with_capacity(outcomes.len()), None);
    for outcome in outcomes {
        match outcome.await {
            Ok(entry) => committed.push(entry),
            Err(error) => {
                failure = Some(ApiError::from(error).with_append_outcome(committed.len()));
                break;
            }
        }
    }
    // The entries are committed, so they are reported even if saving fails.
    if let Err(error) = gateway.checkpoint_saver.save_checkpoint() {
        tracing::error!("{error:#}");
    }
    match failure {
        Some(error) if has_later_entries => Err(error.with_unknown_outcome()),
        Some(error) => Err(error),
        None => {
            gateway.metrics.acknowledged_entries.inc_by(committed.len() as u64);
            Ok((committed, reservation))
        }
    }
}
