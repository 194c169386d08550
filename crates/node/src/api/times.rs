//! The methods about block times. Every honest node gives the same answer.

use std::future::ready;
use std::time::{Duration, UNIX_EPOCH};

use nuvale_api::proto;
use nuvale_consensus::Input;
use nuvale_storage::{BlockSpan, LedgerReader};
use nuvale_types::encoding::encode;
use nuvale_types::limits::MAX_READ_LEAVES;
use nuvale_types::{BlockTime, Cutoff, Epoch, Height, Position, SigningKey};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tonic::Status;

use super::call::{Call, get_wait};
use super::commit_proofs::{BLOCK_REQUEST_INTERVAL, CommitProver, NEXT_COMMIT_TIMEOUT};
use crate::events::EventSender;

const MAX_RESPONSE_BYTES: usize = 256 << 10;
/// How often a call tests whether its time range is complete.
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A node whose clock is ahead of the leader's waits this long for a block with its own time.
const CURRENT_BLOCK_TIMEOUT: Duration = Duration::from_secs(1);
/// A close and an anchor (B5) may take longer than the `wait_ms` that suffices for a node to catch up.
const MIN_WAIT: Duration = Duration::from_millis(600);

/// B6: asks the replica for a block, at a rate that no client can raise. The replica limits closes (T1).
pub struct BlockRequester {
    events: EventSender,
    allowed_at: Mutex<Instant>,
    prover: CommitProver,
}

impl BlockRequester {
    pub fn new(events: EventSender) -> Self {
        Self { events, allowed_at: Mutex::new(Instant::now()), prover: CommitProver::default() }
    }

    /// C13: requests a block with `nonce`, and returns its encoded proof.
    pub async fn prove_commit(
        &self,
        call: &Call,
        host_key: &SigningKey,
        nonce: &[u8],
    ) -> Result<bytes::Bytes, Status> {
        self.prover.prove_commit(call, &self.events, host_key, nonce).await
    }

    /// C9: an operator who repeats a change waits for a commit in the new epoch. Without `fast_quorum`
    /// voters, an idle epoch has none.
    pub fn request_first_commit(&self, call: &Call) {
        let (certificate, epoch) =
            (call.served.ledger.get_certificate(), call.served.membership.get_committee().epoch());
        if matches!(call.role, nuvale_types::ClientRole::Operator(_))
            && certificate.is_some_and(|certificate| certificate.header.epoch < epoch)
        {
            self.request_block(Instant::now());
        }
    }

    fn request_block(&self, now: Instant) {
        let mut allowed_at = self.allowed_at.lock();
        if now >= *allowed_at {
            *allowed_at = now + BLOCK_REQUEST_INTERVAL;
            self.events.send_input(Input::RequestBlock);
        }
    }
}

fn get_deadline(freshness: proto::Freshness) -> Instant {
    Instant::now() + get_wait(freshness).max(MIN_WAIT)
}

/// Polls `is_reached` until `deadline`, and returns its last result. A ledger that is in use needs no
/// request, so those start with the second poll.
async fn request_blocks_until<Poll: Future<Output = Result<bool, Status>>>(
    requester: &BlockRequester,
    deadline: Instant,
    is_reached: impl Fn() -> Poll,
) -> Result<bool, Status> {
    let mut has_waited = false;
    while !is_reached().await? {
        if Instant::now() >= deadline {
            return Ok(false);
        }
        if std::mem::replace(&mut has_waited, true) {
            requester.request_block(Instant::now());
        }
        sleep(POLL_INTERVAL).await;
    }
    Ok(true)
}

/// T3: waits until the first `size` leaves have final times.
async fn wait_for_block_times(
    call: &Call,
    requester: &BlockRequester,
    size: u64,
    deadline: Instant,
) -> Result<(), Status> {
    let is_dated =
        || call.read_briefly(0, move |reader| Ok(reader.ledger().get_dated_size()? >= size));
    request_blocks_until(requester, deadline, is_dated).await?.then_some(()).ok_or_else(|| {
        Status::unavailable("the newest entries have no block time until a later block commits")
    })
}

/// T4: waits until the range that ends at `until_ms` is complete. Returns a size that covers it.
async fn wait_until_complete(
    call: &Call,
    requester: &BlockRequester,
    until_ms: u64,
    deadline: Instant,
) -> Result<u64, Status> {
    let mut request_at = Instant::now();
    let size = loop {
        let (close, now) = (call.served.ledger.get_close_state(), Instant::now());
        if close.until_ms >= until_ms {
            break close.size;
        }
        if now >= deadline {
            return Err(Status::unavailable(format!(
                "the time range is still open: the nodes have not closed {}, which takes a quorum \
                 and clocks that have passed that time",
                BlockTime::from_timestamp_ms(until_ms)
            )));
        }
        // Each call sends its own requests, so that one for a future time delays no other.
        if now >= request_at {
            request_at = now + BLOCK_REQUEST_INTERVAL;
            requester.events.send_input(Input::RequestClose { until_ms });
        }
        sleep(POLL_INTERVAL).await;
    };
    wait_for_block_times(call, requester, size, deadline).await.map(|()| size)
}

/// A node that has just been cut off is still ready, but it commits nothing.
pub async fn wait_for_next_commit(call: &Call, requester: &BlockRequester) -> Result<(), Status> {
    let start_time_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    let get_header = || call.served.ledger.get_certificate().map(|it| it.header);
    let (initial_header, deadline) = (get_header(), Instant::now() + NEXT_COMMIT_TIMEOUT);
    sleep(POLL_INTERVAL).await;
    while get_header() == initial_header {
        if Instant::now() >= deadline {
            return Err(Status::unavailable(format!(
                "the node has committed no block within {NEXT_COMMIT_TIMEOUT:?}"
            )));
        }
        requester.request_block(Instant::now());
        sleep(POLL_INTERVAL).await;
    }
    // After a partition, the first commits are those that the node has missed.
    let deadline = Instant::now() + CURRENT_BLOCK_TIMEOUT;
    let is_current = || ready(Ok(get_header().is_some_and(|it| it.timestamp_ms >= start_time_ms)));
    request_blocks_until(requester, deadline, is_current).await.ok();
    call.check_role()
}

pub async fn find_positions(
    call: Call,
    requester: &BlockRequester,
    request: proto::FindPositionsRequest,
) -> Result<proto::FindPositionsResponse, Status> {
    let proto::FindPositionsRequest { freshness, since_ms, until_ms, require_complete } = request;
    let freshness = freshness.unwrap_or_default();
    let deadline = get_deadline(freshness);
    call.wait_for_size(freshness).await?;
    let size = if require_complete {
        wait_until_complete(&call, requester, until_ms, deadline).await?
    } else {
        wait_for_block_times(&call, requester, freshness.min_size, deadline).await?;
        freshness.min_size
    };
    let ranges = call
        .read_ledger(MAX_RESPONSE_BYTES, move |reader| {
            reader.find_positions(since_ms..until_ms, size)
        })
        .await?;
    let ranges =
        ranges.into_iter().map(|range| proto::PositionRange { start: range.start, end: range.end });
    Ok(proto::FindPositionsResponse { ranges: ranges.collect(), is_complete: require_complete })
}

pub async fn get_block_times(
    call: Call,
    requester: &BlockRequester,
    request: proto::GetBlockTimesRequest,
) -> Result<proto::GetBlockTimesResponse, Status> {
    let (freshness, mut positions) = (request.freshness.unwrap_or_default(), request.positions);
    let range = request.from_position..freshness.min_size;
    if positions.is_empty() {
        positions.extend(range.clone().take(MAX_READ_LEAVES as usize + 1));
    }
    let is_valid = (1..=MAX_READ_LEAVES).contains(&(positions.len() as u64))
        && positions.is_sorted()
        && positions.iter().all(|position| range.contains(position));
    if !is_valid {
        return Err(Status::invalid_argument(format!(
            "expected 1 to {MAX_READ_LEAVES} ascending positions in from_position..min_size, \
             which is {range:?}"
        )));
    }
    let (deadline, size) = (get_deadline(freshness), positions[positions.len() - 1] + 1);
    call.wait_for_size(freshness).await?;
    wait_for_block_times(&call, requester, size, deadline).await?;
    let spans = call
        .read_ledger(MAX_RESPONSE_BYTES, move |reader| {
            reader.list_block_spans(positions.iter().copied())
        })
        .await?;
    let convert_span =
        |BlockSpan { end_position, timestamp_ms }| proto::BlockSpan { end_position, timestamp_ms };
    Ok(proto::GetBlockTimesResponse { blocks: spans.into_iter().map(convert_span).collect() })
}

pub async fn list_prepared_headers(
    call: Call,
    request: proto::ListPreparedHeadersRequest,
) -> Result<proto::ListPreparedHeadersResponse, Status> {
    let (block, position) =
        ((Epoch(request.epoch), Height(request.height)), Position(request.position));
    let read = move |reader: LedgerReader<'_>| reader.list_prepared_headers(block, position);
    let headers = call.read_ledger(MAX_RESPONSE_BYTES, read).await?;
    let headers = headers.iter().map(|header| encode(header).into()).collect();
    Ok(proto::ListPreparedHeadersResponse { headers })
}

/// T5.
pub async fn get_cutoff(
    call: Call,
    requester: &BlockRequester,
    host_key: &SigningKey,
    request: proto::GetCutoffRequest,
) -> Result<proto::GetCutoffResponse, Status> {
    let (time_ms, deadline) =
        (request.time_ms, get_deadline(request.freshness.unwrap_or_default()));
    let size = wait_until_complete(&call, requester, time_ms, deadline).await?;
    let checkpoint = call.read_ledger(0, move |reader| reader.find_cutoff(time_ms, size)).await?;
    // Read last, so that this epoch is not before the close.
    let committee = call.served.ledger.get_epochs().current().clone();
    if !call.served.membership.is_listed_in(&committee) {
        return Err(Status::unavailable("the configuration no longer lists this node's key"));
    }
    let cutoff = Cutoff { time: BlockTime::from_timestamp_ms(time_ms), checkpoint };
    Ok(proto::GetCutoffResponse {
        epoch: committee.epoch().0,
        checkpoint: encode(&checkpoint).into(),
        signature: encode(&host_key.sign(&cutoff.encode_signed_bytes(&committee))).into(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thousand_calls_in_a_second_request_five_blocks() {
        let (sender, receiver) = crossbeam_channel::unbounded();
        let events = EventSender::new(move |event| sender.send(event).unwrap());
        let (requester, start) = (BlockRequester::new(events), Instant::now());
        (0..1000).for_each(|ms| requester.request_block(start + Duration::from_millis(ms)));
        assert_eq!(receiver.len(), 5);
    }
}
