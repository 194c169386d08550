//! The routes that read by envelope: an inbox, a reference and a statement.

use std::sync::Arc;

use axum::Extension;
use axum::extract::{Query, State};
use axum::response::{IntoResponse, Response};
use futures::future::{BoxFuture, ready};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use nuvale_client::{
    Error, ListPart, ListWriter, SelectionReader, StatementReader, TimeBound, format_receipts,
    format_statement_line,
};
use nuvale_types::{MemberId, Position, Receipt};
use serde::Deserialize;

use crate::connection::ConnectionState;
use crate::error::ApiError;
use crate::reads::{build_range_header, build_time_range, format_in_chunks, stream_pages};
use crate::responses::mark_list_with;
use crate::routes::{Gateway, Parsed};

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct InboxQuery {
    member_id: Option<MemberId>,
    from: Position,
    count: Option<u64>,
    follow: bool,
    since: Option<TimeBound>,
    until: Option<TimeBound>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReferenceQuery {
    reference: String,
    since: Option<TimeBound>,
    until: Option<TimeBound>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StatementQuery {
    member_id: Option<MemberId>,
    since: Option<TimeBound>,
    until: TimeBound,
}

type ReadPage<Reader> = fn(&mut Reader, u64) -> BoxFuture<'_, Result<Vec<Receipt>, Error>>;
type FormatChunk = fn(&mut Vec<u8>, Vec<Receipt>) -> serde_json::Result<()>;

/// Formats up to `max_count` receipts of `reader`.
fn format_pages<Reader: Send + 'static>(
    gateway: Arc<Gateway>,
    reader: Reader,
    max_count: u64,
    read_page: ReadPage<Reader>,
    format_chunk: FormatChunk,
) -> impl Stream<Item = anyhow::Result<ListPart>> + Send + 'static {
    let format_page = move |(gateway, mut reader, max_count): (Arc<Gateway>, Reader, u64)| async move {
        let receipts = read_page(&mut reader, max_count).await?;
        gateway.checkpoint_saver.save_checkpoint()?;
        let state = (gateway, reader, max_count - receipts.len() as u64);
        anyhow::Ok(
            (!receipts.is_empty()).then(|| (format_in_chunks(0, receipts, format_chunk), state)),
        )
    };
    stream::try_unfold((gateway, reader, max_count), format_page).try_flatten()
}

fn format_selection(
    gateway: &Arc<Gateway>,
    reader: SelectionReader,
    max_count: u64,
) -> impl Stream<Item = anyhow::Result<ListPart>> + use<> {
    format_pages(
        gateway.clone(),
        reader,
        max_count,
        |reader, count| reader.next_page(count).boxed(),
        format_receipts,
    )
}

impl Gateway {
    async fn resolve_member(&self, member_id: Option<MemberId>) -> Result<MemberId, Error> {
        match member_id {
            Some(member_id) => Ok(member_id),
            None => self.client.get_member_id().await,
        }
    }
}

pub async fn read_inbox(
    State(gateway): State<Arc<Gateway>>,
    Extension(connection): Extension<Arc<ConnectionState>>,
    query: Parsed<Query<InboxQuery>>,
) -> Result<Response, ApiError> {
    let Query(InboxQuery { member_id, from, count, follow, since, until }) = query?;
    let (times, count) = (build_time_range(since, until)?, count.unwrap_or(u64::MAX));
    let (client, member_id) = (&gateway.client, gateway.resolve_member(member_id).await?);
    if !follow {
        let (header, parts) = (
            build_range_header(times),
            format_selection(&gateway, client.read_inbox(member_id, from, times), count),
        );
        let pages = mark_list_with(ListWriter::for_inbox(from), parts);
        return Ok((header, stream_pages(&gateway, connection, pages).await?).into_response());
    }
    // A refusal gets its status, and the response starts while the inbox has no new entry.
    client.read_inbox(member_id, from, times).next_page(1).await?;
    let parts = format_selection(&gateway, client.follow_inbox(member_id, from, times), count);
    stream_pages(
        &gateway,
        connection,
        stream::once(ready(Ok(Vec::new()))).chain(parts.map_ok(|part| part.text)),
    )
    .await
}

pub async fn find_by_reference(
    State(gateway): State<Arc<Gateway>>,
    Extension(connection): Extension<Arc<ConnectionState>>,
    query: Parsed<Query<ReferenceQuery>>,
) -> Result<Response, ApiError> {
    let Query(ReferenceQuery { reference, since, until }) = query?;
    let times = build_time_range(since, until)?;
    let (header, reader) =
        (build_range_header(times), gateway.client.find_by_reference(&reference, times));
    let pages =
        mark_list_with(ListWriter::without_indexes(), format_selection(&gateway, reader, u64::MAX));
    Ok((header, stream_pages(&gateway, connection, pages).await?).into_response())
}

pub async fn read_statement(
    State(gateway): State<Arc<Gateway>>,
    Extension(connection): Extension<Arc<ConnectionState>>,
    query: Parsed<Query<StatementQuery>>,
) -> Result<Response, ApiError> {
    let Query(StatementQuery { member_id, since, until }) = query?;
    let (since, member_id) =
        (build_time_range(since, Some(until))?.since, gateway.resolve_member(member_id).await?);
    let (reader, mut line) =
        (gateway.client.read_statement(member_id, since, until.into()).await?, Vec::new());
    format_statement_line(&mut line, reader.statement(), &gateway.client.cluster().get_epochs())
        .map_err(anyhow::Error::from)?;
    let parts = format_pages(
        gateway.clone(),
        reader,
        u64::MAX,
        |reader, count| reader.next_page(count).boxed(),
        StatementReader::format_marked_receipts,
    );
    stream_pages(
        &gateway,
        connection,
        stream::once(ready(Ok(line))).chain(parts.map_ok(|part| part.text)),
    )
    .await
}
