//! Signs how many entries a member has sent and received within a range of positions.

use nuvale_api::proto;
use nuvale_storage::{EntrySelector, LedgerReader};
use nuvale_types::encoding::encode;
use nuvale_types::{EntryCounts, SigningKey, StreamKey};
use tonic::Status;

use super::call::Call;
use super::read::{authorize_member_read, get_visible_start};

/// A range of sequence numbers for each stream that a member may have.
const MAX_RESPONSE_BYTES: usize = 2 << 20;

pub async fn get_entry_counts(
    call: Call,
    host_key: &SigningKey,
    request: proto::GetEntryCountsRequest,
) -> Result<proto::GetEntryCountsResponse, Status> {
    let (member_id, freshness) =
        (authorize_member_read(&call, request.member_id)?, request.freshness.unwrap_or_default());
    let (start, end) = (request.from_position, freshness.min_size);
    let min_start = get_visible_start(&call).0.min(end);
    if !(min_start..=end).contains(&start) {
        return Err(Status::invalid_argument(format!(
            "from_position is {start}, expected {min_start} to {end}"
        )));
    }
    call.wait_for_size(freshness).await?;
    let count_entries = move |reader: LedgerReader<'_>| {
        let mut sent = Vec::new();
        for stream_id in reader.ledger().list_streams(member_id) {
            let count_before =
                |size| reader.count_stream_entries(StreamKey { member_id, stream_id }, size);
            let range = proto::SequenceRange {
                stream_id: stream_id.0,
                start: count_before(start)?,
                end: count_before(end)?,
            };
            sent.extend((range.start < range.end).then_some(range));
        }
        let counts = EntryCounts {
            member_id,
            start,
            end: reader.compute_checkpoint(end)?,
            sent_count: sent.iter().map(|range| range.end - range.start).sum(),
            received_count: reader.count_selected_entries(
                &EntrySelector::Recipient(member_id),
                start..end,
                u64::MAX,
            )?,
        };
        Ok((sent, counts))
    };
    let (sent, counts) =
        call.read_ledger(call.limit_page_bytes(MAX_RESPONSE_BYTES), count_entries).await?;
    let committee = call.served.ledger.get_epochs().current().clone();
    if !call.served.membership.is_listed_in(&committee) {
        return Err(Status::unavailable("the configuration no longer lists this node's key"));
    }
    Ok(proto::GetEntryCountsResponse {
        epoch: committee.epoch().0,
        sent,
        received_count: counts.received_count,
        signature: encode(&host_key.sign(&counts.encode_signed_bytes(&committee))).into(),
    })
}
