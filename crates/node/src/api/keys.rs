//! The lookups of idempotency keys: `LookUpKeys` (I1), and `FindKeys` for format version 2.

use std::time::Duration;

use nuvale_api::{encode_hashes, proto};
use nuvale_storage::{KeyOutcome, LedgerReader, StorageError};
use nuvale_types::envelope::{KEYED_STREAM_ID, KeyDigest, MAX_LOOKUP_KEYS};
use nuvale_types::{ClientRole, MemberId, Position, StreamHead, StreamKey};
use tokio::time::{Instant, timeout_at};
use tonic::Status;

use super::call::{Call, Read, get_wait};
use super::read::get_visible_start;

/// A lookup of this many keys takes about 0.2 ms from memory, and does not wait for the member's reads.
const MAX_APPEND_LOOKUP_KEYS: usize = 1024;
/// What a response takes per key.
const KEY_MATCH_BYTES: usize = 16;

fn decode_keys(call: &Call, key_digests: &[u8]) -> Result<(MemberId, Vec<KeyDigest>), Status> {
    let ClientRole::Member(member_id) = call.role else {
        return Err(call.deny_call("only a member has idempotency keys"));
    };
    match key_digests.as_chunks() {
        (digests, []) if digests.len() <= MAX_LOOKUP_KEYS => {
            Ok((member_id, digests.iter().copied().map(KeyDigest).collect()))
        }
        _ => Err(Status::invalid_argument(format!(
            "key_digests must be up to {MAX_LOOKUP_KEYS} values of 16 bytes"
        ))),
    }
}

async fn run_lookup<T: Send + 'static>(
    call: &Call,
    key_count: usize,
    read: impl Read<T>,
) -> Result<T, Status> {
    match key_count <= MAX_APPEND_LOOKUP_KEYS {
        true => call.read_for_lookup(read).await,
        false => call.read_ledger(key_count * KEY_MATCH_BYTES, read).await,
    }
}

pub async fn look_up_keys(
    call: Call,
    request: proto::LookUpKeysRequest,
) -> Result<proto::LookUpKeysResponse, Status> {
    let proto::LookUpKeysRequest { min_size, wait_ms, .. } = request;
    let (member_id, digests) = decode_keys(&call, &request.key_digests)?;
    if call.served.committed_size.get_size() < min_size {
        call.wait_for_size(proto::Freshness { min_size, wait_ms, ..Default::default() }).await?;
    }
    let (genesis_digest, key_count) = (request.genesis_digest, digests.len());
    let read = move |reader: LedgerReader<'_>| {
        // I1: the size and the epoch are of one instant, which precedes the search.
        let (size, epochs) = reader.ledger().get_size_and_epochs();
        if epochs.current().genesis_block().digest.0[..] != genesis_digest {
            let other_epoch = Some(epochs.current().epoch().0);
            return Ok(proto::LookUpKeysResponse { other_epoch, ..Default::default() });
        }
        let mut response = proto::LookUpKeysResponse { size, ..Default::default() };
        let outcomes = reader.look_up_keys(member_id, &digests, 0..size)?;
        for (key_index, outcome) in (0..).zip(outcomes) {
            match outcome {
                KeyOutcome::Absent => {}
                KeyOutcome::Used(Position(position)) => {
                    response.last_uses.push(proto::KeyUse { key_index, position });
                }
                KeyOutcome::Unknown => response.unknown_key_indexes.push(key_index),
            }
        }
        Ok(response)
    };
    run_lookup(&call, key_count, read).await
}

/// Returns the head, and a size of the ledger that includes it.
async fn wait_for_stream_length(
    call: &Call,
    stream: StreamKey,
    length: u64,
    wait: Duration,
) -> (StreamHead, u64) {
    let (ledger, deadline) = (&call.served.ledger, Instant::now() + wait);
    loop {
        let earlier_size = call.served.committed_size.get_size();
        let head = ledger.get_stream_head(stream);
        if head.next_sequence >= length
            || Instant::now() >= deadline
            || timeout_at(deadline, call.served.committed_size.wait_for_size(earlier_size + 1))
                .await
                .is_err()
        {
            return (head, ledger.get_certificate().map_or(0, |it| it.checkpoint().size));
        }
    }
}

pub async fn find_keys(
    call: Call,
    request: proto::FindKeysRequest,
) -> Result<proto::FindKeysResponse, Status> {
    let (member_id, digests) = decode_keys(&call, &request.key_digests)?;
    let (stream, length) =
        (StreamKey { member_id, stream_id: KEYED_STREAM_ID }, request.min_length);
    let wait = get_wait(proto::Freshness { wait_ms: request.wait_ms, ..Default::default() });
    let (newest_head, size) = wait_for_stream_length(&call, stream, length, wait).await;
    let (Position(start), key_count) = (get_visible_start(&call), digests.len());
    let is_exact = request.is_length_exact;
    let turn_request_id =
        call.served.turn_requests.update_member(member_id, request.turn_request_id);
    let read = move |reader: LedgerReader<'_>| {
        let head = match is_exact && length < newest_head.next_sequence {
            true => read_earlier_head(reader, stream, length, size)?,
            false => newest_head,
        };
        let sequences = reader.find_keys(member_id, &digests, start.min(size)..size)?;
        let matches = (0..).zip(sequences).filter_map(|(key_index, sequence)| {
            Some(proto::KeyMatch {
                key_index,
                sequence: sequence.filter(|it| *it < head.next_sequence)?,
            })
        });
        let StreamHead { next_sequence, last_leaf_hash } = head;
        let head = Some(proto::StreamHead {
            next_sequence,
            last_leaf_hash: encode_hashes(&[last_leaf_hash]),
        });
        Ok(proto::FindKeysResponse { head, matches: matches.collect(), turn_request_id })
    };
    run_lookup(&call, key_count, read).await
}

/// The head that `stream` had at `length` entries, which are among the first `size` leaves.
fn read_earlier_head(
    reader: LedgerReader<'_>,
    stream: StreamKey,
    length: u64,
    size: u64,
) -> Result<StreamHead, StorageError> {
    let Some(sequence) = length.checked_sub(1) else { return Ok(StreamHead::EMPTY) };
    let entry = reader.read_stream(stream, Some(sequence), 1, 0, size)?.pop();
    let (_, entry) = entry.ok_or(StorageError::MissingHistory)?;
    Ok(StreamHead { next_sequence: length, last_leaf_hash: entry.compute_leaf_hash() })
}
