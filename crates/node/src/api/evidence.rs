//! The method that supplies the linking headers which evidence omits.

use std::time::{Duration, Instant};

use nuvale_api::proto;
use nuvale_storage::{Ledger, StorageError};
use nuvale_types::encoding::encode;
use nuvale_types::limits::MAX_EVIDENCE_HEADERS;
use nuvale_types::{Epoch, Header, Height};
use tonic::Status;

use super::call::Call;

/// Each header may cost a request to the archive.
const MAX_READ_TIME: Duration = Duration::from_millis(200);

pub async fn read_headers(
    call: Call,
    request: proto::ReadHeadersRequest,
) -> Result<proto::ReadHeadersResponse, Status> {
    let max_bytes = call.limit_page_bytes(MAX_EVIDENCE_HEADERS * size_of::<Header>());
    let max_count = (max_bytes / size_of::<Header>()).max(1);
    let headers = call
        .read_ledger(max_bytes, move |reader| read_page(reader.ledger(), request, max_count))
        .await?;
    Ok(proto::ReadHeadersResponse { headers: encode(&headers).into() })
}

fn read_page(
    ledger: &Ledger,
    request: proto::ReadHeadersRequest,
    max_count: usize,
) -> Result<Vec<Header>, StorageError> {
    let (started_at, mut headers) = (Instant::now(), Vec::new());
    for height in (request.min_height..=request.max_height).rev().take(max_count) {
        let Some(header) = ledger.read_header(Epoch(request.epoch), Height(height))? else { break };
        headers.push(header);
        if started_at.elapsed() >= MAX_READ_TIME {
            break;
        }
    }
    headers.reverse();
    Ok(headers)
}
