//! Merkle proofs about the current ledger, with the certificate that makes them verify offline.

use std::sync::Arc;

use nuvale_types::{Certificate, Checkpoint, Digest, Position, VerifiedCertificate};
use serde::Serialize;

use crate::{Client, Error, TrustedCheckpoint};

/// As a line of [`crate::format_self_contained_line`], it passes [`crate::verify_lines`].
#[derive(Clone, Debug, Serialize)]
#[serde(untagged)]
pub enum ProofDocument {
    Inclusion {
        position: Position,
        leaf_hash: Digest,
        inclusion_proof: Vec<Digest>,
        certificate: Arc<Certificate>,
    },
    Consistency {
        old_checkpoint: Checkpoint,
        consistency_proof: Vec<Digest>,
        certificate: Arc<Certificate>,
    },
}

impl Client {
    /// Proves which leaf hash is at `position`. It discloses no payload.
    pub async fn prove_inclusion(&self, position: Position) -> Result<ProofDocument, Error> {
        let certificate = self.fetch_certificate(position.0.saturating_add(1)).await?;
        let proof = self.get_inclusion_proof(position, certificate.checkpoint()).await?;
        Ok(ProofDocument::Inclusion {
            position,
            leaf_hash: proof.leaf_hash,
            inclusion_proof: proof.hashes,
            certificate: certificate.as_shared().clone(),
        })
    }

    /// Proves that `old_checkpoint` is a prefix of the ledger.
    pub async fn prove_consistency(
        &self,
        old_checkpoint: Checkpoint,
    ) -> Result<ProofDocument, Error> {
        let certificate = self.fetch_certificate(old_checkpoint.size).await?;
        let (old, new) = (
            TrustedCheckpoint { checkpoint: old_checkpoint, certificate: None },
            certificate.clone().into(),
        );
        let consistency_proof = self.retry(|node| node.get_consistency_proof(&old, &new)).await?;
        let certificate = certificate.as_shared().clone();
        Ok(ProofDocument::Consistency { old_checkpoint, consistency_proof, certificate })
    }

    /// That the ledger is shorter than `required_size` has no proof, so a quorum must report it.
    async fn fetch_certificate(&self, required_size: u64) -> Result<VerifiedCertificate, Error> {
        let certificate = self.fetch_highest_certificate(required_size).await?;
        match certificate.checkpoint().size {
            size if size < required_size => Err(Error::BeyondLedger { size, required_size }),
            _ => Ok(certificate),
        }
    }
}
