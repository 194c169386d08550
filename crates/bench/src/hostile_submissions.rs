//! Submissions that a member has signed and that can never be appended.

use bytes::Bytes;
use nuvale_types::{
    Digest, LedgerId, Salt, SigningKey, StreamHead, StreamKey, Submission, SubmissionHeader,
};
use rand::{Rng, RngExt};

use crate::workload::HostileBehavior;

/// Long enough that the wasted bytes matter in a batch at the peak.
const ENTRY_COUNT: usize = 128;
const PAYLOAD: [u8; 500] = [0; 500];

/// Encodes the submissions of one request. `behavior` is `SequenceGaps` or `InvalidThenValid`.
pub fn build_hostile_submissions(
    behavior: HostileBehavior,
    ledger_id: LedgerId,
    stream: StreamKey,
    key: &SigningKey,
    random: &mut impl Rng,
) -> Vec<Bytes> {
    let sign = |previous, salt| {
        let header = SubmissionHeader { stream, previous, salt: Salt(salt) };
        Submission::sign(ledger_id, header, &[PAYLOAD; ENTRY_COUNT], key)
            .expect("the submission is within the limits")
    };
    if behavior == HostileBehavior::SequenceGaps {
        let next_sequence = random.random_range(1..1 << 32);
        let previous = StreamHead { next_sequence, last_leaf_hash: Digest(random.random()) };
        return vec![sign(previous, random.random()).encoded().clone()];
    }
    let first = sign(StreamHead::EMPTY, random.random());
    let mut invalid = first.encoded().to_vec();
    // The signature ends the fixed part. This keeps it well-formed, so it fails only when verified.
    invalid[Submission::FIXED_BYTES - 32] ^= 1;
    vec![invalid.into(), sign(first.get_next_head(), random.random()).encoded().clone()]
}
