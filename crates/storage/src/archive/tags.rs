//! Authenticates archived bytes. Anyone who can write to the archive can recompute a file's
//! checksums, so each chunk has an HMAC under a key that never leaves the data directory.

use aws_lc_rs::hmac;
use nuvale_types::encoding::encode;

use crate::file_id::FileId;

/// The least that a read fetches. Transferring it takes less time than a request's round trip.
pub(crate) const CHUNK_BYTES: usize = 64 << 10;
pub(super) const TAG_BYTES: usize = 32;

#[derive(Debug)]
pub(super) struct TagKey(hmac::Key);

impl TagKey {
    pub fn new(secret: &[u8; 32]) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, secret))
    }

    /// Covers the chunk's address and `is_last`, so that a moved or truncated object is invalid.
    pub fn compute_tag(&self, file: FileId, index: u64, is_last: bool, chunk: &[u8]) -> hmac::Tag {
        let mut context = hmac::Context::with_key(&self.0);
        context.update(&encode(&(file.to_string(), index, is_last)));
        context.update(chunk);
        context.sign()
    }
}
