//! Finds a node whose ledger contradicts the end of a known epoch. Every other request fails on such a
//! node, because the known epochs refuse its certificates.

use bytes::Bytes;
use nuvale_api::proto;
use nuvale_types::encoding::decode;
use nuvale_types::{
    Certificate, Committee, Epoch, EpochChain, EpochProof, NodeId, VerifiedCertificate, VerifyError,
};

use crate::client::Node;
use crate::{Client, Error, NodeError};

impl Client {
    /// The epochs that `node_id` proves, if one of them or its newest certificate is valid and
    /// contradicts the end of a known epoch. That shows a fork, or a recovery that dropped entries.
    /// Also returns the contradicting certificate.
    pub async fn find_conflicting_epochs(
        &self,
        node_id: NodeId,
    ) -> Result<Option<(EpochChain, VerifiedCertificate)>, Error> {
        self.retry_on_node(node_id, Node::find_conflicting_epochs).await
    }
}

impl Node {
    async fn find_conflicting_epochs(
        mut self,
    ) -> Result<Option<(EpochChain, VerifiedCertificate)>, NodeError> {
        let known = self.client.cluster().get_epochs();
        let mut served =
            EpochChain::from_committee(Committee::clone(known.get_committee(Epoch(0))?));
        while served.current().epoch() < known.current().epoch() {
            let epoch = served.current().epoch();
            // Only known epochs can be compared, so this asks for the next one, or else for a proof that leads to it.
            let next = known.find_next_proof(epoch).expect("a later epoch is known");
            let known_epoch = next.certificate.header.epoch.0;
            let mut proofs = Vec::new();
            for (known_epoch, skips_epochs) in [(known_epoch, false), (epoch.0, true)] {
                let request = proto::GetEpochProofsRequest {
                    known_epoch,
                    skips_epochs,
                    max_format_version: nuvale_types::FormatVersion::LATEST.0.into(),
                };
                proofs = self.rpc.get_epoch_proofs(request).await?.into_inner().proofs;
                let is_usable = |proof: &Bytes| {
                    decode::<EpochProof>(proof)
                        .is_ok_and(|it| it.get_first_certifying_epoch() <= epoch)
                };
                if proofs.first().is_some_and(is_usable) {
                    proofs.truncate(if skips_epochs { 1 } else { usize::MAX });
                    break;
                }
            }
            for proof in proofs {
                served.extend(decode(&proof)?)?;
                let start = served.current().genesis_block();
                let expected = known.get_committee(served.current().epoch());
                if expected.is_ok_and(|committee| committee.genesis_block() != start) {
                    let proof = served.proofs().last().expect("epoch 0 cannot conflict");
                    let certificate =
                        served.verify_certificate(Certificate::clone(&proof.certificate))?;
                    return Ok(Some((served, certificate)));
                }
            }
            if served.current().epoch() == epoch {
                let certificate = self.read_unverified_certificate().await?;
                let verified = served.verify_certificate(certificate.clone()).ok();
                let result = known.verify_certificate(certificate);
                let is_outside = matches!(
                    result,
                    Err(VerifyError::InvalidEpochChange(_) | VerifyError::LostTail { .. })
                );
                return Ok(verified.filter(|_| is_outside).map(|verified| (served, verified)));
            }
        }
        Ok(None)
    }

    async fn read_unverified_certificate(&mut self) -> Result<Certificate, NodeError> {
        let request =
            proto::ReadRequest { freshness: Some(Default::default()), ..Default::default() };
        let prefix = self.rpc.read(request).await?.into_inner().prefix;
        let prefix = prefix.ok_or_else(|| NodeError::from_violation("prefix is missing"))?;
        Ok(decode(&prefix.certificate)?)
    }
}
