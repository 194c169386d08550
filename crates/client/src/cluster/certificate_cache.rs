//! Verifies each certificate once per process, however many clients receive it.

use std::hash::Hash;
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use nuvale_types::encoding::decode;
use nuvale_types::{
    BargingMutex, BargingRwLock, Certificate, EpochChain, Header, VerifiedCertificate, VerifyError,
};

/// Above the encoded length of a certificate with `MAX_NODES` votes.
const MAX_CERTIFICATE_BYTES: usize = 20 << 10;
/// A cache holds at most twice this many values.
const GENERATION_CAPACITY: usize = 512;

/// A map that forgets its older half when the newer half is full.
struct BoundedMap<Key, Value> {
    newer: HashMap<Key, Value>,
    older: HashMap<Key, Value>,
}

impl<Key, Value> Default for BoundedMap<Key, Value> {
    fn default() -> Self {
        Self { newer: HashMap::default(), older: HashMap::default() }
    }
}

impl<Key: Hash + Eq, Value: Clone> BoundedMap<Key, Value> {
    fn get<Query: Hash + Eq + ?Sized>(&self, key: &Query) -> Option<Value>
    where
        Key: std::borrow::Borrow<Query>,
    {
        self.newer.get(key).or_else(|| self.older.get(key)).cloned()
    }

    fn insert(&mut self, key: Key, value: Value) {
        if self.newer.len() == GENERATION_CAPACITY {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.clear();
        }
        self.newer.insert(key, value);
    }
}

#[derive(Default)]
struct Slot {
    verified: OnceLock<VerifiedCertificate>,
    /// Held during a verification. A failure is not cached.
    verification_lock: BargingMutex<()>,
}

/// An epoch chain and the certificates verified against it. A new epoch gets a new cache, because
/// it bounds the sizes that the previous epoch may certify (C4).
pub(crate) struct CertificateCache {
    pub epochs: Arc<EpochChain>,
    by_encoding: BargingRwLock<BoundedMap<Box<[u8]>, Arc<Slot>>>,
    /// Nodes collect different votes for one header. Equal vote counts commit the same checkpoint.
    by_header_and_vote_count: BargingMutex<BoundedMap<(Header, usize), VerifiedCertificate>>,
}

impl CertificateCache {
    pub fn new(epochs: EpochChain) -> Self {
        Self {
            epochs: Arc::new(epochs),
            by_encoding: BargingRwLock::default(),
            by_header_and_vote_count: BargingMutex::default(),
        }
    }

    /// Concurrent callers with the same bytes wait for the first.
    pub fn verify(&self, encoded: &[u8]) -> Result<VerifiedCertificate, VerifyError> {
        VerifyError::check_limit("a certificate's length", encoded.len(), MAX_CERTIFICATE_BYTES)?;
        let slot = self.get_slot(encoded);
        let _guard = slot.verified.get().is_none().then(|| slot.verification_lock.lock());
        if let Some(verified) = slot.verified.get() {
            return Ok(verified.clone());
        }
        let verified = self.verify_new_votes(decode(encoded)?)?;
        Ok(slot.verified.get_or_init(|| verified).clone())
    }

    fn get_slot(&self, encoded: &[u8]) -> Arc<Slot> {
        if let Some(slot) = self.by_encoding.read().get(encoded) {
            return slot;
        }
        let mut slots = self.by_encoding.write();
        slots.get(encoded).unwrap_or_else(|| {
            let slot = Arc::<Slot>::default();
            slots.insert(encoded.into(), slot.clone());
            slot
        })
    }

    fn verify_new_votes(
        &self,
        certificate: Certificate,
    ) -> Result<VerifiedCertificate, VerifyError> {
        let key = (certificate.header, certificate.votes.len());
        let known = self.by_header_and_vote_count.lock().get(&key);
        if let Some(known) = known.filter(|known| !known.header.is_recovery()) {
            let committee = &self.epochs.get_certifiers(certificate.header.epoch)?;
            return certificate.verify_with(committee, &mut (&known).into());
        }
        let verified = self.epochs.verify_certificate(certificate)?;
        self.by_header_and_vote_count.lock().insert(key, verified.clone());
        Ok(verified)
    }
}

#[cfg(test)]
mod tests {
    use nuvale_execution::fixtures::ChainBuilder;
    use nuvale_types::encoding::encode;
    use nuvale_types::fixtures::{build_certificate, build_committee};

    use super::*;

    #[test]
    fn known_header_does_not_excuse_a_forged_vote() {
        let committee = build_committee(7, 1);
        let first = ChainBuilder::new(committee.clone()).commit_batches(Vec::new()).certificate;
        let mut second = build_certificate(&committee, first.header, 7);
        second.votes.remove(0);
        let cache = CertificateCache::new(EpochChain::from_committee(committee));

        let verified = cache.verify(&encode(&*first)).unwrap();
        let cached = cache.verify(&encode(&*first)).unwrap();
        assert!(Arc::ptr_eq(verified.as_shared(), cached.as_shared()));
        assert_eq!(*cache.verify(&encode(&second)).unwrap(), second);

        second.votes[5].signature = second.votes[4].signature;
        assert_eq!(cache.verify(&encode(&second)), Err(VerifyError::InvalidSignature));
    }
}
