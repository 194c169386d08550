//! The peer wire format: the length of what follows (`u32`, little-endian), a kind byte, the origin
//! tags of that kind, a body.

use borsh::BorshDeserialize;
use bytes::{Buf, Bytes};
use nuvale_flow::peer::Channel;
use nuvale_types::encoding::{decode_prefix, encode};
use nuvale_types::limits::{MAX_BATCH_BYTES, MAX_BLOCK_BYTES};
use nuvale_types::{NodeId, VerifyError};

use super::origin_tag::OriginTag;

/// Above a batch, a page with its certificates, and the reports of the largest cluster.
pub const MAX_FRAME_BYTES: usize = MAX_BLOCK_BYTES + (1 << 20);
const MAX_HEALTH_REPORT_BYTES: usize = 1024;
const HEALTH_KIND: u8 = 8;

/// Each body stays encoded, so that a broadcast encodes it once.
#[derive(Clone, Debug)]
pub enum Frame {
    /// Keeps an idle connection from timing out.
    Ping,
    /// A consensus `Envelope`.
    Message(Bytes),
    Batch(Bytes),
    /// The sender's own batch, with a tag for each node to which the recipient forwards it.
    BatchToRelay(Vec<(NodeId, OriginTag)>, Bytes),
    /// Another node's batch.
    RelayedBatch(OriginTag, Bytes),
    /// The sender's `HealthReport`.
    Health(Bytes),
    JoinRequest(Bytes),
    JoinReply(Bytes),
}

impl Frame {
    /// Keeps a faulty peer's batches and repairs off the threads of more urgent channels.
    pub fn is_allowed_on(&self, channel: Channel) -> bool {
        match self {
            Self::Ping | Self::Message(_) | Self::Health(_) => true,
            Self::Batch(_) | Self::BatchToRelay(..) | Self::RelayedBatch(..) => {
                channel != Channel::Control
            }
            Self::JoinRequest(_) | Self::JoinReply(_) => channel == Channel::CatchUp,
        }
    }

    pub fn has_batch(&self) -> bool {
        matches!(self, Self::Batch(_) | Self::BatchToRelay(..) | Self::RelayedBatch(..))
    }

    pub fn get_kind(&self) -> u8 {
        self.get_parts().0
    }

    fn get_parts(&self) -> (u8, &[u8]) {
        match self {
            Self::Ping => (0, &[]),
            Self::Message(body) => (1, body),
            Self::Batch(body) => (2, body),
            Self::BatchToRelay(_, body) => (3, body),
            Self::JoinRequest(body) => (12, body),
            Self::JoinReply(body) => (13, body),
            Self::RelayedBatch(_, body) => (6, body),
            Self::Health(body) => (HEALTH_KIND, body),
        }
    }

    fn encode_tags(&self) -> Vec<u8> {
        match self {
            Self::BatchToRelay(tags, _) => encode(tags),
            Self::RelayedBatch(tag, _) => encode(tag),
            _ => Vec::new(),
        }
    }

    pub fn get_encoded_bytes(&self) -> usize {
        5 + self.encode_tags().len() + self.get_parts().1.len()
    }

    /// Returns what precedes the body, and the body.
    pub fn encode_parts(&self) -> (Vec<u8>, &[u8]) {
        let ((kind, body), tags) = (self.get_parts(), self.encode_tags());
        let length = (1 + tags.len() + body.len()) as u32;
        ([&length.to_le_bytes()[..], &[kind], &tags].concat(), body)
    }

    /// Decodes what follows the length.
    pub fn decode(mut body: Bytes) -> Result<Self, VerifyError> {
        let kind = body.try_get_u8().ok();
        match kind {
            Some(0) => Ok(Self::Ping),
            Some(1) => Ok(Self::Message(body)),
            Some(2) => Ok(Self::Batch(body)),
            Some(3) => split_tags(body).map(|(tags, batch)| Self::BatchToRelay(tags, batch)),
            Some(12) => Ok(Self::JoinRequest(body)),
            Some(13) => Ok(Self::JoinReply(body)),
            Some(6) => split_tags(body).map(|(tag, batch)| Self::RelayedBatch(tag, batch)),
            Some(HEALTH_KIND) => {
                VerifyError::check_limit("the report's length", body.len(), MAX_HEALTH_REPORT_BYTES)
                    .map(|()| Self::Health(body))
            }
            _ => Err(VerifyError::Malformed(format!("unknown frame kind {kind:?}"))),
        }
    }
}

/// Checks the length of the batch after the tags, because a relay forwards it before it decodes it.
fn split_tags<Tags: BorshDeserialize>(body: Bytes) -> Result<(Tags, Bytes), VerifyError> {
    let mut batch = &body[..];
    let tags = decode_prefix(&mut batch)?;
    VerifyError::check_limit("the batch's length", batch.len(), MAX_BATCH_BYTES)?;
    Ok((tags, body.slice_ref(batch)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_to_forward_is_refused_above_the_size_limit() {
        let is_accepted = |batch_bytes| {
            let frame = Frame::BatchToRelay(Vec::new(), vec![0; batch_bytes].into());
            let (header, body) = frame.encode_parts();
            Frame::decode([&header[4..], body].concat().into()).is_ok()
        };
        assert_eq!([MAX_BATCH_BYTES, MAX_BATCH_BYTES + 1].map(is_accepted), [true, false]);
    }
}
