//! Certificates, epoch proofs, and the proofs that keep a client's checkpoints on one chain.

mod linking;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use nuvale_api::framing::Query;
use nuvale_api::{decode_hashes, proto};
use nuvale_types::encoding::{decode, encode};
use nuvale_types::merkle::{Frontier, verify_consistency, verify_inclusion};
use nuvale_types::{Checkpoint, Digest, Epoch, Position, VerifiedCertificate, VerifyError};

use crate::client::Node;
use crate::{Client, Error, Fork, NodeError, TrustedCheckpoint};

/// A verified RFC 9162 inclusion proof.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InclusionProof {
    pub leaf_hash: Digest,
    pub hashes: Vec<Digest>,
}

impl Client {
    /// Proves that the leaf at `position` is in `checkpoint`, which the caller has verified.
    pub async fn get_inclusion_proof(
        &self,
        position: Position,
        checkpoint: Checkpoint,
    ) -> Result<InclusionProof, Error> {
        self.retry(|node| node.get_inclusion_proof(position, checkpoint)).await
    }

    /// Proves that `old` is a prefix of `new`. If it is not, the result is an [`Error::Fork`]
    /// without certificates, which does not affect later requests.
    pub async fn get_consistency_proof(
        &self,
        old: Checkpoint,
        new: Checkpoint,
    ) -> Result<Vec<Digest>, Error> {
        let [old, new] =
            [old, new].map(|checkpoint| TrustedCheckpoint { checkpoint, certificate: None });
        self.retry(|node| node.get_consistency_proof(&old, &new)).await
    }

    /// The highest checkpoint with its certificate. Save that for [`Client::record_certificate`].
    pub fn get_trusted_checkpoint(&self) -> TrustedCheckpoint {
        self.0.checkpoints.lock().get_highest().clone()
    }

    /// Adds a certificate that another process has saved. Every later response must be consistent
    /// with it, and unlike with `known_checkpoint`, a contradiction then proves a fork. Outside a
    /// Tokio runtime, the background consistency proofs start with the next verified response.
    pub fn record_certificate(&self, certificate: &VerifiedCertificate) -> Result<(), Error> {
        self.record_extension(Checkpoint::empty(), certificate)?;
        Ok(self.check_unproved_tails(None)?)
    }

    fn check_unproved_tails(&self, refuted: Option<&TrustedCheckpoint>) -> Result<(), Arc<Fork>> {
        let epochs = self.cluster().get_epochs();
        self.0.checkpoints.lock().check_unproved_tails(&epochs, refuted)
    }

    /// Records a certificate whose checkpoint is proved to extend `base`.
    pub(crate) fn record_extension(
        &self,
        base: Checkpoint,
        certificate: &VerifiedCertificate,
    ) -> Result<(), Arc<Fork>> {
        let mut checkpoints = self.0.checkpoints.lock();
        checkpoints.record_extension(base, certificate)?;
        // `is_linking` changes only under the lock, so no checkpoint is left without a task.
        if !checkpoints.get_unlinked().is_empty()
            && tokio::runtime::Handle::try_current().is_ok()
            && !self.0.is_linking.swap(true, Ordering::Relaxed)
        {
            self.spawn_link_task();
        }
        Ok(())
    }
}

impl Node {
    /// Fetches epoch proofs from this node if the certificate is of an unknown epoch.
    pub async fn verify_certificate(
        &self,
        encoded: &[u8],
    ) -> Result<VerifiedCertificate, NodeError> {
        let cluster = self.client.cluster();
        match cluster.get_certificate_cache().verify(encoded) {
            Err(VerifyError::UnknownEpoch(_)) => {
                Box::pin(self.clone().fetch_epochs()).await?;
                Ok(cluster.get_certificate_cache().verify(encoded)?)
            }
            result => Ok(result?),
        }
    }

    /// C4: verifies the proofs in order, and skips what it can (C12).
    pub async fn fetch_epochs(self) -> Result<(), NodeError> {
        self.fetch_epochs_and_time().await.map(drop)
    }

    /// Like [`Node::fetch_epochs`], and returns the clock that the node states, in milliseconds since 1970.
    pub async fn fetch_epochs_and_time(mut self) -> Result<Option<u64>, NodeError> {
        loop {
            let known_epoch = self.client.cluster().get_committee().epoch();
            let time_ms = self.fetch_epoch_proofs(known_epoch, true).await?;
            if self.client.cluster().get_committee().epoch() == known_epoch {
                return Ok(time_ms);
            }
        }
    }

    /// Like [`Node::fetch_epochs`], and does not skip `epoch`.
    pub async fn fetch_epochs_including(mut self, epoch: Epoch) -> Result<(), NodeError> {
        self.clone().fetch_epochs().await?;
        let epochs = self.client.cluster().get_epochs();
        if epoch < epochs.current().epoch() && epochs.get_committee(epoch).is_err() {
            self.fetch_epoch_proofs(Epoch(epoch.0 - 1), false).await?;
        }
        Ok(())
    }

    /// Completes the known epochs up to `last_epoch`.
    pub async fn fetch_skipped_epochs(mut self, last_epoch: Epoch) -> Result<(), NodeError> {
        let mut previous = None;
        loop {
            let epoch = self.client.cluster().get_epochs().get_complete_epoch();
            if epoch >= last_epoch {
                return Ok(());
            }
            if previous.replace(epoch) == Some(epoch) {
                return Err(NodeError::Unavailable(format!("it lacks the end of epoch {epoch}")));
            }
            self.fetch_epoch_proofs(epoch, false).await?;
        }
    }

    /// Treats each epoch's end as one more checkpoint. Returns the node's clock.
    async fn fetch_epoch_proofs(
        &mut self,
        known_epoch: Epoch,
        skips_epochs: bool,
    ) -> Result<Option<u64>, NodeError> {
        let cluster = self.client.cluster();
        let request = proto::GetEpochProofsRequest {
            known_epoch: known_epoch.0,
            skips_epochs,
            max_format_version: nuvale_types::FormatVersion::LATEST.0.into(),
        };
        let proto::GetEpochProofsResponse { proofs, time_ms } =
            self.rpc.get_epoch_proofs(request).await?.into_inner();
        let proofs = cluster.resolve_epoch_proofs(&proofs).await?;
        self.client.check_unproved_tails(None)?;
        // Linking the ends of all skipped epochs would take one request each.
        let newest_epoch = cluster.get_committee().epoch();
        for proof in
            proofs.iter().filter(|it| skips_epochs || it.record.change.epoch == newest_epoch)
        {
            let certificate =
                cluster.get_certificate_cache().verify(&encode(&proof.certificate))?;
            self.client.record_extension(Checkpoint::empty(), &certificate)?;
        }
        Ok(time_ms)
    }

    /// Verifies that a response comes from a committed prefix that extends `known` and has at least
    /// `min_size` leaves (P2, P3).
    pub async fn verify_prefix(
        &self,
        prefix: Option<proto::CertifiedPrefix>,
        known: &TrustedCheckpoint,
        min_size: u64,
    ) -> Result<VerifiedCertificate, NodeError> {
        let prefix = prefix.ok_or_else(|| NodeError::from_violation("prefix is missing"))?;
        let certificate = self.verify_certificate(&prefix.certificate).await?;
        let (size, min_size) = (certificate.checkpoint().size, min_size.max(known.checkpoint.size));
        if size < min_size {
            return Err(NodeError::from_violation(format!(
                "the certified size is {size}, expected at least {min_size}"
            )));
        }
        let proof = decode_hashes(&prefix.consistency_proof)?;
        self.check_consistency(known, &certificate.clone().into(), &proof).await?;
        self.client.record_extension(known.checkpoint, &certificate)?;
        Ok(certificate)
    }

    async fn get_inclusion_proof(
        mut self,
        position: Position,
        checkpoint: Checkpoint,
    ) -> Result<InclusionProof, NodeError> {
        let request =
            proto::GetInclusionProofRequest { position: position.0, size: checkpoint.size };
        let response = self.send_proof_query(Query::GetInclusionProof(request)).await?;
        let (leaf_hash, hashes) = (decode(&response.leaf_hash)?, decode_hashes(&response.hashes)?);
        verify_inclusion(leaf_hash, position.0, &hashes, checkpoint)?;
        Ok(InclusionProof { leaf_hash, hashes })
    }

    pub async fn get_consistency_proof(
        mut self,
        old: &TrustedCheckpoint,
        new: &TrustedCheckpoint,
    ) -> Result<Vec<Digest>, NodeError> {
        let (old_size, new_size) = (old.checkpoint.size, new.checkpoint.size);
        let request = proto::GetConsistencyProofRequest { old_size, new_size };
        let response = self.send_proof_query(Query::GetConsistencyProof(request)).await?;
        let proof = decode_hashes(&response.hashes)?;
        self.check_consistency(old, new, &proof).await?;
        Ok(proof)
    }

    /// An invalid consistency proof shows only that the node is faulty. It takes a valid proof that
    /// `new` has another root at the old size to show a fork.
    async fn check_consistency(
        &self,
        old: &TrustedCheckpoint,
        new: &TrustedCheckpoint,
        proof: &[Digest],
    ) -> Result<(), NodeError> {
        if old.checkpoint.size == 0 {
            return Ok(());
        }
        let Err(error) = verify_consistency(old.checkpoint, new.checkpoint, proof) else {
            return Ok(());
        };
        match Box::pin(self.get_prefix_of(new.checkpoint, old.checkpoint.size)).await {
            Ok(prefix) if prefix != old.checkpoint => {
                self.client.check_unproved_tails(Some(old))?;
                let fork = Fork::new(old.clone(), new.clone());
                Err(self.client.0.checkpoints.lock().record_fork(fork).into())
            }
            _ => Err(error.into()),
        }
    }

    /// The checkpoint of the first `size` leaves of `checkpoint`, where `size` is positive.
    async fn get_prefix_of(
        &self,
        checkpoint: Checkpoint,
        size: u64,
    ) -> Result<Checkpoint, NodeError> {
        if size == checkpoint.size {
            return Ok(checkpoint);
        }
        let index = size - 1;
        let proof = self.clone().get_inclusion_proof(Position(index), checkpoint).await?;
        // A leaf has a left sibling at each set bit of its index, and a right sibling at each other
        // level where the tree continues. The left siblings are the frontier before the leaf.
        let last_index = checkpoint.size - 1;
        let is_left_by_level = (0..u64::BITS)
            .filter(|level| (index >> level) ^ 1 <= last_index >> level)
            .map(|level| (index >> level) & 1 == 1);
        let siblings = proof.hashes.iter().zip(is_left_by_level);
        let mut hashes: Vec<_> =
            siblings.filter_map(|(hash, is_left)| is_left.then_some(*hash)).collect();
        hashes.reverse();
        let mut frontier = Frontier::from_hashes(index, hashes)?;
        frontier.push_leaves(&[proof.leaf_hash]);
        Ok(frontier.compute_checkpoint())
    }
}
