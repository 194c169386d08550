//! Conversions between Protobuf fields and the ledger's types.

use bytes::Bytes;
use nuvale_types::{Digest, Entry, MemberId, Salt, StreamId, VerifyError};

use crate::proto;

/// Concatenates `hashes`.
pub fn encode_hashes(hashes: &[Digest]) -> Bytes {
    let mut bytes = Vec::with_capacity(size_of_val(hashes));
    for hash in hashes {
        bytes.extend_from_slice(&hash.0);
    }
    bytes.into()
}

/// The inverse of [`encode_hashes`].
pub fn decode_hashes(bytes: &[u8]) -> Result<Vec<Digest>, VerifyError> {
    match bytes.as_chunks() {
        (hashes, []) => Ok(hashes.iter().copied().map(Digest).collect()),
        _ => Err(VerifyError::Malformed(format!(
            "a list of hashes has {} bytes, expected a multiple of 32",
            bytes.len()
        ))),
    }
}

impl From<Entry> for proto::Entry {
    fn from(entry: Entry) -> Self {
        Self {
            member_id: entry.member_id.0,
            stream_id: entry.stream_id.0,
            sequence: entry.sequence,
            salt: Bytes::copy_from_slice(&entry.salt.0),
            payload: match entry.envelope {
                Some(_) => entry.get_stored_bytes().into_owned().into(),
                None => entry.payload,
            },
        }
    }
}

impl TryFrom<proto::Entry> for Entry {
    type Error = VerifyError;

    fn try_from(entry: proto::Entry) -> Result<Self, VerifyError> {
        let salt = entry.salt[..].try_into().map(Salt).map_err(|_| {
            VerifyError::Malformed(format!("a salt has {} bytes, expected 16", entry.salt.len()))
        })?;
        Ok(Self {
            member_id: MemberId(entry.member_id),
            stream_id: StreamId(entry.stream_id),
            sequence: entry.sequence,
            salt,
            envelope: None,
            payload: entry.payload,
        })
    }
}
