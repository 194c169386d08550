//! The checkpoints that one client has verified (P2, P3). Performs no I/O.

use std::fmt;
use std::sync::Arc;

use nuvale_types::{Certificate, Checkpoint, EpochChain, VerifiedCertificate, VerifyError};

/// A committed checkpoint.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TrustedCheckpoint {
    pub checkpoint: Checkpoint,
    /// Absent for [`crate::ClientOptions::known_checkpoint`] and for the empty ledger.
    pub certificate: Option<VerifiedCertificate>,
}

impl TrustedCheckpoint {
    /// Whether a response may omit the proof that it extends this checkpoint. The client fetches that
    /// later, when a contradiction proves a fork. A checkpoint without a certificate proves none.
    pub(crate) fn can_link_later(&self) -> bool {
        self.certificate.is_some() || self.checkpoint.size == 0
    }

    /// The checkpoint from which a response's consistency proof must start.
    pub(crate) fn get_proof_base(&self, is_proof_omitted: bool) -> Self {
        match is_proof_omitted && self.can_link_later() {
            true => Self { checkpoint: Checkpoint::empty(), certificate: None },
            false => self.clone(),
        }
    }
}

impl From<VerifiedCertificate> for TrustedCheckpoint {
    fn from(certificate: VerifiedCertificate) -> Self {
        Self { checkpoint: certificate.checkpoint(), certificate: Some(certificate) }
    }
}

/// Two checkpoints of which neither is a prefix of the other. It proves a fork only if [`Fork::is_proved`],
/// and more than `max_faulty` broken enclaves only if it also has no `lost_tail`.
#[derive(Clone, Debug)]
pub struct Fork {
    pub lower: TrustedCheckpoint,
    pub higher: TrustedCheckpoint,
    /// A [`VerifyError::LostTail`], if `lower` is a recovery whose operators have signed that it may drop `higher`.
    pub lost_tail: Option<VerifyError>,
}

impl Fork {
    pub(crate) fn new(lower: TrustedCheckpoint, higher: TrustedCheckpoint) -> Self {
        Self { lower, higher, lost_tail: None }
    }

    /// Whether both checkpoints have a certificate. Otherwise the caller has supplied one of them,
    /// which may be damaged or of another ledger.
    pub fn is_proved(&self) -> bool {
        self.lower.certificate.is_some() && self.higher.certificate.is_some()
    }
}

impl fmt::Display for Fork {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [lower, higher] = [&self.lower, &self.higher].map(|side| {
            let origin = if side.certificate.is_some() { "certified" } else { "supplied" };
            let Checkpoint { size, root } = side.checkpoint;
            format!("the {origin} checkpoint (size {size}, root {root})")
        });
        if let Some(error) = &self.lost_tail {
            return write!(formatter, "this client has verified {higher}, but {error}");
        }
        match self.is_proved() {
            true => write!(formatter, "the ledger has forked: {lower} is not a prefix of {higher}"),
            false => write!(
                formatter,
                "{lower} is not a prefix of {higher}; a supplied checkpoint has no certificate \
                 and may be damaged or of another ledger"
            ),
        }
    }
}

impl std::error::Error for Fork {}

/// Invariant: every recorded checkpoint is proved to be a prefix of a tip. Concurrent requests
/// extend one tip into several, and consistency proofs merge them again.
pub(crate) struct Checkpoints {
    /// Never empty, in strictly ascending order of size.
    tips: Vec<TrustedCheckpoint>,
    fork: Option<Arc<Fork>>,
}

impl Checkpoints {
    pub fn new(checkpoint: Checkpoint) -> Self {
        Self { tips: vec![TrustedCheckpoint { checkpoint, certificate: None }], fork: None }
    }

    pub fn get_highest(&self) -> &TrustedCheckpoint {
        self.tips.last().expect("there is always a tip")
    }

    /// The tips that are not yet proved to be prefixes of the highest.
    pub fn get_unlinked(&self) -> &[TrustedCheckpoint] {
        &self.tips[..self.tips.len() - 1]
    }

    pub fn check_fork(&self) -> Result<(), Arc<Fork>> {
        self.fork.clone().map_or(Ok(()), Err)
    }

    /// Returns the first fork that was ever recorded. A mismatch of checkpoints that the caller
    /// supplied for one request says nothing about this client, and is only returned.
    pub fn record_fork(&mut self, fork: Fork) -> Arc<Fork> {
        let is_own =
            |side: &TrustedCheckpoint| side.certificate.is_some() || self.tips.contains(side);
        if !is_own(&fork.lower) || !is_own(&fork.higher) {
            return Arc::new(fork);
        }
        self.fork.get_or_insert_with(|| Arc::new(fork)).clone()
    }

    /// C6: fails if a recovery of `epochs` with an unproved tail has ended the epoch of a tip below that tip.
    /// No node can give a consistency proof for such a tip, or answer at its size. A lower tip in that tail
    /// may be in the ledger, and fails only as `refuted`, which a proof has shown to be no prefix of it.
    pub fn check_unproved_tails(
        &mut self,
        epochs: &EpochChain,
        refuted: Option<&TrustedCheckpoint>,
    ) -> Result<(), Arc<Fork>> {
        let find_fork = |tip: &TrustedCheckpoint| {
            let certificate = tip.certificate.as_ref()?;
            let error = epochs.check_position(certificate).err();
            let lost_tail = Some(error.filter(|it| matches!(it, VerifyError::LostTail { .. }))?);
            let end = &epochs.find_recovery_proof(certificate.header.epoch)?.certificate;
            let end = epochs.verify_certificate(Certificate::clone(end)).ok()?;
            let is_dropped = tip.checkpoint.size >= end.checkpoint().size || refuted == Some(tip);
            is_dropped.then(|| Fork { lower: end.into(), higher: tip.clone(), lost_tail })
        };
        let fork = self.tips.iter().chain(refuted).find_map(find_fork);
        fork.map_or(Ok(()), |fork| Err(self.record_fork(fork)))
    }

    /// Records a certificate whose checkpoint is proved to extend `base`.
    pub fn record_extension(
        &mut self,
        base: Checkpoint,
        certificate: &VerifiedCertificate,
    ) -> Result<(), Arc<Fork>> {
        self.check_fork()?;
        let new = TrustedCheckpoint::from(certificate.clone());
        let size = new.checkpoint.size;
        match self.tips.binary_search_by_key(&size, |tip| tip.checkpoint.size) {
            Ok(index) if self.tips[index].checkpoint == new.checkpoint => self.tips[index] = new,
            Ok(index) => {
                return Err(self.record_fork(Fork::new(self.tips[index].clone(), new)));
            }
            Err(index) => self.tips.insert(index, new),
        }
        if base.size < size {
            self.record_link(base);
        }
        Ok(())
    }

    /// Records that `lower` is a proper prefix of another recorded checkpoint, as is the empty one.
    pub fn record_link(&mut self, lower: Checkpoint) {
        self.tips.retain(|tip| tip.checkpoint != lower && tip.checkpoint.size > 0);
    }
}
