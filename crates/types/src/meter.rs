//! Counts the cryptographic work of the calling thread, so that a simulation can charge time for it.
//!
//! Cargo may enable this module in any binary of the workspace. That changes no verification
//! result: the cache below exists only on a thread that has enabled it, and holds only signatures
//! that this thread has produced with the private key, each with its exact key and message.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::ops::AddAssign;

use crate::Signature;

/// The cache holds between this many signatures and twice as many.
const GENERATION_SIZE: usize = 1 << 16;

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

/// The public key and the message of each signature.
type Generation = HashMap<[u8; 64], ([u8; 32], Box<[u8]>)>;

#[derive(Default)]
struct Signatures {
    work: Work,
    /// The keys of the verification in progress.
    keys: Vec<[u8; 32]>,
    /// The newer generation comes first.
    cache: Option<[Generation; 2]>,
}

thread_local! {
    static HASH_COUNT_AND_BYTES: Cell<(u64, u64)> = const { Cell::new((0, 0)) };
    static SIGNATURES: RefCell<Signatures> = RefCell::default();
}

/// From now on, this thread recognizes the signatures that it produces without curve arithmetic.
/// [`Work`] counts them as verified all the same.
pub fn enable_signature_cache() {
    SIGNATURES.with_borrow_mut(|signatures| signatures.cache = Some(Default::default()));
}

/// Returns the result of `operation` and its work. Calls must not be nested.
pub fn measure_work<T>(operation: impl FnOnce() -> T) -> (T, Work) {
    HASH_COUNT_AND_BYTES.set((0, 0));
    SIGNATURES.with_borrow_mut(|signatures| {
        signatures.work = Work::default();
        signatures.keys.clear();
    });
    let result = operation();
    let (hash_count, hashed_bytes) = HASH_COUNT_AND_BYTES.get();
    let work = SIGNATURES.with_borrow(|signatures| signatures.work);
    (result, Work { hash_count, hashed_bytes, ..work })
}

#[inline]
pub(crate) fn record_hash(parts: &[&[u8]]) {
    let (count, bytes) = HASH_COUNT_AND_BYTES.get();
    let length: usize = parts.iter().map(|part| part.len()).sum();
    HASH_COUNT_AND_BYTES.set((count.wrapping_add(1), bytes.wrapping_add(length as u64)));
}

pub(crate) fn record_signing(key: &[u8], message: &[u8], signature: &Signature) {
    SIGNATURES.with_borrow_mut(|signatures| {
        let Some([newer, older]) = &mut signatures.cache else { return };
        signatures.work.signing_count += 1;
        if newer.len() == GENERATION_SIZE {
            std::mem::swap(newer, older);
            newer.clear();
        }
        let key = key.try_into().expect("a public key has 32 bytes");
        newer.insert(signature.0, (key, message.into()));
    });
}

/// Adds a signature to the verification in progress. Returns whether this thread has produced it.
pub(crate) fn record_signature(key: &[u8; 32], message: &[u8], signature: &Signature) -> bool {
    SIGNATURES.with_borrow_mut(|signatures| {
        let Some(cache) = &signatures.cache else { return false };
        signatures.keys.push(*key);
        let signed = cache.iter().find_map(|generation| generation.get(&signature.0));
        signed.is_some_and(|signed| signed.0 == *key && *signed.1 == *message)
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
    fn a_cached_signature_is_refused_for_another_message_or_key() {
        enable_signature_cache();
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
    fn only_a_thread_with_the_cache_recognizes_a_signature() {
        let key = SigningKey::from_seed([1; 32]);
        let is_recognized =
            || record_signature(key.public_key().as_bytes(), b"pay 1", &key.sign(b"pay 1"));
        assert!(!is_recognized());
        enable_signature_cache();
        assert!(is_recognized());
        assert!(!std::thread::scope(|scope| scope.spawn(is_recognized).join().unwrap()));
    }

    #[test]
    fn cached_signatures_count_as_verified() {
        enable_signature_cache();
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
