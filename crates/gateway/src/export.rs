//! The route that streams entries with their block times.

use std::sync::Arc;

use axum::Extension;
use axum::extract::{Query, State};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use nuvale_client::{ExportOptions, ExportReader, RowFormat, TimeBound, format_rows};
use nuvale_types::{MemberId, Position};
use serde::Deserialize;

use crate::connection::ConnectionState;
use crate::error::ApiError;
use crate::reads::{build_range_header, build_time_range, stream_pages};
use crate::routes::{Gateway, Parsed};

const LINE_END: &[u8] = b"}\n";

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ExportQuery {
    member_id: Option<MemberId>,
    from: u64,
    follow: bool,
    since: Option<TimeBound>,
    until: Option<TimeBound>,
}

struct ExportBody {
    gateway: Arc<Gateway>,
    reader: ExportReader,
    /// Unless following, each part omits its [`LINE_END`], so a truncated response ends in invalid JSON.
    withholds_line_end: bool,
    withheld: Vec<u8>,
}

impl ExportBody {
    async fn read_part(mut self) -> anyhow::Result<Option<(Vec<u8>, Self)>> {
        let mut text = std::mem::take(&mut self.withheld);
        if let Some(rows) = self.reader.next_page().await? {
            self.gateway.checkpoint_saver.save_checkpoint()?;
            format_rows(&rows, RowFormat::JsonLines, &mut text);
            if self.withholds_line_end {
                self.withheld = text.split_off(text.len() - LINE_END.len());
            }
        }
        Ok((!text.is_empty()).then_some((text, self)))
    }
}

pub async fn export_entries(
    State(gateway): State<Arc<Gateway>>,
    Extension(connection): Extension<Arc<ConnectionState>>,
    query: Parsed<Query<ExportQuery>>,
) -> Result<Response, ApiError> {
    let Query(ExportQuery { member_id, from, follow, since, until }) = query?;
    let times = build_time_range(since, until)?;
    let header = build_range_header(times).filter(|_| !follow);
    let reader =
        gateway.client.export(ExportOptions { member_id, from: Position(from), times, follow });
    reader.check_access().await?;
    let body = ExportBody {
        gateway: gateway.clone(),
        reader,
        withholds_line_end: !follow,
        withheld: Vec::new(),
    };
    // An empty part lets the response start while the ledger has no new entry.
    let start = stream::iter(follow.then(|| Ok(Vec::new())));
    let parts = start.chain(stream::try_unfold(body, ExportBody::read_part));
    Ok((header, stream_pages(&gateway, connection, parts).await?).into_response())
}
