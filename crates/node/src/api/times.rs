//! The methods about block times. Every honest node gives the same answer, which has no proof.

use nuvale_api::proto;
use nuvale_storage::{BlockSpan, MAX_READ_LEAVES};
use tonic::Status;

use super::call::Call;

const MAX_RESPONSE_BYTES: usize = 256 << 10;

pub async fn find_positions(
    call: Call,
    request: proto::FindPositionsRequest,
) -> Result<proto::FindPositionsResponse, Status> {
    let (freshness, times_ms) =
        (request.freshness.unwrap_or_default(), request.since_ms..request.until_ms);
    call.wait_for_size(freshness).await?;
    let ranges = call
        .read_ledger(MAX_RESPONSE_BYTES, move |reader| {
            reader.find_positions(times_ms.clone(), freshness.min_size)
        })
        .await?;
    let ranges =
        ranges.into_iter().map(|range| proto::PositionRange { start: range.start, end: range.end });
    Ok(proto::FindPositionsResponse { ranges: ranges.collect() })
}

pub async fn get_block_times(
    call: Call,
    request: proto::GetBlockTimesRequest,
) -> Result<proto::GetBlockTimesResponse, Status> {
    let freshness = request.freshness.unwrap_or_default();
    let (start, end) = (request.from_position, freshness.min_size);
    if !(1..=MAX_READ_LEAVES).contains(&end.saturating_sub(start)) {
        return Err(Status::invalid_argument(format!(
            "min_size is {end}, expected 1 to {MAX_READ_LEAVES} above from_position {start}"
        )));
    }
    call.wait_for_size(freshness).await?;
    let spans = call
        .read_ledger(MAX_RESPONSE_BYTES, move |reader| reader.list_block_spans(start..end))
        .await?;
    let convert_span =
        |BlockSpan { end_position, timestamp_ms }| proto::BlockSpan { end_position, timestamp_ms };
    Ok(proto::GetBlockTimesResponse { blocks: spans.into_iter().map(convert_span).collect() })
}
