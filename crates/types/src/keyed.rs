//! I1, I2: what a keyed submission states, and when it is valid. See `journal/conflicts-by-key.md`.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::envelope::{KeyDigest, parse_key_of_any_ledger};
use crate::{Committee, Configuration, Digest, MemberId, StreamId, Submission, VerifyError};

/// I1: the prefix of the ledger in which the writer has found all of a submission's keys absent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadVersion {
    /// Of the genesis block of the epoch whose voters have answered.
    pub genesis_digest: Digest,
    /// The read size.
    pub size: u64,
}

impl ReadVersion {
    /// What a read version adds to the encoded length of a submission.
    pub const BYTES: usize = 32 + 8;
}

/// The streams on which idempotency keys count, from the activation of format version 3.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(default, deny_unknown_fields)]
pub struct KeyedStreams {
    /// The lowest of [`KeyedStreams::COUNT`] consecutive IDs.
    pub first_stream_id: StreamId,
    /// I3: the number of keys that completes a generation. Only a test ledger may have a lower one than the default.
    pub generation_length: u32,
}

impl KeyedStreams {
    pub const COUNT: u32 = 1024;
    /// The range ends just below the keyed stream of format version 2.
    pub const DEFAULT: Self =
        Self { first_stream_id: StreamId(u32::MAX - Self::COUNT), generation_length: 1 << 20 };

    pub fn is_default(&self) -> bool {
        *self == Self::DEFAULT
    }

    pub fn contains(self, stream_id: StreamId) -> bool {
        stream_id.0.wrapping_sub(self.first_stream_id.0) < Self::COUNT
    }

    /// `index` is below [`KeyedStreams::COUNT`], and 0 selects the highest ID.
    pub fn get_stream_id(self, index: u32) -> StreamId {
        assert!(index < Self::COUNT, "index is {index}, expected less than {}", Self::COUNT);
        StreamId(self.first_stream_id.0 + (Self::COUNT - 1 - index))
    }

    /// The highest range at or below this one that has none of `used_ids`.
    pub fn find_free_range(mut self, used_ids: impl Iterator<Item = StreamId>) -> Option<Self> {
        for used_id in BTreeSet::from_iter(used_ids).into_iter().rev() {
            if self.contains(used_id) {
                self.first_stream_id = StreamId(used_id.0.checked_sub(Self::COUNT)?);
            }
        }
        Some(self)
    }
}

impl Default for KeyedStreams {
    fn default() -> Self {
        Self::DEFAULT
    }
}

impl Committee {
    /// Returns `None` before format version 3.
    pub fn find_keyed_streams(&self) -> Option<KeyedStreams> {
        self.format_version().has_key_conflicts().then(|| self.configuration().keyed_streams)
    }

    /// Whether `next` is the first configuration with keyed streams, which no member may then have in use.
    pub fn is_activating_keyed_streams(&self, next: &Configuration) -> bool {
        self.find_keyed_streams().is_none() && next.format_version.has_key_conflicts()
    }

    /// Whether a submission on `stream_id` has a read version.
    pub fn is_keyed_stream(&self, stream_id: StreamId) -> bool {
        self.find_keyed_streams().is_some_and(|streams| streams.contains(stream_id))
    }

    /// I2: whether no numbered stream may start at `stream_id`. Before format version 3, that keeps the default keyed
    /// streams free for its activation.
    pub fn is_reserved_stream(&self, stream_id: StreamId) -> bool {
        self.find_keyed_streams().unwrap_or(KeyedStreams::DEFAULT).contains(stream_id)
    }

    /// How many of `stream_ids` count toward `max_streams_per_member`.
    pub fn count_limited_streams<'ids>(
        &self,
        stream_ids: impl IntoIterator<Item = &'ids StreamId>,
    ) -> usize {
        stream_ids.into_iter().filter(|id| !self.is_keyed_stream(**id)).count()
    }
}

/// The part of a submission that only a keyed one has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct SubmissionKeys {
    pub read_version: ReadVersion,
    pub digests: SmallVec<[KeyDigest; 2]>,
}

impl SubmissionKeys {
    /// I2.1, I2.4: fails unless `payloads` have distinct keys, in envelopes with one marker.
    /// [`Submission::check_key_rules`] compares that marker with the ledger's.
    pub fn from_payloads<'bytes>(
        member_id: MemberId,
        read_version: ReadVersion,
        payloads: impl Iterator<Item = &'bytes [u8]>,
    ) -> Result<Self, VerifyError> {
        let (mut digests, mut first_marker) = (SmallVec::<[_; 2]>::new(), None);
        for payload in payloads {
            let (_, key) = parse_key_of_any_ledger(payload)
                .filter(|(marker, _)| marker == first_marker.get_or_insert(*marker))
                .ok_or(MISSING_KEY)?;
            digests.push(KeyDigest::compute(member_id, key));
        }
        let mut sorted: SmallVec<[u128; 16]> =
            digests.iter().map(|digest| u128::from_le_bytes(digest.0)).collect();
        sorted.sort_unstable();
        if sorted.array_windows().any(|[left, right]| left == right) {
            return Err(VerifyError::InvalidKeyedSubmission("two entries have the same key"));
        }
        Ok(Self { read_version, digests })
    }
}

const MISSING_KEY: VerifyError =
    VerifyError::InvalidKeyedSubmission("an entry has no idempotency key");

impl Submission {
    /// I2.1 to I2.3, as far as decoding has not checked them. It verifies no signature.
    pub fn check_key_rules(&self, committee: &Committee) -> Result<(), VerifyError> {
        let has_key = |payload| {
            committee.parse_envelope(payload).is_some_and(|it| it.idempotency_key.is_some())
        };
        let is_on_keyed_stream = committee.is_keyed_stream(self.stream().stream_id);
        let Some(read_version) = self.read_version() else {
            let needs_read_version = self.has_envelope_prefix()
                && committee.format_version().has_key_conflicts()
                && self.iter_payloads().any(has_key);
            return match (needs_read_version, is_on_keyed_stream) {
                (true, _) => Err(VerifyError::WrongReadEpoch),
                (false, true) => Err(VerifyError::InvalidKeyedSubmission(
                    "its stream ID is reserved for entries with idempotency keys",
                )),
                (false, false) => Ok(()),
            };
        };
        let genesis = committee.genesis_block();
        if read_version.genesis_digest != genesis.digest {
            return Err(VerifyError::WrongReadEpoch);
        }
        if !is_on_keyed_stream {
            return Err(VerifyError::InvalidKeyedSubmission("its stream is no keyed stream"));
        }
        if read_version.size < genesis.checkpoint.size {
            return Err(VerifyError::InvalidKeyedSubmission("its read size precedes its epoch"));
        }
        self.iter_payloads().take(1).all(has_key).then_some(()).ok_or(MISSING_KEY)
    }
}
