//! Counts the cryptographic work of the calling thread, so that a simulation can charge time for it.
//!
//! Cargo may enable this module in any binary of the workspace. That lets nobody forge a signature:
//! only a thread that has enabled tags accepts one, and computing a tag needs the private key.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::ops::AddAssign;

use sha2::{Digest as _, Sha256};

use crate::Signature;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Work {
    pub hash_count: u64,
    pub hashed_bytes: u64,
    pub signing_count: u64,
    /// Each covers one signature or a batch.
    pub verification_count: u64,
    pub verified_signature_count: u64,
    /// The distinct keys of each verification, summed.
    pub verified_key_count: u64,
}

impl AddAssign for Work {
    fn add_assign(&mut self, other: Self) {
        self.hash_count += other.hash_count;
        self.hashed_bytes += other.hashed_bytes;
        self.signing_count += other.signing_count;
        self.verification_count += other.verification_count;
        self.verified_signature_count += other.verified_signature_count;
        self.verified_key_count += other.verified_key_count;
    }
}

#[derive(Default)]
struct Signatures {
    work: Work,
    /// The keys of the verification in progress.
    keys: Vec<[u8; 32]>,
    /// By public key: the private keys that have signed on this thread. `None` without tags.
    seeds: Option<HashMap<[u8; 32], [u8; 32]>>,
}

thread_local! {
    static HASH_COUNT_AND_BYTES: Cell<(u64, u64)> = const { Cell::new((0, 0)) };
    static SIGNATURES: RefCell<Signatures> = RefCell::default();
}

/// From now on, this thread signs with a tag: a hash of the private key and the message, which needs
/// no curve arithmetic and which no other thread accepts. [`Work`] counts tags as signatures.
pub fn enable_signature_tags() {
    SIGNATURES.with_borrow_mut(|signatures| signatures.seeds = Some(HashMap::new()));
}

/// Returns the result of `operation` and its work. Calls must not be nested.
pub fn measure_work<T>(operation: impl FnOnce() -> T) -> (T, Work) {
    take_work();
    (operation(), take_work())
}

/// Returns the work since the previous call.
pub fn take_work() -> Work {
    let (hash_count, hashed_bytes) = HASH_COUNT_AND_BYTES.take();
    SIGNATURES.with_borrow_mut(|signatures| {
        signatures.keys.clear();
        Work { hash_count, hashed_bytes, ..std::mem::take(&mut signatures.work) }
    })
}

#[inline]
pub(crate) fn record_hash(parts: &[&[u8]]) {
    let (count, bytes) = HASH_COUNT_AND_BYTES.get();
    let length: usize = parts.iter().map(|part| part.len()).sum();
    HASH_COUNT_AND_BYTES.set((count.wrapping_add(1), bytes.wrapping_add(length as u64)));
}

fn compute_tag(seed: &[u8; 32], message: &[u8]) -> Signature {
    let hasher = Sha256::new_with_prefix(seed).chain_update(message.len().to_le_bytes());
    let mut tag = Signature::ZERO;
    tag.0[..32].copy_from_slice(&hasher.chain_update(message).finalize());
    tag
}

pub(crate) fn try_sign_with_tag(key: &[u8], seed: &[u8; 32], message: &[u8]) -> Option<Signature> {
    SIGNATURES.with_borrow_mut(|Signatures { work, seeds, .. }| {
        seeds.as_mut()?.insert(key.try_into().expect("a public key has 32 bytes"), *seed);
        work.signing_count += 1;
        Some(compute_tag(seed, message))
    })
}

/// Adds a signature to the verification in progress. Returns whether it is a valid tag.
pub(crate) fn record_signature(key: &[u8; 32], message: &[u8], signature: &Signature) -> bool {
    SIGNATURES.with_borrow_mut(|Signatures { keys, seeds, .. }| {
        let Some(seeds) = seeds else { return false };
        keys.push(*key);
        seeds.get(key).is_some_and(|seed| compute_tag(seed, message) == *signature)
    })
}

pub(crate) fn finish_verification() {
    SIGNATURES.with_borrow_mut(|Signatures { work, keys, .. }| {
        work.verification_count += u64::from(!keys.is_empty());
        work.verified_signature_count += keys.len() as u64;
        keys.sort_unstable();
        keys.dedup();
        work.verified_key_count += keys.len() as u64;
        keys.clear();
    });
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{SignatureBatch, SigningKey, VerifyError};

    #[test]
    fn a_tag_is_refused_for_another_message_or_key() {
        enable_signature_tags();
        let [key, other_key] = [1, 2].map(|seed| SigningKey::from_seed([seed; 32]));
        let signature = key.sign(b"pay 1");
        assert_eq!(key.public_key().verify(b"pay 1", &signature), Ok(()));
        let refusal = Err(VerifyError::InvalidSignature);
        assert_eq!(key.public_key().verify(b"pay 2", &signature), refusal);
        assert_eq!(other_key.public_key().verify(b"pay 1", &signature), refusal);

        let (public_key, mut batch) = (key.public_key(), SignatureBatch::default());
        batch.push(&public_key, b"pay 1", &signature).unwrap();
        batch.push(&public_key, b"pay 2", &signature).unwrap();
        assert_eq!(batch.verify(), refusal);
    }

    #[test]
    fn only_a_thread_with_tags_accepts_a_tag() {
        let key = SigningKey::from_seed([1; 32]);
        let signature = key.sign(b"pay 1");
        enable_signature_tags();
        let tag = key.sign(b"pay 1");
        let verify_both =
            || [signature, tag].map(|one| key.public_key().verify(b"pay 1", &one).is_ok());
        assert_eq!(verify_both(), [true, true]);
        let on_other_thread = std::thread::scope(|scope| scope.spawn(verify_both).join().unwrap());
        assert_eq!(on_other_thread, [true, false]);
    }

    #[test]
    fn tags_count_as_signatures() {
        enable_signature_tags();
        let key = SigningKey::from_seed([1; 32]);
        let (result, work) = measure_work(|| {
            let (public_key, mut batch) = (key.public_key(), SignatureBatch::default());
            for message in [b"pay 1", b"pay 2"] {
                batch.push(&public_key, message, &key.sign(message))?;
            }
            batch.verify()
        });
        let expected = Work {
            signing_count: 2,
            verification_count: 1,
            verified_signature_count: 2,
            verified_key_count: 1,
            ..Work::default()
        };
        assert_eq!((result, work), (Ok(()), expected));
    }
}
