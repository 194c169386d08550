//! Requests and responses whose memory is charged to their caller for as long as it is allocated.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use nuvale_api::framing::SUBMISSIONS_FIELD_TAG;
use nuvale_api::proto::AppendRequest;
use nuvale_types::encoding::decode_prefix;
use nuvale_types::limits::MAX_SUBMISSION_ENTRIES;
use nuvale_types::{Digest, SubmissionHeader};
use prost::Message;
use prost::encoding::{DecodeContext, decode_key, decode_varint, skip_field};
use tokio::sync::oneshot;
use tonic::Status;

use crate::budget::{Account, Charge};

pub const MAX_REQUEST_BYTES: usize = 5 << 20;
const MAX_SUBMISSIONS_PER_REQUEST: usize = 16_384;
/// The memory of a decoded and queued submission, or of its refusal, besides its leaf hashes.
const SUBMISSION_OVERHEAD_BYTES: usize = 512;
/// How long a client may take to send the rest of a request, or to read a response. Until then, one
/// frozen process holds memory that the other processes with its key cannot use.
pub const TRANSFER_TIMEOUT: Duration = Duration::from_secs(30);

/// Owns the memory of a `Bytes`. `_guard` is dropped with the last slice of it.
struct Guarded<T> {
    content: Bytes,
    _guard: T,
}

impl<T> AsRef<[u8]> for Guarded<T> {
    fn as_ref(&self) -> &[u8] {
        &self.content
    }
}

fn attach_guard(content: Bytes, guard: impl Send + 'static) -> Bytes {
    Bytes::from_owner(Guarded { content, _guard: guard })
}

/// Also returns a future that completes once the response has been written or discarded.
pub fn charge_response(
    content: Bytes,
    account: &Arc<Account>,
) -> Result<(Bytes, oneshot::Receiver<()>), Status> {
    let (charge, (sender, released)) = (account.try_charge(content.len())?, oneshot::channel());
    Ok((attach_guard(content, (charge, sender)), released))
}

pub fn check_request_length(length: u32) -> Result<usize, Status> {
    let length = length as usize;
    (length <= MAX_REQUEST_BYTES).then_some(length).ok_or_else(|| {
        Status::out_of_range(format!(
            "the request has {length} bytes, expected at most {MAX_REQUEST_BYTES}"
        ))
    })
}

pub fn build_transfer_timeout_status() -> Status {
    Status::deadline_exceeded(format!(
        "the client left a message incomplete for {TRANSFER_TIMEOUT:?}"
    ))
}

/// The submissions are slices of `encoded`, and keep `charge` until the last is batched or refused.
pub fn decode_append_request(encoded: Bytes, mut charge: Charge) -> Result<AppendRequest, Status> {
    charge.try_resize(charge.get_amount() + measure_decoded_bytes(&encoded)?)?;
    AppendRequest::decode(attach_guard(encoded, charge)).map_err(convert_decode_error)
}

/// What decoding a request will allocate, which can be many times its length.
fn measure_decoded_bytes(mut request: &[u8]) -> Result<usize, Status> {
    let (mut submission_count, mut entry_count) = (0, 0);
    while !request.is_empty() {
        let (tag, wire_type) = decode_key(&mut request).map_err(convert_decode_error)?;
        let field = request;
        skip_field(wire_type, tag, &mut request, DecodeContext::default())
            .map_err(convert_decode_error)?;
        if tag == SUBMISSIONS_FIELD_TAG {
            submission_count += 1;
            entry_count += read_entry_count(&field[..field.len() - request.len()]).unwrap_or(0);
        }
        if submission_count > MAX_SUBMISSIONS_PER_REQUEST {
            return Err(Status::invalid_argument(format!(
                "a request has more than {MAX_SUBMISSIONS_PER_REQUEST} submissions"
            )));
        }
    }
    Ok(submission_count * SUBMISSION_OVERHEAD_BYTES + entry_count * size_of::<Digest>())
}

/// `field` is a submission after its length.
fn read_entry_count(mut field: &[u8]) -> Option<usize> {
    decode_varint(&mut field).ok()?;
    let (_, entry_count): (SubmissionHeader, u32) = decode_prefix(&mut field).ok()?;
    Some(MAX_SUBMISSION_ENTRIES.min(entry_count as usize))
}

fn convert_decode_error(error: prost::DecodeError) -> Status {
    Status::invalid_argument(error.to_string())
}

#[cfg(test)]
mod tests {
    use nuvale_types::{MemberId, Salt, SigningKey, StreamHead, StreamId, StreamKey, Submission};

    use super::*;
    use crate::budget::Budget;

    #[test]
    fn a_request_is_charged_with_its_leaf_hashes_until_its_last_submission_is_dropped() {
        let (min_share, reserved, used, refusals) = Default::default();
        let budget = Arc::new(Budget {
            unit: "bytes",
            capacity: 1 << 30,
            share_divisor: 1,
            min_share,
            reserved,
            used,
            refusals,
        });
        let stream = StreamKey { member_id: MemberId(0), stream_id: StreamId(0) };
        let header = SubmissionHeader { stream, previous: StreamHead::EMPTY, salt: Salt([0; 16]) };
        let submission =
            Submission::sign(Digest::ZERO, header, &["x"; 1000], &SigningKey::from_seed([1; 32]));
        let submissions = vec![submission.unwrap().encoded().clone(), Bytes::new()];
        let encoded = AppendRequest { start: None, submissions }.encode_to_vec();
        let expected = encoded.len() + 2 * SUBMISSION_OVERHEAD_BYTES + 32_000;

        let charge = Account::open(&budget).try_charge(encoded.len()).unwrap();
        let kept =
            decode_append_request(encoded.into(), charge).unwrap().submissions.swap_remove(0);
        assert_eq!(budget.used.get() as usize, expected);
        drop(kept);
        assert_eq!(budget.used.get(), 0);
    }
}
