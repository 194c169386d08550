//! The envelope: an entry's recipients, idempotency key and reference.
//!
//! It is a prefix of the entry's stored bytes, so the leaf hash and the member's signature cover it, and
//! consensus does not parse it. `docs/reference/formats.md` specifies the encoding.

use bytes::{BufMut, Bytes};
use serde::{Deserialize, Serialize, Serializer};

use crate::encoding::define_byte_string;
use crate::{
    Committee, Digest, Entry, EpochChain, LedgerId, MemberId, Position, StreamId, VerifyError,
};

/// The most recipients of one entry.
pub const MAX_RECIPIENTS: usize = 4;
/// The longest idempotency key or reference, in bytes of UTF-8.
pub const MAX_LABEL_BYTES: usize = u8::MAX as usize;
/// The stream of each member on which idempotency keys count in format version 2.
pub const KEYED_STREAM_ID: StreamId = StreamId(u32::MAX);
/// The start of every ledger's marker. No UTF-8 text starts with it.
pub const ENVELOPE_PREFIX: &[u8; 4] = b"\xffNVE";
/// The most keys of one lookup.
pub const MAX_LOOKUP_KEYS: usize = 16_384;

define_byte_string! {
    /// [`ENVELOPE_PREFIX`], and the first 12 bytes of the ledger ID.
    EnvelopeMarker(16)
}

define_byte_string! {
    /// Identifies one member's idempotency key in a lookup.
    KeyDigest(16)
}

impl EnvelopeMarker {
    pub(crate) fn from_ledger_id(ledger_id: LedgerId) -> Self {
        let mut marker = Self::ZERO;
        let (prefix, suffix) = marker.0.split_at_mut(ENVELOPE_PREFIX.len());
        prefix.copy_from_slice(ENVELOPE_PREFIX);
        suffix.copy_from_slice(&ledger_id.0[..suffix.len()]);
        marker
    }
}

impl KeyDigest {
    pub fn compute(member_id: MemberId, key: &str) -> Self {
        let parts = [b"nuvale/2/key\0", &member_id.0.to_le_bytes()[..], key.as_bytes()];
        Self(*Digest::hash_parts(&parts).0.first_chunk().expect("a digest has 32 bytes"))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EnvelopeError {
    #[error("the entry has {0} recipients, expected at most {MAX_RECIPIENTS}")]
    TooManyRecipients(usize),
    #[error("the recipient {0} is not a member of the ledger")]
    UnknownRecipient(MemberId),
    #[error("the {field} has {length} bytes, expected 1 to {MAX_LABEL_BYTES}")]
    InvalidLength { field: &'static str, length: usize },
    #[error("the {0} has a control character, or starts or ends with white space")]
    InvalidCharacter(&'static str),
    #[error(
        "the payload starts with this ledger's envelope marker: append it with an envelope, which may be empty"
    )]
    ReservedPrefix,
    #[error(
        "recipients, idempotency keys and references need format_version 2: ask the operators to activate it"
    )]
    Inactive,
    #[error("an entry with an idempotency key needs a KeyedWriter, and a KeyedWriter needs a key")]
    WrongWriter,
    #[error(
        "stream {0} is reserved for idempotency keys: use a lower stream ID, or append with a key"
    )]
    ReservedStream(StreamId),
}

/// What a sender states about an entry, besides its payload.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Envelope {
    /// The members that may read the entry, and in whose inboxes it appears. Order and repetition do not count.
    pub recipients: Vec<MemberId>,
    pub idempotency_key: Option<String>,
    /// Not unique: a payment, its status and its return may share one.
    pub reference: Option<String>,
}

impl Envelope {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Returns the envelope, with the recipients in ascending order, followed by `payload`.
    pub(crate) fn encode(
        &self,
        marker: EnvelopeMarker,
        payload: &[u8],
    ) -> Result<Bytes, EnvelopeError> {
        let mut recipients = smallvec::SmallVec::<[_; MAX_RECIPIENTS]>::from(&self.recipients[..]);
        recipients.sort_unstable();
        recipients.dedup();
        if recipients.len() > MAX_RECIPIENTS {
            return Err(EnvelopeError::TooManyRecipients(recipients.len()));
        }
        let labels = [("idempotency key", &self.idempotency_key), ("reference", &self.reference)];
        let label_bytes: usize = labels.iter().flat_map(|it| it.1).map(String::len).sum();
        let fixed_bytes = marker.0.len() + 1 + size_of_val(&recipients[..]) + labels.len();
        let mut bytes = Vec::with_capacity(fixed_bytes + label_bytes + payload.len());
        bytes.put_slice(&marker.0);
        bytes.put_u8(recipients.len() as u8);
        recipients.iter().for_each(|recipient| bytes.put_u32_le(recipient.0));
        for (field, label) in labels {
            label.as_deref().map_or(Ok(()), |label| check_label(field, label))?;
            let label = label.as_deref().unwrap_or_default();
            bytes.put_u8(label.len() as u8);
            bytes.put_slice(label.as_bytes());
        }
        bytes.put_slice(payload);
        Ok(bytes.into())
    }
}

/// Checks an idempotency key or a reference. HTTP drops the spaces around a header's value, so a label with
/// them would differ between the interfaces. The rule names code points, and no Unicode property that may change.
pub fn check_label(field: &'static str, label: &str) -> Result<(), EnvelopeError> {
    if !(1..=MAX_LABEL_BYTES).contains(&label.len()) {
        return Err(EnvelopeError::InvalidLength { field, length: label.len() });
    }
    let has_control = label.bytes().any(|byte| byte.is_ascii_control());
    match has_control || label.starts_with(' ') || label.ends_with(' ') {
        true => Err(EnvelopeError::InvalidCharacter(field)),
        false => Ok(()),
    }
}

/// The fields of a well-formed envelope, borrowed from its encoding.
#[derive(Clone, Copy, Debug)]
pub struct EnvelopeFields<'bytes> {
    recipients: &'bytes [[u8; 4]],
    pub idempotency_key: Option<&'bytes str>,
    pub reference: Option<&'bytes str>,
}

impl<'bytes> EnvelopeFields<'bytes> {
    /// Advances `bytes`, which start with a marker, past the envelope.
    fn parse(bytes: &mut &'bytes [u8]) -> Option<Self> {
        bytes.split_off(..size_of::<EnvelopeMarker>())?;
        let count = usize::from(*bytes.split_off_first()?);
        let recipients = bytes.split_off(..count * size_of::<MemberId>())?.as_chunks().0;
        let mut parse_label = || match usize::from(*bytes.split_off_first()?) {
            0 => Some(None),
            length => {
                let label = str::from_utf8(bytes.split_off(..length)?).ok()?;
                check_label("label", label).is_ok().then_some(Some(label))
            }
        };
        let fields =
            Self { recipients, idempotency_key: parse_label()?, reference: parse_label()? };
        let is_ascending = fields.iter_recipients().is_sorted_by(|left, right| left < right);
        (count <= MAX_RECIPIENTS && is_ascending).then_some(fields)
    }

    /// In ascending order.
    pub fn iter_recipients(&self) -> impl Iterator<Item = MemberId> + use<'bytes> {
        self.recipients.iter().map(|id| MemberId(u32::from_le_bytes(*id)))
    }

    pub fn has_recipient(&self, member_id: MemberId) -> bool {
        self.recipients.contains(&member_id.0.to_le_bytes())
    }

    pub fn to_envelope(self) -> Envelope {
        Envelope {
            recipients: self.iter_recipients().collect(),
            idempotency_key: self.idempotency_key.map(Into::into),
            reference: self.reference.map(Into::into),
        }
    }
}

/// The marker and the key of `stored`, if it has an envelope with a key on a ledger with that marker.
pub(crate) fn parse_key_of_any_ledger(stored: &[u8]) -> Option<(EnvelopeMarker, &str)> {
    let marker = EnvelopeMarker(*stored.first_chunk()?);
    let (fields, _) = EnvelopeFormat { marker, start: 0 }.parse_entry(Position(0), stored)?;
    Some((marker, fields.idempotency_key?))
}

/// The encoding of a well-formed envelope, from its marker on.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "PrintedEnvelope<String>")]
pub struct EncodedEnvelope(Bytes);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PrintedEnvelope<Label> {
    recipients: Vec<MemberId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    idempotency_key: Option<Label>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reference: Option<Label>,
    marker: EnvelopeMarker,
}

impl EncodedEnvelope {
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn get_fields(&self) -> EnvelopeFields<'_> {
        EnvelopeFields::parse(&mut &self.0[..]).expect("the envelope is well-formed")
    }

    fn get_marker(&self) -> EnvelopeMarker {
        EnvelopeMarker(*self.0.first_chunk().expect("an envelope starts with its marker"))
    }
}

impl Serialize for EncodedEnvelope {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let fields @ EnvelopeFields { idempotency_key, reference, .. } = self.get_fields();
        let (recipients, marker) = (fields.iter_recipients().collect(), self.get_marker());
        PrintedEnvelope { recipients, idempotency_key, reference, marker }.serialize(serializer)
    }
}

impl TryFrom<PrintedEnvelope<String>> for EncodedEnvelope {
    type Error = String;

    fn try_from(printed: PrintedEnvelope<String>) -> Result<Self, String> {
        let PrintedEnvelope { recipients, idempotency_key, reference, marker } = printed;
        if !recipients.is_sorted_by(|left, right| left < right) {
            return Err("`recipients` must be distinct and in ascending order".into());
        }
        let encoded = Envelope { recipients, idempotency_key, reference }.encode(marker, &[]);
        encoded.map(Self).map_err(|error| error.to_string())
    }
}

/// Decides which entries of one ledger have an envelope.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EnvelopeFormat {
    marker: EnvelopeMarker,
    /// The first position of the first epoch with envelopes, or `u64::MAX`. Clients of earlier epochs did not
    /// refuse a payload that starts with the marker, so a customer may have chosen its bytes.
    start: u64,
}

impl EpochChain {
    pub fn get_envelope_format(&self) -> EnvelopeFormat {
        let marker = EnvelopeMarker::from_ledger_id(self.ledger_id());
        // Versions never decrease. The proof at an index ends the epoch with that number.
        let epoch = self
            .proofs()
            .partition_point(|proof| !proof.certificate.header.format_version.has_envelopes());
        let committee = self.get_committee(crate::Epoch(epoch as u64)).expect("it has started");
        let start = match committee.configuration().format_version.has_envelopes() {
            true => committee.genesis_block().checkpoint.size,
            false => u64::MAX,
        };
        EnvelopeFormat { marker, start }
    }
}

impl Committee {
    /// The fields of `stored`, if an entry with these bytes would have an envelope in this epoch.
    pub fn parse_envelope<'bytes>(&self, stored: &'bytes [u8]) -> Option<EnvelopeFields<'bytes>> {
        if !stored.starts_with(ENVELOPE_PREFIX) || !self.format_version().has_envelopes() {
            return None;
        }
        let marker = EnvelopeMarker::from_ledger_id(self.ledger_id());
        Some(EnvelopeFormat { marker, start: 0 }.parse_entry(Position(0), stored)?.0)
    }
}

impl EnvelopeFormat {
    /// The first position that may have an envelope, unless no known epoch has envelopes.
    pub fn find_start(&self) -> Option<Position> {
        (self.start < u64::MAX).then_some(Position(self.start))
    }

    /// Refuses a payload without an envelope that readers could take for one with an envelope.
    pub fn check_plain_payload(&self, payload: &[u8]) -> Result<(), EnvelopeError> {
        if payload.starts_with(&self.marker.0) {
            Err(EnvelopeError::ReservedPrefix)
        } else {
            Ok(())
        }
    }

    /// The stored bytes of an entry. `payload` must not be empty.
    pub fn encode_entry(
        &self,
        envelope: &Envelope,
        payload: &[u8],
    ) -> Result<Bytes, EnvelopeError> {
        self.find_start().ok_or(EnvelopeError::Inactive)?;
        envelope.encode(self.marker, payload)
    }

    /// Splits the stored bytes of the entry at `position` into its envelope and its payload. A malformed
    /// envelope counts as part of the payload, because the entry is committed regardless.
    pub fn parse_entry<'bytes>(
        &self,
        position: Position,
        mut stored: &'bytes [u8],
    ) -> Option<(EnvelopeFields<'bytes>, &'bytes [u8])> {
        if !stored.starts_with(&self.marker.0) || position.0 < self.start {
            return None;
        }
        EnvelopeFields::parse(&mut stored).zip(Some(stored).filter(|payload| !payload.is_empty()))
    }

    /// Moves the envelope of the entry at `position`, if it has one, from `payload` to `envelope`.
    pub fn split_envelope(&self, position: Position, mut entry: Entry) -> Entry {
        if entry.envelope.is_none()
            && let Some((_, payload)) = self.parse_entry(position, &entry.payload)
        {
            let envelope_bytes = entry.payload.len() - payload.len();
            entry.envelope = Some(EncodedEnvelope(entry.payload.split_to(envelope_bytes)));
        }
        entry
    }

    /// Checks that a document shows an envelope exactly where [`Self::split_envelope`] finds one.
    pub fn check_entry(&self, position: Position, entry: &Entry) -> Result<(), VerifyError> {
        let is_shown_correctly = |envelope: &EncodedEnvelope| {
            envelope.get_marker() == self.marker
                && position.0 >= self.start
                && !entry.payload.is_empty()
        };
        let cause = match &entry.envelope {
            Some(envelope) if !is_shown_correctly(envelope) => "has no `envelope`",
            None if self.parse_entry(position, &entry.payload).is_some() => {
                "has its envelope in `payload_base64`, expected in `envelope`"
            }
            _ => return Ok(()),
        };
        Err(VerifyError::Malformed(format!("the entry at position {position} {cause}")))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::Salt;

    const FORMAT: EnvelopeFormat = EnvelopeFormat { marker: EnvelopeMarker([7; 16]), start: 10 };

    fn build_entry(payload: Bytes) -> Entry {
        let (member_id, stream_id) = Default::default();
        Entry { member_id, stream_id, sequence: 0, salt: Salt::ZERO, envelope: None, payload }
    }

    fn build_envelope(recipients: &[u32]) -> Envelope {
        Envelope {
            recipients: recipients.iter().copied().map(MemberId).collect(),
            idempotency_key: Some("k".into()),
            reference: Some("é".into()),
        }
    }

    #[test]
    fn the_encoding_is_pinned_and_splitting_keeps_the_leaf_hash() {
        let stored = FORMAT.encode_entry(&build_envelope(&[258, 1, 258]), b"pay").unwrap();
        assert_eq!(&stored[16..], b"\x02\x01\0\0\0\x02\x01\0\0\x01k\x02\xc3\xa9pay");
        let whole = build_entry(stored);
        let split = FORMAT.split_envelope(Position(10), whole.clone());
        assert_eq!(split.payload, "pay");
        assert_eq!(split.get_envelope().unwrap().to_envelope(), build_envelope(&[1, 258]));
        assert_eq!(split.compute_leaf_hash(), whole.compute_leaf_hash());
        let json = serde_json::to_string(&split).unwrap();
        assert_eq!(serde_json::from_str::<Entry>(&json).unwrap(), split);
    }

    #[test]
    fn an_envelope_counts_only_on_its_ledger_and_from_the_activation() {
        let whole = build_entry(FORMAT.encode_entry(&build_envelope(&[1]), b"pay").unwrap());
        let split = FORMAT.split_envelope(Position(10), whole.clone());
        let other_ledger = EnvelopeFormat { marker: EnvelopeMarker([8; 16]), ..FORMAT };
        for (format, position) in [(FORMAT, Position(9)), (other_ledger, Position(10))] {
            assert_eq!(format.split_envelope(position, whole.clone()), whole);
            format.check_entry(position, &split).unwrap_err();
            format.check_entry(position, &whole).unwrap();
        }
        FORMAT.check_entry(Position(10), &split).unwrap();
        FORMAT.check_entry(Position(10), &whole).unwrap_err();
        assert_eq!(FORMAT.check_plain_payload(&whole.payload), Err(EnvelopeError::ReservedPrefix));
        assert_eq!(other_ledger.check_plain_payload(&whole.payload), Ok(()));
    }

    #[test]
    fn limits_are_refused() {
        let encode = |envelope| FORMAT.encode_entry(&envelope, b"pay").map(drop);
        assert_eq!(encode(build_envelope(&[1, 2, 3, 4, 4])), Ok(()));
        assert_eq!(
            encode(build_envelope(&[1, 2, 3, 4, 5])),
            Err(EnvelopeError::TooManyRecipients(5))
        );
        let with_key =
            |key: &str| Envelope { idempotency_key: Some(key.into()), ..Envelope::default() };
        assert_eq!(encode(with_key(&"k".repeat(255))), Ok(()));
        for key in ["", &"k".repeat(256), " k", "k ", "k\r", "a\0b"] {
            assert!(encode(with_key(key)).is_err(), "{key:?}");
        }
    }

    proptest! {
        #[test]
        fn parsed_bytes_are_the_only_encoding(suffix in prop::collection::vec(prop_oneof![0..3_u8, 97..99_u8], 0..16)) {
            let stored = [&FORMAT.marker.0[..], &suffix].concat();
            if let Some((fields, payload)) = FORMAT.parse_entry(Position(10), &stored) {
                prop_assert_eq!(FORMAT.encode_entry(&fields.to_envelope(), payload).unwrap(), stored);
            }
        }
    }
}
