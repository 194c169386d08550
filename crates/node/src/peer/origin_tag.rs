//! Authenticates the origin of a batch that a relay delivers.
//!
//! The origin gives the relay one tag for each recipient: an HMAC of the batch's digest and a sequence
//! number, under a key that the two derive from their own TLS connection. A relay can therefore neither
//! forge nor replay a batch in another node's name, at a hundredth of the cost of a signature.

use aws_lc_rs::hmac::{self, HMAC_SHA256};
use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::Digest;
use nuvale_types::encoding::encode;
use tokio_rustls::TlsStream;

const EXPORTER_LABEL: &[u8] = b"EXPORTER-nuvale-origin-tag";

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OriginTag {
    sequence: u64,
    code: [u8; 32],
}

/// One end of a connection.
pub struct TagKeys {
    outbound: hmac::Key,
    inbound: hmac::Key,
    sent_count: u64,
    highest_sequence: u64,
    /// Bit `i` is set if the tag with `highest_sequence - i` was accepted.
    accepted_bits: u128,
}

impl TagKeys {
    pub fn export<Socket>(connection: &TlsStream<Socket>) -> Result<Self, rustls::Error> {
        let mut secrets = [[0; 32]; 2];
        let output = secrets.as_flattened_mut();
        match connection {
            TlsStream::Client(stream) => {
                stream.get_ref().1.export_keying_material(output, EXPORTER_LABEL, None)
            }
            TlsStream::Server(stream) => {
                stream.get_ref().1.export_keying_material(output, EXPORTER_LABEL, None)
            }
        }?;
        if matches!(connection, TlsStream::Server(_)) {
            secrets.reverse();
        }
        Ok(Self::new(secrets))
    }

    fn new(secrets: [[u8; 32]; 2]) -> Self {
        let [outbound, inbound] = secrets.map(|secret| hmac::Key::new(HMAC_SHA256, &secret));
        Self { outbound, inbound, sent_count: 0, highest_sequence: 0, accepted_bits: 0 }
    }

    pub fn create_tag(&mut self, digest: Digest) -> OriginTag {
        self.sent_count += 1;
        let code = hmac::sign(&self.outbound, &encode(&(self.sent_count, digest)));
        let code = code.as_ref().try_into().expect("SHA-256 has 32 bytes");
        OriginTag { sequence: self.sent_count, code }
    }

    /// Whether the peer has created `tag` for `digest`. It accepts a tag once, and not after one that is
    /// 128 batches newer.
    pub fn accept_tag(&mut self, tag: OriginTag, digest: Digest) -> bool {
        if hmac::verify(&self.inbound, &encode(&(tag.sequence, digest)), &tag.code).is_err() {
            return false;
        }
        let shift_left = |bits: u128, count: u64| bits.unbounded_shl(count.min(128) as u32);
        let highest_sequence = self.highest_sequence.max(tag.sequence);
        let known_bits = shift_left(self.accepted_bits, highest_sequence - self.highest_sequence);
        self.accepted_bits = known_bits | shift_left(1, highest_sequence - tag.sequence);
        self.highest_sequence = highest_sequence;
        self.accepted_bits != known_bits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DIGEST: Digest = Digest([7; 32]);

    fn connect_nodes() -> (TagKeys, TagKeys) {
        (TagKeys::new([[1; 32], [2; 32]]), TagKeys::new([[2; 32], [1; 32]]))
    }

    #[test]
    fn a_tag_is_valid_for_one_batch_sequence_number_and_direction() {
        let (mut origin, mut recipient) = connect_nodes();
        let tag = origin.create_tag(DIGEST);
        assert!(!recipient.accept_tag(tag, Digest::ZERO));
        assert!(!recipient.accept_tag(OriginTag { sequence: u64::MAX, ..tag }, DIGEST));
        assert!(!origin.accept_tag(tag, DIGEST));
        assert!(recipient.accept_tag(tag, DIGEST));
    }

    #[test]
    fn tags_may_be_reordered_within_the_window_but_not_replayed() {
        let (mut origin, mut recipient) = connect_nodes();
        let tags: Vec<_> = (0..400).map(|_| origin.create_tag(DIGEST)).collect();
        let mut indexes = vec![1, 0, 1, 0, 127, 0, 2, 128, 0, 399, 128, 271, 272, 272];
        indexes.retain(|index| recipient.accept_tag(tags[*index], DIGEST));
        assert_eq!(indexes, [1, 0, 127, 2, 128, 399, 272]);
    }
}
